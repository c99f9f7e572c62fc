"""The output of agent harnesses. These fixtures are made up, in the layouts that the harnesses write."""

import json
import shutil

import pytest

from clippool.model.errors import Invalid
from tests.commands import as_json, run
from tests.formats.test_layouts import read_paths


def write(path, *documents):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(one) + "\n" for one in documents))
    return path


def figures(reports):
    """The mean of the tasks, their number, and the rollouts with a score and without."""
    values, scored = reports.rows["values"][:, 0], reports.rows["values"][:, 0, 2].sum()
    return round(values[:, 0].mean(), 4), reports.shards, scored, len(reports.counted) - scored


def harbor_job(folder, model="m"):
    """Four tasks of two trials. The first two tasks pass, and one trial of the last ends in an error."""
    rewards = {}
    for task, at in [(task, at) for task in range(4) for at in range(2)]:
        name, is_error = f"t{task}__{model}{at}", (task, at) == (3, 1)
        result = {
            "task_name": f"org/t{task}",
            "trial_name": name,
            "task_id": {"path": "x"},
            "source": "bench",
        }
        result |= {"agent_info": {"name": "a", "model_info": {"name": model}}, "trial_uri": f"file:///{name}"}
        result["verifier_result"] = None if is_error else {"rewards": {"reward": float(task < 2)}}
        write(folder / name / "result.json", result | {"agent_result": {"cost_usd": 2}})
        write(folder / name / "config.json", {"task": {"source": "bench"}, "trial_name": name})
        write(folder / name / "artifacts" / "made.json", {"task_id": "by the agent", "score": 1})
        rewards.setdefault(str(float(task < 2)), []).extend([] if is_error else [name])
    stats = {"reward_stats": {"reward": rewards}, "exception_stats": {"RuntimeError": [name]}}
    write(folder / "config.json", {"job_name": "j", "n_attempts": 2})
    job = {"id": model, "n_total_trials": 8, "stats": {"evals": {f"a__{model}__bench": stats}}}
    return write(folder / "result.json", job)


def test_a_harbor_job_gives_harbors_mean_from_its_trials_or_its_summary(tmp_path):
    summary = harbor_job(tmp_path)
    for paths in [tmp_path], [summary], tmp_path.glob("*/result.json"):
        assert figures(read_paths(*paths)) == (0.5, 4, 8, 0)
    assert figures(read_paths(tmp_path, errors_missing=True)) == (0.5, 4, 7, 1)
    assert figures(read_paths(tmp_path, metrics=("agent_result.cost_usd",)))[0] == 2
    assert "file:///t0__m0" in read_paths(tmp_path).rollouts.uri.texts


def test_a_harbor_job_that_was_killed_is_not_complete(tmp_path):
    write(harbor_job(tmp_path), {"n_total_trials": 8, "stats": {}})
    (tmp_path / "t0__m0" / "result.json").write_text('{"task_name": "org/t0", "trial_na')
    for name in "t2__m1", "t3__m0", "t3__m1":
        shutil.rmtree(tmp_path / name)
    assert figures(read_paths(tmp_path)) == (0.6667, 4, 4, 4)


def test_a_copied_harbor_job_counts_once_and_another_models_is_refused(tmp_path):
    harbor_job(tmp_path / "one")
    harbor_job(tmp_path / "copy")
    assert figures(read_paths(tmp_path)) == (0.5, 4, 8, 0)
    harbor_job(tmp_path / "other", "n")
    with pytest.raises(Invalid, match="--where 'model=m'"):
        read_paths(tmp_path)
    assert read_paths(tmp_path, group_by="model").groups.names == ["m", "n"]


def harbor_trials(folder, job, rewards):
    """One trial of each task, named as Harbor names them."""
    by_reward = {}
    for at, (task, reward) in enumerate(rewards.items()):
        name = f"{task[:32]}__{job}{at}"
        config = {"task": {"path": f"tasks/{task}"}, "trial_name": name, "job_id": job}
        result = {"task_name": task, "trial_name": name, "verifier_result": {"rewards": {"reward": reward}}}
        write(folder / name / "config.json", config)
        write(folder / name / "result.json", result | {"config": config})
        by_reward.setdefault(str(reward), []).append(name)
    stats = {"evals": {"a__adhoc": {"reward_stats": {"reward": by_reward}}}}
    return write(folder / "result.json", {"id": job, "n_total_trials": len(rewards), "stats": stats})


def test_harbor_tasks_whose_names_start_alike_stay_apart(tmp_path):
    summary = harbor_trials(tmp_path, "j", {f"{'long' * 8}-{at}": 0 for at in range(4)} | {"short": 1})
    assert figures(read_paths(tmp_path)) == (0.2, 5, 5, 0)
    with pytest.raises(Invalid, match="--column task=trial_name"):
        read_paths(summary)
    assert figures(read_paths(summary, columns={"task": "trial_name"})) == (0.2, 5, 5, 0)
    write(summary, {"n_total_trials": 5, "stats": {}})
    next(tmp_path.glob("*j0/result.json")).unlink()
    assert figures(read_paths(tmp_path)) == (0.25, 5, 4, 1)


def test_a_second_harbor_job_of_only_the_failed_tasks_is_refused(tmp_path):
    harbor_trials(tmp_path / "first", "first", {f"t{at}": at % 2 for at in range(8)})
    harbor_trials(tmp_path / "rest", "rest", {"t8": 0, "t9": 1})
    assert figures(read_paths(tmp_path)) == (0.5, 10, 10, 0)
    harbor_trials(tmp_path / "again", "again", {"t0": 1, "t2": 1})
    with pytest.raises(Invalid, match=r"only 2 of the 10 tasks.*--where run="):
        read_paths(tmp_path)
    with pytest.raises(Invalid, match="does not apply"):
        read_paths(tmp_path, repeats="last")
    assert figures(read_paths(tmp_path, where=(("run", "first"),))) == (0.5, 8, 8, 0)
    assert figures(read_paths(tmp_path, repeats="rollouts")) == (0.6, 10, 12, 0)


def tau2_run(domain, passes):
    info = {"num_trials": 2, "agent_info": {"llm": "m"}, "environment_info": {"domain_name": domain}}
    simulations = [
        {"id": f"{domain}{task}{trial}", "task_id": str(task), "trial": trial}
        | {"termination_reason": "user_stop", "reward_info": {"reward": float(task < passes)}}
        for trial in range(2)
        for task in range(4)
    ]
    tasks = [{"id": str(task)} for task in range(4)]
    return {"timestamp": "noon", "info": info, "tasks": tasks, "simulations": simulations}


def test_tau2s_domains_stay_apart_and_what_did_not_run_is_missing(tmp_path):
    shop = tau2_run("shop", 3)
    shop["simulations"][0]["termination_reason"] = "infrastructure_error"
    write(tmp_path / "air.json", tau2_run("air", 1))
    (tmp_path / "shop.json").write_text(json.dumps(shop)[:-20])
    reports = read_paths(tmp_path)
    assert (figures(reports), reports.groups.names) == ((0.5, 8, 14, 2), ["air", "shop"])


def test_tau2s_folder_of_simulations_counts_each_once(tmp_path):
    results = tau2_run("air", 1)
    simulations = results.pop("simulations")
    index = [one | {"reward": one["reward_info"]["reward"]} for one in simulations]
    write(tmp_path / "results.json", results | {"simulation_index": index})
    for one in simulations[:5]:
        write(tmp_path / "simulations" / f"{one['id']}.json", one)
    assert figures(read_paths(tmp_path)) == (0.25, 4, 8, 0)


def test_two_tau2_runs_count_together_only_if_they_are_alike(tmp_path):
    write(tmp_path / "a.json", tau2_run("air", 0))
    write(tmp_path / "b.json", tau2_run("air", 1) | {"timestamp": "night"})
    assert figures(read_paths(tmp_path)) == (0.125, 4, 16, 0)
    again = tau2_run("air", 4) | {"timestamp": "night"}
    write(
        tmp_path / "b.json", again | {"tasks": again["tasks"][:1], "simulations": again["simulations"][::4]}
    )
    with pytest.raises(Invalid, match="only 1 of the 4 tasks"):
        read_paths(tmp_path)


def test_two_runs_of_a_harness_with_clearly_other_scores_are_refused(tmp_path):
    for job, passes in ("low", 5), ("high", 25):
        harbor_trials(tmp_path / job, job, {f"t{at}": int(at < passes) for at in range(30)})
    with pytest.raises(Invalid, match="too much for further rollouts"):
        read_paths(tmp_path)
    assert read_paths(tmp_path, group_by="run").groups.names == ["high", "low"]


IDS = [f"org__lib-{at}" for at in range(10)]
SWE_BENCH = {"total_instances": 10, "submitted_ids": IDS[:8], "resolved_ids": IDS[:2], "error_ids": IDS[7:8]}
SWE_BENCH |= {"unresolved_ids": IDS[2:5], "empty_patch_ids": IDS[5:7], "incomplete_ids": IDS[8:]}


def test_a_swe_bench_run_counts_each_instance_once(tmp_path):
    for id in IDS[:5]:
        write(tmp_path / "logs" / id / "report.json", {id: {"resolved": id in IDS[:2]}})
    with pytest.raises(Invalid, match="--shards"):  # the five that failed worst have no report
        read_paths(tmp_path)
    assert figures(read_paths(tmp_path, shards=10)) == (0.4, 10, 5, 0)
    write(tmp_path / "preds.jsonl", *({"instance_id": id, "model_patch": ""} for id in IDS))
    for name in "m.run.json", "copy.json":
        write(tmp_path / name, SWE_BENCH)
    assert figures(read_paths(tmp_path)) == (0.25, 10, 8, 2)
    assert figures(read_paths(tmp_path, errors_missing=True)) == (0.2857, 10, 7, 3)


def test_two_swe_bench_reports_may_be_of_two_models(tmp_path):
    for name, count in ("a.json", 2), ("b.json", 6):
        write(tmp_path / name, {id: id in IDS[:count] for id in IDS})
    with pytest.raises(Invalid, match="--repeats rollouts"):
        read_paths(tmp_path)
    assert figures(read_paths(tmp_path, repeats="rollouts")) == (0.4, 10, 20, 0)
    assert read_paths(tmp_path, group_by="(file)").groups.names == ["a.json", "b.json"]


def test_a_list_of_only_the_resolved_instances_needs_the_benchmarks_size(read):
    text = json.dumps({"no_generation": IDS[9:], "no_logs": [], "resolved": IDS[:3]})
    with pytest.raises(Invalid, match="--shards"):
        read(text)
    assert figures(read(text, shards=12)) == (0.25, 12, 12, 0)


def gym_run(folder):
    planned = [{"_ng_task_index": task, "_ng_rollout_index": at} for task in range(4) for at in range(2)]
    done = [one | {"reward": float(one["_ng_task_index"] < 1)} for one in planned[:7]]
    done[0]["_ng_attempt_index"], done[2]["mask_sample"] = 1, True
    write(folder / "rollouts_materialized_inputs.jsonl", *planned)
    write(folder / "rollouts_failures.jsonl", planned[0] | {"_ng_failure_class": "timeout", "reward": 0})
    write(folder / "rollouts_reward_profiling.jsonl", {"_ng_task_index": 0, "mean/reward": 1})
    write(folder / "rollouts.jsonl", *done)


def test_a_gym_retry_stands_in_for_its_failure_and_masked_or_absent_rollouts_are_missing(tmp_path):
    gym_run(tmp_path)
    reports = read_paths(tmp_path)
    assert figures(reports) == (0.25, 4, 6, 2)
    assert [draw.cause for one in reports.sources for draw in one.lost or ()] == ["retried"]


def promptfoo_rows(repeats):
    return [
        {"id": f"{test}-{at}", "promptId": "ab", "promptIdx": 0, "provider": {"id": "echo", "label": ""}}
        | {"testIdx": test * repeats + at, "vars": {"q": test}, "score": test / 4, "success": test > 2}
        for test in range(4)
        for at in range(repeats)
    ]


@pytest.mark.parametrize("repeats", [1, 3])
def test_promptfoos_repeats_are_rollouts_of_one_test(read, repeats):
    rows = promptfoo_rows(repeats)
    for text in json.dumps({"evalId": "e", "results": {"results": rows}}), "\n".join(map(json.dumps, rows)):
        assert figures(read(text)) == (0.375, 4, 4 * repeats, 0)
        assert figures(read(text, "success"))[0] == 0.25


@pytest.mark.parametrize("lacks", ["", "id"])
def test_a_promptfoo_run_that_is_saved_both_ways_counts_once(read, lacks):
    rows = [{key: value for key, value in one.items() if key != lacks} for one in promptfoo_rows(2)]
    texts = [json.dumps({"evalId": "e", "results": {"results": rows}}), "\n".join(map(json.dumps, rows))]
    assert figures(read(texts)) == figures(read(texts[1])) == (0.375, 4, 8, 0)


RUNS = {
    "harbor": harbor_job,
    "gym": gym_run,
    "tau2": lambda folder: [write(folder / f"{one}.json", tau2_run(one, len(one))) for one in ("a", "air")],
    "swe-bench": lambda folder: write(folder / "run.json", SWE_BENCH),
    "promptfoo": lambda folder: write(folder / "out.jsonl", *promptfoo_rows(2)),
}
PARTS = {"harbor": ["t[01]*", "t[23]*"], "tau2": ["a.json", "air.json"]}


@pytest.mark.parametrize("kind", RUNS)
def test_a_job_gives_what_pool_gives(cluster, client, name, tmp_path, kind):
    RUNS[kind](tmp_path)
    job = client.submit(name, deadline_s=600, **json.loads(run("pool", tmp_path, "--print-spec")[1]))
    for paths in [sorted(tmp_path.glob(pattern)) for pattern in PARTS.get(kind, ())] or [[tmp_path]]:
        code, _, error = run("report", *paths, "--job", name, env=cluster.env())
        assert not code, error
    job.close()
    result, pooled = job.result(timeout=60), as_json("pool", tmp_path)[0]
    assert [result.estimate, *result.interval] == pytest.approx([pooled["estimate"], *pooled["interval"]])
    assert result.redrawn == pooled["redrawn"]
