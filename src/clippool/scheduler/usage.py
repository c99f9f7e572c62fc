"""Counts the rollouts that a job's attempts began, whether or not their reports count."""

from clippool.model.spec import Spec
from clippool.scheduler import tickets
from clippool.scheduler.attempts import AttemptId
from clippool.wire.work import News


class Usage:
    """Each scheduler counts only what happens in its own time, so the counts of several add up."""

    def __init__(self, spec: Spec, run_id: int = 0) -> None:
        self.run_id, self.rollouts = run_id, 0
        self._planned = spec.rollouts_per_shard
        self._by_attempt: dict[int, int] = {}

    def note_dealt(self, shard: int, attempt: AttemptId) -> None:
        key = hash((shard, attempt))
        self._by_attempt[key] = 1
        self.rollouts += 1

    def note_news(self, news: News, worker: str) -> None:
        """News may be repeated, and may come after its attempt has lost a race."""
        if record := news.record:
            begun = int(min(max(news.steps, record.n + record.unscored), 10**9)) if record.n >= 0 else 0
        else:
            begun = news.steps + 1
        begun = min(begun, self._planned or begun)
        key = hash((news.shard, (news.attempt, tickets.generation_of(news.ticket), worker)))
        if begun > (counted := self._by_attempt.setdefault(key, begun)):
            self._by_attempt[key] = begun
            self.rollouts += begun - counted
