"""The cells of files under the files' own headings. Every reader gives one of these."""

import re
import unicodedata
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache
from itertools import accumulate, chain, count
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.formats.plan import Headings, Plan

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]

PLAIN = Plan(format="a table")
FILE = "(file)"  # a column that every table has

_PUNCTUATION = re.compile(r"[\W_]+")
_WHOLE = re.compile(r"(\d+(\.0)?)?")
_MAX_HEADINGS = 300  # that are looked at unasked. Any path can be asked for
_MAX_DEPTH = 3
_MAX_SHOWN_CHARS = 60
_MAX_SHOWN_NAMES = 12


@lru_cache(maxsize=4096)
def plain(heading: str) -> str:
    """A heading without its letter case, spaces and punctuation, which do not matter."""
    return _PUNCTUATION.sub("", heading).casefold()


class Labels(NamedTuple):
    """A column of names. Row i has `texts[code[i]]`, which is "" if its cell is blank."""

    code: Ints
    texts: list[str]

    def at(self, rows: Ints) -> list[str]:
        return [self.texts[at] for at in self.code[rows].tolist()]

    def where(self, test: Callable[[str], Any]) -> Mask:
        return np.array([bool(test(text)) for text in self.texts], bool)[self.code]


@dataclass
class Table:
    columns: dict[str, list[Any]]  # a cell may be an object or a list
    place: Callable[[int], str]  # where a row is in the files, such as "line 7"
    declared: Plan = field(default_factory=lambda: PLAIN)  # what the format says that its columns mean
    notes: list[str] = field(default_factory=list)
    files: list[str] = field(default_factory=lambda: [""])
    starts: list[int] = field(default_factory=lambda: [0])  # the first row of each file
    is_whole: bool = False  # it lists every rollout that was planned for its tasks
    is_log: bool = False  # its reader has applied the user's options, so `declared` is the whole plan
    has_reruns: bool = False  # its reader left out files that later ones replace
    harness_mean: float | None = None
    reducers: dict[str, str] = field(default_factory=dict)  # by suite: what became of each task's epochs
    filters: frozenset[str] = (
        frozenset()
    )  # lm-eval's that its scores are of, and "" if each is its task's first
    datasets: dict[str, str] = field(default_factory=dict)  # of lm-eval's tasks that it has whole: a digest
    lower_is_better: frozenset[str] = frozenset()  # the metrics of which its harness says so
    notes_on_rows: Callable[["Table"], list[str]] | None = None  # of those that are selected in the end
    read_epochs: Callable[[], "Table"] | None = None  # if its rows are reduced ones
    read_inputs: Callable[[], list[str]] | None = None  # what each row's task asked, or ""
    dataset_size: int = 0  # the largest of its tasks', of which it may have only a part
    _labels: dict[Headings, Labels] = field(default_factory=dict, init=False)

    def __len__(self) -> int:
        return len(next(iter(self.columns.values()), ()))

    @cached_property
    def headings(self) -> list[str]:
        """The columns, and then the dotted paths into their objects, the shallowest first."""
        found = list(self.columns)
        for heading in found:
            has_metrics = plain(heading.partition(".")[0]) in ("score", "scores", "metrics")
            if heading.count(".") < _MAX_DEPTH and len(found) < _MAX_HEADINGS * (1 + has_metrics):
                cells = self.cells(heading)
                if has_metrics and list in set(map(type, cells)):
                    cells = [one for cell in cells for one in (cell if type(cell) is list else [cell])]
                if dict in set(map(type, cells)):
                    keys = dict.fromkeys(chain.from_iterable(cell for cell in cells if type(cell) is dict))
                    found += [f"{heading}.{key}" for key in keys][:_MAX_HEADINGS]
        return list(dict.fromkeys(found))

    def cells(self, path: str) -> list[Any]:
        """None for each row that lacks the column or dotted path."""
        if path in self.columns:
            return self.columns[path]
        if path == FILE:
            return list(np.repeat(np.array(self.files, object), np.diff([*self.starts, len(self)])))
        for heading, cells in self.columns.items():
            if path.startswith(f"{heading}."):
                rest = path[len(heading) + 1 :]
                return [dig(cell, rest) for cell in cells]
        return [None] * len(self)

    def find(self, name: str) -> Headings:
        """The headings that spell this name. Of two that disagree, the exact one."""
        if name == FILE:
            return (FILE,)
        alike = [one for one in self.columns if plain(one) == plain(name)]
        if not alike and "." in name:
            is_there = any(cell is not None for cell in self.cells(name))
            alike = [name] if is_there else [one for one in self.headings if plain(one) == plain(name)]
        alike.sort(key=lambda one: one != name)
        return tuple(one for one in alike if one == alike[0] or self.clash(alike[0], one) is None)

    def clash(self, one: str, other: str) -> int | None:
        """The first row in which two columns both have a value, and not the same one."""
        pairs = enumerate(zip(self.cells(one), self.cells(other), strict=True))
        return next((row for row, (a, b) in pairs if a != b and a is not None and b is not None), None)

    def merged(self, headings: Headings) -> list[Any]:
        """Each row's first value under any of these."""
        cells = self.cells(headings[0])
        for other in headings[1:]:
            cells = [new if old is None else old for old, new in zip(cells, self.cells(other), strict=True)]
        return cells

    def labels(self, headings: Headings) -> Labels:
        if not headings:
            return Labels(np.zeros(len(self), np.int64), [""])
        if headings not in self._labels:
            self._labels[headings] = labels_of(self.merged(headings))
        return self._labels[headings]


def dig(value: Any, path: str) -> Any:
    """The value at a dotted path, or None. A key may hold dots itself, and a list gives a list.

    >>> dig({"a": [{"b.c": 1}, {}]}, "a.b.c"), dig({"a": [4, 5]}, "a.1")
    ([1, None], 5)
    """
    if type(value) is list:
        if not path.partition(".")[0].isdecimal():
            return [dig(one, path) for one in value]
        value = {str(at): one for at, one in enumerate(value)}
    if type(value) is not dict:
        return None
    key = path
    while key and key not in value:
        key = key.rpartition(".")[0]
    return value.get(key) if key == path else dig(value[key], path[len(key) + 1 :]) if key else None


def labels_of(cells: list[Any]) -> Labels:
    """Cells as names. An accent is the same however it is composed, and a data frame's 7.0 is the id 7."""
    if not set(map(type, cells)) <= {str, int, type(None)}:
        cells = [None if cell is None else str(cell) for cell in cells]
    index: dict[Any, int] = defaultdict(count().__next__)  # numbers each new cell as it is met
    code = np.fromiter(map(index.__getitem__, cells), np.int64, len(cells))
    texts = ["" if cell is None else str(cell).strip() for cell in index]
    known = set(texts)
    if any(text.endswith(".0") for text in texts) and all(map(_WHOLE.fullmatch, texts)):
        texts = [whole if (whole := text.removesuffix(".0")) in known else text for text in texts]
    elif not all(map(str.isascii, texts)):
        firsts: dict[str, str] = {}
        texts = [firsts.setdefault(unicodedata.normalize("NFC", text), text) for text in texts]
    elif len(known) == len(texts):
        return Labels(code, texts)
    index = {text: at for at, text in enumerate(dict.fromkeys(texts))}
    return Labels(np.array([index[text] for text in texts], np.int64)[code], list(index))


def combined(*codes: Ints) -> Ints:
    """One code from 0 up for each distinct combination of these, in their sorted order."""
    key = np.zeros(len(codes[0]), np.int64)
    for code in codes:
        if len(code) and (span := int(np.ptp(code)) + 1) > 1:
            key = key * span + (code - code.min())
            if key.max() > 4 * len(key):
                key = np.unique(key, return_inverse=True)[1]
            else:
                key = (np.cumsum(np.bincount(key) > 0) - 1)[key]
    return key


def distinct(*codes: Ints) -> int:
    return int(combined(*codes).max(initial=-1)) + 1


def first_rows(key: Ints) -> Ints:
    """The first row with each code."""
    firsts = np.full(key.max(initial=-1) + 1, len(key))
    np.minimum.at(firsts, key, np.arange(len(key)))
    return firsts


def composed(parts: Sequence[Labels]) -> Labels:
    """Several columns as one name, such as "math/algebra"."""
    if len(parts) == 1:
        return parts[0]
    key = combined(*(part.code for part in parts))
    firsts = first_rows(key)
    names = zip(*(part.at(firsts) for part in parts), strict=True)
    code, texts = labels_of(["/".join(filter(None, own)) for own in names])
    return Labels(code[key], texts)


def take(table: Table, rows: list[int]) -> Table:
    """These rows, which are in order."""
    return replace(
        table,
        columns={name: [cells[row] for row in rows] for name, cells in table.columns.items()},
        place=lambda row: table.place(rows[row]),
        starts=[bisect_left(rows, start) for start in table.starts],
        notes=list(table.notes),
    )


def join(tables: dict[str, Table]) -> Table:
    """The files' rows one after another. The keys name the files."""
    names, parts = list(tables), list(tables.values())
    if len(parts) == 1:
        return replace(parts[0], files=names)
    *starts, _ = accumulate(map(len, parts), initial=0)

    def place(row: int) -> str:
        at = bisect_right(starts, row) - 1
        return f"{names[at]}, {parts[at].place(row - starts[at])}"

    columns = {
        name: list(chain.from_iterable(part.columns.get(name) or [None] * len(part) for part in parts))
        for name in dict.fromkeys(name for part in parts for name in part.columns)
    }
    notes = [f"{name}: {note}" for name, part in tables.items() for note in part.notes]
    return Table(columns, place, notes=notes, files=names, starts=starts)


def shown(value: Any) -> str:
    """A user's value, short and with control characters escaped."""
    text = repr(value)
    return text if len(text) <= _MAX_SHOWN_CHARS else text[:_MAX_SHOWN_CHARS] + "..."


def listed(values: Iterable[Any]) -> str:
    items = list(values)
    more = f" and {len(items) - _MAX_SHOWN_NAMES:,} more" if len(items) > _MAX_SHOWN_NAMES else ""
    return ", ".join(map(shown, items[:_MAX_SHOWN_NAMES])) + more if items else "none"
