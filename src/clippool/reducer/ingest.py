"""Gathers clients' reports into batches, and answers each request once its replicas have voted."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from clippool.model.errors import Overloaded, Unavailable
from clippool.model.report import Receipt, Refusal, packed
from clippool.protocol.batch import Batch, Routes
from clippool.protocol.messages import Append
from clippool.protocol.partitions import PartitionMap
from clippool.protocol.tally import Part
from clippool.protocol.timing import FAILURE_TIMEOUT_S, TICK_S, backoff_s
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Clock
from clippool.reducer.tasks import resolve

MAX_BACKLOG_BYTES = 64 * 2**20
MAX_BATCH_BYTES = 2**19  # a batch this large goes without waiting for more
WINDOW_BYTES = 2**21  # on their way at once, so that a replica's turn of the loop stays short
# A batch costs each replica a frame and a sync. So a trickle (requests that keep coming with no lull) is
# gathered for longer than a burst. The time grows with the number of reducers.
MIN_GATHER_S, MIN_TIMER_S = 0.002, 0.001
GATHER_S, GATHER_S_PER_REDUCER = 0.0145, 0.0005
STRETCH_BELOW_IDLE_SHARES, STRETCH_SLACK = (
    (0.6, 0.45, 0.35, 0.25),
    0.1,
)  # a busy loop takes several rounds as one
MAX_ROUND_S = 0.1  # under the quiet that ends a job's drain
LULL_SHARE, TRICKLE_AFTER_S = 0.5, 0.1
TRICKLE_REQUESTS = 16  # in one batch, for `on_trickle`

Done = Callable[[list[Refusal], list[int]], None]  # gets the `refused` and `conflicting` of a `Receipt`


@dataclass
class Gathered:
    chunks: list[bytes] = field(default_factory=list)
    names: list[str] = field(default_factory=list)
    name_counts: list[int] = field(default_factory=list)  # empty if each chunk has one name
    teams: list[int] = field(default_factory=list)  # for each name
    callbacks: list[Done] = field(default_factory=list)
    size_bytes: int = 0


class Ingest:
    def __init__(self, peers: Peers, clock: Clock) -> None:
        self.backlog_bytes = self.reports_received = self.reports_refused = 0
        self._peers, self._clock, self._now, self._loop = peers, clock, clock.now, asyncio.get_running_loop()
        self._routes: Routes | None = None
        self._gathered: dict[tuple[tuple[str, ...], bool], Gathered] = {}
        self._batches: dict[Batch, list[Done]] = {}
        self._queued: deque[tuple[Batch, list[Done], bool]] = deque()
        self._window: dict[Batch, float] = {}  # those that a live replica has yet to answer, and since when
        self._window_bytes = 0
        self._retrying: set[Batch] = set()
        self._is_send_due = self._is_trickle = False
        self._gather_s, self._stretch = GATHER_S, 1
        self._sent_at = self._settled_at = self._busy_since = -math.inf
        self.on_trickle: Callable[[float], None] = lambda lasts_s: None
        self._stamp = 1

    def set_map(self, partition_map: PartitionMap) -> None:
        self._routes = Routes(partition_map)
        self._gather_s = GATHER_S + GATHER_S_PER_REDUCER * len(partition_map.planned_for)

    def submit(
        self,
        worker: str,
        rows: bytes,
        metrics: tuple[str, ...],
        done: Done,
        assigned: bool = False,
        team: int = 0,
    ) -> None:
        """`rows` is whole reports, packed in version 2. Each is saved unless `done` gets its refusal.

        `team` is the `team_key` of the caller's team.
        """
        if not (gathered := self._gathered.get((metrics, assigned))):
            gathered = self._gather(metrics, assigned)
        gathered.chunks.append(rows)
        gathered.names.append(worker)
        gathered.teams.append(team)
        gathered.callbacks.append(done)
        gathered.size_bytes += len(rows)
        if gathered.size_bytes > MAX_BATCH_BYTES:
            self._start(metrics, assigned)

    async def save(
        self, worker: str, rows: bytes, metrics: tuple[str, ...], assigned: bool = False, team: int = 0
    ) -> Receipt:
        future: asyncio.Future[tuple[list[Refusal], list[int]]] = self._loop.create_future()
        self.submit(worker, rows, metrics, lambda *answer: resolve(future, answer), assigned, team)
        refused, conflicting = await future
        return Receipt(len(rows) // packed(len(metrics) or 1).size - len(refused), refused, conflicting)

    def _gather(self, metrics: tuple[str, ...], assigned: bool) -> Gathered:
        if not self._routes:
            raise Unavailable("this node is waiting for the partition map")
        if self.backlog_bytes > MAX_BACKLOG_BYTES:
            raise Overloaded("too many reports wait for their replicas", 1)
        if not self._is_send_due:
            self._is_send_due = True
            if (wait_s := self._wait_s()) > MIN_TIMER_S:
                self._loop.call_later(wait_s, self._send_gathered)
            else:
                self._loop.call_soon(self._send_gathered)
        return self._gathered.setdefault((metrics, assigned), Gathered())

    @property
    def _round_s(self) -> float:
        return self._gather_s * min(self._stretch, max(MAX_ROUND_S // self._gather_s, 1))

    def _wait_s(self) -> float:
        now = self._now()
        if self._is_trickle:  # a stall is no lull, and clients that wait for receipts send nothing
            is_lull = not self._batches and now - self._settled_at > self._gather_s
        else:
            is_lull = now - self._sent_at > self._gather_s * LULL_SHARE
        if is_lull:
            self._busy_since = now
        self._is_trickle = now - self._busy_since > TRICKLE_AFTER_S or self._stretch > 1
        if not self._is_trickle:
            return self._sent_at + MIN_GATHER_S - now
        # All reducers send at the same times of day, so that a replica takes their frames together.
        wait_s = -self._clock.wall_ns() / 1e9 % self._round_s
        return wait_s if now + wait_s > self._sent_at + MIN_GATHER_S else wait_s + self._round_s

    def _send_gathered(self) -> None:
        self._is_send_due, self._sent_at = False, self._now()
        if self._is_trickle and sum(len(one.chunks) for one in self._gathered.values()) >= TRICKLE_REQUESTS:
            self.on_trickle(2 * self._round_s)
        for kind in list(self._gathered):
            self._start(*kind, self._is_trickle)

    def _start(self, metrics: tuple[str, ...], assigned: bool, is_trickle: bool = False) -> None:
        gathered = self._gathered.pop((metrics, assigned))
        self._stamp = max(self._clock.wall_ns(), self._stamp + 1)
        batch = Batch(
            metrics,
            assigned,
            gathered.chunks,
            gathered.names,
            self._stamp,
            self._now(),
            gathered.name_counts,
            gathered.teams,
        )
        self.backlog_bytes += batch.rows.nbytes
        self.reports_received += len(batch.rows)
        self._queued.append((batch, gathered.callbacks, is_trickle))
        self._fill_window()

    def _fill_window(self) -> None:
        while self._queued and self._window_bytes < WINDOW_BYTES:
            batch, self._batches[batch], is_trickle = self._queued.popleft()
            self._window[batch] = batch.started_at = self._now()
            self._window_bytes += batch.rows.nbytes
            self._send(batch, is_trickle)

    def _leave_window(self, batch: Batch) -> None:
        if self._window.pop(batch, None) is not None:
            self._window_bytes -= batch.rows.nbytes
            self._fill_window()

    @property
    def delay_s(self) -> float:
        return self._now() - self._queued[0][0].started_at if self._queued else 0

    def _routes_for(self, is_trickle: bool) -> Routes | None:
        return self._routes

    def _send(self, batch: Batch, is_trickle: bool = False) -> None:
        routes = self._routes_for(is_trickle)
        frames = list(batch.frames(routes, self._now())) if routes and batch.unsent else []
        for _, _, frame in frames:
            if isinstance(frame, Append):
                frame.is_trickle = is_trickle
        batch.awaited.update(reducer for reducer, _, _ in frames)
        for reducer, parts, frame in frames:
            self._peers.ask(reducer, frame, partial(self._on_answer, batch, reducer, parts))
        if batch.tries > 1 or not frames:
            self._answer(batch)
        if not batch.awaited:
            self._leave_window(batch)

    def _on_answer(self, batch: Batch, reducer: str, parts: list[Part], answer: object) -> None:
        if batch in self._batches:
            is_stuck = batch.on_answer(reducer, parts, answer, self._peers)
            if batch.is_settled:
                self._answer(batch)
            elif is_stuck and batch not in self._retrying:
                self._retrying.add(batch)
                self._loop.call_later(backoff_s(batch.tries), self._review, batch)
        batch.awaited.discard(reducer)
        if not any(map(self._peers.is_live, batch.awaited)):
            self._leave_window(batch)

    def _review(self, batch: Batch) -> None:
        self._retrying.discard(batch)
        if batch in self._batches:
            for reducer, doubt in batch.review(self._peers, self._now()):
                self._peers.tell(reducer, doubt)
            self._send(batch)

    def tick(self, idle_share: float) -> None:
        """Requests whose replicas have voted must not wait for those of a slow or dead set."""
        self._stretch = 1 + sum(
            idle_share < share + STRETCH_SLACK * (self._stretch > step)
            for step, share in enumerate(STRETCH_BELOW_IDLE_SHARES, 1)
        )
        for batch, sent_at in list(self._window.items()):  # one sick replica must not set the pace
            if self._now() - sent_at > FAILURE_TIMEOUT_S + 4 * max(
                map(self._peers.lag_s, batch.awaited), default=0
            ):
                self._leave_window(batch)
        old = self._now() - TICK_S
        for batch in [one for one in self._batches if one.started_at < old and one not in self._retrying]:
            self._review(batch)

    def _answer(self, batch: Batch) -> None:
        if (callbacks := self._batches.get(batch)) is None:
            return
        if batch.is_settled:
            del self._batches[batch]
            self._settled_at = self._now()
            self.backlog_bytes -= batch.rows.nbytes
        for number, refused, conflicting in batch.answers():
            self.reports_refused += len(refused)
            callbacks[number](refused, conflicting)
