"""Inspect's work before a sample's solver, or after its last score, is no part of that rollout."""

import asyncio
import signal
import time
from contextvars import copy_context
from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest
from inspect_ai import Epochs
from inspect_ai.log._recorders.eval import EvalRecorder
from inspect_ai.scorer import metric
from inspect_ai.util import sandboxenv
from inspect_ai.util._sandbox.local import LocalSandboxEnvironment

import clippool.inspect
from clippool.inspect.feeding import Feeder
from clippool.model.preparing import is_of_set_up
from tests.harnesses.agent import MODEL, noted, options
from tests.harnesses.test_inspect_options import task_with
from tests.harnesses.test_inspect_workers import first_rollout
from tests.worker.crew import wait_for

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
    else:
        make = partial(task_with, samples=1, sandbox="pulled")
    form = clippool.inspect.ShardFunction if way == "shard pulls" else clippool.inspect.RolloutFunction
    return form(make, **options())


def result_of(way, client, name, start, tmp_path, **spec):
    (tmp_path / f"m{name}.py").write_text(f"import {__name__} as own\nrun = own.function_of({way!r})")
    start("clippool", "worker", "--task", task := f"m{name}:run")
    spec |= function_of(way).spec(MODEL) | {"rollout_timeout_s": LIMIT_S, "score_on_timeout": 0}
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
