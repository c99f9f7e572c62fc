"""A cluster's nodes, and the settings that a reducer process starts with."""

import ipaddress
from collections.abc import Collection, Iterable
from typing import Annotated, Literal

import msgspec

Role = Literal["submit", "report", "read", "admin", "read_all", "job_token"]
UNNAMED_ROLES: tuple[Role, ...] = "submit", "report", "read", "admin"  # a new cluster has a token for each
NAMED_ROLES: tuple[Role, ...] = (*UNNAMED_ROLES, "read_all")

PORTS_PER_NODE = 16
MAX_REDUCERS_PER_NODE = PORTS_PER_NODE - 4

# What a supervisor and its reducers agree on, beside `ReducerSettings`.
EXIT_LOG_UNTRUSTED = 70  # a write failed, so the next start gets a new `supervision_id`
EXIT_OTHER_LIFE = 71  # its folder is from before the cluster was started afresh, and is to be set aside
EXIT_WRITTEN_OFF = 72  # the cluster went on without its folder, which is to be set aside and given back
WAITING_FILE = "waiting"  # in the node's folder, while the supervisor has a reason for /healthz to show


class Node(msgspec.Struct, frozen=True, kw_only=True):
    """One machine of the cluster. It listens on `PORTS_PER_NODE` ports, of which the first serves clients."""

    name: str
    host: str
    port: int
    reducers: int
    ledger: bool
    draining: bool = False
    zone: str = ""  # the nodes of a zone may fail together. Empty in a cluster without zones

    @property
    def ledger_client_port(self) -> int:
        return self.port + 1

    @property
    def ledger_peer_port(self) -> int:
        return self.port + 2

    @property
    def supervisor_port(self) -> int:
        return self.port + 3

    def reducer_port(self, index: int) -> int:
        return self.port + 4 + index

    @property
    def listen_host(self) -> str:
        """Empty for every IPv4 and IPv6 address, since a name may resolve differently on its own machine."""
        try:
            return str(ipaddress.ip_address(self.host))
        except ValueError:
            return "127.0.0.1" if self.host == "localhost" else ""

    def address(self, port: int) -> str:
        return host_and_port(self.host, port)

    def successor_among(self, nodes: "list[Node]") -> "Node | None":
        """The node that has this one's name at another address, since this one was removed."""
        here = self.address(self.port).lower()
        return next(
            (one for one in nodes if one.name == self.name and one.address(one.port).lower() != here), None
        )


def host_and_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def seats_of(nodes: Iterable[Node]) -> set[str]:
    return {node.name for node in nodes if node.ledger}


def seated(nodes: Iterable[Node], names: Collection[str]) -> list[Node]:
    """The nodes, with only these marked for the ledger."""
    return [msgspec.structs.replace(node, ledger=node.name in names) for node in nodes]


class Membership(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The cluster's nodes. The ledger stores them, and until it does, the config's list applies."""

    nodes: list[Node]
    # From format 12. See `node/seating.py`.
    wanted: list[str] = []  # the nodes that are to hold the ledger, while it moves to them
    unseating: list[int] = []  # the ids of the members whose removal has begun

    @property
    def goal(self) -> list[Node]:
        """The nodes, as they will be marked."""
        return seated(self.nodes, self.wanted) if self.wanted else self.nodes


class Tls(msgspec.Struct, frozen=True):
    """Paths of PEM files. The certificate serves as both a server's and a client's."""

    ca: str
    cert: str
    key: str
    host: str = ""  # that a renewed certificate must be valid for, if it is known


class Tuning(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What an operator may change, in the config."""

    max_open_jobs: Annotated[int, msgspec.Meta(ge=1)] = 1_000_000
    max_open_shards_per_reducer: Annotated[int, msgspec.Meta(ge=1)] = 20_000_000
    min_free_disk_bytes: Annotated[int, msgspec.Meta(ge=0)] = 512 * 2**20
    ledger_quota_bytes: Annotated[int, msgspec.Meta(ge=2**20, le=2**60)] = 8 * 2**30
    ledger_election_ms: Annotated[int, msgspec.Meta(ge=100, le=10_000)] = 500
    keep_reports_s: Annotated[float, msgspec.Meta(ge=0)] = 90 * 86_400
    replace_after_s: Annotated[float, msgspec.Meta(ge=0.5)] = (
        30  # a live node's heartbeats can be this far apart
    )


class ReducerSettings(msgspec.Struct, frozen=True, kw_only=True):
    """`python -m clippool.server` reads this as a line of JSON, before the calls of `server.supervised`."""

    node: str
    index: int
    nodes: list[Node]
    data_dir: str
    tokens: dict[str, list[Role]]
    secret: str  # shared by the nodes: proves a peer, and signs assignments
    ledger_tls: Tls  # etcd always asks for a client certificate
    tls: Tls | None  # for clients and peers; None only on loopback
    tuning: Tuning = Tuning()
    # Random. It stays the same while one supervisor runs and no write to this reducer's log has failed.
    supervision_id: str


class ReducerHealth(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    node: str
    live: bool
    waiting_for: str | None  # why it cannot serve, or leave
    open_jobs: int
    short_of: str | None  # why it takes no new jobs
    release: str | None = None  # as of when it was last heard


class PartitionCounts(msgspec.Struct, frozen=True, kw_only=True):
    """How many partitions are in each state. A partition may count in several."""

    total: int
    unavailable: int = 0  # fewer than a majority of its replicas can vote, so its jobs wait
    under_replicated: int = 0  # fewer of its replicas can vote than it should have
    crowded: int = 0  # one zone holds a majority of its replicas, as just after zones were given
    moving: int = 0


class BackupView(msgspec.Struct, frozen=True, kw_only=True):
    """The state of the continuous backup."""

    location: str
    node: str | None = None  # that writes it
    age_s: float | None = None  # it has all that was confirmed until so long ago. None until that is known
    problem: str | None = None


class ClusterView(msgspec.Struct, frozen=True, kw_only=True):
    """The answer to `GET /v1/cluster`."""

    nodes: list[Node]
    reducers: list[ReducerHealth]
    open_jobs: int
    open_jobs_by_node: dict[str, int]
    ledger_bytes: int
    partitions: PartitionCounts | None = None  # None from a node of release 0.9
    backup: BackupView | None = None  # None if the node's config asks for none
    # While nodes can still go back: "held" until an operator finishes it, or "rolling" until the last node.
    upgrade: Literal["rolling", "held"] | None = None
    voters: list[str] | None = None  # the nodes that vote in the ledger now. None if no member answers
