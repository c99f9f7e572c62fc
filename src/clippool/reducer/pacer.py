"""Spaces the pages that a reducer copies from others, so that they do not queue in front of jobs' work."""

import asyncio
from collections.abc import Callable

from clippool.protocol.health import PeerHealth
from clippool.protocol.replica import Replica
from clippool.protocol.tables import NEVER
from clippool.protocol.timing import SLOW_TICK_S, TICK_S

IDLE_LAG_S = TICK_S / 3  # a page alone can cause this much
REST_PER_LAG = 4
MAX_REST_S = SLOW_TICK_S / 2  # after a full page, so that a copy ends under any load


class Pacer:
    """It rests by the queue at either end, so an idle cluster copies at full speed."""

    def __init__(self, replica: Replica, health: PeerHealth, now: Callable[[], float]) -> None:
        self._replica, self._health, self._now = replica, health, now
        self._free_at: dict[str, float] = {}

    async def rest(self, donor: str, pages: float) -> None:
        """Call after a page, or a part of one. All copies from one donor share its pace."""
        # No job waits for a reducer that votes nowhere.
        busy = [donor] if self._replica.earliest_epoch == NEVER else [donor, self._replica.name]
        if (lag_s := max(map(self._health.lag_s, busy)) - IDLE_LAG_S) > 0:
            now, rest_s = self._now(), min(pages, 1) * min(REST_PER_LAG * lag_s, MAX_REST_S)
            self._free_at[donor] = max(self._free_at.get(donor, now), now) + rest_s
            await asyncio.sleep(self._free_at[donor] - now)
