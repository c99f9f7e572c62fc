"""A stand-in for a job's replicas, which answers the scheduler's steps."""

import math
from collections import Counter
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from clippool.model.censoring import Redos, afresh, relisted, with_first_loser
from clippool.model.folding import CountedDraw, fold
from clippool.model.note import Note
from clippool.model.provenance import LOST_BY_FORMAT, Provenance, without_losers, workers_of
from clippool.model.report import Refusal
from clippool.model.rollouts import Packer, why_no_single_rollouts
from clippool.model.spec import FORMAT, Spec, key_of
from clippool.protocol.job.checkpoints import merge_into
from clippool.protocol.reports.reruns import lost_with
from clippool.scheduler.jobs import saving
from clippool.scheduler.jobs.checkpoints import WriteCheckpoints
from clippool.scheduler.jobs.outbox import Read, RedoShards, RedoWorkers, Save, ShardReport
from clippool.scheduler.jobs.saved import Saved


def _source(one):
    return Provenance(one.worker, lost=one.lost, teams=(one.team or "",), dealt_to=one.dealt_to)


@dataclass
class Replicas:
    """One job, as the reducers hold it."""

    id: str
    spec: Spec
    owner: str | None
    accepted_at: float
    takes_rollouts: bool = True  # unless its spec rules that out
    reports: dict = field(default_factory=dict)  # whole, or folded from all of a shard's rollouts
    rollouts: dict = field(default_factory=dict)  # by shard and rollout
    pending: dict = field(default_factory=dict)  # likewise: those that have only lost draws
    checkpoints: dict = field(default_factory=dict)
    checkpoints_version: int = 0
    unsure: list = field(default_factory=list)
    without: list = field(default_factory=list)
    void_before: dict = field(default_factory=dict)  # by shard, or by shard and rollout
    generation: int = 0
    voided_losses: dict = field(default_factory=dict)  # by generation and shard
    named_in: dict = field(default_factory=dict)  # by shard: a generation
    format: int = FORMAT
    restarted_in: int = 0
    redone_workers: dict = field(default_factory=dict)  # by name: a generation
    failures: dict = field(default_factory=dict)
    convicted: set = field(default_factory=set)
    unvouched: set = field(default_factory=set)
    map_ended: bool = False
    rollouts_run: int = 0
    closed_at: float | None = None
    down_until: float = -math.inf
    outage_s: float = 0  # of every node, which does not count toward the deadline

    @property
    def wins(self):
        return Counter(int(report.source.worker) for report in self.reports.values())

    def rows(self):
        rows = np.zeros(
            len(self.reports),
            [
                ("shard", "u4"),
                ("values", "f8", (len(self.spec.metric_names) or 1, 3)),
                ("worker", "u8"),
                ("unscored", "u4"),
            ],
        )
        for at, report in enumerate(self.reports.values()):
            rows[at] = (
                report.shard,
                np.reshape(report.values, (-1, 3)),
                key_of(report.source.worker),
                report.unscored,
            )
        return rows

    def save(self, reports, rollouts):
        refused, packer = [], Packer(0, self.spec)
        for index, report in enumerate(reports):
            if report.generation < self.void_before.get(report.shard, 0):
                refused.append(Refusal(index, "void", ""))
            elif report.shard not in self.reports:
                self.reports[report.shard] = report._replace(draws=None, source=self._stored(report.source))
                self.rollouts.pop(report.shard, None)
        for index, one in enumerate(rollouts, len(reports)):
            packer.pack(one)
            one = replace(one, lost=self._stored(_source(one)).lost)
            if any(
                one.generation < self.void_before.get(key, 0) for key in (one.shard, (one.shard, one.rollout))
            ):
                refused.append(Refusal(index, "void", ""))
            elif one.is_pending:
                self.pending.setdefault(one.shard, {})[one.rollout] = one
                if one.dealt_to:
                    self._relist(one)
            elif one.shard not in self.reports:
                own = self.rollouts.setdefault(one.shard, {})
                own.setdefault(one.rollout, one)
                if len(own) == self.spec.most_rollouts:
                    self.reports[one.shard] = self._folded([own[at] for at in sorted(own)])
        return refused

    def _stored(self, source):
        return source if self.format >= LOST_BY_FORMAT else without_losers(source)

    def _relist(self, pending):
        own = self.rollouts.get(pending.shard, {})
        if one := own.get(pending.rollout):
            own[one.rollout] = replace(one, lost=relisted(one.lost, pending.lost))
            if one.shard in self.reports:
                self.reports[one.shard] = self._folded([own[at] for at in sorted(own)])

    def _folded(self, own):
        draws = {
            one.rollout: CountedDraw((one.worker, one.team or None), one.seconds, one.scores)
            for one in own
            if one.scores
        }
        lost, first = (
            [
                replace(loss, rollout=one.rollout)
                for one in own
                for loss in with_first_loser(one.lost, one.dealt_to)
            ],
            own[0],
        )
        name, team = first.dealt_to or (first.worker, first.team)
        values, unscored, source = fold(
            draws, lost, len(own), tuple(self.spec.metrics or ()), (name, team or None), first.token
        )
        generation = max(one.generation for one in own)
        return ShardReport(first.shard, first.attempt, generation, unscored, values, source, None)

    def redo(self, shards):
        listed = {shard: lost_with(self.reports[shard].source) for shard in shards if shard in self.reports}
        for shard in self.rollouts.keys() & set(shards):
            listed[shard] = [loss for one in self.rollouts[shard].values() for loss in one.lost]
        self._void(shards)
        if is_restart := not (self.reports or self.rollouts):
            self.restarted_in = self.generation
        self.voided_losses[self.generation] = {
            at: afresh(lost, is_restart=is_restart) for at, lost in listed.items()
        }
        self.named_in |= dict.fromkeys(shards, self.generation)

    def _void(self, shards):
        self.generation += 1
        for shard in shards:
            self.reports.pop(shard, None)
            self.rollouts.pop(shard, None)
            self.pending.pop(shard, None)
            self.void_before[shard] = self.generation

    def redo_workers(self, names):
        self.redone_workers |= dict.fromkeys(names, self.generation + 1)
        whole = [each for each in self.reports.values() if each.shard not in self.rollouts]
        whole = [each for each in whole if set(names).intersection(workers_of(each.source))]
        self._void([each.shard for each in whole])
        losses = {
            each.shard: list(lost) for each in whole if (lost := lost_with(each.source, self.redone_workers))
        }
        self.voided_losses[self.generation] = losses
        for one in [one for own in self.rollouts.values() for one in own.values() if one.worker in names]:
            del self.rollouts[one.shard][one.rollout]
            if lost := lost_with(_source(one), self.redone_workers):
                losses.setdefault(one.shard, []).extend(lost)
            self.reports.pop(one.shard, None)
            self.void_before[one.shard, one.rollout] = self.generation

    def read(self, now):
        singles = [one for own in self.rollouts.values() for one in own.values()]
        whole = [each.source for each in self.reports.values() if each.shard not in self.rollouts]
        return Saved(
            self.generation,
            list(self.reports),
            [report.source for report in self.reports.values()],
            now - self.accepted_at - self.outage_s,
            self.rows(),
            {
                shard: list((self.pending.get(shard, {}) | own).values())
                for shard, own in self.rollouts.items()
                if shard not in self.reports
            },
            dict(self.checkpoints),
            self.checkpoints_version,
            self.unsure,
            self.takes_rollouts and not why_no_single_rollouts(self.spec),
            [self.voided_losses.get(each, {}) for each in range(self.generation + 1)],
            [set(self.void_before)],
            runners=[*whole, *map(_source, singles)],
            stand_ins=[
                replace(one, scores=None, worker="", is_pending=True, lost=lost, dealt_to=loser)
                for one in singles
                for lost in [with_first_loser(one.lost, one.dealt_to)]
                if (loser := next((loss.lost_by for loss in lost if loss.lost_by), None))
            ],
            redone_in={
                at if isinstance(at, int) else at[0]: last
                for at, last in sorted(self.void_before.items(), key=lambda item: item[1])
            },
            redos=Redos(dict(self.redone_workers), dict(self.named_in), self.restarted_in),
            format=self.format,
            without=self.without,
        )

    def take_step(self, job, step, now):
        is_fenced = isinstance(step, WriteCheckpoints) and not step.note.tenure.follows(
            self.checkpoints_version
        )
        if now < self.down_until or is_fenced:
            job.outbox.failed(step, now)
        elif isinstance(step, Save):
            if step.note:
                self._note(step.note)
            saving.saved(job, step, self.save(step.reports, step.rollouts), now)
        elif isinstance(step, Read):
            list(saving.read(job, self.read(now), lambda: now))
        else:
            if isinstance(step, RedoWorkers):
                self.redo_workers(step.workers)
            elif isinstance(step, RedoShards):
                self._void(step.shards)
            elif isinstance(step, WriteCheckpoints):
                merge_into(self.checkpoints, step.note.checkpoints)
                self.checkpoints_version = step.note.checkpoints_version
            elif isinstance(step, Note):
                self._note(step)
            else:
                self.map_ended = True
            job.outbox.done(step, now)

    def _note(self, note):
        self.failures |= {failure.shard: failure for failure in note.failures}
        self.rollouts_run = max([self.rollouts_run, *note.rollouts_run.values()])
        self.convicted.update(note.convicted_workers)
        self.unvouched.update(note.unvouched_workers)
