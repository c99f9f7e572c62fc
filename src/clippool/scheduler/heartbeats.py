"""Finds the busy workers that have missed a heartbeat.

Only a worker's home can tell. Anywhere else, a letter that is lost or late looks the same, and so does a
worker that waits for the answer to its last message.
"""

import math
from collections import Counter, OrderedDict

from clippool.scheduler.messages import MISSED_BEAT_S, STALL_S


class Heartbeats:
    def __init__(self) -> None:
        self.missed: dict[str, None] = {}  # the workers that the matcher has yet to be told of
        self._awaited: OrderedDict[str, float] = OrderedDict()  # with when each was answered, oldest first
        self._waiting = Counter[str]()  # by worker: its `Tell`s that have no answer yet
        self._now = -math.inf

    def hear(self, worker: str) -> None:
        self._waiting[worker] += 1
        self._awaited.pop(worker, None)
        self.missed.pop(worker, None)

    def note_answer(self, worker: str, is_tell: bool, was_busy: bool, has_starts: bool) -> None:
        if is_tell:
            self._waiting[worker] -= 1
            if self._waiting[worker] <= 0:
                del self._waiting[worker]
        if (was_busy or has_starts) and worker not in self._waiting:
            self._awaited.setdefault(worker, self._now)

    def tick(self, grace_s: float, now: float) -> None:
        """After this process has stood still, the heartbeats may be waiting to be read."""
        if now - self._now > STALL_S:
            self._awaited.clear()
        self._now = now
        while self._awaited and now - next(iter(self._awaited.values())) > MISSED_BEAT_S + grace_s:
            self.missed[self._awaited.popitem(last=False)[0]] = None
