"""JSON and JSON Lines: records one after another, in an array, or in a body of the HTTP API."""

import json
import re
from bisect import bisect_right
from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache
from itertools import chain, groupby, zip_longest
from typing import Any, NamedTuple

from clippool.formats.headings import SUBJECT, check_found, name_columns, names_tasks, plain, two_for_one
from clippool.formats.rules import Rules
from clippool.formats.table import Table, raw_column, shown
from clippool.model.errors import Invalid

# What may stand between documents: space, commas, comment lines and code fences.
_GAP = re.compile(r"(?:[\s,\ufeff]+|(?://|#|```)[^\r\n]*)*+")
# A title such as "[draft] results" starts a table.
_OPENING = re.compile(r"\{|\[\s*(?:[\[\]{\"\d-]|$)")
_SHARED_FIELDS = ("task_id", "suite", "worker", "job")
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
        records += _from_columns(value, rules, alone) or _records_in(value, alone, rules)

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


def _from_columns(value: Any, rules: Rules, is_whole_file: bool) -> list[dict[str, Any]]:
    """The records of an object of columns, as data frames write it. Empty for any other value.

    A plain value beside the columns, such as the model, is that of every record.
    """
    if type(value) is not dict:
        return []
    kinds = list(map(type, value.values()))
    if kinds.count(list) < 2 and (kinds.count(dict) < 2 or not is_whole_file):
        return []
    named = dict(zip(_names_of(tuple(value), rules), value.values(), strict=True))
    lead: Any = named.get("estimate", named.get("score"))
    if type(lead) not in (list, dict):
        return []
    size = len(lead)
    columns = {
        key: cells
        for key, cells in value.items()
        if type(cells) is type(lead) and (type(lead) is dict or len(cells) == size)
    }
    key_of = dict(zip(_names_of(tuple(value), rules), value, strict=True))
    id_key = key_of.get("shard", key_of.get("sample"))
    if not (is_whole_file and len(columns) == len(value)):  # else it is a plain data frame
        if id_key is None:  # then it is one task's record, unless all else says whose scores they are
            is_listed = type(lead) is list and plain(key_of.get("estimate") or key_of["score"]) != "scores"
            if not (is_whole_file and is_listed and all(map(_is_shared, value.keys() - columns.keys()))):
                return []
        elif not _is_column_of_ids(id_key, value[id_key], lead, is_whole_file):
            return []
    if type(lead) is dict:
        columns = {key: cells for key, cells in columns.items() if cells.keys() & lead.keys() or not cells}
        rows = list(dict.fromkeys(chain.from_iterable(columns.values())))
        columns = {key: list(map(cells.get, rows)) for key, cells in columns.items()}
    return [value | dict(zip(columns, cells, strict=True)) for cells in zip(*columns.values(), strict=True)]


def _is_column_of_ids(key: str, ids: Any, scores: Any, is_whole_file: bool) -> bool:
    """Else it is one task's name or prompt, which may be a list of messages or tokens."""
    if type(ids) is not type(scores) or {list, dict} & set(
        map(type, ids.values() if type(ids) is dict else ids)
    ):
        return False
    is_id = plain(key).endswith(("id", "shard"))
    if type(ids) is dict:
        return is_whole_file and ids.keys() >= scores.keys()
    if is_id and len(ids) != len(scores):
        raise Invalid(f"its columns differ in length: {len(ids):,} ids and {len(scores):,} values")
    return len(ids) == len(scores) and (is_id or is_whole_file)


@lru_cache(maxsize=64)
def _names_of(keys: tuple[str, ...], rules: Rules) -> list[str | None]:
    return name_columns(keys, rules).names


def _records_in(value: Any, is_whole_file: bool, rules: Rules) -> list[Any]:
    if type(value) is list:
        return [record for one in value for record in _runs_records(one, rules) or [one]]
    if nested := not is_whole_file and _runs_records(value, rules):
        return nested
    if is_whole_file and type(value) is dict and (nested := _nested_results(value, rules)):
        return nested
    if type(value) is not dict or type(value.get("reports")) is not list:
        return [value]
    shared = {name: value[name] for name in ("worker", "job") if name in value}
    return [shared | report if type(report) is dict else report for report in value["reports"]]


def _runs_records(value: Any, rules: Rules) -> list[Any]:
    """If this is one of several runs in a file, and not a task, the records of its tasks."""
    if type(value) is not dict or "results" not in value or _has_task_id(value):
        return []
    rows = _nested_results({key: value[key] for key in value if _is_shared(key) or key == "results"}, rules)
    return rows if rows and _has_task_id(rows[0]) and name_columns(list(rows[0]), rules).has_values else []


def _is_shared(key: str) -> bool:
    """Whether a field beside a list of records says whose they all are."""
    return key in _SHARED_FIELDS or bool(SUBJECT.fullmatch(plain(key)))


def _has_task_id(record: dict[str, Any]) -> bool:
    return any(names_tasks(key, surely=True) or plain(key) in ("shard", "sampleid") for key in record)


def _nested_results(value: dict[str, Any], rules: Rules) -> list[Any]:
    """The rows under `results`, as in Terminal-Bench, or under `results.results`, as in promptfoo."""

    def names_in(rows: Any) -> set[str | None]:
        is_table = type(rows) is list and all(type(row) is dict for row in rows)
        return set(_names_of(tuple(dict.fromkeys(chain.from_iterable(rows))), rules)) if is_table else set()

    def is_summed_up(rows: Any) -> bool:
        """Else they are the details of one task's score, such as its tests."""
        if not {"score", "estimate"} & names_in(rows) or _has_task_id(value):
            return False
        if rules.is_one_file or any(map(names_tasks, rows[0].keys() - {"id"})):
            return True
        if "sample" in names_in([value]) or "name" in value:
            return False
        raise Invalid(
            "it has a score of its own and a list of scored records, and nothing shows which are tasks. "
            "Give a task_id to the whole, or to each record"
        )

    rows: Any = value
    has_own = bool({"score", "estimate"} & names_in([value]))
    while type(rows) is dict:
        inner = rows.get("results")
        rows = _from_columns(inner, rules, is_whole_file=False) or inner
    if type(rows) is not list or not names_in(rows) or (has_own and not is_summed_up(rows)):
        others = (
            key for key in value if has_own and key not in ("scores", "reports") and is_summed_up(value[key])
        )
        if key := next(others, None):
            raise Invalid(
                f"it has a score of its own, and records with scores under {shown(key)}. "
                "Give those records alone or under 'results', or if it is one task, give it a task_id"
            )
        return []
    shared = {name: cell for name, cell in value.items() if _is_shared(name)}
    return [shared | row for row in rows]


def read(records: Documents, rules: Rules) -> Table:
    values, origins = records.values, None
    keys = list(dict.fromkeys(chain.from_iterable(values)))
    if {"metrics", "score", "scores"}.intersection(keys):
        values, origins = _with_scores_dotted(_with_metrics_dotted(values), rules)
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
                for row, (old, new) in enumerate(zip(columns[name], cells, strict=True)):
                    if old is not None and new is not None and old != new and name != "worker":
                        where = records.place(origins[row] if origins else row)
                        raise Invalid(f"{where}: {two_for_one(name, keys[named.names.index(name)], key)}")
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


def _with_metrics_dotted(records: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Reports of the HTTP API, with their `metrics` as "cost.estimate" and so on.

    The headline comes first. It is the metric whose values are the top-level ones of every report.
    """
    fields = ("estimate", "precision", "n")
    having = {
        at: metrics
        for at, record in enumerate(records)
        if type(metrics := record.get("metrics")) is dict
        and all(type(one) is dict and "estimate" in one for one in metrics.values())
    }

    def misses(name: str) -> int:
        tops = ({key: records[at].get(key) for key in fields} for at in having)
        pairs = zip(having.values(), tops, strict=True)
        return sum(own[name] != top if name in own else bool(top["n"]) for own, top in pairs)

    names = sorted(dict.fromkeys(chain.from_iterable(having.values())), key=misses)
    dotted = list(records)
    for at, metrics in having.items():
        dotted[at] = {key: value for key, value in records[at].items() if key not in ("metrics", *fields)}
        for name in names:
            own = metrics.get(name, dict.fromkeys(fields))
            dotted[at] |= {f"{name}.{key}": value for key, value in own.items()}
    return dotted


def _with_scores_dotted(
    records: list[dict[str, Any]], rules: Rules
) -> tuple[list[dict[str, Any]], list[int] | None]:
    """Where a score is an object of metrics, as `report_scores` takes it, a record for each rollout."""

    def rollouts(record: dict[str, Any]) -> list[Any]:
        scores = record.get("scores", record.get("score"))
        return (scores or [None]) if type(scores) is list else [scores]

    if not any(type(score) is dict for record in records for score in rollouts(record)):
        return records, None
    rows, origins = [], []
    for index, record in enumerate(records):
        rest = {key: value for key, value in record.items() if key not in ("score", "scores")}
        if "scores" in record and record.get("score") is not None:
            if not rules.metrics:
                raise Invalid(two_for_one("score", "score", "scores"))
            rest["score"] = record["score"]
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
