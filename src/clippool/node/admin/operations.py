"""What an operator does to a running cluster. Each step is safe to repeat after an interruption."""

import asyncio
import contextlib
import fcntl
import os
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping
from functools import partial, reduce

from msgspec.structs import replace

from clippool.client import AsyncClient
from clippool.ledger import admin
from clippool.ledger.partitions import change_map, note_gone, read_map
from clippool.model.cluster import ClusterView, Membership, Node, seated, seats_of
from clippool.model.errors import Conflict, Forbidden, Invalid, NotFound, Unauthorized, Unavailable
from clippool.node import certificates, guard
from clippool.node.admin.newcomer import Newcomer, added_key, read_added
from clippool.node.config import MIN_NODES, Config, check_node, check_zone, load
from clippool.node.etcd.seats import PROPAGATION_S, WANTED_FORMAT, Seats
from clippool.node.link import ForceStart, Link
from clippool.node.seating import Seating
from clippool.protocol.placement.layout import is_moving, reducers_of, replicas_for
from clippool.protocol.placement.partitions import PartitionMap, majority, node_of
from clippool.protocol.placement.zones import (
    ZONES_FORMAT,
    crowded_zone,
    ledger_successors,
    spread,
    why_no_room,
    zone_of,
    zones_by_node,
)

POLL_EVERY_S = 0.2
LEDGER_TIMEOUT_S = 20  # operators act while nodes fail, and a long backup should outlast an election
FIRST_MOVE_TIMEOUT_S = 20
TOKEN_TIMEOUT_S = 10
MAX_LEDGER_MEMBERS = 7

Check = Callable[[], Awaitable[str | None]]
Change = Callable[[Membership], Membership]


class _NoSuccessor(Exception):
    """Says which node a leaver's seat waits for."""


class Operator:
    """`say` is told what a step is waiting for. No step waits past `timeout_s` from the start.

    It has the certificate of the node `acts_as`, or else of some node that is not being removed.
    """

    def __init__(
        self,
        config: Config,
        ledger: admin.LedgerAdmin,
        say: Callable[[str], None],
        timeout_s: float,
        acts_as: str | None = None,
    ) -> None:
        self._acts_as, self._tls = acts_as, config.tls(acts_as)
        self.config, self.ledger, self.link = config, ledger, Link(self._tls, is_patient=True)
        self._say, self._seats = say, Seats(ledger)
        self._give_up_at = time.monotonic() + timeout_s

    async def nodes(self) -> list[Node]:
        membership, _ = await self.ledger.membership(self.config.nodes)
        return self._follow(membership.nodes)

    async def _goal(self) -> list[Node]:
        """The nodes for the config. It has the seats as they will be, since it may found a new ledger."""
        membership, _ = await self.ledger.membership(self.config.nodes)
        self._follow(membership.nodes)
        return membership.goal

    def _follow(self, nodes: list[Node]) -> list[Node]:
        self.ledger.set_nodes(nodes)
        if (tls := self.config.tls(self._acts_as, nodes)) != self._tls:
            self.link.close()
            self._tls, self.link = tls, Link(tls, is_patient=True)
            self.ledger.set_tls(tls)
        return nodes

    async def added_as(self, newcomer: Newcomer) -> Node | None:
        nodes = await self.nodes()
        return newcomer.among(nodes, await read_added(self.ledger, nodes))

    async def add(self, newcomer: Newcomer) -> Node:
        """The node joins once it is started from a copy of the config."""
        folder = self.config.ca.parent
        await asyncio.gather(*(self._check_token(*one) for one in self.config.secrets.tokens.items()))
        async with self._folder_to_itself():
            names = certificates.shared_names(folder, self.config.nodes)
            if found := await self.added_as(newcomer):
                self._say(f"An earlier command has added {found.name} on {found.host}, so this adds no other")
                if found.draining:
                    self._say(f"{found.name} is drained: it takes jobs after `clippool cluster drain --undo`")
                if not certificates.is_issued(folder, found):
                    certificates.Authority(folder).issue(found, names)
                self._save(await self._goal())
                return found
            if newcomer.host is None and self.config.settings.tls:
                raise Invalid("give the new machine's name or IP address with --host")
            new = newcomer.beside(await self.nodes(), self.config.certified_names())

            def with_new(latest: Membership) -> Membership:
                if new not in (nodes := latest.nodes):
                    check_node(new, nodes, self.config.settings.tls)
                    _check_room(
                        [node for node in (*nodes, new) if node.name != newcomer.replaces],
                        replicas_for(latest.goal),
                    )
                return latest if new in nodes else replace(latest, nodes=[*nodes, new])

            # A company's authority keeps its key, and has issued the certificate beforehand.
            is_ready = certificates.is_issued(folder, new) and not (folder / "ca.key").exists()
            authority = None if is_ready else certificates.Authority(folder)
            nodes = await self._store(with_new, {added_key(new.name): newcomer.replaces.encode()})
            if authority:
                authority.issue(new, names)  # only now is the name this node's
            self._save(nodes)
            return new

    async def _check_token(self, role: str, token: str) -> None:
        """A new node would let in whoever has a token that was changed on the others."""
        try:
            async with self._client(token) as client, asyncio.timeout(TOKEN_TIMEOUT_S):
                await client.cluster()
        except (Forbidden, Unavailable, TimeoutError):  # a cluster that serves nobody may need the node
            pass
        except Unauthorized:
            raise Invalid(
                f"the cluster does not take the {role} token in {self.config.folder / 'secrets.json'}, "
                "which a new node would. Copy that file from a running node"
            ) from None

    async def has_removed(self, name: str) -> bool:
        """Whether the cluster had such a node, and has it no more. The config then lacks it too."""
        if name not in self.config.certified_names() or any(node.name == name for node in await self.nodes()):
            return False
        await self._change_nodes(lambda nodes: nodes)
        return True

    async def wait_for_start(self, node: Node) -> None:
        async def started() -> str | None:
            return None if await self.link.reports([node]) else f"{node.name} to be started"

        await self._until(started)

    async def drain(self, name: str) -> None:
        """Returns once the other nodes hold all of this one's partitions, with their closed jobs."""
        current = len(latest.placements[0].target) if (latest := await read_map(self.ledger)) else MIN_NODES

        def draining(membership: Membership) -> Membership:
            changed = _with(membership.nodes, [name], draining=True)
            if (staying := sum(not node.draining for node in changed)) < MIN_NODES:
                raise Conflict(f"{MIN_NODES} nodes must stay: add one first, or use `replace`")
            if staying < (replicas := replicas_for(membership.goal, current)):
                raise Conflict(
                    f"each job has {replicas} replicas, so {replicas} nodes must stay: add one first, use "
                    "`replace`, or give the ledger three members with `clippool cluster ledger`"
                )
            _check_room(changed, replicas)
            return replace(membership, nodes=changed)

        await self._change_membership(draining)
        async with self._client() as client:

            async def drained() -> str | None:
                await self.nodes()  # another command may be removing the node whose certificate this one has
                partition_map = await read_map(self.ledger)
                if not partition_map:
                    return "a reducer to start"
                view = await client.cluster()
                if left := _partitions_on(partition_map, name):
                    return f"{left} partitions to move off {name}{_waiting_for(view, partition_map, name)}"
                return f"{name} to hear of the move" if view.open_jobs_by_node.get(name) else None

            await self._until(drained)

    def _client(self, token: str | None = None) -> AsyncClient:
        urls = [self.config.url(node) for node in self.config.nodes if not node.draining]
        ca = str(self.config.ca) if self.config.settings.tls else None
        return AsyncClient(",".join(urls), token or self.config.token, ca=ca)

    async def undrain(self, name: str) -> None:
        await self._change_nodes(lambda nodes: _with(nodes, [name], draining=False))
        reducers = list(reducers_of([find(await self.nodes(), name)]))
        await change_map(self.ledger, lambda latest: reduce(PartitionMap.take_back, reducers, latest))

    async def remove(self, name: str, successor: str | None = None) -> None:
        """Drains the node and drops it. Its place in the ledger goes to `successor`, or to any spare node."""

        def without_it(seen: Seating) -> list[Node]:
            if not find(seen.membership.nodes, name).draining:
                raise Conflict(f"{name} stays, since another command has undone its drain")
            return _without_member(seen, name, successor)

        def dropped(latest: Membership) -> Membership:
            is_free = name not in seats_of(latest.nodes) | seats_of(latest.goal)
            return replace(
                latest, nodes=[n for n in latest.nodes if not (n.name == name and n.draining and is_free)]
            )

        async def drop() -> str | None:
            if await self.has_removed(name):
                return None
            with contextlib.suppress(NotFound):  # another command has just dropped it
                if awaited := await self._seat(without_it):
                    return awaited
            if (latest := await read_map(self.ledger)) and (left := _partitions_on(latest, name)):
                return f"{left} partitions to move off {name}"
            await self._change_membership(dropped)
            return next(("another command" for node in self.config.nodes if node.name == name), None)

        if not await self.has_removed(name):
            await self.drain(name)
            await self._until(drop)
            await asyncio.sleep(PROPAGATION_S)  # until the nodes refuse its certificate

    async def _seat(self, choose: Callable[[Seating], list[Node]]) -> str | None:
        """Store the goal that `choose` gives, and take a step to it. The ledger's leader takes them too."""
        await self.nodes()  # another command may be removing the node whose certificate this one has
        seen = await self._seats.look(self.link, self.config.nodes)
        try:
            awaited = await self._seats.step(seen, goal := choose(seen))
        except _NoSuccessor as error:
            return str(error)
        async with self._folder_to_itself():
            nodes = await self._goal()
            if awaited and seen.partition_map.known_format < WANTED_FORMAT:
                nodes = seated(nodes, seats_of(goal))
            if nodes != self.config.nodes:
                self._save(nodes)
        return awaited and awaited.what + _advice_on(awaited.down)

    async def set_members(self, names: Collection[str]) -> None:
        """Makes these nodes the ledger's members. Each newcomer's supervisor adds its own member."""
        wanted, granted = set(names), set[str]()

        def choose(seen: Seating) -> list[Node]:
            if lost := granted - seats_of(seen.membership.goal):
                raise Conflict(
                    f"{min(lost)} has lost its seat meanwhile, to another command or by its silence"
                )
            if not granted:
                _check_members(seen, wanted)
            granted.update(wanted & seats_of(seen.membership.goal))
            _check_replicas(goal := seated(seen.membership.nodes, wanted))
            return goal

        await self.nodes()  # fails soon if the cluster is down
        await self._until(partial(self._seat, choose))

    async def set_zones(self, zones: Mapping[str, str]) -> None:
        """Gives these nodes their zones. Returns once the ledger and every partition keep the rule."""
        for zone in zones.values():
            check_zone(zone)
        if not (latest := await read_map(self.ledger)):
            raise Unavailable("no reducer has started yet: start the nodes first")
        if latest.known_format < ZONES_FORMAT:
            raise Conflict("zones need every node to be upgraded: `clippool cluster` shows their releases")
        current = len(latest.placements[0].target)

        def zoned(seen: Seating) -> list[Node]:
            nodes = seen.membership.goal
            for name, zone in zones.items():
                nodes = _with(nodes, [name], zone=zone)
            if reason := why_no_room(nodes, replicas := replicas_for(nodes, current)):
                raise Conflict(reason)
            _check_room(nodes, replicas)
            members = [node for node in nodes if node.ledger]
            if crowded_zone(members) or len(members) % 2 == 0:
                ranked = sorted(nodes, key=lambda n: (n.name not in seen.reports, not n.ledger, n.draining))
                return seated(nodes, [node.name for node in spread(ranked, replicas)])
            return nodes

        await self._until(partial(self._seat, zoned))

        async def placed() -> str | None:
            partition_map, wanted = await read_map(self.ledger) or latest, zones_by_node(await self.nodes())
            planned = set(map(node_of, partition_map.planned_for))
            if any(partition_map.zones.get(name) != wanted.get(name) for name in planned):
                return "a reducer to plan the moves"
            left = sum(len(some) for one, some in partition_map.grouped if is_moving(one))
            return (
                f"{left} partitions to move{_waiting_for(await client.cluster(), partition_map)}"
                if left
                else None
            )

        async with self._client() as client:
            await self._until(placed)

    async def wait_for_replicas(self) -> None:
        """Until each partition has as many as the ledger's size calls for, with all of its jobs."""

        async def replicated() -> str | None:
            partition_map = await read_map(self.ledger)
            if not partition_map:
                return "a reducer to start"
            wanted = replicas_for(await self.nodes(), len(partition_map.placements[0].target))
            left = sum(
                len(partitions)
                for placement, partitions in partition_map.grouped
                if len(placement.slots) != wanted or not all(slot.settled for slot in placement.slots)
            )
            if not left:
                return None
            reason = _waiting_for(await client.cluster(), partition_map)
            return f"{left} partitions to have {wanted} replicas{reason}"

        async with self._client() as client:
            await self._until(replicated)

    async def accept_loss(self) -> None:
        nodes = await self.nodes()
        running = await self.link.reports(nodes)
        gone = set(reducers_of(node for node in nodes if node.draining and node.name not in running))
        gone |= await self._removed_holders()
        accepted = await change_map(self.ledger, lambda latest: latest.give_up(gone).accept_loss())
        # Their slots can move only now. A move starts an epoch, in which the partition would ask again.
        stuck = [
            partition
            for placement, partitions in accepted.grouped
            if len(set(placement.reducers).difference(gone)) < placement.quorum
            and all(slot.settled for slot in placement.slots)
            and gone.isdisjoint(placement.target)
            for partition in partitions
        ]
        give_up_at = time.monotonic() + FIRST_MOVE_TIMEOUT_S
        while stuck and time.monotonic() < give_up_at:
            await asyncio.sleep(POLL_EVERY_S)
            latest = await read_map(self.ledger) or accepted
            if moved := {p for p in stuck if latest.placement(p).slots != accepted.placement(p).slots}:
                await change_map(self.ledger, PartitionMap.accept_loss)
                stuck = [partition for partition in stuck if partition not in moved]

    async def recover(self, gone: list[str]) -> None:
        """Start the ledger if it is waiting, and give up the ledger members and the disks of `gone`."""
        reports = await self.link.reports(self.config.nodes)
        if not reports:
            raise Unavailable("no node answers: start the ones that are left first")
        if not any(report.led for report in reports.values()):
            await self._start_ledger(reports, gone)
        elif not gone:
            raise Conflict("the ledger has a leader, and needs no recovery: use `replace` or `remove`")
        else:
            nodes = await self.nodes()
            removed = {*map(node_of, await self._removed_holders()), *self.config.certified_names()}
            removed.difference_update(node.name for node in nodes)
            leaving = [find(nodes, name) for name in gone if name not in removed]
            if running := await self.link.reports(leaving):
                raise Invalid(
                    f"--without must name only nodes that are gone, and {min(running)} answers: "
                    "if it cannot serve, stop it first"
                )
            await self._remove_from_etcd(leaving)
        if gone:
            await self._until(partial(self._give_up, gone))

    async def _start_ledger(self, reports: dict[str, guard.MemberReport], gone: list[str]) -> None:
        """Force the ledger to start from the furthest log that is left."""
        voters = (roster := guard.newest_roster(reports)).voters
        silent = [node for node in voters if node.name not in reports]
        awaited = *(node.name for node in (*self.config.nodes, *silent)), *roster.fenced, *roster.joining
        unheard = set(awaited).difference(reports)
        if not {node.name for node in silent} <= set(gone) <= unheard:
            names = ",".join(node.name for node in silent) or "none"
            raise Invalid(
                f"--without must name only nodes that do not answer, and all such ledger members: {names}"
            )
        if len(silent) * 2 >= len(voters):
            raise Conflict("most ledger members must run, if need be on a new, empty disk at the old address")
        if silent and all(report.position[0] == 0 for report in reports.values()):
            raise Conflict(
                "no node has any of the ledger's log: start every member, if need be on an empty disk, or "
                "make a new cluster and restore a backup"
            )
        forced = ForceStart(gone, max(roster.recovered + 1, int(time.time())))
        await self.link.reports([node for node in voters if node not in silent], forced)
        self.ledger.set_nodes(voters)
        # Their logs may hold entries that the ledger now goes on without, so they must come back empty.
        await self._remove_from_etcd(silent)
        if guard.is_unborn(reports):  # a new ledger has the config's seats, and some may have moved since
            await self._change_nodes(lambda nodes: seated(nodes, [node.name for node in voters]))

    async def _give_up(self, gone: list[str]) -> None:
        """Mark these nodes as given up. Until then, a replica that restarts waits for them."""
        known = {*reducers_of(await self.nodes()), *await self._removed_holders()}
        reducers = [name for name in known if node_of(name) in gone]
        await note_gone(self.ledger, reducers)
        await change_map(self.ledger, lambda latest: latest.give_up(reducers))

    async def _removed_holders(self) -> set[str]:
        """The reducers of removed nodes that partitions still wait for, as 0.12 could leave them."""
        latest = await read_map(self.ledger)
        slots = (slot for one in (latest.placements if latest else ()) for slot in one.slots)
        return {name for slot in slots for name in slot.keepers}.difference(reducers_of(await self.nodes()))

    async def _remove_from_etcd(self, leaving: list[Node]) -> None:
        async def removed() -> None:
            infos = await self.ledger.list_members()
            for info in filter(None, (admin.member_of(node, infos) for node in leaving)):
                await self.ledger.remove(info.id)

        await self._until(removed)
        await self.nodes()

    async def _change_nodes(self, change: Callable[[list[Node]], list[Node]]) -> None:
        await self._change_membership(lambda latest: replace(latest, nodes=change(latest.nodes)))

    async def _change_membership(self, change: Change) -> None:
        async with self._folder_to_itself():
            self._save(await self._store(change, {}))

    async def _store(self, change: Change, puts: Mapping[bytes, bytes]) -> list[Node]:
        """Returns the nodes as `_goal` does."""
        membership = await self.ledger.change_membership(self.config.nodes, change, puts)
        self._follow(membership.nodes)
        return membership.goal

    def _save(self, nodes: list[Node]) -> None:
        settings = load(self.config.folder).settings  # the operator may have edited them since this began
        self.config = self.config.save(replace(settings, nodes=nodes, founded=True))

    @contextlib.asynccontextmanager
    async def _folder_to_itself(self) -> AsyncIterator[None]:
        """Commands take turns, so that the folder changes in the ledger's order."""

        async def locked() -> str | None:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return f"another command to write to {self.config.folder}"
            return None

        descriptor = os.open(self.config.folder, os.O_RDONLY)
        try:
            await self._until(locked)
            yield
        finally:
            os.close(descriptor)

    async def _until(self, check: Check) -> None:
        """`check` says what is still awaited."""
        said = None
        while True:
            try:
                awaited = await check()
            except Unavailable as error:
                awaited = f"the cluster ({error})"
            if awaited is None:
                return
            if time.monotonic() > self._give_up_at:
                raise Unavailable(f"gave up waiting for {awaited}; it is safe to run this again")
            if awaited != said:
                self._say(f"Waiting for {awaited}")
            said = awaited
            await asyncio.sleep(POLL_EVERY_S)


@contextlib.asynccontextmanager
async def operate(
    config: Config,
    say: Callable[[str], None],
    timeout_s: float,
    *,
    calls_often: bool = False,
    acts_as: str | None = None,
) -> AsyncIterator[Operator]:
    async with admin.connect(config.nodes, config.tls(acts_as), searches=True) as ledger:
        ledger.give_up_after_s = LEDGER_TIMEOUT_S
        operator = Operator(config, ledger, say, timeout_s, acts_as)
        if calls_often:
            operator.link = Link(config.tls(acts_as), keeps=True, is_patient=True)
        with contextlib.closing(operator.link):
            yield operator


def find(nodes: list[Node], name: str) -> Node:
    for node in nodes:
        if node.name == name:
            return node
    raise NotFound(f"the cluster has no node {name!r}, only {', '.join(node.name for node in nodes)}")


def _with(nodes: list[Node], names: Collection[str], **changes: bool | str) -> list[Node]:
    chosen = [find(nodes, name) for name in names]
    return [replace(node, **changes) if node in chosen else node for node in nodes]


def _check_room(nodes: list[Node], replicas: int) -> None:
    if reason := why_no_room([node for node in nodes if not node.draining], replicas):
        raise Conflict(reason)


def _check_replicas(nodes: list[Node]) -> None:
    """That there is room for as many replicas as these nodes' seats in the ledger call for."""
    if (replicas := replicas_for(nodes)) > sum(not node.draining for node in nodes):
        raise Conflict(
            f"each job would have {replicas} replicas, which needs as many nodes that are not drained"
        )
    _check_room(nodes, replicas)


def _check_members(seen: Seating, names: set[str]) -> None:
    wanted = [find(seen.membership.nodes, name) for name in sorted(names)]
    if not MIN_NODES <= len(wanted) <= MAX_LEDGER_MEMBERS:
        raise Invalid(f"the ledger needs {MIN_NODES} to {MAX_LEDGER_MEMBERS} members, not {len(wanted)}")
    _check_replicas(seated(seen.membership.nodes, names))
    zone, held = Counter(map(zone_of, wanted)).most_common(1)[0]
    if len(wanted) - held < majority(len(wanted)):
        share = "most" if 2 * held > len(wanted) else "half"
        raise Conflict(
            f"zone {zone} would hold {share} of the ledger's members, so its loss would stop the ledger"
        )
    if absent := [node.name for node in wanted if not node.ledger and node.name not in seen.reports]:
        raise Conflict(f"start {', '.join(absent)} first: a node must run before it joins the ledger")
    down = [node.name for node in wanted if node.ledger and node.name not in seen.sound]
    if len(wanted) - len(down) < majority(len(wanted)):
        raise Conflict(f"start {', '.join(down)} first: most of the ledger's new members must run")


def _without_member(seen: Seating, name: str, successor: str | None) -> list[Node]:
    """The goal with that node's seat given to another. An even number is left by an interruption."""
    goal = seen.membership.goal
    if name not in (seats := seats_of(goal)):
        return goal
    others = [node for node in goal if node.ledger and node.name != name]
    others.sort(key=lambda node: (node.draining, node.name not in seen.sound))
    spares = ledger_successors(goal, name)
    spares.sort(key=lambda node: (node.name not in seen.reports, node.name != successor))
    fit = [node for node in spares if node.name in seen.reports or name not in seen.sound]
    size = max(MIN_NODES, len(seats) - 1 + len(seats) % 2)
    if len(chosen := spread(others + fit, size)) == size:
        return seated(goal, [node.name for node in chosen])
    if not spares and len(others) >= MIN_NODES and not crowded_zone(others):
        return seated(goal, seats - {name})
    names = " or ".join(node.name for node in spares) or "a new node"
    raise _NoSuccessor(f"{names} to run, and take {name}'s place in the ledger")


def _partitions_on(partition_map: PartitionMap, node: str) -> int:
    """How many partitions need this node's disk, or still have it as a target."""
    return sum(
        len(partitions)
        for placement, partitions in partition_map.grouped
        if node
        in map(
            node_of,
            [*placement.target, *placement.reducers, *(k for s in placement.slots for k in s.keepers)],
        )
    )


def _waiting_for(view: ClusterView, partition_map: PartitionMap, leaving: str = "") -> str:
    """What the cluster is waiting for. A reason that needs the operator comes first."""
    others = [reducer for reducer in view.reducers if reducer.node != leaving]
    states = [f"{one.name} waits for {one.waiting_for}" for one in others if one.live and one.waiting_for]
    down = {one.node for one in others if not one.live and one.name not in partition_map.given_up}
    holders = set(filter(partition_map.holds, down))
    states += [f"{node} is down" for node in sorted(down - holders)]
    reasons = [*(f"; {state}" for state in states), _advice_on(holders)]
    return max(reasons, key=lambda reason: "clippool cluster" in reason)


def _advice_on(down: Collection[str]) -> str:
    names = ",".join(sorted(down))
    return names and (
        f"; {names} {'are' if len(down) > 1 else 'is'} down: start what you can, and give up what is gone "
        f"for good with `clippool cluster recover DIR --without {names}`"
    )
