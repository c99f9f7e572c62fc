"""Files on a disk that may lose power, fill up or fail."""

import errno
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

LACK_OF_ROOM = "room on its disk"
PAGE_BYTES = 4096
_READ_BYTES = 256 * PAGE_BYTES


def write_whole(path: Path, content: bytes, mode: int = 0o600) -> None:
    partial = path.with_name(path.name + ".partial")
    with open(os.open(partial, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    partial.replace(path)
    sync_folder(path.parent)


def open_to_read(path: str | Path, flags: int = os.O_RDONLY) -> int:
    """An `opener` that leaves the time of access alone. Noting it is a write, which hangs with the disk."""
    try:
        return os.open(path, flags | getattr(os, "O_NOATIME", 0))
    except PermissionError:  # only the file's owner may ask that
        return os.open(path, flags)


def pieces_of(path: Path) -> Iterator[bytes | None]:
    """The file's contents in order, with None for each page that the disk cannot read."""
    with open(path, "rb", buffering=0, opener=open_to_read) as file:
        at, size, careful_until = 0, os.fstat(file.fileno()).st_size, 0
        while at < size:
            try:
                piece = os.pread(file.fileno(), PAGE_BYTES if at < careful_until else _READ_BYTES, at)
            except OSError:
                if at >= careful_until:
                    careful_until = at + _READ_BYTES
                    continue
                piece = None
            if piece == b"":
                return
            yield piece
            at += len(piece) if piece else PAGE_BYTES


def is_for_lack_of_room(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def why_unwritable(error: OSError) -> str:
    """What a process waits for after this error."""
    what = LACK_OF_ROOM if is_for_lack_of_room(error) else "its disk to take writes"
    return f"{what}: {error.strerror or error}"


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_folder(folder: Path, mode: int = 0o777) -> None:
    """Make it and its parents, if they are missing, so that they outlast a power cut."""
    folder.mkdir(mode, parents=True, exist_ok=True)
    device = folder.stat().st_dev
    for parent in folder.resolve().parents:  # all, since an earlier try may have been cut short
        with suppress(OSError):  # it may be another user's, or on a disk that can only be read
            if parent.stat().st_dev == device:
                sync_folder(parent)
