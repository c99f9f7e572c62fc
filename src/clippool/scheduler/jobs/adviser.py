"""Keeps the scores of a job that has a `stop`, to ask its rule how far to deal."""

import logging
import math
from collections.abc import Collection, Iterable, Sequence

import numpy as np

from clippool.model.folding import Folded
from clippool.model.provenance import Provenance, Source
from clippool.model.rows import Rows
from clippool.model.spec import Spec, key_of
from clippool.pooling.provenances import column_of
from clippool.stopping import ROW_COLUMNS, Advice, Rule, Scores, waiting

# The pause between two calls of the stopping rule, which blocks the event loop while it pools.
MIN_REST_S, REST_S_PER_VALUE = 0.05, 2e-5

logger = logging.getLogger(__name__)


class Adviser:
    def __init__(self, spec: Spec) -> None:
        self.advice: Advice | None = None
        self.is_stale = False
        self.inherited: tuple[str, ...] = ()  # the doubted workers of the job's `from_job`
        self._counts = 0, 0  # of done and lost shards
        self._rule, self._rest_until = Rule(spec), -math.inf
        self._closes_by, self._at_least = math.inf, 0
        self._provenance: dict[int, Provenance | None] = {}
        self._rows = np.zeros(
            spec.shards,
            [("values", "f8", (len(spec.metric_names) or 1, 3)), ("worker", "u8"), ("unscored", "u4")],
        )

    @property
    def has_timers(self) -> bool:
        return self.is_stale or self._closes_by < math.inf

    @property
    def sources(self) -> Iterable[Source]:
        return filter(None, self._provenance.values())

    def inherit_doubts(self, workers: tuple[str, ...]) -> None:
        self.inherited = workers
        self.doubt(frozenset(workers))

    def doubt(self, workers: frozenset[str]) -> None:
        """Its looks must doubt the same workers as the replicas' do, or the job would wait at one."""
        if workers is not self._rule.doubted and workers != self._rule.doubted:
            self._rule.doubted, self.is_stale = workers, True

    def add(self, shard: int, report: Folded) -> None:
        worker = key_of(report.provenance.worker)
        self._provenance[shard] = report.provenance
        self._rows[shard] = np.reshape(report.values, (-1, 3)), worker, report.unscored
        self.is_stale = True

    def add_saved(self, rows: Rows, sources: Sequence[Source]) -> None:
        """From the replicas: they may be an earlier scheduler's, or taken over with `from_job`."""
        for name in ("values", "worker", "unscored") if len(rows) else ():
            self._rows[name][rows["shard"]] = rows[name]
        for shard, source in zip(rows["shard"].tolist(), sources, strict=True):
            self._provenance[shard] = None if isinstance(source, str) else source
        self.is_stale = True

    def review(self, done: Collection[int], lost: Collection[int], now: float) -> Advice:
        """Only the reports of `done` count, so one that is void is forgotten."""
        counts, self._counts = self._counts, (len(done), len(lost))
        self.is_stale |= counts != self._counts
        if not self.advice or (self.is_stale and now >= self._rest_until):
            shards = np.sort(np.fromiter(done, np.int64, len(done)))
            rows = self._rows[shards]
            columns = {name: rows[name] for name in ROW_COLUMNS[1:]} | {"shard": shards}
            provenance = column_of([self._provenance.get(shard) for shard in shards.tolist()])
            try:
                self.advice = self._rule.advise(Scores.of_rows(self._rule.spec, columns, provenance), lost)
            except Exception:  # one job's error must not stop the reducer. Its replicas say what is wrong
                logger.exception("failed to check a job's goal, so all of its shards are dealt")
                self.advice = Advice(False, self._rule.spec.shards)
            self.is_stale = False
            self._rest_until = now + max(MIN_REST_S, REST_S_PER_VALUE * rows["values"].size / 3)
        return self._unless_left_open(self.advice, now)

    def put_off_closing(self, now: float) -> None:
        """The replicas lack the last reports, so they cannot have found the goal met."""
        self._closes_by = max(self._closes_by, now + waiting.CLOSING_S)

    def _unless_left_open(self, advice: Advice, now: float) -> Advice:
        """Replicas of another release may not find the goal met. Then only more shards can end the job."""
        if not advice.is_met or self._rule.spec.close == "hold" or self._at_least == self._rule.spec.shards:
            self._closes_by = math.inf
        elif self._closes_by == math.inf:
            self._closes_by = now + waiting.CLOSING_S
        elif now > self._closes_by and self._counts[0] + self._counts[1] >= self._at_least:
            self._at_least = waiting.look_after(self._rule.looks, max(advice.deal_to, self._at_least))
            self._closes_by = math.inf
        return advice._replace(deal_to=max(advice.deal_to, self._at_least))
