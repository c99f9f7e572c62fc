"""Sends the reasons for failed attempts. They only explain missing shards, so a lost one is just logged."""

import logging
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from clippool.client.channel import Channel, Outcome, Request
from clippool.client.errors import error_of
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError
from clippool.model.result import Failure
from clippool.wire.stream import Answer, Call

MAX_IN_FLIGHT = 256
MAX_WAITING = 100_000

log = logging.getLogger("clippool.reporter")


class Failures:
    def __init__(self, channel: Channel, timeout_s: float, on_done: Callable[[], None]) -> None:
        self.added = 0
        self._channel = channel
        self._timeout_s = timeout_s
        self._on_done = on_done
        self._waiting: deque[tuple[int, str, Failure]] = deque()
        self._in_flight: set[int] = set()
        self._stopped = False

    def add(self, job: str, failure: Failure) -> None:
        if self._stopped or len(self._waiting) >= MAX_WAITING:
            log.warning("did not record that %s shard %d failed: %s", job, failure.shard, failure.error)
            return
        self._waiting.append((self.added, job, failure))
        self.added += 1
        self._send_next()

    def are_done_to(self, position: int) -> bool:
        return min(self._in_flight, default=position) >= position and not (
            self._waiting and self._waiting[0][0] < position
        )

    def stop(self) -> None:
        self._stopped = True
        if self._waiting:
            log.warning("did not record %d failure(s): the reporter was closed first", len(self._waiting))
            self._waiting.clear()

    def _send_next(self) -> None:
        if self._waiting and len(self._in_flight) < MAX_IN_FLIGHT:
            number, job, failure = self._waiting.popleft()
            self._in_flight.add(number)
            call = Call(0, "POST", f"/v1/jobs/{job}/failures", to_json(failure))
            done = partial(self._answered, number, job, failure)
            self._channel.send(Request(call, time.monotonic() + self._timeout_s), done)

    def _answered(self, number: int, job: str, failure: Failure, outcome: Outcome) -> None:
        if isinstance(outcome, Answer) and outcome.status >= 300:
            outcome = error_of(outcome)
        if isinstance(outcome, ClippoolError):
            log.warning("did not record that %s shard %d failed: %s", job, failure.shard, outcome)
        self._in_flight.discard(number)
        self._send_next()
        self._on_done()
