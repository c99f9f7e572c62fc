"""Catches a SIGTERM in the task's process, since Slurm, systemd and a shutdown send one to every process.

The process must live on, so that its rollouts can clean up. But the same signal ends their subprocesses, so
no later score may count. A Python handler can run after another thread has already scored, so the signal is
also read from the interpreter's wakeup socket, which is written at once.
"""

import contextlib
import os
import signal
import socket
import threading
from collections.abc import Callable


class Notices:
    """Make it on the main thread. `on_signal` is called on a thread of its own."""

    def __init__(self, on_signal: Callable[[], None]) -> None:
        self._on_signal, self._has_come = on_signal, False
        self._reader, self._writer = socket.socketpair()
        for end in self._reader, self._writer:
            end.setblocking(False)
        signal.set_wakeup_fd(self._writer.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGTERM, self._handle)
        # A forked helper must still end at SIGTERM, even at one that comes before it has first run.
        os.register_at_fork(before=_block, after_in_parent=_unblock, after_in_child=self._restore)

    def take(self) -> bool:
        """Whether a SIGTERM has come since the last call. One signal may be seen twice."""
        with contextlib.suppress(BlockingIOError):
            if signal.SIGTERM in self._reader.recv(4096):  # even if the team's own handler has it
                self._has_come = True
        has_come, self._has_come = self._has_come, False
        return has_come

    def _is_in_charge(self) -> bool:
        """The team's code may have set a handler of its own."""
        return signal.getsignal(signal.SIGTERM) == self._handle

    def _handle(self, *_: object) -> None:
        self._has_come = True  # the team's code may have taken the wakeup socket
        threading.Thread(target=self._on_signal, daemon=True).start()

    def _restore(self) -> None:
        if (other := signal.set_wakeup_fd(-1)) != self._writer.fileno():
            signal.set_wakeup_fd(other)
        if self._is_in_charge():
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        _unblock()


def _block() -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _unblock() -> None:
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
