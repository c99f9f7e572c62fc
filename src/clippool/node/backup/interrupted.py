"""Turns a series' open jobs into closed ones, which a restore can load and a `from_job` can carry on.

Such a job may have had a result that is lost, so it is *interrupted*: cancelled, with no estimate. Any
rollout that it lacks may have run after the backup, so each is marked as an unknown draw.
"""

import math
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.draws import Sent, Stage
from clippool.model.note import Note
from clippool.model.provenance import LostDraw, Provenance, source_key
from clippool.model.rollouts import Layout, Packer, ReportedRollout
from clippool.model.spec import Spec
from clippool.node.backup import histories
from clippool.node.backup.open_draws import with_first_scores
from clippool.node.backup.packs import KEPT, Piece, Standing
from clippool.protocol.consensus.state import State
from clippool.protocol.job.job import JobReplica
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.messages import Copy
from clippool.protocol.reports.draws.sent import as_packed
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.names import Names
from clippool.protocol.reports.reruns import FailedShards, have_failed
from clippool.protocol.reports.singles import (
    Flags,
    Ints,
    Ranges,
    are_partial,
    by_rollout,
    losses_of,
    shards_of_cells,
)
from clippool.protocol.reports.values import Closed, Entry, RedoDecision, Reports
from clippool.storage.encoding import CheckedJob, PackedJob, pack_closed, pack_reports


def entry_in(pieces: list[Piece]) -> Entry | None:
    entries = (msgspec.msgpack.decode(one.value, type=Entry) for one in pieces if one.kind == "entry")
    return max(entries, key=lambda one: one.accepted_ms, default=None)


def standings_in(pieces: list[Piece]) -> list[Standing]:
    values = dict.fromkeys(one.value for one in pieces if one.kind == "standing")
    return [msgspec.msgpack.decode(value, type=Standing) for value in values]


def redos_in(pieces: list[Piece]) -> list[RedoDecision]:
    """Of one history."""
    return max((redos for redos, _ in standings_in(pieces)), key=len, default=[])


def may_have_run(entry: Entry, pieces: list[Piece], forgotten_ms: float = math.inf) -> list[int]:
    """The shards that the series did not have in full when the cluster lost its disks.

    If no operator said when that was, it was after `forgotten_ms`, when the last forgotten score was saved.
    """
    lost_at_ms = min((one.at_ms for one in pieces if one.replica == KEPT), default=forgotten_ms + 1)
    before = [one for one in pieces if one.at_ms < lost_at_ms or one.kind == "entry"]
    state = State(lambda key: None)
    return (~_merged(state, entry, before).table.are_complete()).nonzero()[0].tolist()


def _merged(state: State, entry: Entry, pieces: list[Piece]) -> JobReplica:
    """The pieces of the job's latest history, merged as a replica would merge them."""
    pieces, key = histories.split(entry, pieces)[-1], pieces[0].key
    job = state.merge(Copy(key, entry, [], Reports(), Note(), 0), 0)
    for redos, note in standings_in(pieces):
        state.merge(Copy(key, entry, redos, Reports(), note, 0), 0)
    least = max(one.redos for one in pieces) * lacks_a_redo(pieces)  # any earlier report may be void
    sets = histories.reports_in(entry, (one for one in pieces if one.redos >= least), job.redos)
    for reports in with_first_scores(sets):
        state.merge(Copy(key, entry, [], reports, Note(), 0), 0)
    return job


def lacks_a_redo(pieces: list[Piece]) -> bool:
    """Whether some of the job's reports were saved after a redo of which no copy is left."""
    found = max((one.redos for one in pieces if one.kind == "standing"), default=0)
    return any(one.redos > found for one in pieces)


def close_all(jobs: Iterable[list[Piece]], at_ms: int) -> Iterator[CheckedJob]:
    state = State(lambda key: None)
    for pieces in jobs:
        if not (entry := entry_in(pieces)):
            continue
        job = _merged(state, entry, pieces)
        yield _close(job, entry, state.names, max(at_ms, pieces[-1].at_ms))
        state.drop(job)
        state.prune_names()


def _close(job: JobReplica, entry: Entry, names: Names, at_ms: int) -> CheckedJob:
    are_unknown = ~job.table.are_complete()
    layout, seen = job.table.layout, job.table.seen_or_drawn()
    scored = by_rollout(layout, seen)[:1].sum(axis=(0, 2))
    missing = int((layout.per_shard - scored)[are_unknown].sum())  # each may have run, and spent
    if job.spec.task and job.spec.most_rollouts and job.table.has_singles:
        # Our scheduler adds a shard's failure to its rollouts' losses, so it gets only one of them.
        _lose_rollouts(job, names, (partial := are_partial(layout, seen))[:, None])
        are_unknown &= ~partial
    elif not job.spec.task and len(seen) > layout.losses_from:  # a pending list is believed over a failure
        _lose_rollouts(job, names, by_rollout(layout, seen)[1] & are_unknown[:, None])
    reports, digest = job.table.snapshot(names)
    if job.table.has_singles and not job.spec.task:
        had_failed = have_failed(job.notes.failed.packed, job.spec.shards)
        reports = _as_first_draws(job.spec, reports, are_unknown & ~had_failed)
        digest = reports.digest()
    closed = conclude(Sealed(entry, reports, digest, job.redos, job.note(), "cancelled", False), at_ms)
    assert isinstance(closed, Closed)
    failed, shown = FailedShards(), closed.job
    failed.merge(closed.failed)
    failed.add(are_unknown.nonzero()[0].tolist())
    if shown.result and shown.result.unmetered_draws is not UNSET and job.spec.task:
        begun = np.count_nonzero(reports.draws.whole().array["stage"] == int(Stage.GRANTED))  # it has these
        unmetered = shown.result.unmetered_draws + max(missing - int(begun), 0)
        shown = replace(shown, result=replace(shown.result, unmetered_draws=unmetered))
    if shown.result and not job.notes.cancelled:
        shown = replace(shown, result=replace(shown.result, interrupted=True))
    # With the job's nonce it would pass for its result, and close it in a cluster that still runs it.
    closed = replace(closed, body=to_json(shown), nonce=entry.nonce ^ 1, failed=failed.packed)
    closed = replace(closed, outdated=Outdated.by(job.redos).generations)
    counted = None if reports.is_empty else pack_reports(reports)
    return CheckedJob(closed, PackedJob(pack_closed(closed), counted, None))


def _as_first_draws(spec: Spec, reports: Reports, shards: Flags) -> Reports:
    """Have these shards' saved rollouts say that they lost nothing, so a failure marks only the rest."""
    if not reports.draws.rows:
        return reports
    reports, layout = replace(reports, draws=reports.draws.whole()), Layout.of(spec)
    packed = as_packed(layout, reports.draws, with_uris=False)
    ranges, rows = Ranges.of(layout, packed.array), reports.draws.array.copy()
    keys, places = np.unique(ranges.scores["worker"], return_inverse=True)
    are_first = losses_of(spec, ranges, packed.names, keys.tolist(), places).are_untold
    are_first &= shards[shards_of_cells(layout, ranges.scores["shard"])]
    rows["suspect"][(rows["stage"] == int(Stage.SCORED)).nonzero()[0][are_first]] |= np.uint8(Sent.TOLD)
    return replace(reports, draws=replace(reports.draws, rows=rows.tobytes()))


def _lose_rollouts(job: JobReplica, names: Names, which: Flags) -> None:
    """Add a lost draw to each of these rollouts, by shard and index, that has no score."""
    table, layout = job.table, job.table.layout
    cells = layout.losses_from + np.flatnonzero(~by_rollout(layout, table.seen_or_drawn())[0] & which)
    listed = table.draws.sent(cells - layout.losses_from, with_text=False, is_settled=True)
    pending = as_packed(layout, listed)
    sources = np.zeros(layout.cells, np.uint64)
    sources[pending.array["shard"]] = pending.array["worker"]
    packer = Packer(0, job.spec)
    for key, some in _grouped(cells, sources[cells]):
        known = pending.names.get(key)
        source = known if isinstance(known, Provenance) else Provenance("")
        earlier = (source.lost or ())[: limits.MAX_LOST_DRAWS - 1]
        for index, own in _grouped(some, (some - layout.losses_from) % layout.per_shard):
            new = replace(source, lost=(*earlier, LostDraw(index, "unaccounted")))
            loss = ReportedRollout("", 0, 0, generation=table.generation, lost=new.lost, is_pending=True)
            rows = np.frombuffer(bytearray(packer.pack(loss) * len(own)), table.tables.dtype)
            rows["shard"], rows["worker"] = own, source_key(new)
            names.add({source_key(new): new})
            table.merge(Reports(rows.tobytes(), {}, table.tables.metrics), 0)


def _grouped(cells: Ints, by: NDArray[np.integer]) -> Iterator[tuple[int, Ints]]:
    keys, starts = np.unique(by[order := by.argsort(kind="stable")], return_index=True)
    return zip(keys.tolist(), np.split(cells[order], starts[1:]), strict=False)
