"""How a convicted worker returns: it runs shards that already have a report, and its own do not count.

Its value takes that report's place in the block, and the bet that convicted it is played again. A worker that
is still broken keeps winning that bet, and a mended one loses it.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from random import Random

import numpy as np
from msgspec import UnsetType

from clippool.model.fleet import Verdict
from clippool.scheduler.blocks import BlockEntry
from clippool.scheduler.fleet import LEASE_S
from clippool.scheduler.identities import id_of
from clippool.scheduler.reputation import BETS, log_payoffs

FIRST_ATTEMPT = 2**30  # attempts from this number up are trials
FIRST_WAIT_S, MAX_WAIT_S = 10.0, 3600.0
PASS_AT, FAIL_AT = -math.log(10_000), math.log(20)  # a broken worker passes one round in 10,000 at most
MIN_SHARDS, MAX_SHARDS = 20, 1_000
BUDGET, MAX_CREDIT = 0.005, 200.0  # trials for each shard dealt, and how many may be saved up


@dataclass(slots=True)
class Trial:
    job: str
    attempt: int
    entry: BlockEntry
    block: Sequence[BlockEntry]
    column: int
    heard_at: float


@dataclass(slots=True)
class _Round:
    verdict: Verdict
    opens_at: float
    wait_s: float
    shards: int = 0
    winnings: float = 0
    trial: Trial | None = None


class Probation:
    """A `worker` here is the id of the one that was convicted."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._rounds: dict[str, _Round] = {}
        self._credit = MAX_CREDIT

    def note_deal(self) -> None:
        self._credit = min(self._credit + BUDGET, MAX_CREDIT)

    def begin(self, verdict: Verdict, now: float, wait_s: float = FIRST_WAIT_S) -> None:
        self._rounds[id_of(verdict.worker, verdict.team)] = _Round(verdict, now + wait_s, wait_s)

    def end(self, worker: str) -> None:
        self._rounds.pop(worker, None)

    def needs(self, group: str | UnsetType) -> bool:
        return any(each.verdict.group == group for each in self._rounds.values())

    def is_under_way(self, worker: str) -> bool:
        return worker in self._rounds and self._rounds[worker].shards > 0

    def is_due(self, worker: str, now: float) -> bool:
        """The budget goes to rounds that have begun before it goes to new ones."""
        round = self._rounds.get(worker)
        if not round or now < round.opens_at or self._credit < (1 if round.shards else MIN_SHARDS):
            return False
        return not round.trial or now - round.trial.heard_at > LEASE_S

    def deal(self, worker: str, job: str, block: Sequence[BlockEntry], column: int, now: float) -> Trial:
        """`column` is that of the metric that convicted it."""
        round = self._rounds[worker]
        number = FIRST_ATTEMPT + self._random.getrandbits(29)
        round.trial = Trial(job, number, self._random.choice(block), block, column, now)
        self._credit -= 1
        return round.trial

    def trial(self, worker: str, attempt: int) -> Trial | None:
        round = self._rounds.get(worker)
        return round.trial if round and round.trial and round.trial.attempt == attempt else None

    def judge(self, worker: str, values: Sequence[float] | None, now: float) -> bool:
        """End the running trial, which gave these values or none. Returns whether the worker has passed."""
        round = self._rounds[worker]
        trial, round.trial = round.trial, None
        round.shards += 1
        if trial and values and values[(at := 3 * trial.column) + 2]:
            others = [
                each.values[at] for each in trial.block if each is not trial.entry and each.values[at + 2]
            ]
            round.winnings += log_payoffs(np.array([values[at], *others]))[0, round.verdict.bet % BETS]
        if not values or round.winnings >= FAIL_AT or round.shards >= MAX_SHARDS:
            self.begin(round.verdict, now, min(2 * round.wait_s, MAX_WAIT_S))
            return False
        return round.winnings <= PASS_AT and round.shards >= MIN_SHARDS
