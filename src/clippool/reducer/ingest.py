"""Gathers clients' reports into batches, and answers each request once its replicas have voted.

As a relay, a reducer does the same with other reducers' frames for its requests.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from clippool.model.errors import Overloaded, Unavailable
from clippool.model.report import Receipt, Refusal, packed
from clippool.protocol.batch import RELAY_SILENT_S, VOTES, Batch, Routes
from clippool.protocol.linger import SLOT_S, Linger, round_s
from clippool.protocol.messages import Ack, Forward, Nothing, Vote
from clippool.protocol.partitions import PartitionMap
from clippool.protocol.tally import Part
from clippool.protocol.timing import FAILURE_TIMEOUT_S, TICK_S, backoff_s
from clippool.reducer.peers import Peers, Reply
from clippool.reducer.ports import Clock
from clippool.reducer.relay import Relays
from clippool.reducer.tasks import resolve

MAX_BACKLOG_BYTES = 64 * 2**20
MAX_BATCH_BYTES = 2**19  # a batch this large goes without waiting for more
WINDOW_BYTES = 2**21  # on their way at once, so that a replica's turn of the loop stays short
MIN_TIMER_S = 0.001
RELAY_WAIT_SHARE = 0.2  # of a round: by then the other reducers' frames have come

Done = Callable[[list[Refusal], list[int]], None]  # gets the `refused` and `conflicting` of a `Receipt`
Kind = tuple[tuple[str, ...], bool]  # the reports' metrics, and whether they were assigned


@dataclass(slots=True)
class Gathered:
    chunks: list[bytes] = field(default_factory=list)
    names: list[str] = field(default_factory=list)
    name_counts: list[int] = field(default_factory=list)  # empty if each chunk has one name
    teams: list[int] = field(default_factory=list)  # for each name
    callbacks: list[Done] = field(default_factory=list)
    size_bytes: int = 0
    is_forwarded: bool = False


class Reporters:
    """The sockets of clients that send reports, which need not be watched while a batch gathers."""

    def pause(self) -> None:
        """Their messages may wait for `read`."""

    def read(self) -> None:
        pass

    def resume(self) -> None:
        pass


class Ingest:
    def __init__(self, peers: Peers, clock: Clock) -> None:
        self.backlog_bytes = self.reports_received = self.reports_refused = 0
        self._peers, self._clock, self._now, self._loop = peers, clock, clock.now, asyncio.get_running_loop()
        self.reporters, self._linger, self._relays = Reporters(), Linger(), Relays(peers)
        self._routes: Routes | None = None
        self._gathered: dict[Kind, Gathered] = {}
        self._forwarded: dict[Kind, Gathered] = {}
        self._batches: dict[Batch, Gathered] = {}
        self._queued: deque[tuple[Batch, Gathered]] = deque()
        self._window: dict[Batch, float] = {}  # those that a live replica has yet to answer, and since when
        self._window_bytes = 0
        self._retrying: set[Batch] = set()
        self._is_gathering = self._is_relaying = False
        self._sent_at = self._relayed_at = -math.inf
        self._frames = 1  # of the last round
        self._stamp = 1
        peers.handle(Forward, self._on_forward)

    def set_map(self, partition_map: PartitionMap) -> None:
        self._routes = Routes(partition_map)
        self._relays.set_map(partition_map)
        self._linger.reducers = self._routes.reducer_count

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
        if not (gathered := self._gathered.get(kind := (metrics, assigned))):
            self._check_room()
            gathered = self._gathered[kind] = Gathered()
            if not self._is_gathering:
                self._gather()
        gathered.chunks.append(rows)
        gathered.names.append(worker)
        gathered.teams.append(team)
        gathered.callbacks.append(done)
        gathered.size_bytes += len(rows)
        if gathered.size_bytes > MAX_BATCH_BYTES:
            self._start(kind, self._gathered.pop(kind))

    async def save(
        self, worker: str, rows: bytes, metrics: tuple[str, ...], assigned: bool = False, team: int = 0
    ) -> Receipt:
        future: asyncio.Future[tuple[list[Refusal], list[int]]] = self._loop.create_future()
        self.submit(worker, rows, metrics, lambda *answer: resolve(future, answer), assigned, team)
        refused, conflicting = await future
        return Receipt(len(rows) // packed(len(metrics) or 1).size - len(refused), refused, conflicting)

    def _check_room(self) -> None:
        if not self._routes:
            raise Unavailable("this node is waiting for the partition map")
        if self.backlog_bytes > MAX_BACKLOG_BYTES:
            raise Overloaded("too many reports wait for their replicas", 1)

    # When to send

    def _gather(self) -> None:
        now, self._is_gathering = self._now(), True
        wait_s = self._linger.wait_s(now, self._clock.wall_ns() / 1e9, self._frames)
        if wait_s > MIN_TIMER_S:
            self.reporters.pause()
            self._wait_until(now + wait_s, is_round=not self._linger.has_budget(now))
        else:
            self._loop.call_soon(self._send_gathered, not self._linger.has_budget(now))

    def _wait_until(self, at: float, is_round: bool) -> None:
        """A long round reads its sockets on the way, or clients would take the silence for a failure."""
        if (wait_s := at - self._now()) > 1.5 * SLOT_S:
            self.reporters.read()
            self._loop.call_later(SLOT_S, self._wait_until, at, is_round)
        else:
            self._loop.call_later(wait_s, self._send_gathered, is_round)

    def _send_gathered(self, is_round: bool) -> None:
        self.reporters.read()
        now, gathered, self._gathered, self._is_gathering = self._now(), self._gathered, {}, False
        if gathered:
            size_bytes = sum(one.size_bytes for one in gathered.values())
            bytes_per_s = size_bytes / max(now - self._sent_at, SLOT_S)
            relays = self._relays.routes(bytes_per_s, now) if is_round else None
            frames = sum(self._start(kind, one, relays) for kind, one in gathered.items())
            self._linger.spend(now, frames)
            self._sent_at, self._frames = now, relays.reducer_count if relays else max(frames, 1)
        if gathered and is_round and not self._is_gathering:
            self._gather()  # more will come, and need not wake this process
        elif not self._is_gathering:
            self.reporters.resume()

    def _on_forward(self, _sender: str, frame: Forward, reply: Reply) -> None:
        try:
            self._check_room()
        except (Overloaded, Unavailable):
            reply(Nothing())
            return
        if not (gathered := self._forwarded.get(kind := (frame.metrics, frame.assigned))):
            gathered = self._forwarded[kind] = Gathered(is_forwarded=True)
        gathered.chunks.append(frame.rows)
        gathered.names += frame.names
        gathered.teams += frame.teams or [0] * len(frame.names)
        gathered.name_counts += frame.counts
        gathered.callbacks.append(partial(_acknowledge, reply))
        gathered.size_bytes += len(frame.rows)
        if gathered.size_bytes > MAX_BATCH_BYTES:
            self._start(kind, self._forwarded.pop(kind))
        elif not self._is_relaying:
            self._is_relaying, whole_s = True, round_s(self._relays.arcs or 1)
            wait_s = max(RELAY_WAIT_SHARE * whole_s, self._relayed_at + whole_s / 2 - self._now())
            self._loop.call_later(wait_s, self._send_forwarded)

    def _send_forwarded(self) -> None:
        forwarded, self._forwarded, self._is_relaying, self._relayed_at = (
            self._forwarded,
            {},
            False,
            self._now(),
        )
        for kind, gathered in forwarded.items():
            self._start(kind, gathered)

    # Batches on their way

    def _start(self, kind: Kind, gathered: Gathered, relays: Routes | None = None) -> int:
        """Gives the number of frames that it has sent so far."""
        self._stamp = max(self._clock.wall_ns(), self._stamp + 1)
        chunks, gathered.chunks = gathered.chunks, []
        batch = Batch(
            *kind, chunks, gathered.names, self._stamp, self._now(), gathered.name_counts, gathered.teams
        )
        self.backlog_bytes += batch.rows.nbytes
        if not gathered.is_forwarded:
            self.reports_received += len(batch.rows)
        if relays:  # it takes its place in the relay's window
            self._batches[batch] = gathered
            self._send(batch, relays)
        else:
            self._queued.append((batch, gathered))
            self._fill_window()
        return len(batch.awaited)

    def _fill_window(self) -> None:
        while self._queued and self._window_bytes < WINDOW_BYTES:
            batch, self._batches[batch] = self._queued.popleft()
            self._window[batch] = batch.started_at = self._now()
            self._window_bytes += batch.rows.nbytes
            self._send(batch, self._routes)

    def _leave_window(self, batch: Batch) -> None:
        if self._window.pop(batch, None) is not None:
            self._window_bytes -= batch.rows.nbytes
            self._fill_window()

    @property
    def delay_s(self) -> float:
        return self._now() - self._queued[0][0].started_at if self._queued else 0

    def _send(self, batch: Batch, routes: Routes | None) -> None:
        frames = list(batch.frames(routes, self._now())) if routes and batch.unsent else []
        batch.awaited.update([reducer for reducer, _, _ in frames])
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
        if gathered := self._batches.get(batch):
            for reducer, doubt in batch.review(self._peers, self._now()):
                self._peers.tell(reducer, doubt)
            if gathered.is_forwarded:
                batch.hand_back()
            for reducer in batch.awaited if batch.unsent else ():
                if self._peers.unheard_s(reducer) > RELAY_SILENT_S:
                    self._relays.note_missed(reducer, self._now())
            self._send(batch, self._routes)

    def tick(self) -> None:
        """Requests whose replicas have voted must not wait for those of a slow or dead set."""
        for batch, sent_at in list(self._window.items()):  # one sick replica must not set the pace
            lag_s = max(map(self._peers.lag_s, batch.awaited), default=0)
            if self._now() - sent_at > FAILURE_TIMEOUT_S + 4 * lag_s:
                self._leave_window(batch)
        old = self._now() - TICK_S
        for batch in [one for one in self._batches if one.started_at < old and one not in self._retrying]:
            self._review(batch)

    def _answer(self, batch: Batch) -> None:
        if not (gathered := self._batches.get(batch)):
            return
        if batch.is_settled:
            del self._batches[batch]
            self.backlog_bytes -= batch.rows.nbytes
        callbacks = gathered.callbacks
        for number, refused, conflicting in batch.answers():
            if refused and not gathered.is_forwarded:
                self.reports_refused += len(refused)
            callbacks[number](refused, conflicting)


def _acknowledge(reply: Reply, refused: list[Refusal], conflicting: list[int]) -> None:
    votes = [VOTES.get(one.code, Vote.RETRY) for one in refused]
    reply(Ack([one.index for one in refused], votes, [one.detail for one in refused], conflicting))
