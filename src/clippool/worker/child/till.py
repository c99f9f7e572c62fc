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

from clippool.model.spend import ADDRESS, socket_address
from clippool.model.spending import Reading
from clippool.worker.child.journal import Journal
from clippool.worker.child.run import Run
from clippool.worker.messages import Spent

_decode = msgspec.json.Decoder(tuple[str, int, int, int, int, Reading]).decode


class Till:
    """Make only one. Each message has its job if that is known, and says where its sender was started."""

    def __init__(self, journal: Journal) -> None:
        self._journal = journal
        self.loading = 0  # the job for which the process is loading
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
                    secret, job, group, draw, origin, amounts = _decode(data)
                    if secrets.compare_digest(secret.encode(), self._secret.encode()):
                        self._charge(job or self._job_of(runs, group, draw, origin), amounts)

    def _job_of(self, runs: Collection[Run], group: int, draw: int, origin: int) -> int:
        """That of the running draw that started the sender, or else the only one that it can be, or 0."""
        own = (run for run in runs if run.id == draw or any(one.pid == group for one in run.offspring or ()))
        jobs = {run.grant.job for run in own} or {origin, self.loading, *(run.grant.job for run in runs)} - {
            0
        }
        return jobs.pop() if len(jobs) == 1 else 0

    def _charge(self, job: int, amounts: Reading) -> None:
        if job:
            self._journal.write(Spent(job, amounts))
        elif not self._has_warned:
            self._has_warned = True
            why = "it came from a thread or process that no running rollout is known to have started"
            print(f"clippool.spend: {amounts} counts for no job, since {why}", file=sys.stderr)
