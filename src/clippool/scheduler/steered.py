"""A scheduler that people can read and steer."""

from collections.abc import Iterable, Iterator

from clippool.model.amendments import JobPlace
from clippool.model.fleet import WorkerStatus
from clippool.model.spec import key_of
from clippool.model.steering import Queue, Running
from clippool.scheduler import census, roster, scheduler
from clippool.scheduler.columns import where
from clippool.scheduler.scheduler import QUIET_S
from clippool.scheduler.tables import ACTIVE


class Scheduler(scheduler.Scheduler):
    def set_drained(self, names: frozenset[str], now: float) -> None:
        """These workers finish what they run, and get no more."""
        self._state.drains.set_names(names)
        self._turn_at = now

    def set_priority(self, place: JobPlace, priority: int, now: float) -> None:
        """In place of its spec's, until its next `add`. It ignores a job that it does not have."""
        state, jobs = self._state, self._state.jobs
        for job in where((jobs.accepted_ms == place[0]) & (jobs.stage == ACTIVE)).tolist():
            if key_of(jobs.id[job]) == place[1]:
                jobs.priority[job], self._turn_at = priority, now
                for shares in filter(None, [self._dealer.shares, *state.limits.shares]):
                    shares.is_stale = True
                self._sweep_at = min(self._sweep_at, self._swept_at + QUIET_S)

    def statuses(self, now: float) -> list[WorkerStatus]:
        """Of the live workers."""
        return [one for some in self.roster(now) for one in some if one.live]

    def roster(self, now: float) -> Iterator[list[WorkerStatus]]:
        return roster.statuses(self._state, self.judge, now)

    def has_all(self, count: int) -> bool:
        """Whether it has so many jobs, and has heard from every worker that has a draw of them."""
        jobs, workers = self._state.jobs, self._state.workers
        is_unheard = (workers.busy > 0) & (workers.kind == 0)
        return bool(((jobs.stage == ACTIVE) & ~jobs.is_replay).sum() >= count and not is_unheard.any())

    def queue(self, task: str, asked: census.Asked, tokens: Iterable[int] = ()) -> Queue:
        return census.queue(self._state, task, asked, tokens)

    def ps(self, task: str, asked: census.Asked, tokens: Iterable[int], now: float) -> Running:
        return census.running(self._state, task, asked, tokens, now)
