"""Whether a replica's reports meet its job's goal.

Costly looks are pooled beside the event loop. Once the goal seems met, or the job is sealed, the answer must
be for the table as it is now, so the looks that have changed since then are pooled on the loop.
"""

import math
from typing import NamedTuple

from clippool.model.spec import Spec
from clippool.protocol import costs
from clippool.protocol.costs import pooling_s
from clippool.protocol.setbacks import Setbacks
from clippool.protocol.tables import Table
from clippool.stopping import Rule, Scores

SOON_S = 0.05  # between readings, once a look has more reports
LATER_S = 2.0  # otherwise, as when a report replaces another


class Reading(NamedTuple):
    """Of the table at one edit."""

    edit: int
    rule: Rule
    scores: Scores

    def may_be_met(self) -> bool:
        try:
            return bool(self.rule.met_at(self.scores))
        except Exception:  # the reading on the loop will raise it again, and record it
            return True


class Looks:
    def __init__(self, spec: Spec, table: Table, setbacks: Setbacks) -> None:
        self.rule, self._table, self._setbacks = Rule(spec), table, setbacks
        self._early = self.rule.order[: max(self.rule.looks[:-1], default=0)]  # no early look reads the rest
        self._edit, self._at, self._count, self._is_met = -1, -math.inf, 0, False  # of the last reading
        self._is_reading = False
        self.wanted: Reading | None = None  # for the caller to take, and give to `on_read` with its outcome

    def due_at(self, now: float, is_sealed: bool) -> float:
        """In the past only if the table meets the goal as it is now. Else it is when to ask again."""
        table = self._table
        if table.edit != self._edit:
            places = table.seen()[self._early].nonzero()[0]
            if not (readable := self.rule.readable(places)):
                return math.inf
            count = int((places < readable[-1]).sum())
            read_at = self._at + max(LATER_S if count == self._count else SOON_S, self._rest_s(count))
            read_at = max(read_at, self._setbacks.until("look"))
            if read_at > now and (not is_sealed or self._setbacks.until("look") > now) and not self._is_met:
                return read_at
            is_costly = costs.pooling_s(self.rule.spec, count) > costs.LOOKS * costs.MAX_LIGHT_S
            if is_costly and not is_sealed and not self._is_met:
                if not self._is_reading:
                    self._is_reading, self._at, self._count = True, now, count
                    self.wanted = Reading(table.edit, self.rule.twin(), self._scores(readable[-1]))
                return now + LATER_S
            self._edit, self._at, self._count = table.edit, now, count
            try:
                self._is_met = bool(self.rule.met_at(self._scores(readable[-1])))
                self._setbacks.discard("look")
            except Exception as error:
                self._edit, self._is_met = -1, False
                self._setbacks.add("look", error, now)
        return -math.inf if self._is_met else now + LATER_S

    def on_read(self, reading: Reading, may_be_met: bool) -> None:
        self._is_reading = False
        if self._edit < reading.edit:
            self.rule, self._is_met = reading.rule, may_be_met
            if not may_be_met:
                self._edit = reading.edit
                self._setbacks.discard("look")

    def _scores(self, shards: int) -> Scores:
        scores = Scores.of_rows(self.rule.spec, {name: self._table.column(name) for name in Scores._fields})
        return scores.where(self.rule.place[scores.shard] < shards)

    def _rest_s(self, reports: int) -> float:
        """The whole result costs about ten looks, so reading takes about a tenth of the loop at most."""
        return pooling_s(self.rule.spec, reports)
