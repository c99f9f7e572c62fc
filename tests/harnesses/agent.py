"""An Inspect task that notes each draw's start, and hangs from the draw that STALLS_AT names.

Its folder and faults come from the environment, since as arguments they would make it another run.
"""

import asyncio
import os
import sys
from pathlib import Path

from inspect_ai import Epochs, Task
from inspect_ai.dataset import Sample
from inspect_ai.model import ModelOutput, ModelUsage
from inspect_ai.scorer import accuracy, match, stderr
from inspect_ai.solver import solver

import clippool.inspect

MODEL = "mockllm/model"
KINDS = {
    "mean": {},
    "max": {"epochs": Epochs(4, "max")},
    "even": {"metrics": [accuracy(), stderr(cluster="even")]},
    "uneven": {"metrics": [accuracy(), stderr(cluster="uneven")]},
}


def noted(name):
    path = Path(os.environ["AGENT_FOLDER"], name)
    return [tuple(map(int, line.split())) for line in path.read_text().splitlines()] if path.exists() else []


def note(name, state):
    with Path(os.environ["AGENT_FOLDER"], name).open("a") as file:
        print(state.sample_id, state.epoch, file=file)


def mock_output(messages, tools, tool_choice, config):
    """With no usage, Inspect would download a tokenizer to count it."""
    output = ModelOutput.from_content(MODEL, "no" if config.temperature else "yes")
    output.usage = ModelUsage(total_tokens=10, total_cost=0.01)
    return output


@solver
def agent():
    async def solve(state, generate):
        note("started", state)
        if len(noted("started")) > int(os.environ.get("STALLS_AT", 10**9)):
            try:
                await asyncio.Event().wait()
            finally:
                note("cleaned", state)
        if len(noted("started")) == int(os.environ.get("RAISES_AT", 0)):
            raise RuntimeError("the sandbox went away")
        state = await generate(state)
        if state.epoch > state.sample_id % 5:
            state.output = ModelOutput.from_content(MODEL, "no")
        return state

    return solve


def task(kind="mean"):
    samples = [
        Sample(f"q{at}", target="yes", id=at, metadata={"even": at % 4, "uneven": at % 3})
        for at in range(1, 9)
    ]
    return Task(samples, solver=agent(), scorer=match(), name=kind, **{"epochs": 4} | KINDS[kind])


def options():
    logs = os.path.join(os.environ["AGENT_FOLDER"], "logs")
    return {"display": "none", "log_dir": logs, "model_args": {"custom_outputs": mock_output}}


def run(tasks, job, **more):
    return clippool.inspect.run(tasks, job, **options() | {"model": MODEL, "max_samples": 3} | more)


def function(*kinds):
    return clippool.inspect.RolloutFunction([lambda kind=kind: task(kind) for kind in kinds], **options())


if __name__ == "__main__":
    run(task(sys.argv[1]), sys.argv[2])
