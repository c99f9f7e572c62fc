"""Where each of a job's shards stands: in the deck, open, spent (out of tries), or done."""

import heapq
from collections import Counter, OrderedDict
from collections.abc import Sequence
from itertools import islice

import numpy as np

from clippool.model.spec import Spec
from clippool.scheduler.attempts import Attempt, AttemptId, OpenShard
from clippool.scheduler.deck import Deck
from clippool.scheduler.shared import MAX_SCAN

LOSSES_PER_FAILURE = 2  # a shard may take down its worker, but more often the worker is lost by itself


class Shards:
    """Attempts may be taken up before `reconcile` has first said what is saved. None are dealt until then."""

    def __init__(self, spec: Spec, owner: str | None, running: Counter[str | None]) -> None:
        self.deck: Deck | None = None
        self.open: dict[int, OpenShard] = {}
        self.spent: dict[int, OpenShard] = {}
        self.wanting: dict[int, OpenShard] = {}  # open shards that want one more attempt, oldest first
        self.done: set[int] = set()
        self.void_before: dict[int, int] = {}  # by shard: a generation
        self.attempts: OrderedDict[Attempt, OpenShard] = OrderedDict()  # the longest silent first
        self._spec, self._copies = spec, spec.policy.copies
        self._owner, self._running = owner, running
        self._retries: list[tuple[float, int]] = []

    @property
    def undealt(self) -> int:
        return self.deck.size if self.deck else 0

    @property
    def deal_to(self) -> int:
        return self.deck.deal_to if self.deck else self._spec.shards

    @property
    def is_last_wave(self) -> bool:
        """Until then a laggard holds nothing up, and may finish at no extra cost."""
        return self.undealt <= len(self.attempts)

    @property
    def is_settled(self) -> bool:
        return bool(self.deck) and not (self.undealt or self.open)

    def longest_running_s(self) -> float:
        """Roughly: shards are listed in the order of their first attempts."""
        return next((each.live[0].elapsed_s for each in islice(self.open.values(), MAX_SCAN) if each.live), 0)

    def attempt(self, index: int, id: AttemptId) -> Attempt | None:
        if shard := self.open.get(index):
            for attempt in shard.live:
                if attempt.id == id:
                    return attempt
        return None

    def opened(self, index: int) -> OpenShard:
        if index not in self.open:
            first_attempt = self.void_before.get(index, 0)
            self.open[index] = (
                self.spent.pop(index) if index in self.spent else OpenShard(index, first_attempt)
            )
            if self.deck:
                self.deck.remove(index)
        return self.open[index]

    def start(self, shard: OpenShard, attempt: Attempt, now: float) -> None:
        shard.live.append(attempt)
        shard.next_attempt = max(shard.next_attempt, attempt.number + 1)
        self.attempts[attempt] = shard
        self._count(attempt, 1)
        self.review(shard.index, now)

    def end(self, attempt: Attempt, now: float) -> None:
        shard = self.attempts.pop(attempt)
        shard.live.remove(attempt)
        self._count(attempt, -1)
        self.review(shard.index, now)

    def _count(self, attempt: Attempt, change: int) -> None:
        attempt.member.running += change
        attempt.worker.running += change
        self._running[self._owner] += change

    def is_out_of_tries(self, shard: OpenShard) -> bool:
        if not (shard.strikes or shard.losses):
            return shard.is_refused
        most = self._spec.max_attempts
        return shard.is_refused or shard.failures >= most or shard.losses >= LOSSES_PER_FAILURE * max(most, 3)

    def review(self, index: int, now: float) -> None:
        """File a shard after any change to its attempts, strikes or time of retry."""
        if not (shard := self.open.get(index) or self.spent.get(index)):
            return
        if self.is_out_of_tries(shard):
            self.wanting.pop(index, None)
            if not shard.live and index in self.open:
                self.spent[index] = self.open.pop(index)
            return
        if self.spent.pop(index, None):
            self.open[index] = shard
        if len(shard.live) < self._copies and now >= shard.retry_at:
            self.wanting[index] = shard
            return
        self.wanting.pop(index, None)
        if now < shard.retry_at:
            heapq.heappush(self._retries, (shard.retry_at, index))

    def release_retries(self, now: float) -> None:
        while self._retries and self._retries[0][0] <= now:
            shard = self.open.get(heapq.heappop(self._retries)[1])
            if shard and shard.retry_at <= now:
                self.review(shard.index, now)

    def finish(self, index: int) -> None:
        self.done.add(index)
        self.wanting.pop(index, None)
        if shard := self.open.pop(index, None):
            for attempt in shard.live:
                del self.attempts[attempt]
                self._count(attempt, -1)
        elif not self.spent.pop(index, None) and self.deck:
            self.deck.remove(index)

    def undo(self, indexes: Sequence[int]) -> None:
        self.done.difference_update(indexes)
        if self.deck:
            self.deck.put_back(indexes)

    def reconcile(self, done: set[int], generation: int) -> None:
        """Exactly these shards have a report. Any other that had one has been voided."""
        for index in done - self.done:
            self.finish(index)
        voided = sorted(self.done - done)
        self.void_before.update(dict.fromkeys(voided, generation))
        self.undo(voided)
        if not self.deck:
            undealt = np.ones(self._spec.shards, bool)
            undealt[[*done, *self.open, *self.spent]] = False
            self.deck = Deck(self._spec, undealt, is_taken_over=not undealt.all())

    def retry_spent(self) -> None:
        spent, self.spent = list(self.spent), {}
        self.undo(spent)

    def close(self) -> None:
        for attempt in self.attempts:
            self._count(attempt, -1)
