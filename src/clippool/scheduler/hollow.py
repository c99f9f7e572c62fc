"""Workers that give one and the same score for every shard, at once. They may not be running any rollout.

A few are held to their shares, and convicted. A majority vouch for each other and set the standard of the
reputation test, so they are compared here with the workers that take their time.
"""

import math

from clippool.scheduler.pace import INSTANT_S, Member, Paces
from clippool.scheduler.shared import PAIR_S

SLOW_S = 3 * INSTANT_S
SAME_SCORES, SAME_S = 5, 10.0  # slow workers that give the same score are waited for until either
CHANCE = 1e-4


def _slow(paces: Paces) -> list[Member]:
    return [each for each in paces.members.values() if (each.shard_s or math.inf) > SLOW_S]


def must_wait(member: Member, paces: Paces, began_at: float, patience_s: float, now: float) -> bool:
    """Whether this worker should keep to its share, while slow workers may yet show that it is wrong."""
    if not (paces.is_mostly_hollow and member.is_hollow):
        return False
    slow = _slow(paces)
    scores = [score for each in slow for score in each.estimates]
    if set(scores) == {member.estimates[0]} and (len(scores) >= SAME_SCORES or now - began_at > SAME_S):
        return False
    return any(
        now - max(each.scored_at, began_at)
        < (max(min(PAIR_S, patience_s), 3 * (each.shard_s or 0)) if each.running else 1)
        for each in slow
    )


def shown_wrong(paces: Paces) -> list[str]:
    """Shards are dealt at random. So if all workers were sound, other scores would not all go to the slow."""
    if not paces.is_mostly_hollow or paces.slow_shard_s <= SLOW_S:
        return []
    scores = [score for each in _slow(paces) for score in each.estimates]
    if len(set(scores)) < 2:
        return []
    hollow = {name: each for name, each in paces.members.items() if each.is_hollow}
    wrong = []
    for score in {each.estimates[0] for each in hollow.values()}:
        names = [name for name, each in hollow.items() if each.estimates[0] == score]
        same, other = sum(hollow[name].won for name in names), len(scores) - scores.count(score)
        if math.comb(len(scores), other) / math.comb(len(scores) + same, other) < CHANCE:
            wrong += names
    return sorted(wrong)
