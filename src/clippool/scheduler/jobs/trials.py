"""Trial draws, which are marked before they start and never count.

They show whether a slow or failing worker has recovered, and whether a `seeded` job's rollouts repeat.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from clippool.model.spec import Spec
from clippool.scheduler.jobs.draws import OpenShard

MAX_CHECKS, CHECKED_SHARE = 16, 0.125  # of a seeded job's rollouts

Outcomes = Sequence[Sequence[float | None]]  # each rollout's scores, or else the values of one record


@dataclass(slots=True)
class Trial:
    purpose: Literal["slow", "failing", "seeded"]
    shard: int
    number: int
    heard_at: float
    expected: Outcomes = ()


class Seeding:
    """A team's word that any draw of a rollout gives the same scores. It holds until two draws differ.

    A race stops its loser, so races alone would never show that. A few finished rollouts are therefore run
    again, and no race is decided until enough have agreed. One trial is spare, as its worker may be slow.
    """

    def __init__(self, spec: Spec) -> None:
        self.holds = spec.seeded
        self.to_check: list[tuple[int, Outcomes]] = []  # by shard, from its first rollout on
        rollouts = spec.shards * (spec.most_rollouts or 1)
        checks = min(MAX_CHECKS, int(CHECKED_SHARE * rollouts)) if spec.policy.kind != "none" else 0
        self._checks = self._unconfirmed = checks
        self._unplanned = checks + min(spec.most_rollouts or 1, checks)

    @property
    def allows_races(self) -> bool:
        return self.holds and self._unconfirmed <= 0

    def plan_check(self, shard: OpenShard, values: Sequence[float]) -> None:
        if not self.holds or self._unplanned <= 0 or self.allows_races or shard.given_up:
            return
        count = min(shard.size, self._checks)
        outcomes = [values] if shard.whole else [shard.earliest[at].draw.scores for at in range(count)]
        self.to_check.append((shard.index, outcomes))
        self._unplanned -= min(max(int(values[2]), 1), self._checks) if shard.whole else count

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
