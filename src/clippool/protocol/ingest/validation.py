"""A replica's votes on the rows of a frame that the fast path did not take.

`Judge.verdict` holds the rules, for one row. Many rows are first put in groups that no rule can tell
apart, and only the first of each is judged, so a flood of late or refused reports costs about what others
do.
"""

import math
from collections.abc import Iterable
from itertools import pairwise
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.amendments import why_not_kept
from clippool.model.coverage import required_column
from clippool.model.report import packed, why_invalid
from clippool.model.rollouts import Layout
from clippool.model.rows import Rows, report_dtype
from clippool.model.spec import Spec
from clippool.model.tokens import team_key, why_not_theirs
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import column_ranges
from clippool.protocol.ingest.memory import NO_MEMORY
from clippool.protocol.job.closed_facts import ClosedFacts
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import Append, Vote
from clippool.protocol.reports.singles import starts_with_rollout
from clippool.protocol.reports.values import Unreadable
from clippool.protocol.reports.wellformed import FIRST_VALUE, Row, malformed, why_malformed

GROUP_FROM_ROWS, GROUP_FROM_ROWS_A_JOB = 32, 3  # for fewer rows, judging one by one is quicker
FEW_ROWS = 150  # for fewer, plain Python beats numpy, whose calls are slow with cold caches
NO_SCORE = 0.0, math.inf, 0.0
MAX_QUOTED_CHARS = 160  # of metrics' names in a detail, since an answer has a detail for each refused row

Numbers = NDArray[np.int64]
Job = JobReplica | ClosedFacts

_SHARD, _GENERATION = 1, 3
_LATE = int(Vote.LATE)
_ANY_VALUE = -math.inf, math.inf


class RowVotes(msgspec.Struct, frozen=True, gc=False):
    vote: int
    detail: str = ""
    job: Job | None = None  # if the row is to be kept


ABSTAIN, _RETRY, _COUNTED = RowVotes(Vote.RETRY), RowVotes(Vote.RETRY), RowVotes(Vote.COUNTED)
NO_SUCH_JOB = "job: no job has this id"
_UNKNOWN = RowVotes(Vote.UNKNOWN, NO_SUCH_JOB)


class Judge:
    """Votes on the rows of one frame."""

    def __init__(self, replica: Replica, frame: Append) -> None:
        self._replica, self._frame = replica, frame
        self._layout, self._teams = packed(len(frame.metrics) or 1), memoryview(frame.teams).cast("Q")
        self._jobs: dict[int, Job | RowVotes] = {}
        self._has_rollouts = starts_with_rollout(frame.rows)

    def verdicts(self, places: list[int]) -> tuple[list[RowVotes], Numbers | None]:
        """The distinct verdicts, and which one each row has. None if each has its own."""
        if not self._is_worth_grouping(places):
            return list(map(self.verdict, places)), None
        order, is_first = self._sorted_in_groups(np.fromiter(places, np.int64, len(places)))
        verdicts: list[RowVotes] = []
        for first in order[is_first].tolist():
            verdict = self.verdict(place := places[first])
            verdicts += verdict, self._for_the_rest(verdict, place)
        numbers = np.empty_like(order)
        numbers[order] = 2 * is_first.cumsum() - 1 - is_first
        return verdicts, numbers

    def _is_worth_grouping(self, places: list[int]) -> bool:
        """Grouping pays only with several rows for each job, and slow workers' frames often have one."""
        if not GROUP_FROM_ROWS <= len(places) < FEW_ROWS:
            return len(places) >= FEW_ROWS
        keys = memoryview(self._frame.rows).cast("Q")[:: self._layout.size // 8]
        return len(places) >= GROUP_FROM_ROWS_A_JOB * len(set(map(keys.__getitem__, places)))

    def _for_the_rest(self, verdict: RowVotes, place: int) -> RowVotes:
        """The verdict for the rest of a group. An invalid report's detail quotes values that are its own."""
        if verdict.vote != Vote.INVALID:
            return verdict
        return RowVotes(Vote.INVALID, f"as with shard {self._row(place)[_SHARD]}: {verdict.detail}")

    def _row(self, place: int) -> Row:
        return self._layout.unpack_from(self._frame.rows, place * self._layout.size)

    # The rules

    def verdict(self, place: int) -> RowVotes:
        frame, layout = self._frame, self._layout
        row = layout.unpack_from(frame.rows, place * layout.size)
        job = self._jobs.get(row[0]) or self._job(row[0])
        if isinstance(job, RowVotes):
            return job
        named = job if isinstance(job, ClosedFacts) else job.entry
        assert named
        if self._teams and (team := self._teams[place]) and team_key(named.owner) not in (0, team):
            return RowVotes(Vote.NOT_ASSIGNED, why_not_theirs(named.id))
        if isinstance(job, ClosedFacts) and job.is_deleted:
            return RowVotes(_LATE, why_not_kept(job.id))
        spec, shard, generation = job.spec, row[_SHARD], row[_GENERATION]
        if spec.task and not frame.assigned:
            detail = f"job {named.id} has a task, so only its own workers can score its shards"
            return RowVotes(Vote.NOT_ASSIGNED, detail)
        if self._has_rollouts:
            if 0 <= shard - Layout.of(spec).failure_cell(0) < spec.shards:
                # A late failure. Its sender knows that the job has closed, and this replica may not yet.
                is_late = isinstance(job, ClosedFacts) and not job.is_past(frame)
                return RowVotes(_LATE, f"job {named.id} had closed", job) if is_late else _RETRY
            if not self._is_rollout_of(spec, place):
                return RowVotes(Vote.INVALID, "the rollout was packed for another job with this id")
        elif detail := why_malformed(row, frame.metrics) or _why_unfit(job, frame.metrics, row):
            return RowVotes(Vote.INVALID, detail)
        if isinstance(job, ClosedFacts):
            if job.redone and generation < (floor := job.floor(shard)):
                return _void(job.id, floor)
            if not job.is_missing(shard):
                return _COUNTED
            return _RETRY if job.is_past(frame) else RowVotes(_LATE, job.late_detail, job)
        if generation > job.table.generation:
            if job.is_sealed:  # the redo that starts that generation may be decided elsewhere
                return _RETRY
            self._replica.out.wanted.add(job.key)
            return RowVotes(Vote.AHEAD, f"generation must be 0 or one that redo returned, not {generation}")
        if shard >= job.table.cells or job.lacks_memory:
            return RowVotes(Vote.RETRY, job.lacks_memory or NO_MEMORY)
        if generation < (floor := job.table.floor(shard)):
            return _void(named.id, floor)
        if self._has_rollouts and job.takes_reports:  # it fits its gate, so the system had no memory
            return RowVotes(Vote.RETRY, NO_MEMORY)
        return RowVotes(Vote.SAVED, "", job) if job.takes_reports else _RETRY

    def _is_rollout_of(self, spec: Spec, place: int) -> bool:
        frame, size = self._frame, self._layout.size
        row = frame.rows[place * size : (place + 1) * size]
        return (
            frame.metrics == spec.metric_names
            and spec.shards <= self._row(place)[_SHARD] < Layout.of(spec).cells
            and starts_with_rollout(row)
            and not malformed(row, len(frame.metrics) or 1, False, True)
        )

    def redone_workers(self, key: int) -> dict[int, int]:
        """As `Outdated.generations`. Empty if this replica cannot vote on the job."""
        if isinstance(job := self._job(key), RowVotes):
            return {}
        return job.outdated if isinstance(job, ClosedFacts) else job.table.outdated.generations

    def _job(self, key: int) -> Job | RowVotes:
        """The job, or else the verdict on any row of it."""
        if (job := self._jobs.get(key)) is None:
            job = self._jobs[key] = self._look_up(key)
        return job

    def _look_up(self, key: int) -> Job | RowVotes:
        replica = self._replica
        if not replica.votes_on(key, self._frame.version):
            return ABSTAIN
        job = replica.state.jobs.get(key)
        try:
            if not job and (closed := replica.state.facts_cache.get(key)):
                return closed
        except Unreadable:
            return ABSTAIN
        if job and job.entry:
            return job
        replica.out.wanted.add(key)
        return _RETRY if job and job.register.accepted else _UNKNOWN

    # Groups

    def _sorted_in_groups(self, places: Numbers) -> tuple[Numbers, NDArray[np.bool_]]:
        """An order in which alike rows are together, and whether each is the first of its group.

        Whatever `verdict` reads of a row must be among these columns.
        """
        frame = self._frame
        rows = take_rows(frame, places)
        by_job = rows["job"].argsort(kind="stable")
        keys = rows["job"][by_job]
        starts = [0, *((keys[1:] != keys[:-1]).nonzero()[0] + 1).tolist()]
        jobs, counts = list(map(self._job, keys.take(starts).tolist())), np.diff(starts, append=len(keys))
        columns: list[NDArray[Any]] = [np.arange(len(jobs)).repeat(counts)]
        if not all(isinstance(job, RowVotes) for job in jobs):
            shards = rows["shard"][by_job]
            states = np.zeros(len(keys), np.int64)  # differs wherever a job treats two shards differently
            for job, (start, end) in zip(jobs, pairwise([*starts, len(keys)]), strict=True):
                if end - start > 1 and isinstance(job, ClosedFacts):
                    states[start:end] = job.are_missing(shards[start:end])
                    if job.redone:
                        states[start:end] += 2 * job.floors(shards[start:end])
                elif end - start > 1 and isinstance(job, JobReplica):
                    states[start:end] = job.table.floors(shards[start:end])
            sizes = np.array(list(map(self._cells_of, jobs)))
            is_beyond = shards >= sizes.repeat(counts)
            states[is_beyond] = -1 - self._are_failures(jobs, counts, shards)[is_beyond]
            columns += states, rows["generation"][by_job], self._checks(jobs, counts, rows["values"][by_job])
            if bad := malformed(rows.tobytes(), len(frame.metrics) or 1, False, self._has_rollouts):
                columns.append(np.isin(by_job, bad))
            if frame.teams:
                columns.append(np.frombuffer(frame.teams, np.uint64).take(places.take(by_job)))
            columns = [columns[0], *(one for one in columns[1:] if one.min() < one.max())]
        if len(columns) > 1:
            order = np.lexsort(columns[::-1])
            by_job, columns = by_job.take(order), [column.take(order) for column in columns]
        is_first = np.zeros(len(keys), bool)
        is_first[0] = True
        for column in columns:
            is_first[1:] |= column[1:] != column[:-1]
        return by_job, is_first

    def _are_failures(self, jobs: list[Job | RowVotes], counts: Numbers, cells: NDArray[Any]) -> Numbers:
        layouts = [Layout(0, 0) if isinstance(job, RowVotes) else Layout.of(job.spec) for job in jobs]
        first, end = np.array([(one.failure_cell(0), one.failure_cell(one.shards)) for one in layouts]).T
        found: Numbers = ((first.repeat(counts) <= cells) & (cells < end.repeat(counts))).astype(np.int64)
        return found * self._has_rollouts

    def _cells_of(self, job: Job | RowVotes) -> int:
        if isinstance(job, RowVotes):
            return 0
        if not self._has_rollouts:
            return job.spec.shards
        return Layout.of(job.spec).cells if isinstance(job, ClosedFacts) else job.table.cells

    def _checks(self, jobs: list[Job | RowVotes], counts: Numbers, values: NDArray[np.float64]) -> Numbers:
        """Two bits for each metric: whether it has no score, and whether its estimate is out of range."""
        metrics = self._frame.metrics
        bounds = np.array([_bounds(None if isinstance(job, RowVotes) else job.spec, metrics) for job in jobs])
        bounds, estimates = bounds.repeat(counts, axis=0), values[:, :, 0]
        checks = (values[:, :, 2] == 0) + 2 * ((estimates < bounds[:, :, 0]) | (estimates > bounds[:, :, 1]))
        bits: Numbers = checks @ 4 ** np.arange(values.shape[1])
        return bits


def take_rows(frame: Append, places: Numbers | list[int]) -> Rows:
    dtype = report_dtype(len(frame.metrics) or 1)  # numpy copies items with no fields far faster
    return np.frombuffer(frame.rows, (np.void, dtype.itemsize)).take(places).view(dtype)


def _bounds(spec: Spec | None, metrics: tuple[str, ...]) -> list[tuple[float, float]]:
    """The range of each of a frame's columns in that job."""
    if not metrics:
        return [(spec and spec.value_range) or _ANY_VALUE]
    known = (spec and spec.metrics) or {}
    return [(name in known and known[name].value_range) or _ANY_VALUE for name in metrics]


def _void(job_id: str, generation: int) -> RowVotes:
    return RowVotes(Vote.VOID, f"job {job_id} redid this shard: report it with generation {generation}")


def out_of_range(spec: Spec, shard: int) -> str:
    return f"shard {shard} is out of range: the job's shards are 0 to {spec.shards - 1}"


def _why_unfit(job: Job, metrics: tuple[str, ...], row: Row) -> str:
    """What is wrong with a well-formed report for this job, if anything."""
    spec = job.spec
    if row[_SHARD] >= spec.shards:
        return out_of_range(spec, int(row[_SHARD]))
    if not spec.metrics:
        if metrics:
            return f"metrics: the job has one unnamed metric, not {_quoted(metrics[:1])}"
        estimate, precision, n = row[FIRST_VALUE:]
        return why_invalid(estimate, precision, n, spec.value_range) or ""
    names = spec.metric_names
    required = (
        required_column(spec, job.format) if isinstance(job, ClosedFacts) else job.table.required_column
    )
    if unknown := [name for name in metrics if name not in spec.metrics]:
        return f"metrics: the job has {_quoted(names)}, and no {_quoted(unknown[:1])}"
    values = {name: row[FIRST_VALUE + 3 * at :][:3] for at, name in enumerate(metrics)}
    for column, (name, value_range) in enumerate(zip(names, column_ranges(spec), strict=True)):
        estimate, precision, n = values.get(name, NO_SCORE)
        if not n and column == required:
            return f"metrics: a report needs a score for the job's first metric, {_quoted([name])}"
        if n and (problem := why_invalid(estimate, precision, n, value_range)):
            return f"metric {_quoted([name])}: {problem}"
    return "" if metrics else "metrics: a report needs a score for some metric"


def _quoted(names: Iterable[str]) -> str:
    text = ", ".join(map(repr, names))
    return text if len(text) <= MAX_QUOTED_CHARS else text[: MAX_QUOTED_CHARS - 3] + "..."
