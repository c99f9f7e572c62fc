"""A cross-check: an experiment on a worker whose counted scores look wrong. No replay counts for any job.

The *suspect* and a *control*, which is any other sound worker, each replay the same rollouts. If both are
sound, either is as likely to score higher, however hard the task is and whatever raised the suspicion. With d
the number of rollouts that bear the suspicion out, less those that go against it, a bet of 1 + tanh(t d) on a
pair therefore pays 1 on average. By Ville's inequality, the product of such bets ever reaches `ODDS` with a
chance of at most 1 / `ODDS`. In a check of scatter, d is the sign of how much further the suspect's mean lies
from the mean of both workers' replays so far.

Three things would break that symmetry:

- A slower worker's quick outcomes come first. So pairs count in the order of dealing, and one that is still
  running counts as the worst that it can be.
- A lost draw is more often a long one. So a pair counts only if both workers outlived both replays.
- Failures may go with the outcome. So they are read as the lowest scores and as the highest, and the reading
  that wins less is taken.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from clippool.scheduler.workers.fleet import Worker

Floats = NDArray[np.float64]
Scores = Sequence[float | None]

ODDS = 10_000
ODDS_WITHOUT_BEST = 100  # the other controls must win this without the best one, which may be the broken one
NO_ODDS, MIN_OTHER_PAIRS = 2, 8  # if so many pairs of theirs win no more, the best control is checked instead
CLEARED_AT, LEAST_GAIN = (
    0.15,
    0.008,
)  # it is cleared below these odds, which rise by this share with each pair
BETS = np.array([0.3, 0.6, 1.4])
MAX_PAIRS, MAX_OPEN, MAX_UNPAIRED = 1_000, 160, 64


@dataclass(slots=True, eq=False)
class Pair:
    shard: int
    lap: int  # how often the check has been through its shards. Each lap has other seeds
    control: Worker | None = None
    scores: dict[str, Scores] = field(default_factory=dict)  # by worker
    ended_at: float = math.inf
    leads: tuple[int, int] | None = None  # d in each reading of failures, once the pair is decided
    is_compared: bool = False  # or else it is open, or was lost


def _lead(own: Scores, others: Scores, failure: float) -> int:
    pairs = ([failure if score is None else score for score in two] for two in zip(own, others, strict=True))
    return sum((one > other) - (one < other) for one, other in pairs)


def _mean_over_bets(logs: Floats) -> Floats:
    """Of winnings whose last two axes are the reading and the bet."""
    odds: Floats = np.exp(np.minimum(logs.min(-2), 100)).mean(-1)
    return odds


@dataclass(slots=True, eq=False)
class CrossCheck:
    suspect: Worker
    job: str
    group: int
    metric: str
    sign: int  # 1 if its scores look too high, and -1 if too low
    shards: Sequence[int]
    rollouts: int  # in one replay
    moved_at: float  # when a replay was last dealt or heard of
    may_hand_on: bool = True  # to a check of one of its controls. Such a check may not
    suspicion: float = 0  # the log odds against the suspect from its counted draws. They never convict
    is_wide: bool = False  # it follows a local conviction, with controls that serve all the suspect's teams
    scatter_bet: int | None = None  # that convicted it for scatter. A `sign` of 1 then means too much
    centre: tuple[int, float] = (0, 0)  # the number and the sum of the compared scores
    odds: float = 1  # what the decided pairs have won
    odd_control: Worker | None = None  # the pairs with this one have won it all, so it is the likelier fault
    pairs: list[Pair] = field(default_factory=list)
    open: dict[Pair, None] = field(default_factory=dict)
    unpaired: list[Pair] = field(default_factory=list)
    controls: Counter[Worker] = field(default_factory=Counter)

    @property
    def decided(self) -> int:
        return len(self.pairs) - len(self.open)

    @property
    def net_odds(self) -> float:
        """Less the least that a real fault would have won, so that pairs which all tie clear the suspect."""
        return self.odds * math.exp(-LEAST_GAIN * self.decided)

    def deal_own(self, most_open: int = MAX_OPEN) -> Pair | None:
        if len(self.pairs) >= MAX_PAIRS or len(self.open) >= most_open or len(self.unpaired) >= MAX_UNPAIRED:
            return None
        lap, place = divmod(len(self.pairs), len(self.shards))
        self.pairs.append(pair := Pair(self.shards[place], lap))
        self.open[pair] = None
        self.unpaired.append(pair)
        return pair

    def deal_control(self, control: Worker) -> Pair | None:
        """No control gets much over half of the pairs."""
        if not self.unpaired or 2 * self.controls[control] > len(self.pairs) - len(self.unpaired) + 2:
            return None
        self.controls[control] += 1
        (pair := self.unpaired.pop(0)).control = control
        return pair

    def end_replay(self, pair: Pair, worker: str, scores: Scores | None, now: float) -> None:
        """There are no `scores` if it was lost."""
        if scores is None:
            self._decide(pair, (0, 0))
        else:
            pair.scores[worker] = scores
            pair.ended_at = now if len(pair.scores) == 2 else math.inf

    def _decide(self, pair: Pair, leads: tuple[int, int]) -> None:
        if self.open.pop(pair, False) is None:
            pair.leads = leads
            if not pair.control:
                self.unpaired.remove(pair)

    def settle(self, is_live: Callable[[str], bool]) -> None:
        """Decide the pairs whose workers have outlived them, or have gone."""
        for pair in list(self.open):
            if not (control := pair.control):
                continue
            if not is_live(control.id):
                self._decide(pair, (0, 0))
            elif min(control.heard_at, self.suspect.heard_at) >= pair.ended_at:
                own, others = pair.scores[self.suspect.id], pair.scores[control.id]
                if self.scatter_bet is not None:
                    own, others = self._distances(own, others)
                low, high = (self.sign * _lead(own, others, failure) for failure in (-math.inf, math.inf))
                self._decide(pair, (low, high))
                pair.is_compared = True

    def _distances(self, *replays: Scores) -> list[Scores]:
        """The centre stays the same if any pair's replays are swapped, so it favours neither worker."""
        given = [score for scores in replays for score in scores if score is not None]
        count, total = self.centre = self.centre[0] + len(given), self.centre[1] + math.fsum(given)
        return [
            [None if None in scores else abs(math.fsum(filter(None, scores)) / len(scores) - total / count)]
            for scores in replays
        ]

    def _leads(self, is_trusted: Callable[[Worker], bool]) -> Iterator[tuple[int, int, int]]:
        """Each pair's leads, and its control's number. That is 0 while the pair is open."""
        numbers = {each: number for number, each in enumerate(self.controls, 1) if is_trusted(each)}
        for pair in self.pairs:
            if not pair.leads:
                yield -self.rollouts, -self.rollouts, 0
            elif pair.control in numbers:
                yield *pair.leads, numbers[pair.control]

    def finding(
        self, is_trusted: Callable[[Worker], bool], needed: float = ODDS, prior: float = 1
    ) -> tuple[bool, int | None]:
        """Whether it is over, and the bet that convicts the suspect, if one does.

        The `prior` odds against the suspect bear only on how soon it is cleared.
        """
        table = np.array([(0, 0, 1), *self._leads(is_trusted)])
        logs = math.log(2) - np.logaddexp(0, -2 * table[:, :2, None] * BETS)  # of 1 + tanh
        by_control = np.zeros((len(self.controls) + 2, *logs.shape[1:]))
        np.add.at(by_control, table[:, 2], logs)
        decided = by_control[1:].sum(0)
        self.odds = float(_mean_over_bets(decided))
        without = _mean_over_bets(decided - by_control[1:])
        if _mean_over_bets(logs.cumsum(0)).max() >= needed and without.min() >= ODDS_WITHOUT_BEST:
            return True, int(decided.min(0).argmax())
        if self.may_hand_on and self.odds >= ODDS and without.min() <= NO_ODDS:
            best = list(self.controls)[without.argmin()]
            compared = (pair.control for pair in self.pairs if pair.is_compared)
            if sum(is_trusted(each) for each in compared if each and each is not best) >= MIN_OTHER_PAIRS:
                self.odd_control = best
                return True, None
        is_spent = len(self.pairs) >= MAX_PAIRS and not self.open
        return is_spent or prior * self.net_odds < CLEARED_AT, None
