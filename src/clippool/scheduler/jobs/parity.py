"""News that reaches the scheduler as fragments, through other workers."""

import msgspec

from clippool.coding.messages import Assembly
from clippool.scheduler import tickets
from clippool.scheduler.jobs.job import TaskJob
from clippool.wire.work import Fragment, News

MAX_ASSEMBLIES = 20_000
MAX_GENERATIONS = 64  # that an unknown attempt may have been dealt in

_news = msgspec.msgpack.Decoder(News).decode


class Assemblies:
    def __init__(self, secret: str) -> None:
        self._secret = secret
        self._by_attempt: dict[tuple[str, int, int, str], tuple[str, Assembly]] = {}  # each with its ticket

    def add(self, job: TaskJob, fragment: Fragment) -> News | None:
        """Returns the news once enough genuine pieces are in."""
        key = _, shard, attempt, worker = fragment.job, fragment.shard, fragment.attempt, fragment.worker
        if job.policy.kind != "parity" or shard >= job.spec.shards or shard in job.shards.done:
            self._by_attempt.pop(key, None)
            return None
        oldest = max(job.shards.void_before.get(shard, 0), job.generation - MAX_GENERATIONS)
        fresh = (
            (ticket, Assembly(ticket, job.policy.data, job.policy.parity))
            for generation in range(job.generation, oldest - 1, -1)
            for ticket in [tickets.sign(self._secret, job.key, shard, attempt, worker, generation)]
        )
        for ticket, assembly in [self._by_attempt[key]] if key in self._by_attempt else fresh:
            message = assembly.add(fragment.piece)
            if assembly.is_genuine:
                self._by_attempt[key] = ticket, assembly
                if len(self._by_attempt) > MAX_ASSEMBLIES:
                    del self._by_attempt[next(iter(self._by_attempt))]
                return _decoded(message, fragment, ticket) if message else None
        return None


def _decoded(message: bytes, fragment: Fragment, ticket: str) -> News | None:
    """The ticket vouches only for the attempt that the fragments name."""
    try:
        news = _news(message)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    news.job, news.shard, news.attempt, news.ticket = fragment.job, fragment.shard, fragment.attempt, ticket
    return news
