"""The shell around the schedulers that this process runs: it gives them time, and carries out their steps."""

import asyncio
import logging
import math
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from random import Random

from clippool.dispatch.port import FleetView, OpenJob, SchedulingPort
from clippool.dispatch.saving import take_step
from clippool.dispatch.verdicts import Verdicts
from clippool.model.errors import (
    ClippoolError,
    Conflict,
    Forbidden,
    Invalid,
    NotFound,
    Overloaded,
    Unavailable,
)
from clippool.model.fleet import WorkerStatus
from clippool.model.spec import key_of
from clippool.reducer.tasks import resolve
from clippool.scheduler import tickets
from clippool.scheduler.identities import subject_of
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.outbox import Step
from clippool.scheduler.messages import Eligibility
from clippool.scheduler.task import LISTEN_S, TICK_S, TaskScheduler
from clippool.wire.work import Assignment, Mailbox, Order, Tell, WorkerInfo

UPKEEP_S = 0.1
RETIRE_AFTER_S = 60.0
MAX_AWAY_S = 3.0  # a task often comes straight back to a busy reducer, and rebuilding would add to its load
RECORDS_EVERY_S, RECORDS_A_SECOND = 1.0, 50
MAX_WAITERS = 100_000
MAX_STEPS_AT_ONCE = 256
MAX_LISTED_SLOW_WORKERS = 1_000

logger = logging.getLogger(__name__)


@dataclass
class _Task:
    name: str
    scheduler: TaskScheduler
    busy_at: float
    records_at: float = math.inf  # until the stored ones have been read
    away_since: float | None = None
    stored_shards: int = 0


class Schedulers:
    """A task has a scheduler only while it has had workers, so jobs that wait for one cost nothing."""

    def __init__(self, port: SchedulingPort, secret: str, verdicts: Verdicts, random: Random) -> None:
        self._port, self._secret, self._verdicts, self._random = port, secret, verdicts, random
        self._loop = asyncio.get_running_loop()
        self._jobs: dict[str, dict[str, OpenJob]] = {}  # by task
        self._task_of: dict[str, str] = {}
        self._away_since: dict[str, float] = {}
        self._tasks: dict[str, _Task] = {}
        self._changed: dict[str, _Task] = {}
        self._looking_up: set[str] = set()
        self._waiters = 0
        self._steps_at_once = asyncio.Semaphore(MAX_STEPS_AT_ONCE)
        self._reducers: Sequence[str] = ()
        self._moved_at = -math.inf
        self._is_ticking = False
        verdicts.on_change = self._on_verdicts
        port.spawn(self._keep_up())

    def on_job(self, job: OpenJob) -> None:
        name = self._task_of[job.id] = job.spec.task or ""
        self._jobs.setdefault(name, {})[job.id] = job
        if task := self._tasks.get(name):
            self._open(task, job)
        elif self._port.scheduler_of(name) != self._port.name:
            self._away_since.setdefault(name, self._port.now())

    def on_closed(self, job: str) -> None:
        if (name := self._task_of.pop(job, None)) is not None:
            del self._jobs[name][job]
            if not self._jobs[name]:
                del self._jobs[name]
            if task := self._tasks.get(name):
                task.scheduler.close(job)

    def _open(self, task: _Task, job: OpenJob) -> None:
        task.scheduler.open(
            job.id, job.spec, job.accepted_ms, job.owner, job.generation, self._port.now(), job.doubted
        )
        self._act_soon(task)

    def _task(self, name: str) -> _Task:
        if self._port.scheduler_of(name) != self._port.name:
            raise Unavailable(f"the scheduler of task {name} is moving", 0.1)
        if not (task := self._tasks.get(name)):
            now = self._port.now()
            self._notice_moves(now)
            began_at = self._moved_at if now - self._moved_at < LISTEN_S else now
            scheduler = TaskScheduler(
                name, self._secret, self._random, began_at, self._random.getrandbits(63)
            )
            task = self._tasks[name] = _Task(name, scheduler, now)
            scheduler.doubts = self._port.doubts
            scheduler.set_verdicts(self._verdicts.all, now)
            for job in self._jobs.get(name, {}).values():
                self._open(task, job)
            self._port.spawn(self._restore(task))
        task.away_since = None
        self._act_soon(task)
        return task

    def tell(self, tell: Tell) -> "asyncio.Future[list[Order]]":
        name = tell.worker.name
        for news in tell.news:
            attempt = key_of(news.job), news.shard, news.attempt, name, tickets.generation_of(news.ticket)
            if not tickets.is_genuine(self._secret, news.ticket, *attempt):
                raise Forbidden(
                    f"ticket: shard {news.shard} of job {news.job} was not assigned to this worker"
                )
            tells_of_draws = tell.worker.form != "record" and not news.record
            if (news.state == "finished") != (news.record is not None) and not tells_of_draws:
                raise Invalid("record: it must be given exactly when state is 'finished'")
        scheduler = self._task(tell.worker.task).scheduler
        orders, answer = scheduler.tell(tell, self._port.now()), self._loop.create_future()
        scheduler.when_listed(
            [order.start for order in orders if order.start],
            lambda failed: resolve(
                answer, [each for each in orders if not (each.start and each.job in failed)]
            ),
        )
        return answer

    async def take(self, worker: WorkerInfo, number: int) -> Assignment | None:
        if self._waiters >= MAX_WAITERS:
            raise Overloaded("too many workers are waiting for shards")
        scheduler = self._task(worker.task).scheduler
        answer: asyncio.Future[Assignment | None] = self._loop.create_future()
        self._waiters += 1
        try:
            given = scheduler.park(answer, worker, self._port.now(), number) or await answer
        finally:
            self._waiters -= 1
            scheduler.unpark(answer)
        failed: asyncio.Future[set[str]] = self._loop.create_future()
        scheduler.when_listed([given] if given else [], partial(resolve, failed))
        return None if await failed else given

    def parity_peers(self, worker: WorkerInfo) -> list[Mailbox]:
        return self._task(worker.task).scheduler.fleet.parity_peers(worker)

    def fleet(self, name: str, version: str | None, job_id: str) -> FleetView:
        if not (task := self._tasks.get(name)):
            return FleetView(0)
        fleet, job = task.scheduler.fleet, task.scheduler.jobs.get(job_id)
        slow = sorted(job.slow_workers) if job else []
        eligibility = job.eligibility if job else Eligibility(version)
        return FleetView(fleet.census(eligibility, self._port.now()).workers, slow[:MAX_LISTED_SLOW_WORKERS])

    def statuses(self) -> list[WorkerStatus]:
        return [status for task in self._tasks.values() for status in task.scheduler.standings.statuses()]

    def _on_verdicts(self) -> None:
        for task in self._tasks.values():
            task.scheduler.set_verdicts(self._verdicts.all, self._port.now())
            self._act_soon(task)

    def _act_soon(self, task: _Task) -> None:
        if not self._changed:
            self._loop.call_soon(self._act)
        self._changed[task.name] = task
        if not self._is_ticking:
            self._is_ticking = True
            self._port.spawn(self._tick())

    def _act(self) -> None:
        changed, self._changed, now = self._changed, {}, self._port.now()
        for task in changed.values():
            if self._tasks.get(task.name) is not task or task.away_since is not None:
                continue
            scheduler = task.scheduler
            for answer, given in scheduler.match(now):
                _answer(answer, given)
            for job, step in scheduler.steps(now):
                self._port.spawn(self._take_step(task, job, step))
            while scheduler.standings.to_store:
                id, verdict = scheduler.standings.to_store.popitem()
                self._verdicts.find(subject_of(id), verdict)

    async def _tick(self) -> None:
        while busy := [task for task in self._tasks.values() if not task.scheduler.is_idle]:
            now = self._port.now()
            for task in (task for task in busy if task.away_since is None):
                task.busy_at = now
                task.scheduler.tick(now)
                self._act_soon(task)
                for job in sorted(task.scheduler.unknown_jobs.keys() - self._looking_up):
                    self._looking_up.add(job)
                    self._port.spawn(self._look_up(task, job))
                for job in sorted(task.scheduler.wanted_specs - self._looking_up):
                    self._looking_up.add(job)
                    self._port.spawn(self._recall(task, job))
            await asyncio.sleep(TICK_S)
        self._is_ticking = False

    async def _take_step(self, task: _Task, job: TaskJob, step: Step) -> None:
        try:
            async with self._steps_at_once:
                await take_step(self._port, job, step)
            task.scheduler.stepped(job, self._port.now())
        except (Conflict, NotFound):
            self.on_closed(job.id)
        self._act_soon(task)

    async def _look_up(self, task: _Task, job: str) -> None:
        try:
            found = await self._port.look_up(job)
            self.on_job(found)
            if found.spec.task != task.name:
                task.scheduler.close(job)
        except (Conflict, NotFound):
            task.scheduler.close(job)
        except Unavailable:
            await asyncio.sleep(UPKEEP_S)
        self._looking_up.remove(job)

    async def _recall(self, task: _Task, job: str) -> None:
        try:
            task.scheduler.recall(job, *await self._port.spec_and_owner(job), self._port.now())
        except NotFound:
            task.scheduler.recall(job, None, None, self._port.now())
        except ClippoolError:
            await asyncio.sleep(RECORDS_EVERY_S)
        self._looking_up.remove(job)

    async def _restore(self, task: _Task) -> None:
        while self._tasks.get(task.name) is task:
            with suppress(Unavailable):
                stored = await self._port.stored(_records_key(task))
                for records in stored.values():
                    task.scheduler.standings.restore(records)
                task.records_at = self._port.now() + RECORDS_EVERY_S
                return
            await asyncio.sleep(RECORDS_EVERY_S)

    def _store_records(self, task: _Task, now: float) -> None:
        workers = task.scheduler.fleet.known.values()
        task.records_at = now + max(RECORDS_EVERY_S, len(workers) / RECORDS_A_SECOND)
        shards, task.stored_shards = task.stored_shards, sum(worker.shards for worker in workers)
        if shards != task.stored_shards:
            self._port.spawn(self._port.store(_records_key(task), task.scheduler.standings.records()))

    async def _keep_up(self) -> None:
        while True:
            now = self._port.now()
            self._notice_moves(now)
            for task in list(self._tasks.values()):
                if now >= task.records_at and task.away_since is None:
                    self._store_records(task, now)
                if now - task.busy_at > RETIRE_AFTER_S and not task.scheduler.jobs:
                    self._retire(task)
            for name, since in list(self._away_since.items()):
                if self._port.scheduler_of(name) == self._port.name:
                    del self._away_since[name]
                elif now - since > RETIRE_AFTER_S:  # until then, the task may come straight back
                    del self._away_since[name]
                    for job in list(self._jobs.get(name, ())):
                        self.on_closed(job)
            await asyncio.sleep(UPKEEP_S)

    def _notice_moves(self, now: float) -> None:
        port = self._port
        if (reducers := list(port.live_reducers())) != self._reducers:
            self._reducers, self._moved_at = reducers, now
            for name in self._jobs:
                if port.scheduler_of(name) not in (port.name, None):
                    self._away_since.setdefault(name, now)
        for task in list(self._tasks.values()):
            if port.scheduler_of(task.name) == port.name:
                task.away_since = None
            elif task.away_since is None:
                task.away_since = now
                _release_takes(task)
            elif now - task.away_since > MAX_AWAY_S:
                logger.info("the scheduler of task %s has left this reducer", task.name)
                self._retire(task)

    def _retire(self, task: _Task) -> None:
        del self._tasks[task.name]
        _release_takes(task)


def _release_takes(task: _Task) -> None:
    for job in task.scheduler.jobs.values():
        job.outbox.checkpoints.abandon()
    for answer in task.scheduler.parked:
        task.scheduler.unpark(answer)
        _answer(answer, None)


def _answer(answer: object, given: Assignment | None) -> None:
    if isinstance(answer, asyncio.Future) and not answer.done():
        answer.set_result(given)


def _records_key(task: _Task) -> str:
    return f"records/{key_of(task.name):016x}"
