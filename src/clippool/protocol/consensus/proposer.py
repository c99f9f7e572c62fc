"""Decides when this replica starts a round for a job, and keeps its rounds going.

The first replica that can vote starts as soon as a job is due, so there is no election. While a round
lasts, its proposer sends `Working` heartbeats. Another replica takes over only once those stop, and waits
longer after each round that failed. Any replica finishes a register that another has left half decided.
A replica that is far slower than the others goes last, and they do not wait for it.
"""

import heapq
import math
from collections.abc import Sequence
from dataclasses import dataclass

from clippool.protocol.consensus.due_queue import DueQueue
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.rounds import Phase, Round, Work
from clippool.protocol.job import costs
from clippool.protocol.job.job import JobReplica
from clippool.protocol.job.looks import Ordering, Reading
from clippool.protocol.job.outcome import Pooled, Sealed
from clippool.protocol.messages import Accepted, Fenced, Promise, Reject, Withdraw, Working
from clippool.protocol.placement.health import IMPATIENT_TRIES, PeerHealth, needed_among, succession
from clippool.protocol.register import NO_BALLOT, Ballot, Proposal
from clippool.protocol.reports.tables import NEVER
from clippool.protocol.timing import RETRY_S, TAKEOVER_S, TRANSFER_S_PER_SHARD, backoff_s

# A sealed job turns reports away, and clients then retry them. So a due job is sealed only when it can be
# pooled soon. Heavy jobs are pooled in another process, and do not queue here.
MAX_SEALED_WORK_S = 0.06
# Behind so many due jobs, those with a task are sealed only a few at a time. No reporter waits for those, and
# another task's job would wait for all of them to be pooled. See journal/5501.
SWEEP, SWEEP_SEALS = 64, 4
WORKING_EVERY_S = TAKEOVER_S / 3
MAX_REVIEWS = 500  # in one step, since a new epoch or a common deadline can change every open job
MAX_DOUBLINGS = 3  # of any wait
# Heavy pooling can stall a proposer's heartbeats, so wait this share of the pooling's time for a silent one.
STALL_SHARE = 0.5


@dataclass
class Turn:
    """What the proposer keeps for one step of a job, between its rounds."""

    step: int
    wake_at: float = math.inf
    not_before: float = -math.inf
    round: Round | None = None
    highest: Ballot = NO_BALLOT  # that it has used or heard of
    failures: int = 0
    due_since: float = math.inf
    submitted: Proposal | None = None
    pooled: tuple[Sealed, Pooled] | None = None  # so that a round that fails costs no second pooling
    working: str = ""  # the replica that last sent `Working`, and when
    working_at: float = -math.inf
    refused_ms: int = 0  # the latest refusal that another replica told of
    is_summed: bool = False  # the next round has waited for its table's checksum


class _Sealing:
    """The light jobs that this replica has sealed and has yet to pool."""

    def __init__(self) -> None:
        self._work_s: dict[int, float] = {}
        self._total_s = 0.0

    @property
    def has_room(self) -> bool:
        return self._total_s < MAX_SEALED_WORK_S

    def add(self, key: int, work_s: float) -> None:
        self._work_s[key] = work_s
        self._total_s += work_s

    def discard(self, key: int) -> None:
        self._total_s -= self._work_s.pop(key, 0)


class Proposer:
    """The caller must carry out whatever is put in `work`."""

    def __init__(self, replica: Replica, health: PeerHealth) -> None:
        self._replica, self._state, self._out, self._health = replica, replica.state, replica.out, health
        self.work = Work()
        self._turns: dict[int, Turn] = {}
        self._timers: list[tuple[float, int]] = []
        self._due: set[int] = set()  # the jobs that are due, or sealed
        self._ended: set[int] = set()  # those whose map phase has ended, and that still wait for reports
        self._sealing = _Sealing()
        self._withdrawn: dict[int, Ballot] = {}  # by key: a ballot must never be used for two values
        self._in_doubt: set[int] = set()  # withdrawn, though a silent replica may have voted for them
        self._queue = DueQueue()

    @property
    def next_wake_at(self) -> float:
        if self._has_more_to_review:
            return -math.inf
        return self._timers[0][0] if self._timers else math.inf

    @property
    def _has_more_to_review(self) -> bool:
        return bool(self._out.changed or (self._queue and self._sealing.has_room))

    def count_queued(self) -> int:
        """The due jobs that wait to be sealed."""
        return len(self._queue)

    def delay_s(self, now: float) -> float:
        """How long the oldest job in the queue has waited to be sealed."""
        return self._queue.longest_wait_s(now)

    def overdue(self, since: float) -> list[int]:
        """The jobs that may be waiting for reports that only some of their replicas have.

        Either they were due by `since` and nobody has sealed them, or they have ended and had no report
        since.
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

    def may_make(self, key: int) -> bool:
        """Whether this replica knows of a submit that may yet make the job."""
        if job := self._state.jobs.get(key):
            return not job.entry
        return key in self._in_doubt

    # Events

    def submit(self, key: int, submitted: Proposal, now: float) -> None:
        """Propose a new job, or a backup's result for a job that is open here."""
        job = self._state.job(key, now)
        turn = self._turn(job)
        turn.submitted = turn.submitted or submitted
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
        self._in_doubt.discard(key)
        self._due.discard(key)
        self._ended.discard(key)
        self._sealing.discard(key)

    def review_all(self) -> None:
        """Review every due job, since a change in peers' health may change which replica proposes."""
        for key in self._due:
            if job := self._state.jobs.get(key):
                self._out.changed[key] = job

    def _round_of(self, answer: Promise | Accepted | Reject | Fenced) -> Round | None:
        turn = self._turns.get(answer.key)
        own = turn.round if turn else None
        return (
            own
            if own and own.step == answer.step and own.ballot == answer.ballot and own.is_current
            else None
        )

    def on_promise(self, sender: str, promise: Promise, now: float) -> None:
        if own := self._round_of(promise):
            own.on_promise(sender, promise, now)

    def on_accepted(self, sender: str, accepted: Accepted, now: float) -> None:
        if own := self._round_of(accepted):
            own.on_accepted(sender, now)

    def on_reject(self, sender: str, reject: Reject, now: float) -> None:
        if own := self._round_of(reject):
            turn = self._turns[reject.key]
            turn.highest = max(turn.highest, reject.promised)
            own.on_reject(sender, reject)

    def on_fenced(self, sender: str, fenced: Fenced, now: float) -> None:
        """See `refused_ids`."""
        if not (own := self._round_of(fenced)):
            return
        job, turn = own.job, self._turns[fenced.key]
        turn.refused_ms = max(turn.refused_ms, fenced.refused_ms)
        own.rejected.add(sender)
        own.fenced_by.add(sender)
        self._out.changed[job.key] = job
        # A value that was proposed after a prepare rests on this replica's promise, which must then stand.
        may_forget = job.register.promised == own.ballot and (own.phase is Phase.SEALING or not own.ballot[1])
        if (may_forget or not job.is_sealed) and own.fenced_by.issuperset(self._replica.siblings(job.key)):
            self._withdraw(turn, own)

    def _withdraw(self, turn: Turn, own: Round) -> None:
        job = own.job
        self._withdrawn[job.key] = own.ballot
        if job.is_sealed:
            self._out.records.append(Withdraw(job.key))
        self._state.drop(job)
        self.forget(job.key)
        self.work.withdrawn.append(Fenced(job.key, own.ballot, turn.refused_ms))

    def on_working(self, sender: str, working: Working, now: float) -> None:
        job = self._state.jobs.get(working.key)
        if job and job.step == working.step and working.ballot >= job.register.promised:
            turn = self._turn(job)
            turn.working, turn.working_at = sender, now

    def on_pooled(self, key: int, sealed: Sealed, closed: Pooled, now: float) -> None:
        """Keep the result for the current round, which may not be the one that asked for it."""
        self._sealing.discard(key)
        if turn := self._turns.get(key):
            turn.pooled = sealed, closed
            if (own := turn.round) and own.is_current:
                own.pooled = turn.pooled
                own.propose_if_pooled(now)

    def on_summed(self, job: JobReplica) -> None:
        if job.key in self._due:
            self._turns[job.key].is_summed = True
            self._out.changed.setdefault(job.key, job)

    def on_read(self, job: JobReplica, reading: Reading | Ordering, may_be_met: bool | Exception) -> None:
        if job.looks:
            job.looks.on_read(reading, may_be_met)
            self._out.changed.setdefault(job.key, job)

    # Acting

    def review(self, now: float) -> None:
        """Act on each job that has changed, or make sure to look at it again in time."""
        changed, jobs = self._out.changed, self._state.jobs
        for _ in range(MAX_REVIEWS):
            if not self._has_more_to_review:
                break
            if changed:
                key, job = changed.popitem()
                if jobs.get(key) is job:
                    self._review(job, now, may_seal=not self._queue and self._sealing.has_room)
            elif first := jobs.get(self._queue.pop()):
                self._review(first, now, may_seal=True)

    def _review(self, job: JobReplica, now: float, *, may_seal: bool) -> None:
        key, turn = job.key, self._turn(job)
        if turn.round and not turn.round.is_current:
            turn.round = None
        if not turn.round or turn.round.phase is Phase.ACCEPTING:
            self._sealing.discard(key)
        if not job.entry and job.register.is_empty and not turn.submitted:  # no submit waits at this replica
            self._state.drop(job)
            self.forget(key)
            return
        if self._replica.epochs[job.partition] == NEVER:
            return
        if job.entry and not job.is_sealed:
            job.table.wake_at(job.next_count_to_check())
        if turn.round:
            at = self._keep_going(turn, turn.round, now)
        elif (at := self._start_at(job, turn, now)) <= now:
            if job.entry and not job.table.has_quick_checksum and not turn.is_summed:
                self._out.to_sum[key] = job
            elif may_seal or job.is_sealed or not _is_light(job):
                turn.is_summed = False
                self._start(job, turn, now)
            else:
                owner, task = (job.entry.owner, job.spec.task) if job.entry else (None, None)
                self._queue.add(key, owner, task, now)
            return
        if at < turn.wake_at:
            turn.wake_at = at
            heapq.heappush(self._timers, (at, key))

    def _turn(self, job: JobReplica) -> Turn:
        turn = self._turns.get(job.key)
        if not turn:
            turn = self._turns[job.key] = Turn(job.step, highest=self._withdrawn.get(job.key, NO_BALLOT))
        elif turn.step != job.step:
            not_before = max(turn.not_before, turn.round.next_not_before if turn.round else -math.inf)
            turn = self._turns[job.key] = Turn(job.step, turn.wake_at, not_before)
        return turn

    def _start(self, job: JobReplica, turn: Turn, now: float) -> None:
        replica, placement = self._replica, self._replica.map.placement_of(job.key)
        self._due.add(job.key)
        self._out.changed[job.key] = job
        epoch, place = replica.epochs[job.partition], placement.reducers.index(replica.name)
        is_first = not job.entry and not place and job.register.is_empty and turn.highest == NO_BALLOT
        if turn.submitted and is_first:
            turn.highest = replica.tenure(placement), 0, 0
            turn.round = Round(replica, job, turn.highest, self.work, now)
            turn.round.propose(turn.submitted, now)
            return
        highest = max(turn.highest, job.register.promised)
        turn.highest = epoch, highest[1] + 1 if highest[0] == epoch else 1, place
        turn.round = own = Round(replica, job, turn.highest, self.work, now)
        own.pooled, turn.working = turn.pooled, ""
        own.prepare(turn.submitted, now, insists=not job.entry and job.is_sealed)
        if _is_light(job):
            own.pool_ahead()
            least_s = MAX_SEALED_WORK_S / SWEEP_SEALS if job.spec.task and len(self._queue) > SWEEP else 0
            self._sealing.add(job.key, max(costs.pooling_s(job.spec, _weight(job)), least_s))

    def _keep_going(self, turn: Turn, own: Round, now: float) -> float:
        """Resend, send a heartbeat or give up, as is due. Returns when to look at the round again."""
        job, ask_at = own.job, math.inf
        if own.phase is not Phase.ACCEPTING and job.register.promised > own.ballot:
            return self._fail(turn, own, now)
        if own.waits_for_answers:
            needed: Sequence[str] = own.placement.reducers
            if turn.failures < IMPATIENT_TRIES:
                needed = needed_among(self._health, needed, job.partition)
            reachable = [
                name
                for name in own.placement.reducers
                if name in own.answered
                or (name in needed and name not in own.rejected and self._health.is_able(name, job.partition))
            ]
            if len(reachable) < own.placement.quorum:
                may_answer = len(own.placement.reducers) - len(own.rejected) >= own.placement.quorum
                give_up_at = own.asked_at + RETRY_S + _stall_s(job) * may_answer
                if give_up_at <= now:
                    return self._fail(turn, own, now)
                ask_at = give_up_at
            else:  # wait by `lag_s`, since `delay_s` keeps growing while other jobs queue behind this one
                wait_s = _timeout_s(job, self._replica, max(map(self._health.lag_s, reachable)))
                if (ask_at := own.asked_at + _doubled(wait_s, own.repeats)) <= now:
                    own.ask_again(now)
                    return self._keep_going(turn, own, now)
        if own.told_at + WORKING_EVERY_S <= now:
            own.told_at, working = now, Working(job.key, own.step, own.ballot)
            self._out.messages += [(name, working) for name in self._replica.siblings(job.key)]
        return min(ask_at, own.told_at + WORKING_EVERY_S)

    def _fail(self, turn: Turn, own: Round, now: float) -> float:
        """End the round and back off, by a time that differs by slot so that proposers do not duel."""
        own.end()
        if own.fenced_by and not own.job.is_sealed:
            self._withdraw(turn, own)
            self._in_doubt.add(own.job.key)
        turn.failures += 1
        place = own.placement.reducers.index(self._replica.name)
        turn.not_before = now + backoff_s(turn.failures, TAKEOVER_S) * (1 + place)
        return math.inf  # `end` has already queued the job for review

    def _start_at(self, job: JobReplica, turn: Turn, now: float) -> float:
        self._ended.discard(job.key)
        if not job.is_sealed and not turn.submitted and (due_at := job.due(now)[0]) > now:
            if job.looks and job.looks.wanted:
                self.work.to_read.append((job, job.looks.wanted))
                job.looks.wanted = None
            if job.ending.ended_at is not None:
                self._ended.add(job.key)
            turn.due_since = math.inf
            self._due.discard(job.key)
            return due_at
        turn.due_since = min(turn.due_since, now)
        self._due.add(job.key)
        return max(self._own_turn_at(job, turn, now), turn.not_before)

    def _succession(self, job: JobReplica, reducers: Sequence[str]) -> Sequence[str]:
        """The order in which replicas propose. All the others share the closes of a first that is down."""
        return succession(reducers, job.key) if job.entry else reducers

    def _own_turn_at(self, job: JobReplica, turn: Turn, now: float) -> float:
        """When to propose for a due or sealed job: after the replicas ahead of this one have had time to."""
        name, placement = self._replica.name, self._replica.map.placement_of(job.key)
        reducers = placement.reducers
        able = [one for one in reducers if one == name or self._health.is_able(one, job.partition)]
        # Without a quorum, do not bid. Others may still hear us, and we would outbid one that can finish.
        if len(able) < placement.quorum:
            return now + TAKEOVER_S
        order = sorted(self._succession(job, reducers), key=self._health.is_slow)
        ahead, since, failed = set(order[: order.index(name)]), turn.due_since, 0
        if turn.submitted and not job.entry:  # its sender passed them over, so they may know nothing of it
            ahead.clear()
        if turn.working:
            ahead.add(turn.working)
            since = max(since, turn.working_at)
        epoch, number, place = job.register.promised
        if epoch == self._replica.epochs[job.partition]:
            # The others wait for the last bidder. If that is this replica, it must not wait for them too.
            ahead = ahead | {reducers[place]} if reducers[place] != name else ahead & {turn.working}
            since, failed = max(since, job.register_changed_at), max(number - 1, 0)
        if not self._health.is_slow(name):
            able = [one for one in able if not self._health.is_slow(one)]
        if able := [one for one in able if one in ahead]:
            return since + len(able) * _doubled(
                _timeout_s(job, self._replica, max(map(self._health.delay_s, able))), failed
            )
        return since + _doubled(_stall_s(job), failed) if ahead else now


def _weight(job: JobReplica) -> int:
    """As `costs.weight_of` its snapshot."""
    table, drawn = job.table, costs.weight_of_draws(job.spec, job.table.draws.count)
    return costs.weight(job.spec, table.count, table.count * table.row_bytes()) + drawn


def _is_light(job: JobReplica) -> bool:
    return bool(job.entry) and costs.is_light(job.spec, _weight(job))


def _stall_s(job: JobReplica) -> float:
    """How long a sound peer may be silent while it pools."""
    return 0 if not job.entry or _is_light(job) else STALL_SHARE * costs.pooling_s(job.spec, _weight(job))


def _timeout_s(job: JobReplica, replica: Replica, queue_s: float) -> float:
    """How long to wait for a peer. It grows with its queue, so that a busy one is not taken for dead."""
    rows = max(job.spec.shards, job.table.count + job.table.draws.count) if job.entry else 0
    return TAKEOVER_S + rows * TRANSFER_S_PER_SHARD + _stall_s(job) + 3 * queue_s


def _doubled(wait_s: float, times: int) -> float:
    return wait_s * (1 << min(times, MAX_DOUBLINGS))
