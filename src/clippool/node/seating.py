"""Decides the next step that brings the ledger's members to the wanted ones. No I/O.

A command only says which nodes are *wanted*. A node that is *marked*, by its `ledger`, adds its own member to
etcd. The steps move the marks to the wanted nodes, one at a time, and take other members out of etcd. Each
follows from what is stored, so anyone may take the next. `proofs/seats.pml` models this.

Removing a silent member is the ledger's fence. The others then restart without waiting for it, and it comes
back empty, as a new member.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from clippool.ledger.members import MemberInfo
from clippool.model.cluster import Membership, Node, seated, seats_of
from clippool.node.guard import MemberReport
from clippool.protocol.placement.layout import reducers_of, replicas_for
from clippool.protocol.placement.partitions import PartitionMap, majority, node_of
from clippool.protocol.placement.zones import ledger_steps, ledger_successors


class Awaited(NamedTuple):
    what: str
    down: Collection[str] = ()  # the nodes that hold it up


class Step(NamedTuple):
    marked: set[str]
    awaited: Awaited | None  # None if the change has ended
    leaver: MemberInfo | None = None  # to take out of etcd


def reseated(nodes: list[Node], absent: Collection[str], running: Collection[str]) -> list[Node]:
    """The nodes, with each absent member's seat given to a running spare, if the rule on zones allows one."""
    leavers = [node for node in nodes if node.ledger and node.name in absent]
    for leaver in sorted(leavers, key=lambda node: not node.draining):
        if heir := next((one for one in ledger_successors(nodes, leaver.name) if one.name in running), None):
            nodes = seated(nodes, seats_of(nodes) - {leaver.name} | {heir.name})
    return nodes


def fewest_members(replicas: int) -> int:
    """With fewer, an entry could be on bad disks alone. One of three replicas may be bad, or two of five."""
    return 2 * (replicas // 2)


def silent_in(partition_map: PartitionMap, nodes: Sequence[Node]) -> set[str]:
    """The nodes whose reducers are all fenced or given up."""
    return {
        node.name
        for node in nodes
        if all(
            partition_map.run_of(name).is_fenced or name in partition_map.given_up
            for name in reducers_of([node])
        )
    }


def lateness_s(partition_map: PartitionMap, node: Node) -> float:
    """For how long the node had been due for its fence when that came."""
    return min(partition_map.run_of(name).late_s or 0 for name in reducers_of([node]))


@dataclass(frozen=True)
class Seating:
    """The stored membership, and what was seen after it was read."""

    membership: Membership
    revision: int
    partition_map: PartitionMap
    members: Mapping[str, MemberInfo]  # etcd's, by node
    reports: Mapping[str, MemberReport]

    @property
    def voters(self) -> set[str]:
        return {name for name, info in self.members.items() if not info.learner}

    @property
    def sound(self) -> set[str]:
        """A node may answer while its ledger member cannot run, as on a failed disk."""
        return {name for name, report in self.reports.items() if report.led}

    def next_step(self, goal: list[Node], absent: Collection[str] = ()) -> Step:
        """`goal` has the wanted nodes marked. The `absent` ones have been silent for long enough to leave."""
        wanted, marked = seats_of(goal), seats_of(self.membership.nodes)

        def after_a_step(names: set[str]) -> set[str]:
            now, then = ([node for node in goal if node.name in some] for some in (names, wanted))
            after = {node.name for node in next(ledger_steps(now, then))}
            return names | after if after - names else after

        # A member that does not run is not kept until its successor votes.
        if marked - wanted - self.sound:
            kept = marked & (wanted | self.sound)
            while len(kept) < min(len(marked), len(wanted)):
                kept = after_a_step(kept)
            return Step(kept, Awaited("the ledger's members to change"))
        leavers = self._leavers(marked, absent)
        for name in leavers:
            if self._may_leave(name, goal, is_replaced=name not in marked):
                return Step(marked, Awaited(f"{name} to leave the ledger"), self.members[name])
        after, down = marked if marked == wanted else after_a_step(marked), self._down(marked | self.voters)
        if late := marked - self.voters - self._excused(is_shrinking=after < marked):
            return Step(marked, Awaited(f"{', '.join(sorted(late))} to join the ledger", down))
        held_back = [name for name in leavers if name not in marked]
        if after < marked and not held_back and not self._has_quorum(after & self.voters, self.sound):
            held_back = list(marked - after)
        if held_back and not after > marked:
            awaited = f"more of the ledger's members to run, so that {held_back[0]} can leave it"
            return Step(marked, Awaited(awaited, down))
        return Step(after, None if after == marked else Awaited("the ledger's members to change", down))

    def _leavers(self, marked: Collection[str], absent: Collection[str]) -> list[str]:
        """Whoever began a removal may still end it, at any time. So no other voter leaves before that one."""
        begun = [name for name, info in self.members.items() if info.id in self.membership.unseating]
        others = [
            name
            for name, info in self.members.items()
            if (name not in marked or name in absent) and (info.learner or not begun)
        ]
        return begun + sorted(others, key=self.sound.__contains__)

    def _may_leave(self, name: str, goal: list[Node], *, is_replaced: bool) -> bool:
        if self.members[name].learner:
            return True
        replicas = len(self.partition_map.placements[0].target)
        fewest, rest = fewest_members(min(replicas, replicas_for(goal, replicas))), self.voters - {name}
        # A supervisor also answers while its member cannot run, as on a full disk.
        able = {n for n, one in self.reports.items() if (one.claimed or one.waiting) and not one.failing}
        is_due = is_replaced or self.members[name].id in self.membership.unseating
        has_quorum = self._has_quorum(rest, self.sound if name in self.sound else able)
        return has_quorum and len(rest if is_due else rest & able) >= fewest

    def _excused(self, *, is_shrinking: bool) -> set[str]:
        """The nodes whose joining is not awaited. A live member leaves only once its successor votes."""
        if is_shrinking:
            return set(map(node_of, self.partition_map.given_up)).difference(self.reports)
        return silent_in(self.partition_map, self.membership.nodes).difference(self.reports)

    def _down(self, names: set[str]) -> set[str]:
        return names.difference(self.reports, map(node_of, self.partition_map.given_up))

    @staticmethod
    def _has_quorum(voters: set[str], running: set[str]) -> bool:
        return len(voters & running) >= majority(len(voters))
