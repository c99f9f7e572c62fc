"""Writes a worker's output on a thread of its own, so that a full or closed output holds up nothing."""

import contextlib
import logging
import os
import select
import threading
from collections import deque

MAX_WAITING_BYTES = 8 * 1024 * 1024
STDOUT, STDERR = 1, 2


class Printer(logging.Handler):
    """Output is dropped while too much is waiting, and a line then says how much."""

    def __init__(self) -> None:
        super().__init__()
        self._waiting: deque[tuple[int, bytes]] = deque()
        self._bytes = self._dropped = 0
        self._changed = threading.Condition()
        threading.Thread(target=self._serve, daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        self.write(STDERR, self.format(record).encode(errors="replace") + b"\n")

    def write(self, file: int, data: bytes) -> None:
        with self._changed:
            if self._bytes > MAX_WAITING_BYTES:
                self._dropped += len(data)
                return
            self._waiting.append((file, data))
            self._bytes += len(data)
            self._changed.notify_all()

    def finish(self, wait_s: float) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._bytes, wait_s)

    def _serve(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._waiting)
                file, data = self._waiting.popleft()
            with contextlib.suppress(OSError):
                write_all(file, data)
            with self._changed:
                self._bytes -= len(data)
                if self._dropped and not self._waiting:
                    self.write(STDERR, b"\n[%d bytes of output were dropped]\n" % self._dropped)
                    self._dropped = 0
                self._changed.notify_all()


def write_all(file: int, data: bytes) -> None:
    while data:
        try:
            data = data[os.write(file, data) :]
        except BlockingIOError:
            wait_to_write(file)


def wait_to_write(file: int) -> None:
    (poll := select.poll()).register(file, select.POLLOUT)
    poll.poll()
