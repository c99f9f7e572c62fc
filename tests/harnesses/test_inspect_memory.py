"""An Inspect worker lets go of each checkpoint before it loads the next."""

import asyncio
import gc
import os
import weakref
from pathlib import Path

import pytest
from inspect_ai import Task
from inspect_ai.dataset import Sample
from inspect_ai.model import modelapi
from inspect_ai.model._providers.mockllm import MockLLM
from inspect_ai.scorer import includes

import clippool
from clippool.inspect import RolloutFunction, ShardFunction, models
from clippool.model.preparing import loader_of
from tests.harnesses.test_inspect_options import once_ready
from tests.worker.crew import REPOSITORY
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

loaded = weakref.WeakSet()


@modelapi("checkpoint")
class Checkpoint(MockLLM):
    def __init__(self, model_name, *arguments, **keywords):
        super().__init__(model_name, *arguments, **keywords)
        loaded.add(self)
        with open("loads", "a") as loads:
            print(os.getpid(), model_name, file=loads)


def quiz():
    return Task([Sample("Say something", target="output", id=1)], scorer=includes(), name="quiz")


by_rollout, by_shard = RolloutFunction(quiz), ShardFunction(quiz)


@pytest.mark.parametrize(
    ("model", "options", "affinity"),
    [
        ("hf/step-100", {}, "hf/step-100"),
        ("checkpoint/1", {"temperature": 0.5}, '["checkpoint/1", {"temperature": 0.5}]'),
        ("openai/gpt-4o", {}, None),
        ("mockllm/model", {}, None),
    ],
)
def test_a_job_has_an_affinity_unless_a_server_runs_its_model(model, options, affinity):
    assert by_rollout.spec(model, **options).get("affinity") == affinity


@pytest.mark.parametrize("function", ["by_rollout", "by_shard"])
def test_each_model_has_a_process_of_its_own_and_nothing_is_handed_back(function, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY))
    specs = [globals()[function].spec(f"checkpoint/{number}") for number in (1, 1, 2)]

    async def scenario():
        async with rig_of(f"from {__name__} import {function} as run", 1) as rig:
            for spec in specs:
                rows = rig.add(
                    params=spec["params"], affinity=spec["affinity"], metrics=tuple(spec["metrics"])
                )
                assert await rig.ended(rows) == ["SCORED"], rows[0].trace

    asyncio.run(scenario())
    loads = [line.split() for line in dict.fromkeys(Path("loads").read_text().splitlines())]
    assert [model for _, model in loads] == ["1", "2"] and loads[0][0] != loads[1][0]


@pytest.mark.parametrize("form", [RolloutFunction, ShardFunction])
def test_a_model_with_no_affinity_goes_once_it_is_unused_and_another_is_loaded(form, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(models, "UNUSED_S", 0)
    monkeypatch.setattr(models, "WANTED_AGAIN_S", 3600)
    function, prefix = form(quiz), f"{form.__name__}-"

    def kept_after(*names):
        for name in names:
            params = function.spec(model := f"checkpoint/{prefix}{name}")["params"]
            if name == "affinity":
                loader_of(function).load(model, params)
            if form is RolloutFunction:
                assert asyncio.run(once_ready(function, model)) == {"includes": 1}
            else:
                if not function.is_ready(params):
                    function.prepare(params)
                assert function(clippool.Shard("job", 0, 0, params, (0,))) == [1]
        gc.collect()
        return {one.model_name.removeprefix(prefix) for one in loaded if one.model_name.startswith(prefix)}

    assert kept_after("affinity", "1", "2", "3") == {"affinity", "3"}
    assert kept_after("1", "4", "5") == {"affinity", "1", "5"}, "one that was wanted again stays longer"
