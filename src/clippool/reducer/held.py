"""One replica's state of one job, and the rule for when it closes. No I/O: time is an argument."""

import math
import zlib

from clippool.ledger.records import Entry, Slot
from clippool.model import limits
from clippool.model.job import Cause, Failure
from clippool.model.spec import Spec
from clippool.reducer.closing import Arrivals, Ending
from clippool.reducer.messages import ABSTAIN, Copy, Note, Reports
from clippool.reducer.narrow import is_short
from clippool.reducer.table import Table

LEASE_S = 0.2  # far below any pause that the closing rule heeds


class Contents:
    """What the log holds for a job."""

    def __init__(self, key: int, spec: Spec, now: float) -> None:
        self.key, self.spec = key, spec
        self.table = Table(spec.shards)
        self.chosen: dict[bytes, Reports] = {}  # sets that a sealer may have proposed, by digest
        self.failures: dict[int, Failure] = {}
        self.ending = Ending(spec)
        self.inherited = spec.from_job is None
        self.opened_at = now  # never before the job's acceptance, so its deadline is never early
        self.caught_up_since = 0
        self.segment: float = math.inf  # the oldest log segment that is still needed

    @property
    def map_ended_at(self) -> float | None:
        return self.ending.ended_at

    def take_note(self, note: Note, now: float) -> None:
        if note.map_ended:
            self.ending.end(now, note.expect)
        self.inherited |= note.inherited
        if note.failures:
            latest = sorted([*self.failures.values(), *note.failures], key=_failure_order)
            unsolved = {failure.shard: failure for failure in latest if not self.table.has(failure.shard)}
            self.failures = dict(list(unsolved.items())[: limits.MAX_FAILURES])

    def note(self) -> Note:
        unsolved = [failure for shard, failure in self.failures.items() if not self.table.has(shard)]
        return Note(self.key, self.ending.ended_at is not None, self.inherited, unsolved, self.ending.expect)

    def take_copy(self, copy: Copy, now: float) -> int:
        new_shards = self.table.merge(copy.reports)
        self.take_note(copy.note, now)
        self.take_age(copy.age_s, now)
        return new_shards

    def take_age(self, age_s: float, now: float) -> None:
        self.opened_at = min(self.opened_at, now - age_s)

    def fingerprint(self) -> int:
        note = self.note()
        facts = (
            note.map_ended,
            note.inherited,
            [(failure.shard, failure.attempt) for failure in note.failures],
        )
        return zlib.crc32(self.table.bitmap(), zlib.crc32(repr(facts).encode()))


def _failure_order(failure: Failure) -> tuple[int, int, str, str]:
    return failure.shard, failure.attempt, failure.worker, failure.error


class HeldJob(Contents):
    """A seal lives in memory only. A restart changes the epoch, which voids whatever rested on it."""

    def __init__(self, key: int, entry: Entry, now: float) -> None:
        super().__init__(key, entry.spec, now)
        self.entry = entry
        self.min_shards = entry.spec.min_shards
        self.slot: Slot | None = None
        self.claimed = False  # the slot names this very process
        self.voter = False  # it has every report that its slot ever saved
        self.blank = False  # the disk is known to have lost some of those
        self.vouched = False  # the disk is known to have all of those
        self.waiting_for: str | None = None
        self.sealed: Cause | None = None
        self.table.changed_at = now
        self._short = -1, True
        self.watch_arrivals(entry.spec.shards, now)

    def watch_arrivals(self, shards: int, now: float) -> None:
        self._arrivals, self.table.gathered = (
            Arrivals(shards, now, self.min_shards - self.spec.shards + shards),
            0,
        )

    @property
    def changed_at(self) -> float:
        return self.table.changed_at

    @property
    def arrivals(self) -> Arrivals:
        """The shards that came under a lease are noted as if they had come together."""
        self._arrivals.add(self.changed_at, self.table.gathered)
        self.table.gathered = 0
        return self._arrivals

    def count(self, new_shards: int, now: float) -> None:
        self.arrivals.add(now, new_shards)
        self.table.changed_at = now

    def lease(self, now: float) -> None:
        """For a moment, let the table take reports and vote by itself, while they cannot close the job.

        Whatever changes `vote` or `sealed` must call `end_lease`.
        """
        if self.voter and not self.sealed:
            table = self.table
            table.lease_key = self.key
            table.lease_until, table.lease_below, table.lease_vote = now + LEASE_S, self.min_shards, self.vote

    def end_lease(self) -> None:
        self.table.lease_until = -math.inf

    @property
    def vote(self) -> int:
        return self.entry.epoch if self.voter else ABSTAIN

    @property
    def others(self) -> list[str]:
        return [slot.reducer for slot in self.entry.slots if slot != self.slot]

    def take_note(self, note: Note, now: float) -> None:
        if note.inherited and not self.inherited:  # inherited reports say nothing of this job's pace
            self.watch_arrivals(max(self.spec.shards - self.table.count, 1), now)
        super().take_note(note, now)

    def seal(self, cause: Cause, now: float) -> None:
        self.end_lease()
        if not self.sealed:
            self.sealed, self.table.changed_at = cause, now

    def is_short(self) -> bool:
        """Whether too few rollouts have a score for a final result."""
        if self._short[0] != self.table.merges:
            self._short = self.table.merges, is_short(self.table.rows(), self.spec)
        return self._short[1]

    def due(self) -> tuple[float, Cause]:
        """When the job should close if nothing more arrives, and why."""
        if self.sealed:
            return self.changed_at, self.sealed
        deadline: tuple[float, Cause] = self.opened_at + self.spec.deadline_s, "deadline"
        if self.table.count < self.min_shards or not self.inherited or self.is_short():
            return deadline
        self.arrivals.has_failures = not all(map(self.table.has, self.failures))
        return min(
            deadline, self.ending.due(self.arrivals, self.changed_at, self.table.count, self.table.seen)
        )

    def needs(self, cause: Cause) -> int:
        """The shards that a replica must hold to seal for this cause, since it may have to finish alone."""
        if cause == "all_shards":
            return self.spec.shards
        return self.min_shards if cause in ("map_ended", "inferred") else 0

    def agrees(self, cause: Cause, settled: bool, now: float) -> bool:
        """Whether to seal as another replica asks. One clock, or one cut-off replica, never ends a job."""
        if self.table.count < self.needs(cause):
            return False
        if cause == "deadline":
            return now >= self.opened_at + self.spec.deadline_s
        return cause != "inferred" or settled or now >= self.due()[0]
