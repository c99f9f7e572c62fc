"""CSV and TSV, as programs and spreadsheets save them."""

import csv
import io
from itertools import islice
from typing import NamedTuple

from clippool.formats.headings import Named, check_found, name_columns
from clippool.formats.rules import Rules
from clippool.formats.table import Table, raw_column, shown
from clippool.model.errors import Invalid

_SEPARATORS = ",;\t|"
_SUMMARY_LABELS = {"total", "totals", "grand total", "average"}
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
    while lines and (label := _summary_label(cells[-width:], cells[-2 * width : -width])):
        notes.append(f"left out line {lines.pop()}, the {shown(label)} row")
        del cells[-width:]
    columns: dict[str, list[str]] = {}
    for at, name in enumerate(header.names):
        if name in columns:
            raise Invalid(f"line {header.line}: two columns give the {name}; remove or rename one")
        if name is not None:
            columns[name] = cells[at::width]
        columns[raw_column(header.cells[at], name)] = columns[name] if name else cells[at::width]
    return Table(columns, lambda row: f"line {lines[row]}", metrics=header.named.metrics, notes=notes)


def _summary_label(row: list[str], above: list[str]) -> str | None:
    """What a spreadsheet's closing row starts with, unless that is just a value of its column."""
    label = next((cell for cell in row if cell), "")
    return label if label.strip(" :").casefold() in _SUMMARY_LABELS and label not in above else None


def _find_header(text: str, rules: Rules) -> _Header:
    """The line and separator that give the most known column names. Lines above it are titles."""
    candidates = []
    for number, line in enumerate(islice(io.StringIO(text, newline=""), _MAX_TITLE_LINES), 1):
        for separator in _SEPARATORS if line.strip() else "":
            cells = next(csv.reader([line], delimiter=separator, skipinitialspace=True))
            candidates.append(_Header(number, separator, cells, name_columns(cells, rules)))
    blank = _Header(0, ",", [], name_columns([], rules))
    best = max(candidates, key=lambda header: (header.rank, len(header.cells)), default=blank)
    check_found(best.named, best.cells, rules)
    return best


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
            line = header.line + reader.line_num + 1
    except csv.Error:
        raise Invalid(f"line {line}: a quote is misplaced or never closed") from None
    return cells, lines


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
