"""A job that a leader does not take up, though workers hold its draws."""

import pytest

from tests.scheduler.agents import FORMS
from tests.scheduler.test_first_draws import fleet, steady


@pytest.mark.parametrize("form", FORMS)
def test_it_keeps_no_slot_from_other_jobs_and_loses_nothing(form, monkeypatch):
    world = fleet([2] * 3, form, steady(1))
    aside, load = world.submit(12, 5, deadline_s=10_000), world.load
    world.run(2.5)
    monkeypatch.setattr(world, "load", lambda job: job is aside or load(job))
    world.new_leader()
    other = world.submit(12, 5, deadline_s=10_000)
    world.run(60)
    assert other.is_closed and not aside.is_closed
    world.run(600)
    load(aside)
    world.finish()
    assert not aside.lost
