"""Refuses a first try at the reducer that serves it, with no message to any replica.

A replica that has no credit left for an owner's task says for how long it need not be asked again.
It goes on earning meanwhile, so no capacity is lost. Only a *first try* may be refused so: one whose client
has no earlier try of that id without an answer. Any other needs the fences of `consensus/refused_ids.py`.
"""

from typing import NamedTuple

from clippool.protocol.job.work import work_of
from clippool.protocol.messages import Busy
from clippool.protocol.reports.values import Entry
from clippool.protocol.timing import FAILURE_TIMEOUT_S

# A submit takes about ten lags to answer, and its client repeats it after a second or so. While reducers lag
# by this much, a refusal therefore holds on. It does end, in case the lag is not from admitted jobs.
LONG_LAG_S, MAX_HELD_OVER_S = FAILURE_TIMEOUT_S / 2, 4
# Refusals are told with the next submit. If the clients have left meanwhile, that may be long after the
# surge, and the replica would take them for a new one.
FORGOTTEN_S = 1


class _Notice(NamedTuple):
    until: float
    work: int  # a smaller job may still fit
    why: Busy


class Door:
    def __init__(self) -> None:
        self._notices: dict[tuple[str | None, ...], _Notice] = {}  # by replica, owner and task, oldest first
        self._untold: dict[str, tuple[int, float]] = {}  # by replica: work refused, and when last
        self.jobs_refused = 0

    def note(self, replica: str, entry: Entry, why: Busy, now: float) -> None:
        self._notices.pop(name := (replica, entry.owner, entry.spec.task), None)
        self._notices[name] = _Notice(now + why.holds_s, work_of(entry.spec), why)
        while (
            self._notices
            and self._notices[oldest := next(iter(self._notices))].until + MAX_HELD_OVER_S <= now
        ):
            del self._notices[oldest]

    def is_in_use(self, now: float) -> bool:
        return bool(self._notices) and now < next(reversed(self._notices.values())).until + MAX_HELD_OVER_S

    def refusal(self, replica: str, entry: Entry, now: float, lag_s: float) -> Busy | None:
        """`lag_s` is the worst among the reducers that the submit would wait for."""
        notice = self._notices.get((replica, entry.owner, entry.spec.task))
        if not notice or work_of(entry.spec) < notice.work:
            return None
        if now >= notice.until + (MAX_HELD_OVER_S if notice.why.holds_s and lag_s > LONG_LAG_S else 0):
            return None
        self.jobs_refused += 1
        self._untold[replica] = self.take_untold(replica, now) + notice.why.work, now
        return notice.why

    @property
    def has_untold(self) -> bool:
        return bool(self._untold)

    def take_untold(self, replica: str, now: float) -> int:
        """The work lately refused in its name. Unless it hears of that, it takes the surge to be over."""
        work, refused_at = self._untold.pop(replica, (0, now))
        return work if now - refused_at < FORGOTTEN_S else 0
