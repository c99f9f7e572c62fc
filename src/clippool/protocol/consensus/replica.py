"""One reducer as a replica of its partitions: where it may vote, and how it answers for registers and reads.

Methods take a message and the time, change the `State`, and add what they cause to `Effects`. What they
return is the answer, which like every vote may leave only once the log is on disk.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.draws import DRAW
from clippool.model.note import Note
from clippool.protocol.consensus.state import State
from clippool.protocol.job.comparing import agreeing, from_bitmap, overlap, to_bitmap
from clippool.protocol.job.drawn_notes import errors_so_far, with_failures_so_far
from clippool.protocol.job.job import JobReplica
from clippool.protocol.job.older_losses import copy_of_losses
from clippool.protocol.job.verdicts import voiding_note
from clippool.protocol.messages import (
    Accept,
    Accepted,
    AddNote,
    Coming,
    Copy,
    Decide,
    Done,
    Forget,
    HasDraws,
    JobState,
    Message,
    Nothing,
    Prepare,
    Promise,
    ReadJob,
    Record,
    Reject,
    Written,
)
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap, Placement, partition_of
from clippool.protocol.register import NO_BALLOT, Proposal
from clippool.protocol.reports import values
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.reports.draws.sent import with_sent_packed
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.tables import NEVER, Table, merged, reports_of, with_draws
from clippool.protocol.reports.uncounted import uncounted
from clippool.protocol.reports.values import Closed, Decision, Entry, Reports, Unreadable

SCANNED_SLICES = 16  # of a table, in one look for its short reports
READ_SLICES = 4  # of bulky sources in one answer about rollouts. One whole report may take two
PROMISED_SLICES = 4  # of draws in one promise


@dataclass
class Effects:
    records: list[Record] = field(default_factory=list)  # for the log, in order
    messages: list[tuple[str, Message]] = field(default_factory=list)  # may be sent at once
    votes: list[tuple[str, Message]] = field(default_factory=list)  # may be sent once the log is on disk
    decided: list[tuple[int, Decision]] = field(default_factory=list)
    changed: dict[int, JobReplica] = field(default_factory=dict)  # to review, the last one first
    # Run each table's `checksum_in_slices`, then call `Proposer.on_summed`.
    to_sum: dict[int, JobReplica] = field(default_factory=dict)
    wanted: set[int] = field(default_factory=set)  # jobs to pull, since another replica may know more


class Replica:
    def __init__(self, name: str, state: State) -> None:
        self.name, self.state, self.out = name, state, Effects()
        self.map = PartitionMap(0, [], [], [])
        self._held: list[tuple[Placement, list[int]]] = []
        self.run_id = 0
        self.epochs = [NEVER] * PARTITIONS  # of the partitions in which it votes
        self.earliest_epoch, self.held_partitions = NEVER, 0
        self.abstains = 0  # a bit mask of the partitions that it holds, and cannot vote in
        self.recovered: dict[int, int] = {}  # partition -> the tenure for which it has recovered
        self.behind: list[tuple[Placement, list[int]]] = []  # the partitions that it has yet to recover
        self.rulings = state.rulings
        self.on_loosened: Callable[[int], object] = lambda key: None  # a job's deadline or versions grew
        # A job needs the leader that claimed it last. If that is gone, an idle earlier one may not notice.
        self.on_leader_needed: Callable[[int], object] = lambda key: None
        self.on_map_ended: Callable[[JobReplica], object] = lambda job: None  # a job has got a `close`
        self.spared: set[int] = set()  # partitions whose new jobs it leaves to the others, to spare its disk
        self._disk_works = True
        self._undecided: dict[int, JobReplica] = {}  # new jobs that it voted on under an earlier map

    # Where it votes

    def votes_on(self, key: int, version: int) -> bool:
        """Whether this replica is in the epoch that the key's partition had in that version of the map."""
        return self.epochs[partition_of(key)] <= version <= self.map.version

    def stays_out_of(self, key: int) -> bool:
        """To the others, it is then a replica that has missed the job. One that is recovering takes all."""
        partition = partition_of(key)
        if partition not in self.spared or key in self.state.jobs:
            return False
        placement = self.map.placement(partition)
        return self.name in placement.reducers and self.recovered.get(partition) == self.tenure(placement)

    @property
    def has_claimed(self) -> bool:
        return bool(self.run_id) and self.map.run_of(self.name).id == self.run_id

    def held(self) -> list[tuple[Placement, list[int]]]:
        """Its slots, once this very process has claimed them."""
        return self._held if self.has_claimed else []

    def tenure(self, placement: Placement) -> int:
        return self.map.tenure(placement.slots[placement.reducers.index(self.name)])

    def siblings(self, key: int) -> list[str]:
        """The job's other replicas, or nobody if this is not one."""
        reducers = self.map.placement_of(key).reducers
        return [name for name in reducers if name != self.name] if self.name in reducers else []

    def adopt(self, partition_map: PartitionMap) -> None:
        self.map = partition_map
        self._held = [pair for pair in partition_map.grouped if self.name in pair[0].reducers]
        self._undecided = {
            key: job for key, job in self.state.jobs.items() if not job.entry and job.is_sealed
        }
        self._find_epochs()

    @property
    def settled_version(self) -> int:
        """It has no vote on an undecided new job from before this version of the map, and will cast none.

        So a replica that has held its slot since then has forgotten no proposal that only this one has.
        """
        jobs = self.state.jobs
        self._undecided = {
            key: job for key, job in self._undecided.items() if not job.entry and jobs.get(key) is job
        }
        return min((job.first_vote_in for job in self._undecided.values()), default=self.map.version)

    def recover(self, partitions: Iterable[int], tenure: int) -> None:
        self.recovered.update(dict.fromkeys(partitions, tenure))
        self._find_epochs()

    def set_disk_works(self, works: bool) -> None:
        if works != self._disk_works:
            self._disk_works = works
            self._find_epochs()

    def _find_epochs(self) -> None:
        before, self.epochs, self.behind = self.epochs, [NEVER] * PARTITIONS, []
        for placement, partitions in self.held():
            tenure, epoch, behind = self.tenure(placement), self.map.epoch(placement), []
            for partition in partitions:
                if self.recovered.get(partition) != tenure:
                    behind.append(partition)
                elif self._disk_works:
                    self.epochs[partition] = epoch
            if behind:
                self.behind.append((placement, behind))
        self.earliest_epoch = min(self.epochs)
        held = [partition for _, partitions in self.held() for partition in partitions]
        self.held_partitions = len(held)
        self.abstains = sum(1 << partition for partition in held if self.epochs[partition] == NEVER)
        if self.epochs != before:
            self._enter_epochs(before)

    def _enter_epochs(self, before: list[int]) -> None:
        """`touch` for many jobs. Their gates change at once, and the sealed ones are reviewed first."""
        jobs, epochs = self.state.jobs, self.epochs
        unsealed = {
            key: epochs[job.partition] for key, job in jobs.items() if job.entry and job.takes_reports
        }
        for tables in self.state.tables.values():
            tables.open_from(unsealed)
        moved = {key: job for key, job in jobs.items() if epochs[job.partition] != before[job.partition]}
        self.out.changed |= {key: job for key, job in moved.items() if key in unsealed}
        self.out.changed |= moved

    def touch(self, job: JobReplica) -> None:
        """Call after any change to a job other than new reports."""
        if job.entry:
            job.table.open_from(self.epochs[job.partition] if job.takes_reports else NEVER)
        self.out.changed[job.key] = job

    def forget(self, partitions: set[int]) -> None:
        self.out.records.append(Forget(sorted(partitions)))
        self.state.forget(partitions)

    def keep_late(self, late: LateRows) -> None:
        self.state.keep_late(late)
        self.out.records.append(late)

    # Registers

    def _decided(self, key: int) -> Decide | None:
        """The job's result, if it is closed. Raises `Unreadable`."""
        closed = self.state.closed(key)
        return Decide(key, 0, closed) if closed else None

    def _vote(self, request: Prepare | Accept, vote: Callable[[], Message]) -> Message:
        key, step = request.key, request.step
        job = self.state.jobs.get(key)
        try:
            if decided := self._decided(key):
                return decided
        except Unreadable:
            return Reject(key, step, request.ballot, "not_now", NO_BALLOT)
        if job and job.entry and job.step > step:
            return Decide(key, step, job.redos[step - 1] if step else job.entry)
        if is_behind := step > (job.step if job else 0):
            self.out.wanted.add(key)
        if is_behind or not self.votes_on(key, request.version) or self.stays_out_of(key):
            return Reject(key, step, request.ballot, "not_now", NO_BALLOT)
        if job and job.register.promised > request.ballot:
            return Reject(key, step, request.ballot, "outbid", job.register.promised)
        return vote()

    def on_prepare(self, prepare: Prepare, now: float) -> Message:
        return self._vote(prepare, lambda: self._promise(prepare, now))

    def _promise(self, prepare: Prepare, now: float) -> Promise:
        job = self.state.job(prepare.key, now)
        self.state.promise(job, prepare, now)
        self.out.records.append(replace(prepare, draw_sums=b"") if prepare.draw_sums else prepare)
        self.touch(job)
        register, names = job.register, self.state.names
        promise = Promise(job.key, job.step, prepare.ballot, register.accepted_in, register.accepted)
        if job.entry:
            if job.table.checksum() != prepare.checksum:
                have = agreeing(job.table, prepare.have, prepare.hints)
                promise.reports = job.table.copy(names, ~from_bitmap(have, job.table.shards))
                promise.overlap = overlap(job.table, have)
            if job.table.draws.count:
                _add_draws(promise, job.table, prepare)
            promise.note, promise.adopted = job.note(), job.table.draws.adopted
            promise.rulings = self.rulings.unless_same(prepare.rulings) if job.spec.task else []
            promise.end_in_s = max(job.arrivals().inferred_end_at() - now, 0) if job.infers_end else 0
        return promise

    def on_accept(self, accept: Accept, now: float) -> Message:
        return self._vote(accept, lambda: self._accept(accept, now))

    def _accept(self, accept: Accept, now: float) -> Message:
        known = self.state.jobs.get(accept.key) or JobReplica(accept.key, now)
        known.take_ages_of(accept)
        if known.entry and isinstance(accept.value, Closed) and known.table.still_has(accept.checksum):
            known.table.snapshot(self.state.names, accept.value.digest)
        if not (proposal := self.state.proposal_in(known, accept)):
            return Reject(accept.key, accept.step, accept.ballot, "lacks_reports", NO_BALLOT)
        job = self.state.job(accept.key, now)
        self.state.accept(job, accept, proposal, now)
        self.out.records.append(accept)
        self.touch(job)
        return Accepted(job.key, job.step, accept.ballot)

    def needs_job(self, key: int) -> bool:
        """Whether this replica keeps the job's partition, and has no result for the job."""
        if self.map.placement_of(key).kept_since(self.name) is None or self.stays_out_of(key):
            return False
        try:
            return not self.state.closed(key)
        except Unreadable:
            return False

    def on_decide(self, decide: Decide, now: float) -> None:
        key, job = decide.key, self.state.jobs.get(decide.key)
        is_closing = isinstance(decide.value, Closed)
        if not self.needs_job(key) or (job and job.step > decide.step and not is_closing):
            return
        if isinstance(decide.value, Entry) and not self.state.can_open(key, decide.value):
            return
        if not self.state.can_decide(decide):
            self.out.wanted.add(key)
            return
        if not is_closing:  # the log keeps the job's votes until the archive has its result
            self.out.records.append(decide)
        elif job and job.entry and (restored := job.register.submitted) and restored.value == decide.value:
            self._keep_uncounted(job, restored)
        self.state.decide(decide, now)
        self.out.decided.append((key, decide.value))
        if job := self.state.jobs.get(key):
            self.touch(job)
            is_older = isinstance(new := decide.value, Entry) and (new.checkpoints or new.losses)
            if is_older and (copy := copy_of_losses(job, {}, self.state.names)):
                self.on_copy(copy, now)

    def _keep_uncounted(self, job: JobReplica, restored: Proposal) -> None:
        """A backup's result closes this open job. What was saved to the job besides becomes late."""
        closed, table = restored.value, job.table
        assert isinstance(closed, Closed)
        sent = table.draws.sent(np.arange(table.draws.rollouts), is_settled=True)
        own = with_sent_packed(table.layout, with_draws(table.copy(self.state.names), sent))
        counted = with_sent_packed(table.layout, restored.reports)
        if own.rows and (late := uncounted(own, closed, counted, table.layout)).rows:
            self.keep_late(LateRows.of(job.key, closed.closed_ms, late))

    def on_copy(self, copy: Copy, now: float) -> None:
        if self.needs_job(copy.key):
            step = known.step if (known := self.state.jobs.get(copy.key)) else 0
            was_over = known and known.is_said_to_be_over
            self.out.records += self.state.take(copy, now)
            self.touch(job := self.state.jobs[copy.key])
            if was_over and not job.is_said_to_be_over:
                self.on_leader_needed(job.key)
            if job.entry:
                decisions: list[Decision] = [job.entry, *job.redos]
                self.out.decided += [(job.key, value) for value in decisions[step:]]

    def enforce_verdicts(self, job: JobReplica, now: float) -> None:
        """Ask for a redo, if the job holds reports that it may not count. Only a voter's table is current."""
        is_voter = self.epochs[job.partition] != NEVER
        if is_voter and not job.notes.redos and (note := voiding_note(job, self.rulings)):
            self.on_copy(Copy(job.key, job.entry, job.redos[:], Reports(), note, 0), now)

    # Notes and reads

    def _ask(self, key: int, version: int, answer: Callable[[JobReplica | None], Message]) -> Message:
        try:
            if decided := self._decided(key):
                return decided
        except Unreadable:
            return Nothing()
        return answer(self.state.jobs.get(key)) if self.votes_on(key, version) else Nothing()

    def on_note(self, request: AddNote, now: float) -> Message:
        def take(job: JobReplica | None) -> Message:
            note = request.note
            if not job or not job.entry or note.generation > job.table.generation:
                self.out.wanted.add(request.key)
            # A request for a redo promises nothing until it is decided, so it may wait behind a seal.
            elif not job.is_sealed or (note.redos and note == Note(redos=note.redos)):
                if not request.names_generation:
                    note = replace(note, generation=job.table.generation)
                if note.deadline_s > job.notes.deadline_s or note.versions:
                    self.on_loosened(job.key)
                job.take_note(note, now)
                if note.map_ended:
                    self.on_map_ended(job)
                self.out.records.append(AddNote(request.version, job.key, note))
                self.touch(job)
                return Done(job.table.generation)
            return Nothing()

        return self._ask(request.key, request.version, take)

    def on_coming(self, coming: Coming, now: float) -> None:
        for job in map(self.state.jobs.get, coming.keys):
            if job and job.entry:
                job.ending.coming_at = now

    def on_read_job(self, look: ReadJob, now: float) -> Message:
        def describe(job: JobReplica | None) -> Message:
            if job and job.register.accepted and (look.detail != "entry" or not job.entry):
                return Nothing()  # it may be decided already
            if not job or not job.entry:
                return JobState(0)
            if look.detail in ("seen", "progress", "reports") and job.has_changed_since_seal:
                return Nothing()
            table = job.table
            adopted = 0 if look.detail in ("entry", "count") else table.draws.adopted
            if adopted and not self._is_sure(job):
                return Nothing()
            if look.detail == "seen":
                return JobState(job.step, seen=to_bitmap(table.seen_or_drawn()), adopted=adopted)
            entry = job.entry if look.detail == "entry" else None
            redos = [] if look.detail.startswith("more") else job.redos[:]  # the first slice had them
            state = JobState(job.step, entry, redos, table.extent.complete, job.age_s(now), adopted=adopted)
            state.is_sealed, state.quiet_s = job.is_sealed, now - table.changed_at
            if named := set(look.workers):
                was_voided = any(not named.isdisjoint(redo.workers) for redo in job.redos)
                state.knows_workers = was_voided or table.has_heard_from(named)
            if look.detail in ("progress", "reports"):
                state.seen = to_bitmap(table.seen_or_drawn())
                state.note = job.note(look.shard)
                if table.draws.has_leader and not look.rollouts:
                    state.note = with_failures_so_far(state.note, table.draws, table.layout, look.shard)
                if look.shard is None and not look.rollouts:
                    state.errors = errors_so_far(table.draws, table.layout)
                state.job_error = job.job_errors.describe()
            if look.rollouts:
                first, end = look.rollouts
                if look.start is not None and (cut := self._fitting_end(job, first, end)) < end:
                    state.next = end = cut
                state.reports = self._rollouts_of(table, table.layout.parts(first, end))
            elif look.shard is not None:
                state.reports = self._rollouts_of(table, table.layout.parts_of_shard(look.shard))
            elif look.detail.endswith(("progress", "short")):
                state.reports, state.next = self._short_from(table, look.start)
            elif look.detail not in ("entry", "count"):
                state.reports, state.next = self._all_from(table, look.start, look.draw_sums)
            return state

        return self._ask(look.key, look.version, describe)

    def _is_sure(self, job: JobReplica) -> bool:
        if not (is_sure := job.table.draws.is_sure):
            self.on_leader_needed(job.key)
        return is_sure

    def on_has_draws(self, asked: HasDraws, _now: float) -> Message:
        def confirm(job: JobReplica | None) -> Message:
            if not (job and job.entry) or job.has_changed_since_seal:
                return Nothing()
            if (draws := job.table.draws).adopted > asked.adopted:
                return Written(bytes([Outcome.FENCED]))
            is_held = draws.adopted == asked.adopted and self._is_sure(job)
            is_held = is_held and draws.holds(np.frombuffer(asked.rows, DRAW))
            return Written(bytes([Outcome.TAKEN])) if is_held else Nothing()

        return self._ask(asked.key, asked.version, confirm)

    def _rollouts_of(self, table: Table, parts: list[range]) -> Reports:
        """`parts` are as a `Layout` gives them."""
        reports = table.copy_parts(self.state.names, parts)
        if not table.draws.count:
            return reports
        return with_draws(reports, table.draws.shown(table.drawn_in(slice(parts[1].start, parts[1].stop))))

    def _all_from(self, table: Table, start: int | None, their_sums: bytes) -> tuple[Reports, int]:
        """One slice and the start of the next, or everything if there is no `start`."""
        wanted, end = table.seen(), 0
        if start is not None:
            end = table.cut_for_draws(start, next_slice(wanted, start, table.row_bytes()), their_sums)
        reports = table.copy(self.state.names, wanted, part := slice(start, end or None))
        return with_draws(
            reports, table.draws.shown(table.drawn_in(part, their_sums))
        ) if table.draws.count else reports, end

    def _short_from(self, table: Table, start: int | None) -> tuple[Reports, int]:
        """Likewise, of the rows that lack some score. Draws come as bare single rollouts."""
        end, scanned = table.cells, max(SCANNED_SLICES * values.SLICE_BYTES // table.tables.dtype.itemsize, 1)
        if start is not None:
            end = min(start + scanned, end)
        wanted, drawn = table.short(slice(start, end)), table.short_drawn(slice(start, end))
        wanted[drawn["shard"]] = True
        if start is not None:
            end = next_slice(wanted, start, table.row_bytes()) or end
        reports = table.copy(self.state.names, wanted, slice(start, end))
        if len(drawn := drawn[drawn["shard"] < end]):
            bare = reports_of(drawn, self.state.names, bytes(8 * len(drawn)))
            reports = merged([reports, bare]) or bare
        return reports, end % table.cells

    def _fitting_end(self, job: JobReplica, first: int, end: int) -> int:
        """Of the rollouts from `first` on whose bulky sources fit one answer."""

        def bulk_before(end: int) -> int:
            parts = (slice(one.start, one.stop) for one in job.table.layout.parts(first, end))
            keys = {key for part in parts for key in job.table.column("worker", part).tolist()}
            return sum(self.state.names.bulky.get(key, 0) for key in keys)

        most_bytes = READ_SLICES * values.SLICE_BYTES
        if job.table.draws.count:
            end = job.table.draws.fitting_end(first, end, READ_SLICES)
        while (
            job.bulk.size_bytes > most_bytes and end - first > 1 and (size := bulk_before(end)) > most_bytes
        ):
            end = first + max((end - first) * most_bytes // size * 3 // 4, 1)
        return end


def _add_draws(promise: Promise, table: Table, prepare: Prepare) -> None:
    """The first few slices of those that the proposer may lack. If the two agree, there are none."""
    draws, theirs, first = table.draws, prepare.draw_sums, prepare.draws_from
    promise.draw_sums = draws.sums()
    if theirs != promise.draw_sums:
        promise.draws_next = min(draws.cuts(theirs, first, PROMISED_SLICES), default=0)
        if len(numbers := draws.lacked_by(theirs, first, promise.draws_next or None)):
            promise.draws = draws.take(numbers)
    if not promise.draws_next:
        promise.ages = draws.ages()


def next_slice(wanted: NDArray[np.bool_], start: int, row_bytes: int) -> int:
    """Where the slice after the one from `start` begins, or 0 if there is none."""
    rows = max(values.SLICE_BYTES // row_bytes, 1)
    span = 4 * rows
    while len(shards := wanted[start : start + span].nonzero()[0]) <= rows:
        if start + span >= len(wanted):
            return 0
        span *= 4
    return start + int(shards[rows])
