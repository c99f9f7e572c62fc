"""Groups that only some workers may run are no evidence against those workers."""

import numpy as np
import pytest

from clippool.model.spec import Spec
from clippool.pooling import arguments_of, pool_counted

ROLLOUTS = 4


def job_of(seed, cpus, gpus, shards=200, share=0.25, is_pass_fail=True):
    """Its first group needs a GPU, and scores far lower. Workers are numbered from 1, with the GPUs last."""
    random, first = np.random.default_rng(seed), int(shards * share)
    is_gpu, groups = np.arange(shards) < first, {"gpu": [[0, first - 1]], "cpu": [[first, shards - 1]]}
    fields = {
        "groups": groups,
        "group_needs": {"gpu": ("gpu",)},
        "value_range": (0, 1) if is_pass_fail else None,
    }
    spec = Spec(shards, 60, task="t", rollouts_per_shard=ROLLOUTS, **fields)
    scores = random.normal(np.where(is_gpu, 10, 100)[:, None], 5, (shards, ROLLOUTS))
    if is_pass_fail:
        scores = 1.0 * (random.random(scores.shape) < np.where(is_gpu, 0.1, 0.9)[:, None])
    worker = np.where(is_gpu, cpus + random.integers(gpus, size=shards), random.integers(cpus, size=shards))
    return spec, scores, worker.astype(np.uint64) + 1


def pooled(spec, scores, worker, kept=slice(None), **changes):
    with np.errstate(divide="ignore"):
        columns = scores.mean(1), ROLLOUTS / scores.var(1, ddof=1), np.full(len(scores), ROLLOUTS)
    values = np.stack(columns, -1)[:, None]
    return pool_counted(
        np.arange(spec.shards)[kept], values[kept], worker[kept], str, **arguments_of(spec) | changes
    )


@pytest.mark.parametrize("is_pass_fail", [True, False])
@pytest.mark.parametrize(("cpus", "gpus"), [(5, 1), (30, 1), (5, 2), (1, 6)])
def test_a_group_that_few_workers_could_run_counts_whole_and_is_not_in_doubt(cpus, gpus, is_pass_fail):
    widths = []
    for seed in range(10):
        job = job_of(seed, cpus, gpus, is_pass_fail=is_pass_fail)
        result, trusting = pooled(*job), pooled(*job, own_scores=True)
        assert abs(result.estimate - trusting.estimate) < trusting.stderr and not result.suspect_workers
        assert not result.flags["downweighted"]
        without_room = pooled(*job, is_scheduled=False)  # for one wrong worker
        widths.append([np.ptp(one.interval) / np.ptp(trusting.interval) for one in (without_room, result)])
    assert (np.median(widths, axis=0) < [1.1, 1.4]).all()


def test_a_group_that_lags_keeps_its_planned_weight():
    job = job_of(0, 5, 1, 800)
    whole, cut = pooled(*job), pooled(*job, kept=slice(150, None))
    assert cut.by_group["gpu"].coverage == 0.25 and cut.plain_mean > whole.estimate + 0.1
    assert abs(cut.estimate - whole.estimate) < 2 * cut.stderr


def test_the_same_reports_are_in_doubt_if_any_worker_could_have_run_them():
    job = job_of(0, 5, 1)
    assert np.ptp(pooled(*job, strata=()).interval) > 3 * np.ptp(pooled(*job).interval)


@pytest.mark.parametrize(("broken", "score"), [(1, 0), (9, 1)])
def test_a_broken_worker_is_still_found_among_its_peers(broken, score):
    for seed in range(5):
        spec, scores, worker = job_of(seed, 5, 4, 400)
        truth, scores[worker == broken] = scores.mean(), score
        low, high = pooled(spec, scores, worker).interval
        assert low < truth < high


@pytest.mark.parametrize("share", [0.05, 0.1, 0.3])
@pytest.mark.parametrize("gpus", [1, 2])
def test_no_one_report_moves_the_estimate_past_the_bound(gpus, share):
    spec, scores, worker = job = job_of(gpus, 6, gpus, 60, share, is_pass_fail=False)
    result = pooled(*job)
    for shard in (0, 1, 2, 59):
        others = [pooled(*job, kept=np.arange(60) != shard)]
        for shift in (-1e4, -900, -200, 90, 300, 1000, 1e4):
            changed = scores + shift * (np.arange(60) == shard)[:, None]
            others += [
                pooled(spec, changed, np.where(np.arange(60) == shard, one, worker))
                for one in worker[[0, 59]]
            ]
        assert max(abs(one.estimate - result.estimate) for one in others) <= (result.clip_bound or np.inf)
