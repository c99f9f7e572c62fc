"""What reading files gives: one report for each shard, and the rows that it was made of."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.formats.cells.numbering import Groups
from clippool.formats.plan import Plan
from clippool.formats.running.rollouts import Rollouts
from clippool.formats.table import Floats, Ints, Labels, distinct
from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.coverage import rollouts_run
from clippool.model.provenance import Provenance
from clippool.model.rows import Rows, report_dtype
from clippool.model.samples import sample_key, short_name
from clippool.model.shardset import ShardSet
from clippool.model.spec import Weighting


@dataclass(frozen=True)
class FileReports:
    job: str  # "" if neither the files nor the caller name one
    rollouts: Rollouts
    counted: Ints  # those of `rollouts` that count, by shard
    rows: Rows  # the reports, by shard. Their values are in the order of `metrics`
    firsts: Ints  # by report, its first row in `rollouts`
    source: Ints  # by report, into `sources`
    sources: list[Provenance]
    shards: int  # as planned, else the highest that the files mention, plus 1
    value_ranges: list[tuple[float, float] | None]  # by metric: declared, or shown by pass/fail scores
    groups: Groups | None
    conflicting: ShardSet
    contested: Ints  # shards in which a row replaces another, so a part of their rows reads differently
    invalid: ShardSet

    @property
    def plan(self) -> Plan:
        return self.rollouts.plan

    @property
    def notes(self) -> list[str]:
        return self.rollouts.table.notes

    @property
    def names(self) -> list[str] | None:
        return self.rollouts.names

    @property
    def metrics(self) -> list[str]:
        """The headline first. Empty for one with no name."""
        return [name for name in self.plan.metrics if name]

    @property
    def sizes(self) -> Floats:
        """Each report's rollouts, scored or not."""
        return rollouts_run(self.rows["values"][:, :, 2], self.rows["unscored"])

    @property
    def weighting(self) -> Weighting:
        return "shards" if self.plan.has_scores and not self.plan.by_rollout else "auto"

    @property
    def own_scores(self) -> bool:
        """Whether the scores are the team's own, so that none is a lie."""
        return self.plan.has_scores and not any(self.rollouts.worker.texts)

    def place(self, shard: int) -> str:
        """Where a shard's report is in the files."""
        return self.rollouts.table.place(int(self.firsts[np.searchsorted(self.rows["shard"], shard)]))

    def spec_fields(self, with_names: bool = True) -> dict[str, Any]:
        """The spec of a job that pools these reports as `clippool pool` does."""
        fields: dict[str, Any] = {"shards": self.shards, "weighting": self.weighting}
        if self.own_scores:
            fields["own_scores"] = True
        if self.plan.has_scores:  # a report's own n is only a claim
            is_even = self.sizes.min() == self.sizes.max()
            fields["rollouts_per_shard" if is_even else "max_rollouts_per_shard"] = int(self.sizes.max())
        ranges = [{"value_range": ends} if ends else {} for ends in self.value_ranges]
        # Even a single metric keeps its name, so that `compare` never pairs it with a different one.
        fields |= {"metrics": dict(zip(self.metrics, ranges, strict=True))} if self.metrics else ranges[0]
        if self.groups:
            fields["groups"] = self.groups.ranges()
            if self.plan.equal_groups:
                fields["equal_groups"] = True
        names = list(map(short_name, self.names or self._tasks_by_number())) if with_names else []
        if names and len(set(names)) == len(names) and len(to_json(names)) <= limits.MAX_SHARD_NAMES_BYTES:
            fields["shard_names"] = names
        return fields

    def _ids(self) -> Labels | None:
        """What the files call each row's shard. None if that is only a number."""
        own = self.rollouts
        if not self.plan.numbered:
            return own.table.labels(self.plan.naming) if self.plan.naming else None
        shard, task = own.shard[own.shard >= 0], own.task.code[own.shard >= 0]
        return own.task if self.plan.of("task") and distinct(shard, task) == distinct(shard) else None

    def _tasks_by_number(self) -> list[str]:
        shard, ids = self.rollouts.shard, self._ids()
        tasks = dict(zip(shard.tolist(), ids.at(np.arange(len(shard))), strict=True)) if ids else {}
        return [tasks.get(at) or f"shard {at}" for at in range(max(tasks, default=-1) + 1)]

    def samples(self) -> NDArray[np.uint64]:
        """Each report's key, or 0. These let `compare` pair shards, however each job numbered them."""
        if not (ids := self._ids()):
            return np.zeros(len(self.rows), np.uint64)
        pairs = zip(ids.at(self.firsts), self.rollouts.scope.at(self.firsts), strict=True)
        return np.array([sample_key(*pair) if pair[0] else 0 for pair in pairs], np.uint64)

    def scored_by_first(self) -> "FileReports":
        """Without the reports that have scores only for later metrics."""
        kept = self.rows["values"][:, 0, 2] > 0
        return replace(self, rows=self.rows[kept], firsts=self.firsts[kept], source=self.source[kept])

    def by_source(
        self, job_key: int, first_shard: int, columns: list[int]
    ) -> Iterator[tuple[Provenance, Rows]]:
        """The reports as the service takes them, with the values of these metrics, a batch to each source."""
        rows = np.zeros(len(self.rows), report_dtype(len(columns)))
        for name in ("shard", "attempt", "unscored"):
            rows[name] = self.rows[name]
        rows["job"], rows["values"] = job_key, self.rows["values"][:, columns]
        rows["shard"] += first_shard
        rows["sample"] = self.samples()
        order = np.argsort(self.source, kind="stable")
        used, starts = np.unique(self.source[order], return_index=True)
        return zip(
            [self.sources[at] for at in used.tolist()], np.split(rows[order], starts[1:]), strict=False
        )
