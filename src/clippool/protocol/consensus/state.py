"""All that one reducer holds of its jobs. Each change is a record, which replaying the log applies again."""

import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.coverage import required_column
from clippool.model.draws import DRAWS_FORMAT
from clippool.model.rollouts import Layout
from clippool.model.spec import Spec, key_of
from clippool.model.tokens import team_key
from clippool.protocol.consensus.blobs import Blobs
from clippool.protocol.consensus.burst import Burst
from clippool.protocol.job.adoption import Adoption, as_taken
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.job.closed_facts import FactsCache
from clippool.protocol.job.job import Disturbance, JobReplica, headline_column
from clippool.protocol.job.verdicts import Rulings
from clippool.protocol.job.work import CELL_BYTES, LARGE_CELLS, OPENING_WORK, cells_in_use, cells_of, work_of
from clippool.protocol.messages import Accept, Copy, Decide, Prepare
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.register import Proposal, Register
from clippool.protocol.reports import values
from clippool.protocol.reports.draws.runners import Runners
from clippool.protocol.reports.draws.sent import as_stored_before_rows
from clippool.protocol.reports.generations import generation_of
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.names import Names
from clippool.protocol.reports.tables import WHOLE, Table, Tables, gate_dtype
from clippool.protocol.reports.values import NO_REPORTS, Closed, Entry, RedoDecision, Reports, Unreadable
from clippool.record.doubts import Doubts

MAX_CACHED_BYTES = 8 * 2**20  # of closed jobs' JSON, which takes about three times that once decoded
MAX_EAGER_FACTS_BYTES = 2**16  # a larger result's facts are read only when a report needs them

KEPT_SHARE = 1 / 6  # of `State.most_cells`, for small jobs and for all teams but the largest


@lru_cache(maxsize=1024)
def kind_of(metrics: tuple[str, ...], has_task: bool) -> int:
    """A hash of the metric names, with `has_task` as its lowest bit. A frame's must match its job's."""
    return key_of("\0".join(metrics)) >> 3 << 1 | has_task


def column_ranges(spec: Spec) -> list[tuple[float, float] | None]:
    """Each metric's value range, in column order."""
    return (
        [spec.metrics[name].value_range for name in spec.metric_names] if spec.metrics else [spec.value_range]
    )


def _rules(spec: Spec, format: int) -> tuple[int, list[tuple[float, float]], int]:
    """For a job's gate: its kind, the range of each column, and the column that must have a score."""
    ranges = [pair or (-limits.MAX_ESTIMATE, limits.MAX_ESTIMATE) for pair in column_ranges(spec)]
    return kind_of(spec.metric_names, bool(spec.task)), ranges, required_column(spec, format)


def _closed_gate(spec: Spec, format: int, owner: str | None) -> bytes:
    kind, ranges, headline = _rules(spec, format)
    gate = 0, 0, spec.shards, 0, kind, 0, headline, 0, team_key(owner), spec.shards, 0, ranges
    return np.array(gate, gate_dtype(len(ranges))).tobytes()


class Unarchived:
    """A closed job that only the log has, so far."""

    __slots__ = ("closed", "reports", "segment", "size_bytes")

    def __init__(self, closed: Closed, reports: Reports | None, segment: float) -> None:
        self.closed, self.reports, self.segment = closed, reports, segment
        self.size_bytes = reports.size_bytes if reports else 0


@dataclass
class SetAside:
    """What the log has of a closed job whose archived result cannot be read. It may be the last copy."""

    candidates: list[Reports]  # the result will say which count
    vote: Closed | None  # never served unless it is proven, since it may have been outbid
    copies: list[Copy]  # the whole job, to be logged again
    segment: float

    def counted_in(self, closed: Closed) -> Reports | None:
        return next((reports for reports in self.candidates if reports.digest() == closed.digest), None)


class Filling(NamedTuple):
    """The table of a job that has yet to open, and the reports from its `from_job` that it still lacks."""

    entry: Entry
    table: Table
    parts: Iterator[Reports]


class Expected:
    """Room that is kept for new jobs until their specs are decided."""

    def __init__(self) -> None:
        self.unseen_jobs = self.cells = self.large_cells = 0
        self._by_key: dict[int, tuple[int, int]] = {}

    def add(self, key: int, cells: int, unseen_jobs: int = 0) -> None:
        """`unseen_jobs` is how many like it other replicas may be admitting at the same time."""
        if key not in self._by_key:
            self._by_key[key] = cells, unseen_jobs
            self._weigh(cells, unseen_jobs, 1)

    def discard(self, key: int) -> None:
        if kept := self._by_key.pop(key, None):
            self._weigh(*kept, -1)

    def _weigh(self, cells: int, unseen_jobs: int, sign: int) -> None:
        self.unseen_jobs += sign * unseen_jobs
        self.cells += (change := sign * cells * (1 + unseen_jobs))
        self.large_cells += change * (cells > LARGE_CELLS)


class State:
    """`lookup` is the archive's, and may raise `Unreadable`."""

    def __init__(self, lookup: Callable[[int], Closed | None]) -> None:
        self.jobs: dict[int, JobReplica] = {}
        self.tables: dict[int, Tables] = {}  # by their number of metrics
        self.names, self.runners, self.disturbance = Names(), Runners(), Disturbance()
        self.doubts, self.rulings = Doubts(), Rulings()
        self.amendments = Amendments()
        self.unarchived: dict[int, Unarchived] = {}
        self.aside: dict[int, SetAside] = {}
        self.late: list[LateRows] = []  # also not archived yet
        self.late_segment: float = math.inf
        self.segment = 0  # of the log: where a record appended now lands, or before that
        self.open_cells = self.large_cells = self._closed_work = 0
        self.unpaid_work: dict[tuple[str | None, str], int] = {}  # of closes, by owner and task
        self.most_cells = math.inf  # past this, a job's first single rollouts wait for other jobs to close
        self.oldest_job_share = (
            0.0  # of `most_cells`: what the oldest job with single rollouts may always take
        )
        self.jobs_by_owner: Counter[str | None] = Counter()  # of open jobs
        self.cells_by_owner: Counter[str | None] = Counter()
        self.expected, self.blobs, self.burst = Expected(), Blobs(), Burst()
        self._fillings: dict[int, Filling] = {}
        self.facts_cache = FactsCache(self.closed, _closed_gate)
        self._lookup = lookup
        self._cached: OrderedDict[int, Closed] = OrderedDict()
        self._cached_bytes = 0
        self._large: dict[int, Closed] = {}

    def closed(self, key: int) -> Closed | None:
        closed = self._stored(key)
        return closed and self.amendments.screened(key, closed)

    def uncache(self, key: int) -> None:
        if closed := self._cached.pop(key, None):
            self._cached_bytes -= len(closed.body) + len(closed.workers)
        self._large.pop(key, None)
        self.facts_cache.discard(key)

    def _stored(self, key: int) -> Closed | None:
        if key in self.jobs:
            return None
        if closed := self._cached.get(key) or self._large.get(key):
            return closed
        if unarchived := self.unarchived.get(key):
            return unarchived.closed
        if closed := self._lookup(key):
            self._cache(key, closed)
        return closed

    def _cache(self, key: int, closed: Closed) -> None:
        """One result may pass the budget, or each call about a very large job would read it again."""
        if len(closed.body) + len(closed.workers) > MAX_CACHED_BYTES // 2:
            self._large = {key: closed}
            return
        self._cached[key] = closed
        self._cached_bytes += len(closed.body) + len(closed.workers)
        while self._cached_bytes > MAX_CACHED_BYTES:
            oldest = self._cached.popitem(last=False)[1]
            self._cached_bytes -= len(oldest.body) + len(oldest.workers)

    def job(self, key: int, now: float) -> JobReplica:
        """Get or create a job that is not closed. The caller is about to log a record for it."""
        if not (job := self.jobs.get(key)):
            job = self.jobs[key] = JobReplica(key, now)
        job.segment = min(job.segment, self.segment)
        return job

    def needs_log_from(self, key: int, segment: float) -> None:
        if holder := self.jobs.get(key) or self.unarchived.get(key):
            holder.segment = min(holder.segment, segment)

    def prune_names(self) -> None:
        for _ in self.prune_names_in_steps():
            pass

    def prune_names_in_steps(self) -> Iterator[None]:
        """Not while a `from_job` is being filled, since its names may come ahead of its reports."""
        if self.names.needs_pruning and all(
            one.entry.digest == NO_REPORTS for one in self._fillings.values()
        ):
            jobs = map(self.jobs.get, list(self.jobs))
            yield from self.names.prune(job.table.workers() for job in jobs if job and job.entry)
        yield from self.runners.prune(self._runner_keys())

    def _runner_keys(self) -> Iterator[NDArray[np.uint64]]:
        for table in [one for tables in self.tables.values() for one in tables.by_handle.values()]:
            yield from table.draws.runner_keys() if table.draws.count else ()

    def promise(self, job: JobReplica, prepare: Prepare, now: float) -> bool:
        if not job.entry and not job.is_sealed:
            job.first_vote_in = prepare.version
        elif not job.is_sealed:
            job.sealed_edit = job.table.edit
        if granted := job.register.promise(prepare.ballot):
            job.register.submitted, job.register_changed_at = job.register.submitted or prepare.submitted, now
        if granted and job.entry:
            self.burst.note_sealed(job.key, now)
        return granted

    def proposal_in(self, job: JobReplica, accept: Accept) -> Proposal | None:
        """None if this replica does not have the reports that the value names."""
        value = accept.value
        if accept.packed:
            return Proposal(value, packed=accept.packed)
        if accept.reports is not None or isinstance(value, RedoDecision) or value.digest == NO_REPORTS:
            return Proposal(value, accept.reports or Reports())
        job.take_ages_of(accept)
        reports = self._reports_for(job, value.digest)
        return Proposal(value, reports) if reports else None

    def accept(self, job: JobReplica, accept: Accept, proposal: Proposal, now: float) -> None:
        if not job.entry and not job.is_sealed:
            job.first_vote_in = accept.version
        job.register.accept(accept.ballot, proposal)
        if isinstance(proposal.value, Entry) and not job.entry:
            self.expected.add(job.key, cells_of(proposal.value.stored))
        if isinstance(proposal.value, RedoDecision) and job.entry:  # see `decide_redos`
            self.names.add(proposal.reports.names)
            job.table.merge(proposal.reports, now)
        job.register_changed_at = now

    def _reports_for(self, job: JobReplica, digest: bytes) -> Reports | None:
        if (named := job.register.naming(digest)) and not named.packed:
            return named.reports
        if job.entry:
            reports, held_digest = job.table.snapshot(self.names)
            if held_digest == digest:
                return reports
            if job.entry.stored.format < DRAWS_FORMAT and job.table.draws.sent_count:
                older = as_stored_before_rows(job.table.layout, reports)
                return older if older.digest() == digest else Reports() if digest == NO_REPORTS else None
        return Reports() if digest == NO_REPORTS else None

    def can_decide(self, decide: Decide) -> bool:
        """False if this replica lacks an earlier decision or the value's reports, and has to pull them."""
        job, value = self.jobs.get(decide.key), decide.value
        if isinstance(value, Closed):
            return True
        if decide.step != (job.step if job else 0):
            return False
        if isinstance(value, RedoDecision) or value.digest == NO_REPORTS:
            return True
        return bool(job and (job.register.naming(value.digest) or self._reports_for(job, value.digest)))

    def decide(self, decide: Decide, now: float) -> None:
        job, value = self.job(decide.key, now), decide.value
        self.burst.note_decided(job.key, now)
        if isinstance(value, RedoDecision):
            job.redo(value, now)
        elif isinstance(value, Entry):
            self._open(job, value, now)
        else:
            self.unarchived[job.key] = Unarchived(value, self._reports_for(job, value.digest), job.segment)
            if job.entry and self.amendments.is_deleted(
                job.key, job.entry
            ):  # perhaps copied since its erasure
                self.amendments.unerased.add(job.key)
            if job.entry:
                self._closed_work += work_of(job.spec, job.table.count + job.table.draws.count)
                if task := job.spec.task:
                    unpaid = self.unpaid_work.get(payer := (job.entry.owner, task), 0)
                    self.unpaid_work[payer] = unpaid + work_of(job.spec, 0) - OPENING_WORK
            may_get_more = job.entry and job.table.extent.complete < job.spec.shards
            self.drop(job)
            self._cache(job.key, value)
            if may_get_more and len(value.body) < MAX_EAGER_FACTS_BYTES:
                self.facts_cache.get(job.key)  # by its first late report, it would take a read of the archive

    def _tables_for(self, spec: Spec) -> Tables:
        metrics = len(spec.metrics or ()) or 1
        return self.tables.get(metrics) or self.tables.setdefault(
            metrics, Tables(metrics, self.names, self.runners)
        )

    def has_room_for(self, spec: Spec) -> bool:
        """Map the memory for a job's table before the job is accepted, while it can still be refused."""
        try:
            self._tables_for(spec).make_room(spec.shards)
        except OSError:
            return False
        return True

    def can_open(self, key: int, entry: Entry) -> bool:
        """If not, this replica stays behind, as if it had missed the job, and pulls it later."""
        job, filling = self.jobs.get(key), self._fillings.get(key)
        return (
            bool(job and job.entry)
            or bool(filling and filling.entry == entry)
            or self.has_room_for(entry.spec)
        )

    def _filling(self, job: JobReplica, entry: Entry, now: float) -> Filling:
        if not (filling := self._fillings.get(job.key)) or filling.entry != entry:
            self._stop_filling(job.key)
            spec, named = entry.spec, job.register.naming(entry.digest)
            table = self._tables_for(spec).open(
                job.key,
                spec.shards,
                *_rules(spec, entry.stored.format),
                now,
                team_key(entry.owner),
                headline_column(spec),
                spec.planned_rollouts,
                Layout.of(spec).per_shard,
            )
            table.tables.draw_gates.nonce[table.handle] = entry.nonce
            filling = self._fillings[job.key] = Filling(entry, table, named.slices() if named else iter(()))
        return filling

    def _fill(self, filling: Filling, now: float) -> bool:
        if part := next(filling.parts, None):
            self.names.add(part.names)
            filling.table.merge(part, now)
        return bool(part)

    def _stop_filling(self, key: int) -> None:
        if filling := self._fillings.pop(key, None):
            filling.table.tables.close(filling.table)

    def fill_ahead(self, key: int, now: float) -> bool:
        """Merge a slice of a large `from_job` that is proposed as this job. False if none is left."""
        job = self.jobs.get(key)
        if not job or job.entry or job.register.carried_bytes <= values.SLICE_BYTES:
            return False
        proposal = job.register.accepted or job.register.submitted
        if not proposal or not isinstance(proposal.value, Entry) or not self.can_open(key, proposal.value):
            return False
        return self._fill(self._filling(job, proposal.value, now), now)

    def _open(self, job: JobReplica, entry: Entry, now: float) -> None:
        filling = self._filling(job, entry, now)
        while self._fill(filling, now):
            pass
        del self._fillings[job.key]
        filling.table.tables.changed_at[filling.table.handle] = now
        job.open(entry, filling.table, self.disturbance, self.doubts, now)
        self.expected.discard(job.key)
        self.jobs_by_owner[entry.owner] += 1
        self.weigh(job)

    def _keep_taken_over(self, table: Table, entry: Entry, first_register: Register, now: float) -> None:
        """Merge the reports from the job's `from_job`. The vote for its entry may hold their last copy."""
        if named := first_register.naming(entry.digest):
            for part in named.slices():
                self.names.add(part.names)
                table.merge(part, now)

    def set_aside(self, job: JobReplica) -> None:
        candidates = [one.reports for one in (job.register.accepted, job.register.submitted) if one]
        if job.entry:
            candidates.append(job.table.snapshot(self.names)[0])
        parts, at = (job.table.slices_to_copy(), job.opened_at) if job.entry else ([WHOLE], 0)
        copies = [
            job.copy(self.names, at, part=part, whole=part is parts[-1], with_outranked=True)
            for part in parts
        ]
        self.aside[job.key] = SetAside(candidates, self.vote_on(job.key), copies, job.segment)
        self.drop(job)

    def take_up_mended(self) -> None:
        """Queue for the archive the reports that were set aside, of the results that it can now read."""
        for key, kept in list(self.aside.items()):
            if (entry := kept.copies[0].entry) and self.amendments.is_deleted(key, entry):
                del self.aside[key]
                continue
            with suppress(Unreadable):
                closed = self._lookup(key)
                del self.aside[key]
                if closed and (reports := kept.counted_in(closed)):
                    self.unarchived[key] = Unarchived(closed, reports, kept.segment)

    def take_up_proven(self, key: int, closed: Closed) -> None:
        """Queue for the archive a vote that was set aside, now that it is known to be the result."""
        if kept := self.aside.pop(key, None):
            self.unarchived[key] = Unarchived(closed, kept.counted_in(closed), kept.segment)

    def vote_on(self, key: int) -> Closed | None:
        """The result that this replica has voted for, if the job is open here or set aside."""
        if kept := self.aside.get(key):
            return kept.vote
        accepted = job.register.accepted if (job := self.jobs.get(key)) else None
        return accepted.value if accepted and isinstance(accepted.value, Closed) else None

    def is_left_behind(self, key: int) -> bool:
        """Whether a job that has closed elsewhere is open here, with no vote for a result."""
        return key in self.jobs and not self.vote_on(key)

    def drop_open_copy(self, key: int) -> None:
        """Of a job whose result is lost. With it, this replica could vote for a second one."""
        if job := self.jobs.get(key):
            self.set_aside(job)

    def drop(self, job: JobReplica) -> None:
        del self.jobs[job.key]
        self.burst.forget(job.key)
        self.expected.discard(job.key)
        self._stop_filling(job.key)
        if job.entry:
            job.table.tables.close(job.table)
            self.jobs_by_owner[job.entry.owner] -= 1
            self._charge(job, job.entry.owner, 0)

    def grow(self, key: int, cell: int, *, is_logged: bool) -> None:
        """Make room for a job's single rollouts, if the memory allows. A job with a task has paid for it."""
        if not (job := self.jobs.get(key)) or not job.entry:
            return
        if is_logged or job.spec.task or job.table.has_singles or self.may_grow(job):
            job.table.grow_to(cell)
        self.weigh(job)

    def may_grow(self, job: JobReplica) -> bool:
        return self.open_cells <= self.most_cells or self.is_in_kept_share(job)

    def is_in_kept_share(self, job: JobReplica) -> bool:
        """Small jobs and other teams have a share that the largest cannot take."""
        if not job.entry:
            return True
        cells = max(cells_in_use(job.spec, Layout.of(job.spec).losses_from), job.charged_cells)
        taken = max((n for owner, n in self.cells_by_owner.items() if owner != job.entry.owner), default=0)
        if cells <= LARGE_CELLS:
            taken = max(taken, self.large_cells)
        return self.open_cells - taken + cells - job.charged_cells <= KEPT_SHARE * self.most_cells

    def reweigh(self, job: JobReplica) -> None:
        """Call now and then for a changed job. It is weighed once its rows or bulk grow by an eighth."""
        if not (job.entry and self.names.has_extras):
            return
        if job.table.count > job.weighed_count * 9 // 8 or job.bulk.is_stale(job.table.generation):
            self.weigh(job)

    def note_sources(self, job: JobReplica, keys: Iterable[int]) -> None:
        """Of rows that the job has been given."""
        for key in self.names.bulky.keys() & keys:
            job.bulk.add(key, self.names.bulky[key])

    def weigh(self, job: JobReplica) -> None:
        """Count the memory that an open job takes now, if that is more than it was admitted with."""
        if entry := job.entry:
            table, cells = job.table, cells_of(entry.stored)
            job.weighed_count = table.row_count
            extra_bytes = table.extra_bytes()
            if extra_bytes or table.has_singles:
                cells = max(cells, cells_in_use(job.spec, table.charged_cells, table.count, extra_bytes))
            if job.bulk.is_stale(table.generation):
                job.bulk.keep_only(table.workers(), table.generation)
            if job.bulk.size_bytes:
                cells = max(
                    cells, cells_in_use(job.spec, table.charged_cells) + job.bulk.size_bytes // CELL_BYTES
                )
            if table.draws.sent_count:  # their text and their rivals get an eighth to grow by
                table.draws.tidy()
                cells += table.draws.heap_bytes * 9 // 8 // CELL_BYTES
                table.draws.charge(table.draws.size_bytes + max(table.draws.heap_bytes // 8, CELL_BYTES))
            elif table.has_singles:  # so do a leader's draws
                reported = cells_in_use(job.spec, job.spec.shards + table.count, table.count, extra_bytes)
                if table.draws.count:
                    cells = max(cells, reported + table.draws.size_bytes * 9 // 8 // CELL_BYTES + 1)
                table.draws.charge((cells - reported) * CELL_BYTES if job.spec.task else 0)
            self._charge(job, entry.owner, cells)

    def _charge(self, job: JobReplica, owner: str | None, cells: int) -> None:
        before, job.charged_cells = job.charged_cells, cells
        self.open_cells += cells - before
        self.large_cells += cells * (cells > LARGE_CELLS) - before * (before > LARGE_CELLS)
        self.cells_by_owner[owner] += cells - before

    @property
    def draw_bytes(self) -> int:
        """The memory of all open jobs' draws."""
        return sum(int(tables.draw_gates.size_bytes.sum()) for tables in self.tables.values())

    def work_done(self) -> int:
        """So far: all the work of the jobs that have closed, and what the open ones have had."""
        reports = sum(int((one.count + one.draw_gates.count).sum()) for one in self.tables.values())
        return self._closed_work + OPENING_WORK * len(self.jobs) + reports

    def take(self, copy: Copy, now: float) -> list[Copy]:
        """Another replica's copy. Gives what it has merged, for the log."""
        if not copy.entry:
            self.merge(copy, now)
            return [copy]
        if is_new := not (job := self.job(copy.key, now)).entry:
            self._open(job, copy.entry, now)
        draws = job.table.draws
        adoption = job.adoption = Adoption.after(job.adoption, draws, copy, now)
        taken = [as_taken(copy, draws, adoption, now)]
        if adoption and adoption.last and adoption.has_blocks.all():
            taken.append(adoption.last)
        for one in taken:
            self.merge(one, now, is_new=is_new)
        if taken[0].replaced or taken[0].reports.draws.count:
            draws.note_copy(now)
        return taken

    def merge(self, copy: Copy, now: float, *, is_new: bool = False) -> JobReplica:
        """A copy that was taken, or one of its own."""
        job = self.job(copy.key, now)
        if copy.entry:
            if not job.entry:
                self._open(job, copy.entry, now)
                is_new = True
            job.table.draws.promise(copy.promised)
            if copy.replaced:
                job.drop_written(copy.replaced, now)
            job.adopt(copy.adopted)
            if len(copy.redos) > len(job.redos):
                self.burst.forget(job.key)
            job.take_redos(copy.redos[len(job.redos) :], now)
            self.names.add(copy.reports.names)
            job.table.merge(copy.reports, now)
            if self.names.bulky:
                self.note_sources(job, copy.reports.names)
            if job.table.charged_cells > job.charged_cells or job.table.draws.outgrows_charge:
                self.weigh(job)
            job.table.outranked.workers.update(memoryview(copy.outranked_workers).cast("Q"))
            job.take_age(copy.age_s, now)
            if is_new:
                job.resume(now)
            job.take_note(replace(copy.note, generation=generation_of(copy.redos)), now)
        elif job.entry and copy.register:
            self._keep_taken_over(job.table, job.entry, copy.register, now)
        if copy.register and not copy.register.is_empty and job.step == bool(copy.entry) + len(copy.redos):
            job.register.merge(copy.register)
            job.register_changed_at = now
        return job

    def keep_late(self, late: LateRows) -> None:
        self.late.append(late)
        self.late_segment = min(self.late_segment, self.segment)

    def forget_late(self, count: int, segment: float) -> None:
        """Drop the first `count` batches, which are archived. The rest were logged from `segment` on."""
        del self.late[:count]
        self.late_segment = segment if self.late else math.inf

    def forget(self, partitions: set[int]) -> None:
        for job in [job for job in self.jobs.values() if job.partition in partitions]:
            self.drop(job)
        self.aside = {key: kept for key, kept in self.aside.items() if partition_of(key) not in partitions}
        self._cached, self._cached_bytes, self._large = OrderedDict(), 0, {}
        self.facts_cache = FactsCache(self.closed, _closed_gate)

    def oldest_needed_segment(self) -> float:
        held = (one.segment for some in (self.jobs, self.unarchived, self.aside) for one in some.values())
        return min(self.segment, self.late_segment, *held, *(one.segment for one in self.blobs.values()))
