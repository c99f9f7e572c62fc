"""What an operator does to a running cluster. Each step is safe to repeat after an interruption."""

import asyncio
import contextlib
import fcntl
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping
from functools import partial, reduce

from msgspec.structs import replace

from clippool.client import AsyncClient
from clippool.ledger import admin
from clippool.ledger.partitions import change_map, read_map
from clippool.model.cluster import ClusterView, Node
from clippool.model.errors import Conflict, Forbidden, Invalid, NotFound, Unauthorized, Unavailable
from clippool.node import certificates, guard
from clippool.node.admin.newcomer import Newcomer, added_key, read_added
from clippool.node.config import MIN_NODES, Config, check_node, check_zone, load
from clippool.node.link import ForceStart, Link
from clippool.protocol.placement.layout import is_moving, reducers_of, replicas_for
from clippool.protocol.placement.partitions import PartitionMap, majority, node_of
from clippool.protocol.placement.zones import (
    ZONES_FORMAT,
    crowded_zone,
    ledger_steps,
    ledger_successors,
    spread,
    why_no_room,
    zones_by_node,
)

POLL_EVERY_S = 0.2
PROPAGATION_S = 2.5  # for every reducer to read a change of membership, and to report its new state
LEDGER_TIMEOUT_S = 20  # operators act while nodes fail, and a long backup should outlast an election
FIRST_MOVE_TIMEOUT_S = 20
TOKEN_TIMEOUT_S = 10
MAX_LEDGER_MEMBERS = 7

Check = Callable[[], Awaitable[str | None]]
Change = Callable[[list[Node]], list[Node]]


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
        self.config, self.ledger, self.link = config, ledger, Link(self._tls)
        self._say = say
        self._give_up_at = time.monotonic() + timeout_s

    async def nodes(self) -> list[Node]:
        membership, _ = await self.ledger.membership(self.config.nodes)
        return self._follow(membership.nodes)

    def _follow(self, nodes: list[Node]) -> list[Node]:
        self.ledger.set_nodes(nodes)
        if (tls := self.config.tls(self._acts_as, nodes)) != self._tls:
            self.link.close()
            self._tls, self.link = tls, Link(tls)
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
                self._save(await self.nodes())
                return found
            if newcomer.host is None and self.config.settings.tls:
                raise Invalid("give the new machine's name or IP address with --host")
            new = newcomer.beside(await self.nodes(), self.config.certified_names())

            def with_new(nodes: list[Node]) -> list[Node]:
                if new not in nodes:
                    check_node(new, nodes, self.config.settings.tls)
                    _check_room(
                        [node for node in (*nodes, new) if node.name != newcomer.replaces],
                        replicas_for(nodes),
                    )
                return nodes if new in nodes else [*nodes, new]

            # A company's authority keeps its key, and has issued the certificate beforehand.
            is_ready = certificates.is_issued(folder, new) and not (folder / "ca.key").exists()
            authority = None if is_ready else certificates.Authority(folder)
            nodes = await self._store_nodes(with_new, {added_key(new.name): newcomer.replaces.encode()})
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

        def draining(nodes: list[Node]) -> list[Node]:
            changed = _with(nodes, [name], draining=True)
            if (staying := sum(not node.draining for node in changed)) < MIN_NODES:
                raise Conflict(f"{MIN_NODES} nodes must stay: add one first, or use `replace`")
            if staying < (replicas := replicas_for(nodes, current)):
                raise Conflict(
                    f"each job has {replicas} replicas, so {replicas} nodes must stay: add one first, use "
                    "`replace`, or give the ledger three members with `clippool cluster ledger`"
                )
            _check_room(changed, replicas)
            return changed

        await self._change_nodes(draining)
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
        if not await self.has_removed(name):
            await self.drain(name)
            await self._until(partial(self._hand_on_membership, name, successor))
            await asyncio.sleep(PROPAGATION_S)  # until the nodes refuse its certificate

    async def _hand_on_membership(self, name: str, successor: str | None) -> str | None:
        """One step of dropping a drained node. It follows from the stored nodes, and is stored only if they
        are unchanged, so commands that run at once or are repeated leave the ledger its size."""
        await self._drop_unmarked_members()
        nodes = await self.nodes()
        if not (leaver := next((node for node in nodes if node.name == name), None)):
            return None
        if not leaver.draining:
            raise Conflict(f"{name} stays, since another command has undone its drain")
        running = await self.link.reports(nodes)
        sound = _sound_members(running)
        others = [node for node in nodes if node.ledger and node != leaver]
        spares = [node.name for node in ledger_successors(nodes, name)]
        # etcd takes no new member while it has a dead one. A live one stays until its successor votes.
        changed = nodes if name in sound else _with(nodes, [name], ledger=False)
        is_needed = len(others) < MIN_NODES or crowded_zone(others) or (len(others) % 2 == 0 and spares)
        if leaver.ledger and name in sound and (surplus := _surplus_member(others, sound)):
            # Five seats would mean five replicas, so the handover that is under way ends first.
            staying = [node for node in (leaver, *others) if node != surplus]
            if down := _down_if_most(staying, sound):
                return f"{down} to run, since the ledger would have no quorum without {surplus.name}"
            if surplus.name in sound and (awaited := await self._to_vote(staying)):
                return awaited
            changed = _with(nodes, [surplus.name], ledger=False)
        elif leaver.ledger and is_needed:
            ready = sorted(
                (spare for spare in spares if spare in running), key=lambda spare: spare != successor
            )
            if not ready:
                return f"{' or '.join(spares) or 'a new node'} to run, and take {name}'s place in the ledger"
            changed = _with(changed, ready[:1], ledger=True)
        elif leaver.ledger and (down := _down_if_most(others, sound)):
            return f"{down} to run, since the ledger would have no quorum without {name}"
        else:
            if (latest_map := await read_map(self.ledger)) and (left := _partitions_on(latest_map, name)):
                return f"{left} partitions to move off {name}"
            awaited = await self._to_vote([node for node in others if node.name in running])
            if awaited and (name in sound or not leaver.ledger):
                return awaited
            changed = (
                _with(nodes, [name], ledger=False) if leaver.ledger else [n for n in nodes if n != leaver]
            )
        await self._change_nodes(lambda latest: changed if latest == nodes else latest)
        is_dropped = all(node.name != name for node in self.config.nodes)
        return None if is_dropped else await self._hand_on_membership(name, successor)

    async def _to_vote(self, nodes: list[Node]) -> str | None:
        voters = [info for info in await self.ledger.list_members() if not info.learner]
        if not (late := [node for node in nodes if not admin.member_of(node, voters)]):
            return None
        # etcd takes no new member while it has a dead one.
        needed = [node for node in await self.nodes() if node in late or admin.member_of(node, voters)]
        running = await self.link.reports(needed)
        down = {node.name for node in needed}.difference(running)
        return f"{', '.join(node.name for node in late)} to join the ledger{_advice_on(down)}"

    async def set_members(self, names: Collection[str]) -> None:
        """Makes these nodes the ledger's members. Each newcomer's supervisor adds its own member."""
        nodes = await self.nodes()
        wanted = [find(nodes, name) for name in dict.fromkeys(names)]
        if not MIN_NODES <= len(wanted) <= MAX_LEDGER_MEMBERS:
            raise Invalid(f"the ledger needs {MIN_NODES} to {MAX_LEDGER_MEMBERS} members, not {len(wanted)}")
        _check_replicas([replace(node, ledger=node in wanted) for node in nodes])
        if zone := crowded_zone(wanted):
            raise Conflict(
                f"zone {zone} would hold most of the ledger's members, so its loss would stop the ledger"
            )
        running = await self.link.reports(nodes)
        if absent := [node.name for node in wanted if not node.ledger and node.name not in running]:
            raise Unavailable(f"start {', '.join(absent)} first: a node must run before it joins the ledger")
        sound = _sound_members(running)
        if down := _down_if_most(wanted, sound | {node.name for node in wanted if not node.ledger}):
            raise Unavailable(f"start {down} first: most of the ledger's new members must run")
        # Dead members that are not wanted all leave in the first step.
        members = [node for node in nodes if node.ledger and (node.name in sound or node in wanted)]
        for step in list(ledger_steps(members, wanted)) or [wanted]:
            await self._change_members([node.name for node in step])

    async def _change_members(self, names: list[str]) -> None:
        nodes = await self.nodes()
        wanted, sound = [find(nodes, name) for name in names], _sound_members(await self.link.reports(nodes))

        def check_undisturbed(latest: list[Node]) -> list[Node]:
            if lost := set(names) - {node.name for node in latest if node.ledger}:
                raise Conflict(f"another command has taken {min(lost)} out of the ledger meanwhile")
            return latest

        def keeping(latest: list[Node], kept: Collection[str]) -> list[Node]:
            _check_replicas([replace(node, ledger=node.name in names) for node in latest])
            return [
                replace(node, ledger=node.name in names or (node.ledger and node.name in kept))
                for node in latest
            ]

        async def all_vote() -> str | None:
            check_undisturbed(await self.nodes())
            return await self._to_vote(wanted)

        # etcd takes no new member while it has a dead one. Live ones stay until their successors vote.
        await self._change_nodes(lambda latest: keeping(_with(latest, names, ledger=True), sound))
        await self._drop_unmarked_members()
        await self._until(all_vote)
        await self._change_nodes(lambda latest: keeping(check_undisturbed(latest), ()))
        await self._drop_unmarked_members()
        check_undisturbed(await self.nodes())

    async def set_zones(self, zones: Mapping[str, str]) -> None:
        """Gives these nodes their zones. Returns once the ledger and every partition keep the rule."""
        for zone in zones.values():
            check_zone(zone)
        if not (latest := await read_map(self.ledger)):
            raise Unavailable("no reducer has started yet: start the nodes first")
        if latest.known_format < ZONES_FORMAT:
            raise Conflict("zones need every node to be upgraded: `clippool cluster` shows their releases")
        current = len(latest.placements[0].target)

        def zoned(nodes: list[Node]) -> list[Node]:
            for name, zone in zones.items():
                nodes = _with(nodes, [name], zone=zone)
            if reason := why_no_room(nodes, replicas_for(nodes, current)):
                raise Conflict(reason)
            _check_room(nodes, replicas_for(nodes, current))
            return nodes

        await self._change_nodes(zoned)
        nodes = await self.nodes()
        members, running = [node for node in nodes if node.ledger], await self.link.reports(nodes)
        if crowded_zone(members) or len(members) % 2 == 0:  # an even number is left by an interruption
            ranked = sorted(
                nodes, key=lambda node: (node.name not in running, not node.ledger, node.draining)
            )
            await self.set_members([node.name for node in spread(ranked, replicas_for(nodes, current))])
        await self._drop_unmarked_members()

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
            nodes, removed = await self.nodes(), set(map(node_of, await self._removed_holders()))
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
        voters = guard.newest_roster(reports).voters
        silent = [node for node in voters if node.name not in reports]
        unheard = {node.name for node in (*self.config.nodes, *silent)}.difference(reports)
        if not {node.name for node in silent} <= set(gone) <= unheard:
            names = ",".join(node.name for node in silent) or "none"
            raise Invalid(
                f"--without must name only nodes that do not answer, and all such ledger members: {names}"
            )
        if len(silent) * 2 >= len(voters):
            raise Conflict("most ledger members must run, if need be on a new, empty disk at the old address")
        may_found = any(one.has_data for one in reports.values())
        if all(report.position[0] == 0 for report in reports.values()) and (silent or not may_found):
            raise Conflict("no node has any of the ledger's log: make a new cluster, and restore a backup")
        await self.link.reports([node for node in voters if node not in silent], ForceStart(gone))
        self.ledger.set_nodes(voters)
        # Their logs may hold entries that the ledger now goes on without, so they must come back empty.
        await self._remove_from_etcd(silent)
        if guard.is_unborn(reports):  # a new ledger has the config's seats, and some may have moved since
            seated = {node.name for node in voters}
            await self._change_nodes(lambda nodes: [replace(one, ledger=one.name in seated) for one in nodes])

    async def _give_up(self, gone: list[str]) -> None:
        """Mark these nodes as given up. Until then, a replica that restarts waits for them."""
        known = {*reducers_of(await self.nodes()), *await self._removed_holders()}
        reducers = [name for name in known if node_of(name) in gone]
        await change_map(self.ledger, lambda latest: latest.give_up(reducers))

    async def _removed_holders(self) -> set[str]:
        """The reducers of removed nodes that partitions still wait for, as 0.12 could leave them."""
        latest = await read_map(self.ledger)
        slots = (slot for one in (latest.placements if latest else ()) for slot in one.slots)
        return {name for slot in slots for name in slot.keepers}.difference(reducers_of(await self.nodes()))

    async def _drop_unmarked_members(self) -> None:
        infos = await self.ledger.list_members()
        if any(not node.ledger and admin.member_of(node, infos) for node in await self.nodes()):
            await asyncio.sleep(PROPAGATION_S)
            await self._remove_from_etcd([node for node in await self.nodes() if not node.ledger])

    async def _remove_from_etcd(self, leaving: list[Node]) -> None:
        async def removed() -> None:
            infos = await self.ledger.list_members()
            for info in filter(None, (admin.member_of(node, infos) for node in leaving)):
                await self.ledger.remove(info.id)

        await self._until(removed)
        await self.nodes()

    async def _change_nodes(self, change: Change) -> None:
        async with self._folder_to_itself():
            self._save(await self._store_nodes(change, {}))

    async def _store_nodes(self, change: Change, puts: Mapping[bytes, bytes]) -> list[Node]:
        membership = await self.ledger.change_membership(
            self.config.nodes, lambda membership: replace(membership, nodes=change(membership.nodes)), puts
        )
        return self._follow(membership.nodes)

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
            operator.link = Link(config.tls(acts_as), keeps=True)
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


def _surplus_member(others: list[Node], sound: Collection[str]) -> Node | None:
    """Of the members beside a leaver, the one that must go before it, as its zone has a seat too many."""
    zone = crowded_zone(others) if len(others) == MIN_NODES else None
    crowd = (node for node in others if node.zone == zone)
    return min(crowd, key=lambda node: (not node.draining, node.name in sound), default=None)


def _sound_members(reports: dict[str, guard.MemberReport]) -> set[str]:
    """A node may answer while its ledger member cannot run, as on a failed disk."""
    return {name for name, report in reports.items() if report.led}


def _down_if_most(members: list[Node], running: Collection[str]) -> str:
    """Those that do not run, if the rest are no quorum."""
    down = [node.name for node in members if node.name not in running]
    return ", ".join(down) if len(members) - len(down) < majority(len(members)) else ""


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
