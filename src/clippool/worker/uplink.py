"""A worker's line to one task's scheduler. Each message carries all of its news that is due."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, Literal, Protocol

import msgspec

from clippool.client.errors import body_of
from clippool.model.errors import ClippoolError, Forbidden, Unauthorized, Unavailable
from clippool.wire.stream import Answer
from clippool.wire.work import (
    MAX_BEAT_S,
    MAX_ITEMS,
    MAX_SLOTS,
    Assignment,
    Fragment,
    Mailbox,
    News,
    Order,
    Tell,
    WorkerInfo,
    encode,
)
from clippool.worker.parity_peers import ParityPeers
from clippool.worker.slots import Slot

CALL_TIMEOUT_S = 5.0
RETRY_S = 0.25
GATHER_S = 0.005  # for the slot's next request, which can carry the news
REGROUP_S = 2.0

log = logging.getLogger(__name__)

_orders = msgspec.json.Decoder(list[Order]).decode
_mailboxes = msgspec.json.Decoder(list[Mailbox]).decode


class Caller(Protocol):
    """What a worker needs of `AsyncClient`."""

    async def call(
        self, method: str, target: str, body: bytes = b"", *, timeout: float | None = None
    ) -> Answer: ...


def _now() -> float:
    return asyncio.get_running_loop().time()


class Attempt:
    def __init__(self, assignment: Assignment, slot: Slot | None, running: asyncio.Task[Any] | None) -> None:
        self.assignment, self.slot, self.running = assignment, slot, running
        self.started_at = self.spoke_at = _now()
        self.beat_s = min(assignment.beat_s, MAX_BEAT_S)

    def news(self, state: Literal["running", "finished", "failed", "released"], **more: Any) -> News:
        given, steps = self.assignment, self.slot.steps if self.slot else 0
        elapsed_s = round(_now() - self.started_at, 6)
        return News(given.job, given.shard, given.attempt, given.ticket, state, steps, elapsed_s, **more)


@dataclass(slots=True, eq=False)
class _LastWord:
    """It is said again until the scheduler has it. A finished record cost real rollouts."""

    news: News
    due_at: float
    slack_s: float = 0  # how long past that it may wait for another message to carry it
    holders: list[Mailbox] = field(default_factory=list)


class Uplink:
    def __init__(
        self,
        client: Caller,
        info: WorkerInfo,
        peers: ParityPeers,
        spawn: Callable[[Coroutine[None, None, None]], None],
    ) -> None:
        self.info = info
        self.is_leaving = False
        self._client, self._peers, self._spawn = client, peers, spawn
        self._attempts: dict[Attempt, None] = {}
        self._last_words: dict[_LastWord, None] = {}
        self._fragments: list[Fragment] = []
        self._group: list[Mailbox] = []
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = self._spoke_at = math.inf
        self._regrouped_at, self._regroup_s = -math.inf, RETRY_S
        self._tells = 0  # in flight
        self._is_regrouping = self._is_in_trouble = self._is_closed = False

    def __bool__(self) -> bool:
        """Whether it has a record left to hand in."""
        return any(word.news.record for word in self._last_words)

    @property
    def running(self) -> int:
        return len(self._attempts)

    def close(self) -> None:
        self._is_closed = True
        if self._timer:
            self._timer.cancel()

    def watch(self, attempt: Attempt) -> None:
        self._attempts[attempt] = None
        self._speak_by(attempt.spoke_at + attempt.beat_s)
        if attempt.assignment.parity and not self._is_regrouping:
            self._is_regrouping = True
            self._spawn(self._keep_group_fresh())

    def forget(self, attempt: Attempt) -> None:
        del self._attempts[attempt]

    def report(self, news: News, assignment: Assignment | None = None) -> None:
        word = _LastWord(news, _now())
        if assignment and assignment.parity and news.record:
            word.holders = self._peers.share(self.info, assignment, news.record, self._group)
        self._last_words[word] = None
        self.speak_soon()

    def pass_on(self, fragments: list[Fragment]) -> None:
        self._fragments = (self._fragments + fragments)[-MAX_ITEMS:]
        self.speak_soon()

    def speak_soon(self) -> None:
        self._speak_by(_now() + GATHER_S)

    async def say_last(self) -> None:
        for word in self._last_words:
            word.due_at = 0
        await self.tell(timeout_s=MAX_BEAT_S)

    def _speak_by(self, at: float) -> None:
        if at < self._timer_at and not self._is_closed:
            if self._timer:
                self._timer.cancel()
            self._timer_at, self._timer = at, asyncio.get_running_loop().call_at(at, self._on_timer)

    def _plan(self) -> None:
        """A worker whose slots are busy with another task must still be known to this one."""
        if self._timer:
            self._timer.cancel()
        self._timer_at = math.inf
        beats = [attempt.spoke_at + attempt.beat_s for attempt in self._attempts]
        words = [word.due_at + word.slack_s for word in self._last_words]
        self._speak_by(min([*beats, *words, self._spoke_at + 2 * MAX_BEAT_S]))

    def _on_timer(self) -> None:
        self._timer_at = math.inf
        if not self._tells:  # a scheduler that is slow to answer needs fewer messages, not more
            self._spawn(self._beat())

    async def _beat(self) -> None:
        await self.tell()

    async def tell(self, wants: int = 0, timeout_s: float = CALL_TIMEOUT_S) -> list[Assignment]:
        """Returns the new shards. Attempts speak together, so that a busy worker sends few messages."""
        now = _now()
        is_beat = any(now >= attempt.spoke_at + 0.9 * attempt.beat_s for attempt in self._attempts)
        attempts = list(self._attempts) if is_beat else []
        words = [word for word in self._last_words if word.due_at <= now + GATHER_S][: MAX_ITEMS - MAX_SLOTS]
        for attempt in attempts:
            attempt.spoke_at = now
        for word in words:
            word.due_at = math.inf
        news = [word.news for word in words] + [attempt.news("running") for attempt in attempts]
        tell, self._fragments = Tell(self.info, news, self._fragments, self.is_leaving, wants), []
        self._tells += 1
        try:
            orders = _orders(await self.call("/v1/work/tell", tell, timeout_s))
        except Unavailable:
            orders = [Order(word.news.job, word.news.shard, word.news.attempt, RETRY_S) for word in words]
        except ClippoolError as error:
            if not news or (isinstance(error, Unauthorized) and not isinstance(error, Forbidden)):
                raise
            log.warning("the cluster refused the news of %d attempts: %s", len(news), error)
            orders = [Order(each.job, each.shard, each.attempt, None) for each in news]
        finally:
            self._tells -= 1
        self._obey([order for order in orders if not order.start], attempts, words)
        return [order.start for order in orders if order.start]

    def _obey(self, orders: list[Order], attempts: list[Attempt], words: list[_LastWord]) -> None:
        beats = {(order.job, order.shard, order.attempt): order.beat_s for order in orders}
        for attempt in attempts:
            given = attempt.assignment
            if beat_s := beats.get((given.job, given.shard, given.attempt), attempt.beat_s):
                attempt.beat_s = min(beat_s, MAX_BEAT_S)
            elif attempt.running:
                attempt.running.cancel()
        for word in words:
            if beat_s := beats.get((word.news.job, word.news.shard, word.news.attempt)):
                word.due_at = _now() + beat_s
                word.slack_s = 0 if word.holders or self.is_leaving else MAX_BEAT_S
            elif word in self._last_words:
                del self._last_words[word]
                self._peers.recall(self.info, word.news, word.holders)
        self._plan()

    def _peers_wanted(self) -> int:
        parities = (attempt.assignment.parity for attempt in self._attempts)
        return max((sum(parity) - 1 for parity in parities if parity), default=0)

    async def _keep_group_fresh(self) -> None:
        """Workers come and go while a shard runs, and those of a new fleet do not all come at once.

        So a group that is too small is asked for again soon, but ever less often: the fleet may be small.
        """
        while wanted := self._peers_wanted():
            known = len(self._group)
            if _now() >= self._regrouped_at + (self._regroup_s if known < wanted else REGROUP_S):
                self._regrouped_at = _now()
                with contextlib.suppress(ClippoolError):
                    self._group = _mailboxes(await self.call("/v1/work/mates", self.info, CALL_TIMEOUT_S))
                has_changed = len(self._group) != known
                self._regroup_s = RETRY_S if has_changed else min(2 * self._regroup_s, REGROUP_S)
            await asyncio.sleep(RETRY_S)
        self._is_regrouping = False

    async def call(self, path: str, message: object, timeout_s: float) -> bytes:
        self._spoke_at = _now()
        self._plan()
        try:
            answer = await self._client.call("POST", path, encode(message), timeout=timeout_s)
        except Unavailable as error:
            if not self._is_in_trouble:
                log.warning("the cluster is not answering, still trying: %s", error)
            self._is_in_trouble = True
            raise
        if self._is_in_trouble:
            log.warning("the cluster is answering again")
            self._is_in_trouble = False
        if answer.status >= 500:
            raise Unavailable(answer.body.decode(errors="replace"))
        return body_of(answer)
