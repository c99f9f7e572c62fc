"""`run`: an evaluation in this process, which saves each rollout as it ends."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, overload

from inspect_ai import Task
from inspect_ai._util.file import absolute_file_path
from inspect_ai.log._samples import ActiveSample

from clippool.client import Client, JobHandle
from clippool.client.api.wanted import Batch
from clippool.client.errors import raise_together
from clippool.formats import Rules
from clippool.inspect.epochs import Epoch, Run, first_error
from clippool.inspect.evaluating import Stamp, evaluate
from clippool.inspect.plan import Plan
from clippool.inspect.saving import Outcome, Place, Saver, is_enough
from clippool.inspect.submitting import submit, sweep
from clippool.model import limits
from clippool.model.errors import ClippoolError, Conflict, Invalid, Overloaded, Unavailable
from clippool.model.job import Job
from clippool.model.provenance import LostDraw

log = logging.getLogger(__name__)

# Inspect runs every sample's first epoch before any second one. Where nothing can be saved before a sample's
# last epoch, a run is split into evaluations, each long enough to keep Inspect's connections mostly busy.
MIN_BATCH_EPOCHS, BATCH_WAVES = 200, 10
STARTS_AT_ONCE = 32


def batch_shards(plan: Plan, takes_singles: bool, options: dict[str, Any]) -> int:
    """How many shards to run in one evaluation."""
    if plan.epochs == 1 or (plan.is_mean and takes_singles):
        return limits.MAX_WANTED_SHARDS
    at_once = options.get("max_samples") or options.get("max_connections") or 0
    epochs = max(map(len, plan.members)) * plan.epochs
    return min(math.ceil(max(MIN_BATCH_EPOCHS, BATCH_WAVES * at_once) / epochs), limits.MAX_WANTED_SHARDS)


class _Evaluation:
    """One call of `inspect_ai.eval`, for the rollouts that a batch of shards lacks.

    Whatever waits for the cluster has threads of its own. Samples need the event loop and its default pool,
    and would run into their time limits in an outage.
    """

    def __init__(self, plan: Plan, saver: Saver, batch: Batch) -> None:
        self._plan, self._saver = plan, saver
        self._open: dict[Place, dict[int, Epoch]] = {place: {} for place in saver.wanted(batch)}
        self._places = {run: place for place in self._open for run in plan.runs_of(*place)}
        self._uri = ""
        self._failed: set[int] = set()
        self._unwanted: set[Place] = set()  # since the job closed, or had a redo
        self._faulty: dict[Place, tuple[Outcome, dict[int, Epoch]]] = {}
        self._starts = Counter[Run]()  # Inspect may retry a sample, or the whole task
        self.error: ClippoolError | None = None  # raised once the rest is saved
        self._starting, self._saving = ThreadPoolExecutor(STARTS_AT_ONCE), ThreadPoolExecutor(1)
        self._saves: list[Future[None]] = []

    @property
    def cut_short(self) -> set[int]:
        return {shard for shard, _ in self._open}

    def run(self, task: Task, options: dict[str, Any]) -> bool:
        """False if the evaluation was aborted."""
        with self._starting, self._saving:
            is_whole = not self._open or self._evaluate(task, options)
        for save in self._saves:
            save.result()
        return is_whole

    def _evaluate(self, task: Task, options: dict[str, Any]) -> bool:
        job, task = self._saver.job, self._plan.with_only(task, dict.fromkeys(id for id, _ in self._places))
        stamp = {"job": job.id, "from_job": job.spec.from_job}
        ended = evaluate(task, options, stamp, self._admit, self._add, on_spent=self._saver.tab.add)
        self._saves.append(self._saving.submit(self._saver.tab.tell))
        is_whole = ended.status == "success"
        for place in self._open.keys() - self._unwanted if is_whole else ():
            if any(
                self._starts[run] and run[1] not in self._open[place] for run in self._plan.runs_of(*place)
            ):
                self._fail(place[0], "Inspect did not tell of an epoch's end")
            else:  # the task's own early stopping skipped some of its epochs
                self._end(place)
        for place, (outcome, _) in self._faulty.items():
            if is_whole or outcome.scores:
                self._saver.hold(place, outcome)
        return is_whole

    async def _admit(self, run: Run, active: ActiveSample) -> Stamp | None:
        if (place := self._places.get(run)) is None:
            return None
        epochs = self._faulty[place][1] if place in self._faulty else self._open.get(place)
        if epochs is None or (run[1] in epochs and not epochs[run[1]].has_fault()):
            return None  # it has its outcome, and Inspect is retrying the task
        self._faulty.pop(place, None)
        epochs.pop(run[1], None)
        self._open[place] = epochs
        self._starts[run] += 1
        lost = self._lost(place, epochs)
        if self.error or not await self._start(place, lost):
            self._unwanted.add(place)
            return None
        self._uri = absolute_file_path(active.log_location)
        return {"job": self._saver.job.id, "shard": place[0], "rollout": place[1], "attempt": len(lost)}

    def _lost(self, place: Place, epochs: dict[int, Epoch]) -> tuple[LostDraw, ...]:
        """Each start of an epoch but its latest. Inspect's own count of retries leaves out cancellations."""
        reruns = sum(
            max(self._starts[run] - 1, epochs[run[1]].retries if run[1] in epochs else 0)
            for run in self._plan.runs_of(*place)
        )
        return self._saver.lost.get(place, ()) + (LostDraw(place[1], "retried"),) * reruns

    async def _start(self, place: Place, lost: tuple[LostDraw, ...]) -> bool:
        if self._saves:  # or samples would run far ahead of what a kill leaves
            await asyncio.shield(asyncio.wrap_future(self._saves[-1]))
        while True:
            try:
                return await asyncio.wrap_future(self._starting.submit(self._saver.start, place, lost))
            except (Unavailable, Overloaded) as error:
                log.warning("no rollout starts until the cluster answers: %s", error)
                await asyncio.sleep(1)
            except ClippoolError as error:
                self.error = error
                return False

    def _add(self, run: Run, epoch: Epoch) -> None:
        place = self._places[run]
        if epoch.is_cancelled:
            self._unwanted.add(place)
            self._fail(place[0], "a rollout was cancelled")
            return
        self._open[place][run[1]] = epoch
        if len(self._open[place]) == len(self._plan.runs_of(*place)):
            self._end(place)

    def _end(self, place: Place) -> None:
        ended = self._open.pop(place)
        epochs, outcome = [epoch for _, epoch in sorted(ended.items())], Outcome({}, self._lost(place, ended))
        if epochs:
            seconds = sum(one.seconds for one in epochs)
            outcome = Outcome(self._plan.scores(epochs), outcome.lost, self._uri, seconds)
        if self._plan.is_faulty(epochs, outcome.scores):
            self._faulty[place] = outcome, ended
            self._fail(place[0], first_error(epochs) or "a rollout has no score")
            return
        self._saves.append(self._saving.submit(self._save, place, outcome, is_last=not self._open))

    def _save(self, place: Place, outcome: Outcome, *, is_last: bool) -> None:
        if is_last:  # the job may close on this rollout
            self._saver.tab.tell()
        try:
            self._saver.save(place, outcome)
        except Invalid as error:
            self.error = error
            self._tell_failure(place[0], str(error))

    def _fail(self, shard: int, error: str) -> None:
        """Each shard gets a report or a failure, so that the job waits for none."""
        self._saves.append(self._saving.submit(self._tell_failure, shard, error))

    def _tell_failure(self, shard: int, error: str) -> None:
        if shard not in self._failed:
            self._failed.add(shard)
            self._saver.fail(shard, error)


def _has_coverage(job: Job) -> bool:
    if not (progress := job.progress):
        return False
    return is_enough(min(progress.metric_coverage.values(), default=progress.coverage), job.spec.min_coverage)


def _run_job(task: Task, plan: Plan, client: Client, handle: JobHandle, options: dict[str, Any]) -> None:
    if (state := handle.status()).status != "running":
        return
    plan = plan.for_job(state.spec.params)
    if _has_coverage(state):  # the rest may be mostly broken, and would abort every run
        options = options | {"fail_on_error": False}
    ended, is_aborted = set[int](), False
    with client.reporter(spool=False) as reporter:  # a resume must find in the job all that will ever count
        saver = Saver(plan, client, state, reporter)
        for batch in handle.wanted(batch_shards(plan, saver.takes_singles, options)):
            evaluation = _Evaluation(plan, saver, batch)
            is_aborted = not evaluation.run(task, options)
            ended |= set(batch) - evaluation.cut_short
            saver.settle()
            if evaluation.error:
                raise evaluation.error
            if is_aborted:
                break
    raise_together(saver.errors)
    # A job that is told of its end closes at min_coverage, which would cut short the run that resumes it.
    state = handle.status()
    if (progress := state.progress) and state.spec.close != "hold":
        is_cut_short = is_aborted and set(progress.missing) - ended
        if _has_coverage(state) and not is_cut_short:
            handle.close(expect=progress.counted)


@overload
def run(task: Sequence[Task], job: str, **keywords: Any) -> list[JobHandle]: ...
@overload
def run(task: Task, job: str, *, model: list[Any], **keywords: Any) -> list[JobHandle]: ...
@overload
def run(task: Task, job: str, **keywords: Any) -> JobHandle: ...
def run(
    task: Task | Sequence[Task],
    job: str,
    *,
    group_by: str | None = None,
    metrics: Sequence[str] = (),
    spec: dict[str, Any] | None = None,
    client: Client | None = None,
    exist_ok: bool = False,
    **options: Any,
) -> JobHandle | list[JobHandle]:
    """Submit a job, run the rollouts that it lacks here, save each as it ends, and close the job.

    `group_by` is a key of the samples' metadata. `metrics` are by default the task's scorers. `spec` has
    further fields of the job, and `options` go to `inspect_ai.eval`. The job's `params` name the model.

    A list of tasks or of models makes a job for each pair, named JOB.TASK.MODEL, and returns a list.
    If every job has closed already, nothing is run: this raises `Conflict`, unless `exist_ok`.
    """
    spec, models = spec or {}, options.get("model")
    rules = Rules(metrics=tuple(metrics or spec.get("metrics") or ()), group_by=group_by)
    each_options = [options | {"model": one} for one in models] if isinstance(models, list) else [options]
    tasks = [task] if isinstance(task, Task) else task
    runs = [(one, _plan(one, rules, own), own) for one in tasks for own in each_options]
    if not runs:
        raise Invalid("the list of tasks or of models is empty")
    specs, is_sweep = {job: spec}, isinstance(models, list) or not isinstance(task, Task)
    if is_sweep:
        labels = sweep(job, [(one.name, plan.model) for one, plan, _ in runs])
        specs = {id: _spec_in_sweep(spec, id.removeprefix(job), own) for id, own in labels.items()}
    client = client or Client()
    handles = [
        submit(client, id, plan, own, exist_ok or is_sweep)
        for (id, own), (_, plan, _) in zip(specs.items(), runs, strict=True)
    ]
    if is_sweep and not exist_ok and all(handle.status().status != "running" for handle in handles):
        raise Conflict(f"every job of {job} has closed. Use a new id, or pass exist_ok=True to get them")
    for handle, (one, plan, own) in zip(handles, runs, strict=True):
        _run_job(one, plan, client, handle, own)
    return handles if is_sweep else handles[0]


def _plan(task: Task, rules: Rules, options: dict[str, Any]) -> Plan:
    if task.model and options.get("model") and str(task.model) != str(options["model"]):
        raise Invalid(
            f"the task has its own model, {task.model}, which Inspect runs in place of {options['model']}"
        )
    return Plan(task, rules, options)


def _spec_in_sweep(spec: dict[str, Any], suffix: str, labels: dict[str, str]) -> dict[str, Any]:
    """A sweep's `from_job` names an earlier sweep."""
    carried_on = {"from_job": spec["from_job"] + suffix} if spec.get("from_job") else {}
    return spec | carried_on | {"labels": labels | (spec.get("labels") or {})}
