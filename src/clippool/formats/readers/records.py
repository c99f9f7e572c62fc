"""The records in JSON documents: one after another, in an array, as columns, or under a key."""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import replace
from itertools import chain
from typing import Any

from clippool.formats.cells.headings import FALLBACKS, SUBJECT, TASK_IDS, likely_role
from clippool.formats.plan import Plan
from clippool.formats.readers.json_text import Documents
from clippool.formats.rules import Rules
from clippool.formats.table import Table, dig, join, listed, plain, shown
from clippool.model.errors import Invalid

_SHARED_ROLES = ("group", "suite", "worker", "job", "run", "rollout")
_VALUES = frozenset({"score", "estimate"})
_MAX_UNREAD_COLUMNS = 200  # records may each have keys of their own

Record = dict[str, Any]


class NoRecords(Invalid):
    """A file is JSON of another shape, such as a list of names."""


def flatten(documents: Documents, rules: Rules, is_only_file: bool) -> Documents:
    """One document for each record."""
    records: list[Any] = []
    firsts = []
    alone = len(documents.values) == 1
    for value in documents.values:
        firsts.append(len(records))
        if type(value) is list:
            records += [row for one in value for row in _nested(one, rules, False, is_only_file) or [one]]
        else:
            columns = [] if documents.is_cut else _from_columns(value, rules, alone)
            records += columns or _nested(value, rules, alone, is_only_file) or [value]

    def place(index: int) -> str:
        at = bisect_right(firsts, index) - 1
        if records[index] is documents.values[at]:
            return documents.place(at)
        within = f"{documents.place(at)}, " if len(firsts) > 1 else ""
        return f"{within}record {index - firsts[at] + 1}"

    for index, record in enumerate(records):
        if type(record) is not dict:
            raise NoRecords(f"{place(index)}: expected an object with named fields, not {shown(record)}")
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
    key_of = {likely_role(key, rules): key for key in reversed(value)}
    lead_key = key_of.get("estimate") or key_of.get("score") or ""
    lead: Any = value.get(lead_key)
    if type(lead) not in (list, dict):
        return []
    size = len(lead)
    columns = {
        key: cells
        for key, cells in value.items()
        if type(cells) is type(lead) and (type(lead) is dict or len(cells) == size)
    }
    id_key = key_of.get("shard", key_of.get("task"))
    if not (is_whole_file and len(columns) == len(value)):  # else it is a plain data frame
        if id_key is None:  # then it is one task's record, unless all else says whose scores they are
            is_listed = type(lead) is list and plain(lead_key) != "scores"
            if not (
                is_whole_file and is_listed and all(_is_shared(key, rules) for key in value.keys() - columns)
            ):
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


def _is_shared(key: str, rules: Rules) -> bool:
    """Whether a field beside a list of records says whose they all are."""
    is_asked = any(key == name.partition(".")[0] for name, _ in (*rules.where, *rules.stored.where))
    return (
        is_asked
        or key == "task_id"
        or likely_role(key, rules) in _SHARED_ROLES
        or bool(SUBJECT.fullmatch(plain(key)))
    )


def _has_task_id(record: Record) -> bool:
    return any(plain(key) in (*TASK_IDS, "shard", "sampleid") for key in record)


def _roles_in(rows: Any, rules: Rules) -> set[str | None]:
    """Empty unless these are records."""
    if type(rows) is not list or not all(type(row) is dict for row in rows):
        return set()
    return {likely_role(key, rules) for key in dict.fromkeys(chain.from_iterable(rows))}


def _nested(value: Any, rules: Rules, is_whole_file: bool, is_only_file: bool) -> list[Any]:
    """If this object is a whole run and not one task, the records of its tasks."""
    if type(value) is not dict:
        return []
    if rules.records:
        rows = dig(value, rules.records) if rules.records != "." else value
        if type(rows) is dict:  # each task's record, or its score, under its id
            rows = [
                {"task_id": id} | (one if type(one) is dict else {"score": one}) for id, one in rows.items()
            ]
        if type(rows) is not list or not rows:
            raise NoRecords(f"it has no records under {shown(rules.records)}; found {listed(value)}")
    elif type(value.get("reports")) is list:  # a body of the HTTP API
        rows = value["reports"]
    elif is_whole_file:
        rows = _records_of_file(value, rules, is_only_file)
    elif "results" in value and not _has_task_id(value):  # one of several runs in a file
        rows = _under_results(value, rules)
        rows = rows if _roles_in(rows, rules) & _VALUES and _has_task_id(rows[0]) else []
    else:
        return []
    shared = {key: cell for key, cell in value.items() if type(cell) is not list and _is_shared(key, rules)}
    return [shared | row if type(row) is dict else row for row in rows]


def _under_results(value: Record, rules: Rules) -> Any:
    rows: Any = value
    while type(rows) is dict:
        rows = _from_columns(rows.get("results"), rules, is_whole_file=False) or rows.get("results")
    return rows


def _records_of_file(value: Record, rules: Rules, is_only_file: bool) -> Any:
    """Those under `results`, or else in the only list whose records have a task's id and a score."""

    def is_summed_up(rows: Any) -> bool:
        """Else they are the details of one task's score, such as its tests."""
        if not _VALUES & _roles_in(rows, rules) or _has_task_id(value):
            return False
        if is_only_file or any(plain(key) in FALLBACKS["task"] for key in rows[0].keys() - {"id"}):
            return True
        if "task" in _roles_in([value], rules) or "name" in value:
            return False
        raise Invalid(
            "it has a score of its own and a list of scored records, and nothing shows which are tasks. "
            "Give a task_id to the whole, or to each record"
        )

    rows, has_own = _under_results(value, rules), _VALUES & _roles_in([value], rules)
    if _roles_in(rows, rules) and (not has_own or is_summed_up(rows)):
        return rows
    if has_own:
        keys = [key for key in value if key != "scores" and is_summed_up(value[key])]
    else:
        roles = (
            {}
            if _has_task_id(value) or "eval" in value
            else {key: _roles_in(value[key], rules) for key in value}
        )
        keys = [key for key, own in roles.items() if own & {"task", "shard"} and own & {*_VALUES, "outcome"}]
    if len(keys) > (not has_own):
        raise Invalid(
            f"it has {'a score of its own, and ' * bool(has_own)}records with scores under {listed(keys)}. "
            f"Pass --column records={keys[0]} to read those, or if it is one task, give it a task_id"
        )
    return value[keys[0]] if keys else []


def table_of(records: Documents, rules: Rules) -> Table:
    keys = enumerate(dict.fromkeys(chain.from_iterable(records.values)))
    read = (
        key
        for at, key in keys
        if at < _MAX_UNREAD_COLUMNS or likely_role(key, rules) or _is_shared(key, rules)
    )
    return Table({key: [record.get(key) for record in records.values] for key in read}, records.place)


def harness_table(rows: dict[str, list[Record]], plan: Plan, rules: Rules, place: str) -> Table:
    """A table of a harness's rows, by file. `place` is a template that each row's fields fill."""

    def table(own: list[Record]) -> Table:
        return table_of(Documents(own, lambda at: place.format_map(defaultdict(str, own[at]))), rules)

    if not any(rows.values()):
        raise Invalid("there are no scores in it")
    return replace(join({name: table(own) for name, own in rows.items() if own}), declared=plan)
