"""Numbers as people spell them. A file uses one decimal mark, and its own cells must show which."""

import math
import re
from collections.abc import Iterable
from itertools import compress, islice
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.formats.table import shown

BLANKS = {"", "null", "none", "na", "n/a", "#n/a"}
_TRUTHS = {"true": 1.0, "false": 0.0}
_TYPESET = str.maketrans("\u2212\uff0d\uff0e", "--.")  # a minus sign, and full-width marks
_MAX_PROOFS = 1000


def _proof_of(mark: str) -> re.Pattern[str]:
    """Finds a cell that proves `mark` is the decimal mark: 0,35 or 12,5 does, and 1,200 does not."""
    return re.compile(
        rf"[{mark}](?:(?<=\n0[{mark}])\d+|(?<=\n-0[{mark}])\d+|(?<=\d{{4}}[{mark}])\d+"
        rf"|\d{{1,2}}|\d{{4,}}|\d+[eE][+-]?\d+) *\n"
    )


_PROOFS = {mark: _proof_of(mark) for mark in ".,"}
_GROUPED = {
    mark: re.compile(rf"[+-]?[1-9]\d{{0,2}}(?:[{other} '\u2019\u00a0\u202f]\d{{3}})+(?:[{mark}]\d*)?")
    for mark, other in (".,", ",.")
}
_GROUP_MARKS = {mark: re.compile(rf"[^-\d{mark}]") for mark in ".,"}


class Column(NamedTuple):
    values: NDArray[np.float64]  # NaN where a cell is blank or unreadable
    blank: NDArray[np.bool_]
    unreadable: dict[int, str]  # row: cause


def decimal_mark(columns: Iterable[list[Any]]) -> str | None:
    """The mark that the cells prove. None if they have commas and prove neither."""
    text = "\n".join(["", *map(_text_of, columns), ""])
    if "," not in text:
        return "."
    proofs = {mark: len(list(islice(proof.finditer(text), _MAX_PROOFS))) for mark, proof in _PROOFS.items()}
    return max(proofs, key=proofs.__getitem__) if any(proofs.values()) else None


def doubtful_point(columns: Iterable[list[Any]]) -> str | None:
    """A cell like 1.200, if no other shows that its point is a decimal mark."""
    text = "\n".join(["", *map(_text_of, columns), ""])
    if "," in text or _PROOFS["."].search(text):
        return None
    return next((cell for cell in text.split("\n") if "." in cell and _GROUPED[","].fullmatch(cell)), None)


def _text_of(cells: list[Any]) -> str:
    return "\n".join(cells if set(map(type, cells)) == {str} else [c for c in cells if type(c) is str])


def read_column(name: str, cells: list[Any], mark: str | None) -> Column:
    return _read_plain(cells, mark) or _read_each(name, cells, mark)


def _read_plain(cells: list[Any], mark: str | None) -> Column | None:
    """The quick way, for a column with only bare numbers and empty cells."""
    kinds = set(map(type, cells))
    if bool in kinds or (mark == "," and (kinds != {str} or "." in "".join(cells))):
        return None
    if str in kinds and "_" in _text_of(cells):  # Python reads the name 1_0 as 10
        return None
    if mark == ",":
        cells = [cell.replace(",", ".") for cell in cells]
    blank = np.zeros(len(cells), bool)
    if type(None) in kinds or (str in kinds and not all(cells)):
        blank[:] = [cell is None or cell == "" for cell in cells]
    values = np.full(len(cells), math.nan)
    try:
        values[~blank] = np.fromiter(map(float, compress(cells, (~blank).tolist())), float)
    except (TypeError, ValueError, OverflowError):
        return None
    return Column(values, blank, {})


def _read_each(name: str, cells: list[Any], mark: str | None) -> Column:
    numbers, unreadable = [], {}
    for row, cell in enumerate(cells):
        try:
            numbers.append(_read_cell(cell, mark, truths=name.endswith("score")))
        except ValueError as error:
            unreadable[row] = f"{name} {shown(cell)} {error}"
            numbers.append(math.nan)
    return Column(np.array(numbers, float), np.array([number is None for number in numbers]), unreadable)


def _read_cell(cell: Any, mark: str | None, truths: bool) -> float | None:
    if cell is None or type(cell) is float:
        return cell
    text = str(cell).strip()
    if not text.isascii():
        text = text.translate(_TYPESET)
    foreign = "." in text if mark == "," else "," in text
    if not foreign and "_" not in text:
        try:
            return float(text.replace(",", "."))
        except ValueError:
            pass
    word = text.casefold()
    if word in BLANKS:
        return None
    if truths and word in _TRUTHS:
        return _TRUTHS[word]
    if _GROUPED[mark or "."].fullmatch(text):
        if mark is None and foreign:
            raise ValueError("is ambiguous: its comma may mark thousands or decimals; write it with no comma")
        return float(_GROUP_MARKS[mark or "."].sub("", text).replace(",", "."))
    if foreign and mark and re.fullmatch(r"[-+\d.,eE]+", text):
        raise ValueError(f"does not have the decimal {'comma' if mark == ',' else 'point'} of the other rows")
    raise ValueError("is not a number")
