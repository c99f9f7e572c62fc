"""A cluster of real `clippool node` processes on this machine, and the faults to put it through."""

import asyncio
import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Self

import psutil

from clippool.client.transport.address import trusting
from clippool.model.cluster import Tuning
from clippool.model.errors import Unavailable
from clippool.node import config
from clippool.node.etcd import etcd_program
from clippool.node.parent_death import CLIPPOOL, ending_with_parent
from clippool.node.ports import LOOPBACK, reserve_block_of, reserve_free_block
from clippool.storage.off_disk import forget_notes

HEALTHY_TIMEOUT_S = 60
STOP_TIMEOUT_S = 15
POLL_EVERY_S = 0.02


class LocalCluster:
    """Entering starts every node and waits until it is healthy. Leaving kills them.

    A folder that already holds a cluster is reused. `hosts` replaces `nodes`; `prefix(name)` goes before that
    node's command, such as `ip netns exec ...`, and must exec it. A node logs to `log_path(name)`, and stops
    when the thread that started it ends, so start nodes from a thread that lasts.

    `zones` has one name for each node, and replaces `nodes` too: "aabbcc" makes six nodes in three zones.
    """

    def __init__(
        self,
        dir: str | Path,
        nodes: int = 3,
        reducers: int | None = None,
        tuning: Tuning | None = None,
        *,
        hosts: Sequence[str] | None = None,
        prefix: Callable[[str], Sequence[str]] = lambda name: (),
        ledger_members: int = 3,
        zones: Sequence[str] | None = None,
    ) -> None:
        self.dir = Path(dir).resolve()
        self._prefix = prefix
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._data_dirs: set[Path] = set()  # of every node that was started
        self._reservation: socket.socket | None = None
        if config.exists(self.dir):
            self._reservation = reserve_block_of(self.config.nodes[0].port)
        else:
            port, self._reservation = reserve_free_block()
            hosts = hosts or [LOOPBACK] * (len(zones) if zones else nodes)
            config.create(
                self.dir,
                hosts,
                port=port,
                reducers=reducers,
                ledger_members=ledger_members,
                tuning=tuning,
                zones=zones,
            )

    def __enter__(self) -> Self:
        from clippool.node.supervisor import check_ports

        etcd_program.find()  # a first download should be seen, and not count against the wait
        try:
            for node in self.config.nodes:
                if node.host == LOOPBACK and not self.is_running(node.name):
                    check_ports(node)  # or the health check could be answered by another cluster
            self.start(*self.names)
            self.wait_healthy()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.kill(*self._processes)
        for data_dir in self._data_dirs:
            forget_notes(data_dir)
        if self._reservation:
            self._reservation.close()

    @property
    def config(self) -> config.Config:
        return config.load(self.dir)

    @property
    def names(self) -> list[str]:
        return [node.name for node in self.config.nodes]

    @property
    def urls(self) -> list[str]:
        return [self.url(name) for name in self.names]

    @property
    def token(self) -> str:
        return self.config.token

    @property
    def tokens(self) -> dict[str, str]:
        """By role."""
        return {str(role): token for role, token in self.config.secrets.tokens.items()}

    def names_in(self, zone: str) -> list[str]:
        return [node.name for node in self.config.nodes if node.zone == zone]

    def url(self, name: str) -> str:
        return self.config.url(self.config.node(name))

    def env(self) -> dict[str, str]:
        """The `CLIPPOOL_*` variables that point a client here."""
        return self.config.client_env()

    def data_dir(self, name: str) -> Path:
        return self.config.data_dir(name)

    def log_path(self, name: str) -> Path:
        return self.dir / f"{name}.log"

    def start(self, *names: str) -> None:
        """Returns at once. A node that runs is left alone."""
        for name in names:
            if self.is_running(name):
                continue
            self._data_dirs.add(self.data_dir(name))
            command = [*self._prefix(name), *CLIPPOOL, "node", str(self.dir), "--name", name]
            with open(self.log_path(name), "ab") as log:
                self._processes[name] = subprocess.Popen(
                    ending_with_parent(command, signal.SIGKILL),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    process_group=0,
                )

    def is_running(self, name: str) -> bool:
        return name in self._processes and self._processes[name].poll() is None

    def kill(self, *names: str) -> None:
        """SIGKILL to every process of these nodes at once."""
        self._signal(names, signal.SIGKILL)
        for name in names:
            while self.pids(name):
                time.sleep(POLL_EVERY_S / 4)
            if process := self._processes.pop(name, None):
                process.wait()

    def power_off(self, *names: str) -> None:
        """A kill after which the nodes' witnesses are gone, as after a reboot."""
        self.kill(*names)
        for name in names:
            forget_notes(self.data_dir(name))

    def stop(self, *names: str) -> None:
        """A clean shutdown."""
        live = [self._processes[name] for name in names if self.is_running(name)]
        for process in live:
            process.terminate()
        self.resume(*names)
        for process in live:
            process.wait(STOP_TIMEOUT_S)
        self.kill(*names)

    def pause(self, *names: str) -> None:
        self._signal(names, signal.SIGSTOP)

    def resume(self, *names: str) -> None:
        self._signal(names, signal.SIGCONT)

    def wipe(self, name: str) -> None:
        """Kills the node and empties its disk. It stays down."""
        self.kill(name)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.data_dir(name))

    def pids(self, name: str) -> list[int]:
        """The node's live processes, its supervisor first."""
        if name not in self._processes:
            return []
        group, found = self._processes[name].pid, []
        for pid in psutil.pids():
            with contextlib.suppress(OSError, psutil.Error):
                if os.getpgid(pid) == group and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
                    found.append(pid)
        return sorted(found, key=lambda pid: (pid != group, pid))

    def reducer_pids(self, name: str) -> list[int]:
        return self._pids_with(name, "clippool.server")

    def ledger_pid(self, name: str) -> int | None:
        return next(iter(self._pids_with(name, "--initial-cluster=")), None)

    def wait_healthy(self, *names: str, timeout_s: float = HEALTHY_TIMEOUT_S) -> None:
        """Until these nodes answer 200 at /healthz; with no names, all that were started and not killed."""
        give_up_at = time.monotonic() + timeout_s
        for name in names or list(self._processes):
            while (trouble := self.trouble(name)) is not None:
                if time.monotonic() > give_up_at or not self.is_running(name):
                    tail = self.log_path(name).read_text(errors="replace")[-2000:]
                    raise Unavailable(f"{name} is not healthy: {trouble}. Its log ends:\n{tail}")
                time.sleep(POLL_EVERY_S)

    def trouble(self, name: str) -> str | None:
        """Why the node is not healthy, or None if it is."""
        https = urllib.request.HTTPSHandler(context=trusting(str(self.config.ca)))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
        try:
            opener.open(f"{self.url(name)}/healthz", timeout=2).close()
        except urllib.error.HTTPError as answer:
            with answer:
                return answer.read().decode()
        except OSError as error:
            return str(error)
        return None

    def ledger_leader(self) -> str | None:
        """None during an election. Blocks, so from a coroutine call it in a thread."""
        from clippool.ledger.members import Member

        async def ask() -> str | None:
            members = [Member(node, self.config.tls()) for node in self.config.nodes if node.ledger]
            statuses = await asyncio.gather(*(member.status() for member in members))
            for member in members:
                await member.close()
            claims = zip(members, statuses, strict=True)
            leaders = [
                (s.raftTerm, member.name) for member, s in claims if s and s.leader == s.header.member_id
            ]
            return max(leaders)[1] if leaders else None

        return asyncio.run(ask())

    def _pids_with(self, name: str, argument: str) -> list[int]:
        found = []
        for pid in self.pids(name):
            with contextlib.suppress(psutil.Error):
                if argument in " ".join(psutil.Process(pid).cmdline()):
                    found.append(pid)
        return found

    def _signal(self, names: Iterable[str], number: int) -> None:
        for name in names:
            if name in self._processes:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(self._processes[name].pid, number)
