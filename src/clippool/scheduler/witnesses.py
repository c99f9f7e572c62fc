"""Attempts that lost a race under `replicate`, and run on so that their worker is tested on its own score.

If they were stopped, a quick broken worker would give every shard its score, and nobody would differ.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from clippool.scheduler import tickets
from clippool.scheduler.fleet import LEASE_S
from clippool.scheduler.job import TaskJob
from clippool.scheduler.reports import ShardReport
from clippool.wire.work import News

_Key = tuple[str, int, int, int, str]  # job, shard, attempt, generation, worker


@dataclass(slots=True)
class Witness:
    job: TaskJob
    lost_to: ShardReport
    heard_at: float
    until: float


class Witnesses:
    """They outlive their job, or a job of one wave would test nobody."""

    def __init__(self) -> None:
        self._running: dict[_Key, Witness] = {}

    def adopt(self, job: TaskJob, now: float) -> None:
        while job.new_witnesses:
            report, attempt, until = job.new_witnesses.pop()
            self._running[job.id, report.shard, *attempt.id] = Witness(job, report, now, until)

    def hear(self, worker: str, news: News, now: float) -> Witness | None:
        """The witness that this news is of. It ends with any news but `running`."""
        key = news.job, news.shard, news.attempt, tickets.generation_of(news.ticket), worker
        if witness := self._running.get(key):
            witness.heard_at = now
            if news.state != "running":
                del self._running[key]
        return witness

    def expire(self, now: float) -> Iterator[Witness]:
        for key, witness in list(self._running.items()):
            if now > min(witness.until, witness.heard_at + LEASE_S):
                yield self._running.pop(key)

    def stop(self, job: str) -> None:
        self._running = {key: witness for key, witness in self._running.items() if key[0] != job}
