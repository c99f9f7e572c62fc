"""Packed reports, as the `Unsaved` that a caller sees."""

import math
from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate
from typing import Any

from clippool.client.errors import Unsaved
from clippool.client.names import job_name
from clippool.client.records import pick, rollouts_in
from clippool.client.reporting.outbox import Batch
from clippool.model.report import Refusal, packed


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


def refused_in(batch: Batch, refusals: list[Refusal]) -> list[Unsaved]:
    return [unsaved_at(batch, one.index, one.code, one.detail) for one in refusals]


class Unsent(Sequence[Unsaved]):
    """Each is unpacked when it is read, since millions of them would take seconds and gigabytes."""

    def __init__(self, batches: list[Batch], why: str) -> None:
        self._batches, self._why = batches, why
        self._starts = [0, *accumulate(map(len, batches))]

    def __len__(self) -> int:
        return self._starts[-1]

    def __getitem__(self, index: Any) -> Any:
        place = range(len(self))[index]
        if isinstance(place, range):
            return [self[one] for one in place]
        at = bisect_right(self._starts, place) - 1
        return unsaved_at(self._batches[at], place - self._starts[at], "unsent", self._why)

    def summary(self, where_kept: str) -> str:
        start = f"from {self[0].place} on"
        return f"{len(self):,} report(s) are not saved, {start}: {self._why}{where_kept}"
