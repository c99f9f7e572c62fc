"""What is still wrong with `score_on_timeout` and `score_on_error`."""

import asyncio
import math

import pytest
from inspect_ai import Epochs

import clippool.inspect
from clippool.model.preparing import is_of_set_up
from tests.harnesses.agent import options
from tests.harnesses.test_inspect_options import task_with
from tests.harnesses.test_inspect_workers import first_rollout
from tests.scheduler.agents import AgentFleet


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="draws that timed out raise the learnt limit")
def test_every_hung_draw_gets_the_declared_score_under_a_learnt_limit():
    fleet = AgentFleet([4] * 2, "rollout", lambda _, given, __: (1.0, 1 if given.shard % 20 else 1e6))
    fleet.CHECK_COST = math.inf
    job = fleet.submit(shards=500, rollouts_per_shard=1, score_on_timeout=0, value_range=(0, 1))
    fleet.run(until=600)
    assert sum(not one.values[0] for one in job.reports.values()) == 25


@pytest.mark.integration
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the declared score is for all of the epochs")
def test_an_error_in_a_later_epoch_does_not_replace_a_pass_that_max_would_keep(tmp_path, monkeypatch):
    async def act(state):
        if state.epoch == 2:
            raise ValueError

    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path / "data"))
    monkeypatch.setenv("AGENT_FOLDER", str(tmp_path))
    run = clippool.inspect.RolloutFunction(lambda: task_with(act, epochs=Epochs(2, "max")), **options())
    earns_declared_score = False
    try:
        asyncio.run(run(first_rollout(run)))
    except RuntimeError as error:
        earns_declared_score = not is_of_set_up(error)
    assert not earns_declared_score
