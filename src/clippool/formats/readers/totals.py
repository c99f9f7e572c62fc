"""Rows that sum up the others, as a spreadsheet's `Total` does. A task or group may have such a name too."""

import re
from collections import Counter
from typing import Any

import numpy as np

from clippool.formats.cells import numbers
from clippool.formats.cells.headings import STANDARD, likely_role
from clippool.formats.rules import Rules
from clippool.formats.table import Floats, Mask, Table, plain, shown, take

_PLAIN = re.compile(r"(grand )?totals?|average")  # as a closing row, it needs no proof
_TOTAL = re.compile(r"(\S+ )?(sub-?)?totals?( \S+)?|sum")
_LABEL = re.compile(rf"{_TOTAL.pattern}|(overall )?(average|avg|mean)( score| accuracy)?|overall|all")
_BESIDE = re.compile(r"median|count|n|min(imum)?|max(imum)?|std|st(d\.? ?)?dev|stderr|se|sd|variance")
_EITHER = re.compile(f"{_LABEL.pattern}|{_BESIDE.pattern}")
_MAX_LABEL_CHARS = 40
_MAX_CHECKED_ROWS = 2000
_MIN_OTHER_ROWS = 3
_MIN_AVERAGED_ROWS = 4


def _word(cell: Any) -> str:
    return cell.strip(" :.*").casefold() if type(cell) is str and len(cell) <= _MAX_LABEL_CHARS else ""


def without_totals(table: Table, rules: Rules) -> Table:
    """Without a closing total, and without labelled rows whose figures show that they are summaries."""
    if len(table) < 2:
        return table
    roles = {
        name: likely_role(name, rules)
        for name in sorted(table.columns, key=lambda name: plain(name) in STANDARD)
    }
    known = {role: table.columns[name] for name, role in roles.items()}
    names = [
        name
        for kind in ("score", "outcome", "estimate", "n")
        for name in table.columns
        if roles[name] == kind
    ]
    if (
        not names
        or not (labels := _labels(table, known, rules))
        or list in set(map(type, table.columns[names[0]]))
    ):
        return table
    mark = numbers.decimal_mark(table.columns[name] for name in names)
    values = {name: numbers.read_column("score", table.columns[name], mark).values for name in names}
    rows = _summing_rows(table, labels, values) | (
        set() if "estimate" in known else _rows_out_of_scale(labels, values[names[0]])
    )
    end = len(table)
    while end - 1 in labels and end > 1:
        end -= 1
    closing = range(end, len(table))
    sure = (row for row in closing if row in rows or _is_plain(labels, row))
    rows.update(range(next(sure, len(table)), len(table)))
    table.notes += [f"left out {table.place(row)}, the {shown(labels[row])} row" for row in sorted(rows)]
    if closing and (last := closing[-1]) not in rows and _LABEL.fullmatch(_word(labels[last])):
        table.notes.append(f"{table.place(last)}, {shown(labels[last])}, is no total, so it counts as a task")
    return take(table, [row for row in range(len(table)) if row not in rows]) if rows else table


def _is_plain(labels: dict[int, str], row: int) -> bool:
    return bool(_PLAIN.fullmatch(_word(labels[row]))) and labels[row] not in map(
        labels.get, (row - 1, row + 1)
    )


def _labels(table: Table, known: dict[str | None, list[Any]], rules: Rules) -> dict[int, str]:
    """By row. A summary has its label in place of a task's name, or beside a blank one."""

    def find(cells: list[Any]) -> dict[int, str]:
        texts = {cell for cell in cells if type(cell) is str}.difference(rules.numbers)
        found = {text for text in texts if _EITHER.fullmatch(_word(text))}
        return (
            {row: cell for row, cell in enumerate(cells) if type(cell) is str and cell in found}
            if found
            else {}
        )

    ids = known.get("shard", known.get("task"))
    labels = find(ids) if ids else {}
    if not ids or "" in ids or None in ids:
        for cells in table.columns.values():
            found = {row: cell for row, cell in find(cells).items() if not ids or ids[row] in ("", None)}
            if not ids:  # a value of its column, such as a difficulty of "average", comes often
                uses = Counter(found.values())
                found = {
                    row: cell for row, cell in found.items() if uses[cell] == 1 or "total" in _word(cell)
                }
            labels = found | labels
    first = next(iter(table.columns.values()), [None])
    if any(kind.fullmatch(_word(first[-1])) for kind in (_TOTAL, _PLAIN)) and first.count(first[-1]) == 1:
        labels[len(table) - 1] = str(first[-1])  # a data frame's sum has all names run together
    if (rollouts := known.get("rollout")) and labels:  # a task's rows have an epoch that others have
        usual = {str(cell) for row, cell in enumerate(rollouts) if row not in labels} - {"", "None"}
        uses = Counter(labels.values())
        labels = {
            row: label
            for row, label in labels.items()
            if str(rollouts[row]) not in usual or "total" in _word(label) or uses[label] == 1
        }
    return labels if len(labels) <= _MAX_CHECKED_ROWS else {}


def _summing_rows(table: Table, labels: dict[int, str], values: dict[str, Floats]) -> set[int]:
    """Of the rows since the last summary, or of all. A figure that a task has too proves nothing alone."""
    is_data: Mask = np.ones(len(table), bool)
    fitting, proven, start, end = set(), set(), 0, 0
    for row in sorted(row for row in labels if _LABEL.fullmatch(_word(labels[row]))):
        start = start if row == end else end  # summaries in a row are of the same rows
        for name, column in values.items():
            spans = (column[first:row][is_data[first:row]] for first in {start, 0})
            for above in (span[~np.isnan(span)] for span in spans):
                if len(above) > 1 and _sums_up(column[row], str(table.columns[name][row]), above):
                    fitting.add(row)
                    # By chance, a task's score is often about the mean of a few others.
                    is_clear = (
                        row == len(table) - 1 or column[row] > above.max() or _is_exact(column[row], above)
                    )
                    if is_clear and column[row] not in above:
                        proven.add(labels[row])
        if row in fitting:
            is_data[row], end = False, row + 1
    return {row for row in fitting if labels[row] in proven or (proven and "total" in _word(labels[row]))}


def _is_exact(value: float, above: Floats) -> bool:
    return len(above) >= _MIN_AVERAGED_ROWS and abs(value - above.mean()) <= 0.0051 * above.std()


def _sums_up(value: float, text: str, above: Floats) -> bool:
    """To the digits that it is written with."""
    digits = len(found[1]) if (found := re.search(r"[.,](\d+)\s*$", text)) else 9
    figures = (above.sum(), above.mean())
    return any(abs(value - one) <= 0.51 * 10.0**-digits + 1e-9 * abs(one) for one in figures)


def _rows_out_of_scale(labels: dict[int, str], scores: Floats) -> set[int]:
    """Wherever they are: those that neither pass nor fail as all tasks do, or are over 1 as none is."""
    others = np.delete(scores, list(labels))
    others = others[~np.isnan(others)]
    if len(others) < _MIN_OTHER_ROWS or others.min() < 0 or others.max() > 1:
        return set()
    is_pass_fail, uses = np.isin(others, (0, 1)).all(), Counter(labels.values())

    def is_rate(row: int) -> bool:
        """One task may have partial credit. A rate is that of all, or one of several, or comes last."""
        is_last = all(later in labels for later in range(row, len(scores)))
        return uses[labels[row]] > 1 or is_last or abs(scores[row] - others.mean()) <= 0.0051

    return {
        row
        for row, label in labels.items()
        if _LABEL.fullmatch(_word(label))
        and (scores[row] > 1 or (is_pass_fail and 0 < scores[row] < 1 and is_rate(row)))
    }
