"""Takes clients' reports, gathers them, and sends one frame to each replica that they concern.

A report is sent again only after a replica has said "not now", or a link has broken. Silence alone repeats
nothing, since a busy peer would then get the busier.
"""

import asyncio
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.errors import Overloaded
from clippool.model.report import Refusal, why_invalid
from clippool.model.rows import Rows, are_valid, report_dtype
from clippool.model.spec import key_of
from clippool.protocol.batch import REFUSALS, Part, Routes, frames_of, tally
from clippool.protocol.messages import Ack, Append, Doubt
from clippool.protocol.partitions import PartitionMap
from clippool.protocol.timing import CALL_TIMEOUT_S, FAILURE_TIMEOUT_S, RETRY_S
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Clock
from clippool.reducer.tasks import resolve

MAX_BACKLOG_BYTES = 64 * 2**20
MAX_BATCH_BYTES = 2**20  # a batch this large goes without waiting for more
GATHER_S, GATHER_S_PER_PEER = 0.004, 0.0004  # between batches; each peer costs a frame and an answer
SAVE_TIMEOUT_S = 3 * CALL_TIMEOUT_S  # while enough replicas are alive
DOUBT_FROM_TRY = 2

Done = Callable[[list[Refusal]], None]
Kind = tuple[tuple[str, ...], bool]  # the metrics' names, and whether the shards were assigned


class _Request:
    """A client's reports while some of them wait for another try."""

    __slots__ = ("done", "refused", "waiting")

    def __init__(self, done: Done) -> None:
        self.done, self.waiting = done, 0
        self.refused: list[Refusal] = []


class _Batch:
    """Requests gathered together. Rows are known by their place in the order in which they came."""

    def __init__(self, kind: Kind, now: float) -> None:
        self.kind, self.started_at = kind, now
        self.chunks: list[bytes] = []
        self.names: list[str] = []
        self.callbacks: list[Done] = []
        self.size_bytes = 0
        self.ends: list[int] = []
        self.requests: dict[int, _Request] = {}  # by number: those with a refusal, or a row still unsettled
        self.unsettled = 0

    def request_at(self, place: int) -> tuple[_Request, int]:
        """With the row's index in it."""
        number = bisect_right(self.ends, place)
        if not (request := self.requests.get(number)):
            request = self.requests[number] = _Request(self.callbacks[number])
        return request, place - (self.ends[number - 1] if number else 0)

    def refuse(self, place: int, code: str, detail: str) -> None:
        request, index = self.request_at(place)
        request.refused.append(Refusal(index, code, detail))  # type: ignore[arg-type]


class _Try:
    """One sending of some of a batch's rows, under one map. The rows are in the order of `parts`."""

    def __init__(
        self, batch: _Batch, rows: Rows, numbers: NDArray[np.int64], places: NDArray[np.int64], count: int
    ) -> None:
        self.batch, self.rows, self.numbers, self.places, self.count = batch, rows, numbers, places, count
        self.parts: list[Part] = []
        self.awaited: set[str] = set()
        self.open_parts = 0
        self.sent_at = 0.0
        self.stamp = 0


class Ingest:
    def __init__(self, peers: Peers, clock: Clock) -> None:
        self.backlog_bytes = self.reports_received = self.reports_refused = 0
        self._peers, self._clock, self._now, self._loop = peers, clock, clock.now, asyncio.get_running_loop()
        self._routes: Routes | None = None
        self._gathering: dict[Kind, _Batch] = {}
        self._tries: dict[_Try, None] = {}
        self._timer: asyncio.Handle | None = None
        self._next_send_at = 0.0
        self._last_stamp = 0

    def set_map(self, partition_map: PartitionMap) -> None:
        self._routes = Routes(partition_map)

    @property
    def delay_s(self) -> float:
        return self._now() - next(iter(self._tries)).sent_at if self._tries else 0

    def submit(self, worker: str, rows: bytes, metrics: tuple[str, ...], done: Done, assigned: bool = False) -> None:
        """`rows` is whole reports, packed in version 2. Each is saved unless `done` gets its refusal."""
        if self.backlog_bytes > MAX_BACKLOG_BYTES:
            raise Overloaded("too many reports wait for their replicas", 1)
        if not (batch := self._gathering.get(kind := (metrics, assigned))):
            batch = self._gathering[kind] = _Batch(kind, self._now())
            if not self._timer:
                wait_s = self._next_send_at - batch.started_at
                self._timer = self._loop.call_later(wait_s, self._send) if wait_s > 0.001 else self._loop.call_soon(self._send)
        batch.chunks.append(rows)
        batch.names.append(worker)
        batch.callbacks.append(done)
        batch.size_bytes += len(rows)
        self.backlog_bytes += len(rows)
        if batch.size_bytes > MAX_BATCH_BYTES:
            self._start(self._gathering.pop(kind))

    async def save(self, worker: str, rows: bytes, metrics: tuple[str, ...], assigned: bool = False) -> list[Refusal]:
        future: asyncio.Future[list[Refusal]] = self._loop.create_future()
        self.submit(worker, rows, metrics, partial(resolve, future), assigned)
        return await future

    def _send(self) -> None:
        gathered, self._gathering, self._timer = self._gathering, {}, None
        peers = sum(map(self._start, gathered.values()))
        self._next_send_at = self._now() + GATHER_S + GATHER_S_PER_PEER * peers

    def _start(self, batch: _Batch) -> int:
        """Gives the number of frames sent."""
        dtype = report_dtype(len(batch.kind[0]) or 1)
        rows = np.frombuffer(b"".join(batch.chunks), dtype)
        counts = [len(chunk) // dtype.itemsize for chunk in batch.chunks]
        batch.ends, batch.chunks = list(accumulate(counts)), []
        numbers, places = np.arange(len(counts)).repeat(counts), np.arange(len(rows))
        self.reports_received += len(rows)
        if not (valid := _are_well_formed(rows, batch.kind[0])).all():
            for place in places[~valid].tolist():
                batch.refuse(place, "invalid", _why_malformed(rows[place], batch.kind[0]))
            rows, numbers, places = rows.compress(valid), numbers[valid], places[valid]
        self._last_stamp = max(self._clock.wall_ns(), self._last_stamp + 1, 2)
        attempt = _Try(batch, rows, numbers, places, 0)
        attempt.stamp, batch.unsettled = self._last_stamp, len(rows)
        return self._send_try(attempt)

    def _send_try(self, attempt: _Try) -> int:
        batch, routes = attempt.batch, self._routes
        if not routes or not len(attempt.rows):
            self._settle(attempt, [(place, "unavailable", "this node is starting") for place in attempt.places.tolist()], [])
            return 0
        order, attempt.parts = routes.split(attempt.rows)
        if order is not None:
            attempt.rows, attempt.numbers = attempt.rows.take(order), attempt.numbers.take(order)
            attempt.places = attempt.places.take(order)
        keys = np.array(list(map(key_of_worker, batch.names)), np.uint64).take(attempt.numbers)
        rows, workers, size = attempt.rows.tobytes(), keys.tobytes(), attempt.rows.itemsize
        frames = frames_of(attempt.parts)
        attempt.open_parts, attempt.awaited, attempt.sent_at = len(attempt.parts), set(frames), self._now()
        self._tries[attempt] = None
        names = batch.names
        named = list(map(names.__getitem__, attempt.numbers.tolist())) if len(names) * len(frames) > 3 * len(keys) else None
        for reducer, parts in frames.items():
            frame = Append(
                routes.version,
                attempt.stamp,
                *batch.kind,
                b"".join([rows[part.start * size : part.end * size] for part in parts]),
                b"".join([workers[part.start * 8 : part.end * 8] for part in parts]),
                [name for part in parts for name in named[part.start : part.end]] if named else names,
            )
            self._peers.ask(reducer, frame, partial(self._on_answer, attempt, reducer, parts))
        return len(frames)

    def _on_answer(self, attempt: _Try, reducer: str, parts: list[Part], answer: object) -> None:
        attempt.awaited.discard(reducer)
        if not attempt.open_parts:
            return
        if isinstance(answer, Ack):
            tally(reducer, parts, answer)
        is_stuck = False
        for part in parts:
            if not part.is_done:
                part.is_done = part.is_decided()
                attempt.open_parts -= part.is_done
                is_stuck |= not part.is_done and not self._may_be_decided(attempt, part)
        if not attempt.open_parts:
            self._conclude(attempt, attempt.parts)
        elif is_stuck:
            self._split_off(attempt)

    def _may_be_decided(self, attempt: _Try, part: Part) -> bool:
        """Whether answers that are still expected could settle it."""
        expected = sum(name in attempt.awaited and self._peers.is_live(name) for name in part.reducers)
        return bool(expected) and len(part.acks) + expected >= part.quorum

    def tick(self) -> None:
        """Requests whose replicas have answered must not wait for those of a slow or dead set."""
        now = self._now()
        for attempt in [one for one in self._tries if now - one.sent_at > FAILURE_TIMEOUT_S / 4]:
            if attempt in self._tries:
                self._split_off(attempt)

    def _split_off(self, attempt: _Try) -> None:
        """Conclude the parts that are decided, or that no expected answer would decide."""
        now = self._now()
        is_late = now - attempt.batch.started_at > SAVE_TIMEOUT_S
        ended = []
        for part in attempt.parts:
            # A replica that is only silent may still answer, and a second frame would not reach it sooner.
            has_answered_no = bool(part.exceptions) or len(part.acks) + len(attempt.awaited.intersection(part.reducers)) < len(part.reducers)
            is_stuck = not part.is_done and not self._may_be_decided(attempt, part)
            if part.is_done or is_late or (is_stuck and (has_answered_no or self._is_hopeless(part))):
                attempt.open_parts -= not part.is_done
                part.is_done = True
                ended.append(part)
        if ended:
            attempt.parts = [part for part in attempt.parts if not part.is_done]
            self._conclude(attempt, ended)

    def _is_hopeless(self, part: Part) -> bool:
        return sum(not self._peers.is_lost(name) for name in part.reducers) < part.quorum

    def _conclude(self, attempt: _Try, parts: Sequence[Part]) -> None:
        batch, refusals, again = attempt.batch, [], list[int]()
        is_late = self._now() - batch.started_at > CALL_TIMEOUT_S
        for part in parts:
            unsettled = [] if len(part.acks) >= part.quorum else list(range(part.start, part.end))
            for row in part.exceptions if not unsettled else ():
                if not (verdict := part.verdict(row)):
                    unsettled.append(row)
                elif code := REFUSALS.get(verdict[0]):
                    refusals.append((attempt.places.item(row), code, verdict[1]))
            if unsettled and (is_late or self._is_hopeless(part)):
                detail = f"fewer than {part.quorum} of its job's replicas can take it now"
                refusals += [(place, "unavailable", detail) for place in attempt.places[unsettled].tolist()]
            elif unsettled:
                again += unsettled
                if attempt.count >= DOUBT_FROM_TRY and part.exceptions:
                    doubt = Doubt(np.unique(attempt.rows["job"][unsettled]).tolist())
                    for reducer in part.reducers:
                        self._peers.tell(reducer, doubt)
        if not attempt.open_parts:
            self._tries.pop(attempt, None)
            attempt.parts = []
        self._settle(attempt, refusals, sorted(again), parts)

    def _settle(self, attempt: _Try, refusals: list[tuple[int, str, str]], again: list[int], parts: Sequence[Part] = ()) -> None:
        pass


def key_of_worker(name: str) -> int:
    return key_of(name) if name else 0
