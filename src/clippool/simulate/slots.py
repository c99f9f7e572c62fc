"""Stands in for the process that runs the team's code: it obeys `Orders`, and writes a journal.

It does nothing by itself. `advance` works out what its slots have done since the last call.
"""

import heapq
import math
from dataclasses import dataclass
from typing import Protocol

from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.scheduler.trials import FIRST_TRIAL
from clippool.wire.fleet import Brief, Happened
from clippool.wire.work import Form
from clippool.worker.messages import Ended, Event, Gave, Grant, Linked, Orders, Started, Step, Stepped


class Rollouts(Protocol):
    """What a simulated worker's rollouts do. Times are those of `time.monotonic`.

    A rollout that a generator only replays has the draw's number of a trial, since it never counts either.
    """

    def begin(self, brief: Brief, grant: Grant, at: float) -> tuple[float | None, float]:
        """The draw's score, or None if it will crash, and when it will end."""

    def end(self, brief: Brief, grant: Grant, at: float) -> str:
        """It has run to its end. Returns its `uri`."""

    def stop(self, brief: Brief, grant: Grant, at: float) -> None:
        """It was told to stop, or its worker has gone."""


@dataclass(slots=True)
class _Call:
    """Of the team's function. A shard function runs its shard's rollouts in turn."""

    brief: Brief
    grant: Grant
    reach: int
    scores: list[float | None]  # of a list so far
    position: int = 0  # its rollouts that have ended
    running: Grant | None = None
    score: float | None = None
    ends_at: float = math.inf


class Slots:
    def __init__(self, rollouts: Rollouts, form: Form) -> None:
        self.journal: list[Event] = []
        self._rollouts, self._form, self._slots = rollouts, form, 0
        self._briefs: dict[int, Brief] = {}
        self._waiting: dict[int, _Call] = {}
        self._calls: dict[int, _Call] = {}
        self._order: list[tuple[int, int]] = []  # a heap of the waiting grants, with stale entries
        self._ends: list[tuple[float, int]] = []  # and one of the running draws
        self._hurried: set[int] = set()

    @property
    def rings_at(self) -> float:
        """When a hurried draw next ends or, if one waits, when it may start."""
        calls, rings_at = self._calls, math.inf
        for id in self._hurried if self._ends else ():
            rings_at = min(rings_at, calls[id].ends_at if id in calls else self._ends[0][0])
        return rings_at

    def advance(self, now: float) -> None:
        while self._ends and self._ends[0][0] <= now:
            at, id = heapq.heappop(self._ends)
            if (call := self._calls.get(id)) and call.running:
                uri, call.running = self._rollouts.end(call.brief, call.running, at), None
                scores = [call.score] * (len(call.brief.metrics) or 1)
                if call.score is None:
                    self._end(Ended(id, at, Happened.FAILED, [], Cause.CRASHED, "its process crashed"))
                elif self._form == "rollout":
                    self.journal.append(Linked(id, uri))
                    self._end(Ended(id, at, Happened.SCORED, scores))
                else:
                    self._give(call, scores, at)
                self._fill(at)

    def obey(self, orders: Orders, now: float) -> None:
        if orders.slots is not None:
            self._slots = orders.slots
        if orders.forgets_jobs:
            self._briefs.clear()
        for job, (_, brief) in orders.jobs.items():
            self._briefs[job] = brief
        for grant in orders.grants:
            self._waiting[grant.id] = _Call(self._briefs[grant.job], grant, grant.reach, [])
            heapq.heappush(self._order, (-grant.urgency, grant.id))
        for id, reach in orders.reaches.items():
            if call := self._waiting.get(id) or self._calls.get(id):
                call.reach = reach
                if id in self._calls and not call.running:
                    self._go_on(call, now)
        self._hurried.update(id for id in orders.hurries if id in self._waiting or id in self._calls)
        for id in orders.recalls:
            if self._waiting.pop(id, None):
                self._end(Ended(id, now, Happened.DENIED))
        for id in orders.stops:
            self._stop(id, now)
        self._fill(now)

    def stop_all(self, now: float) -> None:
        self.advance(now)
        for id in list(self._calls):
            self._stop(id, now)

    def _stop(self, id: int, now: float) -> None:
        if call := self._calls.get(id):
            if call.running:
                self._rollouts.stop(call.brief, call.running, now)
            self._end(Ended(id, now, Happened.STOPPED))

    def _end(self, end: Ended) -> None:
        self._calls.pop(end.id, None)
        self._hurried.discard(end.id)
        self.journal.append(end)

    def _fill(self, at: float) -> None:
        while self._order and len(self._calls) < self._slots:
            if call := self._waiting.pop(id := heapq.heappop(self._order)[1], None):
                self._calls[id] = call
                self.journal.append(Started(id, at))
                if self._form == "rollout":
                    self._begin(call, call.grant, at)
                    continue
                self.journal.append(Stepped(id, at, Step.CALLED))
                if self._form == "list":
                    self.journal.append(Stepped(id, at, Step.TOGETHER))
                self._go_on(call, at)

    def _begin(self, call: _Call, grant: Grant, at: float) -> None:
        call.running, (call.score, call.ends_at) = grant, self._rollouts.begin(call.brief, grant, at)
        heapq.heappush(self._ends, (call.ends_at, grant.id))

    def _give(self, call: _Call, scores: list[float | None], at: float) -> None:
        call.position, call.ends_at = call.position + 1, math.inf
        if self._form == "list":
            call.scores += scores
        else:
            self.journal.append(Gave(call.grant.id, at, scores))
        if call.position < call.brief.per_shard:
            self._go_on(call, at)
        else:
            self._end(Ended(call.grant.id, at, Happened.SCORED, call.scores, is_in_order=True))

    def _go_on(self, call: _Call, at: float) -> None:
        """A generator waits until its next rollout is granted."""
        grant, first = call.grant, call.grant.rollout % call.brief.per_shard
        if self._form == "generator":
            if call.position >= call.reach:
                return
            self.journal.append(Stepped(grant.id, at, Step.BEGAN))
        number = grant.draw if call.position >= first else FIRST_TRIAL
        self._begin(call, replace(grant, rollout=grant.rollout - first + call.position, draw=number), at)
