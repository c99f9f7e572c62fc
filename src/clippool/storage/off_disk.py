"""Small notes about a node's data folder that are kept in the machine's memory, and not in the folder.

A note outlasts every process of the node, and is gone after a reboot. Putting an old copy of the folder in
place does not take the note back with it. So a note of where a log ended is a *witness*: it shows whether the
log that a starting node finds is the one that it left. Writing a note is one system call, with no sync.
"""

import hashlib
import logging
import os
import stat
from contextlib import suppress
from pathlib import Path

from clippool.model.files import PAGE_BYTES
from clippool.storage.folder import verified, with_checksum
from clippool.wire.frames import LENGTH, with_length

SHARED_MEMORY = Path("/dev/shm")

logger = logging.getLogger(__name__)


def _folder() -> Path:
    """This user's own folder. Any user may create names beside it, so its owner is checked."""
    folder = SHARED_MEMORY / f"clippool-{os.getuid()}"
    folder.mkdir(0o700, exist_ok=True)
    found = folder.lstat()
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.getuid() or found.st_mode & 0o077:
        raise PermissionError(f"{folder} is not this user's alone")
    return folder


def _prefix(data_dir: Path) -> str:
    return hashlib.sha256(os.fsencode(os.path.abspath(data_dir))).hexdigest()[:32]


def forget_notes(data_dir: Path) -> None:
    """Do to a stopped node's notes what a reboot does."""
    with suppress(OSError):
        for path in _folder().glob(f"{_prefix(data_dir)}-*"):
            path.unlink()


class OffDiskNote:
    """One note of the node whose data is in `data_dir`. Where none can be kept, it always reads as empty."""

    def __init__(self, data_dir: Path, name: str) -> None:
        self._descriptor = -1
        try:
            descriptor = os.open(_folder() / f"{_prefix(data_dir)}-{name}", os.O_RDWR | os.O_CREAT, 0o600)
            os.posix_fallocate(descriptor, 0, PAGE_BYTES)  # so that no later write fails for lack of room
            self._descriptor = descriptor
        except OSError as error:
            logger.warning("a restart will count as a reboot, since no witness can be kept: %s", error)

    def read(self) -> bytes:
        if self._descriptor < 0:
            return b""
        page = os.pread(self._descriptor, PAGE_BYTES, 0).ljust(LENGTH.size, b"\0")
        return verified(page[LENGTH.size :][: LENGTH.unpack_from(page)[0]]) or b""

    def write(self, note: bytes) -> None:
        if self._descriptor >= 0:
            os.pwrite(self._descriptor, with_length(with_checksum(note))[:PAGE_BYTES], 0)
