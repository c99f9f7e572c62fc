"""Catches a SIGTERM in the task's process, since Slurm, systemd and a shutdown send one to every process.

The process must live on, so that its rollouts can clean up. But the same signal ends their subprocesses, so
no later score may count. A Python handler can run after another thread has already scored, so the signal is
also read from the interpreter's wakeup socket, which is written at once.

A process has one handler and one wakeup socket, and asyncio's `add_signal_handler` takes both. So in this
process `signal.signal` puts a team's handler of SIGTERM behind ours, and not in its place. Native code can
still take the handler, which `witness` covers.
"""

import contextlib
import os
import signal
import socket
import threading
from collections.abc import Callable
from functools import partial
from typing import Any

_set_handler = signal.signal


class Notices:
    """Make it on the main thread. `on_signal` is called on a thread of its own."""

    def __init__(self, on_signal: Callable[[], None]) -> None:
        self._on_signal, self._has_come = on_signal, False
        self._reader, self._writer = socket.socketpair()
        for end in self._reader, self._writer:
            end.setblocking(False)
        signal.set_wakeup_fd(self._writer.fileno(), warn_on_full_buffer=False)
        _set_handler(signal.SIGTERM, partial(self._handle, None))
        signal.signal = self._set_behind_ours
        # A forked helper must still end at SIGTERM, even at one that comes before it has first run.
        os.register_at_fork(before=_block, after_in_parent=_unblock, after_in_child=self._restore)

    def take(self) -> bool:
        """Whether a SIGTERM has come since the last call. One signal may be seen twice."""
        with contextlib.suppress(BlockingIOError):
            if signal.SIGTERM in self._reader.recv(4096):  # even if the team's own handler has it
                self._has_come = True
        has_come, self._has_come = self._has_come, False
        return has_come

    def _is_ours(self, handler: object) -> bool:
        return isinstance(handler, partial) and handler.func == self._handle

    def _set_behind_ours(self, signalnum: int, handler: Any) -> Any:
        if signalnum == signal.SIGTERM and callable(handler) and not self._is_ours(handler):
            handler = partial(self._handle, handler)
        return _set_handler(signalnum, handler)

    def _handle(self, teams_handler: Callable[..., object] | None, *arguments: object) -> None:
        self._has_come = True  # the team's code may have taken the wakeup socket
        threading.Thread(target=self._on_signal, daemon=True).start()
        if teams_handler:
            teams_handler(*arguments)

    def _restore(self) -> None:
        if (other := signal.set_wakeup_fd(-1)) != self._writer.fileno():
            signal.set_wakeup_fd(other)
        signal.signal, self._on_signal = _set_handler, lambda: None
        handler: Any = signal.getsignal(signal.SIGTERM)
        if self._is_ours(handler):
            _set_handler(signal.SIGTERM, handler.args[0] or signal.SIG_DFL)
        _unblock()


def _block() -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _unblock() -> None:
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
