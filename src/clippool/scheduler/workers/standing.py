"""Each worker's standing with one task: its evidence, its verdict and its probation."""

import math
import statistics
from collections.abc import Iterable
from random import Random

import msgspec
from msgspec import UnsetType

from clippool.model.fleet import Evidence, Standing, Subject, Verdict, WorkerStatus
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.messages import MIN_WORKERS, Eligibility, ScoredBlock
from clippool.scheduler.workers.fleet import Fleet, Worker
from clippool.scheduler.workers.probation import Probation
from clippool.scheduler.workers.reputation import FINDINGS, SUSPECT, Reputation, is_alarming

# Enough shards to raise the alarm if a tenth of the workers score half a standard deviation off.
RECORD_SHARDS = 50
SUSPECT_ODDS = 0.5  # a sound worker is in a cross-check about as seldom as its doubt is twice `SUSPECT`
MAX_STORED_WORKERS = 2_000
MAX_EVIDENCE_SHARDS = 128

# By worker: shards, failures, a number that is no longer used, and evidence by metric.
_Records = dict[str, tuple[int, int, float, dict[str, bytes]]]


class Standings:
    def __init__(self, task: str, fleet: Fleet, random: Random) -> None:
        self.vouches_for = 0.0  # the most shards of a job that no unnoticed worker is likely to have moved
        self.probation = Probation(random)
        self.to_store: dict[str, Verdict | None] = {}  # None: it has passed its probation
        self._task, self._fleet = task, fleet
        self.reputation = Reputation()
        self.checked: dict[str, float] = {}  # by each worker in a cross-check, what that has won so far
        self._verdicts: dict[str, Verdict] = {}  # by the worker's id, as is `to_store`
        self.convicted_elsewhere = frozenset[Subject]()  # teams' workers, by other tasks

    def set_verdicts(self, holding: Iterable[Verdict], now: float) -> None:
        """Every verdict that holds. Another task's team may only happen to use the name of a worker here."""
        holding = list(holding)
        elsewhere = (one for one in holding if one.team and one.task != self._task)
        self.convicted_elsewhere = frozenset((one.worker, one.team) for one in elsewhere)
        verdicts = {
            id_of(one.worker, one.team): one for one in holding if not one.team or one.task == self._task
        }
        for id in sorted(self._verdicts.keys() | verdicts.keys()):
            if verdicts.get(id) != self._verdicts.get(id) and id not in self.to_store:
                self._set(id, verdicts.get(id), now)
        self._apply_to_all()

    def _set(self, id: str, verdict: Verdict | None, now: float) -> None:
        self.probation.end(id)
        if verdict is None:
            del self._verdicts[id]
            return
        self._verdicts[id] = verdict
        if verdict.kind == "convicted" and verdict.task == self._task:  # no other task shows the fault
            self.probation.begin(verdict, now)

    def _find(self, id: str, verdict: Verdict | None, now: float) -> None:
        self._set(id, verdict, now)
        self.to_store[id] = verdict
        self._apply_to_all()

    def _apply_to_all(self) -> None:
        for worker in self._fleet.known.values():
            self.apply_to(worker)

    def apply_to(self, worker: Worker) -> None:
        """A verdict with no team holds for the name in every team, since reports have only names."""
        verdict = self._verdicts.get(id_of(worker.name, None)) or self._verdicts.get(worker.id)
        if verdict != worker.verdict:
            worker.verdict, worker.is_suspect = verdict, False
            self.reputation.forget(worker.id)
            self._fleet.recount(worker)

    def score(self, job: str, block: ScoredBlock, now: float) -> None:
        convictions = self.reputation.score(
            block.entries, block.judged, lambda id: bool(self._fleet.by_id(id).verdict)
        )
        for id, metric, bet in convictions:
            shown = [each for each in block.entries if each.reporter][:MAX_EVIDENCE_SHARDS]
            scores = tuple(each.values[3 * block.judged.get(metric, 0)] for each in shown)
            evidence = Evidence(job, block.params, tuple(each.shard for each in shown), scores)
            self.convict(id, metric, bet, block.group, evidence, block.invited, now)

    def convict(
        self,
        id: str,
        metric: str,
        bet: int,
        group: str | UnsetType,
        evidence: Evidence,
        invited: Eligibility,
        now: float,
    ) -> None:
        """A test tells only who differs, so it never quarantines half of the workers that a job invites."""
        fleet = self._fleet
        live = sum(bool(one.info and invited.admits(one.info)) for one in fleet.live.values())
        if 2 * (fleet.count(invited).workers - 1) > live:
            name, team = subject_of(id)
            verdict = Verdict(
                worker=name,
                kind="convicted",
                reason=f"its {metric or 'score'} was {FINDINGS[bet]} other workers'",
                task=self._task,
                metric=metric,
                bet=bet,
                team=team,
                group=group,
                exhibit=evidence,
            )
            self._find(id, verdict, now)
            self.reputation.lift_opposite_suspicions(metric, bet)

    def end_replay(self, convict: str, score: float | None, now: float) -> None:
        if self.probation.judge(convict, score, now):
            self._find(convict, None, now)

    def review(self, now: float) -> None:
        """Work out how large a job the fleet's record vouches for. An alarming record vouches for none.

        The fault that n shards a worker would have shown shrinks as 1 / sqrt(n), and so does a job's standard
        error with its shards. With twice n shards, a tenth of the fleet that is just too little off to show
        moves a job by half a standard error, at which its interval still covers 92%.
        """
        for name in self._fleet.expire(now):
            self.reputation.forget(name)
        workers = [worker for worker, _ in self._fleet.able()]
        doubts = self.reputation.doubts([worker.id for worker in workers])
        for worker, is_suspect in zip(workers, (doubts > SUSPECT).tolist(), strict=True):
            worker.is_suspect = is_suspect or self.checked.get(worker.id, 0) > SUSPECT_ODDS
        # Workers that are soon preempted never get a record, so those that have just gone count too.
        former = sum(
            each.shards
            for each in self._fleet.known.values()
            if each.info and each.id not in self._fleet.live
        )
        if len(workers) < MIN_WORKERS:
            self.vouches_for = math.inf
        elif is_alarming(doubts):
            self.vouches_for = 0
        else:
            shards = statistics.median_high([worker.shards for worker in workers]) + former / len(workers)
            self.vouches_for = 2 * shards if shards < RECORD_SHARDS else math.inf

    def records(self) -> bytes:
        """What a later scheduler needs, to carry on with each worker's record."""
        latest = sorted(self._fleet.known.values(), key=lambda worker: -worker.heard_at)[:MAX_STORED_WORKERS]
        return msgspec.msgpack.encode(
            {
                each.id: (each.shards, each.failures, 0.0, self.reputation.record_of(each.id))
                for each in latest
            }
        )

    def restore(self, records: bytes) -> None:
        try:
            decoded = msgspec.msgpack.decode(records, type=_Records)
        except msgspec.DecodeError:  # safe to drop: the evidence builds up again
            return
        for id, (shards, failures, _, evidence) in decoded.items():
            self.apply_to(worker := self._fleet.named(*subject_of(id)))
            worker.shards += shards
            worker.failures += failures
            self.reputation.restore(id, evidence)

    def statuses(self) -> list[WorkerStatus]:
        """Of the live workers, and of those that have a record and a verdict."""
        return [
            WorkerStatus(
                name=worker.name,
                team=worker.team,
                task=self._task,
                standing=self._standing(worker),
                live=worker.id in self._fleet.live,
                slots=worker.info.slots if worker.info else 0,
                zone=worker.info.zone if worker.info else None,
                task_version=worker.info.task_version if worker.info else None,
                shards=worker.shards,
                failures=worker.failures,
                speed=round(worker.speed, 3) if worker.speed else None,
                reason=worker.verdict.reason if worker.verdict else None,
            )
            for worker in self._fleet.known.values()
            if worker.id in self._fleet.live or (worker.verdict and worker.shards)
        ]

    def _standing(self, worker: Worker) -> Standing:
        if worker.verdict:
            return "probation" if self.probation.is_under_way(worker.id) else worker.verdict.kind
        signs: dict[Standing, bool] = {
            "suspect": worker.is_suspect,
            "failing": worker.is_failing,
            "hasty": bool(worker.is_too_fast),
            "slow": worker.slowness > 1,
            "new": worker.shards < RECORD_SHARDS,
        }
        return next((standing for standing, holds in signs.items() if holds), "good")
