"""One round of Paxos on one of a job's registers: seal a quorum, choose a value, and get it accepted."""

from dataclasses import dataclass, field
from enum import Enum, auto

import numpy as np
from msgspec.structs import replace

from clippool.model.draws import Draws
from clippool.model.job import Cause
from clippool.model.note import Note
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.job.comparing import from_bitmap, hints, holds, lacked, to_bitmap
from clippool.protocol.job.job import JobReplica, Reason, step_for
from clippool.protocol.job.job_errors import Step
from clippool.protocol.job.looks import GoalUnmet, Ordering, Reading
from clippool.protocol.job.outcome import Pooled, Sealed
from clippool.protocol.job.redo import Holders, decide_redos
from clippool.protocol.job.verdicts import owed_a_redo
from clippool.protocol.messages import Accept, Copy, Decide, Fenced, Prepare, Promise, Reject
from clippool.protocol.register import Ballot, Proposal
from clippool.protocol.reports import values
from clippool.protocol.reports.draws.gates import MAX_EPOCH
from clippool.protocol.reports.draws.sealed import shown_ages
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.values import Closed, Entry, RedoDecision, Reports
from clippool.protocol.timing import TAKEOVER_S

MAX_END_GAP_S = 0.2  # replicas agree on an inferred end if their times are this close
MAX_FILLED_SLICES = 16  # of draws. A replica that lacks more fetches the proposal's, a piece at a time


class Phase(Enum):
    SEALING = auto()  # it waits for a quorum's promises
    COPYING = auto()  # its large table is being copied, a slice at a time
    POOLING = auto()
    ACCEPTING = auto()  # it waits for a quorum to accept its proposal
    ENDED = auto()


@dataclass
class Work:
    """Slow work that rounds need done outside the protocol."""

    to_pool: list[tuple["Round", Sealed]] = field(default_factory=list)  # for `Proposer.on_pooled`
    # Run the table's `snapshot_in_slices`, then call `on_copied`.
    to_copy: list["Round"] = field(default_factory=list)
    # For `Proposer.on_read`.
    to_read: list[tuple[JobReplica, Reading | Ordering]] = field(default_factory=list)
    withdrawn: list[Fenced] = field(default_factory=list)  # for those who submitted the jobs


class Round:
    """A round lasts until it is decided or outbid, or its epoch ends. A silent replica is asked again."""

    def __init__(self, replica: Replica, job: JobReplica, ballot: Ballot, work: Work, now: float) -> None:
        self.job, self.ballot, self.step, self.phase = job, ballot, job.step, Phase.SEALING
        self.placement = replica.map.placement_of(job.key)
        self.asked_at, self.repeats = now, 0  # of this phase's request
        self.told_at = now  # when the other replicas last heard from this round
        self.answered: set[str] = set()
        self.rejected: set[str] = set()
        self.fenced_by: set[str] = set()
        self.pooled: tuple[Sealed, Pooled] | None = None  # perhaps by an earlier round
        self.next_not_before = now  # for the job's next round
        self._replica, self._out, self._names, self._work = replica, replica.out, replica.state.names, work
        self._epoch = replica.epochs[job.partition]
        self._reason: Reason | None = None
        self._request: Prepare | Accept
        self._checksum = self._have = b""  # as in its `Prepare`
        self._adopted = job.table.draws.adopted if job.entry else 0
        self._prepared_edit = -1  # the table's `edit` when those were computed
        self._hinted: set[str] = set()
        # Replicas that were sent `Accept` both before and after their missing reports, so one rejection is
        # expected.
        self._asked_twice: set[str] = set()
        self._promises: dict[str, Promise] = {}
        # For a redo: whose reports it had at its `Prepare`, and each replica had at its promise.
        self._prepared_holders: Holders | None = None
        self._holders: dict[str, Holders] = {}
        self._sealed: Sealed | None = None  # what it last wanted pooled
        self._proposal: Proposal
        self._owes_vote = False

    @property
    def is_current(self) -> bool:
        job, replica = self.job, self._replica
        return (
            self.phase is not Phase.ENDED
            and job.step == self.step
            and replica.epochs[job.partition] == self._epoch
            and replica.state.jobs.get(job.key) is job
        )

    @property
    def waits_for_answers(self) -> bool:
        return self.phase is Phase.SEALING or self.phase is Phase.ACCEPTING

    def end(self) -> None:
        self.phase, self._out.changed[self.job.key] = Phase.ENDED, self.job

    def _ask_all(self, request: Prepare | Accept, proposal: Proposal | None, now: float) -> None:
        """It gives its first vote to a new job only once another replica has. See `refused_ids`."""
        self._request, self.asked_at, self.told_at, self.repeats = request, now, now, 0
        self.answered, self.rejected = set(), set()
        self._out.messages += [(name, request) for name in self._others()]
        is_new = proposal and isinstance(proposal.value, Entry) and not self.job.is_sealed
        self._owes_vote = True
        if is_new and self.placement.quorum > 1:
            self.job.offered = proposal
        else:
            self._vote(now)

    def _vote(self, now: float) -> None:
        if not self._owes_vote:
            return
        replica, request, self._owes_vote = self._replica, self._request, False
        vote = (
            replica.on_prepare(request, now)
            if isinstance(request, Prepare)
            else replica.on_accept(request, now)
        )
        if isinstance(vote, Reject) and vote.why == "lacks_reports":
            vote = replica.on_accept(self._accept(with_reports=True), now)
        self._out.votes.append((replica.name, vote))

    def ask_again(self, now: float) -> None:
        self.asked_at, self.repeats = now, self.repeats + 1
        self.rejected &= {self._replica.name}
        self._out.messages += [(name, self._request) for name in self._others() if name not in self.answered]

    def _others(self) -> list[str]:
        return [name for name in self.placement.reducers if name != self._replica.name]

    def on_reject(self, sender: str, reject: Reject) -> None:
        if reject.why == "lacks_reports" and sender in self._asked_twice:
            self._asked_twice.remove(sender)
        # Send a large set only to the quorum that promised. Other replicas can get it from the archives
        # later.
        elif (
            reject.why == "lacks_reports"
            and self.phase is Phase.ACCEPTING
            and (self._proposal.carried_bytes <= values.SLICE_BYTES or sender in self._promises)
        ):
            self._out.messages.append((sender, self._accept(with_reports=True)))
        else:
            self.rejected.add(sender)
            self._out.changed[self.job.key] = self.job

    # Sealing

    def prepare(self, submitted: Proposal | None, now: float, *, insists: bool = False) -> None:
        job, replica = self.job, self._replica
        if job.entry and (due := job.due(now))[0] <= now:
            self._reason = due[1]
        if job.entry:
            self._checksum, self._have = job.table.checksum(), to_bitmap(job.table.seen())
            self._prepared_edit = job.table.edit
            self._prepared_holders = Holders.of(job.table) if self._reason == "redo" else None
        submitted = job.register.submitted or (None if job.entry else job.register.accepted) or submitted
        prepare = Prepare(
            replica.map.version, job.key, job.step, self.ballot, self._checksum, submitted, self._have
        )
        prepare.insists, prepare.draw_sums = insists, job.table.draws.sums() if job.entry else b""
        prepare.rulings = replica.rulings.digest if job.entry and job.spec.task else b""
        self._ask_all(prepare, submitted, now)

    def pool_ahead(self) -> None:
        """Start pooling before the promises arrive, since they seldom add any reports."""
        if self._reason in ("all_shards", "map_ended") and self._has_quick_snapshot():
            self._pool(self._reason)

    def _has_quick_snapshot(self) -> bool:
        """With the ages that it knows by now."""
        if (table := self.job.table).draws.count:
            table.seal_ages(table.draws.ages())
        return table.has_quick_snapshot

    def on_promise(self, sender: str, promise: Promise, now: float) -> None:
        job = self.job
        if self.phase is Phase.POOLING or self.phase is Phase.ACCEPTING:
            self._on_late_promise(sender, promise)
            return
        self._vote(now)
        if job.entry and sender != self._replica.name:
            self._replica.rulings.merge(promise.rulings)
            if not self._has_draws_of(sender, promise, now):
                return
            if promise.overlap and not holds(job.table, promise.overlap):
                self._ask_for_differences(sender, promise.overlap.shards)
                return
            self._note_holders(sender, promise)
            if promise.reports or promise.note != job.note():
                self._replica.on_copy(
                    self._copy(promise.reports or Reports(), promise.note, promise.adopted), now
                )
        else:
            self._note_holders(sender, promise)
        self._promises[sender] = promise
        self.answered.add(sender)
        if self.phase is Phase.SEALING and len(self._promises) >= self.placement.quorum > 2 and self._have:
            self._ask_for_stamps()
        if self.phase is Phase.SEALING and len(self._promises) >= self.placement.quorum:
            self._choose(now)

    def _has_draws_of(self, sender: str, promise: Promise, now: float) -> bool:
        """Take those of its promise, and ask for the next if it has more."""
        job, request, draws = self.job, self._request, self.job.table.draws
        if promise.draws or promise.adopted > draws.adopted:
            reports = Reports(metrics=draws.metrics, draws=promise.draws or Draws())
            sums = promise.draw_sums or bytes(8 * draws.blocks)
            self._replica.on_copy(self._copy(reports, Note(), promise.adopted, sums), now)
        if promise.adopted == draws.adopted and not job.adoption:
            draws.merge_ages(draws.believed(promise.ages, promise.draw_sums, promise.draws))
        if promise.draws_next and isinstance(request, Prepare):
            self.asked_at = now
            more = replace(request, draw_sums=draws.sums(), draws_from=promise.draws_next)
            self._out.messages.append((sender, more))
        elif max(promise.adopted, draws.adopted) > self._adopted:
            self.end()  # promises leave out the rows that its earlier table had, so the next round asks again
        return not promise.draws_next and self.phase is not Phase.ENDED

    def _copy(self, reports: Reports, note: Note, adopted: int, sums: bytes = b"") -> Copy:
        copy = Copy(self.job.key, self.job.entry, self.job.redos[:], reports, note, 0)
        return replace(copy, promised=adopted & MAX_EPOCH, adopted=adopted, draw_sums=sums)

    def _prepare_again(self) -> Prepare:
        """For more reports, from a replica all of whose draws it has had."""
        job, version = self.job, self._replica.map.version
        return Prepare(version, job.key, job.step, self.ballot, draws_from=job.table.draws.rollouts)

    def _ask_for_stamps(self) -> None:
        """Drop each promise that left out a report which another disputes, and ask for that report.

        It is like this replica's own, but may have an earlier stamp, with which it would beat the rival.
        """
        shards = self.job.table.shards
        have, disputed = from_bitmap(self._have, shards), np.zeros(shards, bool)
        for reports in (one.reports for one in self._promises.values() if one.reports):
            disputed[reports.array["shard"]] = True
        for name, promise in list(self._promises.items()):
            shared = promise.overlap.shards if promise.overlap else b""
            left_out = from_bitmap(shared, shards) if promise.reports else have
            if name != self._replica.name and (left_out & disputed).any():
                del self._promises[name]
                self.answered.remove(name)
                prepare = self._prepare_again()
                prepare.have = to_bitmap(left_out & ~disputed)
                self._out.messages.append((name, prepare))

    def _note_holders(self, name: str, promise: Promise) -> None:
        """Call before the promise's reports are merged. One with none matched the `Prepare`'s checksum."""
        if self._prepared_holders and promise.reports:
            table = self.job.table
            shared = from_bitmap(promise.overlap.shards if promise.overlap else b"", table.shards)
            self._holders[name] = Holders.of_peer(table, shared, promise.reports)
        elif self._prepared_holders:
            self._holders[name] = self._prepared_holders

    def _ask_for_differences(self, name: str, shared: bytes) -> None:
        job, prepare = self.job, self._prepare_again()
        if name not in self._hinted:
            self._hinted.add(name)
            prepare.have, prepare.hints = shared, hints(job.table, from_bitmap(shared, job.table.shards))
        self._out.messages.append((name, prepare))

    def _on_late_promise(self, sender: str, promise: Promise) -> None:
        """A late promise's reports are not needed, but help its sender accept the result and keep a copy."""
        if self.phase is Phase.POOLING:
            self._fill(sender, promise)
        elif (
            self._sealed and (not promise.reports or promise.reports.is_empty) and self._fill(sender, promise)
        ):
            self._asked_twice.add(sender)
            self._out.messages.append((sender, self._request))

    def on_copied(self, now: float) -> None:
        if self.is_current and self.phase is Phase.COPYING:
            self._choose(now)

    # Choosing a value

    def _choose(self, now: float) -> None:
        job = self.job
        latest = max(self._promises.values(), key=lambda one: one.accepted_in)
        submitted = job.register.submitted
        is_restored = submitted and isinstance(
            submitted.value, Closed
        )  # from a backup, also over an open job
        if earlier := latest.accepted or (submitted if is_restored or not job.entry else None):
            self.propose(earlier, now)
        elif not job.entry:
            self.end()
        else:
            self._replica.enforce_verdicts(job, now)
            if job.notes.redos and not job.notes.cancelled:
                self._choose_redos(now)
            else:
                self._choose_result(now)

    def _choose_redos(self, now: float) -> None:
        if self.job.job_errors.until("redo") > now:
            self._lift_seal(now)
            return
        # The redo came to light in a promise, but needs each replica's `Holders`: start a new round.
        # So it does if the promises brought many reports, or they would all go with the proposal.
        table, holders = self.job.table, self._prepared_holders
        gained = table.count - np.count_nonzero(holders.has) if holders else 0
        if self._reason != "redo" or gained * table.row_bytes() > values.SLICE_BYTES:
            self.end()
            return
        promised, replica = list(self._holders.values()), self._replica
        try:
            proposal = decide_redos(self.job, self._names, promised, replica.rulings)
        except Exception as error:
            self._set_back("redo", error, now)
        else:
            self.propose(proposal, now)

    def _lift_seal(self, now: float) -> None:
        self.propose(Proposal(RedoDecision()), now)

    def _set_back(self, step: Step, error: Exception, now: float) -> None:
        """Open the job again, so that it can be read, mended by a redo, or cancelled."""
        self.job.job_errors.add(step, error, now)
        self._lift_seal(now)

    def _choose_result(self, now: float) -> None:
        """Propose the result. The sealed quorum's tables, merged, hold every report that was ever saved."""
        job, end_in_s = self.job, max(one.end_in_s for one in self._promises.values())
        if not (cause := _cause(job, self._reason, end_in_s, now)):
            if self._reason == "inferred":
                self.next_not_before = now + min(end_in_s, TAKEOVER_S)
                job.put_off_inference(end_in_s, now)
            self._lift_seal(now)
        elif self._has_quick_snapshot():
            self.phase = Phase.POOLING
            self._pool(cause)
            for name, promise in self._promises.items():
                self._fill(name, promise)
            self.propose_if_pooled(now)
        else:
            self.phase = Phase.COPYING
            self._work.to_copy.append(self)

    def _pool(self, cause: Cause) -> None:
        job = self.job
        if job.entry:
            reports, digest = job.table.snapshot(self._names)
            sealed = Sealed(
                job.entry, reports, digest, job.redos[:], job.note(), cause, job.is_covered(), job.doubted()
            )
            if sealed != self._sealed:
                self._sealed = sealed
                self._work.to_pool.append((self, sealed))

    def _result(self) -> Pooled | None:
        return self.pooled[1] if self.pooled and self.pooled[0] == self._sealed else None

    def needs(self, sealed: Sealed) -> bool:
        """Whether the round still needs this pooled."""
        return sealed is self._sealed and self.is_current and not self._result()

    def _fill(self, name: str, promise: Promise) -> bool:
        """Send what that replica lacks now, so that it can accept the result by its digest alone."""
        job = self.job
        have = self._have if not promise.reports else promise.overlap.shards if promise.overlap else b""
        if name == self._replica.name:
            return False
        draws, more = job.table.draws, []
        if promise.reports or job.table.edit != self._prepared_edit:
            more = lacked(job.table, self._names, have, promise.reports)
        if draws.sums() != promise.draw_sums and not draws.cuts(promise.draw_sums, slices=MAX_FILLED_SLICES):
            more += [
                Reports(metrics=draws.metrics, draws=draws.take(one))
                for one in draws.slices(promise.draw_sums)
            ]
        sums = draws.sums() if promise.adopted < draws.adopted else b""
        self._out.messages += [(name, self._copy(part, Note(), draws.adopted, sums)) for part in more]
        return bool(more)

    def propose_if_pooled(self, now: float) -> None:
        if self.phase is not Phase.POOLING or not self._sealed or not (closed := self._result()):
            return
        if isinstance(closed, GoalUnmet) and self.job.looks and not self.job.looks.is_current:
            self._lift_seal(now)
        elif isinstance(closed, Exception):
            self._set_back(step_for(self._sealed.cause), closed, now)
        else:
            fence_ns = max(one.heard_ns for one in self._promises.values())
            outdated = Outdated.by(self._sealed.redos).generations
            if self._sealed.cause == "cancelled":
                outdated |= owed_a_redo(self.job, self._replica.rulings)
            closed = replace(closed, fence_ns=fence_ns, outdated=outdated)
            table = self.job.table
            checksum = self._checksum + table.draws.checksum if table.edit == self._prepared_edit else b""
            self.propose(Proposal(closed, self._sealed.reports), now, checksum)

    # Accepting

    def propose(self, proposal: Proposal, now: float, checksum: bytes = b"") -> None:
        self.phase, self._proposal = Phase.ACCEPTING, proposal
        accept = self._accept(
            with_reports=not self.job.entry or isinstance(proposal.value, RedoDecision), checksum=checksum
        )
        self._ask_all(accept, proposal, now)
        self._out.changed[self.job.key] = self.job

    def _accept(self, *, with_reports: bool, checksum: bytes = b"") -> Accept:
        value, reports = self._proposal.value, self._proposal.reports
        # A job from a backup may have no reports to go with its digest. Replicas must not wait for them.
        sent = reports if with_reports and (not reports.is_empty or isinstance(value, Closed)) else None
        version, packed = self._replica.map.version, self._proposal.packed if with_reports else []
        ages = shown_ages(reports.draws) if reports.draws.count and isinstance(value, Closed) else b""
        return Accept(version, self.job.key, self.step, self.ballot, value, sent, checksum, packed, ages)

    def on_accepted(self, sender: str, now: float) -> None:
        if self.phase is Phase.ACCEPTING:
            self._vote(now)
            self.answered.add(sender)
            if len(self.answered) >= self.placement.quorum:
                decide = Decide(self.job.key, self.step, self._proposal.value)
                self._out.messages += [(name, decide) for name in self._others()]
                self._replica.on_decide(decide, now)


def _cause(job: JobReplica, reason: Reason | None, end_in_s: float, now: float) -> Cause | None:
    """Why the sealed job closes. `reason` held before the seal, and the merge may have changed it."""
    due_at, why = job.due(now)
    if due_at <= now and why != "redo" and (why != "inferred" or end_in_s <= MAX_END_GAP_S):
        return why
    # A promise may have brought an `expect` that this replica had missed.
    may_close = job.is_covered() and not job.ending.awaits_expected(
        job.table.extent.complete, job.table.are_complete, now
    )
    if may_close and (reason == "map_ended" or (reason == "inferred" and end_in_s <= MAX_END_GAP_S)):
        return reason
    return "deadline" if now >= job.deadline_at else None
