"""How much work a reducer can take each second, from what it has lately done. Work is in reports (`work_of`).

    speed = (work done + work lost to small messages) / share of the time that it was busy

How busy it is says little by itself: under a light load, small messages fill most of its time, and more load
only makes them larger. `speed` is steady at any load, and is somewhat more than the reducer can hold.

`safe_rate` is the part of it that the reducer has learnt that it can hold. It stays a step ahead of the work
done while queues are short, and falls back to that work when they are long.
"""

import math
from typing import NamedTuple

FIRST_SPEED_PER_CORE = 650_000  # until it is busy enough to measure its own
WORK_PER_SYSTEM_CALL = 11  # what a small message costs
AVERAGE_S, DELAY_AVERAGE_S = 4.0, 1.0
STEP = 0.55  # of the speed that is left over
MAX_SAFE_SHARE = 0.875  # queues stay short until about 0.92, and then grow too fast to stop
LONG_DELAY_S = 0.12  # with queues this long, nothing is left over
DRAIN_S = 4.0  # a queue of this length halves both rates


class Usage(NamedTuple):
    """Of one reducer, during `elapsed_s`."""

    elapsed_s: float
    work: float
    busy_share: float  # of its cores or its disk, whichever is more. Over 1 if it used others' cores
    system_calls: int
    delay_s: float  # what its queues add to a job's time


def idle(usage: Usage) -> Usage:
    """For a reducer that cannot vote. Its time goes to copies, which say nothing of its speed at jobs."""
    return Usage(usage.elapsed_s, 0, 0, 0, 0)


class Capacity:
    def __init__(self, cores: float, quickness: float = 1) -> None:
        self.cores = cores  # this reducer's part of its machine
        self._quickness = quickness
        self.speed = self.peak_rate = self.safe_rate = self._first_speed
        self.done = self.busy = self._lost = self.delay_s = 0.0  # moving averages
        self._safe_share = 0.0

    @property
    def _first_speed(self) -> float:
        return FIRST_SPEED_PER_CORE * self._quickness * min(self.cores, 1)

    def observe(self, usage: Usage) -> None:
        weight = 1 - math.exp(-usage.elapsed_s / AVERAGE_S)
        self.done += (usage.work / usage.elapsed_s - self.done) * weight
        self.busy += (usage.busy_share - self.busy) * weight
        self.delay_s += (usage.delay_s - self.delay_s) * (1 - math.exp(-usage.elapsed_s / DELAY_AVERAGE_S))

        queued = min(self.delay_s / LONG_DELAY_S, 1)
        # Behind a long queue, messages grow no larger. One brief queue must not undo seconds of measuring.
        lost = usage.system_calls * WORK_PER_SYSTEM_CALL / usage.elapsed_s * (1 - queued**2)
        self._lost += (lost - self._lost) * weight
        guessed = max(max(1 - self.busy, 0) ** 2, 0.02)  # never 0, or work that is not counted could stop it
        measured = self.done + self._lost
        # Time that went to small messages, such as a new cluster's first submits, is no evidence of speed.
        shown = self.done / measured if measured else 1
        self.speed = (shown * measured + guessed * self._first_speed) / (shown * self.busy + guessed)

        used = min(self.done / self.speed, 1)
        change = used + STEP * (1 - used) * (1 - queued) - self._safe_share
        # Lower the share only under long queues: little work with short ones only means that little was
        # offered.
        self._safe_share += change * weight * (1 if change > 0 else queued**2)
        self.peak_rate = self.speed / (1 + self.delay_s / DRAIN_S)
        self.safe_rate = self.peak_rate * min(max(self._safe_share, 1 - self.busy), MAX_SAFE_SHARE)
