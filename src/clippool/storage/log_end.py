"""A note of where the log ended when it last confirmed anything.

The log cannot tell that by itself: a last block that was lost looks like one that was torn, or never written.
The note is written once a block is durable and before it is confirmed, and is not synced. So it is never
ahead of a sound log, and it is exact for as long as the machine stays up.

That note lies beside the log, so an old copy of the folder has an old note to match. The *witness* is a
second one that is kept off the disk.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path

from clippool.model.files import PAGE_BYTES
from clippool.storage.folder import either_copy, twice
from clippool.storage.off_disk import OffDiskNote

_END = struct.Struct("<QQ")
_NOTE_BYTES = len(twice(bytes(_END.size)))


class LogWitness:
    def __init__(self, note: OffDiskNote, supervision_id: str) -> None:
        self._note, self._supervision_id = note, supervision_id.encode()

    def witnessed_id(self, segment: int, at: int) -> str | None:
        """The `supervision_id` of the last run, if a log that ends here has all which that run confirmed.

        Each run starts a segment, so a later segment may be of a run that the witness did not see.
        """
        if not (note := self._note.read()):
            return None
        noted_segment, noted_at = _END.unpack_from(note)
        return note[_END.size :].decode() if segment == noted_segment and at >= noted_at else None

    def write(self, segment: int, at: int) -> None:
        self._note.write(_END.pack(segment, at) + self._supervision_id)

    def withdraw(self) -> None:
        """Call when a write has failed, since the log may then read as whole and not be."""
        self._note.write(b"")


class LogEnd:
    def __init__(self, folder: Path, witness: LogWitness | None = None) -> None:
        self._path, self._descriptor, self.witness = folder / "end", -1, witness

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
        if self.witness:
            self.witness.write(segment, at)

    def _write(self, note: bytes) -> None:
        """A whole page is written, so that a bad one need not be read first."""
        write_all(self._descriptor, note.ljust(PAGE_BYTES, b"\0"), 0)


def write_all(descriptor: int, data: bytes | memoryview, at: int) -> None:
    """After a short write, the next one says what stopped it."""
    while (written := os.pwrite(descriptor, data, at)) < len(data):
        if not written:
            raise OSError("a write to the log was cut short")
        data, at = memoryview(data)[written:], at + written
