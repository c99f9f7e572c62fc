"""Open bugs of scheduling. The README's known issues describe each."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.compare import final_job
from clippool.client.audit import pool_reports
from clippool.model.spec import Spec
from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.waves import RECORDS


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a report does not say whether its shard was dealt at random, or was left over by others")
def test_a_cut_worker_does_not_widen_the_interval_of_a_tasks_job_that_had_no_rerun():
    units = np.where(np.arange(72) % 12, 1, 1000)[:, None]
    _, reports = final_job(np.random.default_rng(0).lognormal(0, 0.5, (72, 20)) * units / 10_000)
    reports = [replace(one, worker=f"w{one.shard % 12}") for one in reports]
    low, high = pool_reports(Spec(72, 60, rollouts_per_shard=20, task="t:f"), reports).interval
    assert high < 2 * low


@known("among many shards that fail everywhere, uneven losses show more slowly than the scores do")
def test_the_only_able_worker_is_not_convicted_though_a_quarter_of_the_shards_fail_everywhere():
    def plan(worker, job, shard):
        draw = Random(f"{job.spec.seed} {job.id} {shard}")
        if draw.random() < 0.25:
            return Plan(0.1, None)
        if draw.random() > 0.15:
            return Plan(0.1, RECORDS[draw.randint(13, 19)])
        return Plan(0.1, None if worker else RECORDS[draw.randint(0, 4)])

    for seed in range(20):
        fleet = Fleet([Machine(2) for _ in range(8)], plan, seed)
        fleet.submit(shards=4000, max_attempts=1, min_coverage=0.3, seed=seed)
        assert not fleet.run().convictions, seed
