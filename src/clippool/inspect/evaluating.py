"""Runs chosen epochs of a task, stamps each one's log, and tells of each as it starts and ends."""

from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Any

import inspect_ai
from inspect_ai.dataset import Sample
from inspect_ai.hooks import Hooks, SampleEnd, SampleInit, hooks
from inspect_ai.log import EvalLog, EvalSpec
from inspect_ai.log._samples import ActiveSample, sample_active
from inspect_ai.scorer import SampleScore
from inspect_ai.solver._task_state import sample_state
from inspect_ai.util import EarlyStop, EarlyStopping

from clippool.formats.readers.inspect_tasks import STAMP
from clippool.inspect.epochs import Epoch, Run
from clippool.inspect.plan import NO_SELECTION

Stamp = dict[str, Any]
# It is awaited before each run of a sample, and gives the stamp for that run's metadata, or None to skip it.
Admit = Callable[[Run, ActiveSample], Awaitable[Stamp | None]]

_stamp: ContextVar[Stamp | None] = ContextVar("stamp", default=None)  # until the sample's state exists


class _Gate:
    """Early stopping is the one point at which Inspect asks before it starts an epoch."""

    def __init__(self, admit: Admit, own: EarlyStopping | None) -> None:
        self._admit, self._own = admit, own

    async def start_task(self, task: EvalSpec, samples: list[Sample], epochs: int) -> str:
        return await self._own.start_task(task, samples, epochs) if self._own else STAMP

    async def schedule_sample(self, id: str | int, epoch: int) -> EarlyStop | None:
        if self._own and (stop := await self._own.schedule_sample(id, epoch)):
            return stop
        active = sample_active()
        assert active
        if (stamp := await self._admit((str(id), epoch), active)) is None:
            return EarlyStop(id=id, epoch=epoch, reason="the job does not want it")
        _stamp.set(stamp)
        return None

    async def complete_sample(self, id: str | int, epoch: int, scores: dict[str, SampleScore]) -> None:
        if self._own:
            await self._own.complete_sample(id, epoch, scores)

    async def complete_task(self) -> dict[str, Any]:
        return await self._own.complete_task() if self._own else {}


def add_gate(task: inspect_ai.Task, admit: Admit, stamp: Stamp) -> None:
    """`stamp` goes in the metadata of the task's log."""
    task.early_stopping = _Gate(admit, task.early_stopping)
    task.metadata = (task.metadata or {}) | {STAMP: stamp}


_listeners: list[Callable[[Run, Epoch], None]] = []  # Inspect runs one evaluation at a time in a process


@hooks(name="clippool", description="Reports samples to a clippool job")
class _Hooks(Hooks):
    def enabled(self) -> bool:
        return bool(_listeners or _stamp.get())

    async def on_sample_init(self, data: SampleInit) -> None:
        if (stamp := _stamp.get()) and (state := sample_state()):
            state.metadata[STAMP] = stamp
        _stamp.set(None)

    async def on_sample_end(self, data: SampleEnd) -> None:
        for listen in _listeners[-1:]:
            listen((str(data.sample.id), data.sample.epoch), Epoch.of(data.sample))


def evaluate(task: inspect_ai.Task, options: dict[str, Any], on_end: Callable[[Run, Epoch], None]) -> EvalLog:
    _listeners.append(on_end)
    try:
        [log] = inspect_ai.eval(task, **options | NO_SELECTION)
    finally:
        _listeners.pop()
    return log
