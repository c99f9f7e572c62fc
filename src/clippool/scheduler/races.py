"""Whose record counts under `replicate`. Being quicker may decide only between equal scores.

Quick outcomes would win if rollouts ignore their seeds, and so would a quick broken worker. So the attempt
that was dealt first counts, until the job's rivals have shown that they agree. A worker that is far quicker
than the others gives way to its rival, until rivals have confirmed its scores. A record that waits stays on
its attempt, which stays live, so its shard still wants its other copies and its worker still repeats it.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from clippool.model.spec import Spec
from clippool.scheduler.attempts import Attempt, OpenShard
from clippool.scheduler.fleet import LEASE_S, SLOW
from clippool.scheduler.pace import Member, Paces
from clippool.scheduler.shards import Shards
from clippool.scheduler.share import HASTY
from clippool.scheduler.shared import PATIENCE, Shared

QUICK = 1.5  # times the typical worker's speed
MIN_AGREEMENTS = 4  # to confirm a worker
MAX_CHANCE = 1e-4  # that a job's rivals would have agreed so often, if its rollouts ignore their seeds
MIN_DISPUTES = 6  # all one way. More are needed if they go both ways
MAX_UNANSWERED = 2  # records that waited in vain for a rival's
MIN_WAIT_S = 1.0
LONGER = 2  # times the longest finished shard: the wait in a job that is known to ignore its seeds
SAVING = 0.05  # of the deadline: no record waits in this last part


@dataclass(slots=True)
class _Opinions:
    """What rivals made of the shards that one worker finished."""

    agreed: Counter[str] = field(default_factory=Counter)  # by rival
    disputed: Counter[str] = field(default_factory=Counter)
    lean: int = 0  # of the disputes, how many more had it higher than lower
    firsts: int = 0  # shards that it was the first to finish
    unanswered: int = 0

    @property
    def is_contradicted(self) -> bool:
        return 0 < MIN_DISPUTES * self.disputed.total() <= self.lean**2

    @property
    def is_settled(self) -> bool:
        """Some rivals always agree with it, or they differ both ways, as when seeds are ignored."""
        agreed = sum(count for rival, count in self.agreed.items() if rival not in self.disputed)
        disputes = self.disputed.total()
        if agreed >= max(MIN_AGREEMENTS, disputes / 2):
            return True
        return not self.is_contradicted and (disputes >= MIN_DISPUTES or self.unanswered >= MAX_UNANSWERED)


class Races:
    def __init__(self, spec: Spec, shards: Shards, paces: Paces, shared: Shared) -> None:
        self.waiting: dict[int, OpenShard] = {}  # that have a record, and wait for another
        self._shards, self._paces, self._shared = shards, paces, shared
        self._patience_s, self._saving_s = PATIENCE * spec.deadline_s, max(SAVING * spec.deadline_s, LEASE_S)
        self._opinions: dict[str, _Opinions] = {}
        self._scores: Counter[float] = Counter()  # of the records so far, until the job's seeds are judged
        self._records = 0
        self._chance, self._is_disputed = 1.0, False
        self._copied_at = -math.inf

    def _of(self, worker: str) -> _Opinions:
        return self._opinions.get(worker) or self._opinions.setdefault(worker, _Opinions())

    @property
    def _follows_seeds(self) -> bool:
        return self._chance < MAX_CHANCE and not self._is_disputed

    def gives_way(self, worker: str, member: Member) -> bool:
        """Ask when an attempt is dealt, so that the answer cannot depend on its score."""
        is_quick = QUICK * (member.shard_s or math.inf) < self._paces.slower_shard_s
        return is_quick and not self._of(worker).is_settled

    def note_dealt(self, shard: OpenShard, now: float) -> None:
        if shard.index in self.waiting:
            self._copied_at = now

    def note_record(self, shard: OpenShard, attempt: Attempt, estimate: float) -> None:
        if not (self._follows_seeds or self._is_disputed):
            self._scores[estimate] += 1
            self._records += 1
        self._of(attempt.worker.name).firsts += not any(each.report for each in shard.live)
        self.waiting[shard.index] = shard

    def compare(self, one: str, its: float, other: str, others: float) -> None:
        """Two workers' estimates for one shard.

        The first pairs to finish are those of the quick outcome, which agree in any case. So an agreement
        says only as much as its score is rare among the records so far.
        """
        if (is_same := math.isclose(its, others)) and its in self._scores:
            self._chance *= self._scores[its] / self._records
        for worker, rival, is_higher in (one, other, its > others), (other, one, others > its):
            opinions = self._of(worker)
            (opinions.agreed if is_same else opinions.disputed)[rival] += 1
            opinions.lean += 0 if is_same else 1 if is_higher else -1

    def compare_records(self, one: Sequence[float], other: Sequence[float]) -> None:
        """Any metric that differs, such as a count of tokens, may go with being quick."""
        self._is_disputed |= not all(map(math.isclose, one, other))

    def scores_apart(self, worker: str, shards_done: int) -> bool:
        """Too few shards to convict can still show this of the worker that is first with most of them."""
        return (opinions := self._of(worker)).is_contradicted and 2 * opinions.firsts > shards_done

    def winner(self, shard: OpenShard, left_s: float, now: float) -> Attempt | None:
        """For a shard that has a record, or None while that waits. `left_s` is the time to the deadline."""
        ranked = sorted(shard.live, key=lambda each: (each.gives_way, each.number))
        best = next(each for each in ranked if each.report)
        if self._follows_seeds and not best.gives_way:
            return best
        if best.worker.id not in self._shared.fleet.live or left_s < self._saving_s:
            return best
        if best.number and now < shard.found_at + LEASE_S:  # an earlier attempt's worker may yet speak
            return None
        wait_s = max(HASTY * max(best.elapsed_s, self._paces.shard_s), MIN_WAIT_S)
        wait_s = min(wait_s, most_s := best.elapsed_s + self._patience_s)
        ahead = [each for each in ranked[: ranked.index(best)] if not each.gives_way]
        if any(self._is_awaited(each, best, wait_s, most_s, now) for each in ahead):
            return None
        if best.gives_way:
            if not ahead and now < max(best.heard_at, self._copied_at) + wait_s:
                return None
            self._of(best.worker.name).unanswered += 1
        return best

    def _is_awaited(
        self, rival: Attempt, finished: Attempt, wait_s: float, most_s: float, now: float
    ) -> bool:
        """A slow worker is told by its other shards, since this one's length may go with its score.

        While the finished one has other shards to run, the wait shows how long an outcome can take.
        """
        if self._shared.lateness.is_silent(rival, now) or now >= rival.started_at + most_s:
            return False
        if self._shards.undealt and not finished.member.is_held_up:
            return True
        if now >= rival.started_at + max(wait_s, self._is_disputed * LONGER * self._paces.longest_s):
            return False
        if self._shards.undealt:
            return True
        member, typical_s = rival.member, self._paces.shard_s or math.inf
        is_slow = member.finished > 1 and (member.shard_s or 0) > SLOW * typical_s
        is_slow = is_slow or rival.worker.is_shown_slow
        return finished.gives_way or not is_slow
