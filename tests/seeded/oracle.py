"""Holds what clients are told, and what the ledger stores, against the promises."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from clippool.reducer.table import CONFLICTING, ROW

import clippool
from clippool.ledger.records import Closed, Entry
from clippool.ledger.values import load
from clippool.model.spec import Spec, key_of
from tests.seeded.loop import Violation


class Report(NamedTuple):
    story: Any
    shard: int
    attempt: int
    estimate: float
    precision: float
    n: float
    worker: str

    @property
    def is_valid(self):
        return 0 <= self.estimate <= 1

    def __repr__(self):
        return f"{self.story.id}{self[1:]}"


@dataclass
class Story:
    """The truth about one job."""

    id: str
    spec: Spec
    entry: Entry | None = None
    closed: Closed | None = None
    accepted_at: float = math.inf
    closed_at: float = math.inf
    sent: dict = field(default_factory=lambda: defaultdict(list))  # by shard, each a `Report`
    saved: dict = field(default_factory=dict)  # by shard: when it was first confirmed
    saved_while_open: list = field(default_factory=list)
    asked: set = field(default_factory=set)  # "close" and "cancel", once a team has tried
    mishaps: Counter = field(default_factory=Counter)  # by shard: attempts of our workers that failed or died
    close_confirmed: bool = False
    lost_slots: dict = field(
        default_factory=dict
    )  # by position: how it lost its reports, until it catches up
    losses: int = 0
    may_lose_saved: bool = False  # more was destroyed than the promise covers
    may_lose_counted: bool = False

    @property
    def key(self):
        return key_of(self.id)


def require(holds, promise, story, detail=""):
    if not holds:
        raise Violation(f"{promise}: job {story.id} {detail}")


class Oracle:
    def __init__(self, world):
        self.stories = {}
        self._world = world
        self._lost_at_revision = {}
        world.ledger.on_write = self._on_write
        world.on_kill = self.notice_catch_up

    def add(self, job_id, spec):
        story = self.stories[key_of(job_id)] = Story(job_id, spec)
        return story

    def open_stories(self):
        return [story for story in self.stories.values() if story.entry and not story.closed]

    def _on_write(self, txn):
        for name, value in txn.puts.items():
            folder, _, key = name.partition(b"/")
            if folder == b"open":
                self._on_entry(self.stories[int(key, 16)], load(value, Entry))
            elif folder == b"closed":
                self._on_closed(self.stories[int(key, 16)], load(value, Closed))

    def _on_entry(self, story, entry):
        self._world.trace(f"ledger: {story.id} epoch {entry.epoch} {entry.slots}")
        require(not story.closed, "changed result", story, "was reopened")
        for slot in () if story.entry else entry.slots:
            story.losses += 0 < slot.incarnation <= self._lost_at_revision.get(slot.reducer, 0)
            story.losses += not any(
                slot.reducer in machine.disks for machine in self._world.machines.values()
            )
        earlier, story.entry = story.entry or entry, entry
        story.accepted_at = min(story.accepted_at, self._world.now)
        require(earlier.spec == entry.spec, "lost job", story, "was overwritten")
        for at, (old, new) in enumerate(zip(earlier.reducers, entry.reducers, strict=True)):
            if old != new:
                self._world.counts["slots moved"] += 1
                self._lose_slot(story, at, "moved")

    def _on_closed(self, story, closed):
        job, now = closed.job, self._world.now
        self._world.trace(f"ledger: {story.id} {job.status} by {job.result.closed_by} {job.result.counted}")
        require(not story.closed, "changed result", story, "was closed twice")
        story.closed, story.closed_at = closed, now
        cause, counted, spec = job.result.closed_by, set(job.result.counted), story.spec
        self._world.counts[f"jobs {job.status}"] += 1
        self._world.counts[f"closed by {cause}"] += 1
        suffices = len(counted) / spec.shards >= spec.min_coverage
        is_justified = {
            "all_shards": len(counted) == spec.shards,
            "map_ended": suffices and ("close" in story.asked or spec.task),
            "inferred": suffices and (spec.close == "auto"),
            "cancelled": "cancel" in story.asked,
            "deadline": True,
        }
        require(is_justified[cause], "wrong status", story, f"closed by {cause}")
        is_early = cause == "deadline" and now < story.accepted_at + spec.deadline_s
        require(not is_early, "early deadline", story, f"after {now - story.accepted_at:.3f} s")
        status = "cancelled" if cause == "cancelled" else "final" if suffices else "incomplete"
        require(job.status == status, "wrong status", story, f"is {job.status} with {len(counted)} shards")
        require((job.result.estimate is None) == (status != "final"), "wrong status", story, "and estimate")
        require(
            set(job.result.missing) == set(range(spec.shards)) - counted, "wrong status", story, "missing"
        )
        lost = story.saved.keys() - counted
        require(not lost or story.may_lose_saved, "lost saved report", story, f"shards {sorted(lost)}")

    def lose_disk(self, machine, how):
        """`how` is "old" if the loss leaves no trace on the disk."""
        self._lost_at_revision.update(dict.fromkeys(machine.disks, self._world.ledger.revision))
        for story in self.open_stories():
            for at, reducer in enumerate(story.entry.reducers):
                if reducer in machine.disks:
                    self._lose_slot(story, at, how)

    def _lose_slot(self, story, at, how):
        for process in self._world.processes.values():
            self.notice_catch_up(process)
        story.losses += 1
        story.lost_slots[at] = "old" if story.lost_slots.get(at) == "old" else how
        if len(story.lost_slots) > 1:
            story.may_lose_saved |= "old" in story.lost_slots.values()

    def notice_catch_up(self, process):
        for story in self.open_stories():
            for at in list(story.lost_slots):
                held = process.reducer and process.reducer.replica.jobs.get(story.key)
                if held and held.voter and held.slot == story.entry.slots[at]:
                    del story.lost_slots[at]

    def check_voters(self):
        """Any two voters can close the job, so no saved report may be missing from two."""
        for story in self.open_stories():
            if story.saved and not story.may_lose_saved:
                lacking = Counter()
                for slot in story.entry.slots:
                    process = self._world.processes.get(slot.reducer)
                    held = process and process.reducer and process.reducer.replica.jobs.get(story.key)
                    if held and held.voter and held.slot == slot:
                        lacking.update(shard for shard in story.saved if not held.table.has(shard))
                lost = [shard for shard, voters in lacking.items() if voters > 1]
                require(not lost, "lost saved report", story, f"two voters lack shards {lost}")

    def check_receipt(self, reports, refused, sent_at):
        codes = {refusal.index: refusal.code for refusal in refused}
        for index, report in enumerate(reports):
            story, code = report.story, codes.get(index)
            is_counted = story.closed and report.shard in story.closed.counted
            if code is None:
                require(story.entry and report.is_valid, "wrong receipt", story, f"saved {report}")
                is_kept = is_counted or not story.closed or story.may_lose_saved
                require(is_kept, "lost saved report", story, f"shard {report.shard}, after the close")
                story.saved.setdefault(report.shard, self._world.now)
                if not story.closed:
                    story.saved_while_open.append(report)
            elif code == "not_assigned":
                require(story.spec.task, "wrong receipt", story, f"{code} for {report}")
            elif code == "unknown_job":
                require(story.accepted_at > sent_at, "lost job", story, "is unknown to a report")
            else:
                is_right = story.closed and not is_counted if code == "closed" else not report.is_valid
                require(is_right, "wrong receipt", story, f"{code} for {report}")

    def check_view(self, story, view, asked_at):
        """`view` is the answer to a call made at `asked_at`; None stands for "not found"."""
        if view is None:
            require(story.accepted_at > asked_at, "lost job", story, "is not found")
        elif isinstance(view, Closed):
            require(story.closed and view.body == story.closed.body, "changed result", story, view.body)
        else:
            require(story.entry, "lost job", story, "is running, but not in the ledger")
            require(story.closed_at > asked_at, "wrong status", story, "is running after its close")
            unseen = {shard for shard, at in story.saved.items() if at < asked_at} - set(
                view.progress.counted
            )
            require(
                not unseen or story.may_lose_saved, "lost saved report", story, f"{unseen} not in progress"
            )

    def check_counted(self, story, reports):
        rows, result = np.frombuffer(reports.rows, ROW), story.closed.job.result
        require(rows["shard"].tolist() == list(result.counted), "double count", story, rows["shard"])
        sent = self._all_sent(story)
        attempts = {}
        for shard, attempt, estimate, precision, n, worker in rows.tolist():
            attempts[shard] = attempt % CONFLICTING
            row = shard, attempts[shard], estimate, precision, n, reports.names[worker]
            require(row in sent, "wrong report", story, f"counts {row}, which was not sent")
        if not story.may_lose_saved:
            for report in story.saved_while_open:
                require(attempts[report.shard] <= report.attempt, "wrong report", story, f"beats {report}")
        if story.closed.job.status == "final":
            self._check_estimate(story, rows, [reports.names[worker] for worker in rows["worker"].tolist()])

    def _all_sent(self, story):
        sent = {report[1:] for reports in story.sent.values() for report in reports if report.is_valid}
        return (
            sent | self._all_sent(self.stories[key_of(story.spec.from_job)]) if story.spec.from_job else sent
        )

    def _check_estimate(self, story, rows, workers):
        result, spec = story.closed.job.result, story.spec
        pooled = clippool.pool(
            *(rows[column] for column in ("estimate", "precision", "n")),
            workers=workers,
            value_range=spec.value_range,
            rollouts_per_shard=spec.rollouts_per_shard,
        )
        require(pooled.estimate == result.estimate, "wrong estimate", story, result.estimate)
        values = defaultdict(set)
        for report in [] if story.may_lose_saved else story.saved_while_open:
            values[report.shard].add(report.estimate)
        for shard, estimates in values.items():
            is_flagged = shard in result.flags["conflicting"]
            require(is_flagged or len(estimates) == 1, "wrong report", story, f"shard {shard} is not flagged")
