"""Bounds the memory that single rollouts take with their `uri`s and lost draws, which no spec can foretell.

Past `State.most_cells`, a job's first rollouts wait. The memory from there to the hard limit is kept for the
oldest jobs, as many as could finish in it, which then close and free theirs. If all shared it, all would stop
half way. See journal/2631 and journal/2890.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from clippool.model.provenance import extra_bytes, source_key
from clippool.model.rollouts import Layout
from clippool.model.rows import report_dtype
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import State
from clippool.protocol.job.job import JobReplica
from clippool.protocol.job.work import CELL_BYTES, cells_in_use
from clippool.protocol.messages import Append

HARD_LIMIT = 4 / 3  # times `most_cells`
WATCHED_FROM = 1 / 4  # of `most_cells`. Below it, weighing jobs a few times a second is enough
MOST_HELD_PER_BYTE = 5  # of a source's `extra_bytes`, as in `cells_in_use`


def is_tight(state: State) -> bool:
    """New sources count before their jobs are weighed, or a burst could fill the memory unseen."""
    unweighed = MOST_HELD_PER_BYTE * state.names.added_bytes // CELL_BYTES
    return state.open_cells + unweighed > WATCHED_FROM * state.most_cells


def _enlarged_by(state: State, frame: Append) -> list[JobReplica]:
    bulky = np.array([source_key(one) for one in frame.names if extra_bytes(one)], np.uint64)
    keys = np.frombuffer(frame.rows, report_dtype(len(frame.metrics) or 1))["job"]
    keys = np.unique(keys[np.isin(np.frombuffer(frame.workers, np.uint64), bulky)])
    return [job for job in map(state.jobs.get, keys.tolist()) if job and job.entry]


def _cells_to_come(job: JobReplica) -> float:
    """What its other rollouts will take, if they are like those so far."""
    per_row = (job.charged_cells - cells_in_use(job.spec, job.table.cells)) / max(job.weighed_count, 1)
    return max(per_row, 0) * max(Layout.of(job.spec).rollouts - job.weighed_count, 0)


def _must_wait(state: State, jobs: list[JobReplica]) -> list[JobReplica]:
    if not (jobs := [job for job in jobs if not state.may_grow(job)]):
        return []
    free, growing = HARD_LIMIT * state.most_cells - state.open_cells, set[int]()
    begun = sorted(
        (job.entry.accepted_ms, key) for key, job in state.jobs.items() if job.entry and job.table.has_singles
    )
    for _, key in begun if free > 0 else ():
        if (free := free - _cells_to_come(state.jobs[key])) < 0 and growing:
            break
        growing.add(key)
    if begun and state.jobs[oldest := begun[0][1]].charged_cells < state.oldest_job_share * state.most_cells:
        growing.add(oldest)
    return [job for job in jobs if job.key not in growing]


def _shut(replica: Replica, jobs: list[JobReplica], lacks_memory: bool) -> None:
    for job in jobs:
        job.lacks_memory = lacks_memory
        replica.touch(job)


@contextmanager
def within_limit(replica: Replica, frame: Append) -> Iterator[None]:
    """Take a frame of single rollouts inside this. The jobs that may not grow turn its rows away."""
    waiting = _must_wait(replica.state, jobs := _enlarged_by(replica.state, frame))
    _shut(replica, waiting, True)
    yield
    _shut(replica, waiting, False)
    for job in jobs:
        replica.state.reweigh(job)
