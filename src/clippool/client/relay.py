"""Lets a process answer for what its children report, since a pool ends them without warning.

A child sends its own reports. But first it tells its parent of each, and later that it is done with it. The
parent sends any that is not done soon, or by its own `flush`. A repeat is harmless. Whatever the child learns
later takes the report back.

The parent may be ended too, so a child tells all of its ancestors, on the lines that `lineage` gave it.
"""

import asyncio
import ctypes
from collections import Counter
from collections.abc import Callable
from typing import Literal, NamedTuple

import msgspec

from clippool import lineage
from clippool.client.failures import MAX_WAITING, TAG_BYTES
from clippool.client.names import job_key
from clippool.client.records import Source, each_record, record_bytes, take_one
from clippool.line import Reader

TAKE_OVER_S = 0.25  # a report that is not done is taken over after one or two of these
MAX_RECORDS_BYTES = 16 * 2**10  # in one piece of news
MAX_RINGS = 10_000  # heard at a time, which is more than the bell holds

# "unknown_job": it was refused as that. "told": the child's caller has heard that it was refused. "dropped":
# its caller has heard that it is unsent, from a close. "dated": a failure's generation is known.
Kind = Literal["taken", "saved", "unknown_job", "told", "dropped", "dated"]


class Owner(NamedTuple):
    """A child's reporter. An ancestor that has the same one, or its client, answers with that."""

    client: int
    reporter: int
    settings: str = ""  # the client's, as JSON, for an ancestor that lacks it
    twin: str = ""  # the reporter's, if a spawned child opened it at import, as its parent did


class _News(msgspec.Struct, array_like=True, gc=False):
    kind: Kind
    owner: Owner
    source: Source | None  # None if `records` is a failure's tag, and then its JSON or its generation
    job: str
    records: bytes
    wait_for_job_s: float = 0  # of the child's reporter


_decode = msgspec.msgpack.Decoder(_News).decode


class ToParent:
    """A child's end, for one reporter. It is false while there is no ancestor to tell."""

    def __init__(self, owner: Owner, wait_for_job_s: float = 0) -> None:
        self.owner, self._wait_for_job_s = owner, float(wait_for_job_s)

    def __bool__(self) -> bool:
        return bool(lineage.lines)

    def tell(self, kind: Kind, source: Source | None, job: str, records: bytes) -> bool:
        """Whether an ancestor has each of these."""
        step = MAX_RECORDS_BYTES - (MAX_RECORDS_BYTES % record_bytes(source.metrics) if source else 0)
        is_told = True
        for at in range(0, len(records), step):
            part = records[at : at + step]
            news = msgspec.msgpack.encode(_News(kind, self.owner, source, job, part, self._wait_for_job_s))
            is_told &= sum(line.write(news) for line in list(lineage.lines)) > 0
        return is_told


_Open = dict[tuple[Owner, Source | None], Counter[tuple[str, bytes]]]  # only a failure has its job here


class Children:
    """The parent's end. It runs on the event loop."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        reader: Reader,
        take_over: Callable[[Owner, Source | None, str, bytes], None],
        settle: Callable[[Kind, Owner, Source, bytes, bytes], None],
    ) -> None:
        """`settle` gets the reports that a child is done with: those still open, and those taken over."""
        self._loop, self._take_over, self._settle = loop, take_over, settle
        self._done: dict[tuple[Kind, Owner, Source], tuple[list[bytes], list[bytes]]] = {}
        self._reader = reader
        # `socket.recv` gives up the GIL, and beside a busy thread gets it back only 200 times a second.
        self._receive = ctypes.PyDLL(None).recv
        self._receive.argtypes = ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
        self._receive.restype = ctypes.c_ssize_t
        self._buffer = ctypes.create_string_buffer(1)
        self.longest_wait_s = 0.0  # for a job to appear, of any child's reporter
        self._generations: dict[bytes, int] = {}  # of the latest failures, by tag
        self._newer: _Open = {}
        self._older: _Open = {}
        self._timer: asyncio.TimerHandle | None = None
        loop.call_soon_threadsafe(loop.add_reader, reader.bell, self.read)

    def generation_of(self, tag: bytes) -> int | None:
        """The generation under which another process has sent this failure."""
        self.read()
        return self._generations.get(tag)

    def take_over_all(self) -> None:
        self.read()
        self._age()
        self._age()

    def read(self) -> None:
        if not self._reader.line.is_open:
            self._loop.remove_reader(self._reader.bell)
            return
        for _ in range(MAX_RINGS):
            if self._receive(self._reader.bell, self._buffer, len(self._buffer), 0) < 0:
                break
        for piece in self._reader.read():
            try:
                news = _decode(piece)
            except msgspec.DecodeError:  # its writer was killed, and so its call never returned
                continue
            self._note(news)
        done, self._done = self._done, {}
        for group, (were_open, taken_over) in done.items():
            self._settle(*group, b"".join(were_open), b"".join(taken_over))
        if self._newer and not self._timer:
            self._timer = self._loop.call_later(TAKE_OVER_S, self._tick)

    def _note(self, news: _News) -> None:
        if news.kind == "dated":
            self._generations.setdefault(news.records[:TAG_BYTES], int(news.records[TAG_BYTES:]))
            if len(self._generations) > 2 * MAX_WAITING:
                self._generations = dict(list(self._generations.items())[MAX_WAITING:])
            return
        group, items = (news.owner, news.source), [(news.job, news.records)]
        if news.source:
            items = [("", record) for record in each_record(news.records, news.source.metrics)]
        if news.kind == "taken":
            self.longest_wait_s = max(self.longest_wait_s, news.wait_for_job_s)
            if news.job:
                job_key(news.job)  # so that an error can name it
            self._newer.setdefault(group, Counter()).update(items)
            return
        counters = [age[group] for age in (self._older, self._newer) if group in age]
        for item in items:
            was_open = any(take_one(counter, item) for counter in counters)
            if news.source:
                done = self._done.setdefault((news.kind, news.owner, news.source), ([], []))
                done[not was_open].append(item[1])

    def _tick(self) -> None:
        self.read()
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
