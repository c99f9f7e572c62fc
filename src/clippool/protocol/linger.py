"""How long a reducer gathers reports before it sends the next batch.

A frame costs far more than the reports in it, so frames are paid from a budget that refills with time. While
there is some to spare, as when a burst begins, a batch goes at once. Reports that keep coming use it up, and
then go in rounds. Rounds start at the same times of day on every reducer, so that a relay or a replica gets
their frames together. Clocks that differ cost only that.
"""

import math

SLOT_S = 0.01  # what up to `FRAMES_PER_SLOT` frames cost
FRAMES_PER_SLOT = 4
MAX_ROUND_S = 4 * SLOT_S
MIN_GAP_S = 0.002
SAVED_BATCHES = 5  # the budget holds enough for so many batches to every reducer


def cost_s(frames: int) -> float:
    return SLOT_S * math.ceil(frames / FRAMES_PER_SLOT)


def round_s(frames: int) -> float:
    return min(cost_s(frames), MAX_ROUND_S)


class Linger:
    def __init__(self) -> None:
        self.reducers = 1
        self._sent_at = self._paid_until = -math.inf

    def has_budget(self, now: float) -> bool:
        return now - self._paid_until >= cost_s(self.reducers)

    def wait_s(self, now: float, wall_s: float, frames: int) -> float:
        """Until the next batch, which will have about so many frames if it has to wait for a round."""
        gap_s = self._sent_at + MIN_GAP_S - now
        if self.has_budget(now):
            return gap_s
        wait_s = -wall_s % round_s(frames)
        return wait_s if wait_s > gap_s else wait_s + round_s(frames)

    def spend(self, now: float, frames: int) -> None:
        earliest = now - SAVED_BATCHES * cost_s(self.reducers)
        self._sent_at, self._paid_until = now, min(max(self._paid_until, earliest) + cost_s(frames), now)
