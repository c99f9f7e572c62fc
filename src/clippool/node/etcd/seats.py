"""Takes members that have long been silent out of the ledger, and gives their seats to spare nodes.

Removing a member is the ledger's fence. The others then restart without waiting for it, and it comes back
empty, as a new member. But two members that are left need each other: the third cannot stand in for either
until it has rejoined. So a member is removed later than its node's reducers are fenced.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Collection
from contextlib import suppress

from msgspec.structs import replace

from clippool.ledger import admin
from clippool.ledger.partitions import read_map
from clippool.model.cluster import Node, Tls, Tuning
from clippool.model.errors import Conflict, Unavailable
from clippool.node.folder import DataFolder
from clippool.node.link import Link
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.placement.recovery import fence_after_s
from clippool.protocol.placement.zones import ledger_successors

LOOK_EVERY_S = 1
MIN_GRACE_S = 5.0

log = logging.getLogger(__name__)


def reseated(nodes: list[Node], absent: Collection[str], running: Collection[str]) -> list[Node]:
    """The nodes, with each absent member's seat given to a running spare, if the rule on zones allows one."""
    for leaver in [node.name for node in nodes if node.ledger and node.name in absent]:
        if heir := next((one for one in ledger_successors(nodes, leaver) if one.name in running), None):
            seats = {leaver: False, heir.name: True}
            nodes = [replace(node, ledger=seats.get(node.name, node.ledger)) for node in nodes]
    return nodes


def fewest_members(replicas: int) -> int:
    """With fewer, an entry could be on bad disks alone. One of three replicas may be bad, or two of five."""
    return 2 * (replicas // 2)


class Seats:
    def __init__(self, folder: DataFolder, tls: Tls, tuning: Tuning) -> None:
        self._folder, self._tls, self._link = folder, tls, Link(tls)
        self._grace_s = max(MIN_GRACE_S, fence_after_s(tuning) / 2)

    async def keep(self, leading_at: Callable[[], int | None]) -> None:
        """`leading_at` gives the last entry that this node's member has applied, or None unless it leads."""
        read_at, partition_map, fenced_at = None, None, dict[str, float]()
        async with admin.connect([], self._tls) as ledger:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                if (index := leading_at()) is None:
                    fenced_at = {}
                    continue
                with suppress(Unavailable, Conflict):
                    ledger.set_nodes(self._folder.known.roster.voters)
                    if index != read_at:
                        partition_map, read_at = await read_map(ledger, fresh=False), index
                    if not partition_map:
                        continue
                    now = time.monotonic()
                    fenced_at = {name: fenced_at.get(name, now) for name in self._fenced(partition_map)}
                    if due := {name for name, at in fenced_at.items() if now - at >= self._grace_s}:
                        await self._unseat(ledger, due, partition_map)

    def _fenced(self, partition_map: PartitionMap) -> list[str]:
        return [
            node.name
            for node in self._folder.known.nodes
            if all(partition_map.run_of(name).is_fenced for name in reducers_of([node]))
        ]

    async def _unseat(self, ledger: admin.LedgerAdmin, due: set[str], partition_map: PartitionMap) -> None:
        nodes, roster = self._folder.known.nodes, self._folder.known.roster
        heirs = {one.name for name in due for one in ledger_successors(nodes, name)} - due
        members = {*(node.name for node in roster.voters), *roster.joining}
        if due.isdisjoint(members) and reseated(nodes, due, heirs) == nodes:
            return
        running = await self._link.reports(node for node in nodes if node.ledger or node.name in heirs | due)
        absent = due.difference(running)
        changed = reseated(nodes, absent, running.keys() & heirs)
        # A supervisor also answers while its member cannot run, as on a full disk.
        able = {name for name, one in running.items() if (one.claimed or one.waiting) and not one.failing}
        infos = await ledger.list_members() if absent else []
        seated = {node.name: info for node in nodes if (info := admin.member_of(node, infos))}
        leaving = {name: info for name, info in seated.items() if name in absent}
        # A spare does not count: etcd takes it in only once every silent member is out. See journal/2651.
        staying = sum(name in able and not info.learner for name, info in seated.items())
        if leaving and staying < fewest_members(len(partition_map.placements[0].target)):
            return
        for name, info in leaving.items():
            log.warning("taking a silent node out of the ledger", extra={"silent": name})
            await ledger.remove(info.id)
        if changed != nodes:
            names = [node.name for node in changed if node.ledger]
            log.warning("a spare node takes a seat in the ledger", extra={"members": names})
            await ledger.change_membership(
                nodes, lambda latest: replace(latest, nodes=changed) if latest.nodes == nodes else latest, {}
            )
