"""A cluster's folder: `cluster.json`, `secrets.json`, `tls/`, and each node's state under `data/`."""

import ipaddress
import re
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec.structs import replace

from clippool.model import cgroups
from clippool.model.cluster import (
    MAX_REDUCERS_PER_NODE,
    PORTS_PER_NODE,
    UNNAMED_ROLES,
    Node,
    Role,
    Tls,
    Tuning,
)
from clippool.model.errors import Conflict, Invalid, NotFound
from clippool.model.files import make_folder, write_whole
from clippool.protocol.placement.zones import spread, why_no_room

DEFAULT_PORT = 7400
MIN_NODES = 3
MAX_NODES_PER_HOST = 12
MAX_DEFAULT_REDUCERS = 4
LEDGER_SIZES = (3, 5)

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,31}")
_ZONE = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")
_HOST_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9._-]{0,252}")

T = TypeVar("T")


class BackupSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    to: str  # s3://BUCKET/PREFIX, or a folder
    every_s: Annotated[float, msgspec.Meta(ge=0.1, le=3600)] = 10


class Settings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`cluster.json`"""

    version: Literal[1] = 1
    id: str
    tls: bool  # for clients and reducers; the ledger and the supervisors always use it
    founded: bool = False  # set by the first change of nodes: only the first members may start from nothing
    nodes: list[Node]
    tuning: Tuning = Tuning()
    backup: BackupSettings | msgspec.UnsetType = msgspec.UNSET


class Secrets(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`secrets.json`"""

    version: Literal[1] = 1
    secret: str
    tokens: dict[Role, str]

    def __repr__(self) -> str:
        return "Secrets(...)"


@dataclass(frozen=True)
class Config:
    folder: Path
    settings: Settings
    secrets: Secrets

    @property
    def nodes(self) -> list[Node]:
        return self.settings.nodes

    @property
    def token(self) -> str:
        return self.secrets.tokens["admin"]

    @property
    def ca(self) -> Path:
        return self.folder / "tls" / "ca.pem"

    def node(self, name: str) -> Node:
        for node in self.nodes:
            if node.name == name:
                return node
        raise NotFound(f"{self.folder} has no node {name!r}, only {', '.join(n.name for n in self.nodes)}")

    def data_dir(self, name: str) -> Path:
        return self.folder / "data" / name

    def url(self, node: Node) -> str:
        return f"{'https' if self.settings.tls else 'http'}://{node.address(node.port)}"

    def tls(self, name: str | None = None, nodes: Sequence[Node] = ()) -> Tls:
        """That node's certificate; with no name, that of the oldest node whose key this folder holds.

        A draining node comes last, since its certificate ends with its removal. `nodes` is a later list.
        """
        ranked = sorted(nodes or self.nodes, key=lambda node: node.draining)
        folder, places = self.ca.parent, {f"node-{node.name}": at for at, node in enumerate(ranked)}
        keys = folder.glob(f"node-{name or '*'}.key")
        for key in sorted(keys, key=lambda key: (places.get(key.stem, len(places)), key)):
            host = next((node.host for node in ranked if f"node-{node.name}" == key.stem), "")
            return Tls(str(self.ca), str(key.with_suffix(".pem")), str(key), host)
        raise NotFound(
            f"{folder} has no key for {name or 'any node'}: copy it from where the config was written"
        )

    def tuning_for(self, node: Node) -> Tuning:
        """The settings, within the memory that this process's cgroup gives that node."""
        tuning = self.settings.tuning
        shards = cgroups.open_shards_that_fit(tuning.max_open_shards_per_reducer, node.reducers)
        return replace(tuning, max_open_shards_per_reducer=shards)

    def certified_names(self) -> set[str]:
        """The names of every node that the cluster has ever had."""
        return {path.stem.removeprefix("node-") for path in self.ca.parent.glob("node-*.pem")}

    def describe(self, node: Node) -> dict[str, str]:
        return {"name": node.name, "url": self.url(node), "data": str(self.data_dir(node.name))}

    def client_env(self) -> dict[str, str]:
        env = {"CLIPPOOL_URL": ",".join(map(self.url, self.nodes)), "CLIPPOOL_TOKEN": self.token}
        return env | {"CLIPPOOL_CA": str(self.ca)} if self.settings.tls else env

    def save(self, settings: Settings) -> "Config":
        write_whole(self.folder / "cluster.json", _pretty(settings), 0o644)
        return Config(self.folder, settings, self.secrets)


def exists(folder: Path) -> bool:
    return (folder / "cluster.json").exists()


def load(folder: Path) -> Config:
    folder = folder.resolve()
    if not exists(folder):
        raise NotFound(
            f"{folder} holds no cluster.json: run `clippool init`, or copy the cluster's folder here"
        )
    settings = read_json(folder / "cluster.json", Settings)
    for at, node in enumerate(settings.nodes):
        check_node(node, settings.nodes[:at], settings.tls)
    return Config(folder, settings, read_json(folder / "secrets.json", Secrets))


def create(
    folder: Path,
    hosts: Sequence[str],
    *,
    port: int = DEFAULT_PORT,
    reducers: int | None = None,
    ledger_members: int = 3,
    tuning: Tuning | None = None,
    zones: Sequence[str] | None = None,
    names: Sequence[str] = (),
    backup_to: str | None = None,
) -> Config:
    """One node for each entry of `hosts`, and of `zones` if given.

    Nodes that share a host take consecutive blocks of ports. The ledger's members are the earliest nodes that
    keep the rule on zones. Every certificate also has `names`.
    """
    from clippool.node import certificates

    folder = folder.resolve()
    if exists(folder):
        raise Conflict(f"{folder} already holds a cluster")
    if len(hosts) < MIN_NODES:
        raise Invalid(f"a cluster needs at least {MIN_NODES} nodes, not {len(hosts)}")
    if ledger_members not in LEDGER_SIZES or ledger_members > len(hosts):
        raise Invalid(f"the ledger has 3 or 5 members, each on its own node, not {ledger_members}")
    if zones is not None and len(zones) != len(hosts):
        raise Invalid(f"give one zone for each of the {len(hosts)} nodes, not {len(zones)}")
    for zone in zones or ():
        check_zone(zone)
    for name in names:
        check_host(name)
    if backup_to is not None and not backup_to.startswith(("s3://", "/")):
        raise Invalid(f"a backup goes to s3://BUCKET/PREFIX or to an absolute path, not {backup_to!r}")
    tls = not all(map(is_loopback, hosts))
    if reducers is None:
        reducers = default_reducers(max(map(hosts.count, hosts)))
    nodes: list[Node] = []
    for at, host in enumerate(hosts):
        first_port = port + PORTS_PER_NODE * hosts[:at].count(host)
        zone = zones[at] if zones else ""
        node = Node(name=f"n{at + 1}", host=host, port=first_port, reducers=reducers, ledger=False, zone=zone)
        check_node(node, nodes, tls)
        nodes.append(node)
    if reason := why_no_room(nodes, ledger_members):
        raise Invalid(reason)
    members = spread(nodes, ledger_members)
    nodes = [replace(node, ledger=node in members) for node in nodes]
    settings = Settings(id=secrets.token_hex(8), tls=tls, nodes=nodes, tuning=tuning or Tuning())
    if backup_to:
        settings = replace(settings, backup=BackupSettings(backup_to))
    tokens = {role: f"{role}-{secrets.token_urlsafe(24)}" for role in UNNAMED_ROLES}
    config = Config(folder, settings, Secrets(secret=secrets.token_urlsafe(32), tokens=tokens))
    try:
        make_folder(folder / "tls")
        certificates.create_authority(folder / "tls", settings.id)
        for node in nodes:
            certificates.Authority(folder / "tls").issue(node, names)
        write_whole(folder / "secrets.json", _pretty(config.secrets))
        return config.save(settings)
    except OSError as error:
        raise Invalid(f"cannot write to {folder}: {error.strerror}") from None


def check_zone(zone: str) -> None:
    if not _ZONE.fullmatch(zone):
        raise Invalid(f"a zone's name is 1 to 63 letters, digits, dots, - and _, not {zone!r}")


def check_host(host: str) -> None:
    if not (_HOST_NAME.fullmatch(host) or _address(host)) or host in ("0.0.0.0", "::"):
        raise Invalid(f"{host!r} is not a machine's name or IP address (give no scheme or port)")


def check_node(node: Node, others: Sequence[Node], tls: bool) -> None:
    if not _NAME.fullmatch(node.name):
        raise Invalid(f"a node's name is 1 to 32 letters, digits, - and _, not {node.name!r}")
    check_host(node.host)
    if node.zone:
        check_zone(node.zone)
    if any(bool(other.zone) != bool(node.zone) for other in others):
        raise Invalid(f"either every node has a zone or none has, and {node.name} differs from the others")
    if not tls and not is_loopback(node.host):
        raise Invalid(f"{node.host} is not a loopback address, and this cluster serves clients without TLS")
    if not 1 <= node.reducers <= MAX_REDUCERS_PER_NODE:
        raise Invalid(f"a node has 1 to {MAX_REDUCERS_PER_NODE} reducers, not {node.reducers}")
    if not 1 <= node.port <= 2**16 - PORTS_PER_NODE:
        raise Invalid(f"a node needs {PORTS_PER_NODE} ports, and cannot have them from {node.port}")
    if any(other.name == node.name for other in others):
        raise Invalid(f"there is already a node named {node.name}")
    neighbours = [other for other in others if other.host == node.host]
    if len(neighbours) >= MAX_NODES_PER_HOST:
        raise Invalid(f"at most {MAX_NODES_PER_HOST} nodes may share a host")
    for other in neighbours:
        if abs(other.port - node.port) < PORTS_PER_NODE:
            raise Invalid(f"the {PORTS_PER_NODE} ports of {node.name} overlap those of {other.name}")


def default_reducers(nodes_on_machine: int) -> int:
    """One reducer for each core, since etcd needs almost no CPU."""
    return max(1, min(MAX_DEFAULT_REDUCERS, int(cgroups.usable_cores()) // nodes_on_machine))


def is_loopback(host: str) -> bool:
    address = _address(host)
    return address.is_loopback if address else host == "localhost"


def read_json(path: Path, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=kind)
    except OSError as error:
        raise Invalid(f"cannot read {path}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Invalid(f"{path}: {error}") from None


def _address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def _pretty(value: msgspec.Struct) -> bytes:
    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"
