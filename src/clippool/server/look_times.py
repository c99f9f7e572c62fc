"""How long the shards of a look have taken since `wanted` handed out the first, by a monotonic clock.

A job's age includes its time in a queue, and reports' stamps are of other nodes' clocks, or are missing. A
process that is first asked midway starts timing then. It takes the job's age for the longest shard, which is
too long after a queue, so that guess may cost only a part of the time that the job has left.
"""

from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from clippool.stopping import waiting

MAX_CURSORS = 50_000
MAX_GUESSED_WAIT = 0.25  # of the time until the deadline


class Cursor(NamedTuple):
    """Where a caller's loop stands."""

    job: str
    start: int
    generation: int


@dataclass(slots=True)
class _Times:
    reports: int
    began_at: float
    asked_at: float
    longest_s: float = 0


def guess_longest_s(age_s: float, deadline_s: float) -> float:
    return min(age_s, MAX_GUESSED_WAIT * (deadline_s - age_s) / waiting.OVERDUE)


class LookTimes:
    def __init__(self) -> None:
        self._times: OrderedDict[Cursor, _Times] = OrderedDict()
        self._longest_s: OrderedDict[str, float] = OrderedDict()  # by job, of all its looks and loops

    def _keep(self, cursor: Cursor, times: _Times) -> None:
        self._times[cursor] = times
        self._times.move_to_end(cursor)
        if len(self._times) > MAX_CURSORS:
            self._times.popitem(last=False)

    def is_overdue(
        self, cursor: Cursor, reports: int, quiet_s: float, now: float, guess_s: float = 0
    ) -> bool:
        """`quiet_s` is the newest stamp's age. It only says where between two requests a new report came."""
        times = self._times.get(cursor) or _Times(reports, now, now, guess_s if cursor.start else 0)
        self._keep(cursor, times)
        if reports > times.reports and cursor.start:  # every loop begins at 0, with nothing handed out
            times.longest_s = max(times.longest_s, max(now - quiet_s, times.asked_at) - times.began_at)
            self._longest_s[cursor.job] = max(times.longest_s, self._longest_s.pop(cursor.job, 0))
            if len(self._longest_s) > MAX_CURSORS:
                self._longest_s.popitem(last=False)
        times.reports, times.asked_at = reports, now
        return waiting.is_overdue(now - times.began_at, times.longest_s)

    def is_rerun_overdue(self, cursor: Cursor, age_s: float, now: float) -> bool:
        """Ask after `is_overdue`. If no shard was timed, one may have taken all of the job's age."""
        running_s = now - self._times[cursor].began_at
        return waiting.is_overdue(running_s, self._longest_s.get(cursor.job, age_s - running_s))

    def move(self, cursor: Cursor, to: Cursor, looks: Sequence[int], now: float) -> None:
        """The caller has been answered."""
        if to == cursor or not (times := self._times.get(cursor)):
            return
        was_in, is_in = (waiting.look_after(looks, each.start - 1) for each in (cursor, to))
        if not cursor.start or was_in != is_in:
            times = _Times(times.reports, now, now)
        self._keep(to, replace(times, began_at=times.began_at if to.generation == cursor.generation else now))
