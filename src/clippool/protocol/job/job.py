"""One replica's state of one open job, and when that job is due to close."""

import math
import zlib
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from itertools import compress, starmap
from operator import attrgetter
from typing import Any, Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.coverage import metric_coverages, rollouts_run, with_plan
from clippool.model.job import Cause, Failure
from clippool.model.note import Note
from clippool.model.provenance import PROVENANCE_FORMAT, Source
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.model.spending import CARRIED
from clippool.protocol.job.adoption import Adoption
from clippool.protocol.job.closing import Arrivals, Ending, infers_end
from clippool.protocol.job.comparing import from_bitmap
from clippool.protocol.job.job_errors import JobErrors, Step
from clippool.protocol.job.looks import Looks
from clippool.protocol.job.notes import Notes
from clippool.protocol.messages import Accept, Copy, encode
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.register import Proposal, Register
from clippool.protocol.reports.bulk import Bulk
from clippool.protocol.reports.draws.listed import as_draws, by_rollout
from clippool.protocol.reports.duplicates import INHERITED, Outdated
from clippool.protocol.reports.names import Names, distinct
from clippool.protocol.reports.outranked import THINNING_FORMAT
from clippool.protocol.reports.redone import shards_of, unpack_ranges
from clippool.protocol.reports.reruns import as_forgotten, failed_before
from clippool.protocol.reports.shortfall import MAX_ERROR
from clippool.protocol.reports.singles import tally
from clippool.protocol.reports.tables import NEVER, WHOLE, Table, source_of, with_draws
from clippool.protocol.reports.values import NO_REPORTS, Closed, Entry, Losses, RedoDecision, Reports
from clippool.protocol.timing import TAKEOVER_S
from clippool.record.doubts import NOBODY, Doubts

Reason = Cause | Literal["redo"]
_NO_FINGERPRINT = -1, 0


class _Attempt(Struct, array_like=True, gc=False):
    """A pair that the garbage collector need not visit."""

    shard: int
    attempt: int


class Disturbance:
    """When the service itself last stalled or lost touch, so that reports may be stuck on their way."""

    at = -math.inf


class JobReplica:
    """Until its first register is decided, it has only that register: no spec and no table."""

    spec: Spec
    table: Table

    def __init__(self, key: int, now: float) -> None:
        self.key, self.partition = key, partition_of(key)
        self.entry: Entry | None = None
        self.redos: list[RedoDecision] = []
        self._closes_from = 0  # the least generation whose `close` stands
        self.step = 0
        self.stopped_at: float | None = None  # a restarted replica's clock for it stands until it can vote
        self.register = Register()
        self.register_changed_at = now
        self.sealed_edit = -1  # its table's, at its first promise of this step
        self.offered: Proposal | None = None  # for a new job: what this replica proposes, and votes for last
        self.first_vote_in = 0  # the map version of this replica's first vote on the job, if that is known
        self.notes, self.noted_at = Notes(), -math.inf
        self.adoption: Adoption | None = None
        self.is_backed_up = False  # with outranked reports that it cannot drop yet
        self.lacks_memory = ""  # why it turns away the frame that is being taken, if it does
        self.lacked_memory_at = -math.inf
        self.bulk = Bulk()
        self.charged_cells = self.weighed_count = 0  # its memory for admission, and its rows by then
        self.segment: float = math.inf  # the oldest log segment that it needs

    @property
    def is_sealed(self) -> bool:
        return not self.register.is_empty

    @property
    def has_changed_since_seal(self) -> bool:
        """Then it may hold rows that its promise lacked, and that the result leaves out."""
        return self.is_sealed and self.table.edit != self.sealed_edit

    @property
    def takes_reports(self) -> bool:
        return self.register.is_empty and not self.is_backed_up and not self.lacks_memory

    def may_thin(self, step: int) -> bool:
        """By what a quorum held at that step. Once it is sealed, a redo may rest on a report that it has."""
        return self.step == step and not self.is_sealed

    @property
    def carried_bytes(self) -> int:
        return max(self.register.carried_bytes, self.offered.carried_bytes if self.offered else 0)

    def open(self, entry: Entry, table: Table, disturbance: Disturbance, doubts: Doubts, now: float) -> None:
        self._doubts, self._doubted = doubts, NOBODY
        self._doubted_as_of: tuple[int, ...] = ()
        self._disturbance, self._disturbed_at = disturbance, now
        self.entry, self.spec, self.table = entry, entry.spec, table
        table.draws.redos = self.redos
        table.outranked.asks_quorum = entry.stored.format >= THINNING_FORMAT
        self.min_shards = self.spec.min_shards
        self.opened_at = now  # never before the job's acceptance, so its deadline is never early
        self._fingerprint = _NO_FINGERPRINT
        self._covered: tuple[int, bool] = -1, False
        self.job_errors = JobErrors(entry.id)
        self.looks = Looks(self.spec, table, self.job_errors) if self.spec.stop else None
        if entry.task_code or entry.failed or entry.unvouched:
            self.notes.add(
                Note(task_code=entry.task_code, failed=entry.failed, unvouched_workers=entry.unvouched)
            )
        if entry.spent:
            self.notes.add(Note(spent={CARRIED: entry.spent}))
        if entry.has_outdated:
            table.spare_among = None if self.spec.stop else partial(_spare_among, self.spec)
            table.outdate(Outdated(INHERITED), Outdated(INHERITED))
            table.drop_ended(())
        self._next_step()
        self.start_map(now)

    def redo(self, redo: RedoDecision, now: float) -> None:
        self.take_redos([redo, *redo.then], now)

    def take_redos(self, redos: Sequence[RedoDecision], now: float) -> None:
        """One for each of its next steps. However many they are, its outranked reports are ranked once."""
        before = self.table.generation
        for one in redos:
            self.redos.append(one)
            self._next_step()
            if one.request:
                self.table.redo(shards_of(one), now, unpack_ranges(one.rollouts), unpack_ranges(one.reopened))
                self._closes_from = self._closes_from if one.keeps_close else self.table.generation
            if one.lost:
                self._keep_losses(one.lost, now)
        if self.looks and redos:
            self.looks.on_unsealed()
        if self.table.generation > before:
            self.table.outdate(
                Outdated.by(redos, before + 1), Outdated.by(redos, before + 1, only_ending=True)
            )
            if any(one.keeps_coverage for one in redos):
                self.table.spare_among = partial(_spare_among, self.spec)
            if workers := [name for one in redos if one.ends for name in one.without]:
                self.table.drop_ended(workers)
            self.notes.drop_redos(self.redos)
            self.notes.failures.drop(lambda shards: self._are_failures_void(shards, before))
            self.job_errors.clear()
            ending = self.ending
            self.start_map(now)
            if ending.ended_at is not None and self._closes_from <= before:
                self.ending.end(now, ending.expect)

    def _keep_losses(self, lost: Losses, now: float) -> None:
        """A void report of an earlier release may have been the only record of these draws."""
        lists, unknown = by_rollout(self.spec, lost)
        draws = as_draws(self.spec, self.table.generation, lists)
        self.table.merge(Reports(metrics=draws.metrics, draws=draws), now)
        self.notes.failed.merge(as_forgotten(self.spec, unknown))

    def _next_step(self) -> None:
        self.step += 1
        self.register, self.offered = Register(), None

    def start_map(self, now: float) -> None:
        """Start timing a map phase afresh, since reports already held say nothing about its pace."""
        self.ending = Ending(self.spec)
        self._watch_arrivals(now)

    def _watch_arrivals(self, now: float) -> None:
        self._noticed = held = self._held_at_start()
        self._arrivals = Arrivals(max(self.spec.shards - held, 1), now, self.min_shards - held)
        self._infers_from, self._disputes = -math.inf, 0

    def _held_at_start(self) -> float:
        """How many shards this map phase began with. Only those beyond them count as its arrivals.

        The decision that began it says, so every replica agrees, however it came by its reports.
        Before format 4 it did not, and the reports themselves must tell.
        """
        table = self.table
        if redo := next((one for one in reversed(self.redos) if one.request), None):
            return (
                int((table.column("generation") < table.generation).sum()) if redo.kept is None else redo.kept
            )
        if not self.entry or self.entry.digest == NO_REPORTS:
            return 0
        return self.entry.arrived or self.entry.taken_over or table.count_unstamped()

    def resume(self, now: float) -> None:
        """After recovery, when the times of the arrivals so far are lost."""
        if self.stopped_at is not None:
            self.opened_at, self.stopped_at = now - self.age_s(now), None
        self._watch_arrivals(now)
        self._arrivals.resume(now, max(self.table.extent.arrived - self._noticed, 0), now - self.opened_at)
        self._noticed = max(self._noticed, self.table.extent.arrived)

    def put_off_inference(self, end_in_s: float, now: float) -> None:
        """Another replica does not see the end yet. Each seal that shows this adds a decision, so wait."""
        self._infers_from = now + min(end_in_s, TAKEOVER_S * 2**self._disputes)
        self._disputes += 1

    @property
    def infers_end(self) -> bool:
        return infers_end(self.spec)

    def arrivals(self) -> Arrivals:
        """The shards that came since the last call are noted as if they had come together."""
        count, changed_at, disturbed_at = (
            self.table.extent.arrived,
            self.table.changed_at,
            self._disturbance.at,
        )
        if self._disturbed_at < disturbed_at < changed_at:
            self._arrivals.disturb(disturbed_at)
        self._arrivals.add(changed_at, count - self._noticed)
        if self._disturbed_at < disturbed_at >= changed_at:
            self._arrivals.disturb(disturbed_at)
        if count > self._noticed:
            self._noticed, self._infers_from, self._disputes = count, -math.inf, 0
        self._disturbed_at = max(self._disturbed_at, disturbed_at)
        return self._arrivals

    def take_note(self, note: Note, now: float) -> None:
        if note.failures and self.entry and self.entry.stored.format >= PROVENANCE_FORMAT:
            self.notes.failed.add(one.shard for one in note.failures)
        if note.failures and note.generation < self.table.generation:
            shards = np.array([one.shard for one in note.failures], np.uint32)
            standing = compress(note.failures, ~self._are_failures_void(shards, note.generation))
            note = replace(note, failures=list(standing))
        if note.map_ended and note.generation >= self._closes_from:
            self.ending.end(now, note.expect, is_over=note.is_over)
        if note.failures:
            note = replace(note, failures=self.notes.failures.make_room(note.failures, self.table))
        self.notes.add(note)
        self.noted_at, self._fingerprint = now, _NO_FINGERPRINT
        if note.redos:
            self.notes.drop_redos(self.redos)

    def adopt(self, adopted: int) -> None:
        """Its table has all that this epoch's leader read, and nothing else of an earlier one's."""
        if adopted > self.table.draws.adopted:
            self.table.draws.adopt(adopted)
            self.adoption = None
            self._await_leader()

    def drop_written(self, rollouts: bytes, now: float) -> None:
        self.table.drop_written(np.frombuffer(rollouts, "<u4").astype(np.intp), now)
        self._await_leader()

    @property
    def is_said_to_be_over(self) -> bool:
        return bool(self.entry) and (self.ending.is_over or self.notes.is_over_budget)

    def _await_leader(self) -> None:
        """The next leader says for itself whether the job awaits anything."""
        self.ending.await_leader()
        self.notes.is_over_budget, self._fingerprint = False, _NO_FINGERPRINT

    def take_ages_of(self, accept: Accept) -> None:
        """Call before its table's snapshot is compared with the proposed result's."""
        if self.entry and isinstance(accept.value, Closed):
            self.table.seal_ages(accept.ages)

    @property
    def awaits_leader(self) -> bool:
        """Its own count of its draws never closes it, since its leader may want more. A goal can."""
        return self.table.draws.has_leader and self.ending.ended_at is None

    def _are_failures_void(self, shards: NDArray[np.uint32], generation: int) -> NDArray[np.bool_]:
        """Those of that generation. After any redo, a scheduler retries every shard."""
        floors = self.table.generation if self.spec.task else self.table.floors(shards)
        return np.broadcast_to(floors > generation, shards.shape)

    @property
    def deadline_at(self) -> float:
        return self.opened_at + max(self.spec.deadline_s, self.notes.deadline_s)

    def age_s(self, now: float) -> float:
        return (now if self.stopped_at is None else self.stopped_at) - self.opened_at

    def take_age(self, age_s: float, now: float) -> None:
        self.opened_at -= max(age_s - self.age_s(now), 0)

    def failures(self, shard: int | None = None) -> list[Failure]:
        """The listed failures of the shards that still have no report, or that one's."""
        self.notes.failures.move_up(self.table)
        if shard is not None and (waiting := self._waiting_failures(slice(shard, shard + 1))):
            return waiting
        if not (failures := self.notes.failures.by_shard):
            return []
        if shard is None:
            return self.notes.failures.standing(self.table)
        return [failures[shard]] if shard in failures and not self.table.has(shard) else []

    def _waiting_failures(self, part: slice) -> list[Failure]:
        waiting = self.notes.failures.waiting_in(range(self.spec.shards)[part])
        return [one for one in waiting if not self.table.has(one.shard)]

    def note(self, shard: int | None = None) -> Note:
        total, ending = self.notes.total(self.failures(shard)), self.ending
        if ending.ended_at is None:
            return total
        return replace(
            total,
            map_ended=True,
            expect=ending.expect,
            generation=self.table.generation,
            is_over=ending.is_over,
        )

    def copy(
        self,
        names: Names,
        now: float,
        *,
        but: bytes = b"",
        their_sums: bytes = b"",
        part: slice = WHOLE,
        whole: bool = False,
        with_outranked: bool = False,
    ) -> Copy:
        """A copy of `part`, less the shards in the bitmap `but`. Only a `whole` copy has the register.

        It leaves out the draws that a replica with `their_sums` has.

        The note may be large, so only the first part has it. A copy that a replica is rebuilt from must be
        `with_outranked`, which also brings the part's failures that are not listed.
        """
        register = replace(self.register) if whole else None
        if not self.entry:
            return Copy(self.key, None, [], Reports(), Note(), 0, register)
        wanted = ~from_bitmap(but, self.table.shards) if but else None
        reports = self.table.copy(names, wanted, part, with_outranked=with_outranked)
        if (draws := self.table.draws).count:
            reports = with_draws(reports, draws.take(self.table.drawn_in(part, their_sums)))
        note = Note() if part.start else self.note()
        if with_outranked and (waiting := self._waiting_failures(part)):
            note = replace(note, failures=note.failures + waiting)
        copy = Copy(self.key, self.entry, self.redos[:], reports, note, self.age_s(now), register)
        copy.promised, copy.adopted = draws.promised, draws.adopted
        if copy.adopted:
            copy.first_block, copy.draw_sums = self.table.sums_in(part)
        if whole:
            copy.outranked_workers = np.fromiter(self.table.outranked.workers, np.uint64).tobytes()
        return copy

    def fingerprint(self) -> int:
        """A checksum of its note, its reports and its draws."""
        table = self.table
        if self._fingerprint[0] != table.edit:
            note = self.note()
            facts = (
                replace(note, failures=[], expect=None, rollouts_run={}, spent={}, failed=b""),
                list(starmap(_Attempt, map(attrgetter("shard", "attempt"), note.failures))),
            )
            checksum = table.checksum() + table.draws.checksum
            checksum += table.draws.adopted.to_bytes(8, "little") if table.draws.adopted else b""
            self._fingerprint = table.edit, zlib.crc32(checksum, zlib.crc32(encode(facts)))
        return self._fingerprint[1]

    def doubted(self) -> frozenset[str]:
        """The workers that its looks and its result doubt. A seal fixes them, so no news delays a close.

        Replicas need not agree on them, since the result stores the proposer's.
        """
        rows = self.table.row_count
        as_of = (self.step,) if self.is_sealed else (self._doubts.edition, int(8 * math.log1p(rows)))
        if as_of != self._doubted_as_of and self.entry:
            self._doubted_as_of = as_of
            self._doubted = self._doubts.in_job(self.entry.owner, self._sources(), self.entry.doubted)
        return self._doubted

    def _sources(self) -> Iterator[Source]:
        yield from filter(
            None, map(self.table.tables.names.get, distinct(self.table.column("worker")).tolist())
        )
        yield from map(source_of, self.table.draws.runners())

    def is_covered(self) -> bool:
        """Whether it would close as final."""
        table = self.table
        if self._lacking() > 0:
            return False
        if self._covered[0] != table.edit:
            self._covered = table.edit, self._rollout_coverage() >= self.spec.min_coverage
        return self._covered[1]

    def _lacking(self) -> int:
        """It needs at least so many more reports or rollouts to be covered."""
        if not self.table.has_singles:
            return self.min_shards - self.table.count
        _, arrived, begun = self.table.extent
        needed = (self.spec.min_coverage - MAX_ERROR) * self.spec.shards if self.spec.planned_rollouts else 0
        return max(self.min_shards - begun, math.ceil(needed - arrived))

    def _rollout_coverage(self) -> float:
        """Exact, unless it is clearly on one side of `min_coverage`."""
        if self.table.has_singles:
            sure = self.table.count_full_singles() / self.spec.shards
            return (
                sure
                if sure == 1 or sure > self.spec.min_coverage + MAX_ERROR
                else min(
                    _coverages_with_singles(self.spec, self.table.seen_or_drawn(), self.table.short_rows())
                )
            )
        if not self.table.has_short():
            return self.table.count / self.spec.shards
        rough = self.table.rough_coverage()
        if rough is not None and abs(rough - self.spec.min_coverage) > MAX_ERROR:
            return rough
        if (exact := self.table.exact_coverage()) is not None:
            return exact
        n, unscored = counts_of(self.spec, {name: self.table.column(name) for name in ("values", "unscored")})
        return min(metric_coverages(n, unscored, self.spec.shards, headline_column(self.spec)))

    def due(self, now: float) -> tuple[float, Reason]:
        """When its register should be decided if nothing more arrives, and why.

        A future time only says when to ask again, since coverage is not checked until then.
        """
        at, reason = self._due(now)
        return max(at, self.job_errors.until(step_for(reason))), reason

    def _due(self, now: float) -> tuple[float, Reason]:
        if self.notes.cancelled or self.notes.redos:
            return -math.inf, "cancelled" if self.notes.cancelled else "redo"
        deadline: tuple[float, Reason] = self.deadline_at, "deadline"
        if self.spec.close == "hold" and self.ending.ended_at is None:
            return deadline
        due = deadline if self.awaits_leader else self._due_with_no_goal(now)
        if self.notes.is_over_budget and (due[0] > now or due[1] == "inferred"):
            due = self.noted_at, "budget"
        # A job that is sure to close needs no look here, since pooling checks its goal whatever sealed it.
        if self.looks and self.entry and (due[0] > now or due[1] == "inferred"):
            self.looks.failed = failed_before(self.entry, Note(failed=self.notes.failed.packed))
            return min(due, (self.looks.due_at(now, self.is_sealed, self.doubted()), "stopped"))
        return due

    def _due_with_no_goal(self, now: float) -> tuple[float, Reason]:
        table = self.table
        deadline: tuple[float, Reason] = self.deadline_at, "deadline"
        if self._lacking() > 0:
            if self.ending.expect is not None:
                self.arrivals()  # to tell a straggler from a stream of reports
            return deadline
        ending: tuple[float, Reason] = table.changed_at, "all_shards"
        if (complete := table.extent.complete) < self.spec.shards:
            if self.ending.ended_at is None and not self.infers_end:
                return deadline
            arrivals = self.arrivals()
            if self.ending.waits_for_coverage and not self.is_covered():
                return deadline
            failures = self.notes.failures
            arrivals.has_failures = not all(map(table.has, failures.by_shard)) or failures.move_up(table)
            ending = self.ending.due(arrivals, table.changed_at, complete, table.are_complete)
            if ending[1] == "inferred":
                ending = max(ending[0], self._infers_from), "inferred"
        if ending[0] <= now and not self.is_covered():
            self.ending.lose_coverage()
            return deadline
        return ending if ending[0] < deadline[0] else deadline

    def next_count_to_check(self) -> int:
        """The count of reports at which `due` may next come sooner.

        The present count means any change, since a report that replaces another may bring coverage.
        """
        count, expect = self.table.count, self.ending.expect
        if self.looks:
            return count
        if self.awaits_leader:
            return NEVER
        if self.table.has_singles:
            is_ending = self.ending.ended_at is not None or self.infers_end
            lacking = self._lacking() if is_ending else self.spec.shards - self.table.extent.complete
            return count + max(lacking - (expect is not None), 0)
        if count < self.min_shards:
            return self.min_shards if expect is None else max(count + 1, self.min_shards - 1)
        if isinstance(expect, int) and count < expect and self.is_covered():
            return min(expect, self.spec.shards)
        return count if self.ending.ended_at is not None or self.infers_end else self.spec.shards


def step_for(reason: Reason) -> Step:
    return "redo" if reason == "redo" else "cancel" if reason == "cancelled" else "result"


def _coverages_with_singles(spec: Spec, seen: NDArray[np.bool_], short: Rows) -> list[float]:
    """`short` has the rows that lack some score, of the cells that are `seen`."""
    n, unscored = counts_of(spec, short[short["shard"] < spec.shards])
    full = int(np.count_nonzero(seen[: spec.shards])) - len(n)
    singles = tally(spec, seen, short, headline_column(spec))
    n = np.concatenate([n, singles.n, np.ones((full, n.shape[1]))])
    unscored = np.concatenate([unscored, singles.unscored, np.zeros(full)])
    return metric_coverages(n, unscored, spec.shards, headline_column(spec))


def _spare_among(spec: Spec, whole: Rows, seen: NDArray[np.bool_], short: Rows) -> list[int]:
    """The shards of those whole reports that the job can do without, cheapest first. Each has a rerun."""

    def without(shards: list[int]) -> tuple[NDArray[np.bool_], Rows]:
        left = seen.copy()
        left[shards] = False
        return left, short[left[short["shard"]]]

    def slack(shards: list[int]) -> NDArray[np.float64]:
        coverages = _coverages_with_singles(spec, *without(shards))
        return np.array([(one - spec.min_coverage) * spec.shards for one in coverages])

    shards: list[int] = whole["shard"].tolist()
    if slack(shards).min() >= 0 or (left := slack([])).min() < 0:
        return shards
    reruns = tally(spec, *without(shards), first := headline_column(spec))
    own = reruns.shards.searchsorted(shards)
    before, after = (
        n / rollouts_run(n, unscored, first)[:, None]
        for n, unscored in (counts_of(spec, whole), (reruns.n[own], reruns.unscored[own]))
    )
    costs, spare = before - after, []
    for at in costs.max(axis=1).argsort(kind="stable").tolist():
        if (costs[at] <= left + MAX_ERROR).all():
            left -= costs[at]
            spare.append(shards[at])
    while slack(spare).min() < 0:  # by rounding
        spare.pop()
    return spare


def counts_of(spec: Spec, rows: Rows | Mapping[str, NDArray[Any]]) -> tuple[NDArray[Any], NDArray[Any]]:
    """Stored reports' `n` and `unscored` as `model.coverage` takes them, with what they lack of the plan."""
    n = rows["values"][:, :, 2].reshape(-1, len(spec.metric_names) or 1)  # an empty set may have any width
    return n, with_plan(n, rows["unscored"], spec.planned_rollouts, headline_column(spec))


def headline_column(spec: Spec) -> int:
    """The column of the job's first metric, since columns are in the order of their names."""
    return spec.metric_names.index(next(iter(spec.metrics))) if spec.metrics else 0
