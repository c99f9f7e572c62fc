"""Numbers from a table's cells, with the cause that makes each bad row invalid."""

from collections.abc import Callable
from itertools import pairwise

import numpy as np

from clippool.formats.cells import numbers
from clippool.formats.plan import Headings, Plan
from clippool.formats.table import Ints, Mask, Table, shown

_MAX_NAMED_ROWS = 5


class Checker:
    """Reads columns of numbers, and keeps the first cause that makes each row invalid."""

    def __init__(self, table: Table, plan: Plan) -> None:
        self.table = table
        values = [table.merged(headings) for metric in plan.metrics.values() for headings in metric.values()]
        self._files = [
            (start, end, numbers.decimal_mark(cells[start:end] for cells in values))
            for start, end in pairwise([*table.starts, len(table)])
            if start < end
        ]
        self.valid: Mask = np.ones(len(table), bool)
        self._causes: dict[int, str] = {}

    def refuse(self, rows: Mask, cause: Callable[[int], str]) -> None:
        for row in np.flatnonzero(rows & self.valid)[:_MAX_NAMED_ROWS].tolist():
            self._causes[row] = cause(row)
        self.valid &= ~rows

    def numbers(self, name: str, headings: Headings, required: bool = False) -> numbers.Column:
        cells, count = self.table.merged(headings), len(self.table)
        column = numbers.Column(np.empty(count), np.empty(count, bool), {})
        for start, end, mark in self._files:
            part = numbers.read_column(name, cells[start:end], mark)
            column.values[start:end], column.blank[start:end] = part.values, part.blank
            column.unreadable.update({start + row: cause for row, cause in part.unreadable.items()})
        unreadable = np.zeros(count, bool)
        unreadable[list(column.unreadable)] = True
        self.refuse(unreadable, column.unreadable.__getitem__)
        if required:
            self.refuse(column.blank, lambda _: f"{name} has no value")
        return column

    def whole(self, name: str, headings: Headings, most: int, default: int | None = None) -> Ints:
        """-1 stands for a value that was refused."""
        column = self.numbers(name, headings, required=default is None)
        values = np.where(column.blank, -1 if default is None else default, column.values)
        fits = (values >= 0) & (values <= most) & (values == np.floor(values))
        cells = self.table.merged(headings)
        self.refuse(
            ~fits, lambda row: f"{name} {shown(cells[row])} must be a whole number from 0 to {most:,}"
        )
        return np.where(fits, values, -1).astype(np.int64)

    def complaint(self) -> str | None:
        count = int((~self.valid).sum())
        rows = sorted(self._causes)[:_MAX_NAMED_ROWS]
        causes = "; ".join(f"{self.table.place(row)}: {self._causes[row]}" for row in rows)
        return causes + (f"; and {count - len(rows):,} more" if count > len(rows) else "") if count else None
