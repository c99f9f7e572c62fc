"""Blocks: the reports of one job and group that the reputation test compares with each other.

The test needs a fair deal, so a block is a run of shards in the order of dealing, and waits for all of them.
In the order of finishing, a slow worker would be compared with the long shards, which fail more often. For
the same reason a report is charged to whoever was dealt its shard first: rollouts that moved are no
random sample.

A block with a failed shard completes late. The blocks that pass it are those in which a worker that fails the
hard shards drew none, which is no fair deal either. So they wait for it, though not for long, if the job's
failures fall unevenly on its workers. Otherwise a bad shard would hide a broken worker until its job stops.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import count

import numpy as np

from clippool.scheduler.messages import Scored
from clippool.scheduler.odds import UNEVEN, loss_payoffs

MIN_SHARDS, USUAL_SHARDS, MAX_SHARDS = 32, 128, 2048
WORKERS = 8
RETRIES_S = 10.0  # how long a failed shard holds back later blocks


@dataclass(slots=True, eq=False)
class BlockEntry:
    shard: int
    charged: str
    reporter: str | None = None
    values: Sequence[float] = ()  # estimate, precision and n of each metric in turn
    failures: int = 0


@dataclass(slots=True, eq=False)
class Block:
    group: int
    number: int  # in the order of their first shards
    entries: list[BlockEntry] = field(default_factory=list)
    workers: set[str] = field(default_factory=set)
    awaited: int = 0
    is_full: bool = False
    failed_at: float = math.inf  # when one of its shards first did

    def scored(self) -> tuple[Scored, ...]:
        return tuple(Scored(each.shard, each.charged, each.reporter, each.values) for each in self.entries)


class Blocks:
    """One job's blocks."""

    def __init__(self, group_of: Sequence[int]) -> None:
        self._complete: list[Block] = []
        self._retrying: set[Block] = set()
        self._dealt, self._failed = Counter[str](), Counter[str]()  # shards, by who was charged
        self._is_uneven: bool | None = None  # None: not worked out since the last failure
        self._numbers = count()
        self._group_of = group_of
        self._filling: dict[int, Block] = {}
        self._awaited: dict[int, tuple[Block, BlockEntry]] = {}

    def note_dealt(self, shard: int, worker: str, fleet_workers: int) -> None:
        self.note_outcome(shard)
        group = self._group_of[shard]
        block = self._filling.get(group) or self._filling.setdefault(group, Block(group, next(self._numbers)))
        block.entries.append(entry := BlockEntry(shard, worker))
        block.workers.add(worker)
        block.awaited += 1
        self._dealt[worker] += 1
        self._awaited[shard] = block, entry
        size = len(block.entries)
        is_large = size >= min(max(2 * fleet_workers, MIN_SHARDS), USUAL_SHARDS)
        if (is_large and len(block.workers) >= min(fleet_workers, WORKERS)) or size >= MAX_SHARDS:
            self._filling.pop(group).is_full = True

    def note_all_dealt(self) -> None:
        for block in self._filling.values():
            block.is_full = True
            if not block.awaited:
                self._complete.append(block)
        self._filling.clear()

    def note_outcome(self, shard: int, reporter: str | None = None, values: Sequence[float] = ()) -> None:
        """With no reporter, the shard will have no new report that can be scored."""
        if awaited := self._awaited.pop(shard, None):
            block, entry = awaited
            entry.reporter, entry.values = reporter, tuple(values)
            block.awaited -= 1
            if block.is_full and not block.awaited:
                self._complete.append(block)

    def note_failure(self, shard: int, now: float) -> None:
        if awaited := self._awaited.get(shard):
            self._retrying.add(block := awaited[0])
            block.failed_at = min(block.failed_at, now)
            (entry := awaited[1]).failures += 1
            if entry.failures == 1:
                self._is_uneven = None
                self._failed[entry.charged] += 1

    def await_no_retries(self, can_retry: Callable[[int, set[str]], bool] = lambda *_: False) -> None:
        """The job has ended, or may end without its failed shards. They are scored as given up.

        A first retry that can run is awaited, or a worker that fails at random seems to lose hard shards.
        """
        retrying, self._retrying = self._retrying, set()
        for block in retrying:
            for entry in block.entries:
                if not entry.failures or self._awaited.get(entry.shard, (None, None))[1] is not entry:
                    continue
                if entry.failures == 1 and can_retry(entry.shard, block.workers):
                    self._retrying.add(block)
                else:
                    self.note_outcome(entry.shard)

    def _fails_unevenly(self) -> bool:
        if self._is_uneven is None:
            failed = np.array([self._failed[worker] for worker in self._dealt])
            self._is_uneven = bool(loss_payoffs(failed, np.array([*self._dealt.values()])).mean() > UNEVEN)
        return self._is_uneven

    def to_score(self, now: float) -> Iterator[Block]:
        """Each complete block, once."""
        if not self._complete:
            return
        self._retrying = {
            each for each in self._retrying if each.awaited and now < each.failed_at + RETRIES_S
        }
        holding = self._retrying if self._retrying and self._fails_unevenly() else ()
        first = min((each.number for each in holding if each.is_full), default=math.inf)
        ready = [each for each in self._complete if each.number < first]
        self._complete = [each for each in self._complete if each.number > first]
        yield from sorted(ready, key=lambda each: each.number)
