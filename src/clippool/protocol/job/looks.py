"""Whether a replica's reports meet its job's goal.

Costly looks are pooled beside the event loop, so the answer may be for an earlier state of the table. That is
enough to seal the job: pooling checks the goal again, and the seal is lifted if the sealed reports miss it.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.spec import Spec
from clippool.protocol.job import costs
from clippool.protocol.job.costs import pooling_s
from clippool.protocol.job.job_errors import JobErrors
from clippool.protocol.reports.reruns import Failed
from clippool.protocol.reports.singles import spread
from clippool.protocol.reports.sources import for_pooling
from clippool.protocol.reports.tables import Table, with_draws
from clippool.protocol.reports.values import Reports
from clippool.stopping import Rule, Scores

SOON_S = 0.05  # between readings, once a look has more reports
LATER_S = 2.0  # otherwise, as when a report replaces another
MAX_INLINE_SHARDS = 50_000  # of a job whose order is worked out on the event loop
# Finding the complete shards reads a mark for each rollout, so a large job does not do it for each write.
MAX_QUICK_ROLLOUTS, REST_S_PER_ROLLOUT = 10_000, 2e-6


class GoalUnmet(Exception):
    """A job was sealed as stopped, and its sealed reports do not meet the goal."""


class Reading(NamedTuple):
    """Of the table at one edit, or later ones."""

    edit: int
    rule: Rule
    uncopied: Iterator[Scores]  # only the event loop may advance it
    copied: list[Scores]
    failed: Failed = None

    def copy_slice(self) -> bool:
        """False if none was left."""
        if part := next(self.uncopied, None):
            self.copied.append(part)
        return bool(part)

    def may_be_met(self) -> bool | Exception:
        try:
            scores = Scores.joined([*self.copied, *self.uncopied])
            self.copied.clear()
            return bool(self.rule.met_at(scores))
        except Exception as error:
            return error


class Ordering:
    """The first reading of a large job, which only works out the order of its shards."""

    def __init__(self, spec: Spec) -> None:
        self._spec = spec
        self.rule: Rule | None = None

    def copy_slice(self) -> bool:
        return False

    def may_be_met(self) -> bool:
        self.rule = Rule(self._spec)
        return False


class Looks:
    def __init__(self, spec: Spec, table: Table, job_errors: JobErrors) -> None:
        self._table, self._job_errors = table, job_errors
        self.rule = Rule(spec) if spec.shards <= MAX_INLINE_SHARDS else None
        self._edit, self._at, self._count, self._is_met = -1, -math.inf, 0, False  # of the last reading
        self._is_reading, self._doubted, self._counts_from = False, frozenset[str](), -math.inf
        self.failed: Failed = None  # the job's `reruns.failed_before`, which the job keeps current
        self._failed_when_read: Failed = None
        self._error: Exception | None = None  # of a reading, until it is recorded
        # For the caller to take, and give to `on_read` with its outcome.
        self.wanted: Reading | Ordering | None = None if self.rule else Ordering(spec)

    @property
    def is_current(self) -> bool:
        read = self._edit, self.rule and self.rule.doubted, self._failed_when_read
        return read == (self._table.edit, self._doubted, self.failed)

    def due_at(self, now: float, is_sealed: bool, doubted: frozenset[str] = frozenset()) -> float:
        """In the past if the last reading met the goal. Else it is when to ask again."""
        self._doubted = doubted
        self._record_error(now)
        if self.rule and not self.is_current:
            if now < self._counts_from and not (is_sealed or self._is_met):
                return self._counts_from
            if self._table.has_singles and (rollouts := self._table.layout.rollouts) > MAX_QUICK_ROLLOUTS:
                self._counts_from = now + rollouts * REST_S_PER_ROLLOUT
            early = self.rule.order[: max(self.rule.looks[:-1], default=0)]  # no early look reads the rest
            places = self._table.are_complete()[early].nonzero()[0]
            if not (readable := self.rule.readable(places)):
                return math.inf
            count = int((places < readable[-1]).sum())
            rows = count * self._table.layout.per_shard if self._table.has_singles else count
            weight = costs.weight(self.rule.spec, rows, rows * self._table.row_bytes())
            is_costly = costs.pooling_s(self.rule.spec, weight) > costs.LOOKS * costs.MAX_LIGHT_S
            if is_costly and self._is_met:
                return -math.inf
            read_at = self._at + max(
                LATER_S if count == self._count else SOON_S, _rest_s(self.rule.spec, weight)
            )
            read_at = max(read_at, self._job_errors.until("look"))
            if read_at > now and (not is_sealed or self._job_errors.until("look") > now) and not self._is_met:
                return read_at
            if is_costly and (self._is_reading or is_sealed):
                return now + LATER_S
            self._at, self._count = now, count
            slices = self._slices(self.rule, readable[-1], self.failed)
            reading = Reading(self._table.edit, self.rule.twin(), slices, [], self.failed)
            reading.rule.doubted = doubted
            if is_costly:
                self._is_reading, self.wanted = True, reading
            else:
                self._note(reading, reading.may_be_met())
                self._record_error(now)
        return -math.inf if self._is_met else now + LATER_S

    def on_read(self, reading: Reading | Ordering, may_be_met: bool | Exception) -> None:
        self._is_reading = False
        if isinstance(reading, Ordering):
            self.rule = reading.rule
        elif self._edit <= reading.edit:
            self._note(reading, may_be_met)

    def on_unsealed(self) -> None:
        """An outdated reading seals the job once at most."""
        if self._is_met and not self.is_current:
            self._is_met, self._at = False, -math.inf

    def _note(self, reading: Reading, may_be_met: bool | Exception) -> None:
        if isinstance(may_be_met, Exception):
            self._edit, self._is_met, self._error = -1, False, may_be_met
        else:
            self.rule, self._edit, self._is_met = reading.rule, reading.edit, may_be_met
            self._failed_when_read = reading.failed
            self._job_errors.discard("look")

    def _record_error(self, now: float) -> None:
        if self._error:
            self._job_errors.add("look", self._error, now)
            self._error = None

    def _slices(self, rule: Rule, shards: int, failed: Failed) -> Iterator[Scores]:
        for part in self._copies(rule.place < shards):
            rows, _, provenance = for_pooling(rule.spec, part, failed, only_complete=True)
            yield Scores.of_rows(rule.spec, rows, provenance)

    def _copies(self, wanted: NDArray[np.bool_]) -> Iterator[Reports]:
        """Of these shards, each with all its cells. The table may get its first rollout between two."""
        table, layout = self._table, self._table.layout
        if not table.has_singles:
            for part in table.slices_to_copy():
                yield table.copy(table.tables.names, wanted, slice(part.start, min(part.stop, table.shards)))
            return
        wanted = spread(layout, wanted, layout.cells)
        step = max(table.slices_to_copy()[0].stop // layout.per_shard, 1) * layout.per_shard
        for first in range(0, layout.rollouts, step):
            end = min(first + step, layout.rollouts)
            reports = table.copy_parts(table.tables.names, layout.parts(first, end), wanted)
            if table.draws.count:
                numbers = first + wanted[layout.shards :][first:end].nonzero()[0]
                reports = with_draws(reports, table.draws.shown(numbers, with_text=False))
            yield reports


def _rest_s(spec: Spec, reports: int) -> float:
    """The whole result costs about ten looks, so reading takes about a tenth of the loop at most."""
    return pooling_s(spec, reports)
