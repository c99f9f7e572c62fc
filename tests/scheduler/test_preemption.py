"""A job that `preempts` takes the slots of its owner's less urgent draws, and biases neither job."""

from collections import Counter
from functools import partial

import numpy as np
import pytest

from clippool.model.causes import Cause
from tests.scheduler.agents import FORMS, Agents, coin, having_run
from tests.scheduler.preempting import Figures, Interrupted
from tests.scheduler.sweeps import Fleet

URGENT = {"priority": 1, "preempts": True}


def busy_fleet(form="rollout", **options):
    """Its draws take five minutes, unless they are urgent."""
    world = Fleet(
        [3, 3], form, lambda *_: (1.0, 5 if world.running.priority > 0 else 300), turn_s=0.2, **options
    )
    world.run(3)
    return world


@pytest.mark.parametrize("form", FORMS)
def test_it_stops_only_as_many_as_it_needs_and_they_are_listed_with_their_ages(form):
    world = busy_fleet(form)
    low = world.submit(6, 1)
    world.run(60)
    world.finish(world.submit(4, 1, **URGENT), most_s=10)
    assert [(row.cause, round(row.seconds, -1)) for row in having_run(low)] == [(Cause.PREEMPTED, 60)] * 4
    world.finish(low)


@pytest.mark.parametrize("form", FORMS)
def test_a_whole_shard_may_be_a_victim_across_a_new_leader(form):
    world = busy_fleet(form)
    low = world.submit(6, 3)
    world.run(60)
    urgent = world.submit(12, 2, **URGENT)
    world.after(world.elapsed_s + 0.5, world.new_leader)
    world.finish(urgent, most_s=40)
    assert {row.cause for row in low.lost} == {Cause.PREEMPTED}
    assert max(Counter(row.rollout for row in having_run(low)).values()) == 1


def test_a_list_is_lost_whole_even_if_it_ends_before_its_stop_arrives():
    world = Agents([2] * 4, "list", coin(0.02, 0.1), save_s=0.1)
    low = world.submit(300, 4)
    for at in range(20):
        world.after(1 + at / 2, partial(world.submit, 4, 1, **URGENT))
    world.run(12)
    losses = Counter((row.rollout // 4, row.draw, row.seconds) for row in having_run(low))
    assert len(losses) > 10 and set(losses.values()) == {4}


def test_the_youngest_go_first():
    world = busy_fleet()
    old = world.submit(4, 1)
    world.run(100)
    young = world.submit(2, 1)
    world.run(10)
    world.finish(world.submit(2, 1, **URGENT), most_s=10)
    assert (len(old.lost), len(young.lost)) == (0, 2)


@pytest.mark.parametrize(
    ("low", "urgent"),
    [
        ({}, {"priority": 1}),
        ({"priority": 0}, {"preempts": True}),
        ({"owner": "another"}, URGENT),
        ({}, URGENT | {"needs": ("gpu",)}),
    ],
)
def test_it_stops_nothing_else(low, urgent):
    world = busy_fleet()
    job = world.submit(6, 1, **low)
    world.run(10)
    world.submit(4, 1, **urgent)
    world.run(30)
    assert not job.lost


def test_it_takes_idle_slots_first():
    world = busy_fleet()
    low = world.submit(3, 1)
    world.run(10)
    world.finish(world.submit(3, 1, **URGENT), most_s=10)
    assert not low.lost


def test_it_clears_just_one_worker_for_each_half_to_load_its_affinity():
    world = busy_fleet()
    low = world.of_model("a", 20, 1)
    world.run(60)
    world.finish(world.of_model("b", 2, 1, **URGENT), most_s=20)
    assert len(having_run(low)) == 2 * 3


@pytest.mark.slow
def test_neither_job_is_biased_and_intervals_cover():
    """A bias is signed as that of the plain mean. `benchmarks.scheduler_preemption` runs more seeds."""
    runs = Figures(*np.array([Interrupted(at % 2).run(3000 + at) for at in range(60)]).T)
    bias, urgent_bias = (one * np.sign(runs.plain_bias) for one in (runs.bias, runs.urgent_bias))
    assert runs.victims.mean() > 0.25 and abs(runs.plain_bias).mean() > 3
    assert bias.std() / len(bias) ** 0.5 < 0.1 and abs(bias.mean()) < 0.25 and abs(urgent_bias.mean()) < 0.1
    assert runs.covers.mean() >= 0.92 and runs.urgent_covers.mean() >= 0.92 and runs.width.mean() < 1.5
