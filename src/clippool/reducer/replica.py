"""The jobs that this process holds: it takes their reports, logs them, and votes once they are on disk.

Two votes from the same epoch are a quorum. The invariant behind it: of a job's current voters, at most one
lacks any saved report. `catchup` keeps that true across restarts.
"""

import asyncio
from collections.abc import Callable
from functools import partial

from clippool.ledger.records import Closed, Entry
from clippool.reducer.directory import Directory
from clippool.reducer.held import Contents, HeldJob
from clippool.reducer.leases import Leases
from clippool.reducer.messages import (
    ABSTAIN,
    SEALED,
    Append,
    Choose,
    Copy,
    Message,
    Note,
    Nothing,
    Peek,
    Peeked,
    Pull,
    Votes,
    encode,
)
from clippool.reducer.narrow import unscored_shares
from clippool.reducer.peers import Peers, Reply
from clippool.reducer.ports import Ports
from clippool.reducer.replay import Replayed
from clippool.reducer.tasks import resolve

MAX_LOG_BACKLOG_BYTES = 64 * 2**20


class Replica:
    def __init__(self, peers: Peers, directory: Directory, ports: Ports, voucher: str) -> None:
        self.jobs: dict[int, HeldJob] = {}
        self.behind: dict[int, HeldJob] = {}  # those of `jobs` on which it cannot vote yet
        self.changed: dict[int, HeldJob] = {}  # those whose peers have not been told of a change
        self.handed_to: dict[int, str] = {}  # by job: a new replica that has not yet claimed its slot
        self._leases = Leases()
        self.incarnation = 0
        self.past = Replayed(ports.log)
        self.names = self.past.names  # of workers, by key
        self.on_review: Callable[[HeldJob], None] = lambda job: None
        self.on_finished: Callable[[Contents, Closed, bool], None] = lambda contents, closed, voted: None
        self.slow_workers: Callable[[HeldJob], list[str]] = lambda job: []
        self._name, self._voucher, self._directory = peers.name, voucher, directory
        self._log, self._now = ports.log, ports.clock.now
        directory.on_entry.append(self.adopt)
        directory.on_closed.append(self._release)
        peers.handle(Append, self._on_append)
        peers.handle(Note, self._on_note)
        peers.handle(Choose, self._on_choose)
        peers.handle(Pull, self._on_pull)
        peers.handle(Peek, self._on_peek)

    def adopt(self, key: int, entry: Entry) -> None:
        slot = next((slot for slot in entry.slots if slot.reducer == self._name), None)
        if not self.incarnation:
            return
        if not slot:
            self._forget(key)
            return
        job = self.jobs.get(key)
        if not job:
            job = self.jobs[key] = HeldJob(key, entry, self._now())
            self.past.restore(job, self._now())
        job.end_lease()
        job.entry = entry
        self.handed_to.pop(key, None)
        for new in entry.slots:
            if new.is_vacant:
                self.handed_to[key] = new.reducer
        if job.slot != slot:
            job.slot, job.sealed = slot, None
            job.claimed = slot.incarnation == self.incarnation
            job.voter = job.claimed and slot.since == 0
            if not job.claimed:
                job.blank, job.vouched = self.past.judge(slot, job.caught_up_since, self._voucher)
            if not job.voter:
                self.behind[key] = job
        self.on_review(job)

    def _release(self, key: int, closed: Closed) -> None:
        was_voter = key in self.jobs and key not in self.behind
        contents: Contents | None = self._forget(key)
        if not contents and key in self.past.records:
            contents = Contents(key, closed.job.spec, self._now())
            self.past.restore(contents, self._now())
        if contents:
            self.on_finished(contents, closed, was_voter)

    def _forget(self, key: int) -> HeldJob | None:
        self.behind.pop(key, None)
        self.changed.pop(key, None)
        self.handed_to.pop(key, None)
        job = self.jobs.pop(key, None)
        if job:
            self._leases.forget(job)
            job.voter = job.claimed = False
            self.on_review(job)
        return job

    def write(self, job: Contents, record: Message) -> None:
        job.segment = min(job.segment, self._log.segment)
        self._log.append(encode(record))

    async def durable(self) -> None:
        future = asyncio.get_running_loop().create_future()
        self._log.when_durable(partial(resolve, future))
        await future

    def copy_of(self, job: Contents, but: bytes = b"") -> Copy:
        return Copy(job.table.reports(self.names, but=but), job.note(), self._now() - job.opened_at)

    def take_copy(self, job: HeldJob, copy: Copy) -> None:
        """Merge what a peer holds, unless the job is sealed."""
        if job.claimed and not job.sealed:
            now = self._now()
            self.names.update(copy.reports.names)
            self.write(job, copy)
            if new_shards := job.take_copy(copy, now):
                job.arrivals.disturb(now)
                job.count(new_shards, now)
                self.changed[job.key] = job
            self.review(job)

    def review(self, job: HeldJob) -> None:
        if job.voter and job.table.count == job.spec.shards and not job.is_short():
            job.seal("all_shards", self._now())
        self.on_review(job)

    def _writable(self, key: int) -> HeldJob | None:
        job = self.jobs.get(key)
        if not job:
            if key not in self._directory.open:
                self._directory.look_up_soon(key)
            return None
        return job if job.claimed and self._has_room() else None

    def _has_room(self) -> bool:
        return self._log.backlog_bytes < MAX_LOG_BACKLOG_BYTES

    def _on_append(self, _sender: str, append: Append, reply: Reply) -> None:
        now, stamp, keys, runs = self._now(), append.stamp, append.keys, append.runs
        if not append.names.keys() <= self.names.keys():
            self.names.update(append.names)
        leased = self._leases.add(keys, runs, stamp, now) if self._has_room() else [None] * len(keys)
        refused: list[int] = []

        def add(at: int) -> int:
            job = self._writable(key := keys[at])
            if job and not job.sealed:
                return self._add(job, runs[at], stamp, now)
            refused.append(at)
            return SEALED if job or key in self._directory.closed else ABSTAIN

        votes = Votes([add(at) if vote is None else vote for at, vote in enumerate(leased)])
        if refused:
            append = Append(stamp, keys.copy(), runs.copy(), append.names)
            for at in reversed(refused):
                del append.keys[at], append.runs[at]
        if append.keys:
            self._log.append(encode(append))
            self._log.when_durable(partial(reply, votes))
        else:
            reply(votes)

    def _add(self, job: HeldJob, run: bytes, stamp: int, now: float) -> int:
        job.segment = min(job.segment, self._log.segment)
        if new_shards := job.table.add(run, stamp):
            job.count(new_shards, now)
            self.changed[job.key] = job
            if job.table.count >= job.min_shards:
                self.review(job)
            else:
                self._leases.grant(job, now)
        return job.vote

    def _on_note(self, _sender: str, note: Note, reply: Reply) -> None:
        if job := self._writable(note.key):
            job.take_note(note, self._now())
            self.changed[job.key] = job
            self._vote_on(job, note, reply)
            self.review(job)
        else:
            reply(Nothing())

    def _on_choose(self, _sender: str, choose: Choose, reply: Reply) -> None:
        if job := self._writable(choose.key):
            job.chosen[choose.reports.digest()] = choose.reports
            self._vote_on(job, choose, reply)
        else:
            reply(Nothing())

    def _vote_on(self, job: HeldJob, record: Message, reply: Reply) -> None:
        self.write(job, record)
        self._log.when_durable(partial(reply, Votes([job.vote])))

    def in_epoch(self, key: int, entry: Entry) -> HeldJob | None:
        """The job, once this replica has left every epoch before the entry's."""
        self._directory.hear(key, entry)
        job = self.jobs.get(key)
        return job if job and job.entry.epoch >= entry.epoch else None

    def _on_pull(self, _sender: str, pull: Pull, reply: Reply) -> None:
        """A blank replica answers only once its claim is in the caller's entry, which dates the loss."""
        job = self.in_epoch(pull.key, pull.entry)
        if job and (not job.blank or (job.claimed and job.entry.epoch == pull.entry.epoch)):
            copy = self.copy_of(job, pull.have)
            copy.blank = job.blank
            reply(copy)
        else:
            reply(Nothing())

    def _on_peek(self, _sender: str, peek: Peek, reply: Reply) -> None:
        job = self.in_epoch(peek.key, peek.entry)
        reply(
            Peeked(
                job.vote,
                job.table.bitmap(),
                job.note(),
                self.slow_workers(job),
                unscored_shares(job.table.rows()),
            )
            if job
            else Nothing()
        )
