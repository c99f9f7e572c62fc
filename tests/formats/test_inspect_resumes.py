"""A run that shows the model something else, or scores it otherwise, does not carry on a job."""

import json
import math

import inspect_ai
import pytest
from inspect_ai import Epochs, Task
from inspect_ai.dataset import Sample
from inspect_ai.log import list_eval_logs
from inspect_ai.model import ChatMessageUser, ContentImage, ContentText
from inspect_ai.scorer import Score, accuracy, grouped, match, mean, mean_score, scorer, value_to_float
from inspect_ai.solver import prompt_template

import clippool.inspect
from tests.commands import as_json, run
from tests.formats.test_same_run import calls, failing, read, says_yes, task

pytestmark = pytest.mark.integration


@pytest.fixture(autouse=True)
def _own_calls():
    calls.clear()
    yield
    failing.clear()


def make(picture="AAAA", hint="a", note="a", partial="P", **arguments):
    @inspect_ai.task
    def pictured(max_retries=1, eos_token=".", hf_token="one"):
        def sample(at):
            parts = [ContentText(text=f"q{at}"), ContentImage(image=f"data:image/png;base64,{picture}")]
            return Sample(
                [ChatMessageUser(content=parts)], target="yes", metadata={"hint": hint, "note": note}
            )

        return Task(
            list(map(sample, range(4))),
            solver=[prompt_template("{prompt} {hint}"), says_yes()],
            scorer=match(),
            epochs=Epochs(1, mean_score(value_to_float(partial=partial))),
        )

    return pictured(**arguments)


@pytest.mark.parametrize(
    "other",
    [
        {"picture": "BBBB"},
        {"hint": "b"},
        {"note": "b"},
        {"partial": "N"},
        {"max_retries": 5},
        {"eos_token": "!"},
    ],
)
def test_only_the_same_run_carries_on(options, client, name, other):
    failing.add(3)
    clippool.inspect.run(make(), name, client=client, max_samples=1, **options)
    with pytest.raises(clippool.Conflict, match="differs in params"):
        clippool.inspect.run(make(**other), name, client=client, **options)
    job = clippool.inspect.run(make(hf_token="two"), name, client=client, **options)
    assert job.result(timeout=60).estimate == 1


@scorer(metrics={"pass": [accuracy()], "steps": [mean()]})
def steps_if_solved():
    async def score(state, target):
        is_solved = target.text == "yes"
        return Score(value={"pass": int(is_solved), "steps": 5 if is_solved else math.nan})

    return score


def test_a_resume_does_not_draw_the_failures_again(options, client, name):
    failing.add(7)
    for _ in range(2):
        job = clippool.inspect.run(
            task(scorer=steps_if_solved),
            name,
            client=client,
            spec={"min_coverage": 0.7},
            max_samples=1,
            **options,
        )
    assert set(calls[:6]).isdisjoint(calls[6:]) and not job.result(timeout=60).redone


@pytest.mark.parametrize(
    "goal", [{}, {"stop": {"half_width": 0.01}, "metrics": {"match": {"value_range": [0, 1]}}}]
)
def test_a_shard_with_a_crashed_epoch_counts_if_the_job_can_do_without_that(options, client, name, goal):
    failing.add(12)
    one, spec = task(epochs=2, fail_on_error=False), {"min_coverage": 0.9} | goal
    job = clippool.inspect.run(one, name, client=client, spec=spec, max_samples=1, **options)
    result = job.result(timeout=60)
    assert (result.coverage, result.rollout_coverage, len(calls)) == (1, 15 / 16, 16)


def test_the_groups_that_weigh_alike_are_those_of_the_figure_that_says_so(options, client, name):
    samples = [
        Sample(f"q{at}", target="yes" if at < 3 else "no", metadata={"suite": at < 2, "level": at < 7})
        for at in range(8)
    ]
    metrics = [grouped(accuracy(), "level", all=False), grouped(accuracy(), "suite", all="groups")]
    one = Task(samples, solver=says_yes(), scorer=match(), metrics=metrics)
    job = clippool.inspect.run(one, name, client=client, **options)
    assert job.result(timeout=60).estimate == pytest.approx(7 / 12)
    assert as_json("pool", options["log_dir"])[0]["estimate"] == pytest.approx(7 / 12)


def test_a_log_of_another_task_does_not_fit_by_its_ids(options, cluster, client, name):
    own, other = (inspect_ai.eval(task(name=one), **options)[0].location for one in ("Quiz A", "Quiz B"))
    client.submit(name, **json.loads(run("pool", own, "--print-spec")[1]), deadline_s=600)
    code, _, error = run("report", other, "--job", name, env=cluster.env())
    assert code and "task 'Quiz B'" in error
    assert run("report", own, "--job", name, env=cluster.env())[0] == 0


def test_an_aborted_run_leaves_its_job_open_for_the_samples_that_it_cut_off(options, client, name):
    failing.add(7)
    for _ in range(2):
        job = clippool.inspect.run(
            task(), name, client=client, spec={"min_coverage": 0.5}, max_samples=1, **options
        )
    assert job.result(timeout=60).coverage == 1


def test_the_samples_that_a_retry_copied_are_no_further_rollouts(options):
    failing.add(5)
    folder = options["log_dir"]
    inspect_ai.eval_set(
        task(), retry_wait=0.01, retry_cleanup=False, retry_immediate=False, max_samples=1, **options
    )
    assert len(list_eval_logs(folder)) == 2
    inspect_ai.eval(task(), **options)
    assert read(folder, repeats="rollouts").rows["values"][:, 0, 2].tolist() == [2] * 8


def test_a_run_that_ends_with_an_error_closes_its_job_if_every_sample_ran(options, client, name):
    failing.add(2)
    one = task(continue_on_fail=True)
    job = clippool.inspect.run(one, name, client=client, spec={"min_coverage": 0.8}, max_samples=1, **options)
    assert job.result(timeout=60).coverage == 7 / 8


def test_a_shard_with_a_crashed_epoch_is_saved_before_the_next_evaluation(options, client, name, monkeypatch):
    def evaluate(*arguments, **more):
        counted.append(len(client.job(name).status().progress.counted))
        return original(*arguments, **more)

    counted, original = [], clippool.inspect.live.evaluate
    monkeypatch.setattr(clippool.inspect.live, "evaluate", evaluate)
    monkeypatch.setattr(clippool.inspect.live, "batch_shards", lambda *_: 4)
    failing.add(2)
    one = task(epochs=2, fail_on_error=False)
    job = clippool.inspect.run(one, name, client=client, spec={"min_coverage": 0.8}, max_samples=1, **options)
    assert job.result(timeout=60).coverage == 1 and counted[1] >= 3 and not job.result().redone


def test_an_abort_keeps_the_reduced_scores_of_a_metric_that_only_some_epochs_have(options):
    @scorer(metrics={"pass": [accuracy()], "steps": [mean()]})
    def first_epoch_passes():
        async def score(state, target):
            return Score(value={"pass": 2 - state.epoch, "steps": 5 if state.epoch == 1 else math.nan})

        return score

    failing.add(16)
    inspect_ai.eval(task(scorer=first_epoch_passes, epochs=Epochs(2, "max")), max_samples=1, **options)
    assert read(options["log_dir"]).rows["values"][:, :, 2].tolist() == [[1, 1]] * 7


def test_an_abort_sends_no_shard_whose_failed_grader_the_job_cannot_afford(options, client, name):
    @scorer(metrics=[accuracy()])
    def shaky():
        async def score(state, target):
            return Score.unscored(reason="grader_failed") if len(calls) in (9, 10) else Score(value=1)

        return score

    failing.add(16)
    for _ in range(2):
        job = clippool.inspect.run(
            task(scorer=shaky, epochs=2), name, client=client, max_samples=1, **options
        )
    assert job.result(timeout=60).rollout_coverage == 1


def test_samples_that_always_crash_do_not_keep_a_job_with_its_coverage_open(options, client, name):
    failing.update(range(6, 100))
    for _ in range(2):
        job = clippool.inspect.run(
            task(), name, client=client, spec={"min_coverage": 0.6}, max_samples=1, **options
        )
    assert job.result(timeout=60).coverage == 5 / 8
