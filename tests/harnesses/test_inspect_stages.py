"""Inspect's work before a sample's solver, or after its last score, is no part of that rollout."""

import asyncio
import importlib
import json
import math
import os
import runpy
import signal
import time
from contextvars import copy_context
from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest
from inspect_ai import Epochs
from inspect_ai._util.error import PrerequisiteError
from inspect_ai.log._recorders.eval import EvalRecorder
from inspect_ai.model import get_model
from inspect_ai.scorer import metric
from inspect_ai.util import sandboxenv
from inspect_ai.util._sandbox.local import LocalSandboxEnvironment

import clippool.inspect
from clippool.inspect.feeding import Feeder
from clippool.model.preparing import is_of_set_up
from clippool.model.stages import Stages
from tests.harnesses.agent import MODEL, noted, options
from tests.harnesses.test_inspect_options import task_with
from tests.harnesses.test_inspect_workers import first_rollout
from tests.worker.crew import REPOSITORY, wait_for
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

LIMIT_S = 10


@metric
def hangs_once():
    def compute(scores):
        if scores and not (mark := Path(options()["log_dir"], "hung")).exists():
            mark.touch()
            time.sleep(3600)
        return 1

    return compute


@sandboxenv(name="pulled")
class Pulled(LocalSandboxEnvironment):
    @classmethod
    async def task_init(cls, task_name, config):
        await asyncio.sleep(LIMIT_S + 1)


def function_of(way):
    if way == "log hangs":
        make = partial(task_with, samples=1, epochs=2, metrics=[hangs_once()])
    elif way == "epoch raises":
        make = scripted("max", "C", CRASH)
    else:
        make = partial(task_with, samples=1, sandbox="pulled")
    form = clippool.inspect.ShardFunction if way == "shard pulls" else clippool.inspect.RolloutFunction
    return form(make, **options())


def result_of(way, client, name, start, tmp_path, **spec):
    (tmp_path / f"m{name}.py").write_text(f"import {__name__} as own\nrun = own.function_of({way!r})")
    start("clippool", "worker", "--task", task := f"m{name}:run")
    spec = function_of(way).spec(MODEL) | {"rollout_timeout_s": LIMIT_S, "score_on_timeout": 0} | spec
    return client.submit(name, task=task, **spec).result(180)


@pytest.mark.parametrize("way", ["rollout pulls", "shard pulls"])
def test_the_pull_of_a_sandboxs_image_uses_up_no_time_limit(way, client, name, start, tmp_path):
    result = result_of(way, client, name, start, tmp_path)
    assert (result.plain_mean, result.redrawn) == (1, {})


def test_a_log_that_cannot_be_written_is_the_workers_error_for_every_running_rollout(monkeypatch):
    async def act(state):
        await (has_begun.wait() if state.sample_id == 1 else has_begun.set() or asyncio.sleep(3600))

    async def refuse(*_, **__):
        raise OSError("No space left on device")

    async def both():
        return await asyncio.gather(run(first), run(replace(first, shard=1)), return_exceptions=True)

    has_begun, run = asyncio.Event(), clippool.inspect.RolloutFunction(lambda: task_with(act), **options())
    first = first_rollout(run)
    monkeypatch.setattr(EvalRecorder, "log_sample", refuse)
    assert list(map(is_of_set_up, asyncio.run(both()))) == [True, True]


def test_a_score_stands_though_its_log_is_never_finished(client, name, start, tmp_path):
    result = result_of("log hangs", client, name, start, tmp_path, cleanup_s=10)
    assert Path(options()["log_dir"], "hung").exists()
    assert (result.plain_mean, result.rollouts, result.redrawn) == (1, 2, {})


def test_a_rollout_does_not_wait_for_one_that_joins_as_its_log_ends(monkeypatch):
    async def act(state):
        if state.sample_id == 2:
            await first_has_returned.wait()

    async def then_another_joins(feeder, log):
        await task_complete(feeder, log)
        if not later:
            await asyncio.sleep(0.1)  # the first rollout now waits only for the evaluation
            later.append(asyncio.create_task(run(second), context=context))
            while not feeder.feeds:
                await asyncio.sleep(0)

    async def both():
        try:
            first = await asyncio.wait_for(run(first_rollout(run)), 60)
        finally:
            first_has_returned.set()
        return first, await later[0]

    first_has_returned, later, task_complete = asyncio.Event(), [], Feeder.task_complete
    monkeypatch.setattr(Feeder, "task_complete", then_another_joins)
    run = clippool.inspect.RolloutFunction(lambda: task_with(act), **options())
    second, context = clippool.Rollout("job", 1, 0, None, 0, run.spec(MODEL)["params"]), copy_context()
    assert asyncio.run(both()) == ({"grader": 1}, {"grader": 1})


@pytest.mark.parametrize("raises_in", [1, 2])
def test_an_agents_error_in_any_epoch_of_a_reduced_rollout_earns_the_declared_score(raises_in):
    async def act(state):
        assert state.epoch != raises_in

    async def zero(state):
        return 0

    run = clippool.inspect.RolloutFunction(lambda: task_with(act, zero, epochs=Epochs(2, "max")), **options())
    with pytest.raises(RuntimeError) as raised:
        asyncio.run(run(first_rollout(run)))
    assert not is_of_set_up(raised.value)


def scripted(reducer, *outcomes):
    """Each outcome is an epoch's value, or the error that its agent raises."""

    async def act(state):
        if isinstance(outcome := outcomes[state.epoch - 1], Exception):
            raise outcome

    async def grade(state):
        return outcomes[state.epoch - 1]

    return partial(task_with, act, grade, samples=1, epochs=Epochs(len(outcomes), reducer))


def outcome_of(form, make, on_error, stages=None, **keywords):
    """A rollout's scores, or else whether its error earns the declared ones."""
    run, stages = getattr(clippool.inspect, form)(make, **options(), **keywords), stages or Stages()
    stages.on_error = on_error
    try:
        if form == "RolloutFunction":
            return asyncio.run(run(first_rollout(run), stages))
        [scores] = run(clippool.Shard("job", 0, 0, run.spec(MODEL)["params"], (0,)), stages)
    except RuntimeError as error:
        return "the worker's" if is_of_set_up(error) else "declared"
    if isinstance(scores, dict):
        return {name: score for name, score in scores.items() if score is not None}
    return {"grader": scores}


CRASH, NO_KEY = ValueError("the agent crashed"), PrerequisiteError("no key")


@pytest.mark.parametrize("form", ["RolloutFunction", "ShardFunction"])
@pytest.mark.parametrize(
    ("reducer", "outcomes", "expected"),
    [
        ("max", ["C", CRASH], {"grader": 1}),
        ("max", [CRASH, "C"], {"grader": 1}),
        ("pass_at_2", [1, CRASH, 0, CRASH], {"grader": 0.5}),
        ("mode", ["C", "I", CRASH], "declared"),
        ("max", ["I", CRASH], "declared"),
        ("max", [CRASH, CRASH], "declared"),
        ("max", [CRASH, "C", NO_KEY], "the worker's"),
        ("max", [NO_KEY, "C"], "the worker's"),
        ("max", ["C", CRASH, math.nan], "the worker's"),
    ],
)
def test_under_a_reducer_only_the_epoch_that_raised_gets_the_declared_score(
    form, reducer, outcomes, expected
):
    assert outcome_of(form, scripted(reducer, *outcomes), {"grader": 0}) == expected


@pytest.mark.parametrize("form", ["RolloutFunction", "ShardFunction"])
@pytest.mark.parametrize(
    ("on_error", "expected"),
    [({"pass": 0}, {"pass": 1}), ({"pass": 0, "cost": 5}, {"pass": 1, "cost": 5}), (None, "declared")],
)
def test_a_metric_with_no_declared_score_is_not_reduced_from_fewer_epochs(form, on_error, expected):
    make = scripted("max", {"pass": "C", "cost": 2}, CRASH)
    assert outcome_of(form, make, on_error, metrics=["pass", "cost"]) == expected


def later_epoch_fails(form, is_wrapped):
    """A worker's task. Its first epoch passes, and its second sleeps as a file says, or raises."""

    async def act(state):
        if state.epoch == 2:
            await asyncio.sleep(float(Path("second_epoch").read_text()))

    async def grade(state):
        return "C"

    make = partial(task_with, act, grade, samples=1, epochs=Epochs(2, "max"))
    run = getattr(clippool.inspect, form)(make, **options())
    Path("params.json").write_text(json.dumps(run.spec(MODEL)["params"]))

    @clippool.rollout
    async def wrapper(rollout):
        return await run(rollout)

    return wrapper if is_wrapped else run


@pytest.mark.parametrize(
    ("form", "is_wrapped", "second_epoch", "expected"),
    [
        ("RolloutFunction", False, "3600", ("SCORED TIMEOUT", (1,))),
        ("ShardFunction", False, "3600", ("SCORED TIMEOUT", (1,))),
        ("RolloutFunction", True, "3600", ("LOST TIMEOUT", ())),
        ("RolloutFunction", True, "raises", ("SCORED ERROR", (1,))),
        ("ShardFunction", False, "raises", ("SCORED ERROR", (1,))),
    ],
)
def test_a_later_epochs_failure_does_not_replace_a_pass_that_max_would_keep(
    form, is_wrapped, second_epoch, expected, tmp_path, monkeypatch
):
    async def scenario():
        source = f"from {__name__} import later_epoch_fails\nrun = later_epoch_fails({form!r}, {is_wrapped})"
        declared = {"metrics": ("grader",), "on_error": {"grader": 0}, "on_timeout": {"grader": 0}}
        async with rig_of(source, 1) as rig:
            await rig.until(lambda: rig.leader.hello)
            params, rows = json.loads(Path("params.json").read_text()), []
            while not rows or rows[0].outcome in ("HANDED_BACK PREEMPTED", "DENIED"):  # while it loads
                await rig.ended(rows := rig.add(1, params, timeout_s=LIMIT_S, **declared))
        return rows[0].outcome, rows[0].scores

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY))
    Path("second_epoch").write_text(second_epoch)
    assert asyncio.run(scenario()) == expected


def run_a_new_file():
    (path := Path(os.environ["AGENT_FOLDER"], "solution.py")).write_text("import no_such_package")
    runpy.run_path(str(path))


@pytest.mark.parametrize("form", ["RolloutFunction", "ShardFunction"])
@pytest.mark.parametrize(
    ("grade", "expected"),
    [
        (lambda: importlib.import_module("no_such_package"), "the worker's"),
        (lambda: exec("import no_such_package"), "declared"),
        (lambda: exec(compile("import no_such_package", "solution.py", "exec")), "declared"),
        (run_a_new_file, "declared"),
        (lambda: int("ModuleNotFoundError: a tool printed this"), "declared"),
    ],
)
def test_a_package_that_the_task_itself_lacks_is_the_workers_error(form, grade, expected):
    async def score(state):
        return grade()

    assert outcome_of(form, partial(task_with, grade=score, samples=1), {"grader": 0}) == expected


@pytest.mark.parametrize("form", ["RolloutFunction", "ShardFunction"])
def test_a_sample_that_has_no_score_and_raised_nothing_earns_no_declared_score(form):
    assert outcome_of(form, scripted("mean", math.nan), {"grader": 0}) == "the worker's"


@pytest.mark.parametrize(
    ("text", "is_of_model", "expected"),
    [
        ("401 Invalid key (path: /v1/messages, type: authentication_error)", True, "the worker's"),
        ("API error occurred: Status 401. Body: {}", True, "the worker's"),
        ("An error occurred (ExpiredTokenException) when calling Converse", True, "the worker's"),
        ("400 The prompt has 128,401 tokens", True, "declared"),
        ("401 from a site that the agent tried", False, "declared"),
    ],
)
def test_a_providers_401_is_the_workers_error_however_it_is_worded(text, is_of_model, expected):
    def fail(*_):
        raise ValueError(text)

    async def act(state):
        await (get_model(MODEL, custom_outputs=fail).generate("q") if is_of_model else fail())

    assert outcome_of("RolloutFunction", partial(task_with, act, samples=1), {"grader": 0}) == expected


class Noted(Stages):
    def __init__(self):
        self.is_timed, self.scores, self.seen = True, None, []

    def note_set_up(self):
        self.is_timed = False

    def note_start(self):
        self.is_timed = True

    def note_scores(self, scores):
        self.scores = scores

    def see(self, what):
        self.seen.append((what, self.is_timed, self.scores))


@sandboxenv(name="watched")
class Watched(LocalSandboxEnvironment):
    stages = Noted()

    @classmethod
    async def sample_init(cls, task_name, config, metadata):
        cls.stages.see("made")
        return await super().sample_init(task_name, config, metadata)

    @classmethod
    async def sample_cleanup(cls, task_name, config, environments, interrupted):
        cls.stages.see("removed")
        await super().sample_cleanup(task_name, config, environments, interrupted)


@pytest.mark.parametrize("form", ["RolloutFunction", "ShardFunction"])
@pytest.mark.parametrize("raises", [False, True])
def test_no_epochs_sandbox_is_timed_as_it_is_made_or_removed(form, raises, monkeypatch):
    async def act(state):
        stages.see("solved")
        assert not raises

    async def cleanup(state):
        stages.see("cleaned")

    monkeypatch.setattr(Watched, "stages", stages := Noted())
    make = partial(task_with, act, samples=1, sandbox="watched", cleanup=cleanup, epochs=Epochs(2, "max"))
    outcome = outcome_of(form, make, {"grader": 0}, stages, max_samples=1)
    assert outcome == ("declared" if raises else {"grader": 1}) and stages.is_timed
    each_epoch = [("made", False), ("solved", True), ("cleaned", False), ("removed", False)]
    assert [(what, is_timed) for what, is_timed, _ in stages.seen] == 2 * each_epoch
    standing = {"grader": 1} if form == "RolloutFunction" and not raises else None
    assert [scores for *_, scores in stages.seen] == [None] * 6 + [standing] * 2


def test_a_worker_knows_its_jobs_score_for_an_epochs_error(client, name, start, tmp_path):
    result = result_of(
        "epoch raises", client, name, start, tmp_path, score_on_error=0, rollout_timeout_s=None
    )
    assert (result.plain_mean, result.redrawn) == (1, {})
    [error] = result.errors.commonest
    assert error.error.startswith("an epoch failed: ") and not result.errors.declared


def test_ctrl_c_ends_a_run_in_progress_as_it_ends_any_program(name, start, tmp_path):
    (tmp_path / "live.py").write_text(
        "import signal, tests.harnesses.agent as agent\n"
        "signal.signal(signal.SIGINT, signal.default_int_handler)\n"  # a shell's background job ignores it
        f"agent.run(agent.task(), {name!r})"
    )
    running = start("live", STALLS_AT="1")
    wait_for(lambda: len(noted("started")) > 1)
    running.send_signal(signal.SIGINT)
    assert running.wait(90) in (-signal.SIGINT, 128 + signal.SIGINT)
