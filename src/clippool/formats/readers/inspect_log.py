"""Inspect AI's logs. A sample is a shard, and its epochs are the shard's rollouts."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from statistics import fmean
from typing import Any

from clippool.formats.plan import Plan
from clippool.formats.readers import inspect_tasks
from clippool.formats.readers.inspect_metrics import (
    Figure,
    Log,
    all_declared,
    converts_scores,
    figures_of,
    group_key,
    headline_of,
    metric_of,
    option,
    own_headline,
    own_mean,
    reducers_of,
    weighs_groups_alike,
)
from clippool.formats.readers.inspect_scores import Reduction, Scores, has_fault, run_of, scores_of
from clippool.formats.readers.settings import check_one_model
from clippool.formats.rules import Rules, choose, choose_metrics
from clippool.formats.table import Table, labels_of, listed, shown
from clippool.model.errors import Invalid
from clippool.model.samples import MEAN, reducer_name, short_name

FORMAT = "an Inspect AI log"
_MAX_PLANNED_ROLLOUTS = 10**7
_MAX_SHARED = 0.1  # of rollouts. Parting their clusters in two narrows the interval by 5% at most


def is_log(document: Any) -> bool:
    return type(document) is dict and type(document.get("eval")) is dict and "version" in document


@dataclass
class _Sample:
    """One sample of one log."""

    log: str
    task: str
    id: str
    run: str = ""  # where several runs count, its own, which its retries share
    is_rerun: bool = False  # of a finished run that is no retry, so it replaces all that came before
    is_part: bool = False
    metadata: dict[str, Any] | None = None  # None if it never ran
    runs: dict[Any, Scores] = field(default_factory=dict)  # by epoch; empty scores for one that gave none
    invalid: set[Any] = field(default_factory=set)  # epochs that no earlier log may fill
    failed: set[Any] = field(default_factory=set)  # epochs that ended in an error
    retried: set[Any] = field(default_factory=set)  # epochs that were run again after one


def read(logs: dict[str, Log], rules: Rules) -> Table:
    """The keys name the files."""
    check_one_model("logs", list(map(inspect_tasks.model_of, logs.values())), rules)
    notes: list[str] = []
    samples: list[_Sample] = []
    tasks: dict[str, Log] = {}  # each one's latest log
    kept = inspect_tasks.in_order(logs, notes)
    task_of = inspect_tasks.name_tasks(logs, rules)
    is_rerun: dict[str, bool] = {}
    for task in dict.fromkeys(map(task_of.__getitem__, kept)):
        own = [inspect_tasks.Run(name, log) for name, log in kept.items() if task_of[name] == task]
        is_rerun.update(zip((run.file for run in own), inspect_tasks.reruns_among(own, rules), strict=True))
    for name, log in kept.items():
        own_notes: list[str] = []
        task, reducer = task_of[name], _choose_reducer(log, rules.filter_name, own_notes)
        if not log.get("reductions") and _has_own_reducer(task, task_of, logs, reducer):
            log = log | {"converts_epochs": True}
        jobs = inspect_tasks.jobs_of(log)
        run = (jobs[0] if jobs else log["eval"].get("task_id") or name) if rules.repeats == "rollouts" else ""
        samples += (
            replace(one, run=run, is_rerun=is_rerun[name], is_part=bool(jobs))
            for one in _samples(name, task, log, reducer, rules, own_notes)
        )
        notes += [f"{name}: {note}" for note in own_notes] if len(logs) > 1 else own_notes
        tasks[task] = log
    count = len(samples)
    samples = _latest(samples, notes)
    first = tasks[task_of[next(iter(logs))]]
    metrics = _choose_metrics(first, samples, rules, notes)
    metrics = _without_converted(metrics, tasks, samples, rules, notes)
    has_clusters = any(_cluster_key(log, metrics[0][1], rules) for log in tasks.values())
    by_sample = rules.stored.by_sample or (has_clusters and len({len(sample.runs) for sample in samples}) > 1)
    for sample in samples if by_sample else ():
        sample.runs = {"mean": _mean_of(list(sample.runs.values()))}
        sample.retried = {"mean"} if sample.retried else set()
    runs = [(sample, epoch) for sample in samples for epoch in sample.runs]

    def place(row: int) -> str:
        sample, epoch = runs[row]
        return f"{f'{sample.log}, ' if len(logs) > 1 else ''}sample {shown(sample.id)}, epoch {epoch}"

    columns = {
        f"scores.{asked}": [one.runs[epoch].get(metric) for one, epoch in runs] for asked, metric in metrics
    }
    columns["retried"] = [int(epoch in one.retried) for one, epoch in runs]
    table = Table(columns, place, notes=notes, is_whole=True, is_log=True)
    table.reducers = {task: _reducer_of(log, rules) for task, log in tasks.items()}
    if set(table.reducers.values()) != {MEAN}:
        table.read_epochs = partial(read, logs, replace(rules, filter_name=MEAN))
    table.read_inputs = partial(_inputs_of, [sample for sample, _ in runs], kept)
    table.dataset_size = max(map(inspect_tasks.dataset_size, kept.values()))
    table.has_reruns = len(samples) < count or len(kept) < len(logs)
    equal_groups = _add_ids(table, runs, rules, tasks, metrics[0][1])
    roles = {"shard": "sample", "rollout": "epoch", "attempt": "retried", "suite": "task", "group": "group"}
    table.declared = Plan(
        format=FORMAT,
        columns={role: (name,) for role, name in roles.items() if name in columns},
        metrics={asked: {"score": (f"scores.{asked}",)} for asked, _ in metrics},
        scope=("suite",),
        by_rollout=has_clusters,
        by_sample=by_sample,
        equal_groups=equal_groups,
    )
    if len(kept) == 1:
        table.harness_mean = own_mean(_figures(first, metrics[0][1], rules))
    for task, log in tasks.items():
        if figure := own_headline(log, metrics[0][1], _figures(log, metrics[0][1], rules)):
            notes.append(
                f"Inspect's own figure for {shown(task)} is its {shown(figure.name)}, {figure.value:g}, "
                "which need not be the mean of these scores"
            )
    return table


def _reducer_of(log: Log, rules: Rules) -> str:
    epochs = (log["eval"].get("config") or {}).get("epochs") or 1
    return reducer_name(f"{_choose_reducer(log, rules.filter_name, [])} of {epochs}")


def _inputs_of(samples: list[_Sample], logs: dict[str, Log]) -> list[str]:
    inputs = {name: inspect_tasks.telling_inputs(log) for name, log in logs.items()}
    return [inputs[one.log].get(one.id, "") for one in samples]


def _mean_of(epochs: list[Scores]) -> Scores:
    """Clusters weigh by their rows, so samples with unlike numbers of epochs must each be one row.

    A sample that lacks an epoch's score is unscored, and a score that is no number stays, to be refused.
    """
    means: Scores = {}
    for metric in dict.fromkeys(name for scores in epochs for name in scores):
        values = [scores[metric] for scores in epochs if metric in scores]
        if odd := [value for value in values if type(value) not in (int, float) or not abs(value) < 1e50]:
            means[metric] = odd[0]
        elif len(values) == len(epochs):
            means[metric] = fmean(values)
    return means


def _cluster_key(log: Log, metric: str, rules: Rules) -> Any:
    """Samples that one metric clusters are clustered for all metrics."""
    return rules.shard_by or option([_figures(log, metric, rules), all_declared(log)], "cluster")


def _has_own_reducer(task: str, task_of: dict[str, str], logs: dict[str, Log], reducer: str) -> bool:
    """Whether any log of the task shows that its reducer has options."""
    others = (log for name, log in logs.items() if task_of[name] == task and log.get("reductions"))
    return reducer != "mean" and not all(Reduction(log, reducer).is_default for log in others)


def _latest(samples: list[_Sample], notes: list[str]) -> list[_Sample]:
    """Each sample once, by its latest scores. Earlier logs fill only what a retry or a broken run lacks."""
    latest: dict[tuple[str, str, str], _Sample] = {}
    replaced: dict[str, int] = {}
    for sample in samples:
        if earlier := latest.get((sample.task, sample.run, sample.id)):
            kept = {} if sample.is_rerun else earlier.runs
            kept = {epoch: scores for epoch, scores in kept.items() if epoch not in sample.invalid}
            if not sample.is_rerun:
                sample.retried |= earlier.retried | {
                    epoch for epoch in earlier.failed if sample.runs.get(epoch)
                }
                sample.failed |= earlier.failed
            if sample.is_part:  # its job may have more epochs than its task
                sample.runs = {epoch: {} for epoch in kept} | sample.runs
            sample.runs = {epoch: scores or kept.get(epoch, {}) for epoch, scores in sample.runs.items()}
            sample.metadata = earlier.metadata if sample.metadata is None else sample.metadata
            if any(scores and scores is not sample.runs.get(epoch) for epoch, scores in earlier.runs.items()):
                replaced[earlier.log] = replaced.get(earlier.log, 0) + 1
        latest[sample.task, sample.run, sample.id] = sample
    advice = "" if any(one.run for one in samples) else "; --repeats rollouts counts both if it is no retry"
    notes += [
        f"{log}: left out {count:,} of its samples, which a later log has{advice}"
        for log, count in replaced.items()
    ]
    return list(latest.values())


def _choose_reducer(log: Log, asked: str | None, notes: list[str]) -> str:
    reducers = reducers_of(log) or ["mean"]
    return choose("reducer", asked, reducers if asked is None else {*reducers, "mean"}, notes)


def _samples(
    name: str, task: str, log: Log, reducer: str, rules: Rules, notes: list[str]
) -> Iterator[_Sample]:
    """Every sample that the run planned, with every planned epoch."""
    if (status := log.get("status", "started")) != "success":
        notes.append(f"the run's status is {shown(status)}, not 'success'")
    entries = log.get("samples") or []
    latest = {run_of(entry): entry for entry in entries}  # as in Inspect, a requeued run replaces the last
    if requeued := len(entries) - len(latest):
        notes.append(f"left out {requeued:,} of the entries, because their samples ran again")
    invalid = {run for run, entry in latest.items() if entry.get("invalidation")}
    if invalid:
        notes.append(f"{len(invalid):,} of the rollouts were invalidated, so they are missing")
    ids = [*map(str, log["eval"].get("dataset", {}).get("sample_ids") or []), *(id for id, _ in latest)]
    epochs = range(1, (log["eval"].get("config", {}).get("epochs") or 1) + 1)
    if len(set(ids)) * len(epochs) > _MAX_PLANNED_ROLLOUTS:
        raise Invalid(f"it plans more than {_MAX_PLANNED_ROLLOUTS:,} rollouts")
    samples = {id: _Sample(name, task, id, runs={epoch: {} for epoch in epochs}) for id in dict.fromkeys(ids)}
    failed_before = {run_of(one) for one in entries if one.get("error") and one != latest[run_of(one)]}
    for (id, epoch), entry in latest.items():
        samples[id].metadata = entry.get("metadata") or {}
        samples[id].runs[epoch] = {} if (id, epoch) in invalid else scores_of(entry.get("scores") or {})
        if entry.get("error"):
            samples[id].failed |= {epoch, reducer}
        # A summary has only the count of retries, and neither form has those of a cancelled run.
        if entry.get("error_retries") or entry.get("retries") or (id, epoch) in failed_before:
            samples[id].retried |= {epoch, reducer}
    for id, epoch in invalid:
        samples[id].invalid |= {epoch, reducer}
    # A maximum, a pass@k or a mean with its own conversion is no mean of the epochs' scores.
    reduction = (
        Reduction(log, reducer) if reducer in reducers_of(log) and rules.filter_name != "mean" else None
    )
    if reduction and (reducer != "mean" or not reduction.is_default or log.get("converts_epochs")):
        reduced, spoiled = reduction.by_sample(notes), {id for id, _ in invalid}
        # Inspect reduces what there is, but the best of one epoch is not the best of four.
        # An epoch that a finished run has no entry for was skipped on purpose, by early stopping.
        due = latest if status == "success" else [(id, epoch) for id in samples for epoch in epochs]
        short = {
            (id, metric)
            for id, epoch in due
            for metric in reduced.get(id, {}).keys() - samples[id].runs[epoch].keys()
            if id not in spoiled
            if not samples[id].runs[epoch] or has_fault(latest[id, epoch], metric.partition("/")[0])
        }
        if count := len({id for id, _ in short}):
            notes.append(
                f"{count:,} of the samples lack an epoch's score, so they have no {shown(reducer)}; "
                "--reducer mean pools the epochs that there are"
            )
        for id, sample in samples.items():
            scores = {} if id in spoiled else reduced.get(id, {})
            sample.runs = {
                reducer: {metric: scores[metric] for metric in scores if (id, metric) not in short}
            }
    return iter(samples.values())


def _choose_metrics(
    log: Log, samples: list[_Sample], rules: Rules, notes: list[str]
) -> list[tuple[str, str]]:
    """Each metric's name as it was asked for, and its full name. A key alone will do where it is unique."""
    is_numeric: dict[str, bool] = {}
    for name, value in (item for sample in samples for run in sample.runs.values() for item in run.items()):
        is_numeric[name] = is_numeric.get(name, True) and type(value) in (int, float) and math.isfinite(value)
    results = log.get("results") or {}
    summarized = [metric_of(score) for score in results.get("scores") or []]
    preferred = [headline_of(log).metric or "", *summarized]
    names = list(dict.fromkeys(name for name in [*preferred, *is_numeric] if name in is_numeric))
    if not rules.metrics and (others := [name for name in names[1:] if not is_numeric[name]]):
        notes.append(f"left out the metrics whose scores are not all numbers: {listed(others)}")
        names = [name for name in names if name not in others]

    def full_name(asked: str) -> str:
        by_key = [name for name in names if name.endswith(f"/{asked}")]
        return by_key[0] if asked not in names and len(by_key) == 1 else asked

    if not names and notes and not rules.may_lack_first:
        raise Invalid(f"no sample has a score: {notes[-1]}")
    asked_as = {full_name(asked): asked for asked in rules.metrics}
    chosen = choose_metrics(replace(rules, metrics=tuple(asked_as)), names, notes)
    return [(asked_as.get(name, name), name) for name in chosen]


def _figures(log: Log, metric: str, rules: Rules) -> list[Figure]:
    return figures_of(log, metric, _choose_reducer(log, rules.filter_name, []))


def _without_converted(
    metrics: list[tuple[str, str]],
    tasks: dict[str, Log],
    samples: list[_Sample],
    rules: Rules,
    notes: list[str],
) -> list[tuple[str, str]]:
    """Drop metrics that a team's function converts, unless Inspect's own figure shows no change."""

    def is_changed(metric: str, task: str) -> bool:
        if not converts_scores(figures := _figures(tasks[task], metric, rules)):
            return False
        scores = [
            [run[metric] for run in one.runs.values() if type(run.get(metric)) in (int, float)]
            for one in samples
            if one.task == task
        ]
        means, figure = [fmean(own) for own in scores if own], own_mean(figures)
        return figure is None or not means or not math.isclose(fmean(means), figure, abs_tol=1e-9)

    changed = [asked for asked, metric in metrics if any(is_changed(metric, task) for task in tasks)]
    if changed and (rules.metrics or changed[0] == metrics[0][0]):
        raise Invalid(
            f"the task converts the scores of {shown(changed[0])} with its own to_float, which no log "
            "records. Have the scorer return the numbers themselves, or choose another metric"
        )
    if changed:
        notes.append(f"left out the metrics whose scores the task converts itself: {listed(changed)}")
    return [one for one in metrics if one[0] not in changed]


def _names_of(samples: list[_Sample]) -> list[str]:
    """Inspect's ids are exact. Those that a table would take for one name, as 1 and 1.0, are quoted."""
    ids = defaultdict[str, dict[str, None]](dict)
    for one in samples:
        ids[one.task][one.id] = None
    quoted = set()
    for task, own in ids.items():
        codes = labels_of(list(own)).code.tolist()
        counts = Counter(codes)
        quoted |= {(task, id) for id, code in zip(own, codes, strict=True) if counts[code] > 1}
    return [json.dumps(one.id) if (one.task, one.id) in quoted else one.id for one in samples]


def _add_ids(
    table: Table, runs: list[tuple[_Sample, Any]], rules: Rules, tasks: dict[str, Log], metric: str
) -> bool:
    """Add shards and groups, by the caller's keys, else each task's own. True if groups weigh alike."""
    figures = {task: _figures(log, metric, rules) for task, log in tasks.items()}

    def values_of(keys: dict[str, Any]) -> list[Any]:
        found = dict.fromkeys(name for one, _ in runs for name in one.metadata or ())
        for key in keys.values():
            if key and key not in found:
                raise Invalid(f"no sample has the metadata key {shown(key)}; found {listed(found)}")
        return [(one.metadata or {}).get(keys[one.task]) for one, _ in runs]

    columns, notes = table.columns, table.notes
    columns["task"] = [one.task for one, _ in runs]
    columns["id"], columns["sample"] = [one.id for one, _ in runs], _names_of([one for one, _ in runs])
    columns["epoch"] = [f"{name} {epoch}" for name, (_, epoch) in zip(columns["sample"], runs, strict=True)]
    clusters = {task: _cluster_key(log, metric, rules) for task, log in tasks.items()}
    if keys := dict.fromkeys(filter(None, clusters.values())):
        columns["sample"] = [
            " ".join(str(value).split())
            if value is not None
            else f"sample {name}"
            if clusters[one.task]
            else name
            for value, name, (one, _) in zip(values_of(clusters), columns["sample"], runs, strict=True)
        ]
        notes.append(f"samples with the same {listed(keys)} are not independent, so they are one shard")
    several = len(tasks) > 1
    group_keys = {task: rules.group_by or group_key(own) for task, own in figures.items()}
    if several or any(group_keys.values()):
        pairs = zip(values_of(group_keys), columns["task"], strict=True)
        columns["group"] = [task if value is None and several else value for value, task in pairs]
    [own, *others] = figures.values()
    if equal_groups := not others and weighs_groups_alike(own) and rules.group_by in (None, group_key(own)):
        notes.append("the groups weigh alike, as in Inspect's headline")
        if keys and rules.numbers:  # the whole decided, and this may be a part
            pairs = zip(columns["sample"], columns["group"], strict=True)
            parted = ((one, _part_of(one, group)) for one, group in pairs)
            columns["sample"] = [part if short_name(part) in rules.numbers else one for one, part in parted]
        elif keys and not rules.may_lack_first:
            _part_shared_clusters(table, listed(keys))
    return equal_groups


def _part_of(cluster: str, group: Any) -> str:
    return f"{cluster} in {group}"


def _part_shared_clusters(table: Table, key: str) -> None:
    """A shard has one group. Parting a cluster hides that its samples go together, so only a few may be."""
    pairs = list(zip(table.columns["sample"], table.columns["group"], strict=True))
    groups_of = Counter(cluster for cluster, _ in {(cluster, str(group)) for cluster, group in pairs})
    shared = [cluster for cluster, _ in pairs if groups_of[cluster] > 1]
    if not shared or len(set(Counter(str(group) for _, group in pairs).values())) == 1:
        return  # groups of one size weigh alike in any case
    if len(shared) > _MAX_SHARED * len(pairs):
        raise Invalid(
            f"the groups weigh alike, but {len(shared):,} of the {len(pairs):,} rollouts are of a {key} that "
            f"is in several groups, such as {shown(shared[0])}. Pass --shard-by with a key that lies within "
            f"one group, or --group-by {key} to weigh samples alike"
        )
    table.columns["sample"] = [_part_of(one, group) if groups_of[one] > 1 else one for one, group in pairs]
    table.notes.append(
        f"a {key} that is in several groups is a shard in each: {listed(dict.fromkeys(shared))}"
    )
