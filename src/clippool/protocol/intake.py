"""How a replica takes frames of reports: nearly all in one native call, and the rest by `judging`."""

from array import array
from collections import defaultdict
from collections.abc import Sequence
from itertools import compress

import numpy as np
from msgspec.structs import astuple, replace

from clippool.model.rows import Rows, report_dtype
from clippool.protocol.job import JobReplica
from clippool.protocol.judging import ABSTAIN, FEW_ROWS, NO_SCORE, Job, Judge, Numbers, take_rows
from clippool.protocol.late import LateRows
from clippool.protocol.messages import Ack, Append, Nothing, Vote
from clippool.protocol.names import distinct
from clippool.protocol.replica import Replica
from clippool.protocol.state import State, kind_of
from clippool.protocol.tables import NEVER

Places = list[int] | Numbers  # of rows in their frame

_ALL_SAVED = Ack()


def merge_frame(state: State, frame: Append, now: float, *, replaying: bool) -> tuple[list[int], list[int]]:
    """Merge the rows that fit an open job. Returns the indexes of the rest, and of conflicting rows."""
    state.names.learn(frame.names)
    if not (tables := state.tables.get(len(frame.metrics) or 1)):
        return list(range(len(frame.workers) // 8)), []
    # A logged row was already accepted, so a seal must not stop its replay.
    version = NEVER if replaying else frame.version
    wanted = kind_of(frame.metrics, frame.assigned), int(frame.assigned), version
    return tables.place(frame.rows, frame.workers, frame.stamp, wanted, now, frame.teams)


def take_frames(replica: Replica, frames: Sequence[Append], now: float) -> list[Ack | Nothing]:
    acks = [_take_frame(replica, frame, now) for frame in frames]
    for tables in replica.state.tables.values():
        for key in tables.woken():
            replica.out.changed[key] = replica.state.jobs[key]
    return acks


def _take_frame(replica: Replica, frame: Append, now: float) -> Ack | Nothing:
    if not replica.earliest_epoch <= frame.version <= replica.map.version:
        return Nothing()
    left, conflicting = merge_frame(replica.state, frame, now, replaying=False)
    if has_taken := len(left) < len(frame.workers) // 8:
        taken = replace(frame, teams=b"") if frame.teams else frame  # a replay checks no owners
        replica.out.records.append(_without(taken, left) if left else taken)
    if not left:
        return Ack([], [], [], conflicting) if conflicting else _ALL_SAVED
    verdicts, numbers = Judge(replica, frame).verdicts(left)
    if not has_taken and all(verdict is ABSTAIN for verdict in verdicts):
        return Nothing()
    votes, details, jobs = map(list, zip(*map(astuple, verdicts), strict=True))
    saves_some = Vote.SAVED in votes
    for (metrics, is_open), wanted in _kept(jobs).items():
        closed_ms = [] if is_open else [jobs[number].closed_ms for number in wanted]
        places: Places
        if numbers is None:
            places, times = [left[number] for number in wanted], array("Q", closed_ms).tobytes()
        else:
            is_wanted = np.isin(numbers, wanted, kind="table")
            places = np.fromiter(left, np.int64, len(left))[is_wanted]
            by_number = np.zeros(len(jobs), np.uint64)
            by_number[wanted] = closed_ms or 0
            times = by_number.take(numbers[is_wanted]).tobytes()
        if is_open:
            conflicting += _merge_widened(replica, frame, places, metrics, now)
        else:
            _keep_late(replica, frame, places, metrics, times)
    if numbers is not None:
        votes, details = (
            np.array(votes).take(numbers).tolist(),
            np.array(details, object).take(numbers).tolist(),
        )
    if saves_some:
        left, details, votes = (list(compress(column, votes)) for column in (left, details, votes))
    return Ack(left, votes, details, conflicting)


def _without(frame: Append, places: list[int]) -> Append:
    """The frame less those rows. Only accepted rows are logged, so a replay rebuilds the same tables."""
    count = len(frame.workers) // 8
    if len(places) < FEW_ROWS:
        runs = list(zip([0, *[place + 1 for place in places]], [*places, count], strict=True))
        rows, workers = (
            _joined(column, len(column) // count, runs) for column in (frame.rows, frame.workers)
        )
        return replace(frame, rows=rows, workers=workers)
    is_taken = np.ones(count, bool)
    is_taken[places] = False
    taken = is_taken.nonzero()[0]
    workers = np.frombuffer(frame.workers, np.uint64).take(taken).tobytes()
    return replace(frame, rows=take_rows(frame, taken).tobytes(), workers=workers)


def _joined(column: bytes, size: int, runs: list[tuple[int, int]]) -> bytes:
    view = memoryview(column)
    return b"".join([view[start * size : end * size] for start, end in runs])


def _kept(jobs: list[Job | None]) -> dict[tuple[tuple[str, ...], bool], list[int]]:
    """The numbers of the verdicts that keep their rows, by their job's metrics and whether it is open."""
    alike: dict[tuple[tuple[str, ...], bool], list[int]] = defaultdict(list)
    for number, job in enumerate(jobs):
        if job:
            spec = job.spec
            alike[spec.metric_names if spec.metrics else (), type(job) is JobReplica].append(number)
    return alike


def _merge_widened(
    replica: Replica, frame: Append, places: Places, metrics: tuple[str, ...], now: float
) -> list[int]:
    """Merge rows that name only some of their job's metrics. Returns the indexes of conflicting ones."""
    rows = _widened(take_rows(frame, places), frame.metrics, metrics)
    workers = np.frombuffer(frame.workers, np.uint64).take(places)
    wide = replace(frame, metrics=metrics, rows=rows.tobytes(), workers=workers.tobytes(), teams=b"")
    refused, differing = merge_frame(replica.state, wide, now, replaying=False)
    if refused:
        raise RuntimeError(f"rows judged fit for job key {rows['job'][refused[0]]} were not taken")
    replica.out.records.append(wide)
    return [int(places[at]) for at in differing]


def _keep_late(
    replica: Replica, frame: Append, places: Places, metrics: tuple[str, ...], closed_ms: bytes
) -> None:
    """Keep these rows as late reports. A kept row has its worker's key in place of its job's."""
    if isinstance(places, list) and metrics == frame.metrics:
        given, size = frame.rows, len(frame.rows) * 8 // len(frame.workers)
        starts, workers = (
            [place * size for place in places],
            [frame.workers[at * 8 : at * 8 + 8] for at in places],
        )
        jobs = b"".join([given[start : start + 8] for start in starts])
        rows = b"".join([key + given[at + 8 : at + size] for key, at in zip(workers, starts, strict=True)])
        keys = sorted(set(memoryview(b"".join(workers)).cast("Q")))
    else:
        wide = _widened(take_rows(frame, places), frame.metrics, metrics)
        jobs = wide["job"].tobytes()
        wide["job"] = np.frombuffer(frame.workers, np.uint64).take(places)
        rows, keys = wide.tobytes(), distinct(wide["job"]).tolist()
    names = {key: replica.state.names.by_key[key] for key in keys}
    replica.keep_late(LateRows(jobs, closed_ms, rows, names, len(metrics) or 1))


def _widened(rows: Rows, given: tuple[str, ...], names: tuple[str, ...]) -> Rows:
    """With a column for each of the job's metrics."""
    if given == names:
        return rows
    wide = np.empty(len(rows), report_dtype(len(names)))
    for field in wide.dtype.names or ():
        wide[field] = NO_SCORE if field == "values" else rows[field]
    wide["values"][:, list(map(names.index, given))] = rows["values"]
    return wide
