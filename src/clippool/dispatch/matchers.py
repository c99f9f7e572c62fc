"""The matchers in this process, one for each task that hashes to it, and what they keep in the ledger."""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from random import Random

from clippool.dispatch.hosts import RETIRE_AFTER_S
from clippool.dispatch.port import SchedulingPort
from clippool.dispatch.post import PostOffice, TaskPost
from clippool.model.errors import ClippoolError, NotFound, Unavailable
from clippool.model.fleet import WorkerStatus
from clippool.model.spec import key_of
from clippool.reducer import contained
from clippool.scheduler.backlog import Backlog
from clippool.scheduler.identities import subject_of
from clippool.scheduler.letters import CALL_S, Beats, ToldReplays, Want
from clippool.scheduler.matcher import Matcher, ToMatcher
from clippool.scheduler.messages import LISTEN_S
from clippool.wire.work import Mailbox, WorkerInfo

RECORDS_EVERY_S, RECORDS_A_SECOND = 1.0, 50
MAX_AWAY_S = 3.0  # a task often comes straight back to a busy reducer, and its records would be lost
MAX_EARLY = 20_000

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Task:
    name: str
    matcher: Matcher
    busy_at: float
    records_at: float = math.inf  # until the stored ones have been read
    away_since: float | None = None
    stored_shards: int = 0
    deletions: int = 0  # how many its past answers are rid of

    @property
    def records_key(self) -> str:
        return f"records/{key_of(self.name):016x}"


class Matchers:
    def __init__(self, port: SchedulingPort, office: PostOffice, secret: str, random: Random) -> None:
        self._port, self._office, self._secret, self._random = port, office, secret, random
        self._tasks: dict[str, _Task] = {}
        self._changed: dict[_Task, None] = {}
        # From reducers that may have seen a task move here before this one has.
        self._early = deque[tuple[str, str, Want, float]](maxlen=MAX_EARLY)
        self._recalling: set[str] = set()

    @property
    def is_idle(self) -> bool:
        return all(task.matcher.is_idle for task in self._tasks.values())

    def _is_here(self, task: str) -> bool:
        return self._port.places.owner_of(task) == self._port.name

    def _is_deleted(self, job: str) -> bool:
        return key_of(job) in self._port.deleted

    def deliver(self, sender: str, name: str, letter: ToMatcher, now: float) -> None:
        task = self._tasks.get(name)
        if not task and isinstance(letter, Want | Beats | ToldReplays) and self._is_here(name):
            task = self._start(name, now)
        if task and task.away_since is None:
            self._changed[task] = None
            task.matcher.replays.forget_deleted(self._is_deleted)
            self._contain(task, partial(task.matcher.receive, sender, letter), now)
        elif isinstance(letter, Want):
            self._early.append((sender, name, letter, now))

    def _contain(self, task: _Task, work: Callable[[float], None], now: float) -> None:
        """A matcher that fails is dropped, and its workers' next letters start another."""
        try:
            if self._tasks.get(task.name) is task:
                work(now)
        except Exception as error:
            contained.note(f"the matcher of task {task.name}", error)
            del self._tasks[task.name]

    def _start(self, name: str, now: float) -> _Task:
        port, post, random = self._port, TaskPost(name, self._port, self._office), self._random
        began_at = port.places.moved_at if now - port.places.moved_at < LISTEN_S else now
        matcher = Matcher(name, self._secret, post, port.doubts, random, began_at, random.getrandbits(62))
        matcher.set_verdicts(port.verdicts.all, now)
        task = self._tasks[name] = _Task(name, matcher, now)
        port.spawn(self._restore(task))
        return task

    def reroute(self, now: float) -> None:
        for task in list(self._tasks.values()):
            if self._is_here(task.name):
                task.away_since = None
                self._contain(task, task.matcher.reroute, now)
                self._act_soon(task)
            elif task.away_since is None:
                task.away_since = now
        for _ in range(len(self._early)):
            sender, name, want, came_at = self._early.popleft()
            if now - came_at < CALL_S / 2 and self._is_here(name):
                self._office.put_back(sender, name, want)

    def on_verdicts(self) -> None:
        for task in list(self._tasks.values()):
            self._contain(task, partial(task.matcher.set_verdicts, self._port.verdicts.all), self._port.now())

    def parity_peers(self, worker: WorkerInfo) -> list[Mailbox]:
        if not self._is_here(worker.task):
            raise Unavailable(f"the scheduler of task {worker.task} is moving", 0.1)
        task = self._tasks.get(worker.task)
        return task.matcher.fleet.parity_peers(worker) if task else []

    def backlog(self, name: str, job: str) -> Backlog | None:
        task = self._tasks.get(name)
        return task.matcher.listings.backlog(job, self._port.now()) if task else None

    def statuses(self) -> list[WorkerStatus]:
        return [status for task in self._tasks.values() for status in task.matcher.standings.statuses()]

    def _act_soon(self, task: _Task) -> None:
        self._changed[task] = None
        self._office.wake()

    def act(self, now: float) -> None:
        while self._changed:
            task, _ = self._changed.popitem()
            if task.away_since is None:
                self._contain(task, task.matcher.flush, now)
            while found := task.matcher.standings.to_store:
                id, verdict = found.popitem()
                self._port.verdicts.find(subject_of(id), verdict)

    def tick(self, now: float, *, with_idle: bool) -> None:
        for task in list(self._tasks.values()):
            task.matcher.replays.forget_deleted(self._is_deleted)
            task.busy_at = task.busy_at if task.matcher.is_idle else now
            if task.away_since is None and (with_idle or not task.matcher.is_idle):
                self._contain(task, task.matcher.tick, now)
                self._act_soon(task)
                for job in sorted(task.matcher.replays.wanted_specs - self._recalling):
                    self._recalling.add(job)
                    self._port.spawn(self._recall(task, job))

    def keep_up(self, now: float) -> None:
        for task in list(self._tasks.values()):
            if task.deletions != len(self._port.deleted):
                task.deletions = len(self._port.deleted)
                task.matcher.forget_deleted(cache(self._is_deleted))
            if task.away_since is not None:
                if now - task.away_since > MAX_AWAY_S:
                    logger.info("the scheduler of task %s has left this reducer", task.name)
                    del self._tasks[task.name]
            elif now >= task.records_at:
                self._store_records(task, now)
            elif now - task.busy_at > RETIRE_AFTER_S and not task.matcher.listings.current:
                del self._tasks[task.name]

    async def _recall(self, task: _Task, job: str) -> None:
        try:
            task.matcher.replays.recall(job, *await self._port.spec_and_owner(job), self._port.now())
        except NotFound:
            task.matcher.replays.recall(job, None, None, self._port.now())
        except ClippoolError:
            await asyncio.sleep(RECORDS_EVERY_S)
        self._recalling.remove(job)

    async def _restore(self, task: _Task) -> None:
        while self._tasks.get(task.name) is task:
            with suppress(Unavailable):
                for records in (await self._port.stored(task.records_key)).values():
                    task.matcher.standings.restore(records)
                task.records_at = self._port.now() + RECORDS_EVERY_S
                return
            await asyncio.sleep(RECORDS_EVERY_S)

    def _store_records(self, task: _Task, now: float) -> None:
        workers = task.matcher.fleet.known.values()
        task.records_at = now + max(RECORDS_EVERY_S, len(workers) / RECORDS_A_SECOND)
        shards, task.stored_shards = task.stored_shards, sum(worker.shards for worker in workers)
        if shards != task.stored_shards:
            records = task.matcher.standings.records(self._port.verdicts.may_store_digests)
            self._port.spawn(self._port.store(task.records_key, records))
