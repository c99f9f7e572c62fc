"""A simulated worker's connection: the SDK's, or plain JSON as other languages send it."""

import asyncio
import contextlib
import re
import time
from collections import deque
from collections.abc import Mapping
from typing import cast

import msgspec

from clippool.client import AsyncClient, AsyncReporter, Undelivered
from clippool.client.transport.address import Access, Address
from clippool.model.errors import Unavailable
from clippool.model.report import PACKED, Receipt, Refusal, packed

MAX_BATCH_BYTES = 10_000 * PACKED.size
TIMEOUT_S = 2.0
RESEND_S = 0.05
NAMING_BYTES = 16  # the job, shard and attempt, with which both layouts begin

_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)
_decode_receipt = msgspec.json.Decoder(Receipt).decode


class Receipts:
    """What the senders of one process were told, and how long after each batch was due."""

    def __init__(self) -> None:
        self.waits_s: list[float] = []
        self.refused: dict[str, bytearray] = {}  # by code, as `PACKED` without their values

    def note_refused(self, code: str, row: bytes) -> None:
        self.refused.setdefault(code, bytearray()).extend(row[:NAMING_BYTES].ljust(PACKED.size, b"\0"))


class Sender:
    row_bytes = PACKED.size

    def __init__(self, worker: str, receipts: Receipts) -> None:
        self._worker, self._receipts = worker, receipts
        self.unanswered = deque[tuple[bytes, float]]()  # batches, each with the time at which it was due

    async def connect(self) -> None:
        raise NotImplementedError

    def send(self, rows: bytes, due_at: float) -> None:
        raise NotImplementedError

    async def restart(self) -> None:
        """Drops the connection, and sends what had no answer again on a new one."""
        raise NotImplementedError

    def split(self, rows: bytes) -> list[bytes]:
        return [rows[at : at + self.row_bytes] for at in range(0, len(rows), self.row_bytes)]

    def _settle(self, rows: bytes, refused: list[Refusal]) -> None:
        for one in refused:
            self._receipts.note_refused(one.code, rows[one.index * self.row_bytes :][:NAMING_BYTES])
        now, at, unanswered = time.monotonic(), 0, self.unanswered
        while unanswered and rows.startswith(unanswered[0][0], at):
            batch, due_at = unanswered.popleft()
            self._receipts.waits_s.append(now - due_at)
            at += len(batch)
        if at < len(rows):
            self._settle_out_of_order(rows[at:], now)

    def _settle_out_of_order(self, rows: bytes, now: float) -> None:
        settled, left = set(self.split(rows)), []
        while settled and self.unanswered:
            batch, due_at = self.unanswered.popleft()
            if not settled.isdisjoint(its := self.split(batch)):
                batch = b"".join(row for row in its if row not in settled)
                settled.difference_update(its)
            if batch:
                left.append((batch, due_at))
            else:
                self._receipts.waits_s.append(now - due_at)
        self.unanswered.extendleft(reversed(left))


class SdkSender(Sender):
    row_bytes = packed(1).size

    def __init__(self, worker: str, receipts: Receipts) -> None:
        super().__init__(worker, receipts)
        self._client, self._reporter = self._open()

    def _open(self) -> tuple[AsyncClient, AsyncReporter]:
        def answered(records: bytes, _: object, refused: list[Refusal]) -> None:
            if client is self._client:
                self._settle(records, refused)

        client = AsyncClient()
        # One process stands for many machines, and the end of a run abandons reports on purpose.
        return client, client.reporter(self._worker, spool=False, on_records=answered)

    async def connect(self) -> None:
        await self._client.connect()

    def send(self, rows: bytes, due_at: float) -> None:
        self.unanswered.append((rows, due_at))
        self._reporter.report_records(rows)

    async def restart(self) -> None:
        old = self._client
        self._client, self._reporter = self._open()
        self._reporter.report_records(b"".join(rows for rows, _ in self.unanswered))
        with contextlib.suppress(Undelivered):
            await old.close(0)


class _JsonReport(msgspec.Struct, gc=False):
    job: str
    shard: int
    attempt: int
    estimate: float
    precision: float  # JSON writes inf as null, which is what no spread needs
    n: int


class JsonSender(Sender, asyncio.Protocol):
    """One request in flight on a kept-alive connection. After any failure it tries the next node.

    A general HTTP client would cost more processor time per request than the service that is being measured.
    """

    def __init__(self, worker: str, receipts: Receipts, job_ids: Mapping[int, str]) -> None:
        super().__init__(worker, receipts)
        self._job_ids, self._head = job_ids, b""
        self._access = Access.of(None, None, None)
        self._addresses = self._access.addresses()
        self._transport: asyncio.Transport | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._reconnecting: asyncio.Task[None] | None = None
        self._batch = self._received = b""

    async def connect(self) -> None:
        for _ in self._addresses:
            self._addresses.append(address := self._addresses.pop(0))
            with contextlib.suppress(OSError):
                async with asyncio.timeout(TIMEOUT_S):
                    loop = asyncio.get_running_loop()
                    await loop.create_connection(lambda: self, address.host, address.port, ssl=address.tls)
                return
        raise Unavailable(f"no node accepts a connection: {self._addresses}")

    def send(self, rows: bytes, due_at: float) -> None:
        self.unanswered.append((rows, due_at))
        if not self._batch:
            self._send_next()

    async def restart(self) -> None:
        self._abort()

    def _abort(self) -> None:
        if self._transport:
            self._transport.abort()

    def _send_next(self) -> None:
        if not (self.unanswered and self._transport) or self._transport.is_closing():
            return
        batch = bytearray()
        for rows, _ in self.unanswered:
            batch += rows[: MAX_BATCH_BYTES - len(batch)]
            if len(batch) == MAX_BATCH_BYTES:
                break
        self._batch = bytes(batch)
        self._transport.write(self._request(self._batch))
        self._timer = asyncio.get_running_loop().call_later(TIMEOUT_S, self._abort)

    def _answered(self, refused: list[Refusal] | None) -> None:
        """None stands for an error."""
        if self._timer:
            self._timer.cancel()
        if refused is None:
            self._abort()
            return
        self._settle(self._batch, refused)
        self._batch = self._received = b""
        self._send_next()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._head = self._head_for(self._addresses[-1])
        self._send_next()

    def connection_lost(self, exc: Exception | None) -> None:
        if self._timer:
            self._timer.cancel()
        self._transport, self._batch, self._received = None, b"", b""
        self._reconnecting = asyncio.create_task(self._reconnect())

    async def _reconnect(self) -> None:
        while not self._transport:
            await asyncio.sleep(RESEND_S)
            with contextlib.suppress(Unavailable):
                await self.connect()

    def _head_for(self, address: Address) -> bytes:
        return (
            f"POST /v1/reports HTTP/1.1\r\nHost: {address.url.partition('//')[2].rstrip('/')}\r\n"
            f"Authorization: Bearer {self._access.token}\r\n"
            "Content-Type: application/json\r\nContent-Length: "
        ).encode()

    def _request(self, rows: bytes) -> bytes:
        reports = [
            _JsonReport(self._job_ids[key], shard, attempt, estimate, precision, int(n))
            for key, shard, attempt, estimate, precision, n in PACKED.iter_unpack(rows)
        ]
        body = msgspec.json.encode({"worker": self._worker, "reports": reports})
        return b"%b%d\r\n\r\n%b" % (self._head, len(body), body)

    def data_received(self, data: bytes) -> None:
        self._received += data
        head, whole, body = self._received.partition(b"\r\n\r\n")
        if whole and (length := _CONTENT_LENGTH.search(head)) and len(body) >= int(length[1]):
            self._answered(_decode_receipt(body).refused if head.startswith(b"HTTP/1.1 200") else None)
