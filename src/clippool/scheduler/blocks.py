"""Blocks: the reports of one job and group that the reputation test compares with each other.

The test needs a fair deal, so a block is a run of shards in the order of dealing, and waits for all of them.
In the order of finishing, a slow worker would be compared with the long shards, which fail more often. For
the same reason a report is charged to whoever was dealt its shard first, and not to the backup that won it.
Under `replicate` any shard may be won by a copy, so the first attempt runs on and gives its own score.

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
from numpy.typing import NDArray

from clippool.scheduler.fleet import Worker

MIN_SHARDS, USUAL_SHARDS, MAX_SHARDS = 32, 128, 2048
WORKERS = 8
MIN_WORKERS = 3  # of two that differ, either may be the broken one
RETRIES_S = 10.0  # how long a failed shard holds back later blocks
LOSS_ODDS = np.array([0.05, 0.5, 0.75, 1.5, 3, 20])  # bets on the odds that a worker loses a shard
UNEVEN = 20  # what such bets must win


@dataclass(slots=True, eq=False)
class BlockEntry:
    shard: int
    charged: Worker
    reporter: Worker | None = None
    values: Sequence[float] = ()  # estimate, precision and n of each metric in turn
    failures: int = 0


@dataclass(slots=True, eq=False)
class Block:
    group: int
    number: int  # in the order of their first shards
    entries: list[BlockEntry] = field(default_factory=list)
    workers: set[Worker] = field(default_factory=set)
    awaited: int = 0
    is_full: bool = False
    failed_at: float = math.inf  # when one of its shards first did


def comparable(entries: Sequence[BlockEntry]) -> list[BlockEntry]:
    """The reports of workers in good standing, thinned so that no one or two workers set the standard."""
    sound = [
        entry for entry in entries if entry.reporter and not (entry.reporter.verdict or entry.charged.verdict)
    ]
    counts = Counter([entry.charged for entry in sound])
    if len(counts) < MIN_WORKERS:
        return []
    largest = sorted(counts.values(), reverse=True)
    most = max(largest[MIN_WORKERS - 1], sum(largest[MIN_WORKERS - 1 :]) // 4)
    if largest[0] <= most:
        return sound
    kept, seen = [], Counter[Worker]()
    for entry in sound:
        seen[entry.charged] += 1
        if seen[entry.charged] <= most:
            kept.append(entry)
    return kept


def loss_payoffs(lost: NDArray[np.int64], dealt: NDArray[np.int64]) -> NDArray[np.float64]:
    """What each of `LOSS_ODDS` pays on each worker, by their counts of shards. Chance pays 1."""
    part = dealt[:, None] / dealt.sum()
    logs = lost[:, None] * np.log(LOSS_ODDS) - lost.sum() * np.log1p(part * (LOSS_ODDS - 1))
    payoffs: NDArray[np.float64] = np.exp(np.clip(logs, -100, 100))
    return payoffs


class Blocks:
    """One job's blocks."""

    def __init__(self, group_of: Sequence[int] | None) -> None:
        self._complete: list[Block] = []
        self._retrying: set[Block] = set()
        self._dealt, self._failed = Counter[Worker](), Counter[Worker]()  # shards, by who was charged
        self._is_uneven: bool | None = None  # None: not worked out since the last failure
        self._numbers = count()
        self._group_of = group_of
        self._filling: dict[int, Block] = {}
        self._awaited: dict[int, tuple[Block, BlockEntry]] = {}

    def note_dealt(self, shard: int, worker: Worker, fleet_workers: int) -> None:
        self.note_outcome(shard)
        group = self._group_of[shard] if self._group_of else 0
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

    def filling(self, group: int) -> list[BlockEntry]:
        """The group's next block so far. A small group's only block is not complete until the job's end."""
        return self._filling[group].entries if group in self._filling else []

    def note_all_dealt(self) -> None:
        for block in self._filling.values():
            block.is_full = True
            if not block.awaited:
                self._complete.append(block)
        self._filling.clear()

    def note_outcome(self, shard: int, reporter: Worker | None = None, values: Sequence[float] = ()) -> None:
        """With no reporter, the shard will have no new report that can be scored."""
        if reporter:
            self.note_stand_in(shard, reporter, values)
        if awaited := self._awaited.pop(shard, None):
            block = awaited[0]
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

    def await_no_retries(self, can_retry: Callable[[int, set[Worker]], bool] = lambda *_: False) -> None:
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

    def note_stand_in(self, shard: int, reporter: Worker, values: Sequence[float]) -> None:
        """The report to score, unless the shard's outcome brings another."""
        if awaited := self._awaited.get(shard):
            awaited[1].reporter, awaited[1].values = reporter, values
