"""CSV and TSV, as programs and spreadsheets save them."""

import csv
import io
import re
from collections.abc import Iterator
from itertools import compress, islice, product, repeat
from typing import NamedTuple

from clippool.formats.cells import numbers
from clippool.formats.cells.headings import VALUES, likely_role
from clippool.formats.rules import Rules
from clippool.formats.table import Table, shown
from clippool.model.errors import Invalid

SEPARATORS = ",;\t|"
MAX_TITLE_LINES = 100
_MAX_CELL_CHARS = 2**31 - 1  # a column that is not read may hold whole transcripts
_HALF_A_VALUE = re.compile(r"-?|-?\d+\.|-?[\d.]+e[+-]?|t(ru?)?|f(a(ls?)?)?", re.IGNORECASE)
_DECIMALS = re.compile(r"-?\d+(?:\.(\d+))?")
_MIN_ROWS_OF_A_WIDTH = 10


class _Header(NamedTuple):
    line: int
    separator: str
    cells: list[str]
    roles: list[str | None]

    @property
    def key(self) -> int | None:
        """The column of values, if it has one."""
        return next(
            (self.roles.index(one) for one in ("estimate", "score", "outcome") if one in self.roles), None
        )

    @property
    def rank(self) -> tuple[bool, int, int, int]:
        return self.key is not None, len(set(self.roles) - {None}), -self.line, len(self.cells)


def read(text: str, rules: Rules) -> Table:
    csv.field_size_limit(_MAX_CELL_CHARS)
    header, notes = _find_header(text, rules), list[str]()
    if any(line.strip() for line in islice(io.StringIO(text, newline=""), header.line - 1)):
        notes.append(f"the header is on line {header.line}, so the lines above it are left out")
    # With no scores it may be no table at all, unless it names tasks.
    key = header.roles.index("task") if header.key is None and "task" in header.roles else header.key
    cells, lines = list[str](), list[int]()
    if key is not None:
        cells, lines = _split_rows(text, header, key) or _read_rows(text, header, key, notes)
    columns: dict[str, list[str]] = {}
    for at, heading in enumerate(header.cells):
        while heading in columns:
            heading += " "
        columns[heading] = cells[at :: len(header.cells)]
    values = (own for role, own in zip(header.roles, columns.values(), strict=True) if role in VALUES)
    # Spreadsheets save with semicolons where the decimal mark is a comma.
    if header.separator == ";" and (cell := numbers.doubtful_point(values)):
        raise Invalid(
            f"{shown(cell)} is ambiguous: among semicolons its point may mark thousands or decimals. "
            "Write the numbers with no marks for thousands, or with another count of decimals"
        )
    return Table(columns, lambda row: f"line {lines[row]}", notes=notes)


def _find_header(text: str, rules: Rules) -> _Header:
    """The line and separator that give the most known column names. Lines above it are titles."""
    candidates: list[_Header] = []
    lines = list(islice(io.StringIO(text, newline=""), MAX_TITLE_LINES))
    taken: set[tuple[int, str]] = set()
    for number, line in enumerate(lines, 1):
        for separator in SEPARATORS if line.strip() else "":
            if (number, separator) not in taken:
                cells = next(csv.reader([line], delimiter=separator, skipinitialspace=True))
                candidates.append(
                    header := _Header(number, separator, cells, [likely_role(cell, rules) for cell in cells])
                )
                taken.update(_within_cells(header, lines) if header.key is not None else ())
    return max(candidates, key=lambda header: header.rank, default=_Header(1, ",", [], []))


def _within_cells(header: _Header, lines: list[str]) -> Iterator[tuple[int, str]]:
    """The lines and separators that are only text in this header's rows, such as a table in an answer."""
    reader = csv.reader(lines[header.line :], delimiter=header.separator, skipinitialspace=True)
    first = header.line + 1
    for row in reader:
        last = header.line + reader.line_num
        if len(row) == len(header.cells) > 1:
            yield from ((first, separator) for separator in SEPARATORS if separator != header.separator)
        if len(row) == len(header.cells) or last == len(lines):
            yield from product(range(first + 1, last + 1), SEPARATORS)
            if last > first:
                yield from product([first], SEPARATORS)
        first = last + 1


def _split_rows(text: str, header: _Header, key: int) -> tuple[list[str], list[int]] | None:
    """The quick way, for a text with no quotes in which every line is a whole row."""
    separator, width = header.separator, len(header.cells)
    text = text.replace("\r\n", "\n")
    if not text.endswith("\n") or any(mark in text for mark in ('"', "\r", "\n ", f"{separator} ")):
        return None
    rows = text.split("\n")[header.line : -1]
    if set(map(str.count, rows, repeat(separator))) != {width - 1} or "" in rows:
        return None
    cells = separator.join(rows).split(separator)
    unusual = compress(rows, map({"", header.cells[key]}.__contains__, cells[key::width]))
    if not all(_fit(row.split(separator), header, 0) for row in unusual):
        return None
    return cells, list(range(header.line + 1, header.line + 1 + len(rows)))


def _read_rows(text: str, header: _Header, key: int, notes: list[str]) -> tuple[list[str], list[int]]:
    """All cells in one flat list, which spares the garbage collector a list per row, and each row's line."""
    body = islice(io.StringIO(text, newline=""), header.line, None)
    reader = csv.reader(body, delimiter=header.separator, skipinitialspace=True, strict=True)
    width = len(header.cells)
    heading = header.cells[key]
    cells: list[str] = []
    lines: list[int] = []
    first = line = header.line + 1
    short = []  # the lines of rows that lack cells
    try:
        for row in reader:
            if len(row) < width and any(row):
                short.append(line)
            if (len(row) == width and row[key] and row[key] != heading) or _fit(row, header, line):
                cells += row
                lines.append(line)
            first, line = line, header.line + reader.line_num + 1
            if line > first + 1 and header.separator == "\t":
                _check_one_row(row, first)
    except (csv.Error, _ShortRow) as error:
        first_line, *others = islice(io.StringIO(text, newline=""), line - 1, None)
        has_rows = 2 * sum(one.count(header.separator) == width - 1 for one in others) > len(others)
        is_last = "end of data" in str(error) if isinstance(error, csv.Error) else next(body, None) is None
        if is_last and not has_rows and (not text.endswith(("\n", "\r")) or first_line.count('"') % 2):
            notes.append(f"left out the last row, on line {line}, which is cut short")
            return cells, lines
        if isinstance(error, _ShortRow):
            raise
        raise Invalid(f"line {line}: a quote is misplaced or never closed") from None
    is_open = lines and lines[-1] == first and not text.endswith(("\n", "\r", '"'))
    if is_open and len(lines) > 1 and (short == [first] or _ends_in_half_a_value(cells, header)):
        notes.append(
            f"left out the last row, on line {lines.pop()}, which is cut short. If it is not, end its line"
        )
        del cells[-width:]
    return cells, lines


class _ShortRow(Invalid):
    """A row lacks cells that are read."""


def _ends_in_half_a_value(cells: list[str], header: _Header) -> bool:
    """Many files lack their last line end, so the cell itself must show that it was cut: "0.", say."""
    *others, last = cells[len(header.cells) - 1 :: len(header.cells)]
    if last in others:
        return False
    if header.roles[-1] in ("group", "worker", "run"):
        return len(others) >= _MIN_ROWS_OF_A_WIDTH * len(set(others)) and any(
            one.startswith(last) for one in others
        )
    if header.roles[-1] not in (*VALUES, "outcome"):
        return False
    if not (own := _DECIMALS.fullmatch(last)):
        return bool(_HALF_A_VALUE.fullmatch(last))
    widths = [len(found[1] or "") for found in map(_DECIMALS.fullmatch, others) if found]
    return len(widths) >= _MIN_ROWS_OF_A_WIDTH and min(widths) > max(len(own[1] or ""), 1)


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
    needed = max(at for at, role in enumerate(header.roles) if role) + 1
    if len(row) < needed or "".join(row[width:]).strip():
        hint = "; quote a number that has a comma" if header.separator == "," and len(row) > width else ""
        raise (_ShortRow if len(row) < needed else Invalid)(
            f"line {line}: {len(row)} cells where the header has {width}, "
            f"in {shown(header.separator.join(row))}{hint}"
        )
    row[:] = (row + [""] * width)[:width]
    return True
