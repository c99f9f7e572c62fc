"""Bytes that are gathered for a helper process, which maps the same pages. So there is one copy, not two."""

import io
import mmap
import os
import weakref
from contextlib import suppress
from typing import IO, Any, cast

SHARE_FROM_BYTES = 2**24


class _Shared(mmap.mmap):
    """Its pages stay out of a process that does not read them. A pickle of it is valid while it lives."""

    descriptor: int

    def __reduce__(self) -> tuple[Any, ...]:
        return _attach, (f"/proc/{os.getpid()}/fd/{self.descriptor}",)


def _attach(path: str) -> bytes:
    with open(path, "rb") as file:
        return contents_of(file)


def room_for(size_bytes: int) -> IO[bytes]:
    """A file in memory, for at most so many bytes."""
    if size_bytes >= SHARE_FROM_BYTES:
        with suppress(AttributeError, OSError):  # some builds of Python, and some sandboxes, lack the call
            return open(os.memfd_create("clippool"), "w+b")
    return io.BytesIO(bytes(size_bytes))  # growing it would copy it


def contents_of(file: IO[bytes]) -> bytes:
    """The whole file, with no copy. It may then be closed."""
    if isinstance(file, io.BytesIO):
        return file.getvalue()
    if not file.seek(0, os.SEEK_END):
        return b""
    shared = _Shared(file.fileno(), 0, access=mmap.ACCESS_READ)
    shared.descriptor = os.dup(file.fileno())
    weakref.finalize(shared, os.close, shared.descriptor)
    return cast(bytes, shared)
