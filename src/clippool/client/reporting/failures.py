"""Sends the reasons for failed attempts. As with a report, each is repeated until it is saved or refused."""

import time
from collections import OrderedDict, deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from clippool.client.errors import Unsaved, error_of
from clippool.client.reporting.unsent import unsaved_failure
from clippool.client.spool import failing
from clippool.client.transport.channel import Channel, Outcome, Request
from clippool.model import limits
from clippool.model.codec import from_json, to_json
from clippool.model.errors import ClippoolError, Forbidden, NotFound, Overloaded
from clippool.model.result import Failure
from clippool.model.views import FailedAttempt, Noted
from clippool.wire.stream import Answer, Call, Records, Saved

MAX_IN_FLIGHT = 256
MAX_PENDING = 100_000
RETRY_S = 0.25

# The errors that are the cluster's last word on a failure, each with the code that a report would get.
_REFUSALS = {"invalid": "invalid", "not_found": "unknown_job", "deleted": "closed"}


class Queued(msgspec.Struct, eq=False):
    job: str
    failure: Failure
    tag: int  # by which the spools know it
    # A dry run learns it. Every later try names it, so that none can act after a redo.
    generation: int | None = None
    at_ms: int = 0  # when it failed, by its machine's clock
    is_left_over: bool = False  # by an earlier reporter, so its generation is the one of that time
    added_at: float = msgspec.field(default_factory=time.monotonic)


class Listener(NamedTuple):
    on_generation: Callable[[Queued], None]  # once that is known
    on_settled: Callable[[Queued, Unsaved | None], None]  # with its refusal, if it has one
    on_error: Callable[[], None] = lambda: None  # after a try that will be repeated


class Failures:
    """Any thread may `add`, and ask what is `unsent`. A position counts the failures gathered so far."""

    def __init__(self, channel: Channel, timeout_s: float, wait_for_job_s: float, listener: Listener) -> None:
        self.next_attempts = OrderedDict[tuple[int, int], int]()  # by job key and shard
        self.error: ClippoolError | None = None  # why the latest try must be repeated
        self.wait_for_job_s = wait_for_job_s
        self._channel = channel
        self._timeout_s = timeout_s
        self._listener = listener
        self._arrivals = deque[Queued]()
        self._gathered = 0
        self._unsettled = OrderedDict[Queued, int]()  # each with the position before it
        self._waiting = deque[Queued]()
        self._in_flight: dict[Queued, Request] = {}

    def remember(self, key: int, failure: Failure) -> None:
        """A later report may close the job before the failure arrives, so its attempt must show it a rerun.

        Any thread may call this. It remembers as many shards as can have a failure on its way.
        """
        shard = key, failure.shard
        attempt = max(failure.attempt + 1, self.next_attempts.get(shard, 0))
        self.next_attempts[shard] = min(attempt, limits.MAX_ATTEMPT)
        if len(self.next_attempts) > MAX_PENDING:
            self.next_attempts.popitem(last=False)

    def check_room(self) -> None:
        if self.pending >= MAX_PENDING:
            raise Overloaded(
                f"a reporter holds at most {MAX_PENDING:,} unsaved failures, and did not take this one: "
                "call flush() first"
            )

    def add(self, queued: Queued) -> None:
        """A call of `send_next` must follow."""
        self._arrivals.append(queued)

    @property
    def pending(self) -> int:
        return len(self._arrivals) + len(self._unsettled)

    def position(self) -> int:
        for _ in range(len(self._arrivals)):
            self._unsettled[self._arrivals[0]] = self._gathered
            self._waiting.append(self._arrivals.popleft())  # only now, so that `unsent` never misses it
            self._gathered += 1
        return self._gathered

    def is_settled_to(self, position: float) -> bool:
        return next(iter(self._unsettled.values()), position) >= position

    def unsettled(self, position: float) -> list[Queued]:
        places = dict.fromkeys(list(self._arrivals), self._gathered) | dict(list(self._unsettled.items()))
        return [one for one, place in places.items() if place < position]

    def unsent(self, position: float, why: str) -> list[Unsaved]:
        return [unsaved_failure(one.job, one.failure, "unsent", why) for one in self.unsettled(position)]

    def why_unanswered(self) -> ClippoolError | None:
        return self.error or next(map(self._channel.why_unanswered, list(self._in_flight.values())), None)

    def stop(self) -> None:
        while self._in_flight:
            self._channel.abandon(self._in_flight.popitem()[1])
        self._waiting.clear()

    def move_to(self, channel: Channel) -> None:
        self.stop()
        self._channel, self._waiting = channel, deque(self._unsettled)
        self.send_next()

    def send_next(self, after_s: float = 0) -> None:
        self.position()
        while self._waiting and len(self._in_flight) < MAX_IN_FLIGHT and not self._channel.closed:
            queued = self._waiting.popleft()
            generation, dry_run = queued.generation or 0, queued.generation is None
            failure = queued.failure
            if dry_run and queued.is_left_over:
                failure = replace(failure, at_ms=queued.at_ms)
            body = to_json(FailedAttempt(**asdict(failure), generation=generation, dry_run=dry_run))
            self._ask(queued, Call(0, "POST", f"/v1/jobs/{queued.job}/failures", body), None, after_s)

    def _ask(self, queued: Queued, message: Call | Records, denial: Forbidden | None, after_s: float) -> None:
        self._in_flight[queued] = request = Request(message, time.monotonic() + after_s + self._timeout_s)
        self._channel.send(request, partial(self._answered, queued, denial), after_s)

    def _answered(self, queued: Queued, denial: Forbidden | None, outcome: Outcome) -> None:
        """A 403 is a refusal only if the token may report at all. So an empty batch follows that `denial`."""
        del self._in_flight[queued]
        if isinstance(outcome, Answer) and outcome.status >= 300:
            outcome = error_of(outcome)
        if isinstance(outcome, Saved):
            self._settle(queued, "not_assigned", str(denial))
        elif isinstance(outcome, Answer):
            self._noted(queued, outcome)
        elif isinstance(outcome, Forbidden) and not denial:
            self._ask(queued, Records(0, queued.failure.worker, b""), outcome, 0)
        elif outcome.code in _REFUSALS and not (
            isinstance(outcome, NotFound) and time.monotonic() - queued.added_at < self.wait_for_job_s
        ):
            self._settle(queued, _REFUSALS[outcome.code], str(outcome))
        else:
            self.error = outcome
            self._waiting.append(queued)  # last, so that it holds up no other job's
            self.send_next(outcome.retry_after_s if isinstance(outcome, Overloaded) else RETRY_S)
            self._listener.on_error()

    def _noted(self, queued: Queued, answer: Answer) -> None:
        noted = from_json(answer.body, Noted) if answer.status == 202 else None
        if noted and noted.late:
            self._settle(queued, "closed", f"job {queued.job} had closed")
        elif noted and queued.generation is None:
            queued.generation = noted.generation_then if queued.is_left_over else noted.later_generation or 0
            self._listener.on_generation(queued)
            self._waiting.appendleft(queued)
            self.send_next()
        else:
            self._settle(queued)

    def _settle(self, queued: Queued, code: str = "", detail: str = "") -> None:
        self.error = None
        self.send_next()
        del self._unsettled[queued]
        failing.discard(queued.job, queued.failure.shard)
        refusal = unsaved_failure(queued.job, queued.failure, code, detail) if code else None
        self._listener.on_settled(queued, refusal)
