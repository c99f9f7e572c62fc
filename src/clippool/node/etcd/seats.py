"""Takes the steps that `seating` decides. The leader's supervisor does, and so does a command that waits.

The leader also gives the seats of long silent members to spare nodes. Two members that are left need each
other: the third cannot stand in for either until it has rejoined. So a member is removed later than its
node's reducers are fenced.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Collection
from contextlib import suppress

from msgspec.structs import replace

from clippool.ledger import admin
from clippool.ledger.members import Member, MemberInfo, members_known_to
from clippool.ledger.membership import read_membership
from clippool.ledger.partitions import read_map
from clippool.model.cluster import Membership, Node, Tls, Tuning, seated, seats_of
from clippool.model.errors import Unavailable
from clippool.node.folder import DataFolder
from clippool.node.link import Link
from clippool.node.seating import Awaited, Seating, lateness_s, reseated, silent_in
from clippool.protocol.placement.recovery import fence_after_s

LOOK_EVERY_S = 1
MIN_GRACE_S = 5.0
PROPAGATION_S = 2.5  # for every reducer to read a change of membership, and to report its new state
WANTED_FORMAT = 12  # before it, only a running command knows the members that it wants

log = logging.getLogger(__name__)


def _by_node(infos: list[MemberInfo], nodes: list[Node]) -> dict[str, MemberInfo]:
    found = {node.name: info for node in nodes if (info := admin.member_of(node, infos))}
    return found | {admin.peer_url(info.node): info for info in infos if info not in found.values()}


class Seats:
    def __init__(self, ledger: admin.LedgerAdmin) -> None:
        self._ledger = ledger
        self._unmarked_at: dict[int, float] = {}  # by member id

    async def look(self, link: Link, default: list[Node], silent: Collection[str] = ()) -> Seating:
        """Of the spares, `silent` ones are not asked, since a machine that is off costs a time-out."""
        membership, revision = await self._ledger.membership(default)
        if not (partition_map := await read_map(self._ledger, fresh=False)):
            raise Unavailable("no reducer has started yet")
        members = _by_node(await self._ledger.list_members(), membership.nodes)
        asked = {*members, *membership.wanted, *seats_of(membership.nodes)}
        reports = await link.reports(n for n in membership.nodes if n.name in asked or n.name not in silent)
        return Seating(membership, revision, partition_map, members, reports)

    async def step(self, seen: Seating, goal: list[Node], absent: Collection[str] = ()) -> Awaited | None:
        """Stores the goal with the next step, unless the membership has changed since it was seen."""
        marked, awaited, leaver = seen.next_step(goal, absent)
        now, before = time.monotonic(), seen.membership
        self._unmarked_at = {
            info.id: self._unmarked_at.get(info.id, now)
            for name, info in seen.members.items()
            if name in seen.sound and name not in marked
        }
        if leaver and now < self._unmarked_at.get(leaver.id, -PROPAGATION_S) + PROPAGATION_S:
            leaver = None
        after = Membership(nodes=seated(goal, marked))
        if seen.partition_map.known_format >= WANTED_FORMAT:
            is_moving = awaited and (before.wanted or seats_of(goal) != seats_of(before.nodes))
            begun = (one.id for one in seen.members.values() if one is leaver or one.id in before.unseating)
            wanted = sorted(seats_of(goal)) if is_moving else []
            after = replace(after, wanted=wanted, unseating=sorted(begun))
        if after != before and not await self._ledger.swap_membership(seen.revision, after):
            return Awaited("another change of the nodes")
        if marked != seats_of(before.nodes):
            log.info("the ledger's members change", extra={"members": sorted(marked)})
        if leaver:
            log.info("taking a member out of the ledger", extra={"member": leaver.node.name})
            await self._ledger.remove(leaver.id)
        return awaited


async def keep_seats(
    own: Member, folder: DataFolder, tls: Tls, tuning: Tuning, leading_at: Callable[[], int | None]
) -> None:
    """`leading_at` gives the last entry that its `own` member has applied, or None unless it leads."""
    grace_s, link = max(MIN_GRACE_S, fence_after_s(tuning) / 2), Link(tls)
    read_at, silent_at = None, dict[str, float]()
    async with admin.connect([], tls) as ledger:
        seats = Seats(ledger)
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if (index := leading_at()) is None:
                silent_at = {}
                continue
            with suppress(Unavailable):
                ledger.set_nodes(folder.known.roster.voters)
                if index != read_at:
                    stored = await read_membership(ledger, fresh=False)
                    membership = stored[0] if stored else Membership(nodes=folder.known.nodes)
                    members = _by_node(await members_known_to(own), membership.nodes)
                    partition_map, read_at = await read_map(ledger, fresh=False), index
                if not partition_map:
                    continue
                now, silent = time.monotonic(), silent_in(partition_map, membership.nodes)
                silent_at = {
                    node.name: silent_at.get(node.name, now - lateness_s(partition_map, node))
                    for node in membership.nodes
                    if node.name in silent
                }
                due = {name for name, at in silent_at.items() if now - at >= grace_s}
                if _may_have_work(membership, members, due, silent):
                    seen = await seats.look(link, folder.known.nodes, silent)
                    await seats.step(seen, *_goal_without(seen, due))


def _may_have_work(
    membership: Membership, members: Collection[str], due: set[str], silent: Collection[str]
) -> bool:
    nodes = membership.nodes
    spares = {node.name for node in nodes}.difference(silent)
    is_settled = seats_of(nodes).difference(due).issuperset(members) and reseated(nodes, due, spares) == nodes
    return bool(membership.wanted or membership.unseating or not is_settled)


def _goal_without(seen: Seating, due: set[str]) -> tuple[list[Node], set[str]]:
    """The goal, and the nodes that are absent. A new ledger may have other seats than the config gives."""
    absent = due.difference(seen.reports) & silent_in(seen.partition_map, seen.membership.nodes)
    goal = seen.membership.goal
    if not seen.revision and seats_of(founded := seated(goal, seen.voters)) - seats_of(goal):
        goal = founded if len(seats_of(founded)) == len(seats_of(goal)) else goal
    return reseated(goal, absent, seen.reports), absent
