"""Which node an `add` or a `replace` means: the one that an earlier run of it added, or a new one."""

import itertools
from collections.abc import Collection, Mapping
from typing import NamedTuple

from clippool.ledger.store import Store
from clippool.model.cluster import PORTS_PER_NODE, Node
from clippool.model.errors import Conflict, Invalid

ADDED = b"added/"  # followed by a node's name, and holds that of the node which it replaces, if any


def added_key(name: str) -> bytes:
    return ADDED + name.encode()


async def read_added(store: Store, nodes: list[Node]) -> dict[str, str]:
    """For each of these nodes that a command added, the name of the one that it replaces, or ""."""
    found = await store.read([added_key(node.name) for node in nodes])
    return {node.name: one.value.decode() for node, one in zip(nodes, found, strict=True) if one}


class Newcomer(NamedTuple):
    """What the command was given."""

    host: str | None = None
    name: str | None = None
    port: int | None = None
    reducers: int | None = None
    replaces: str = ""
    zone: str | None = None

    def among(self, nodes: list[Node], added: Mapping[str, str]) -> Node | None:
        """The node that an earlier run of this command added. `nodes` are in the order of their adding."""
        if not (self.replaces or self.name or self.port) and self._is_local(nodes):
            return None
        for node in reversed(nodes):
            if node.name == self.replaces:  # any before it replaced an earlier node of that name
                break
            asked = self.host and self.host.lower(), self.name, self.port, self.reducers, self.zone
            has = node.host.lower(), node.name, node.port, node.reducers, node.zone
            is_alike = all(one in (None, other) for one, other in zip(asked, has, strict=True))
            if (
                is_alike
                and not (node.draining and self.replaces)
                and node.name in added
                and self.replaces in ("", added[node.name])
            ):
                return node
        return None

    def beside(self, nodes: list[Node], used: Collection[str]) -> Node:
        """A new node. It takes none of the `used` names, unless one is asked for."""
        host = self.host or nodes[0].host
        like = next((node for node in nodes if node.name == self.replaces), nodes[-1])
        there = [node for node in nodes if node.host.lower() == host.lower()]
        is_in_place = any(node.name == self.replaces for node in there)
        if there and not (self.name or self.port or self._is_local(nodes) or is_in_place):
            listed = ", ".join(node.name + " (drained)" * node.draining for node in there)
            raise Conflict(
                f"{host} already has {listed}, and two nodes on a machine fail together. "
                "To add another there all the same, give --name or --port"
                + (self.replaces and f". To drop {self.replaces} with no new node, use `remove`")
            )
        if like.zone and not (self.zone or self.replaces):
            zones = ", ".join(sorted({node.zone for node in nodes}))
            raise Invalid(f"give the new node's zone with --zone. The cluster's zones are {zones}")
        if self.zone and not like.zone:
            raise Invalid(
                "this cluster has no zones: first give every node one with `clippool cluster zones`"
            )
        taken = {*used, *(node.name for node in nodes)}
        names = (f"n{number}" for number in itertools.count(len(nodes) + 1))
        ports = [node.port + PORTS_PER_NODE for node in there]
        return Node(
            name=self.name or next(name for name in names if name not in taken),
            host=host,
            port=self.port or max(ports, default=min(node.port for node in nodes)),
            reducers=like.reducers if self.reducers is None else self.reducers,
            ledger=False,
            zone=self.zone or like.zone,
        )

    def _is_local(self, nodes: list[Node]) -> bool:
        return not self.host or all(node.host.lower() == self.host.lower() for node in nodes)
