"""Jobs whose rows stand for blocks of rollouts, from their leader to their results and a `from_job`."""

import statistics
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.draws import Stage
from clippool.model.provenance import EVERY_ROLLOUT
from clippool.model.rollouts import Layout
from clippool.protocol.consensus.taking_over import taken_over, with_all_taken
from clippool.protocol.reports.fold import folded
from clippool.protocol.reports.values import Reports
from tests.scheduler.agents import Agents, except_first, having_run
from tests.scheduler.scripts import result_of


@pytest.fixture(autouse=True)
def small_tables(monkeypatch):
    monkeypatch.setattr(limits, "MAX_SINGLE_ROLLOUTS", 100)
    monkeypatch.setattr(limits, "MAX_SHARDS", 40)


def score_of(shard, index):
    return Random(f"{shard} {index}").random()


def usual(_worker, shard, index, _number):
    return score_of(shard, index), 0.3


def begin(draw=usual, shards=10, **spec):
    """Each shard has 30 rollouts."""
    world = Agents([2] * 4, "rollout", draw, turn_s=0.05)
    job, world.audit = world.submit(shards, 30, **spec), lambda: None
    return world, job


def reports_of(job):
    return folded(job.spec, Reports(draws=job.draws()))


def test_each_shard_has_the_figures_of_all_its_rollouts():
    world, job = begin()
    assert world.finish() and job.size == 40 and world.rollouts == result_of(job).rollouts_run == 300
    for shard, (mean, precision, n) in enumerate(reports_of(job).array["values"][:, 0].tolist()):
        scores = [score_of(shard, index) for index in range(30)]
        assert (mean, precision, n) == pytest.approx(
            (statistics.fmean(scores), 30 / statistics.variance(scores), 30)
        )


def test_an_error_costs_one_rollout_of_its_block_and_is_listed():
    world, job = begin(except_first([(3, 9)], (None, 0.1), usual))
    world.finish()
    result = result_of(job)
    assert (world.rollouts, result.rollouts_run, result.rollouts, result.redrawn) == (
        301,
        301,
        300,
        {"error": 1},
    )


def test_a_rollout_that_always_fails_is_unscored_alone():
    world, job = begin(lambda *given: (None, 0.1) if given[1:3] == (3, 9) else usual(*given))
    world.finish()
    assert (result_of(job).rollouts, result_of(job).unscored, list(result_of(job).short)) == (299, 1, [3])


@pytest.mark.parametrize("shards", [10, 40])
def test_a_lost_block_is_listed_for_all_its_rollouts(shards):
    world, job = begin(shards=shards)
    world.after(1.5, world.kill, 0)
    world.finish()
    sources = map((reports := reports_of(job)).names.get, reports.array["worker"].tolist())
    lost = [one for source in sources for one in source.lost if one.age_s > 0.002]
    rollouts = sum([7, 8, 7, 8][row.rollout % 4] if shards == 10 else 30 for row in having_run(job))
    assert sum(30 if one.rollout == EVERY_ROLLOUT else 1 for one in lost) == rollouts >= 14
    assert sum(result_of(job).redrawn.values()) >= rollouts


@pytest.mark.parametrize(
    "trace",
    [b"[", b"[1,[2],[0]]", b"[8,[8,8],[0,0]]", b"[-1]", b"[0]", b"[8,[8],[1e300]]", b'[8,[8],[1],{"99":1}]'],
)
def test_a_summary_that_does_not_fit_is_read_as_a_plain_row(trace):
    world, job = begin()
    world.finish()
    key, row = next(iter(job.rows.items()))
    job.rows[key] = row._replace(text=trace, uri_bytes=0, trace_bytes=len(trace))
    result = result_of(job)
    assert result.rollouts >= 292 and result.rollouts + result.unscored <= 300


@pytest.mark.parametrize("shards", [10, 20])
def test_a_later_job_keeps_its_scores_and_open_draws_even_if_its_blocks_differ(shards):
    world, job = begin()
    world.until(lambda: len(job.counted()) >= 30)
    draws, old = job.draws(), job.spec
    spec = replace(old, shards=shards, from_job=job.id)
    spec, taken = with_all_taken(
        spec, old, lambda one: taken_over(one, Reports(draws=draws), Reports(), old=old), 15
    )
    taken = taken.reports
    complete = folded(old, Reports(draws=draws), only_complete=True).array
    before, after = folded(old, Reports(draws=draws)).array, folded(spec, taken).array
    assert 0 < len(complete) < len(before) and after["values"] == pytest.approx(before["values"])
    assert (after["values"][np.isin(after["shard"], complete["shard"])] == complete["values"]).all()
    rows, size = taken.draws.array, Layout.of(spec).per_shard
    lost = {rollout // size for rollout in rows["rollout"][rows["stage"] == Stage.LOST].tolist()}
    assert lost == {row.rollout // 4 for row in job.at_stage(Stage.GRANTED)} != set()
