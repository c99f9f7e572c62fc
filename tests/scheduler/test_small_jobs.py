"""Jobs that are each too small to show a slow worker show it together."""

import math
from collections.abc import Mapping

import msgspec
import numpy as np
import pytest

from clippool.scheduler.jobs.lengths import Lengths
from clippool.scheduler.messages import Pace
from clippool.scheduler.workers.small_jobs import LASTS, SmallJobs
from tests.scheduler.agents import AgentFleet
from tests.scheduler.labs import Lab


def small_lab(**changes):
    usual = {"jobs": ((12, 2),) * 12, "slots": (4,) * 12, "slow": 1}
    return Lab(draw_s=4, preempted=0, crashed=0, **usual | changes)


@pytest.fixture(autouse=True)
def no_invariants(monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)


@pytest.mark.slow
@pytest.mark.parametrize("changes", [{}, {"score": "cost"}, {"jobs": ((6, 1),) * 48}, {"slots": (16,) * 8}])
def test_small_jobs_together_show_a_slow_worker(changes):
    figures = small_lab(**changes).run(702)
    assert figures.last_time < 2 and abs(figures.bias) < 0.25


@pytest.mark.slow
def test_long_draws_of_sound_workers_are_waited_for():
    assert not small_lab(slow=0, sigma=1.2, task_sigma=0.5).run(702).losses["slow_worker"]


def listed(finished, running):
    """A job in which worker n runs shard n. The first eight finish nothing, and may have running draws."""
    lengths = Lengths()
    for at, seconds in enumerate(finished, 8):
        lengths.add(seconds, 0, at, str(at), 1000)
    lengths.update(0)
    return lengths.listed(
        [lengths.running((age_s, 0, at, str(at), 1000) for at, age_s in enumerate(running))]
    )


def pool_with(*odd_jobs):
    pool = SmallJobs()
    for id, job in enumerate([*(listed(np.linspace(2, 4, 24), []) for _ in range(9)), *odd_jobs]):
        pool.add(str(id), job)
    return pool


STALLED = listed(np.linspace(2, 4, 23), [60])


def test_it_takes_three_shards():
    assert not pool_with(STALLED, STALLED).review(24, 0)
    assert 60 / 4 < pool_with(*[STALLED] * 3).review(24, 0)["0"] < 60 / 2


@pytest.mark.parametrize(
    "job",
    [
        pytest.param(listed(np.linspace(30, 59, 23), [60]), id="longer draws"),
        pytest.param(listed(np.geomspace(0.1, 40, 23), [60]), id="a heavier tail"),
        pytest.param(listed(np.linspace(2, 4, 16), [60] * 8), id="a slow outcome"),
    ],
)
def test_jobs_that_are_unlike_the_rest_show_nobody_slow(job):
    assert not pool_with(*[job] * 3).review(24, 0)


def test_a_finding_lapses_since_small_jobs_may_give_no_trials():
    pool = pool_with(*[STALLED] * 3)
    assert pool.review(24, 0) and not pool.review(24, 60 * LASTS - 1)
    pool.add("next", STALLED)
    assert pool.review(24, 60 * LASTS + 1) == {"0": 1}


def test_a_matcher_of_release_0_10_ignores_the_draws():
    class Paces(msgspec.Struct, tag=True):
        by_worker: Mapping[str, Pace]

    assert msgspec.msgpack.decode(msgspec.msgpack.encode(STALLED), type=Paces) == Paces({})
