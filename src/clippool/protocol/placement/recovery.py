"""When a replica may vote in a new tenure. A restart, a wiped disk, a move and a renewal are one case.

It first copies from other disks, whose reducers leave the old epoch before they answer. Whatever was
saved, promised or accepted in an earlier epoch is on a majority of the slots. So the copies hold all of it
once they come from a majority of good disks. Any minority of them may be old without our knowing, so short
of a majority that are sure, every disk is needed.

All but a *fenced* one. A reducer that has long been silent is fenced in the map. That starts an epoch, and it
votes in none until a later map lifts the fence. Each other replica then logs a *mark*: the version of the map
before which its disk has all of its votes. Even an old copy has those, if it has the mark. So a majority of
marked disks hold everything from before the fence, and nothing since rests on the fenced disk. They need not
wait for it.

Three slots can become five in one step. Any majority of the five has all three old slots, or a new one that
has recovered. When five become three, a replica must pass the test both among the three and among the five.
"""

from collections.abc import Collection, Mapping
from enum import IntEnum
from types import MappingProxyType
from typing import NamedTuple

import msgspec

from clippool.model.cluster import Tuning
from clippool.protocol.placement.partitions import ADDED, PartitionMap, Placement, Run, Slot, majority

MAX_REMEMBERED_RUNS = 100
MAX_FENCE_AFTER_S = 30.0


class Disk(IntEnum):
    """How far one reducer's disk can be trusted for one partition."""

    INCOMPLETE = 0  # known to lack some of its slot's history
    MAYBE_STALE = 1  # looks complete, but no supervisor or witness vouches for it, so it may be an old copy
    CURRENT = 2


class Readiness(IntEnum):
    WAIT = 0  # for a reducer that has not answered
    ASK_OPERATOR = 1
    VOTE = 2


class Memory(NamedTuple):
    """What a disk shows of its reducer's votes in one partition."""

    voted_since: int  # the `since` of the last slot in which it voted, or -1
    remembers_from: int | None  # that of its `DiskHistory`
    mark: int = 0


def fence_after_s(tuning: Tuning) -> float:
    """For how long a reducer must be silent to be fenced."""
    return min(tuning.replace_after_s, MAX_FENCE_AFTER_S)


def fences_in(partition_map: PartitionMap, placement: Placement) -> dict[str, int]:
    """The fenced reducers that keep a slot's data, each with the mark from which it is not needed.

    If one got its slot while fenced, the mark must also cover the votes of that slot's earlier holders.
    """
    return {
        name: max(run.incarnation, since, slot.renewed)
        for slot in placement.slots
        for name, since in slot.keepers.items()
        if (run := partition_map.run_of(name)).is_fenced
    }


def _excused(
    partition_map: PartitionMap,
    placement: Placement,
    disks: Mapping[str, Disk],
    memories: Mapping[str, Memory],
) -> set[str]:
    """The fenced reducers that need not answer, given these disks."""
    marks = [memories[name].mark for name in placement.reducers if name in memories and disks.get(name)]
    return {
        name
        for name, needed in fences_in(partition_map, placement).items()
        if sum(mark >= needed for mark in marks) >= placement.quorum
    }


def _inherited(slot: Slot, memories: Mapping[str, Memory]) -> Disk:
    """Goes back through the slot's tenures, past each whose holder's disk shows that it never voted.

    Like any disk, each of those may be an old copy.
    """
    for name, since in slot.past:
        voted_since, remembers_from, _ = memories.get(name) or Memory(-1, None)
        if (name, since) == ADDED or voted_since == since:
            return Disk.MAYBE_STALE
        if remembers_from is None or remembers_from >= since:
            break
    return Disk.INCOMPLETE


def donors(placement: Placement, reducer: str) -> list[str]:
    """The reducers to copy from: those of the other slots, and its own slot's previous holders."""
    return [
        name
        for slot in placement.slots
        for name in (slot.keepers if slot.reducer == reducer else [slot.reducer])
        if name != reducer
    ]


def _earlier(slot: Slot) -> set[str]:
    return {name for name, _ in slot.earlier or ()}


def missing_donors(
    partition_map: PartitionMap, placement: Placement, reducer: str, copied: Mapping[str, Disk]
) -> list[str]:
    """The donors still to wait for. A blank newcomer is one, if it has yet to get its slot's history."""
    newcomers = {slot.reducer for slot in placement.slots if slot.past and not slot.is_added}
    unneeded = (_earlier(slot) for slot in placement.slots if copied.get(slot.leaver) != Disk.INCOMPLETE)
    optional = set(partition_map.given_up).union(*unneeded)
    return [
        name
        for name in donors(placement, reducer)
        if name not in optional
        and (name not in copied or (name in newcomers and copied[name] == Disk.INCOMPLETE))
    ]


def judge(
    partition_map: PartitionMap,
    placement: Placement,
    reducer: str,
    own: Disk,
    copied: Mapping[str, Disk],
    remembers_from: int | None = None,
    memories: Mapping[str, Memory] = MappingProxyType({}),
) -> Readiness:
    """`copied` is the disks of the `donors` whose copies this replica now has.

    `remembers_from` is that of its `DiskHistory`. `memories` is its own, and those that these donors gave.
    """
    if partition_map.run_of(reducer).is_fenced:
        return Readiness.WAIT
    if len(sets := placement.joint) > 1:
        return min(judge(partition_map, one, reducer, own, copied, remembers_from, memories) for one in sets)
    slot = placement.slots[placement.reducers.index(reducer)]
    excused = _excused(partition_map, placement, {**copied, reducer: own}, memories)
    # The leaver has all of the slot's history only if no earlier process can have voted in it since.
    if slot.since > max(partition_map.run_of(reducer).incarnation, slot.renewed):
        # Among five, an added slot lacks nothing that two sure others do not have.
        is_fresh = slot.is_added and len(placement.slots) == 5
        own = max(own, Disk.CURRENT if is_fresh else copied.get(slot.leaver, Disk.INCOMPLETE))
    # After a restart, a disk that would show such a vote says so. But like any disk, it may be an old copy.
    if slot.past and remembers_from is not None and slot.since > remembers_from:
        own = max(
            own, min(copied.get(slot.leaver, Disk.INCOMPLETE), Disk.MAYBE_STALE), _inherited(slot, memories)
        )
    disks = [own, *(copied[name] for name in placement.reducers if name in copied)]
    whole = sum(disk > Disk.INCOMPLETE for disk in disks)
    if disks.count(Disk.CURRENT) >= placement.quorum or whole == len(placement.slots):
        return Readiness.VOTE
    if not excused.issuperset(missing_donors(partition_map, placement, reducer, copied)):
        return Readiness.WAIT
    # Unless the slot's last settled holder was asked, its disk and an old one could be a majority.
    asked_all = slot.earlier is not None and _earlier(slot) <= {*copied, *excused, *partition_map.given_up}
    skipped_a_holder = (
        not slot.leaver_settled and copied.get(slot.leaver) == Disk.INCOMPLETE and not asked_all
    )
    is_loss_accepted = partition_map.epoch(placement) < partition_map.accept_loss_before
    if whole >= placement.quorum + skipped_a_holder or is_loss_accepted:
        return Readiness.VOTE
    return Readiness.ASK_OPERATOR


def can_decide_without(partition_map: PartitionMap, key: int, reducers: Collection[str]) -> bool:
    """Whether most slots still have their votes on a job, once these reducers have lost theirs."""
    gone = {*reducers, *partition_map.given_up}
    sets = (
        [slot for slot in one.slots if not slot.is_added] for one in partition_map.placement_of(key).joint
    )
    return all(
        sum(not gone.issuperset(slot.keepers) for slot in some) >= majority(len(some)) for some in sets
    )


class DiskHistory(msgspec.Struct):
    """Logged: what lets the next run judge this disk."""

    runs: list[int] = []  # the ids of the latest runs
    # For each partition whose history is here: the slot's `since`, and that run's `supervision_id`.
    whole: dict[int, tuple[int, str]] = {}
    archive_sequence: int = 0
    partition_map: PartitionMap | None = None  # in case etcd loses it
    # A version of the map. The disk has lost nothing since, so `whole` has each later slot in which it voted.
    remembers_from: int | None = None
    marks: dict[int, int] = {}  # by partition. A mark counts only while `whole` has its partition
    format: int = 0  # of the release that last claimed its slots. 0 up to release 0.15

    def vouch(self, witnessed_id: str, supervision_id: str) -> None:
        """A witness shows that the log has lost nothing since it was written under `witnessed_id`."""
        self.whole |= {
            p: (since, supervision_id) for p, (since, one) in self.whole.items() if one == witnessed_id
        }

    def start(self, run_id: int) -> None:
        self.runs = [*self.runs[-MAX_REMEMBERED_RUNS:], run_id]

    def check(self, last: Run) -> bool:
        """Whether this disk is an old copy: it has data, but no record of its reducer's last run."""
        if is_old := bool(self.whole and last.incarnation and not last.is_among(self.runs)):
            self.whole = {}
        return is_old

    def has_missed_loss(self, latest: PartitionMap) -> bool:
        """Whether an operator has accepted a loss since the last map that this disk logged."""
        return bool(self.partition_map and self.partition_map.version < latest.accept_loss_before)

    def is_written_off(self, reducer: str, latest: PartitionMap) -> bool:
        """Whether that loss may be of this disk, since its reducer was given up or has run on another."""
        last = latest.run_of(reducer)
        was_replaced = bool(last.incarnation) and not last.is_among(self.runs)
        return self.has_missed_loss(latest) and (was_replaced or reducer in latest.given_up)

    def voted_since(self, partition: int) -> int:
        return self.whole.get(partition, (-1, ""))[0]

    def disk(self, partition: int, since: int | None, supervision_id: str) -> Disk:
        known_since, known_supervision_id = self.whole.get(partition, (-1, ""))
        if known_since != since:
            return Disk.INCOMPLETE
        return Disk.CURRENT if known_supervision_id == supervision_id else Disk.MAYBE_STALE
