"""Tells from a client's socket whether it still waits. See `model/presence.py`."""

import asyncio
import fcntl
import itertools
import math
import select
import socket
import struct
import termios
import time
from collections.abc import Callable

from clippool.model.errors import Unavailable
from clippool.model.presence import Presence
from clippool.reducer.tasks import resolve, within
from clippool.wire.sockets import reset_at_close
from clippool.wire.stream import ANY_ANSWER, EXPIRES_HEADER, PROMPT, Call, Waiting, encode

FIRST_LOOK_S = 0.001
MAX_WAIT_S = 30  # an acknowledgement may queue behind all that its machine uploads
LEAST_TIME_OUT_S = 0.1  # of a caller; one that sends sooner than this often delays its acknowledgements
_LAST_HEARD = struct.Struct("52x2I")  # of Linux's `tcp_info`: the ms since data came, and an acknowledgement


def _descriptor(transport: asyncio.Transport | None) -> int:
    connection = transport and not transport.is_closing() and transport.get_extra_info("socket")
    return int(connection.fileno()) if connection else -1


def has_hung_up(transport: asyncio.Transport | None) -> bool:
    if (descriptor := _descriptor(transport)) < 0:
        return True
    events = select.poll()
    events.register(descriptor, select.POLLRDHUP)
    return bool(events.poll(0))


async def _wait_for(is_there: Callable[[], bool]) -> None:
    began = (loop := asyncio.get_running_loop()).time()
    while (waited_s := loop.time() - began) < MAX_WAIT_S:
        await asyncio.sleep(FIRST_LOOK_S + waited_s / 4)
        if is_there():
            return
    raise Unavailable("the caller's machine does not answer")


class _Connected(Presence):
    def __init__(self, transport: asyncio.Transport | None) -> None:
        self._transport = transport

    def check(self) -> None:
        self._check()

    def _check(self) -> asyncio.Transport:
        if not self._transport or has_hung_up(self._transport):
            raise Unavailable("the caller has gone")
        return self._transport

    def _silent_s(self) -> list[float]:
        """Since data came, and since an acknowledgement did."""
        connection = self._check().get_extra_info("socket")
        facts = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_HEARD.size)
        return [ms / 1000 for ms in _LAST_HEARD.unpack(facts)]

    def _is_heard_since(self, at: float) -> bool:
        return time.monotonic() - min(self._silent_s()) > at


class Roll:
    """Asks one stream's client which of its calls it still waits for."""

    def __init__(self, send: Callable[[bytes], None]) -> None:
        self.send, self._numbers = send, itertools.count()
        self._open: dict[int, asyncio.Future[bool]] = {}

    async def is_waiting(self, call_id: int) -> bool:
        answer = self._open[number := next(self._numbers)] = asyncio.get_running_loop().create_future()
        try:
            self.send(encode(Waiting(call_id, number)))
            return bool(await within(MAX_WAIT_S, answer))
        finally:
            del self._open[number]

    def hear(self, waiting: Waiting) -> None:
        if answer := self._open.get(waiting.number):
            resolve(answer, True)

    def end(self) -> None:
        for answer in self._open.values():
            resolve(answer, False)


class OnStream(_Connected):
    """The SDK resets a connection that it gives up on, so it still waited when its last packet was sent.

    If that is old, as after a pause of this node, the node sends something for its machine to acknowledge.
    But a proxy can hold back a hang-up, so a client that `confirms` is asked itself. Only a submit, which
    must be quick, skips that in a look that is not thorough.
    """

    def __init__(self, transport: asyncio.Transport | None, roll: Roll, call: Call) -> None:
        super().__init__(transport)
        self._roll, self._call = roll, call

    async def confirm(self, *, is_thorough: bool = True) -> None:
        began, call = time.monotonic(), self._call
        if call.confirms and (is_thorough or call.method != "PUT"):
            self.check()
            if not await self._roll.is_waiting(call.id):
                raise Unavailable("the caller has gone")
        elif not self._is_heard_since(began - LEAST_TIME_OUT_S):
            self._roll.send(PROMPT)
            await _wait_for(lambda: self._is_heard_since(began - LEAST_TIME_OUT_S))


class AwaitingHttp(_Connected):
    """The round trip is a byte of the answer, sent early. An open socket acknowledges it, and a closed one
    resets the connection. To a client or proxy it is an answer that comes slowly."""

    def __init__(
        self,
        transport: asyncio.Transport | None,
        answered_at: float = -math.inf,
        has_expired: Callable[[], bool] = lambda: False,
    ) -> None:
        """The call began after the connection's last answer, which is no older than `answered_at`.

        A proxy may acknowledge for a caller that has gone, so a caller can also say when its try expires.
        """
        super().__init__(transport)
        self._answered_at, self._has_expired, self.sent_bytes = answered_at, has_expired, 0
        self._has_stood_still: Callable[[float], bool] | None = None
        self._always_lapses = False

    def lapse_after(self, has_stood_still: Callable[[float], bool], *, is_always: bool) -> None:
        """For a try that does not say when it expires. Its caller may have left while this node stood still.

        Unless `is_always`, that counts only in a thorough look, since other calls can undo no later one.
        """
        self._has_stood_still, self._always_lapses = has_stood_still, is_always

    def _check_age(self) -> None:
        if self._has_stood_still and self._has_stood_still(self._silent_s()[0]):
            raise Unavailable("this node stood still after the call came, so it may have been given up on", 0)

    def _check(self) -> asyncio.Transport:
        if self._has_expired():
            raise Unavailable(f"this try is past its {EXPIRES_HEADER}", 0)
        return super()._check()

    def is_recent(self) -> bool:
        if self.sent_bytes:  # a caller who had gone would not have acknowledged them
            return self._is_heard_since(time.monotonic() - LEAST_TIME_OUT_S)
        return time.monotonic() < self._answered_at + LEAST_TIME_OUT_S

    async def confirm(self, *, is_thorough: bool = True) -> None:
        transport = self._check()
        if may_lapse := is_thorough or self._always_lapses:
            self._check_age()
        if not is_thorough and self.is_recent():
            return
        if self.sent_bytes == len(ANY_ANSWER):
            raise Unavailable("other calls keep changing what this one is for", 0)
        reset_at_close(transport)  # if this process dies, a plain end would leave a malformed answer
        transport.write(ANY_ANSWER[self.sent_bytes :][:1])
        self.sent_bytes += 1
        await _wait_for(self._is_acknowledged)
        if may_lapse:
            self._check_age()

    def begin_answer(self) -> int:
        """Returns how much of it has been sent."""
        if self.sent_bytes and self._transport:
            reset_at_close(self._transport, False)
        return self.sent_bytes

    def _is_acknowledged(self) -> bool:
        transport = self._check()
        unacknowledged = fcntl.ioctl(_descriptor(transport), termios.TIOCOUTQ, bytes(4))
        return not any(unacknowledged) and not transport.get_write_buffer_size()
