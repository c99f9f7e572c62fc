"""The load's own processes, which `Rig` starts: python -m benchmarks.hard.parts NAME JSON"""

import asyncio
import gc
import itertools
import json
import logging
import os
import secrets
import sys
import time
from functools import cache

import uvloop

import clippool
from benchmarks.hard import task
from benchmarks.hard.task import SMALL_EACH, SMALL_S, SMALL_SHARDS, note_small
from clippool.client.transport.address import Access
from clippool.simulate.processes import YOUNG_OBJECTS_PER_COLLECTION, allow_many_connections
from clippool.simulate.worker import SimulatedWorker
from clippool.wire.work import WorkerInfo

_params_in = cache(json.loads)


class Timers:
    """A stand-in's rollouts. They do what those of `task` do."""

    def begin(self, brief, grant, at):
        task.counts()[task.BEGUN] += 1
        score = task.score_of(*divmod(grant.rollout, brief.per_shard))
        return float(score), at + task.length_of(_params_in(brief.params))

    def end(self, brief, grant, at):
        task.count_end(at)
        return task.uri_of(_params_in(brief.params), brief.id, *divmod(grant.rollout, brief.per_shard))

    def stop(self, brief, grant, at):
        pass


async def fleet(name, numbers, slots, tasks, start_at):
    """Workers with the real state machine and a connection each. They take the tasks in turn."""
    access, workers = Access.of(None, None, None), []
    await asyncio.sleep(start_at - time.monotonic())
    for number in range(*numbers):
        own = task.task_named(tasks[number % len(tasks)])
        info = WorkerInfo(f"{name}{number}", own, f"z{number % 3}", slots, run_id=secrets.token_hex(8))
        workers.append(SimulatedWorker(access, info, Timers()).run())
    await asyncio.gather(*workers)


async def small_jobs(tasks, every_s):
    """Submits them by the clock, and writes down when each began and ended."""

    async def one(job_id, name):
        note_small(job_id, task=name, began=time.monotonic())
        try:
            job = await client.submit(job_id, **job_options(SMALL_SHARDS, SMALL_EACH, name, s=SMALL_S))
            note_small(job_id, accepted=time.monotonic())
            task.check(await job.result(), SMALL_SHARDS, SMALL_EACH)
            note_small(job_id, ended=time.monotonic())
        except (clippool.ClippoolError, SystemExit) as error:
            note_small(job_id, error=repr(error))

    async with clippool.AsyncClient(timeout=600) as client, asyncio.TaskGroup() as group:
        for number, name in enumerate(itertools.cycle(tasks)):
            group.create_task(one(f"small-{os.getpid()}-{number}", name))
            await asyncio.sleep(every_s)


def job_options(shards, each, name="run", **params):
    """For `submit`."""
    return {
        "task": task.task_named(name),
        "shards": shards,
        "rollouts_per_shard": each,
        "value_range": (0, 1),
        "deadline_s": 86_400,
        "min_coverage": 1.0,
        "params": params,
    }


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    allow_many_connections()
    gc.freeze()
    gc.set_threshold(YOUNG_OBJECTS_PER_COLLECTION)
    uvloop.run({"fleet": fleet, "small_jobs": small_jobs}[sys.argv[1]](**json.loads(sys.argv[2])))
