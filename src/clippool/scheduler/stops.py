"""A job's stopped attempts that may still be on their slots. They count toward its limits."""

import math
from itertools import takewhile

from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.timing import ASK_AGAIN_S
from clippool.scheduler.messages import LEASE_S, Fate, Profile, Silent
from clippool.wire.work import News

_Key = tuple[int, int]  # a shard, and the number of an attempt at it


def needs_stops(job: TaskJob) -> bool:
    return bool(job.spec.max_running or job.spec.limits) or job.policy.kind == "none"


class Stops:
    """A worker that is asked to `confirm` a stop goes on telling of the attempt until it has cleaned up.

    One that says nothing of it for a lease is given up, as it would be if the attempt were live.
    """

    def __init__(self, job: TaskJob) -> None:
        self._job, self._ask_at = job, -math.inf
        self._until: dict[_Key, float] = {}  # the earliest first
        self._unheard: set[_Key] = set()  # also those that are waited for no more

    def __len__(self) -> int:
        return len(self._until)

    def review(self, now: float) -> None:
        """After any change to the job."""
        for key in list(takewhile(lambda key: key not in self._unheard, reversed(self._job.shards.stopped))):
            self._unheard.add(key)
            self._until[key] = now + LEASE_S
        for key in list(takewhile(lambda key: now > self._until[key], self._until)):
            del self._until[key]
        if now >= self._ask_at and self._job.shards.stopping:
            self._ask_at = now + ASK_AGAIN_S
            silent = {worker.id: worker for key, worker in self._awaited() if self._is_silent(key, worker)}
            self._job.mail += [Silent(id, one.info.run_id, now - LEASE_S) for id, one in silent.items()]

    def _awaited(self) -> list[tuple[_Key, Profile]]:
        """Those that their shards wait for."""
        by_shard = self._job.shards.stopping.items()
        return [((shard, number), worker) for shard, own in by_shard for number, worker in own.items()]

    def _is_silent(self, key: _Key, worker: Profile) -> bool:
        """A worker of 0.9 says nothing while it cleans up, so the matcher tells when it has stopped."""
        return key not in self._until and worker.info.form != "record"

    def hear(self, news: News, is_to_stop: bool, now: float) -> None:
        self._unheard.discard(key := (news.shard, news.attempt))
        was_stopped = self._until.pop(key, None) is not None
        if is_to_stop or (was_stopped and news.state == "running"):
            self._until[key] = now + LEASE_S
        elif news.state != "running" and news.shard in self._job.shards.stopping:
            self._job.note_stopped(*key, now)

    def hear_matcher(self, fates: list[Fate], stopped: list[str], now: float) -> None:
        """One that is alive has been asked to tell of its attempts, so it has no such attempt."""
        lost = {fate.worker for fate in fates}
        for key, worker in self._awaited():
            if worker.id in stopped or (worker.id in lost and self._is_silent(key, worker)):
                self._job.note_stopped(*key, now)
