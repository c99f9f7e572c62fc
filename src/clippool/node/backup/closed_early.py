"""Gives a job that has closed on old disks the reports that only a series has. They become late ones.

A late report cannot hold a leader's draw, so `restoring` keeps those in a copy of the job.
"""

from collections.abc import Iterator
from contextlib import suppress
from itertools import takewhile

import numpy as np
from msgspec.structs import replace

from clippool.model.cluster import Node
from clippool.model.draws import Draws
from clippool.model.errors import Unavailable
from clippool.model.provenance import source_key
from clippool.model.rollouts import Layout
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import histories, interrupted
from clippool.node.backup.open_draws import Held, are_scored_by
from clippool.node.backup.packs import KEPT, Piece, only
from clippool.node.backup.reach import Reach
from clippool.protocol.reports.drawn_cells import as_cells
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.late import stamps_of
from clippool.protocol.reports.late_failures import failure_row
from clippool.protocol.reports.reruns import have_failed
from clippool.protocol.reports.singles import are_complete, seen_of, shards_of_cells
from clippool.protocol.reports.uncounted import uncounted
from clippool.protocol.reports.values import CONFLICTING, NO_REPORTS, Closed, Entry, Reports
from clippool.server.open_jobs import AddLate
from clippool.server.supervised import Export, Listing, ListJobs
from clippool.storage.encoding import CheckedJob, PackedJob, pack_reports, unpack_closed, unpack_reports
from clippool.storage.index import Keys, row_hashes


def covers(result: CheckedJob, entry: Entry, pieces: list[Piece]) -> bool:
    """Whether it has every score, redo, failure and lost draw of these pieces that can still matter."""
    return _has_reports(result, entry, pieces) and has_draws(result, entry, pieces)


def has_draws(result: CheckedJob, entry: Entry, pieces: list[Piece]) -> bool:
    """Whether it has what the job's leaders wrote, less the scores of the workers that it has redone."""
    closed = result.closed
    if not entry.spec.task or closed.is_deleted or not (result.packed.counted or closed.digest == NO_REPORTS):
        return True
    held = Held([unpack_reports(result.packed.counted).draws] if result.packed.counted else [])
    for own in histories.split(entry, pieces):
        saved, shared = interrupted.redos_in(own), _shared_redos(own, closed)[0]
        for some in histories.standing_reports(entry, saved, histories.reports_in(entry, own, saved)):
            names = {one.name for one in some.draws.runners.values()}
            redone = {one for one in names if closed.outdated.get(source_key(one), 0) > shared}
            if (held.lacks(some.draws) & ~are_scored_by(some.draws, redone)).any():
                return False
    return True


def _has_reports(result: CheckedJob, entry: Entry, pieces: list[Piece]) -> bool:
    closed, layout = result.closed, Layout.of(entry.spec)
    if closed.is_deleted or (not result.packed.counted and closed.digest != NO_REPORTS):
        return closed.is_deleted
    counted, late = (unpack_reports(one) if one else Reports() for one in result.packed[1:])
    is_drawn, counted = bool(counted.draws.rows), as_cells(entry.spec, counted, with_uris=True)
    held = np.concatenate([_hashes(counted), _hashes(late)])
    cells = np.concatenate([counted.array["shard"], late.array["shard"]])
    if is_drawn:  # a score's cell then has its rollout's lost draws
        cells = np.append(cells, cells[cells >= layout.shards] + layout.rollouts)
    are_whole = are_complete(layout, seen_of(layout, counted.array["shard"]))
    for own in histories.split(entry, pieces):
        if (shared := _shared_redos(own, closed))[0] < shared[1]:
            return False
        for some in _late_in(entry, own, closed, counted, shared[0]):
            rest = some.where(~np.isin(_hashes(some), held)).with_uris_in_sources()  # as late rollouts are
            lacked = rest.array["shard"][~np.isin(_hashes(rest), held)]
            # A list of lost draws gives way to a longer one, and to its rollout's score.
            are_open = ~np.isin(lacked, cells) & ~are_whole[shards_of_cells(layout, lacked)]
            if ((lacked < layout.losses_from) | are_open).any():
                return False
    return bool(are_whole[_unknown_failures(entry, pieces, closed, counted, adds_reports=False)].all())


def _hashes(reports: Reports) -> Keys:
    """Of its rows, less what a redo or a rival report changes in one."""
    rows = reports.array.copy()
    rows["generation"] = 0
    rows["attempt"] &= CONFLICTING - 1
    return row_hashes(rows)


def _shared_redos(pieces: list[Piece], closed: Closed) -> tuple[int, int]:
    """How many of one history's redos the result has too, and how many that history has."""
    requests = [one.request for one in interrupted.redos_in(pieces) if one.request]
    pairs = zip(requests, closed.redo_requests, strict=False)
    return len(list(takewhile(lambda pair: pair[0] == pair[1], pairs))), len(requests)


async def add_late(
    operator: Operator, now: Reach, entry: Entry, pieces: list[Piece], job: PackedJob
) -> bool | None:
    """Whether a quorum now has all of it. None if `job`, which is its result in the cluster, lacks none."""
    holders, closed = now.holders_of(key := key_of(entry.id)), unpack_closed(job.closed)
    if closed.is_deleted or (not job.counted and closed.digest != NO_REPORTS):  # or its reports have expired
        return None
    if all(one.replica != KEPT for one in pieces) and _has_reports(CheckedJob(closed, job), entry, pieces):
        return None
    if interrupted.lacks_a_redo(pieces):
        return False
    counted = as_cells(entry.spec, unpack_reports(job.counted), with_uris=True) if job.counted else Reports()
    late, has_every_redo = list[Reports](), True
    for own in histories.split(entry, pieces):
        shared, saved = _shared_redos(own, closed)
        has_every_redo &= shared == saved
        late += [some for some in _late_in(entry, own, closed, counted, shared) if some.rows]
    if failed := _unknown_failures(entry, pieces, closed, counted, adds_reports=bool(late)):
        rows = (failure_row(0, entry.spec, shard) for shard in failed)  # 0 is the anonymous worker
        # They go first, so that no `from_job` finds the scores without them.
        late.insert(0, Reports(b"".join(rows), {0: ""}, len(entry.spec.metric_names) or 1))
    if not late:
        return None if has_every_redo else False
    taken = 0
    for node, index in holders:
        with suppress(Unavailable):
            additions = (AddLate(index, key, entry.nonce, _packed(some, closed)) for some in late)
            taken += all([await operator.link.call(node, one, bool) for one in additions])
    return has_every_redo and taken >= now.map.placement_of(key).quorum


def _unknown_failures(
    entry: Entry, pieces: list[Piece], closed: Closed, counted: Reports, *, adds_reports: bool
) -> list[int]:
    """The shards whose later reports are reruns, though the result does not say so."""
    layout, failed = Layout.of(entry.spec), np.zeros(entry.spec.shards, bool)
    if not entry.spec.task:
        for _, note in interrupted.standings_in(pieces):
            failed |= have_failed(note.failed, layout.shards)
    elif adds_reports:  # which are of the draws that ended first
        failed[interrupted.may_have_run(entry, pieces)] = True
        failed &= ~are_complete(layout, seen_of(layout, counted.array["shard"]))
    return np.flatnonzero(failed & ~have_failed(closed.failed or b"", layout.shards)).tolist()


async def export(
    operator: Operator, holders: list[tuple[Node, int]], key: int
) -> tuple[PackedJob | None, int]:
    """With its counted reports, if any holder has those, and how many answered."""
    found, answered = None, 0
    for node, index in holders:
        with suppress(Unavailable):  # a listing first archives what has closed
            await operator.link.call(node, ListJobs(index, 0, key.to_bytes(8, "little")), Listing)
            found = (await operator.link.call(node, Export(index, [key]), list[PackedJob | None]))[0] or found
            answered += 1
            if found and found.counted:
                break
    return found, answered


def _late_in(
    entry: Entry, pieces: list[Piece], closed: Closed, counted: Reports, shared: int
) -> Iterator[Reports]:
    """Of one history. The result's redos after the `shared` ones are later than all of its reports."""
    saved = interrupted.redos_in(pieces)
    redone = Outdated({worker: at for worker, at in closed.outdated.items() if at > shared})
    for some in histories.standing_reports(entry, saved, histories.reports_in(entry, pieces, saved)):
        rows = some.array.copy()
        rows["generation"] = np.minimum(rows["generation"], shared)
        some = replace(some, rows=rows.tobytes(), draws=Draws())
        if redone.generations:
            some = only(some, ~redone.knowing(some.names.get).are_older(rows))
        if some.rows:
            yield uncounted(some, closed, counted, Layout.of(entry.spec))


def _packed(late: Reports, closed: Closed) -> bytes:
    """An earlier stamp would pass for one of the late reports that a restored job awaits."""
    stamps = np.maximum(stamps_of([late]), np.uint64(closed.late_before_ns))
    return pack_reports(replace(late, stamps=stamps.tobytes()), with_stamps=True)
