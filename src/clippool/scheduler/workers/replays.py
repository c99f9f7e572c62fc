"""Deals the replays of probations and cross-checks, and hears how they end. Their job may have closed."""

from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from clippool.model.fleet import name_among
from clippool.model.scopes import may_testify
from clippool.model.spec import Spec
from clippool.scheduler.identities import subject_of
from clippool.scheduler.jobs.dealing import Dealt
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.state import why_unfit
from clippool.scheduler.letters import wrap_params
from clippool.scheduler.tickets import order_for
from clippool.scheduler.workers.fleet import Fleet, Worker
from clippool.scheduler.workers.standing import Standings
from clippool.scheduler.workers.suspicions import Limits, Suspicions
from clippool.wire.work import MAX_BEAT_S, Assignment, News, Order, WorkerInfo


class Replays:
    def __init__(
        self, fleet: Fleet, standings: Standings, listings: Limits, secret: str, random: Random
    ) -> None:
        self._standings, self._probation, self._secret, self._random = (
            standings,
            standings.probation,
            secret,
            random,
        )
        self._jobs: dict[str, TaskJob | None] = {}  # None: no such job is stored
        self.suspicions = Suspicions(fleet, standings, listings, self._jobs, secret, random)

    def _jobs_in_use(self) -> set[str]:
        return self._probation.jobs_in_evidence() | self.suspicions.jobs_in_use()

    @property
    def wanted_specs(self) -> set[str]:
        """Answer each with `recall`."""
        return self._jobs_in_use() - self._jobs.keys()

    def recall(self, id: str, spec: Spec | None, owner: str | None, now: float) -> None:
        self._jobs[id] = TaskJob(id, spec, 0, owner, self._random, 0, now) if spec else None

    def forget_unused(self) -> None:
        for id in self._jobs.keys() - self._jobs_in_use():
            del self._jobs[id]

    def forget_deleted(self, is_deleted: Callable[[str], bool]) -> None:
        self._jobs.update(dict.fromkeys(filter(is_deleted, self._jobs)))

    def deal(self, worker: Worker, info: WorkerInfo, now: float) -> Assignment | None:
        given = self._deal_probation(worker, info, now) or self.suspicions.deal(worker, info, now)
        return given and replace(given, params=wrap_params(given.params))

    def _deal_probation(self, worker: Worker, info: WorkerInfo, now: float) -> Assignment | None:
        """A convicted worker's own replay, or a trusted worker's control of another's."""
        own = [worker.id] if worker.verdict else self._standings.ids_of(worker.id)
        due = [one for id in own for one in self._probation.due(id, now)]
        if worker.is_sound and not (worker.verdict or worker.is_too_fast or worker.is_suspect):
            due += self._probation.due_controls(now)
        for convict, evidence in due:
            job = self._jobs.get(evidence.job)
            if not (job and job.params_digest == evidence.params and job.invited.admits(info)):
                continue
            if convict in own or (
                may_testify(worker.team, subject_of(convict)[1])
                and not self._standings.is_out(worker.id, job.owner)
            ):
                replay = self._probation.deal(convict, now)
                return job.assignment(Dealt(replay.shard, replay.attempt), info.name, self._secret)
        return None

    def hear(self, worker: str, news: News, now: float) -> Order | None:
        if self.suspicions.is_running(worker, news.attempt):
            return self.suspicions.hear(worker, news, now)
        replay = self._probation.find(self._standings.ids_of(worker), news.attempt)
        is_running = news.state == "running"
        if replay and (job := self._jobs.get(replay.job)):
            if is_running and news.elapsed_s < job.spec.deadline_s:
                replay.heard_at = now
                return order_for(news, MAX_BEAT_S)  # a worker sends its record only if we have no draw
            values, score = news.record.values(job.metrics) if news.record else (), None
            metric = name_among(job.judged, replay.metric)
            if values and not why_unfit(job.spec, values) and metric in job.judged:
                estimate, _, n = values[3 * job.judged[metric] :][:3]
                score = estimate if n else None
            self._standings.end_replay(replay.convict, score, now)
        return order_for(news, None) if is_running else None
