"""When gates and leaders take their turns.

Most of a turn's cost is the same for one frame as for hundreds: in the gates, the leader and each replica. So
a leader whose turns are costly takes fewer, and tells the gates. Turns fall on multiples of the gap by the
wall clock, and the leader's just after the gates', so a frame waits once and not twice. Clocks that differ
cost only that second wait.
"""

import math

from clippool.scheduler.interface import TURN_S

GAPS_S = TURN_S, 2 * TURN_S, 4 * TURN_S  # each is a multiple of the one before
LEADER_AFTER = 0.1  # of the gap
BUSY_SHARE = 0.05  # of a core, beyond which a leader takes fewer turns
WEIGHT = 0.1  # of the last turn, in the average cost


def wait_s(wall_s: float, since_s: float, gap_s: float, phase: float = 0) -> float:
    """Until the next turn, if the last began `since_s` ago. That is the first after half a gap.

    >>> [round(wait_s(100.03, since_s, 0.08), 3) for since_s in (0.0, 0.03, 0.5)]
    [0.05, 0.05, 0.0]
    """
    if since_s > 2 * gap_s:
        return 0.0
    earliest_s = wall_s - since_s + gap_s / 2
    return max((math.ceil(earliest_s / gap_s - phase) + phase) * gap_s - wall_s, 0.0)


class Pace:
    """A leader's gap between turns."""

    def __init__(self) -> None:
        self.gap_s, self._cost_s = TURN_S, 0.0

    def note(self, cost_s: float) -> None:
        """Of one turn, in processor time."""
        self._cost_s += WEIGHT * (cost_s - self._cost_s)
        self.gap_s = max((gap_s for gap_s in GAPS_S if BUSY_SHARE * gap_s < self._cost_s), default=TURN_S)
