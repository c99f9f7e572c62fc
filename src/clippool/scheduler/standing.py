"""Each worker's standing with one task: its evidence, its verdict and its probation."""

import statistics
from collections.abc import Iterable, Sequence
from math import exp
from random import Random

import msgspec

from clippool.model.fleet import Standing, Verdict, WorkerStatus
from clippool.model.tokens import may_report
from clippool.scheduler.blocks import MIN_WORKERS, BlockEntry, comparable
from clippool.scheduler.fleet import Fleet, Worker
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.job import TaskJob
from clippool.scheduler.probation import Probation, Trial, exhibit_of
from clippool.scheduler.reputation import FINDINGS, SUSPECT, Reputation, is_alarming

# Enough shards to raise the alarm if a tenth of the workers score half a standard deviation off.
RECORD_SHARDS = 50
MAX_STORED_WORKERS = 2_000

_Records = dict[
    str, tuple[int, int, float, dict[str, bytes]]
]  # shards, failures, vouched_s, evidence by metric


class Standings:
    def __init__(self, task: str, fleet: Fleet, random: Random) -> None:
        self.is_in_doubt = True
        self.probation = Probation(random)
        self.to_store: dict[str, Verdict | None] = {}  # None: it has passed its probation
        self.has_changed = False  # its verdicts, since the jobs were last told
        self._task, self._fleet = task, fleet
        self.reputation = Reputation()
        self._verdicts: dict[str, Verdict] = {}  # by the worker's id, as is `to_store`
        self._elsewhere: list[Verdict] = []
        self.of_unknown_team = frozenset[str]()  # names whose verdicts may have been on any team's worker

    def tried_as(self, worker: Worker) -> str:
        """The id whose probation it serves. A namesake must not free a shared worker."""
        return id_of(worker.name, None) if worker.name in self.of_unknown_team else worker.id

    def barred_from(self, owner: str | None) -> frozenset[str]:
        """The workers whose reports a job of this owner may not count."""
        verdicts = *self._verdicts.values(), *self._elsewhere
        return frozenset(one.worker for one in verdicts if may_report(one.team, owner))

    def set_verdicts(self, holding: Iterable[Verdict], now: float) -> None:
        """Every verdict that holds. Another task's team may only happen to use the name of a worker here."""
        self.has_changed, holding = True, list(holding)
        self._elsewhere = [one for one in holding if one.team and one.task != self._task]
        verdicts = {
            id_of(one.worker, one.team): one for one in holding if not one.team or one.task == self._task
        }
        for id in sorted(self._verdicts.keys() | verdicts.keys()):
            if verdicts.get(id) != self._verdicts.get(id) and id not in self.to_store:
                self._set(id, verdicts.get(id), now)
        self._apply_to_all()

    def _set(self, id: str, verdict: Verdict | None, now: float) -> None:
        self.has_changed = True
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
            self._fleet.recount()
            self._fleet.has_grown |= not verdict

    def score(
        self,
        block: Sequence[BlockEntry],
        group: str | msgspec.UnsetType,
        job: TaskJob,
        now: float,
    ) -> None:
        """The test tells only who differs, so it never quarantines half of a job's workers."""
        eligibility = job.invited
        for id, metric, bet in self.reputation.score(block, job.judged):
            live = sum(bool(one.info and eligibility.admits(one.info)) for one in self._fleet.live.values())
            if 2 * (self._fleet.census(eligibility, now).workers - 1) > live:
                reason = f"its {metric or 'score'} was {FINDINGS[bet]} other workers'"
                name, team = subject_of(id)
                verdict = Verdict(
                    worker=name,
                    kind="convicted",
                    reason=reason,
                    task=self._task,
                    metric=metric,
                    bet=bet,
                    team=team,
                    group=group,
                    exhibit=exhibit_of(job, comparable(block), id, metric),
                )
                self._find(id, verdict, now)

    def end_trial(self, convict: str, trial: Trial, values: Sequence[float] | None, now: float) -> None:
        if self.probation.judge(convict, trial, values, now):
            self._find(convict, None, now)

    def acquit(self, worker: Worker, now: float) -> None:
        self._find(self.tried_as(worker), None, now)

    def review(self, now: float) -> None:
        """The fleet is in doubt until it has a record, and again whenever that record is alarming."""
        for name in self._fleet.expire(now):
            self.reputation.forget(name)
        workers = [worker for worker, _ in self._fleet.able()]
        doubts = self.reputation.doubts([worker.id for worker in workers])
        for worker, is_suspect in zip(workers, (doubts > SUSPECT).tolist(), strict=True):
            worker.is_suspect = is_suspect
        self.is_in_doubt = len(workers) >= MIN_WORKERS and (
            statistics.median_high([worker.shards for worker in workers]) < RECORD_SHARDS
            or is_alarming(doubts)
        )

    def records(self) -> bytes:
        """What a later scheduler needs, to carry on with each worker's record."""
        latest = sorted(self._fleet.known.values(), key=lambda worker: -worker.heard_at)[:MAX_STORED_WORKERS]
        return msgspec.msgpack.encode(
            {
                each.id: (each.shards, each.failures, each.vouched_s, self.reputation.record_of(each.id))
                for each in latest
            }
        )

    def restore(self, records: bytes) -> None:
        try:
            decoded = msgspec.msgpack.decode(records, type=_Records)
        except msgspec.DecodeError:  # safe to drop: the evidence builds up again
            return
        for id, (shards, failures, vouched_s, evidence) in decoded.items():
            self.apply_to(worker := self._fleet.named(*subject_of(id)))
            worker.shards += shards
            worker.failures += failures
            worker.vouched_s = worker.vouched_s or vouched_s
            self.reputation.restore(id, evidence)

    def statuses(self) -> list[WorkerStatus]:
        """Of the live workers, and of those that have a record and a verdict."""
        return [
            WorkerStatus(
                name=worker.name,
                task=self._task,
                standing=self._standing(worker),
                live=worker.id in self._fleet.live,
                slots=worker.info.slots if worker.info else 0,
                zone=worker.info.zone if worker.info else None,
                task_version=worker.info.task_version if worker.info else None,
                shards=worker.shards,
                failures=worker.failures,
                speed=None if worker.log_time is None else round(exp(-worker.log_time), 3),
                reason=worker.verdict.reason if worker.verdict else None,
            )
            for worker in self._fleet.known.values()
            if worker.id in self._fleet.live or (worker.verdict and worker.shards)
        ]

    def _standing(self, worker: Worker) -> Standing:
        if worker.verdict:
            return "probation" if self.probation.is_under_way(self.tried_as(worker)) else worker.verdict.kind
        signs: dict[Standing, bool] = {
            "suspect": worker.is_suspect,
            "failing": worker.streak.is_wide,
            "hasty": worker.is_hasty,
            "slow": worker.is_shown_slow,
            "new": worker.shards < RECORD_SHARDS,
        }
        return next((standing for standing, holds in signs.items() if holds), "good")
