"""JSON and JSON Lines: records one after another, in an array, or in a body of the HTTP API."""

import json
import re
from bisect import bisect_right
from collections.abc import Callable
from dataclasses import replace
from itertools import chain, groupby, zip_longest
from typing import Any, NamedTuple

from clippool.formats.headings import check_found, name_columns
from clippool.formats.rules import Rules
from clippool.formats.table import Table, raw_column, shown
from clippool.model.errors import Invalid

# What may stand between documents: space, commas, comment lines and code fences.
_GAP = re.compile(r"(?:[\s,\ufeff]+|(?://|#|```)[^\r\n]*)*+")
# A title such as "[draft] results" starts a table.
_OPENING = re.compile(r"\{|\[\s*(?:[\[\]{\"\d-]|$)")
_SHARED_FIELDS = ("model", "model_name", "agent", "agent_name", "task_id", "suite", "worker", "job")
_MAX_UNREAD_COLUMNS = 200  # records may each have keys of their own


class Documents(NamedTuple):
    values: list[Any]
    place: Callable[[int], str]


def _skip_gap(text: str, at: int) -> int:
    gap = _GAP.match(text, at)
    return gap.end() if gap else at


def is_json(text: str) -> bool:
    return bool(_OPENING.match(text, _skip_gap(text, 0)))


def parse(text: str) -> Documents:
    """The standard library's parser, because it takes the NaN and Infinity that Python programs write."""
    decode = json.JSONDecoder().raw_decode
    values, starts = [], []
    at = 0

    def line_at(offset: int) -> str:
        breaks = text.count("\n", 0, offset) or text.count("\r", 0, offset)
        return f"line {breaks + 1}"

    try:
        while (at := _skip_gap(text, at)) < len(text):
            starts.append(at)
            value, at = decode(text, at)
            values.append(value)
    except json.JSONDecodeError as error:
        start = "" if line_at(at) == line_at(error.pos) else f", in the value that starts on {line_at(at)}"
        comma = text[: error.pos].rstrip().endswith(",") and text[error.pos : error.pos + 1] in ("]", "}")
        cause = "a comma follows the last item" if comma else error.msg.removesuffix(" starting at")
        raise Invalid(f"{line_at(error.pos)}: not valid JSON: {cause}{start}") from None
    except (RecursionError, ValueError):
        raise Invalid(f"{line_at(at)}: the JSON is nested too deeply or has too long a number") from None
    return Documents(values, lambda index: line_at(starts[index]))


def flatten(documents: Documents, rules: Rules) -> Documents:
    """One document for each record."""
    records: list[Any] = []
    firsts = []
    alone = len(documents.values) == 1
    for value in documents.values:
        firsts.append(len(records))
        records += (alone and _from_columns(value, rules)) or _records_in(value, alone)

    def place(index: int) -> str:
        at = bisect_right(firsts, index) - 1
        if records[index] is documents.values[at]:
            return documents.place(at)
        within = f"{documents.place(at)}, " if len(firsts) > 1 else ""
        return f"{within}record {index - firsts[at] + 1}"

    for index, record in enumerate(records):
        if type(record) is not dict:
            raise Invalid(f"{place(index)}: expected an object with named fields, not {shown(record)}")
    return Documents(records, place)


def _from_columns(value: Any, rules: Rules) -> list[dict[str, Any]]:
    """The records of an object of columns, as data frames write it. Empty for any other value."""
    if type(value) is not dict or len(value) < 2 or not name_columns(list(value), rules).has_values:
        return []
    columns = list(value.values())
    if all(type(column) is dict for column in columns):
        return [{name: cells.get(row) for name, cells in value.items()} for row in columns[0]]
    if all(type(column) is list and len(column) == len(columns[0]) for column in columns):
        return [dict(zip(value, cells, strict=True)) for cells in zip(*columns, strict=True)]
    return []


def _records_in(value: Any, is_whole_file: bool) -> list[Any]:
    if type(value) is list:
        return value
    if is_whole_file and (nested := _nested_results(value)):
        return nested
    if type(value) is not dict or type(value.get("reports")) is not list:
        return [value]
    shared = {name: value[name] for name in ("worker", "job") if name in value}
    return [shared | report if type(report) is dict else report for report in value["reports"]]


def _nested_results(value: Any) -> list[Any]:
    """The rows under `results`, as in Terminal-Bench, or under `results.results`, as in promptfoo."""
    rows = value
    while type(rows) is dict and not {"score", "scores", "estimate"} & rows.keys():
        rows = rows.get("results")
    if type(rows) is not list or not all(type(row) is dict for row in rows):
        return []
    shared = {name: cell for name, cell in value.items() if name in _SHARED_FIELDS}
    return [shared | row for row in rows]


def read(records: Documents, rules: Rules) -> Table:
    values, origins = records.values, None
    keys = list(dict.fromkeys(chain.from_iterable(values)))
    if {"metrics", "score", "scores"}.intersection(keys):
        values, origins = _with_scores_dotted(list(map(_with_metrics_dotted, values)))
        keys = list(dict.fromkeys(chain.from_iterable(values)))
    if not keys:
        raise Invalid("there are no reports or scores in it")
    named = name_columns(keys, rules)
    check_found(named, keys, rules)
    columns: dict[str, list[Any]] = {}
    for key, name in zip(keys, named.names, strict=True):
        if name or len(columns) < _MAX_UNREAD_COLUMNS:
            columns[raw_column(key, name)] = cells = [record.get(key) for record in values]
        if name:
            if name in columns:
                cells = [new if old is None else old for old, new in zip(columns[name], cells, strict=True)]
            columns[name] = cells
    place = (lambda row: records.place(origins[row])) if origins else records.place
    table = Table(columns, place, origins, named.metrics, notes=named.notes)
    if table.has_scores and list in set(map(type, columns["score"])):
        return _spread_lists(table)
    return _with_own_rollouts(table) if origins else table


def _with_own_rollouts(table: Table) -> Table:
    """A record's epoch or trial is that of its whole list, so each score's place in the list is added."""
    if (cells := table.columns.pop("rollout", None)) and None not in cells and table.origins:
        places = (at for _, same in groupby(table.origins) for at, _ in enumerate(same))
        table.columns["rollout"] = [f"{cell} {at}" for cell, at in zip(cells, places, strict=True)]
    return table


def _with_metrics_dotted(record: dict[str, Any]) -> dict[str, Any]:
    """A report of the HTTP API, with its `metrics` as "cost.estimate" and so on. The headline comes first."""
    metrics = record.get("metrics")
    if type(metrics) is not dict or not all(
        type(one) is dict and "estimate" in one for one in metrics.values()
    ):
        return record
    headline = {name: record.get(name) for name in ("estimate", "precision", "n")}
    names = sorted(metrics, key=lambda name: metrics[name] != headline)
    dotted = {f"{name}.{key}": value for name in names for key, value in metrics[name].items()}
    return {key: value for key, value in record.items() if key not in ("metrics", *headline)} | dotted


def _with_scores_dotted(records: list[dict[str, Any]]) -> tuple[list[dict[str, Any]], list[int] | None]:
    """Where a score is an object of metrics, as `report_scores` takes it, a record for each rollout."""

    def rollouts(record: dict[str, Any]) -> list[Any]:
        scores = record.get("scores", record.get("score"))
        return (scores or [None]) if type(scores) is list else [scores]

    if not any(type(score) is dict for record in records for score in rollouts(record)):
        return records, None
    rows, origins = [], []
    for index, record in enumerate(records):
        rest = {key: value for key, value in record.items() if key not in ("score", "scores")}
        for score in rollouts(record):
            if score is not None and type(score) is not dict:
                raise Invalid(f"some scores are objects of metrics, but {shown(score)} is not")
            rows.append(rest | {f"{name}.score": value for name, value in (score or {}).items()})
            origins.append(index)
    return rows, origins if len(rows) > len(records) else None


def _spread_lists(table: Table) -> Table:
    """One row for each score, where each record has a list of them for each metric."""
    names = [table.column("score", metric) for metric in range(len(table.metrics) or 1)]
    lists = [[cell if type(cell) is list else [cell] for cell in table.columns.pop(name)] for name in names]
    rollouts = [list(zip_longest(*cells)) or [(None,) * len(names)] for cells in zip(*lists, strict=True)]
    origins = [index for index, scores in enumerate(rollouts) for _ in scores]
    columns = {name: [cells[index] for index in origins] for name, cells in table.columns.items()}
    columns |= zip(names, map(list, zip(*chain.from_iterable(rollouts), strict=True)), strict=True)
    spread = replace(table, columns=columns, place=lambda row: table.place(origins[row]), origins=origins)
    return _with_own_rollouts(spread)
