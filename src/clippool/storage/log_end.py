"""A note of where the log ended when it last confirmed anything.

The log cannot tell that by itself: a last block that was lost looks like one that was torn, or never written.
The note is written once a block is durable and before it is confirmed, and is not synced. So it is never
ahead of a sound log, and it is exact for as long as the machine stays up.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path

from clippool.model.files import PAGE_BYTES
from clippool.storage.folder import either_copy, twice

_END = struct.Struct("<QQ")
_NOTE_BYTES = len(twice(bytes(_END.size)))


class LogEnd:
    def __init__(self, folder: Path) -> None:
        self._path, self._descriptor = folder / "end", -1

    def read(self) -> tuple[int, int] | None:
        """A segment and an offset in it, if the note can be read."""
        with suppress(OSError):
            if stored := either_copy(self._path.read_bytes()[:_NOTE_BYTES]):
                segment, at = _END.unpack(stored)
                return segment, at
        return None

    def reserve(self) -> None:
        """Make room for the note, and keep what it says."""
        if self._descriptor < 0:
            self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
        if os.fstat(self._descriptor).st_size < PAGE_BYTES:
            self._write(b"")

    def write(self, segment: int, at: int) -> None:
        self._write(twice(_END.pack(segment, at)))

    def _write(self, note: bytes) -> None:
        """A whole page is written, so that a bad one need not be read first."""
        if os.pwrite(self._descriptor, note.ljust(PAGE_BYTES, b"\0"), 0) < PAGE_BYTES:
            raise OSError("a write to the log was cut short")
