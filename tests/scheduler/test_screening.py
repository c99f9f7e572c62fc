"""The screening of single draws points at the broken worker, and at no sound one."""

import math
from itertools import count
from random import Random

import numpy as np
import pytest

from clippool.scheduler.jobs.screening import Screening
from clippool.wire.work import Draw
from tests.scheduler.agents import AgentFleet, mean_of

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def no_invariants(monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_broken_worker_that_has_most_of_the_draws_is_the_one_that_is_checked(seed):
    def draw(worker, *_):
        return (0.0, 0.04) if worker == 2 else (float(random.random() < 0.5), 0.15)

    random, fleet = Random(seed), AgentFleet([1] * 3, "generator", draw, seed)
    job = fleet.submit(shards=60, rollouts_per_shard=5, value_range=(0, 1), redundancy="replicate:2")
    assert fleet.run() and job.convicted == {"2"} and mean_of(job) == pytest.approx(0.5, abs=0.1)


@pytest.mark.parametrize("taken", [3, 6])
def test_a_wave_that_takes_the_slow_outcomes_makes_no_suspect(taken):
    def draw(*_):
        passes = random.random() < 0.5
        return float(passes), (1 if passes else 5) * random.uniform(0.7, 1.3)

    random, fleet = Random(0), AgentFleet([64] * 6, "rollout", draw)
    job = fleet.submit(shards=250, rollouts_per_shard=4, value_range=(0, 1))
    fleet.at(3, lambda: [fleet.kill(worker) for worker in range(taken)])
    assert fleet.run() and job.closed_at and not fleet.trials


def test_no_workers_first_draws_are_weighed_while_it_has_no_standard():
    screening = Screening({"": 0})

    def evidence(workers):
        for worker in workers:
            screening.add(worker, next(shards), 0, Draw(0, 1, (float(worker != "z"),)))
        screening.is_due(1, False, 0)
        return {
            worker: logs.max()
            for found in screening.weigh(bytes(100), (), (), 10)
            for worker, logs in zip(
                found.workers, np.frombuffer(found.logs, "f4").reshape(3, -1), strict=True
            )
        }

    shards = count()
    assert not evidence("zzab" * 16)
    logs = evidence("zzab" * 4)
    assert max(logs, key=logs.get) == "z"
