"""A worker's side of dispatch: each slot takes a shard, tells how it goes, and hands in the record."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Coroutine, Sequence
from typing import Any, Literal, Protocol

import msgspec

from clippool.client.errors import body_of
from clippool.dispatch.messages import (
    MAX_BEAT_S,
    MAX_POLL_S,
    Assignment,
    Fragment,
    Mailbox,
    News,
    Order,
    Take,
    Tell,
    WorkerInfo,
    encode,
)
from clippool.model.errors import ClippoolError, Unavailable
from clippool.wire.stream import Answer
from clippool.worker.mates import Mates
from clippool.worker.slots import Outcome, Slot

CALL_TIMEOUT_S = 5.0
RETRY_S = 0.25
MAX_BEATS_IN_FLIGHT = 4
MAX_UNSAVED_PER_SLOT = 4
MAX_RELAYS_IN_FLIGHT = 64
REGROUP_S = 2.0

log = logging.getLogger(__name__)

_assignment = msgspec.json.Decoder(Assignment | None).decode
_orders = msgspec.json.Decoder(list[Order]).decode
_mailboxes = msgspec.json.Decoder(list[Mailbox]).decode


class Caller(Protocol):
    """What a worker needs of `AsyncClient`."""

    async def call(
        self, method: str, target: str, body: bytes = b"", *, timeout: float | None = None
    ) -> Answer: ...


class _Attempt:
    def __init__(self, assignment: Assignment, slot: Slot) -> None:
        self.assignment, self.slot = assignment, slot
        self.started_at = self.spoke_at = asyncio.get_running_loop().time()
        self.running = asyncio.create_task(slot.run(assignment))
        self.beat_s = assignment.beat_s
        self.beats_in_flight = 0
        self.timer: asyncio.Handle | None = None

    def news(self, state: Literal["running", "finished", "failed", "released"], **more: Any) -> News:
        given, elapsed_s = self.assignment, round(asyncio.get_running_loop().time() - self.started_at, 6)
        return News(
            given.job, given.shard, given.attempt, given.ticket, state, self.slot.steps, elapsed_s, **more
        )


class Worker:
    def __init__(
        self, client: Caller, name: str, task: str, zone: str, slots: Sequence[Slot], mates: Mates
    ) -> None:
        self.info = WorkerInfo(name, task, zone, len(slots), mates.mailbox)
        self._client, self._slots, self._mates = client, slots, mates
        mates.pass_on = self._pass_on
        self._attempts: set[_Attempt] = set()
        self._errands: set[asyncio.Task[None]] = set()
        self._unsaved = asyncio.Semaphore(MAX_UNSAVED_PER_SLOT * len(slots))
        self._relays = 0
        self._regrouped_at, self._regroup_s = -math.inf, RETRY_S
        self._regrouping = self._draining = self._abandoning = self._in_trouble = False

    async def run(self) -> None:
        """Until it has drained. Outages are waited out; a refused token or a task that cannot load raises."""
        serving = [asyncio.create_task(self._serve(slot)) for slot in self._slots]
        try:
            await asyncio.gather(*serving)
            self._mates.flush()
            while self._errands:
                await asyncio.wait(self._errands)
        finally:
            self._mates.close()
            for task in (*serving, *self._errands):
                task.cancel()
            await asyncio.gather(*serving, *self._errands, return_exceptions=True)
            await asyncio.gather(*(slot.close() for slot in self._slots))

    def drain(self) -> None:
        """Take no more shards, and end once the running ones are finished and saved."""
        self._draining = True
        self._spawn(self._tell_once())

    def abandon(self) -> None:
        """Drain, but hand the running shards back unfinished."""
        self._abandoning = True
        self.drain()
        for attempt in self._attempts:
            attempt.running.cancel()

    async def _serve(self, slot: Slot) -> None:
        while not self._draining:
            await slot.prepare()
            await self._unsaved.acquire()
            assignment = None if self._draining else await self._take()
            last_word = await self._attempt(_Attempt(assignment, slot)) if assignment else None
            if assignment and last_word:
                record = last_word.record
                holders = self._mates.share(self.info.name, assignment, record) if record else []
                self._spawn(self._hand_in(last_word, holders))
            else:
                self._unsaved.release()

    async def _take(self) -> Assignment | None:
        take = Take(self.info, [attempt.assignment.job for attempt in self._attempts])
        try:
            return _assignment(await self._call("/v1/work/take", take, MAX_POLL_S + CALL_TIMEOUT_S))
        except Unavailable:
            await asyncio.sleep(RETRY_S)
            return None

    async def _attempt(self, attempt: _Attempt) -> News | None:
        """Returns what the service must be told, which is nothing if it stopped the attempt itself."""
        given = attempt.assignment
        self._attempts.add(attempt)
        self._schedule_beat(attempt)
        self._regroup()
        if self._abandoning:
            attempt.running.cancel()
        try:
            outcome: Outcome = await attempt.running
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            return attempt.news("released") if self._abandoning else None
        finally:
            self._attempts.remove(attempt)
            if attempt.timer:
                attempt.timer.cancel()
        if outcome.record is None:
            log.warning("job %s, shard %d failed: %r", given.job, given.shard, outcome.error)
            return attempt.news("failed", error=outcome.error)
        return attempt.news("finished", record=outcome.record)

    def _schedule_beat(self, attempt: _Attempt) -> None:
        if attempt.timer:
            attempt.timer.cancel()
        loop = asyncio.get_running_loop()
        delay_s = attempt.spoke_at + min(attempt.beat_s, MAX_BEAT_S) - loop.time()
        attempt.timer = loop.call_later(max(delay_s, 0), self._on_beat, attempt)

    def _on_beat(self, attempt: _Attempt) -> None:
        attempt.spoke_at = asyncio.get_running_loop().time()
        self._schedule_beat(attempt)
        if attempt.beats_in_flight < MAX_BEATS_IN_FLIGHT:
            attempt.beats_in_flight += 1
            self._spawn(self._beat(attempt, attempt.news("running")))

    async def _beat(self, attempt: _Attempt, news: News) -> None:
        orders = []
        with contextlib.suppress(ClippoolError):
            orders = await self._tell([news], timeout_s=2 * MAX_BEAT_S)
        attempt.beats_in_flight -= 1
        for order in orders:
            if order.beat_s is None:
                attempt.running.cancel()
            elif order.beat_s != attempt.beat_s and not attempt.running.done():
                attempt.beat_s = order.beat_s
                self._schedule_beat(attempt)

    async def _hand_in(self, news: News, holders: list[Mailbox]) -> None:
        """A finished record cost real rollouts, so it is offered until the service answers."""
        while True:
            try:
                await self._tell([news])
                self._mates.recall(self.info.name, news, holders)
            except ClippoolError as error:
                if isinstance(error, Unavailable) and news.record:
                    await asyncio.sleep(RETRY_S)
                    continue
                log.warning("job %s, shard %d was not handed in: %s", news.job, news.shard, error)
            self._unsaved.release()
            return

    def _pass_on(self, fragments: list[Fragment]) -> None:
        if self._relays < MAX_RELAYS_IN_FLIGHT:
            self._relays += 1
            self._spawn(self._tell_once(fragments)).add_done_callback(self._relayed)

    def _relayed(self, _: object) -> None:
        self._relays -= 1

    def _mates_wanted(self) -> int:
        parities = (attempt.assignment.parity for attempt in self._attempts)
        return max((sum(parity) - 1 for parity in parities if parity), default=0)

    def _regroup(self) -> None:
        if self._mates_wanted() and not self._regrouping:
            self._regrouping = True
            self._spawn(self._keep_group_fresh())

    async def _keep_group_fresh(self) -> None:
        """Workers come and go while a shard runs, and a new fleet is not known everywhere at once.

        So a group that is too small is asked for again soon, but ever less often: the fleet may be small.
        """
        loop = asyncio.get_running_loop()
        try:
            while wanted := self._mates_wanted():
                known = len(self._mates.group)
                if loop.time() >= self._regrouped_at + (self._regroup_s if known < wanted else REGROUP_S):
                    self._regrouped_at = loop.time()
                    with contextlib.suppress(ClippoolError):
                        self._mates.group = _mailboxes(
                            await self._call("/v1/work/mates", self.info, CALL_TIMEOUT_S)
                        )
                    changed = len(self._mates.group) != known
                    self._regroup_s = RETRY_S if changed else min(2 * self._regroup_s, REGROUP_S)
                await asyncio.sleep(RETRY_S)
        finally:
            self._regrouping = False

    async def _tell_once(self, fragments: Sequence[Fragment] = ()) -> None:
        with contextlib.suppress(ClippoolError):
            await self._tell([], fragments)

    async def _tell(
        self, news: list[News], fragments: Sequence[Fragment] = (), timeout_s: float = CALL_TIMEOUT_S
    ) -> list[Order]:
        tell = Tell(self.info, news, list(fragments), self._draining)
        return _orders(await self._call("/v1/work/tell", tell, timeout_s))

    async def _call(self, path: str, message: object, timeout_s: float) -> bytes:
        try:
            answer = await self._client.call("POST", path, encode(message), timeout=timeout_s)
        except Unavailable as error:
            if not self._in_trouble:
                log.warning("the cluster is not answering, still trying: %s", error)
            self._in_trouble = True
            raise
        if self._in_trouble:
            log.warning("the cluster is answering again")
            self._in_trouble = False
        if answer.status >= 500:
            raise Unavailable(answer.body.decode(errors="replace"))
        return body_of(answer)

    def _spawn(self, errand: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(errand)
        self._errands.add(task)
        task.add_done_callback(self._errands.discard)
        return task
