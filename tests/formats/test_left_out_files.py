"""A file is left out only for what it holds, and rows are one task only if nothing tells them apart."""

import json
import math

import pytest

from clippool.model.errors import Invalid
from tests.formats.test_agents import figures, write
from tests.formats.test_layouts import read_paths


def passes(count, of, **more):
    return [{"task_id": at, "score": int(at < count)} | more for at in range(of)]


@pytest.mark.parametrize(
    "name", ["high_school_statistics.jsonl", "metrics.jsonl", "logs.json", "listing.json"]
)
def test_a_subject_is_read_whatever_its_name(tmp_path, name):
    write(tmp_path / "anatomy.jsonl", *passes(16, 20, suite="anatomy"))
    write(tmp_path / "law.jsonl", *passes(32, 40, suite="law"))
    write(tmp_path / name, *passes(2, 20, suite="statistics"))
    assert figures(read_paths(tmp_path))[:2] == (0.625, 80)


def test_a_subject_of_one_question_with_no_ids_is_read(tmp_path):
    (tmp_path / "law.csv").write_text("answer,correct\n" + "".join(f"a{at},1\n" for at in range(9)))
    (tmp_path / "totals.csv").write_text("answer,correct\nb,0\n")
    assert figures(read_paths(tmp_path))[:2] == (0.9, 10)


def test_rollouts_that_are_named_like_a_summary_do_not_give_way_to_a_real_one(tmp_path):
    write(tmp_path / "metrics.jsonl", *passes(5, 20))
    write(tmp_path / "final.json", {"score": 0.25})
    assert figures(read_paths(tmp_path))[:2] == (0.25, 20)


@pytest.mark.parametrize("name", ["summary.csv", "by_task.csv"])
def test_the_means_of_tasks_are_left_out(tmp_path, name):
    write(tmp_path / "run.jsonl", *(row for epoch in range(3) for row in passes(4 + epoch, 10, epoch=epoch)))
    means = [1] * 4 + [0.67, 0.33] + [0] * 4
    (tmp_path / name).write_text("task_id,score\n" + "".join(f"{at},{one}\n" for at, one in enumerate(means)))
    assert figures(read_paths(tmp_path))[:3] == (0.5, 10, 30)


def test_a_summary_that_the_rollouts_do_not_bear_out_is_refused_by_name(tmp_path):
    write(tmp_path / "run.jsonl", *passes(4, 10, answer="x"))
    (tmp_path / "summary.csv").write_text("task_id,score\n" + "".join(f"{at},1\n" for at in range(10)))
    with pytest.raises(Invalid, match=r"summary\.csv may be a summary"):
        read_paths(tmp_path)


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("summary.csv", "task,score\nmath,30\nlaw,70\n"),
        ("metrics.csv", "metric,score\nmean,0.5\nmedian,0\n"),
        ("summary.csv", "suite,task_id,score\nx,0,1\nx,1,0.5\n"),
        ("summary.csv", "task_id,score\n0,2\n1,1\n"),
        ("key.csv", "task_id,score.note,correct\n0,a,B\n1,b,C\n"),
    ],
)
def test_a_runs_other_tables_add_no_task(tmp_path, name, text):
    write(tmp_path / "run.jsonl", *({"task_id": at, "score": [at < 2, at < 1]} for at in range(6)))
    (tmp_path / name).write_text(text)
    assert figures(read_paths(tmp_path))[:3] == (0.25, 6, 12)


def test_a_summary_is_no_further_trial_and_a_stale_one_no_further_run(tmp_path):
    for at in range(10):
        write(tmp_path / "trials" / f"{at}" / "result.json", {"score": at % 2})
    write(tmp_path / "trials" / "summary.json", {"score": 50})
    assert figures(read_paths(tmp_path))[:2] == (0.5, 10)
    write(tmp_path / "stale" / "run.jsonl", *passes(4, 30))
    write(tmp_path / "stale" / "summary.jsonl", *passes(5, 30))
    with pytest.raises(Invalid, match="may be a summary"):
        read_paths(tmp_path / "stale")


def suites(folder, odd_cell):
    for suite, count in {"math": 24, "law": 3}.items():
        rows = [{"suite": suite, "task_id": at, "correct": at < count} for at in range(30)]
        rows[20]["correct"] = odd_cell if suite == "law" else True
        write(folder / f"{suite}.jsonl", *rows)


@pytest.mark.parametrize("blank", ["NA", "NaN", "null", "#N/A", math.nan])
def test_a_cell_with_no_verdict_is_a_missing_rollout(tmp_path, blank):
    suites(tmp_path, blank)
    assert figures(read_paths(tmp_path))[2:] == (59, 1)


@pytest.mark.parametrize("odd", [0.5, "error"])
def test_a_file_with_a_cell_that_is_no_verdict_is_refused_by_name(tmp_path, odd):
    suites(tmp_path, odd)
    with pytest.raises(Invalid, match=r"law\.jsonl"):
        read_paths(tmp_path)


@pytest.mark.parametrize("other", [{"correct": "B"}, {"correct": 3, "total": 4}])
def test_an_answer_key_or_a_count_of_passes_is_left_out(tmp_path, other):
    write(tmp_path / "results.jsonl", *({"id": at, "correct": at < 4} for at in range(10)))
    write(tmp_path / "other.jsonl", *({"id": at} | other for at in range(10)))
    assert figures(read_paths(tmp_path))[:2] == (0.4, 10)


def test_verdicts_may_come_in_lists(read):
    assert (
        figures(read(json.dumps([{"task_id": at, "correct": [True, at > 4]} for at in range(10)])))[0] == 0.75
    )


def test_a_metric_has_one_name_however_its_heading_is_spelt(read):
    names = [list(read(f"task_id,{one}\na,1\nb,0\n").plan.metrics) for one in ("is_correct", "Is Correct")]
    assert names == [["is_correct"]] * 2


@pytest.mark.parametrize(
    ("question", "sample"), [("id", "sample_id"), ("qid", "sample"), ("idx", "sample_id"), ("problem", "id")]
)
def test_two_ids_that_cross_are_refused_until_one_is_chosen(read, question, sample):
    rows = [{question: at, sample: draw, "correct": at < 60} for draw in range(32) for at in range(120)]
    with pytest.raises(Invalid, match="either may name the tasks"):
        read(json.dumps(rows))
    assert figures(read(json.dumps(rows), columns={"task": question}))[:2] == (0.5, 120)


def test_an_id_for_each_sample_does_not_hide_the_questions(read):
    rows = [{"id": at // 8, "sample_id": at, "correct": at < 120} for at in range(240)]
    with pytest.raises(Invalid, match="may be the tasks"):
        read(json.dumps(rows))


@pytest.mark.parametrize("key", ["providerOutput", "options", "threshold"])
def test_promptfoos_tests_differ_in_any_of_their_fields(read, key):
    def result(at):
        case = {"vars": {}, "assert": [{"type": "contains", "value": "x"}], key: f"of {at // 2}"}
        return {"id": at, "testIdx": at, "provider": "echo", "testCase": case, "score": int(at < 18)}

    run = {"evalId": "e", "results": {"results": list(map(result, range(20)))}}
    assert figures(read(json.dumps(run)))[:3] == (0.9, 10, 20)
