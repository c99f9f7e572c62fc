"""The partition map: which reducers hold each partition, and since when.

Every change makes a new `version`, and etcd decides their order. A slot's *tenure* is the version at which it
last changed hands, was renewed, or saw its reducer restart or be fenced. A partition's *epoch* is its latest
tenure.
"""

from collections.abc import Container, Iterable, Mapping, Sequence
from functools import cached_property
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from clippool.model.spec import FORMAT

PARTITIONS = 1024
PARTITION_SHIFT = 54  # leaves the top 10 bits of a job's key
OLDEST_PEER_FORMAT = 14  # of release 0.16. Nodes of an earlier release must stop before this one runs
# An operator's hold on an upgrade is a run of the old format under this name, which no reducer can have.
# A field of its own would be dropped whenever a node of the old release changed the map.
HOLD = "hold"
ADDED = "", 0  # in place of a holder, before a slot's first


def partition_of(key: int) -> int:
    return key >> PARTITION_SHIFT


def node_of(reducer: str) -> str:
    return reducer.rpartition("/")[0]


def majority(count: int) -> int:
    return count // 2 + 1


class Slot(msgspec.Struct, frozen=True, omit_defaults=True):
    reducer: str
    since: int = 0  # the version at which this reducer got the slot
    renewed: int = 0  # the version at which it last had to recover again, without a restart
    settled: bool = True  # it has recovered, and copied the counted reports, since both of those
    leaver: str = ""  # the previous holder, which keeps its data until the slot is settled
    leaver_since: int = 0
    leaver_settled: bool = True  # if not, the leaver may never have had the slot's history
    # Then these are the holders before it that may, each with its `since`. They keep their data too.
    # None if they are not known, as before format 4.
    earlier: tuple[tuple[str, int], ...] | None = None
    # From format 5, after an unsettled leaver: each tenure that may have the slot's history, from the
    # leaver's back. Unlike in `earlier`, a reducer may come twice. One of `ADDED` means that there was none.
    tenures: tuple[tuple[str, int], ...] = ()
    # From format 9, in all three slots that are left of five: the other two holders, each with its `since`.
    # They keep their data until most of the three are settled.
    dropped: tuple[tuple[str, int], ...] = ()

    @property
    def is_added(self) -> bool:
        """Whether its holder is its first, and may not have voted yet."""
        return self.past == (ADDED,)

    @property
    def past(self) -> tuple[tuple[str, int], ...]:
        """The tenures that have all of its history if its holder has not voted, latest first."""
        if self.settled or self.renewed > self.since:
            return ()
        return self.tenures or ((self.leaver, self.leaver_since) if self.leaver else ADDED,)

    @property
    def keepers(self) -> dict[str, int]:
        """The reducers that must keep this slot's data, each with the version at which it got the slot."""
        leavers = [(self.leaver, self.leaver_since)] if self.leaver else []
        return dict([(self.reducer, self.since), *leavers, *(self.earlier or ()), *self.dropped])


class Placement(msgspec.Struct, frozen=True, dict=True):
    """A partition's replicas, shared by many partitions. The first slot is the preferred proposer."""

    slots: tuple[Slot, ...]
    target: tuple[str, ...]

    @cached_property
    def reducers(self) -> tuple[str, ...]:
        return tuple(slot.reducer for slot in self.slots)

    @cached_property
    def quorum(self) -> int:
        return majority(len(self.slots))

    @property
    def joint(self) -> tuple["Placement", ...]:
        """The sets of slots that each have part of its history on a majority. After a drop there are two."""
        if not (dropped := self.slots[0].dropped):
            return (self,)
        left = tuple(replace(slot, dropped=()) for slot in self.slots)
        return Placement(left, self.target), Placement((*left, *(Slot(*one) for one in dropped)), self.target)

    def slot_of(self, reducer: str) -> Slot | None:
        return next((slot for slot in self.slots if slot.reducer == reducer), None)

    def kept_since(self, reducer: str) -> int | None:
        """The `since` of the slot whose data this reducer must keep, as its holder or a former one."""
        return self._keepers.get(reducer)

    @cached_property
    def _keepers(self) -> dict[str, int]:
        return {name: since for slot in self.slots for name, since in slot.keepers.items()}


class Run(msgspec.Struct, frozen=True):
    """One start of a reducer's process."""

    incarnation: int = 0  # the version at which it claimed its slots, or was fenced
    id: int = 0  # random, and in its log before the claim. Negated once the cluster's format has passed it
    format: int = FORMAT  # the latest format that its release knows
    is_fenced: bool = False  # it was silent, and may not vote until it claims again. See `recovery.py`
    late_s: int | msgspec.UnsetType = msgspec.UNSET  # how long its fence waited for queues. From format 13

    def is_among(self, ids: Container[int]) -> bool:
        return abs(self.id) in ids


class PartitionMap(msgspec.Struct, frozen=True, dict=True):
    version: int
    placements: list[Placement]
    index: list[int]  # into `placements`, by partition
    planned_for: list[str]  # the reducers of the target layout
    runs: dict[str, Run] = {}
    given_up: list[str] = []  # reducers that an operator has given up on; each counts as a lost disk
    accept_loss_before: int = 0  # a partition of an earlier epoch may go on without a majority of its disks
    # Every node's reducers have this format, so its specs, messages and records may be used. It never falls,
    # since the ledger then shuts earlier releases out. Maps of release 0.4 lack the field.
    known_format: int = 2
    zones: dict[str, str] = {}  # from format 8: each node's zone when the targets were planned
    # From format 11. A cluster that starts on empty disks begins a *life*, and its versions start again.
    # This has an id for that life, and for each that an empty node began when only the ledger was lost.
    lives: tuple[int, ...] = (0,)

    @classmethod
    def first(cls, targets: Sequence[tuple[str, ...]], zones: dict[str, str] | None = None) -> "PartitionMap":
        placed = {target: Placement(tuple(map(Slot, target)), target) for target in dict.fromkeys(targets)}
        planned_for = sorted({reducer for target in placed for reducer in target})
        placements, index = _shared(placed[target] for target in targets)
        return cls(1, placements, index, planned_for, known_format=FORMAT, zones=zones or {})

    def is_related_to(self, other: "PartitionMap") -> bool:
        return not self.version or not set(self.lives).isdisjoint(other.lives)

    def placement(self, partition: int) -> Placement:
        return self.placements[self.index[partition]]

    def placement_of(self, key: int) -> Placement:
        return self.placements[self.index[key >> PARTITION_SHIFT]]

    @cached_property
    def grouped(self) -> list[tuple[Placement, list[int]]]:
        """Each placement, with its partitions."""
        grouped: list[tuple[Placement, list[int]]] = [(placement, []) for placement in self.placements]
        for partition, at in enumerate(self.index):
            grouped[at][1].append(partition)
        return grouped

    def run_of(self, reducer: str) -> Run:
        return self.runs.get(reducer, Run())

    def tenure(self, slot: Slot) -> int:
        return max(slot.since, slot.renewed, self.run_of(slot.reducer).incarnation)

    def epoch(self, placement: Placement) -> int:
        return max(map(self.tenure, placement.slots))

    def holds(self, node: str) -> bool:
        """Whether any partition still needs a disk of this node."""
        slots = (slot for placement in self.placements for slot in placement.slots)
        return any(node in map(node_of, slot.keepers) for slot in slots)

    def _next(self, **changes: Any) -> "PartitionMap":
        """The next version. The change that upgrades or drops the last old reducer raises the format.

        One that was given up may still run. It loses its claim then, since it would ignore newer fields.
        """
        new = replace(self, version=self.version + 1, **changes)
        least = min(
            (run.format for name, run in new.runs.items() if name not in new.given_up), default=FORMAT
        )
        known = max(self.known_format, min(least, FORMAT))
        ended = {name: replace(run, id=-abs(run.id)) for name, run in new.runs.items() if run.format < known}
        return replace(new, known_format=known, runs=new.runs | ended)

    @cached_property
    def outdated(self) -> list[str]:
        """The reducers that keep an upgrade open, since they last ran an earlier release."""
        old = (name for name, run in self.runs.items() if max(self.known_format, run.format) < FORMAT)
        return [name for name in old if name != HOLD and name not in self.given_up]

    @property
    def is_held(self) -> bool:
        return HOLD in self.runs

    @property
    def upgrade(self) -> Literal["rolling", "held"] | None:
        return "held" if self.is_held else "rolling" if self.outdated else None

    def hold(self) -> "PartitionMap":
        return self._next(runs=self.runs | {HOLD: Run(format=self.known_format)})

    def end_hold(self) -> "PartitionMap":
        return self._next(runs={name: run for name, run in self.runs.items() if name != HOLD})

    def excuse_all_but(self, members: Iterable[str]) -> "PartitionMap | None":
        """The map in which reducers that have left the cluster hold no upgrade open. None if none does."""
        if self.known_format >= FORMAT:
            return None
        slots = [slot for placement in self.placements for slot in placement.slots]
        staying = {
            HOLD,
            *members,
            *self.planned_for,
            *(name for slot in slots for name in (slot.reducer, slot.leaver)),
        }
        gone = {name: run for name, run in self.runs.items() if name not in staying and run.format < FORMAT}
        excused = {name: replace(run, format=FORMAT) for name, run in gone.items()}
        return self._next(runs=self.runs | excused) if excused else None

    def claim(self, reducer: str, run_id: int) -> "PartitionMap":
        """The first claim of this release shuts out the releases that it cannot run beside."""
        runs = self.runs | {reducer: Run(self.version + 1, run_id)}
        return replace(self, runs=runs, known_format=max(self.known_format, OLDEST_PEER_FORMAT)).take_back(
            reducer
        )

    def fence(self, reducers: Iterable[str], late_s: int = 0) -> "PartitionMap":
        late = late_s or msgspec.UNSET
        fenced = {
            name: replace(self.runs[name], incarnation=self.version + 1, is_fenced=True, late_s=late)
            for name in reducers
        }
        return self._next(runs=self.runs | fenced)

    def give_up(self, reducers: Iterable[str]) -> "PartitionMap":
        return self._next(given_up=sorted({*self.given_up, *reducers}))

    def take_back(self, reducer: str) -> "PartitionMap":
        return self._next(given_up=[name for name in self.given_up if name != reducer])

    def accept_loss(self) -> "PartitionMap":
        return self._next(accept_loss_before=self.version + 1)

    def renewed(self, version: int) -> "PartitionMap":
        """The map with that version, in which every slot must recover again."""
        placements = [
            Placement(tuple(replace(slot, renewed=version) for slot in one.slots), one.target)
            for one in self.placements
        ]
        return replace(self, version=version, placements=placements)

    def place(self, changes: Mapping[int, Placement]) -> "PartitionMap":
        placements, index = _shared(changes.get(p) or self.placement(p) for p in range(PARTITIONS))
        return self._next(placements=placements, index=index)

    def aim_at(self, targets: Sequence[tuple[str, ...]], zones: dict[str, str]) -> "PartitionMap":
        changes = {p: Placement(self.placement(p).slots, target) for p, target in enumerate(targets)}
        return replace(self, planned_for=sorted(set().union(*targets)), zones=zones).place(changes)


def _shared(by_partition: Iterable[Placement]) -> tuple[list[Placement], list[int]]:
    numbers: dict[Placement, int] = {}
    index = [numbers.setdefault(placement, len(numbers)) for placement in by_partition]
    return list(numbers), index
