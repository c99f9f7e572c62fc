"""Which reducers a backup can reach now, and what they hold. It needs no ledger."""

import asyncio
from collections.abc import Collection
from contextlib import suppress
from statistics import median_low
from typing import NamedTuple

from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.node.link import Link
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap, node_of
from clippool.server.changes import Survey, Surveyed

SURVEY_TIMEOUT_S = 5


class Reach(NamedTuple):
    nodes: list[Node]
    map: PartitionMap
    answers: dict[str, Surveyed]  # by reducer

    def voters(self) -> list[list[str]]:
        """By partition, those that answered."""
        found: list[list[str]] = [[] for _ in range(PARTITIONS)]
        for name, answer in self.answers.items():
            for partition in answer.partitions:
                found[partition].append(name)
        return found

    def holders_of(self, key: int) -> list[tuple[Node, int]]:
        """The node and index of each of the job's replicas that answered."""
        homes = reducers_of(self.nodes)
        return [homes[name] for name in self.map.placement_of(key).reducers if name in self.answers]

    def no_later(self, own_ms: int) -> int:
        """This time, or that of most reducers if it is earlier. So one fast clock expires nothing."""
        return min(
            own_ms, median_low([one.now_ms for one in self.answers.values() if one.now_ms] or [own_ms])
        )

    def short(self) -> set[int]:
        """The partitions of which less than a quorum answered."""
        return {at for at, some in enumerate(self.voters()) if len(some) < self.map.placement(at).quorum}


async def reach(
    link: Link, nodes: list[Node], known: PartitionMap | None = None, *, with_jobs: bool = False
) -> Reach:
    async def ask(node: Node, index: int) -> Surveyed | None:
        with suppress(Unavailable):
            asked = Survey(index, known.version if known else 0, 0 if with_jobs else float("inf"))
            return await link.call(node, asked, Surveyed, SURVEY_TIMEOUT_S)
        return None

    homes = reducers_of(nodes)
    found = await asyncio.gather(*(ask(*home) for home in homes.values()))
    answers = {name: one for name, one in zip(homes, found, strict=True) if one}
    maps = [one for one in (known, *(answer.map for answer in answers.values())) if one]
    if not answers or not maps:
        raise Unavailable("no reducer answers")
    nodes = list({node.name: node for answer in answers.values() for node in answer.nodes}.values())
    members = {name: answers[name] for name in reducers_of(nodes) if name in answers}
    return Reach(nodes, max(maps, key=lambda one: one.version), members)


def about_short(short: Collection[int], partition_map: PartitionMap, answered: Collection[str]) -> str:
    holders = {name for at in short for name in partition_map.placement(at).reducers}
    away = ", ".join(sorted({node_of(name) for name in holders.difference(answered)}))
    why = f"are on {away}" if away else "are catching up"
    return f"some jobs and reports of {len(short):,} partitions, most of whose replicas {why}"
