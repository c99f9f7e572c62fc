"""A worker's connection to the cluster, which carries the frames of all its tasks. See `wire.gate`.

A gate that is silent may only be busy. So the link keeps it while it calls another, and stays if the old one
speaks first. The waits grow while connections keep failing, or a busy cluster would drown in handshakes.
"""

import asyncio
import itertools
import logging
import random
from collections.abc import Callable
from contextlib import suppress

from clippool.client.errors import error_of
from clippool.client.fleet_dial import connect, refusal
from clippool.client.transport.address import Access, Address
from clippool.client.transport.dial import hang_up
from clippool.model.errors import Invalid, Unavailable
from clippool.wire import gate
from clippool.wire.frames import Framed
from clippool.wire.gate import HEAD, Kind, packet
from clippool.wire.stream import Answer

PING_AFTER_S = 0.5  # with no answer to a frame. A busy leader takes up to about 0.4 s
PATIENCE_S, MAX_PATIENCE_S = 0.5, 10.0  # for the answer to a ping, or for a new connection
RETRY_S, MAX_RETRY_S = 0.02, 1.0
SETTLED_S = 10.0  # a connection that has lasted so long ends a run of failures
CLOSE_S = 1.0
CLOGGED_BYTES = 2**20  # that await their turn on the connection

logger = logging.getLogger(__name__)


class Channel:
    """One task's part of the connection."""

    def __init__(
        self, number: int, task: str, on_answer: Callable[[bytes], None], on_reset: Callable[[], None]
    ) -> None:
        self.number, self.task, self.on_answer, self.on_reset = number, task, on_answer, on_reset
        self.on_group: Callable[[bytes], None] = lambda _: None
        self.connection: _Connection | None = None

    def send(self, frame: bytes, kind: Kind = Kind.FRAME) -> None:
        """Never blocks or raises. A frame that cannot go now is dropped, and `on_reset` follows later."""
        if self.connection:
            self.connection.send(packet(kind, self.number, frame))


class _Connection(Framed):
    max_frame_bytes = 2**30  # an answer may have the parameters of many jobs

    def __init__(self, url: str, transport: asyncio.Transport) -> None:
        super().__init__()
        self.url, self.patience_s = url, PATIENCE_S
        self.error: Exception | None = None  # why it has ended
        self.is_troubled = asyncio.Event()  # it has ended, or is silent
        self.is_lost = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._channels: list[Channel] = []
        self._timer: asyncio.TimerHandle | None = None  # while the gate owes an answer
        self.connection_made(transport)
        transport.set_protocol(self)
        if hasattr(transport, "max_size"):  # asyncio would map 256 KiB afresh for each read
            transport.max_size = 65536

    def open(self, channel: Channel) -> None:
        self._channels.append(channel)
        channel.connection = self
        self._write(packet(Kind.OPEN, channel.number, channel.task.encode()))

    def send(self, data: bytes) -> None:
        self._write(data)
        if not (self._timer or self.error):
            self._timer = self._loop.call_later(PING_AFTER_S, self._ping)

    def _write(self, data: bytes) -> None:
        if not (self.error or self.transport.is_closing()):
            self.transport.write(data)

    def _ping(self) -> None:
        self._write(packet(Kind.PING))
        self._timer = self._loop.call_later(self.patience_s, self.is_troubled.set)

    def data_received(self, data: bytes) -> None:
        if self.error:
            return
        if self._timer:
            self._timer.cancel()
            self._timer = None
            self.is_troubled.clear()
        try:
            super().data_received(data)
        except Exception as error:  # `run` raises it. The event loop would only log it
            self.end(error)

    def frame_received(self, frame: memoryview) -> None:
        kind, number = HEAD.unpack_from(frame)
        if kind == Kind.ANSWER:
            self._channels[number].on_answer(bytes(frame[HEAD.size :]))
        elif kind == Kind.RESET:
            self._channels[number].on_reset()
        elif kind == Kind.GROUP:
            self._channels[number].on_group(bytes(frame[HEAD.size :]))
        elif kind == Kind.REFUSED:
            raise refusal(self.url, error_of(Answer(0, 0, bytes(frame[HEAD.size :]))))

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_lost.set()
        self.end(Unavailable(f"{self.url} closed the connection"))

    def end(self, error: Exception) -> None:
        self.error = self.error or error
        self.is_troubled.set()
        if self._timer:
            self._timer.cancel()
        hang_up(self.transport)


class FleetLink:
    """`on_reset` means that frames may have been lost: send one now that names no leader.

    It is called at each connection, the first included, and whenever the task's leader has moved.
    """

    def __init__(self, access: Access) -> None:
        self.problem: str | None = None  # why it has no connection now
        self._addresses = access.addresses()
        self._channels: list[Channel] = []
        self._connection: _Connection | None = None
        self._is_closed = asyncio.Event()
        self._failures = 0  # in a row
        self._has_warned = False

    def channel(self, task: str, on_answer: Callable[[bytes], None], on_reset: Callable[[], None]) -> Channel:
        if len(self._channels) == gate.MAX_CHANNELS:
            raise Invalid(f"a worker can serve at most {gate.MAX_CHANNELS} tasks")
        self._channels.append(channel := Channel(len(self._channels), task, on_answer, on_reset))
        if self._connection:
            self._connection.open(channel)
            asyncio.get_running_loop().call_soon(on_reset)
        return channel

    async def run(self) -> None:
        """Stay connected until `close`. Raises a `ClippoolError` for a refusal that no retry would change."""
        staying, closing = map(asyncio.ensure_future, (self._stay_connected(), self._is_closed.wait()))
        try:
            await asyncio.wait([staying, closing], return_when=asyncio.FIRST_COMPLETED)
            if staying.done():
                staying.result()
            staying.cancel()
            if self._connection:
                self._connection.transport.close()
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._connection.is_lost.wait(), CLOSE_S)
        finally:
            staying.cancel()
            closing.cancel()
            if self._connection:
                self._connection.end(Unavailable("the link is closed"))

    def close(self) -> None:
        """What has been sent is still delivered, if the connection lasts."""
        self._is_closed.set()

    async def _stay_connected(self) -> None:
        loop = asyncio.get_running_loop()
        for address in itertools.cycle(self._addresses):
            with suppress(Unavailable):
                connection = self._adopt(await self._call(address))
                began_at = loop.time()
                await connection.is_troubled.wait()
                self.problem = str(connection.error or f"{connection.url} does not answer")
                if loop.time() - began_at > SETTLED_S:
                    self._failures = 0
            if (error := self._connection and self._connection.error) and not isinstance(error, Unavailable):
                raise error
            # Leave the global generator alone, since a team's seeded rollouts depend on it.
            await asyncio.sleep(self._grown(RETRY_S, MAX_RETRY_S) * random.SystemRandom().random())
            self._failures += 1

    def _grown(self, first_s: float, most_s: float) -> float:
        return min(first_s * 1.5 ** min(self._failures, 20), most_s)

    @property
    def is_down(self) -> bool:
        return not self._working

    @property
    def is_clogged(self) -> bool:
        """Make no frames meanwhile. A gate that reads nothing is soon silent, and another takes its place."""
        return bool((working := self._working) and working.transport.get_write_buffer_size() > CLOGGED_BYTES)

    @property
    def _working(self) -> _Connection | None:
        return self._connection if self._connection and not self._connection.is_troubled.is_set() else None

    async def _call(self, address: Address) -> _Connection:
        """A new connection, or the old one if that has spoken again."""
        if self._working:
            return self._working
        try:
            async with asyncio.timeout(self._grown(2 * PATIENCE_S, MAX_PATIENCE_S)):
                return _Connection(address.url, await connect(address))
        except (Unavailable, TimeoutError) as error:
            self.problem = str(error) or f"{address.url} does not answer"
            if self._failures >= len(self._addresses) and not self._has_warned:
                self._has_warned = True
                logger.warning("cannot reach the cluster, and will keep trying: %s", self.problem)
            raise Unavailable(self.problem) from None

    def _adopt(self, connection: _Connection) -> _Connection:
        old, kept = self._connection, self._working or connection
        for other in old, connection:
            if other and other is not kept:
                other.end(Unavailable("another connection has taken its place"))
        self._connection, self.problem, self._has_warned = kept, None, False
        kept.patience_s = self._grown(PATIENCE_S, MAX_PATIENCE_S)
        if kept is not old:
            for channel in self._channels:
                kept.open(channel)
            for channel in list(self._channels):
                channel.on_reset()
        return kept
