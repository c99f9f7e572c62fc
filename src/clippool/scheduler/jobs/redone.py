"""What a redo makes of censored draws, which say that their rollouts were slow.

A redo draws the finished rollouts afresh, and those are the quick outcomes. If the censored draws beside them
kept their ages, the job would lean to slow ones.
"""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from clippool.model.provenance import CENSORING_CAUSES, LostDraw
from clippool.model.rollouts import ReportedRollout
from clippool.scheduler.jobs.draws import MIN_AGE_S
from clippool.scheduler.messages import Eligibility


def has_age(loss: LostDraw) -> bool:
    return loss.cause in CENSORING_CAUSES and loss.age_s > MIN_AGE_S


def relisted(rollout: ReportedRollout, eligibility: Eligibility) -> ReportedRollout:
    """If it stands in for a worker that is kept out, a copy whose censored draws' ages say nothing."""
    if not (rollout.dealt_to and rollout.lost and any(map(has_age, rollout.lost))):
        return rollout
    if not eligibility.excludes(rollout.dealt_to[0], rollout.dealt_to[1] or None):
        return rollout
    return replace(
        rollout, lost=tuple(replace(one, age_s=MIN_AGE_S) if has_age(one) else one for one in rollout.lost)
    )


def is_blind(named: int, named_censored: int, shards: int, censored: int) -> bool:
    """Whether a team seems to have named so many of the begun shards with no regard to their censored draws.

    >>> is_blind(600, 300, 600, 300), is_blind(100, 55, 600, 300), is_blind(100, 100, 600, 300)
    (True, True, False)
    """
    expected = named * censored / max(shards, 1)
    return named_censored <= expected + 3 * math.sqrt(max(expected * (1 - censored / max(shards, 1)), 0))


def afresh(lost: Iterable[LostDraw], *, is_blind: bool) -> list[LostDraw]:
    """The losses that stay with a shard that its team has named.

    Shards that were named for their censored draws would lean to quick outcomes without them. Those draws
    become unknown, which is right whatever the team's reason was.
    """
    return [
        replace(one, age_s=0) if has_age(one) else one
        for one in lost
        if one.cause not in CENSORING_CAUSES or (one.age_s != MIN_AGE_S and not is_blind)
    ]
