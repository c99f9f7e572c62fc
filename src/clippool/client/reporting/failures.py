"""Sends the reasons for failed attempts. Each is repeated as a report is, or else logged."""

import logging
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import asdict

from clippool.client.errors import error_of
from clippool.client.transport.channel import Channel, Outcome, Request
from clippool.model import limits
from clippool.model.codec import from_json, to_json
from clippool.model.errors import ClippoolError, NotFound, Overloaded, Unauthorized, Unavailable
from clippool.model.result import Failure
from clippool.model.views import FailedAttempt, Noted
from clippool.wire.stream import Answer, Call

MAX_IN_FLIGHT = 256
MAX_WAITING = 100_000
RETRY_S = 0.25

log = logging.getLogger("clippool.reporter")


class _Queued(NamedTuple):
    number: int
    job: str
    failure: Failure
    added_at: float
    tag: int  # by which the spools know it
    # A dry run learns it. Every later try names it, so that none can act after a redo.
    generation: int | None = None


class Failures:
    def __init__(
        self,
        channel: Channel,
        timeout_s: float,
        wait_for_job_s: float,
        on_change: Callable[[int, str, Failure | None, int | None], None],
        on_answered: Callable[[int], None] = lambda _: None,
    ) -> None:
        """`on_change` gets a failure with its tag, job and generation, and None in its place at the end.

        Just before that end, `on_answered` gets the tag, unless a later try could still record the failure.
        """
        self.added = 0
        self.next_attempts = OrderedDict[tuple[int, int], int]()  # by job key and shard
        self._channel = channel
        self._timeout_s = timeout_s
        self.wait_for_job_s = wait_for_job_s
        self._on_change, self._on_answered = on_change, on_answered
        self._waiting: deque[_Queued] = deque()
        self._in_flight: dict[int, tuple[_Queued, Request]] = {}
        self._stopped = False

    def remember(self, key: int, failure: Failure) -> None:
        """A later report may close the job before the failure arrives, so its attempt must show it a rerun.

        Any thread may call this. It remembers as many shards as can have a failure on its way.
        """
        shard = key, failure.shard
        attempt = max(failure.attempt + 1, self.next_attempts.get(shard, 0))
        self.next_attempts[shard] = min(attempt, limits.MAX_ATTEMPT)
        if len(self.next_attempts) > MAX_WAITING + MAX_IN_FLIGHT:
            self.next_attempts.popitem(last=False)

    def add(self, job: str, failure: Failure, tag: int, generation: int | None = None) -> None:
        if self._stopped or len(self._waiting) >= MAX_WAITING:
            log.warning("did not record that %s shard %d failed: %s", job, failure.shard, failure.error)
            self._on_change(tag, job, None, None)
            return
        self._waiting.append(_Queued(self.added, job, failure, time.monotonic(), tag, generation))
        self.added += 1
        self._send_next()

    def are_done_to(self, position: int) -> bool:
        return min(self._in_flight, default=position) >= position and not (
            self._waiting and self._waiting[0].number < position
        )

    def log_unsent(self) -> None:
        if left := [*(queued for queued, _ in self._in_flight.values()), *self._waiting]:
            _, job, failure, *_ = left[0]
            text = "did not record %d failure(s) before the reporter ended, such as %s shard %d: %s"
            log.warning(text, len(left), job, failure.shard, failure.error)

    def stop(self) -> None:
        self._stopped = True
        for _, request in self._in_flight.values():
            self._channel.abandon(request)
        self._in_flight.clear()
        self._waiting.clear()

    def _send_next(self) -> None:
        if self._waiting and len(self._in_flight) < MAX_IN_FLIGHT:
            self._send(self._waiting.popleft())

    def _send(self, queued: _Queued, after_s: float = 0) -> None:
        generation, dry_run = queued.generation or 0, queued.generation is None
        body = to_json(FailedAttempt(**asdict(queued.failure), generation=generation, dry_run=dry_run))
        call = Call(0, "POST", f"/v1/jobs/{queued.job}/failures", body)
        request = Request(call, time.monotonic() + after_s + self._timeout_s)
        self._in_flight[queued.number] = queued, request
        self._channel.send(request, partial(self._answered, queued), after_s)

    def _answered(self, queued: _Queued, outcome: Outcome) -> None:
        number, job, failure, added_at, tag, generation = queued
        if generation is None and isinstance(outcome, Answer) and outcome.status == 202:
            generation = from_json(outcome.body, Noted).later_generation or 0
            self._on_change(tag, job, failure, generation)
            self._send(queued._replace(generation=generation))
            return
        is_answer = isinstance(outcome, Answer)
        if isinstance(outcome, Answer) and outcome.status >= 300:
            outcome = error_of(outcome)
        if isinstance(outcome, Unavailable) or (
            isinstance(outcome, NotFound) and time.monotonic() - added_at < self.wait_for_job_s
        ):
            self._send(queued, outcome.retry_after_s if isinstance(outcome, Overloaded) else RETRY_S)
            return
        if isinstance(outcome, ClippoolError):
            log.warning("did not record that %s shard %d failed: %s", job, failure.shard, outcome)
        if is_answer and not isinstance(outcome, Unauthorized):
            self._on_answered(tag)
        del self._in_flight[number]
        if not self._channel.closed:
            self._send_next()
        self._on_change(tag, job, None, None)
