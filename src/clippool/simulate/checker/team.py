"""The steps that the load's scenarios share."""

import asyncio
import collections
import itertools
import random
import time
import traceback
from collections.abc import Coroutine, Sequence
from typing import Any

import msgspec

from clippool.simulate.checker.history import NO_ANSWER, Call, Json
from clippool.simulate.checker.programs.reporters import deliver
from clippool.simulate.checker.recorder import Recorder
from clippool.simulate.checker.samples import batches

WORKERS = 12


class Team:
    def __init__(self, recorder: Recorder, prefix: str) -> None:
        self.rec, self.prefix = recorder, prefix
        self.sdk = recorder.sdk(role="report")
        self.tried: list[str] = []
        self.deleted: list[str] = []
        self.hot = collections.deque[str](maxlen=12)
        self.last_crowd: dict[str, Json] = {}
        self.tasks: set[asyncio.Task[None]] = set()
        self.ending = asyncio.Event()
        self._numbers = itertools.count()

    def new_id(self) -> str:
        self.tried.append(f"{self.prefix}-{next(self._numbers)}")
        return self.tried[-1]

    async def guarded(self, work: Coroutine[Any, Any, Any]) -> None:
        """A scenario that fails has met an answer that it did not expect, so that goes in the record."""
        try:
            await work
        except Exception:
            self.rec.note("crash", time.monotonic(), traceback=traceback.format_exc())

    def spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[None]:
        task = asyncio.create_task(self.guarded(work))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        task.add_done_callback(lambda _: work.close())  # it may be cancelled before it starts
        return task

    async def rest(self, seconds: float) -> bool:
        """False, at once, if the load is ending."""
        try:
            await asyncio.wait_for(self.ending.wait(), seconds)
        except TimeoutError:
            return not self.ending.is_set()
        return False

    def ask_everyone(self, job: str) -> None:
        """Read the job from every node, since a stale one would show right after a change."""
        self.hot.append(job)
        for node in self.rec.urls:
            self.spawn(self.rec.once(node, "get", job))

    async def submit(self, spec: Json) -> str:
        job = self.new_id()
        await self.rec.call("put", job, spec)
        self.ask_everyone(job)
        return job

    async def later(self, delay_s: float, op: str, job: str, sent: Any = None) -> Call:
        await asyncio.sleep(delay_s)
        call = await self.rec.call(op, job, sent)
        self.ask_everyone(job)
        return call

    async def send(
        self, reports: list[Json], delay_s: float = 0, *, crashes: bool = False, worker: str = ""
    ) -> None:
        """A worker that crashes tries once."""
        await asyncio.sleep(delay_s)
        body = {"worker": worker or f"w{random.randrange(WORKERS)}", "reports": reports}
        if reports and crashes:
            await self.rec.once(random.choice(self.rec.urls), "report", None, body)
        elif reports:
            await self.rec.call("report", None, body)

    async def send_all(self, job: str, shards: Sequence[int], over_s: float, crash_rate: float = 0) -> None:
        await asyncio.gather(
            *(
                self.send(batch, random.random() * over_s, crashes=random.random() < crash_rate)
                for batch in batches(job, shards)
            )
        )

    async def flush(self, reporter: Any, reports: list[Json]) -> None:
        """Records a flush as the HTTP call that it stands for."""
        sent = {"worker": reporter.worker, "reports": reports}
        call = Call("report", None, "sdk", time.monotonic(), 0, NO_ANSWER, "", sent)
        try:
            call.text, call.status = msgspec.json.encode(await deliver(reporter, reports)).decode(), 200
        finally:
            call.t1 = time.monotonic()
            self.rec.write(call)

    async def result(self, job: str, **options: Any) -> Any:
        self.hot.append(job)
        while True:
            call = await self.rec.call("get", job, query="?wait=3", **options)
            if call.status != 200 or call.json["status"] != "running":
                self.ask_everyone(job)
                return call.json.get("result")
