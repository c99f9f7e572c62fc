"""Each worker's standing with one task: its evidence, its verdict and its probation.

Evidence that can convict a worker only locally, as `model.scopes` defines that, is kept under an *alias*: the
id that the worker would have if that scope were its team. So are the local verdict and its probation.
"""

import math
import statistics
from collections.abc import Iterable
from functools import cache
from random import Random

import msgspec
import numpy as np
from msgspec import UnsetType

from clippool.model.fleet import Evidence, Standing, Subject, Verdict, WorkerStatus
from clippool.model.scopes import barred_from, is_local, local_scope, scope_of, team_in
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
        self._convicted_elsewhere = frozenset[Subject]()  # for some teams, by other tasks
        self._aliases: dict[str, dict[str, None]] = {}  # by the worker's id
        self.to_widen: dict[str, Verdict] = {}  # by alias: local convictions that await a cross-check

    def set_verdicts(self, holding: Iterable[Verdict], now: float) -> None:
        """Every verdict that holds. Another task's team may only happen to use the name of a worker here."""
        holding = list(holding)
        elsewhere = (one for one in holding if one.team and one.task != self._task)
        self._convicted_elsewhere = frozenset((one.worker, one.team) for one in elsewhere)
        verdicts = {
            id_of(one.worker, one.team): one for one in holding if not one.team or one.task == self._task
        }
        for id in sorted(self._verdicts.keys() | verdicts.keys()):
            if verdicts.get(id) != self._verdicts.get(id) and id not in self.to_store:
                self._set(id, verdicts.get(id), now)
        self._apply_to_all()

    def _set(self, id: str, verdict: Verdict | None, now: float) -> None:
        self.probation.end(id)
        self.to_widen.pop(id, None)
        if verdict is None:
            del self._verdicts[id]
            return
        self._verdicts[self._noted(verdict.worker, verdict.team)] = verdict
        if verdict.kind == "convicted" and verdict.task == self._task:  # no other task shows the fault
            self.probation.begin(verdict, now)
            if is_local(verdict.team):
                self.to_widen[id] = verdict

    def _noted(self, name: str, scope: str | None) -> str:
        """The worker's id or alias for this scope."""
        if is_local(scope):
            self._aliases.setdefault(id_of(name, team_in(scope)), {})[id_of(name, scope)] = None
        return id_of(name, scope)

    def ids_of(self, worker: str) -> list[str]:
        """Its id and its aliases."""
        return [worker, *self._aliases.get(worker, ())]

    def is_out(self, id: str, owner: str | None) -> bool:
        """Whether a verdict of this task, or a ban, keeps the worker of this id or alias from those jobs."""
        name, scope = subject_of(id)
        team = team_in(scope)
        return (
            bool(self._fleet.named(name, team).verdict)
            or id_of(name, local_scope(team, owner)) in self._verdicts
        )

    def less_convicts(self, invited: Eligibility) -> Eligibility:
        """Without those that have no `verdict` in this fleet, and yet may not run the job."""
        local = (who for who in map(subject_of, self._verdicts) if is_local(who[1]))
        barred = barred_from(invited.owner, (*local, *self._convicted_elsewhere))
        return invited._replace(without=invited.without | barred)

    def _find(self, id: str, verdict: Verdict | None, now: float) -> None:
        self._set(id, verdict, now)
        self.to_store[id] = verdict
        self.reputation.forget(id)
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
        entries, invited = block.entries, block.invited
        witnesses = self.witnesses(
            invited, {id for one in entries for id in (one.charged, one.reporter) if id}
        )
        if len(witnesses) > 1:
            accused = cache(lambda id: self.accused(id, witnesses, invited.owner))
            entries = [one._replace(charged=accused(one.charged)) for one in entries]
        convictions = self.reputation.score(
            entries, block.judged, is_out := cache(lambda id: self.is_out(id, invited.owner))
        )
        for id, metric, bet in convictions:
            shown = [each for each in block.entries if each.reporter][:MAX_EVIDENCE_SHARDS]
            evidence = Evidence(job, block.params, tuple(each.shard for each in shown))
            self.convict(id, metric, bet, block.group, evidence, invited, now)
            is_out.cache_clear()

    def witnesses(self, invited: Eligibility, ids: Iterable[str]) -> set[str | None]:
        """The teams of these workers, and of all live ones that may have helped with the job's shards."""
        teams = {subject_of(id)[1] for id in ids}
        if not teams.issuperset(self._fleet.teams(invited)):
            teams.update(worker.team for worker, _ in self._fleet.able(invited))
        return teams

    def accused(self, id: str, witnesses: Iterable[str | None], owner: str | None) -> str:
        """The id or alias under which these witnesses' evidence counts against the worker."""
        name, team = subject_of(id)
        return self._noted(name, scope_of(team, witnesses, owner))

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
        left = fleet.count(self.less_convicts(invited)).workers - (not self.is_out(id, invited.owner))
        if 2 * left > live:
            name, team = subject_of(id)
            verdict = Verdict(
                worker=name,
                kind="convicted",
                reason=f"its {metric or 'score'} was {FINDINGS[bet]} other workers'"
                + (f", in the jobs of {invited.owner or 'no team'}" if is_local(team) else ""),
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
            for id in self.ids_of(name):
                self.reputation.forget(id)
            if self._verdicts.keys().isdisjoint(self.ids_of(name)):
                self._aliases.pop(name, None)
        workers = [worker for worker, _ in self._fleet.able()]
        doubts = self.reputation.doubts([worker.id for worker in workers])
        if local := [(at, id) for at, one in enumerate(workers) for id in self._aliases.get(one.id, ())]:
            np.maximum.at(doubts, [at for at, _ in local], self.reputation.doubts([id for _, id in local]))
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

    def records(self, with_digests: bool = True) -> bytes:
        """What a later scheduler needs, to carry on with each worker's record."""
        latest = sorted(self._fleet.known.values(), key=lambda worker: -worker.heard_at)[:MAX_STORED_WORKERS]
        return msgspec.msgpack.encode(
            {
                id: (each.shards, each.failures, 0.0, self.reputation.record_of(id, with_digests))
                for each in latest
                for id in self.ids_of(each.id)
            }
        )

    def restore(self, records: bytes) -> None:
        try:
            decoded = msgspec.msgpack.decode(records, type=_Records)
        except msgspec.DecodeError:  # safe to drop: the evidence builds up again
            return
        for id, (shards, failures, _, evidence) in decoded.items():
            name, scope = subject_of(id)
            if not is_local(scope):
                self.apply_to(worker := self._fleet.named(name, scope))
                worker.shards += shards
                worker.failures += failures
            self.reputation.restore(self._noted(name, scope), evidence)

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
            "failing": bool(worker.failing_in),
            "hasty": bool(worker.is_too_fast),
            "slow": worker.slowness > 1,
            "new": worker.shards < RECORD_SHARDS,
        }
        return next((standing for standing, holds in signs.items() if holds), "good")
