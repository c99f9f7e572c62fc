"""How long a job will wait for slots. `order` has the rules that this follows roughly.

It goes by the job's own team's queue, and the pace at which that is dealt. Other teams show only in the pace.
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec import Struct

from clippool.scheduler.order import SMALLER, ListedJob

MAX_SAMPLES = 120  # each of a review that found more shards dealt: a minute of a quick fleet, or more
MIN_SAMPLES = 4


class Backlog(Struct, frozen=True):
    undealt: int  # shards of the job
    running: int  # its attempts
    ahead: int = 0  # shards of other jobs that will be dealt before its last
    shards_per_s: float = 0  # that its team is dealt, or 0 if that is not known yet
    draining_s: float = 0  # from the last deal to the last report


@dataclass(slots=True)
class Flow:
    """What one team has been dealt since its jobs began to wait for slots."""

    shards: int = 0
    attempts: int = 0
    samples: deque[tuple[float, int, int]] = field(default_factory=lambda: deque(maxlen=MAX_SAMPLES))

    def sample(self, now: float) -> None:
        if not self.samples or self.samples[-1][1] < self.shards:
            self.samples.append((now, self.shards, self.attempts))

    def pace(self, running: int, now: float) -> tuple[float, float]:
        """Shards a second, and by Little's law how long an attempt takes."""
        if len(self.samples) < MIN_SAMPLES:
            return 0, 0
        since, shards, attempts = self.samples[0]
        span_s = now - since
        return (self.shards - shards) / span_s, running * span_s / max(self.attempts - attempts, 1)


def shards_ahead(job: ListedJob, waiting: Iterable[ListedJob]) -> int:
    def rank(one: ListedJob) -> tuple[int, int, str]:
        return -one.terms.priority, one.terms.accepted_ms, one.id

    before = [one for one in waiting if rank(one) < rank(job)]
    urgent = sum(one.undealt for one in before if one.terms.priority > job.terms.priority)
    older = [one for one in before if one.terms.priority == job.terms.priority]
    larger = sum(one.undealt for one in older if one.terms.shards >= SMALLER * job.terms.shards)
    return max(urgent + sum(one.undealt for one in older) - larger + min(larger, job.undealt), 0)
