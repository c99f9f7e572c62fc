"""Tasks for the real Inspect AI, with no model behind them."""

import asyncio
import os
from pathlib import Path

from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.model import ModelOutput
from inspect_ai.scorer import Score, accuracy, match, mean, scorer
from inspect_ai.solver import solver

import clippool.inspect

MODEL = "mockllm/model"


@solver
def answer():
    async def solve(state, generate):
        if state.epoch in state.metadata.get("crashes", ()):
            raise RuntimeError("the sandbox went away")
        while (gate := state.metadata.get("gate")) and not Path(gate).exists():
            await asyncio.sleep(0.02)
        state.output = ModelOutput.from_content(
            MODEL, "yes" if state.epoch <= state.metadata["right"] else "no"
        )
        return state

    return solve


@scorer(metrics={"tokens": [mean()], "polite": [accuracy()]})
def usage():
    async def score(state, target):
        return Score(value={"tokens": 100 + 7 * state.metadata["right"] + state.epoch, "polite": "yes"})

    return score


def quiz(metadata, name="quiz", ids=None, scorer=None, **options):
    """A sample for each of `metadata`, whose "right" is how many of its epochs pass."""
    samples = [Sample("?", target="yes", id=ids and ids[at], metadata=one) for at, one in enumerate(metadata)]
    return Task(samples, solver=answer(), scorer=scorer or match(), name=name, **options)


@task
def suites(gate=None):
    """Two interleaved suites, of which two samples lose an epoch."""
    metadata = [
        {"suite": "hard" if at % 3 else "easy", "right": at % 2 if at % 3 else 3 - at % 2} for at in range(24)
    ]
    metadata[4]["crashes"] = metadata[9]["crashes"] = [3]
    metadata[-1]["gate"] = gate
    return quiz(metadata, "suites", scorer=[match(), usage()], epochs=3, fail_on_error=False)


run_shard = clippool.inspect.ShardFunction(suites, group_by="suite", log_dir=os.environ.get("WORKER_LOGS"))
