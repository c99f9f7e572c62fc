"""Reruns, edits and nested metrics in logs that the real Inspect AI writes here, and the same runs live."""

import json

import inspect_ai
import pytest
from inspect_ai import Epochs
from inspect_ai.log import edit_score, write_eval_log
from inspect_ai.scorer import (
    Score,
    ScoreEdit,
    accuracy,
    grouped,
    match,
    mean,
    mean_score,
    scorer,
    stderr,
    value_to_float,
)

import clippool.inspect
from clippool.formats.readers.inspect_tasks import name_tasks
from clippool.formats.rules import Rules
from clippool.model.shard import Shard
from tests.commands import as_json, run
from tests.formats.inspect_tasks import MODEL, quiz
from tests.formats.test_inspect import assert_same_numbers, own, passages

pytestmark = pytest.mark.integration


def rights(*counts):
    return [{"right": right} for right in counts]


def test_a_fresh_run_replaces_a_failed_one(options):
    broken = [*rights(0, 0, 0, 0, 0), {"right": 0, "crashes": [1]}, *rights(0, 0)]
    [failed] = inspect_ai.eval(quiz(broken), max_samples=1, **options)
    inspect_ai.eval(quiz(rights(1, 1, 1, 1, 1, 1, 0, 0)), **options)
    result, notes = as_json("pool", options["log_dir"])
    assert (failed.status, result["estimate"], result["rollouts"]) == ("error", 0.75, 8)
    assert "which a later log has" in notes


def test_a_rerun_of_a_few_samples_replaces_only_those(options):
    inspect_ai.eval(quiz(rights(1, 0, 0, 0)), **options)
    inspect_ai.eval(quiz(rights(1, 1, 1, 1)), sample_id=[2], **options)
    assert as_json("pool", options["log_dir"])[0]["estimate"] == 0.5
    assert as_json("pool", options["log_dir"], "--repeats", "rollouts")[0]["rollouts"] == 5


def test_each_log_of_a_folder_brings_its_own_clusters(options):
    inspect_ai.eval(quiz(rights(1, 0), "first"), **options)
    [log] = inspect_ai.eval(passages(), **options)
    group = as_json("pool", options["log_dir"])[0]["by_group"]["quiz"]
    assert group["stderr"] == pytest.approx(own(log, "stderr"), rel=0.05)


@scorer(metrics={"*": [mean(), stderr(cluster="passage")]})
def by_key():
    async def score(state, target):
        return Score(value={"right": state.metadata["right"]})

    return score


def clustered(text="", **fields):
    metadata = [{"passage": f"{text}{at // 5}", "kind": "k", "right": at // 10} for at in range(20)]
    return quiz(metadata, **fields)


@pytest.mark.parametrize(
    ("task", "metrics"),
    [
        (lambda: clustered(scorer=by_key()), ["by_key/right"]),
        (lambda: clustered(metrics=[accuracy(), grouped(stderr(cluster="passage"), "kind")]), []),
        (lambda: clustered("word " * 400, metrics=[accuracy(), stderr(cluster="passage")]), []),
    ],
    ids=["in a dict", "in grouped", "long passages"],
)
def test_clusters_are_found_wherever_they_are_declared(options, client, name, task, metrics):
    job = clippool.inspect.run(task(), name, client=client, metrics=metrics, **options)
    pooled, _ = as_json("pool", options["log_dir"])
    assert (pooled["counted"], pooled["stderr"]) == ([[0, 3]], pytest.approx(0.289, rel=0.05))
    assert_same_numbers(job, pooled)


@scorer(metrics=[grouped(accuracy(to_float=value_to_float(correct=1, incorrect=-1)), "kind")])
def signed():
    async def score(state, target):
        return Score(value=2 * state.metadata["right"] - 1)

    return score


def test_labels_that_the_task_converts_itself_are_refused(options, client, name):
    task = quiz([{"kind": "ab"[at % 2], "right": int(at < 6)} for at in range(8)], scorer=signed())
    with pytest.raises(clippool.Invalid, match="its own to_float"):
        clippool.inspect.run(task, name, client=client, **options)
    [log] = inspect_ai.eval(task, **options)
    code, _, error = run("pool", log.location)
    assert code and "its own to_float" in error


@pytest.mark.parametrize("log_format", ["eval", "json"])
@pytest.mark.parametrize(("reducer", "edited"), [("mean", 0.375), ("max", 0.5), ("pass_at_2", 0.5)])
def test_an_edited_score_counts_though_the_metrics_are_stale(options, log_format, reducer, edited):
    [log] = inspect_ai.eval(
        quiz(rights(0, 0, 0, 2), epochs=Epochs(2, reducer)), log_format=log_format, **options
    )
    edit_score(log, 1, "match", ScoreEdit(value="C"), recompute_metrics=False, epoch=1)
    write_eval_log(log, log.location)
    assert as_json("pool", log.location)[0]["estimate"] == edited


def test_a_mean_of_epochs_with_its_own_conversion_is_not_the_plain_mean(options, client, name):
    failures = mean_score(value_to_float=value_to_float(correct="I", incorrect="C"))
    job = clippool.inspect.run(
        quiz(rights(0, 0, 0, 1), epochs=Epochs(2, failures)), name, client=client, **options
    )
    pooled, _ = as_json("pool", options["log_dir"])
    assert pooled["estimate"] == 0.875
    assert_same_numbers(job, pooled)


def test_a_run_that_logs_no_samples_is_reported(options, client, name):
    task = quiz(rights(0, 1, 2, 2), ids=list("abcd"), epochs=Epochs(2, "max"))
    job = clippool.inspect.run(task, name, client=client, log_samples=False, **options)
    assert (job.result(timeout=60).estimate, job.explain(1).name) == (0.75, "b")
    assert job.status().spec.own_scores


def test_another_model_under_one_id_is_refused_before_any_rollout(options, client, name, tmp_path):
    short = [*rights(1, 1), {"right": 1, "crashes": [1]}]  # so the job stays open
    clippool.inspect.run(quiz(short, fail_on_error=False), name, client=client, **options)
    again = options | {"model": "mockllm/better", "log_dir": str(tmp_path / "again")}
    with pytest.raises(clippool.Conflict, match="params"):
        clippool.inspect.run(quiz(short, fail_on_error=False), name, client=client, **again)
    assert not (tmp_path / "again").exists()


@scorer(metrics=[mean()])
def asked_model():
    async def score(state, target):
        return Score(value=int(str(state.model) == MODEL))

    return score


def shard_scores(function, options):
    spec = json.loads(json.dumps(function.spec(options["model"])))
    assert "own_scores" not in spec
    shards = (Shard(**SHARD | {"index": index, "params": spec["params"]}) for index in range(spec["shards"]))
    return dict(zip(spec["shard_names"], map(list, map(function, shards)), strict=True))


SHARD = dict.fromkeys(Shard.__annotations__, 0)


def test_a_shard_runs_the_jobs_model_and_not_the_tasks(options):
    def task():
        return quiz(rights(1), scorer=asked_model(), model="mockllm/other")

    assert shard_scores(clippool.inspect.ShardFunction(task, log_dir=options["log_dir"]), options) == {
        "1": [1]
    }


@pytest.mark.parametrize("more", [{}, {"sample_shuffle": True, "log_samples": False}, {"sample_shuffle": 7}])
def test_a_shard_runs_its_own_sample_whatever_its_id(options, more):
    expected = {"a*": [1], "ab": [0], "01": [1], "1": [0], "quiz:0": [1]}

    def task():
        return quiz(rights(1, 0, 1, 0, 1), ids=list(expected), scorer=match())

    function = clippool.inspect.ShardFunction(task, log_dir=options["log_dir"], **more)
    assert shard_scores(function, options) == expected


def test_no_silence_ends_a_live_run_that_has_a_minimum(options, client, name):
    job = clippool.inspect.run(quiz(rights(1, 0)), name, spec={"min_coverage": 0.5}, client=client, **options)
    assert job.status().spec.close == "manual"


def test_a_run_carries_on_a_job_that_was_submitted_to_infer_its_end(options, client, name):
    options |= {"client": client, "fail_on_error": False}
    broken = quiz([{"right": 1}, {"right": 0, "crashes": [1]}])
    clippool.inspect.run(broken, name, spec={"min_coverage": 1, "close": "auto"}, **options)
    job = clippool.inspect.run(broken, name, spec={"min_coverage": 1}, **options)
    assert (job.status().status, job.status().spec.close) == ("running", "auto")


def test_a_run_from_a_held_job_is_held_too(options, client, name):
    options |= {"client": client}
    old = clippool.inspect.run(quiz(rights(1, 0)), name, spec={"close": "hold"}, **options)
    old.close()
    old.wait()
    for _ in ("submits", "resumes"):
        job = clippool.inspect.run(quiz(rights(1, 0, 1)), f"{name}-more", spec={"from_job": name}, **options)
        assert (job.status().status, job.status().spec.close) == ("running", "hold")


@pytest.mark.parametrize(("stamp", "tasks"), [({"job": "j", "part": "p"}, 1), ({"job": "j"}, 2)])
def test_a_workers_logs_are_one_task_though_they_share_a_run(stamp, tasks):
    own = {"task": "t", "run_id": "run", "metadata": {"clippool": stamp}}
    logs = {id: {"eval": own | {"task_id": id}} for id in "ab"}
    assert len(set(name_tasks(logs, Rules()).values())) == tasks
