"""Decides when a stopped ledger member may start. No I/O.

Raft trusts a member to remember what it acknowledged, but a disk may come back old or empty, and nothing on
it says so. If that member and one that lags form a quorum, committed writes are lost. So a member starts
only in one of these ways:

- Join. The others have a leader, and commit an entry without this member. They then hold everything. That
  leader's term must end, since it remembers how far this member's log went.
- Resume. Every voter has said how far its log goes. Some good disk has each committed entry, so the furthest
  log has them all, and a member that holds it votes only for another that does. Such holders may start.
  Others may start while they number less than a quorum, so that every quorum includes a holder.
- Carry on. Its witness shows that it has forgotten nothing, and enough members to make a quorum with it
  confirm that it has not started anywhere else since. This is as if it had only been paused.
- Catch up. It is one of two voters, and its log may take a fenced member for a third. The other's log goes
  past that fence, and is further. It resumes, but hears only that other until it has caught up.
- Found. Every node has answered, no founder has ever seen a leader, and no node has any data. An operator
  may waive the last, and the voters that anyone last knew of then found a new *generation* of the ledger.

A member that was removed is *fenced*, and need not answer a member whose log goes past its removal. An older
log still takes it for a voter, and the two could form a quorum of their own. A learner must answer, since it
may have become a voter unnoticed. `proofs/ledger.pml` and `proofs/members.pml` model these rules.

A supervisor reports `claimed` from before it gathers the reports that it acts on until its etcd has ended.
Of two that race, at least one therefore counts the other as running. Nothing here outlives a supervisor.
"""

from collections.abc import Collection, Mapping
from enum import Enum
from typing import NamedTuple

import msgspec

from clippool.model.cluster import Node

FOUNDING_TERM = 1  # of the entries that a founder writes by itself; leaders have later ones
# A confirmed write has passed two members' witnesses. Among more voters, a quorum could lack them both, so
# their gates hold `direct_posts`.
FEW_VOTERS = 3


class Roster(msgspec.Struct, frozen=True):
    """The ledger's voters as of a log index. A config's are at 1, or at 0 if they may found it."""

    index: int
    voters: list[Node]
    joining: list[str] = []  # the learners that have started
    fenced: dict[str, int] = {}  # former voters, each with an index that is at or after its removal
    generation: int = 0  # rises whenever a ledger is founded, whose log then starts afresh
    ledger_id: int = 0  # as in its members' logs, or 0 if that is not known. Any other log counts as empty
    # The voters' ids, if they have all been in a ledger of five or more. They then know that it is large.
    of_five: list[int] = []
    # Rises with each `recover`, which may write over committed entries. A log that missed it counts as empty.
    recovered: int = 0

    @property
    def order(self) -> tuple[int, int, int]:
        return self.generation, self.recovered, self.index

    @property
    def is_large(self) -> bool:
        return len(self.voters) > FEW_VOTERS

    def founded_again(self, now_s: int) -> "Roster":
        """The first roster of a new ledger. The time puts it after any that a silent node may remember."""
        is_new = self.generation and self.index == 1
        return self if is_new else Roster(1, self.voters, generation=max(self.generation + 1, now_s))

    def followed_by(
        self, earliest: int, latest: int, voters: list[Node], joining: list[str], ids: Collection[int] = ()
    ) -> "Roster":
        """The roster once these members have been seen at some index from `earliest` to `latest`.

        `ids` are the voters'. None ever returns, so four of an earlier five have been voters ever since.
        """
        stays_large = len(ids) > FEW_VOTERS + 1 or (len(ids) > FEW_VOTERS and set(ids) <= set(self.of_five))
        members = {*joining, *(node.name for node in voters)}
        former = self.fenced | {node.name: latest for node in self.voters}
        fenced = {name: at for name, at in former.items() if name not in members}
        of_five = sorted(ids) if stays_large else []
        return Roster(
            earliest, voters, joining, fenced, self.generation, self.ledger_id, of_five, self.recovered
        )


class Announcement(msgspec.Struct, frozen=True):
    """A member is about to start, on a disk that no witness vouches for."""

    name: str
    start: int  # a random id
    resumes: bool  # so no quorum is known to hold what it may have forgotten
    is_large: bool = False  # the ledger is, with this member


class MemberReport(msgspec.Struct, frozen=True, kw_only=True):
    """What a supervisor says of its member."""

    roster: Roster
    claimed: bool = False  # its etcd is running, or may be about to start
    led: bool = False  # its etcd follows a leader, leads, or is too slow to say; the log is then not read
    position: tuple[int, int] = (0, 0)  # the term and index of its last entry
    damaged: bool = False
    failing: bool = False  # its etcd keeps ending before it serves
    waiting: bool = False  # it is stopped, and is asking whether it may start
    committed: int = 0  # the last index that its log gives as committed
    witnessed: bool = False  # its log still ends where its witness last saw it end
    starts: dict[str, int] | None = None  # each member's latest, as it has heard. None before release 0.10
    has_data: bool = False  # a reducer of its node has run, so there has been a ledger
    holding_posts: list[str] = []  # as its witness has it
    names_generations: bool = False  # in etcd's token, on which all founders must agree. From release 0.13

    @property
    def runs(self) -> bool:
        return self.claimed and not self.waiting

    @property
    def sound(self) -> bool:
        return self.position[0] > 0 and not self.damaged


class Start(Enum):
    JOIN = "join"
    RESUME = "resume"
    CARRY_ON = "carry on"
    CATCH_UP = "catch up"
    FOUND = "found"


class Wait(NamedTuple):
    reason: str


def newest_roster(reports: Mapping[str, MemberReport]) -> Roster:
    return max((report.roster for report in reports.values()), key=lambda roster: roster.order)


def decide(
    me: str,
    reports: Mapping[str, MemberReport],
    forced_without: Collection[str] | None = None,
    nodes: Collection[str] = (),
) -> Start | Wait:
    """Whether this member may start. `reports` includes its own. `forced_without` is the nodes that an
    operator has said to go on without, and `nodes` is all those of the cluster."""
    roster, is_forced = newest_roster(reports), forced_without is not None
    voters = [node.name for node in roster.voters]
    quorum = len(voters) // 2 + 1
    led = sum(report.led for name, report in reports.items() if name != me)
    if led < quorum and _is_witnessed(me, reports, voters):
        return Start.CARRY_ON
    if led and me in voters and len(voters) == quorum:
        return Wait("the ledger's other member has yet to notice that it has no quorum")
    if led:
        return Start.JOIN
    if me not in (*voters, *roster.joining):
        return Wait("the ledger has no leader to take this member in")
    may_vote = [*roster.joining, *unfenced_by(reports[me], roster, nodes)]
    excused = {*reports, *(forced_without or ())}
    if silent := {*voters, *may_vote} - excused:
        if silent.issubset(roster.fenced) and _may_catch_up(me, reports, nodes):
            return Start.CATCH_UP
        return Wait(f"the ledger has no quorum, and {_names(silent)} must answer before it can safely start")
    present = {name: reports[name] for name in voters if name in reports}
    if is_unborn(reports) and (
        is_forced or not roster.index or any(one.has_data for one in reports.values())
    ):
        return _found(me, reports, roster, set(nodes) - excused, is_forced)
    present |= {name: reports[name] for name in may_vote if name in reports and reports[name].sound}
    if me not in voters and (
        me not in present or any(one.position > present[me].position for one in present.values())
    ):
        return Wait("the ledger has no leader to take this member in")
    return _resume(me, present, voters, is_forced)


def _may_catch_up(me: str, reports: Mapping[str, MemberReport], nodes: Collection[str]) -> bool:
    """Among more voters, the others form a quorum by themselves, and it joins them."""
    roster = newest_roster(reports)
    others = [reports[node.name] for node in roster.voters if node.name != me]
    if len(roster.voters) != 2 or len(others) != 1 or roster.joining:
        return False
    mine, other = reports[me], others[0]
    is_ahead = other.position > mine.position and not unfenced_by(other, roster, nodes)
    return mine.sound and other.sound and not other.failing and is_ahead


def _is_witnessed(me: str, reports: Mapping[str, MemberReport], voters: list[str]) -> bool:
    if any(reports[name].starts is None for name in voters if name in reports):
        return False  # an earlier release resumes with no announcement
    if not reports[me].witnessed or me not in voters:
        return False
    heard = {name: reports[name].starts or {} for name in voters if name in reports}

    def confirming(name: str) -> list[str]:
        start = heard[name].get(name)
        return [
            other for other, starts in heard.items() if start and other != name and starts.get(name) == start
        ]

    if len(voters) <= FEW_VOTERS:
        return bool(confirming(me))
    # Two may be back on machines that they had left, so a stopped member must itself be confirmed.
    enough = len(voters) // 2
    current = sum(reports[name].runs or len(confirming(name)) >= enough for name in confirming(me))
    return current >= enough and reports[me].roster.is_large


def unfenced_by(log: MemberReport, roster: Roster, nodes: Collection[str]) -> list[str]:
    """The fenced nodes that a member with this log may still take for voters."""
    return [
        name
        for name, index in roster.fenced.items()
        if name in nodes and (log.committed < index or log.position[1] <= index)
    ]


def is_unborn(reports: Mapping[str, MemberReport]) -> bool:
    """Whether every voter has answered, and none shows any sign that the ledger has had a leader."""
    voters = [reports.get(node.name) for node in newest_roster(reports).voters]
    return all(one and one.position[0] <= FOUNDING_TERM and not (one.damaged or one.led) for one in voters)


def is_announced(me: str, reports: Mapping[str, MemberReport]) -> bool:
    """Whether so many have answered that the rest could not confirm an earlier start of this one."""
    voters = [node.name for node in newest_roster(reports).voters]
    if me in voters and len(voters) > FEW_VOTERS:
        return sum(reports[name].runs for name in reports.keys() & voters if name != me) > len(voters) // 2
    return me not in voters or reports.keys() >= set(voters)


def may_be_promoted(me: str, reports: Mapping[str, MemberReport]) -> bool:
    """Whether a quorum knows of this learner, and so would wait for it. Releases before 0.10 cannot say.

    Before there is a fifth voter, all four must know that the ledger is large, so that they hold posts.
    """
    voters = (roster := newest_roster(reports)).voters
    heard = [reports[node.name] for node in voters if node.name in reports]
    all_know = roster.of_five or sum(one.roster.is_large for one in heard) == len(voters)
    if len(voters) == FEW_VOTERS + 1 and not all_know:
        return False
    return sum(me in one.roster.joining or one.starts is None for one in heard) > len(voters) // 2


def has_spare_voter(voters: list[Node], *polls: Mapping[str, MemberReport]) -> bool:
    """Whether a commit between the polls may have left out a running voter. That one may be a candidate, and
    hold a vote that a joining member has forgotten. So the others must then elect their next leader first."""
    stopped = sum(all(node.name in poll and poll[node.name].waiting for poll in polls) for node in voters)
    return len(voters) - stopped > len(voters) // 2 + 1


def may_start_empty(me: str, reports: Mapping[str, MemberReport], nodes: Collection[str]) -> bool:
    """Whether one of two voters could resume without its files. It cannot join: the other is no quorum."""
    blank = {**reports, me: MemberReport(roster=reports[me].roster)}
    return len(newest_roster(reports).voters) == 2 and decide(me, blank, None, nodes) is Start.RESUME


def is_in_the_way(me: str, reports: Mapping[str, MemberReport], nodes: Collection[str] = ()) -> bool:
    """Whether there is no leader, and a waiting member could resume if this running one were stopped too."""
    waiting = [name for name, report in reports.items() if report.waiting and not report.failing]
    without = {**reports, me: msgspec.structs.replace(reports[me], claimed=False)}
    return not any(report.led for report in reports.values()) and any(
        isinstance(decide(name, reports, None, nodes), Wait)
        and decide(name, without, None, nodes) is Start.RESUME
        for name in waiting
    )


def _found(
    me: str, reports: Mapping[str, MemberReport], roster: Roster, silent: Collection[str], forced: bool
) -> Start | Wait:
    if not forced and (used := [name for name, report in reports.items() if report.has_data]):
        return Wait(
            f"the ledger's log is lost on every member, though there are jobs' data on {_names(used)}: "
            "bring back a member's disk, or see `clippool cluster recover`"
        )
    if silent:
        return Wait(f"founding the ledger: {_names(silent)} must first answer that it has no data")
    # A new etcd first calls its peers, lowest address first, and waits a second for one that is starting.
    first = min(roster.voters, key=lambda node: node.address(node.ledger_peer_port)).name
    if me == first or reports[first].sound:
        return Start.FOUND
    return Wait(f"founding the ledger: {first} goes first")


def _resume(me: str, present: Mapping[str, MemberReport], voters: list[str], forced: bool) -> Start | Wait:
    """`present` also has any learner or fenced member whose log counts. Those are no part of a quorum."""
    mine, quorum = present[me], len(voters) // 2 + 1
    lost = {name for name, report in present.items() if not report.sound}
    if mine.position < max(report.position for report in present.values()):
        lost |= {name for name, report in present.items() if report.failing and name != me}
    lost.intersection_update(voters)
    furthest = max(report.position for name, report in present.items() if name == me or not report.failing)
    if (len(lost) >= quorum and not forced) or furthest[0] == 0:
        return Wait(f"the ledger's log is lost or damaged on {_names(lost)}: see `clippool cluster recover`")
    if mine.position >= furthest:
        return Start.RESUME
    running = [report for name, report in present.items() if report.claimed and name != me]
    behind = sum(report.position < furthest for report in running)
    # An empty member needs a running one to copy from, and starts only if a quorum needs it.
    needed = mine.sound or (len(present.keys() & voters) - len(lost) < quorum and len(running) > behind)
    if needed and behind + 1 < quorum:
        return Start.RESUME
    ahead = [name for name, report in present.items() if report.position >= furthest]
    return Wait(f"this member's ledger log is behind, so a quorum with {_names(ahead)} must form first")


def _names(names: Collection[str]) -> str:
    return ", ".join(sorted(names))
