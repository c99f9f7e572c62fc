"""Folders as lm-evaluation-harness leaves them after reruns, subsets and groups of tasks."""

import json

import pytest

from clippool import Invalid, read_files
from clippool.analysis.baselines import check_same_tasks
from clippool.model.spec import Spec
from tests.commands import as_json, run
from tests.formats.test_agents import write

pytestmark = pytest.mark.integration


def write_run(folder, day, tasks, figures=None, **totals):
    """`tasks` has each one's scores by document, and `figures` what the results say if not their mean."""
    time, results = f"2026-03-{day:02}T10-00-00.000000", dict(figures or {})
    for task, (metric, scores) in tasks.items():
        samples = [
            {
                "doc_id": id,
                "doc": {},
                "doc_hash": f"{task}{id}",
                "filter": "none",
                "metrics": [metric],
                metric: one,
            }
            for id, one in scores.items()
        ]
        (folder / f"samples_{task}_{time}.jsonl").write_text("\n".join(map(json.dumps, samples)))
        results.setdefault(task, {f"{metric},none": sum(scores.values()) / len(scores)})
    (folder / f"results_{time}.json").write_text(
        json.dumps({"results": results, "model_name": "m", **totals})
    )


def passing(count, ids):
    return {id: int(at < count) for at, id in enumerate(ids)}


def test_the_later_run_counts(tmp_path):
    write_run(tmp_path, 1, {"t": ("acc", passing(0, range(5)))})
    write_run(tmp_path, 2, {"t": ("acc", passing(9, range(12)))})
    result, notes = as_json("pool", tmp_path)
    assert (result["estimate"], result["rollouts"]) == (0.75, 12) and "is a later run" in notes


def test_a_later_run_of_a_few_documents_is_ambiguous(tmp_path):
    write_run(tmp_path, 1, {"t": ("acc", passing(0, range(8)))})
    write_run(tmp_path, 2, {"t": ("acc", passing(2, range(2)))})
    assert "later run of only 2 of the 8" in run("pool", tmp_path)[2]
    assert as_json("pool", tmp_path, "--repeats", "last")[0]["estimate"] == 0.25


def test_tasks_with_different_metrics_each_keep_theirs(tmp_path):
    write_run(tmp_path, 1, {"a": ("acc", passing(6, range(8))), "b": ("match", passing(2, range(8)))})
    metrics = as_json("pool", tmp_path)[0]["metrics"]
    assert {name: one["estimate"] for name, one in metrics.items()} == {"acc": 0.75, "match": 0.25}


@pytest.mark.parametrize("figure", [0.5, 0.65], ids=["by task", "by document"])
def test_a_group_weighs_its_tasks_as_the_harness_does(tmp_path, figure):
    tasks = {"few": ("acc", passing(1, range(4))), "many": ("acc", passing(12, range(16)))}
    write_run(tmp_path, 1, tasks, {"all": {"acc,none": figure}}, group_subtasks={"all": ["few", "many"]})
    assert as_json("pool", tmp_path)[0]["estimate"] == pytest.approx(figure)


def test_a_subset_is_complete_unless_more_was_planned(tmp_path):
    write_run(tmp_path, 1, {"t": ("acc", passing(15, range(0, 200, 10)))})
    result, _ = as_json("pool", tmp_path)
    assert (result["estimate"], result["coverage"]) == (0.75, 1)
    assert as_json("pool", tmp_path, "--shards", 200)[0]["coverage"] == 0.1


@pytest.mark.parametrize("figures", [{"acc,none": 0.25}, {"acc,none": 0.5, "sample_len": 12}])
def test_a_file_that_was_cut_short_is_said_to_be_partial(tmp_path, figures):
    write_run(tmp_path, 1, {"t": ("acc", passing(3, range(6)))}, {"t": figures})
    code, _, error = run("pool", tmp_path)
    assert code and "it is partial" in error
    assert as_json("pool", tmp_path, "--shards", 12)[0]["missing"] == [[6, 11]]


def filtered_run(folder, scores, aggregation="mean"):
    time, figure = "2026-01-01T10-00-00.000001", sum(scores) / len(scores)
    config = {"metric_list": [{"metric": "acc", "aggregation": aggregation}]}
    results = {"quiz": {"acc,strict": figure, "acc,loose": figure}}
    write(folder / f"results_{time}.json", {"results": results, "configs": {"quiz": config}})
    rows = (
        {"doc_id": at, "filter": name, "metrics": ["acc"], "acc": score}
        for name in ("strict", "loose")
        for at, score in enumerate(scores)
    )
    write(folder / f"samples_quiz_{time}.jsonl", *rows)


def test_a_document_that_scores_nan_is_unscored_if_the_task_takes_a_mean(tmp_path):
    filtered_run(tmp_path, [1, 0, 1, 1, float("nan")])
    result = read_files(tmp_path).result
    assert (result.estimate, result.coverage) == (0.75, 0.8)
    filtered_run(tmp_path, [1, 0, 1, 1, float("nan")], "median")
    with pytest.raises(Invalid, match="is not a mean"):
        read_files(tmp_path)


def test_a_spec_that_names_the_default_filter_pairs_with_one_that_names_none(tmp_path):
    def spec(*options):
        return Spec(4, 60, params=json.loads(run("pool", tmp_path, "--print-spec", *options)[1])["params"])

    filtered_run(tmp_path, [1, 0, 1, 1])
    check_same_tasks(spec("--filter", "strict"), "old", spec())
    with pytest.raises(Invalid, match="filter"):
        check_same_tasks(spec("--filter", "loose"), "old", spec())
