"""Finding etcd, and its command line."""

import logging
import os
import re
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from clippool.ledger.admin import peer_url
from clippool.ledger.etcd import MAX_REQUEST_BYTES, MAX_TXN_OPS
from clippool.model.cluster import Node
from clippool.model.errors import ClippoolError
from clippool.model.files import pieces_of
from clippool.node.config import Config
from clippool.node.etcd import etcd_install, etcd_versions
from clippool.node.etcd.etcd_versions import Version
from clippool.node.etcd.ledger_gate import CLIENT_SOCKET, PEER_SOCKET

log = logging.getLogger(__name__)

HEARTBEATS_PER_ELECTION = 5  # the fewest that etcd allows: they are most of what an idle member does
VERSION_TIMEOUT_S = 20
HOW_TO_INSTALL = "Put one on PATH: a release from https://etcd.io, or `apt install etcd-server`"
MAX_VERSION_BYTES = 32
_LEDGER_VERSION = re.compile(rb"clusterVersion(3)\.(\d+)\.0")  # a key and its value, in etcd's database


class Etcd(NamedTuple):
    path: str
    version: Version


def usable() -> list[Etcd]:
    """The etcd programs that can run: the one on PATH, then those in our cache, newest first."""
    on_path = _examine(shutil.which("etcd"))
    cached = filter(None, map(_examine, etcd_install.installed()))
    found = [*filter(None, [on_path]), *sorted(cached, key=lambda etcd: etcd.version, reverse=True)]
    return sorted(found, key=lambda etcd: not etcd_versions.is_for_production(etcd.version))


def find(for_production: bool = False) -> list[Etcd]:
    """As `usable`, but fetches one if there is none that a new ledger may use."""
    sources = [etcd_install.from_apt] + ([] if for_production else [etcd_install.from_conda_forge])
    trouble = "none that fits could be fetched"
    while True:
        found = usable()
        fitting = [one for one in found if not for_production or etcd_versions.is_for_production(one.version)]
        if fitting and (isinstance(choose(fitting, None), Etcd) or not sources):
            return fitting if for_production else found
        if not sources:
            kind = "etcd that is fit for production" if for_production else "usable etcd"
            raise ClippoolError(f"there is no {kind}, and {trouble}. {HOW_TO_INSTALL}")
        try:
            sources.pop(0)()
        except ClippoolError as error:
            trouble = str(error)


def _examine(path: str | Path | None) -> Etcd | None:
    if path is None:
        return None
    try:
        said = subprocess.run(
            [path, "--version"], capture_output=True, env=environment(), timeout=VERSION_TIMEOUT_S
        ).stdout
    except (OSError, subprocess.TimeoutExpired):
        said = b""
    match = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", said)
    version = tuple(map(int, match.groups())) if match else ()
    if why := etcd_versions.why_refused(version) if version else "it does not run, or is not etcd":
        log.warning("not using %s %s: %s", path, etcd_versions.text(version), why)
        return None
    return Etcd(os.path.abspath(path), version)


def has_unreadable_page(folder: Path) -> bool:
    """Of a member's database. etcd maps it, so such a page ends or hangs etcd, which does not say why."""
    with suppress(OSError):
        return None in pieces_of(_database(folder))
    return False


def _database(folder: Path) -> Path:
    return folder / "member" / "snap" / "db"


def ledger_version(folder: Path) -> Version | None:
    """The minor version that the ledger had reached, by a member's files. Freed pages may have older ones."""
    found, last = set[Version](), b""
    with suppress(OSError):
        for piece in pieces_of(_database(folder)):
            last = last[-MAX_VERSION_BYTES:] + (piece or b"")
            found.update((int(major), int(minor)) for major, minor in _LEDGER_VERSION.findall(last))
    # The files of a new ledger say 3.0.
    return max((one for one in found if one >= etcd_versions.OLDEST[:2]), default=None)


def choose(programs: list[Etcd], ledger: Version | None, served: Version | None = None) -> Etcd | str:
    """The first etcd that can open the ledger, or the reason why none can."""
    reasons = [etcd_versions.why_unfit(etcd.version, ledger, served) for etcd in programs]
    if None in reasons:
        return programs[reasons.index(None)]
    return f"{reasons[0]}: put a fitting etcd on PATH, and restart this node"


def environment() -> dict[str, str]:
    """The environment without `ETCD_*`, which etcd would take as flags, and without proxies."""
    one_thread = {"GOMAXPROCS": "1"}  # it has little to do, and more threads only wake each other
    return one_thread | {
        k: v for k, v in os.environ.items() if not (k.startswith("ETCD_") or k.lower().endswith("_proxy"))
    }


def command(
    etcd: Etcd,
    config: Config,
    node: Node,
    folder: Path,
    members: list[Node],
    state: str,
    founding: str,
    *,
    may_dial: bool,
) -> list[str]:
    """`members` and `state` ("new" or "existing") matter only while `folder` holds no log.

    Each `founding` gives other member ids, so that a disk of an earlier ledger is told apart.
    """
    tls, tuning = config.tls(node.name), config.settings.tuning
    flags: dict[str, object] = {
        "name": node.name,
        "data-dir": folder,
        "listen-client-urls": f"unix://{CLIENT_SOCKET}",
        "advertise-client-urls": f"https://{node.address(node.ledger_client_port)}",
        "listen-peer-urls": f"unix://{PEER_SOCKET}",
        "initial-advertise-peer-urls": peer_url(node),
        "initial-cluster": ",".join(f"{member.name}={peer_url(member)}" for member in members),
        "initial-cluster-state": state,
        "initial-cluster-token": config.settings.id + founding,
        "heartbeat-interval": tuning.ledger_election_ms // HEARTBEATS_PER_ELECTION,
        "election-timeout": tuning.ledger_election_ms,
        "pre-vote": "true",
        # etcd would add no member beside a dead or lately reconnected one. `seating` checks each removal.
        "strict-reconfig-check": "false",
        "max-txn-ops": MAX_TXN_OPS,
        "max-request-bytes": MAX_REQUEST_BYTES,
        "quota-backend-bytes": tuning.ledger_quota_bytes,
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "1m",
        "snapshot-count": 10_000,
        "max-wals": 2,  # a start reads every segment that is kept, and needs none before the last snapshot
        "logger": "zap",
        "log-outputs": "stderr",
        "log-level": "error",
        "enable-grpc-gateway": "false",
    }
    if may_dial:  # every other member's gate refuses a caller with no certificate
        flags |= {"peer-cert-file": tls.cert, "peer-key-file": tls.key, "peer-trusted-ca-file": tls.ca}
    return [etcd.path, *(f"--{name}={value}" for name, value in flags.items())]
