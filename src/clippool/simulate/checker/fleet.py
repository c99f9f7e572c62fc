"""The load's worker processes, which it kills as it goes. They may run on an older release."""

import asyncio
import collections
import contextlib
import os
import random
import signal
import sys
import time
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from clippool.model.errors import ClippoolError
from clippool.node.parent_death import CLIPPOOL, ending_with_parent
from clippool.simulate.checker.history import NO_ANSWER, Call, Json
from clippool.simulate.checker.programs import reporters, shard_task
from clippool.simulate.checker.recorder import Recorder

PROCESSES = 3
REPORTERS_LIFE_S = (4, 14)
TASK_WORKERS = 4
TASK_WORKER_LIVES_S = [(6, 20), (6, 20), (20, 80), (20, 80)]
RESENT_S = 3  # a restarted worker remembers nothing, so it sends this much of its work again


class Fleet:
    """`release` is a PYTHONPATH, or None for this one."""

    def __init__(self, recorder: Recorder, folder: Path, release: str | None) -> None:
        self._rec, self._log = recorder, folder / "workers.log"
        path = [release, str(Path(shard_task.__file__).parent), os.environ.get("PYTHONPATH")]
        self._env = os.environ | {
            "CLIPPOOL_TOKEN": recorder.token("report"),
            "PYTHONPATH": os.pathsep.join(filter(None, path)),
        }
        self._waiting = [collections.defaultdict[str, list[Json]](list) for _ in range(PROCESSES)]
        self._recent = [collections.deque[tuple[float, str, list[Json]]]() for _ in range(PROCESSES)]
        self._wake = [asyncio.Event() for _ in range(PROCESSES)]

    def send(self, worker: int, reports: list[Json]) -> None:
        index, now = worker % PROCESSES, time.monotonic()
        self._waiting[index][f"w{worker}"] += reports
        self._recent[index].append((now, f"w{worker}", reports))
        while self._recent[index][0][0] < now - RESENT_S:
            self._recent[index].popleft()
        self._wake[index].set()

    @contextlib.asynccontextmanager
    async def _process(self, *command: str, form: str = "shard") -> AsyncIterator[asyncio.subprocess.Process]:
        with open(self._log, "ab") as log:
            process = await asyncio.create_subprocess_exec(
                *ending_with_parent(list(command), signal.SIGKILL),
                env=self._env | {shard_task.FORM_VARIABLE: form},
                cwd=self._log.parent,
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE if reporters.__file__ in command else log,
                stderr=log,
                start_new_session=True,
                limit=reporters.MAX_LINE_BYTES,
            )
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            await process.wait()

    async def run_task_worker(self, index: int) -> None:
        form = "rollout" if index % 2 else "shard"
        at_once = "--concurrency" if form == "rollout" else "--slots"
        options = ["--task", shard_task.NAME, at_once, "3", "--zone", f"z{index}"]
        while True:
            async with self._process(*CLIPPOOL, "worker", *options, "--name", f"runner-{index}", form=form):
                await asyncio.sleep(random.uniform(*TASK_WORKER_LIVES_S[index]))

    async def run_reporters(self, index: int) -> None:
        while True:
            in_flight: dict[str, Call] = {}
            try:
                async with self._process(sys.executable, "-P", reporters.__file__) as process:
                    feeding = asyncio.create_task(self._feed(index, process, in_flight))
                    try:
                        with contextlib.suppress(TimeoutError):
                            async with asyncio.timeout(random.uniform(*REPORTERS_LIFE_S)):
                                await self._read_receipts(index, process, in_flight)
                    finally:
                        feeding.cancel()
            finally:
                for call in in_flight.values():
                    call.t1 = time.monotonic()
                    self._rec.write(call)
            self._waiting[index].clear()
            for _, worker, reports in self._recent[index]:
                self._waiting[index][worker] += reports

    async def _feed(
        self, index: int, process: asyncio.subprocess.Process, in_flight: dict[str, Call]
    ) -> None:
        while process.stdin:
            for worker in self._waiting[index].keys() - in_flight.keys():
                sent = {"worker": worker, "reports": self._waiting[index].pop(worker)}
                in_flight[worker] = Call("report", None, "sdk", time.monotonic(), 0, NO_ANSWER, "", sent)
                process.stdin.write(msgspec.json.encode(sent) + b"\n")
            self._wake[index].clear()
            await self._wake[index].wait()

    async def _read_receipts(
        self, index: int, process: asyncio.subprocess.Process, in_flight: dict[str, Call]
    ) -> None:
        while process.stdout and (line := await process.stdout.readline()):
            worker, receipt = msgspec.json.decode(line)
            call = in_flight.pop(worker)
            call.t1, call.status, call.text = time.monotonic(), 200, msgspec.json.encode(receipt).decode()
            self._rec.write(call)
            self._wake[index].set()
        raise ClippoolError(f"a process of reporters failed: see {self._log}")
