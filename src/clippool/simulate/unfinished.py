"""What became of each job whose team got no final result. Each counts as infinite latency.

Workers on other machines cannot know of a refusal, so they keep to the schedule and meet `unknown_job`. An
overloaded service can then accept a job that will never get enough reports, and break no promise.
"""

import asyncio
import math
from collections import Counter
from multiprocessing.connection import Connection
from typing import Literal

import numpy as np

from clippool.client import AsyncClient
from clippool.model.errors import ClippoolError, NotFound
from clippool.model.job import Job
from clippool.simulate.gates import saved_but_missing
from clippool.simulate.generator import Handed
from clippool.simulate.schedule import due_s, sends_of
from clippool.simulate.team import Outcome
from clippool.simulate.workload import RESULT_TIMEOUT_S, Workload

MAX_READS_AT_ONCE = 64

Fate = Literal[
    "refused",
    "not answered",
    "accepted too late",
    "final too late",
    "closed short",
    "stuck",
    "unreadable",
    "lost",
]


async def find_fates(_: Connection, load: Workload, outcomes: list[Outcome], handed: Handed) -> Counter[Fate]:
    room = asyncio.Semaphore(MAX_READS_AT_ONCE)

    async def find(outcome: Outcome) -> Fate:
        if outcome.accepted_s == math.inf:
            return "not answered" if outcome.status == "unavailable" else "refused"
        try:
            async with room:
                job = await client.job(load.job_id(outcome.job)).status()
        except ClippoolError as error:
            return "lost" if isinstance(error, NotFound) else "unreadable"
        return fate_of(load, outcome, job, handed)

    async with AsyncClient() as client:
        return Counter(await asyncio.gather(*map(find, outcomes)))


def fate_of(load: Workload, outcome: Outcome, job: Job, handed: Handed) -> Fate:
    """Of an accepted job, as it reads after the run."""
    figures, sends = job.result or job.progress, sends_of(load, np.array([outcome.job]))
    counted = np.zeros(job.spec.shards, bool)
    counted[list(figures.counted if figures else ())] = True
    due = due_s(load, sends)
    if outcome.status == NotFound.code or saved_but_missing(job, counted, sends, due, handed):
        return "lost"
    if job.result:
        return "final too late" if job.status == "final" else "closed short"
    counted[sends["shard"][(due > outcome.accepted_s) & (due <= outcome.map_end_s + RESULT_TIMEOUT_S)]] = True
    return "stuck" if counted.sum() >= job.spec.min_shards else "accepted too late"
