"""The stream's messages as plain HTTP requests, for a node behind a proxy that passes on no upgrade.

Each request has a connection to itself, and may reach another node behind the proxy. So trouble costs only
that request: it is answered here with a 503, which the channel sends again.

A ping says nothing of the node that holds a request. So one that is late goes out a second time, and
the first answer counts.
"""

import asyncio
import math
import re
import time
from collections.abc import Callable
from http import HTTPStatus

import h11
import msgspec

from clippool.client.transport.address import Address
from clippool.client.transport.dial import MIN_PROGRESS_BYTES, Http, dial, hang_up, unsent_bytes
from clippool.client.transport.leases import Leases
from clippool.model.errors import Conflict, Deleted, Invalid, Overloaded, Unavailable
from clippool.wire.stream import (
    ANY_ANSWER,
    CLOCK_HEADER,
    EXPIRES_HEADER,
    NONCE_HEADER,
    Answer,
    Call,
    Ping,
    Records,
    Saved,
    decode_answer,
    encode,
)

HEALTH = "/healthz"
CLOCK_FIELD = CLOCK_HEADER.lower().encode()
GATEWAY_STATUSES = (502, 504)
MAX_IDLE_CONNECTIONS = 256
MIN_HOLD_S, MAX_HOLD_S, MAX_WAITS_PER_S = 0.5, 5, 500
MAX_SHORT_REQUESTS = 32  # at once; waits and pings do not count, or they could starve the rest
FIRST_TIMEOUT_S = 8  # with no byte of an answer; it doubles each time that it passes
MAX_TIMEOUT_S = 120
SLOWEST_BYTES_PER_S = 32 * 2**10
USUAL_BYTES_PER_S = 4 * 2**20
MAX_STALL_S = 3  # of an upload that has moved. A slow line with a full queue takes seconds to mend a loss
MAX_COPIES = 5
LATE_S, USUAL_MARGIN = 0.2, 3  # a request is late after this, or that many times the usual time
LEASE_MARGIN = 3  # times that, so that a refusal waits under a second for a copy at a paused node


class PlainHttp:
    min_ping_gap_s = 1  # each is a line in the proxy's log

    def __init__(
        self, address: Address, answered: Callable[[Saved | Answer], None], leases: Leases | None = None
    ) -> None:
        self._address, self._leases = address, leases or Leases()
        self._answered = answered
        self._idle: list[Http] = []
        self._uploads: set[Http] = set()
        self._unsent_bytes, self._moved_at = 0, -math.inf  # of those
        self._was_uploading = False  # when `is_uploading` last looked
        self._tasks: set[asyncio.Task[None]] = set()
        self._short_turn = asyncio.Semaphore(MAX_SHORT_REQUESTS)
        self._timeouts_s: dict[int, float] = {}  # by request, once it has timed out
        self._usual_s = 0.0

    @property
    def max_hold_s(self) -> float:
        """A wait on a node that has stopped shows only when it is due, so holds are short."""
        return min(max(MIN_HOLD_S, len(self._tasks) / MAX_WAITS_PER_S), MAX_HOLD_S)

    def is_uploading(self, now: float) -> bool:
        """Whether a request is still going out, and has lately moved. A ping may be lost behind it."""
        unsent = sum(unsent_bytes(one.transport) for one in self._uploads if not one.transport.is_closing())
        before, self._unsent_bytes = self._unsent_bytes, unsent
        if 0 < unsent < before - MIN_PROGRESS_BYTES:
            self._moved_at = now
        self._was_uploading = unsent > 0 and now - self._moved_at < MAX_STALL_S
        return self._was_uploading

    def send(self, message: Records | Call | Ping) -> None:
        self._tasks.add(task := asyncio.get_running_loop().create_task(self._serve(message)))
        task.add_done_callback(self._tasks.discard)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        while self._idle:
            self._idle.pop().transport.abort()

    async def _serve(self, message: Records | Call | Ping) -> None:
        try:
            if isinstance(message, Ping):
                answer: Saved | Answer = await self._ping(message)
            elif isinstance(message, Call) and _hold_s(message):
                answer = await self._call(message)
            else:
                async with self._short_turn:
                    answer = await (self._call(message) if isinstance(message, Call) else self._save(message))
        except h11.LocalProtocolError as error:
            answer = problem(message.id, Invalid(f"this call cannot be written as HTTP: {error}"))
        except (OSError, h11.ProtocolError, msgspec.DecodeError) as error:
            reason = str(error) or "no answer in time"
            answer = problem(message.id, Unavailable(f"{self._address.url} failed a request: {reason}"))
        except Unavailable as error:
            answer = problem(message.id, error)
        self._answered(answer)

    async def _ping(self, ping: Ping) -> Answer:
        """A time-out behind an upload that moves says nothing of the node."""
        while True:
            try:
                return await self._call(Call(ping.id, "GET", HEALTH))
            except TimeoutError:
                if not (self._uploads and self._was_uploading):
                    raise

    async def _save(self, records: Records) -> Saved | Answer:
        answer = await self._call(Call(records.id, "POST", "/v1/records", encode(records)))
        return decode_answer(answer.body) if answer.status == 200 else answer

    async def _call(self, call: Call) -> Answer:
        if call.confirms:
            await self._leases.wait_for_given_up()
        timeout_s = self._timeouts_s.pop(call.id, FIRST_TIMEOUT_S)
        hold_s, follows_another = _hold_s(call), self._leases.has_open(call.id)
        late_s = max(LATE_S, USUAL_MARGIN * self._usual_s) + len(call.body) / USUAL_BYTES_PER_S
        lease_s = LEASE_MARGIN * late_s + len(call.body) / SLOWEST_BYTES_PER_S
        busy: list[Http] = []  # the copies' connections
        copies = [asyncio.create_task(self._try(call, timeout_s, hold_s, lease_s, busy))]
        try:
            wait_s = hold_s + late_s
            while not (
                done := (await asyncio.wait(copies, timeout=wait_s, return_when="FIRST_COMPLETED"))[0]
            ):
                wait_s = late_s
                if len(copies) < MAX_COPIES and not any(_is_moving(http) for http in busy):
                    copies.append(asyncio.create_task(self._try(call, timeout_s, hold_s, lease_s, busy)))
                    wait_s += hold_s
            answer = min(done, key=lambda copy: copy.exception() is not None).result()
            if call.confirms and _is_refusal(answer) and not _is_for_good(call, answer):
                await self._confirm_refusal(call, copies, follows_another)
            return answer
        finally:
            for copy in copies:
                if not copy.cancel() and not copy.cancelled():
                    copy.exception()  # or asyncio would log it

    async def _confirm_refusal(
        self, call: Call, copies: list[asyncio.Task[Answer]], follows_another: bool
    ) -> None:
        """Raises unless every try was refused. By then none can act, so the next try can tell."""
        is_unsure = follows_another or self._leases.has_open(call.id, but=copies)
        while left_s := self._leases.left_s(call.id):
            await asyncio.sleep(min(left_s, LATE_S / 10))
        if is_unsure or not all(
            one.done() and not one.exception() and _is_refusal(one.result()) for one in copies
        ):
            raise Unavailable("a try of the call was refused while another had no answer")

    async def _try(
        self, call: Call, timeout_s: float, hold_s: float, lease_s: float, busy: list[Http]
    ) -> Answer:
        began = time.monotonic()
        headers = self._address.headers + ([(NONCE_HEADER, call.nonce)] if call.nonce else [])
        http, attempt = None, asyncio.current_task()
        try:
            async with asyncio.timeout(timeout_s + len(call.body) / SLOWEST_BYTES_PER_S) as timeout:
                busy.append(http := await self._connection())
                if call.confirms and (ends_ms := self._leases.begin(attempt, call.id, lease_s)) is not None:
                    headers.append((EXPIRES_HEADER, str(ends_ms)))
                http.on_data = lambda: _put_off(timeout, timeout_s)
                if len(call.body) > SLOWEST_BYTES_PER_S:  # it may take over a second
                    self._uploads.add(http)
                status, fields, body = await http.exchange(
                    call.method, self._address.prefix + call.target, headers, call.body
                )
        except TimeoutError:
            self._timeouts_s[call.id] = min(2 * timeout_s, MAX_TIMEOUT_S)
            self._leases.allow_for(call.id, time.monotonic() - began)
            raise
        finally:
            if http:
                self._put_back(http)
        if not hold_s and call.target != HEALTH:
            self._usual_s += (time.monotonic() - began - self._usual_s) / 4
        is_proxys = not fields.get(b"content-type", b"").startswith(b"application/problem+json")
        self._leases.hear(fields.get(CLOCK_FIELD, b""))
        if not is_proxys or status < HTTPStatus.INTERNAL_SERVER_ERROR:
            self._leases.end(attempt)
        if (
            call.confirms
            and status >= HTTPStatus.BAD_REQUEST
            and (took_s := time.monotonic() - began) > lease_s / 2
        ):
            self._leases.allow_for(call.id, took_s)
        if status in GATEWAY_STATUSES or (status == 404 and is_proxys):  # it had a route to a node before
            raise Unavailable(f"the proxy at {self._address.url} reaches no node (HTTP {status})")
        retry_after = fields.get(b"retry-after", b"")
        return Answer(call.id, status, body, float(retry_after) if retry_after.isdigit() else None)

    async def _connection(self) -> Http:
        while self._idle:
            if (http := self._idle.pop()).is_reusable:
                return http
        return await dial(self._address)

    def _put_back(self, http: Http) -> None:
        http.on_data = None
        self._uploads.discard(http)
        if http.is_reusable and len(self._idle) < MAX_IDLE_CONNECTIONS:
            self._idle.append(http)
        else:
            hang_up(http.transport)


def _is_refusal(answer: Answer) -> bool:
    return HTTPStatus.BAD_REQUEST <= answer.status <= Overloaded.status


def _is_for_good(call: Call, refusal: Answer) -> bool:
    """An id that is taken, and a job that is closed or deleted, stay so. So no other try can act."""
    is_of_job = call.method == "PUT" or call.target.endswith(("/redo", "/deadline"))
    return refusal.status == Deleted.status or (refusal.status == Conflict.status and is_of_job)


def _hold_s(call: Call) -> float:
    """How long the node may hold the call on purpose."""
    return float(wait[1]) if (wait := re.search(r"\?wait=(\d+\.?\d*)", call.target)) else 0


def _is_moving(http: Http) -> bool:
    """Whether its request is still going out, or its answer has begun to come."""
    is_going_out = not http.transport.is_closing() and unsent_bytes(http.transport) > 0
    return is_going_out or http.received_bytes > len(ANY_ANSWER)


def _put_off(timeout: asyncio.Timeout, seconds: float) -> None:
    if not timeout.expired():
        timeout.reschedule(asyncio.get_running_loop().time() + seconds)


def problem(request_id: int, error: Invalid | Unavailable) -> Answer:
    return Answer(request_id, error.status, msgspec.json.encode({"code": error.code, "detail": str(error)}))
