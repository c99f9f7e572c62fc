"""Faults for a local cluster. Each is a context: entering causes it, and leaving ends it."""

import asyncio
import contextlib
import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Literal, NamedTuple

from clippool.model.errors import Unavailable
from clippool.node.link import Link
from clippool.simulate.chaos import copies, damage
from clippool.simulate.chaos.sandbox import CLIENTS, ROOMY_DISK_BYTES
from clippool.simulate.chaos.stage import POLL_S, RECOVERY_TIMEOUT_S, Stage, Target

OLD_DISK_AGE_S = 2.0
FULL_DISK_SLACK_BYTES = 16 * 2**20
LOSSY_PERCENT = 20
FENCED_WITHIN_S = 20  # with the short `replace_after_s` of a mixed run
NOTICE_S = 10  # for a running node to see that its archive is gone

Cause = Callable[[Stage, list[str]], AbstractContextManager[None]]


class Fault(NamedTuple):
    cause: Cause
    target: Target = "one"
    harms_disk: bool = False  # the promises assume one such disk at a time, so health comes before and after
    needs_sandbox: bool = False
    least_s: float = 0
    must_copy: bool = False  # the node then has to copy closed jobs before it calls itself healthy


@contextmanager
def _kill(stage: Stage, names: list[str]) -> Iterator[None]:
    stage.cluster.kill(*names)
    yield
    stage.cluster.start(*names)


@contextmanager
def _reboot(stage: Stage, names: list[str]) -> Iterator[None]:
    stage.cluster.power_off(*names)
    yield
    stage.cluster.start(*names)


@contextmanager
def _restart(stage: Stage, names: list[str]) -> Iterator[None]:
    stage.cluster.stop(*names)
    stage.cluster.start(*names)
    yield


@contextmanager
def _pause(stage: Stage, names: list[str]) -> Iterator[None]:
    stage.cluster.pause(*names)
    yield
    stage.cluster.resume(*names)


def _signal(process: Literal["reducer", "ledger"], number: signal.Signals) -> Cause:
    """The node's supervisor is left to restart a process that dies."""

    @contextmanager
    def cause(stage: Stage, names: list[str]) -> Iterator[None]:
        cluster, give_up_at = stage.cluster, time.monotonic() + RECOVERY_TIMEOUT_S
        while time.monotonic() < give_up_at:
            pids = cluster.reducer_pids(names[0]) if process == "reducer" else [cluster.ledger_pid(names[0])]
            with contextlib.suppress(ProcessLookupError):
                if pids and (pid := stage.draw.choice(pids)):
                    os.kill(pid, number)
                    break
            time.sleep(POLL_S)
        else:
            raise Unavailable(f"{names[0]} runs no {process} process")
        yield
        cluster.resume(*names)

    return cause


def _on_stopped_disk(harm: Callable[[Stage, Path], None]) -> Cause:
    @contextmanager
    def cause(stage: Stage, names: list[str]) -> Iterator[None]:
        with _kill(stage, names):
            for name in names:
                harm(stage, stage.cluster.data_dir(name))
            yield

    return cause


_wipe = _on_stopped_disk(lambda _, folder: damage.empty(folder))


def _spoil_logs(how: str, *, ledger: bool = False) -> Cause:
    def harm(stage: Stage, folder: Path) -> None:
        for log in damage.newest_logs(folder, ledger=ledger):
            damage.spoil_end(log, how, stage.draw)

    return _on_stopped_disk(harm)


def _zero_pages(stage: Stage, folder: Path) -> None:
    for path in damage.archives(folder):
        damage.zero_page(path, stage.draw.random())


def _flip(target: damage.Target, *, stopped: bool = True, every_file: bool = True) -> Cause:
    """Also damage single files, since obvious damage to one file can mask silent damage to another."""

    @contextmanager
    def cause(stage: Stage, names: list[str]) -> Iterator[None]:
        wanted = list(damage.spellings(target, stage.some_jobs()))
        with _kill(stage, names) if stopped else copies.paused(stage.cluster, *names):
            paths = damage.files(stage.cluster.data_dir(names[0]))
            for path in paths if every_file else [stage.draw.choice(paths)]:
                damage.flip_bits(path, wanted, stage.draw)
        yield
        if not stopped:  # only a start reads a log, and until then its damage would meet another node's
            stage.cluster.kill(*names)
            stage.cluster.start(*names)

    return cause


@contextmanager
def _delete_archives(stage: Stage, names: list[str]) -> Iterator[None]:
    give_up_at = time.monotonic() + NOTICE_S
    for path in (paths := damage.archives(stage.cluster.data_dir(names[0]))):
        damage.delete(path)
    yield
    while not all(path.exists() for path in paths):
        if time.monotonic() > give_up_at:
            raise Unavailable(f"{names[0]} has not seen that its archive is gone")
        time.sleep(POLL_S / 10)


def _old_disk(*, ancient: bool = False) -> Cause:
    """An ancient copy is from when the node last had this fault, many restarts ago."""

    @contextmanager
    def cause(stage: Stage, names: list[str]) -> Iterator[None]:
        folder = stage.cluster.data_dir(names[0])
        copy = stage.cluster.dir / (f"ancient-disk-{names[0]}" if ancient else "old-disk")
        if not copy.exists():
            with copies.paused(stage.cluster, *names):
                damage.copy(folder, copy)
            time.sleep(OLD_DISK_AGE_S)
        with _kill(stage, names):
            damage.empty(folder)
            damage.copy(copy, folder)
            if not ancient:
                shutil.rmtree(copy)
            yield

    return cause


@contextmanager
def _restart_beside_lost(stage: Stage, names: list[str]) -> Iterator[None]:
    """The first node must be healthy again, on its witness's word, before the second returns."""
    time.sleep(1)  # a ledger member's witness begins just after the member serves
    with _reboot(stage, names[1:]):
        with stage.draw.choice([_kill, _restart])(stage, names[:1]):
            pass
        if not stage.old:
            stage.cluster.wait_healthy(names[0], timeout_s=RECOVERY_TIMEOUT_S)
        yield


def _await_fence(stage: Stage, absent: str) -> bool:
    """Whether the other members have taken it out of the ledger in time. A node with no member never is."""
    config, give_up_at = stage.cluster.config, time.monotonic() + FENCED_WITHIN_S
    was_member = False
    while time.monotonic() < give_up_at:
        reports = asyncio.run(Link(config.tls()).reports(map(config.node, stage.others(absent))))
        time.sleep(1.5)  # in which each commits an entry past the fence
        said = {absent in report.roster.fenced for report in reports.values() if report.led}
        if was_member and said == {True}:
            return True
        was_member |= False in said
    return False


def _beside_fenced(disk: Literal["own", "newer", "older", "empty"]) -> Cause:
    """The second node goes just after saving reports that only the first shares, and is fenced.

    The first then comes back on that disk. A copy is newer or older than the fence. On its own disk or a
    newer copy, it must be healthy before the second returns.
    """

    @contextmanager
    def cause(stage: Stage, names: list[str]) -> Iterator[None]:
        cluster, (name, absent) = stage.cluster, names
        folder, copy = cluster.data_dir(name), cluster.dir / "old-disk"

        def take_copy() -> None:
            with copies.paused(cluster, name):
                damage.copy(folder, copy)

        if disk == "older":
            take_copy()
        with contextlib.ExitStack() as absence:
            with _pause(stage, [next(one for one in stage.names if one not in names)]):
                time.sleep(OLD_DISK_AGE_S)
                absence.enter_context(stage.draw.choice([_reboot, _pause])(stage, [absent]))
            is_fenced = _await_fence(stage, absent)
            if disk == "newer":
                take_copy()
                time.sleep(OLD_DISK_AGE_S)
            with (_reboot if disk == "own" else stage.draw.choice([_reboot, _kill]))(stage, [name]):
                if disk != "own":
                    damage.empty(folder)
                if copy.exists():
                    damage.copy(copy, folder)
                    shutil.rmtree(copy)
            if is_fenced and disk in ("own", "newer"):
                cluster.wait_healthy(name, timeout_s=RECOVERY_TIMEOUT_S)
            yield

    return cause


def _interrupted(harm: Cause) -> Cause:
    """The node, and then one of its reducers, is killed again while it catches up."""

    @contextmanager
    def cause(stage: Stage, names: list[str]) -> Iterator[None]:
        with harm(stage, names):
            yield
        for again in _kill, _signal("reducer", signal.SIGKILL):
            give_up_at = time.monotonic() + RECOVERY_TIMEOUT_S
            # Until a reducer answers for itself, the trouble is a refused connection.
            while "Errno" in (stage.cluster.trouble(names[0]) or "") and time.monotonic() < give_up_at:
                time.sleep(POLL_S / 10)
            time.sleep(stage.draw.uniform(0, 0.4))
            with again(stage, names):
                pass

    return cause


def _restart_as(*, old: bool) -> Cause:
    @contextmanager
    def cause(stage: Stage, names: list[str]) -> Iterator[None]:
        stage.draw.choice([stage.cluster.stop, stage.cluster.kill])(*names)
        stage.releases |= dict.fromkeys(names, stage.old if old else [])
        stage.cluster.start(*names)
        yield

    return cause


@contextmanager
def _fill(stage: Stage, names: list[str]) -> Iterator[None]:
    folder = stage.cluster.data_dir(names[0])
    size_bytes = shutil.disk_usage(folder).used + FULL_DISK_SLACK_BYTES
    stage.sandbox.resize_disk(folder, size_bytes)
    with open(folder / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
        while filler.tell() < size_bytes:
            filler.write(bytes(2**16))
    yield
    (folder / "filler").unlink()
    stage.sandbox.resize_disk(folder, ROOMY_DISK_BYTES)


@contextmanager
def _restart_on_full_disk(stage: Stage, names: list[str]) -> Iterator[None]:
    """A running log writes into space that it has reserved. A starting one must find some."""
    with _fill(stage, names):
        stage.cluster.kill(*names)
        stage.cluster.start(*names)
        yield
    stage.cluster.start(*names)


def _cut(*, inward: bool = True, outward: bool = True, clients: bool = False, percent: int = 100) -> Cause:
    """Between the first node and the second if there are two, else all the others."""

    @contextmanager
    def cause(stage: Stage, names: list[str]) -> Iterator[None]:
        far = [*(names[1:] or stage.others(names[0])), *([CLIENTS] if clients else [])]
        if inward:
            stage.sandbox.drop(far, names[:1], percent)
        if outward:
            stage.sandbox.drop(names[:1], far, percent)
        yield
        stage.sandbox.heal()

    return cause


@contextmanager
def _cut_together(stage: Stage, names: list[str]) -> Iterator[None]:
    """These nodes still hear each other, and nobody else."""
    far = [*(name for name in stage.names if name not in names), CLIENTS]
    stage.sandbox.drop(far, names)
    stage.sandbox.drop(names, far)
    yield
    stage.sandbox.heal()


FAULTS = {
    "kill-reducer": Fault(_signal("reducer", signal.SIGKILL)),
    "pause-reducer": Fault(_signal("reducer", signal.SIGSTOP)),
    "restart-reducer": Fault(_signal("reducer", signal.SIGTERM)),
    "kill-node": Fault(_kill),
    "pause-node": Fault(_pause),
    "restart-node": Fault(_restart),
    "lose-node": Fault(_kill, least_s=8),
    "kill-leader": Fault(_signal("ledger", signal.SIGKILL), "leader"),
    "pause-leader": Fault(_signal("ledger", signal.SIGSTOP), "leader"),
    "kill-leader-node": Fault(_kill, "leader"),
    "pause-leader-node": Fault(_pause, "leader"),
    "kill-two": Fault(_kill, "two"),
    "pause-two": Fault(_pause, "two"),
    "kill-all": Fault(_kill, "all"),
    "pause-all": Fault(_pause, "all"),
    "restart-all": Fault(_restart, "all"),
    "reboot-node": Fault(_reboot),
    "reboot-two": Fault(_reboot, "two"),
    "reboot-all": Fault(_reboot, "all"),
    "restart-beside-lost": Fault(_restart_beside_lost, "two", harms_disk=True),
    "reboot-beside-fenced": Fault(_beside_fenced("own"), "two", harms_disk=True),
    "newer-copy-beside-fenced": Fault(_beside_fenced("newer"), "two", harms_disk=True),
    "older-copy-beside-fenced": Fault(_beside_fenced("older"), "two", harms_disk=True, least_s=5),
    "wipe-beside-fenced": Fault(_beside_fenced("empty"), "two", harms_disk=True, least_s=5),
    "wipe-disk": Fault(_wipe, harms_disk=True, must_copy=True),
    "wipe-disk-interrupted": Fault(_interrupted(_wipe), harms_disk=True, must_copy=True),
    "old-disk": Fault(_old_disk(), harms_disk=True, must_copy=True),
    "ancient-disk": Fault(_interrupted(_old_disk(ancient=True)), harms_disk=True, must_copy=True),
    "delete-archives": Fault(_delete_archives, harms_disk=True, must_copy=True),
    "zero-pages": Fault(_on_stopped_disk(_zero_pages), harms_disk=True),
    "torn-log": Fault(_spoil_logs("torn"), harms_disk=True),
    "corrupt-log": Fault(_spoil_logs("corrupt"), harms_disk=True),
    "partial-writes": Fault(_spoil_logs("partial", ledger=True), harms_disk=True),
    "cut-logs": Fault(_spoil_logs("cut", ledger=True), harms_disk=True),
    "holed-logs": Fault(_spoil_logs("holed", ledger=True), harms_disk=True),
    "flip-bits": Fault(_flip("anywhere"), harms_disk=True),
    "flip-keys": Fault(_flip("keys"), harms_disk=True),
    "flip-values": Fault(_flip("values"), harms_disk=True),
    "flip-one-file": Fault(_flip("keys", every_file=False), harms_disk=True),
    "flip-running": Fault(_flip("values", stopped=False), harms_disk=True, least_s=3),
    "full-disk": Fault(_fill, "small disk", harms_disk=True, needs_sandbox=True, least_s=2),
    "full-disk-restart": Fault(
        _restart_on_full_disk, "small disk", harms_disk=True, needs_sandbox=True, least_s=4
    ),
    "cut-node": Fault(_cut(clients=True), needs_sandbox=True),
    "cut-leader-node": Fault(_cut(clients=True), "leader", needs_sandbox=True),
    "cut-from-peers": Fault(_cut(), needs_sandbox=True),
    "cut-leader-from-peers": Fault(_cut(), "leader", needs_sandbox=True),
    "cut-inward": Fault(_cut(outward=False), needs_sandbox=True),
    "cut-outward": Fault(_cut(inward=False), needs_sandbox=True),
    "cut-link": Fault(_cut(), "two", needs_sandbox=True),
    "kill-zone": Fault(_kill, "zone"),
    "pause-zone": Fault(_pause, "zone"),
    "cut-zone": Fault(_cut_together, "zone", needs_sandbox=True),
    "wipe-zone": Fault(_wipe, "zone", harms_disk=True, must_copy=True),
    "lossy-peers": Fault(_cut(outward=False, percent=LOSSY_PERCENT), needs_sandbox=True),
    "lossy-link": Fault(_cut(clients=True, percent=LOSSY_PERCENT), needs_sandbox=True),
}

# A run places these itself, among the others.
UPGRADE = Fault(_restart_as(old=False), harms_disk=True)
ROLL_BACK = Fault(_restart_as(old=True), harms_disk=True)
