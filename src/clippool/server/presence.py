"""Tells from a client's socket whether it still waits. See `model/presence.py`."""

import asyncio
import fcntl
import math
import select
import termios
import time

from clippool.model.errors import Unavailable
from clippool.model.presence import Presence
from clippool.protocol.timing import CALL_TIMEOUT_S, backoff_s
from clippool.wire.stream import ANY_ANSWER

FIRST_LOOK_S = 0.001
LEAST_TIME_OUT_S = 0.1  # of a caller; one that sends sooner than this often delays its acknowledgements


def _descriptor(transport: asyncio.Transport | None) -> int:
    connection = transport and not transport.is_closing() and transport.get_extra_info("socket")
    return int(connection.fileno()) if connection else -1


def has_hung_up(transport: asyncio.Transport | None) -> bool:
    if (descriptor := _descriptor(transport)) < 0:
        return True
    events = select.poll()
    events.register(descriptor, select.POLLRDHUP)
    return bool(events.poll(0))


class Connected(Presence):
    """On a stream. The SDK names the state that each call is for, so no round trip is needed."""

    def __init__(self, transport: asyncio.Transport | None) -> None:
        self._transport = transport

    async def confirm(self, *, is_thorough: bool = True) -> None:
        self._check()

    def _check(self) -> None:
        if has_hung_up(self._transport):
            raise Unavailable("the caller has gone")


class AwaitingHttp(Connected):
    """The round trip is a byte of the answer, sent early. An open socket acknowledges it, and a closed one
    resets the connection. No client or proxy can tell it from an answer that comes slowly."""

    def __init__(self, transport: asyncio.Transport | None, answered_at: float = -math.inf) -> None:
        """The call began after the connection's last answer, which is no older than `answered_at`."""
        super().__init__(transport)
        self._answered_at, self.sent_bytes = answered_at, 0

    def is_recent(self) -> bool:
        return time.monotonic() < self._answered_at + LEAST_TIME_OUT_S

    async def confirm(self, *, is_thorough: bool = True) -> None:
        self._check()
        if not is_thorough and self.is_recent():
            return
        if not self._transport or self.sent_bytes == len(ANY_ANSWER):
            raise Unavailable("other calls keep changing what this one is for", 0)
        self._transport.write(ANY_ANSWER[self.sent_bytes :][:1])
        self.sent_bytes += 1
        loop, looks = asyncio.get_running_loop(), 0
        give_up_at = loop.time() + CALL_TIMEOUT_S
        while loop.time() < give_up_at:
            await asyncio.sleep(backoff_s(looks, CALL_TIMEOUT_S / 100) if looks else FIRST_LOOK_S)
            self._check()
            unacknowledged = fcntl.ioctl(_descriptor(self._transport), termios.TIOCOUTQ, bytes(4))
            if not any(unacknowledged) and not self._transport.get_write_buffer_size():
                return
            looks += 1
        raise Unavailable("the caller's machine does not answer")
