"""The files to read: those named, and those in the folders named."""

import hashlib
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from fnmatch import fnmatch
from functools import cache, partial
from io import BufferedReader, BytesIO
from pathlib import Path
from typing import BinaryIO, NamedTuple, cast

from clippool.formats.table import listed
from clippool.model.errors import Invalid

_SUFFIXES = (".csv", ".tsv", ".json", ".jsonl", ".ndjson", ".eval")
# What the harnesses keep beside their logs: totals and indexes, with no samples.
_SUMMARIES = ("results_????-??-??T*.json", "logs.json", "listing.json", "eval-set.json")


class Source(NamedTuple):
    name: str
    open: Callable[[], AbstractContextManager[BinaryIO]]
    path: Path | None = None
    in_folder: bool = False  # it was found, not named

    def fingerprint(self) -> str:
        with self.open() as file:
            return hashlib.file_digest(cast(BufferedReader, file), "sha256").hexdigest()[:10]


def find(paths: Sequence[str], notes: list[str]) -> list[Source]:
    """Each file once. "-" is standard input."""
    sources: dict[Path | None, Source] = {}
    for text in paths:
        if text == "-":
            sources[None] = Source("standard input", partial(_replay, cache(sys.stdin.buffer.read)))
            continue
        is_folder = Path(text).is_dir()
        for path in _in_folder(Path(text), notes) if is_folder else [Path(text)]:
            sources.setdefault(path.resolve(), Source(str(path), _opener(path), path, is_folder))
    return list(sources.values())


def _replay(content: Callable[[], bytes]) -> BinaryIO:
    return BytesIO(content())


def _opener(path: Path) -> Callable[[], BinaryIO]:
    """A source may be opened twice, and a pipe gives its bytes only once."""
    return (lambda: path.open("rb")) if path.is_file() else partial(_replay, cache(path.read_bytes))


def _walk(folder: Path, seen: set[Path], notes: list[str]) -> Iterator[Path]:
    """Links are followed, and each folder is read once."""
    seen.add(folder.resolve())
    for path in sorted(folder.iterdir()):
        if path.name.startswith("."):
            continue
        if path.is_file():
            yield path
        elif not path.is_dir():
            notes.append(f"left out {path}, which is a broken link or no plain file")
        elif path.resolve() not in seen:
            yield from _walk(path, seen, notes)


def _in_folder(folder: Path, notes: list[str]) -> list[Path]:
    found = list(_walk(folder, set(folder.resolve().parents), notes))
    files = [path for path in found if not any(fnmatch(path.name, pattern) for pattern in _SUMMARIES)]
    times = {path.stem.rpartition("_")[2] for path in files}
    results = (path for path in found if fnmatch(path.name, _SUMMARIES[0]))
    if alone := [path.name for path in results if path.stem.rpartition("_")[2] not in times]:
        notes.append(f"left out the runs that have results and no samples: {listed(alone)}")
    if others := [path.name for path in files if path.suffix.lower() not in _SUFFIXES]:
        notes.append(f"left out the files of other kinds in {folder}: {listed(others)}")
    if len(others) == len(files):
        raise Invalid(f"{folder} has no file that ends in {', '.join(_SUFFIXES)}")
    return [path for path in files if path.suffix.lower() in _SUFFIXES]
