"""The hosts of jobs in this process, one for each task. It hands them jobs, and carries out their steps."""

import asyncio
import math
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random

from clippool.dispatch.loader import Loader
from clippool.dispatch.port import FleetView, OpenJob, SchedulingPort
from clippool.dispatch.post import TURN_S, PostOffice, TaskPost
from clippool.dispatch.saving import take_step
from clippool.model.errors import Conflict, NotFound, Unavailable
from clippool.model.spec import key_of
from clippool.model.views import RunningRollout
from clippool.reducer import contained
from clippool.scheduler.host import REST_S, Host, ToHost
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.outbox import Read, Step
from clippool.scheduler.jobs.saving import lengthen
from clippool.scheduler.letters import Told
from clippool.scheduler.messages import Eligibility

RETIRE_AFTER_S = 60.0
RETRY_S = 0.1
MAX_STEPS_AT_ONCE = 256
MAX_LISTED_SLOW_WORKERS = 1_000


@dataclass(eq=False)
class _Hosted:
    task: str
    host: Host
    heard_at: float


class Hosts:
    """A task has a host only while it has had workers, so jobs that wait for one cost nothing."""

    def __init__(self, port: SchedulingPort, office: PostOffice, secret: str, random: Random) -> None:
        self._port, self._office, self._secret, self._random = port, office, secret, random
        self._jobs: dict[str, dict[str, OpenJob]] = {}  # by task
        self._task_of: dict[str, str] = {}
        self._away_since: dict[str, float] = {}  # by job
        self._hosts: dict[str, _Hosted] = {}
        self._changed: dict[_Hosted, None] = {}
        self._looking_up: set[str] = set()
        self._steps_at_once = asyncio.Semaphore(MAX_STEPS_AT_ONCE)
        self._loader = Loader(port)
        self._failed_at: dict[str, float] = {}  # by task

    @property
    def is_idle(self) -> bool:
        return all(hosted.host.is_idle for hosted in self._hosts.values())

    @contextmanager
    def _contained(self, hosted: _Hosted) -> Iterator[None]:
        """A host that fails is dropped. After a rest another reads its jobs, as if they had moved."""
        try:
            yield
        except Exception as error:
            contained.note(f"a host of task {hosted.task}", error)
            if self._hosts.get(hosted.task) is hosted:
                del self._hosts[hosted.task]
                self._failed_at[hosted.task] = self._port.now()

    def on_job(self, job: OpenJob) -> None:
        task = self._task_of[job.id] = job.spec.task or ""
        self._jobs.setdefault(task, {})[job.id] = job
        self._place(task, job)

    def on_closed(self, job: str) -> None:
        if hosted := self._hosts.get(self._forget(job)):
            with self._contained(hosted):
                hosted.host.close(job)
            self._act_soon(hosted)

    def _forget(self, job: str) -> str:
        """Returns its task."""
        self._away_since.pop(job, None)
        if (task := self._task_of.pop(job, None)) is not None:
            del self._jobs[task][job]
            if not self._jobs[task]:
                del self._jobs[task]
        return task or ""

    def _is_here(self, task: str, job: str) -> bool:
        return self._port.places.host_of(task, key_of(job)) == self._port.name

    def _place(self, task: str, job: OpenJob) -> None:
        hosted, now = self._hosts.get(task), self._port.now()
        if is_here := self._is_here(task, job.id):
            self._away_since.pop(job.id, None)
        else:
            self._away_since.setdefault(job.id, now)
        if not hosted:
            return
        self._act_soon(hosted)
        host, moved_at = hosted.host, max(self._port.places.moved_at, self._failed_at.get(task, -math.inf))
        with self._contained(hosted):
            if not is_here:
                host.drop(job.id)
                return
            host.open(
                job.id, job.spec, job.accepted_ms, job.owner, job.generation, now, job.doubted, moved_at
            )
            if job.deadline_s and (opened := host.jobs.get(job.id)):
                lengthen(opened, job.deadline_s)

    def reroute(self) -> None:
        for task, jobs in self._jobs.items():
            for job in jobs.values():
                if self._is_here(task, job.id) == (job.id in self._away_since):
                    self._place(task, job)

    def on_verdicts(self) -> None:
        for hosted in list(self._hosts.values()):
            with self._contained(hosted):
                hosted.host.set_verdicts(self._port.verdicts.all, self._port.now())
            self._act_soon(hosted)

    def deliver(self, sender: str, task: str, letter: ToHost, now: float) -> None:
        if not (hosted := self._hosts.get(task)):
            if now < self._failed_at.get(task, -math.inf) + REST_S:
                return
            port, post = self._port, TaskPost(task, self._port, self._office)
            host = Host(
                self._secret,
                post,
                port.doubts,
                self._random,
                now,
                self._random.getrandbits(62),
                contained.note,
                port.knows_token,
            )
            hosted = self._hosts[task] = _Hosted(task, host, now)
            host.set_verdicts(port.verdicts.all, now)
            for job in self._jobs.get(task, {}).values():
                self._place(task, job)
        hosted.heard_at, self._changed[hosted] = now, None
        with self._contained(hosted):
            hosted.host.receive(sender, letter, now)

    def has_last_scores(self, task: str, told: Told) -> bool:
        return task in self._hosts and self._hosts[task].host.has_last_scores(told)

    def fleet(self, task: str, version: str | None, job_id: str, shard: int | None) -> FleetView:
        if not (hosted := self._hosts.get(task)):
            return FleetView(0)
        host, now = hosted.host, self._port.now()
        if not (job := host.jobs.get(job_id)):
            return FleetView(host.census(Eligibility(version), now).workers)
        slow = sorted(job.slow_workers)[:MAX_LISTED_SLOW_WORKERS]
        running = [
            RunningRollout(
                None if one.is_batch else one.steps, one.worker.info.name, one.number, one.age_at(now)
            )
            for one in (job.shards.open[shard].live if shard in job.shards.open else ())
        ]
        workers = host.census(job.invited, now).workers
        return FleetView(workers, slow, host.awaited_limit(job, now), running, job.outbox.awaits_check)

    def _act_soon(self, hosted: _Hosted) -> None:
        self._changed[hosted] = None
        self._office.wake()

    def act(self, now: float) -> None:
        while self._changed:
            hosted, _ = self._changed.popitem()
            if self._hosts.get(hosted.task) is not hosted:
                continue
            with self._contained(hosted):
                for job, step in hosted.host.steps(now):
                    self._port.spawn(self._take_step(hosted, job, step))
                hosted.host.flush(now)

    def tick(self, now: float, *, with_idle: bool) -> None:
        for hosted in list(self._hosts.values()):
            if with_idle or not hosted.host.is_idle:
                with self._contained(hosted):
                    hosted.host.tick(now, lambda: self._port.now() < now + TURN_S)
                self._act_soon(hosted)
            for job in sorted(hosted.host.unknown_jobs.keys() - self._looking_up):
                if self._is_here(hosted.task, job):
                    self._looking_up.add(job)
                    self._port.spawn(self._look_up(hosted, job))
                else:
                    del hosted.host.unknown_jobs[job]

    def keep_up(self, now: float) -> None:
        for task in [task for task, hosted in self._hosts.items() if now - hosted.heard_at > RETIRE_AFTER_S]:
            self._changed.pop(self._hosts.pop(task), None)
        self._failed_at = {task: at for task, at in self._failed_at.items() if now - at < RETIRE_AFTER_S}
        for job, since in list(self._away_since.items()):
            if now - since > RETIRE_AFTER_S:
                self._forget(job)
                self._port.note_forgotten()

    async def _take_step(self, hosted: _Hosted, job: TaskJob, step: Step) -> None:
        def is_here() -> bool:
            return self._hosts.get(hosted.task) is hosted and hosted.host.jobs.get(job.id) is job

        try:
            if isinstance(step, Read):
                await self._loader.load(job, is_here)
            else:
                async with self._steps_at_once:
                    await take_step(self._port, job, step)
        except (Conflict, NotFound):
            self.on_closed(job.id)
        except Exception as error:
            with self._contained(hosted):
                hosted.host.fail(job, error)
        if self._hosts.get(hosted.task) is hosted:
            with self._contained(hosted):
                hosted.host.stepped(job, self._port.now())
            self._act_soon(hosted)

    async def _look_up(self, hosted: _Hosted, job: str) -> None:
        try:
            self.on_job(found := await self._port.look_up(job))
            if found.spec.task != hosted.task:
                hosted.host.close(job)
        except (Conflict, NotFound):
            hosted.host.close(job)
        except Unavailable:
            await asyncio.sleep(RETRY_S)
        self._looking_up.remove(job)
