"""How a task's samples and epochs map to a job's shards and rollouts."""

import copy
import json
import re
import tempfile
from collections.abc import Iterable, Mapping
from dataclasses import replace
from functools import cached_property
from typing import Any

import inspect_ai
from inspect_ai._util.registry import registry_params
from inspect_ai.dataset import MemoryDataset, Sample
from inspect_ai.solver import chain

from clippool.analysis.asked import PARAM as QUESTIONS
from clippool.formats import Rules, build
from clippool.formats.readers import inspect_log
from clippool.formats.readers.inspect_metrics import Log, declared_scores, reducers_of
from clippool.formats.readers.inspect_scores import Scores
from clippool.formats.readers.inspect_tasks import (
    DATASET_SIZE,
    input_text,
    need_more_than_inputs,
    question_text,
    with_metadata,
)
from clippool.formats.running.fitting import numbered_suites
from clippool.formats.running.questions import asked_in
from clippool.inspect import fingerprint
from clippool.inspect.epochs import Epoch, Run, reduced, with_scores
from clippool.model import checkpoint
from clippool.model.errors import Conflict, Invalid
from clippool.model.samples import ADDED

DEFAULT_DEADLINE_S = 7 * 86_400
NO_SELECTION: dict[str, Any] = dict.fromkeys(("limit", "sample_id", "sample_shuffle"))  # a plan applies these
ORDER = "cluster_order"  # a job that lacks it takes a cluster's samples as its dataset has them
FINGERPRINTS = "samples", "answers", "inputs", "contents", ORDER
DIFFERENCES = {
    ADDED: "other samples among those that were added to an earlier job's",
    "samples": "other samples under these ids, as after a shuffle with no seed or ids",
    "answers": "other right answers or pictures under these ids",
    "contents": "other metadata, files or sandboxes under these ids",
    ORDER: "other clusters",
    "addresses": "another address for one of its models",
    checkpoint.PARAM: "other files in its model's folder",
    "settings": "other settings for the model, or other arguments for the task, a solver or a scorer",
    "solver": "other arguments for a solver",
    "reducer": "another way to reduce a sample's epochs",
    "inputs": "other pictures under these ids, other metadata in their prompts, or another template's file",
    "limits": "other limits on a sample's messages, tokens, time or cost",
    "timeouts": "other time-outs among the arguments of the task or a solver",
    "options": "other retries for the task, or other values for a reducer's conversion",
}
_PLACEHOLDER = re.compile(r"\{(\w+)")


class Plan:
    """The shards, groups and metrics that a task's log will have, found by a run of no samples."""

    def __init__(self, task: inspect_ai.Task, rules: Rules, options: dict[str, Any]) -> None:
        if getattr(task, "sample_source", None):
            raise Invalid(
                "a job's shards are fixed when it is submitted, and a SampleSource adds samples later"
            )
        if off := [key for key in ("score", "run_samples") if options.get(key) is False]:
            raise Invalid(f"with {off[0]}=False, the job would get no scores")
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
        ids = {str(sample.id) for sample in task.dataset}
        self._has_own_ids = ids != set(map(str, range(1, len(ids) + 1)))
        self.model = log.eval.model
        name = (reducers_of(self.header) or ["mean"])[0]
        reducer = _reducer_of(task, options, (log.eval.config.epochs_reducer or [name]).index(name))
        reducer_options = {k: v for k, v in registry_params(reducer).items() if k != "k"} if reducer else {}
        plan = fingerprint.without_message_ids(log.plan.model_dump(mode="json"))
        self.settings = fingerprint.digest(fingerprint.settings(self.header, plan, reducer_options))
        self.addresses = fingerprint.digest(fingerprint.addresses(self.header))
        # A task's retries may be further tries at the answer.
        retries = {key: value for key, value in log.eval.task_args.items() if key.endswith("retries")}
        self.options = fingerprint.digest([retries, fingerprint.captured(reducer) if reducer_options else {}])
        templates = fingerprint.templates_in_files(plan["steps"])
        self._inline = set(_PLACEHOLDER.findall(json.dumps(plan["steps"])))
        self._in_prompts = self._inline.union(_PLACEHOLDER.findall(json.dumps(templates)))
        self._templates = templates + fingerprint.templates_in_files(self.header["eval"].get("scorers"))
        solver = options.get("solver") or task.solver
        solver = chain(solver) if isinstance(solver, list) else solver
        self.solver = fingerprint.digest(fingerprint.arguments(solver))
        self.limits = fingerprint.digest(fingerprint.limits([self.header["eval"]["config"], solver]))
        self.timeouts = fingerprint.digest(fingerprint.limits([log.eval.task_args, solver], ("timeout",)))
        self.epochs = log.eval.config.epochs or 1
        self.is_mean, self._reduce = name == "mean", reducer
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
        shards = self.reports.rollouts.shard
        self.shard_of = dict(zip(table.columns["id"], shards.tolist(), strict=True))
        self._fingerprints: dict[int, dict[str, str]] = {}
        self._without_files: dict[int, dict[str, str]] = {}
        self.members: list[list[str]] = [[] for _ in range(self.reports.shards)]
        for id, shard in self.shard_of.items():
            self.members[shard].append(id)
        self.is_uneven = len(set(map(len, self.members))) > 1

    def for_job(self, params: Any) -> "Plan":
        """A dataset may shuffle itself, so a cluster's rollouts follow its samples' ids."""
        return self._by_id if type(params) is dict and params.get(ORDER) else self

    @cached_property
    def _by_id(self) -> "Plan":
        (plan := copy.copy(self)).members = list(map(sorted, self.members))
        return plan

    def fingerprints(self, known: Any = None) -> dict[str, str]:
        """Each is "SHARDS:HASH", of as many shards as `known` is. A job that carries on may have more."""
        shards = self._shards_of(known)
        if shards not in self._fingerprints:
            samples = self._samples_of(shards)
            self._fingerprints[shards] = {
                "samples": f"{shards}:{fingerprint.of_samples(samples)}",
                "answers": f"{shards}:{fingerprint.of_answers(samples)}",
                "inputs": f"{shards}:{fingerprint.of_inputs(samples, self._in_prompts, self._templates)}",
                "contents": f"{shards}:{fingerprint.of_contents(samples)}",
            } | ({ORDER: f"{shards}:ids"} if any(ids[1:] for ids in self.members[:shards]) else {})
        return self._fingerprints[shards]

    def other_samples(self, known: dict[str, Any]) -> dict[str, Any]:
        """Those of a job's `params` that show other samples than these."""
        others = {
            key: known[key]
            for key in FINGERPRINTS
            if known.get(key)
            and self.fingerprints(known[key]).get(key) != known[key]
            and self._lacking_files(known[key]).get(key) != known[key]
        }
        if isinstance(added := known.get(ADDED), dict) and self.other_samples(added):
            others[ADDED] = added
        return others

    def _lacking_files(self, known: Any) -> dict[str, str]:
        """As a program finds them that lacks the files of templates and samples, which its workers have."""
        if (shards := self._shards_of(known)) not in self._without_files:
            samples = self._samples_of(shards)
            self._without_files[shards] = {
                "inputs": f"{shards}:{fingerprint.of_inputs(samples, self._inline, [])}",
                "contents": f"{shards}:{fingerprint.of_contents(samples, reads_files=False)}",
            }
        return self._without_files[shards]

    def added_to(self, known: dict[str, Any]) -> dict[str, Any]:
        """For a new job that carries on one with these `params`, which it must keep."""
        if self._shards_of(known.get("samples")) >= len(self.members):
            return {}
        return {ADDED: self.fingerprints() | self.questions()}

    def questions(self) -> dict[str, object]:
        """What `compare` needs in a job's `params` if the ids only count the samples, as default ones do."""
        if not any(map(str.isdecimal, self.samples)) or any(ids[1:] for ids in self.members):
            return {}
        dumps = {id: one.model_dump(include={"input", "choices"}) for id, one in self.samples.items()}
        texts = {id: input_text(one["input"]) for id, one in dumps.items()}
        if need_more_than_inputs(texts):
            media = {id: fingerprint.media_of(one) for id, one in self.samples.items()}
            texts = {id: question_text(one, media[id]) for id, one in dumps.items()}
        if need_more_than_inputs(texts):
            for id, one in self.samples.items():
                dumps[id] |= one.model_dump(mode="json", include={"metadata"}, fallback=lambda _: None)
            fuller = {id: with_metadata(one, media[id]) for id, one in dumps.items()}
            texts = max(texts, fuller, key=lambda some: len(set(some.values())))
        asked = asked_in(self.reports, [texts[id] for id in self.reports.rollouts.table.columns["id"]])
        return {QUESTIONS: asked.described(numbered_suites(self.reports), self._has_own_ids)}

    def _shards_of(self, known: Any) -> int:
        count = str(known).partition(":")[0]
        return int(count) if count.isdecimal() else len(self.members)

    def _samples_of(self, shards: int) -> dict[str, Sample]:
        return {id: self.samples[id] for ids in self.members[:shards] for id in ids}

    def size(self, shard: int) -> int:
        """How many rollouts the shard has."""
        return len(self.members[shard]) * (self.epochs if self.is_mean else 1)

    def runs_of(self, shard: int, rollout: int) -> list[Run]:
        """A shard's first epochs come first, so that more epochs only add rollouts at its end."""
        earlier_epochs, member = divmod(rollout, len(self.members[shard]))
        epochs = [earlier_epochs + 1] if self.is_mean else range(1, self.epochs + 1)
        return [(self.members[shard][member], epoch) for epoch in epochs]

    def scores(self, epochs: list[Epoch]) -> Scores:
        """Those of the job's metrics that a rollout has, as the reader of logs would find them."""
        found = epochs[0].numbers if self.is_mean else reduced(epochs, self._reduce)
        return {asked: found[name] for asked, name in self._names_in(found).items()}

    def _names_in(self, found: Scores) -> dict[str, str]:
        """The full name of each of the job's metrics that is there. A job may name one by its key alone."""
        names = {}
        for asked in self.rules.metrics:
            by_key = [name for name in found if name.endswith(f"/{asked}")]
            if asked in found or len(by_key) == 1:
                names[asked] = asked if asked in found else by_key[0]
        return names

    def has_headline(self, epoch: Epoch) -> bool:
        return self.rules.metrics[0] in self._names_in(epoch.numbers)

    def has_failed(self, epoch: Epoch) -> bool:
        return epoch.has_fault() and not self.has_headline(epoch)

    def scores_with(self, on_error: Mapping[str, float], epochs: list[Epoch]) -> Scores:
        """A failed rollout's, if only the epochs that failed get the job's scores `on_error`.

        There are none if it may as well raise, which gives it those scores and tells the team of the error.
        """
        others = [one for one in epochs if not self.has_failed(one)]
        failed = [one for one in epochs if self.has_failed(one)]
        if not (others and failed and all(one.has_own_error for one in failed)):
            return {}
        names = self._names_in({name: score for one in others for name, score in one.numbers.items()})
        filled = with_scores({names[key]: on_error[key] for key in names.keys() & on_error.keys()}, others)
        scores = self.scores([filled if self.has_failed(one) else one for one in epochs])
        scores = {metric: score for metric, score in scores.items() if metric in on_error}
        return {} if scores.items() <= on_error.items() else scores

    def is_faulty(self, epochs: list[Epoch], scores: Scores) -> bool:
        """Whether a rollout lacks some of its `scores`, and may do so through a fault."""
        return len(scores) < len(self.rules.metrics) and any(one.has_fault() for one in epochs)

    def with_only(self, task: inspect_ai.Task, ids: Iterable[str]) -> inspect_ai.Task:
        """A copy with these samples, to run with `NO_SELECTION`. Inspect reads `sample_id` as a pattern."""
        task = copy.copy(task)
        task.metadata = (task.metadata or {}) | {DATASET_SIZE: len(task.dataset)}
        task.dataset = MemoryDataset(
            [self.samples[id] for id in ids], task.dataset.name, task.dataset.location
        )
        return task

    def spec(self, epochs: int | None = None) -> dict[str, Any]:
        rollouts = max(map(len, self.members)) * ((epochs or self.epochs) if self.is_mean else 1)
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
            "limits": self.limits,
            "timeouts": self.timeouts,
            "addresses": self.addresses,
            checkpoint.PARAM: fingerprint.of_checkpoint(self.model, self.header["eval"].get("model_args")),
        }
        if type(known) is not dict or known.get("model") != self.model:
            return {"model": self.model, **self.fingerprints(), **run, **self.questions()}
        others = self.other_samples(known)
        if others := others | {key: known[key] for key, own in run.items() if known.get(key, own) != own}:
            raise Conflict(
                f"the job differs in params: it was run with {DIFFERENCES[next(iter(others))]}. Use a new "
                f"id, or if that changes no score, pass spec={ {'params': others} }"
            )
        kept = (*FINGERPRINTS, *run, QUESTIONS, ADDED)
        return {"model": self.model} | {key: known[key] for key in kept if key in known}


def _reducer_of(task: inspect_ai.Task, options: dict[str, Any], index: int) -> Any:
    """One of its reducers of epochs. No log shows their options, such as their own `value_to_float`."""
    epochs = options.get("epochs")
    reducers = (epochs.reducer if isinstance(epochs, inspect_ai.Epochs) else None) or task.epochs_reducer
    return reducers[index] if reducers else None


def _declared_metrics(header: Log) -> list[str]:
    """A scorer's name, or "scorer/key" for each key that it declares metrics for."""
    names = [f"{name}/{key}" if key else name for name, key in declared_scores(header)]
    if not names or len(set(names)) < len(names) or any("*" in name for name in names):
        raise Invalid(f"the task's scorers, {names}, do not show its metrics: name them with metrics=[...]")
    return names
