"""Keeps a series' packs up to date with the cluster's open jobs.

A quorum of replicas has every saved report between them, so a quorum is asked. A row that both send is stored
once. A job's pieces stay until its result is in the series.
"""

import asyncio
from collections.abc import Callable, Container
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
import numpy as np

from clippool.model.errors import Unavailable
from clippool.node.backup import packs
from clippool.node.backup.packs import PACK_BYTES, Piece
from clippool.node.backup.reach import Reach
from clippool.node.backup.series import OPEN, Series
from clippool.node.link import Link
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports.names import names_of
from clippool.protocol.reports.singles import padded
from clippool.protocol.reports.values import Reports
from clippool.server.changes import Change, Cursor, ExportOpen
from clippool.storage.encoding import pack_reports
from clippool.storage.index import Keys, row_hashes

PAGE_JOBS = 250
MERGED_AT_ONCE = 32
SMALL_PACK_BYTES = PACK_BYTES // 8
TIDIED_BYTES = 4 * PACK_BYTES  # read in one step

Head = tuple[Piece, int]  # a piece without its value, and its size


@dataclass
class _Job:
    """What the series has of an open job."""

    nonce: int | None = None
    cursors: dict[str, Cursor] = field(default_factory=dict)  # by replica, as are the next two
    versions: dict[str, int] = field(default_factory=dict)
    standings: dict[str, int] = field(default_factory=dict)  # hashes
    hashes: Keys = field(default_factory=lambda: np.zeros(0, np.uint64))  # of each cell's latest row

    def take_new(self, reports: Reports) -> Reports:
        rows = reports.array
        hashes, cells = row_hashes(rows), rows["shard"]
        self.hashes = padded(self.hashes, int(cells.max()) + 1)
        is_new = self.hashes[cells] != hashes
        self.hashes[cells] = hashes
        if is_new.all():
            return reports
        kept = rows.view((np.void, rows.itemsize)).compress(is_new).tobytes()
        stamps = np.frombuffer(reports.stamps, np.uint64)[is_new].tobytes()
        return Reports(kept, names_of(rows["worker"][is_new], reports.names), reports.metrics, stamps)


class OpenSaver:
    """It cannot be used again after the store has failed it."""

    def __init__(self, series: Series, link: Link) -> None:
        self._series, self._link = series, link
        self._jobs: dict[int, _Job] = {}
        self._packs: dict[str, list[Head]] = {}
        self._unsaved: list[Piece] = []
        self._damaged: set[str] = set()

    async def save(self, reach: Reach, at_ms: int) -> None:
        """A reducer that fails is dropped from `reach`, and another is asked in its place."""
        if self._packs.keys() - await asyncio.to_thread(self._series.sizes, OPEN):
            self._jobs, self._packs = {}, {}
        keys = {key for answer in reach.answers.values() for key in answer.open}
        self._jobs = {key: self._jobs.get(key) or _Job() for key in keys}
        while wanted := self._wanted(reach):
            for name, some in wanted.items():
                await self._copy_from(reach, name, some, at_ms)
        await self._flush()

    def _wanted(self, reach: Reach) -> dict[str, list[int]]:
        voters, wanted = reach.voters(), dict[str, list[int]]()
        for name, answer in reach.answers.items():
            for key, version in answer.open.items():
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
                changes = await self._link.call(node, ExportOpen(index, cursors, others), list[Change | None])
            except Unavailable:
                del reach.answers[name]
                return
            unfinished = []
            for key, change in zip(keys, changes, strict=False):
                if change:
                    self._take(name, change, at_ms)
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
        if self._jobs[key].nonce != nonce:
            self._jobs[key] = _Job(nonce, versions=self._jobs[key].versions)
            self._unsaved.append(blank._replace(value=msgspec.msgpack.encode(change.entry)))
        job, standing = self._jobs[key], msgspec.msgpack.encode((change.redos, change.note))
        if job.standings.get(replica) != hash(standing):
            self._unsaved.append(blank._replace(kind="standing", value=standing))
        job.cursors[replica], job.standings[replica] = change.cursor, hash(standing)
        for new in map(job.take_new, change.reports):
            if new.rows:
                value = pack_reports(new, with_stamps=True)
                self._unsaved.append(blank._replace(kind="reports", value=value))

    async def _flush(self) -> None:
        pieces, self._unsaved = self._unsaved, []
        await asyncio.to_thread(self._add, pieces)

    def _add(self, pieces: list[Piece]) -> None:
        if pieces:
            name = self._series.add(OPEN, max(one.at_ms for one in pieces), packs.pack(pieces))
            self._packs[name] = _heads(pieces)

    def _read(self, name: str) -> list[Piece]:
        """After damage, every open job is saved again, and the next `tidy` rewrites the pack."""
        if not all(pieces := packs.unpack(self._series.get(OPEN, name))):
            if name not in self._damaged:
                self._jobs = {key: _Job() for key in self._jobs}
            self._damaged.add(name)
        return list(filter(None, pieces))

    def check(self, name: str) -> None:
        self._read(name)

    def tidy(
        self,
        have_results: Callable[[set[int]], set[int]],
        lost_before_ms: float,
        deleted: Container[int] = (),
    ) -> None:
        """Delete the packs that nothing needs, and rewrite some that are small or mostly needless.

        A job that the cluster lost never gets a result, so its pieces stay until `lost_before_ms`.
        """
        sizes = self._series.sizes(OPEN)
        with suppress(FileNotFoundError):  # another writer has merged it
            for name in _within_a_step([name for name in sizes if name not in self._packs], sizes):
                self._packs[name] = _heads(self._read(name))
            is_needed = self._needs(have_results, lost_before_ms)
            stale, small = list[str](), list[str]()
            for name in sorted(self._packs.keys() & sizes):
                heads = self._packs[name]
                if not (needed := sum(size for piece, size in heads if is_needed(piece))):
                    self._delete([name])
                elif name in self._damaged or 2 * needed < sum(size for _, size in heads):
                    stale.append(name)
                elif any(piece.key in deleted and not is_needed(piece) for piece, _ in heads):
                    stale.insert(0, name)
                elif sizes[name] < SMALL_PACK_BYTES:
                    small.append(name)
            names = _within_a_step(stale + small * (len(small) >= MERGED_AT_ONCE), sizes)
            self._add([piece for name in names for piece in self._read(name) if is_needed(piece)])
            self._delete(names)

    def _needs(
        self, have_results: Callable[[set[int]], set[int]], lost_before_ms: float
    ) -> Callable[[Piece], bool]:
        pieces = [piece for heads in self._packs.values() for piece, _ in heads]
        gone = {piece.key for piece in pieces} - self._jobs.keys()
        done = have_results(gone) | gone - {piece.key for piece in pieces if piece.at_ms >= lost_before_ms}
        latest: dict[tuple[int, int, str], tuple[int, int]] = {}
        for key, nonce, kind, replica, redos, at_ms, _ in pieces:
            if kind == "standing":
                latest[key, nonce, replica] = max(latest.get((key, nonce, replica), (0, 0)), (redos, at_ms))
        return lambda one: (
            one.key not in done
            and (one.kind != "standing" or latest[one.key, one.nonce, one.replica] == (one.redos, one.at_ms))
        )

    def _delete(self, names: list[str]) -> None:
        for name in names:
            self._series.delete(OPEN, name)
            del self._packs[name]


def _heads(pieces: list[Piece]) -> list[Head]:
    return [(one._replace(value=b""), len(one.value)) for one in pieces]


def _within_a_step(names: list[str], sizes: dict[str, int]) -> list[str]:
    totals = np.cumsum([sizes[name] for name in names[: 2 * MERGED_AT_ONCE]])
    return names[: int(totals.searchsorted(TIDIED_BYTES)) + 1]
