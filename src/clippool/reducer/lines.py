"""Passes a sweep's submits on only as fast as keeps the reducers' queues short. See journal/5501.

A job's messages wait behind all earlier ones at each of some thirty steps, so a sweep that is let in at full
speed delays every other job. A job with a task is going to wait for workers anyway, so its submit waits here
first. That is only a delay: its replicas still decide whether to admit it.

The rule is that of TCP Vegas. A submit's least time is distance and disks, and the rest is queues. A line has
as many submits under way as that least time needs, and `QUEUED` more.
"""

import asyncio
import math
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from clippool.model.errors import Overloaded
from clippool.protocol.admission.pacing import REFUSAL_HOLDS_S, RETRY_AFTER_S, TOO_FAST
from clippool.protocol.timing import TAKEOVER_S
from clippool.reducer.tasks import resolve, within

QUEUED = 4
HOLD_S = TAKEOVER_S  # then a submit gives up its place, since a job with no quorum must hold up no other
MAX_WAIT_S = RETRY_AFTER_S  # so none waits for longer than a refusal would cost it
MAX_RETRY_AFTER_S = 10
FIRST_USUAL_S, WEIGHT = 0.004, 1 / 32  # of a submit's time, and of the last one in that average


class _Line:
    def __init__(self) -> None:
        self.waiting = deque[asyncio.Future[bool]]()
        self.under_way: set[asyncio.Future[bool]] = set()
        self.window, self.least_s, self.usual_s = float(QUEUED), math.inf, FIRST_USUAL_S
        self.promised_to = -math.inf  # when the last that was refused is to come back

    @property
    def gap_s(self) -> float:
        """Between two turns."""
        return self.usual_s / self.window

    def note(self, took_s: float) -> None:
        self.least_s = min(self.least_s, took_s)
        self.usual_s += WEIGHT * (took_s - self.usual_s)
        if self.waiting and took_s > 0:
            self.window += QUEUED / self.window - (1 - self.least_s / took_s)

    def move_up(self) -> None:
        while self.waiting and len(self.under_way) < self.window:
            if not (turn := self.waiting.popleft()).done():
                self.under_way.add(turn)
                resolve(turn, True)


class Lines:
    """One for each task of each owner, while it has submits."""

    def __init__(self, now: Callable[[], float]) -> None:
        self._now, self._lines = now, dict[tuple[str | None, str], _Line]()
        self.jobs_refused = 0

    @asynccontextmanager
    async def turn(self, owner: str | None, task: str, *, is_first: bool) -> AsyncIterator[None]:
        """If it is too far off, a first try is refused. Any other goes on, for its replicas to judge."""
        loop, name = asyncio.get_running_loop(), (owner, task)
        line, turn = self._lines.get(name) or self._lines.setdefault(name, _Line()), loop.create_future()

        def leave() -> None:
            line.under_way.discard(turn)
            line.move_up()
            if not line.under_way and self._lines.get(name) is line:
                del self._lines[name]

        try:
            if len(line.waiting) * line.gap_s < MAX_WAIT_S / 2:
                line.waiting.append(turn)
                line.move_up()
                if not turn.done():
                    await within(MAX_WAIT_S, turn)
            if is_first and turn not in line.under_way:
                raise self._refusal(line)
        except BaseException:
            leave()
            raise
        began_at, timer, rest_s = self._now(), loop.call_later(HOLD_S, leave), 0.0
        try:
            yield
            line.note(min(self._now() - began_at, HOLD_S))
        except Overloaded as error:
            if str(error) == TOO_FAST:  # so would the next ones be, until the replicas have room again
                line.note(rest_s := REFUSAL_HOLDS_S)
            raise
        finally:
            timer.cancel()
            if rest_s:
                loop.call_later(rest_s, leave)
            else:
                leave()

    def _refusal(self, line: _Line) -> Overloaded:
        """Each is told a time of its own, and rather too early than too late, so that the line stays full."""
        self.jobs_refused += 1
        wait_s = max(line.promised_to + line.gap_s / 2 - (now := self._now()), MAX_WAIT_S / 4)
        if wait_s > MAX_RETRY_AFTER_S:
            wait_s = MAX_RETRY_AFTER_S / 2
        line.promised_to = now + wait_s
        return Overloaded(TOO_FAST, wait_s)
