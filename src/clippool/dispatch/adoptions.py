"""Has a quorum adopt the table that a leader has read. Jobs that are loaded together share their messages."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass
from functools import partial

from clippool.protocol.messages import Adopt, ReadTable, Written
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.timing import CALL_TIMEOUT_S
from clippool.reducer.process import Reducer
from clippool.reducer.tasks import resolve, within


@dataclass
class _Vote:
    table: ReadTable
    done: "asyncio.Future[bool]"
    needed: int = 0
    spare: int = 0  # how many more replicas may decline


class Adoptions:
    def __init__(self, reducer: Reducer) -> None:
        self._peers, self._maps, self._tasks = reducer.peers, reducer.maps, reducer.tasks
        self._unsent: list[_Vote] = []

    async def adopt(self, table: ReadTable) -> bool:
        """Whether a quorum has. From then on, no earlier leader's row that it lacks can turn up."""
        if not self._unsent:
            self._tasks.spawn(self._send())
        self._unsent.append(vote := _Vote(table, asyncio.get_running_loop().create_future()))
        return bool(await within(CALL_TIMEOUT_S, vote.done))

    async def _send(self) -> None:
        unsent, self._unsent, partition_map = self._unsent, [], self._maps.current
        groups = defaultdict[str, list[_Vote]](list)
        for vote in unsent:
            placement = partition_map.placement_of(vote.table.key)
            vote.needed, vote.spare = placement.quorum, len(placement.reducers) - placement.quorum
            for name in placement.reducers:
                groups[name].append(vote)
        for name in sorted(groups, key=self._peers.name.__eq__):
            adopt = Adopt(partition_map.version, [vote.table for vote in groups[name]])
            self._peers.ask(name, adopt, partial(_hear, groups[name]))


def _hear(votes: list[_Vote], answer: object) -> None:
    outcomes = answer.outcomes if isinstance(answer, Written) else bytes([Outcome.RETRY]) * len(votes)
    for vote, outcome in zip(votes, outcomes, strict=True):
        vote.needed -= outcome == Outcome.TAKEN
        vote.spare -= outcome != Outcome.TAKEN
        if not vote.needed or vote.spare < 0:
            resolve(vote.done, not vote.needed)
