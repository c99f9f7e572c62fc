"""The sample files of lm-evaluation-harness's `--log_samples`. A document is a shard of one rollout."""

import glob
import json
import math
import re
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple, cast

import msgspec

from clippool.formats.plan import Plan
from clippool.formats.readers.json_text import Documents
from clippool.formats.readers.settings import check_one_model
from clippool.formats.readers.sources import Source
from clippool.formats.rules import Rules, choose, choose_metrics
from clippool.formats.table import Table, listed, shown
from clippool.model.datasets import digest_of
from clippool.model.errors import Invalid
from clippool.model.samples import LM_EVAL_FORMAT, NO_FILTER

FORMAT = LM_EVAL_FORMAT
_NOT_METRICS = {"doc_id", "doc", "target", "arguments", "resps", "filtered_resps", "filter"}
_FILE_NAME = re.compile(r"samples_(?P<task>.+)_(?P<time>\d{4}-\d\d-\d\dT[^_]+)\.jsonl")
_NOT_APPLICABLE = -1  # what RULER scores a document in the metrics of the other lengths
_MAX_GROUP_DEPTH = 8


class Task(NamedTuple):
    name: str
    records: Documents
    figures: dict[str, Any]  # the harness's own, by "metric,filter", if its results file is beside this one
    model: str | None
    time: str = ""
    totals: dict[str, Any] | None = None  # the whole results file
    in_folder: bool = False


class _Document(NamedTuple):
    file: str
    index_in_file: int
    task: Task
    sample: dict[str, Any]
    scores: dict[str, Any]  # only of the metrics that apply to it


def is_sample(record: dict[str, Any]) -> bool:
    return "doc_id" in record and ("resps" in record or "filtered_resps" in record or "metrics" in record)


def load(records: Documents, source: Source) -> Task:
    named = _FILE_NAME.fullmatch(source.path.name) if source.path else None
    if not source.path or not named:
        return Task("", records, {}, None)
    task = Task(named["task"], records, {}, None, named["time"], in_folder=source.in_folder)
    # It is results_TIME.json, or after `--output_path NAME.json`, NAME_TIME.json.
    for path in sorted(source.path.parent.glob(f"*_{glob.escape(task.time)}.json")):
        with suppress(OSError, ValueError, KeyError, TypeError):
            results = json.loads(path.read_bytes())
            figures = dict(results["results"][task.name])
            return task._replace(figures=figures, model=results.get("model_name"), totals=results)
    return task


def _check_all_there(tasks: dict[str, Task], metric: str, rules: Rules, notes: list[str]) -> None:
    """The harness writes its results first, so one that is killed leaves some tasks with no samples file."""
    for task in {task.time: task for task in tasks.values() if task.totals}.values():
        totals = task.totals or {}
        # Where every run counts, one run's samples do not stand in for another's.
        given = {one.name for one in tasks.values() if rules.repeats != "rollouts" or one.time == task.time}
        groups = {name for name, parts in (totals.get("group_subtasks") or {}).items() if parts}
        groups.update(totals.get("groups") or ())
        if absent := [name for name in totals["results"] if name not in given | groups]:
            cause = f"the results of {task.time} also have tasks whose samples are not here: {listed(absent)}"
            if task.in_folder and not rules.planned_shards:
                raise Invalid(f"{cause}. To pool what is there, name its files, or give --shards as planned")
            notes.append(cause)
    if bare := [file for file, task in tasks.items() if not task.totals]:
        cause = f"no results file is beside {listed(Path(file).name for file in bare)}"
        if not rules.metrics:
            raise Invalid(
                f"{cause}, and only that shows whether the task takes a mean, or a median, say. "
                f"Keep it there, or pass --metric {shown(metric)} if the mean of that is what you want"
            )
        notes.append(f"{cause}, so any gap in doc_id is taken to be missing documents")


def with_filter_of_metrics(rules: Rules) -> Rules:
    """A metric may name its filter, as in the harness's results: "acc,none"."""
    parts = [name.partition(",") for name in rules.metrics]
    filters = dict.fromkeys(filter(None, [rules.filter_name, *(name for _, _, name in parts)]))
    if len(filters) > 1:
        raise Invalid(f"all metrics must be of one filter, not of {listed(filters)}")
    return replace(rules, metrics=tuple(name for name, _, _ in parts), filter_name=next(iter(filters), None))


def read(tasks: dict[str, Task], rules: Rules) -> Table:
    """The keys name the files."""
    if rules.repeats == "apart":
        raise Invalid("--repeats apart does not apply to lm-eval samples")
    check_one_model(
        "samples", [(str(one.model), _settings(one)) for one in tasks.values() if one.model], rules
    )
    notes: list[str] = []
    refused: dict[str, str] = {}
    originals: dict[Any, str] = {}
    for file, task in list(tasks.items()):  # a file's name has its run's time, to the microsecond
        first = originals.setdefault((task.name, task.time), file)
        if first != file and tasks[first].records.values == task.records.values:
            notes.append(f"left out {file}, which is a copy of {first}")
            del tasks[file]
    given = tasks
    if rules.repeats != "rollouts":
        tasks = _latest_runs(tasks, rules, notes)
    documents = [one for file, task in tasks.items() for one in _documents(file, task, rules, refused, notes)]
    metrics = _choose_metrics(documents, refused, rules, notes)
    # A task with no such metric at all is kept, so that its documents show as missing.
    kept = [one for one in documents if metrics[0] in one.scores or metrics[0] not in one.sample]
    if others := len(documents) - len(kept):
        notes.append(
            f"left out {others:,} of the documents, whose {shown(metrics[0])} is -1, as the harness does"
        )

    elsewhere = [
        name for name in metrics if any(name in one.sample and name not in one.scores for one in kept)
    ]
    if rules.metrics and elsewhere:
        raise Invalid(
            f"{shown(metrics[0])} and {shown(elsewhere[0])} are of different documents: pool each alone"
        )
    if elsewhere:
        notes.append(f"left out the metrics that are of other documents: {listed(elsewhere)}")
        metrics = [name for name in metrics if name not in elsewhere]

    _check_all_there(given, metrics[0], rules, notes)

    def place(row: int) -> str:
        one = kept[row]
        return f"{f'{one.file}, ' if len(tasks) > 1 else ''}{one.task.records.place(one.index_in_file)}"

    ids = _ids(kept, rules, has_own_ids=not others and not _is_subset(kept, rules))
    roles = {"shard": "doc_id", "task": "document", "rollout": "doc_hash", "suite": "task", "group": "group"}
    plan = Plan(
        format=FORMAT,
        columns={role: (name,) for role, name in roles.items() if name in ids},
        metrics={metric: {"score": (f"scores.{metric}",)} for metric in metrics},
        numbered="doc_id" in ids,
        scope=("suite",),
        by_rollout=rules.shard_by is not None,
    )
    columns = {f"scores.{metric}": [one.scores.get(metric) for one in kept] for metric in metrics}
    columns["doc_id"] = [one.sample.get("doc_id") for one in kept]
    table = Table(columns | ids, place, plan, list(dict.fromkeys(notes)), is_whole=True, is_log=True)
    table.has_reruns = len(tasks) < len(given)
    chosen = {_filter_of(one.sample) for one in documents}
    firsts = {_filter_of(record) for task in tasks.values() for record in task.records.values[:1]}
    table.filters = frozenset(chosen | {""} if chosen == firsts else chosen)
    table.datasets = _datasets(tasks.values())
    table.lower_is_better = frozenset(name for name in metrics if _is_lower_better(name, kept, table.notes))
    if not rules.group_by:
        _follow_group(table, metrics[0], kept, given.values())
    return table


def _is_lower_better(metric: str, documents: list[_Document], notes: list[str]) -> bool:
    tasks = {one.task.name: one.task.totals or {} for one in documents if metric in one.scores}
    ways = {((own.get("higher_is_better") or {}).get(name) or {}).get(metric) for name, own in tasks.items()}
    if False in ways:
        whose = "only some tasks, so their mean has no better end" if True in ways else "these tasks"
        notes.append(f"the harness says that lower is better for {shown(metric)} in {whose}")
    return False in ways and True not in ways


def _datasets(tasks: Iterable[Task]) -> dict[str, str]:
    digests = {}
    for task in tasks:
        size = ((task.totals or {}).get("n-samples") or {}).get(task.name, {}).get("original")
        hashes = {str(record.get("doc_id")): record.get("doc_hash") for record in task.records.values}
        in_order = [hashes.get(str(at)) for at in range(len(hashes))]
        if size == len(hashes) and all(in_order):
            digests[task.name] = digest_of(map(str, in_order))
    return digests


def _settings(task: Task) -> dict[str, Any]:
    """The run's `model_args`, which older releases write as "key=value,key=value"."""
    config = (task.totals or {}).get("config")
    given = config.get("model_args") if type(config) is dict else None
    if type(given) is str:
        return {key.strip(): value for key, _, value in (pair.partition("=") for pair in given.split(","))}
    return {key: str(value) for key, value in given.items()} if type(given) is dict else {}


def _latest_runs(tasks: dict[str, Task], rules: Rules, notes: list[str]) -> dict[str, Task]:
    """Without the files whose documents all ran again later."""
    later: dict[str, dict[str, str]] = {}  # by task, then by document: its latest file
    kept = dict(tasks)
    for file, task in sorted(tasks.items(), key=lambda item: item[1].time, reverse=True):
        known = later.setdefault(task.name, {})
        ids = {str(record.get("doc_id")) for record in task.records.values}
        rerun = [known[id] for id in sorted(ids & known.keys()) if tasks[known[id]].time > task.time]
        if len(rerun) == len(ids):
            notes.append(f"left out {file}, because {rerun[0]} is a later run of it")
            del kept[file]
        elif rerun and rules.repeats != "last":
            raise Invalid(
                f"{rerun[0]} is a later run of only {len(rerun):,} of the {len(ids):,} documents of {file}. "
                "Give one of them, or pass --repeats last for each document's latest score"
            )
        later[task.name] = dict.fromkeys(ids, file) | known
    return dict(sorted(kept.items(), key=lambda item: item[1].time))


def _is_subset(documents: list[_Document], rules: Rules) -> bool:
    """Whether the harness ran only these documents, so that the gaps in their numbers are not missing."""
    ids = {str(one.sample.get("doc_id")) for one in documents}
    is_whole = all(one.task.figures for one in documents)
    is_all_planned = (rules.planned_shards or len(ids)) == len(ids)
    return is_whole and is_all_planned and ids != set(map(str, range(len(ids))))


def _follow_group(table: Table, metric: str, documents: list[_Document], runs: Iterable[Task]) -> None:
    """Weigh the tasks as the harness's group of just these tasks does, in the latest run that has one."""
    by_task: dict[str, list[float]] = {}
    for one in documents:
        if isinstance(score := one.scores.get(metric), int | float) and abs(score) < 1e50:
            by_task.setdefault(one.task.name, []).append(score)
    key = f"{metric},{documents[0].sample.get('filter', 'none')}"
    times = {one.task.time for one in documents}
    all_totals = {one.time: one.totals for one in runs if one.totals} if len(by_task) > 1 else {}
    for time, totals in sorted(all_totals.items(), reverse=True):
        found = {name: own.get(key) for name, own in totals["results"].items() if type(own) is dict}
        figures = {name: float(one) for name, one in found.items() if isinstance(one, int | float)}
        members = totals.get("group_subtasks") or {}
        groups = [name for name in members if name in figures and _tasks_in(name, members) == by_task.keys()]
        # That run's own means, since a task may have run again.
        means = [figures.get(name, fmean(scores)) for name, scores in by_task.items()]
        by_document = fmean(means, list(map(len, by_task.values())))
        for name in groups:
            table.harness_mean = figures[name] if times == {time} else None
            if _is_close(fmean(means), figures[name]) and not _is_close(by_document, figures[name]):
                table.declared = msgspec.structs.replace(table.declared, equal_groups=True)
                table.notes.append(f"the tasks weigh alike, as in the harness's group {shown(name)}")
        if groups:
            return


def _tasks_in(name: str, members: dict[str, Any], depth: int = 0) -> set[str]:
    parts = members.get(name) if depth < _MAX_GROUP_DEPTH else None
    return {task for part in parts for task in _tasks_in(part, members, depth + 1)} if parts else {name}


def _is_close(mean: float, figure: float) -> bool:
    return math.isclose(mean, figure, rel_tol=1e-6, abs_tol=1e-12)


def _filter_of(record: dict[str, Any]) -> str:
    return str(record.get("filter", NO_FILTER))


def _documents(
    file: str, task: Task, rules: Rules, refused: dict[str, str], notes: list[str]
) -> list[_Document]:
    """The documents of one filter, since each is logged once for each. Adds non-mean metrics to `refused`."""
    by_filter: dict[str, list[int]] = {}
    for index, record in enumerate(task.records.values):
        by_filter.setdefault(_filter_of(record), []).append(index)
    filter_name = choose("filter", rules.filter_name, by_filter, notes)
    documents = [_Document(file, at, task, task.records.values[at], {}) for at in by_filter[filter_name]]
    partial = _why_partial(task, documents, filter_name)
    if partial and not rules.planned_shards:
        raise Invalid(
            f"it is partial: {partial}. To pool what is there, give the planned number with --shards"
        )
    if partial:
        notes.append(f"{file} is partial: {partial}")
    figures = {} if partial else task.figures
    for metric in dict.fromkeys(name for one in documents for name in _metrics(one.sample)):
        having = [one for one in documents if metric in one.sample]
        entries, figure = [one.sample[metric] for one in having], figures.get(f"{metric},{filter_name}")
        if _is_nan(figure) and any(map(_is_nan, entries)) and _aggregation(task, metric) == "mean":
            figure = None  # one unscored document spoils the harness's mean
        try:
            skipped = _skipped_value(metric, entries, figure)
        except Invalid as why:
            refused[metric] = str(why)
            continue
        for one in having:
            if skipped is None or one.sample[metric] != skipped:
                one.scores[metric] = one.sample[metric]
    return documents


def _is_nan(value: Any) -> bool:
    return type(value) is float and math.isnan(value)


def _aggregation(task: Task, metric: str) -> Any:
    """As the results file gives it. Nearly all of the harness's metrics take a mean by default."""
    declared = (((task.totals or {}).get("configs") or {}).get(task.name) or {}).get("metric_list") or ()
    return next((one.get("aggregation") for one in declared if one.get("metric") == metric), None) or "mean"


def _why_partial(task: Task, documents: list[_Document], filter_name: str) -> str | None:
    """What in the results file shows that the harness scored more documents than the samples file has."""
    count = len({str(one.sample.get("doc_id")) for one in documents})
    if type(scored := task.figures.get("sample_len")) is int:
        return f"{shown(task.name)} has {count:,} of its {scored:,} documents" if count < scored else None
    planned = ((task.totals or {}).get("n-samples") or {}).get(task.name, {}).get("effective")
    for metric in _metrics(documents[0].sample):
        scores, figure = (
            [one.sample.get(metric) for one in documents],
            task.figures.get(f"{metric},{filter_name}"),
        )
        if not all(isinstance(score, int | float) and abs(score) < 1e50 for score in (*scores, figure)):
            continue
        if _is_close(mean := fmean(map(float, cast(list[float], scores))), cast(float, figure)):
            return None
        # `planned` alone shows nothing, since it ignores --samples.
        if planned > count if type(planned) is int else set(scores) <= {0, 1}:
            return (
                f"the harness's results give {figure:g} for {shown(task.name)}, "
                f"and the {count:,} documents here give {mean:g}"
            )
    return None


def _skipped_value(metric: str, entries: list[Any], figure: Any) -> int | None:
    """The entry, if any, that the harness leaves out of its mean. Raises if its figure is no mean.

    A samples file does not say how its task aggregates. Only the harness's own figure can show that.
    """
    if metric == "perplexity" or any(type(entry) in (list, dict) for entry in entries):
        raise Invalid("it is a figure of the whole corpus")
    if figure is None and "median" in metric.casefold():
        raise Invalid("its name says that it is a median, and no results file shows otherwise")
    scores = [entry for entry in entries if isinstance(entry, int | float) and abs(entry) < 1e50]
    applicable = [score for score in scores if score != _NOT_APPLICABLE]
    if scores and isinstance(figure, int | float):
        for skipped, counted in ((_NOT_APPLICABLE, applicable), (None, scores)):
            if _is_close(fmean(counted or scores), figure):
                return skipped if counted or metric.isdecimal() else None
        raise Invalid(f"the harness's results give {figure:g}, and the mean is {fmean(scores):g}")
    if len(applicable) == len(scores) or min(applicable, default=0) < 0:
        return None
    if metric.isdecimal():  # RULER names its metrics by their lengths
        return _NOT_APPLICABLE
    raise Invalid(
        "its -1 may be a score, or may mark a document that does not count. "
        "To show which, keep the samples file under its own name, beside the harness's results file"
    )


def _choose_metrics(
    documents: list[_Document], refused: dict[str, str], rules: Rules, notes: list[str]
) -> list[str]:
    means = list(dict.fromkeys(name for one in documents for name in one.scores if name not in refused))
    # If the headline only looks like a mean, do not fall back to another metric.
    first = next((name for one in documents for name in _metrics(one.sample)), "")
    is_corpus = any(type(one.sample.get(first)) in (list, dict) for one in documents) or first == "perplexity"
    for name in rules.metrics or ([] if means and is_corpus else [first]):
        if name in refused:
            raise Invalid(
                f"metric {shown(name)} is not a mean of documents' scores: {refused[name]}. "
                f"Means here: {listed(means)}"
            )
    if refused and not rules.metrics:
        notes.append(f"left out the metrics that are no mean of documents' scores: {listed(refused)}")
    return choose_metrics(rules, means, notes)


def _metrics(sample: dict[str, Any]) -> list[str]:
    if type(sample.get("metrics")) is list:
        return [str(name) for name in sample["metrics"]]
    return [name for name in sample if name not in _NOT_METRICS and not name.endswith("_hash")]


def _ids(documents: list[_Document], rules: Rules, has_own_ids: bool) -> dict[str, list[Any]]:
    """Each task counts its documents from 0, so where files were joined, only hashes tell them apart."""
    ids = [one.sample.get("doc_id") for one in documents]
    tasks = [one.task.name for one in documents]
    hashed = [f"{id}:{one.sample.get('doc_hash')}" for id, one in zip(ids, documents, strict=True)]
    # In another run of a named task a document may have another hash, as when its choices are shuffled.
    firsts: dict[tuple[str, str], tuple[str, str]] = {}
    for at, one in enumerate(documents):
        file, name = firsts.setdefault((one.task.name, str(ids[at])), (one.file, hashed[at]))
        if one.task.name and file != one.file:
            hashed[at] = name
    columns: dict[str, list[Any]] = {"task": tasks, "doc_hash": hashed}
    columns["document"] = _field(documents, rules.shard_by) if rules.shard_by else hashed
    if (
        has_own_ids
        and not rules.shard_by
        and len(set(zip(tasks, hashed, strict=True))) == len(set(map(str, ids)))
    ):
        columns["doc_id"] = ids
    if rules.group_by or len(set(tasks)) > 1:
        columns["group"] = _field(documents, rules.group_by) if rules.group_by else tasks
    return columns


def _field(documents: list[_Document], key: str) -> list[Any]:
    fields = [doc if type(doc := one.sample.get("doc")) is dict else {} for one in documents]
    if not any(key in one for one in fields):
        raise Invalid(f"no document has the field {shown(key)}; found {listed(fields[0])}")
    return [one.get(key) for one in fields]
