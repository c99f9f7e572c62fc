"""Layouts that look like others: totals, nested records, doubled columns, links and incomplete folders."""

import csv
import io
import json

import pytest

from clippool import formats
from clippool.model.errors import Invalid
from tests.commands import as_csv, as_json
from tests.formats.test_parts import write_lm_eval

TASKS = [(f"t{at}", int(at % 4 > 0)) for at in range(8)]


def scores(reports):
    return reports.rows["values"][:, 0, 0].tolist()


def read_paths(*paths, **rules):
    return formats.read(formats.find(list(map(str, paths)), []), formats.Rules(**rules))


@pytest.mark.parametrize(
    "text",
    [
        as_csv(",task_id,score", [(at, *row) for at, row in enumerate([*TASKS, ("Total", 6)])]),
        as_csv("model,task_id,score", [("m", *row) for row in [*TASKS, ("Total", 6)]]),
        as_csv("task_id,score", [*TASKS[:4], ("Total", 3)])
        + as_csv("task_id,score", [*TASKS[4:], ("Total", 3)]),
        as_csv("task_id,score", [*TASKS[:4], ("Subtotal", 3), *TASKS[4:], ("Subtotal", 3), ("Sum", 6)]),
        as_csv("task_id,score", [*TASKS, ("Sum", 6)]),
        as_csv(",task_id,score", [*((at, *row) for at, row in enumerate(TASKS)), ("Total", "t0t1t2", 6)]),
        as_csv("task_id,score", [("Overall", 0.75), *TASKS]),
        as_csv("task_id,score", [*TASKS, ("Total", 3), ("Total", 3)]),
        as_csv("note,task_id,score", [*(("x", *row) for row in TASKS), ("Sum", None, 6)]),
        as_csv("task_id,score", [*TASKS, ("Mean", 0.8), ("Std", 0.46), ("Count", 8)]),
        json.dumps([{"task_id": task, "score": score} for task, score in [*TASKS, ("Total", 6)]]),
    ],
)
def test_a_row_that_sums_up_the_others_is_no_task(read, text):
    assert scores(read(text)) == [score for _, score in TASKS]


@pytest.mark.parametrize("last", [[], [("Total", 4)]])
def test_a_task_may_be_named_like_a_summary(read, last):
    rows = [("add", 1), ("neg", 1), ("mean", 1), ("total", 0), ("abs", 0), ("max", 0), ("sum", 1)]
    assert read(as_csv("task_id,score", rows + last)).shards == 7


@pytest.mark.parametrize("header", ["suite,task_id,score", "suite,note,score"])
def test_a_group_may_be_named_like_a_summary(read, header):
    rows = [
        ("easy", "a", 0.2),
        ("hard", "b", 0.4),
        ("average", "c", 0.3),
        ("easy", "d", 1),
        ("average", "e", 0),
    ]
    assert read(as_csv(header, rows)).shards == 5


@pytest.mark.parametrize("answer", ["Here:\n| Group | N | Score |\n| a | 3 | 4 |", "| Group | N | Score |"])
def test_a_table_in_an_answer_is_not_the_header(read, answer):
    csv.writer(text := io.StringIO()).writerows([("id", "response", "score"), (0, "x", 0), (1, answer, 1)])
    assert scores(read(text.getvalue())) == [0, 1]


def test_a_blank_group_joins_no_other_in_silence(read):
    rows = [(f"i{at}", group, int(not group)) for at in range(3) for group in ("", "typos")]
    assert read(as_csv("task_id,suite,score", rows)).groups.names == ["(none)", "typos"]
    clashing = as_csv("task_id,suite,score,epoch", [(*row, 1) for row in rows[::-1]])
    assert read(clashing).groups.names == ["(none)", "typos"]
    with pytest.raises(Invalid, match="has no group"):
        read(unclear := as_csv("task_id,suite,score", rows[::-1]))
    assert (read(unclear, repeats="rollouts").shards, read(unclear, repeats="apart").shards) == (3, 6)


@pytest.mark.parametrize("marks", [{"style": 0.1}, [0.1, 0.2]])
def test_two_keys_for_the_score_must_be_chosen_from(read, marks):
    text = json.dumps([{"task_id": task, "scores": marks, "score": score} for task, score in TASKS])
    with pytest.raises(Invalid, match="--metric"):
        read(text)
    assert sum(scores(read(text, "score"))) == 6


def test_two_keys_for_the_task_must_be_chosen_from(read):
    text = json.dumps(
        [{"sample_id": at, "score": one, "task_id": task} for task, one in TASKS for at in (0, 1)]
    )
    with pytest.raises(Invalid, match="--shard-by"):
        read(text)
    assert read(text, shard_by="task_id").shards == 8


@pytest.mark.parametrize("form", [list, lambda cells: dict(enumerate(cells))])
def test_a_plain_value_may_stand_beside_columns(read, form):
    tasks, passes = zip(*TASKS, strict=True)
    assert scores(read(json.dumps({"model": "m", "task_id": form(tasks), "score": form(passes)}))) == list(
        passes
    )


def test_an_overall_score_hides_no_records(read):
    rows = [{"task_id": task, "score": score} for task, score in TASKS]
    assert read(json.dumps({"score": 6, "results": rows})).shards == 8
    runs = [{"score": 3, "results": rows[:4]}, {"score": 3, "results": rows[4:]}]
    assert read(json.dumps(runs)).shards == read("\n".join(map(json.dumps, runs))).shards == 8
    assert read(json.dumps({"score": 6, "results": {"task_id": list("abc"), "score": [1, 0, 1]}})).shards == 3
    with pytest.raises(Invalid, match="under 'samples'"):
        read(json.dumps({"score": 6, "samples": rows}))
    assert scores(read(json.dumps({"task_id": "t", "score": 1, "results": [{"score": 0}]}))) == [1]


def test_a_jobs_reports_lead_with_its_first_metric(read):
    one, zero = ({"estimate": value, "precision": None, "n": 1} for value in (1, 0))
    reports = [
        {"shard": at, **own, "metrics": {"compiles": one, "pass": own}} for at, own in enumerate([one, zero])
    ]
    assert read(json.dumps({"reports": reports})).metrics == ["pass", "compiles"]


def test_an_id_that_is_new_in_each_epoch_names_no_task(read):
    rows = [(f"{task}x{epoch}", task, epoch, score) for task, score in TASKS for epoch in (1, 2)]
    assert read(as_csv("sample_id,id,epoch,score", rows)).shards == 8


@pytest.mark.parametrize("tasks", [2, 5, 9])
def test_an_appended_rerun_of_a_few_tasks_is_not_merged(read, tasks):
    with pytest.raises(Invalid, match="--repeats last"):
        read(as_csv("task_id,score", [(f"t{task}", run) for run in (0, 1) for task in range(tasks)]))


@pytest.mark.integration
def test_a_linked_folder_is_read_once_and_a_broken_link_is_named(tmp_path):
    for folder, score in (("runs", 1), ("elsewhere", 0)):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "scores.csv").write_text(f"task_id,score\n{folder},{score}\n")
    for link, target in {"runs/a": "elsewhere", "elsewhere/back": "runs", "runs/gone": "nothing"}.items():
        (tmp_path / link).symlink_to(tmp_path / target)
    result, notes = as_json("pool", tmp_path / "runs")
    assert (result["estimate"], result["rollouts"]) == (0.5, 2) and "gone" in notes


def test_a_results_file_under_another_name_is_followed(tmp_path):
    parts = write_lm_eval(tmp_path, {"easy": [1] * 3, "hard": [0] * 2}, results="run")
    assert read_paths(tmp_path).shards == 5
    parts[0].write_text(parts[0].read_text().partition("\n")[0])
    with pytest.raises(Invalid, match="1 of its 3 documents"):
        read_paths(*parts)


@pytest.mark.integration
def test_a_folder_that_lacks_a_tasks_samples_is_not_complete(tmp_path):
    easy, hard = write_lm_eval(tmp_path, {"easy": [1] * 3, "hard": [0] * 3})
    hard.unlink()
    with pytest.raises(Invalid, match="not here: 'hard'"):
        read_paths(tmp_path)
    assert as_json("pool", tmp_path, "--shards", 6)[0]["coverage"] == 0.5
    assert "'hard'" in read_paths(easy).notes[0]


def test_a_rerun_replaces_a_document_whose_hash_changed(tmp_path):
    write_lm_eval(tmp_path, {"quiz": [0, 0, 1, 1]})
    write_lm_eval(tmp_path, {"quiz": [1, 1]}, "2026-01-02T00-00-00.000000", salt="shuffled")
    assert scores(read_paths(tmp_path, repeats="last")) == [1] * 4
    assert scores(read_paths(tmp_path, repeats="rollouts")) == [0.5, 0.5, 1, 1]


@pytest.mark.parametrize("other", ["Caf\u00e9", "caf\u00e9."])
def test_a_group_that_is_typed_in_two_ways_splits_no_task(read, other):
    text = as_csv("suite,task_id,epoch,score", [("caf\u00e9", "a", 1, 1), (other, "a", 2, 0)])
    with pytest.raises(Invalid, match="look alike"):
        read(text)
    assert read(text, repeats="apart").shards == 2


def test_an_accent_is_the_same_however_it_is_composed(read):
    rows = [(name, name, epoch, epoch) for epoch, name in enumerate(["caf\u00e9", "cafe\u0301"])]
    reports = read(as_csv("suite,task_id,epoch,score", rows))
    assert (reports.groups.names, scores(reports)) == (["caf\u00e9"], [0.5])


@pytest.mark.parametrize(
    "more",
    [
        {"name": "t", "times": [1, 2]},
        {"prompt": [{"role": "system"}, {"role": "user"}], "model": "m"},
        {"prompt": [{"role": "user"}], "model": "m"},
    ],
)
def test_a_tasks_record_with_two_lists_is_no_table(read, more):
    assert scores(read(json.dumps({"scores": [1, 0]} | more))) == [0.5]


@pytest.mark.parametrize("key", ["results", "rubric"])
@pytest.mark.parametrize("id", ["instance_id", "sample_id", "id"])
def test_a_tasks_own_score_counts_and_not_those_of_its_tests(read, id, key):
    files = [json.dumps({id: task, "score": one, key: [{"id": "a", "score": 0.5}]}) for task, one in TASKS]
    assert scores(read(files)) == [score for _, score in TASKS]


def test_a_closing_average_is_no_task_whatever_is_beside_it(read):
    rows = [(task, epoch, score) for task, score in TASKS for epoch in (1, 2, 3)]
    assert read(as_csv("task_id,epoch,score", [*rows, ("Average", 2, 0.75)])).shards == 8
    assert (
        read(as_csv("suite,task_id,score", [*(("s", *row) for row in TASKS), ("Average", "-", 0.75)])).shards
        == 8
    )


@pytest.mark.parametrize("first", [[("abs", 0.2), ("add", 0.9), ("all", 0.6)], [("sum", 0.25)]])
def test_a_task_is_no_summary_for_its_name_and_a_chance_figure(read, first):
    assert read(as_csv("task_id,score", first + TASKS)).shards == len(first + TASKS)
