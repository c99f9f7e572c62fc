"""Records by key, in append-only segments, with an index in memory. The design is Bitcask's.

    manifest        which segments there must be, and which partitions were dropped
    NUMBER.data     records; only the last segment grows
    NUMBER.table    a full segment's keys and offsets, so that opening reads no records. Rebuilt if it is bad.

The index is built from verified bytes only, and the manifest tells whether any are missing. So a key that is
not in the index was never stored, unless `intact` is false. One thread writes, and any may read.
"""

import errno
import logging
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from typing import NamedTuple

import msgspec
import numpy as np

from clippool.model.rows import Rows
from clippool.protocol.placement.partitions import PARTITIONS
from clippool.storage import segment
from clippool.storage.checksums import Checksums
from clippool.storage.folder import Folder, LaterFormat, either_copy, twice, verified, with_checksum
from clippool.storage.index import Index, Keys, partitions_of
from clippool.storage.parity import STRIPE_BYTES, Parity, pages_in
from clippool.storage.segment import HEADER_BYTES, MARK_BYTES, TABLE, Record, Row, Slice, file_name
from clippool.storage.witness import Witness, sound_rows

FORMAT = 2
MAX_SEGMENT_RECORDS = 8192
MAX_SEGMENT_BYTES = 256 * 2**20
READ_AHEAD_BYTES = 2**18
READ_BEHIND_BYTES = 2**15

logger = logging.getLogger(__name__)


class Manifest(msgspec.Struct):
    format: int = FORMAT
    intact: bool = True
    lengths: dict[int, int] = {}  # by segment; 0 for the one that grows
    dropped: dict[int, int] = {}  # by partition, the place before which its records are void
    late_from_ms: int = 0  # in the store of results: see `LateReports.from_ms`
    counted_from_ms: int = 0  # likewise: counted reports of jobs that closed before then may have expired
    # The places of deleted jobs' records, whose headers stay, and those whose payloads may not be zeros yet.
    erased: list[int] | msgspec.UnsetType = msgspec.UNSET
    erasing: list[int] | msgspec.UnsetType = msgspec.UNSET


class Span(NamedTuple):
    """The extremes among a segment's records."""

    oldest_ms: int
    newest_ms: int
    least_tag: int
    greatest_tag: int


def places(number: int, table: Rows) -> Keys:
    """A record's place is its segment's number and its offset. Places ascend in the order of writing."""
    return table["offset"].astype(np.uint64) | np.uint64(number << 32)


class SegmentStore:
    """With `must_exist`, an empty folder is damage. With a `witness`, a key needs all its records."""

    def __init__(
        self,
        folder: Folder,
        segment_records: int = MAX_SEGMENT_RECORDS,
        *,
        must_exist: bool = False,
        witness: Witness | None = None,
        parity_folder: Folder | None = None,
        keeps_checksums: bool = False,
    ) -> None:
        self._checksums = Checksums(folder) if keeps_checksums else None
        self._parity = Parity(folder, parity_folder) if parity_folder else None
        self.folder, self._segment_records, self._witness = folder, segment_records, witness
        self.index = Index()  # of places
        self.spans: dict[int, Span] = {}  # of the segments that have records
        self.active = 0
        self._end = MARK_BYTES
        self._rows: dict[int, bytearray] = {}  # the tables that are not on disk, as the active segment's
        self._void_before = np.zeros(PARTITIONS, np.uint64)
        self._deferred: deque[Callable[[], None]] = deque()  # writes that opening the store needs, in order
        self._is_damaged = False  # found while opening, and not yet in the manifest
        self._rotten = -1  # the last segment in which a record was found bad while it grew
        self._with_gaps: set[int] = set()  # full segments with bytes that damage has left in no row
        sizes = folder.sizes()
        witnessed = witness.numbers() if witness else set()
        self._manifest = self._read_manifest(sizes, witnessed)
        self._manifest.intact &= bool(sizes) or not must_exist
        for partition, place in self._manifest.dropped.items():
            self._void_before[partition] = place
        self._erased = frozenset(self._manifest.erased or ())
        self.index.load(self._load(sizes))
        if self._checksums:
            self._checksums.complete(self.active, self.table(self.active))
        with suppress(OSError):  # a full disk can still be read
            self._catch_up()
            for number in sorted(self.spans.keys() - witnessed):
                self._keep_witnessed(number)
            if self._parity:
                self._parity.keep_only(set(map(file_name, self._manifest.lengths)))

    def _catch_up(self) -> None:
        """Do the writes that opening deferred. Call before any other write."""
        while self._deferred:
            self._deferred[0]()
            self._deferred.popleft()

    @property
    def intact(self) -> bool:
        return self._manifest.intact and not self._is_damaged

    def set_intact(self, intact: bool) -> None:
        self._catch_up()
        self._save(intact=intact)
        self._is_damaged = False

    @property
    def late_from_ms(self) -> int:
        return self._manifest.late_from_ms

    def raise_late_from(self, ms: int) -> None:
        if ms > self.late_from_ms:
            self._catch_up()
            self._save(late_from_ms=ms)

    @property
    def counted_from_ms(self) -> int:
        return self._manifest.counted_from_ms

    def raise_counted_from(self, ms: int) -> None:
        if ms > self.counted_from_ms:
            self._catch_up()
            self._save(counted_from_ms=ms)

    def ever_dropped(self) -> set[int]:
        return set(self._manifest.dropped)

    @property
    def end(self) -> int:
        """The place of the next record."""
        return self.active << 32 | self._end

    @property
    def active_records(self) -> int:
        return len(self._rows[self.active]) // TABLE.itemsize

    def _save(self, **changes: object) -> None:
        manifest = msgspec.structs.replace(self._manifest, **changes)
        self.folder.replace("manifest", twice(msgspec.msgpack.encode(manifest)))
        self._manifest = manifest

    def _read_manifest(self, sizes: dict[str, int], witnessed: set[int]) -> Manifest:
        numbers = sorted(witnessed.union(int(name[:-5]) for name in sizes if name.endswith(".data")))
        if stored := either_copy(self.folder.read("manifest")):
            if (version := msgspec.msgpack.decode(stored)["format"]) != FORMAT:
                raise LaterFormat(self.folder, version)
            manifest = msgspec.msgpack.decode(stored, type=Manifest)
        else:  # a crash in the very first start leaves one segment with no records
            manifest = Manifest(intact="manifest" not in sizes and sum(sizes.values()) <= MARK_BYTES)
            manifest.intact |= sizes.keys() - {file_name(0, "rows")} == {file_name(0), "manifest.partial"}
        last = max(manifest.lengths, default=-1)
        for number in numbers:
            if number > last:
                manifest.lengths[number] = 0
            elif number not in manifest.lengths:
                self._deferred.append(partial(self._unlink, number))
        return manifest

    def _load(self, sizes: dict[str, int]) -> Iterator[tuple[Keys, Keys]]:
        lengths = dict(self._manifest.lengths)
        erased, with_erased = (
            np.array(list(self._erased), np.uint64),
            {place >> 32 for place in self._erased},
        )
        self.active, can_grow = max(lengths, default=-1), False
        for number, length in sorted(lengths.items()):
            name, size = file_name(number), sizes.get(file_name(number), 0)
            table = self._stored_table(number) if size == length > 0 else None
            if table is None and length and size < length:
                table = self._table_if_mended(number, sizes)
            if table is None:
                rows, end, whole = self._scan(name, size, length)
                # An old copy of the segment must not grow, or a new record could land on an erased place.
                whole &= not any(number << 32 | end <= place < number + 1 << 32 for place in self._erased)
                table = np.array(rows, TABLE)
                if len(lost := self._lost_rows(number, table)):  # they stay, and fail when they are read
                    table, whole = np.sort(np.append(table, lost), order="offset"), False
                if not whole:
                    logger.error("%s/%s is damaged; the other replicas will refill it", self.folder, name)
                    self._is_damaged = True
                    self._deferred.append(partial(self._save, intact=False))
                if size < MARK_BYTES and not len(table):
                    del lengths[number]
                    continue
                end = end if whole else max(size, MARK_BYTES)  # a bad page may refuse any change
                if size < MARK_BYTES:
                    self._deferred.append(partial(self.folder.replace, name, segment.mark(end)))
                else:  # a killed run may have left records in the page cache alone, so this sync goes first
                    self._deferred.appendleft(partial(self.folder.truncate, name, end))
                self._rows[number], self._end = bytearray(table.tobytes()), end
                if number == self.active and whole:
                    self._deferred.append(partial(self.folder.write, name, 0, segment.mark(end), sync=False))
                    self._deferred.append(partial(self._keep_witnessed, number))
                    can_grow = True
                else:
                    lengths[number] = end
                    self._deferred.append(partial(self._save_table, number))
                    if self._parity:
                        self._deferred.append(partial(self._parity.cut, name, end))
            self._widen(number, table)
            self._note_gaps(number, table, lengths[number])
            if number in with_erased:
                table = table.compress(~np.isin(places(number, table), erased))
            keys, at = table["key"], places(number, table)
            live = at >= self._void_before[partitions_of(keys)] if self._manifest.dropped else slice(None)
            yield keys[live].copy(), at[live]
        if can_grow:
            self._deferred.append(partial(self._save, lengths=lengths))
        else:
            self._deferred.append(partial(self._start_segment, lengths, self.active + 1))
            self.active, self._end = self.active + 1, MARK_BYTES
            self._rows[self.active] = bytearray()

    def _scan(self, name: str, size: int, at_least: int) -> tuple[list[Row], int, bool]:
        """As `segment.scan`, once parity has rebuilt what it can."""
        rows, end, whole = segment.scan(self.folder, name, size, at_least)
        if whole or not self._parity:
            return rows, end, whole
        self._parity.mend(name, 0, size)
        with suppress(OSError):
            if not either_copy(self.folder.read(name, 0, MARK_BYTES)) and self._parity.ends_at(name, size):
                self.folder.write(name, 0, segment.mark(size), sync=False)
        return segment.scan(self.folder, name, size, at_least)

    def _lost_rows(self, number: int, found: Rows) -> Rows:
        if not self._witness:
            return found[:0]
        if (known := self._stored_table(number)) is None:
            known = np.append(
                self._witness.rows(number), sound_rows(self.folder.read(file_name(number, "rows")))
            )
            known = known.take(np.unique(known["offset"], return_index=True)[1])
        return known.compress(~np.isin(known["offset"], found["offset"]))

    def _keep_witnessed(self, number: int) -> None:
        if self._witness:
            self._witness.keep(number, self.table(number))

    def _table_if_mended(self, number: int, sizes: dict[str, int]) -> Rows | None:
        """The table of a segment that was cut short or deleted, if all that it lost was stored again."""
        if self._witness or (table := self._stored_table(number)) is None:
            return None
        lost = table["key"][table["offset"] + HEADER_BYTES + table["size"] > sizes.get(file_name(number), 0)]
        for later, length in self._manifest.lengths.items():
            if later > number and len(lost):
                if (known := self._stored_table(later)) is None:
                    name = file_name(later)
                    rows = segment.scan(self.folder, name, sizes.get(name, 0), length)[0]
                    known = np.array(rows, TABLE)
                lost = lost[~np.isin(lost, known["key"])]
        return None if len(lost) else table

    def _widen(self, number: int, table: Rows) -> None:
        if len(table):
            times, tags = table["closed_ms"], table["tag"]
            new = Span(int(times.min()), int(times.max()), int(tags.min()), int(tags.max()))
            old = self.spans.get(number, new)
            self.spans[number] = Span(*(f(a, b) for f, a, b in zip((min, max) * 2, old, new, strict=True)))

    def _note_gaps(self, number: int, table: Rows, length: int) -> None:
        if MARK_BYTES + HEADER_BYTES * len(table) + int(table["size"].sum()) < length:
            self._with_gaps.add(number)

    def _stored_table(self, number: int) -> Rows | None:
        stored = verified(self.folder.read(file_name(number, "table")))
        return None if stored is None else np.frombuffer(stored, TABLE)

    def _write_table(self, number: int, table: Rows) -> None:
        self.folder.replace(file_name(number, "table"), with_checksum(table.tobytes()))

    def _save_table(self, number: int) -> None:
        self._write_table(number, self.table(number))
        del self._rows[number]

    def table(self, number: int) -> Rows:
        """A row for each record of the segment, whether or not the index still points to it."""
        if (growing := self._rows.get(number)) is not None:
            return np.frombuffer(bytes(growing), TABLE)
        if (table := self._stored_table(number)) is not None:
            return table
        length = self._manifest.lengths.get(number, 0)
        rows, _, whole = self._scan(file_name(number), length, length)
        if not whole and number in self._manifest.lengths:
            raise FileNotFoundError(f"{self.folder}/{file_name(number)} is damaged, and so is its table")
        return np.array(rows, TABLE)

    def row_at(self, place: int) -> Rows:
        """The record's row, which outlasts damage to the record. Empty if its segment was removed."""
        table = self.table(place >> 32)
        return table.compress(table["offset"] == place & 0xFFFFFFFF)

    def read(self, key: int, place: int) -> Record | None:
        """None if it is erased, or if it fails its checksum and parity cannot rebuild it."""
        if place in self._erased:
            return None
        name, at = file_name(place >> 32), place & 0xFFFFFFFF
        if not (record := segment.read(self.folder, name, at, key)) and self._parity:
            self._parity.mend(name, at, at + segment.FIRST_READ_BYTES)
            self._parity.mend(name, at, segment.end_of(self.folder, name, at))
            record = segment.read(self.folder, name, at, key)
        if not record:
            self._note_rot(place >> 32)
        return record

    def _note_rot(self, number: int) -> None:
        """A growing segment is sealed before the next write. Its table then says whose the bad records
        were, which the next start could not tell from the segment, and would take for lost jobs."""
        if number == self.active:
            self._rotten = number

    def _seal_if_rotten(self) -> None:
        if self._rotten == self.active:
            self.seal()

    def read_slice(self, key: int, place: int, start: int, size: int) -> Slice | None:
        return segment.read_slice(self.folder, file_name(place >> 32), place & 0xFFFFFFFF, key, start, size)

    def checksum_of(self, key: int, place: int) -> int | None:
        """Of the record's payload as it was written, or None if that is lost."""
        if head := self.read_slice(key, place, 0, 0):
            return head.checksum
        return self._checksums.of(place >> 32, key, place & 0xFFFFFFFF) if self._checksums else None

    def read_many(self, keys: Iterable[int]) -> Iterator[Record | None]:
        """Quick for keys in the order of their places, since one read then serves many records."""
        start, data = 0, b""
        for key in keys:
            if (place := self.index.get(key)) is None:
                yield None
                continue
            if not 0 <= place - start < len(data) - segment.FIRST_READ_BYTES:
                is_next = 0 <= place - start <= len(data)
                size = READ_AHEAD_BYTES if is_next else segment.FIRST_READ_BYTES
                start, data = place, self.folder.read(file_name(place >> 32), place & 0xFFFFFFFF, size)
            yield segment.parse(data, key, place - start) or self.read(key, place)

    def backward_reader(self) -> Callable[[int, int], Record | None]:
        """A `read` that is quick for places in descending order, since one read then serves many records."""
        start, data = 0, b""

        def read(key: int, place: int) -> Record | None:
            nonlocal start, data
            if not 0 <= place - start < len(data):
                start = place - min(place & 0xFFFFFFFF, READ_BEHIND_BYTES)
                size = place - start + segment.FIRST_READ_BYTES
                data = self.folder.read(file_name(place >> 32), start & 0xFFFFFFFF, size)
            return segment.parse(data, key, place - start) or self.read(key, place)

        return read

    def append(self, records: Sequence[Record]) -> Rows:
        """Append durably, to one segment, and return the rows. A record replaces any earlier one of its
        key."""
        if not records:
            return np.zeros(0, TABLE)
        self._catch_up()
        self._seal_if_rotten()
        if self.active_records >= self._segment_records or self._end >= MAX_SEGMENT_BYTES:
            self.seal()
        table, checksums, data = segment.pack(records, self._end)
        name, end = file_name(self.active), self._end + len(data)
        try:
            self.folder.write(name, self._end, data, sync=True)
            self.folder.write(name, 0, segment.mark(end), sync=False)
        except OSError as error:
            if error.errno == errno.EIO:  # a write to part of a page fails if that page cannot be read
                self._note_rot(self.active)
            raise
        if self._witness:
            with suppress(OSError):  # `mend` makes up for it
                self._witness.add(self.active, self.active_records, table)
        if self._parity:
            self._parity.cover(name, self._end, end, are_new=True)
        if self._checksums:
            self._checksums.add(self.active, table, checksums)
        self._end = end
        self._rows[self.active] += table.tobytes()
        self._widen(self.active, table)
        self.index.set_many(table["key"], places(self.active, table))
        return table

    def seal(self) -> None:
        self._catch_up()
        number, length = self.active, self._end
        try:
            self.folder.truncate(file_name(number), length)  # a failed write may have left more
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            length = self.folder.sizes().get(file_name(number), length)
        if self._checksums:
            self._checksums.save(number)
        self._write_table(number, table := self.table(number))
        self._start_segment(self._manifest.lengths | {number: length}, number + 1)
        self._note_gaps(number, table, length)
        del self._rows[number]

    def _start_segment(self, lengths: dict[int, int], number: int) -> None:
        self._remove_parity(number)
        self.folder.replace(file_name(number), segment.mark(MARK_BYTES))
        if self._witness:
            self._witness.keep(number, np.zeros(0, TABLE))
        self._save(lengths=lengths | {number: 0})
        self._rows[number] = bytearray()
        self.active, self._end = number, MARK_BYTES
        with suppress(OSError):
            self.folder.remove(file_name(number - 1, "rows"))

    def remove(self, number: int) -> Rows:
        """Delete a segment. Returns the rows that the index loses with it."""
        self._catch_up()
        if number == self.active:
            self.seal()
        table = self.table(number)
        self._save(lengths={n: length for n, length in self._manifest.lengths.items() if n != number})
        self.spans.pop(number, None)
        entries = zip(table["key"].tolist(), places(number, table).tolist(), strict=True)
        lost = np.array([self.index.discard(key, place) for key, place in entries], bool)
        self._unlink(number)
        return table.compress(lost)

    def free(self, number: int) -> None:
        """Give back the space of a segment that is to be removed, on a disk too full to record that."""
        self._note_rot(number)
        self._remove_parity(number)
        self.folder.truncate(file_name(number), MARK_BYTES)

    def _remove_parity(self, number: int) -> None:
        if self._parity:
            self._parity.remove(file_name(number))

    def _unlink(self, number: int) -> None:
        self._remove_parity(number)
        if self._checksums:
            self._checksums.remove(number)
        for kind in ("terms", "table", "rows", "data"):
            self.folder.remove(file_name(number, kind))
        if self._witness:
            self._witness.remove(number)

    def drop(self, partitions: Sequence[int]) -> None:
        """Drop these partitions' records. A segment is deleted once all of its records are dropped."""
        if not (held := sorted(set(partitions) & set(self.index.partitions()))):
            return
        self._catch_up()
        self._save(dropped=self._manifest.dropped | dict.fromkeys(held, self.end))
        self._void_before[held] = self.end
        for partition in held:
            self.index.drop(partition)
        for number in list(self.spans):
            table = self.table(number)
            if (places(number, table) < self._void_before[partitions_of(table["key"])]).all():
                self.remove(number)

    def places_of(self, keys: Keys) -> list[int]:
        """Of all these keys' records that are not erased, also those that were replaced or dropped."""
        found = list[int]()
        for number in self.spans.copy():
            table = self.table(number)
            found += places(number, table.compress(np.isin(table["key"], keys))).tolist()
        return [place for place in found if place not in self._erased]

    def erase(self, some: Sequence[int]) -> set[int]:
        """Overwrite these records with zeros, and any that a crash left. Returns their segments' numbers."""
        if not (
            erasing := [
                place for place in {*some, *(self._manifest.erasing or ())} if place >> 32 in self.spans
            ]
        ):
            return set()
        self._catch_up()
        erased = sorted(place for place in self._erased.union(erasing) if place >> 32 in self.spans)
        self.folder.write(file_name(self.active), 0, segment.mark(self._end), sync=True)  # or zeros look torn
        self._save(erased=erased, erasing=erasing)
        self._erased = frozenset(erased)
        for number in sorted(numbers := {place >> 32 for place in erasing}):
            table = self.table(number)
            rows = table.compress(np.isin(places(number, table), np.array(erasing, np.uint64)))
            for key, _, _, at, _ in rows.tolist():
                self.index.discard(key, number << 32 | at)
            self._zero(
                number, [range(at + HEADER_BYTES, at + HEADER_BYTES + size) for *_, at, size in rows.tolist()]
            )
            self.folder.remove(file_name(number, "terms"))
        self._save(erasing=[])
        return numbers

    def erase_gaps(self, deleted: Container[int]) -> None:
        """Overwrite what damage has left of records that lost their headers, and so may be anyone's.

        No read reaches those bytes. Still, parity first rebuilds what it can. A record whose header is sound
        again is spared unless its job is deleted, and so is a page that the disk cannot read just now.
        """
        for number in sorted(self._with_gaps.intersection(self._manifest.lengths)):
            self._catch_up()
            name, length, rows = (
                file_name(number),
                self._manifest.lengths[number],
                self.table(number).tolist(),
            )
            found = set(self._scan(name, length, length)[0]).difference(rows)
            spared = [row for row in found if row[0] not in deleted]
            pages = (page for gap in segment.gaps(rows + spared, length) for page in pages_in(gap))
            self._zero(number, [page for page in pages if self.folder.read(name, page.start, 1)])
            if self._parity:
                self._parity.cut(name, length)
            if not spared:
                self._with_gaps.discard(number)

    def _zero(self, number: int, parts: list[range]) -> None:
        for _, in_stripe in groupby(parts, lambda part: part.start // STRIPE_BYTES):
            self._zero_together(number, list(in_stripe))

    def _zero_together(self, number: int, payloads: list[range]) -> None:
        name, start, end = file_name(number), payloads[0].start, payloads[-1].stop

        def write() -> None:
            for one in payloads:
                self.folder.write(name, one.start, bytes(len(one)), sync=one is payloads[-1])

        if not self._parity:
            write()
            return
        self._parity.overwrite(name, start, end, write)
        length = self._manifest.lengths[number] or self._end
        self._parity.cover(name, start, min(length, -(-end // STRIPE_BYTES) * STRIPE_BYTES))

    def find_corrupt(self, number: int, last_bytes: int = 2**32) -> Iterator[list[tuple[int, int]]]:
        """Reads a segment in small steps, and gives the key and place of each bad record in the step.

        It also makes any parity that is missing.
        """
        table = self.table(number)
        ends = table["offset"].astype(np.int64) + HEADER_BYTES + table["size"]
        start = int(ends.searchsorted(ends.max(initial=0) - last_bytes))
        while start < len(table):
            first = int(table["offset"][start])
            stop = max(start + 1, int(ends.searchsorted(first + READ_AHEAD_BYTES)))
            end = int(ends[stop - 1])
            data = self.folder.read(file_name(number), first, end - first)
            bad = [
                (key, number << 32 | at)
                for key, _, _, at, _ in table[start:stop].tolist()
                if not segment.parse(data, key, at - first)
                and number << 32 | at not in self._erased
                and not self.read(key, number << 32 | at)
            ]
            if self._parity and (stop == len(table) or first // STRIPE_BYTES < end // STRIPE_BYTES):
                self._parity.cover(file_name(number), first, end)
            yield bad
            start = stop

    def check_files(self) -> None:
        self._catch_up()
        self._seal_if_rotten()
        if not self.folder.read(name := file_name(self.active), 0, 1):
            if not self.folder.sizes().get(name):
                raise FileNotFoundError(f"{self.folder}/{name}")
            self._note_rot(self.active)

    def mend(self, number: int) -> None:
        """Rewrite the manifest, or the segment's table, checksums or witness, if one is corrupt."""
        self._catch_up()
        if self.folder.read("manifest") != twice(msgspec.msgpack.encode(self._manifest)):
            self._save()
        if self._manifest.lengths.get(number) and self._stored_table(number) is None:
            self._write_table(number, self.table(number))
        if self._manifest.lengths.get(number) and self._checksums:
            self._checksums.complete(number, self.table(number))
            self._checksums.save(number)
        if number in self._manifest.lengths:
            self._keep_witnessed(number)
