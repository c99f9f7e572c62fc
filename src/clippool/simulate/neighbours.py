"""The worst neighbours of a small job: huge jobs, their readers, peeks and restores, and stalled clients."""

import asyncio
import contextlib
import itertools
import logging
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import Any

import aiohttp
import numpy as np
from msgspec.structs import replace

from clippool.client import AsyncClient
from clippool.client.transport.address import Access, Address
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Unavailable
from clippool.model.limits import MAX_BODY_BYTES, MAX_METRICS, MAX_SHARDS
from clippool.model.rows import report_dtype
from clippool.model.spec import key_of
from clippool.node.backup import backup_file
from clippool.node.parent_death import CLIPPOOL
from clippool.simulate.processes import receive, wait_for_start
from clippool.simulate.workload import Workload
from clippool.storage.encoding import pack_closed
from clippool.wire.frames import LENGTH
from clippool.wire.stream import upgrade_request

EMPTY_JOBS = 2
METRICS = [f"m{number:02}" for number in range(MAX_METRICS)]  # of one half-reported job
READERS, PEEKERS, CLIENTS_THAT_NEVER_READ, STALLED_STREAMS = 6, 2, 25, 200
WORKERS, BATCH_BYTES = 50, 2**19
PAUSE_S = 1
TIMEOUT_S = 300


async def run_neighbours(parent: Connection, load: Workload, folder: Path | None) -> Counter[str]:
    """Keeps at it until the parent says anything. Returns what they got done. Restores need `folder`."""
    logging.getLogger("clippool.reporter").disabled = True
    access = Access.of(None, None, None)
    async with AsyncClient(timeout=TIMEOUT_S) as client, aiohttp.ClientSession() as http:
        crowd = _Neighbours(load, client, http, access)
        await crowd.prepare(folder)
        await wait_for_start(parent)
        addresses = itertools.cycle(access.addresses())
        habits = [
            crowd.run_job,
            *[crowd.read] * READERS,
            *[crowd.peek] * PEEKERS,
            *[crowd.restore] * bool(folder),
        ]
        habits += [crowd.never_read] * CLIENTS_THAT_NEVER_READ + [crowd.stall] * STALLED_STREAMS
        tasks = [asyncio.create_task(crowd.keep_on(habit, next(addresses))) for habit in habits]
        await receive(parent)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        for job in crowd.open:
            await client.job(job).cancel()
        return crowd.done


class _Neighbours:
    def __init__(
        self, load: Workload, client: AsyncClient, http: aiohttp.ClientSession, access: Access
    ) -> None:
        self._client, self._http, self._token, self._draw = (
            client,
            http,
            access.token,
            np.random.default_rng(load.seed),
        )
        self._ids = (f"huge-{load.seed}-{number}" for number in itertools.count())
        self._reporters = [client.reporter(f"huge-{number}", spool=False) for number in range(WORKERS)]
        self._peeked = itertools.cycle(range(2))
        self._closed = ""
        self.open: list[str] = []
        self.done = Counter[str]()

    async def prepare(self, folder: Path | None) -> None:
        await self.run_job(None)
        if folder:
            self._folder, self._file = folder, folder / f"{self._closed}.db"
            await self._operate("backup")
            [self._saved] = [
                job for job in backup_file.read(self._file) if job and job.closed.summary.id == self._closed
            ]
        for metrics in [], METRICS:
            await self._report(await self._submit(metrics), MAX_SHARDS // 2, metrics)
        for _ in range(EMPTY_JOBS):
            with contextlib.suppress(ClippoolError):
                await self._submit()

    async def keep_on(self, habit: Callable[[Address], Coroutine[Any, Any, None]], address: Address) -> None:
        while True:
            try:
                await habit(address)
            except (ClippoolError, aiohttp.ClientError, OSError) as error:
                self.done[f"{habit.__name__}: {type(error).__name__}"] += 1
                await asyncio.sleep(PAUSE_S)

    async def _submit(self, metrics: Sequence[str] = ()) -> str:
        job, spec = next(self._ids), {"shards": MAX_SHARDS, "deadline_s": 3600, "close": "manual"}
        spec |= {"metrics": {name: {} for name in metrics}} if metrics else {}
        await self._client.call("PUT", f"/v1/jobs/{job}", to_json(spec), timeout=10 * PAUSE_S)
        self.open.append(job)
        self.done["million-shard jobs accepted"] += 1
        return job

    async def _report(self, job: str, count: int, metrics: Sequence[str] = ()) -> None:
        shards, dtype = self._draw.permutation(MAX_SHARDS)[:count], report_dtype(len(metrics) or 1)
        step = BATCH_BYTES // dtype.itemsize
        for at, reporter in zip(range(0, count, step), itertools.cycle(self._reporters)):
            rows = np.zeros(len(some := shards[at : at + step]), dtype)
            rows["job"], rows["shard"], rows["values"] = key_of(job), some, (0, 100, 20)
            rows["values"][..., 0] = self._draw.normal(0.5, 0.1, rows["values"].shape[:2])
            reporter.report_records(rows, metrics)
            await reporter.flush()

    async def run_job(self, _: Address | None) -> None:
        await self._report(job := await self._submit(), MAX_SHARDS)
        await self._client.job(job).result(TIMEOUT_S)
        self.open.remove(job)
        self._closed = job
        self.done["million-shard jobs final"] += 1

    async def read(self, address: Address) -> None:
        await self._get(address, "reports", f"/{self._closed}/reports")
        await self._get(address, "progress", f"/{self.open[0]}")
        await self._get(address, "listings", "")

    async def peek(self, address: Address) -> None:
        await self._get(address, "peeks", f"/{self.open[next(self._peeked)]}/peek")

    async def _get(self, address: Address, what: str, target: str) -> None:
        url, headers = (
            f"{address.url.rstrip('/')}/v1/jobs{target}",
            {"Authorization": f"Bearer {self._token}"},
        )
        async with self._http.get(url, headers=headers, ssl=address.tls or True) as answer:
            async for _ in answer.content.iter_any():
                pass
        self.done[f"{what} read" if answer.ok else f"{what} got {answer.status}"] += 1
        await asyncio.sleep(0 if answer.ok else PAUSE_S)

    async def restore(self, _: Address) -> None:
        """The first million-shard job, under a new id each time."""
        closed, (old, new) = (
            self._saved.closed,
            map(to_json, (self._saved.closed.summary.id, next(self._ids))),
        )
        closed = replace(
            closed, body=closed.body.replace(old, new), summary_json=closed.summary_json.replace(old, new)
        )
        self._file.unlink()
        with backup_file.writing(self._file) as writer:
            writer.add([self._saved.packed._replace(closed=pack_closed(closed))])
        await self._operate("restore")
        self.done["million-shard jobs restored"] += 1

    async def _operate(self, verb: str) -> None:
        command = *CLIPPOOL, "cluster", verb, str(self._folder), str(self._file)
        child = await asyncio.create_subprocess_exec(*command, stdout=DEVNULL, stderr=PIPE)
        try:
            complaint = (await child.communicate())[1]
        except asyncio.CancelledError:
            child.kill()
            raise
        if child.returncode:
            raise Unavailable(f"{verb} failed: {complaint.decode()}")

    async def never_read(self, address: Address) -> None:
        head = f"Host: {address.host}\r\nAuthorization: Bearer {self._token}\r\n\r\n"
        await self._hold(address, f"GET /v1/jobs/{self._closed}/reports HTTP/1.1\r\n{head}".encode())

    async def stall(self, address: Address) -> None:
        almost_whole = LENGTH.pack(MAX_BODY_BYTES) + bytes(MAX_BODY_BYTES - 1)
        await self._hold(address, upgrade_request(address.host, self._token) + almost_whole)

    async def _hold(self, address: Address, opening: bytes) -> None:
        """A stalled client: it sends its bytes, then neither reads nor writes until the node hangs up."""
        _, writer = await asyncio.open_connection(address.host, address.port, ssl=address.tls)
        with contextlib.closing(writer):
            self.done["stalled connections"] += 1
            for at in range(0, len(opening), 2**18):
                writer.write(opening[at : at + 2**18])
                await writer.drain()
            await writer.wait_closed()
        await asyncio.sleep(PAUSE_S)
