"""Typed columns from a table's cells, with the cause that makes each bad row invalid."""

import re
import unicodedata
from collections.abc import Callable
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from clippool.formats import numbers
from clippool.formats.table import EXTRA_IDS, VALUES, Table, shown

_MAX_NAMED_ROWS = 5
_IDS = ("shard", "sample", "rollout", *EXTRA_IDS)
_WHOLE = re.compile(r"(\d+(\.0)?)?")

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]


class Checker:
    """Reads columns, and keeps the first cause that makes each row invalid."""

    def __init__(self, table: Table) -> None:
        self.table = table
        values = [cells for name, cells in table.columns.items() if name.rpartition(" ")[2] in VALUES]
        self._files = [
            (start, end, numbers.decimal_mark(cells[start:end] for cells in values))
            for start, end in pairwise([*table.starts, len(table)])
        ]
        self.valid: Mask = np.ones(len(table), bool)
        self._causes: dict[int, str] = {}

    def refuse(self, rows: Mask, cause: Callable[[int], str]) -> None:
        for row in np.flatnonzero(rows & self.valid)[:_MAX_NAMED_ROWS].tolist():
            self._causes[row] = cause(row)
        self.valid &= ~rows

    def numbers(self, name: str, required: bool = False) -> numbers.Column:
        cells, count = self.table.columns[name], len(self.table)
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

    def whole(self, name: str, most: int, default: int | None = None) -> Ints:
        """-1 stands for a value that was refused."""
        column = self.numbers(name, required=default is None)
        values = np.where(column.blank, -1 if default is None else default, column.values)
        fits = (values >= 0) & (values <= most) & (values == np.floor(values))
        cells = self.table.columns[name]
        self.refuse(
            ~fits, lambda row: f"{name} {shown(cells[row])} must be a whole number from 0 to {most:,}"
        )
        return np.where(fits, values, -1).astype(np.int64)

    def labels(self, name: str) -> tuple[Ints, list[str]]:
        """Each row's index into the column's distinct texts. An accent is the same however it is composed."""
        if name not in self.table.columns:
            return np.zeros(len(self.table), np.int64), [""]
        texts = ["" if cell is None else str(cell).strip() for cell in self.table.columns[name]]
        index = {text: at for at, text in enumerate(dict.fromkeys(texts))}
        distinct = list(index)
        if name in _IDS and all(map(_WHOLE.fullmatch, distinct)):  # a data frame may make 7.0 of the id 7
            same = {text: text[:-2] for text in distinct if text.endswith(".0") and text[:-2] in index}
            distinct = [text for text in distinct if text not in same]
            index = {text: at for at, text in enumerate(distinct)}
            index |= {text: index[whole] for text, whole in same.items()}
        if not all(map(str.isascii, distinct)):
            firsts: dict[str, tuple[int, str]] = {}
            for text in distinct:
                index[text] = firsts.setdefault(unicodedata.normalize("NFC", text), (len(firsts), text))[0]
            distinct = [text for _, text in firsts.values()]
        return np.fromiter(map(index.__getitem__, texts), np.int64, len(texts)), distinct

    def complaint(self, among: Mask) -> str | None:
        count = int((among & ~self.valid).sum())
        rows = sorted(self._causes)[:_MAX_NAMED_ROWS]
        causes = "; ".join(f"{self.table.place(row)}: {self._causes[row]}" for row in rows)
        return causes + (f"; and {count - len(rows):,} more" if count > len(rows) else "") if count else None
