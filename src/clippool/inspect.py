"""Inspect AI tasks as jobs. Needs `pip install inspect-ai`.

`run` reports from a run in progress, and `ShardFunction` runs a task on `clippool worker`. Both read their
samples with the reader of logs, so a job gives the number that `clippool pool` gives for the run's log.
"""

import copy
import hashlib
import json
import math
import re
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from inspect import getclosurevars, isfunction
from pathlib import Path
from typing import Any

import inspect_ai
import numpy as np
from inspect_ai._util.answer import answer_character
from inspect_ai._util.registry import has_registry_params, registry_params
from inspect_ai.dataset import MemoryDataset, Sample
from inspect_ai.hooks import Hooks, SampleEnd, hooks
from inspect_ai.solver import chain

from clippool.client import Client, JobHandle, Reporter
from clippool.client.api.wanted import Batch
from clippool.client.errors import Undelivered, raise_together
from clippool.client.names import job_key
from clippool.formats import Rules, build
from clippool.formats.readers import inspect_log, inspect_tasks
from clippool.formats.readers.inspect_metrics import Log, declared_scores, reducers_of
from clippool.formats.readers.inspect_scores import has_fault, scores_of
from clippool.formats.readers.settings import telling
from clippool.formats.table import Table, take
from clippool.model import limits
from clippool.model.coverage import are_short, metric_coverages
from clippool.model.errors import Conflict, Invalid, NotFound
from clippool.model.job import Job
from clippool.model.provenance import RETRIED, LostDraw
from clippool.model.rows import Rows
from clippool.model.scores import Score
from clippool.model.shard import Shard
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec

Losses = dict[int, tuple[LostDraw, ...]]  # by shard, where the service could not tell from failures alone

DEFAULT_DEADLINE_S = 7 * 86_400
# Inspect runs every sample's first epoch before any second one, and a shard needs all of its epochs. So a run
# is split into evaluations, each long enough to keep Inspect's connections busy most of the time.
MIN_BATCH_ROLLOUTS, BATCH_WAVES = 200, 10
MEDIA_BYTES = 2**16  # of each file, with its size, tell it from the others

_SIGNED_QUERY = re.compile(r"\?.*(sig|signature|token|expires)=.*", re.IGNORECASE)
_PLACEHOLDER = re.compile(r"\{(\w+)")
_MAX_WRAPPERS = 4
_LIMITS = "_limit", "max_messages"
_SAMPLE_FIELDS = {"id", "epoch", "scores", "metadata"}
_DIFFERENCES = {
    "samples": "other samples under these ids, as after a shuffle with no seed or ids",
    "answers": "other right answers or pictures under these ids",
    "settings": "other settings for the model, or other arguments for the task, a solver or a scorer",
    "solver": "other arguments for a solver",
    "reducer": "another way to reduce a sample's epochs",
    "inputs": "other pictures under these ids, or other metadata in their prompts",
    "options": "other retries for the task, or other values for a reducer's conversion",
}


class _Plan:
    """The shards, groups and metrics that a task's log will have, found by a run of no samples."""

    def __init__(self, task: inspect_ai.Task, rules: Rules, options: dict[str, Any]) -> None:
        if getattr(task, "sample_source", None):
            raise Invalid(
                "a job's shards are fixed when it is submitted, and a SampleSource adds samples later"
            )
        if options.get("sample_shuffle") is True:  # each call would draw its own order, ids and subset
            if options.get("limit"):
                raise Invalid(
                    "with a limit, sample_shuffle needs a seed, so that each run takes the same samples"
                )
            options = options | {"sample_shuffle": None}
        with tempfile.TemporaryDirectory() as folder:
            preview: dict[str, Any] = options | {"run_samples": False, "display": "none", "log_dir": folder}
            [log] = inspect_ai.eval(task, **preview)
        self.header: Log = {"status": "success", "eval": log.eval.model_dump(mode="json", exclude_none=True)}
        planned = set(map(str, self.header["eval"]["dataset"].pop("sample_ids")))
        self.samples = {str(sample.id): sample for sample in task.dataset if str(sample.id) in planned}
        self.model = log.eval.model
        name = (reducers_of(self.header) or ["mean"])[0]
        reducer = _reducer_of(task, options, (log.eval.config.epochs_reducer or [name]).index(name))
        reducer_options = {k: v for k, v in registry_params(reducer).items() if k != "k"} if reducer else {}
        plan = _without_message_ids(log.plan.model_dump(mode="json"))
        self.settings = _fingerprint(_settings(self.header, plan, reducer_options))
        # A task's retries may be further tries at the answer.
        retries = {key: value for key, value in log.eval.task_args.items() if key.endswith("retries")}
        self.options = _fingerprint([retries, _captured(reducer) if reducer_options else {}])
        self._in_prompts = set(_PLACEHOLDER.findall(json.dumps(plan["steps"])))
        solver = options.get("solver") or task.solver
        self.solver = _fingerprint(_arguments(chain(solver) if isinstance(solver, list) else solver))
        self.epochs = log.eval.config.epochs or 1
        self.is_mean = name == "mean"
        if reducer_options:
            self.is_mean, self.header["converts_epochs"] = False, True
        self.reducer = name if self.is_mean else f"{name} of {self.epochs}"
        # Any score but 0 or 1 will do here: those would show a range that the real scores may leave.
        scores = {name: {"value": 0.5} for name in rules.metrics or _declared_metrics(self.header)}
        samples = [
            {"id": sample.id, "epoch": 1, "metadata": sample.metadata, "scores": scores}
            for sample in self.samples.values()
        ]
        table = inspect_log.read({"": self.header | {"samples": samples}}, replace(rules, filter_name="mean"))
        self.reports = build(table, rules)
        self.rules = replace(rules, metrics=tuple(self.reports.metrics), may_lack_first=True, group_by=None)
        self.number_of = {name: shard for shard, name in enumerate(self.reports.names or ())}
        shards = self.reports.rollouts.shard
        self.shard_of = dict(zip(table.columns["id"], shards.tolist(), strict=True))
        self._fingerprints: dict[int, dict[str, str]] = {}
        self.members: list[list[str]] = [[] for _ in range(self.reports.shards)]
        for id, shard in self.shard_of.items():
            self.members[shard].append(id)

    def fingerprints(self, known: Any = None) -> dict[str, str]:
        """Each is "SHARDS:HASH", of as many shards as `known` is. A job that carries on may have more."""
        shards = self._shards_of(known)
        if shards not in self._fingerprints:
            samples = self._samples_of(shards)
            self._fingerprints[shards] = {
                "samples": f"{shards}:{_fingerprint_of_samples(samples)}",
                "answers": f"{shards}:{_fingerprint_of_answers(samples)}",
            }
        return self._fingerprints[shards]

    def _inputs(self, known: Any = None) -> str:
        """A fingerprint that only a run in progress has, since a user can waive it there."""
        shards = self._shards_of(known)
        return f"{shards}:{_fingerprint_of_inputs(self._samples_of(shards), self._in_prompts)}"

    def _shards_of(self, known: Any) -> int:
        count = str(known).partition(":")[0]
        return int(count) if count.isdecimal() else len(self.members)

    def _samples_of(self, shards: int) -> dict[str, Sample]:
        return {id: self.samples[id] for ids in self.members[:shards] for id in ids}

    def report(self, reporter: Reporter, rows: Rows, lost: Losses) -> None:
        send = partial(
            reporter.report_records, metrics=sorted(self.rules.metrics), unscored_of=self.rules.metrics[0]
        )
        is_listed = np.array([shard in lost for shard in rows["shard"].tolist()], bool)
        send(rows[~is_listed])
        for at in is_listed.nonzero()[0].tolist():
            send(rows[at : at + 1], lost=lost[int(rows["shard"][at])])

    def rollouts(self, shard: int) -> int:
        return len(self.members[shard]) * self.epochs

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
        fields = self.reports.spec_fields()
        size = "rollouts_per_shard" if "rollouts_per_shard" in fields else "max_rollouts_per_shard"
        return fields | {"deadline_s": DEFAULT_DEADLINE_S, size: rollouts}

    def params(self, known: Any) -> dict[str, Any]:
        """What makes a run this run. Raises if `known`, those of a job that it carries on, show another."""
        run = {
            "settings": self.settings,
            "solver": self.solver,
            "reducer": self.reducer,
            "options": self.options,
        }
        if type(known) is not dict or known.get("model") != self.model:
            return {"model": self.model, **self.fingerprints(), **run, "inputs": self._inputs()}
        fingerprints = self.fingerprints(known.get("samples") or known.get("answers")) | run
        if "inputs" in known:
            fingerprints["inputs"] = self._inputs(known["inputs"])
        if others := {key: known[key] for key, own in fingerprints.items() if known.get(key, own) != own}:
            raise Conflict(
                f"the job differs in params: it was run with {_DIFFERENCES[next(iter(others))]}. Use a new "
                f"id, or if that changes no score, pass spec={ {'params': others} }"
            )
        return {"model": self.model} | {key: known[key] for key in fingerprints if key in known}


def _fingerprint(value: Any) -> str:
    """Settings may hold secrets, so a job keeps only this."""
    text = json.dumps(value, sort_keys=True, default=lambda other: type(other).__name__)
    return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()


def _fingerprint_of_samples(samples: dict[str, Sample]) -> str:
    """Of each id's question. Metadata often has paths or times, so it counts only if questions repeat."""

    def question(sample: Sample) -> str:
        text = sample.input if isinstance(sample.input, str) else [one.text for one in sample.input]
        return _fingerprint([text, sorted(sample.choices) if sample.choices else sample.target])

    contents = {id: question(sample) for id, sample in samples.items()}
    if len(set(contents.values())) < len(contents):
        for id, sample in samples.items():
            contents[id] += _fingerprint(
                sample.model_dump(mode="json", include={"metadata", "files"}, fallback=lambda _: None)
            )
    return _fingerprint(contents)


def _fingerprint_of_answers(samples: dict[str, Sample]) -> str:
    """Of each id's right choices. Media count only if the questions' texts repeat."""
    texts = {inspect_tasks.input_text(one.model_dump(include={"input"})["input"]) for one in samples.values()}

    def answer(sample: Sample) -> list[Any]:
        targets = [sample.target] if isinstance(sample.target, str) else sample.target
        by_letter = {answer_character(at): choice for at, choice in enumerate(sample.choices or ())}
        right = sorted(by_letter.get(letter.upper(), letter) for letter in targets)
        return [right, _media_of(sample) if len(texts) < len(samples) else []]

    return _fingerprint({id: _fingerprint(answer(sample)) for id, sample in samples.items()})


def _fingerprint_of_inputs(samples: dict[str, Sample], in_prompts: set[str]) -> str:
    """Of what else each id shows the model: its media, and the metadata that a template names."""

    def shown(sample: Sample) -> list[Any]:
        metadata = sample.metadata or {}
        return [_media_of(sample), {key: _arguments(metadata[key]) for key in in_prompts & metadata.keys()}]

    return _fingerprint({id: _fingerprint(shown(sample)) for id, sample in samples.items()})


def _media_of(sample: Sample) -> list[Any]:
    messages = [] if isinstance(sample.input, str) else sample.input
    parts = [part for one in messages if not isinstance(one.content, str) for part in one.content]
    return [_content_of(str(getattr(part, part.type, ""))) for part in parts if part.type != "text"]


def _content_of(media: str) -> Any:
    """A temporary file's name varies from run to run, and so does a URL's signature."""
    if media.startswith("data:"):
        return media
    with suppress(OSError, ValueError), Path(media).open("rb") as file:
        return [hashlib.blake2b(file.read(MEDIA_BYTES)).hexdigest(), Path(media).stat().st_size]
    return Path(_SIGNED_QUERY.sub("", media)).name


def _settings(header: Log, plan: Log, reducer_options: dict[str, Any]) -> list[Any]:
    """Not the limits on a sample's time or tokens, which a run often raises to get past an error."""
    config = {key: value for key, value in plan["config"].items() if value is not None}
    setup = inspect_tasks.setup_of(header | {"plan": plan | {"config": config}})
    return [
        telling(inspect_tasks.model_of(header)[1]),
        telling(header["eval"].get("task_args") or {}),
        {key: value for key, value in setup.items() if not key.endswith("_limit")},
        [[one["name"], one.get("options")] for one in header["eval"].get("scorers") or []],
        *filter(None, [inspect_tasks.role_settings(header), reducer_options]),
    ]


def _arguments(value: Any) -> Any:
    """A solver's, but for limits. Of a chain, such as `basic_agent`, a log has only the steps'."""
    if has_registry_params(value):
        value = _without_message_ids(registry_params(value))
    if isinstance(value, dict):
        return telling({str(k): _arguments(v) for k, v in value.items() if not str(k).endswith(_LIMITS)})
    if isinstance(value, str) and value.startswith("/"):  # a path, which may be a temporary one
        return None
    return list(map(_arguments, value)) if isinstance(value, list) else value


def _without_message_ids(value: Any) -> Any:
    """Inspect draws them at random."""
    if isinstance(value, dict):
        return {k: _without_message_ids(v) for k, v in value.items() if k != "id" or "role" not in value}
    return list(map(_without_message_ids, value)) if isinstance(value, list) else value


def _reducer_of(task: inspect_ai.Task, options: dict[str, Any], index: int) -> Any:
    """One of its reducers of epochs. No log shows their options, such as their own `value_to_float`."""
    epochs = options.get("epochs")
    reducers = epochs.reducer if isinstance(epochs, inspect_ai.Epochs) else task.epochs_reducer
    return reducers[index] if reducers else None


def _captured(function: Any, depth: int = _MAX_WRAPPERS) -> dict[str, Any]:
    """The plain values that a function was made with. Inspect records only its name."""
    values = getclosurevars(function).nonlocals if isfunction(function) and depth else {}
    return {
        name: value if isinstance(value, str | int | float) else _captured(value, depth - 1)
        for name, value in values.items()
    }


def _declared_metrics(header: Log) -> list[str]:
    """A scorer's name, or "scorer/key" for each key that it declares metrics for."""
    names = [f"{name}/{key}" if key else name for name, key in declared_scores(header)]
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
    faults = {"error": sample.error and sample.error.message, "retries": len(sample.error_retries or ())}
    return sample.model_dump(include=_SAMPLE_FIELDS) | faults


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


def _scores_in(table: Table) -> list[list[Any]]:
    """Each metric's column. Empty if none has a score."""
    columns = [table.merged(metric["score"]) for metric in table.declared.metrics.values()]
    return columns if any(score is not None for column in columns for score in column) else []


class _Live:
    """Reports each shard once all of its rollouts have scores. The rest may be retried, so they wait.

    A counted shard is never run again, since a score that is absent on purpose may depend on the outcome. So
    one that lacks a score through a fault is `held`, and the next run takes it if the job cannot do without.
    """

    def __init__(
        self, plan: _Plan, job: str, batch: Batch, reporter: Reporter, failed_before: ShardSet
    ) -> None:
        self._plan, self._job, self._batch, self._reporter = plan, job, batch, reporter
        self._scored: dict[int, dict[tuple[str, int], Entry]] = {}
        self.sent: set[int] = set()
        self.held: list[Rows] = []
        self._failed_before, self.lost = failed_before, Losses()

    def add(self, entry: Entry) -> None:
        plan = self._plan
        if not plan.is_mean or _is_faulty(entry):
            return
        shard = plan.shard_of[str(entry["id"])]
        scored = self._scored.setdefault(shard, {})
        scored[str(entry["id"]), entry["epoch"]] = entry
        if len(scored) == plan.rollouts(shard):
            with suppress(Invalid):  # the whole log will show whether it is at fault
                self._send(plan.header | {"samples": list(self._scored.pop(shard).values())})

    def finish(self, log: Log) -> None:
        """Each shard gets a report or a failure, so that the job waits for none."""
        samples = log["samples"]
        errors = {self._plan.shard_of[str(one["id"])]: one["error"] for one in samples if one["error"]}
        for shard, error in errors.items():
            self._reporter.fail(self._job, shard, error)
        if any(scores_of(one["scores"] or {}) for one in samples):
            self._send(log)
        for shard in set(self._batch) - self.sent - errors.keys() if log["status"] == "success" else ():
            self._reporter.fail(self._job, shard, "a rollout has no score")

    def ended_in(self, log: Log) -> set[int]:
        """The shards that no abort cut off."""
        if log["status"] == "success":
            return set(self._batch)
        runs = (one for one in log["samples"] if not (one["error"] or "").startswith("CancelledError("))
        counts = Counter(self._plan.shard_of[str(one["id"])] for one in runs)
        return {shard for shard, count in counts.items() if count == self._plan.rollouts(shard)}

    def _send(self, log: Log) -> None:
        plan = self._plan
        table = inspect_log.read({"": log}, plan.rules)
        if log["status"] != "success":  # a shard that it cut short waits for the run that resumes the job
            ended = Counter(plan.shard_of[str(one["id"])] for one in log["samples"] if one["scores"])
            whole = {shard for shard, count in ended.items() if count == plan.rollouts(shard)}
            table = take(
                table, [at for at, id in enumerate(table.columns["id"]) if plan.shard_of[id] in whole]
            )
        if not _scores_in(table):
            return
        names = plan.reports.names or []  # a part of the task may name its shards otherwise
        table.columns["sample"] = [names[plan.shard_of[id]] for id in table.columns["id"]]
        reports = build(table, plan.rules)
        faulty = [plan.shard_of[str(one["id"])] for one in log["samples"] if _is_faulty(one)]
        columns = list(map(reports.metrics.index, sorted(plan.rules.metrics)))
        for source, rows in reports.by_source(job_key(self._job), 0, columns):
            rows["shard"] = [plan.number_of[(reports.names or [])[own]] for own in rows["shard"].tolist()]
            rows["generation"] = self._batch.generation
            unsent = rows[[shard not in self.sent for shard in rows["shard"].tolist()]]
            waits = np.isin(unsent["shard"], faulty) & are_short(
                unsent["values"][:, :, 2], unsent["unscored"]
            )
            # A fault in this run is recorded as a failure, but its shard's report is no rerun.
            for shard in unsent["shard"][np.isin(unsent["shard"], faulty) | bool(source.lost)].tolist():
                self.lost[shard] = (RETRIED,) if shard in self._failed_before else source.lost or ()
            self.held += [unsent[waits]] if waits.any() else []
            plan.report(self._reporter, unsent[~waits], self.lost)
            self.sent.update(unsent["shard"][~waits].tolist())


def _is_enough(coverage: float, spec: Spec, share: float = 1) -> bool:
    return coverage + 1e-12 >= spec.min_coverage * share


def _has_coverage(job: Job) -> bool:
    if not (progress := job.progress):
        return False
    return _is_enough(min(progress.metric_coverage.values(), default=progress.coverage), job.spec)


def _is_faulty(entry: Entry) -> bool:
    return has_fault(entry) or not scores_of(entry["scores"] or {})


def _send_if_enough(
    plan: _Plan, handle: JobHandle, reporter: Reporter, held: list[Rows], lost: Losses
) -> None:
    """Empties `held` if the job has `min_coverage` with them, among the shards that have run."""
    state = handle.status()
    if not (progress := state.progress):
        return
    rows, shards, metrics = np.concatenate(held), state.spec.shards, sorted(plan.rules.metrics)
    rows = rows[[shard not in progress.counted for shard in rows["shard"].tolist()]]
    more = metric_coverages(
        rows["values"][:, :, 2], rows["unscored"], shards, metrics.index(plan.rules.metrics[0])
    )
    least = min(
        progress.metric_coverage.get(name, progress.coverage) + own
        for name, own in zip(metrics, more, strict=True)
    )
    uncounted = {one.shard for one in progress.failures}.union(rows["shard"].tolist())
    share = (len(progress.counted) + len(uncounted)) / shards
    if _is_enough(least, state.spec, share):
        plan.report(reporter, rows, lost)
        held.clear()


def _spec_of(client: Client, job: str | None) -> Spec | None:
    with suppress(NotFound):
        return client.job(job).status().spec if job else None
    return None


def _close_of_new(source: Spec | None) -> str:
    """A silence means only that the slowest samples are still running, so no new job infers its end."""
    return "hold" if source and source.close == "hold" else "manual"


def _fail_refused(reporter: Reporter) -> list[Undelivered]:
    """A job with a goal would wait for a refused report until its deadline."""
    try:
        reporter.flush()
    except Undelivered as error:
        if error.unsent:
            raise
        for report in error.refused:
            reporter.fail(report.job, report.shard, report.detail)
        return [error]
    return []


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
    metrics = metrics or (spec or {}).get("metrics") or ()
    plan = _Plan(task, Rules(metrics=tuple(metrics), group_by=group_by), options)
    client = client or Client()
    own = _spec_of(client, job)
    fields = plan.spec() | (spec or {})
    if "close" not in fields:
        fields["close"] = own.close if own else _close_of_new(_spec_of(client, fields.get("from_job")))
    if isinstance(params := fields.get("params") or {}, dict):
        earlier = own if own and own.params else _spec_of(client, fields.get("from_job"))
        known = earlier.params if earlier else None
        if type(known) is dict:  # what the caller gives is for the service to compare
            known = {key: value for key, value in known.items() if key not in params}
        fields["params"] = plan.params(known) | params
    if fields.get("from_job") and "metrics" not in (spec or {}):
        old = client.job(fields["from_job"]).status().spec.metrics or {}
        if list(old) == list(fields.get("metrics") or ()):  # keep the ranges that the old job declared
            fields.pop("metrics", None)
    handle = client.submit(job, exist_ok=exist_ok, **fields)
    state = handle.status()
    if exist_ok and state.status != "running":
        return handle
    if _has_coverage(state):  # the rest may be mostly broken, and would abort every run
        options = options | {"fail_on_error": False}
    errors: list[Undelivered] = []
    held: list[Rows] = []
    ended: set[int] = set()
    is_aborted, lost = False, Losses()
    failed_before = state.progress.ever_failed if state.progress else ShardSet()
    with client.reporter(spool=False) as reporter:  # the logs keep every score
        for batch in handle.wanted(plan.batch_shards(options)):
            live = _Live(plan, job, batch, reporter, failed_before)
            live.finish(log := _evaluate(task, plan, batch, options, live.add))
            held += live.held
            lost |= live.lost
            ended |= live.ended_in(log)
            if state.spec.stop or held:
                errors += _fail_refused(reporter)
            if held:
                _send_if_enough(plan, handle, reporter, held, lost)
            if log["status"] != "success":
                is_aborted = True
                break
    raise_together(errors)
    # A job that is told of its end closes at min_coverage, which would cut short the run that resumes it.
    state = handle.status()
    if (progress := state.progress) and state.spec.close != "hold":
        is_cut_short = is_aborted and set(progress.missing) - ended
        if _has_coverage(state) and not is_cut_short:
            handle.close(expect=progress.counted)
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
        # With `retry_on_error`, the scheduler would take a rerun for the first draw.
        self._options: dict[str, Any] = {
            "display": "none",
            "fail_on_error": False,
        } | options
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
        plan = self._plan(model)
        params = {"model": model, **plan.fingerprints(), "reducer": plan.reducer}
        fields = plan.spec() | {"params": params}
        del fields["own_scores"]  # workers report them, and may be faulty
        return fields

    def __call__(self, shard: Shard) -> Iterable[Score]:
        plan = self._plan(model := shard.params["model"])
        for key, own in (plan.fingerprints(shard.params.get("samples")) | {"reducer": plan.reducer}).items():
            if (shard.params.get(key) or own) != own:
                raise RuntimeError(f"this worker has {_DIFFERENCES[key]}")
        log = _evaluate(self._task(), plan, [shard.index], self._options | {"model": model})
        errors = [log["error"]["message"]] if "error" in log else []
        errors += [entry["error"] for entry in log["samples"] if entry["error"]]
        try:
            table = inspect_log.read({"": log}, plan.rules)
        except Invalid as error:
            raise RuntimeError(errors[0] if errors else str(error)) from None
        if not (columns := _scores_in(table)):
            raise RuntimeError(errors[0] if errors else "no sample has a score")
        if len(plan.rules.metrics) == 1:
            return columns[0]
        return [
            dict(zip(table.declared.metrics, scores, strict=True)) for scores in zip(*columns, strict=True)
        ]
