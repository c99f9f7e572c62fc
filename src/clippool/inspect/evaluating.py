"""Runs chosen epochs of a task, stamps each one's log, and tells of each as it starts and ends."""

from collections.abc import Awaitable, Callable, Sequence
from contextvars import ContextVar
from typing import Any

import anyio.lowlevel
import inspect_ai
from inspect_ai.dataset import Sample
from inspect_ai.hooks import Hooks, SampleAttemptStart, SampleEnd, SampleInit, hooks
from inspect_ai.log import EvalLog, EvalSample, EvalSpec
from inspect_ai.log._samples import ActiveSample, sample_active
from inspect_ai.scorer import SampleScore
from inspect_ai.solver import Generate, Solver, TaskState, solver
from inspect_ai.solver._task_state import sample_state
from inspect_ai.util import EarlyStop, EarlyStopping

from clippool.formats.readers.inspect_tasks import STAMP
from clippool.inspect.epochs import Epoch, Run, before_cleanup
from clippool.inspect.plan import NO_SELECTION
from clippool.inspect.usage import hear_of_calls
from clippool.model.spending import Amounts
from clippool.model.stages import STAGES, UNHEARD, Stages

Stamp = dict[str, Any]
# It is awaited before each run of a sample, and gives the stamp for that run's metadata, or None to skip it.
Admit = Callable[[Run, ActiveSample], Awaitable[Stamp | None]]
OnEnd = Callable[[Run, Epoch], None]
OnSpent = Callable[[Amounts], object]

_stamp: ContextVar[Stamp | None] = ContextVar("stamp", default=None)  # until the sample's state exists


class _Gate:
    """Early stopping is the one point at which Inspect asks before it starts an epoch.

    With `log_samples=False` it does not ask. A hook then does, and cancels an epoch before its solver runs.
    """

    def __init__(
        self, admit: Admit, on_end: OnEnd, own: EarlyStopping | None, stages: Stages, on_spent: OnSpent
    ) -> None:
        self._admit, self._on_end, self._own, self._stages = admit, on_end, own, stages
        self.note_spent = on_spent
        self._at_work: set[Run] = set()  # in their solvers or scorers
        self._running: dict[Run, tuple[ActiveSample | None, Stamp]] = {}
        self.error: Exception | None = None  # Inspect would only log a hook's

    async def admit(self) -> Stamp | None:
        active = sample_active()
        assert active
        run = str(active.sample.id), active.epoch
        try:
            if not self.error and (stamp := await self._admit(run, active)):
                self._running[run] = active, stamp
                return stamp
        except Exception as error:
            self.error = self.error or error
        return None

    def note_start(self, run: Run) -> None:
        """Of each try. Inspect's retry has a new state, and tells of no other start."""
        if run in self._running and (state := sample_state()):
            self._running[run] = sample_active(), (stamp := self._running[run][1])
            state.metadata[STAMP] = stamp
        self._at_work.add(run)
        self._stages.note_start()
        self._stages.adopt()

    def note_scored(self, state: TaskState) -> None:
        STAGES.set(None)
        self._at_work.discard((str(state.sample_id), state.epoch))
        if not self._at_work:
            self._stages.note_set_up()

    def end(self, sample: EvalSample) -> None:
        try:
            if (run := (str(sample.id), sample.epoch)) in self._running:
                self._on_end(run, Epoch.of(sample, self._running.pop(run)[0], self._stages))
            elif sample.scores:
                raise RuntimeError(f"Inspect scored epoch {run[1]} of sample {run[0]} with no recorded start")
        except Exception as error:
            self.error = self.error or error

    async def start_task(self, task: EvalSpec, samples: list[Sample], epochs: int) -> str:
        return await self._own.start_task(task, samples, epochs) if self._own else STAMP

    async def schedule_sample(self, id: str | int, epoch: int) -> EarlyStop | None:
        if self._own and (stop := await self._own.schedule_sample(id, epoch)):
            return stop
        if (stamp := await self.admit()) is None:
            return EarlyStop(id=id, epoch=epoch, reason="the job does not want it")
        _stamp.set(stamp)
        return None

    async def complete_sample(self, id: str | int, epoch: int, scores: dict[str, SampleScore]) -> None:
        if self._own:
            await self._own.complete_sample(id, epoch, scores)

    async def complete_task(self) -> dict[str, Any]:
        return await self._own.complete_task() if self._own else {}


_gates: list[_Gate] = []  # Inspect runs one evaluation at a time in a process
hear_of_calls(lambda amounts: _gates and _gates[-1].note_spent(amounts))


@hooks(name="clippool", description="Reports samples to a clippool job")
class _Hooks(Hooks):
    def enabled(self) -> bool:
        return bool(_gates)

    async def on_sample_init(self, data: SampleInit) -> None:
        stamp = _stamp.get() or await _gates[-1].admit()
        _stamp.set(None)
        if stamp and (state := sample_state()):
            state.metadata[STAMP] = stamp
        elif active := sample_active():
            active.interrupt("cancel")

    async def on_sample_attempt_start(self, data: SampleAttemptStart) -> None:
        _gates[-1].note_start((str(data.summary.id), data.summary.epoch))

    async def on_sample_end(self, data: SampleEnd) -> None:
        _gates[-1].end(data.sample)


@solver
def clippool_gate() -> Solver:
    """A cancelled epoch would otherwise run until its solver first waits."""

    async def solve(state: TaskState, generate: Generate) -> TaskState:
        await anyio.lowlevel.checkpoint()
        return state

    return solve


def evaluate(
    task: inspect_ai.Task,
    options: dict[str, Any],
    stamp: Stamp,
    admit: Admit,
    on_end: OnEnd,
    stages: Stages = UNHEARD,
    on_spent: OnSpent | None = None,
) -> EvalLog:
    """`stamp` goes in the log's metadata. Once a callback has raised, no more starts, and this raises too."""
    task.early_stopping = gate = _Gate(
        admit, on_end, task.early_stopping, stages, on_spent or stages.note_spent
    )
    if stages is not UNHEARD:
        before_cleanup(task, gate.note_scored)
    task.metadata = (task.metadata or {}) | {STAMP: stamp}
    if options.get("log_samples") is False:
        own = task.setup if isinstance(task.setup, Sequence) else [task.setup]
        task.setup = [clippool_gate(), *filter(None, own)]
    _gates.append(gate)
    try:
        logs = inspect_ai.eval(task, **options | NO_SELECTION)
    finally:
        _gates.pop()
    if gate.error:
        raise gate.error
    if not logs:  # Inspect has swallowed it
        raise KeyboardInterrupt
    return logs[-1]
