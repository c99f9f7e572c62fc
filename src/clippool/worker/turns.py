"""Lets a worker's tasks take turns with its one affinity, since each task's leader chooses for itself.

While a task has draws of the affinity, another's grant of another affinity is denied. That task is then
*pinned*: its leader is told what the worker holds, and deals it only jobs with that affinity or none. The pin
goes when the others have no such draws left, or when the task has waited a turn. If it then asks again, no
task starts a draw with an affinity until those that run have ended.
A job need not wait a turn behind its owner's of lower priority.
"""

import math
from collections.abc import Mapping

from clippool.wire.fleet import Happened
from clippool.worker.draw import Draw
from clippool.worker.preempting import outranks
from clippool.worker.uplink import Uplink

TENURE, MIN_TURN_S = 10, 30.0  # a turn is so many times as long as a load and a draw
GRACE_S = 2.0  # between a task's last draw and its next grant
REVIEW_S = 0.1


class Turns:
    def __init__(self, uplinks: Mapping[str, Uplink]) -> None:
        self._uplinks = uplinks
        self._affinity: str | None = None
        self._used_at: dict[str, float] = {}  # by task that has been granted any: when it last had a draw
        self._asked_at: dict[str, float] = {}  # by task that waits for its turn, in their order
        self.next: Draw | None = None  # whose turn has come
        self._first: tuple[Draw, float] | None = None  # of this affinity, and when it was granted
        self._reviewed_at = -math.inf

    def admit(self, draw: Draw, now: float) -> bool:
        """Of a grant that has an affinity."""
        task = draw.task
        if self.next or draw.brief.affinity != self._affinity:
            if self.next or self._users(now) - {task}:
                self._used_at.setdefault(task, -math.inf)
                self._asked_at.setdefault(task, now)
                self.next = self.next or (draw if self._is_due(task, now) or self._passes(draw) else None)
                self._reviewed_at = -math.inf
                return False
            self._begin(draw, now)
        if not self._first or ((end := self._first[0].end) and end.kind is Happened.DENIED):
            self._first = draw, now
        self._used_at[task], self._uplinks[task].affinity = now, self._affinity
        return True

    def review(self, now: float) -> bool:
        """Only a `Hello` tells a leader of the affinity, so each change begins a session. Says if any did."""
        if len(self._used_at) < 2 or now < self._reviewed_at + REVIEW_S:
            return False
        self._reviewed_at, users, has_news = now, self._users(now), False
        if self.next and not users:
            self._begin(self.next, now)
            users = self._users(now)
        self._asked_at = {task: at for task, at in self._asked_at.items() if self.next or users - {task}}
        for task in self._used_at:
            is_pinned = bool(self.next) or (task in self._asked_at and not self._is_due(task, now))
            uplink, told = self._uplinks[task], (None if self.next else self._affinity, is_pinned)
            if told != (uplink.affinity, uplink.is_pinned):
                uplink.affinity, uplink.is_pinned = told
                uplink.reset(now)
                has_news = True
        return has_news

    def _begin(self, draw: Draw, now: float) -> None:
        if self._asked_at.pop(draw.task, None) is not None:
            self._asked_at = dict.fromkeys(self._asked_at, now)
        self._affinity, self.next, self._first = draw.brief.affinity, None, None
        self._used_at[draw.task], self._reviewed_at = now, -math.inf

    def _users(self, now: float) -> set[str]:
        for task in self._used_at:
            if any(one.brief.affinity and not one.end for one in self._uplinks[task].seats.values()):
                self._used_at[task] = now
        return {task for task, at in self._used_at.items() if now < at + GRACE_S}

    def _passes(self, draw: Draw) -> bool:
        seats = (
            one for task in self._used_at if task != draw.task for one in self._uplinks[task].seats.values()
        )
        others = [one for one in seats if one.brief.affinity and not one.end]
        return bool(others) and all(outranks(self._uplinks, draw, one) for one in others)

    def _is_due(self, task: str, now: float) -> bool:
        """Each task before it in the line has a turn first."""
        first, granted_at = self._first or (None, now)
        took_s = (first.end.at if first and first.end else now) - granted_at
        turns = 1 + list(self._asked_at).index(task)
        return now >= self._asked_at[task] + turns * max(TENURE * took_s, MIN_TURN_S)
