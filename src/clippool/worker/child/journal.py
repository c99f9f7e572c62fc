"""A process's end of its journal and its bell. `seated/messages.py` explains them."""

import contextlib
import os
import socket
import threading

import msgspec

from clippool.worker.messages import Record
from clippool.worker.printer import wait_to_write

_encode = msgspec.json.Encoder().encode


class Journal:
    """`lock` also guards the state that the records tell of, so that they are written in its order."""

    def __init__(self, pipe: int, parent: socket.socket) -> None:
        self._pipe, self._parent = pipe, parent
        self.lock = threading.RLock()
        self.is_forked = False
        os.set_blocking(pipe, False)
        os.register_at_fork(after_in_child=self._leave)

    def write(self, record: Record) -> None:
        """Hold `lock`."""
        data = _encode(record) + b"\n"
        while not self.is_forked:
            try:
                if (written := os.write(self._pipe, data)) == len(data):
                    return
                data = data[written:]
            except BlockingIOError:
                self.ring()
                wait_to_write(self._pipe)
            except BrokenPipeError:  # the worker has died, and the rollouts must still clean up
                return
            except OSError:  # the team's code has closed it, and nothing may run unrecorded
                os._exit(1)

    def tell(self, record: Record) -> None:
        """Write it, for the worker to read at once."""
        with self.lock:
            self.write(record)
        self.ring()

    def ring(self) -> None:
        with contextlib.suppress(OSError):
            self._parent.send(b"!", socket.MSG_DONTWAIT)

    def _leave(self) -> None:
        if not self.is_forked:
            self.is_forked, self.lock = True, threading.RLock()
            os.close(self._parent.detach())
