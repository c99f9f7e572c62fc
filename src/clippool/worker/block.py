"""One draw of a job that has too many rollouts for a row each. It runs a block of them, one after another.

The leader hears only of the whole block. So the worker gives its rollouts their declared scores and retries.
"""

import math
from collections import Counter

from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.model.summaries import Scores, summed
from clippool.wire.fleet import Brief, Happened
from clippool.worker.draw import Draw, summary_at
from clippool.worker.messages import Ended

NEXT = 31  # the urgency of a block's later rollouts

MAX_REFUSED_S = 10.0


class Block:
    """`brief` is its job's, but with a row for each rollout."""

    def __init__(self, seated: Draw, brief: Brief) -> None:
        self.seated, self._brief, self._names = seated, brief, sorted(brief.metrics) or [""]
        shard, row = divmod(seated.grant.rollout, seated.brief.per_shard)
        block, first = seated.brief.blocks.of(row), shard * brief.per_shard
        self._rollouts = range(first + block.start, first + block.stop)
        self._scores: list[Scores] = []
        self._lost = Counter[int]()  # the first draws that were, by cause
        self._tries, self._cause, self._has_scored = 0, 0, False
        self._refused_at = math.inf  # its present rollout, for the first time

    def next_draw(self, id: int) -> Draw:
        seated, grant = self.seated, self.seated.grant
        number = grant.draw * self._brief.max_attempts + self._tries
        urgency = grant.urgency if seated.started_at is None else NEXT
        grant = replace(grant, id=id, rollout=self._rollouts[len(self._scores)], draw=number, urgency=urgency)
        seated.call = draw = Draw(grant, self._brief, seated.task, seated.session, -1)
        draw.is_hurried = True  # so that its process says at once when it has ended
        return draw

    def hear(self, end: Ended) -> Ended | None:
        """Of its last draw. Returns its own end, unless it goes on."""
        if verdict := self.seated.verdict:
            return verdict
        if end.kind is Happened.SCORED and self._brief.is_out_of_range(end.scores):
            why = f"its scores {end.scores} are outside the value_range"
            end = replace(end, kind=Happened.LOST, scores=[], cause=Cause.ERROR, trace=why)
        declared = {Cause.ERROR: self._brief.on_error, Cause.TIMEOUT: self._brief.on_timeout}.get(end.cause)
        if end.kind is Happened.SCORED:
            self._add(end.scores, True)
        elif end.kind is Happened.FAILED and declared:
            self._add([declared.get(name) for name in self._names], True)
        elif end.kind is Happened.HANDED_BACK and (self._scores or self._tries):
            # Only this rollout waits, since the earlier ones have been drawn. But not with its seat for long.
            self._refused_at = min(self._refused_at, end.at)
            is_brief = end.at + end.retry_s <= self._refused_at + MAX_REFUSED_S
            return None if is_brief else replace(end, kind=Happened.LOST, cause=Cause.PREEMPTED, retry_s=0)
        elif end.kind not in (Happened.FAILED, Happened.LOST) or end.cause is Cause.PREEMPTED:
            is_taken_back = end.kind is Happened.DENIED and self.seated.started_at is not None
            return replace(end, kind=Happened.LOST, cause=Cause.PREEMPTED) if is_taken_back else end
        else:
            self._cause, self._tries = self._cause if self._tries else int(end.cause), self._tries + 1
            if self._tries == self._brief.max_attempts:
                if not self._has_scored:  # then it may be an outage, which is for the leader to judge
                    return replace(end, kind=Happened.LOST)
                self._add([None] * len(self._names), False)
        if len(self._scores) < len(self._rollouts):
            return None
        return summary_at(end.at, summed(self._scores, len(self._names), len(self._scores), +self._lost))

    def _add(self, scores: Scores, has_scored: bool) -> None:
        self._scores.append(scores)
        self._lost[self._cause] += has_scored and self._tries > 0
        self._tries, self._has_scored, self._refused_at = 0, has_scored, math.inf
