"""Inspect AI tasks as jobs. Needs `pip install inspect-ai`.

`run` reports from a run in progress, and `ShardFunction` runs a task on `clippool worker`. Both read their
samples with the reader of logs, so a job gives the number that `clippool pool` gives for the run's log.
"""

import tempfile
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache
from typing import Any

import inspect_ai
import numpy as np
from inspect_ai.hooks import Hooks, SampleEnd, hooks

from clippool.client import Client, JobHandle, Reporter
from clippool.client.names import job_key
from clippool.formats import Reports, Rules, inspect_log
from clippool.formats.checker import Checker
from clippool.formats.inspect_log import Log
from clippool.formats.numbering import number_shards
from clippool.formats.reports import build
from clippool.model.errors import Invalid
from clippool.model.scores import Score
from clippool.model.shard import Shard

DEFAULT_DEADLINE_S = 7 * 86_400

_SAMPLE_FIELDS = {"id", "epoch", "scores", "metadata"}


class _Plan:
    """The shards, groups and metrics that a task's log will have, found by a run of no samples."""

    def __init__(self, task: inspect_ai.Task, rules: Rules, options: dict[str, Any]) -> None:
        with tempfile.TemporaryDirectory() as folder:
            preview: dict[str, Any] = options | {"run_samples": False, "display": "none", "log_dir": folder}
            [log] = inspect_ai.eval(task, **preview)
        self.header: Log = {"status": "success", "eval": log.eval.model_dump(mode="json", exclude_none=True)}
        self.ids = {str(id): id for id in self.header["eval"]["dataset"].pop("sample_ids")}
        self.epochs = log.eval.config.epochs or 1
        self.is_mean = (log.eval.config.epochs_reducer or ["mean"])[0] == "mean"
        # Any score but 0 or 1 will do here: those would show a range that the real scores may leave.
        scores = {name: {"value": 0.5} for name in rules.metrics or _declared_metrics(self.header)}
        samples = [
            {"id": sample.id, "epoch": 1, "metadata": sample.metadata, "scores": scores}
            for sample in task.dataset
            if str(sample.id) in self.ids
        ]
        table = inspect_log.read({"": self.header | {"samples": samples}}, replace(rules, filter_name="mean"))
        self.reports = build(table, rules)
        self.rules = replace(rules, metrics=tuple(table.metrics), metrics_of_job=True, group_by=None)
        shards = number_shards(Checker(table), np.ones(len(table), bool), None).shard
        self.shard_of = dict(zip(table.columns["id"], shards.tolist(), strict=True))
        self.members: list[list[str]] = [[] for _ in range(self.reports.shards)]
        for id, shard in self.shard_of.items():
            self.members[shard].append(id)

    def spec(self) -> dict[str, Any]:
        rollouts = max(map(len, self.members)) * (self.epochs if self.is_mean else 1)
        return self.reports.spec_fields() | {"deadline_s": DEFAULT_DEADLINE_S, "rollouts_per_shard": rollouts}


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


def _as_log(log: inspect_ai.log.EvalLog) -> Log:
    samples = [sample.model_dump(include=_SAMPLE_FIELDS) for sample in log.samples or []]
    return log.model_dump(include={"status", "eval", "reductions"}, exclude_none=True) | {"samples": samples}


class _Live:
    """Reports each shard once all of its rollouts have scores. The rest may be retried, so they wait."""

    def __init__(self, plan: _Plan, job: str, reporter: Reporter) -> None:
        self._plan, self._job, self._reporter = plan, job, reporter
        self._numbers = {name: shard for shard, name in enumerate(plan.reports.names or ())}
        self._scored: dict[int, dict[tuple[str, int], Any]] = {}
        self.sent: set[int] = set()

    def add(self, sample: inspect_ai.log.EvalSample) -> None:
        plan, entry = self._plan, sample.model_dump(include=_SAMPLE_FIELDS)
        if not plan.is_mean or sample.error or not inspect_log.scores_of(entry["scores"] or {}):
            return
        shard = plan.shard_of[str(sample.id)]
        scored = self._scored.setdefault(shard, {})
        scored[str(sample.id), sample.epoch] = entry
        if len(scored) == len(plan.members[shard]) * plan.epochs:
            with suppress(Invalid):  # the whole log will show whether it is at fault
                self._send(plan.header | {"samples": list(self._scored.pop(shard).values())})

    def finish(self, log: inspect_ai.log.EvalLog) -> None:
        for sample in log.samples or []:
            if sample.error:
                self._reporter.fail(self._job, self._plan.shard_of[str(sample.id)], sample.error.message)
        self._send(_as_log(log))

    def _send(self, log: Log) -> None:
        reports: Reports = build(inspect_log.read({"": log}, self._plan.rules), self._plan.rules)
        metrics = sorted(reports.metrics) if len(self._plan.rules.metrics) > 1 else []
        for _, rows in reports.by_worker([job_key(self._job)], 0, metrics):
            rows["shard"] = [self._numbers[(reports.names or [])[own]] for own in rows["shard"].tolist()]
            self._reporter.report_records(
                rows[[shard not in self.sent for shard in rows["shard"].tolist()]], metrics
            )
            self.sent.update(rows["shard"].tolist())


_running: list[_Live] = []  # Inspect runs one evaluation at a time in a process


@hooks(name="clippool", description="Reports samples to a clippool job")
class _Hooks(Hooks):
    def enabled(self) -> bool:
        return bool(_running)

    async def on_sample_end(self, data: SampleEnd) -> None:
        _running[-1].add(data.sample)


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
    """Submit a job, run the task here, report each sample as it finishes, and close the job.

    `group_by` is a key of the samples' metadata. `metrics` are by default the task's scorers. `spec` has
    further fields of the job, and `options` go to `inspect_ai.eval`. The job's `params` name the model.

    If the job has closed already, nothing is run: this raises `Conflict`, or with `exist_ok` returns the job.
    """
    plan = _Plan(task, Rules(metrics=tuple(metrics), group_by=group_by), options)
    client = client or Client()
    fields = plan.spec() | (spec or {})
    if isinstance(params := fields.get("params") or {}, dict):
        fields["params"] = {"model": plan.header["eval"]["model"]} | params
    handle = client.submit(job, exist_ok=exist_ok, **fields)
    if exist_ok and handle.status().status != "running":
        return handle
    with client.reporter() as reporter:
        _running.append(live := _Live(plan, job, reporter))
        try:
            [log] = inspect_ai.eval(task, **options)
        finally:
            _running.pop()
        live.finish(log)
    handle.close(expect=live.sent)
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
        self._plans: dict[str, _Plan] = {}

    def _plan(self, model: str) -> _Plan:
        if model not in self._plans:
            self._plans[model] = _Plan(self._make_task(), self._rules, self._options | {"model": model})
        return self._plans[model]

    def spec(self, model: str) -> dict[str, Any]:
        """The fields of a job for this model, all but `task`."""
        return self._plan(model).spec() | {"params": {"model": model}}

    def __call__(self, shard: Shard) -> Iterable[Score]:
        plan = self._plan(model := shard.params["model"])
        ids = [plan.ids[id] for id in plan.members[shard.index]]
        options: dict[str, Any] = self._options | {"model": model, "limit": None, "sample_id": ids}
        [log] = inspect_ai.eval(self._make_task(), **options)
        errors = [error.message for error in (log.error, *(one.error for one in log.samples or [])) if error]
        try:
            table = inspect_log.read({"": _as_log(log)}, plan.rules)
        except Invalid as error:
            raise RuntimeError(errors[0] if errors else str(error)) from None
        columns = [table.columns[table.column("score", at)] for at in range(len(table.metrics))]
        if len(plan.rules.metrics) == 1:
            return columns[0]
        return [dict(zip(table.metrics, scores, strict=True)) for scores in zip(*columns, strict=True)]
