"""The cells of a file under their standard column names. Every reader gives one of these."""

import os
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from itertools import accumulate
from typing import Any

from clippool.model.errors import Invalid

SPREADS = ("precision", "stderr", "variance")
VALUES = ("estimate", *SPREADS, "n", "score")  # each metric has its own
# What may tell apart the rows of one shard and epoch: a task's id, another id or text, a rollout's own id.
EXTRA_IDS = ("item", "id", "draw")

_MAX_SHOWN_CHARS = 60
_MAX_SHOWN_NAMES = 12


@dataclass
class Table:
    columns: dict[str, list[Any]]
    place: Callable[[int], str]  # where a row is in the file, such as "line 7"
    origins: list[int] | None = None  # rows with one origin came from one list of scores
    metrics: list[str] = field(default_factory=list)  # the headline first; empty for one with no name
    starts: list[int] = field(default_factory=lambda: [0])  # the first row of each file
    is_log: bool = False  # of a harness, which lists every rollout that it planned
    filter_name: str | None = None  # of a log, if one was chosen
    has_reruns: bool = False  # some rows replace others, so its files mean something else one at a time
    by_rollout: bool = False  # the harness weighs rollouts alike, not shards
    by_sample: bool = False  # each row is the mean of a sample's epochs
    equal_groups: bool = False  # the harness weighs groups alike
    harness_mean: float | None = None
    notes: list[str] = field(default_factory=list)

    def __len__(self) -> int:
        return len(next(iter(self.columns.values())))

    @property
    def has_scores(self) -> bool:
        """True for rollouts, and False for reports."""
        return "estimate" not in self.columns

    def column(self, value: str, metric: int) -> str:
        return column_of(value, self.metrics[metric]) if metric else value

    def by_heading(self, unread_only: bool = False) -> dict[str, list[Any]]:
        """The file's own columns. See `raw_column`."""
        marks = "[" if unread_only else "[("
        return {name[1:-1]: cells for name, cells in self.columns.items() if _is_raw(name, marks)}


def take(table: Table, rows: list[int]) -> Table:
    """These rows, which are in order."""
    starts = dict.fromkeys(bisect_left(rows, start) for start in table.starts)
    return replace(
        table,
        columns={name: [cells[row] for row in rows] for name, cells in table.columns.items()},
        place=lambda row: table.place(rows[row]),
        origins=table.origins and [table.origins[row] for row in rows],
        starts=[start for start in starts if start < len(rows)] or [0],
        notes=list(table.notes),
    )


def raw_column(heading: str, name: str | None) -> str:
    """The name under which a table also keeps a column as the file has it, to tell unlike rows apart."""
    return f"[{heading}]" if name in (None, *EXTRA_IDS) else f"({heading})"


def _is_raw(name: str, marks: str) -> bool:
    return name[0] in marks and name[-1] in ")]"


def column_of(value: str, metric: str) -> str:
    """The name of a column of a metric after the first, such as "cost score"."""
    return f"{metric} {value}"


def join(tables: dict[str, Table], apart: bool = False) -> Table:
    """The files' rows one after another. The keys name the files. If `apart`, no two share a task."""
    (first_name, first), *others = tables.items()
    if apart:
        folder = os.path.commonpath([os.path.dirname(os.path.abspath(name)) for name in tables])
        for name, table in tables.items():
            groups = table.columns.get("group") or [None] * len(table)
            stem = os.path.relpath(name, folder)
            table.columns["task"] = [f"{stem}/{group}" if group else stem for group in groups]
    if not others:
        return first
    for name, table in others:
        if _layout(table) != _layout(first):
            raise Invalid(f"{first_name} has {_layout(first)}, but {name} has {_layout(table)}")
    names, parts = list(tables), list(tables.values())
    *starts, _ = accumulate(map(len, parts), initial=0)

    def place(row: int) -> str:
        at = bisect_right(starts, row) - 1
        return f"{names[at]}, {parts[at].place(row - starts[at])}"

    columns = {
        name: [cell for part in parts for cell in part.columns.get(name) or [None] * len(part)]
        for name in dict.fromkeys(name for part in parts for name in part.columns)
    }
    origins: list[int] = []
    for part in parts:
        after = origins[-1] + 1 if origins else 0
        origins += [after + origin for origin in part.origins or ()]
    metrics = list(dict.fromkeys(name for part in parts for name in part.metrics))
    notes = [f"{name}: {note}" for name, part in tables.items() for note in part.notes]
    return Table(columns, place, origins or None, metrics, starts, notes=notes)


def _layout(table: Table) -> str:
    """What files must share if their rows are to mean the same."""
    rows = "lists of scores" if table.origins else "scores" if table.has_scores else "reports"
    ids = next(
        (f"a {name} column" for name in ("shard", "sample") if name in table.columns), "no shard column"
    )
    return f"{rows}{f' of {shown(table.metrics[0])}' if table.metrics else ''} with {ids}"


def shown(value: Any) -> str:
    """A user's value, short and with control characters escaped."""
    text = repr(value)
    return text if len(text) <= _MAX_SHOWN_CHARS else text[:_MAX_SHOWN_CHARS] + "..."


def listed(values: Iterable[Any]) -> str:
    items = list(values)
    more = f" and {len(items) - _MAX_SHOWN_NAMES:,} more" if len(items) > _MAX_SHOWN_NAMES else ""
    return ", ".join(map(shown, items[:_MAX_SHOWN_NAMES])) + more if items else "none"
