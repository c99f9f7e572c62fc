"""Lets a process answer for what its forked children report, since a pool ends them without warning.

A child sends its own reports. But first it tells its parent of each, and later that it is done with it. The
parent sends any that is not done soon, or by its own `flush`. A repeat is harmless.

All children share one socket, on which a datagram arrives whole or not at all.
"""

import asyncio
import ctypes
import logging
import os
import socket
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import Literal, NamedTuple

import msgspec

from clippool.client.names import job_key
from clippool.client.records import Source, record_bytes

TAKE_OVER_S = 0.25  # a report that is not done is taken over after one or two of these
MAX_RECORDS_BYTES = 16 * 2**10  # in one datagram
BUFFER_BYTES = 2**20
MAX_STALL_S = 5  # the longest that a child waits for a parent that does not read
MAX_READS = 10_000  # at a time, which is more than the socket holds

Kind = Literal["taken", "saved", "told"]  # "told": the child's caller has heard that it is not saved

log = logging.getLogger("clippool.reporter")


class Owner(NamedTuple):
    """Who in the parent answers for a report: that reporter while it is open, and otherwise its client."""

    client: int
    reporter: int | None


class _News(msgspec.Struct, array_like=True, gc=False):
    kind: Kind
    owner: Owner
    source: Source | None  # None if `records` is a failure's JSON
    job: str
    records: bytes
    wait_for_job_s: float = 0  # of the child's reporter


_decode = msgspec.msgpack.Decoder(_News).decode


def is_intact(line: socket.socket) -> bool:
    """False if the child has closed what it inherited, as a daemon does: the number may be another's."""
    try:
        return (
            line.getsockopt(socket.SOL_SOCKET, socket.SO_TYPE) == socket.SOCK_DGRAM and not line.getpeername()
        )
    except OSError:
        return False


class ToParent:
    """A child's end, for one reporter."""

    def __init__(self, line: socket.socket, owner: Owner, wait_for_job_s: float = 0) -> None:
        self._line, self._owner, self._wait_for_job_s = line, owner, wait_for_job_s
        self._stalled = False

    def tell(self, kind: Kind, source: Source | None, job: str, records: bytes) -> None:
        step = MAX_RECORDS_BYTES - (MAX_RECORDS_BYTES % record_bytes(source.metrics) if source else 0)
        for at in range(0, len(records), step):
            part = records[at : at + step]
            news = msgspec.msgpack.encode(_News(kind, self._owner, source, job, part, self._wait_for_job_s))
            try:
                # Losing other news costs only a repeat, so the sender never waits.
                self._send(news, may_wait=kind == "taken" and not self._stalled)
                self._stalled = False
            except (BlockingIOError, TimeoutError):
                if kind == "taken" and not self._stalled:
                    self._stalled = True
                    log.warning("the parent process is stalled, so it cannot answer for this one's reports")
            except OSError:  # the parent has ended
                return

    @property
    def is_there(self) -> bool:
        try:
            self._line.send(msgspec.msgpack.encode(_News("told", self._owner, None, "", b"")))
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return True

    def _send(self, news: bytes, may_wait: bool) -> None:
        try:
            self._line.send(news)
        except BlockingIOError:
            if not may_wait:
                raise
            with self._line.dup() as patient:
                patient.settimeout(MAX_STALL_S)
                patient.send(news)


_Open = dict[tuple[Owner, Source | None], Counter[tuple[str, bytes]]]  # only a failure has its job here


class Children:
    """The parent's end. It runs on the event loop."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        take_over: Callable[[Owner, Source | None, str, bytes], None],
        count_saved: Callable[[Owner, int], None],
    ) -> None:
        self._loop, self._take_over, self._count_saved = loop, take_over, count_saved
        self._reading, self.line = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
        for end, option in (self._reading, socket.SO_RCVBUF), (self.line, socket.SO_SNDBUF):
            end.setblocking(False)
            with suppress(OSError):
                end.setsockopt(socket.SOL_SOCKET, option, BUFFER_BYTES)
        # `socket.recv` gives up the GIL, and beside a busy thread gets it back only 200 times a second.
        self._receive = ctypes.PyDLL(None).recv
        self._receive.argtypes = ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
        self._receive.restype = ctypes.c_ssize_t
        self._buffer = ctypes.create_string_buffer(4 * MAX_RECORDS_BYTES)
        self.longest_wait_s = 0.0  # for a job to appear, of any child's reporter
        self._newer: _Open = {}
        self._older: _Open = {}
        self._timer: asyncio.TimerHandle | None = None
        loop.call_soon_threadsafe(loop.add_reader, self._reading.fileno(), self._read)

    def disown(self) -> None:
        """A child must, or it would never learn that its parent has ended."""
        os.close(self._reading.detach())

    def take_over_all(self) -> None:
        self._read()
        self._age()
        self._age()

    def _read(self) -> None:
        for _ in range(MAX_READS):
            if (size := self._receive(self._reading.fileno(), self._buffer, len(self._buffer), 0)) < 0:
                break
            self._note(_decode(memoryview(self._buffer)[:size]))
        if self._newer and not self._timer:
            self._timer = self._loop.call_later(TAKE_OVER_S, self._tick)

    def _note(self, news: _News) -> None:
        group, items = (news.owner, news.source), [(news.job, news.records)]
        if news.source:
            size = record_bytes(news.source.metrics)
            items = [("", news.records[at : at + size]) for at in range(0, len(news.records), size)]
        if news.kind == "taken":
            self.longest_wait_s = max(self.longest_wait_s, news.wait_for_job_s)
            if news.job:
                job_key(news.job)  # so that an error can name it
            self._newer.setdefault(group, Counter()).update(items)
            return
        done, counters = 0, [age[group] for age in (self._older, self._newer) if group in age]
        for item in items:
            if counter := next((one for one in counters if one[item]), None):
                counter[item] -= 1
                done += 1
        if done and news.source and news.kind == "saved":
            self._count_saved(news.owner, done)

    def _tick(self) -> None:
        self._read()
        self._age()
        self._timer = self._loop.call_later(TAKE_OVER_S, self._tick) if self._older else None

    def _age(self) -> None:
        due, self._older, self._newer = self._older, self._newer, {}
        for (owner, source), items in due.items():
            if source is None:
                for job, failure in items.elements():
                    self._take_over(owner, None, job, failure)
            elif records := b"".join(record for _, record in items.elements()):
                self._take_over(owner, source, "", records)
