"""Gathers clients' reports into batches, and answers each request once its replicas have voted.

As a relay, a reducer does the same with other reducers' frames for its requests.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby, islice

from clippool.model.errors import Overloaded, Unavailable
from clippool.model.presence import Presence
from clippool.model.provenance import Source, extra_bytes
from clippool.model.report import Receipt, Refusal, packed
from clippool.protocol.consensus.fences import SendingClock
from clippool.protocol.ingest.batch import VOTES, Batch, Routes
from clippool.protocol.ingest.ended_tokens import take_uris
from clippool.protocol.ingest.linger import MAX_GATHER_S, PAUSE_S, Linger, round_s
from clippool.protocol.ingest.memory import NO_ROOM_S
from clippool.protocol.ingest.tally import Part
from clippool.protocol.ingest.validation import take_rows
from clippool.protocol.messages import Ack, Append, Forward, Nothing, Vote
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.reports import crowding
from clippool.protocol.reports.singles import starts_with_rollout
from clippool.protocol.timing import FAILURE_TIMEOUT_S, TICK_S, backoff_s
from clippool.reducer.peers import Peers, Reply
from clippool.reducer.ports import Clock
from clippool.reducer.relay import Relays
from clippool.reducer.tasks import resolve
from clippool.reducer.wide import MAX_KINDS, MAX_PARTS, NEVER_WIDE_BYTES, Done, is_wide, parts_of

MAX_BACKLOG_BYTES = 64 * 2**20
MAX_BATCH_BYTES = 2**19  # a batch this large goes without waiting for more
WINDOW_BYTES = 2**22  # in flight at once, so that a replica's turn of the loop stays short
MAX_ROUND_S = 0.07  # plus one round, this must stay under `closing.DRAIN_QUIET_S`
BUSY_LAG_S = 0.005
RELAY_WAIT_SHARE = 0.2  # of a round, at most, for the other reducers' frames

logger = logging.getLogger(__name__)

Kind = tuple[str, ...]  # the reports' metrics
Lane = tuple[tuple[str, ...], bool, bool]  # the same, and whether they are single rollouts


@dataclass(slots=True)
class Gathered:
    chunks: list[bytes] = field(default_factory=list)
    names: list[Source] = field(default_factory=list)
    name_counts: list[int] = field(default_factory=list)  # empty if each chunk has one name
    teams: list[int] = field(default_factory=list)  # for each name
    callbacks: list[Done] = field(default_factory=list)
    size_bytes: int = 0
    extra_bytes: int = 0  # the part of that which is provenance
    is_forwarded: bool = False
    sent_ns: int = 0  # the earliest of the forwarded frames'
    stamp: int = 0  # if its request has waited
    is_resend: bool = False  # of rows that their closed jobs have, to which no limit applies
    uris: list[bytes] = field(default_factory=list)  # of the chunks' rows

    def of_sources(self, sources: Container[Source], are_wanted: bool) -> "Gathered":
        """Some of its requests, if each has one name."""
        part = Gathered()
        for request in zip(self.chunks, self.names, self.teams, self.callbacks, strict=True):
            if (request[1] in sources) == are_wanted:
                part.add(*request, 0 if isinstance(request[1], str) else extra_bytes(request[1]))
        return part

    def add(self, rows: bytes, source: Source, team: int, done: Done, extra: int) -> None:
        self.chunks.append(rows)
        self.names.append(source)
        self.teams.append(team)
        self.callbacks.append(done)
        self.size_bytes += len(rows) + extra
        self.extra_bytes += extra


class Reporters:
    """The sockets of clients that send reports, which need not be watched while a batch gathers."""

    def pause(self) -> None:
        """Stop watching the sockets. Their messages wait until `read`."""

    def read(self) -> None:
        pass

    def resume(self) -> None:
        pass


class Ingest:
    def __init__(self, peers: Peers, clock: Clock) -> None:
        self.backlog_bytes = self.reports_received = self.reports_refused = 0
        self._peers, self._clock, self._now, self._loop = peers, clock, clock.now, asyncio.get_running_loop()
        self.reporters, self._linger, self._relays = Reporters(), Linger(), Relays(peers)
        self._map: PartitionMap | None = None
        self._routes: Routes | None = None
        self._are_routes_stale = False
        self._gathered: dict[Lane, Gathered] = {}
        self._forwarded: dict[Lane, Gathered] = {}
        self._batches: dict[Batch, Gathered] = {}
        self._queued: deque[tuple[Batch, Gathered]] = deque()
        self._window: dict[Batch, float] = {}  # batches that a live replica has yet to answer, and since when
        self._window_bytes = 0
        self._parts: deque[tuple[Batch, Gathered]] = deque()  # of wide requests. Only the first is on its way
        self._retrying: set[Batch] = set()
        self._crowded: dict[int, bytes] = {}
        self.on_past_limits: Callable[[Append, list[Refusal], list[Refusal], list[int], Done], None]
        self.without_room: dict[int, float] = {}  # by a job's key, until when. See `ingest.memory`
        self._is_gathering, self._sent_at = False, -math.inf
        self._last_batch: Batch | None = None
        self._forwarded_at: dict[str, float] = {}  # by sender
        self._awaited: set[str] = set()  # those that sent in the last round, and have yet to in this one
        self._relay_timer: asyncio.TimerHandle | None = None
        self._stamp, self._sending = 1, SendingClock()
        peers.handle(Forward, self._on_forward)

    def set_map(self, partition_map: PartitionMap) -> None:
        self._routes = routes = Routes(partition_map, health=self._peers)
        self._map = partition_map
        self._relays.set_map(partition_map)
        self._linger.round_s = round_s(routes.reducer_count)

    def on_peer_change(self) -> None:
        self._are_routes_stale = True

    def submit(
        self,
        worker: Source,
        rows: bytes,
        metrics: tuple[str, ...],
        done: Done,
        team: int = 0,
        *,
        has_room: bool = False,
        stamp: int = 0,
    ) -> None:
        """`rows` is whole reports, packed in version 2. Each is saved unless `done` gets its refusal.

        `team` is the `team_key` of the caller's team. A call with several parts checks for room once, and
        then says `has_room`, so that it is refused whole or not at all. One that has waited has a `stamp`.
        """
        extra = extra_bytes(worker)
        if len(rows) > NEVER_WIDE_BYTES and is_wide(rows, len(metrics) or 1):
            if not has_room:
                self.check_room()
            self._start_in_parts((metrics, False, False), worker, rows, done, team, stamp)
            return
        if stamp:
            alone = Gathered([rows], [worker], teams=[team], callbacks=[done], extra_bytes=extra, stamp=stamp)
            self._start((metrics, False, False), alone)
            return
        if not (gathered := self._gathered.get(kind := (metrics, False, False))):
            if not has_room:
                self.check_room()
            gathered = self._gathered[kind] = Gathered()
            if not self._is_gathering:
                self._gather()
        gathered.add(rows, worker, team, done, extra)
        if gathered.size_bytes > MAX_BATCH_BYTES:
            self._start(kind, self._gathered.pop(kind))

    def submit_rollouts(
        self,
        sources: list[Source],
        rows: bytes,
        metrics: tuple[str, ...],
        done: Done,
        assigned: bool,
        uris: bytes = b"",
    ) -> None:
        """As `submit`, for at most `wide.MAX_JOBS` packed rollouts, each with its source.

        The caller has checked that there is room, and that their sender may report to their jobs. A job
        with a task takes only rows that are `assigned`.
        """
        if not (gathered := self._gathered.get(kind := (metrics, assigned, True))):
            gathered = self._gathered[kind] = Gathered()
            if not self._is_gathering:
                self._gather()
        runs = [(source, len(list(run))) for source, run in groupby(sources)]
        gathered.chunks.append(rows)
        gathered.names += [source for source, _ in runs]
        gathered.name_counts += [count for _, count in runs]
        gathered.teams += [0] * len(runs)
        gathered.callbacks.append(done)
        gathered.extra_bytes += (extra := sum(map(extra_bytes, set(sources))))
        gathered.uris.append(uris)
        gathered.size_bytes += len(rows) + len(uris) + extra
        if gathered.size_bytes > MAX_BATCH_BYTES:
            self._start(kind, self._gathered.pop(kind))

    async def save(
        self,
        worker: Source,
        rows: bytes,
        metrics: tuple[str, ...],
        team: int = 0,
        *,
        has_room: bool = False,
        stamp: int = 0,
    ) -> Receipt:
        future: asyncio.Future[tuple[list[Refusal], list[int]]] = self._loop.create_future()

        def done(refused: list[Refusal], conflicting: list[int]) -> None:
            resolve(future, (refused, conflicting))

        self.submit(worker, rows, metrics, done, team, has_room=has_room, stamp=stamp)
        refused, conflicting = await future
        return Receipt(len(rows) // packed(len(metrics) or 1).size - len(refused), refused, conflicting)

    async def save_kinds(
        self, worker: Source, kinds: dict[Kind, bytes], team: int, presence: Presence
    ) -> list[Receipt]:
        """One request's reports. Very many kinds go some at a time, with their stamps set on arrival."""
        if len(kinds) <= 1:
            return [await self.save(worker, rows, kind, team) for kind, rows in kinds.items()]
        self.check_room()
        stamp = self._take_stamps(len(kinds) * MAX_PARTS) if len(kinds) > MAX_KINDS else 0
        saving = (
            self.save(worker, rows, kind, team, has_room=True, stamp=stamp and stamp + at * MAX_PARTS)
            for at, (kind, rows) in enumerate(kinds.items())
        )
        receipts = await asyncio.gather(*islice(saving, MAX_KINDS))
        while len(receipts) < len(kinds):
            presence.check()
            receipts += await asyncio.gather(*islice(saving, MAX_KINDS))
        return receipts

    def resend(self, frame: Append, places: list[int], done: Done) -> None:
        """These rows of a frame that `on_past_limits` got."""
        rows = take_rows(frame, places).tobytes()
        names, teams = [frame.names[at] for at in places], memoryview(frame.teams).cast("Q")
        gathered = Gathered([rows], names, [1] * len(names), [teams[at] for at in places if teams], [done])
        gathered.extra_bytes, gathered.is_resend = sum(map(extra_bytes, set(names))), True
        gathered.uris.append(take_uris(frame, places))
        self._start((frame.metrics, frame.assigned, starts_with_rollout(rows)), gathered)

    def check_room(self) -> None:
        if not self._routes:
            raise Unavailable("this node is waiting for the partition map")
        if self.backlog_bytes > MAX_BACKLOG_BYTES:
            raise Overloaded("too many reports wait for their replicas", 1)

    # When to send

    def _gather(self) -> None:
        self._is_gathering = True
        if self._peers.lag_s(self._peers.name) < BUSY_LAG_S:
            self.reporters.pause()
        else:  # a busy loop never sleeps, so pausing saves nothing, and would delay pings
            self.reporters.resume()
        if self._linger.is_in_rounds:
            self._loop.call_later(self._linger.until_round_s(self._clock.wall_ns() / 1e9), self._on_round)
        else:
            self._loop.call_later(PAUSE_S, self._on_pause, 1, self._now())

    def hurry(self, marks: list[bytes]) -> None:
        """Send the requests that have one of these bytes now, with the others of their sources."""
        self.reporters.read()
        for kind, one in list(self._gathered.items()):
            held = b"".join(one.chunks)
            if not (found := [mark for mark in marks if mark in held]):
                continue
            del self._gathered[kind]
            if not one.name_counts:
                requests = zip(one.names, one.chunks, strict=True)
                sources = {name for name, rows in requests if any(mark in rows for mark in found)}
                if (rest := one.of_sources(sources, False)).chunks:
                    self._gathered[kind], one = rest, one.of_sources(sources, True)
            if one.chunks:
                self._start(kind, one)

    def _on_pause(self, requests: int, since: float) -> None:
        self.reporters.read()
        gathered = sum(len(one.chunks) for one in self._gathered.values())
        if gathered > requests and self._now() - since < MAX_GATHER_S:
            self._loop.call_later(PAUSE_S, self._on_pause, gathered, since)
        else:
            self._send_gathered(None)

    def _on_round(self) -> None:
        """A round is skipped while the last batch is on its way, so a busy cluster gets fewer frames."""
        self.reporters.read()
        now, last = self._now(), self._last_batch
        if last and last in self._batches and last.tries <= 1 and now - self._sent_at < MAX_ROUND_S:
            self._gather()
            return
        size_bytes = sum(one.size_bytes for one in self._gathered.values())
        if not size_bytes and last not in self._batches:
            self._linger.end_rounds()
        self._send_gathered(
            self._relays.routes(size_bytes / max(now - self._sent_at, self._linger.round_s), now)
        )

    def _send_gathered(self, relays: Routes | None) -> None:
        gathered, self._gathered, self._is_gathering = self._gathered, {}, False
        for kind, one in gathered.items():
            self._sent_at, self._last_batch = self._now(), self._start(kind, one, relays)
            self._linger.spend(self._sent_at, len(self._last_batch.awaited))
        if self._is_gathering:  # a refusal's callback has submitted more reports
            return
        if self._linger.is_in_rounds:
            self._gather()
        else:
            self.reporters.resume()

    def _on_forward(self, sender: str, frame: Forward, reply: Reply) -> None:
        try:
            self.check_room()
        except (Overloaded, Unavailable):
            reply(Nothing())
            return
        kind = frame.metrics, frame.assigned, starts_with_rollout(frame.rows)
        if not (gathered := self._forwarded.get(kind)):
            gathered = self._forwarded[kind] = Gathered(is_forwarded=True)
        gathered.sent_ns = min(filter(None, (gathered.sent_ns, frame.sent_ns)), default=0)
        gathered.chunks.append(frame.rows)
        gathered.names += frame.names
        gathered.teams += frame.teams or [0] * len(frame.names)
        gathered.name_counts += frame.counts
        gathered.callbacks.append(partial(_acknowledge, reply))
        gathered.extra_bytes += (extra := sum(map(extra_bytes, frame.names)))
        gathered.uris.append(frame.uris)
        gathered.size_bytes += len(frame.rows) + len(frame.uris) + extra
        if gathered.size_bytes > MAX_BATCH_BYTES:
            self._start(kind, self._forwarded.pop(kind))
        now, round_s = self._now(), self._linger.round_s
        if not self._relay_timer:
            self._awaited = {name for name, at in self._forwarded_at.items() if now - at < 1.5 * round_s}
            self._relay_timer = self._loop.call_later(RELAY_WAIT_SHARE * round_s, self._send_forwarded)
        self._forwarded_at[sender] = now
        if self._awaited == {sender}:
            self._relay_timer.cancel()
            self._loop.call_soon(self._send_forwarded)
        self._awaited.discard(sender)

    def _send_forwarded(self) -> None:
        forwarded, self._forwarded, self._relay_timer = self._forwarded, {}, None
        for kind, gathered in forwarded.items():
            self._start(kind, gathered)

    # Batches on their way

    def _take_stamps(self, count: int = 1) -> int:
        first = max(self._clock.wall_ns(), self._stamp + 1)
        self._stamp = first + count - 1
        return first

    def _batch_of(self, kind: Lane, gathered: Gathered) -> Batch:
        stamp = gathered.stamp or self._take_stamps()
        chunks, uris = gathered.chunks, b"".join(gathered.uris)
        gathered.chunks, gathered.uris = [], []
        batch = Batch(
            *kind[:2],
            chunks,
            gathered.names,
            stamp,
            self._now(),
            gathered.name_counts,
            gathered.teams,
            gathered.extra_bytes,
            kind[2],
            uris,
        )
        if (self._crowded or self.without_room) and not gathered.is_resend:
            batch.refuse_past_limits(self._crowded, self.without_room)
        self.backlog_bytes += batch.size_bytes
        if not gathered.is_forwarded:
            self.reports_received += len(batch.rows)
        return batch

    def _start_in_parts(
        self, kind: Lane, worker: Source, rows: bytes, done: Done, team: int, stamp: int
    ) -> None:
        if earlier := self._gathered.pop(kind, None):  # so that its stamp is earlier too
            self._start(kind, earlier)
        is_idle = not self._parts
        for at, (part, part_done) in enumerate(parts_of(rows, len(kind[0]) or 1, done)):
            gathered = Gathered(
                [part],
                [worker],
                teams=[team],
                callbacks=[part_done],
                extra_bytes=extra_bytes(worker),
                stamp=stamp and stamp + at,
            )
            self._parts.append((self._batch_of(kind, gathered), gathered))
        if is_idle:
            self._queue_part()

    def _queue_part(self) -> None:
        self._parts[0][0].started_at = self._now()
        self._queued.append(self._parts[0])
        self._loop.call_soon(self._fill_window)

    def _start(self, kind: Lane, gathered: Gathered, relays: Routes | None = None) -> Batch:
        batch = self._batch_of(kind, gathered)
        if relays:  # it counts against the relay's window, not ours
            self._batches[batch] = gathered
            self._send(batch, relays)
        else:
            self._queued.append((batch, gathered))
            self._fill_window()
        return batch

    def _fill_window(self) -> None:
        while self._queued and self._window_bytes < WINDOW_BYTES:
            batch, self._batches[batch] = self._queued.popleft()
            self._window[batch] = batch.started_at = self._now()
            self._window_bytes += batch.size_bytes
            self._send(batch, self._direct_routes())

    def _leave_window(self, batch: Batch) -> None:
        if self._window.pop(batch, None) is not None:
            self._window_bytes -= batch.size_bytes
            self._fill_window()
            if self._parts and self._parts[0][0] is batch:
                self._parts.popleft()
                if self._parts:
                    self._queue_part()

    @property
    def delay_s(self) -> float:
        return self._now() - self._queued[0][0].started_at if self._queued else 0

    def _direct_routes(self) -> Routes | None:
        if self._are_routes_stale and self._map:
            self._routes, self._are_routes_stale = Routes(self._map, health=self._peers), False
        return self._routes

    def _send(self, batch: Batch, routes: Routes | None) -> None:
        sent_ns = self._batches[batch].sent_ns or self._sending.next_ns(self._clock.wall_ns())
        frames = list(batch.frames(routes, self._now(), sent_ns)) if routes and batch.unsent else []
        batch.awaited.update([reducer for reducer, _, _ in frames])
        for reducer, parts, frame in frames:
            self._peers.ask(reducer, frame, partial(self._on_answer, batch, reducer, parts))
        if batch.tries > 1 or not frames:
            self._answer(batch)
        if not batch.awaited:
            self._leave_window(batch)

    def _on_answer(self, batch: Batch, reducer: str, parts: list[Part], answer: object) -> None:
        if isinstance(answer, Ack | Nothing) and answer.fence_ns:
            self._sending.pass_fence(answer.fence_ns, self._clock.wall_ns())
        if isinstance(answer, Ack) and answer.crowded:
            crowding.learn(self._crowded, answer.crowded)
        if batch in self._batches:
            if parts[0].is_relayed and isinstance(answer, Ack):
                self._relays.note_answer(self._now() - parts[0].sent_at)
            is_stuck = batch.on_answer(reducer, parts, answer, self._peers)
            if batch.is_settled:
                self._answer(batch)
            elif is_stuck and batch not in self._retrying:
                self._retrying.add(batch)
                self._loop.call_later(backoff_s(batch.tries), self._review, batch)
        batch.awaited.discard(reducer)
        if not any(self._peers.is_live(one) and not self._peers.is_slow(one) for one in batch.awaited):
            self._leave_window(batch)

    def _review(self, batch: Batch) -> None:
        self._retrying.discard(batch)
        if gathered := self._batches.get(batch):
            for reducer, doubt in batch.review(self._peers, self._now(), self._relays.silent_s):
                self._peers.tell(reducer, doubt)
            if gathered.is_forwarded:
                batch.hand_back()
            for reducer in batch.awaited if batch.unsent else ():
                if self._peers.unheard_s(reducer) > self._relays.silent_s:
                    self._relays.note_missed(reducer, self._now())
            self._send(batch, self._direct_routes())

    @property
    def is_idle(self) -> bool:
        return not (self._batches or self._window)

    def tick(self) -> None:
        """Answer the requests that are settled, so that they do not wait for a slow or dead replica set."""
        # A slow replica must not hold the window. Its lag is mostly other work, which fewer reports add to.
        for batch, sent_at in list(self._window.items()):
            if self._now() - sent_at > FAILURE_TIMEOUT_S:
                self._leave_window(batch)
        if self.without_room:
            self.without_room = {
                key: until for key, until in self.without_room.items() if until > self._now()
            }
        old = self._now() - TICK_S
        for batch in [one for one in self._batches if one.started_at < old and one not in self._retrying]:
            self._review(batch)

    def _answer(self, batch: Batch) -> None:
        if not (gathered := self._batches.get(batch)):
            return
        if batch.is_settled:
            del self._batches[batch]
            self.backlog_bytes -= batch.size_bytes
            for key in batch.without_room:
                if key not in self.without_room:
                    logger.warning("job %016x has no memory for more uris: they are refused or left out", key)
                self.without_room[key] = self._now() + NO_ROOM_S
        callbacks = gathered.callbacks
        for number, refused, conflicting in batch.answers():
            if refused and not gathered.is_forwarded:
                self.reports_refused += len(refused)
                if past := [one for one in refused if one.detail in crowding.REFUSALS]:
                    frame = batch.frame_of(number, [one.index for one in past])
                    refused = [one for one in refused if one.detail not in crowding.REFUSALS]
                    self.on_past_limits(frame, past, refused, conflicting, callbacks[number])
                    continue
            callbacks[number](refused, conflicting)


def _acknowledge(reply: Reply, refused: list[Refusal], conflicting: list[int]) -> None:
    votes = [VOTES.get(one.code, Vote.RETRY) for one in refused]
    reply(Ack([one.index for one in refused], votes, [one.detail for one in refused], conflicting))
