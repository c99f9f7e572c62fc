"""The fleet as simulated workers, so that one process can be all of it."""

import asyncio
import json
import secrets
import signal
import time
from functools import lru_cache

import numpy as np

from benchmarks.main_job import task
from benchmarks.main_job.options import TASK
from clippool.client.transport.address import Access
from clippool.simulate.lab.load import first_of
from clippool.simulate.worker import SimulatedWorker
from clippool.wire.work import WorkerInfo

_params_in = lru_cache(maxsize=None)(json.loads)


class CountedRollouts:
    """One worker's. They do what `task.run` does."""

    def __init__(self, slowdown):
        self.counts = np.zeros(task.ROWS * 2, np.int32)
        self._counts, self._slowdown, self._passed = memoryview(self.counts), slowdown, {}
        self._to_unix_s = time.time() - time.monotonic()

    def begin(self, brief, grant, at):
        params = _params_in(brief.params)
        passed, seconds = task.draw(params["job"], grant.rollout // brief.per_shard, params["mean_s"])
        task.count(self._counts, task.STARTS, params, at + self._to_unix_s)
        self._passed[grant.id] = passed
        return float(passed), at + seconds * self._slowdown

    def end(self, brief, grant, at):
        passed, ended_s = self._passed[grant.id], at + self._to_unix_s - _params_in(brief.params)["t0"]
        self.stop(brief, grant, at)
        return task.uri_of(brief.id, *divmod(grant.rollout, brief.per_shard), passed, ended_s)

    def stop(self, brief, grant, at):
        del self._passed[grant.id]
        task.count(self._counts, task.ENDS, _params_in(brief.params), at + self._to_unix_s)


async def run(members, slots):
    """Until SIGTERM. `members` has each worker's name, zone and slowdown. Returns their counts, by name."""
    access, is_told = Access.of(None, None, None), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_told.set)
    rollouts = {name: CountedRollouts(slowdown) for name, _, slowdown in members}
    infos = (WorkerInfo(name, TASK, zone, slots, run_id=secrets.token_hex(8)) for name, zone, _ in members)
    await first_of(is_told.wait(), *(SimulatedWorker(access, one, rollouts[one.name]).run() for one in infos))
    return {name: one.counts.reshape(task.ROWS, 2) for name, one in rollouts.items()}
