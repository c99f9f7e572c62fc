"""What a redo makes of censored draws, which say that their rollouts were slow.

A redo draws the finished rollouts afresh, and those are the quick outcomes. If the censored draws beside them
kept their ages, the job would lean to slow ones.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from clippool.model.provenance import CENSORING_CAUSES, LostDraw

MIN_AGE_S = 1e-3  # an age that says nothing. One of 0 would make the draw unknown


def has_age(loss: LostDraw) -> bool:
    return loss.cause in CENSORING_CAUSES and loss.age_s > MIN_AGE_S


def ageless(loss: LostDraw) -> LostDraw:
    """The same draw, with an age that says nothing of its outcome. An unknown one stays unknown."""
    return replace(loss, age_s=min(loss.age_s, MIN_AGE_S) if loss.cause in CENSORING_CAUSES else 0)


def first_censored(lost: Iterable[LostDraw]) -> set[int]:
    """The place of each rollout's first censored draw. Only that one's worker is saved with a report."""
    firsts = dict[int, int]()
    for place, loss in enumerate(lost):
        if loss.cause in CENSORING_CAUSES:
            firsts.setdefault(loss.rollout, place)
    return set(firsts.values())


def afresh(lost: Iterable[LostDraw], *, is_restart: bool) -> list[LostDraw]:
    """The losses that stay with a shard that its team has named. A *restart* is a redo that spares no report.

    Any other redo may have named its shards for their censored draws, and would lean to quick outcomes
    without them. So they become unknown, which is right whatever the team's reason was.
    """
    return [
        replace(one, age_s=0) if has_age(one) else one
        for one in lost
        if one.cause not in CENSORING_CAUSES or (one.age_s != MIN_AGE_S and not is_restart)
    ]
