import math

import numpy as np
import pytest

from clippool import Invalid
from clippool.model.report import summarize
from clippool.model.rows import REPORT, are_valid
from clippool.simulate.rollouts import KINDS, Metric, summarize_each
from clippool.simulate.run import Placement, percentiles
from clippool.simulate.schedule import blocks_of, map_phase, rows_of, sends_of
from clippool.simulate.workload import PRESETS, rounds_of


def small(name, **given):
    return rounds_of(name, 7, **{"jobs": 12, "shards": 500, "workers": 100} | given)[0]


@pytest.mark.parametrize("kind", KINDS)
def test_rollouts_have_the_stated_mean_and_spread(kind):
    metric = Metric(kind, 0.3)
    scores = metric.scores(np.arange(400_000))
    assert abs(scores.mean() - metric.truth) < 4 * metric.spread / math.sqrt(len(scores))
    assert scores.std() == pytest.approx(metric.spread, rel=0.02)
    assert metric.score(17) == scores[17]


@pytest.mark.parametrize("kind", KINDS)
def test_the_array_estimator_agrees_with_the_reporters(kind):
    scores = Metric(kind, 0.1).scores(np.arange(1000).reshape(200, 5))
    assert np.column_stack(summarize_each(scores)) == pytest.approx(
        np.array([summarize(s)[:2] for s in scores])
    )


@pytest.mark.parametrize("name", PRESETS)
def test_every_shard_is_sent_and_every_report_is_valid(name):
    load = small(name)
    for job in range(load.total_jobs):
        sends, spec = sends_of(load, np.array([job])), load.spec(job)
        rows, ends = rows_of(load, sends), spec.value_range or (-np.inf, np.inf)
        assert set(sends["shard"].tolist()) == set(range(spec.shards))
        assert are_valid(rows["estimate"], rows["precision"], rows["n"], *ends).all()


@pytest.mark.slow
@pytest.mark.parametrize("name", PRESETS)
@pytest.mark.parametrize("parts", [1, 7, 101])
def test_parts_send_between_them_exactly_the_whole_schedule_in_order(name, parts):
    load, sent = small(name, jobs=4, rate=3), []
    for part in range(parts):
        for workers in Placement(part=part, parts=parts, processes=2).workers(load):
            blocks = list(blocks_of(load, workers))
            assert (np.diff(np.concatenate([[-1], *(block.due_s for block in blocks)])) >= 0).all()
            for block in blocks:
                senders = block.senders.repeat(np.diff(block.cuts) // REPORT.itemsize)
                sent += zip(senders.tolist(), np.frombuffer(block.rows, REPORT).tolist(), strict=True)
    sends = sends_of(load, np.arange(load.total_jobs))
    assert sorted(sent) == sorted(zip(sends["sender"].tolist(), rows_of(load, sends).tolist(), strict=True))


def test_staggered_has_its_slow_workers_crashes_duplicates_and_liars():
    load = rounds_of("staggered", 7)[0]
    sends = sends_of(load, np.arange(50))
    rows, took_s = rows_of(load, sends), sends["ready_s"] - load.start_s(sends["job"])
    slow = load.slow[sends["author"]]
    assert load.slow.sum() == 6
    assert took_s[slow].mean() / took_s[~slow].mean() == pytest.approx(20, rel=0.1)
    assert len(sends) / (50 * 2000) == pytest.approx(1.02, abs=0.003)
    assert 50 < sends["attempt"].sum() < 300
    assert set(sends["job"][rows["precision"] == 1e9].tolist()) == set(range(50))


def test_with_no_slow_workers_a_jobs_reports_are_ready_together():
    load = rounds_of("staggered", 7, slow_share=0)[0]
    sends = sends_of(load, np.arange(30))
    assert (sends["ready_s"] == sends["job"] / 20).all()
    assert map_phase(load, 10)[:2] == (0.5, 0.5)


def test_the_map_phase_waits_for_slow_workers_only_to_reach_the_minimum():
    few, many = (map_phase(small("staggered", slow_share=share, map_s=10), 0) for share in (0.01, 0.1))
    assert few.end_s == few.healthy_end_s < 15
    assert many.healthy_end_s < 15 < 100 < many.end_s


def test_skewed_and_tenfold_have_their_job_sizes():
    skewed, tenfold = (rounds_of(name, 7)[0] for name in ("skewed", "tenfold"))
    sizes = skewed.sizes(np.arange(200))
    assert (sizes.min(), sizes.max()) == (1, 100_000)
    assert np.bincount(skewed.lane_owners).max() == 30
    assert np.unique(tenfold.sizes(np.arange(2000)), return_counts=True)[1].tolist() == [1996, 4]


def test_rounds_overlap_only_if_they_have_a_map_phase():
    assert [load.total_jobs for load in rounds_of("staggered", 7, rounds=3)] == [600]
    assert [load.seed for load in rounds_of("burst", 7, rounds=3)] == [7, 8, 9]


def test_a_lost_job_is_infinitely_slow():
    assert percentiles([0.1] * 98 + [math.inf] * 2) == {"p50_s": 0.1, "p90_s": 0.1} | dict.fromkeys(
        ["p99_s", "max_s"], math.inf
    )


@pytest.mark.parametrize(
    ("name", "given", "cause"),
    [
        ("burst", {"duration_s": 5}, "--duration"),
        ("staggered", {"rate": 0}, "--rate"),
        ("staggered", {"map_s": 0}, "map phase"),
        ("tenfold", {"shards": 30_000}, "--shards"),
    ],
)
def test_an_impossible_shape_is_refused_with_its_cause(name, given, cause):
    with pytest.raises(Invalid, match=cause):
        rounds_of(name, 7, **given)
