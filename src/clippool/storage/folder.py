"""The file operations that the archive needs, and checksums for what it writes with them."""

import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from google_crc32c import value as crc32c

from clippool.model.files import open_to_read, sync_folder, write_whole

_CRC = struct.Struct("<I")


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
    """Keeps no file open, so a deleted one is noticed at once, and its space is freed."""

    def __init__(self, path: Path) -> None:
        self._path, self._prefix, self._is_made = path, f"{path}/", False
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
        if not self._path.exists():
            return {}
        return {entry.name: entry.stat().st_size for entry in os.scandir(self._path)}

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        try:
            descriptor = open_to_read(self._prefix + name)
        except FileNotFoundError:
            return b""
        try:
            return os.pread(descriptor, os.fstat(descriptor).st_size if size is None else size, offset)
        except OSError:
            return b""
        finally:
            os.close(descriptor)

    def write(self, name: str, offset: int, data: bytes, *, sync: bool) -> None:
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
        with (self._path / name).open("r+b") as file:
            if file.seek(0, os.SEEK_END) != size:  # even then it would read the last page, which may be bad
                file.truncate(size)
            os.fsync(file.fileno())

    def replace(self, name: str, data: bytes) -> None:
        self._make()
        write_whole(self._path / name, data)

    def remove(self, name: str) -> None:
        (self._path / name).unlink(missing_ok=True)
