"""A local cluster to break."""

import contextlib
import json
import random
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

from clippool.client import Client
from clippool.model.cluster import Tuning
from clippool.model.errors import ClippoolError, Invalid, Unavailable
from clippool.node.etcd import etcd_program
from clippool.node.local import LocalCluster
from clippool.simulate.chaos.sandbox import Sandbox
from clippool.simulate.processes import allow_many_connections
from clippool.simulate.run import found, pointing_at

RECOVERY_TIMEOUT_S = 90
POLL_S = 0.1

Target = Literal["one", "two", "all", "leader", "small disk", "zone"]


class Stage:
    """Without a sandbox there are no cut-offs, and no disk that can fill.

    With `old`, the PYTHONPATH of an older release, that release founds the cluster and runs it at first.
    """

    def __init__(
        self,
        folder: Path,
        nodes: int = 3,
        reducers: int | None = None,
        *,
        seed: int = 0,
        tuning: Tuning | None = None,
        sandbox: Sandbox | None = None,
        old: str | None = None,
        zones: Sequence[str] | None = None,
    ) -> None:
        self._sandbox, self.draw = sandbox, random.Random(seed)
        self.old = ["env", f"PYTHONPATH={old}"] if old else []
        self.releases = {f"n{index + 1}": self.old for index in range(nodes)}
        hosts = [*sandbox.addresses.values()] if sandbox else None
        if old:
            placed = ["--hosts", ",".join(hosts)] if hosts else ["--nodes", str(nodes)]
            found(folder, self.old, *placed, "--reducers", reducers or 2)
        self.cluster = LocalCluster(
            folder, nodes, reducers, tuning, hosts=hosts, prefix=self.prefix, zones=zones
        )
        self.small_disk = self.names[-1]

    def prefix(self, name: str) -> list[str]:
        return [*(self._sandbox.prefix(name) if self._sandbox else []), *self.releases.get(name, [])]

    @property
    def names(self) -> list[str]:
        return self.cluster.names

    @property
    def sandbox(self) -> Sandbox:
        if self._sandbox is None:
            raise ClippoolError("this fault needs a sandbox")
        return self._sandbox

    def others(self, name: str) -> list[str]:
        return [other for other in self.names if other != name]

    def pick(self, target: Target) -> list[str]:
        if target == "leader":
            return [self.cluster.ledger_leader() or self.names[0]]
        if target == "zone":  # that of the ledger's leader, which is the worst to lose
            return self.cluster.names_in(self.cluster.config.node(self.pick("leader")[0]).zone)
        if target == "small disk":
            return [self.small_disk]
        return self.draw.sample(self.names, {"one": 1, "two": 2, "all": len(self.names)}[target])

    def wait_healthy(self) -> None:
        """Until every reducer of every node has caught up. Raises `Unavailable`, saying what has not."""
        give_up_at = time.monotonic() + RECOVERY_TIMEOUT_S
        self.cluster.wait_healthy(*self.names, timeout_s=RECOVERY_TIMEOUT_S)
        with Client(self.cluster.urls, timeout=RECOVERY_TIMEOUT_S) as client:
            while behind := [one for one in client.cluster().reducers if one.waiting_for or not one.live]:
                if time.monotonic() > give_up_at:
                    raise Unavailable(
                        f"{behind[0].name} is not healthy: {behind[0].waiting_for or 'not live'}"
                    )
                time.sleep(POLL_S)

    def some_jobs(self) -> list[tuple[str, float | None]]:
        """The ids and estimates of recent jobs, in random order."""
        with Client(self.cluster.urls, timeout=RECOVERY_TIMEOUT_S) as client:
            rows = json.loads(client.call("GET", "/v1/jobs?limit=500").body)["jobs"]
        return [(row["id"], row["estimate"]) for row in self.draw.sample(rows, len(rows))]

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with self.cluster, pointing_at(self.cluster):
            self.wait_healthy()
            yield


@contextlib.contextmanager
def new_folder(folder: Path | None) -> Iterator[Path]:
    """A given one is kept."""
    if folder and folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise Invalid(f"{folder} is not empty, and a chaos run wipes disks: name a new folder")
    allow_many_connections()
    etcd_program.find()  # a download needs the real network
    with (
        contextlib.nullcontext(folder) if folder else tempfile.TemporaryDirectory(prefix="clippool-") as made
    ):
        Path(made).mkdir(parents=True, exist_ok=True)
        yield Path(made).resolve()
