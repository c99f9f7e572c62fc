"""The node's end of the SDK's stream."""

import asyncio
import time
from collections import deque
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager
from functools import partial
from typing import Any

import msgspec

from clippool.model import limits
from clippool.model.errors import ClippoolError, Overloaded, Unavailable
from clippool.model.report import Refusal
from clippool.model.tokens import Caller
from clippool.reducer.process import Reducer
from clippool.server import screening
from clippool.server.auth import REPORTERS
from clippool.server.bodies import SLICE_BYTES, Body, slices
from clippool.server.calls import SMALL_BYTES, no_room
from clippool.server.descriptors import Room
from clippool.server.packed import check_records, save_records
from clippool.server.polling import READ_BYTES, Poller
from clippool.server.presence import OnStream, Roll
from clippool.server.routing import Response, Router, problem
from clippool.wire.frames import LENGTH, Framed, with_length
from clippool.wire.sockets import address_of
from clippool.wire.stream import (
    Answer,
    Call,
    Clear,
    Records,
    Reporting,
    Saved,
    Waiting,
    around_body,
    decode_request,
    encode,
)

CALLS_PER_TURN = 64  # that one stream may start. The rest wait, so that other clients are served in between
MAX_UNSTARTED = 20_000
IDLE_S = 2  # after this, with no call in flight, a stream may be closed to make room
_CLEAR = with_length(encode(Clear()))


class Stream(Framed):
    max_frame_bytes = limits.MAX_BODY_BYTES + 2**16

    def __init__(
        self,
        reducer: Reducer,
        router: Router,
        credential: bytes,
        poller: Poller,
        socket: asyncio.Transport,
        room: Room,
    ) -> None:
        super().__init__()
        self._poller, self._socket, self._is_polled = poller, socket, False
        self._reducer, self._router, self._credential = reducer, router, credential
        self._room, self._heard_at = room, time.monotonic()
        self._address = address_of(socket)
        self._unsent: deque[Body] = deque()  # waiting for the client to read
        self._unsent_bytes = self._writing_bytes = 0
        self._writer: asyncio.Task[None] | None = None
        self._calls: set[asyncio.Task[None]] = set()
        self._unstarted, self._started = deque[Call](), 0  # the second is of this turn of the loop
        self._senders, self._is_sender = reducer.senders, False
        self._bulky_calls: dict[int, asyncio.Semaphore] = {}  # by how many may run at once
        self._writable, self._roll = asyncio.Event(), Roll(self.send_frame)
        self._writable.set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.transport.set_write_buffer_limits(SLICE_BYTES)
        self._room.streams[self._evict] = self._is_idle
        self._room.close_idle_streams()

    def _is_idle(self) -> bool:
        is_busy = self._calls or self._unstarted or self._writer
        return not is_busy and time.monotonic() > self._heard_at + IDLE_S

    def connection_lost(self, exc: Exception | None) -> None:
        self._set_polled(False)
        self._senders.leave(self.send_frame)
        self._roll.end()
        self._room.streams.pop(self._evict, None)
        self._router.arriving.release(self._abort)
        self._router.unread.release(self._abort)
        self._unsent.clear()
        self._parts.clear()
        if self._writer:
            self._writer.cancel()
        self._writable.set()

    def _abort(self) -> None:
        self.transport.abort()
        self.connection_lost(None)

    def _evict(self) -> None:
        """The client then stays away until its next call, so until then it cannot be asked for reports."""
        self._answer(0, problem(Overloaded("this node is short of connections", 1)))
        self._senders.note_unaskable()
        self._abort()

    def _set_polled(self, is_polled: bool) -> None:
        """A stream is polled while it sends only small batches of reports, and reads its answers."""
        self._is_polled = is_polled
        (self._poller.add if is_polled else self._poller.remove)(self._socket)

    def _note_progress(self) -> None:
        if not self.transport.is_closing():
            self._router.unread.hold(self._abort, self._unsent_bytes + self._writing_bytes)

    def data_received(self, data: bytes) -> None:
        if data == _CLEAR and not self.partial_bytes:  # an idle stream stays idle
            self._senders.on_clear(self.send_frame)
            return
        had_part, self._heard_at = self.partial_bytes, time.monotonic()
        if not had_part and int.from_bytes(data[:4], "little") == len(data) - 4:  # nearly always
            self.frame_received(data[4:])
            return
        super().data_received(data)
        if self.partial_bytes and self._is_polled:
            self._set_polled(False)
        if (had_part or self.partial_bytes) and not self.transport.is_closing():
            self._router.arriving.hold(self._abort, self.partial_bytes)
        if self.partial_bytes > SLICE_BYTES and not self.transport.is_closing():
            self.transport.pause_reading()  # or the loop would read megabytes from each such client in turn
            asyncio.get_running_loop().call_soon(self._read_on)

    def _read_on(self) -> None:
        if self._writable.is_set() and not self.transport.is_closing():
            self.transport.resume_reading()

    def send_frame(self, frame: bytes) -> None:
        if self.transport.is_closing():
            return
        if len(frame) <= SLICE_BYTES and not self._writer and self._writable.is_set():
            self.transport.write(LENGTH.pack(len(frame)) + frame)
        else:
            self._send_later(LENGTH.pack(len(frame)) + frame)

    def _send_later(self, *parts: Body) -> None:
        self._unsent += parts
        self._unsent_bytes += sum(len(part) for part in parts if isinstance(part, bytes))
        self._writer = self._writer or asyncio.create_task(self._write_unsent())
        self._note_progress()

    async def _write_unsent(self) -> None:
        """Write in slices, since TLS would buffer any amount outside the memory budget."""
        while self._unsent:
            body = self._unsent.popleft()
            self._unsent_bytes -= len(body) if isinstance(body, bytes) else 0
            for part, held_bytes in slices(body):
                self._writing_bytes = held_bytes
                self._note_progress()
                await self._writable.wait()
                if self.transport.is_closing():
                    return
                self.transport.write(part)
                await asyncio.sleep(0)
        self._writer, self._writing_bytes = None, 0
        self._note_progress()

    def pause_writing(self) -> None:
        """Stop reading from a client that does not read its answers."""
        self._writable.clear()
        self._set_polled(False)
        self.transport.pause_reading()

    def resume_writing(self) -> None:
        self._writable.set()
        self.transport.resume_reading()

    @asynccontextmanager
    async def _turn(self, at_once: int) -> AsyncIterator[None]:
        async with self._bulky_calls.setdefault(at_once, asyncio.Semaphore(at_once)):
            if self._writer:
                await asyncio.wait([self._writer])
            if self.transport.is_closing():
                raise Unavailable("the caller has gone")
            yield

    def frame_received(self, frame: bytes | memoryview) -> None:
        try:
            request = decode_request(frame)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            self.transport.abort()
            return
        if isinstance(request, Clear):
            self._senders.on_clear(self.send_frame)
            return
        if isinstance(request, Waiting):
            self._roll.hear(request)
            return
        if isinstance(request, Reporting):
            self._is_sender = True
            self._senders.join(self.send_frame, is_new=request.is_new)
            return
        if not self._is_sender and isinstance(request, Records):
            self._is_sender = True
            self._senders.join_mute(self.send_frame)
        try:
            if self._router.is_finishing:
                raise Unavailable("this node is stopping")
            if isinstance(request, Records):
                if self._poller.has_hung_up(self._socket):
                    return
                team = (caller := self._router.auth.require(self._credential, REPORTERS)).team_key
                check_records(request)
                if (
                    not isinstance(request.worker, str)
                    or request.needs_specs
                    or (
                        caller.is_screened
                        and not screening.passes(self._reducer.jobs, caller, request.rows, request.metrics)
                    )
                ):
                    self._spawn(self._save_with_specs(request, caller, len(frame)))
                    return
                source, done = caller.source(request.worker), partial(self._saved, request.id)
                self._reducer.ingest.submit(source, request.rows, request.metrics, done, team)
                if not self._is_polled and len(frame) < READ_BYTES and self._writable.is_set():
                    self._set_polled(True)
            elif isinstance(request, Call):
                self._set_polled(False)
                self._take_call(request, len(frame))
            elif reason := self._reducer.status.cut_off_from():
                raise Unavailable(f"this node is waiting for {reason}")
            elif not request.id and (reason := self._reducer.status.why_avoided()):
                raise Unavailable(f"this node is waiting for {reason}")  # the client moves, if it can
            else:
                self._answer(request.id, Response(b"", retry_after_s=self._reducer.peers.patience_s))
        except ClippoolError as error:
            self._router.note_refused(error, "stream", self._credential, self._address)
            self._answer(request.id, problem(error))

    def _take_call(self, call: Call, size_bytes: int) -> None:
        """A large one starts at once, since `Calls` counts only those that have."""
        if size_bytes > SMALL_BYTES:
            self._spawn(self._serve(call))
        elif len(self._unstarted) >= MAX_UNSTARTED:
            raise no_room(call.method, f"a connection may have {MAX_UNSTARTED} calls that have yet to start")
        else:
            self._unstarted.append(call)
            self._start_calls()

    def _start_calls(self) -> None:
        while self._unstarted and self._started < CALLS_PER_TURN:
            if not self._started:
                asyncio.get_running_loop().call_soon(self._next_turn)
            self._started += 1
            self._spawn(self._serve(self._unstarted.popleft()))

    def _next_turn(self) -> None:
        self._started = 0
        self._start_calls()

    def _spawn(self, call: Coroutine[Any, Any, None]) -> None:
        self._calls.add(task := asyncio.create_task(call))
        task.add_done_callback(self._calls.discard)

    async def _save_with_specs(self, records: Records, caller: Caller, size: int) -> None:
        try:
            with self._router.calls.holding(caller, size):
                self.send_frame(encode(await save_records(self._reducer, records, caller)))
        except ClippoolError as error:
            self._answer(records.id, problem(error))

    def _saved(self, request_id: int, refused: list[Refusal], conflicting: list[int]) -> None:
        self.send_frame(encode(Saved(request_id, refused, conflicting)))

    async def _serve(self, call: Call) -> None:
        asked, presence = (
            (call.method, call.target, call.body),
            OnStream(self._socket, self._roll, call),
        )
        response = await self._router.serve(
            self._credential,
            *asked,
            self._turn,
            call.nonce,
            presence=presence,
            is_first=call.is_first,
            address=self._address,
        )
        self._answer(call.id, response)

    def _answer(self, request_id: int, response: Response) -> None:
        body = response.body
        if isinstance(body, bytes):
            self.send_frame(encode(Answer(request_id, response.status, body, response.retry_after_s)))
        elif not self.transport.is_closing():
            head, tail = around_body(request_id, response.status, len(body))
            self._send_later(LENGTH.pack(len(head) + len(body) + len(tail)) + head, body, tail)
