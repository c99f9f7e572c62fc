"""Mends a layout so that it keeps the rule on zones, and evens out the reducers' shares of it.

The rule can make equal shares impossible: with three zones, each holds one replica of every partition,
however few its nodes. So no share is set in advance. A lightly loaded reducer takes partitions from the most
loaded one that the rule allows, until no such pair is left.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

from clippool.protocol.placement.partitions import node_of
from clippool.protocol.placement.zones import most_in_a_zone

Target = tuple[str, ...]  # a partition's reducers, of which the first proposes

TOLERANCE = 0.08  # shares this close count as even, since each further trade costs moves and siblings


def balanced(targets: Sequence[Target], zones: Mapping[str, str], replicas: int) -> list[Target]:
    """A layout near `targets` that keeps the rule. `zones` has the zone of each reducer that it may use."""
    draft = _Draft(targets, zones, replicas)
    draft.fill_gaps()
    while draft.trade_once_each():
        pass
    return _with_even_firsts(draft.holders)


def most_siblings(targets: Sequence[Target]) -> int:
    """The most reducers with which any one shares a partition."""
    met: dict[str, set[str]] = defaultdict(set)
    for target in set(targets):
        for reducer in target:
            met[reducer].update(target)
    return max(map(len, met.values())) - 1


class _Draft:
    def __init__(self, targets: Sequence[Target], zones: Mapping[str, str], replicas: int) -> None:
        self._before, self._zones, self._replicas = targets, zones, replicas
        self._nodes = {reducer: node_of(reducer) for reducer in zones}
        self.holders: list[list[str]] = [[] for _ in targets]
        self._held: dict[str, set[int]] = {reducer: set() for reducer in zones}
        for partition, target in enumerate(targets):
            for reducer in target:
                if reducer in zones and self._fits(reducer, self.holders[partition]):
                    self._add(reducer, partition)

    def _load(self, reducer: str) -> int:
        return len(self._held[reducer])

    def _has_room(self, zone: str, others: Collection[str]) -> bool:
        return sum(self._zones[other] == zone for other in others) < most_in_a_zone(self._replicas)

    def _fits(self, reducer: str, others: Collection[str]) -> bool:
        return (
            len(others) < self._replicas
            and self._has_room(self._zones[reducer], others)
            and all(self._nodes[other] != self._nodes[reducer] for other in others)
        )

    def _add(self, reducer: str, partition: int) -> None:
        self.holders[partition].append(reducer)
        self._held[reducer].add(partition)

    def fill_gaps(self) -> None:
        """Partitions with the same holders get the same newcomer, which keeps siblings few."""
        alike: dict[frozenset[str], list[int]] = defaultdict(list)
        for partition, holders in enumerate(self.holders):
            alike[frozenset(holders)].append(partition)
        for partitions in alike.values():
            while len(holders := self.holders[partitions[0]]) < self._replicas:
                taker = next(one for one in sorted(self._held, key=self._load) if self._fits(one, holders))
                for partition in partitions:
                    self._add(taker, partition)

    def trade_once_each(self) -> bool:
        """Lets each reducer take partitions from one other. Returns whether any did."""
        has_traded = False
        spent: set[tuple[str, str]] = set()  # a reducer, and a zone to which it has nothing to give
        for taker in sorted(self._held, key=self._load):
            zone = self._zones[taker]
            for giver in sorted(self._held, key=self._load, reverse=True):
                if self._load(giver) - self._load(taker) <= max(1, TOLERANCE * self._load(giver)):
                    break
                if (giver, zone) in spent:
                    continue
                if not (offers := self._offers(giver, zone)):
                    spent.add((giver, zone))
                elif self._trade(giver, taker, offers):
                    has_traded = True
                    break
        return has_traded

    def _offers(self, giver: str, zone: str) -> dict[frozenset[str], list[int]]:
        """The partitions whose slot the giver could hand to that zone, by their other holders."""
        offers: dict[frozenset[str], list[int]] = defaultdict(list)
        for partition in sorted(self._held[giver]):
            offers[frozenset(self.holders[partition]) - {giver}].append(partition)
        return {others: some for others, some in offers.items() if self._has_room(zone, others)}

    def _trade(self, giver: str, taker: str, offers: Mapping[frozenset[str], list[int]]) -> bool:
        """Hands over up to half the gap between their loads, with as few new siblings and moves as it can."""
        met = {reducer for partition in self._held[taker] for reducer in self.holders[partition]}

        def cost(others: frozenset[str]) -> tuple[int, bool, int]:
            return len(others - met), giver in self._before[offers[others][0]], len(offers[others])

        fitting = sorted((others for others in offers if self._fits(taker, others)), key=cost)
        partitions = [partition for others in fitting for partition in offers[others]]
        for partition in partitions[: (self._load(giver) - self._load(taker)) // 2]:
            self.holders[partition][self.holders[partition].index(giver)] = taker
            self._held[giver].remove(partition)
            self._held[taker].add(partition)
        return bool(partitions)


def _with_even_firsts(layout: list[list[str]]) -> list[Target]:
    firsts, is_even = Counter(holders[0] for holders in layout), False
    while not is_even:
        is_even = True
        for holders in layout:
            first, idlest = holders[0], min(holders, key=firsts.__getitem__)
            if firsts[first] - firsts[idlest] > max(1, TOLERANCE * firsts[first]):
                holders[holders.index(idlest)], holders[0], is_even = first, idlest, False
                firsts.update({first: -1, idlest: 1})
    return [(holders[0], *sorted(holders[1:])) for holders in layout]
