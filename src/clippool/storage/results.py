"""Closed jobs, by key and by search. A record's tag is when its job was accepted."""

import logging
import threading
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
import numpy as np
from google_crc32c import value as crc32c
from numpy.typing import NDArray

from clippool.model.rows import Rows
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.job.search import listed_closed, matches_closed
from clippool.protocol.reports.values import Closed, Listed, Search, Unreadable
from clippool.storage.encoding import packings, unpack_closed
from clippool.storage.folder import verified, with_checksum
from clippool.storage.index import Keys
from clippool.storage.segment import Record, file_name
from clippool.storage.store import SegmentStore, places
from clippool.storage.terms import Terms, TermsBuilder

MAX_RECENT_KEYS = 2**16  # a sibling that falls further behind may have to compare whole archives

LostResult = tuple[int, int, int]  # a key, when its job closed, and when it was accepted

logger = logging.getLogger(__name__)


class Remains(NamedTuple):
    """What is left of a result that fails its checksum."""

    key: int
    closed_ms: int
    size: int
    checksum: int | None  # None if its header and the second copy are both lost

    def are_of(self, closed: Closed) -> bool:
        return any((closed.closed_ms, len(one), crc32c(one)) == self[1:] for one in packings(closed))

    def resemble(self, closed: Closed) -> bool:
        """Whether they neither prove nor rule out that this was the result."""
        return any((closed.closed_ms, len(one), None) == self[1:] for one in packings(closed))


class Matches(NamedTuple):
    jobs: list[Listed]
    unreadable: list[int]  # the keys of jobs that may match too


def _order(listed: Listed) -> tuple[int, int]:
    return listed.accepted_ms, listed.key


def _newest_first(rows: NDArray[np.intp], times: Keys, keys: Keys, likely: int) -> Iterator[int]:
    """Only about `likely` rows are sorted, unless more are taken."""
    cut = np.partition(times[rows], -likely)[-likely] if len(rows) > likely else 0
    for part in rows[times[rows] >= cut], rows[times[rows] < cut]:
        yield from part[np.lexsort((keys[part], times[part]))[::-1]].tolist()


class Results:
    def __init__(self, store: SegmentStore, on_corrupt: Callable[[], None]) -> None:
        self.store, self._on_corrupt = store, on_corrupt
        self.corrupt_keys: set[int] = set()  # keys whose record is known to be bad
        self._terms_lock = threading.Lock()
        self._building = store.active, TermsBuilder()  # may lag behind its segment
        self._recent = 0, array("Q")  # how many were added before these keys, and the keys

    @property
    def added(self) -> int:
        before, keys = self._recent
        return before + len(keys)

    def added_since(self, position: int) -> tuple[int, list[int] | None]:
        before, keys = self._recent
        end = len(keys)
        return before + end, keys[position - before : end].tolist() if position >= before else None

    def record(self, key: int) -> Record | None:
        if (place := self.store.index.get(key)) is None:
            return None
        if record := self.store.read(key, place):
            return record
        self.note_corrupt(key, place)
        raise Unreadable(f"the stored result of job {key:016x} fails its checksum")

    def note_corrupt(self, key: int, place: int) -> None:
        if self.store.index.get(key) == place and key not in self.corrupt_keys:
            logger.error("the result of job %016x is damaged, and will be copied from another replica", key)
            self.corrupt_keys.add(key)
            self._on_corrupt()

    def needs(self, key: int) -> bool:
        return key in self.corrupt_keys or self.store.index.get(key) is None

    def is_lost_copy_of(self, key: int, closed: Closed) -> bool:
        """Whether the job's record is bad, and had this value's times."""
        place = self.store.index.get(key)
        if place is None or self.store.read(key, place):
            return False
        self.note_corrupt(key, place)
        rows = self.store.row_at(place)
        return bool(((rows["closed_ms"] == closed.closed_ms) & (rows["tag"] == closed.accepted_ms)).any())

    def times_of(self, keys: Iterable[int]) -> list[LostResult]:
        rows = (self.store.row_at(place) for key in keys if (place := self.store.index.get(key)))
        return [one[:3] for some in rows for one in some.tolist()]

    def remains_of(self, keys: Iterable[int]) -> list[Remains]:
        found = []
        for key in keys:
            if place := self.store.index.get(key):
                checksum = self.store.checksum_of(key, place)
                for _, closed_ms, _, _, size in self.store.row_at(place).tolist():
                    found.append(Remains(key, closed_ms, size, checksum))
        return found

    def note_lost(self, jobs: Sequence[LostResult]) -> None:
        """Keep a record that cannot be read for each, so that its job is not taken for one that never was."""
        if new := [Record(*job, b"") for job in jobs if self.store.index.get(job[0]) is None]:
            self.store.append(new)
            self.store.seal()  # or a start could take them for a torn write
            for record in new:
                self.note_corrupt(record.key, self.store.index.get(record.key) or 0)

    def add(self, jobs: Sequence[tuple[int, Closed, bytes]]) -> None:
        """Each is a key, its value, and the same value packed."""
        if not jobs:
            return
        self.store.append([Record(key, c.closed_ms, c.accepted_ms, packed) for key, c, packed in jobs])
        self.corrupt_keys.difference_update(key for key, _, _ in jobs)
        before, recent = self._recent
        recent.extend([key for key, _, _ in jobs])
        if (extra := len(recent) - MAX_RECENT_KEYS) > MAX_RECENT_KEYS:
            self._recent = before + extra, recent[extra:]
        with self._terms_lock:
            number, builder = self._building
            if number != self.store.active:
                self._building = self.store.active, TermsBuilder()
                with suppress(OSError):  # they can be rebuilt
                    self._save_terms(number, self._caught_up(number, builder, self.store.table(number)))
                number, builder = self._building
            if builder.jobs + len(jobs) == self.store.active_records:
                for _, closed, _ in jobs:
                    builder.add(closed)

    def erase(self, some: Sequence[int]) -> None:
        """With their search terms, which are built again when they are needed."""
        with self._terms_lock:
            if self._building[0] in self.store.erase(some):
                self._building = self._building[0], TermsBuilder()

    def _caught_up(self, number: int, builder: TermsBuilder, table: Rows) -> Terms:
        rest = table[builder.jobs :]
        for key, place in zip(rest["key"].tolist(), places(number, rest).tolist(), strict=True):
            record = self.store.read(key, place)
            builder.add(unpack_closed(record.payload) if record else None)
        return builder.build()

    def _save_terms(self, number: int, terms: Terms) -> None:
        if number in self.store.spans:
            self.store.folder.replace(
                file_name(number, "terms"), with_checksum(msgspec.msgpack.encode(terms))
            )

    def terms(self, number: int, table: Rows) -> Terms:
        """The search terms of at least the jobs in `table`."""
        with self._terms_lock:
            if number == self._building[0]:
                return self._caught_up(number, self._building[1], table)
        if stored := verified(self.store.folder.read(file_name(number, "terms"))):
            saved = msgspec.msgpack.decode(stored, type=Terms)
            if saved.has_readers and saved.jobs == len(table):  # a table rebuilt after damage has fewer rows
                return saved
        is_full = number < self.store.active
        terms = self._caught_up(number, TermsBuilder(), self.store.table(number))
        if is_full:
            with self._terms_lock, suppress(OSError):
                self._save_terms(number, terms)
        return terms

    def search(self, search: Search, amended: Amendments) -> Matches:
        since = search.since_ms or 0
        before = min(
            search.before or (1 << 63, 0), (1 << 63 if search.until_ms is None else search.until_ms, 0)
        )
        found: list[Listed] = []
        unreadable: list[int] = []
        spans = self.store.spans.copy()
        for number in sorted(spans, key=lambda number: spans[number].greatest_tag, reverse=True):
            if spans[number].greatest_tag < since or search.limit < 1:
                break
            if spans[number].least_tag <= before[0]:
                found = sorted(
                    [*found, *self._search_in(number, search, amended, since, before, unreadable)], key=_order
                )
                found = found[-search.limit :]
                if len(found) == search.limit:
                    since = found[0].accepted_ms
        return Matches(found[::-1], unreadable)

    def _search_in(
        self,
        number: int,
        search: Search,
        amended: Amendments,
        since: int,
        before: tuple[int, int],
        unreadable: list[int],
    ) -> Iterator[Listed]:
        table = self.store.table(number)
        keys, times = table["key"], table["tag"]
        wanted = (times >= since) & ((times < before[0]) | ((times == before[0]) & (keys < before[1])))
        filtered = search.labels or search.status or search.owner or search.text or search.workers
        if (filtered or search.reader or search.from_job) and wanted.any():
            relabelled = np.isin(keys, np.array(amended.relabelled_with(search.labels), np.uint64))
            wanted &= (terms := self.terms(number, table)).candidates(search)[: len(table)] | relabelled
            if reader := search.reader:
                shared = np.array([key for _, key in reader.changed or ()], np.uint64)
                wanted &= terms.readable(reader.teams)[: len(table)] | np.isin(keys, shared)
        rows, count = np.flatnonzero(wanted), 0
        for row in _newest_first(rows, times, keys, 2 * search.limit):
            key, place = int(keys[row]), number << 32 | int(table["offset"][row])
            try:
                record = self.record(key) if self.store.index.get(key) == place else None
            except Unreadable:
                unreadable.append(key)
                continue
            if record:
                closed = unpack_closed(record.payload)
                if matches_closed(search, key, closed, amended):
                    yield listed_closed(search, key, closed)
                    count += 1
                    if count == search.limit:
                        return
