"""Finds out what a disk or a backup holds without looking inside: a cluster is started on it, and asked."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from clippool.client import AsyncClient
from clippool.model.errors import ClippoolError, Unavailable
from clippool.node.local import LocalCluster
from clippool.node.parent_death import CLIPPOOL
from clippool.simulate.chaos import damage
from clippool.simulate.checker.history import SINGLY
from clippool.simulate.checker.recorder import digest_of

# The digests of each closed job's body, and of its counted reports if they are served. For a
# job that got single rollouts, the second goes on with the digest of those.
Held = dict[str, tuple[str, str | None]]

COPY_WITHIN_S = 25  # for a closed job to reach its last replica
READS_AT_ONCE = 32
READ_TIMEOUT_S, SHORT_TIMEOUT_S = 20, 8
RECOVER_TIMEOUT_S = 180
SIGNAL_S = 0.1  # a signal takes a moment to land


def operate(
    folder: Path, verb: str, *words: object, release: Sequence[str] = ()
) -> subprocess.CompletedProcess[str]:
    command = [*release, *CLIPPOOL, "cluster", verb, str(folder), *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True)


def held_by(cluster: LocalCluster, node: str | None = None) -> Held:
    """Every closed job that it lists."""

    async def read_all(client: AsyncClient) -> None:
        cursor = ""
        while cursor is not None:
            page = json.loads((await client.call("GET", f"/v1/jobs?limit=500&cursor={cursor}")).body)
            todo.extend(job["id"] for job in page["jobs"] if job["status"] != "running")
            sent_singly.update(job["id"] for job in page["jobs"] if job.get("labels") == SINGLY)
            cursor = page.get("next")
        await asyncio.gather(*(read(client) for _ in range(READS_AT_ONCE)))

    async def digest(client: AsyncClient, target: str) -> str | None:
        try:
            answer = await client.call("GET", target)
        except Unavailable:
            client.timeout = SHORT_TIMEOUT_S  # something is lost, so the rest get less patience
            return None
        return digest_of(answer.body.decode()) if answer.status == 200 else None

    async def read(client: AsyncClient) -> None:
        while todo:
            if result := await digest(client, target := f"/v1/jobs/{(job := todo.pop())}"):
                counted = await digest(client, f"{target}/reports")
                if counted and job in sent_singly:
                    counted += await digest(client, f"{target}/rollouts") or ""
                held[job] = result, counted

    async def run() -> None:
        urls, ca = cluster.url(node) if node else cluster.urls, cluster.env().get("CLIPPOOL_CA")
        async with AsyncClient(urls, cluster.token, ca=ca, timeout=READ_TIMEOUT_S) as client:
            await read_all(client)

    todo, held, sent_singly = list[str](), Held(), set[str]()
    asyncio.run(run())
    return held


@contextlib.contextmanager
def paused(cluster: LocalCluster, *names: str) -> Iterator[None]:
    cluster.pause(*names)
    try:
        time.sleep(SIGNAL_S)
        yield
    finally:
        cluster.resume(*names)


def set_aside(cluster: LocalCluster, name: str, folder: Path) -> Path:
    """Makes `folder` a copy of the cluster in which only this node has a disk, as it is at this instant."""
    with paused(cluster, name):
        damage.copy(cluster.data_dir(name), folder / cluster.data_dir(name).relative_to(cluster.dir))
    shutil.copytree(cluster.dir / "tls", folder / "tls")
    for path in cluster.dir.glob("*.json"):
        shutil.copy(path, folder)
    return folder


def held_by_lone_disk(folder: Path, **placed: Any) -> Held:
    """Follows the runbook for two lost disks. The first cluster must have stopped, as the ports are its."""
    cluster, give_up_at = LocalCluster(folder, **placed), time.monotonic() + RECOVER_TIMEOUT_S
    with contextlib.closing(cluster):
        cluster.start(*cluster.names)
        while (done := operate(folder, "recover")).returncode:
            if time.monotonic() > give_up_at:
                raise Unavailable(f"{folder} does not recover: {done.stderr[-300:]}")
        while trouble := next(filter(None, map(cluster.trouble, cluster.names)), None):
            if time.monotonic() > give_up_at:
                raise Unavailable(f"a cluster on this disk alone does not recover: {trouble}")
            operate(folder, "accept-loss")
        held = held_by(cluster)
    shutil.rmtree(folder / "data")
    return held


def held_by_backup(backup: Path) -> Held:
    with LocalCluster(backup.with_suffix(".restored"), reducers=2) as cluster:
        if (done := operate(cluster.dir, "restore", backup, "--json")).returncode and not done.stdout:
            raise ClippoolError(f"{backup} does not restore: {done.stderr[-300:]}")
        held = held_by(cluster)
    shutil.rmtree(cluster.dir / "data")
    return held
