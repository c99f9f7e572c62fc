"""The file operations that the archive needs, and checksums for what it writes with them."""

import errno
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from google_crc32c import value as crc32c

from clippool.model.files import open_to_read, sync_folder, write_whole

_CRC = struct.Struct("<I")
BAD_INODE = errno.EBADMSG, errno.EUCLEAN  # only fsck mends such a file, or removes it
UNREADABLE = errno.EIO, *BAD_INODE


class LaterFormat(RuntimeError):
    def __init__(self, what: object, version: int) -> None:
        super().__init__(f"{what} is in format {version}, which needs a later release of clippool")


def with_checksum(data: bytes) -> bytes:
    return data + _CRC.pack(crc32c(data) ^ 0xFFFFFFFF)  # inverted, or four zero bytes would pass as empty


def verified(stored: bytes) -> bytes | None:
    data = stored[: -_CRC.size]
    return data if stored[-_CRC.size :] == _CRC.pack(crc32c(data) ^ 0xFFFFFFFF) else None


def twice(data: bytes) -> bytes:
    """Two checksummed copies, for metadata that must survive a flipped bit."""
    return with_checksum(data) * 2


def either_copy(stored: bytes) -> bytes | None:
    half = len(stored) // 2
    return verified(stored[:half]) or verified(stored[half:])


class Folder(Protocol):
    """Files by name. Any thread may call."""

    def sizes(self) -> dict[str, int]: ...

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        """Short, or empty, where the file is missing or the medium has lost it."""

    def write(self, name: str, offset: int, data: bytes, *, sync: bool) -> None:
        """Raises `FileNotFoundError` if the file has gone."""

    def truncate(self, name: str, size: int) -> None:
        """Also syncs the file."""

    def replace(self, name: str, data: bytes) -> None:
        """Atomically and durably."""

    def remove(self, name: str) -> None: ...


class DiskFolder:
    """Keeps no file open, so a deleted one is noticed at once, and its space is freed.

    A file with a bad inode reads as empty. So does all that a failing file system will not open, but that may
    yet be whole. The folder then takes no more writes, which could replace it.
    """

    def __init__(self, path: Path) -> None:
        self._path, self._prefix, self._is_made = path, f"{path}/", False
        self._failed = ""  # the first path that the file system failed on
        with suppress(OSError):  # a full or failed disk can still be read
            self._make()

    def _make(self) -> None:
        if not self._is_made:
            self._path.mkdir(parents=True, exist_ok=True)
            for made in (self._path.parent, self._path.parent.parent):
                sync_folder(made)
            self._is_made = True

    def __str__(self) -> str:
        return str(self._path)

    def sizes(self) -> dict[str, int]:
        try:
            names = os.listdir(self._prefix)
        except OSError as error:
            self._note(error, lasting=())
            return {}
        return {name: self._size(name) for name in names}

    def _size(self, name: str) -> int:
        try:
            return os.stat(self._prefix + name).st_size
        except OSError as error:
            self._note(error)
            return 0

    def _note(self, error: OSError, lasting: tuple[int, ...] = BAD_INODE) -> None:
        """Raises an error that says nothing of the disk, such as a lack of descriptors."""
        if error.errno not in (errno.ENOENT, *UNREADABLE):
            raise error
        if error.errno not in (errno.ENOENT, *lasting):
            self._failed = self._failed or error.filename

    def require_sound(self) -> None:
        """After a failure, raises it again, or `FileNotFoundError` once it has passed."""
        if self._failed:
            with suppress(FileNotFoundError):
                os.listdir(self._prefix)
                os.stat(self._failed)
                os.close(open_to_read(self._failed))
            raise FileNotFoundError(f"{self._failed} was taken for lost, and must be read afresh")

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        try:
            descriptor = open_to_read(self._prefix + name)
        except OSError as error:
            self._note(error)
            return b""
        try:
            return os.pread(descriptor, os.fstat(descriptor).st_size if size is None else size, offset)
        except OSError:
            return b""
        finally:
            os.close(descriptor)

    def write(self, name: str, offset: int, data: bytes, *, sync: bool) -> None:
        self.require_sound()
        descriptor = os.open(self._prefix + name, os.O_WRONLY)
        try:
            done = 0
            while done < len(data):  # after a short write, the next one says why
                done += os.pwrite(descriptor, memoryview(data)[done:], offset + done)
            if sync:
                os.fdatasync(descriptor)
        finally:
            os.close(descriptor)

    def truncate(self, name: str, size: int) -> None:
        self.require_sound()
        with (self._path / name).open("r+b") as file:
            if file.seek(0, os.SEEK_END) != size:  # even then it would read the last page, which may be bad
                file.truncate(size)
            os.fsync(file.fileno())

    def replace(self, name: str, data: bytes) -> None:
        self.require_sound()
        self._make()
        write_whole(self._path / name, data)

    def remove(self, name: str) -> None:
        self.require_sound()
        try:
            (self._path / name).unlink(missing_ok=True)
        except OSError as error:
            if error.errno not in BAD_INODE:
                raise
