"""Keeps a series' packs up to date with the cluster's open jobs.

A quorum of replicas has every saved report between them, so a quorum is asked. A row that both send is stored
once. A job's pieces stay until `retiring` finds them needless.

What counts as saved follows from the packs that the series has now. So a new writer goes on from them, and a
piece that is lost, or that another writer has dropped, is saved again.
"""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Set
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from clippool.model.errors import Unavailable
from clippool.model.note import Note
from clippool.node.backup import packs
from clippool.node.backup.histories import mark_of, marks_of
from clippool.node.backup.open_draws import draw_hashes, only_draws
from clippool.node.backup.packs import KEPT, PACK_BYTES, SPARE, Identity, Piece, Standing
from clippool.node.backup.reach import Reach
from clippool.node.backup.series import OPEN, Series
from clippool.node.link import Link
from clippool.protocol.job.notes import add_up
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports.singles import padded
from clippool.protocol.reports.values import Reports
from clippool.server.changes import Change, Cursor, ExportOpen
from clippool.server.confirming import SavedChange
from clippool.storage.encoding import pack_reports, unpack_reports
from clippool.storage.index import Keys, row_hashes

PAGE_JOBS = 250
MERGED_AT_ONCE = 32
SMALL_PACK_BYTES = PACK_BYTES // 8
TIDIED_BYTES = 4 * PACK_BYTES  # read in one step

HaveResults = Callable[[set[int]], set[int]]


class _Accepted(msgspec.Struct):
    accepted_ms: int


class _Head(NamedTuple):
    """What is remembered of a piece."""

    piece: Piece  # without its value
    size: int
    digest: int
    lasting: Note | None  # of a standing: the facts that every later one has too
    history: frozenset[str]  # likewise, the marks of its redos
    accepted_ms: int | None  # of an entry

    @staticmethod
    def of(piece: Piece) -> "_Head":
        lasting, sender, history = None, "", frozenset[str]()
        if piece.kind == "standing":
            (redos, note), sender = msgspec.msgpack.decode(piece.value, type=Standing), piece.replica
            history = marks_of(redos)
            lasting = Note(cancelled=note.cancelled, failed=note.failed, deadline_s=note.deadline_s)
        digest = hash((piece.key, piece.nonce, sender, piece.value))
        at_ms = (
            msgspec.msgpack.decode(piece.value, type=_Accepted).accepted_ms if piece.kind == "entry" else None
        )
        return _Head(piece._replace(value=b""), len(piece.value), digest, lasting, history, at_ms)

    def follows(self, earlier: "_Head") -> bool:
        """False if the replica has forgotten something since that standing, as on an old disk."""
        own, theirs = self.lasting or Note(), earlier.lasting or Note()
        has_its_redos = self.piece.redos >= earlier.piece.redos and self.history >= earlier.history
        return has_its_redos and add_up([own, theirs]) == own


@dataclass
class _Job:
    """What the replicas have sent of an open job. Each dict is by replica."""

    nonce: int | None = None
    spare_redos: int = 0  # how many its `SPARE` standing has
    cursors: dict[str, Cursor] = field(default_factory=dict)
    versions: dict[str, int] = field(default_factory=dict)
    standings: dict[str, int] = field(default_factory=dict)  # digests
    # The digests and times of the standings that the series had before that one was asked for.
    outdated: dict[str, set[tuple[int, int]]] = field(default_factory=dict)


class _Rows:
    """The rows that the series has of an open job."""

    def __init__(self) -> None:
        self.hashes: Keys = np.zeros(0, np.uint64)  # of each cell's latest row
        self._draws: Keys = np.zeros(0, np.uint64)  # of every draw's rows, ascending

    def take_new(self, reports: Reports) -> Reports:
        reports = self._new_draws(reports) if reports.draws.rows else reports
        return self._new_rows(reports) if reports.rows else reports

    def _new_draws(self, reports: Reports) -> Reports:
        hashes = draw_hashes(reports.draws)
        is_new = self._draws.searchsorted(hashes) == self._draws.searchsorted(hashes, "right")
        new = np.sort(hashes[is_new])
        self._draws = np.insert(self._draws, self._draws.searchsorted(new), new)
        return only_draws(reports, is_new)

    def _new_rows(self, reports: Reports) -> Reports:
        rows = reports.array
        hashes, cells = row_hashes(rows), rows["shard"]
        self.hashes = padded(self.hashes, int(cells.max()) + 1)
        is_new = self.hashes[cells] != hashes
        self.hashes[cells] = hashes
        return packs.only(reports, is_new)


class OpenSaver:
    """It cannot be used again after the store has failed it."""

    def __init__(self, series: Series, link: Link) -> None:
        self._series, self._link = series, link
        self._jobs: dict[int, _Job] = {}
        self._rows = defaultdict[Identity, _Rows](_Rows)
        self._packs: dict[str, list[_Head]] = {}
        self._before: dict[Identity, list[_Head]] = {}  # entries and standings, as this round began
        self._unsaved: list[Piece] = []
        self._damaged: set[str] = set()
        self._listed: set[int] = set()  # the jobs that were open in the last round
        self._unconfirmed: set[int] = set()  # the jobs some of whose draws a replica kept back in this round
        self.has_waiting = False  # whether `save` left any job for the next round
        self.lacks_draws = False  # whether it left any draws, which no quorum has confirmed
        # The jobs that their results will cover, unless a disk goes back in time. Its user clears them.
        self.covered: set[Identity] = set()

    @property
    def names(self) -> Set[str]:
        """The packs that it relies on."""
        return self._packs.keys()

    async def save(self, reach: Reach, at_ms: int, have_results: HaveResults, *, may_wait: bool) -> None:
        """A reducer that fails is dropped from `reach`, and another is asked in its place.

        With `may_wait`, a job that is new since the last round is left for the next, by when a short one has
        closed. So is a job whose result is saved, unless a quorum has it open: a minority may be cut off.
        """
        await asyncio.to_thread(self._read_packs)
        listers = Counter(key for answer in reach.answers.values() for key in answer.open)
        of_few = {key for key, count in listers.items() if count < reach.map.placement_of(key).quorum}
        listed = listers.keys() - have_results(of_few)
        keys = listed & self._listed if may_wait else listed
        self._listed, self.has_waiting = listed, keys != listed
        self._jobs, self._before = {key: self._jobs.get(key) or _Job() for key in keys}, {}
        for head in self._heads():
            if head.piece.kind != "reports":
                self._before.setdefault(head.piece[:2], []).append(head)
        had = {head.piece.key for head in self._heads()} | have_results(keys)
        while wanted := self._wanted(reach):
            for name, some in wanted.items():
                await self._copy_from(reach, name, some, at_ms)
        await self._flush()
        self.lacks_draws = bool(self._unconfirmed)
        self.has_waiting |= self.lacks_draws
        for key in self._unconfirmed & self._jobs.keys():
            self._jobs[key].versions.clear()
        self._unconfirmed.clear()
        self.covered.update((key, job.nonce or 0) for key, job in self._jobs.items() if key not in had)

    def keep_all(self, at_ms: int, have_results: HaveResults) -> None:
        """Keep each job that has no result. The marks' time says when the cluster lost its disks."""
        jobs = {head.piece[:2] for head in self._heads()} - self.kept().keys()
        closed = have_results({key for key, _ in jobs})
        self.keep((job for job in jobs if job[0] not in closed), at_ms)

    def keep(self, jobs: Iterable[Identity], at_ms: int = 0) -> None:
        """Mark them as `KEPT`, by default just after their last pieces."""
        blank, last_ms = msgspec.msgpack.encode(([], Note())), self._changed_ms()
        self._add(
            [Piece(*job, "standing", KEPT, 0, at_ms or last_ms[job] + 1, blank) for job in sorted(jobs)]
        )

    def kept(self) -> dict[Identity, int]:
        """The `KEPT` jobs, and when each last changed."""
        last_ms = self._changed_ms()
        return {
            head.piece[:2]: last_ms[head.piece[:2]] for head in self._heads() if head.piece.replica == KEPT
        }

    def ended(self) -> dict[Identity, int | None]:
        """The jobs that have pieces and are not open, with when each was accepted if its entry is left."""
        jobs = dict.fromkeys((head.piece[:2] for head in self._heads()), None) | {
            head.piece[:2]: head.accepted_ms for head in self._heads() if head.piece.kind == "entry"
        }
        return {job: accepted_ms for job, accepted_ms in jobs.items() if not self._is_open(*job)}

    def some_pieces(self, jobs: Container[Identity]) -> dict[Identity, list[Piece]]:
        """All those of as many of these jobs as one step may hold."""
        sizes = Counter[Identity]()
        for head in self._heads():
            if head.piece[:2] in jobs:
                sizes[head.piece[:2]] += head.size
        count = int(np.cumsum(list(sizes.values())).searchsorted(TIDIED_BYTES)) + 1
        found: dict[Identity, list[Piece]] = {job: [] for job in list(sizes)[:count]}
        for name, heads in list(self._packs.items()):
            for piece in self._read(name) if any(head.piece[:2] in found for head in heads) else ():
                found.get(piece[:2], []).append(piece)
        return {job: sorted(pieces, key=lambda one: one.at_ms) for job, pieces in found.items() if pieces}

    def _is_open(self, key: int, nonce: int) -> bool:
        return key in self._listed and (key not in self._jobs or self._jobs[key].nonce in (None, nonce))

    def _changed_ms(self) -> dict[Identity, int]:
        heads = sorted(self._heads(), key=lambda head: head.piece.at_ms)
        return {head.piece[:2]: head.piece.at_ms for head in heads}

    def _heads(self) -> Iterator[_Head]:
        return (head for heads in self._packs.values() for head in heads)

    def _read_packs(self) -> dict[str, int]:
        """Catch up with what other writers have added and deleted. Returns the packs' sizes."""
        sizes = self._series.sizes(OPEN)
        for name in sorted(sizes.keys() - self._packs.keys()):
            with suppress(FileNotFoundError):  # another writer has merged it
                self._packs[name] = list(map(_Head.of, pieces := self._read(name)))
                for piece in pieces:
                    self.covered.discard(piece[:2])
                    if piece.kind == "reports":
                        self._rows[piece[:2]].take_new(unpack_reports(piece.value))
        self._miss([head for name in self._packs.keys() - sizes for head in self._packs.pop(name)])
        return sizes

    def _miss(self, heads: list[_Head]) -> None:
        """Have these pieces saved again, unless some pack still has them."""
        present = {head.digest for head in self._heads()} if heads else ()
        for piece, _, digest, *_ in heads:
            if digest in present:
                continue
            if piece.kind != "standing":
                self._jobs.pop(piece.key, None)
                self._rows.pop(piece[:2], None)
            elif (job := self._jobs.get(piece.key)) and job.standings.get(piece.replica) == digest:
                del job.standings[piece.replica]
                job.versions.clear()

    def _wanted(self, reach: Reach) -> dict[str, list[int]]:
        voters, wanted = reach.voters(), dict[str, list[int]]()
        for name, answer in reach.answers.items():
            for key, version in answer.open.items():
                if key not in self._jobs:
                    continue
                asked = voters[partition_of(key)][: (quorum := reach.map.placement_of(key).quorum)]
                if (name in asked or len(asked) < quorum) and self._jobs[key].versions.get(name) != version:
                    wanted.setdefault(name, []).append(key)
        return wanted

    async def _copy_from(self, reach: Reach, name: str, keys: list[int], at_ms: int) -> None:
        node, index = reducers_of(reach.nodes)[name]
        while keys:
            cursors = [self._jobs[key].cursors.get(name) or Cursor(key) for key in keys[:PAGE_JOBS]]
            others = {
                key: [one for sender, one in self._jobs[key].cursors.items() if sender != name]
                for key in keys[:PAGE_JOBS]
            }
            try:
                changes = await self._link.call(
                    node, ExportOpen(index, cursors, others), list[SavedChange | None]
                )
            except Unavailable:
                del reach.answers[name]
                return
            unfinished = []
            for key, change in zip(keys, changes, strict=False):
                if change:
                    self._take(name, change, at_ms)
                if change and not change.is_whole:
                    self._unconfirmed.add(key)
                if change and change.cursor.start:
                    unfinished.append(key)
                else:
                    self._jobs[key].versions[name] = reach.answers[name].open[key]
            keys = unfinished + keys[len(changes) :]
            if sum(len(one.value) for one in self._unsaved) >= PACK_BYTES:
                await self._flush()

    def _take(self, replica: str, change: Change, at_ms: int) -> None:
        key, nonce = change.cursor.key, change.cursor.nonce
        blank = Piece(key, nonce or 0, "entry", replica, len(change.redos), at_ms, b"")
        before = self._before.get(blank[:2], [])
        if self._jobs[key].nonce != nonce:
            self._jobs[key] = _Job(nonce, versions=self._jobs[key].versions)
            if change.entry and not any(head.piece.kind == "entry" for head in before):
                self._unsaved.append(blank._replace(value=msgspec.msgpack.encode(change.entry)))
        job = self._jobs[key]
        job.cursors[replica] = change.cursor
        self._take_standing(blank, (change.redos, change.note))
        redos = max((count for count, one in enumerate(change.redos, 1) if one.request), default=0)
        if redos and redos >= job.spare_redos:
            job.spare_redos = redos
            self._take_standing(blank._replace(replica=SPARE, redos=redos), (change.redos[:redos], Note()))
        for new in map(self._rows[blank[:2]].take_new, change.reports):
            if not new.is_empty:
                value = pack_reports(new, with_stamps=True)
                self._unsaved.append(
                    blank._replace(kind="reports", replica=mark_of(change.redos), value=value)
                )

    def _take_standing(self, blank: Piece, standing: Standing) -> None:
        piece = blank._replace(kind="standing", value=msgspec.msgpack.encode(standing))
        job, head, replica = self._jobs[piece.key], _Head.of(piece), piece.replica
        earlier = [
            one for one in self._before.get(piece[:2], []) if one.lasting and one.piece.replica == replica
        ]
        latest = max(earlier, key=lambda one: one.piece.at_ms, default=None)
        if job.standings.get(replica, latest and latest.digest) != head.digest:
            self._unsaved.append(piece)
        job.standings[replica] = head.digest
        job.outdated[replica] = {
            (one.digest, one.piece.at_ms)
            for one in earlier
            if one.digest != head.digest and head.follows(one)
        }

    async def _flush(self) -> None:
        pieces, self._unsaved = self._unsaved, []
        await asyncio.to_thread(self._add, pieces)

    def _add(self, pieces: list[Piece]) -> list[str]:
        names = []
        for are_spare in True, False:
            if some := [one for one in pieces if (one.replica == SPARE) == are_spare]:
                names.append(self._series.add(OPEN, max(one.at_ms for one in some), packs.pack(some)))
                self._packs[names[-1]] = list(map(_Head.of, some))
        return names

    def _read(self, name: str) -> list[Piece]:
        """What damage has cost is saved again, and the next `tidy` rewrites the pack."""
        pieces = list(filter(None, found := packs.unpack(self._series.get(OPEN, name))))
        if len(pieces) < len(found):
            self._damaged.add(name)
            had, self._packs[name] = self._packs.get(name, []), list(map(_Head.of, pieces))
            self._miss(had)
        return pieces

    def check(self, name: str) -> None:
        self._read(name)

    def tidy(
        self,
        find_needless: Callable[[], Set[Identity]],
        lost_before_ms: float,
        deleted: Set[Identity] = frozenset(),
        for_s: float = 0,
    ) -> None:
        """Delete the packs that nothing needs, and rewrite some that are small or mostly needless.

        It goes on `for_s` while any has a deleted job. A job that the cluster lost never gets a result, so
        its pieces stay until `lost_before_ms`.
        """
        until, sizes = time.monotonic() + for_s, self._read_packs()
        is_needed = self._needs(find_needless() | deleted, lost_before_ms)
        needless, urgent, stale, small = list[str](), list[str](), list[str](), list[str]()
        for name, heads in sorted(self._packs.items()):
            if name not in sizes:  # `find_needless` has just added it
                continue
            if not (needed := sum(head.size for head in heads if is_needed(head))):
                needless.append(name)
            elif any(head.piece[:2] in deleted for head in heads):
                urgent.append(name)
            elif name in self._damaged or 2 * needed < sum(head.size for head in heads):
                stale.append(name)
            elif sizes[name] < SMALL_PACK_BYTES:
                small.append(name)
        self._replace(needless, [])
        due = urgent + stale + small * (len(small) >= MERGED_AT_ONCE)
        with suppress(FileNotFoundError):  # another writer has merged it
            while names := _within_a_step(due, sizes):
                pieces = [one for name in names for one in self._read(name) if is_needed(_Head.of(one))]
                self._replace(names, pieces)
                due = due[len(names) :]
                if time.monotonic() > until or set(urgent).isdisjoint(due):
                    break

    def _needs(self, needless: Set[Identity], lost_before_ms: float) -> Callable[[_Head], bool]:
        heads, last_ms = list(self._heads()), self._changed_ms()
        done = {job for job in self.ended() if job in needless or last_ms[job] < lost_before_ms}
        for job in self._rows.keys() - (last_ms.keys() - done):
            del self._rows[job]
        self.covered.intersection_update(last_ms)
        outdated = {one for job in self._jobs.values() for some in job.outdated.values() for one in some}
        standings = {(head.digest, head.piece.at_ms) for head in heads if head.lasting} - outdated
        latest = dict(sorted(standings))  # of those that are alike
        return lambda one: (
            one.piece[:2] not in done and (not one.lasting or latest.get(one.digest) == one.piece.at_ms)
        )

    def _replace(self, names: list[str], pieces: list[Piece]) -> None:
        self._series.retire(OPEN, names, self._add(pieces))
        for name in names:
            del self._packs[name]


def _within_a_step(names: list[str], sizes: dict[str, int]) -> list[str]:
    totals = np.cumsum([sizes[name] for name in names[: 2 * MERGED_AT_ONCE]])
    return names[: int(totals.searchsorted(TIDIED_BYTES)) + 1]
