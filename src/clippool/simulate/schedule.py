"""Which worker reports what, and when: a pure function of the workload.

A job's shards are dealt round the lanes from a random lane on. Each lane also backs up one other lane: it
sends that lane's duplicates, and retries what a crash there left undone. So a worker's reports follow from
its own lanes alone, at a cost that does not grow with the number of other workers.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import REPORT, Rows
from clippool.model.shardset import ShardSet
from clippool.model.spec import key_of
from clippool.simulate.rollouts import (
    KINDS,
    Floats,
    kind_of,
    lognormal,
    mix,
    scores_of,
    summarize_each,
    truths_of,
    uniform,
    value_range_of,
)
from clippool.simulate.workload import ROLLOUTS_PER_SHARD, SLOWDOWN, Ints, Workload

SEND = np.dtype(
    [
        ("job", "<i8"),
        ("shard", "<i8"),
        ("attempt", "<i8"),
        ("author", "<i8"),  # the worker that computed the report
        ("sender", "<i8"),
        ("ready_s", "<f8"),
        ("healthy", "?"),  # a first attempt, from its own worker, which is neither slow nor crashing
    ],
    align=True,
)
Sends = NDArray[np.void]

SHARD_TIME_SIGMA = ROLLOUTS_PER_SHARD**-0.5  # as for a sum of exponential rollout times
LAST_OVER_MEAN_FINISH = 1.3
SCRAMBLE = 2_654_435_761  # a prime above any job's size, so multiplying by it permutes the shards
BLOCK_S = 1.0
SCORES_CHUNK_SHARDS = 2048  # keeps the arrays of scores inside the processor's cache

_OPAQUE = np.dtype((np.void, REPORT.itemsize))  # numpy moves these several times faster than rows with fields
_NO_ROWS = np.zeros(0), np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, _OPAQUE)
_DEAL, _BACKUP, _TIME, _CRASH, _DUPLICATE, _DELAY, _ROLLOUT, _PHASE = range(100, 108)


def sends_of(load: Workload, jobs: Ints, workers: Ints | None = None) -> Sends:
    """Every report of these jobs that these workers (default: all) will send."""
    owners = load.lane_owners
    lanes = np.arange(len(owners)) if workers is None else np.flatnonzero(np.isin(owners, workers))
    shift = (mix(load.seed, _BACKUP, jobs) % np.uint64(max(len(owners) - 1, 1))).astype(np.int64) + 1
    own, lost, _ = _first_attempts(load, jobs, np.broadcast_to(lanes, (len(jobs), len(lanes))))
    backed, undone, column = _first_attempts(load, jobs, (lanes + shift[:, None]) % len(owners))
    again = undone | (uniform(load.seed, _DUPLICATE, backed["job"], backed["shard"]) < load.duplicate_share)
    backed, undone = backed[again], undone[again]
    backed["sender"], backed["healthy"], backed["attempt"] = owners[lanes[column[again]]], False, undone
    backed["author"][undone] = backed["sender"][undone]
    delay = uniform(load.seed, _DELAY, backed["job"], backed["shard"])
    backed["ready_s"] += load.map_s * np.where(undone, 0.5 + delay / 2, delay / 10)
    return np.concatenate([own[~lost], backed])


def _first_attempts(load: Workload, jobs: Ints, lanes: Ints) -> tuple[Sends, NDArray[np.bool_], Ints]:
    """For lanes[job, column]: each shard's first attempt, whether a crash loses it, and its column."""
    width, sizes = len(load.lane_owners), load.sizes(jobs)
    deal = (mix(load.seed, _DEAL, jobs) >> np.uint64(32)).astype(np.int64)
    first = ((lanes + deal[:, None]) % width).ravel()
    counts = -((first - np.repeat(sizes, lanes.shape[1])) // width)
    cell = np.repeat(np.arange(len(first)), counts)
    turn = np.arange(len(cell)) - (np.cumsum(counts) - counts)[cell]
    at, column = np.divmod(cell, max(lanes.shape[1], 1))
    job, size, lane = jobs[at], sizes[at], lanes.ravel()[cell]
    shard = ((first[cell] + turn * width) * SCRAMBLE + deal[at]) % size
    worker = load.lane_owners[lane]
    slow = load.slow[worker]

    took = lognormal(SHARD_TIME_SIGMA, mix(load.seed, _TIME, job, shard))
    ended = np.cumsum(took)
    ended -= (ended - took)[np.arange(len(cell)) - turn]
    turns = np.where(size < width, 4, -(-size // width))
    ended *= load.map_s / LAST_OVER_MEAN_FINISH / turns * np.where(slow, SLOWDOWN, 1)
    fate = uniform(load.seed, _CRASH, job, lane)
    crashes = fate < load.crash_share

    sends = np.zeros(len(cell), SEND)
    sends["job"], sends["shard"], sends["author"], sends["sender"] = job, shard, worker, worker
    sends["ready_s"], sends["healthy"] = load.start_s(job) + ended, ~slow & ~crashes
    return sends, crashes & ((turn + 1) * load.crash_share > fate * counts[cell]), column


class MapPhase(NamedTuple):
    healthy_end_s: float  # when the last healthy worker finishes its first attempts
    end_s: float  # that, or when the minimum coverage has been computed, if later
    computed: ShardSet | None = None  # by `healthy_end_s`, for a team that says what to expect


def map_phase(load: Workload, job: int) -> MapPhase:
    start_s = load.start_s(job)
    if not load.map_s:
        return MapPhase(start_s, start_s)
    sends, spec = sends_of(load, np.array([job])), load.spec(job)
    healthy_end_s = float(sends["ready_s"][sends["healthy"]].max(initial=start_s))
    computed_s = np.full(spec.shards, np.inf)
    np.minimum.at(computed_s, sends["shard"], sends["ready_s"])
    enough_s = float(np.partition(computed_s, spec.min_shards - 1)[spec.min_shards - 1])
    computed = ShardSet.of(np.flatnonzero(computed_s <= healthy_end_s)) if load.close == "expect" else None
    return MapPhase(healthy_end_s, max(healthy_end_s, enough_s), computed)


def honest_rows(load: Workload, job: Ints, shard: Ints) -> Rows:
    """Runs each shard's rollouts and summarizes them."""
    jobs, at = np.unique(job, return_inverse=True)
    truth = truths_of(load.seed, jobs)[at]
    rows = np.zeros(len(job), REPORT)
    rows["job"] = np.array([key_of(load.job_id(index)) for index in jobs.tolist()], np.uint64)[at]
    rows["shard"], rows["n"] = shard, ROLLOUTS_PER_SHARD
    first_seed, offsets = mix(load.seed, _ROLLOUT, job, shard), np.arange(ROLLOUTS_PER_SHARD, dtype=np.uint64)
    for kind in KINDS:
        of_kind = np.flatnonzero(np.array([kind_of(index) == kind for index in jobs.tolist()], bool)[at])
        for start in range(0, len(of_kind), SCORES_CHUNK_SHARDS):
            some = of_kind[start : start + SCORES_CHUNK_SHARDS]
            scores = scores_of(kind, truth[some, None], first_seed[some, None] + offsets)
            rows["estimate"][some], rows["precision"][some] = summarize_each(scores)
    return rows


def rows_of(load: Workload, sends: Sends, honest: Rows | None = None) -> Rows:
    """The reports as sent. Every lie is valid input, so only the estimator stands in its way.

    A caller that has one job's `honest` rows, by shard, saves their being made again.
    """
    rows = honest_rows(load, sends["job"], sends["shard"]) if honest is None else honest[sends["shard"]]
    rows["attempt"] = sends["attempt"]
    lie = load.lie[sends["author"]]
    lying = np.flatnonzero(lie)
    bounded = [value_range_of(kind_of(job)) is not None for job in sends["job"][lying].tolist()]
    rows["estimate"][lying] = np.where(bounded, 0.99, 50)
    rows["precision"][lie % 3 == 1] = 1e9
    rows["n"][lie % 3 == 2] = 1e6
    return rows


def due_s(load: Workload, sends: Sends) -> Floats:
    """When each report is handed to its worker's reporter."""
    ready_s: Floats = sends["ready_s"]
    if not load.linger_s:
        return ready_s
    phase = uniform(load.seed, _PHASE, sends["sender"])
    return (np.ceil(ready_s / load.linger_s - phase) + phase) * load.linger_s


class Block(NamedTuple):
    """Batches in the order they fall due. Batch i is `rows[cuts[i] : cuts[i + 1]]`, all one worker's."""

    start_s: float
    due_s: Floats
    senders: Ints
    cuts: Ints
    rows: bytes
    jobs: Ints  # of each row

    def without(self, dropped: NDArray[np.bool_]) -> "Block":
        if not dropped.any():
            return self
        kept_before = np.r_[0, np.cumsum(~dropped)][self.cuts // REPORT.itemsize]
        batches, cuts = np.diff(kept_before) > 0, np.unique(kept_before) * REPORT.itemsize
        rows = np.frombuffer(self.rows, _OPAQUE)[~dropped].tobytes()
        return Block(
            self.start_s, self.due_s[batches], self.senders[batches], cuts, rows, self.jobs[~dropped]
        )


def blocks_of(
    load: Workload, workers: Ints, left_out: Callable[[Ints], NDArray[np.bool_]] = lambda jobs: jobs < 0
) -> Iterator[Block]:
    """These workers' whole schedule, in order. It holds only the jobs in flight in memory."""
    waiting: dict[int, list[tuple[Any, ...]]] = defaultdict(list)
    first, number = 0, 0
    while first < load.total_jobs or waiting:
        jobs, first = np.arange(first, last := load.jobs_by((number + 1) * BLOCK_S)), last
        if len(jobs := jobs[~left_out(jobs)]):
            sends = sends_of(load, jobs, workers)
            due = due_s(load, sends)
            blocks = np.maximum((due / BLOCK_S).astype(np.int32), number)
            order = np.argsort(blocks, kind="stable")
            numbers, starts = np.unique(blocks[order], return_index=True)
            columns = due, sends["sender"], sends["job"], rows_of(load, sends).view(_OPAQUE)
            for block, inside in zip(numbers.tolist(), np.split(order, starts[1:]), strict=False):
                waiting[block].append(tuple(column[inside] for column in columns))
        # Even an empty block comes out, so that this gets no further ahead than its caller wants.
        yield _in_batches(number, *map(np.concatenate, zip(*waiting.pop(number, [_NO_ROWS]), strict=True)))
        number += 1


def _in_batches(number: int, due: Floats, senders: Ints, jobs: Ints, rows: Rows) -> Block:
    order = np.lexsort((senders, due))
    due, senders = due[order], senders[order]
    starts = np.flatnonzero((np.diff(due, prepend=-1) != 0) | (np.diff(senders, prepend=-1) != 0))
    cuts = np.r_[starts, len(rows)] * REPORT.itemsize
    return Block(number * BLOCK_S, due[starts], senders[starts], cuts, rows[order].tobytes(), jobs[order])
