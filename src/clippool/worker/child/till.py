"""Hears what is spent by code that does not know its draw: in a subprocess, a fork, or a bare thread."""

import os
import secrets
import select
import socket
import sys
import tempfile
from collections.abc import Collection
from contextlib import suppress

import msgspec

from clippool.model.errors import Invalid
from clippool.model.spend import ADDRESS, socket_address
from clippool.model.spending import Reading
from clippool.worker.child.run import Run

_decode = msgspec.json.Decoder(tuple[str, int, int, Reading]).decode


class Till:
    """Make only one. Each message has its sender's process group, and the job that a fork was made in."""

    def __init__(self) -> None:
        self._secret, name = secrets.token_hex(16), f"clippool-{secrets.token_hex(8)}"
        place = f"@{name}" if sys.platform == "linux" else os.path.join(tempfile.gettempdir(), name)
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.socket.bind(socket_address(place))
        self.socket.setblocking(False)
        self._has_warned, self._poll = False, select.poll()
        self._poll.register(self.socket, select.POLLIN)
        os.environ[ADDRESS] = f"{self._secret}:{place}"

    def collect(self, runs: Collection[Run]) -> None:
        """Hold the journal's lock. Each rollout's end calls this, and a read that fails costs far more."""
        if not self._poll.poll(0):
            return
        with suppress(OSError):
            while data := self.socket.recv(4096):
                with suppress(msgspec.DecodeError):
                    secret, group, token, amounts = _decode(data)
                    if secrets.compare_digest(secret.encode(), self._secret.encode()):
                        self._charge(_spender(runs, group, token), amounts)

    def _charge(self, run: Run | None, amounts: Reading) -> None:
        why = "it came from a thread or process that no running rollout is known to have started"
        try:
            if run and run.note_spent(amounts):
                return
        except Invalid as error:
            why = str(error)
        if not self._has_warned:
            self._has_warned = True
            print(f"clippool.spend: {amounts} counts for no job, since {why}", file=sys.stderr)


def _spender(runs: Collection[Run], group: int, token: int) -> Run | None:
    """Any draw of the right job will do."""
    if len({run.job_token for run in runs}) == 1:
        return next(iter(runs))
    own = (run for run in runs if any(one.pid == group for one in run.offspring or ()))
    return next(own, None) or next((run for run in runs if run.job_token == token), None)
