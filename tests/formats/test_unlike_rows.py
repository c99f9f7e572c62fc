"""Tables whose rows must not be merged, and whose metrics each have their own scores."""

import json

import pytest

from clippool.client.api.tables import ReportList
from clippool.model.errors import Invalid
from clippool.model.report import CountedReport, Measure
from tests.commands import as_csv, as_json, run

pytestmark = pytest.mark.integration


def pool(header, rows, *options):
    return as_json("pool", *options, stdin=as_csv(header, rows))


def refusal(*arguments, stdin=None):
    code, out, error = run("pool", *arguments, stdin=stdin)
    assert code and not out
    return error


def test_a_teams_own_scores_are_never_cut():
    result, _ = pool("task_id,score", [(f"t{task}", 100 * (task == 4)) for task in range(25)])
    assert (result["estimate"], result["stderr"]) == pytest.approx((4, 4), rel=0.01)
    rows = [(task, 1, 2000 if task < 2 else 50 + task) for task in range(12)]
    result, _ = pool("task_id,ok,tokens", rows, "--metric", "ok", "--metric", "tokens")
    assert result["metrics"]["tokens"]["estimate"] == pytest.approx(sum(row[2] for row in rows) / 12)


@pytest.mark.parametrize(
    ("text", "is_own"),
    [
        ("task_id,score\na,1\nb,0\n", True),
        ("task_id,worker,score\na,w1,1\nb,w2,0\n", False),
        ("estimate,precision,n\n1,2,3\n", False),
    ],
)
def test_only_rollouts_that_name_no_worker_are_a_teams_own(text, is_own):
    assert json.loads(run("pool", "--print-spec", stdin=text)[1]).get("own_scores", False) == is_own


def test_a_metric_keeps_its_scores_where_the_first_has_none():
    rows = [(f"t{task}", 1 if task < 3 else None, int(task < 3)) for task in range(12)]
    result, _ = pool("task_id,parsed,reward", rows, "--metric", "parsed", "--metric", "reward")
    parsed, reward = result["metrics"].values()
    assert (parsed["estimate"], parsed["rollout_coverage"]) == (1, 0.25)
    assert (reward["estimate"], reward["rollout_coverage"]) == (0.25, 1)


def test_reports_may_lack_their_first_metric_too():
    header = "a.estimate,a.precision,a.n,b.estimate,b.precision,b.n"
    rows = [(1, None, 2, 0.5, 4, 2)] * 3 + [(None, None, None, 0.25, 4, 2)] * 3
    a, b = pool(header, rows)[0]["metrics"].values()
    assert (a["estimate"], a["coverage"], b["coverage"]) == (1, 0.5, 1)
    assert b["estimate"] == pytest.approx(0.375)


def test_a_later_metric_has_its_own_coverage_and_its_unscored_rollouts_are_named():
    rows = [(f"t{task}", run, 2.5, None if task == 3 and run else 1) for task in range(5) for run in range(2)]
    result, notes = pool("task_id,epoch,cost,pass", rows, "--metric", "cost", "--metric", "pass")
    assert [metric["rollout_coverage"] for metric in result["metrics"].values()] == [1, 0.9]
    assert result["short"] == [[3, 3]]
    assert "no score for 'pass'" in notes and "(line 9)" in notes and "in the file: t3" in notes


@pytest.mark.parametrize("column", ["model", "Agent Name", "arm", "candidate", "pruning", "run_type"])
def test_rows_of_two_models_are_refused_until_one_is_chosen(column):
    rows = [
        (name, task, int(task < passes)) for name, passes in (("big", 7), ("small", 2)) for task in range(8)
    ]
    text = as_csv(f"{column},task_id,score", rows)
    assert f"--where '{column}=big'" in refusal(stdin=text)
    assert as_json("pool", "--where", f"{column}=small", stdin=text)[0]["estimate"] == 0.25
    groups = as_json("pool", "--group-by", column, stdin=text)[0]["by_group"]
    assert {name: group["estimate"] for name, group in groups.items()} == {"big": 0.875, "small": 0.25}
    assert f"no row has {column}=tiny" in refusal("--where", f"{column}=tiny", stdin=text)


@pytest.mark.parametrize("lost", [0, 2])
@pytest.mark.parametrize("ids", ["rollout_id", "note"])
def test_arms_are_refused_though_each_row_has_an_id_or_a_few_are_lost(ids, lost):
    arms = [(task, arm, int(arm == "tools")) for task in range(30) for arm in ("plain", "tools") * 2]
    rows = [(*row, 1000 + at) for at, row in enumerate(arms) if at not in (0, 51)[:lost]]
    assert "--where 'variant=" in refusal(stdin=as_csv(f"task_id,variant,score,{ids}", rows))


@pytest.mark.parametrize("heading", ["run_dir", "timestamp_utc", "trialPath", "seed_hex"])
def test_a_column_that_says_where_or_when_a_pass_ran_is_no_arm(heading):
    rows = [(task, f"r{at}", task % 2) for task in range(6) for at in range(4)]
    assert pool(f"task_id,{heading},score", rows)[0]["rollouts"] == 24


@pytest.mark.parametrize("heading", ["host", "log_file"])
def test_nor_is_the_machine_or_file_of_a_rollout_that_has_an_id(heading):
    rows = [(task, at, f"h{at % 2}", task % 2) for task in range(6) for at in range(4)]
    assert pool(f"task_id,epoch,{heading},score", rows)[0]["rollouts"] == 24


def test_another_name_for_the_epoch_is_no_arm():
    rows = [(task, epoch, f"part-{'ab'[epoch]}", task % 2) for task in range(6) for epoch in range(2)]
    assert pool("task_id,epoch,source,score", rows)[0]["rollouts"] == 12


def test_files_of_two_models_are_refused(tmp_path):
    for name in ("big", "small"):
        (tmp_path / f"{name}.csv").write_text(as_csv("model,task_id,score", [(name, f"{name}1", 1)]))
    assert "'big', 'small'" in refusal(tmp_path)
    assert as_json("pool", tmp_path, "--where", "model=big")[0]["rollouts"] == 1


@pytest.mark.parametrize("headings", [("model", "Model"), ("model", "model_name"), ("variant", "Variant")])
def test_two_files_need_not_spell_a_heading_alike(tmp_path, headings):
    for name, heading in zip(("big", "small"), headings, strict=True):
        rows = [(name, task if heading.endswith("t") else f"{name}{task}", task % 2) for task in range(4)]
        (tmp_path / f"{name}.csv").write_text(as_csv(f"{heading},task_id,score", rows))
    assert "'big', 'small'" in refusal(tmp_path)


def test_arms_that_two_workers_ran_are_no_rivals():
    rows = [(task, 1, arm, f"w{at}", at) for task in range(6) for at, arm in enumerate(("old", "new"))]
    assert "'old', 'new'" in refusal(stdin=as_csv("task_id,epoch,variant,worker,score", rows))


@pytest.mark.parametrize("key", ["model_id", "provider", "Model"])
def test_what_stands_beside_a_files_results_tells_two_models_apart(tmp_path, key):
    for name in ("big", "small"):
        rows = [{"task_id": f"{name}{at}", "score": at % 2} for at in range(4)]
        (tmp_path / f"{name}.json").write_text(json.dumps({key: name, "results": rows}))
    assert "'big', 'small'" in refusal(tmp_path)


def test_where_does_not_drop_the_rows_under_a_merged_cell():
    rows = [(None if at % 3 else "ab"[at // 3], at, at % 2) for at in range(6)]
    assert "merged cell" in refusal("--where", "suite=a", stdin=as_csv("suite,task_id,score", rows))
    flagged = [("x" if at in (1, 4) else None, at, at % 2) for at in range(6)]
    assert pool("flag,task_id,score", flagged, "--where", "flag=x")[0]["rollouts"] == 2


def test_points_that_may_mark_thousands_are_refused_among_semicolons():
    assert "'1.000' is ambiguous" in refusal(stdin="task_id;score\na;1.000\nb;2.000\nc;750\n")
    assert as_json("pool", stdin="task_id;score\na;1.000\nb;0.500\n")[0]["estimate"] == 0.75


def test_an_exported_frame_reads_though_a_report_lacks_its_first_metric():
    cost = Measure(5.0, 1.0, 4)
    reports = [CountedReport(0, 0, 0.0, None, 0, "w", 4, metrics={"cost": cost})] + [
        CountedReport(at, 0, 0.25, 9.0, 4, "w", metrics={"cost": cost, "pass": Measure(0.25, 9.0, 4)})
        for at in (1, 2, 3)
    ]
    result, _ = as_json("pool", stdin=ReportList(reports).to_pandas().to_csv())
    assert (result["estimate"], result["rollout_coverage"]) == (0.25, 0.75)
    assert result["metrics"]["cost"]["estimate"] == 5


def test_named_runs_of_one_model_are_rollouts():
    rows = [("m", run, task, task % 2) for run in ("first", "second") for task in range(6)]
    assert pool("model,run_name,task_id,score", rows)[0]["rollouts"] == 12


def test_ids_that_restart_in_each_file_are_refused_until_they_are_explained(tmp_path):
    for part, scores in enumerate([[1] * 6, [1] * 6, [0, 0, 0]]):
        lines = (json.dumps({"id": id, "score": score}) for id, score in enumerate(scores))
        (tmp_path / f"part{part}.jsonl").write_text("\n".join(lines))
    assert "--repeats apart" in refusal(tmp_path)
    result, _ = as_json("pool", tmp_path, "--repeats", "apart")
    assert (result["estimate"], result["counted"]) == (pytest.approx(0.8), [[0, 14]])


@pytest.mark.parametrize("failed", [0, None])
@pytest.mark.parametrize("header", ["task_id,epoch,score", "task_id,note,score"])
def test_appended_reruns_are_refused_until_they_are_explained(header, failed):
    rows = [(f"t{task}", 1, 1 if task < 5 else failed) for task in range(8)] + [("t5", 1, 1), ("t6", 1, 1)]
    if failed is None and "epoch" in header:  # a rollout with no score is plainly replaced
        assert pool(header, rows)[0]["rollouts"] == 7
        return
    error = refusal(stdin=as_csv(header, rows))
    assert "line 10" in error and "line 7" in error and "--repeats last" in error
    assert pool(header, rows, "--repeats", "last")[0]["estimate"] == (0.875 if failed == 0 else 1)
    assert pool(header, rows, "--repeats", "rollouts")[0]["estimate"] == (0.75 if failed == 0 else 1)


@pytest.mark.parametrize("in_two_files", [False, True])
def test_a_whole_second_pass_is_refused_if_its_scores_differ(tmp_path, in_two_files):
    def files(*rates):
        passes = [
            [(task, int((task + run) % 10 < rate)) for task in range(40)] for run, rate in enumerate(rates)
        ]
        paths = []
        for at, rows in enumerate(passes if in_two_files else [passes[0] + passes[1]]):
            (path := tmp_path / f"{at}.csv").write_text(as_csv("task_id,score", rows))
            paths.append(str(path))
        return paths

    assert "--repeats last" in refusal(*files(1, 9))
    assert as_json("pool", *files(1, 9), "--repeats", "last")[0]["estimate"] == pytest.approx(0.9)
    assert as_json("pool", *files(5, 6))[0]["rollouts"] == 80


def test_rollouts_in_the_order_that_they_finished_need_no_option():
    rows = [(f"t{task}", (task + run) % 2) for run in range(4) for task in range(6) if (task, run) != (2, 1)]
    assert pool("task_id,score", rows[::2] + rows[1::2])[0]["rollouts"] == 23


def test_rows_nested_under_results_are_read():
    trials = [{"id": f"u{at}", "task_id": f"t{at // 2}", "is_resolved": at < 6} for at in range(8)]
    text = json.dumps({"id": "run", "results": trials, "accuracy": 0.75})
    result, _ = as_json("pool", "--metric", "is_resolved", stdin=text)
    assert (result["estimate"], result["counted"]) == (0.75, [[0, 3]])

    rows = [
        {"id": f"{name}{at}", "provider": {"id": name, "label": ""}, "testIdx": at, "score": int(at < passes)}
        for name, passes in (("a", 3), ("b", 1))
        for at in range(4)
    ]
    text = json.dumps({"evalId": "e", "results": {"version": 3, "results": rows, "stats": {}}})
    assert "--where 'provider=a'" in refusal(stdin=text)
    assert as_json("pool", "--where", "provider=b", stdin=text)[0]["estimate"] == 0.25


@pytest.mark.parametrize(("first_tasks", "each"), [(70, 1), (40, 4), (100, 4), (100, 2)])
def test_a_broken_run_is_not_averaged_with_its_rerun(read, first_tasks, each):
    def one_run(tasks, is_broken):
        return [
            (f"t{task}", int(task % 5 > 0 and not is_broken)) for task in range(tasks) for _ in range(each)
        ]

    with pytest.raises(Invalid, match="--repeats last"):
        read(as_csv("task_id,score", one_run(first_tasks, True) + one_run(100, False)))
    assert len(read(as_csv("task_id,score", one_run(first_tasks, False) + one_run(100, False))).rows) == 100
