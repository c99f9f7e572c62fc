"""Gets each request answered by some node. Every request is safe to repeat, so an unsure one is resent.

A closed connection or a 503 sends the request to the next node at once, and backs off once all were tried.

Silence is harder, since a paused node and a busy one look alike. When a request is overdue, its node is
pinged. When the ping is overdue too, another node is pinged, and requests move only if that one answers
first. So a service that is busy everywhere gets pings, and no resends. The old connection stays open, and
the first answer from either node counts. A client that has lately seen slow pings waits longer for the
next.
"""

import asyncio
import math
import os
import random
import time
from collections import deque
from collections.abc import Callable
from http import HTTPStatus

from clippool.client.errors import error_of
from clippool.client.transport.address import Address
from clippool.client.transport.leases import Leases
from clippool.client.transport.link import PING_ID, Link, Transport
from clippool.client.transport.plain import SLOWEST_BYTES_PER_S, USUAL_BYTES_PER_S
from clippool.client.transport.ticker import Ticker, ticker_of
from clippool.client.transport.tries import OpenTries
from clippool.model.errors import ClippoolError, Invalid, Overloaded, Unauthorized, Unavailable
from clippool.model.provenance import extra_bytes
from clippool.wire.stream import Answer, Call, Ping, Records, Saved

OVERDUE_S = 0.06  # a request unanswered for this long gets its node pinged
USUAL_MARGIN, MAX_USUAL_S = 1.5, 0.15  # nor is it overdue within its recent receipts' usual time
MAX_PING_GAP_S = 0.15  # the longest gap between pings during a long poll
PING_TIMEOUT_S = 0.04  # the least wait for a ping's answer; it doubles each time that a request is moved
MAX_BUSY_S = 0.5  # a slower ping met a stopped node, so it is no measure of load
BUSY_HALF_LIFE_S = PATIENCE_LASTS_S = 2
DEAD_S = 5  # a connection silent for this long is closed
AVOID_S = 1  # after a node fails, others are preferred for this long
RETURN_S = 30  # how often a client that has moved tries its first node, so that load evens out again
FIRST_CONTACT_ROUNDS = 5  # tries of every URL, about a second, before a client that reached none gives up
MAX_LONE_LINKS = 10  # to a lone URL. One more is opened while all are silent
LONE_GAP_S = 0.06  # the silence before that, for each that was added
MIN_BACKOFF_S = 0.025
MAX_BACKOFF_S = 1
# How the paths end of the calls that name no generation.
UNFENCED = (
    "/ban",
    "/clear",
    "/redo",
    "/cancel",
    "/share",
    "/unshare",
    "/limits/set",
    "/limits/remove",
    "/labels",
    "/quota",
    "/deadline",
)
LAST_TRY_S = 0.25  # a refused submit is tried again only if this much of its time would be left
REMEMBERED_RESULTS = 1000
REST_S_PER_REQUEST = 1e-5  # after a tick, which visits each. So thousands of waits take little of a core

Outcome = Saved | Answer | ClippoolError

_jitter = random.SystemRandom().uniform


class Request:
    """A message and the state of its tries. `deadline` is on `time.monotonic`."""

    __slots__ = (
        "confirmed_to",
        "deadline",
        "done",
        "ends",
        "error",
        "left_on",
        "link",
        "message",
        "moves",
        "on_overdue",
        "overdue_s",
        "retries",
        "retry_at",
        "sent_at",
    )
    done: Callable[[Outcome], None]

    def __init__(self, message: Records | Call | Ping, deadline: float, usual_s: float = 0) -> None:
        self.overdue_s = max(usual_s, OVERDUE_S)
        self.message = message
        self.deadline = deadline
        self.link: Link | None = None  # None while it waits for `retry_at`
        self.left_on: tuple[Link, ...] = ()  # where earlier tries have had no answer
        self.confirmed_to: frozenset[Link] = frozenset()  # whose tries it has told to go ahead
        self.error: ClippoolError | None = None  # why the last try failed
        self.on_overdue: Callable[[Request, float], None] | None = None  # at each tick, with the time waited
        self.ends: tuple[tuple[Link, int], ...] = ()  # of a submit's tries, in each link's bytes
        self.retries = self.moves = 0
        self.sent_at = self.retry_at = 0.0

    @property
    def size(self) -> int:
        message = self.message
        if not isinstance(message, Records):
            return len(message.body) if isinstance(message, Call) else 0
        return len(message.rows) + (
            0 if isinstance(message.worker, str) else sum(map(extra_bytes, message.worker))
        )

    @property
    def is_submit(self) -> bool:
        """Then a 429 promises that no try has made the job, or will."""
        return isinstance(self.message, Call) and self.message.method == "PUT"

    @property
    def is_unfenced(self) -> bool:
        """Then a try that was given up on could undo a later call, so a node asks before it acts."""
        call = self.message
        return isinstance(call, Call) and (
            call.method == "DELETE" or (call.method == "POST" and call.target.endswith(UNFENCED))
        )

    def write_to(self, transport: Transport) -> None:
        transport.send(self.message)

    def stuck(self, now: float, ping_timeout_s: float) -> bool:
        if self.link is None:
            return False
        # A ping queues behind an upload, so the limits on silence grow with the request's size.
        ping_timeout_s = ping_timeout_s * 2.0**self.moves + self.size / USUAL_BYTES_PER_S
        return self.link.unfit is not None or self.link.silent_s(now) > ping_timeout_s


def _is_refusal(answer: Saved | Answer) -> bool:
    return isinstance(answer, Answer) and HTTPStatus.BAD_REQUEST <= answer.status < Overloaded.status


def _may_change(request: Request, answer: Saved | Answer) -> bool:
    """Whether another try of this request could do more after some later call."""
    if isinstance(answer, Answer):
        is_read = isinstance(request.message, Call) and request.message.method == "GET"
        return request.is_unfenced or (answer.status >= HTTPStatus.BAD_REQUEST and not is_read)
    return bool(answer.conflicting) or any(one.code in ("unknown_job", "invalid") for one in answer.refused)


class _Node:
    def __init__(self, address: Address) -> None:
        self.address = address
        self.link: Link | None = None
        self.error: ClippoolError | None = None
        self.failed_at = -math.inf


class Channel:
    def __init__(self, addresses: list[Address]) -> None:
        # A lone URL is listed twice, or more often: another connection may reach another process behind it.
        self._is_lone = len(addresses) == 1
        self._nodes = [_Node(address) for address in addresses * (2 if self._is_lone else 1)]
        self._current = self._nodes[0]
        self._requests: dict[int, Request] = {}
        self._last_id = PING_ID
        self._loop: asyncio.AbstractEventLoop | None = None
        self._ticker = Ticker()
        self._reached = False
        self._rescuing = False
        self._returning = False
        self._home_at = time.monotonic()  # when it last used or tried its first node
        self._slow_ping_s, self._slow_ping_at = 0.0, 0.0
        self._usual_s = self._granted_s = self._granted_at = 0.0
        self._tries, self.leases = OpenTries(), Leases(self._deadline_of)
        self._results = deque[tuple[str, int]](maxlen=REMEMBERED_RESULTS)  # a job's path, and `_last_id` then
        self.due = 0.0
        self.closed = False
        self.holders: list[Callable[[list[bytes]], bool]] = []  # each reporter's `Sender.holds`
        self.checks: dict[Link, list[bytes]] = {}  # the marks of each `Check` that is yet to be answered
        self._is_known = False  # as a sender, to some node
        self._rejoining: Request | None = None
        self._aside: Channel | None = None
        self._beside: list[_Node] = []  # the nodes of its aside, or of the channel whose aside it is
        self.on_new_loop: Callable[[], None] = lambda: None

    @property
    def reached(self) -> bool:
        """Whether a node has ever answered it, or its aside."""
        return self._reached or bool(self._aside and self._aside.reached)

    @reached.setter
    def reached(self, has_reached: bool) -> None:
        self._reached = has_reached

    def send(self, request: Request, done: Callable[[Outcome], None], after_s: float = 0) -> None:
        """`done` is called later, once, unless the request is abandoned."""
        if self.closed:
            raise ClippoolError("the client is closed")
        loop = asyncio.get_running_loop()
        if loop is not self._loop:
            self.bind(loop)
        if not self._requests and self._current is self._nodes[0]:  # most are answered before any tick
            self.due, self._home_at = math.inf, time.monotonic()
        self.due = min(self.due, self._ticker.now + request.overdue_s)
        request.done = done
        if isinstance(call := request.message, Call) and (request.is_unfenced or request.is_submit):
            call.confirms = True
            if request.is_unfenced:  # over plain HTTP a node cannot ask
                call.nonce = call.nonce or os.urandom(8).hex()
        request.message.id = self._last_id = self._last_id + 1
        self._requests[self._last_id] = request
        if after_s:
            request.retry_at = time.monotonic() + after_s
        else:
            self._place(request)
        self._ticker.watch(self)

    def aside(self) -> "Channel":
        """One to the same nodes, whose connections can be hung up on at no cost to an upload on this one."""
        if self.closed:
            return self
        self.bind(asyncio.get_running_loop())
        if self._aside is None:
            nodes = [self._current, *(node for node in self._nodes if node is not self._current)]
            self._aside = Channel([node.address for node in (nodes[:1] if self._is_lone else nodes)])
            self._aside._tries = self._tries
            self._beside, self._aside._beside = self._aside._nodes, self._nodes
        self._aside.reached |= self.reached
        return self._aside

    def _deadline_of(self, call_id: int) -> float:
        return request.deadline if (request := self._requests.get(call_id)) else 0

    def abandon(self, request: Request) -> None:
        if self._requests.pop(request.message.id, None):
            self.leases.give_up(request.message.id)
            self._hang_up_on([request])

    def note_result(self, job_path: str) -> None:
        """Call on seeing that a job has its result."""
        self._results.append((job_path, self._last_id))

    def _may_act(self, call: Call) -> bool:
        """A read changes nothing, and nor does a `close` whose job has got its result since it was sent."""
        return call.method != "GET" and not any(
            call.id <= last_id and call.target == f"{path}/close" for path, last_id in self._results
        )

    def _hang_up_on(self, given_up: list[Request]) -> None:
        """A node acts while its caller seems to wait, so such a change could undo the caller's next call.

        A submit undoes nothing but a 429 for the same id, so one that has arrived is left to that repeat.
        A hang-up is costly: every other call on the connection is sent again, and no submit as a first try.
        """
        for request in given_up:
            if isinstance(request.message, Call) and self._may_act(request.message):
                for link in filter(None, (*request.left_on, request.link)):
                    is_open = link.transport and self._loop and not self._loop.is_closed()
                    if request.is_submit:
                        link.stranded[request.message.id] = request.message.target
                        if not is_open or link.has_delivered(dict(request.ends).get(link, 0)):
                            continue
                    if is_open and (request.is_unfenced or not self._is_behind_an_upload(request, link)):
                        link.drop("has not answered a call in its time")

    def _is_behind_an_upload(self, request: Request, link: Link) -> bool:
        """On a slow line, reports that began again at each call's time-out would never arrive."""
        ahead = (
            one for one in self._requests.values() if one.link is link and one.sent_at <= request.sent_at
        )
        return link.silent_s(self._ticker.now) < MAX_BUSY_S and any(
            isinstance(one.message, Records) for one in ahead
        )

    def turn_from(self, answered: Request, error: ClippoolError) -> None:
        """Prefer another node to the one that has just answered this request."""
        for node in self._nodes:
            if node.link is not None and node.link is answered.link:
                self._blame(node, error)

    def close(self) -> None:
        self.closed = True
        error = ClippoolError("the client is closed")
        for request in list(self._requests.values()):
            self._finish(request, error)
        if self._loop and self._loop.is_closed():
            self._leave_links()
        for node in self._nodes:
            if node.link:
                node.link.close(error)
        if self._aside:
            self._aside.close()

    def _leave_links(self) -> None:
        """Those of an event loop that has ended may hold tries, on which a node would still act."""
        for node in self._nodes:
            if link := node.link:
                node.link = None
                link.leave()

    def why_unanswered(self, request: Request) -> ClippoolError:
        if request.is_submit and request.link and isinstance(request.error, Overloaded):
            return Unavailable(f"the last try has had no answer, and an earlier one got: {request.error}")
        if request.link and request.link.unfit:
            return request.link.unfit
        if isinstance(request.error, Overloaded) or (request.error and self.reached):
            return request.error
        reasons = (str(node.error or f"{node.address.url} has not answered") for node in self._nodes)
        return Unavailable("; ".join(dict.fromkeys(reasons)))

    def bind(self, loop: asyncio.AbstractEventLoop) -> None:
        """Serve this event loop. What the last one left unanswered is sent again."""
        if loop is self._loop:
            return
        if self._loop is not None and not self._loop.is_closed():
            raise ClippoolError("an AsyncClient serves one event loop at a time; use Client from threads")
        self._loop, self._ticker, self.due = loop, ticker_of(loop), 0
        self._leave_links()
        if self._aside:  # a repeat on this channel may look for its stranded submits
            self._aside.bind(loop)
        for request in self._requests.values():
            request.link, request.left_on, request.retry_at = None, (), 0
        if self._requests:
            self._ticker.watch(self)
        self.on_new_loop()

    def _link_to(self, node: _Node) -> Link:
        if node.link is None:
            node.link = Link(self, node.address, self._ticker.now)
        return node.link

    def _place(self, request: Request) -> None:
        request.link = link = self._current.link or self._link_to(self._current)
        request.sent_at = self._ticker.now
        if link.transport:
            self._write(request, link.transport)

    def _write(self, request: Request, transport: Transport) -> None:
        try:
            if self.holders and not self._is_known and request.link:
                self._announce(request.link)
            if request.is_submit and request.link and isinstance(request.message, Call):
                transport.send(self._tries.begin(request.message))
                request.ends += ((request.link, request.link.sent_bytes),)
            else:
                request.write_to(transport)
        except (TypeError, ValueError, OverflowError) as error:  # it must hold up no other request
            refusal = Invalid(f"this call cannot be encoded: {error}")
            asyncio.get_running_loop().call_soon(self._finish, request, refusal)

    def _finish(self, request: Request, outcome: Outcome) -> None:
        if self._requests.pop(request.message.id, None):
            request.done(outcome)

    def _ping_timeout_s(self) -> float:
        """The time-out for a ping: twice the slowest recent one, so that busy nodes are not taken for
        dead."""
        fading = 0.5 ** ((time.monotonic() - self._slow_ping_at) / BUSY_HALF_LIFE_S)
        return max(PING_TIMEOUT_S, 2 * self._slow_ping_s * float(fading), self._patience_s)

    @property
    def _patience_s(self) -> float:
        """What a busy cluster has lately asked for. See `Ping`."""
        return self._granted_s if time.monotonic() - self._granted_at < PATIENCE_LASTS_S else 0

    def _is_silent(self, node: _Node) -> bool:
        return node.link is not None and node.link.silent_s(self._ticker.now) > self._ping_timeout_s()

    def _others(self) -> list[_Node]:
        """The nodes after the current one, in order, that are not known to be silent."""
        at = self._nodes.index(self._current)
        return [node for node in self._nodes[at + 1 :] + self._nodes[:at] if not self._is_silent(node)]

    def _node_of(self, link: Link) -> _Node:
        return next(node for node in self._nodes if node.link is link)

    def _blame(self, node: _Node, error: ClippoolError) -> None:
        node.error, node.failed_at = error, time.monotonic()
        if node is self._current:
            self._current = min(self._others(), key=lambda other: other.failed_at, default=node)

    def _retry(self, request: Request, error: ClippoolError) -> None:
        request.link, request.error, self.due = None, error, 0
        request.retries += 1
        rounds = request.retries // len(self._nodes)
        if request.retries % len(self._nodes):
            self._place(request)
        else:
            backoff_s = min(MIN_BACKOFF_S * 2 ** min(rounds, 16), MAX_BACKOFF_S)
            request.retry_at = time.monotonic() + backoff_s * _jitter(0.5, 1)

    def link_ready(self, link: Link) -> None:
        self.reached = True
        self._node_of(link).error = None
        self._announce(link)
        for request in self._requests.values():
            if request.link is link and link.transport:
                self._write(request, link.transport)

    def _announce(self, link: Link) -> None:
        """A client with no reporter asks to be checked too: it may open one and report at any moment."""
        is_new = bool(self.holders) and not self._is_known
        self._is_known |= link.announce(is_new) and is_new

    def _rejoin(self) -> None:
        """An idle client with a reporter connects again at once, or no node could ask it."""
        if not (self._rejoining and self._rejoining.message.id in self._requests):
            self._rejoining = Request(Ping(0), math.inf)
            self.send(self._rejoining, lambda _: None)

    def link_asked(self, link: Link, call_id: int) -> bool:
        if request := self._requests.get(call_id):
            request.confirmed_to |= {link}
        return bool(request)

    def link_checked(self, link: Link, marks: list[bytes]) -> None:
        self.checks[link] = marks
        self.answer_checks()

    def answer_checks(self) -> None:
        """Call whenever a reporter may have got rid of some reports."""
        for link, marks in list(self.checks.items()):
            if not (link.transport and sum(holds(marks) for holds in self.holders)):
                self.checks.pop(link, None)
                link.clear()

    def link_lost(self, link: Link, error: ClippoolError) -> None:
        node = self._node_of(link)
        node.link = None
        self.reached |= link.reached
        self._blame(node, error)
        for request in [request for request in self._requests.values() if request.link is link]:
            # A node that is cut off may not know a new token, so the others are asked too.
            if isinstance(error, Unauthorized) and request.retries + 1 >= len(self._nodes):
                self._finish(request, error)
            else:
                self._retry(request, error)
        # A node that is short of connections says so before it closes an idle one.
        if self.holders and link.is_announced and not (self.closed or isinstance(link.unfit, Overloaded)):
            self._rejoin()

    def link_answered(self, link: Link, answer: Saved | Answer) -> None:
        request = self._requests.get(answer.id)
        if request and request.ends and isinstance(request.message, Call) and isinstance(answer, Answer):
            self._tries.end(request.message, answer)
        if request is None:
            link.stranded.pop(answer.id, None)
            if answer.id == PING_ID:
                if isinstance(answer, Answer) and not link.unfit and link is self._current.link:
                    self._granted_s, self._granted_at = (
                        min(answer.retry_after_s or 0, MAX_BUSY_S),
                        time.monotonic(),
                    )
                self._ping_answered(link)
        elif request.confirmed_to and request.confirmed_to != {link} and _is_refusal(answer):
            # Another try has found that it can act, perhaps later than this one, so only a new try can tell.
            self._hang_up_on_other_tries(request, link)
            request.confirmed_to = frozenset()
            self._place(request)
        elif isinstance(answer, Saved) or answer.status not in (Unavailable.status, Overloaded.status):
            del self._requests[answer.id]
            if isinstance(answer, Saved):
                self._usual_s += (min(self._ticker.now - request.sent_at, MAX_USUAL_S) - self._usual_s) / 4
            # A paused node would take a saved report for a new one, and keep it as late had it lost since.
            now, is_saved = self._ticker.now, isinstance(answer, Saved)
            is_paused = is_saved and any(one.silent_s(now) > PING_TIMEOUT_S for one in request.left_on)
            if request.left_on and (is_paused or _may_change(request, answer)):
                self._hang_up_on_other_tries(request, link)
            request.link = link
            request.done(answer)
        elif request.link is link:
            self._turned_away(request, link, error_of(answer))
        elif link in request.left_on:
            at = request.left_on.index(link)
            request.left_on = request.left_on[:at] + request.left_on[at + 1 :]

    def _hang_up_on_other_tries(self, request: Request, answering: Link) -> None:
        """A node drops what it reads after that. Read later, it could be taken though it was refused."""
        tried, request.left_on = [*request.left_on, *filter(None, [request.link])], ()
        if answering in tried and request.link:
            tried.remove(answering)
        for link in tried:
            link.drop("has not answered a request that another node has")

    def _is_answering(self, link: Link) -> bool:
        return bool(link.transport) and not link.unfit and link.silent_s(self._ticker.now) <= PING_TIMEOUT_S

    def _turned_away(self, request: Request, link: Link, error: ClippoolError) -> None:
        if not isinstance(error, Overloaded):
            self._blame(self._node_of(link), error)
            self._retry(request, error)
            return
        request.link, request.error, self.due = None, error, 0
        # A node that was only busy will answer its try. A hang-up would repeat all its other calls too.
        if request.is_submit and request.left_on and self._is_answering(request.left_on[-1]):
            request.link, request.left_on = request.left_on[-1], request.left_on[:-1]
            return
        if request.is_submit and isinstance(call := request.message, Call):
            links = filter(None, (node.link for node in (*self._nodes, *self._beside)))
            request.left_on += tuple(one for one in links if call.target in one.stranded.values())
        if request.left_on and request.is_submit:  # the next 429 fences any try that has been read by now
            self._hang_up_on_other_tries(request, link)
            self._place(request)
            return
        request.retry_at = time.monotonic() + error.retry_after_s * _jitter(1, 1.25)
        if request.retry_at + LAST_TRY_S * request.is_submit > request.deadline:
            self._finish(request, error)

    def _ping_answered(self, link: Link) -> None:
        now, ping_timeout_s = self._ticker.now, self._ping_timeout_s()
        if ping_timeout_s / 2 < (ping_s := now - link.pinged_at) < MAX_BUSY_S:
            self._slow_ping_s, self._slow_ping_at = ping_s, time.monotonic()
        if link.unfit:
            self._node_of(link).failed_at = time.monotonic()
            return
        if self._returning and link is self._nodes[0].link:
            self._returning, self._current = False, self._nodes[0]
        if self._rescuing:
            self._rescuing = False
            for request in self._requests.values():
                if request.stuck(now, self._ping_timeout_s()):
                    self._current = self._node_of(link)
                    request.moves += 1
                    if request.link and request.link.transport:
                        request.left_on += (request.link,)
                    self._place(request)

    def tick(self) -> None:
        now, real_now = self._ticker.now, time.monotonic()
        if self._current is self._nodes[0]:
            self._home_at = real_now
        elif real_now - self._home_at > RETURN_S and not self.closed:
            self._home_at, self._returning = real_now, True
            self._link_to(self._nodes[0]).ping(now)
        if self._rejoining and not self.holders:
            self.abandon(self._rejoining)
        if not self._requests:
            self._ticker.watched.discard(self)
            return
        hopeless = not self.reached and all(node.error for node in self._nodes)
        most_retries = FIRST_CONTACT_ROUNDS * len(self._nodes)
        overdue: dict[Link, list[Request]] = {}
        given_up, self.due = [], now + REST_S_PER_REQUEST * len(self._requests)
        for request in list(self._requests.values()):
            if real_now > request.deadline or (hopeless and request.retries >= most_retries):
                self._finish(request, self.why_unanswered(request))
                given_up.append(request)
            elif request.link is None:
                if real_now >= request.retry_at:
                    self._place(request)
            elif now - request.sent_at >= request.overdue_s:
                overdue.setdefault(request.link, []).append(request)
                if request.on_overdue:
                    request.on_overdue(request, now - request.sent_at)
        for link, requests in overdue.items():
            self._check_on(link, requests)
        if overdue:
            self._close_dead_links()
        self._hang_up_on(given_up)

    @property
    def late_after_s(self) -> float:
        """The time after which a receipt is later than usual."""
        return max(USUAL_MARGIN * self._usual_s, self._patience_s)

    def _check_on(self, link: Link, overdue: list[Request]) -> None:
        now = self._ticker.now
        if link.transport and now - min(request.sent_at for request in overdue) >= self.late_after_s:
            # The gap between pings doubles for as long as no new request falls overdue.
            waited_s = link.pinged_at - max(request.sent_at for request in overdue)
            if now - link.pinged_at >= max(
                min(waited_s, MAX_PING_GAP_S), OVERDUE_S, link.transport.min_ping_gap_s, self._patience_s
            ):
                link.ping(now)
        if not (link.unfit or link.silent_s(now) > PING_TIMEOUT_S):
            return
        ping_timeout_s = self._ping_timeout_s()
        if not any(request.stuck(now, ping_timeout_s) for request in overdue):
            return
        for node in (self._current, *self._others()):
            if node.link is link or time.monotonic() - node.failed_at < AVOID_S:
                continue
            if not self._is_silent(node):
                self._rescuing = True
                self._link_to(node).ping(now)
                return
        if self._is_lone and (count := len(self._nodes)) < MAX_LONE_LINKS:
            least_s = max(LONE_GAP_S * (count - 1), ping_timeout_s)
            if all(node.link and node.link.silent_s(now) > least_s for node in self._nodes):
                self._nodes.append(_Node(link.address))

    def _close_dead_links(self) -> None:
        for node in self._nodes:
            if node.link and (silent_s := node.link.silent_s(self._ticker.now)) > DEAD_S:
                size = sum(request.size for request in self._requests.values() if request.link is node.link)
                if silent_s > DEAD_S + size / SLOWEST_BYTES_PER_S:
                    node.link.close(Unavailable(f"{node.address.url} has not answered for {silent_s:.0f} s"))
