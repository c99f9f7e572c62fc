"""Finding etcd, and its command line."""

import asyncio
import fcntl
import logging
import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple

from clippool.ledger.admin import peer_url
from clippool.ledger.batch import MAX_REQUEST_BYTES, MAX_TXN_OPS
from clippool.model.cluster import Node, host_and_port
from clippool.model.errors import ClippoolError
from clippool.node.config import Config

log = logging.getLogger(__name__)

OLDEST_VERSION = (3, 4, 14)
FETCH_TIMEOUT_S = 300
HEARTBEATS_PER_ELECTION = 10
HOW_TO_INSTALL = (
    "Install etcd 3.4.14 or later on PATH: `apt install etcd-server`, `conda install -c conda-forge etcd`, "
    "or a release from https://etcd.io"
)


class Etcd(NamedTuple):
    path: str
    version: tuple[int, ...]


def find() -> Etcd:
    """From PATH, or else from our cache, which is filled from conda-forge."""
    path = shutil.which("etcd") or str(_cached())
    try:
        said = subprocess.run([path, "--version"], capture_output=True, text=True, env=environment()).stdout
    except OSError as error:
        raise ClippoolError(f"cannot run {path}: {error.strerror}. {HOW_TO_INSTALL}") from None
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", said)
    version = tuple(map(int, match.groups())) if match else ()
    if version < OLDEST_VERSION:
        raise ClippoolError(f"{path} is too old, or is not etcd. {HOW_TO_INSTALL}")
    return Etcd(path, version)


def environment() -> dict[str, str]:
    """etcd would take flags from `ETCD_*`, and send its peers' traffic through a proxy."""
    return {
        k: v for k, v in os.environ.items() if not (k.startswith("ETCD_") or k.lower().endswith("_proxy"))
    }


def command(
    etcd: Etcd, config: Config, node: Node, folder: Path, members: list[Node], state: str
) -> list[str]:
    """`members` and `state` ("new" or "existing") matter only while `folder` holds no log."""
    tls, tuning = config.tls(node.name), config.settings.tuning
    # A peer is known by our authority's signature: its source address may be any of its own, or a NAT's.
    any_source = ("experimental-" if etcd.version < (3, 6) else "") + "peer-skip-client-san-verification"
    flags: dict[str, object] = {
        "name": node.name,
        "data-dir": folder,
        "listen-client-urls": f"https://{host_and_port(node.listen_host, node.ledger_client_port)}",
        "advertise-client-urls": f"https://{node.address(node.ledger_client_port)}",
        "listen-peer-urls": f"https://{host_and_port(node.listen_host, node.ledger_peer_port)}",
        "initial-advertise-peer-urls": peer_url(node),
        "initial-cluster": ",".join(f"{member.name}={peer_url(member)}" for member in members),
        "initial-cluster-state": state,
        "initial-cluster-token": config.settings.id,
        "heartbeat-interval": tuning.ledger_election_ms // HEARTBEATS_PER_ELECTION,
        "election-timeout": tuning.ledger_election_ms,
        "pre-vote": "true",
        "max-txn-ops": MAX_TXN_OPS,
        "max-request-bytes": MAX_REQUEST_BYTES,
        "quota-backend-bytes": tuning.ledger_quota_bytes,
        "snapshot-count": 10_000,
        "max-wals": 2,  # a start reads every segment that is kept, and needs none before the last snapshot
        "logger": "zap",
        "log-outputs": "stderr",
        "log-level": "error",
        any_source: "true",
    }
    for side in ("", "peer-"):
        flags |= {f"{side}cert-file": tls.cert, f"{side}key-file": tls.key, f"{side}trusted-ca-file": tls.ca}
        flags[f"{side}client-cert-auth"] = "true"
    return [etcd.path, *(f"--{name}={value}" for name, value in flags.items())]


def _cached() -> Path:
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "clippool"
    prefix = cache / "etcd"
    finished = prefix / "finished"
    if not finished.exists():
        try:
            cache.mkdir(parents=True, exist_ok=True)
            with open(cache / "lock", "w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                if not finished.exists():
                    log.warning("etcd is not on PATH: fetching it from conda-forge into %s", prefix)
                    shutil.rmtree(prefix, ignore_errors=True)
                    asyncio.run(asyncio.wait_for(_fetch(prefix, cache), FETCH_TIMEOUT_S))
                    finished.touch()
        except Exception as error:  # rattler's errors share no base class
            raise ClippoolError(
                f"etcd is not on PATH, and fetching it failed ({error}). {HOW_TO_INSTALL}"
            ) from None
    return prefix / "bin" / "etcd"


async def _fetch(prefix: Path, cache: Path) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"],
        [f"etcd >={'.'.join(map(str, OLDEST_VERSION))},<4"],
        gateway=rattler.Gateway(cache_dir=cache / "index"),
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, prefix, cache_dir=cache / "packages", show_progress=False)
