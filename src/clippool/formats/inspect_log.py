"""Inspect AI's logs. A sample is a shard, and its epochs are the shard's rollouts."""

import json
import math
import sys
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any, BinaryIO

from clippool.formats.rules import Rules, choose, choose_metrics
from clippool.formats.table import Table, listed, shown
from clippool.model.errors import Invalid

if sys.version_info >= (3, 14):
    import zipfile

    from compression.zstd import ZstdError
else:
    from backports.zstd import ZstdError, zipfile

Log = dict[str, Any]
Scores = dict[str, Any]  # by metric: a scorer's name, or "scorer/key" where the scorer gives several values

_GRADES = {"C": 1.0, "P": 0.5, "I": 0.0, "N": 0.0}
_ANSWERS = {"yes": 1.0, "true": 1.0, "no": 0.0, "false": 0.0}
_JOURNAL = "_journal/summaries/"
_MAX_MEMBER_BYTES = 2**31
_MAX_PLANNED_ROLLOUTS = 10**7


def is_log(document: Any) -> bool:
    return type(document) is dict and type(document.get("eval")) is dict and "version" in document


def unpack(file: BinaryIO) -> Log:
    """The `.json` form of an `.eval` archive. Its summaries have every score, so transcripts stay packed."""
    try:
        with zipfile.ZipFile(file) as archive:
            names = set(archive.namelist())

            def load(name: str) -> Any:
                if archive.getinfo(name).file_size > _MAX_MEMBER_BYTES:
                    raise ValueError(f"{name} is larger than {_MAX_MEMBER_BYTES:,} bytes")
                return json.loads(archive.read(name))

            if header := next(
                (name for name in ("header.json", "_journal/start.json") if name in names), None
            ):
                # A run that is unfinished, or was killed, has only its journal of summaries.
                journal = [name for name in names if name.startswith(_JOURNAL) and name.endswith(".json")]
                parts = names & {"summaries.json"} or sorted(journal, key=lambda name: (len(name), name))
                samples = [sample for part in parts for sample in load(part)]
                reductions = load("reductions.json") if "reductions.json" in names else None
                log: Log = {**load(header), "samples": samples, "reductions": reductions}
                if log.get("invalidated"):  # only a sample's full record says so
                    full = (
                        load(name) for name in names if name.startswith("samples/") and name.endswith(".json")
                    )
                    invalid = {_run_of(sample) for sample in full if sample.get("invalidation")}
                    log["samples"] = [
                        sample | {"invalidation": _run_of(sample) in invalid} for sample in samples
                    ]
                return log
    except (
        zipfile.BadZipFile,
        zlib.error,
        ZstdError,
        AttributeError,
        EOFError,
        KeyError,
        RuntimeError,
        TypeError,
        ValueError,
    ) as error:
        raise Invalid(f"the archive is damaged or cut short: {error}") from None
    raise Invalid("it is a zip archive, but not an Inspect AI log; save a spreadsheet as CSV")


@dataclass
class _Sample:
    """One sample of one log."""

    log: str
    task: str
    id: str
    metadata: dict[str, Any] | None = None  # None if it never ran
    runs: dict[Any, Scores] = field(default_factory=dict)  # by epoch; empty scores for one that gave none


def read(logs: dict[str, Log], rules: Rules) -> Table:
    """The keys name the files."""
    try:
        return _read(logs, rules)
    except (KeyError, TypeError, AttributeError) as error:
        raise Invalid(f"it is not laid out as an Inspect AI log is ({error!r})") from None


def _read(logs: dict[str, Log], rules: Rules) -> Table:
    if len(models := {log["eval"].get("model"): None for log in logs.values()}) > 1:
        raise Invalid(f"the logs are of several models: {listed(models)}. Give one model's logs at a time")
    notes: list[str] = []
    samples: list[_Sample] = []
    for name, log in logs.items():
        own_notes: list[str] = []
        reducer = _choose_reducer(log, rules.filter_name, own_notes)
        samples += _samples(name, _task_of(log, logs), log, reducer, own_notes)
        notes += [f"{name}: {note}" for note in own_notes] if len(logs) > 1 else own_notes
    first, *others = logs.values()
    metrics = _choose_metrics(first, samples, rules, notes)
    runs = [(sample, epoch) for sample in samples for epoch in sample.runs]

    def place(row: int) -> str:
        sample, epoch = runs[row]
        return f"{f'{sample.log}, ' if others else ''}sample {shown(sample.id)}, epoch {epoch}"

    table = Table({}, place, metrics=[asked for asked, _ in metrics], notes=notes)
    for at, (_, metric) in enumerate(metrics):
        table.columns[table.column("score", at)] = [sample.runs[epoch].get(metric) for sample, epoch in runs]
    summary = _summary(first, metrics[0][1], _choose_reducer(first, rules.filter_name, []))
    _add_ids(table, runs, rules, summary)
    table.harness_mean = None if others else _own_mean(summary)
    return table


def _run_of(sample: dict[str, Any]) -> tuple[str, Any]:
    return str(sample["id"]), sample["epoch"]


def _task_of(log: Log, logs: dict[str, Log]) -> str:
    """The task's name, with the arguments that tell it from its other logs."""
    name, arguments = log["eval"].get("task", ""), log["eval"].get("task_args") or {}
    rivals = [
        other["eval"].get("task_args") or {} for other in logs.values() if other["eval"].get("task") == name
    ]
    telling = [
        f"{key}={value}" for key, value in arguments.items() if any(one.get(key) != value for one in rivals)
    ]
    return " ".join([name, *telling])


def _choose_reducer(log: Log, asked: str | None, notes: list[str]) -> str:
    reducers = log["eval"].get("config", {}).get("epochs_reducer") or ["mean"]
    return choose("reducer", asked, reducers if asked is None else {*reducers, "mean"}, notes)


def _samples(name: str, task: str, log: Log, reducer: str, notes: list[str]) -> Iterator[_Sample]:
    """Every sample that the run planned, with every planned epoch."""
    if (status := log.get("status", "started")) != "success":
        notes.append(f"the run's status is {shown(status)}, not 'success'")
    entries = log.get("samples") or []
    latest = {_run_of(entry): entry for entry in entries}  # as in Inspect, a requeued run replaces the last
    if requeued := len(entries) - len(latest):
        notes.append(f"left out {requeued:,} of the entries, because their samples ran again")
    invalid = {run for run, entry in latest.items() if entry.get("invalidation")}
    if invalid:
        notes.append(f"{len(invalid):,} of the rollouts were invalidated, so they are missing")
    ids = [*map(str, log["eval"].get("dataset", {}).get("sample_ids") or []), *(id for id, _ in latest)]
    epochs = range(1, (log["eval"].get("config", {}).get("epochs") or 1) + 1)
    if len(set(ids)) * len(epochs) > _MAX_PLANNED_ROLLOUTS:
        raise Invalid(f"it plans more than {_MAX_PLANNED_ROLLOUTS:,} rollouts")
    samples = {
        id: _Sample(name, task, id, None, {epoch: {} for epoch in epochs}) for id in dict.fromkeys(ids)
    }
    for (id, epoch), entry in latest.items():
        samples[id].metadata = entry.get("metadata") or {}
        samples[id].runs[epoch] = {} if (id, epoch) in invalid else scores_of(entry.get("scores") or {})
    if reducer != "mean":
        reduced, spoiled = _reduced(log, reducer), {id for id, _ in invalid}
        for id, sample in samples.items():
            sample.runs = {reducer: {} if id in spoiled else reduced.get(id, {})}
    return iter(samples.values())


def scores_of(by_scorer: dict[str, Any]) -> Scores:
    scores: Scores = {}
    for scorer, score in by_scorer.items():
        if type(value := score["value"]) is dict:
            scores |= {f"{scorer}/{key}": _number(part) for key, part in value.items()}
        else:
            scores[scorer] = _number(value)
    return {
        name: value for name, value in scores.items() if value is not None and value == value
    }  # NaN: unscored


def _number(value: Any) -> Any:
    """As Inspect's `value_to_float`, except that what it cannot read stays as it is, to be refused."""
    if type(value) is not str:
        return float(value) if type(value) is bool else value
    try:
        return float(_GRADES.get(value, _ANSWERS.get(value.lower(), value)))
    except ValueError:
        return value


def _reduced(log: Log, reducer: str) -> dict[str, Scores]:
    """A maximum or pass@k of epochs is no mean of them, so each sample gets Inspect's one reduced score."""
    reduced: dict[str, Scores] = {}
    for reduction in log.get("reductions") or []:
        for sample in reduction["samples"] if reduction.get("reducer") == reducer else []:
            reduced.setdefault(str(sample["sample_id"]), {}).update(scores_of({reduction["scorer"]: sample}))
    if not reduced:
        raise Invalid(f"the log has no scores reduced by {shown(reducer)}; --reducer mean pools its epochs")
    return reduced


def _choose_metrics(
    log: Log, samples: list[_Sample], rules: Rules, notes: list[str]
) -> list[tuple[str, str]]:
    """Each metric's name as it was asked for, and its full name. A key alone will do where it is unique."""
    is_numeric: dict[str, bool] = {}
    for name, value in (item for sample in samples for run in sample.runs.values() for item in run.items()):
        is_numeric[name] = is_numeric.get(name, True) and type(value) in (int, float) and math.isfinite(value)
    results = log.get("results") or {}
    headline = results.get("headline") or log["eval"].get("headline_metric") or {}
    summarized = [_metric_of(score) for score in results.get("scores") or []]
    preferred = [f"{headline.get('scorer')}/{headline.get('score')}", headline.get("scorer"), *summarized]
    names = list(dict.fromkeys(name for name in [*preferred, *is_numeric] if name in is_numeric))
    if not rules.metrics and (others := [name for name in names[1:] if not is_numeric[name]]):
        notes.append(f"left out the metrics whose scores are not all numbers: {listed(others)}")
        names = [name for name in names if name not in others]

    def full_name(asked: str) -> str:
        by_key = [name for name in names if name.endswith(f"/{asked}")]
        return by_key[0] if asked not in names and len(by_key) == 1 else asked

    asked_as = {full_name(asked): asked for asked in rules.metrics}
    chosen = choose_metrics(replace(rules, metrics=tuple(asked_as)), names, notes)
    return [(asked_as.get(name, name), name) for name in chosen]


def _metric_of(summary: dict[str, Any]) -> str:
    scorer, name = summary.get("scorer"), summary["name"]
    return str(name) if scorer in (name, None) else f"{scorer}/{name}"


def _summary(log: Log, metric: str, reducer: str) -> dict[str, dict[str, Any]]:
    """Inspect's own figures for a metric, by name, each with its `value` and `params`."""
    for summary in (log.get("results") or {}).get("scores") or []:
        if _metric_of(summary) == metric and (summary.get("reducer") or "mean") == reducer:
            return dict(summary["metrics"])
    # An unfinished run has no figures, but its header says which it would have had.
    for scorer in log["eval"].get("scorers") or []:
        if metric.partition("/")[0] == scorer["name"].rpartition("/")[2]:
            planned = log["eval"].get("metrics") or scorer.get("metrics") or []
            planned = planned.get(metric.partition("/")[2], []) if type(planned) is dict else planned
            return {str(at): {"params": one.get("options") or {}} for at, one in enumerate(planned)}
    return {}


def _option(summary: dict[str, dict[str, Any]], name: str) -> Any:
    return next(filter(None, ((figure.get("params") or {}).get(name) for figure in summary.values())), None)


def _own_mean(summary: dict[str, dict[str, Any]]) -> float | None:
    values = (summary.get(name, {}).get("value") for name in ("accuracy", "mean"))
    return next((float(value) for value in values if isinstance(value, int | float)), None)


def _add_ids(table: Table, runs: list[tuple[_Sample, Any]], rules: Rules, summary: dict[str, Any]) -> None:
    """Shards and groups, by the keys that the caller names, else those of the log's own metrics."""
    metadata = {(one.task, one.id): one.metadata for one, _ in runs if one.metadata is not None}

    def values_of(key: str) -> list[Any]:
        keys = dict.fromkeys(name for one in metadata.values() for name in one)
        if key not in keys:
            raise Invalid(f"no sample has the metadata key {shown(key)}; found {listed(keys)}")
        return [metadata.get((one.task, one.id), {}).get(key) for one, _ in runs]

    columns, notes = table.columns, table.notes
    columns["task"] = [one.task for one, _ in runs]
    columns["id"] = columns["sample"] = [one.id for one, _ in runs]
    columns["rollout"] = [f"{one.id} {epoch}" for one, epoch in runs]
    if cluster := rules.shard_by or _option(summary, "cluster"):
        pairs = zip(values_of(cluster), columns["id"], strict=True)
        columns["sample"] = [f"sample {id}" if value is None else str(value) for value, id in pairs]
        table.by_rollout = True
        notes.append(f"samples with the same {shown(cluster)} are not independent, so they are one shard")
    several = len(set(columns["task"])) > 1
    if key := rules.group_by or _option(summary, "group_key"):
        pairs = zip(values_of(key), columns["task"], strict=True)
        columns["group"] = [task if value is None and several else value for value, task in pairs]
    elif several:
        columns["group"] = columns["task"]
    if _option(summary, "all") == "groups":
        value = summary.get(_option(summary, "all_label") or "all", {}).get("value")
        figure = f", {value:g}," if isinstance(value, int | float) else ""
        notes.append(
            f"Inspect's headline{figure} weighs the groups alike; this estimate weighs samples alike"
        )
