"""A replica takes frames of reports: nearly all in one native call, and the exceptions one by one."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from clippool.model.coverage import required_column
from clippool.model.report import packed, why_invalid
from clippool.model.spec import Spec
from clippool.model.tokens import team_key, why_not_theirs
from clippool.protocol.late import LateRows
from clippool.protocol.messages import Ack, Append, Nothing, Vote
from clippool.protocol.outlines import Outline
from clippool.protocol.replica import Replica
from clippool.protocol.state import State, kind_of, ranges_of
from clippool.protocol.tables import NEVER
from clippool.protocol.values import Reports, Unreadable

Verdict = tuple[Vote, str]
Row = tuple[float, ...]  # as `model.report.packed` unpacks it

_RETRY: Verdict = Vote.RETRY, ""
_NO_SCORE = 0.0, math.inf, 0.0
_SHARD, _GENERATION, _FIRST_VALUE = 1, 3, 6
_ALL_SAVED = Ack()


def merge_frame(state: State, frame: Append, now: float, *, replaying: bool) -> tuple[list[int], list[int]]:
    """Merge the rows that plainly fit an open job. Gives the others' indexes, and the conflicting ones'."""
    if not (tables := state.tables.get(len(frame.metrics) or 1)):
        return list(range(len(frame.workers) // 8)), []
    state.names.learn(frame.names)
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
    if len(left) < len(frame.workers) // 8:
        taken = replace(frame, teams=b"") if frame.teams else frame  # a replay checks no owners
        replica.out.records.append(_without(taken, left) if left else taken)
    if not left and not conflicting:
        return _ALL_SAVED
    return _Exceptions(replica, frame, now).judge(left, conflicting)


def _without(frame: Append, places: list[int]) -> Append:
    """The log gets just the rows that were taken, so that a replay rebuilds the very same tables."""

    def cut(packed_rows: bytes) -> bytes:
        size = len(packed_rows) * 8 // len(frame.workers)
        pairs = zip([-1, *places], [*places, len(packed_rows) // size], strict=True)
        return b"".join([packed_rows[(after + 1) * size : before * size] for after, before in pairs])

    return replace(frame, rows=cut(frame.rows), workers=cut(frame.workers))


class _Exceptions:
    """The rows of one frame that did not plainly fit."""

    def __init__(self, replica: Replica, frame: Append, now: float) -> None:
        self._replica, self._state, self._frame, self._now = replica, replica.state, frame, now

    def judge(self, places: list[int], conflicting: list[int]) -> Ack:
        frame, ack = self._frame, Ack([], [], [], conflicting)
        teams = memoryview(frame.teams).cast("Q")
        layout = packed(len(frame.metrics) or 1)
        kept: dict[tuple[int, Vote], list[int]] = defaultdict(list)
        judges: dict[tuple[int, int], Callable[[Row], Verdict]] = {}
        for place in places:
            row = layout.unpack_from(frame.rows, place * layout.size)
            case = row[0], teams[place] if teams else 0
            judge = judges.get(case) or judges.setdefault(case, self._judge_for(*case))
            vote, detail = judge(row)
            if vote in (Vote.SAVED, Vote.LATE):
                kept[row[0], vote].append(place)
            if vote != Vote.SAVED:
                ack.rows.append(place)
                ack.votes.append(vote)
                ack.details.append(detail)
        if kept:
            self._keep(kept, ack.conflicting)
        return ack

    def _judge_for(self, key: int, team: int) -> Callable[[Row], Verdict]:
        replica, job = self._replica, self._state.jobs.get(key)
        if not replica.votes_on(key, self._frame.version):
            return lambda _: _RETRY
        try:
            closed = None if job else self._state.outlines.get(key)
        except Unreadable:
            return lambda _: _RETRY
        known = closed or (job and job.entry)
        if team and known and team_key(known.owner) not in (0, team):
            refusal = Vote.NOT_ASSIGNED, why_not_theirs(known.id, known.owner)
            return lambda _: refusal
        if closed:
            return lambda row: self._judge_late(closed, row)
        if not job or not job.entry:
            replica.out.wanted.add(key)
            verdict = _RETRY if job and job.register.accepted else (Vote.UNKNOWN, "job: no job has this id")
            return lambda _: verdict
        entry, table = job.entry, job.table

        def judge(row: Row) -> Verdict:
            if verdict := self._refusal(entry.id, job.spec, table.required_column, row):
                return verdict
            if row[_GENERATION] > table.generation:
                if job.is_sealed:  # the redo may be decided
                    return _RETRY
                replica.out.wanted.add(key)
                return Vote.AHEAD, f"generation must be 0 or one that redo returned, not {row[_GENERATION]}"
            if row[_GENERATION] < table.floor(int(row[_SHARD])):
                return _void(entry.id, row, table.floor(int(row[_SHARD])))
            return _RETRY if job.is_sealed else (Vote.SAVED, "")

        return judge

    def _judge_late(self, job: Outline, row: Row) -> Verdict:
        shard = int(row[_SHARD])
        if verdict := self._refusal(job.id, job.spec, required_column(job.spec, job.format), row):
            return verdict
        for redone in reversed(job.redone):
            if row[_GENERATION] < redone.generation and shard in redone.shards:
                return _void(job.id, row, redone.generation)
        if not job.is_missing(shard):
            return Vote.COUNTED, ""
        return Vote.LATE, f"job {job.id} closed without shard {shard}"

    def _refusal(self, job_id: str, spec: Spec, required: int, row: Row) -> Verdict | None:
        if spec.task and not self._frame.assigned:
            detail = f"ticket: job {job_id} has a task, so it takes only the reports of assigned shards"
            return Vote.NOT_ASSIGNED, detail
        detail = _why_unfit(spec, required, self._frame.metrics, row)
        return (Vote.INVALID, detail) if detail else None

    def _keep(self, kept: dict[tuple[int, Vote], list[int]], conflicting: list[int]) -> None:
        frame, state, late = self._frame, self._state, []
        size = packed(len(frame.metrics) or 1).size
        state.names.learn(frame.names)
        for (key, vote), places in kept.items():
            closed = state.outlines.get(key) if vote == Vote.LATE else None
            names = (closed or state.jobs[key]).spec.metric_names
            rows = [_widened(frame.rows[at * size : (at + 1) * size], frame.metrics, names) for at in places]
            workers = [frame.workers[at * 8 : (at + 1) * 8] for at in places]
            if closed:
                late.append(
                    (key, closed.closed_ms, _late_reports(rows, workers, state.names.by_key, len(names) or 1))
                )
            else:  # it named only some of the job's metrics
                wide = replace(
                    frame, metrics=names, rows=b"".join(rows), workers=b"".join(workers), teams=b""
                )
                left, differing = merge_frame(state, wide, self._now, replaying=False)
                conflicting += map(places.__getitem__, differing)
                if left:
                    raise RuntimeError(f"rows judged fit for job key {key} were not taken")
                self._replica.out.records.append(wide)
        for one in late:
            self._replica.keep_late(LateRows.of(*one))


def _void(job_id: str, row: Row, generation: int) -> Verdict:
    return (
        Vote.VOID,
        f"shard {row[_SHARD]} of job {job_id} was redone: report it with generation {generation}",
    )


def out_of_range(spec: Spec, shard: int) -> str:
    return f"shard {shard} is out of range: the job's shards are 0 to {spec.shards - 1}"


def _why_unfit(spec: Spec, required: int, metrics: tuple[str, ...], row: Row) -> str:
    """What is wrong with a well-formed report for this job, if anything."""
    if row[_SHARD] >= spec.shards:
        return out_of_range(spec, int(row[_SHARD]))
    if not spec.metrics:
        if metrics:
            return f"metrics: the job has one unnamed metric, not {metrics[0]!r}"
        estimate, precision, n = row[_FIRST_VALUE:]
        return why_invalid(estimate, precision, n, spec.value_range) or ""
    names = spec.metric_names
    if unknown := [name for name in metrics if name not in spec.metrics]:
        return f"metrics: the job has {', '.join(map(repr, names))}, and no {unknown[0]!r}"
    values = {name: row[_FIRST_VALUE + 3 * at :][:3] for at, name in enumerate(metrics)}
    for column, (name, value_range) in enumerate(zip(names, ranges_of(spec), strict=True)):
        estimate, precision, n = values.get(name, _NO_SCORE)
        if not n and column == required:
            return f"metrics: a report needs a score for the job's first metric, {name!r}"
        if n and (problem := why_invalid(estimate, precision, n, value_range)):
            return f"metric {name!r}: {problem}"
    return "" if any(row[_FIRST_VALUE + 2 :: 3]) else "metrics: a report needs a score for some metric"


def _widened(row: bytes, given: tuple[str, ...], names: tuple[str, ...]) -> bytes:
    """With a column for each of the job's metrics."""
    if given == names:
        return row
    fields = packed(len(given)).unpack(row)
    values = {name: fields[_FIRST_VALUE + 3 * at :][:3] for at, name in enumerate(given)}
    columns = [value for name in names for value in values.get(name, _NO_SCORE)]
    return packed(len(names)).pack(*fields[:_FIRST_VALUE], *columns)


def _late_reports(rows: list[bytes], workers: list[bytes], names: dict[int, str], metrics: int) -> Reports:
    """The first for each shard, with its worker's key in place of its job's."""
    first: dict[int, bytes] = {}
    for row, worker in zip(rows, workers, strict=True):
        first.setdefault(int.from_bytes(row[8:12], "little"), worker + row[8:])
    keys = [int.from_bytes(worker, "little") for worker in workers]
    return Reports(
        b"".join(map(first.__getitem__, sorted(first))), {key: names[key] for key in keys}, metrics
    )
