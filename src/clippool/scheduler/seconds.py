"""Second tries beside attempts that are silent, where the limit on a hang would come too late.

The first try runs on, so a sound shard loses nothing. It would cost its rollouts twice, though. So one second
try runs at a time, and one more for each that has won.
"""

import math

from clippool.model.spec import Spec
from clippool.scheduler.attempts import Attempt, OpenShard
from clippool.scheduler.fleet import Census
from clippool.scheduler.hangs import FEW_SHARDS, Hangs
from clippool.scheduler.pace import Paces
from clippool.scheduler.shards import Shards
from clippool.scheduler.shared import PATIENCE
from clippool.scheduler.spares import Spares

LOOK_S = 1.0


class Seconds:
    def __init__(self, spec: Spec, shards: Shards, paces: Paces, hangs: Hangs, spares: Spares) -> None:
        self._spec, self._shards, self._paces, self._hangs, self._spares = spec, shards, paces, hangs, spares
        self._offered: dict[int, OpenShard] = {}
        self._look_at = -math.inf
        self._wins = self._misses = 0

    def review(self, fleet: Census, now: float) -> None:
        if now < self._look_at or self._spec.policy.kind == "none":
            return
        self._look_at, before = now + LOOK_S, self._offered
        self._offered = {shard.index: shard for shard in self._choose(fleet, now)}
        for index, shard in (before | self._offered).items():
            shard.second_from = min(shard.second_from, now) if index in self._offered else math.inf
            if self._shards.open.get(index) is shard:
                self._shards.review(index, now)

    def _choose(self, fleet: Census, now: float) -> list[OpenShard]:
        shards = self._shards
        if shards.undealt or not self._spares.have_room:
            return []
        silent = [shard for shard in shards.open.values() if self._is_silent(shard, fleet)]
        if not silent or self._hangs.deadline_at - now < FEW_SHARDS * self._paces.longest_s:
            return silent
        running = sum(shard.is_spare(each) for each, shard in shards.attempts.items())
        return sorted(silent, key=lambda shard: shard.seconds)[: max(1 + self._wins - running, 0)]

    def _is_silent(self, shard: OpenShard, fleet: Census) -> bool:
        silence_s = self._hangs.silence_s
        return bool(shard.live) and all(
            each.stalled_s > max(silence_s, FEW_SHARDS * each.last_step_s) * 2**shard.seconds
            and not (each.report or shard.is_spare(each))
            and self._hangs.limit_s(shard, each, fleet) > PATIENCE * self._spec.deadline_s
            for each in shard.live
        )

    def has_missed(self, attempt: Attempt, now: float) -> bool:
        """For a spare second try. It may have hung too, and the next one gets twice as long."""
        if has_hung := attempt.stalled_s > self._hangs.silence_s * 2**self._misses:
            self._misses += 1
        return has_hung or not self._spares.keep(attempt, now)

    def note_finished(self, attempt: Attempt) -> None:
        if attempt.is_second:
            self._wins, self._misses = self._wins + 1, 0
