"""An Inspect epoch's errors, output and costs go by the rules of any other rollout."""

import asyncio
import errno
import json
import sys
from functools import partial
from pathlib import Path

import pytest
from inspect_ai import Epochs
from inspect_ai.model import ModelOutput, ModelUsage, get_model
from inspect_ai.util import subprocess

import clippool.inspect
from clippool.model.stages import Stages
from tests.harnesses.agent import MODEL, options
from tests.harnesses.test_inspect_options import task_with
from tests.harnesses.test_inspect_stages import outcome_of
from tests.worker.crew import REPOSITORY
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration


async def until(name):
    while not Path(name).exists():
        await asyncio.sleep(0.01)


async def in_a_group(work):
    async def call():
        work()

    async with asyncio.TaskGroup() as group:
        group.create_task(call())


def fail(error):
    raise error


FULL = OSError(errno.ENOSPC, "full")
STEPS = {
    "waits": lambda: Path("begun").touch() or until("go"),
    "asks to wait": lambda: fail(clippool.RetryLater(7)),
    "asks in a tool": lambda: in_a_group(partial(fail, clippool.RetryLater(7))),
    "full disk": lambda: fail(FULL),
    "raises": lambda: fail(ValueError()),
    "exits": lambda: sys.exit(1),
    "exits in a tool": lambda: in_a_group(sys.exit),
    "prints": lambda: print("secret") or asyncio.sleep(0),
    "spends": lambda: clippool.spend(calls=1) or asyncio.sleep(0),
    "queues": lambda: asyncio.gather(
        *(
            subprocess(["sh", "-c", f"touch {n}; until [ -e 0 -a -e 64 ]; do sleep 1; done"])
            for n in range(65)
        )
    ),
}


def function_of(form):
    """Its samples take the steps above. If it is "reduced", each does so in its second epoch."""

    async def act(state):
        if form != "reduced" or state.epoch == 2:
            await [*STEPS.values()][state.sample_id - 1]()

    async def grade(state):
        return "C"

    epochs = Epochs(2, "max") if form == "reduced" else 1
    make = partial(task_with, act, grade, samples=len(STEPS), epochs=epochs)
    run = getattr(clippool.inspect, "ShardFunction" if form == "shard" else "RolloutFunction")(
        make, **options()
    )
    Path("params.json").write_text(json.dumps(run.spec(MODEL)["params"]))

    @clippool.rollout
    async def wrapper(rollout):
        return await run(rollout)

    return wrapper if form == "wrapped" else run


@pytest.fixture
def on_worker(tmp_path, monkeypatch):
    async def scenario(form, test):
        def add(step):
            params = json.loads(Path("params.json").read_text())
            [row] = rig.add(1, params, metrics=("grader",), on_error={"grader": 0})
            row.rollout = [*STEPS].index(step)
            return row

        source = f"from {__name__} import function_of\nrun = function_of({form!r})"
        async with rig_of(source, 1 if form == "shard" else 4) as rig:
            await rig.until(lambda: rig.leader.hello)
            while await rig.ended([add("prints")]) != ["SCORED"]:  # while it loads
                pass
            await test(rig, add)

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY))
    return lambda form, test: asyncio.run(scenario(form, test))


@pytest.mark.parametrize("form", ["rollout", "reduced", "shard"])
def test_only_an_epochs_own_error_earns_the_declared_score(on_worker, form):
    async def test(rig, add):
        for step in "asks to wait", "asks in a tool":
            assert await rig.ended([row := add(step)]) == ["HANDED_BACK"] and row.retry_s == 7
        assert await rig.ended([add("full disk")]) == ["LOST ERROR"]
        assert await rig.ended([add("raises")]) == ["SCORED ERROR" if form == "reduced" else "FAILED ERROR"]

    on_worker(form, test)


@pytest.mark.parametrize("form", ["rollout", "wrapped"])
def test_an_epoch_has_its_own_exit_output_costs_and_commands(on_worker, form):
    async def test(rig, add):
        first = add("waits")
        await rig.until(Path("begun").exists)
        rows = [add(step) for step in ("exits", "exits in a tool", "prints", "spends", "queues")]
        assert await rig.ended(rows) == 2 * ["FAILED ERROR"] + 3 * ["SCORED"]
        assert rig.leader.spent == {rows[3].job: {"calls": 1}}
        [child] = rig.worker._children._children.values()
        child.kill()
        assert await rig.ended([first]) == ["LOST CRASHED"] and "secret" not in first.trace

    on_worker(form, test)


@pytest.mark.parametrize("form", ["RolloutFunction", "ShardFunction"])
def test_the_call_that_passes_a_limit_is_spent(form):
    def answer(*_):
        output = ModelOutput.from_content(MODEL, "yes")
        output.usage = ModelUsage(total_tokens=100)
        return output

    async def act(state):
        while True:
            await get_model(MODEL, custom_outputs=answer).generate("q")

    stages, spent = Stages(), []
    stages.note_spent = lambda amounts: spent.append(amounts["tokens"]) or True
    outcome_of(form, partial(task_with, act, samples=1, token_limit=250), None, stages)
    assert spent == [100] * 3


def test_a_sample_that_inspect_retries_has_its_stamp():
    async def act(state):
        stamps.append(state.metadata.get("clippool"))
        assert len(stamps) > 1

    stamps = []
    outcome_of("ShardFunction", partial(task_with, act, samples=1), None, retry_on_error=1)
    assert stamps == [{"job": "job", "shard": 0, "attempt": 0}] * 2
