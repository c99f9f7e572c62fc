"""A job's stopped attempts that may still be on their slots. They count toward its limits."""

from itertools import takewhile

from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.messages import LEASE_S
from clippool.wire.work import News

_Key = tuple[int, int]  # a shard, and the number of an attempt at it


def needs_stops(job: TaskJob) -> bool:
    return bool(job.spec.max_running or job.spec.limits) or job.policy.kind == "none"


class Stops:
    """A worker that is asked to `confirm` a stop goes on telling of the attempt until it has cleaned up."""

    def __init__(self, job: TaskJob) -> None:
        self._job = job
        self._until: dict[_Key, float] = {}  # the earliest first
        self._workers: dict[_Key, str] = {}  # of those that have been told of since
        self._unheard: set[_Key] = set()  # also those that are waited for no more
        self._confirmed: set[str] = set()  # workers, until the job is told

    def __len__(self) -> int:
        return len(self._until)

    def review(self, now: float) -> None:
        """After any change to the job."""
        for key in list(takewhile(lambda key: key not in self._unheard, reversed(self._job.shards.stopped))):
            self._unheard.add(key)
            self._until[key] = now + LEASE_S
        for key in list(takewhile(lambda key: now > self._until[key], self._until)):
            del self._until[key]
            self._workers.pop(key, None)
        if self._confirmed and len(self._workers) == len(self._until):
            for worker in sorted(self._confirmed.difference(self._workers.values())):
                self._confirmed.remove(worker)
                self._job.note_stopped(worker, now)

    def hear(self, worker: str, news: News, is_to_stop: bool, now: float) -> None:
        self._unheard.discard(key := (news.shard, news.attempt))
        was_stopped = self._until.pop(key, None) is not None
        if is_to_stop or (was_stopped and news.state == "running"):
            self._until[key], self._workers[key] = now + LEASE_S, worker
        elif was_stopped:
            self._workers.pop(key, None)
            self._confirmed.add(worker)
