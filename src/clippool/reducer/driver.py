"""Runs the replica's state machines: feeds them messages and the time, and carries out their effects.

Effects are flushed once for each turn of the event loop. Records go to the log first, and votes wait until
it is on disk. Writes start at once, or on a busy loop each step of a submit would wait for one more turn.
"""

import asyncio
import math
from collections.abc import Callable
from functools import partial
from typing import Any

from clippool.protocol.consensus.fences import Fences
from clippool.protocol.consensus.proposer import Proposer
from clippool.protocol.consensus.refused_ids import RefusedIds
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.rounds import Round
from clippool.protocol.draws.answers import on_adopt, on_claim, on_get_draws
from clippool.protocol.draws.intake import refusal, take_write
from clippool.protocol.ingest.intake import take_frames
from clippool.protocol.job.job import JobReplica
from clippool.protocol.job.looks import Ordering, Reading
from clippool.protocol.job.outcome import Pooled, Sealed
from clippool.protocol.messages import (
    Accept,
    Accepted,
    Ack,
    AddNote,
    Adopt,
    Append,
    Claim,
    Claimed,
    Coming,
    Copy,
    Decide,
    Fenced,
    Fingerprints,
    GetDraws,
    HasDraws,
    Message,
    Nothing,
    Prepare,
    Promise,
    Pull,
    ReadJob,
    Reconcile,
    Reject,
    Vote,
    Working,
    Write,
    encode,
)
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.reports.values import Closed, Decision
from clippool.protocol.sync.anti_entropy import Gaps
from clippool.protocol.timing import TICK_S
from clippool.reducer.blob_transfer import BlobTransfer
from clippool.reducer.fillings import REST_S, Fillings
from clippool.reducer.peers import Peers, Reply
from clippool.reducer.pooler import Pooler
from clippool.reducer.ports import Ports
from clippool.reducer.resends import Resends
from clippool.reducer.snapshots import Snapshots
from clippool.reducer.tasks import Tasks, resolve

MAX_LOG_BACKLOG_BYTES = 64 * 2**20  # past this, a replica takes no reports, and the others carry on
MIN_TIMER_S = 0.001
CLAIMED_AT_ONCE = 50  # jobs. A new leader claims thousands, and other work goes on meanwhile

MAX_FETCH_PAUSE_S = 10


class Driver:
    """`on_result` gets each result that is decided here, or that another reducer sends, of any partition."""

    def __init__(
        self,
        replica: Replica,
        peers: Peers,
        ports: Ports,
        tasks: Tasks,
        on_result: Callable[[int, Closed], None],
    ) -> None:
        self.replica, self.proposer, self.gaps = replica, Proposer(replica, peers), Gaps(replica)
        self.pooler = Pooler(self._on_pooled, peers, ports, tasks, replica.state, self.proposer.count_queued)
        self._blob_transfer = BlobTransfer(replica, peers, ports, tasks, self.flush, self.durable)
        self._fillings = Fillings(replica.state, tasks, ports.clock.now)
        self._resends = Resends(replica.state, tasks, ports.clock.now)
        self._snapshots, self.fences = Snapshots(replica.state, tasks), Fences(replica)
        self.refused_ids = RefusedIds(replica, peers.clock)
        self.on_withdrawn: Callable[[Fenced], None] = lambda fenced: None
        self.on_decided: list[Callable[[int, Decision], None]] = []
        self.on_counted: Callable[[Append, Ack, Reply], None]  # finishes an answer that needs the archive
        self.on_uncounted: Callable[[Append, Reply, Ack], None]  # sends an answer that may be to late rows
        self._on_result = on_result
        self._tasks, self._offload, self._reading_turn = tasks, ports.offload, asyncio.Lock()
        self._peers, self._log, self._now = peers, ports.log, ports.clock.now
        self._network, self._loop = ports.network, asyncio.get_running_loop()
        self._frames: list[tuple[Append, Reply]] = []
        self._answers: list[tuple[Reply, Message]] = []
        self._is_flush_due = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf

    @property
    def delay_s(self) -> float:
        """From when a job is due until it is pooled."""
        return self.proposer.delay_s(self._now()) + self.pooler.delay_s

    def listen(self) -> None:
        replica, proposer, gaps, out = self.replica, self.proposer, self.gaps, self.replica.out

        def answer(method: Callable[[Any, float], Message]) -> Callable[[str, Any, Reply, float], None]:
            return lambda _, message, reply, now: self._answers.append((reply, method(message, now)))

        def vote(method: Callable[[Any, float], Message]) -> Callable[[str, Any, Reply, float], None]:
            return lambda sender, message, _, now: out.votes.append(
                (sender, self.refused_ids.answer_to(message) or method(message, now))
            )

        def hear(method: Callable[[str, Any, float], None]) -> Callable[[str, Any, Reply, float], None]:
            return lambda sender, message, _, now: method(sender, message, now)

        steps: dict[type, Callable[[str, Any, Reply, float], None]] = {
            AddNote: answer(replica.on_note),
            Write: answer(self._take_write),
            Adopt: answer(partial(on_adopt, replica)),
            HasDraws: answer(replica.on_has_draws),
            GetDraws: answer(partial(on_get_draws, replica)),
            Promise: hear(proposer.on_promise),
            Accepted: hear(proposer.on_accepted),
            Reject: hear(proposer.on_reject),
            Fenced: hear(proposer.on_fenced),
            Working: hear(proposer.on_working),
            Fingerprints: hear(gaps.on_fingerprints),
            Pull: hear(gaps.on_pull),
            Copy: hear(self._on_copy),
            Coming: hear(lambda _, message, now: replica.on_coming(message, now)),
            Reconcile: hear(gaps.on_reconcile),
        }
        for kind, step in steps.items():
            self._peers.handle(
                kind, partial(self._step_to_open if kind in (Accepted, Copy) else self._step, step)
            )
        self._peers.handle(Prepare, partial(self._step_with_checksum, vote(replica.on_prepare)))
        self._peers.handle(Accept, partial(self._step_with_value, vote(replica.on_accept)))
        self._peers.handle(Decide, partial(self._step_with_value, hear(self._on_decide)))
        self._peers.handle(Append, self._on_append)
        self._peers.answer(Claim, self._on_claim)
        self._peers.handle(ReadJob, partial(self._on_read_job, answer(replica.on_read_job)))

    def _take_write(self, write: Write, now: float) -> Message:
        if self._log.backlog_bytes > MAX_LOG_BACKLOG_BYTES:
            return refusal(write, Outcome.RETRY)
        return take_write(self.replica, write, now)

    async def _on_claim(self, _sender: str, claim: Claim) -> Claimed:
        claimed, epochs = Claimed({}), list(claim.epochs.items())
        for start in range(0, len(epochs), CLAIMED_AT_ONCE):
            if start:
                await asyncio.sleep(0)
            some = Claim(claim.version, dict(epochs[start : start + CLAIMED_AT_ONCE]), claim.start)
            more = on_claim(self.replica, some, self._now())
            claimed.jobs |= more.jobs
            claimed.runners |= more.runners
        self.gaps.on_claimed(claim.epochs)
        await self.durable()
        return claimed

    def _on_read_job(
        self, step: Callable[[str, Any, Reply, float], None], sender: str, read: ReadJob, reply: Reply
    ) -> None:
        if read.refused_ms and self.proposer.may_make(read.key):
            reply(Nothing(is_under_way=True))
        elif read.key not in self.replica.state.jobs:
            # An unknown or closed job needs no sync, and each refused submit reads one.
            self.refused_ids.fence(read.key, read.refused_ms)
            reply(self.replica.on_read_job(read, self._now()))
        else:
            self._step(step, sender, read, reply)

    def _step(
        self, step: Callable[[str, Any, Reply, float], None], sender: str, message: Any, reply: Reply
    ) -> None:
        self._take_frames()  # frames that arrived earlier must be handled first
        self.fences.learn(message)
        step(sender, message, reply, self._now())
        self.flush_soon()

    def _step_with_checksum(
        self, step: Callable[[str, Any, Reply, float], None], sender: str, message: Any, reply: Reply
    ) -> None:
        self._take_frames()
        promise = partial(self._step, step, sender, message, reply)
        if self.gaps.pull_before_promising(sender, message, self._now()):
            self._tasks.spawn(self._fetch_first(sender, message, promise))
        else:
            self._snapshots.when_summed(message.key, promise)

    async def _fetch_first(self, sender: str, prepare: Prepare, promise: Callable[[], None]) -> None:
        """For as long as reports keep coming. The protocol sees only a delay."""
        last, since = 0, self._now()
        while lacking := self.gaps.pull_before_promising(sender, prepare, now := self._now()):
            if lacking != last:
                last, since = lacking, now
            elif now - since > MAX_FETCH_PAUSE_S:
                break
            self.flush_soon()
            await asyncio.sleep(TICK_S)
        self._snapshots.when_summed(prepare.key, promise)

    def _step_with_value(
        self, step: Callable[[str, Any, Reply, float], None], sender: str, message: Any, reply: Reply
    ) -> None:
        """A result names its reports by digest, so wait until the table's own digest is ready."""
        if isinstance(message.value, Closed):
            if isinstance(message, Accept) and (job := self.replica.state.jobs.get(message.key)):
                job.take_ages_of(message)
            self._snapshots.when_ready(message.key, partial(self._step, step, sender, message, reply))
        elif isinstance(message, Decide):
            self._step_to_open(step, sender, message, reply)
        else:
            self._step(step, sender, message, reply)
            self._fillings.start(message.key)

    def _step_to_open(
        self, step: Callable[[str, Any, Reply, float], None], sender: str, message: Any, reply: Reply
    ) -> None:
        """The message may open its job, so wait until the table has the reports that it takes over."""
        self._fillings.when_ready(message.key, partial(self._step, step, sender, message, reply))

    async def ready_to_close(self, key: int) -> None:
        """As `_step_with_value` waits, for a result that comes by another way."""
        ready = self._loop.create_future()
        self._snapshots.when_ready(key, partial(resolve, ready))
        await ready

    def _on_summed(self, job: JobReplica) -> None:
        self.proposer.on_summed(job)
        self.flush_soon()

    def _on_snapshot(self, asker: Round) -> None:
        asker.on_copied(self._now())
        self.flush_soon()

    def _on_decide(self, _sender: str, decide: Decide, now: float) -> None:
        if isinstance(decide.value, Closed):
            self._on_result(decide.key, decide.value)
        self.replica.on_decide(decide, now)

    def _on_copy(self, sender: str, copy: Copy, now: float) -> None:
        if not copy.entry or self.replica.state.can_open(copy.key, copy.entry):
            self.gaps.on_copy(sender, copy, now)

    def _on_pooled(self, key: int, sealed: Sealed, closed: Pooled) -> None:
        self.proposer.on_pooled(key, sealed, closed, self._now())
        self.flush_soon()

    async def _read(self, job: JobReplica, reading: Reading | Ordering) -> None:
        async with self._reading_turn:
            jobs = self.replica.state.jobs
            while jobs.get(job.key) is job and reading.copy_slice():
                await asyncio.sleep(REST_S)
            if jobs.get(job.key) is job:
                self.proposer.on_read(job, reading, await self._offload(reading.may_be_met))
                self.flush_soon()

    def _on_append(self, _sender: str, frame: Append, reply: Reply) -> None:
        if not self._resends.hold(frame, partial(self._queue_frame, frame, reply)):
            self._queue_frame(frame, reply)

    def _queue_frame(self, frame: Append, reply: Reply) -> None:
        if self._log.backlog_bytes > MAX_LOG_BACKLOG_BYTES:
            reply(Nothing())
        elif fenced := self.fences.answer_to(frame):
            reply(fenced)
        else:
            self._frames.append((frame, reply))
            self.flush_soon()

    def _take_frames(self) -> None:
        if self._frames:
            waiting, self._frames = self._frames, []
            acks = take_frames(self.replica, [frame for frame, _ in waiting], self._now())
            for (frame, reply), ack in zip(waiting, acks, strict=True):
                self.fences.note_votes(frame, ack)
                send = (
                    partial(self.on_uncounted, frame, reply) if isinstance(ack, Ack) and ack.rows else reply
                )
                if isinstance(ack, Ack) and Vote.COUNTED in ack.votes:
                    self.on_counted(frame, ack, send)
                else:
                    self._answers.append((send, ack))

    def flush_soon(self) -> None:
        if not self._is_flush_due:
            self._is_flush_due = True
            self._loop.call_soon(self._flush_and_write)

    def _flush_and_write(self) -> None:
        self.flush()
        self._network.flush()
        self._log.flush()

    def flush(self) -> None:
        self._is_flush_due = False
        self._take_frames()  # before the clock is read, or a job that they complete would not be due yet
        out, proposer, now = self.replica.out, self.proposer, self._now()
        proposer.review(now)
        if out.wanted:
            self.gaps.pull_wanted(now)
        for record in out.records:
            self._log.append(encode(self._blob_transfer.for_the_log(record)))
        out.records.clear()
        self.replica.state.segment = self._log.segment
        for _, message in out.messages + out.votes:
            self.fences.attach(message)
        messages, decided, answers = out.messages[:], out.decided[:], self._answers
        answers += [(partial(self._peers.tell, name), vote) for name, vote in out.votes]
        self._answers = []
        for spent in out.messages, out.decided, out.votes:
            spent.clear()
        for key, value in decided:
            if isinstance(value, Closed):
                proposer.forget(key)
                self.gaps.forget(key)
                self._on_result(key, value)
            for listener in self.on_decided:
                listener(key, value)
        self._peers.tell_each(messages)
        if answers:
            self._log.when_durable(partial(self._send, answers))
        while proposer.work.withdrawn:
            self.on_withdrawn(proposer.work.withdrawn.pop())
        while out.to_sum:
            key, job = out.to_sum.popitem()
            self._snapshots.when_summed(key, partial(self._on_summed, job))
        while proposer.work.to_copy:
            asker = proposer.work.to_copy.pop()
            self._snapshots.when_ready(asker.job.key, partial(self._on_snapshot, asker))
        while proposer.work.to_pool:
            self.pooler.add(*proposer.work.to_pool.pop(0))
        self.pooler.offer_if_others_wait()
        while proposer.work.to_read:
            self._tasks.spawn(self._read(*proposer.work.to_read.pop()))
        if proposer.next_wake_at < self._timer_at:
            self._set_timer(proposer.next_wake_at, now)

    def _send(self, answers: list[tuple[Reply, Message]]) -> None:
        for reply, message in answers:
            reply(message)
        self._network.flush()

    def _set_timer(self, at: float, now: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer_at, self._timer = at, self._loop.call_later(max(at - now, MIN_TIMER_S), self._wake)

    def _wake(self) -> None:
        self._timer_at, self._timer = math.inf, None
        self.proposer.wake(self._now())
        self._flush_and_write()

    async def durable(self) -> None:
        """Wait until every change so far is on disk."""
        self.flush()
        future: asyncio.Future[None] = self._loop.create_future()
        self._log.when_durable(partial(resolve, future))
        await future
