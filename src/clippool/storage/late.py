"""Reports that came after their job closed.

They trickle in, so those that are new are appended, and sorted when they are read. Each record has a job's
new rows, and the place of its previous record. The tag is a digest of all its rows so far, with
their stamps and repeats, so two replicas whose tags agree hold the same. Where they differ, `merge` drops
the repeats.

A chain with a hole stays broken, whatever is merged into it, until its tag proves that the lost rows are
back, or a quorum can vouch for the job without it. The job is in doubt until then, or until every other
replica has given its copy. Damage that is found at a start may hide any job's records, and puts them all in
doubt.

What a replica cannot vouch for goes with what it has: one that is rebuilt from it inherits its broken chains,
its doubts, and how far its late reports have expired.
"""

import heapq
import logging
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import dropwhile
from typing import NamedTuple

import msgspec
import numpy as np

from clippool.model.provenance import Source
from clippool.protocol.placement.partitions import PARTITIONS, partition_of
from clippool.protocol.reports import crowding
from clippool.protocol.reports.crowding import NO_BULK, full_shards, late_bulk_of
from clippool.protocol.reports.late import Grouped, LateGaps, LateOfJob, LateRows, grouped, of_shards, ranked
from clippool.protocol.reports.values import Reports
from clippool.storage.index import MASK, Index, row_hashes
from clippool.storage.late_owed import Debt, Owed, table_of
from clippool.storage.late_packed import pack_pieces
from clippool.storage.late_parts import Digests, Outline, digests_of, is_large, of_parts
from clippool.storage.late_seen import RecentlySeen, Seen
from clippool.storage.late_tags import UNKNOWN_TAG, hashes, newest_tags, stamped, tag_for_all, tag_of, unfound
from clippool.storage.segment import Record
from clippool.storage.store import SegmentStore

MAX_UNSORTED_BYTES = 16 * 2**20  # while a job's records are read, which may hold any number of repeats
MAX_READ_AHEAD_BYTES = 4 * 2**20
MAX_TOLD_DOUBTS = 4096  # jobs in one `LateGaps`; past this, it names their partitions
NOWHERE = 1  # a place that no record can have

logger = logging.getLogger(__name__)


class ChainLink(msgspec.Struct, array_like=True, gc=False):
    previous: int  # a place, or 0
    rows: bytes  # in any order
    names: dict[int, Source]
    metrics: int
    stamps: bytes = b""
    is_restored: bool = False  # a backup gave the job's late reports back after they had expired
    lost: list[int] = []  # after `NOWHERE`: the tags of what it lacks. Before release 0.8, the record's

    @property
    def reports(self) -> Reports:
        return Reports(self.rows, self.names, self.metrics, self.stamps)


class _LinkInPlace(ChainLink):
    rows: memoryview  # type: ignore[assignment]  # of the record, which may hold all of a job's rows


class Chain(NamedTuple):
    """What can be read of a job's late reports."""

    key: int
    closed_ms: int
    reports: Reports
    lost: list[int]  # the tags of what it lacks
    is_restored: bool

    @property
    def is_whole(self) -> bool:
        return not self.lost


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(_LinkInPlace).decode


Ahead = dict[int, tuple[Record, ChainLink]]  # records that have been read already, by place


class Skimmed(NamedTuple):
    """A large chain with no hole and no mark, which was read a record at a time. Its rows were not kept."""

    closed_ms: int
    tag: int
    seen: Seen
    row_bytes: int  # the mean, with their sources
    repeats: int

    @property
    def tag_without_repeats(self) -> int:
        return int(stamped(self.seen.hashes, self.seen.stamps).sum())

    def outline(self) -> Outline:
        return Outline.of(self.closed_ms, self.tag, self.seen, self.row_bytes)


class Doubts(NamedTuple):
    partitions: frozenset[int]
    keys: frozenset[int]
    inherited: int  # how often doubts had been inherited by then


class _NotPlain(Exception):
    """A chain is missing, has a hole, has expired, or was restored."""


def _seen_in(found: Skimmed | Chain | None) -> Seen:
    if isinstance(found, Skimmed):
        return found.seen
    return Seen.of(found.reports) if found else Seen()


def _lost_before(record: Record, link: ChainLink) -> list[int]:
    """The tags of what is in the hole before this record."""
    if link.previous == NOWHERE:
        return link.lost or [record.tag]
    return [record.tag - tag_of(Reports(link.rows, {}, link.metrics, link.stamps)) & MASK]


def _rewritten(chain: Chain, tag: int = 0) -> Record:
    """The chain as one record. A broken one has the given tag, so that it equals no partial copy."""
    key, closed_ms, own, lost, is_restored = chain
    link = ChainLink(
        NOWHERE if lost else 0, own.rows, dict(own.names), own.metrics, own.stamps, is_restored, lost
    )
    return Record(key, closed_ms, tag if lost else tag_of(own, is_restored=is_restored), _encode(link))


def _debts(chain: Chain) -> list[Debt]:
    """They come from its rows, since no copy may give the tag that it is stored with."""
    tags = [tag_of(chain.reports)] if chain.is_whole else chain.lost + newest_tags(chain.reports)
    return [(chain.key, chain.closed_ms, tag) for tag in tags]


class LateReports:
    def __init__(self, store: SegmentStore, results: SegmentStore, on_corrupt: Callable[[], None]) -> None:
        self.store, self._results, self._on_corrupt = store, results, on_corrupt
        self.expired_before_ms = 0
        self.is_deleted: Callable[[int], bool] = lambda key: False
        self.owed = Owed(results.folder, on_corrupt)
        self._broken: dict[int, int] = {}  # by key, when the job closed
        self._seen = RecentlySeen()
        self.crowded: dict[int, bytes] = {}  # as in `crowding`. Replaced, never changed
        self._bulk: dict[int, int] = {}  # by key, the `late_bulk_of` chains that have lately got some
        self._offered: set[int] = set()  # broken chains that a whole copy did not mend
        self._doubted_partitions = frozenset(() if store.intact else range(PARTITIONS))
        self._inherited = 0
        self._doubted: dict[int, int] = {}  # by key, the tag that its chain had with the hole
        self.digests = Index(shares_values=True)
        self.digests.load((t["key"].copy(), t["tag"].copy()) for t in map(store.table, sorted(store.spans)))
        for partition in self.digests.partitions():
            keys, digests = self.digests.entries(partition)
            void = ~np.isin(keys, store.index.entries(partition)[0]) | (digests == 0)
            for key, digest in zip(keys[void].tolist(), digests[void].tolist(), strict=True):
                self.digests.discard(key, digest)
        if not store.intact:  # a lost manifest no longer says which partitions were dropped
            with suppress(OSError):
                self.drop(sorted(results.ever_dropped().difference(results.index.partitions())))

    @property
    def from_ms(self) -> int:
        """Late reports of jobs that closed before then may have been dropped as expired.

        It is stored, since a longer `keep_reports_s` brings none back. It follows the jobs that were dropped,
        and not the clock, which may have been far ahead.
        """
        return self._results.late_from_ms

    @property
    def is_in_doubt(self) -> bool:
        return bool(self._doubted_partitions) or bool(self._doubted)

    def doubts(self, key: int) -> bool:
        return partition_of(key) in self._doubted_partitions or key in self._doubted

    def all_doubts(self) -> Doubts:
        return Doubts(self._doubted_partitions, frozenset(self._doubted.copy()), self._inherited)

    def gaps(self, partitions: Iterable[int]) -> LateGaps:
        """`from_ms` also covers what has expired and is still stored, since that is not given out."""
        wanted = set(partitions)
        doubted = wanted & self._doubted_partitions
        rest = wanted - doubted
        tags = {key: tag for key, tag in self._doubted.copy().items() if partition_of(key) in rest}
        if len(tags) > MAX_TOLD_DOUBTS:
            doubted, tags = doubted.union(map(partition_of, tags)), {}
        end_ms = max((span.newest_ms + 1 for span in self.store.spans.copy().values()), default=0)
        return LateGaps(sorted(doubted), tags, max(self.from_ms, min(end_ms, self.expired_before_ms)))

    def inherit(self, gaps: Sequence[LateGaps], *, is_rebuilt: bool) -> None:
        """Take on what the donors of a recovery could not vouch for.

        One donor's clock may have been ahead. So its expiry counts only as far as this clock agrees, or
        all the donors do.
        """
        times = [one.from_ms for one in gaps] or [0]
        self._results.raise_late_from(max(min(times) * is_rebuilt, min(max(times), self.expired_before_ms)))
        for one in gaps if is_rebuilt else ():
            if one.partitions or one.tags:
                self._inherited += 1
                self._doubted_partitions = self._doubted_partitions.union(one.partitions)
                for key, tag in one.tags.items():
                    self._doubt(key, tag)
                self._store_doubt()

    def _doubt(self, key: int, tag: int) -> None:
        """No one copy ends two doubts that differ."""
        self._doubted[key] = tag if self._doubted.get(key, tag) == tag else UNKNOWN_TAG

    def _store_doubt(self) -> None:
        if self.is_in_doubt and self.store.intact:
            self.store.set_intact(False)

    def settle(self, doubts: Doubts) -> None:
        """Call once all other replicas have been copied from, with the doubts that there were before that."""
        if doubts.inherited == self._inherited:  # newer ones may need replicas that were not asked
            self._doubted_partitions -= doubts.partitions
            self._end_doubts(doubts.keys)

    def _end_doubts(self, keys: Iterable[int]) -> None:
        for key in keys:
            self._doubted.pop(key, None)
        if not self.is_in_doubt and not self.store.intact:
            self.store.set_intact(True)

    def note_merged(self, tags: Mapping[int, int]) -> None:
        """Whole chains with these tags have been merged. One with the tag of a broken chain had all of it."""
        same = [key for key, tag in tags.items() if self._doubted.get(key) == tag]
        broken = [key for key in same if key in self._broken and self.digests.get(key) == tags[key]]
        self._append(_rewritten(found._replace(lost=[])) for found in self.read_many(broken) if found)
        for key in broken:
            self._broken.pop(key, None)
        self._end_doubts([key for key in same if key not in self._broken])

    def restored(self) -> list[int]:
        """The jobs from before `from_ms` whose late reports a backup gave back."""
        keys = set[int]()
        for number, span in self.store.spans.copy().items():
            if max(span.oldest_ms, self.expired_before_ms) < self.from_ms:
                times = (table := self.store.table(number))["closed_ms"]
                keys.update(table["key"][(times >= self.expired_before_ms) & (times < self.from_ms)].tolist())
        return [found.key for found in self.read_many(sorted(keys)) if found and found.is_restored]

    def unpaid(self, debts: Sequence[Debt]) -> list[Debt]:
        """Those whose rows are not proven to be here."""
        kept = [debt for debt in debts if debt[1] >= self.expired_before_ms]
        chains = zip(kept, self.read_many([key for key, _, _ in kept]), strict=True)
        paid = {debt for debt, chain in chains if not unfound([debt[2]], [chain.reports] if chain else [])}
        return [debt for debt in debts if debt not in paid]

    def debts_of(self, jobs: Sequence[tuple[int, int]]) -> list[Debt]:
        """Each job is a key and when it closed. What has expired counts, though it may still be stored."""
        stored = self.debts_by_head([key for key, ms in jobs if ms < self.expired_before_ms]).values()
        return [debt for some in stored for debt in some] + self.owed.of(
            np.array([key for key, _ in jobs], np.uint64)
        )

    def debts_by_head(self, keys: Sequence[int]) -> dict[int, list[Debt]]:
        """What these jobs' expired chains will leave, by the place of each chain's newest record."""
        heads = [self.store.index.get(key) for key in keys]
        return {
            head: _debts(chain)
            for head, chain in zip(heads, self.read_many(keys, expired_too=True), strict=True)
            if head and chain and chain.closed_ms < self.expired_before_ms
        }

    def keys_in(self, number: int) -> list[int]:
        return sorted(set(self.store.table(number)["key"].tolist()))

    def take_offered(self) -> set[int]:
        """The broken chains of which a whole copy was seen since the last call."""
        offered, self._offered = self._offered, set()
        return offered

    def broken(self) -> dict[int, int]:
        broken = self._broken.copy().items()
        return {key: ms for key, ms in broken if ms >= self.expired_before_ms and self.store.index.get(key)}

    def read(self, key: int, shards: Collection[int] | None = None) -> Chain | None:
        """None if the job has no late reports here, or they have expired. `shards` is as in `of_shards`."""
        return self._read(key, {}, shards)

    def read_many(self, keys: Sequence[int], *, expired_too: bool = False) -> Iterator[Chain | None]:
        ahead = self._read_ahead(keys)
        return (self._read(key, ahead, expired_too=expired_too) for key in keys)

    def skim_many(
        self, keys: Sequence[int], *, expired_too: bool = False
    ) -> Iterator[Skimmed | Chain | None]:
        """As `read_many`, for callers that can do without a large chain's rows."""
        ahead = self._read_ahead(keys)
        for key in keys:
            yield self._skim(key, ahead) or self._read(key, ahead, expired_too=expired_too)

    def _read_ahead(self, keys: Sequence[int]) -> Ahead:
        """Quick for neighbouring keys, whose records lie side by side in each batch.

        So their chains are followed together, newest record first. A system call for each record would hand
        the GIL to the event loop and back.
        """
        heads = [(-place, key) for key in keys if (place := self.store.index.get(key))]
        heapq.heapify(heads)
        read, ahead, size = self.store.backward_reader(), Ahead(), 0
        while heads and size < MAX_READ_AHEAD_BYTES:
            place, key = heapq.heappop(heads)
            if record := read(key, -place):
                ahead[-place] = record, (link := _decode(record.payload))
                size += len(record.payload)
                if link.previous:
                    heapq.heappush(heads, (-link.previous, key))
        return ahead

    def _walk(self, key: int, ahead: Ahead) -> Iterator[tuple[Record, ChainLink]]:
        """A plain chain's records, newest first. Raises `_NotPlain` for one that only `_read` can judge."""
        if key in self._broken or not (place := self.store.index.get(key)):
            raise _NotPlain
        while place:
            found = ahead.get(place) or self._link(key, place)
            if not found or found[1].is_restored or found[0].closed_ms < self.expired_before_ms:
                raise _NotPlain
            yield found
            place = found[1].previous

    def _skim(self, key: int, ahead: Ahead) -> Skimmed | None:
        """None unless the chain is large and plain."""
        waiting, hashed, size_bytes, newest = list[ChainLink](), list[Seen](), 0, None
        with suppress(_NotPlain):
            for record, link in self._walk(key, ahead):
                newest = newest or (record.closed_ms, record.tag)
                waiting.append(link)
                if is_large(size_bytes := size_bytes + len(record.payload)):
                    hashed += [Seen.unsorted(one.reports) for one in waiting if one.rows]
                    waiting.clear()
            if newest and hashed:
                rows = Seen(*map(np.concatenate, zip(*hashed, strict=True)))
                hashed.clear()
                seen, count = Seen().plus(rows)[0], len(rows.shards)
                return Skimmed(*newest, seen, size_bytes // count, count - len(seen.shards))
        return None

    def packed_many(self, keys: Sequence[int]) -> Iterator[bytes | None]:
        """For a backup, as in `late_packed`. None for a job that has none, or whose chain is broken."""
        ahead = self._read_ahead(keys)
        for key in keys:
            try:
                pieces = (link.reports for _, link in self._walk(key, ahead))
                yield pack_pieces(pieces) if self.digests.get(key) else None
            except _NotPlain:
                found = self._read(key, ahead)
                is_given = found and found.is_whole and (found.reports.rows or found.is_restored)
                yield pack_pieces([found.reports]) if found and is_given else None

    def packed_broken(self, keys: Sequence[int], max_bytes: int) -> list[tuple[int, bytes, list[Debt]]]:
        """For a backup, the first few broken chains: each one's key, its readable rows, and its debts."""
        found = []
        for chain in map(self.read, sorted(self.broken().keys() & keys)):
            if chain and not chain.is_whole:
                rows = pack_pieces([chain.reports]) if chain.reports.rows else b""
                found.append((chain.key, rows, _debts(chain)))
                if (max_bytes := max_bytes - len(rows)) <= 0:
                    break
        return found

    def read_parts(self, key: int, tag: int, parts: Collection[int]) -> Reports | None:
        """These parts, `ranked`, as they were when the chain had this tag. None if that cannot be told."""
        with suppress(_NotPlain):
            links = dropwhile(lambda found: found[0].tag != tag, self._walk(key, {}))
            if pieces := [of_parts(link.reports, parts) for _, link in links]:
                return ranked(pieces[::-1])
        return None

    def held_parts(self, key: int) -> Digests | None:
        """None if only a whole copy will do, since that may prove what damage has cost."""
        found = next(self.skim_many([key]))
        if self.doubts(key) or (isinstance(found, Chain) and (found.lost or found.is_restored)):
            return None
        return digests_of(_seen_in(found))

    def _link(self, key: int, place: int) -> tuple[Record, ChainLink] | None:
        return (record, _decode(record.payload)) if (record := self.store.read(key, place)) else None

    def _read(
        self,
        key: int,
        ahead: Ahead,
        shards: Collection[int] | None = None,
        *,
        expired_too: bool = False,
    ) -> Chain | None:
        if not (head := self.store.index.get(key)):
            return None
        place, closed_ms, parts, unsorted_bytes = head, None, list[Reports](), 0
        oldest, is_restored, sorted_bytes = None, False, 0
        renewed: list[int] = []  # the newest tag from `_with_new_tag`. No copy may give an earlier one
        while place and (found := ahead.get(place) or self._link(key, place)):
            closed_ms, link = found[0].closed_ms, found[1]
            parts.append(of_shards(link.reports, shards))
            oldest, is_restored = found, link.is_restored
            if not link.rows and link.previous > NOWHERE:
                renewed = renewed or [found[0].tag]
            if (
                unsorted_bytes := unsorted_bytes + len(parts[-1].rows)
            ) > MAX_UNSORTED_BYTES + sorted_bytes // 4 and link.previous:
                parts, unsorted_bytes = [ranked(parts[::-1])], 0
                sorted_bytes = len(parts[0].rows)
            place = link.previous
        if place and shards is not None:  # only all its rows can show what a hole has cost
            chain = self._read(key, {})
            return chain._replace(reports=of_shards(chain.reports, shards)) if chain else None
        if closed_ms is None:
            closed_ms = int(self.store.row_at(head)["closed_ms"].max(initial=0))
        if place and self.store.index.get(key) != head:  # it was mended or dropped meanwhile
            return self._read(key, {}, expired_too=expired_too)
        if (has_expired := closed_ms < self.expired_before_ms) and not expired_too:
            return None
        lost = [] if not place else _lost_before(*oldest) if oldest else [self.digests.get(key) or 0]
        lost = lost and (renewed or lost)
        if not (lost := lost and unfound(lost, parts[::-1])):  # the log may have given the rows again
            self._broken.pop(key, None)
        elif has_expired:
            if place != NOWHERE and place >> 32 not in self.store.spans:  # it was owed when that segment went
                lost = [UNKNOWN_TAG]
        elif key not in self._broken:
            logger.error("the late reports of job %016x are damaged, and will be copied again", key)
            self._broken[key] = closed_ms
            self._doubt(key, self.digests.get(key) or 0)
            self._on_corrupt()
        return Chain(key, closed_ms, ranked(parts[::-1]), lost, is_restored)

    def note_corrupt(self, key: int, _place: int) -> None:
        """Reading the job shows whether the corrupt record is still part of its chain."""
        self.read(key)

    def add(self, batches: Iterable[LateRows]) -> None:
        """Append the rows that their chains lack. Those of a job that has expired are only owed."""
        for group in grouped(batches):
            keys, is_new = group.keys.tolist(), np.zeros(len(group.rows), bool)
            hashed, shards, seen = row_hashes(group.rows), group.rows["shard"], self._seen_of(keys)
            expired_before_ms = self.expired_before_ms
            for key, closed_ms, (start, end) in zip(
                keys, group.closed_ms.tolist(), group.spans(), strict=True
            ):
                more = Seen(hashed[start:end], group.stamps[start:end], shards[start:end])
                both, new = seen[key].plus(more)
                is_new[start + new] = True
                if closed_ms >= expired_before_ms:
                    seen[key] = both
            group.keep(is_new)
            self._owe_expired(group, expired_before_ms)
            if len(group.rows):
                added = np.add.reduceat(hashes(group.rows, group.stamps), group.starts)
                tags = (self.digests.get_many(group.keys) + added).tolist()
                links = self._links(group)
                self._count_bulk(group)
                self._store(list(map(Record, group.keys.tolist(), group.closed_ms.tolist(), tags, links)))
            for key, one in seen.items():
                if place := self.store.index.get(key):
                    self._seen.put(key, place, one)
                if full := full_shards(one.shards) + NO_BULK * (
                    self._bulk.get(key, 0) > crowding.MAX_BULK_BYTES
                ):
                    self.crowded = self.crowded | {key: full}

    def _count_bulk(self, group: Grouped) -> None:
        """Call before its rows are stored. A record holds its own copy of each source."""
        if not late_bulk_of(group.names.values()):
            return
        for key, (start, end) in zip(group.keys.tolist(), group.spans(), strict=True):
            if more := late_bulk_of(
                map(group.names.__getitem__, set(group.rows["worker"][start:end].tolist()))
            ):
                self._bulk[key] = (self._bulk.pop(key, 0) or self._stored_bulk(key)) + more
        for key in list(self._bulk)[: -crowding.MAX_CROWDED_JOBS]:
            del self._bulk[key]

    def _stored_bulk(self, key: int) -> int:
        """Up to a hole, if it has one."""
        bulk, place = 0, self.store.index.get(key)
        while place and (found := self._link(key, place)):
            bulk, place = bulk + late_bulk_of(found[1].names.values()), found[1].previous
        return bulk

    def _owe_expired(self, group: Grouped, before_ms: int) -> None:
        """They leave the group. Each is owed by itself, as it may repeat a row of a chain that is gone."""
        if (has_expired := group.closed_ms < before_ms).any():
            jobs = zip(group.keys.tolist(), group.closed_ms.tolist(), group.spans(), strict=True)
            debts = [
                (key, closed_ms, tag)
                for key, closed_ms, span in jobs
                if closed_ms < before_ms
                for tag in newest_tags(group.reports(*span))
            ]
            self._results.raise_late_from(max(closed_ms for _, closed_ms, _ in debts) + 1)
            self.owed.add(debts, are_capped=True)
            group.keep(~has_expired.repeat(np.diff(group.starts, append=len(group.rows))))

    def _seen_of(self, keys: Sequence[int]) -> dict[int, Seen]:
        seen, unknown = dict[int, Seen](), list[int]()
        for key in keys:
            if not (place := self.store.index.get(key)):
                seen[key] = Seen()
            elif key not in self._broken and (known := self._seen.get(key, place)):
                seen[key] = known
            else:
                unknown.append(key)
        for key, found in zip(unknown, self.skim_many(unknown, expired_too=True), strict=True):
            seen[key] = _seen_in(found)
        return seen

    def _links(self, group: Grouped) -> list[bytes]:
        """A record has only its own rows' sources, so that a deleted job leaves none in another's."""
        rows, size, workers = group.rows.tobytes(), group.rows.itemsize, group.rows["worker"].copy().data
        names, metrics, stamps = group.names, group.metrics, group.stamps.tobytes()
        return [
            _encode(
                ChainLink(
                    previous,
                    rows[start * size : end * size],
                    {key: names[key] for key in set(workers[start:end])},
                    metrics,
                    stamps[start * 8 : end * 8],
                )
            )
            for previous, (start, end) in zip(
                self.store.index.get_many(group.keys).tolist(), group.spans(), strict=True
            )
        ]

    def merge(
        self,
        offered: Sequence[LateOfJob],
        restored: Container[int] = (),
        *,
        backup_tags: Mapping[int, Sequence[int]] | None = None,
    ) -> None:
        """Rewrite each job's chain as one record with the offered reports and no repeats, if that changes
        or mends it. `restored` has the jobs whose copies have that mark.

        A backup gives the tags of the chains that it copied, where its rows do not. It also mends a loss of
        which no digest is known, such as another backup's expired reports.
        """
        is_backup = backup_tags is not None
        records, mended, held = list[Record](), list[int](), self.read_many([key for key, _, _ in offered])
        for key, closed_ms, reports in offered:
            old, tag = next(held) or Chain(key, closed_ms, Reports(), [], False), self.digests.get(key) or 0
            both = ranked([old.reports, reports])
            has_grown, old = both.rows != old.reports.rows, old._replace(reports=Reports())
            copied = (backup_tags or {}).get(key, ())
            mends = (UNKNOWN_TAG, *copied) if is_backup else ()
            lost = [] if tag in copied else [one for one in old.lost if one not in mends]
            lost = lost and unfound(unfound(lost, [reports]), [both])
            is_restored = old.is_restored or key in restored or (is_backup and closed_ms < self.from_ms)
            record = _rewritten(Chain(key, closed_ms, both, lost, is_restored), tag)
            del both  # like the old rows, it is freed before the next copy is made
            if record.tag != tag or lost != old.lost or (lost and has_grown):
                records.append(record)
            if lost:
                self._offered.add(key)
            elif old.lost:
                mended.append(key)
        self._append(records)
        for key in mended:
            self._broken.pop(key, None)
        self._end_doubts([key for key in mended if is_backup or self._doubted.get(key) != UNKNOWN_TAG])
        self.note_merged({one.key: one.tag for one in records if one.key not in self._broken})

    def with_old_tags(self, keys: Sequence[int]) -> list[int]:
        """The whole chains whose rows do not give their tags, so that no copy could prove to have them.
        Releases before 0.8 counted repeats, and those before 0.6 hashed only the shards."""

        def is_old(key: int, one: Skimmed | Chain) -> bool:
            if isinstance(one, Skimmed):
                return one.tag_without_repeats != one.tag
            return one.is_whole and tag_of(one.reports, is_restored=one.is_restored) != self.digests.get(key)

        chains = zip(keys, self.skim_many(keys, expired_too=True), strict=True)
        return [key for key, one in chains if one and is_old(key, one)]

    def renew_tags(self, keys: Sequence[int]) -> None:
        """A chain that has expired is not stored again, but a backup still lists its tag."""
        chains = zip(keys, self.skim_many(keys, expired_too=True), strict=True)
        records = [record for key, found in chains if (record := self._with_new_tag(key, found))]
        before_ms = self.expired_before_ms
        self._store([one for one in records if one.closed_ms >= before_ms])
        if expired := [one for one in records if one.closed_ms < before_ms]:
            table = table_of(one[:3] for one in expired)
            self.digests.set_many(table["key"], table["tag"])

    def _with_new_tag(self, key: int, found: Skimmed | Chain | None) -> Record | None:
        """A large chain with few repeats keeps them, and gets a record with no rows."""
        if isinstance(found, Skimmed):
            if found.repeats <= len(found.seen.shards):
                link = ChainLink(self.store.index.get(key) or NOWHERE, b"", {}, 1)
                return Record(key, found.closed_ms, found.tag_without_repeats, _encode(link))
            found = self._read(key, {}, expired_too=True)
        return _rewritten(found) if found and found.is_whole else None

    def make_whole(self, job: LateOfJob) -> None:
        """`job` has every late report that was saved, which may be none."""
        key, _, reports = job
        if found := self.read(key):
            self._append([_rewritten(found._replace(reports=ranked([found.reports, reports]), lost=[]))])
        self._broken.pop(key, None)
        self._end_doubts([key])

    def losses(self, keys: Sequence[int]) -> list[tuple[int, int, int]]:
        """For `note_lost`, the parts of those chains' tags that stand for several, which no rows give."""
        return [
            (chain.key, chain.closed_ms, tag)
            for chain in self.read_many(keys)
            if chain and len(chain.lost) > 1 and self.digests.get(chain.key) == tag_for_all(chain.lost)
            for tag in chain.lost
        ]

    def note_lost(self, jobs: Sequence[tuple[int, int, int]]) -> None:
        """Another replica had late reports of these jobs, and cannot read them. Having others is no answer,
        so the rows that are here follow a hole."""
        chains, held = dict[int, Chain](), self.read_many([key for key, _, _ in jobs])
        for (key, closed_ms, tag), found in zip(jobs, held, strict=True):
            old = chains.get(key) or found or Chain(key, closed_ms, Reports(), [], False)
            if tag not in (*old.lost, self.digests.get(key)) and unfound([tag], [old.reports]):
                chains[key] = old._replace(lost=[*old.lost, tag])
        self._append(_rewritten(chain, tag_for_all(chain.lost)) for chain in chains.values())
        for key in chains:
            self._broken.pop(key, None)  # so that the read finds it anew
            self.read(key)

    def _append(self, records: Iterable[Record]) -> None:
        """Each record is a whole chain, or all that is left of one."""
        records, before_ms = list(records), self.expired_before_ms
        expired = [one for one in records if one.closed_ms < before_ms]
        self._results.raise_late_from(max((one.closed_ms + 1 for one in expired), default=0))
        self.owed.add((*one[:2], tag) for one in expired for tag in _decode(one.payload).lost or [one.tag])
        self._store([one for one in records if one.closed_ms >= before_ms])

    def _store(self, records: Sequence[Record]) -> None:
        table = self.store.append([one for one in records if not self.is_deleted(one.key)])
        self.digests.set_many(table["key"], table["tag"])
        for key in table["key"][table["tag"] == 0].tolist():  # it has no rows
            self.digests.discard(key, 0)

    def remove(self, known: Mapping[int, list[Debt]], number: int) -> None:
        """Remove a segment that has expired. `known` is from `debts_by_head`, and saves reading them."""
        self._results.raise_late_from(self.store.spans[number].newest_ms + 1)
        heads = {key: self.store.index.get(key) or 0 for key in self.keys_in(number)}
        debts = {**known, **self.debts_by_head([key for key, head in heads.items() if head not in known])}
        self.owed.add(debt for head in heads.values() for debt in debts.get(head, ()))
        for key in self.store.remove(number)["key"].tolist():
            self.digests.discard(key, self.digests.get(key) or 0)

    def erase(self, keys: Sequence[int], some: Sequence[int]) -> None:
        """These jobs' records, which are at those places."""
        self.store.erase(some)
        for key in keys:
            self.digests.discard(key, self.digests.get(key) or 0)
            self._broken.pop(key, None)
        if doubted := self._doubted.keys() & keys:
            self._end_doubts(doubted)

    def drop(self, partitions: Sequence[int]) -> None:
        self.store.drop(partitions)
        for partition in partitions:
            self.digests.drop(partition)
