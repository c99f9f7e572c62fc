"""What a continuous backup asks of a reducer: all that has changed since it last asked.

The caller holds the cursors. So a reducer keeps nothing for a backup, however far that falls behind.
"""

import asyncio
import secrets
from typing import get_args

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from clippool.model.cluster import Node
from clippool.model.draws import Draws, Stage
from clippool.model.note import Note
from clippool.protocol.job.comparing import from_bitmap, to_bitmap
from clippool.protocol.job.job import JobReplica
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.reports.draws.sent import with_sent_packed
from clippool.protocol.reports.names import Names
from clippool.protocol.reports.tables import Table, with_draws
from clippool.protocol.reports.values import Entry, RedoDecision, Reports
from clippool.protocol.timing import CALL_TIMEOUT_S, TICK_S
from clippool.reducer.process import Reducer
from clippool.reducer.tasks import sweep
from clippool.storage.archive import Kind

SLICE_CELLS = 8192  # are read between two turns of the event loop
MAX_ANSWER_BYTES = 2 * 2**20  # an answer ends with the slice that passes this
MAX_RECORDS = 65_536  # of each kind, in one answer
_RUN = secrets.randbits(63)  # a cursor holds for one run of the process, since a disk may be swapped between

Read = dict[Kind, dict[int, int]]  # as in `Archive.records_after`
Slices = dict[int, tuple[bytes, int]]  # by first cell: a bitmap of the cells that were sent, and their hash


class Survey(msgspec.Struct, tag="survey"):
    """Answered with a `Surveyed`."""

    reducer: int
    map_version: int = 0  # that the caller has
    min_age_s: float = float(
        "inf"
    )  # open jobs are listed unless it is infinite. Before 0.13, only older ones


class Surveyed(msgspec.Struct):
    nodes: list[Node]
    map: PartitionMap | None  # if it is later than the caller's
    partitions: list[int]  # those in which it votes
    open: dict[int, int]  # by key, a number that changes whenever the job does
    now_ms: int = 0  # by its clock. 0 from a release before 0.13
    run: int = 0  # changes whenever its process restarts


class ListRecords(msgspec.Struct, tag="records"):
    """Answered with the `Records` that the archive has gained. `run` and `read` are the last answer's."""

    reducer: int
    run: int = 0
    read: Read = {}


class Records(msgspec.Struct):
    tables: dict[Kind, bytes]  # as `segment.TABLE`
    run: int
    read: Read
    has_more: bool


class Cursor(msgspec.Struct, array_like=True):
    """What one replica has sent of an open job."""

    key: int
    nonce: int | None = None
    slices: Slices = {}
    start: int = 0  # the cell to go on from, if the last answer was cut short
    draws: Slices = {}  # its bitmaps are of the rollouts that have a score and no open draw


class ExportOpen(msgspec.Struct, tag="export_open"):
    """Answered with a `Change` for each of the first jobs, or None for one that is no longer open."""

    reducer: int
    cursors: list[Cursor]
    others: dict[int, list[Cursor]] = {}  # by key: what other replicas have sent, which this one need not


class Change(msgspec.Struct):
    cursor: Cursor
    entry: Entry | None  # unless the caller has it
    reports: list[Reports]
    redos: list[RedoDecision]
    note: Note


def voting_in(reducer: Reducer) -> list[int]:
    version = reducer.replica.map.version
    return [partition for partition, epoch in enumerate(reducer.replica.epochs) if epoch <= version]


async def await_decisions(reducer: Reducer) -> set[int]:
    """Wait for what was accepted here to be decided, since a client may have been told of it already.

    Returns the partitions in which something is still undecided.
    """
    jobs = reducer.state.jobs
    accepted = [(job, job.step) for job in jobs.values() if job.register.accepted]
    for _ in range(round(CALL_TIMEOUT_S / TICK_S)):
        if accepted:
            await asyncio.sleep(TICK_S)
        accepted = [
            (job, step)
            for job, step in accepted
            if jobs.get(job.key) is job and job.step == step and job.register.accepted
        ]
    return {job.partition for job, _ in accepted}


async def survey(reducer: Reducer, asked: Survey) -> Surveyed:
    voting, versions = set(voting_in(reducer)), {}
    if asked.min_age_s < float("inf"):
        voting -= await await_decisions(reducer)
        async for keys in sweep(reducer.state.jobs):
            for job in map(reducer.state.jobs.get, keys):
                if job and job.entry:
                    versions[job.key] = hash((_RUN, job.entry.nonce, job.step, job.table.edit, job.noted_at))
    latest = reducer.replica.map if reducer.replica.map.version > asked.map_version else None
    partitions = list(voting.intersection(voting_in(reducer)))
    return Surveyed(
        reducer.maps.membership.nodes,
        latest,
        partitions,
        versions,
        now_ms=reducer.ports.clock.wall_ns() // 10**6,
        run=_RUN,
    )


async def list_records(reducer: Reducer, asked: ListRecords) -> Records:
    await reducer.archiver.archive()
    answer = Records({}, _RUN, asked.read if asked.run == _RUN else {}, has_more=False)
    for kind in get_args(Kind):
        read = answer.read.get(kind, {})
        rows, answer.read[kind] = await reducer.ports.archive.records_after(kind, read, MAX_RECORDS)
        answer.tables[kind] = rows.tobytes()
        answer.has_more |= len(rows) >= MAX_RECORDS
    return answer


async def export_open(reducer: Reducer, asked: ExportOpen) -> list[Change | None]:
    changes, room = list[Change | None](), MAX_ANSWER_BYTES
    for cursor in asked.cursors:
        job = reducer.state.jobs.get(cursor.key)
        others = asked.others.get(cursor.key, [])
        changes.append(change := await _change(reducer, job, cursor, others, room) if job else None)
        if change:
            room -= sum(one.size_bytes for one in change.reports)
            room -= sum(len(one.error) for one in change.note.failures)
            room -= len(change.entry.stored.packed) if change.entry else 0
        if room <= 0:
            break
    return changes


async def _change(
    reducer: Reducer, job: JobReplica, cursor: Cursor, others: list[Cursor], room: int
) -> Change | None:
    if not (entry := job.entry):
        return None
    is_new = cursor.nonce != entry.nonce
    slices, start = ({}, 0) if is_new else (dict(cursor.slices), cursor.start)
    found, by_others = [], [one.slices for one in others if one.nonce == entry.nonce]
    drawn, drawn_by_others = (
        {} if is_new else dict(cursor.draws),
        [one.draws for one in others if one.nonce == entry.nonce],
    )
    while start < job.table.charged_cells and room > 0:
        reports = _unsent(job.table, reducer.state.names, start, slices, by_others)
        if draws := job.table.draws.count and _unsent_draws(job.table, start, drawn, drawn_by_others):
            reports = with_draws(reports if reports.rows else Reports(metrics=draws.metrics), draws)
            reports = with_sent_packed(job.table.layout, reports)
        if not reports.is_empty:
            found.append(reports)
        start, room = start + SLICE_CELLS, room - reports.size_bytes
        await asyncio.sleep(0)
        if reducer.state.jobs.get(job.key) is not job:  # it has closed, and its table is freed
            return None
    cursor = Cursor(job.key, entry.nonce, slices, start if start < job.table.charged_cells else 0, drawn)
    return Change(cursor, entry if is_new else None, found, job.redos[:], job.note())


def _unsent(table: Table, names: Names, start: int, slices: Slices, by_others: list[Slices]) -> Reports:
    """The slice's new rows, or all of them if one that was sent has changed. It updates `slices`."""
    if start >= table.shards:
        return Reports()
    part, wanted = slice(start, start + SLICE_CELLS), table.seen()
    words, seen = table.words(wanted, part), wanted[part]
    earlier, held = [one[start] for one in (slices, *by_others) if start in one], seen.copy()
    slices[start] = to_bitmap(seen), xxhash.xxh3_64_intdigest(words.tobytes())
    for bitmap, sent_hash in earlier:
        if slices[start][1] == sent_hash:
            return Reports()
        sent = from_bitmap(bitmap, len(seen))
        if xxhash.xxh3_64_intdigest(words.compress(sent[held], axis=0).tobytes()) == sent_hash:
            seen &= ~sent
    return table.copy(names, wanted, part)


def _unsent_draws(table: Table, start: int, slices: Slices, by_others: list[Slices]) -> Draws:
    """Likewise. A rollout that may still change is sent each time, once any of its draws has ended."""
    numbers = table.drawn_in(slice(start, start + SLICE_CELLS))
    draws = table.draws.take(numbers, with_text=False, is_settled=True)
    rows, first = draws.array, start - table.shards
    places, stages = rows["rollout"].astype(np.intp) - first, rows["stage"]

    def have(are_such: NDArray[np.bool_]) -> NDArray[np.bool_]:
        return np.bincount(places[are_such], minlength=SLICE_CELLS) > 0

    def hash_of(rollouts: NDArray[np.bool_]) -> int:
        own = rollouts.take(places).nonzero()[0]
        return xxhash.xxh3_64_intdigest(
            rows.take(own).tobytes() + draws.score_matrix.take(own, axis=0).tobytes()
        )

    wanted = have(stages != Stage.GRANTED)
    for bitmap, sent_hash in (one[start] for one in (slices, *by_others) if start in one):
        if hash_of(sent := from_bitmap(bitmap, SLICE_CELLS)) == sent_hash:
            wanted &= ~sent
    if len(rows):
        are_done = have(stages == Stage.SCORED) & ~have(stages == Stage.GRANTED)
        slices[start] = to_bitmap(are_done), hash_of(are_done)
    return table.draws.take(first + wanted.nonzero()[0], is_settled=True)
