"""Carries the cross-checks that jobs wait for over to a new matcher, which knows nothing of them.

Every host has the last matcher's view. It goes on waiting for those workers, and repeats the suspicions until
the new matcher has begun its own checks. A suspicion never convicts, so a repeat costs only replays.
"""

import math
from collections.abc import Iterator

from clippool.scheduler.letters import View
from clippool.scheduler.messages import LEASE_S, Screened

HANDOVER_S = 3 * LEASE_S  # by then the new matcher has met the workers, and the jobs have hosts


class Handover:
    def __init__(self) -> None:
        self._awaited: dict[str, tuple[str, Screened]] = {}  # by worker, as in `View.grounds`
        self._until = -math.inf

    def see(self, before: View, view: View, now: float) -> None:
        if now > self._until:
            self._awaited = {}
        if view.run_id != before.run_id and before.grounds:
            self._awaited, self._until = self._awaited | before.grounds, now + HANDOVER_S
        for worker in view.likely_broken:
            self._awaited.pop(worker, None)

    def likely_broken(self, view: View) -> list[str]:
        return [*view.likely_broken, *self._awaited]

    def grounds(self) -> Iterator[tuple[str, Screened]]:
        """What to tell the matcher again, each with its job."""
        return iter(self._awaited.values())
