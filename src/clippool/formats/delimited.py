"""CSV and TSV, as programs and spreadsheets save them."""

import csv
import io
from collections.abc import Iterator
from dataclasses import replace
from itertools import islice, product
from typing import NamedTuple

from clippool.formats import numbers
from clippool.formats.headings import Named, check_found, name_columns, two_for_one
from clippool.formats.rules import Rules
from clippool.formats.table import VALUES, Table, raw_column, shown
from clippool.model.errors import Invalid

_SEPARATORS = ",;\t|"
_MAX_TITLE_LINES = 100
_MAX_CELL_CHARS = 2**31 - 1  # a column that is not read may hold whole transcripts


class _Header(NamedTuple):
    line: int
    separator: str
    cells: list[str]
    named: Named

    @property
    def names(self) -> list[str | None]:
        return self.named.names

    @property
    def rank(self) -> tuple[bool, int, int]:
        return self.named.has_values, len(set(self.names) - {None}), -self.line


def read(text: str, rules: Rules) -> Table:
    csv.field_size_limit(_MAX_CELL_CHARS)
    header = _find_header(text, rules)
    cells, lines = _read_rows(text, header)
    notes, width = header.named.notes, len(header.names)
    if any(line.strip() for line in islice(io.StringIO(text, newline=""), header.line - 1)):
        notes.append(f"the header is on line {header.line}, so the lines above it are left out")
    columns: dict[str, list[str]] = {}
    for at, name in enumerate(header.names):
        if name in columns:
            first = header.cells[header.names.index(name)]
            raise Invalid(f"line {header.line}: {two_for_one(name, first, header.cells[at])}")
        if name is not None:
            columns[name] = cells[at::width]
        columns[raw_column(header.cells[at], name)] = columns[name] if name else cells[at::width]
    table = Table(columns, lambda row: f"line {lines[row]}", metrics=header.named.metrics, notes=notes)
    if not (rules.metrics or table.metrics or table.has_scores) and (metrics := _exported_metrics(table)):
        return read(text, replace(rules, metrics=metrics))
    values = (cells for name, cells in columns.items() if name.rpartition(" ")[2] in VALUES)
    # Spreadsheets save with semicolons where the decimal mark is a comma.
    if header.separator == ";" and (cell := numbers.doubtful_point(values)):
        raise Invalid(
            f"{shown(cell)} is ambiguous: among semicolons its point may mark thousands or decimals. "
            "Write the numbers with no marks for thousands, or with another count of decimals"
        )
    return table


def _exported_metrics(table: Table) -> tuple[str, ...]:
    """The metrics of a `to_pandas` frame. The first is the one that its plain columns repeat."""
    own = table.by_heading()
    names = [heading.removesuffix(".estimate") for heading in own if heading.endswith(".estimate")]
    names = [name for name in names if f"{name}.n" in own and f"{name}.precision" in own]

    def scored(estimates: list[str], counts: list[str]) -> list[tuple[str, str] | None]:
        return [None if n == "0" else (x, n) for x, n in zip(estimates, counts, strict=True)]

    plain = scored(table.columns["estimate"], table.columns["n"]) if names and "n" in table.columns else None
    first = [name for name in names if scored(own[f"{name}.estimate"], own[f"{name}.n"]) == plain]
    return tuple(dict.fromkeys([first[0], *names])) if first else ()


def _find_header(text: str, rules: Rules) -> _Header:
    """The line and separator that give the most known column names. Lines above it are titles."""
    candidates: list[_Header] = []
    lines = list(islice(io.StringIO(text, newline=""), _MAX_TITLE_LINES))
    taken: set[tuple[int, str]] = set()
    for number, line in enumerate(lines, 1):
        for separator in _SEPARATORS if line.strip() else "":
            if (number, separator) not in taken:
                cells = next(csv.reader([line], delimiter=separator, skipinitialspace=True))
                candidates.append(header := _Header(number, separator, cells, name_columns(cells, rules)))
                taken.update(_within_cells(header, lines) if header.named.has_values else ())
    blank = _Header(0, ",", [], name_columns([], rules))
    best = max(candidates, key=lambda header: (header.rank, len(header.cells)), default=blank)
    check_found(best.named, best.cells, rules)
    return best


def _within_cells(header: _Header, lines: list[str]) -> Iterator[tuple[int, str]]:
    """The lines and separators that are only text in this header's rows, such as a table in an answer."""
    reader = csv.reader(lines[header.line :], delimiter=header.separator, skipinitialspace=True)
    first = header.line + 1
    for row in reader:
        last = header.line + reader.line_num
        if len(row) == len(header.cells) > 1:
            yield from ((first, separator) for separator in _SEPARATORS if separator != header.separator)
        if len(row) == len(header.cells) or last == len(lines):
            yield from product(range(first + 1, last + 1), _SEPARATORS)
            if last > first:
                yield from product([first], _SEPARATORS)
        first = last + 1


def _read_rows(text: str, header: _Header) -> tuple[list[str], list[int]]:
    """All cells in one flat list, which spares the garbage collector a list per row, and each row's line."""
    body = islice(io.StringIO(text, newline=""), header.line, None)
    reader = csv.reader(body, delimiter=header.separator, skipinitialspace=True, strict=True)
    width = len(header.cells)
    key = header.names.index("estimate" if "estimate" in header.names else "score")
    heading = header.cells[key]
    cells: list[str] = []
    lines: list[int] = []
    line = header.line + 1
    try:
        for row in reader:
            if (len(row) == width and row[key] and row[key] != heading) or _fit(row, header, line):
                cells += row
                lines.append(line)
            first, line = line, header.line + reader.line_num + 1
            if line > first + 1 and header.separator == "\t":
                _check_one_row(row, first)
    except csv.Error:
        raise Invalid(f"line {line}: a quote is misplaced or never closed") from None
    return cells, lines


def _check_one_row(row: list[str], line: int) -> None:
    """Some programs quote the cells of a TSV, and to others a quote is text."""
    lines = [one for one in "\t".join(row).split("\n") if one.strip()]
    if row[0] and all(one.startswith("\t") for one in lines[1:]):  # indented text
        return
    if len(row) > 1 and len(lines) > 1 and {one.count("\t") for one in lines} == {len(row) - 1}:
        raise Invalid(
            f"line {line}: a quote opens a cell that takes in the next lines, though each is a whole row. "
            "Remove the quote, or save the file as CSV"
        )


def _fit(row: list[str], header: _Header, line: int) -> bool:
    """Bring an unusual row to the header's width, or return False if it holds no data."""
    content = "".join(row).strip()
    if row == [""] and len(header.cells) == 1:
        return True  # how a data frame of one column writes a missing score
    if content in ("", "```") or [cell.lstrip("\ufeff") for cell in row] == header.cells:
        return False  # a header comes again where files were joined
    width = len(header.cells)
    needed = max(at for at, name in enumerate(header.names) if name) + 1
    if len(row) < needed or "".join(row[width:]).strip():
        hint = "; quote a number that has a comma" if header.separator == "," and len(row) > width else ""
        raise Invalid(
            f"line {line}: {len(row)} cells where the header has {width}, "
            f"in {shown(header.separator.join(row))}{hint}"
        )
    row[:] = (row + [""] * width)[:width]
    return True
