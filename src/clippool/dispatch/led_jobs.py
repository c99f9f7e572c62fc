"""Keeps a scheduler's jobs in step with the store: it loads each open job, and again after a redo
or a rival."""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass
from functools import partial
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from clippool.dispatch.draw_store import DrawStore
from clippool.dispatch.load_queue import LoadQueue
from clippool.model.changes import Loaded
from clippool.model.draws import job_token
from clippool.model.errors import ClippoolError, Conflict, NotFound, Unavailable
from clippool.model.spec import key_of
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.reports.values import Entry
from clippool.protocol.timing import SLOW_TICK_S, backoff_s
from clippool.reducer.process import Reducer
from clippool.scheduler.interface import Driven

# After another leader has fenced a job. The wait doubles each time, so that one of the two gets work done.
FENCED_S, MAX_FENCED_S = 0.1, 3.0
MAX_LOOK_UPS = 64  # at once
PASS_S, PASS_ROWS = 0.025, 50_000  # of taking jobs up, in one pass of the event loop
MANY_LOADS, FLOWING_S = 128, 1.0


@dataclass(eq=False)
class _Job:
    entry: Entry
    announced: int  # the latest generation that a replica has told of
    generation: int | None = None  # that the scheduler has. None while it is being loaded
    fenced: int = 0  # times
    allowed: frozenset[str] = frozenset()  # versions of its task's code
    deadline_s: float = 0  # if it was lengthened


class _Read(NamedTuple):
    job: _Job
    loaded: Loaded
    announced: int  # the job's, before it was read


class LedJobs:
    def __init__(
        self,
        task: str,
        reducer: Reducer,
        scheduler: Driven,
        store: DrawStore,
        change: Callable[[Callable[[float], None]], None],
        aside: Container[str] = (),
    ) -> None:
        """`change` makes a call to the scheduler, with the time. A job in `aside` waits for `resume`."""
        self._task, self._reducer, self._scheduler, self._store, self._change = (
            task,
            reducer,
            scheduler,
            store,
            change,
        )
        self._jobs: dict[int, _Job] = {}  # by token
        self._tokens: dict[str, int] = {}  # by id
        self._sought: set[int] = set()
        self._priorities = reducer.state.amendments.priorities
        self._queue, self._aside = LoadQueue(scheduler.ending_jobs), aside
        self.adding: str | None = None  # the job that the scheduler is taking up at this moment
        self._read, self._now, self._added_at = deque[_Read](), reducer.ports.clock.now, -math.inf
        self._may_load = self._is_closed = self._is_taking_up = False

    def __len__(self) -> int:
        return len(self._jobs)

    def ids(self) -> list[str]:
        return list(self._tokens)

    def is_loading(self, job_id: str) -> bool:
        return job_id in self._tokens and self.token_of(job_id) is None

    @property
    def is_busy(self) -> bool:
        """Whether many jobs are on their way, and they keep coming."""
        are_many = len(self._read) + len(self._queue) > MANY_LOADS
        return are_many and (bool(self._read) or self._now() < self._added_at + FLOWING_S)

    def token_of(self, job_id: str) -> int | None:
        """If the scheduler has that job now."""
        token = self._tokens.get(job_id)
        return token if token is not None and self._jobs[token].generation is not None else None

    def begin(self) -> None:
        """This reducer leads the task. Gates and replicas may have found that out a little sooner."""
        if not self._may_load:
            self._may_load = True
            self.resume(self._tokens)

    def resume(self, ids: Iterable[str]) -> None:
        """Load these jobs for the first time, if it may."""
        for job_id in ids:
            if self._may_load and job_id not in self._aside and job_id in self._tokens:
                token = self._tokens[job_id]
                self._reducer.tasks.spawn(self._load(token, self._jobs[token]))

    def close(self) -> None:
        self._is_closed = True
        self._jobs.clear()
        self._tokens.clear()

    def on_open(self, entry: Entry, generation: int) -> None:
        token = job_token(key_of(entry.id), entry.nonce)
        if job := self._jobs.get(token):
            job.announced = max(job.announced, generation)
            if job.generation is not None and job.generation < generation:
                self._reload(token, job)
        elif not self._is_closed:
            known = self._jobs.get(self._tokens.get(entry.id, 0))
            if not known or known.entry.accepted_ms <= entry.accepted_ms:
                self.on_closed(entry.id)
                self._jobs[token] = _Job(entry, generation)
                self._tokens[entry.id] = token
                self.resume([entry.id])

    def on_loosened(self, job_id: str, versions: frozenset[str], deadline_s: float) -> None:
        job = self._jobs.get(token := self._tokens.get(job_id, 0))
        if job and not (versions <= job.allowed and deadline_s <= job.deadline_s):
            job.allowed, job.deadline_s = job.allowed | versions, max(job.deadline_s, deadline_s)
            if job.generation is not None:
                self._reload(token, job)

    def on_promised(self, job_id: str, promised: int) -> None:
        """A write would tell it too that another leader has fenced the job, but it may have none to make."""
        if (token := self.token_of(job_id)) is not None and self._store.epoch_of(token) < promised:
            self.on_lost(token, Outcome.FENCED)

    def on_closed(self, job_id: str) -> None:
        if (token := self._tokens.pop(job_id, None)) is not None:
            del self._jobs[token]
            self._store.drop(token)
            self._change(partial(self._scheduler.remove, token))

    def on_lost(self, token: int, outcome: Outcome) -> None:
        if not (job := self._jobs.get(token)):
            return
        if outcome == Outcome.CLOSED:
            self.on_closed(job.entry.id)
        elif job.generation is not None:
            wait_s = 0.0
            if outcome == Outcome.FENCED:
                wait_s = min(FENCED_S * 2 ** min(job.fenced, 10), MAX_FENCED_S)
                job.fenced += 1
            self._reload(token, job, wait_s * (1 + self._reducer.ports.random.random()) / 2)

    def _reload(self, token: int, job: _Job, wait_s: float = 0) -> None:
        job.generation = None
        self._store.drop(token)
        self._change(partial(self._scheduler.suspend, token))
        self._reducer.tasks.spawn(self._load(token, job, wait_s))

    async def _load(self, token: int, job: _Job, wait_s: float = 0) -> None:
        failures = 0
        while True:
            await asyncio.sleep(wait_s)
            try:
                async with self._queue.turn(token, job.entry):
                    if self._jobs.get(token) is not job:
                        return
                    announced = job.announced
                    loaded = await self._store.load(job.entry)
                break
            except (Conflict, NotFound):
                if self._jobs.get(token) is job:
                    self.on_closed(job.entry.id)
            except Unavailable:
                wait_s = backoff_s(failures := failures + 1, SLOW_TICK_S)
        self._read.append(_Read(job, loaded, announced))
        if not self._is_taking_up:
            self._is_taking_up = True
            while self._read:
                await asyncio.sleep(0)
                self._take_up_some()
            self._is_taking_up = False

    def _take_up_some(self) -> None:
        """Hundreds of claims may end at once, and taking those jobs up must not stop the heartbeats."""
        added: list[_Read] = []
        self._change(partial(self._add, added))
        self.adding, self._added_at = None, self._now()
        if self._is_closed:
            self._read.clear()
        for job, loaded, announced in added:
            if changed := self._priorities.get(place := (job.entry.accepted_ms, key_of(job.entry.id))):
                self._change(partial(self._scheduler.set_priority, place, changed[1]))
            if self._jobs.get(loaded.token) is job and job.announced > max(announced, loaded.generation):
                self._reload(loaded.token, job)

    def _add(self, added: list[_Read], now: float) -> None:
        until, rows = self._now() + PASS_S, 0
        with self._scheduler.together(now):
            while self._read and not (added and (rows > PASS_ROWS or self._now() > until)):
                job, loaded, _ = read = self._read.popleft()
                if loaded.token not in self._jobs:
                    self._store.drop(loaded.token)
                elif self._jobs[loaded.token] is job:
                    job.generation, self.adding = loaded.generation, job.entry.id
                    if job.allowed or job.deadline_s:
                        note = replace(loaded.note, deadline_s=max(loaded.note.deadline_s, job.deadline_s))
                        loaded = loaded._replace(allowed=job.allowed, note=note)
                    self._scheduler.add(loaded, now)
                    added.append(read)
                    rows += loaded.draws.count
            if len(added) != 1:
                self.adding = None

    def look_up_unknown(self) -> None:
        """Workers hold draws of jobs that no replica has announced, as when they closed under a leader."""
        if self._may_load and (unknown := self._scheduler.unknown_jobs()):
            unsought = sorted(unknown.keys() - self._jobs.keys() - self._sought)
            for token in islice(unsought, MAX_LOOK_UPS - len(self._sought)):
                self._sought.add(token)
                self._reducer.tasks.spawn(self._look_up(token, unknown[token]))

    async def _look_up(self, token: int, job_id: str) -> None:
        try:
            found = await self._reducer.jobs.find_even_deleted(job_id)
        except Unavailable:
            await asyncio.sleep(SLOW_TICK_S)
            return
        except ClippoolError:
            found = None
        finally:
            self._sought.remove(token)
            self._change(lambda _now: None)  # the next turn looks for more
        if (
            isinstance(found, Entry)
            and found.spec.task == self._task
            and job_token(key_of(job_id), found.nonce) == token
        ):
            self.on_open(found, 0)
        if token not in self._jobs:
            self._change(partial(self._scheduler.remove, token))
