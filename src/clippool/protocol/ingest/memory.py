"""Bounds the memory that reports and rollouts take with `uri`s and lost draws, which no spec can foretell.

Past `State.most_cells`, a job's first rollouts wait. The memory from there to the hard limit is kept for the
oldest jobs, as many as could finish in it, which then close and free theirs. If all shared it, all would stop
half way. See journal/2631 and journal/2890.

A large job may need more than that. So, as in the banker's algorithm, jobs that could finish only after it
wait earlier, once they would take the memory that it needs.

If a job would not fit even alone, or the oldest beside jobs that wait for it, waiting cannot help. Its
replicas then say `NO_ROOM`, and a reducer that fails to save rows for that reason refuses their next try,
before any replica has it. The job can then finish with rows that bring nothing more. A leader sends its job's
rows without their text from then on.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import numpy as np

from clippool.model.provenance import Source, extra_bytes, source_key
from clippool.model.rollouts import Layout
from clippool.model.rows import Rows, report_dtype
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import State
from clippool.protocol.job.job import JobReplica
from clippool.protocol.job.work import CELL_BYTES, cells_in_use
from clippool.protocol.messages import Append
from clippool.protocol.reports.bulk import BULKY_BYTES, bulk_of, unforeseen_bytes
from clippool.protocol.reports.singles import starts_with_rollout
from clippool.protocol.reports.uris import tags_of

HARD_LIMIT = 4 / 3  # times `most_cells`
WATCHED_FROM = 1 / 4  # of `most_cells`. Below it, weighing jobs a few times a second is enough
MARGIN = 1 / 8  # of the hard limit, since jobs are weighed only once they have grown by as much
MOST_HELD_PER_BYTE = 5  # of a source's `extra_bytes`, as in `cells_in_use`
FREE_ROWS = 3  # for each rollout. Past that, rivals count as what no spec foretells
NO_ROOM_S = 30.0  # for how long a reducer refuses such rows before it lets the replicas judge again

NO_MEMORY = "its job's replicas have no memory for it until other jobs close"
NO_ROOM = (
    "its job's uris and lists of lost draws fill the memory that max_open_shards_per_reducer leaves it. "
    "Send it with no uri, and with an attempt in place of lost, or have that setting raised"
)


def is_tight(state: State) -> bool:
    """New sources count before their jobs are weighed, or a burst could fill the memory unseen."""
    unweighed = MOST_HELD_PER_BYTE * state.names.added_bytes // CELL_BYTES
    return state.open_cells + unweighed > WATCHED_FROM * state.most_cells


def note_bulk(state: State, frame: Append, left: list[int]) -> None:
    """The frame's rows have been taken, but for those `left`."""
    workers = memoryview(frame.workers).cast("Q")
    if not state.names.bulky.keys().isdisjoint(workers):
        keys, refused = _rows_of(frame)["job"].tolist(), set(left)
        for at, worker in enumerate(workers):
            if worker in state.names.bulky and at not in refused:
                state.note_sources(state.jobs[keys[at]], [worker])


def _rows_of(frame: Append) -> Rows:
    return np.frombuffer(frame.rows, report_dtype(len(frame.metrics) or 1))


def needs_room(source: Source, *, is_rollout: bool) -> bool:
    """Whether it brings what its job's spec does not bound."""
    if isinstance(source, str):
        return False
    return extra_bytes(source) > 0 if is_rollout else unforeseen_bytes(source) > BULKY_BYTES


def _enlarged_by(state: State, frame: Append) -> list[JobReplica]:
    """Also by a bulky rival or by many, since a spec bounds only one report for each shard or rollout."""

    def rows_from(sources: Iterable[Source]) -> Rows:
        keys = np.array(list(map(source_key, sources)), np.uint64)
        return rows[np.isin(np.frombuffer(frame.workers, np.uint64), keys)]

    names, is_rollout = list(filter(extra_bytes, frame.names)), starts_with_rollout(frame.rows)
    if not (names or is_rollout):
        return []
    rows = _rows_of(frame)
    needy = rows_from(one for one in names if needs_room(one, is_rollout=is_rollout))
    keys = {*np.unique(needy["job"]).tolist(), *np.unique(rows["job"][tags_of(rows) > 0]).tolist()}
    for key, shard in rows_from(filter(bulk_of, names))[["job", "shard"]].tolist():
        if (job := state.jobs.get(key)) and job.entry and shard < job.spec.shards and job.table.has(shard):
            keys.add(key)
    for job in map(state.jobs.get, np.unique(rows["job"]).tolist()) if is_rollout else ():
        if job and job.entry and job.table.draws.sent_count > FREE_ROWS * job.table.draws.rollouts:
            keys.add(job.key)
    return [job for job in map(state.jobs.get, sorted(keys)) if job and job.entry]


def _unforeseen_cells(job: JobReplica) -> int:
    return job.charged_cells - cells_in_use(job.spec, job.table.charged_cells)


def _cells_to_come(job: JobReplica) -> float:
    """What its other rows will take, if they are like those so far."""
    per_row = _unforeseen_cells(job) / max(job.weighed_count, 1)
    rows = Layout.of(job.spec).rollouts if job.table.has_singles else job.spec.shards
    return max(per_row, 0) * max(rows - job.weighed_count, 0)


def _planned_cells(job: JobReplica) -> float:
    """What is to come, unless the spec only bounds the rollouts."""
    is_planned = job.spec.rollouts_per_shard or not job.table.has_singles
    return _cells_to_come(job) if is_planned else 0


def _needed_cells(job: JobReplica) -> float:
    """A goal may stop its job at any time."""
    return 0 if job.spec.stop else _planned_cells(job)


def _finishing(needs: dict[JobReplica, float], free: float) -> set[JobReplica]:
    """Those that can finish in turn. Each then frees what it holds."""
    finished = set[JobReplica]()
    for job in sorted(needs, key=needs.__getitem__):
        if needs[job] > free:
            break
        finished.add(job)
        free += job.charged_cells
    return finished


def _yielding(begun: list[JobReplica], hard_limit: float) -> set[JobReplica]:
    """Of the jobs that can only just finish in turn, all but the oldest that can be the next."""
    needs = {job: cells for job in begun if (cells := _needed_cells(job))}
    free = hard_limit - sum(job.charged_cells for job in needs)
    safe = _finishing(needs, free - MARGIN * hard_limit)
    at_risk, free = _finishing(needs, free) - safe, free + sum(job.charged_cells for job in safe)
    return at_risk - {next((job for job in begun if job in at_risk and needs[job] <= free), None)}


def _is_stuck(oldest: JobReplica, begun: list[JobReplica], hard_limit: float, now: float) -> bool:
    """What is to come is a guess, so only half counts, and none beside other jobs."""
    waiting = (job for job in begun if job is oldest or now - job.lacked_memory_at < NO_ROOM_S)
    alone = oldest.charged_cells + _planned_cells(oldest) / 2
    return max(alone, sum(job.charged_cells for job in waiting)) >= hard_limit


def _can_never_fit(job: JobReplica, hard_limit: float) -> bool:
    """Of a younger job. The guess at what is to come counts by how much of the memory it rests on."""
    seen = _unforeseen_cells(job) / hard_limit
    return seen >= MARGIN and job.charged_cells + min(2 * seen, 1) * _needed_cells(job) >= hard_limit


def why_shut(state: State, jobs: list[JobReplica], now: float) -> dict[JobReplica, str]:
    free = (hard_limit := HARD_LIMIT * state.most_cells) - state.open_cells
    may_yield = (job for job in jobs if _needed_cells(job) > free - MARGIN * hard_limit)
    if all(map(state.may_grow, jobs)) and all(map(state.is_in_kept_share, may_yield)):
        return {}
    begun = [
        job for job in state.jobs.values() if job.entry and (job.table.has_singles or job.bulk.size_bytes)
    ]
    begun.sort(key=lambda job: (job.entry and job.entry.accepted_ms, job.key))
    yielding, growing = _yielding(begun, hard_limit), set[JobReplica]()
    for job in begun if free > 0 else ():
        if job not in yielding:
            if (free := free - _cells_to_come(job)) < 0 and growing:
                break
            growing.add(job)
    oldest = begun[0] if begun else None
    if oldest and oldest.charged_cells < state.oldest_job_share * state.most_cells:
        growing.add(oldest)

    def is_hopeless(job: JobReplica) -> bool:
        return _is_stuck(job, begun, hard_limit, now) if job is oldest else _can_never_fit(job, hard_limit)

    return {
        job: NO_ROOM if is_hopeless(job) else NO_MEMORY
        for job in jobs
        if job not in growing and not (state.is_in_kept_share if job in yielding else state.may_grow)(job)
    }


def _shut(replica: Replica, why: dict[JobReplica, str]) -> None:
    for job in why:
        job.lacks_memory = why[job]
        replica.touch(job)


@contextmanager
def within_limit(replica: Replica, frame: Append, now: float) -> Iterator[None]:
    """Take a frame inside this. The jobs that may not grow turn its rows away."""
    _shut(replica, shut := why_shut(replica.state, jobs := _enlarged_by(replica.state, frame), now))
    for job in shut:
        job.lacked_memory_at = now
    yield
    _shut(replica, dict.fromkeys(shut, ""))
    for job in jobs:
        replica.state.reweigh(job)
