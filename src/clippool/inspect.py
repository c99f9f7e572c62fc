"""Inspect AI tasks as jobs. Needs `pip install inspect-ai`.

`run` reports from a run in progress, and `ShardFunction` runs a task on `clippool worker`. Both read their
samples with the reader of logs, so a job gives the number that `clippool pool` gives for the run's log.
"""

import copy
import math
import tempfile
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache
from typing import Any

import inspect_ai
import numpy as np
from inspect_ai._util.registry import registry_params
from inspect_ai.dataset import MemoryDataset
from inspect_ai.hooks import Hooks, SampleEnd, hooks

from clippool.client import Client, JobHandle, Reporter
from clippool.client.names import job_key
from clippool.client.wanted import Batch
from clippool.formats import Rules, inspect_log
from clippool.formats.checker import Checker
from clippool.formats.inspect_metrics import Log
from clippool.formats.inspect_scores import scores_of
from clippool.formats.numbering import number_shards
from clippool.formats.reports import build
from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.scores import Score
from clippool.model.shard import Shard

DEFAULT_DEADLINE_S = 7 * 86_400
# Inspect runs every sample's first epoch before any second one, and a shard needs all of its epochs. So a run
# is split into evaluations, each long enough to keep Inspect's connections busy most of the time.
MIN_BATCH_ROLLOUTS, BATCH_WAVES = 200, 10

_SAMPLE_FIELDS = {"id", "epoch", "scores", "metadata"}


class _Plan:
    """The shards, groups and metrics that a task's log will have, found by a run of no samples."""

    def __init__(self, task: inspect_ai.Task, rules: Rules, options: dict[str, Any]) -> None:
        with tempfile.TemporaryDirectory() as folder:
            preview: dict[str, Any] = options | {"run_samples": False, "display": "none", "log_dir": folder}
            [log] = inspect_ai.eval(task, **preview)
        self.header: Log = {"status": "success", "eval": log.eval.model_dump(mode="json", exclude_none=True)}
        planned = set(map(str, self.header["eval"]["dataset"].pop("sample_ids")))
        self.samples = {str(sample.id): sample for sample in task.dataset if str(sample.id) in planned}
        self.model = log.eval.model
        self.epochs = log.eval.config.epochs or 1
        self.is_mean = (log.eval.config.epochs_reducer or ["mean"])[0] == "mean"
        if self.is_mean and _converts_epochs(task, options):
            self.is_mean, self.header["converts_epochs"] = False, True
        # Any score but 0 or 1 will do here: those would show a range that the real scores may leave.
        scores = {name: {"value": 0.5} for name in rules.metrics or _declared_metrics(self.header)}
        samples = [
            {"id": sample.id, "epoch": 1, "metadata": sample.metadata, "scores": scores}
            for sample in self.samples.values()
        ]
        table = inspect_log.read({"": self.header | {"samples": samples}}, replace(rules, filter_name="mean"))
        self.reports = build(table, rules)
        self.rules = replace(rules, metrics=tuple(table.metrics), may_lack_first=True, group_by=None)
        self.number_of = {name: shard for shard, name in enumerate(self.reports.names or ())}
        shards = number_shards(Checker(table), np.ones(len(table), bool), None).shard
        self.shard_of = dict(zip(table.columns["id"], shards.tolist(), strict=True))
        self.members: list[list[str]] = [[] for _ in range(self.reports.shards)]
        for id, shard in self.shard_of.items():
            self.members[shard].append(id)

    def batch_shards(self, options: dict[str, Any]) -> int:
        """How many shards to run in one evaluation. With one rollout each, they report as they end anyway."""
        rollouts = max(map(len, self.members)) * self.epochs
        if rollouts == 1 and self.is_mean:
            return limits.MAX_WANTED_SHARDS
        at_once = options.get("max_samples") or options.get("max_connections") or 0
        return min(
            math.ceil(max(MIN_BATCH_ROLLOUTS, BATCH_WAVES * at_once) / rollouts), limits.MAX_WANTED_SHARDS
        )

    def spec(self) -> dict[str, Any]:
        rollouts = max(map(len, self.members)) * (self.epochs if self.is_mean else 1)
        fields = {"deadline_s": DEFAULT_DEADLINE_S, "rollouts_per_shard": rollouts}
        # With the model in the spec, a run of another model under the same id is refused.
        return self.reports.spec_fields() | fields | {"params": {"model": self.model}}


def _converts_epochs(task: inspect_ai.Task, options: dict[str, Any]) -> bool:
    """Whether its mean of epochs has its own `value_to_float`. A log calls that "mean" too."""
    epochs = options.get("epochs")
    reducers = epochs.reducer if isinstance(epochs, inspect_ai.Epochs) else task.epochs_reducer
    return bool(reducers and registry_params(reducers[0]))


def _declared_metrics(header: Log) -> list[str]:
    """A scorer's name, or "scorer/key" for each key that it declares metrics for."""
    names = []
    for scorer in header["eval"].get("scorers") or []:
        name = scorer.get("score_name") or scorer["name"].rpartition("/")[2]
        declared = scorer.get("metrics") or []
        parts: list[Any] = declared if type(declared) is list else [declared]
        keys = [key for part in parts if type(part.get("name")) is not str for key in part]
        names += [f"{name}/{key}" for key in keys] or [name]
    if not names or len(set(names)) < len(names) or any("*" in name for name in names):
        raise Invalid(f"the task's scorers, {names}, do not show its metrics: name them with metrics=[...]")
    return names


Entry = dict[str, Any]  # a sample's run, as a log has it

# Inspect runs one evaluation at a time in a process.
_listeners: list[Callable[[inspect_ai.log.EvalSample], None]] = []


@hooks(name="clippool", description="Reports samples to a clippool job")
class _Hooks(Hooks):
    def enabled(self) -> bool:
        return bool(_listeners)

    async def on_sample_end(self, data: SampleEnd) -> None:
        _listeners[-1](data.sample)


def _entry(sample: inspect_ai.log.EvalSample) -> Entry:
    return sample.model_dump(include=_SAMPLE_FIELDS) | {"error": sample.error and sample.error.message}


def _evaluate(
    task: inspect_ai.Task,
    plan: _Plan,
    shards: Iterable[int],
    options: dict[str, Any],
    on_entry: Callable[[Entry], None] | None = None,
) -> Log:
    """The log of these shards. Samples are taken as they end, since with `log_samples=False` it has none."""
    # Inspect reads `sample_id` as a pattern, so the task gets a dataset of just these samples.
    task, options = copy.copy(task), options | dict.fromkeys(("limit", "sample_id", "sample_shuffle"))
    samples = [plan.samples[id] for shard in shards for id in plan.members[shard]]
    task.dataset = MemoryDataset(samples, task.dataset.name, task.dataset.location)
    entries: dict[tuple[str, int], Entry] = {}

    def listen(sample: inspect_ai.log.EvalSample) -> None:
        entries[str(sample.id), sample.epoch] = entry = _entry(sample)
        if on_entry:
            on_entry(entry)

    _listeners.append(listen)
    try:
        [log] = inspect_ai.eval(task, **options)
    finally:
        _listeners.pop()
    entries |= {(str(sample.id), sample.epoch): _entry(sample) for sample in log.samples or []}
    fields = log.model_dump(include={"status", "eval", "reductions", "error"}, exclude_none=True)
    return plan.header | fields | {"samples": list(entries.values())}


class _Live:
    """Reports each shard once all of its rollouts have scores. The rest may be retried, so they wait."""

    def __init__(self, plan: _Plan, job: str, batch: Batch, reporter: Reporter) -> None:
        self._plan, self._job, self._batch, self._reporter = plan, job, batch, reporter
        self._scored: dict[int, dict[tuple[str, int], Entry]] = {}
        self.sent: set[int] = set()

    def add(self, entry: Entry) -> None:
        plan = self._plan
        if not plan.is_mean or entry["error"] or not scores_of(entry["scores"] or {}):
            return
        shard = plan.shard_of[str(entry["id"])]
        scored = self._scored.setdefault(shard, {})
        scored[str(entry["id"]), entry["epoch"]] = entry
        if len(scored) == len(plan.members[shard]) * plan.epochs:
            with suppress(Invalid):  # the whole log will show whether it is at fault
                self._send(plan.header | {"samples": list(self._scored.pop(shard).values())})

    def finish(self, log: Log) -> None:
        """Each shard gets a report or a failure, so that the job waits for none."""
        samples = log["samples"]
        errors = {self._plan.shard_of[str(one["id"])]: one["error"] for one in samples if one["error"]}
        for shard, error in errors.items():
            self._reporter.fail(self._job, shard, error)
        if not all(one["error"] for one in samples):
            self._send(log)
        for shard in set(self._batch) - self.sent - errors.keys() if log["status"] == "success" else ():
            self._reporter.fail(self._job, shard, "no rollout has a score")

    def _send(self, log: Log) -> None:
        plan = self._plan
        reports = build(inspect_log.read({"": log}, plan.rules), plan.rules)
        metrics = sorted(reports.metrics)
        for _, rows in reports.by_worker([job_key(self._job)], 0, metrics):
            rows["shard"] = [plan.number_of[(reports.names or [])[own]] for own in rows["shard"].tolist()]
            rows["generation"] = self._batch.generation
            self._reporter.report_records(
                rows[[shard not in self.sent for shard in rows["shard"].tolist()]], metrics
            )
            self.sent.update(rows["shard"].tolist())


def run(
    task: inspect_ai.Task,
    job: str,
    *,
    group_by: str | None = None,
    metrics: Sequence[str] = (),
    spec: dict[str, Any] | None = None,
    client: Client | None = None,
    exist_ok: bool = False,
    **options: Any,
) -> JobHandle:
    """Submit a job, run the samples that it wants here, report each as it finishes, and close the job.

    If the job is open already, only the samples that it lacks are run.

    `group_by` is a key of the samples' metadata. `metrics` are by default the task's scorers. `spec` has
    further fields of the job, and `options` go to `inspect_ai.eval`. The job's `params` name the model.

    If the job has closed already, nothing is run: this raises `Conflict`, or with `exist_ok` returns the job.
    """
    if task.model and options.get("model") and str(task.model) != str(options["model"]):
        raise Invalid(
            f"the task has its own model, {task.model}, which Inspect runs in place of {options['model']}"
        )
    plan = _Plan(task, Rules(metrics=tuple(metrics), group_by=group_by), options)
    fields = plan.spec() | (spec or {})
    if isinstance(params := fields["params"] or {}, dict):
        fields["params"] = {"model": plan.model} | params
    client = client or Client()
    if fields.get("from_job") and "metrics" not in (spec or {}):
        old = client.job(fields["from_job"]).status().spec.metrics or {}
        if list(old) == list(fields.get("metrics") or ()):  # keep the ranges that the old job declared
            fields.pop("metrics", None)
    handle = client.submit(job, exist_ok=exist_ok, **fields)
    if exist_ok and handle.status().status != "running":
        return handle
    with client.reporter() as reporter:
        for batch in handle.wanted(plan.batch_shards(options)):
            live = _Live(plan, job, batch, reporter)
            live.finish(log := _evaluate(task, plan, batch, options, live.add))
            if log["status"] != "success":
                break
    # A job that is told of its end closes at min_coverage, which would cut short the run that resumes it.
    state = handle.status()
    if state.progress and len(state.progress.counted) >= state.spec.min_shards and state.spec.close != "hold":
        handle.close(expect=state.progress.counted)
    return handle


class ShardFunction:
    """A task for `clippool worker`. `options` go to `inspect_ai.eval`; a job chooses only the model."""

    def __init__(
        self,
        task: Callable[[], inspect_ai.Task],
        *,
        group_by: str | None = None,
        metrics: Sequence[str] = (),
        **options: Any,
    ) -> None:
        self._make_task, self._rules = cache(task), Rules(metrics=tuple(metrics), group_by=group_by)
        self._options: dict[str, Any] = {"display": "none", "fail_on_error": False} | options
        if options.get("sample_shuffle") is True:  # each worker would draw its own order, ids and subset
            if options.get("limit"):
                raise Invalid(
                    "with a limit, sample_shuffle needs a seed, so that every worker takes the same samples"
                )
            del self._options["sample_shuffle"]
        self._plans: dict[str, _Plan] = {}

    def _task(self) -> inspect_ai.Task:
        """A copy with no model of its own, which Inspect would run in place of the job's."""
        task = copy.copy(self._make_task())
        task.model = None
        return task

    def _plan(self, model: str) -> _Plan:
        if model not in self._plans:
            self._plans[model] = _Plan(self._task(), self._rules, self._options | {"model": model})
        return self._plans[model]

    def spec(self, model: str) -> dict[str, Any]:
        """The fields of a job for this model, all but `task`."""
        fields = self._plan(model).spec() | {"params": {"model": model}}
        del fields["own_scores"]  # workers report them, and may be faulty
        return fields

    def __call__(self, shard: Shard) -> Iterable[Score]:
        plan = self._plan(model := shard.params["model"])
        log = _evaluate(self._task(), plan, [shard.index], self._options | {"model": model})
        errors = [log["error"]["message"]] if "error" in log else []
        errors += [entry["error"] for entry in log["samples"] if entry["error"]]
        try:
            table = inspect_log.read({"": log}, plan.rules)
        except Invalid as error:
            raise RuntimeError(errors[0] if errors else str(error)) from None
        columns = [table.columns[table.column("score", at)] for at in range(len(table.metrics))]
        if len(plan.rules.metrics) == 1:
            return columns[0]
        return [dict(zip(table.metrics, scores, strict=True)) for scores in zip(*columns, strict=True)]
