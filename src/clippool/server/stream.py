"""The node's client port: the SDK's stream if a connection opens with its upgrade, else plain HTTP."""

import asyncio
import re
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial
from http import HTTPStatus
from typing import cast

import msgspec

from clippool.model import limits
from clippool.model.errors import ClippoolError, Overloaded, Unavailable
from clippool.model.report import PACKED, Refusal, all_or_nothing
from clippool.model.rows import from_version_1
from clippool.reducer.process import Reducer
from clippool.server.reports import check_packed, check_records
from clippool.server.routing import Response, Roles, Router, problem, require
from clippool.wire.frames import Framed
from clippool.wire.stream import (
    REQUEST_LINE,
    SWITCHED,
    Answer,
    Call,
    Records,
    Reports,
    Saved,
    decode_request,
    encode,
)

OPENING_TIMEOUT_S = 30
MAX_OPENING_BYTES = 16 * 1024
MAX_CALLS_PER_STREAM = 10_000
MAX_UNREAD_BYTES = 2**20  # a client that leaves more unread is not listened to until it reads
_UPGRADE = re.compile(rb"\r\nupgrade: *clippool\.1\b", re.IGNORECASE)  # a proxy may have dropped it
_AUTHORIZATION = re.compile(rb"\r\nauthorization:([^\r]*)", re.IGNORECASE)


class Opening(asyncio.Protocol):
    """Reads just enough to choose the protocol, and hands the connection over."""

    def __init__(self, reducer: Reducer, router: Router, http: Callable[[], asyncio.Protocol]) -> None:
        self._reducer, self._router, self._http = reducer, router, http
        self._data = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(OPENING_TIMEOUT_S, self._transport.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()

    def data_received(self, data: bytes) -> None:
        self._data += data
        head, ended, rest = self._data.partition(b"\r\n\r\n")
        if not ended and len(head) < MAX_OPENING_BYTES and head[:1].isupper():
            return
        if not ended or not head.startswith(REQUEST_LINE) or not _UPGRADE.search(head):
            self._hand_over(self._http(), self._data)
            return
        header = _AUTHORIZATION.search(head)
        roles = self._router.roles_of(header[1].decode("latin-1") if header else "")
        try:
            require(roles, ("read", "submit", "report"))
        except ClippoolError as error:
            self._refuse(problem(error))
        else:
            self._transport.write(SWITCHED)
            self._hand_over(Stream(self._reducer, self._router, roles or frozenset()), rest)

    def _hand_over(self, protocol: asyncio.Protocol, data: bytes) -> None:
        self._timer.cancel()
        self._transport.set_protocol(protocol)
        protocol.connection_made(self._transport)
        if data:
            protocol.data_received(data)

    def _refuse(self, response: Response) -> None:
        head = (
            f"HTTP/1.1 {response.status} {HTTPStatus(response.status).phrase}\r\nConnection: close\r\n"
            f"Content-Type: {response.content_type}\r\nContent-Length: {len(response.body)}\r\n\r\n"
        )
        self._transport.write(head.encode() + response.body)
        self._transport.close()


class Stream(Framed):
    max_frame_bytes = limits.MAX_BODY_BYTES + 2**16

    def __init__(self, reducer: Reducer, router: Router, roles: Roles) -> None:
        super().__init__()
        self._reducer, self._router, self._roles = reducer, router, roles
        self._may_report = "report" in roles or "admin" in roles
        self._calls: set[asyncio.Task[None]] = set()
        self._bulky_call = asyncio.Lock()
        self._writable = asyncio.Event()
        self._writable.set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.transport.set_write_buffer_limits(MAX_UNREAD_BYTES)

    def connection_lost(self, exc: Exception | None) -> None:
        self._writable.set()

    def pause_writing(self) -> None:
        self._writable.clear()
        self.transport.pause_reading()

    def resume_writing(self) -> None:
        self._writable.set()
        self.transport.resume_reading()

    @asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        async with self._bulky_call:
            await self._writable.wait()
            if self.transport.is_closing():
                raise Unavailable("the caller has gone")
            yield

    def frame_received(self, frame: memoryview) -> None:
        try:
            request = decode_request(frame)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            self.transport.abort()
            return
        try:
            if isinstance(request, Records | Reports):
                self._save(request)
            elif isinstance(request, Call):
                if len(self._calls) >= MAX_CALLS_PER_STREAM:
                    raise Overloaded(f"a connection may have {MAX_CALLS_PER_STREAM} calls in flight")
                self._calls.add(task := asyncio.create_task(self._serve(request)))
                task.add_done_callback(self._calls.discard)
            elif reason := self._reducer.cut_off_from():
                raise Unavailable(f"this node is waiting for {reason}")
            else:
                self._answer(request.id, Response(b""))
        except ClippoolError as error:
            self._answer(request.id, problem(error))

    def _save(self, batch: Records | Reports) -> None:
        if not self._may_report:
            require(self._roles, "report")
        if isinstance(batch, Records):
            check_records(batch)
            rows, metrics, done = batch.rows, batch.metrics, partial(self._saved, batch.id)
        else:
            check_packed(batch.worker, batch.rows, PACKED.size)
            rows, metrics, done = from_version_1(batch.rows).tobytes(), (), partial(self._all_saved, batch.id)
        self._reducer.ingest.submit(batch.worker, rows, metrics, done)

    def _all_saved(self, request_id: int, outcome: list[Refusal] | Unavailable) -> None:
        self._saved(request_id, all_or_nothing(outcome))

    def _saved(self, request_id: int, outcome: list[Refusal] | Unavailable) -> None:
        if isinstance(outcome, list):
            self.send_frame(encode(Saved(request_id, outcome)))
        else:
            self._answer(request_id, problem(outcome))

    async def _serve(self, call: Call) -> None:
        self._answer(
            call.id, await self._router.serve(self._roles, call.method, call.target, call.body, self._turn)
        )

    def _answer(self, request_id: int, response: Response) -> None:
        self.send_frame(encode(Answer(request_id, response.status, response.body, response.retry_after_s)))
