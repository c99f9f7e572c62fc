"""Harnesses' folders with several models, arms or datasets, whose rows must not fill each other's gaps."""

import pytest

from clippool import Invalid, read_files
from tests.commands import as_json
from tests.formats.test_agents import write

IDS = [f"acme__tool-{at}" for at in range(20)]


def harbor(folder, trials, unstarted=0):
    """Each trial is its task, dataset, model, the agent's settings, and its rewards if it has ended."""
    for at, (task, source, model, kwargs, rewards) in enumerate(trials):
        name, agent = f"t{task}__x{at}", {"name": "shell", "model_name": f"lab/{model}", "kwargs": kwargs}
        config = {
            "task": {"path": f"t{task}", "source": source},
            "trial_name": name,
            "job_id": "j",
            "agent": agent,
        }
        write(folder / name / "config.json", config)
        if rewards:
            result = {"task_name": f"t{task}", "trial_name": name, "source": source, "config": config}
            result["agent_info"] = {"name": "shell", "model_info": {"name": model}}
            write(folder / name / "result.json", result | {"verifier_result": {"rewards": rewards}})
    write(folder / "result.json", {"id": "j", "n_total_trials": len(trials) + unstarted, "stats": {}})


def test_harbors_unended_and_unstarted_trials_are_missing_from_their_own_model(tmp_path):
    ended = {"a": 7, "b": 4}
    trials = [(at, "d", model, {}, at < ended[model] and {"reward": 1}) for at in range(8) for model in ended]
    harbor(tmp_path, trials, unstarted=4)
    for model, count in ended.items():
        result = read_files(tmp_path, where={"model": model}).result
        assert (result.coverage, result.rollout_coverage) == (count / 10, count / 10)


def test_a_harbor_dataset_gets_no_zero_for_another_datasets_reward(tmp_path):
    harbor(tmp_path, [(at, key, "m", {}, {key: 1}) for at, key in enumerate(["reward", "accuracy"] * 5)])
    metrics = read_files(tmp_path).result.metrics
    assert [(one.estimate, one.coverage) for one in metrics.values()] == [(1, 0.5)] * 2


def test_a_harbor_agents_settings_make_two_models(tmp_path):
    harbor(tmp_path, [(at, "d", "m", {"effort": how}, {"reward": how}) for at in range(5) for how in (0, 1)])
    with pytest.raises(Invalid, match="'m effort=0', 'm effort=1'"):
        read_files(tmp_path)
    assert read_files(tmp_path, where={"model": "m effort=1"}).result.estimate == 1


def test_two_servers_of_one_model_are_one_model(tmp_path):
    harbor(tmp_path, [(0, "d", "m", {"api_base": f"replica-{at}"}, {"reward": at}) for at in range(2)])
    assert read_files(tmp_path).result.estimate == 0.5


def run_report(submitted):
    lists = {"submitted_ids": submitted, "resolved_ids": IDS[:3], "unresolved_ids": IDS[3:5]}
    return lists | {"total_instances": 12, "incomplete_ids": IDS[5:12]}


def test_swe_bench_predictions_that_were_not_selected_do_not_count(tmp_path):
    write(tmp_path / "run.json", run_report(IDS[:5] + IDS[14:]))
    assert read_files(tmp_path).result.estimate == pytest.approx(0.6)


def test_merged_swe_bench_reports_still_need_the_number_of_instances(tmp_path):
    write(tmp_path / "all.json", {id: {"patch_exists": True, "resolved": True} for id in IDS[:10]})
    with pytest.raises(Invalid, match="--shards"):
        read_files(tmp_path)
    assert read_files(tmp_path, shards=20).result.coverage == 0.5


@pytest.mark.parametrize(
    "others", [{"logs/x": IDS[4]}, {"run_evaluation/1/a": IDS[0], "run_evaluation/2/b": IDS[9]}]
)
def test_another_models_swe_bench_reports_fill_no_gaps(tmp_path, others):
    write(tmp_path / "a.json", run_report(IDS[:5]))
    for folder, id in others.items():
        write(tmp_path / folder / id / "report.json", {id: {"resolved": True}})
    with pytest.raises(Invalid, match="model"):
        read_files(tmp_path)


def test_tau2_simulations_that_were_discarded_do_not_count(tmp_path):
    for name, reward in ("results.json", 1), ("hallucination_discarded/old.json", 0):
        rows = [{"task_id": "7", "trial": 0, "reward_info": {"reward": reward}}]
        write(tmp_path / name, {"timestamp": name, "info": {"num_trials": 1}, "simulations": rows})
    assert (found := read_files(tmp_path)).result.estimate == 1 and "hallucination_discarded" in found.notes[
        0
    ]


@pytest.mark.integration
def test_promptfoos_providers_have_their_own_groups_and_their_own_errors(tmp_path):
    rows = [
        {"promptIdx": at, "testIdx": test, "provider": name, "score": 1 - at, "failureReason": 2 * at}
        for test in range(6)
        for at, name in enumerate(["steady", "flaky"])
    ]
    write(path := tmp_path / "out.json", {"evalId": "e", "results": {"results": rows}})
    assert read_files(path, group_by="provider").result.by_group["steady"].estimate == 1
    notes = as_json("compare", path, "--split-by", "provider")[1]
    assert "flaky: 6 of the results are errors" in notes and "steady: 6" not in notes


@pytest.mark.integration
def test_lm_evals_folder_splits_by_model(tmp_path):
    for score, model in enumerate("ab"):
        time, totals = f"2026-01-01T1{score}-00-00.000001", {"quiz": {"acc,none": score}}
        write(tmp_path / model / f"results_{time}.json", {"results": totals, "model_name": model})
        rows = ({"doc_id": at, "filter": "none", "metrics": ["acc"], "acc": score} for at in range(5))
        write(tmp_path / model / f"samples_quiz_{time}.jsonl", *rows)
    assert as_json("compare", tmp_path, "--split-by", "model")[0]["difference"] == 1


@pytest.mark.integration
def test_compare_takes_the_size_of_a_benchmark(tmp_path):
    for name, count in ("a.json", 5), ("b.json", 10):
        write(tmp_path / name, {"no_generation": [], "resolved": IDS[:count]})
    found, _ = as_json("compare", tmp_path / "a.json", tmp_path / "b.json", "--shards", 20, "--unpaired")
    assert found["difference"] == pytest.approx(0.25)
