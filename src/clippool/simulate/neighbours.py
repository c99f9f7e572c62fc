"""The worst neighbours that a small job can have: million-shard jobs, their readers, and stalled clients."""

import asyncio
import contextlib
import itertools
import logging
from collections import Counter
from collections.abc import Callable, Coroutine
from multiprocessing.connection import Connection
from typing import Any

import aiohttp
import numpy as np

from clippool.client import AsyncClient
from clippool.client.address import Access, Address
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError
from clippool.model.limits import MAX_BODY_BYTES, MAX_SHARDS
from clippool.model.rows import REPORT
from clippool.model.spec import key_of
from clippool.simulate.generator import POLL_S
from clippool.simulate.processes import receive, wait_for_start
from clippool.simulate.senders import MAX_BATCH_BYTES, FirstStreamSender, Receipts
from clippool.simulate.workload import Workload
from clippool.wire.frames import LENGTH
from clippool.wire.stream import upgrade_request

HALF_REPORTED_JOBS, EMPTY_JOBS = 2, 2
READERS, CLIENTS_THAT_NEVER_READ, STALLED_STREAMS = 6, 25, 200
WORKERS = 50
PAUSE_S = 1
PATIENCE_S = 300


async def run_neighbours(parent: Connection, load: Workload) -> Counter[str]:
    """Keeps at it until the parent says anything. Returns what they got done."""
    logging.getLogger("clippool.reporter").disabled = True
    access = Access.of(None, None, None)
    async with AsyncClient(timeout=PATIENCE_S) as client, aiohttp.ClientSession() as http:
        crowd = _Neighbours(load, client, http, access)
        await crowd.prepare()
        await wait_for_start(parent)
        addresses = itertools.cycle(access.addresses())
        habits = [crowd.run_job] + [crowd.read] * READERS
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
        self._senders = [FirstStreamSender(f"huge-{number}", Receipts()) for number in range(WORKERS)]
        self._closed = ""
        self.open: list[str] = []
        self.done = Counter[str]()

    async def prepare(self) -> None:
        await asyncio.gather(*(sender.connect() for sender in self._senders))
        await self.run_job(None)
        for _ in range(HALF_REPORTED_JOBS):
            await self._report(await self._submit(), self._draw.permutation(MAX_SHARDS)[: MAX_SHARDS // 2])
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

    async def _submit(self) -> str:
        job, spec = next(self._ids), {"shards": MAX_SHARDS, "deadline_s": 3600, "close": "manual"}
        await self._client.call("PUT", f"/v1/jobs/{job}", to_json(spec), timeout=10 * PAUSE_S)
        self.open.append(job)
        self.done["million-shard jobs accepted"] += 1
        return job

    async def _report(self, job: str, shards: np.ndarray) -> None:
        rows = np.zeros(len(shards), REPORT)
        rows["job"], rows["shard"], rows["precision"], rows["n"] = key_of(job), shards, 100, 20
        rows["estimate"] = self._draw.normal(0.5, 0.1, len(shards))
        packed = rows.tobytes()
        for at, sender in zip(range(0, len(packed), MAX_BATCH_BYTES), itertools.cycle(self._senders)):
            sender.send(packed[at : at + MAX_BATCH_BYTES], 0)
            while sender.unanswered:
                await asyncio.sleep(POLL_S / 10)

    async def run_job(self, _: Address | None) -> None:
        await self._report(job := await self._submit(), self._draw.permutation(MAX_SHARDS))
        await self._client.job(job).result(PATIENCE_S)
        self.open.remove(job)
        self._closed = job
        self.done["million-shard jobs final"] += 1

    async def read(self, address: Address) -> None:
        headers = {"Authorization": f"Bearer {self._token}"}
        for what, target in (
            ("reports", f"/{self._closed}/reports"),
            ("progress", f"/{self.open[0]}"),
            ("listings", ""),
        ):
            url = f"{address.url.rstrip('/')}/v1/jobs{target}"
            async with self._http.get(url, headers=headers, ssl=address.tls or True) as answer:
                async for _ in answer.content.iter_any():
                    pass
            self.done[f"{what} read" if answer.ok else f"{what} got {answer.status}"] += 1
            await asyncio.sleep(0 if answer.ok else PAUSE_S)

    async def never_read(self, address: Address) -> None:
        head = f"Host: {address.host}\r\nAuthorization: Bearer {self._token}\r\n\r\n"
        await self._hold(address, f"GET /v1/jobs/{self._closed}/reports HTTP/1.1\r\n{head}".encode())

    async def stall(self, address: Address) -> None:
        almost_whole = LENGTH.pack(MAX_BODY_BYTES) + bytes(MAX_BODY_BYTES - 1)
        await self._hold(address, upgrade_request(address.host, self._token) + almost_whole)

    async def _hold(self, address: Address, opening: bytes) -> None:
        """Says its piece, and then neither reads nor writes until the node hangs up."""
        _, writer = await asyncio.open_connection(address.host, address.port, ssl=address.tls)
        with contextlib.closing(writer):
            self.done["stalled connections"] += 1
            for at in range(0, len(opening), 2**18):
                writer.write(opening[at : at + 2**18])
                await writer.drain()
            await writer.wait_closed()
        await asyncio.sleep(PAUSE_S)
