"""Finds the few workers whose first score of a job is late.

`lengths.py` finds them too, but from the ages of all running draws, which a large job learns seconds late.
This needs one figure for each worker, by the scheduler's own clock. A queue of messages delays many workers'
scores at once, and then none is late. It is no proof of slowness, so it only starts copies.
"""

from bisect import bisect_left
from collections.abc import Mapping

from clippool.scheduler.jobs.members import Member

FEW = 0.02  # of the workers that have scored
MIN_ATTEMPTS = 8  # fewer may well all be slow outcomes
MIN_MARGIN_S = 0.5


def late_workers(members: Mapping[str, Member], now: float) -> list[str]:
    """Those with no score, if nearly all that have had as long gave theirs clearly sooner."""
    took_s = sorted(each.first_score_s for each in members.values() if each.draws)
    waited_s = {
        worker: now - each.first_dealt_at
        for worker, each in members.items()
        if not each.draws and each.attempts >= MIN_ATTEMPTS and each.first_dealt_at is not None
    }
    if not (took_s and waited_s):
        return []
    margin_s = max(took_s[3 * len(took_s) // 4] - took_s[len(took_s) // 4], MIN_MARGIN_S)
    all_s = sorted([*took_s, *waited_s.values()])

    def is_rare(seconds: float) -> bool:
        return len(all_s) - bisect_left(all_s, seconds) <= FEW * bisect_left(took_s, seconds)

    return [worker for worker, seconds in waited_s.items() if is_rare(seconds - margin_s)]
