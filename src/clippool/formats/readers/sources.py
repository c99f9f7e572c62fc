"""The files to read: those named, and those in the folders named."""

import hashlib
import os
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from fnmatch import fnmatch
from functools import cache, partial
from io import BufferedReader, BytesIO
from pathlib import Path
from typing import BinaryIO, NamedTuple, cast

from clippool.formats.readers.indexes import LM_EVAL_RESULTS, is_index
from clippool.formats.table import listed
from clippool.model.errors import Invalid

_SUFFIXES = (".csv", ".tsv", ".json", ".jsonl", ".ndjson", ".eval", ".parquet")


class Torn(Invalid):
    """A file ends before its first whole record. The files beside it can still be read."""


class Source(NamedTuple):
    name: str
    open: Callable[[], AbstractContextManager[BinaryIO]]
    path: Path | None = None
    in_folder: bool = False  # it was found, not named

    def fingerprint(self) -> str:
        with self.open() as file:
            return hashlib.file_digest(cast(BufferedReader, file), "sha256").hexdigest()[:10]


@contextmanager
def naming(sources: Sequence[Source]) -> Iterator[None]:
    """Say in any error which files it is about."""
    try:
        yield
    except Invalid as error:
        name = sources[0].name if len(sources) == 1 else f"{len(sources):,} files"
        raise type(error)(f"{name}: {error}") from None


def short_names(names: list[str], known: Sequence[str]) -> list[str]:
    """Each file's path within their common folder. Any of the `known` files keeps the name that it had."""
    paths = list(map(os.path.abspath, names))
    folder, kept = os.path.commonpath(list(map(os.path.dirname, paths))), set(known)

    def short(path: str) -> str:
        parts = path.split(os.sep)
        ends = (os.sep.join(parts[at:]) for at in range(len(parts)))
        return next(filter(kept.__contains__, ends), path[len(folder) :].lstrip(os.sep))

    return list(map(short, paths))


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
    if _is_harbor_trial(folder):  # the rest is the agent's and the verifier's, in any format
        yield from filter(Path.is_file, [folder / "config.json", folder / "result.json"])
        return
    for path in sorted(folder.iterdir()):
        if path.name.startswith("."):
            continue
        if path.is_file():
            yield path
        elif not path.is_dir():
            notes.append(f"left out {path}, which is a broken link or no plain file")
        elif path.resolve() not in seen:
            yield from _walk(path, seen, notes)


def _is_harbor_trial(folder: Path) -> bool:
    config = folder / "config.json"
    return config.is_file() and all(key in config.read_bytes() for key in (b'"trial_name"', b'"task"'))


def _in_folder(folder: Path, notes: list[str]) -> list[Path]:
    found = list(_walk(folder, set(folder.resolve().parents), notes))
    indexes = set(filter(is_index, found))
    files = [path for path in found if path not in indexes]
    times = {path.stem.rpartition("_")[2] for path in files}
    results = (path for path in sorted(indexes) if fnmatch(path.name, LM_EVAL_RESULTS))
    if alone := [path.name for path in results if path.stem.rpartition("_")[2] not in times]:
        notes.append(f"left out the runs that have results and no samples: {listed(alone)}")
    if others := [path.name for path in files if path.suffix.lower() not in _SUFFIXES]:
        notes.append(f"left out the files of other kinds in {folder}: {listed(dict.fromkeys(others))}")
    if len(others) == len(files):
        raise Invalid(f"{folder} has no file that ends in {', '.join(_SUFFIXES)}")
    return [path for path in files if path.suffix.lower() in _SUFFIXES]
