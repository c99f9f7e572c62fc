"""Damages a node's files as a disk would. They are opaque bytes here: only their names are looked at."""

import contextlib
import os
import random
import re
import shutil
import struct
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

from clippool.model.errors import ClippoolError
from clippool.model.spec import key_of
from clippool.storage.blocks import read_segment

MAX_TORN_BYTES = 4096
PAGE_BYTES = 16_384
FLIPS_PER_FILE = 3
MAX_SEARCHED_JOBS = 40

Target = Literal["anywhere", "keys", "values"]

_LOG = re.compile(r"\.(log|wal)$")


def files(folder: Path) -> list[Path]:
    """Every file that holds anything. A running node may delete one at any time."""
    found = []
    for path in [folder, *sorted(folder.rglob("*"))]:
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and path.stat().st_size and "ledger.aside" not in path.parts:
                found.append(path)
    return found


def _some(paths: list[Path], what: str, folder: Path) -> list[Path]:
    """A fault that finds nothing to damage must not pass for one that was survived."""
    if not paths:
        raise ClippoolError(f"{folder} has no {what} to damage")
    return paths


def newest_logs(folder: Path, *, ledger: bool) -> list[Path]:
    roots = folder.glob("*" if ledger else "reducer-*")
    logs = [[path for path in files(root) if _LOG.search(path.name) and _written(path)] for root in roots]
    return _some(
        [max(some, key=lambda path: path.stat().st_mtime_ns) for some in logs if some], "log", folder
    )


def archives(folder: Path) -> list[Path]:
    """Where each reducer keeps closed jobs."""
    return _some(list(folder.glob("reducer-*/archive")), "archive", folder)


def delete(path: Path) -> None:
    shutil.rmtree(path) if path.is_dir() else path.unlink()


def _written(path: Path) -> bytes:
    return path.read_bytes().rstrip(b"\0")


def _end_of(log: Path) -> int:
    """A reducer's file may hold what is left of an earlier segment, after its last block."""
    found = read_segment(int(log.stem), log.read_bytes()).end if log.suffix == ".log" else 0
    return found or len(_written(log))


def _overwrite(path: Path, at: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(max(at, 0))
        file.write(data)


def empty(folder: Path) -> None:
    """The folder itself stays, as it may be a mount."""
    for entry in folder.iterdir():
        delete(entry)


def copy(source: Path, target: Path) -> None:
    """Space that a file has only reserved takes none in the copy."""
    target.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "-a", "--sparse=always", f"{source}/.", target], check=True)


def spoil_end(log: Path, how: str, draw: random.Random) -> None:
    """`partial` adds part of a write. The others lose synced bytes too."""
    end, back = _end_of(log), draw.randint(1, MAX_TORN_BYTES)
    match how:
        case "torn":
            os.truncate(log, max(end - back, 0))
        case "corrupt":
            _overwrite(log, end - back, draw.randbytes(draw.randint(1, 64)))
        case "partial":
            _overwrite(log, end + 8 - end % 8, draw.randbytes(700))
        case "cut":
            os.truncate(log, max(end - draw.randrange(20_000, 60_000), 0))
        case "holed":
            _overwrite(log, (end - 20_000) // 4096 * 4096, bytes(4096))


def zero_page(archive: Path, place: float | int) -> None:
    """In each of its files, one of the pages in use: by its number, or by a share of the way through."""
    for path in files(archive):
        data = path.read_bytes()
        used = [at for at in range(0, len(data), PAGE_BYTES) if data[at : at + PAGE_BYTES].strip(b"\0")]
        for at in used[place if isinstance(place, int) else int(place * len(used)) :][:1]:
            _overwrite(path, at, bytes(min(PAGE_BYTES, len(data) - at)))


def spellings(target: Target, jobs: Sequence[tuple[str, float | None]]) -> Iterator[bytes]:
    """The usual ways to store the ids or the estimates of these jobs."""
    for job, estimate in jobs[:MAX_SEARCHED_JOBS]:
        if target == "keys":
            key = key_of(job)
            yield from (job.encode(), key.to_bytes(8, "big"), key.to_bytes(8, "little"), b"%016x" % key)
        elif target == "values" and estimate and len(repr(estimate)) > 8:  # a round one may be anything
            yield from (struct.pack("<d", estimate), struct.pack(">d", estimate), repr(estimate).encode())


def flip_bits(path: Path, wanted: Sequence[bytes], draw: random.Random) -> int:
    """In every copy of a few of the wanted strings; if the file has none, in a few bytes that are in use.

    Returns how many bits fell in wanted strings.
    """
    data = _written(path)
    present = [one for one in wanted if one in data]
    chosen = draw.sample(present, min(len(present), FLIPS_PER_FILE))
    places = [
        found.start() + draw.randrange(len(one))
        for one in chosen
        for found in re.finditer(re.escape(one), data)
    ]
    aimed = len(places)
    while data and not aimed and len(places) < FLIPS_PER_FILE:
        used = re.compile(rb"[^\0]").search(data, draw.randrange(len(data)))
        places += [used.start()] if used else []
    for at in places:
        _overwrite(path, at, bytes([data[at] ^ 1 << draw.randrange(8)]))
    return aimed
