"""A task whose API runs out of credit, and a real worker for it."""

import asyncio
import os
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import clippool

TASK = "tests.fleet.failing:run"


@clippool.rollout
async def run(rollout):
    """Of each four rollouts two pass, unless `params` say that all fail."""
    params, index = rollout.params, rollout.index
    rollout.set_uri(f"{params.get('link', 's3://runs/')}{rollout.shard}/{index}")
    if index % 4 < 2 and not params.get("all"):
        return 1
    print(f"step {index} {params.get('printed', '')[::-1]}")
    if index == params.get("hangs"):
        await asyncio.sleep(600)
    if index == params.get("other"):
        raise KeyError("no such tool")
    raise RuntimeError(f"no credit for req_{rollout.shard}x{index} {params.get('said', '')[::-1]}".strip())


def submit(client, job_id, params=None, **spec):
    """The task reverses `said` and `printed`, so that only a trace holds them."""
    params = {
        key: value[::-1] if key in ("said", "printed") else value for key, value in (params or {}).items()
    }
    plan = {"shards": 6, "rollouts_per_shard": 4, "value_range": (0, 1), "deadline_s": 600}
    return client.submit(job_id, task=TASK, params=params, **plan | spec)


@contextmanager
def working(env):
    command = sys.executable, "-m", "clippool", "worker", "--task", TASK, "--concurrency", "64", "--name", "w"
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(command, env=os.environ | env, cwd=Path(__file__).parents[2], **quiet) as worker:
        try:
            yield
        finally:
            worker.kill()
