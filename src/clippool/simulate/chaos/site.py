"""An idle cluster with closed jobs, and what an operator does to it in a trial."""

import contextlib
import json
import os
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from clippool.client import Client
from clippool.model.errors import ClippoolError
from clippool.simulate.chaos import copies, damage
from clippool.simulate.chaos.stage import POLL_S, RECOVERY_TIMEOUT_S, Stage
from clippool.simulate.checker.rules.registry import some
from clippool.simulate.run import Tell

SETTLE_S = 3


class Broken(ClippoolError):
    """A trial found a promise broken."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Broken(otherwise)


class Site:
    def __init__(self, folder: Path, stage: Stage, tell: Tell) -> None:
        self.folder, self.stage, self.cluster, self._tell = folder, stage, stage.cluster, tell
        self.held = copies.Held()
        self._backups: list[tuple[Path, copies.Held]] = []
        self._disks: list[tuple[Path, copies.Held]] = []

    def client(self, *nodes: str, timeout_s: float = RECOVERY_TIMEOUT_S) -> Client:
        return Client([*map(self.cluster.url, nodes or self.cluster.names)], timeout=timeout_s)

    def fill(self, count: int) -> None:
        jobs = [f"job-{len(self.held) + number}" for number in range(count)]
        with self.client() as client, client.reporter("w") as out:
            for number, job in enumerate(jobs):
                client.submit(job, shards=20, deadline_s=600)
                out.report_many(job, range(20), [(number + 0.5) / (count + 1)] * 20, 10, 20)
            for job in jobs:
                client.job(job).result(timeout=RECOVERY_TIMEOUT_S)
        held = copies.held_by(self.cluster, self.cluster.names[0])
        require(all(held.get(job, (None, None))[1] for job in jobs), "new jobs are not served")
        self.held |= {job: held[job] for job in jobs}
        time.sleep(SETTLE_S)

    def lost(self, name: str) -> set[str]:
        return _differing(self.held, copies.held_by(self.cluster, name))

    def archive(self, name: str) -> Path:
        return damage.archives(self.cluster.data_dir(name))[0]

    def operate(self, verb: str, *words: object, code: int | None = 0) -> Any:
        start, done = time.monotonic(), copies.operate(self.cluster.dir, verb, *words)
        said = " ".join((done.stdout + done.stderr).split())[-300:]
        self._tell(f"    {verb}: exit {done.returncode} in {time.monotonic() - start:.1f} s: {said}")
        require(code in (None, done.returncode), f"{verb} ended with {done.returncode}, not {code}: {said}")
        return done

    def back_up(self) -> Path:
        path = self.folder / f"backup-{len(self._backups)}.db"
        told = json.loads(self.operate("backup", path, "--json").stdout)
        require(told["jobs"] >= len(self.held), f"a backup has {told['jobs']} jobs of {len(self.held)}")
        self._backups.append((path, dict(self.held)))
        return path

    def while_stopped(self, names: Sequence[str], harm: Callable[[str], object]) -> None:
        self.cluster.stop(*names)
        for name in names:
            harm(name)
        self.cluster.start(*names)
        self.stage.wait_healthy()

    def rot(self, shares: Sequence[float]) -> None:
        """One node after another, each in its own place."""
        for name, share in zip(self.cluster.names, shares, strict=False):
            self.while_stopped([name], lambda name: damage.zero_page(self.archive(name), share))  # noqa: B023

    def grow(self) -> None:
        self.operate("add")
        self.cluster.start(self.cluster.names[-1])
        self.cluster.wait_healthy(self.cluster.names[-1])

    def accept_loss_if_asked(self) -> bool:
        """Waits for health."""
        asked, give_up_at = False, time.monotonic() + RECOVERY_TIMEOUT_S
        while any(troubles := [self.cluster.trouble(name) or "" for name in self.cluster.names]):
            require(time.monotonic() < give_up_at, f"the cluster is not healthy: {troubles}")
            if any("accept-loss" in trouble for trouble in troubles):
                asked = bool(self.operate("accept-loss"))
            time.sleep(POLL_S)
        return asked

    def must_hold_all(self, *names: str) -> None:
        """These disks, as they are now, must each be enough to serve every job. That is tried at the end."""
        for name in names:
            folder = copies.set_aside(self.cluster, name, self.folder / f"disk-{len(self._disks)}-{name}")
            self._disks.append((folder, dict(self.held)))

    @contextlib.contextmanager
    def replacing_archives(self, *names: str) -> Iterator[None]:
        """A node that has started a new archive must have filled it by the time it says it is healthy."""
        with contextlib.ExitStack() as stack:  # an open file keeps its inode from being used again
            paths = {name: self.archive(name) for name in names}
            for path in paths.values():
                stack.callback(os.close, os.open(path, os.O_RDONLY))
            inodes = {name: _inode(path) for name, path in paths.items()}
            yield
            give_up_at = time.monotonic() + RECOVERY_TIMEOUT_S
            while renewed := [name for name in inodes if _inode(paths[name]) != inodes[name]]:
                require(time.monotonic() < give_up_at, f"{renewed} are not healthy")
                for name in renewed:
                    if paths[name].exists() and not self.cluster.trouble(name):
                        self.must_hold_all(name)
                        del inodes[name]

    def is_whole(self) -> None:
        self.stage.wait_healthy()
        for name in self.cluster.names:
            require(not (lost := self.lost(name)), f"{name} does not serve {some(lost)} as before")

    def try_copies(self) -> None:
        """Once the cluster has stopped."""
        for kept, read in (self._backups, copies.held_by_backup), (self._disks, copies.held_by_lone_disk):
            for path, owed in kept:
                require(not (lost := _differing(owed, read(path))), f"{path.name} lacks {some(lost)}")


def _inode(path: Path) -> int | None:
    with contextlib.suppress(FileNotFoundError):
        return path.stat().st_ino
    return None


def _differing(owed: copies.Held, held: copies.Held) -> set[str]:
    return {job for job in owed if held.get(job) != owed[job]}
