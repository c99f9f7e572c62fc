"""Where files hold several runs, one run's rollouts never stand in for those that another lacks."""

import shutil

import pytest

from clippool import Invalid, read_files
from tests.formats.test_agents import figures, harbor_trials, tau2_run, write
from tests.formats.test_layouts import read_paths
from tests.formats.test_several_runs import IDS


def gym_run(stem, ended, agent="sums", inputs=None):
    """It plans ten tasks of four rollouts, and has ended the first `ended` rollouts."""
    planned = [
        {"_ng_task_index": task, "_ng_rollout_index": at, "agent_ref": {"name": agent}}
        for task in range(10)
        for at in range(4)
    ]
    write(inputs or stem.with_name(f"{stem.name}_materialized_inputs.jsonl"), *planned)
    write(stem.with_suffix(".jsonl"), *(one | {"reward": 1} for one in planned[:ended]))
    return planned


@pytest.mark.parametrize("ended", [0, 18])
@pytest.mark.parametrize("second", ["b", "sub/a"])
@pytest.mark.parametrize(
    ("agent", "repeats", "shards"), [("code", None, 20), ("sums", "rollouts", 10), ("sums", "apart", 20)]
)
def test_a_gym_run_lacks_what_only_another_ended(tmp_path, ended, second, agent, repeats, shards):
    gym_run(tmp_path / "a", 40)
    gym_run(tmp_path / second, ended, agent)
    assert figures(read_paths(tmp_path, repeats=repeats)) == (1, shards, 40 + ended, 40 - ended)


def test_renamed_gym_inputs_are_matched_by_their_agent(tmp_path):
    gym_run(tmp_path / "a", 40, inputs=tmp_path / "first.jsonl")
    gym_run(tmp_path / "b", 18, "code", inputs=tmp_path / "second.jsonl")
    assert figures(read_paths(tmp_path)) == (1, 20, 58, 22)


def test_a_gym_runs_failures_are_of_its_own_tasks(tmp_path):
    failed = gym_run(tmp_path / "a", 39)[-1] | {"_ng_failure_class": "timeout"}
    write(tmp_path / "a_failures.jsonl", failed)
    gym_run(tmp_path / "b", 40)
    assert figures(read_paths(tmp_path, repeats="apart")) == (1, 20, 79, 1)


def test_a_harbor_job_lacks_trials_though_another_has_no_summary(tmp_path):
    harbor_trials(tmp_path / "a", "a", {f"t{at}": 1 for at in range(8)})
    write(tmp_path / "a" / "result.json", {"id": "a", "n_total_trials": 8, "stats": {}})
    for folder in sorted((tmp_path / "a").glob("t*"))[4:]:
        shutil.rmtree(folder)
    harbor_trials(tmp_path / "b", "b", {f"u{at}": 1 for at in range(4)}).unlink()
    assert figures(read_paths(tmp_path)) == (1, 12, 8, 4)


def test_two_harbor_jobs_tasks_that_never_started_are_not_the_same(tmp_path):
    for job in "ab":
        summary = harbor_trials(tmp_path / job, job, {f"{job}{at}": 1 for at in range(4)})
        write(summary, {"id": job, "n_total_trials": 6, "stats": {}})
    assert read_files(tmp_path).result.rollout_coverage == pytest.approx(8 / 12)


def test_a_tau2_run_does_not_take_the_simulations_of_the_run_beside_it(tmp_path):
    killed, whole = tau2_run("airline", 4), tau2_run("retail", 4)
    write(tmp_path / "airline.json", killed | {"simulations": killed["simulations"][:2]})
    for one in whole.pop("simulations"):
        write(tmp_path / "simulations" / f"{one['id']}.json", one)
    write(tmp_path / "results.json", whole | {"simulation_index": []})
    groups = read_files(tmp_path).result.by_group
    assert (groups["airline"].coverage, groups["retail"].coverage) == (0.5, 1)


def swe_report(path, ran):
    lists = {"resolved_ids": ran, "submitted_ids": ran, "incomplete_ids": [id for id in IDS if id not in ran]}
    write(path, lists | {"total_instances": len(IDS)})


@pytest.mark.parametrize("rules", [{"repeats": "rollouts"}, {"group_by": "(file)"}])
def test_a_swe_bench_run_lacks_what_only_another_predicted(tmp_path, rules):
    swe_report(tmp_path / "a.json", IDS[:18])
    swe_report(tmp_path / "b.json", IDS[:8])
    assert figures(read_paths(tmp_path, **rules))[2:] == (26, 14)


def test_parts_of_one_swe_bench_run_fill_each_others_gaps(tmp_path):
    swe_report(tmp_path / "a.json", IDS[:8])
    swe_report(tmp_path / "b.json", IDS[8:18])
    assert figures(read_paths(tmp_path)) == (1, 20, 18, 2)


def lm_eval_run(folder, hour, logged):
    """It scores ten documents of each of two tasks. `logged` says how many of each reached a file."""
    time = f"2026-01-01T{hour}-00-00.000001"
    results = {task: {"acc,none": 1, "sample_len": 10} for task in ("quiz", "sums")}
    write(folder / f"results_{time}.json", {"results": results, "model_name": "m"})
    for task, count in logged.items():
        rows = ({"doc_id": at, "filter": "none", "metrics": ["acc"], "acc": 1} for at in range(count))
        write(folder / f"samples_{task}_{time}.jsonl", *rows)


def test_an_lm_eval_run_that_counts_beside_another_needs_all_its_tasks(tmp_path):
    lm_eval_run(tmp_path, 10, {"quiz": 10, "sums": 10})
    lm_eval_run(tmp_path, 11, {"quiz": 10})
    assert figures(read_paths(tmp_path)) == (1, 20, 20, 0)
    with pytest.raises(Invalid, match="not here: 'sums'"):
        read_paths(tmp_path, repeats="rollouts")


def test_a_partial_lm_eval_run_is_named_beside_a_whole_one(tmp_path):
    lm_eval_run(tmp_path, 10, {"quiz": 10, "sums": 10})
    lm_eval_run(tmp_path, 11, {"quiz": 10, "sums": 4})
    notes = read_paths(tmp_path, repeats="rollouts", shards=20).notes
    assert any("'sums' has 4 of its 10 documents" in note for note in notes)
