"""Users can name each role, a guess must be borne out by the rows, and a copy is no further run."""

import json

import msgspec
import pytest

from clippool import formats
from clippool.formats.running import fitting
from clippool.model.errors import Invalid
from clippool.model.spec import Spec
from tests.commands import as_csv, as_json, run
from tests.formats.test_agents import figures, write
from tests.formats.test_layouts import read_paths
from tests.formats.test_parts import write_lm_eval


@pytest.mark.integration
def test_each_role_can_be_a_dotted_path_and_the_plan_is_printed():
    rows = [
        {
            "k": {"t": task, "r": draw, "a": again, "s": seed, "g": task % 2, "w": "w"},
            "out": [{"v": 1 - again}],
        }
        for task in range(4)
        for seed in range(2)
        for draw, again in [(0, 0), (1, 0), (1, 1)]
    ]
    roles = ["task=k.t", "rollout=k.r", "attempt=k.a", "run=k.s", "group=k.g", "worker=k.w", "score=out.0.v"]
    options = [word for role in [*roles, "records=data.rows"] for word in ("--column", role)]
    result, notes = as_json("pool", *options, stdin=json.dumps({"data": {"rows": rows}}))
    assert (result["estimate"], result["rollouts"], list(result["by_group"])) == (1, 16, ["0", "1"])
    assert f"plan: a table with {', '.join(roles)}" in notes
    assert (
        "no column is named 'k.x'"
        in run("pool", *options, "--column", "task=k.x", stdin=json.dumps({"data": {"rows": rows}}))[2]
    )


@pytest.mark.parametrize("heading", ["domain", "world", "meta.dataset"])
@pytest.mark.parametrize("epochs", [1, 2])
def test_a_column_that_parts_rows_of_one_id_is_named(read, heading, epochs):
    rows = [(name, task, 1) for name, tasks in (("air", 4), ("shop", 9)) for task in range(tasks)] * epochs
    with pytest.raises(Invalid, match=f"--group-by '{heading}'"):
        read(text := as_csv(f"{heading},task_id,score", rows))
    assert read(text, group_by=heading).shards == 13


def test_a_column_of_outcomes_parts_nothing(read):
    rows = [
        (task, ["timeout", "ok"][at <= task % 4], int(at <= task % 4))
        for task in range(40)
        for at in range(4)
    ]
    assert read(as_csv("task_id,status,score", rows)).shards == 40


@pytest.mark.parametrize("header", ["scenario_key,note", "question,id", "name,note", "subject_line,trial"])
def test_rows_that_repeat_a_task_are_not_taken_for_tasks(read, header):
    rows = [(f"q{at // 3}", at % 3 if "trial" in header else at, at % 2) for at in range(18)]
    with pytest.raises(Invalid, match=f"--column 'task={(column := header.partition(',')[0])}'"):
        read(text := as_csv(f"{header},score", rows))
    assert [read(text, columns={"task": name}).shards for name in (column, "")] == [6, 18]


@pytest.mark.parametrize("suites", ["a", "ab"])
@pytest.mark.parametrize("header", ["task,input", "task_name,idx"])
def test_a_benchmarks_name_is_not_taken_for_a_task(read, header, suites):
    with pytest.raises(Invalid, match=r"one shard|either may name the tasks"):
        read(as_csv(f"{header},score", [(suite, at, at % 2) for suite in suites for at in range(30)]))


def test_a_constant_id_gives_way_to_one_that_varies(read):
    assert read(as_csv("prompt_id,testIdx,score", [("ab", at, 1) for at in range(5)])).shards == 5


def test_a_count_of_passed_tests_is_not_taken_for_a_score(read):
    assert read("task_id,passed\na,true\nb,false\n").metrics == ["passed"]
    with pytest.raises(Invalid, match="--metric"):
        read("task_id,passed\na,7\nb,0\n")


def one_run(passes, tasks=30, **more):
    return [{"task_id": f"t{at}", "score": int((at + passes) % 10 < passes)} | more for at in range(tasks)]


def test_a_copy_counts_once_in_any_format_order_or_length(read):
    first, second = one_run(5), one_run(4)
    copies = [as_csv("Task ID,Score", [row.values() for row in first[::-1]]), json.dumps(first[:25])]
    assert figures(read([json.dumps(first), json.dumps(second), *copies])) == (0.45, 30, 60, 0)


def test_small_files_that_are_alike_are_copies_only_if_their_rows_show_it(read):
    files = [json.dumps(one_run(passes, 10)) for passes in (5, 5, 4)]
    with pytest.raises(Invalid, match="if it is a copy"):
        read(files)
    assert figures(read(files, repeats="rollouts"))[2] == 30
    runs = [one_run(passes, 10, run_id=passes) for passes in (5, 5, 4)]
    assert (
        figures(read(list(map(json.dumps, runs))))
        == figures(read("\n".join(map(json.dumps, runs))))
        == (0.45, 10, 20, 0)
    )


@pytest.mark.parametrize(
    "files",
    [
        [[{"score": at % 2} for at in range(100)], [{"score": int(at < 20)} for at in range(30)]],
        [one_run(4) + one_run(6), one_run(5)],
        [[{"task_id": at // 3, "score": at % 3 // 2, "time_limit": 600}] for at in range(12)],
    ],
    ids=["no ids", "a further run", "a file for each trial"],
)
def test_a_file_is_no_copy_just_because_another_has_such_rows(read, files):
    assert figures(read(list(map(json.dumps, files))))[2] == sum(map(len, files))


def test_a_row_that_is_there_twice_with_its_own_id_counts_once(read):
    rows = [{"id": f"u{at}", "task_id": at // 2, "score": at % 2} for at in range(12)]
    assert figures(read(json.dumps(rows + rows[1::2]))) == (0.5, 6, 12, 0)


def test_a_run_folders_summaries_add_nothing_and_a_crashed_task_is_missing(tmp_path):
    rows = [row | {"started_at": 1234.5 + at} for at, row in enumerate(one_run(5, 10))]
    for row in [*rows, {"task_id": "crashed", "error": "out of memory"}]:
        write(tmp_path / row["task_id"] / "result.json", row)
    write(tmp_path / "results.json", {"accuracy": 0.5, "results": rows})
    write(tmp_path / "final.json", {"task": "quiz", "score": 0.5})
    (tmp_path / "by_suite.csv").write_text("suite,score\na,0.9\nb,0.3\n")
    write(tmp_path / "config.json", {"fp16": True})
    write(tmp_path / "ids.json", ["t0", "t1"])
    (tmp_path / "summary.csv").write_text("task_id,score\nt0,0\nt1,0\n")
    assert figures(read_paths(tmp_path)) == (0.5, 11, 10, 1)


@pytest.mark.integration
@pytest.mark.parametrize("first", [0, 1])
def test_only_a_later_attempt_is_a_retry(first):
    rows = [(task, epoch, first + (task == epoch == 0), task % 2) for task in range(6) for epoch in range(2)]
    assert as_json("pool", stdin=as_csv("task_id,epoch,attempt,score", rows))[0]["redrawn"] == {"retried": 1}


def test_a_spec_of_the_last_release_reads_parts_as_it_did(tmp_path):
    options = {"where": [["model", "A"]], "repeats": "last", "skips_plain": True, "shard_by": "name"}
    fields = {"shards": 2, "shard_names": ["a", "b"], "metrics": {"judge": {}}, "deadline_s": 1}
    fields |= {"rollouts_per_shard": 2, "max_rollouts_per_shard": 2}
    fields["params"] = {"files_read_with": options, "rollouts_in_files": {"fewer": {"1": [1]}}}
    spec = msgspec.convert(fields, Spec)
    rows = [("A", "b", 1, 0, 0), ("A", "b", 1, 0, 1), ("B", "b", 1, 0, 0)]
    (path := tmp_path / "part.csv").write_text(as_csv("model,name,epoch,score,judge", rows))
    reports = formats.read(formats.find([str(path)], []), fitting.rules_for(spec, formats.Rules(), True))
    [row] = fitting.fit(reports, spec, None, False).rows
    assert (row["shard"], row["values"][0, 0], row["unscored"]) == (1, 1, 0)


def test_samples_with_no_results_file_are_pooled_only_if_a_mean_is_asked_for(read, tmp_path):
    [samples] = write_lm_eval(tmp_path, {"quiz": [0, 0, 0, 1]})  # whose median is 0
    with pytest.raises(Invalid, match=r"median.*--metric 'acc'"):
        read(samples.read_text())
    assert figures(read(samples.read_text(), "acc"))[0] == 0.25


def test_a_redo_of_a_worker_reaches_the_shards_that_it_ran_a_part_of(cluster, client, name):
    job = client.submit(name, shards=3, rollouts_per_shard=3, deadline_s=600, close="hold")
    teams = [("good", "good", "bad"), ("good", "other", "bad"), ("good", "good", "other")]
    rows = [(shard, at, worker, 1) for shard, own in enumerate(teams) for at, worker in enumerate(own)]
    assert (
        run("report", "--job", name, stdin=as_csv("shard,epoch,worker,score", rows), env=cluster.env())[0]
        == 0
    )
    assert list(job.make_void(workers=["bad"]).shards) == [0, 1]
