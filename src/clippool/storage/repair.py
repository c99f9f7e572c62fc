"""Copies what one archive lacks from another. It has no sockets and no clock.

To find the difference, the asker sends a digest of each partition. It cuts the sorted keys of those that
differ into short ranges, and sends a digest of each of these. The donor lists its keys in the ranges that
differ. Both work from their indexes, so no history is read. The walk goes through the keys once, however many
jobs close meanwhile.
"""

import asyncio
import logging
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate
from typing import Any, NamedTuple

import msgspec
import numpy as np

from clippool.model.errors import Unavailable
from clippool.protocol.placement.partitions import PARTITION_SHIFT
from clippool.protocol.reports.values import Closed
from clippool.storage.archive import Archive, Item, Kind, timing
from clippool.storage.blobs import Blobs, joined
from clippool.storage.folder import verified, with_checksum
from clippool.storage.grants import Grant
from clippool.storage.index import Index, Keys
from clippool.storage.late_owed import Debt
from clippool.storage.late_parts import EarlyLast, Outline
from clippool.storage.results import LostResult, Remains
from clippool.storage.segment import Slice

RANGE_KEYS = 64
MAX_COMPARED_KEYS = 32_768  # in one message
# A job's late reports are many small records.
MAX_FETCHED_KEYS: dict[Kind, int] = {"results": 1024, "counted": 1024, "late": 128}
# A page ends with the value that passes this; larger reports come in slices.
MAX_FETCHED_BYTES = 2**20
MAX_ROUTINE_LATE_KEYS = 16_384  # compared with each holder in a routine repair
MAX_DIFFERING_TIMES = 3  # then a job's late reports are copied, though more keep coming
MAX_SORTED_KEYS = 2**20  # held at once, to be fetched in the donor's order
LAST_KEY = 2**64 - 1
# The least processor time that a page takes at either end, for pacing where it was not measured.
ITEM_S: dict[Kind, float] = {"results": 3e-5, "counted": 3e-5, "late": 1e-4}
BYTE_S, COMPARED_KEY_S = 4e-9, 5e-8

logger = logging.getLogger(__name__)


class ComparePartitions(msgspec.Struct, tag=3):
    """Answered with the partitions whose digests differ."""

    kind: Kind
    partitions: list[int]
    digests: list[int]
    is_routine: bool = False  # then a replica that knows itself to be behind names none


class Compare(msgspec.Struct, tag=1):
    kind: Kind
    partitions: list[int]
    starts: bytes  # of the ranges, as ascending uint64
    last: int  # the end of the last range, inclusive
    digests: bytes


class Differing(msgspec.Struct):
    keys: bytes
    values: bytes  # from the donor's index
    last: int  # how far the donor got


class FetchItems(msgspec.Struct, tag=2):
    kind: Kind
    keys: list[int]
    remains: list[Remains] = []  # of the results that the asker cannot read
    debts_of: list[tuple[int, int]] = []  # jobs, by key and closing time
    granted_bytes: int | None = None  # the page ends with the value that passes this
    takes_outlines: bool = False


class FetchParts(msgspec.Struct, tag=5):
    """Only for a donor that gave an `Outline`. Answered with `FetchedParts`."""

    key: int
    tag: int
    parts: list[int]


class FetchedParts(msgspec.Struct):
    blob: int
    size: int
    work_s: float


class FetchSlice(msgspec.Struct, tag=4):
    """Answered with a `Slice` of a job's packed counted reports or else of a blob, or with None."""

    key: int
    start: int
    blob: int = msgspec.field(default=0, name="parcel")


class FetchedItems(msgspec.Struct):
    items: list[Item]
    done: int  # how many of the keys this answers
    has_more_later: bool  # some that it lacks are still on their way to its archive
    large: list[tuple[int, int, int]] = []  # to fetch in slices: a key, when its job closed, and the size
    broken: list[tuple[int, int, int]] = []  # late reports that it cannot read: a key, that time, a digest
    # By key, for those of `large` that are late reports.
    blobs: dict[int, int] = msgspec.field(default={}, name="parcels")
    restored: list[int] = []  # keys of late reports that a backup gave back after they had expired
    lost: list[LostResult] = []  # no holder can read them
    debts: list[Debt] = []  # of the results in `items`, and of `FetchItems.debts_of`
    # For those of `broken` whose digest stands for several losses: each of those, in the same form.
    losses: list[tuple[int, int, int]] = []
    gone: list[int] = []  # keys of counted reports that it lacks, as did every other holder when it asked
    work_s: float = 0  # the processor time that the donor took to read the page
    outlines: dict[int, Outline] = {}  # by key, of late reports to fetch in parts
    # Keys of the request's `remains`: the jobs that are open here with a vote that those resemble, and the
    # jobs whose votes this disk has lost.
    unproven: list[int] = []
    forgotten: list[int] = []
    remains: list[Remains] = []  # of the results that the donor cannot read


class AskNews(msgspec.Struct):
    """Answered with `News`. It travels apart from a `Request`, which releases before 0.5.1 must decode."""

    run_id: int
    position: int
    with_unarchived: bool


class News(msgspec.Struct):
    run_id: int
    position: int
    keys: list[int] | None  # of the results archived since the position asked for, if that is known
    unarchived: list[int]


class OnlyVotesLeft(Unavailable):
    """A donor gave all but some damaged results, each of which resembles a vote of this replica."""

    def __init__(self, reason: str, keys: set[int]) -> None:
        super().__init__(reason)
        self.keys = keys


Holders = Callable[[int], Sequence[str]]  # of a partition
Request = ComparePartitions | Compare | FetchItems | FetchSlice | FetchParts


def _numbers(data: bytes) -> Keys:
    return np.frombuffer(data, np.uint64)


def _digests(index: Index, keys: Keys, values: Keys, starts: Keys) -> Keys:
    """For each range, the sum of its entries' hashes."""
    sums = np.append(np.uint64(0), index.hashes(keys, values).cumsum())
    digests: Keys = np.diff(sums[np.append(keys.searchsorted(starts), len(keys))])
    return digests


def seal(message: object) -> bytes:
    return with_checksum(msgspec.msgpack.encode(message))


def unseal(body: bytes, kind: Any) -> Any:
    if (data := verified(bytes(body))) is None:
        raise Unavailable("a message between replicas was damaged on its way")
    return msgspec.msgpack.decode(data, type=kind)


async def _nothing(*_: object) -> None:
    pass


@contextmanager
def _unless_disk_fails() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise Unavailable(f"the archive's disk failed: {error}") from error


class _LateTurn(NamedTuple):
    start: int  # the partition at which the next comparison starts
    differing: dict[int, tuple[int, int]]  # by key: the holder's digest, and how often it has differed


class Repair:
    """`ask` sends a message to the named reducer's `answer`, or raises `Unavailable`.

    `is_on_its_way` says whether the archive may yet get a job from this reducer's own log, and `flush` moves
    such jobs there. `rest` is awaited after each page from a donor, with the work that it took.
    """

    def __init__(
        self,
        archive: Archive,
        ask: Callable[[str, bytes], Awaitable[bytes]],
        is_on_its_way: Callable[[int], bool] = lambda key: False,
        flush: Callable[[], Awaitable[None]] = _nothing,
        rest: Callable[[str, float], Awaitable[None]] = _nothing,
    ) -> None:
        self._archive, self._ask, self._is_on_its_way = archive, ask, is_on_its_way
        self._flush, self._rest = flush, rest
        self._late_turns: dict[str, _LateTurn] = {}  # by holder
        self._late_copied: dict[str, set[int]] = {}  # by holder, the partitions compared in full
        self._debts_copied: set[str] = set()  # the holders that have given theirs since damage took some
        self._grants = {kind: Grant() for kind in MAX_FETCHED_KEYS}
        self.late_donors: list[str] = []  # of each `copy_late` that is under way
        self.blobs = Blobs()
        self.is_busy: Callable[[str], bool] = lambda donor: False  # or this reducer is
        self.is_recovering: Callable[[], bool] = lambda: False
        self.is_being_rebuilt: Callable[[int], bool] = lambda partition: False
        self.is_left_behind: Callable[[int], bool] = lambda key: False
        self.vote_on: Callable[[int], Closed | None] = lambda key: None  # for a job that is open or set aside
        self.on_proven_vote: Callable[[int, Closed], None] = lambda key, closed: None
        self.on_lost_result: Callable[[int], None] = lambda key: None
        self.can_decide_without: Callable[[int, Collection[str]], bool] = lambda key, holders: True
        self.learn_deletions: Callable[[], Awaitable[None]] = _nothing  # all that the ledger has by now
        # By key, as in `FetchedItems.broken`: chains that a donor cannot read, and that are not here.
        self.told_broken: dict[int, list[tuple[int, int, int]]] = {}
        self._lost_results: set[int] = set()  # the keys of those that no holder could read
        # By key, the holders whose last answer had it in `FetchedItems.unproven`, or in `forgotten`.
        self._unproven_at = defaultdict[int, set[str]](set)
        self._forgotten_at = defaultdict[int, set[str]](set)
        self._told_remains: dict[tuple[str, int], Remains] = {}  # by donor and key
        self.lost = 0  # jobs of which no holder had a copy, in the last `copy_reports`
        self.awaited: str | None = None  # a silent holder, if that left some waiting

    async def answer(self, body: bytes) -> bytes:
        request = unseal(body, Request)
        if isinstance(request, FetchSlice):
            if request.blob:
                return seal(self.blobs.slice(request.blob, request.start))
            with _unless_disk_fails():
                return seal(await self._archive.export_slice(request.key, request.start))
        if isinstance(request, FetchParts):
            with _unless_disk_fails(), timing() as timings:
                packed = await self._archive.export_late_parts(request.key, request.tag, request.parts)
            return seal(FetchedParts(self.blobs.keep(packed), len(packed), sum(timings)))
        if isinstance(request, ComparePartitions):
            if request.is_routine and self._is_behind:
                return seal([])
            if request.kind != "counted":
                await self._flush()
            own = self._archive.index(request.kind).digests(request.partitions)
            return seal(
                [p for p, a, b in zip(request.partitions, request.digests, own, strict=True) if a != b]
            )
        if isinstance(request, Compare):
            return seal(self._compare(request))
        for remains in request.remains:
            if (vote := self.vote_on(remains.key)) and remains.are_of(vote):
                self.on_proven_vote(remains.key, vote)
        held = self._archive.index(request.kind)
        if any(self._is_on_its_way(key) for key in request.keys if held.get(key) is None):
            await self._flush()
        coming, restored = set(filter(self._is_on_its_way, request.keys)), list[int]()
        granted = min(request.granted_bytes or MAX_FETCHED_BYTES, MAX_FETCHED_BYTES)
        outlines = dict[int, Outline]()
        with _unless_disk_fails(), timing() as timings:
            wanted = outlines if request.takes_outlines else None
            items, done = await self._archive.export(request.kind, request.keys, granted, restored, wanted)
        lacking = set(request.keys[:done]) - {item[0] for item in items} - outlines.keys()
        most = MAX_FETCHED_BYTES if request.kind in ("counted", "late") else math.inf
        made = items if request.kind == "late" else []  # from their chains, which may grow meanwhile
        blobs = {key: self.blobs.keep(packed) for key, _, packed in made if len(packed) > most}
        large = [(key, closed_ms, len(packed)) for key, closed_ms, packed in items if len(packed) > most]
        items = [item for item in items if len(item[2]) <= most]
        broken = self._archive.broken_late() if request.kind == "late" and lacking else {}
        told = [(key, broken[key], held.get(key) or 0) for key in sorted(lacking & broken.keys())]
        voted = [one for one in request.remains if one.key in coming and self.vote_on(one.key)]
        unproven = [one.key for one in voted if self._resemble_a_vote(one)]
        if request.kind == "results":
            coming -= {*filter(self.is_left_behind, coming), *(one.key for one in voted)}
        has_more_later = not coming.isdisjoint(lacking)
        lost = list[LostResult]()
        if request.kind == "results" and (keys := sorted(lacking & self._lost_results)):
            with _unless_disk_fails():
                lost = await self._archive.times_of(keys)
        reply = FetchedItems(items, done, has_more_later, large, told, blobs, restored, lost)
        reply.work_s, reply.outlines = sum(timings), outlines
        reply.unproven = unproven
        reply.forgotten = [
            key
            for key, *_ in request.remains
            if key in self._archive or self.is_being_rebuilt(key >> PARTITION_SHIFT)
        ]
        if request.kind == "counted":
            reply.gone = sorted(filter(self._archive.is_gone, lacking))
        with _unless_disk_fails():
            if request.kind == "results" and (jobs := [item[:2] for item in items] + request.debts_of):
                reply.debts = await self._archive.late_debts(jobs)
            if request.kind == "results":
                reply.remains = await self._archive.remains_of(sorted(lacking))
            if told:
                reply.losses = await self._archive.late_losses([key for key, _, _ in told])
        return seal(reply)

    @property
    def _is_behind(self) -> bool:
        """Then most of its late reports differ from any holder's, and a routine copy would bring nothing."""
        return bool(self.late_donors) or self.is_recovering()

    def _resemble_a_vote(self, remains: Remains | None) -> bool:
        return bool(remains and (vote := self.vote_on(remains.key)) and remains.resemble(vote))

    def _note_damage(self, donor: str, request: FetchItems, reply: FetchedItems) -> None:
        self._told_remains |= {(donor, one.key): one for one in reply.remains if self.vote_on(one.key)}
        for holders, keys in (self._unproven_at, reply.unproven), (self._forgotten_at, reply.forgotten):
            for remains in request.remains:
                holders.get(remains.key, set()).discard(donor)
            for key in keys:
                holders[key].add(donor)

    def _may_be_decided_again(self, key: int) -> bool:
        """A vote that nothing proves is still the result, if a quorum with all its votes chooses it."""
        return bool(self._unproven_at.get(key)) and self.can_decide_without(key, self._forgotten_at[key])

    def _compare(self, request: Compare) -> Differing:
        starts, index = _numbers(request.starts), self._archive.index(request.kind)
        keys, values = index.scan(request.partitions, int(starts[0]), MAX_COMPARED_KEYS)
        last = min(request.last, int(keys[-1])) if len(keys) == MAX_COMPARED_KEYS else request.last
        keys, values = keys[keys <= last], values[keys <= last]
        differs = _digests(index, keys, values, starts) != _numbers(request.digests)
        listed = differs[starts.searchsorted(keys, "right") - 1]
        return Differing(keys[listed].tobytes(), values[listed].tobytes(), last)

    async def _differing(
        self, donor: str, kind: Kind, partitions: Sequence[int], *, is_routine: bool = False
    ) -> list[int]:
        wanted = sorted(set(partitions))
        survey = seal(ComparePartitions(kind, wanted, self._archive.index(kind).digests(wanted), is_routine))
        differing: list[int] = unseal(await self._ask(donor, survey), list[int])
        return differing

    async def _missing(
        self, donor: str, kind: Kind, partitions: Sequence[int]
    ) -> AsyncIterator[tuple[Keys, Keys]]:
        """The entries of the donor's index that ours lacks."""
        index, start, wanted = self._archive.index(kind), 0, await self._differing(donor, kind, partitions)
        while wanted and start <= LAST_KEY:
            keys, values = index.scan(wanted, start, MAX_COMPARED_KEYS)
            last = int(keys[-1]) if len(keys) == MAX_COMPARED_KEYS else LAST_KEY
            starts = np.append(np.uint64(start), keys[RANGE_KEYS::RANGE_KEYS])
            request = Compare(
                kind, wanted, starts.tobytes(), last, _digests(index, keys, values, starts).tobytes()
            )
            reply = unseal(await self._ask(donor, seal(request)), Differing)
            theirs, their_values = _numbers(reply.keys), _numbers(reply.values)
            new = np.ones(len(theirs), bool)
            if len(keys):
                at = keys.searchsorted(theirs).clip(max=len(keys) - 1)
                new = (keys[at] != theirs) | ((values[at] != their_values) & index.shares_values)
            yield theirs[new], their_values[new]
            start = reply.last + 1
            await self._rest(donor, len(keys) * COMPARED_KEY_S)

    async def _copy(
        self, donor: str, kind: Kind, keys: Sequence[int], *, inherits: bool = False, whole: bool = False
    ) -> list[int]:
        """Returns the keys that the donor could not give. The next page travels while this one is written."""
        refused: list[int] = []
        items: list[Item] = []
        restored: list[int] = []
        at, has_more_later = 0, False
        grant = self._grants[kind]
        while at < len(keys):
            page = list(keys[at : at + grant.of(MAX_FETCHED_KEYS[kind])])
            request = FetchItems(kind, page, takes_outlines=not whole)
            request.granted_bytes = grant.of(MAX_FETCHED_BYTES)
            if kind == "results":
                with _unless_disk_fails():
                    request.remains = await self._archive.remains_of(page)
            body, stored = await asyncio.gather(
                self._ask(donor, seal(request)),
                self._absorb(kind, items, restored),
                return_exceptions=True,
            )
            if isinstance(stored, BaseException):
                raise stored
            if isinstance(body, BaseException):
                raise body
            reply = unseal(body, FetchedItems)
            items, restored = reply.items, reply.restored
            self._note_damage(donor, request, reply)
            await self._note_lost_results(reply.lost)
            self._archive.note_gone(reply.gone)
            broken = {
                job[0]: [one for one in reply.losses if one[0] == job[0]] or [job] for job in reply.broken
            }
            with _unless_disk_fails():
                await self._archive.owe_late(reply.debts)
                if broken and inherits:
                    await self._archive.note_lost_late([one for some in broken.values() for one in some])
            self.told_broken |= {key: some for key, some in broken.items() if self._archive.needs(kind, key)}
            for key, closed_ms, size in reply.large:
                packed = await self._fetch_in_slices(donor, key, size, reply.blobs.get(key, 0))
                items.append((key, closed_ms, packed))
            for key, outline in reply.outlines.items():
                if not await self._copy_parts(donor, key, outline):
                    refused += await self._copy(donor, kind, [key], inherits=inherits, whole=True)
            given = {item[0] for item in items} | reply.outlines.keys()
            refused += [key for key in page[: reply.done] if key not in given]
            at, has_more_later = at + reply.done, has_more_later or reply.has_more_later
            work_s = max(len(body) * BYTE_S + reply.done * ITEM_S[kind], reply.work_s)
            grant.note(work_s, was_full=at < len(keys), is_busy=self.is_busy(donor))
            await self._rest(donor, max(work_s, 0 if self.is_recovering() else stored))
        await self._absorb(kind, items, restored)
        if has_more_later:
            raise Unavailable(f"{donor} has yet to archive some of the jobs")
        return refused

    async def _copy_parts(self, donor: str, key: int, outline: Outline) -> bool:
        """Returns whether every late report of the outline is now here. If not, they must be copied whole."""
        with _unless_disk_fails():
            if (held := await self._archive.held_late_parts(key, outline.closed_ms)) is None:
                return False
            early = EarlyLast(outline.before_ns)
            for page in outline.pages(held):
                request = seal(FetchParts(key, outline.tag, list(page)))
                reply = unseal(await self._ask(donor, request), FetchedParts)
                packed = await self._fetch_in_slices(donor, key, reply.size, reply.blob)
                if not await self._archive.absorb_late_parts((key, outline.closed_ms, packed), page, early):
                    return False
                await self._rest(donor, reply.work_s)
            return await self._archive.end_late_parts(key, outline.closed_ms, early)

    async def _note_lost_results(self, told: list[LostResult]) -> None:
        lost = [
            job
            for job in told
            if job[0] not in self._archive
            and (self.is_left_behind(job[0]) or self.vote_on(job[0]) or not self._is_on_its_way(job[0]))
        ]
        if not lost:
            return
        try:
            with _unless_disk_fails():
                await self._archive.note_lost_results(lost)
        finally:
            for key, _, _ in lost:
                if key in self._archive:
                    self.on_lost_result(key)

    async def _fetch_in_slices(self, donor: str, key: int, size: int, blob: int) -> bytes:
        async def slice_at(start: int) -> Slice | None:
            body = await self._ask(donor, seal(FetchSlice(key, start, blob)))
            await self._rest(donor, len(body) * BYTE_S)
            part: Slice | None = unseal(body, Slice | None)
            return part

        if not (whole := await joined(size, slice_at)):
            raise Unavailable(f"the reports of job {key:016x} changed at {donor} while they were copied")
        return whole

    async def _absorb(self, kind: Kind, items: list[Item], restored: list[int]) -> float:
        """Returns the processor time that it took."""
        with _unless_disk_fails(), timing() as timings:
            if items:
                await self._archive.absorb(kind, items, restored)
        return sum(timings)

    async def copy_jobs(self, donor: str, partitions: Sequence[int]) -> None:
        """On return, every job that the donor held in these partitions at the start is durably ours too."""
        waiting: list[tuple[Keys, Keys]] = []
        refused: list[int] = []
        async for found in self._missing(donor, "results", partitions):
            waiting.append(found)
            if sum(len(keys) for keys, _ in waiting) >= MAX_SORTED_KEYS:
                refused += await self._copy_in_order(donor, waiting)
                waiting = []
        refused += await self._copy_in_order(donor, waiting)
        wanted = set(partitions)
        await self._copy(
            donor, "results", [k for k in self._archive.corrupt_keys() if k >> PARTITION_SHIFT in wanted]
        )
        if refused:
            reason = f"{donor} cannot read {len(refused)} of its closed jobs"
            if all(self._resemble_a_vote(self._told_remains.get((donor, key))) for key in refused):
                raise OnlyVotesLeft(reason, set(refused))
            raise Unavailable(reason)

    async def missing_jobs(self, donor: str, partitions: Sequence[int]) -> AsyncIterator[list[int]]:
        """The keys of the donor's jobs that we lack, in pages."""
        async for keys, places in self._missing(donor, "results", partitions):
            yield keys[places.argsort()].tolist()

    async def copy_results(self, donor: str, keys: Sequence[int]) -> None:
        if refused := sum(key not in self._archive for key in await self._copy(donor, "results", keys)):
            raise Unavailable(f"{donor} cannot read {refused} of its closed jobs")

    async def _copy_in_order(self, donor: str, found: list[tuple[Keys, Keys]]) -> list[int]:
        """Copy in the donor's order, so that its disk reads ahead and our segments span short times."""
        if not found:
            return []
        keys, places = (np.concatenate(column) for column in zip(*found, strict=True))
        keys, refused = keys[places.argsort()], []
        for at in range(0, len(keys), MAX_COMPARED_KEYS):
            page = keys[at : at + MAX_COMPARED_KEYS].tolist()
            refused += [key for key in await self._copy(donor, "results", page) if key not in self._archive]
        return refused

    async def copy_late(self, donor: str, partitions: Sequence[int], *, inherits: bool = False) -> None:
        """With `inherits`, this replica may have had what the donor cannot read, so it has lost that too."""
        self.late_donors.append(donor)
        try:
            await self._copy_late(donor, partitions, inherits)
        finally:
            self.late_donors.remove(donor)

    async def _copy_late(self, donor: str, partitions: Sequence[int], inherits: bool) -> None:
        copied = self._late_copied.setdefault(donor, set())
        wanted, index = set(partitions), self._archive.index("late")
        suspects = {*self._archive.doubted_late(), *self._archive.broken_late()}
        # The donor's digests. It lists only those that differ from ours.
        tags = {key: index.get(key) or 0 for key in suspects if key >> PARTITION_SHIFT in wanted}
        async for keys, digests in self._missing(donor, "late", partitions):
            listed = dict(zip(keys.tolist(), digests.tolist(), strict=True))
            tags |= {key: listed[key] for key in listed.keys() & tags.keys()}
            await self._copy(donor, "late", [key for key in listed if key not in tags], inherits=inherits)
        if tags:
            refused = set(await self._copy(donor, "late", sorted(tags), inherits=inherits, whole=True))
            with _unless_disk_fails():
                await self._archive.note_merged_late({key: tags[key] for key in tags.keys() - refused})
        copied.update(partitions)

    async def mend_late(self, holders_of: Holders) -> int:
        """After damage, copy late reports from every holder. Returns how many of them did not answer."""
        if not self._archive.doubts_late:
            return 0
        with _unless_disk_fails():
            doubts, silent = await self._archive.survey_late(), 0
            for holder, partitions in self._partitions_by_holder(holders_of).items():
                try:
                    await self.copy_late(holder, partitions)
                except Unavailable:
                    silent += 1
            if not silent:
                await self._archive.settle_late(doubts)
        return silent if self._archive.doubts_late else 0

    async def _mend_debts(self, holders_of: Holders, silent: set[str]) -> int:
        """After damage, copy debts from every holder. Returns how many of them did not answer."""
        if not self._archive.has_lost_debts:
            return 0
        shared = self._partitions_by_holder(holders_of)
        for holder in sorted(shared.keys() - self._debts_copied - silent):
            try:
                await self._copy_debts(holder, set(shared[holder]))
                self._debts_copied.add(holder)
            except Unavailable:
                silent.add(holder)
        if not (waiting := len(shared.keys() - self._debts_copied)):
            await self._archive.settle_debts()
            self._debts_copied.clear()
        return waiting

    async def _copy_debts(self, donor: str, partitions: set[int]) -> None:
        step = MAX_FETCHED_KEYS["results"]
        async for some in self._archive.all_jobs():
            jobs = [job for job in some if job[0] >> PARTITION_SHIFT in partitions]
            for at in range(0, len(jobs), step):
                body = await self._ask(donor, seal(FetchItems("results", [], debts_of=jobs[at : at + step])))
                await self._archive.owe_late(unseal(body, FetchedItems).debts)
                await self._rest(donor, len(body) * BYTE_S + step * COMPARED_KEY_S)

    def forget_late_copies(self) -> None:
        """Make the next `copy_reports` compare all late reports. Any thread may call it."""
        self._late_copied = {}

    def _partitions_by_holder(self, holders_of: Holders) -> dict[str, list[int]]:
        shared: dict[str, list[int]] = {}
        for partition in self._archive.partitions():
            for holder in holders_of(partition):
                shared.setdefault(holder, []).append(partition)
        return dict(sorted(shared.items()))

    async def copy_lasting_late(self, holders_of: Holders) -> None:
        for holder, partitions in self._partitions_by_holder(holders_of).items():
            with suppress(Unavailable):
                await self._copy_lasting_late(holder, partitions)

    async def _copy_lasting_late(self, donor: str, partitions: list[int]) -> None:
        """Copy the late reports that still differ at a second comparison.

        Late rows keep coming, so most differences are brief. The partitions that differ take turns,
        each twice in a row.
        """
        if not (partitions := await self._differing(donor, "late", partitions, is_routine=True)):
            self._late_turns.pop(donor, None)
            return
        index, last = self._archive.index("late"), self._late_turns.get(donor, _LateTurn(0, {}))
        at = bisect_left(partitions, last.start)
        ring = partitions[at:] + partitions[:at]
        fitting = bisect_right(list(accumulate(map(index.count, ring))), MAX_ROUTINE_LATE_KEYS)
        turn, differing = ring[: max(fitting, 2)], dict[int, tuple[int, int]]()
        async for keys, digests in self._missing(donor, "late", turn):
            lasting = []
            for key, digest in zip(keys.tolist(), digests.tolist(), strict=True):
                before, times = last.differing.get(key, (None, 0))
                if digest == before or times + 1 >= MAX_DIFFERING_TIMES:
                    lasting.append(key)
                else:
                    differing[key] = digest, times + 1
            await self._copy(donor, "late", lasting)
        self._late_turns[donor] = _LateTurn(turn[len(turn) // 2], differing)

    async def copy_reports(self, holders_of: Holders, expired_before_ms: int) -> int:
        """Fetch corrupt results and missing reports from a partition's other replicas.

        Returns how many are still missing because a holder did not answer.
        """
        silent: set[str] = set()
        rest, lost = await self._copy_from_any("results", self._archive.corrupt_keys(), holders_of, silent)
        rest += filter(self._may_be_decided_again, lost)
        self._lost_results, gone = set(lost).difference(rest), list[int]()
        waiting = len(rest) + await self.mend_late(holders_of)
        with _unless_disk_fails():
            async for keys in self._archive.lacking(expired_before_ms):
                rest, lacking = await self._copy_from_any("counted", keys, holders_of, silent)
                waiting += len(await self._worth_waiting_for(rest))
                gone += (lacking := await self._archive.still_kept_among(lacking))
                self._archive.note_gone(lacking)
            waiting += await self._mend_debts(holders_of, silent)
            with suppress(Unavailable):  # the next call finds the same jobs
                await self._count_losses(len(self._lost_results), gone)
        self.awaited = min(silent, default=None) if waiting else None
        return waiting

    async def _count_losses(self, results: int, gone: list[int]) -> None:
        """No holder has the reports of the jobs in `gone`. They may have erased those of a deleted job before
        this reducer heard of it, but never before the ledger did."""
        if gone and results + len(gone) > self.lost:
            await self.learn_deletions()
            gone = await self._archive.still_kept_among(gone)
        if (lost := results + len(gone)) > self.lost:
            logger.error("no replica has a good copy of the result or the reports of %d closed jobs", lost)
        self.lost = lost

    async def copy_all_late(
        self, holders_of: Holders, turn: Callable[[], Awaitable[None]] = _nothing
    ) -> None:
        """Fetch late reports from each holder that `copy_late` has not yet compared with."""
        for holder, partitions in self._partitions_by_holder(holders_of).items():
            await turn()
            if rest := sorted(set(partitions) - self._late_copied.get(holder, set())):
                with suppress(Unavailable):  # recovery has already copied those that a quorum kept
                    await self.copy_late(holder, rest)

    async def copy_counted(self, keys: list[int], running_of: Holders, holders_of: Holders) -> list[int]:
        """Fetch these jobs' reports, if they lack them. Returns the jobs that wait for a running holder."""
        with _unless_disk_fails():
            keys = await self._archive.lacking_among(keys)
        asked = {partition: running_of(partition) for partition in {key >> PARTITION_SHIFT for key in keys}}
        keys, lost = await self._copy_from_any("counted", keys, asked.__getitem__, set())
        answered = {partition for partition, names in asked.items() if names == holders_of(partition)}
        self._archive.note_gone([key for key in lost if key >> PARTITION_SHIFT in answered])
        with _unless_disk_fails():
            return await self._worth_waiting_for(keys)

    async def _worth_waiting_for(self, keys: list[int]) -> list[int]:
        return await self._archive.still_kept_among([k for k in keys if not self._archive.is_gone(k)])

    async def _copy_from_any(
        self, kind: Kind, keys: list[int], holders_of: Holders, silent: set[str]
    ) -> tuple[list[int], list[int]]:
        """Returns the keys that wait for a silent holder, and those that no holder has."""
        groups: dict[tuple[str, ...], list[int]] = {}
        for key in keys:
            groups.setdefault(tuple(holders_of(key >> PARTITION_SHIFT)), []).append(key)
        waiting, lost = list[int](), list[int]()
        for holders, rest in groups.items():
            for holder in holders:
                if rest and holder not in silent:
                    try:
                        rest = await self._copy(holder, kind, rest)
                    except Unavailable:
                        silent.add(holder)
                        rest = [key for key in rest if self._archive.needs(kind, key)]
            if silent.intersection(holders):
                waiting += rest
            elif holders:
                lost += rest
        return waiting, lost
