"""Rows that sum up the others, as a spreadsheet's `Total` does. A task may have such a name too."""

import re
from typing import Any

import numpy as np

from clippool.formats import numbers
from clippool.formats.checker import Floats, Mask
from clippool.formats.table import Table, shown, take

_SURE = re.compile(r"(grand )?totals?|average")
_LIKELY = re.compile(r"(.+ )?((sub-?)?totals?|sum|average|avg|mean)( .+)?|overall|all")
_BESIDE = re.compile(r"median|count|n|min(imum)?|max(imum)?|std|st(d\.? ?)?dev|stderr|se|sd|variance")
_MAX_LABEL_CHARS = 40
_MAX_CHECKED_ROWS = 2000


def _word(cell: Any) -> str:
    return cell.strip(" :.*").casefold() if type(cell) is str and len(cell) <= _MAX_LABEL_CHARS else ""


def without_totals(table: Table) -> Table:
    """Without a closing total, and without labelled rows that hold the sum or mean of those above."""
    if len(table) < 2 or table.origins:
        return table
    labels = _labels(table)
    closing = _closing_rows(table)
    if not labels and not closing:
        return table
    left_out = _summing_rows(table, labels)
    is_plain = any(_SURE.fullmatch(_word(label)) for label in closing.values())
    if is_plain or left_out.keys() & closing.keys():
        left_out |= closing
    table.notes += [
        f"left out {table.place(row)}, the {shown(left_out[row])} row" for row in sorted(left_out)
    ]
    if (last := len(table) - 1) in closing and last in labels and last not in left_out:
        table.notes.append(f"{table.place(last)}, {shown(labels[last])}, is no total, so it counts as a task")
    return take(table, [row for row in range(len(table)) if row not in left_out]) if left_out else table


def _label_columns(table: Table) -> list[list[Any]]:
    first = list(table.by_heading().values())[:1]
    return [table.columns[name] for name in ("shard", "sample", "group") if name in table.columns] + first


def _labels(table: Table) -> dict[int, str]:
    labels: dict[int, str] = {}
    for cells in {id(cells): cells for cells in _label_columns(table)}.values():
        texts = {cell for cell in cells if type(cell) is str}
        if found := {text for text in texts if _LIKELY.fullmatch(_word(text))}:
            labels |= {row: cell for row, cell in enumerate(cells) if type(cell) is str and cell in found}
    for cells in table.by_heading().values():
        if _LIKELY.fullmatch(_word(cells[-1])):
            labels.setdefault(len(table) - 1, cells[-1])
    return labels if len(labels) <= _MAX_CHECKED_ROWS else {}


def _closing_rows(table: Table) -> dict[int, str]:
    """The last rows that each have a summary's label, unless that is just a value of its column."""
    closing, columns = {}, list(table.by_heading().values())
    for row in range(len(table) - 1, 0, -1):
        first = next((cells for cells in columns if cells[row]), columns[0])
        found = [
            cells[row]
            for cells in (first, *_label_columns(table))
            if any(kind.fullmatch(_word(cells[row])) for kind in (_LIKELY, _BESIDE))
            and cells[row] != cells[row - 1]
        ]
        if not found:
            break
        closing[row] = found[0]
    # A task just above the summary may be named "max" or "sum".
    for row in sorted(closing):
        if _SURE.fullmatch(_word(closing[row])) or row == len(table) - 1 or _is_unlike_above(table, row):
            break
        del closing[row]
    return closing


def _is_unlike_above(table: Table, row: int) -> bool:
    cells = table.columns["score" if table.has_scores else "estimate"]
    return cells[row] not in cells[:row]


def _summing_rows(table: Table, labels: dict[int, str]) -> dict[int, str]:
    """Of the rows since the last summary, or of all. A figure that a task has too proves nothing alone."""
    names = [name for name in table.columns if name.rpartition(" ")[2] in ("score", "estimate", "n")]
    mark = numbers.decimal_mark(table.columns[name] for name in names)
    values = [numbers.read_column(name, table.columns[name], mark).values for name in names]
    is_data: Mask = np.ones(len(table), bool)
    fitting, proven, start, end = {}, set(), 0, 0
    for row in sorted(labels):
        start = start if row == end else end  # summaries in a row are of the same rows
        for name, column in zip(names, values, strict=True):
            spans = (column[first:row][is_data[first:row]] for first in {start, 0})
            for above in (span[~np.isnan(span)] for span in spans):
                if len(above) > 1 and _sums_up(column[row], str(table.columns[name][row]), above):
                    fitting[row] = labels[row]
                    if column[row] not in above:
                        proven.add(labels[row])
        if row in fitting:
            is_data[row], end = False, row + 1
    is_total = re.compile(r".*total.*").fullmatch
    return {row: one for row, one in fitting.items() if one in proven or (proven and is_total(_word(one)))}


def _sums_up(value: float, text: str, above: Floats) -> bool:
    """To the digits that it is written with."""
    digits = len(found[1]) if (found := re.search(r"[.,](\d+)\s*$", text)) else 9
    figures = (above.sum(), above.mean())
    return any(abs(value - one) <= 0.51 * 10.0**-digits + 1e-9 * abs(one) for one in figures)
