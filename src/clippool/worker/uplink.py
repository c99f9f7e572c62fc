"""A worker's connection to one task's scheduler. Each message carries every status that is due."""

import asyncio
import contextlib
import itertools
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
RESEND_S = 0.25
GATHER_S = 0.005  # a status waits this long, so that the slot's next request can carry it
REGROUP_S = 2.0

log = logging.getLogger(__name__)

_orders = msgspec.json.Decoder(list[Order]).decode
_mailboxes = msgspec.json.Decoder(list[Mailbox]).decode


class ApiClient(Protocol):
    """What a worker needs of `AsyncClient`."""

    async def call(
        self, method: str, target: str, body: bytes = b"", *, timeout: float | None = None
    ) -> Answer: ...


def _now() -> float:
    return asyncio.get_running_loop().time()


class Attempt:
    def __init__(self, assignment: Assignment, slot: Slot | None, running: asyncio.Task[Any] | None) -> None:
        self.assignment, self.slot, self.running = assignment, slot, running
        self.started_at = self.sent_at = _now()
        self.beat_s = min(assignment.beat_s, MAX_BEAT_S)

    def news(self, state: Literal["running", "finished", "failed", "released"], **more: Any) -> News:
        given, steps = self.assignment, self.slot.steps if self.slot else 0
        elapsed_s = round(_now() - self.started_at, 6)
        return News(given.job, given.shard, given.attempt, given.ticket, state, steps, elapsed_s, **more)


@dataclass(slots=True, eq=False)
class _Final:
    """An attempt's final status. It is resent until the scheduler has it, since a record cost real
    rollouts."""

    news: News
    due_at: float
    slack_s: float = 0  # how long past that it may wait for another message to carry it
    holders: list[Mailbox] = field(default_factory=list)


class Uplink:
    def __init__(
        self,
        client: ApiClient,
        info: WorkerInfo,
        peers: ParityPeers,
        spawn: Callable[[Coroutine[None, None, None]], None],
    ) -> None:
        self.info = info
        self.is_leaving = False
        self.numbers = itertools.count(1)  # of its requests for work
        self._client, self._peers, self._spawn = client, peers, spawn
        self._attempts: dict[Attempt, None] = {}
        self._finals: dict[_Final, None] = {}
        self._fragments: list[Fragment] = []
        self._group: list[Mailbox] = []
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = self._sent_at = math.inf
        self._regrouped_at, self._regroup_s = -math.inf, RESEND_S
        self._tells = 0  # in flight
        self._is_regrouping = self._is_failing = self._is_closed = False

    def __bool__(self) -> bool:
        """Whether it has a record left to hand in."""
        return any(final.news.record for final in self._finals)

    @property
    def running(self) -> int:
        return len(self._attempts)

    def close(self) -> None:
        self._is_closed = True
        if self._timer:
            self._timer.cancel()

    def watch(self, attempt: Attempt) -> None:
        self._attempts[attempt] = None
        self._send_by(attempt.sent_at + attempt.beat_s)
        if attempt.assignment.parity and not self._is_regrouping:
            self._is_regrouping = True
            self._spawn(self._keep_group_fresh())

    def forget(self, attempt: Attempt) -> None:
        del self._attempts[attempt]

    def report(self, news: News, assignment: Assignment | None = None) -> None:
        final = _Final(news, _now())
        if assignment and assignment.parity and news.record:
            final.holders = self._peers.share(self.info, assignment, news.record, self._group)
        self._finals[final] = None
        self.send_soon()

    def pass_on(self, fragments: list[Fragment]) -> None:
        self._fragments = (self._fragments + fragments)[-MAX_ITEMS:]
        self.send_soon()

    def send_soon(self) -> None:
        self._send_by(_now() + GATHER_S)

    async def flush(self) -> None:
        for final in self._finals:
            final.due_at = 0
        await self.tell(timeout_s=MAX_BEAT_S)

    def _send_by(self, at: float) -> None:
        if at < self._timer_at and not self._is_closed:
            if self._timer:
                self._timer.cancel()
            self._timer_at, self._timer = at, asyncio.get_running_loop().call_at(at, self._on_timer)

    def _set_timer(self) -> None:
        """Set the timer for the next message. Heartbeats go even with no attempts, so that the worker
        stays live."""
        if self._timer:
            self._timer.cancel()
        self._timer_at = math.inf
        beats = [attempt.sent_at + attempt.beat_s for attempt in self._attempts]
        finals = [final.due_at + final.slack_s for final in self._finals]
        self._send_by(min([*beats, *finals, self._sent_at + 2 * MAX_BEAT_S]))

    def _on_timer(self) -> None:
        self._timer_at = math.inf
        if not self._tells:  # while a message is in flight, send no other: the scheduler may be overloaded
            self._spawn(self._beat())

    async def _beat(self) -> None:
        await self.tell()

    async def tell(self, wants: int = 0, timeout_s: float = CALL_TIMEOUT_S) -> list[Assignment]:
        """Send what is due, and return any new shards. When one attempt's heartbeat is due, all attempts'
        are sent."""
        now = _now()
        is_beat = any(now >= attempt.sent_at + 0.9 * attempt.beat_s for attempt in self._attempts)
        attempts = list(self._attempts) if is_beat else []
        finals = [final for final in self._finals if final.due_at <= now + GATHER_S][: MAX_ITEMS - MAX_SLOTS]
        for attempt in attempts:
            attempt.sent_at = now
        for final in finals:
            final.due_at = math.inf
        news = [final.news for final in finals] + [attempt.news("running") for attempt in attempts]
        number = next(self.numbers) if wants else 0
        tell, self._fragments = Tell(self.info, news, self._fragments, self.is_leaving, wants, number), []
        self._tells += 1
        try:
            orders = _orders(await self.call("/v1/work/tell", tell, timeout_s))
        except Unavailable:
            orders = [
                Order(each.job, each.shard, each.attempt, RESEND_S, ticket=each.ticket)
                for each in news[: len(finals)]
            ]
        except ClippoolError as error:
            if not news or (isinstance(error, Unauthorized) and not isinstance(error, Forbidden)):
                raise
            log.warning("the cluster refused the news of %d attempts: %s", len(news), error)
            orders = [Order(each.job, each.shard, each.attempt, None) for each in news]
        finally:
            self._tells -= 1
        self._apply([order for order in orders if not order.start], attempts, finals)
        return [order.start for order in orders if order.start]

    def _apply(self, orders: list[Order], attempts: list[Attempt], finals: list[_Final]) -> None:
        beats = {(order.job, order.shard, order.attempt, order.ticket): order.beat_s for order in orders}

        def beat_of(about: Assignment | News, default: float | None = None) -> float | None:
            key = about.job, about.shard, about.attempt
            return beats.get((*key, about.ticket), beats.get((*key, None), default))

        for attempt in attempts:
            if beat_s := beat_of(attempt.assignment, attempt.beat_s):
                attempt.beat_s = min(beat_s, MAX_BEAT_S)
            elif attempt.running:
                attempt.running.cancel()
        for final in finals:
            if beat_s := beat_of(final.news):
                final.due_at = _now() + beat_s
                final.slack_s = 0 if final.holders or self.is_leaving else MAX_BEAT_S
            elif final in self._finals:
                del self._finals[final]
                self._peers.recall(self.info, final.news, final.holders)
        self._set_timer()

    def _peers_wanted(self) -> int:
        parities = (attempt.assignment.parity for attempt in self._attempts)
        return max((sum(parity) - 1 for parity in parities if parity), default=0)

    async def _keep_group_fresh(self) -> None:
        """Refresh the parity group while a shard runs, since workers come and go.

        A group that is too small is refreshed sooner, with back-off: the fleet may be starting, or just
        small.
        """
        while wanted := self._peers_wanted():
            known = len(self._group)
            if _now() >= self._regrouped_at + (self._regroup_s if known < wanted else REGROUP_S):
                self._regrouped_at = _now()
                with contextlib.suppress(ClippoolError):
                    self._group = _mailboxes(await self.call("/v1/work/mates", self.info, CALL_TIMEOUT_S))
                has_changed = len(self._group) != known
                self._regroup_s = RESEND_S if has_changed else min(2 * self._regroup_s, REGROUP_S)
            await asyncio.sleep(RESEND_S)
        self._is_regrouping = False

    async def call(self, path: str, message: object, timeout_s: float) -> bytes:
        self._sent_at = _now()
        self._set_timer()
        try:
            answer = await self._client.call("POST", path, encode(message), timeout=timeout_s)
        except Unavailable as error:
            if not self._is_failing:
                log.warning("the cluster is not answering, still trying: %s", error)
            self._is_failing = True
            raise
        if self._is_failing:
            log.warning("the cluster is answering again")
            self._is_failing = False
        if answer.status >= 500:
            raise Unavailable(answer.body.decode(errors="replace"))
        return body_of(answer)
