"""Logs that the real Inspect AI writes here, and its runs as jobs on a cluster."""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import inspect_ai
import pytest
from inspect_ai.log import ProvenanceData, invalidate_samples, write_eval_log
from inspect_ai.scorer import accuracy, grouped, stderr

import clippool.inspect
from clippool.model.codec import to_json
from tests.commands import as_json, run
from tests.formats.inspect_tasks import MODEL, quiz, run_shard, suites

pytestmark = pytest.mark.integration


def own(log, name):
    return log.results.scores[0].metrics[name].value


def passages():
    metadata = [{"passage": f"p{at // 10}", "right": at // 20} for at in range(40)]
    return quiz(metadata, metrics=[accuracy(), stderr(cluster="passage")])


def test_clustered_samples_give_inspects_own_error(options):
    [log] = inspect_ai.eval(passages(), **options)
    result, notes = as_json("pool", log.location)
    assert (result["estimate"], result["stderr"]) == pytest.approx((0.5, own(log, "stderr")), rel=0.05)
    assert "same 'passage' are not independent" in notes


def test_a_grouped_headline_gives_its_groups_and_a_note(options):
    metadata = [{"kind": "big" if at < 18 else "small", "right": int(at < 18)} for at in range(20)]
    [log] = inspect_ai.eval(quiz(metadata, metrics=[grouped(accuracy(), "kind", all="groups")]), **options)
    result, notes = as_json("pool", log.location)
    assert {name: group["estimate"] for name, group in result["by_group"].items()} == {"big": 1, "small": 0}
    assert result["estimate"] == pytest.approx(own(log, "all"))
    assert "the groups weigh alike" in notes


@pytest.mark.parametrize("log_format", ["eval", "json"])
def test_invalidated_samples_are_missing(options, log_format):
    [log] = inspect_ai.eval(
        quiz([{"right": int(at >= 8)} for at in range(20)]), log_format=log_format, **options
    )
    invalid = [sample.uuid for sample in log.samples if sample.id <= 8]
    write_eval_log(invalidate_samples(log, invalid, ProvenanceData(author="test")), log.location)
    result, notes = as_json("pool", log.location)
    assert (result["missing"], result["estimate"]) == ([[0, 7]], 1)
    assert "8 of the rollouts were invalidated" in notes


def test_a_folder_of_tasks_has_a_group_for_each(options):
    inspect_ai.eval(
        [quiz([{"right": right}] * 5, name) for name, right in (("one", 1), ("two", 0))], **options
    )
    result, _ = as_json("pool", options["log_dir"])
    assert {name: group["estimate"] for name, group in result["by_group"].items()} == {"one": 1, "two": 0}
    assert result["counted"] == [[0, 9]]


def test_the_same_scores_pair_exactly_as_one_log_or_three(options, cluster, client, name):
    ids = [f"q{at}" for at in range(30)]
    task = quiz([{"right": at * at % 7 % 2} for at in range(30)], ids=ids)
    logs = [
        inspect_ai.eval(task, sample_id=part, **options)[0].location
        for part in (ids, ids[::3], ids[1::3], ids[2::3])
    ]
    sendings = {
        "one": [[logs[0]]],
        "together": [logs[1:]],
        "apart": [[log, "--first-shard", 10 * at] for at, log in enumerate(logs[1:])],
    }
    for way, commands in sendings.items():
        job = client.submit(f"{name}-{way}", shards=30, deadline_s=600)
        for arguments in commands:
            assert run("report", *arguments, "--job", job.id, env=cluster.env())[0] == 0
        job.result(timeout=60)
    found = [client.compare(f"{name}-one", f"{name}-{way}") for way in sendings]
    assert {(one.difference, one.stderr, one.pairs, one.paired_by) for one in found} == {
        (0, found[0].stderr, 30, "sample")
    }


def assert_same_numbers(job, pooled):
    result = json.loads(to_json(job.result(timeout=120)))
    assert list(result["metrics"]) == list(pooled["metrics"])
    parts = [
        (result, pooled),
        *(
            (result[kind][name], part)
            for kind in ("metrics", "by_group")
            for name, part in pooled[kind].items()
        ),
    ]
    for live, logged in parts:
        for figure in ("estimate", "stderr", "interval", "rollout_coverage"):
            assert live[figure] == pytest.approx(logged[figure])


def test_a_run_reports_while_in_progress_and_gives_the_number_of_its_log(options, client, name, tmp_path):
    def open_gate_once_the_rest_are_counted():
        deadline, counted = time.monotonic() + 120, 0
        while counted < 21 and time.monotonic() < deadline:
            time.sleep(0.1)
            answer = client.call("GET", f"/v1/jobs/{name}")
            counted = len(client.job(name).status().progress.counted) if answer.status == 200 else 0
        (tmp_path / "gate").touch()
        return counted

    with ThreadPoolExecutor() as threads:
        counted = threads.submit(open_gate_once_the_rest_are_counted)
        task, spec = suites(str(tmp_path / "gate")), {"min_coverage": 0.9, "close": "manual"}
        job = clippool.inspect.run(task, name, group_by="suite", spec=spec, client=client, **options)
    assert counted.result() == 21  # all but the one at the gate, and the two that lost an epoch
    pooled, _ = as_json("pool", options["log_dir"], "--group-by", "suite")
    assert (list(pooled["metrics"]), list(pooled["by_group"])) == (
        ["match", "usage/tokens", "usage/polite"],
        ["easy", "hard"],
    )
    assert_same_numbers(job, pooled)
    [log] = Path(options["log_dir"]).glob("*.eval")
    assert pooled["estimate"] == pytest.approx(own(inspect_ai.log.read_eval_log(log), "accuracy"))


@pytest.mark.parametrize(
    "task",
    [passages, lambda: quiz([{"right": at % 3} for at in range(12)], epochs=inspect_ai.Epochs(2, "max"))],
)
def test_clusters_and_reducers_give_the_number_of_their_log_too(options, client, name, task):
    job = clippool.inspect.run(task(), name, client=client, **options)
    assert_same_numbers(job, as_json("pool", options["log_dir"])[0])


def test_a_second_run_under_one_id_runs_no_sample(options, client, name):
    first = clippool.inspect.run(passages(), name, client=client, **options).wait(120)
    assert first.spec.params["model"] == MODEL
    fingerprints = {"samples", "answers", "inputs", "settings", "solver", "options", "limits", "timeouts"}
    assert set(first.spec.params) == {
        "model",
        "reducer",
        "checkpoint",
        "addresses",
        "cluster_order",
        "contents",
        *fingerprints,
    }
    with pytest.raises(clippool.Conflict, match="exist_ok"):
        clippool.inspect.run(passages(), name, client=client, **options)
    with pytest.raises(clippool.Conflict, match="differs in params"):
        clippool.inspect.run(
            passages(), name, client=client, exist_ok=True, **options | {"model": "mockllm/new"}
        )
    assert clippool.inspect.run(passages(), name, client=client, exist_ok=True, **options).status() == first
    assert len(list(Path(options["log_dir"]).glob("*.eval"))) == 1


def test_a_task_runs_on_a_worker_and_gives_the_number_of_a_plain_run(
    options, cluster, client, name, tmp_path
):
    task = "tests.formats.inspect_tasks:run_shard"
    job = client.submit(name, task=task, min_coverage=0.9, **run_shard.spec(MODEL))
    command = [sys.executable, "-m", "clippool", "worker", "--task", task]
    env = os.environ | cluster.env() | {"WORKER_LOGS": str(tmp_path / "worker")}
    with subprocess.Popen(command, env=env, cwd=Path(__file__).parents[2]) as worker:
        try:
            [log] = inspect_ai.eval(suites(), **options)
            assert_same_numbers(job, as_json("pool", log.location, "--group-by", "suite")[0])
        finally:
            worker.terminate()
