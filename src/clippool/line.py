"""Carries news from a process's descendants to it, and never makes one wait.

All append to one file that has no name, and then ring a bell: a socket, which also tells them whether the
reader lives. A writer may be killed in mid-write, so each piece of news is base64 between two newlines.
"""

import binascii
import errno
import mmap
import os
import socket
import tempfile
from collections.abc import Iterator
from contextlib import suppress

with suppress(ModuleNotFoundError):  # Windows has no lines. Elsewhere, one may be made in a fork's hook
    import fcntl

READ_BYTES = 2**20  # at a time, and the unit in which the file's space is given back


def _identity(descriptor: int) -> tuple[int, int] | None:
    try:
        status = os.fstat(descriptor)
    except OSError:
        return None
    return status.st_dev, status.st_ino


def _new_file() -> int:
    try:
        file = os.memfd_create("clippool-children")
    except (AttributeError, OSError):
        file, path = tempfile.mkstemp()
        os.unlink(path)
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
    return file


class Line:
    """The writers' end. It never closes a descriptor, since the number may be another file's by then."""

    def __init__(self, file: int, bell: int) -> None:
        self.file, self.bell = file, bell
        self._identities = _identity(file), _identity(bell)
        self._has_reader = True

    @property
    def is_open(self) -> bool:
        """A daemon closes what it inherited, and then uses the numbers again."""
        return self._has_reader and self._identities == (_identity(self.file), _identity(self.bell))

    def write(self, news: bytes) -> bool:
        """Whether a living process has it."""
        text = b"\n" + binascii.b2a_base64(news)
        try:
            if not self.is_open or os.write(self.file, text) < len(text):
                return False
        except OSError:  # there is no room
            return False
        try:
            os.write(self.bell, b".")
        except OSError as error:
            self._has_reader = error.errno in (errno.EAGAIN, errno.ENOBUFS)  # which has yet to hear a ring
        return self._has_reader


class Reader:
    """`bell` is readable when there is news. Empty it before `read`."""

    def __init__(self) -> None:
        hearing, ringing = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
        with hearing, ringing:
            hearing.setblocking(False)
            ringing.setblocking(False)
            self.line = Line(_new_file(), ringing.detach())
            self.bell = hearing.detach()
        self._read_to = self._freed_to = 0
        self._unfinished = b""

    def read(self) -> Iterator[bytes]:
        """All that was written before the call. A killed writer's last piece may be cut short."""
        size = os.fstat(self.line.file).st_size
        while self._read_to < size and (chunk := os.pread(self.line.file, READ_BYTES, self._read_to)):
            self._read_to += len(chunk)
            *pieces, self._unfinished = (self._unfinished + chunk).split(b"\n")
            self._free()
            for piece in filter(None, pieces):
                with suppress(binascii.Error):
                    yield binascii.a2b_base64(piece)

    def _free(self) -> None:
        if (end := self._read_to - self._read_to % READ_BYTES) > self._freed_to:
            start, self._freed_to = self._freed_to, end
            # Only Linux can punch a hole.
            with (
                suppress(AttributeError, OSError),
                mmap.mmap(self.line.file, end - start, offset=start) as read,
            ):
                read.madvise(mmap.MADV_REMOVE)
