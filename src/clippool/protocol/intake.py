"""A replica takes frames of reports: nearly all in one native call, and the rest as `judging` says."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import compress

import numpy as np
from msgspec.structs import replace

from clippool.model.rows import Rows, report_dtype
from clippool.protocol.job import JobReplica
from clippool.protocol.judging import ABSTAIN, NO_SCORE, Judge, Numbers, Verdict, take_rows
from clippool.protocol.late import LateRows
from clippool.protocol.messages import Ack, Append, Nothing, Vote
from clippool.protocol.names import distinct
from clippool.protocol.outlines import Outline
from clippool.protocol.replica import Replica
from clippool.protocol.state import State, kind_of
from clippool.protocol.tables import NEVER

_ALL_SAVED = Ack()


def merge_frame(state: State, frame: Append, now: float, *, replaying: bool) -> tuple[list[int], list[int]]:
    """Merge the rows that plainly fit an open job. Gives the others' indexes, and the conflicting ones'."""
    state.names.learn(frame.names)
    if not (tables := state.tables.get(len(frame.metrics) or 1)):
        return list(range(len(frame.workers) // 8)), []
    version = NEVER if replaying else frame.version  # a logged row was taken once, so no seal stops it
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
    if any(verdict.job for verdict in verdicts):
        conflicting += _keep(replica, frame, left, verdicts, numbers, now)
    votes, details, _ = map(list, zip(*verdicts, strict=True))
    if numbers is not None:
        votes, details = (
            np.array(votes).take(numbers).tolist(),
            np.array(details, object).take(numbers).tolist(),
        )
    if any(verdict.vote == Vote.SAVED for verdict in verdicts):
        left, details, votes = (list(compress(column, votes)) for column in (left, details, votes))
    return Ack(left, votes, details, conflicting)


def _without(frame: Append, places: list[int]) -> Append:
    """The log gets just the rows that were taken, so that a replay rebuilds the very same tables."""
    workers = np.frombuffer(frame.workers, np.uint64)
    is_taken = np.ones(len(workers), bool)
    is_taken[places] = False
    taken = is_taken.nonzero()[0]
    return replace(frame, rows=take_rows(frame, taken).tobytes(), workers=workers.take(taken).tobytes())


def _keep(
    replica: Replica,
    frame: Append,
    left: list[int],
    verdicts: list[Verdict],
    numbers: Numbers | None,
    now: float,
) -> list[int]:
    """Keep the late rows, and those that named only some of their job's metrics. Gives the conflicting."""
    alike: dict[tuple[tuple[str, ...], bool], list[int]] = defaultdict(list)
    for number, (_, _, job) in enumerate(verdicts):
        if job:
            alike[job.spec.metric_names, isinstance(job, JobReplica)].append(number)
    conflicting: list[int] = []
    all_places = np.fromiter(left, np.int64, len(left))
    for (metrics, is_open), wanted in alike.items():
        if numbers is None:
            places, own_numbers = all_places.take(wanted), np.array(wanted)
        else:
            is_wanted = np.isin(numbers, wanted, kind="table")
            places, own_numbers = all_places[is_wanted], numbers[is_wanted]
        rows = _widened(take_rows(frame, places), frame.metrics, metrics)
        workers = np.frombuffer(frame.workers, np.uint64).take(places)
        if is_open:
            wide = replace(frame, metrics=metrics, rows=rows.tobytes(), workers=workers.tobytes(), teams=b"")
            refused, differing = merge_frame(replica.state, wide, now, replaying=False)
            if refused:
                raise RuntimeError(f"rows judged fit for job key {rows['job'][refused[0]]} were not taken")
            conflicting += places.take(differing).tolist() if differing else []
            replica.out.records.append(wide)
            continue
        closed_ms = [job.closed_ms if isinstance(job, Outline) else 0 for _, _, job in verdicts]
        jobs, times = rows["job"].tobytes(), np.array(closed_ms, np.uint64).take(own_numbers).tobytes()
        rows["job"], by_key = workers, replica.state.names.by_key
        names = {key: by_key[key] for key in distinct(workers).tolist()}
        replica.keep_late(LateRows(jobs, times, rows.tobytes(), names, len(metrics) or 1))
    return conflicting


def _widened(rows: Rows, given: tuple[str, ...], names: tuple[str, ...]) -> Rows:
    """With a column for each of the job's metrics."""
    if given == names:
        return rows
    wide = np.empty(len(rows), report_dtype(len(names)))
    for field in wide.dtype.names or ():
        wide[field] = NO_SCORE if field == "values" else rows[field]
    wide["values"][:, list(map(names.index, given))] = rows["values"]
    return wide
