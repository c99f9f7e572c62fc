"""Packed reports and failures, as the `Unsaved` and the `Undelivered` that a caller sees."""

import logging
import math
from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate
from typing import Any

from clippool.client.errors import Undelivered, Unsaved, name_some
from clippool.client.names import job_name
from clippool.client.records import pick, rollouts_in
from clippool.client.reporting.outbox import Batch
from clippool.model.report import Refusal, packed
from clippool.model.result import Failure

log = logging.getLogger("clippool.reporter")


def unsaved_at(batch: Batch, index: int, code: str, detail: str) -> Unsaved:
    if batch.source.are_rollouts:
        [one] = rollouts_in(pick(batch.records, batch.source, [index]), batch.source)
        unsaved = Unsaved(one.job, one.shard, one.attempt, math.nan, math.nan, 1, code, detail)
        return unsaved._replace(generation=one.generation, rollout=one.rollout, scores=one.scores)
    metrics = batch.source.metrics
    key, shard, attempt, generation, unscored, _, *values = packed(len(metrics) or 1).unpack_from(
        batch.records, index * batch.source.record_bytes
    )
    by_name = {name: tuple(values[3 * at : 3 * at + 3]) for at, name in enumerate(metrics)} or None
    estimate, precision, n = values[:3]
    name = job_name(key)
    return Unsaved(name, shard, attempt, estimate, precision, n, code, detail, unscored, generation, by_name)


def unsaved_failure(job: str, failure: Failure, code: str, detail: str) -> Unsaved:
    unsaved = Unsaved(job, failure.shard, failure.attempt, math.nan, math.nan, 0, code, detail)
    return unsaved._replace(error=failure.error)


def refused_in(batch: Batch, refusals: list[Refusal]) -> list[Unsaved]:
    return [unsaved_at(batch, one.index, one.code, one.detail) for one in refusals]


class Unsent(Sequence[Unsaved]):
    """Each is unpacked when it is read, since millions of them would take seconds and gigabytes."""

    def __init__(self, batches: list[Batch], failures: list[Unsaved], why: str) -> None:
        self._batches, self._failures, self._why = batches, failures, why
        self._starts = [0, *accumulate(map(len, batches))]

    def __len__(self) -> int:
        return self._starts[-1] + len(self._failures)

    def __getitem__(self, index: Any) -> Any:
        place = range(len(self))[index]
        if isinstance(place, range):
            return [self[one] for one in place]
        if place >= self._starts[-1]:
            return self._failures[place - self._starts[-1]]
        at = bisect_right(self._starts, place) - 1
        return unsaved_at(self._batches[at], place - self._starts[at], "unsent", self._why)

    def summary(self, where_kept: str) -> str:
        count = _count(len(self), len(self._failures))
        return f"{count} are not saved, from {self[0].place} on: {self._why}{where_kept}"


def _count(total: int, failures: int) -> str:
    kinds = (total - failures, "report(s)"), (failures, "failure(s)")
    return " and ".join(f"{count:,} {kind}" for count, kind in kinds if count)


def summary_of_refused(refused: list[Unsaved], what: str = "were refused") -> str:
    failures = sum(one.error is not None for one in refused)
    return f"{_count(len(refused), failures)} {what}: {name_some(refused)}"


def undelivered(refused: list[Unsaved], unsent: Unsent, where_kept: str) -> Undelivered | None:
    """The error for these, if there are any. It logs the unsent ones."""
    lines = [summary_of_refused(refused)] if refused else []
    if unsent:
        lines.append(unsent.summary(where_kept))
        log.error("%s", lines[-1])
    return Undelivered(". ".join(lines), refused, unsent) if lines else None
