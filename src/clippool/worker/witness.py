"""Shows a worker that a SIGTERM or SIGINT went to all of its processes, whatever the team's code did with it.

A native library can take over the handler in the task's process, and `notice` then sees nothing. So the
worker keeps one more child, the *witness*, which blocks both and runs no team's code. A signal is pending
there from the moment that it is sent, so the witness cannot answer too early.
"""

import os
import signal
import socket
import sys

_PROGRAM = """
import os, signal
try:
    while os.read(0, 1):
        has_come = [signal.sigwait([number]) for number in signal.sigpending()]
        os.write(0, b"1" if has_come else b"0")
except ConnectionError:  # the worker was killed
    pass
"""


class Witness:
    def __init__(self) -> None:
        self._start()

    def _start(self) -> None:
        self._socket, theirs = socket.socketpair()
        with theirs:
            self._pid = os.posix_spawn(
                sys.executable,
                [sys.executable, "-I", "-S", "-c", _PROGRAM, __name__],
                os.environ,
                file_actions=[(os.POSIX_SPAWN_DUP2, theirs.fileno(), 0)],
                setpgroup=0,  # like a task's process, it misses a signal to the worker's group
                setsigmask=[signal.SIGTERM, signal.SIGINT],
            )

    def take(self) -> bool:
        """Whether either signal has come since the last call."""
        try:
            self._socket.send(b"?")
            answer = self._socket.recv(1)
        except ConnectionError:
            answer = b""
        if not answer:  # it was killed
            self.close()
            self._start()
        return answer == b"1"

    def close(self) -> None:
        self._socket.close()
        os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)
