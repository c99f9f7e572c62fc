"""Refuses to start a node whose `reducers` was edited in `cluster.json`.

The other nodes would not know of an extra reducer, which would still take its share of the clients.
"""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from clippool.model.cluster import Node
from clippool.model.errors import Conflict, Unavailable
from clippool.node.config import Config
from clippool.node.folder import DataFolder
from clippool.node.link import REPORT_TIMEOUT_S, AskNodes, Link


async def check_reducers(config: Config, node: Node, folder: DataFolder) -> None:
    """An empty folder knows only the config, so the numbers that running nodes agree on come first."""
    if not folder.has_data() or _known_count(node, folder) != node.reducers:
        told = await _counts_known_to_others(config, node)
        nodes = [replace(one, reducers=told.get(_identity(one), one.reducers)) for one in folder.known.nodes]
        if nodes != folder.known.nodes:
            folder.remember(nodes=nodes)
    if (count := _known_count(node, folder)) != node.reducers:
        raise Conflict(
            f'cluster.json gives {node.name} "reducers": {node.reducers}, but it joined the cluster with '
            f"{count}. Put {count} back. To change the number, run "
            f"`clippool cluster replace DIR {node.name} --host {node.host} --reducers {node.reducers}`"
        )


def _identity(node: Node) -> tuple[str, str]:
    return node.name, node.address(node.port).lower()


def _known_count(node: Node, folder: DataFolder) -> int:
    return next((one for one in folder.known.nodes if _identity(one) == _identity(node)), node).reducers


async def _counts_known_to_others(config: Config, node: Node) -> dict[tuple[str, str], int]:
    link, counts = Link(config.tls(node.name), REPORT_TIMEOUT_S), dict[tuple[str, str], set[int]]()

    async def ask(other: Node) -> None:
        with suppress(Unavailable):
            for one in await link.call(other, AskNodes(), list[Node]):
                counts.setdefault(_identity(one), set()).add(one.reducers)

    await asyncio.gather(*(ask(other) for other in config.nodes if other != node and other.ledger))
    return {identity: min(told) for identity, told in counts.items() if len(told) == 1}
