"""Decides when a stopped ledger member may start. No I/O.

Raft trusts a member to remember what it acknowledged, but a disk may come back old or empty, and nothing on
it says so. If that member and one that lags form a quorum, committed writes are lost. So a member starts
only in one of these ways:

- Join. The others have a leader, and commit an entry without this member. They then hold everything. That
  leader's term must end, since it remembers how far this member's log went.
- Resume. Every voter has said how far its log goes. Some good disk has each committed entry, so the furthest
  log has them all, and a member that holds it votes only for another that does. Such holders may start.
  Others may start while they number less than a quorum, so that every quorum includes a holder.
- Found. Every founder has answered, and none has ever seen a leader.

A supervisor reports `claimed` from before it gathers the reports that it acts on until its etcd has ended.
Of two that race, at least one therefore counts the other as running. Nothing here outlives a supervisor.
"""

from collections.abc import Collection, Mapping
from enum import Enum
from typing import NamedTuple

import msgspec

from clippool.model.cluster import Node

FOUNDING_TERM = 1  # of the entries that a founder writes by itself; leaders have later ones


class Roster(msgspec.Struct, frozen=True):
    """The ledger's voters as of a log index. A config's are at 1, or at 0 if they may found it."""

    index: int
    voters: list[Node]


class MemberReport(msgspec.Struct, frozen=True, kw_only=True):
    """What a supervisor says of its member."""

    roster: Roster
    claimed: bool = False  # its etcd is running, or may be about to start
    led: bool = False  # its etcd follows a leader, leads, or is too slow to say; the log is then not read
    position: tuple[int, int] = (0, 0)  # the term and index of its last entry
    damaged: bool = False
    failing: bool = False  # its etcd keeps ending before it serves
    waiting: bool = False  # it is stopped, and is asking whether it may start

    @property
    def sound(self) -> bool:
        return self.position[0] > 0 and not self.damaged


class Start(Enum):
    JOIN = "join"
    RESUME = "resume"
    FOUND = "found"


class Wait(NamedTuple):
    reason: str


def newest_roster(reports: Mapping[str, MemberReport]) -> Roster:
    return max((report.roster for report in reports.values()), key=lambda roster: roster.index)


def decide(
    me: str, reports: Mapping[str, MemberReport], forced_without: Collection[str] | None = None
) -> Start | Wait:
    """Whether this member may start. `reports` includes its own. `forced_without` is the nodes that an
    operator has said to go on without."""
    if any(report.led for name, report in reports.items() if name != me):
        return Start.JOIN
    roster = newest_roster(reports)
    voters = [node.name for node in roster.voters]
    if me not in voters:
        return Wait("the ledger has no leader to take this member in")
    if silent := [name for name in voters if name not in reports and name not in (forced_without or ())]:
        return Wait(f"the ledger has no quorum, and {_names(silent)} must answer before it can safely start")
    present = {name: reports[name] for name in voters if name in reports}
    unborn = all(report.position[0] <= FOUNDING_TERM and not report.damaged for report in present.values())
    if unborn and roster.index == 0 and len(present) == len(voters):
        return _found(me, present, roster)
    return _resume(me, present, len(voters) // 2 + 1, forced=forced_without is not None)


def has_spare_voter(voters: list[Node], *polls: Mapping[str, MemberReport]) -> bool:
    """Whether a commit between the polls may have left out a running voter. That one may be a candidate, and
    hold a vote that a joining member has forgotten. So the others must then elect their next leader first."""
    stopped = sum(all(node.name in poll and poll[node.name].waiting for poll in polls) for node in voters)
    return len(voters) - stopped > len(voters) // 2 + 1


def is_in_the_way(me: str, reports: Mapping[str, MemberReport]) -> bool:
    """Whether there is no leader, and a waiting member could resume if this running one were stopped too."""
    waiting = [name for name, report in reports.items() if report.waiting and not report.failing]
    without = {**reports, me: msgspec.structs.replace(reports[me], claimed=False)}
    return not any(report.led for report in reports.values()) and any(
        isinstance(decide(name, reports), Wait) and decide(name, without) is Start.RESUME for name in waiting
    )


def _found(me: str, founders: Mapping[str, MemberReport], roster: Roster) -> Start | Wait:
    """A new etcd first calls its peers, lowest address first, and waits a second for one that is starting."""
    first = min(roster.voters, key=lambda node: node.address(node.ledger_peer_port)).name
    if me == first or founders[first].sound:
        return Start.FOUND
    return Wait(f"founding the ledger: {first} goes first")


def _resume(me: str, present: Mapping[str, MemberReport], quorum: int, forced: bool) -> Start | Wait:
    mine = present[me]
    lost = {name for name, report in present.items() if not report.sound}
    if mine.position < max(report.position for report in present.values()):
        lost |= {name for name, report in present.items() if report.failing and name != me}
    furthest = max(report.position for name, report in present.items() if name == me or not report.failing)
    if (len(lost) >= quorum and not forced) or furthest[0] == 0:
        return Wait(f"the ledger's log is lost or damaged on {_names(lost)}: see `clippool cluster recover`")
    if mine.position >= furthest:
        return Start.RESUME
    running = [report for name, report in present.items() if report.claimed and name != me]
    behind = sum(report.position < furthest for report in running)
    # An empty member needs a running one to copy from, and starts only if a quorum needs it.
    needed = mine.sound or (len(present) - len(lost) < quorum and len(running) > behind)
    if needed and behind + 1 < quorum:
        return Start.RESUME
    ahead = [name for name, report in present.items() if report.position >= furthest]
    return Wait(f"this member's ledger log is behind, so a quorum with {_names(ahead)} must form first")


def _names(names: Collection[str]) -> str:
    return ", ".join(sorted(names))
