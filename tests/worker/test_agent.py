"""What a worker does with slots that are slow to stop or fail to load, in virtual time."""

import asyncio
from types import SimpleNamespace

import msgspec

from clippool.model.errors import Invalid
from clippool.wire.work import Assignment, Record, Tell, encode
from clippool.worker import agent
from clippool.worker.slots import Outcome
from tests.seeded.loop import Loop, Scheduler


def run_worker(slot, shards, steer):
    """Returns the last news of each attempt, with the time that it was sent."""
    scheduler, told = Scheduler(), []
    given = [Assignment("j", shard, 0, "t", 0, 1, msgspec.Raw(b"{}"), 1) for shard in range(shards)]

    async def call(_method, target, body, timeout):
        await asyncio.sleep(0.001)
        if target.endswith("take"):
            return SimpleNamespace(status=200, body=encode(given.pop() if given else await asyncio.sleep(2)))
        news = msgspec.json.decode(body, type=Tell).news
        told.extend((one.state, scheduler.now) for one in news if one.state != "running")
        return SimpleNamespace(status=200, body=b"[]")

    async def work():
        peers = SimpleNamespace(mailbox=None, close=lambda: None, flush=lambda: None, recall=lambda *_: None)
        worker = agent.Worker(SimpleNamespace(call=call), "w", ["t"], "z", [slot], peers)
        await asyncio.gather(worker.run(), steer(worker))

    scheduler.run(Loop(scheduler, "worker").spawn(work()), max_steps=100_000)
    return told


class Slot:
    steps = 0

    def __init__(self, shard_s, failing_loads=()):
        self._shard_s, self._failing_loads, self._loads, self._is_busy = shard_s, failing_loads, 0, False

    async def prepare(self):
        await asyncio.sleep(2 * self._is_busy)
        self._loads, self._is_busy = self._loads + 1, False
        if self._loads in self._failing_loads:
            raise Invalid("cannot load t")
        return {}

    async def close(self):
        pass

    async def run(self, task, assignment):
        self._is_busy = True
        await asyncio.sleep(self._shard_s)
        self._is_busy = False
        return Outcome(Record(1, None, 1))


def test_a_task_that_fails_to_load_again_is_tried_until_it_loads():
    async def steer(worker):
        await asyncio.sleep(30)
        worker.drain()

    assert [state for state, _ in run_worker(Slot(1, {2, 3}), 3, steer)] == ["finished"] * 3


def test_a_shard_is_handed_back_only_once_it_has_stopped():
    async def steer(worker):
        await asyncio.sleep(5)
        worker.abandon()

    [(state, at)] = run_worker(Slot(100), 1, steer)
    assert state == "released" and at >= 7
