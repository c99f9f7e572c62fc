"""How long a reducer gathers reports before it sends the next batch.

A frame costs far more than the reports in it. A batch goes as soon as reports pause, but a token bucket
limits the rate of frames. Once a steady stream has emptied it, batches go in fixed rounds, until a round
finds no reports. Rounds follow the wall clock, so a relay or a replica gets all reducers' frames together.
Clock skew costs only that saving.
"""

import math

PAUSE_S = 0.001  # with no new report, after which a batch goes
MAX_GATHER_S = 0.004  # outside rounds
MIN_WAIT_S = 0.002  # for a round, since a timer may fire a little early

BUDGET_S = 0.3
COST_S, FRAMES_PER_COST = 0.0125, 4  # so a reducer may send 80 narrow batches a second, or 27 to 12 reducers


def round_s(reducers: int) -> float:
    """The length of a round. Longer ones cost less CPU, and delay receipts more."""
    return 0.025 if reducers <= 24 else 0.04


class Linger:
    def __init__(self) -> None:
        self.round_s, self.is_in_rounds = round_s(1), False
        self._paid_until = -math.inf

    def until_round_s(self, wall_s: float) -> float:
        return -(wall_s + MIN_WAIT_S) % self.round_s + MIN_WAIT_S

    def spend(self, now: float, frames: int) -> None:
        self._paid_until = max(self._paid_until, now - BUDGET_S) + COST_S * math.ceil(
            frames / FRAMES_PER_COST
        )
        self.is_in_rounds |= self._paid_until > now

    def end_rounds(self) -> None:
        self.is_in_rounds, self._paid_until = False, -math.inf
