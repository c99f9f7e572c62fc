"""Feeds a worker's rollouts to one running evaluation, since Inspect allows only one in a process."""

import asyncio
import contextvars
import uuid
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, nullcontext
from dataclasses import dataclass, field
from functools import wraps
from typing import Any

import anyio
from inspect_ai import SampleSource, Task, TaskSource, enqueue_sample, enqueue_task, eval_async
from inspect_ai._util.file import absolute_file_path
from inspect_ai.dataset import Sample
from inspect_ai.hooks import Hooks, RunStart, SampleInit, SampleStart, TaskStart, hooks
from inspect_ai.log import EvalLog, EvalSample
from inspect_ai.log._samples import ActiveSample, sample_active
from inspect_ai.scorer import Score, Scorer, Target
from inspect_ai.solver import Generate, Plan, TaskState

from clippool.formats.readers.inspect_tasks import STAMP
from clippool.inspect.epochs import Epoch, Run, before_cleanup
from clippool.inspect.usage import hear_of_calls
from clippool.model.preparing import setting_up
from clippool.model.shard import Rollout
from clippool.model.spending import Amounts
from clippool.model.stages import STAGES, Stages

MAX_LOG_EPOCHS = 1000  # Inspect writes a log whole each time, and keeps some of each epoch in memory
UNLIMITED = 4096  # the worker decides how much runs at once

OnScores = Callable[[list[Epoch], str], None]  # a rollout's epochs so far, and the address of their log


@dataclass(eq=False)
class _Request:
    """One rollout. Its epochs run in turn, in one log, up to the first with no score, real or declared."""

    sample: Sample
    epochs: list[int]
    stages: Stages
    on_scores: OnScores
    ended: asyncio.Event = field(default_factory=asyncio.Event)
    results: list[Epoch] = field(default_factory=list)
    active: ActiveSample | None = None
    scoring: anyio.CancelScope | None = None
    is_stopped: bool = False

    @property
    def runs(self) -> list[Run]:
        return [(str(self.sample.id), epoch) for epoch in self.epochs]

    @property
    def is_done(self) -> bool:
        return len(self.results) == len(self.epochs) or not all(map(self._has_score, self.results[-1:]))

    def _has_score(self, one: Epoch) -> bool:
        return bool(one.numbers or (self.stages.on_error and one.has_own_error and not self.is_stopped))

    def enqueue_next(self) -> None:
        enqueue_sample(self.sample, epoch=self.epochs[len(self.results)])

    async def wait(self) -> None:
        try:
            await self.ended.wait()
        except asyncio.CancelledError:
            self.is_stopped = True
            if self.active:
                self.active.interrupt("cancel")
            if self.scoring:
                self.scoring.cancel()
            await self.ended.wait()  # for its sandbox to go
            raise


class _Feed(SampleSource):
    """One log. It ends as soon as it is idle, since a worker's process may be killed from then on."""

    def __init__(self, task: Task, one: Rollout) -> None:
        self.task, self.job, self.id = task, one.job, uuid.uuid4().hex
        self.eval_id: str | None = None
        task.sample_source = self
        task.scorer = task.scorer and list(map(self._stoppable, task.scorer))
        before_cleanup(task, self._note_end)
        stamp = {"job": one.job, "from_job": one.from_job, "part": self.id}
        task.metadata = (task.metadata or {}) | {STAMP: stamp}
        self._running: dict[Run, _Request] = {}
        self._taken: set[Run] = set()
        self._context: contextvars.Context | None = None  # the task's, once it runs
        self._idle, self._written = asyncio.Event(), asyncio.Event()
        self._uri, self._why_no_result = "", "Inspect cancelled the sample"

    def _stoppable(self, scorer: Scorer) -> Scorer:
        """Inspect's own interruption reaches only a sample's solvers."""

        @wraps(scorer)
        async def score(state: TaskState, target: Target) -> Score | None:
            request = self._running[str(state.sample_id), state.epoch]
            with anyio.CancelScope() as request.scoring, _without_exits():
                if not request.is_stopped:
                    return await scorer(state, target)
            raise RuntimeError("the rollout was stopped")

        return score

    def takes(self, runs: list[Run]) -> bool:
        return not self._idle.is_set() and self._taken.isdisjoint(runs) and len(self._taken) < MAX_LOG_EPOCHS

    @asynccontextmanager
    async def run(self, request: _Request) -> AsyncIterator[tuple[list[Epoch], str]]:
        """The log's last rollout leaves this block only once the log is written."""
        self._taken.update(request.runs)
        self._running |= dict.fromkeys(request.runs, request)
        if self._context is not None:
            self._context.run(request.enqueue_next)
        try:
            await request.wait()
            if request.is_done:
                yield request.results, self._uri
                return
        finally:
            for run in request.runs:
                del self._running[run]
            if not self._running:
                self._idle.set()
                await self._written.wait()
        with setting_up():  # a sample's own error would be among its results
            raise RuntimeError(self._why_no_result)

    def end(self, why: str) -> None:
        self._why_no_result = why
        self._close()
        self._written.set()

    def _close(self) -> None:
        for event in self._idle, *(one.ended for one in self._running.values()):
            event.set()

    def note_start(self, active: ActiveSample) -> None:
        request = self._running[str(active.sample.id), active.epoch]
        request.active, self._uri = active, absolute_file_path(active.log_location)
        if request.is_stopped:
            active.interrupt("cancel")

    def note_begun(self, active: ActiveSample) -> None:
        (stages := self._running[str(active.sample.id), active.epoch].stages).note_start()
        stages.adopt()

    def note_spent(self, amounts: Amounts) -> None:
        """Any of its rollouts will do, since all are of one job."""
        any(request.stages.note_spent(amounts) for request in self._running.values())

    def _note_end(self, state: TaskState) -> None:
        """Inspect tells of a sample only once its sandbox has gone, so it is not yet known if it failed."""
        request = self._running[str(state.sample_id), state.epoch]
        request.stages.note_set_up()
        STAGES.set(None)
        if len(request.results) + 1 == len(request.epochs):
            request.on_scores([*request.results, Epoch(state.scores or {}, "unknown", 0, 0)], self._uri)

    async def next_samples(self) -> list[Sample] | None:
        if self._context is None:
            self._context = contextvars.copy_context()
            for request in dict.fromkeys(self._running.values()):
                request.enqueue_next()
            return []
        self._close()  # Inspect asks only when nothing is running or queued
        return None

    async def sample_complete(self, sample: EvalSample) -> None:
        request = self._running[str(sample.id), sample.epoch]
        request.results.append(Epoch.of(sample, request.active, request.stages))
        request.active = None
        if request.is_done or self._context is None:
            request.ended.set()
        else:  # even if it is stopped, so that the log shows it as cut short
            request.on_scores(request.results, self._uri)
            self._context.run(request.enqueue_next)

    async def sample_abandoned(self, sample: Sample, epoch: int) -> None:
        if request := self._running.get((str(sample.id), epoch)):
            request.ended.set()


_evaluating: list["Feeder"] = []  # at most one


@hooks(name="clippool_worker", description="Follows the samples that a clippool worker runs")
class _Hooks(Hooks):
    def enabled(self) -> bool:
        return bool(_evaluating)

    async def on_run_start(self, data: RunStart) -> None:
        _evaluating[0].note_start()

    async def on_task_start(self, data: TaskStart) -> None:
        _evaluating[0].feeds[(data.spec.metadata or {})[STAMP]["part"]].eval_id = data.eval_id

    async def on_sample_init(self, data: SampleInit) -> None:
        for feed in _evaluating[0].feeds.values():
            if feed.eval_id == data.eval_id and (active := sample_active()):
                feed.note_start(active)

    async def on_sample_start(self, data: SampleStart) -> None:
        for feed in _evaluating[0].feeds.values():
            if feed.eval_id == data.eval_id and (active := sample_active()):
                feed.note_begun(active)


def _note_spent(amounts: Amounts) -> None:
    if _evaluating and (active := sample_active()):
        for feed in [*_evaluating[0].feeds.values()]:
            if feed.eval_id == active.eval_id:
                feed.note_spent(amounts)


@contextmanager
def _without_exits() -> Iterator[None]:
    """An exit would end the log, with every other rollout in it. So it is its own epoch's error."""
    exits = SystemExit, KeyboardInterrupt
    try:
        yield
    except (*exits, BaseExceptionGroup) as error:
        if isinstance(error, BaseExceptionGroup) and not error.subgroup(exits):
            raise
        raise RuntimeError(repr(error)) from error


async def _solve(plan: Plan, state: TaskState, generate: Generate) -> TaskState:
    with _without_exits() if _evaluating else nullcontext():
        return await _solve_plainly(plan, state, generate)


_solve_plainly, Plan.__call__ = Plan.__call__, _solve  # type: ignore[method-assign, assignment]
hear_of_calls(_note_spent)


class Feeder(TaskSource):
    """Keeps an evaluation going while any rollout runs, with a task and a log for each job."""

    def __init__(self, options: dict[str, Any]) -> None:
        own: dict[str, Any] = {"max_samples": UNLIMITED, "max_tasks": UNLIMITED, "fail_on_error": False}
        queues = dict.fromkeys(["max_sandboxes", "max_subprocesses"], UNLIMITED)
        self._options: dict[str, Any] = queues | options | own
        del self._options["display"]  # only `eval` takes it, and the one that made the plan has set it
        self.feeds: dict[str, _Feed] = {}  # by id
        self._waiting: list[_Feed] = []  # not yet given to Inspect
        self._context: contextvars.Context | None = None  # the evaluation's
        self._winding_up: asyncio.Event | None = None  # what the rollouts that left no feed behind wait for
        self._serving: asyncio.Task[None] | None = None

    @property
    def is_busy(self) -> bool:
        return self._serving is not None

    @asynccontextmanager
    async def run(
        self,
        make_task: Callable[[], Task],
        sample: Sample,
        epochs: list[int],
        one: Rollout,
        stages: Stages,
        on_scores: OnScores,
    ) -> AsyncIterator[tuple[list[Epoch], str]]:
        """The outcomes, and the address of their log. `make_task` gives the job's task, with no samples.

        `on_scores` hears of them earlier, after each epoch, and as soon as the last is past its scorers.
        """
        stamp = {"job": one.job, "shard": one.shard, "rollout": one.index, "attempt": one.attempt}
        stamped = sample.model_copy(update={"metadata": (sample.metadata or {}) | {STAMP: stamp}})
        request = _Request(stamped, epochs, stages, on_scores)
        fitting = (feed for feed in self.feeds.values() if feed.job == one.job and feed.takes(request.runs))
        if not (feed := next(fitting, None)):
            with setting_up():
                feed = _Feed(make_task(), one)
            self.feeds[feed.id] = feed
            self._waiting.append(feed)
            self._hand_over()
            self._let_go()
            self._serving = self._serving or asyncio.create_task(self._serve())
        try:
            async with feed.run(request) as outcome:
                yield outcome
        finally:
            if self._serving and not self.feeds:  # its caller may leave before Inspect has cleaned up
                self._winding_up = self._winding_up or asyncio.Event()
                await self._winding_up.wait()

    def _let_go(self) -> None:
        """The evaluation has ended, or has a later rollout that will wait for that."""
        if self._winding_up:
            self._winding_up.set()
            self._winding_up = None

    def _hand_over(self) -> None:
        while self._waiting and self._context is not None:
            try:
                self._context.run(enqueue_task, self._waiting[-1].task)
            except RuntimeError:  # the evaluation is ending, so the next one takes them
                return
            except Exception as error:
                self._end(self._waiting[-1].id, repr(error))
            self._waiting.pop()

    def note_start(self) -> None:
        self._context = contextvars.copy_context()
        self._hand_over()

    async def _serve(self) -> None:
        STAGES.set(None)  # it serves every job, whichever rollout began it
        while given := self._waiting.copy():
            _evaluating[:], why = [self], "Inspect's evaluation ended early"
            try:
                await asyncio.create_task(eval_async(self, **self._options))
            except Exception as error:
                why = repr(error)
            self._context, self._waiting = None, [one for one in self._waiting if one not in given]
            for id in self.feeds.keys() - {one.id for one in self._waiting}:
                self._end(id, why)
        _evaluating.clear()
        self._serving = None
        self._let_go()

    def _end(self, id: str, why: str) -> None:
        self.feeds.pop(id).end(why)

    def initial_tasks(self) -> list[Task]:
        feeds, self._waiting = self._waiting, []
        return [feed.task for feed in feeds]

    async def task_complete(self, log: EvalLog) -> None:
        why = log.error.message if log.error else f"the status of Inspect's log is {log.status}"
        self._end((log.eval.metadata or {})[STAMP]["part"], why)
