"""The checkpoints of a training run are several models, so their rows are not pooled as one's."""

import numpy as np
import pytest

from clippool import Invalid, read_files
from clippool.formats.running.passes import differ
from tests.formats.test_agents import harbor_trials, tau2_run, write
from tests.formats.test_gaps_of_runs import gym_run, lm_eval_run, swe_report
from tests.formats.test_several_runs import IDS

PASSED = {0: 20, 100: 80, 50: 50}  # of 100 tasks, by step. By its name, the middling one comes last


def rows(passed, rollouts=4, **fields):
    return [
        {"task_id": task, "score": float(task < passed), "output": f"{passed}.{task}.{at}", **fields}
        for task in range(100)
        for at in range(rollouts)
    ]


@pytest.mark.parametrize("heading", ["step", "global_step", "trainingStep", "ckpt", "iteration", "meta.step"])
def test_a_column_of_steps_is_refused_though_the_scores_agree(tmp_path, heading):
    outer, _, inner = heading.rpartition(".")
    for step in PASSED:
        cell = {outer: {inner: step}} if outer else {inner: step}
        write(tmp_path / f"{step}.jsonl", *rows(50, **cell))
    for repeats in None, "last", "rollouts":
        with pytest.raises(Invalid, match=f"--where '{heading}=0'"):
            read_files(tmp_path, repeats=repeats)
    assert read_files(tmp_path, where={heading: "50"}).result.estimate == pytest.approx(0.5)
    assert len(read_files(tmp_path, group_by=heading).result.by_group) == 3
    assert len(read_files(tmp_path, group_by="(file)").result.by_group) == 3
    assert read_files(tmp_path, one_model=True).result.estimate == pytest.approx(0.5)


def test_steps_that_each_have_other_prompts_are_refused(tmp_path):
    steps = [{"task_id": at, "step": at // 8, "score": at % 2} for at in range(1600)]
    with pytest.raises(Invalid, match="checkpoints"):
        read_files(write(tmp_path / "train.jsonl", *steps))


def test_steps_side_by_side_for_each_task_are_refused(tmp_path):
    steps = [{"task_id": task, "step": step, "score": task % 2} for task in range(20) for step in PASSED]
    with pytest.raises(Invalid, match="checkpoints"):
        read_files(write(tmp_path / "all.jsonl", *steps))


@pytest.mark.parametrize("rollouts", [1, 2, 4])
def test_the_step_at_which_an_agent_stopped_is_no_checkpoint(tmp_path, rollouts):
    rng = np.random.default_rng(0)
    stopped = [one | {"step": int(rng.integers(1, 9))} for one in rows(50, rollouts)]
    assert read_files(write(tmp_path / "a.jsonl", *stopped)).result.estimate == pytest.approx(0.5)


def test_iterations_that_count_the_repeats_are_no_checkpoints(tmp_path):
    repeats = [one for at in range(3) for one in rows(50, 1, iteration=at)]
    assert read_files(write(tmp_path / "a.jsonl", *repeats)).result.estimate == pytest.approx(0.5)


def promptfoo(folder, passed):
    test = {"provider": "p", "promptIdx": 0}
    results = [
        test | {"id": f"{folder}{at}", "testIdx": at, "score": float(at < passed)} for at in range(100)
    ]
    write(folder / "out.jsonl", *results)


def inspect_log(folder, at):
    samples = [{"id": id, "epoch": 1, "scores": {"match": {"value": "C"}}} for id in (1, 2)]
    header = {"task": "quiz", "task_id": f"t{at}", "model": "served", "created": f"2026-01-0{at + 1}"}
    write(folder / "log.json", {"version": 2, "status": "success", "eval": header, "samples": samples})


WRITERS = {
    "table": lambda folder, at: write(folder / "a.jsonl", *rows(50 + at)),
    "gym": lambda folder, at: gym_run(folder / "a", 40),
    "harbor": lambda folder, at: harbor_trials(folder, f"j{at}", {"t0": 1, "t1": 0}),
    "tau2": lambda folder, at: write(folder / "a.json", tau2_run("retail", 2) | {"timestamp": at}),
    "swe-bench": lambda folder, at: swe_report(folder / "a.json", IDS[at:]),
    "promptfoo": lambda folder, at: promptfoo(folder, 50),
    "lm-eval": lambda folder, at: lm_eval_run(folder, 10 + at, {"quiz": 10, "sums": 10}),
    "inspect": inspect_log,
}


@pytest.mark.parametrize("name", ["checkpoint-{}", "global_step_{}"])
@pytest.mark.parametrize("kind", WRITERS)
def test_folders_that_are_named_for_checkpoints_are_refused(tmp_path, kind, name):
    for at in range(2):
        WRITERS[kind](tmp_path / name.format(500 * at), at)
    with pytest.raises(Invalid, match=f"several checkpoints: '{name.format(0)}', '{name.format(500)}'"):
        read_files(tmp_path, repeats="rollouts")
    assert read_files(tmp_path, repeats="rollouts", one_model=True).result.estimate > 0
    assert read_files(tmp_path / name.format(500)).result.estimate > 0


def shuffled(items):
    return [items[at] for at in np.random.default_rng(len(str(items))).permutation(len(items))]


def in_one_file(folder):
    write(folder / "a.jsonl", *(one for passed in PASSED.values() for one in rows(passed)))


def in_order_of_ending(folder):
    for step, passed in PASSED.items():
        write(folder / f"{step}.jsonl", *shuffled(rows(passed)))


def with_ids_of_rollouts(folder):
    for step, passed in PASSED.items():
        write(folder / f"{step}.jsonl", *(one | {"rollout_id": one["output"]} for one in rows(passed)))


def test_epochs_with_clearly_other_scores_get_a_note(tmp_path):
    epochs = (one for at, passed in enumerate(PASSED.values()) for one in rows(passed, 1, epoch=at))
    [note] = read_files(write(tmp_path / "a.jsonl", *epochs)).notes
    assert "from 0.2 " in note and "to 0.8 " in note and "epochs of training" in note


def as_harbor_jobs(folder):
    for step, passed in PASSED.items():
        harbor_trials(folder / str(step), f"j{step}", {f"t{at}": int(at < passed) for at in range(0, 100, 2)})


def as_promptfoo_lines(folder):
    for step, passed in PASSED.items():
        promptfoo(folder / str(step), passed)


@pytest.mark.parametrize(
    "layout",
    [in_one_file, in_order_of_ending, with_ids_of_rollouts, as_harbor_jobs, as_promptfoo_lines],
)
def test_unnamed_checkpoints_are_refused_though_the_last_is_middling(tmp_path, layout):
    layout(tmp_path)
    with pytest.raises(Invalid, match=r"from 0\.2 .* to 0\.8 .*checkpoints"):
        read_files(tmp_path)
    assert read_files(tmp_path, repeats="rollouts").result.estimate == pytest.approx(0.5)


@pytest.mark.parametrize(("tasks", "passes", "rate"), [(100, 16, 0.05), (20, 3, 0.5), (10, 50, 0.02)])
def test_passes_of_one_model_are_seldom_refused(tasks, passes, rate):
    rng, (task, turn) = np.random.default_rng(0), np.divmod(np.arange(tasks * passes), passes)
    draws = (rng.random((1000, tasks * passes)) < rate).astype(float)
    assert sum(differ(task, turn, scores) is not None for scores in draws) <= 5
