"""An Inspect worker lets go of the models of jobs that have ended."""

import asyncio
import gc
import weakref

import pytest
from inspect_ai.model import modelapi
from inspect_ai.model._providers.mockllm import MockLLM

from clippool.inspect import functions
from tests.harnesses.test_inspect_options import once_ready, planned, task_with

pytestmark = pytest.mark.integration

loaded = weakref.WeakSet()


@modelapi("checkpoint")
class Checkpoint(MockLLM):
    def __init__(self, *arguments, **keywords):
        super().__init__(*arguments, **keywords)
        loaded.add(self)


def test_a_model_that_is_no_longer_used_goes_when_another_is_loaded(monkeypatch):
    monkeypatch.setattr(functions, "UNUSED_S", 0)
    function = planned(task_with)

    async def scenario():
        for number in 1, 2, 3, 4, 5, 1:
            assert await once_ready(function, f"checkpoint/{number}") == {"grader": 1}

    asyncio.run(scenario())
    gc.collect()
    assert len(loaded) <= 2
