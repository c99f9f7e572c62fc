"""Vast precisions that honest, steady scores have, against those that were made up."""

from dataclasses import replace

import numpy as np
import pytest

from clippool import pool
from tests.pooling.hostile import Case, largest_move
from tests.pooling.worlds import Run, holds

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")
IDS = np.arange(600)


def with_a_quiet_group(rng, decimals, pool_size):
    steady = rng.normal(500, 50, (600, 1)) + rng.normal(0, 10, (600, 20))
    scores = np.where(IDS[:, None] < 120, steady, rng.lognormal(11, 0.5, (600, 20)))
    worker = np.where(IDS < 120, IDS % pool_size, rng.integers(20, 100, 600))
    return Run.of_rollouts(np.round(scores, decimals), worker)


def with_time_outs(rng, hung):
    limit = 600 + 0.01 * np.abs(rng.standard_normal((600, 20)))
    is_hung = rng.permutation(600)[:, None] < hung
    return Run.of_rollouts(np.where(is_hung, limit, rng.uniform(10, 50, (600, 20))), IDS)


@pytest.mark.integration
@pytest.mark.parametrize("assignment", ["unknown", "random"])
@pytest.mark.parametrize("pool_size", [1, 20])
@pytest.mark.parametrize("decimals", [0, 9])
def test_a_quiet_group_counts_and_accuses_nobody(decimals, pool_size, assignment):
    run = with_a_quiet_group(np.random.default_rng(0), decimals, pool_size)
    result = run.pool(group=IDS < 120, value_range=None, assignment=assignment)
    assert result.estimate == pytest.approx(run.mean, rel=0.002) and not result.suspect_workers
    assert holds(result.by_group["g1"].interval, 500)


@pytest.mark.parametrize("assignment", ["unknown", "random"])
@pytest.mark.parametrize("hung", [12, 60])
def test_tasks_that_meet_one_time_limit_count_and_accuse_nobody(hung, assignment):
    run = with_time_outs(np.random.default_rng(0), hung)
    result = run.pool(value_range=(0, 3600), assignment=assignment)
    assert result.estimate == pytest.approx(run.mean) and not result.suspect_workers


@pytest.mark.parametrize("hung", [1, 2])
def test_a_time_out_or_two_stay_in_the_interval(hung):
    run = with_time_outs(np.random.default_rng(0), hung)
    assert holds(run.pool(value_range=(0, 3600)).interval, run.mean)


@pytest.mark.parametrize("group", [None, IDS < 30])
@pytest.mark.parametrize("liars", [1, 2, 30])
@pytest.mark.parametrize("is_copied", [False, True])
def test_a_made_up_precision_is_still_proved_false(is_copied, liars, group):
    rng = np.random.default_rng(0)
    run = with_time_outs(rng, 0)
    x = 600 if is_copied else rng.normal(600, 1, 600)
    result = run.sending(liars > IDS, x=x, precision=1e9).pool(value_range=None, group=group)
    assert len(result.suspect_workers) == liars and result.interval[1] < 31


def test_claims_that_are_a_million_times_too_sharp_do_not_bear_each_other_out():
    rng = np.random.default_rng(0)
    x, precision = rng.normal(10, 1, 2000), 19 / rng.chisquare(19, 2000)
    worker = rng.integers(600, size=2000)
    result = pool(x + 2 * (worker < 60), precision * np.where(worker < 60, 1e6, 1), 20, workers=worker)
    assert set(result.flags["downweighted"]) >= set(np.flatnonzero(worker < 60))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(16))
def test_the_bound_holds_where_one_report_decides_whether_claims_are_borne_out(seed):
    rng, settings = np.random.default_rng(seed), {}
    run = with_time_outs(rng, 0)
    if seed % 2:  # about half of a group is sharp, with two or three precisions
        sharp, settings = rng.integers(9, 13), {"groups": {"a": range(20), "b": range(20, 100)}}
        run = run.sending(
            sharp > IDS, x=rng.uniform(34, 38, 600), precision=1.2345678e9 + IDS % rng.integers(2, 4)
        )
    else:  # two or three agree, beside others that do not
        x = np.where(rng.integers(2, 4) > IDS, 38 + 1e-5 * IDS, rng.uniform(20, 40, 600))
        run = replace(run.sending(rng.integers(3, 12) > IDS, x=x, precision=1.2345678e9 + IDS), worker=IDS)
    columns = (one[:100].tolist() for one in (run.x, run.precision, run.n, run.worker.astype(str)))
    case = Case(list(zip(*columns, strict=True)), settings)
    result = case.pool()
    for x, precision, worker in (38.00003, 1.3456789e9, "new"), (30.0, 0.15, "0"):
        for at in 0, 1, 15:
            moved = case.with_report(at, (x, precision, 20, worker)).pool().estimate
            assert abs(moved - result.estimate) <= result.clip_bound
    assert largest_move(case, rng, 40)[0] <= result.clip_bound


@pytest.mark.parametrize("precision", [1e9, 1234567891.0])
def test_liars_with_one_precision_do_not_bear_each_other_out(precision):
    run = with_time_outs(np.random.default_rng(0), 0)
    result = run.sending(IDS < 60, x=45 + 1e-7 * IDS, precision=precision).pool(value_range=None)
    assert len(result.suspect_workers) == 60 and holds(result.interval, run.mean)


def test_one_worker_cannot_make_a_group_quiet_that_others_share():
    run = with_time_outs(np.random.default_rng(0), 0)
    run = run.sending(IDS < 3, x=45 + IDS, precision=1234567891.0 * (IDS + 1), worker=0)
    assert run.pool(group=IDS < 5, value_range=None).suspect_workers == ["w0"]


@pytest.mark.parametrize("precision", [2.0**30, 1.234e9])
def test_a_lone_typed_precision_costs_no_width(precision):
    run = with_time_outs(np.random.default_rng(0), 0).sending(IDS == 0, x=5000, precision=precision)
    assert run.pool(value_range=None).interval[1] < 31


def test_honest_ratings_that_pile_up_at_an_end_are_no_doubt():
    x = np.random.default_rng(0).choice([1, 2, 3, 4, 5], 2000, p=[0.12, 0.03, 0.1, 0.35, 0.4])
    assert not pool(x, None, 1, workers=np.arange(2000), value_range=(1, 5)).doubts
