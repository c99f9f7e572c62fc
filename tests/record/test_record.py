"""Whom the record doubts, and when it stops."""

import numpy as np
import pytest

from clippool.model.provenance import Provenance
from clippool.record import fleet
from clippool.record.doubts import Doubted, Doubts, Findings
from clippool.record.tally import added, tally_of
from tests.record.fleets import Lab


def names(workers):
    return {f"w{one}" for one in workers}


def with_faults(count, kept=0.7, **lab):
    lab = Lab(0, **{"workers": 100, "shards": 400} | lab)
    lab.keeps[:count] = kept
    return lab


@pytest.mark.parametrize(("workers", "off"), [(3, 1), (20, 2), (100, 1), (100, 10), (100, 40)])
def test_workers_that_are_a_little_off_are_doubted_and_hardly_any_other(workers, off):
    lab = with_faults(off, workers=workers).run(60)
    assert names(range(off)) <= lab.doubted and len(lab.doubted) <= 1.5 * off + workers // 50


@pytest.mark.slow
@pytest.mark.parametrize(
    "lab",
    [
        {},
        {"n": 1, "shape": (1, 19)},
        {"is_fixed": True},
        {"is_fixed": True, "workers": 20, "shards": 500},
        {"is_fixed": True, "workers": 5, "shards": 100},
    ],
)
def test_a_sound_fleet_is_seldom_doubted_even_if_each_worker_always_has_the_same_tasks(lab):
    assert sum(bool(Lab(seed, **lab).run(50).doubted) for seed in range(10)) <= 1


def test_a_long_sound_record_does_not_hide_a_new_fault():
    lab = with_faults(0).run(300)
    lab.keeps[:10] = 0.5
    assert names(range(10)) <= lab.run(15).doubted


@pytest.mark.parametrize("avoids", [False, True])
def test_a_mended_worker_is_doubted_no_more(avoids):
    lab = with_faults(10).run(40, avoids)
    assert names(range(10)) <= lab.avoided
    lab.keeps[:] = 1
    assert not lab.run(200, avoids).doubted


def test_a_worker_that_stays_broken_stays_doubted_and_gets_ever_less_work():
    lab, has_work = with_faults(1, 0.5).run(20, avoids=True), []
    for _ in range(400):
        has_work.append("w0" not in lab.run(1, avoids=True).avoided)
        assert "w0" in lab.doubted
    assert 0 < sum(has_work) < 30


def test_avoided_workers_do_not_draw_sound_ones_after_them():
    lab = with_faults(10).run(100, avoids=True)
    assert max(len(lab.run(20, avoids=True).avoided - names(range(10))) for _ in range(15)) <= 4


def test_a_clear_is_carried_out_once():
    lab = with_faults(2, 0.5).run(30)
    lab.record.clear("w0", 5)
    assert lab.doubted & names([0, 1]) == {"w1"}
    lab.run(30).record.clear("w0", 5)
    assert "w0" in lab.doubted


def test_a_hard_group_casts_no_doubt_on_its_own_workers():
    worker, group = np.arange(1, 601, dtype=np.uint64) % 6 + 1, np.arange(1, 601) % 6 // 4
    tally = tally_of(worker, np.random.default_rng(0).standard_normal(600) - 9 * group, group)
    assert (np.abs(tally["sum"]) < 3 * np.sqrt(tally["weight"])).all() and len(tally) == 6


@pytest.mark.parametrize(
    ("workers", "scores"), [([0, 0, 0], [1, 2, 3]), ([1, 2, 2], [1, 2, 3]), ([1, 2, 3], [1, 1, 1]), ([], [])]
)
def test_a_job_that_compares_no_workers_adds_nothing(workers, scores):
    assert not len(tally_of(np.array(workers, np.uint64), np.array(scores, float)))


def test_jobs_that_come_together_count_as_they_would_one_by_one():
    lab = with_faults(10)
    runs = [lab.job() for _ in range(60)]
    name_of = {key: f"w{at}" for at, key in enumerate(lab.keys.tolist())}.get
    lab.record.add(added([tally_of(lab.keys[run.worker], run.x) for run in runs]), name_of, 0)
    assert names(range(10)) <= lab.doubted and len(lab.doubted) <= 15


def test_names_that_are_used_once_neither_fill_the_record_nor_push_out_the_others(monkeypatch):
    monkeypatch.setattr(fleet, "MAX_WORKERS", 1000)
    lab = with_faults(10)
    for _ in range(60):
        sandboxes = lab.rng.integers(1, 2**63, 2000).astype(np.uint64)
        lab.run(2).record.add(tally_of(sandboxes, lab.rng.random(2000)), str, lab.jobs)
        assert len(lab.record.rows) == 1000
    assert names(range(10)) <= lab.doubted


def test_a_worker_that_has_left_is_forgotten():
    lab = with_faults(1, 0.5).run(20)
    assert "w0" in lab.avoided
    lab.jobs += fleet.FORGET_AFTER_S
    assert "w0" not in lab.run(1, avoids=True).doubted


def test_a_teams_doubt_holds_only_in_its_own_jobs_and_for_its_own_reports():
    doubts = Doubts()
    doubts.learn(Findings("red", 2, [Doubted("w", False, True)]))
    assert not doubts.learn(Findings("red", 1))
    assert doubts.in_job("red") == doubts.in_job(None, [Provenance("w", token="red")]) == {"w"}
    others = ["w", Provenance("w", token="blue"), Provenance("v", token="red")]
    assert not doubts.in_job("blue", others) and not doubts.in_job(None, others)
