"""A private network and private mounts, in which nodes can be cut off and a disk can fill.

`Sandbox.enter` moves the calling thread, and all that it later starts, into new namespaces. Nothing there
can reach the machine's own network, and all of it vanishes when the last process ends.
"""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from clippool.model.errors import ClippoolError
from clippool.node.parent_death import ending_with_parent
from clippool.simulate.chaos import delay_line

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
TOOLS = ("ip", "nft", "nsenter", "mount")
CLIENTS = "clients"
CLIENTS_ADDRESS = "10.99.0.1"
FAR_MAC = "02:00:00:00:00:01"  # of every node's link to other zones, so that a frame fits any of them
ROOMY_DISK_BYTES = 8 * 2**30


class NoSandbox(ClippoolError):
    """The message says what this machine lacks."""


class Sandbox:
    """Each node has a network namespace, joined to the clients' by a bridge."""

    def __init__(self, names: Sequence[str]) -> None:
        self.addresses = {name: f"10.99.0.{10 + index}" for index, name in enumerate(names)}

    @classmethod
    def enter(cls, names: Sequence[str]) -> "Sandbox":
        if sys.platform != "linux" or os.geteuid() != 0:
            raise NoSandbox("they need root on Linux")
        if missing := [tool for tool in TOOLS if not shutil.which(tool)]:
            raise NoSandbox(
                f"they need iproute2, nftables and util-linux; {', '.join(missing)} is not on PATH"
            )
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
            raise NoSandbox(f"the kernel refused new namespaces: {os.strerror(ctypes.get_errno())}")
        _run("ip", "link", "set", "lo", "up")
        sandbox = cls(names)
        sandbox._build()
        return sandbox

    def _build(self) -> None:
        _run("mount", "--make-rprivate", "/")
        os.makedirs("/run/netns", exist_ok=True)
        _run("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
        lines = [
            "link add switch type bridge",
            f"addr add {CLIENTS_ADDRESS}/24 dev switch",
            "link set switch up",
        ]
        for name in self.addresses:
            lines += [f"netns add {name}", f"link add to-{name} type veth peer name eth0 netns {name}"]
            lines += [f"link set to-{name} master switch up"]
        _run("ip", "-batch", "-", stdin=lines)
        for name, address in self.addresses.items():
            lines = [f"addr add {address}/24 dev eth0", "link set eth0 up", "link set lo up"]
            _run("ip", "-netns", name, "-batch", "-", stdin=lines)
        self.heal()

    @contextlib.contextmanager
    def zones_apart(self, zones: Mapping[str, str], round_trip_s: float) -> Iterator[None]:
        """Routes packets between nodes of different zones through a delay line for each zone."""
        for name, zone in zones.items():
            lines = [f"link add far-{name} type veth peer name far netns {name}", f"link set far-{name} up"]
            _run("ip", "-batch", "-", stdin=lines)
            lines = [f"link set far address {FAR_MAC} arp off up"] + [
                f"route add {address} dev far src {self.addresses[name]}"
                for other, address in self.addresses.items()
                if zones[other] != zone
            ]
            _run("ip", "-netns", name, "-batch", "-", stdin=lines)
        exits = [f"{address}=far-{name}" for name, address in self.addresses.items()]
        with contextlib.ExitStack() as stack:
            for zone in set(zones.values()):
                entrances = ",".join(f"far-{name}" for name in zones if zones[name] == zone)
                command = [
                    sys.executable,
                    "-I",
                    delay_line.__file__,
                    str(round_trip_s / 2),
                    entrances,
                    *exits,
                ]
                line = stack.enter_context(subprocess.Popen(ending_with_parent(command, signal.SIGKILL)))
                stack.callback(line.kill)
            yield

    def prefix(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{name}"]

    def drop(self, sources: Iterable[str], targets: Iterable[str], percent: int = 100) -> None:
        """Loses what those send to these, and nothing that goes the other way. Either may name `CLIENTS`."""
        addresses = ", ".join(self.addresses.get(source, CLIENTS_ADDRESS) for source in sources)
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        for target in targets:
            self._nft(target, [f"add rule ip faults input ip saddr {{ {addresses} }} {chance} drop"])

    def heal(self, *targets: str) -> None:
        """Lets these receive everything again; by default, all."""
        chain = "add chain ip faults input { type filter hook input priority 0; }"
        for name in targets or (*self.addresses, CLIENTS):
            self._nft(name, ["flush ruleset", "add table ip faults", chain])

    def _nft(self, name: str, lines: list[str]) -> None:
        _run(*(() if name == CLIENTS else self.prefix(name)), "nft", "-f", "-", stdin=lines)

    def mount_disk(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        _run("mount", "-t", "tmpfs", "-o", f"size={ROOMY_DISK_BYTES},mode=700", "tmpfs", str(folder))

    def resize_disk(self, folder: Path, size_bytes: int) -> None:
        _run("mount", "-o", f"remount,size={size_bytes}", str(folder))

    def unmount_disk(self, folder: Path) -> None:
        _run("umount", "--lazy", str(folder))


def _run(*command: str, stdin: Iterable[str] = ()) -> None:
    done = subprocess.run(command, input="\n".join([*stdin, ""]), capture_output=True, text=True)
    if done.returncode:
        raise NoSandbox(f"`{' '.join(command)}` failed: {done.stderr.strip()}")
