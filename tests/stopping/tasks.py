"""An Inspect task that notes each rollout that it pays for, and a command that runs it."""

import asyncio
import sys
from pathlib import Path

from inspect_ai import Task
from inspect_ai.dataset import Sample
from inspect_ai.model import ModelOutput
from inspect_ai.scorer import match
from inspect_ai.solver import solver

import clippool.inspect


def paying(bill, stalls_at):
    """The stall stands for a fault, so it is no argument of the solver: that would make it another run."""
    paid = []

    async def solve(state, generate):
        while len(paid) >= stalls_at:
            await asyncio.sleep(1)
        paid.append(state.sample_id)
        with open(bill, "a") as file:
            print(state.sample_id, file=file)
        state.output = ModelOutput.from_content("mockllm/model", "yes" if state.sample_id % 4 else "no")
        return state

    return solver(name="paying")(lambda: solve)()


def task(bill, samples, epochs, stalls_at=10**9):
    dataset = [Sample("?", target="yes", id=at) for at in range(1, samples + 1)]
    return Task(dataset, solver=paying(str(bill), stalls_at), scorer=match(), name="paying", epochs=epochs)


def run(folder, job, samples, epochs, stalls_at=10**9, **more):
    options = {"model": "mockllm/model", "display": "none", "log_dir": str(folder / "logs")}
    return clippool.inspect.run(task(folder / "bill", samples, epochs, stalls_at), job, **options | more)


if __name__ == "__main__":
    run(Path(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:]))
