"""The memory and CPU that 256 Inspect rollouts at once take: plain, live, and on a worker.

    python benchmarks/inspect_cost.py [RUNS] [SAMPLES] [TURNS]

Each of 64 samples has 4 epochs, and a rollout makes 10 calls to a mock model that takes half a second.
Memory is the peak PSS, and CPU the total, of the program and its children from their start until the logs are
written. The cluster is not counted.
"""

import asyncio
import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import inspect_ai
import psutil
from inspect_ai.dataset import Sample
from inspect_ai.model import ChatMessageUser, ModelOutput, ModelUsage
from inspect_ai.scorer import match
from inspect_ai.solver import solver

import clippool.inspect

AT_ONCE, MODEL = 256, "mockllm/model"
SAMPLES, TURNS = (int(os.environ.get(name, usual)) for name, usual in (("SAMPLES", 64), ("TURNS", 10)))


def output(*_):
    found = ModelOutput.from_content(MODEL, "Let me think. " * 50 + "yes")
    found.usage = ModelUsage()
    return found


@solver
def agent():
    async def solve(state, generate):
        for turn in range(TURNS):
            state.messages.append(ChatMessageUser(content=f"Step {turn}. " * 100))
            await asyncio.sleep(0.5)
            state = await generate(state)
        return state

    return solve


def task(samples=SAMPLES):
    dataset = [Sample(f"Question {at}", target="yes" if at % 3 else "no") for at in range(samples)]
    return inspect_ai.Task(dataset, solver=agent(), scorer=match(), epochs=4)


OPTIONS = {"display": "none", "max_connections": AT_ONCE, "model_args": {"custom_outputs": output}}
run = clippool.inspect.RolloutFunction(task, **OPTIONS)
WAYS = {
    "plain": ["-c", "from inspect_cost import *; inspect_ai.eval(task(), MODEL, **OPTIONS); linger()"],
    "live": ["-c", "from inspect_cost import *; run_live(); linger()"],
    "worker": ["-m", "clippool", "worker", "--task", "inspect_cost:run", "--concurrency", str(AT_ONCE)],
}


def run_live():
    clippool.inspect.run(task(), os.environ["JOB"], model=MODEL, **OPTIONS)


def linger():
    Path(os.environ["INSPECT_LOG_DIR"], "done").touch()
    time.sleep(60)


def measure(way, env, is_done):
    started, peak, cpu = time.monotonic(), 0, {}
    with subprocess.Popen([sys.executable, *WAYS[way]], cwd=Path(__file__).parent, env=env) as process:
        while process.poll() is None:
            was_done, memory = is_done(), 0
            for one in (top := psutil.Process(process.pid)), *top.children(recursive=True):
                with suppress(psutil.Error):
                    memory += one.memory_full_info().pss
                    cpu[one.pid] = sum(one.cpu_times()[:2])
            peak = max(peak, memory)
            if was_done:
                process.terminate()
                took = time.monotonic() - started
                return f"{peak / 1e6:.0f} MB, {sum(cpu.values()):.1f} s of CPU, {took:.1f} s"
            time.sleep(0.2)
    raise RuntimeError(f"the {way} run ended early")


def main(runs=3, samples=SAMPLES, turns=TURNS):
    from clippool.node.local import LocalCluster  # the measured programs must not load the server

    with tempfile.TemporaryDirectory() as folder, LocalCluster(f"{folder}/cluster", reducers=1) as cluster:
        os.environ |= cluster.env() | {"XDG_DATA_HOME": folder, "SAMPLES": str(samples), "TURNS": str(turns)}
        client, spec = clippool.Client(), clippool.inspect.RolloutFunction(lambda: task(samples)).spec(MODEL)
        for id, way in ((f"{way}-{number}", way) for number in range(runs) for way in WAYS):
            is_done = Path(folder, id, "done").exists
            if way == "worker":
                job = client.submit(id, task="inspect_cost:run", **spec)

                def is_done(job=job):
                    return job.status().status != "running"

            cost = measure(way, os.environ | {"JOB": id, "INSPECT_LOG_DIR": f"{folder}/{id}"}, is_done)
            assert way == "plain" or client.job(id).result(60).rollouts == 4 * samples
            print(f"{way}: {cost}, {len(list(Path(folder, id).glob('*.eval')))} logs", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
