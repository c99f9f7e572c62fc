"""One replica's state of one open job, and when that job is due to close."""

import math
import zlib
from typing import Literal

from msgspec.structs import replace

from clippool.model.coverage import metric_coverages
from clippool.model.job import Cause, Failure
from clippool.model.note import Note
from clippool.model.spec import Spec
from clippool.protocol.closing import Arrivals, Ending, infers_end
from clippool.protocol.comparing import from_bitmap, to_bitmap
from clippool.protocol.looks import Looks
from clippool.protocol.messages import Copy, encode
from clippool.protocol.names import Names
from clippool.protocol.notes import Notes
from clippool.protocol.partitions import partition_of
from clippool.protocol.register import Register
from clippool.protocol.setbacks import Setbacks, Step
from clippool.protocol.tables import NEVER, WHOLE, Table
from clippool.protocol.values import Entry, RedoDecision, Reports

Reason = Cause | Literal["redo"]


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
        self.step = 0
        self.register = Register()
        self.register_changed_at = now
        self.notes = Notes()
        self.segment: float = math.inf  # the oldest log segment that it needs

    @property
    def is_sealed(self) -> bool:
        return not self.register.is_empty

    def open(self, entry: Entry, table: Table, disturbance: Disturbance, now: float) -> None:
        self._disturbance, self._disturbed_at = disturbance, now
        self.entry, self.spec, self.table = entry, entry.spec, table
        self.min_shards = self.spec.min_shards
        self.opened_at = now  # never before the job's acceptance, so its deadline is never early
        self._covered: tuple[int, bool] = -1, False
        self.setbacks = Setbacks(entry.id)
        self.looks = Looks(self.spec, table, self.setbacks) if self.spec.stop else None
        if entry.task_code:
            self.notes.add(Note(task_code=entry.task_code))
        self._next_step()
        self.start_map(now)

    def redo(self, redo: RedoDecision, now: float) -> None:
        self.redos.append(redo)
        self._next_step()
        if redo.request:
            self.notes.redos.pop(redo.request, None)
            self.table.redo(redo.shards, now)
            self.setbacks.clear()
            self.start_map(now)
        for later in redo.then:
            self.redo(later, now)

    def _next_step(self) -> None:
        self.step += 1
        self.register = Register()

    def start_map(self, now: float) -> None:
        """Start timing a map phase afresh, since reports already held say nothing about its pace."""
        self.ending = Ending(self.spec)
        self._watch_arrivals(self.table.count, now)

    def _watch_arrivals(self, held: int, now: float) -> None:
        self._arrivals = Arrivals(max(self.spec.shards - held, 1), now, self.min_shards - held)
        self._noticed = self.table.count

    def resume(self, now: float) -> None:
        """After recovery, when the times of the arrivals so far are lost."""
        self._watch_arrivals(0, now)
        self._arrivals.resume(now, self.table.count, now - self.opened_at)

    @property
    def infers_end(self) -> bool:
        return infers_end(self.spec)

    def arrivals(self) -> Arrivals:
        """The shards that came since the last call are noted as if they had come together."""
        count, changed_at, disturbed_at = self.table.count, self.table.changed_at, self._disturbance.at
        if self._disturbed_at < disturbed_at < changed_at:
            self._arrivals.disturb(disturbed_at)
        self._arrivals.add(changed_at, count - self._noticed)
        if self._disturbed_at < disturbed_at >= changed_at:
            self._arrivals.disturb(disturbed_at)
        self._noticed, self._disturbed_at = count, max(self._disturbed_at, disturbed_at)
        return self._arrivals

    def take_note(self, note: Note, now: float) -> None:
        if note.map_ended and note.generation >= self.table.generation:
            self.ending.end(now, note.expect)
        self.notes.add(note)
        if note.redos:
            for redo in self.redos:
                self.notes.redos.pop(redo.request, None)

    def take_age(self, age_s: float, now: float) -> None:
        self.opened_at = min(self.opened_at, now - age_s)

    def failures(self) -> list[Failure]:
        """The failures of the shards that still have no report."""
        failures = self.notes.failures
        return [failures[shard] for shard in sorted(failures) if not self.table.has(shard)]

    def note(self) -> Note:
        total, ending = self.notes.total(self.failures() if self.notes.failures else []), self.ending
        if ending.ended_at is None:
            return total
        return replace(total, map_ended=True, expect=ending.expect, generation=self.table.generation)

    def copy(
        self, names: Names, now: float, *, but: bytes = b"", part: slice = WHOLE, whole: bool = False
    ) -> Copy:
        """A copy of `part`, less the shards in the bitmap `but`. Only a `whole` copy has the register."""
        register = replace(self.register) if whole else None
        if not self.entry:
            return Copy(self.key, None, [], Reports(), Note(), 0, register)
        reports = self.table.copy(names, ~from_bitmap(but, self.spec.shards) if but else None, part)
        return Copy(self.key, self.entry, self.redos[:], reports, self.note(), now - self.opened_at, register)

    def fingerprint(self) -> int:
        note = self.note()
        facts = (
            replace(note, failures=[], expect=None, rollouts_run={}),
            [(f.shard, f.attempt) for f in note.failures],
        )
        return zlib.crc32(to_bitmap(self.table.seen()), zlib.crc32(encode(facts)))

    def is_covered(self) -> bool:
        """Whether it would close as final."""
        table = self.table
        if table.count < self.min_shards:
            return False
        if self._covered[0] != table.edit:
            self._covered = table.edit, self._rollout_coverage() >= self.spec.min_coverage
        return self._covered[1]

    def _rollout_coverage(self) -> float:
        if not self.table.has_short():
            return self.table.count / self.spec.shards
        n, unscored = self.table.column("values")[:, :, 2], self.table.column("unscored")
        return min(metric_coverages(n, unscored, self.spec.shards, headline_column(self.spec)))

    def due(self, now: float) -> tuple[float, Reason]:
        """When its register should be decided if nothing more arrives, and why.

        A future time only says when to ask again, since coverage is not checked until then.
        """
        at, reason = self._due(now)
        return max(at, self.setbacks.until(step_for(reason))), reason

    def _due(self, now: float) -> tuple[float, Reason]:
        if self.notes.cancelled or self.notes.redos:
            return -math.inf, "cancelled" if self.notes.cancelled else "redo"
        if self.spec.close == "hold" and self.ending.ended_at is None:
            return self.opened_at + self.spec.deadline_s, "deadline"
        due = self._due_with_no_goal(now)
        if self.looks:
            return min(due, (self.looks.due_at(now, self.is_sealed), "stopped"))
        return due

    def _due_with_no_goal(self, now: float) -> tuple[float, Reason]:
        table = self.table
        deadline: tuple[float, Reason] = self.opened_at + self.spec.deadline_s, "deadline"
        if table.count < self.min_shards:
            if self.ending.expect is not None:
                self.arrivals()  # to tell a straggler from a stream of reports
            return deadline
        ending: tuple[float, Reason] = table.changed_at, "all_shards"
        if table.count < self.spec.shards:
            if self.ending.ended_at is None and not self.infers_end:
                return deadline
            arrivals = self.arrivals()
            arrivals.has_failures = not all(map(table.has, self.notes.failures))
            ending = self.ending.due(arrivals, table.changed_at, table.count, table.seen)
        return ending if ending[0] < deadline[0] and (ending[0] > now or self.is_covered()) else deadline

    def next_count_to_check(self) -> int:
        """The count of reports at which `due` may next come sooner."""
        count, expect = self.table.count, self.ending.expect
        if self.looks:
            return count + 1
        if count < self.min_shards:
            return self.min_shards if expect is None else max(count + 1, self.min_shards - 1)
        if count == self.spec.shards:
            return NEVER
        if isinstance(expect, int) and count < expect and self.is_covered():
            return min(expect, self.spec.shards)
        return count + 1 if self.ending.ended_at is not None or self.infers_end else self.spec.shards


def step_for(reason: Reason) -> Step:
    return "redo" if reason == "redo" else "cancel" if reason == "cancelled" else "result"


def headline_column(spec: Spec) -> int:
    """The column of the job's first metric, since columns are in the order of their names."""
    return spec.metric_names.index(next(iter(spec.metrics))) if spec.metrics else 0
