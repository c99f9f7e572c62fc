"""Two evaluations that differ in more than their scores, or that lack some."""

import json
from contextlib import nullcontext
from functools import partial
from itertools import product

import msgspec
import numpy as np
import pytest

from benchmarks.sweeps import evaluation
from clippool import Conflict, Invalid, compare, formats, gate, pool, rank, read_files, regressed
from clippool.formats.running import fitting
from clippool.model.provenance import Provenance
from clippool.model.spec import Spec
from tests.commands import as_csv, as_json, run


@pytest.fixture
def table(tmp_path):
    def read(name, header, rows, **options):
        (tmp_path / name).write_text(as_csv(header, rows))
        return read_files(tmp_path / name, name=name, **options)

    return read


@pytest.mark.parametrize("paired", [True, False])
def test_blank_scores_with_no_range_may_hide_any_loss(table, paired):
    def compared(blank, **options):
        rows = [(f"t{at}", 1 + at / 25) for at in range(200)]
        after = [(task, None if at < blank else score + at % 3 / 9) for at, (task, score) in enumerate(rows)]
        a, b = table("a", "task_id,score", rows, **options), table("b", "task_id,score", after, **options)
        return compare(a, b, paired=paired)

    assert compared(60).interval[0] < -0.2 or not paired
    assert not gate(compared(60), 0.2)
    assert "--value-range" in str(gate(compared(1), 1)) and not gate(compared(1), 1)
    assert gate(compared(1, value_range=(0, 10)), 1) and gate(compared(0), 1)


@pytest.mark.parametrize(("tasks", "paired"), [(320, True), (300, False)])
def test_an_unpaired_comparison_allows_for_a_ban(tasks, paired):
    luck = np.random.default_rng(0).random((320, 10))
    a = evaluation("a", 1.0 * (luck[:300] < 0.5), np.zeros(300, int))
    b = evaluation("b", 1.0 * (luck[:tasks] < 0.7), np.ones(tasks, int))
    assert gate(compare(a, b, paired=paired), 0.02)
    b.doubt([name := b.counted.name_of(int(b.counted.scores.worker[0]))])
    assert not gate(found := compare(a, b, paired=paired), 0.02) and found.doubted_workers == [name]
    first = rank([a, b], paired=paired).overall[0]
    assert (first.job, first.ranks, first.interval) == ("b", "1-2", (0, 1))


def test_a_files_workers_are_compared_within_their_tasks(table):
    rng = np.random.default_rng(0)
    workers = rng.integers(10, size=(300, 10))
    passes = (rng.random(workers.shape) < 0.3) | (workers == 0)
    rows = [(*at, f"w{workers[at]}", int(passes[at])) for at in np.ndindex(workers.shape)]
    result = table("b", "task_id,rollout,worker,score", rows).result
    assert result.suspect_workers == ["w0"]
    assert result.estimate == pytest.approx(passes[workers > 0].mean(), abs=0.005)


def test_each_group_allows_for_its_own_absent_rollouts(table):
    rows = [("math" if task >= 20 else "web", f"t{task}", at, 1) for task, at in np.ndindex(500, 10)]
    fewer = [row for row in rows if row[0] == "math" or row[2] < 7]
    found = compare(
        *(table(*own) for own in zip("ab", ["suite,task_id,epoch,score"] * 2, (rows, fewer), strict=True))
    )
    assert found.by_group["web"].absent_effect == pytest.approx(0.3)
    assert gate(found, 0.2) and gate(found, 0.2, each_group=True).groups == ["web"]


def test_the_gate_tests_no_other_metric_unless_it_is_asked_to(table):
    a, b = (
        table(
            first,
            f"task_id,{first},cost",
            [(f"t{at}", score, at % 7) for at in range(200)],
            metrics=[first, "cost"],
        )
        for first, score in (("pass", 1), ("solved", 0))
    )
    assert "solved lacks 'pass'" in str(gate(compare(a, b), 0.5)) and not gate(compare(a, b), 0.5)
    assert gate(compare(a, b, metrics=["cost"]), 0.5)


def test_named_jobs_that_are_not_paired_still_show_the_tasks_that_one_lacks(table):
    a = table("a", "task_id,score", [(f"t{at}", int(at >= 40)) for at in range(100)])
    b = table("b", "task_id,score", [(f"t{at}", 1) for at in range(40, 140)])
    assert "lacks 40 of the tasks" in str(gate(compare(a, b, paired=False), 0.05))


def test_nameless_jobs_whose_groups_lie_crosswise_are_not_paired():
    scores = 1.0 * (np.random.default_rng(0).random((200, 20)) < np.repeat([[0.7], [0.3]], 100, axis=0))
    a = evaluation("a", scores, groups={"math": [(0, 99)], "swe": [(100, 199)]})
    b = evaluation("b", scores[::-1], groups={"swe": [(0, 99)], "math": [(100, 199)]})
    assert not (found := compare(a, b)).paired and found.by_group["swe"].difference == pytest.approx(0)
    with pytest.raises(Conflict, match="their groups have other shards"):
        regressed(a, b)


def test_two_domains_that_each_count_from_0_share_no_task(tmp_path):
    def domain(name, first=0):
        rows = [{"task_id": str(first + at), "trial": 0, "reward_info": {"reward": 1}} for at in range(50)]
        info = {"num_trials": 1, "environment_info": {"domain_name": name}}
        (tmp_path / name).write_text(json.dumps({"info": info, "simulations": rows}))
        return read_files(tmp_path / name)

    with pytest.raises(Conflict, match="'airline' and of 'retail'"):
        compare(domain("airline"), domain("retail"))
    assert not gate(compare(domain("airline"), domain("retail"), paired=False), 0.2)
    assert gate(compare(domain("airline"), domain("airline")), 0.2)
    assert compare(domain("plain", 70_001), domain("prompted", 70_001)).pairs == 50


def test_a_job_of_one_suite_is_ranked_in_that_suites_table(table):
    rows = [("sums" if at < 20 else "code", f"t{at}", int(at % 4 == 0)) for at in range(40)]
    a, b = (
        table("a", "suite,task_id,score", rows),
        table("b", "task_id,score", [(f"t{at}", 1) for at in range(20)]),
    )
    tables = rank([a, b]).by_group
    assert [(one.job, one.ranks, one.tasks) for one in tables["sums"]] == [("b", "1", 20), ("a", "2", 20)]
    assert [one.job for one in tables["code"]] == ["a"]


@pytest.mark.integration
@pytest.mark.parametrize("metrics", [[], ["--metric", "score", "--metric", "cost"]])
def test_a_job_that_is_filled_from_a_file_cuts_the_same_worker(tmp_path, cluster, client, name, metrics):
    rng = np.random.default_rng(0)
    workers = rng.integers(10, size=(200, 8))
    workers[:5] = 3
    passes = ((rng.random(workers.shape) < 0.3) | (workers == 0)).astype(int).astype(object)
    passes[7, 2] = None
    rows = [
        (f"t{at[0]}", at[1], f"w{workers[at]}", passes[at], 2, int(at == (9, 1)))
        for at in np.ndindex(workers.shape)
    ]
    (path := tmp_path / "b.csv").write_text(as_csv("task_id,rollout,worker,score,cost,attempt", rows))
    (spec := tmp_path / "spec").write_text(run("pool", path, *metrics, "--print-spec")[1])
    assert run("submit", name, "--spec", spec, "--deadline-s", 600, env=cluster.env())[0] == 0
    pooled = as_json("pool", path, *metrics)[0]
    for _ in range(2):  # sending it again is safe
        assert as_json("report", path, "--job", name, env=cluster.env())[0]["saved"] == 200
        result = client.job(name).result(timeout=60)
    assert result.suspect_workers == pooled["suspect_workers"] == ["w0"]
    assert result.estimate == pytest.approx(pooled["estimate"])
    assert (result.unscored, result.redrawn) == (pooled["unscored"], pooled["redrawn"]) == (1, {"retried": 1})


def test_a_doubted_worker_that_whole_reports_name_only_as_a_helper_adds_a_reading():
    told = [Provenance("w", ("bad",) * (at % 2)) for at in range(200)]
    scores, settings = np.resize([0.3, 0.7], 200), {"workers": ["w"] * 200, "value_range": (0, 1)}
    result = pool(scores, 100, 20, provenance=told, doubted_workers=["bad"], **settings)
    assert result.doubted_workers == ["bad"] and result.interval[0] < 0.3


def test_the_baselines_range_does_not_bound_an_unpaired_candidates_blanks(table):
    a = table("a", "task_id,score", [(f"t{at}", at / 20) for at in range(200)], value_range=(0, 10))
    b = table("b", "task_id,score", [(f"t{at}", at / 20 if at >= 120 else None) for at in range(200)])
    assert not gate(compare(a, b, paired=False), 0.2)


def test_a_candidate_that_lacks_rows_of_every_task_does_not_pass(table):
    rows = [(f"t{task}", at, int(at < 10)) for task, at in np.ndindex(100, 30)]
    fewer = [(f"t{task}", at, int(at < 9)) for task in range(100) for at in range(11 + task % 3)]
    a, b = table("a", "task_id,epoch,score", rows), table("b", "task_id,epoch,score", fewer)
    assert "rollouts that only one has" in str(gate(compare(a, b), 0.01))


def test_far_scores_that_most_workers_show_are_believed(table):
    rng = np.random.default_rng(0)
    scores = np.where(rng.random((200, 10)) < 0.15, 0.8, rng.uniform(0, 0.01, (200, 10)))
    rows = [(*at, f"w{rng.integers(8)}", scores[at]) for at in np.ndindex(scores.shape)]
    assert table("a", "task_id,rollout,worker,score", rows).result.interval[0] > 0.1


@pytest.fixture
def two_filters(tmp_path):
    records = (
        {"doc_id": at, "resps": [], "filter": name, "metrics": ["acc"], "acc": int(at < passes)}
        for name, passes in (("strict", 2), ("flexible", 6))
        for at in range(8)
    )
    (path := tmp_path / "samples.jsonl").write_text("\n".join(map(json.dumps, records)))
    return path


def test_a_job_that_stores_files_keeps_their_filter(two_filters):
    def read(name):
        source = formats.Source("samples.jsonl", partial(two_filters.open, "rb"))
        return formats.read([source], formats.Rules(metrics=("acc",), filter_name=name))

    specs = {}
    for name in None, "strict", "flexible":
        fields = read(name).spec_fields()
        fields |= fitting.fields_for_parts(read(name), fields)
        specs[name] = msgspec.convert(fields | {"deadline_s": 1}, Spec)
    for first, second in product(specs, repeat=2):
        jobs = [evaluation("job", np.eye(8)[:, :1], params=specs[name].params) for name in (first, second)]
        is_same = (first == "flexible") == (second == "flexible")
        if first == second or not is_same:  # the rest are in tests/known_issues/test_verdicts.py
            with nullcontext() if is_same else pytest.raises(Conflict, match="filter"):
                compare(*jobs, paired=False)
        with nullcontext() if is_same else pytest.raises(Invalid, match="filter"):
            fitting.fit(read(first), specs[second], None, False)


def test_scores_of_two_filters_are_never_compared(two_filters):
    files = [
        read_files(two_filters, filter_name=name, metrics="acc") for name in (None, "strict", "flexible")
    ]
    jobs = [
        evaluation(f"job-{name}", np.eye(8)[:, :1], params={"documents_per_shard": 1, "filter_name": name})
        for name in (None, "strict", "flexible")
    ]
    for first, second in product([*files, *jobs], files):
        if (first in (files[2], jobs[2])) == (second is files[2]):
            compare(first, second, paired=False)
        else:
            with pytest.raises(Conflict, match="filter"):
                compare(first, second, paired=False)


def test_regressed_marks_the_tasks_of_a_worker_that_was_doubted_later():
    scores, workers = 1.0 * (np.random.default_rng(0).random((40, 10)) < 0.5), np.arange(40) % 4
    a, b = evaluation("a", scores, workers), evaluation("b", scores, workers)
    b.doubt(["w1"])
    assert {one.worker_b for one in regressed(a, b).tasks if one.doubted} == {"w1"}
