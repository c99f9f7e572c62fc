"""Keeps each task's queue full, and checks every result."""

import asyncio
import itertools
import time

import numpy as np

import clippool
from benchmarks.peak_rate.fleet import key_of, scores_of, uris_of

PER_SHARD, DEADLINE_S = 20, 3600


class Team:
    def __init__(self, client, rollouts, first_number):
        self.final, self.refused, self.wrong, self.redrawn = [], 0, [], 0
        self._client, self._shards, self._numbers = (
            client,
            rollouts // PER_SHARD,
            itertools.count(first_number),
        )
        self.submitted, self._unread = 0, []

    async def keep_one_open(self, task):
        while True:
            number = next(self._numbers)
            job = await self._submit(task, number)
            self.submitted += 1
            result = await job.result(timeout=DEADLINE_S)
            self.final.append((number, time.time()))
            self.redrawn += sum(result.redrawn.values())
            scores = scores_of(key_of(number, np.arange(self._shards * PER_SHARD)))
            is_whole = result.rollouts == len(scores) and abs(result.plain_mean - scores.mean()) < 1e-9
            if not is_whole or len(self.final) == 1:
                self._unread.append((number, job.id))

    async def _submit(self, task, number):
        spec = {"shards": self._shards, "rollouts_per_shard": PER_SHARD, "value_range": (0, 1)}
        while True:
            try:
                return await self._client.submit(f"peak-{number}", task=task, deadline_s=DEADLINE_S, **spec)
            except (clippool.Overloaded, clippool.Unavailable):
                self.refused += 1
                await asyncio.sleep(0.5)

    def audit(self):
        """Reads the rollouts of the first job, and of each whose mean was not that of all its rollouts."""
        with clippool.Client(timeout=60) as client:
            for number, job_id in self._unread:
                job = client.job(job_id)
                result, table = job.result(), job.rollouts().to_dict()
                rows = zip(table["shard"], table["rollout"], table["score"], table["uri"], strict=True)
                shards, indexes, scores, uris = zip(*(row for row in rows if row[2] is not None), strict=True)
                keys = key_of(number, np.array(shards) * PER_SHARD + indexes)
                is_once = len(np.unique(keys)) == len(keys) == result.rollouts
                if not (
                    is_once and (scores_of(keys) == scores).all() and uris_of(keys) == "".join(uris).encode()
                ):
                    self.wrong.append(job_id)
        return len(self._unread)
