"""Trial draws, which are marked before they start and never count.

They show whether a slow or failing worker has recovered, and whether a `seeded` job's rollouts repeat.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

from clippool.model.spec import Spec
from clippool.scheduler.jobs.draws import Earliest, OpenShard

MAX_CHECKS, CHECKED_SHARE = 16, 0.125  # of a seeded job's rollouts

Outcomes = Mapping[int, Sequence[float | None]]  # scores by rollout, or else at 0 the values of one record


@dataclass(slots=True)
class Trial:
    purpose: Literal["slow", "failing", "seeded"]
    shard: int
    number: int
    heard_at: float
    expected: Outcomes | None = None


class Seeding:
    """A team's word that any draw of a rollout gives the same scores. It holds until two draws differ.

    A race stops its loser, so races alone would never show that. A few finished rollouts are therefore run
    again, and no race is decided until enough have agreed. One trial is spare, as its worker may be slow.
    """

    def __init__(self, spec: Spec) -> None:
        self.holds = spec.seeded
        self.to_check: list[tuple[int, Outcomes]] = []  # by shard
        self._has_new_seeds = spec.top_ups > 0
        rollouts = spec.shards * (spec.most_rollouts or 1)
        checks = min(MAX_CHECKS, int(CHECKED_SHARE * rollouts)) if spec.policy.kind != "none" else 0
        self._checks = self._unconfirmed = checks
        self._unplanned = checks + min(spec.most_rollouts or 1, checks)

    @property
    def allows_races(self) -> bool:
        return self.holds and self._unconfirmed <= 0

    def can_repeat(self, earlier: Earliest) -> bool:
        """A job that adds rollouts has other seeds than those with which its saved ones may have run."""
        return not (self._has_new_seeds and earlier.attempt.is_recalled)

    def waives(self, shard: OpenShard) -> bool:
        """Whether its reruns are as good as its lost draws. An earlier job's may have had other seeds."""
        if not (self.holds and self._has_new_seeds):
            return self.holds
        return not (shard.carried or any(each.lost for each in shard.recalled))

    def plan_check(self, shard: OpenShard, values: Sequence[float]) -> None:
        if not self.holds or self._unplanned <= 0 or self.allows_races or shard.given_up:
            return
        if shard.whole:
            self.to_check.append((shard.index, {0: values}))
            self._unplanned -= min(max(int(values[2]), 1), self._checks)
        elif own := [at for at in range(shard.size) if self.can_repeat(shard.earliest[at])][: self._checks]:
            self.to_check.append((shard.index, {at: shard.earliest[at].draw.scores for at in own}))
            self._unplanned -= len(own)

    def compare(self, one: Sequence[float | None], other: Sequence[float | None], rollouts: int = 1) -> bool:
        """Take in two draws of the same rollouts. Returns whether they withdraw the team's word."""
        if not self.holds or len(one) != len(other):
            return False
        self._unconfirmed -= rollouts
        self.holds = all(
            a == b or (a is not None and b is not None and math.isclose(a, b, rel_tol=1e-6))
            for a, b in zip(one, other, strict=True)
        )
        return not self.holds
