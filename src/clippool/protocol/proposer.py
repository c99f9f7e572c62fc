"""Drives a replica's registers to their decisions.

The first replica that is able starts as soon as a job is due. The others follow after a wait, which a death
ends at once, so there is no election. Any of them finishes a register that another has left half decided.
"""

import heapq
import math
from collections import OrderedDict
from dataclasses import dataclass, field

from clippool.model.job import Cause
from clippool.protocol import values
from clippool.protocol.comparing import holds, lacked, to_bitmap
from clippool.protocol.health import PeerHealth
from clippool.protocol.job import JobReplica, Reason
from clippool.protocol.messages import (
    Accept,
    Accepted,
    Copy,
    Decide,
    Message,
    Prepare,
    Promise,
    Reject,
)
from clippool.protocol.notes import Note
from clippool.protocol.outcome import Sealed
from clippool.protocol.redo import decide_redo
from clippool.protocol.register import NO_BALLOT, Ballot, Proposal
from clippool.protocol.replica import Replica
from clippool.protocol.tables import NEVER
from clippool.protocol.timing import RETRY_S, TAKEOVER_S, TRANSFER_S_PER_SHARD, backoff_s
from clippool.protocol.values import Closed, Redo, Reports

# A sealed job turns reports away, and they come again and again. So a due job stays open until it can be
# pooled soon. Large jobs are pooled apart from the others, and do not queue here.
MAX_SEALING, MAX_QUEUED_SHARDS = 12, 10_000
MAX_DRY_GAP_S = 0.2  # replicas that infer the end this close together agree


@dataclass
class Round:
    """One attempt at one register, within one epoch."""

    step: int
    epoch: int
    ballot: Ballot
    started_at: float
    reason: Reason | None = None
    have: bytes = b""  # the bitmap in its `Prepare`
    merged: set[str] = field(default_factory=set)  # the replicas whose reports it has taken in
    promises: dict[str, Promise] = field(default_factory=dict)
    sealed: Sealed | None = None  # what it last gave to be pooled
    result: Proposal | None = None  # of that
    is_pooling: bool = False  # a quorum is sealed, and the round waits only for `result`
    proposal: Proposal | None = None
    accepted: set[str] = field(default_factory=set)
    rejected: set[str] = field(default_factory=set)


@dataclass
class Turn:
    """What the proposer keeps for a job between its rounds."""

    wake_at: float = math.inf
    round: Round | None = None
    highest: Ballot = NO_BALLOT  # that it has used or heard of, at `step`
    step: int = 0
    failures: int = 0
    not_before: float = -math.inf
    due_since: float = math.inf
    wish: Proposal | None = None


class Proposer:
    """The caller pools what it finds in `to_pool`, and brings each result to `on_pooled`.

    For each round in `to_snapshot`, it makes the job's table quick to choose, and then calls `go_on`.
    """

    def __init__(self, replica: Replica, health: PeerHealth) -> None:
        self._replica, self._state, self._out, self._health = replica, replica.state, replica.out, health
        self._turns: dict[int, Turn] = {}
        self._timers: list[tuple[float, int]] = []
        self.to_pool: list[tuple[int, Round, Sealed]] = []
        self.to_snapshot: list[tuple[int, Round]] = []
        self._due: set[int] = set()  # the jobs that are due, or sealed
        self._ended: set[int] = set()  # those whose map phase has ended, and that still wait for reports
        self._sealing: set[int] = set()  # those in its own rounds that have yet to be pooled
        self._queue: OrderedDict[int, float] = OrderedDict()  # those that wait for room there, since when

    @property
    def next_wake_at(self) -> float:
        return self._timers[0][0] if self._timers else math.inf

    def overdue(self, since: float) -> list[int]:
        """The jobs that may wait for reports that only some of their replicas have.

        They were due here by then and nobody has sealed them, or they have ended and had no report since.
        """
        jobs, turns = self._state.jobs, self._turns
        stalled = [
            key
            for key in self._ended
            if (job := jobs.get(key)) and job.entry and job.table.changed_at <= since
        ]
        return stalled + [
            key
            for key in self._due
            if turns[key].due_since <= since
            and key in jobs
            and not jobs[key].is_sealed
            and not turns[key].round
            and key not in self._queue
        ]

    def is_current(self, key: int, attempt: Round) -> bool:
        job, turn = self._state.jobs.get(key), self._turns.get(key)
        if not job or not turn or turn.round is not attempt:
            return False
        return job.step == attempt.step and self._replica.epochs[job.partition] == attempt.epoch

    def submit(self, key: int, wish: Proposal, now: float) -> None:
        """For a job that is neither open nor closed here."""
        job = self._state.job(key, now)
        turn = self._turn(job)
        turn.wish = turn.wish or wish
        self._out.changed[key] = job

    def wake(self, now: float) -> None:
        while self._timers and self._timers[0][0] <= now:
            at, key = heapq.heappop(self._timers)
            if (turn := self._turns.get(key)) and turn.wake_at == at:
                turn.wake_at = math.inf
                if job := self._state.jobs.get(key):
                    self._out.changed[key] = job
                else:
                    self.forget(key)
        if len(self._timers) > 4 * len(self._turns) + 1000:
            self._timers = sorted((turn.wake_at, key) for key, turn in self._turns.items())

    def forget(self, key: int) -> None:
        self._turns.pop(key, None)
        self._due.discard(key)
        self._ended.discard(key)
        self._sealing.discard(key)

    def review_all(self) -> None:
        """Another replica may now be the first that is able."""
        for key in self._due:
            if job := self._state.jobs.get(key):
                self._out.changed[key] = job

    def delay_s(self, now: float) -> float:
        """How long the jobs that wait for their seal have waited."""
        return now - next(iter(self._queue.values())) if self._queue else 0

    def review(self, now: float) -> None:
        """Act on each job that has changed, or make sure to look at it again in time."""
        changed, jobs = self._out.changed, self._state.jobs
        while changed or (self._queue and len(self._sealing) < MAX_SEALING):
            if changed:
                key, job = changed.popitem()
                if jobs.get(key) is job:
                    self._review(job, now, may_seal=not self._queue and len(self._sealing) < MAX_SEALING)
            elif first := jobs.get(self._queue.popitem(last=False)[0]):
                self._review(first, now, may_seal=True)

    def _review(self, job: JobReplica, now: float, *, may_seal: bool) -> None:
        key, turn = job.key, self._turn(job)
        if turn.round and not self.is_current(key, turn.round):
            turn.round = None
        if not turn.round or turn.round.proposal:
            self._sealing.discard(key)
        if not job.entry and job.register.is_empty and not turn.wish:  # its submitter's wish is elsewhere
            self._state.drop(job)
            self.forget(key)
            return
        if self._replica.epochs[job.partition] == NEVER:
            return
        if job.entry:
            job.table.wake_at(job.next_count_to_check())
        at, reason = (
            (self._give_up_at(job, turn.round), None) if turn.round else self._start_at(job, turn, now)
        )
        is_small = bool(job.entry) and job.spec.shards <= MAX_QUEUED_SHARDS
        if at > now:
            if at < turn.wake_at:
                turn.wake_at = at
                heapq.heappush(self._timers, (at, key))
            return
        if turn.round:
            self._fail(job, turn, now)
        elif is_small and not job.is_sealed and not may_seal:
            self._queue.setdefault(key, now)
            return
        else:
            self._start(job, turn, reason, now)
            if is_small:
                self._sealing.add(key)
        self._out.changed[key] = job

    def _turn(self, job: JobReplica) -> Turn:
        turn = self._turns.get(job.key)
        if not turn or turn.step != job.step:
            earlier = turn or Turn()
            turn = self._turns[job.key] = Turn(earlier.wake_at, step=job.step, not_before=earlier.not_before)
        return turn

    def _patience_s(self, job: JobReplica, reducers: list[str]) -> float:
        """The wait grows with the peers' queues, so that a busy one is not taken for dead."""
        size_s = job.spec.shards * TRANSFER_S_PER_SHARD if job.entry else 0
        return TAKEOVER_S + size_s + 3 * max(map(self._health.delay_s, reducers))

    def _start_at(self, job: JobReplica, turn: Turn, now: float) -> tuple[float, Reason | None]:
        due_at, reason = job.due() if job.entry else (-math.inf if turn.wish else math.inf, None)
        self._ended.discard(job.key)
        if due_at > now and not job.is_sealed:
            if job.entry and job.ending.ended_at is not None:
                self._ended.add(job.key)
            turn.due_since = math.inf
            self._due.discard(job.key)
            return due_at, reason
        turn.due_since = min(turn.due_since, now)
        self._due.add(job.key)
        name, placement = self._replica.name, self._replica.map.placement_of(job.key)
        reducers = placement.reducers
        # A replica that hears no quorum may still be heard, and would outbid those that can finish.
        if (
            sum(one == name or self._health.is_able(one, job.partition) for one in reducers)
            < placement.quorum
        ):
            return now + TAKEOVER_S, None
        ahead = list(reducers[: reducers.index(name)])
        since = turn.due_since
        if job.is_sealed and job.register.promised[0] == self._replica.epochs[job.partition]:
            bidder = reducers[job.register.promised[2]]
            if bidder != name and bidder not in ahead:
                ahead.append(bidder)
            since = max(since, job.register_changed_at)
        able = [other for other in ahead if self._health.is_able(other, job.partition)]
        start_at = since + len(able) * self._patience_s(job, able) if able else now
        return max(start_at, turn.not_before), reason if due_at <= now else None

    def _give_up_at(self, job: JobReplica, attempt: Round) -> float:
        if attempt.is_pooling:
            return math.inf
        placement = self._replica.map.placement_of(job.key)
        answered = attempt.accepted if attempt.proposal else attempt.promises
        hoped_for = [
            name
            for name in placement.reducers
            if name not in attempt.rejected
            and (name in answered or self._health.is_able(name, job.partition))
        ]
        if len(hoped_for) < placement.quorum:
            return attempt.started_at + RETRY_S
        return attempt.started_at + 2 * self._patience_s(job, hoped_for)

    def _fail(self, job: JobReplica, turn: Turn, now: float) -> None:
        """Each slot backs off for another time, so that two proposers do not outbid each other for ever."""
        place = self._replica.map.placement_of(job.key).reducers.index(self._replica.name)
        turn.round, turn.failures = None, turn.failures + 1
        turn.not_before = now + backoff_s(turn.failures, TAKEOVER_S) * (1 + place)

    def _start(self, job: JobReplica, turn: Turn, reason: Reason | None, now: float) -> None:
        replica, placement = self._replica, self._replica.map.placement_of(job.key)
        self._due.add(job.key)
        epoch, place = replica.epochs[job.partition], placement.reducers.index(replica.name)
        if turn.wish and not place and job.register.is_empty and turn.highest == NO_BALLOT:
            turn.highest = replica.tenure(placement), 0, 0
            turn.round = Round(job.step, epoch, turn.highest, now)
            self._propose(job, turn.round, turn.wish, now)
            return
        highest = max(turn.highest, job.register.promised)
        turn.highest = epoch, highest[1] + 1 if highest[0] == epoch else 1, place
        checksum = have = b""
        if job.entry and reason != "redo":  # a redo has to see each replica's own reports
            checksum, have = job.table.checksum(), to_bitmap(job.table.seen())
        turn.round = Round(job.step, epoch, turn.highest, now, reason, have)
        wish = job.register.wish or turn.wish or (None if job.entry else job.register.accepted)
        prepare = Prepare(replica.map.version, job.key, job.step, turn.highest, checksum, wish, have)
        self._ask_all(prepare, replica.on_prepare(prepare, now))
        # The promises seldom add anything. So with nothing else to do, it pools while it waits for them.
        if (
            reason in ("all_shards", "map_ended")
            and not self._sealing
            and job.spec.shards <= MAX_QUEUED_SHARDS
            and job.table.is_quick_to_choose
        ):
            self._pool(job, turn.round, reason)

    def _ask_all(self, request: Prepare | Accept, own_vote: Message) -> None:
        self._out.messages += [(name, request) for name in self._replica.siblings(request.key)]
        self._out.votes.append((self._replica.name, own_vote))

    def _round_of(self, answer: Promise | Accepted | Reject) -> Round | None:
        turn = self._turns.get(answer.key)
        attempt = turn.round if turn else None
        if not attempt or (attempt.step, attempt.ballot) != (answer.step, answer.ballot):
            return None
        return attempt if self.is_current(answer.key, attempt) else None

    def on_promise(self, sender: str, promise: Promise, now: float) -> None:
        attempt = self._round_of(promise)
        if not attempt or attempt.proposal:
            return
        job = self._state.jobs[promise.key]
        if attempt.is_pooling:
            self._fill(job, attempt, sender, promise)
            return
        if job.entry and sender != self._replica.name:
            if not holds(job.table, promise.overlap):
                again = Prepare(self._replica.map.version, job.key, job.step, attempt.ballot)
                self._out.messages.append((sender, again))
                return
            if promise.reports or promise.note != job.note():
                reports = promise.reports or Reports()
                self._replica.on_copy(Copy(job.key, job.entry, job.redos[:], reports, promise.note, 0), now)
        attempt.promises[sender] = promise
        attempt.merged.add(sender)
        if len(attempt.promises) >= self._replica.map.placement_of(job.key).quorum:
            self.go_on(job.key, attempt, now)

    def go_on(self, key: int, attempt: Round, now: float) -> None:
        """For a round that has a quorum's promises."""
        if not self.is_current(key, attempt) or attempt.proposal or attempt.is_pooling:
            return
        job = self._state.jobs[key]
        latest = max(attempt.promises.values(), key=lambda one: one.accepted_in)
        if earlier := latest.accepted or (None if job.entry else job.register.wish):
            self._propose(job, attempt, earlier, now)
        elif job.entry:
            self._choose(job, attempt, now)

    def _choose(self, job: JobReplica, attempt: Round, now: float) -> None:
        """A quorum is sealed, so between them they held every report that was ever saved."""
        request, dry_in_s = job.pending_redo(), max(one.dry_in_s for one in attempt.promises.values())
        if request and not job.notes.cancelled:
            if attempt.reason != "redo":  # it learnt of the request from a promise
                self._turns[job.key].round, self._out.changed[job.key] = None, job
                return
            tables = [promise.reports or Reports() for promise in attempt.promises.values()]
            merged = job.table.copy(self._state.names)
            self._propose(job, attempt, Proposal(decide_redo(job, request, merged, tables)), now)
        elif not (cause := _cause(job, attempt.reason, dry_in_s, now)):
            if attempt.reason == "inferred":
                self._turns[job.key].not_before = now + min(dry_in_s, TAKEOVER_S)
            self._propose(job, attempt, Proposal(Redo()), now)
        elif job.table.is_quick_to_choose:
            attempt.is_pooling = True
            self._pool(job, attempt, cause)
            for name, promise in attempt.promises.items():
                self._fill(job, attempt, name, promise)
            self._propose_result(job, attempt, now)
        else:
            self.to_snapshot.append((job.key, attempt))

    def _pool(self, job: JobReplica, attempt: Round, cause: Cause) -> None:
        """Unless this round has already pooled the very same."""
        if job.entry:
            reports, digest = job.table.chosen(self._state.names)
            sealed = Sealed(job.entry, reports, digest, job.redos[:], job.note(), cause, job.is_covered())
            if sealed != attempt.sealed:
                attempt.sealed, attempt.result = sealed, None
                self.to_pool.append((job.key, attempt, sealed))

    def _fill(self, job: JobReplica, attempt: Round, name: str, promise: Promise) -> None:
        """Send what that replica lacks now, so that it can accept the result by its digest alone."""
        have = attempt.have if not promise.reports else promise.overlap.shards if promise.overlap else b""
        if name != self._replica.name and (
            more := lacked(job.table, self._state.names, have, promise.reports)
        ):
            self._out.messages.append((name, Copy(job.key, job.entry, job.redos[:], more, Note(), 0)))

    def on_pooled(self, key: int, attempt: Round, sealed: Sealed, closed: Closed, now: float) -> None:
        if self.is_current(key, attempt) and sealed is attempt.sealed:
            attempt.result = Proposal(closed, sealed.reports)
            self._propose_result(self._state.jobs[key], attempt, now)

    def _propose_result(self, job: JobReplica, attempt: Round, now: float) -> None:
        if attempt.is_pooling and attempt.result:
            attempt.is_pooling = False
            self._propose(job, attempt, attempt.result, now)

    def _propose(self, job: JobReplica, attempt: Round, proposal: Proposal, now: float) -> None:
        attempt.proposal, attempt.started_at, attempt.promises = proposal, now, {}
        attempt.rejected.clear()
        accept = self._accept(job, attempt, proposal, with_reports=not job.entry)
        vote = self._replica.on_accept(accept, now)
        if isinstance(vote, Reject) and vote.why == "lacks_reports":
            vote = self._replica.on_accept(self._accept(job, attempt, proposal, with_reports=True), now)
        self._ask_all(accept, vote)
        self._out.changed[job.key] = job

    def _accept(self, job: JobReplica, attempt: Round, proposal: Proposal, *, with_reports: bool) -> Accept:
        reports = proposal.reports if with_reports and proposal.reports.rows else None
        return Accept(self._replica.map.version, job.key, job.step, attempt.ballot, proposal.value, reports)

    def on_accepted(self, sender: str, accepted: Accepted, now: float) -> None:
        attempt = self._round_of(accepted)
        if attempt and attempt.proposal:
            attempt.accepted.add(sender)
            if len(attempt.accepted) >= self._replica.map.placement_of(accepted.key).quorum:
                decide = Decide(accepted.key, attempt.step, attempt.proposal.value)
                self._out.messages += [(name, decide) for name in self._replica.siblings(decide.key)]
                self._replica.on_decide(decide, now)

    def on_reject(self, sender: str, reject: Reject, now: float) -> None:
        if not (attempt := self._round_of(reject)):
            return
        job, turn = self._state.jobs[reject.key], self._turns[reject.key]
        if reject.why == "lacks_reports" and attempt.proposal:
            # A quorum is among the merged. Any other replica can get a large set from the archives later.
            is_small = len(attempt.proposal.reports.rows) <= values.SLICE_BYTES
            if is_small or sender in attempt.merged:
                accept = self._accept(job, attempt, attempt.proposal, with_reports=True)
                self._out.messages.append((sender, accept))
                return
        attempt.rejected.add(sender)
        turn.highest = max(turn.highest, reject.promised)
        self._out.changed[job.key] = job


def _cause(job: JobReplica, reason: Reason | None, dry_in_s: float, now: float) -> Cause | None:
    """Why the sealed job closes. `reason` held before the seal, and the merge may have changed it."""
    due_at, why = job.due()
    if due_at <= now and why != "redo" and (why != "inferred" or dry_in_s <= MAX_DRY_GAP_S):
        return why
    if job.is_covered() and (reason == "map_ended" or (reason == "inferred" and dry_in_s <= MAX_DRY_GAP_S)):
        return reason
    return "deadline" if now >= job.opened_at + job.spec.deadline_s else None
