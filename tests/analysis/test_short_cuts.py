"""What makes comparisons and rankings quick changes none of their answers."""

import os
import pickle

import numpy as np
import pytest

import clippool
from benchmarks.sweeps import evaluation, groups_of, sweep
from clippool.analysis import evaluation as judging
from clippool.cli import evaluations
from clippool.model import spare_cores
from clippool.pooling import counted, doubts, paired_workers, pairs, skew
from clippool.pooling.reports import Workers
from tests.commands import run
from tests.pooling.hostile import brittle_case, hostile_case

pytestmark = pytest.mark.slow


def test_pairs_that_are_said_to_need_no_room_for_skew_get_none_from_pooling(monkeypatch):
    rng, said = np.random.default_rng(0), []

    def needs_no_room(*columns):
        said.append(skew.needs_no_room(*columns))
        return said[-1]

    for _ in range(60):
        tasks, groups, spread = rng.choice([40, 150, 600]), rng.choice([0, 3]), rng.choice([0.05, 0.3, 1])
        level = rng.lognormal(0, spread, (tasks, 1))
        fields = {"value_range": None, "groups": groups_of(int(tasks), int(groups))}
        jobs = [evaluation(name, level * rng.lognormal(0, spread, (tasks, 2)), **fields) for name in "ab"]
        monkeypatch.setattr(pairs, "needs_no_room", needs_no_room)
        quick = clippool.compare(*jobs)
        monkeypatch.setattr(pairs, "needs_no_room", lambda *_: False)
        assert quick == clippool.compare(*jobs)
    assert 0.2 < np.mean(said) < 0.8


def test_the_readings_for_groups_alone_change_no_doubt_of_the_job(monkeypatch):
    rng, widened = np.random.default_rng(0), []

    def interval_of(fit, _):
        whole, quick = doubts.interval_of(fit), doubts.interval_of(fit, with_groups=False)
        assert whole.doubts == quick.doubts
        widened.append(np.any(whole.low < quick.low))
        return whole

    monkeypatch.setattr(counted, "interval_of", interval_of)
    for kind in (hostile_case, brittle_case) * 200:
        kind(rng).pool()
    assert sum(widened) > 20


def test_workers_are_said_to_be_in_doubt_just_where_pooling_their_pairs_doubts_them():
    rng, said = np.random.default_rng(0), []
    for _ in range(300):
        tasks, fleet = int(rng.choice([6, 40, 600])), rng.choice([2, 8, 30, 600])
        keys, group = rng.integers(fleet, size=tasks), rng.choice([[0], [1, 3, 4]][rng.integers(2)], tasks)
        for shift in 0, 0.3, 3:  # the later ones use the layout that the first left
            shifts = rng.normal(0, shift, fleet) * (rng.random(fleet) < rng.choice([0.1, 1]))
            x = (rng.standard_t(4, tasks) + shifts[keys]).round(rng.choice([0, 6]))
            result = counted.pool_counted(
                np.arange(tasks),
                np.stack([x, x + np.inf, np.ones(tasks)], axis=1)[:, None],
                keys.astype(np.uint64),
                str,
                total_shards=tasks,
                group=group,
                group_names="abcdef",
                weighting="shards",
            )
            said.append(paired_workers.PairedWorkers.of(keys.astype(np.uint64), group).are_in_doubt(x))
            assert said[-1] == any(one.cause in paired_workers.OF_WORKERS for one in result.doubts)
    assert 0.1 < np.mean(said) < 0.8


def test_jobs_that_another_process_judged_are_ranked_without_judging_them_again(monkeypatch):
    ranking = clippool.rank(jobs := sweep(np.random.default_rng(0), [0, 0.1, 0.2], 200, "liars"))
    monkeypatch.delattr(judging, "pool_sides")
    assert clippool.rank(pickle.loads(pickle.dumps(jobs))) == ranking


@pytest.mark.parametrize("shift", [0, 60])
def test_workers_are_numbered_alike_whichever_bits_their_keys_differ_in(shift):
    keys = np.array([3, 0, 2, 3, 0, 1], np.uint64) << np.uint64(shift)
    assert Workers(keys).of_report.tolist() == [4, 0, 3, 4, 1, 2]


@pytest.mark.integration
def test_a_ranking_is_the_same_on_one_core_and_on_three(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(3))
    monkeypatch.setattr(spare_cores, "_has_one_thread", lambda: True)  # pytest may have others
    jobs = sweep(np.random.default_rng(0), np.linspace(0, 0.2, 16), 200, "liars")
    shared = clippool.rank(jobs)
    monkeypatch.setenv(spare_cores.VARIABLE, "1")
    assert shared == clippool.rank(jobs) and shared.overall[0].beats


@pytest.mark.integration
def test_files_that_other_processes_read_keep_their_order_notes_and_errors(tmp_path, monkeypatch):
    monkeypatch.setattr(spare_cores, "_has_one_thread", lambda: True)
    padding = "x" * int(evaluations.BYTES_A_SECOND * spare_cores.WORTH_A_FORK_S / 30)
    paths = [tmp_path / f"{at}.csv" for at in range(4)]
    for at, path in enumerate(paths):
        rows = "".join(f"t{task},{task * at % 7},{padding}\n" for task in range(30))
        path.write_text(f"A title\ntask_id,score,answer\n{rows}")
    alone = run("rank", *paths, env={spare_cores.VARIABLE: "1"})
    assert run("rank", *paths) == alone and alone[2].count("the header is on line 2") == 4
    paths[1].write_text("")
    code, _, error = run("rank", *paths)
    assert code == 1 and "1.csv: it is empty" in error
