"""Kaplan-Meier weights, by Efron's rule that a censored rollout passes its weight to the longer ones.

`within_tasks` applies the rule inside each task. The weight of rollout j is multiplied by

    W_j = prod((R_k + 1) / R_k)

over the task's censored rollouts k that are shorter than j, where R_k rollouts are longer than k.

A task's longest rollout has no such heir, so a `Flow` gives it those of other tasks. If rollout k was
censored at the age c, they are the rollouts that were their own task's only survivor at c, and its value is

    V_k = sum(P_kj * V_j) + (1 - sum(P_kj)) * guess_k,    P_kj = h_j * (b_kj / max(B, 2) + rest / N).

Here h_j is the claim of heir j, and b_kj is 1 if both are in one block of shard ids. B and N are the sums of
h over the heirs in that block and in the whole stratum, and `rest` is the share that the block does not take.

That is unbiased if heirs inherit in proportion to the weight that they hold by then, and one that has been
alone for longer has inherited more. So each claim is divided by the growth that its heir missed (`_Growth`).
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from clippool.pooling import chain
from clippool.pooling.passes import dot, picked, searched, sum_by
from clippool.pooling.reports import TINY, Floats, Ints, Mask, count, total

LAST_SURVIVORS = 4  # among more, an unfair heir takes little
BLOCK_CLAIM = 2.0  # heirs in a block take all of the weight if their claims add up to this
LEAST_CLAIM = 2.0**-10  # a smaller sum of claims may be mostly rounding
TAIL, LEAST_TAIL = 0.3, 8.0  # the longest rollouts that show a trend: as a share, and in claims
CLEAR_TREND = 0.1  # the share of the tail's variance that length explains
FAR_TAIL = 32  # the longest rollouts that show how soon one of their age ends
MAX_OUTLASTING = 2.0  # times its age: the longest that a rollout with no heir is taken to run
MAX_BEYOND = 2.0  # times the span of the values seen: how far past them a trend is followed
ROUNDING = 1e-12

Range = tuple[Floats, Floats]
ANY = -np.inf, np.inf


def length_keys(part: Ints | int, seconds: Floats) -> Ints:
    """Integers that sort by `part` and then by length. The lowest bit is free, and the sign is dropped."""
    keys: Ints = (seconds.astype(np.float32, copy=False).view(np.uint32) << np.uint32(1)).astype(np.int64)
    return part << 32 | keys if isinstance(part, np.ndarray) or part else keys


def lasts(task: Ints) -> Ints:
    """The place of each task's last rollout."""
    is_last = np.ones(len(task), bool)
    np.not_equal(task[1:], task[:-1], out=is_last[:-1])
    return is_last.nonzero()[0]


def in_order(seconds: Floats) -> Ints:
    """A stable `argsort` of lengths. Sorting integers that hold their places is several times as quick."""
    return np.sort(length_keys(0, seconds) << 31 | np.arange(len(seconds))) & (2**32 - 1)


def within_tasks(task: Ints, is_censored: Mask, passes_on: Mask, last: Ints | None = None) -> Floats:
    """Each rollout's W. The rollouts are in the order of their tasks, and then of their lengths.

    One that `passes_on` but is not censored keeps its own weight, and passes on only what it inherits.

    >>> within_tasks(np.array([0, 0, 0, 0, 1]), np.arange(5) == 1, np.arange(5) == 1).tolist()
    [1.0, 1.0, 1.5, 1.5, 1.0]
    """
    at = passes_on.nonzero()[0]
    own = np.append(-1, task[at])
    last = lasts(task) if last is None else last
    end = last.take(searched(last, at)) + 1
    share = 1 / np.maximum(end - at - 1, 1)
    factor, inherited, step = np.append(1.0, 1 + share), np.append(0.0, share * is_censored[at]), 1
    while count(is_same := own[step:] == own[:-step]):  # composes the steps of each task, by doubling
        inherited[step:] += factor[step:] * inherited[:-step] * is_same
        factor[step:], step = factor[step:] * np.where(is_same, factor[:-step], 1.0), 2 * step
    # Each one's W holds from the next rollout up to the next that passes on, or to the end of its task.
    edges, gains = np.zeros(2 * len(at) + 2, np.int64), np.ones(2 * len(at) + 1)
    edges[1::2], gains[1::2] = np.append(at + 1, len(task)), 1 + inherited[1:]
    edges[2::2] = np.minimum(end, edges[3::2])
    return gains.repeat(edges[1:] - edges[:-1])


def in_turn(
    task: Ints, turn: Ints, is_censored: Mask, passes_on: Mask, gain: Floats
) -> tuple[Floats, Ints, Ints]:
    """The W in `gain` again, where among a task's last survivors only those with a later `turn` are heirs.

    If rollouts run in turn, the earlier ones' lengths set the age at which a wave hits the next, so they are
    no fair heirs. Also gives the rollouts that have no heir, and for each the longest that might have been.

    >>> hit = np.arange(3) == 0
    >>> found = in_turn(np.zeros(3, int), np.array([1, 2, 0]), hit, hit, np.array([1, 1.5, 1.5]))
    >>> [own.tolist() for own in found]
    [[1.0, 2.0, 1.0], [1, 2], [-1, 1]]
    """
    last = lasts(task)
    start = np.append(0, last[:-1] + 1)
    first = np.maximum(start, last + 1 - LAST_SURVIVORS)
    at = last + np.arange(1 - LAST_SURVIVORS, 1)[:, None]
    is_own, at = at >= first, np.maximum(at, first)
    turns, held, gain = turn[at], np.tile(gain[first], (LAST_SURVIVORS, 1)), gain.copy()
    is_alone, shorter = is_own.copy(), np.tile(np.where(first > start, first - 1, -1), (LAST_SURVIVORS, 1))
    for place, own in enumerate(at[:-1]):
        is_heir, longer = turns[place + 1 :] > turns[place], slice(place + 1, None)
        passed = (held[place] - ~is_censored[own]) * (passes_on[own] & is_own[place])
        held[longer] += is_heir * (passed / np.maximum(is_heir.sum(axis=0), 1))
        is_alone[place] &= ~is_heir.any(axis=0)
        shorter[longer] = np.where(~is_heir & is_own[place], own, shorter[longer])
    gain[at[is_own]] = held[is_own]
    return gain, at.T[is_alone.T], shorter.T[is_alone.T]


class Longest(NamedTuple):
    """The longest rollout of each task."""

    stratum: Ints
    block: Ints  # no block spans two strata
    alone_from: Floats  # the length of the task's next longest rollout, or 0
    seconds: Floats
    weight: Floats  # that it passes on, if it is censored
    claim: Floats  # from 0 to 1: h, before the growth
    kept: Floats  # the share of those two that counts
    value: Floats
    is_censored: Mask
    crowd: Floats = np.inf  # M of `_Growth`, by stratum. If infinite, claims stay as they are


class Passed(NamedTuple):
    """What a `Flow` gives. The first five have a value for each rollout, as if its `kept` were 1."""

    value: Floats  # V
    inherited: Floats  # the weight that was passed to it
    left_over: Floats  # the weight that it could pass to no heir
    guess: Floats  # the value that this weight was given
    influence: Floats  # the derivative, by its `kept`, of the sum of the censored rollouts' weights times V
    # For the bound. A censored rollout is *frail* if its heirs' claims add up to less than 1.
    diverted: (
        Floats  # for each rollout: the most weight that its claim can divert, of those that are not frail
    )
    frail: Floats  # by stratum: the weight that reaches frail rollouts
    by_new: Floats  # by stratum: `diverted` for a new rollout with any lengths


class _Level:
    """The censored rollouts of each part in the order of length, and each rollout's range of them as an heir.

    One empty place lies between parts, so that sums along the places can restart.
    """

    def __init__(self, part: Ints, sample: Longest, censored: Ints) -> None:
        keys = length_keys(part, sample.seconds)
        order = keys[censored].argsort(kind="stable")
        ascending, self.part, self.size = (
            keys[censored][order],
            part[censored],
            len(order) + int(part.max()) + 2,
        )
        self.place = self.part.copy()
        self.place[order] += np.arange(len(order))
        self.start = searched(ascending, length_keys(part, sample.alone_from) + 1) + part
        end = searched(ascending, keys + ~sample.is_censored) + part
        self.end, self.first_tied = np.maximum(end, self.start), end[censored]
        self._heirs = (self.end > self.start).nonzero()[0]
        self._ranges = self.start[self._heirs], self.end[self._heirs]
        self._has_heirs = self._running(None) > 0

    def _running(self, values: Floats) -> Floats:
        start, end = self._ranges
        return (sum_by(start, values, self.size) - sum_by(end, values, self.size)).cumsum()

    def of_heirs(self, values: Floats) -> Floats:
        """For each censored rollout, the sum of its heirs' values."""
        values = picked(values, self._heirs)
        has_heirs = self._has_heirs if count(values) == len(values) else self._running(values != 0) > 0
        return picked(self._running(values) * has_heirs, self.place)

    def as_heir(self, values: Floats) -> Floats:
        """For each rollout, the sum of the values of the censored rollouts whose heir it is."""
        sums = sum_by(self.place + 1, values, self.size).cumsum()
        return picked(sums, self.end) - picked(sums, self.start)


class Heirs:
    """Which rollouts are whose heirs. Their weights, claims and values have no say in that."""

    def __init__(self, sample: Longest) -> None:
        at = sample.is_censored.nonzero()[0]
        self.at = at = at[in_order(sample.seconds[at])]
        self.levels = _Level(sample.block, sample, at), _Level(sample.stratum, sample, at)
        self.links = np.stack(
            [own for one in self.levels for own in (one.place, one.start[at], one.end[at])], axis=1
        )


class _Growth:
    """How much the heirs' weights had grown before each rollout became one of them.

    At an age where the claims e are censored and their heirs' add up to N, weights grow by 1 + x, with
    x = e / max(N, M). The floor M limits what one report can do to the others' claims. Rational functions
    stand for the logarithm and the exponential, which processors round differently. Their slopes are
    smaller, so the logarithm of a claim moves by no more than the x before it do.
    """

    def __init__(self, sample: Longest, at: Ints, far: _Level, strata: int) -> None:
        self._sample, self._at, self._far, self._crowd = sample, at, far, sample.crowd * np.ones(strata)
        among = np.maximum(far.of_heirs(sample.claim * sample.kept), self._crowd[far.part])
        self._steps = sample.claim[at] / among
        self._edges = np.append(0, (np.bincount(far.part, minlength=strata) + 1).cumsum())
        x = np.bincount(far.first_tied + 1, self._steps * sample.kept[at], far.size)
        sums = (2 * x / (2 + x)).cumsum()
        missed = sums[far.start] - sums[self._edges[sample.stratum]]
        self.claim = sample.claim / (1 + missed * (1 + missed / 2))

    def diverted(self, held: Floats) -> tuple[Floats, Floats]:
        """How much of `held` each rollout can divert through others' claims. And a new one, by stratum."""
        far, crowd = self._far, self._crowd
        sums = np.bincount(far.place + 1, held, far.size).cumsum()
        as_censored = self._steps * (sums[self._edges[far.part + 1]] - sums[far.place + 1])
        found = self._sample.claim * far.as_heir(as_censored / crowd[far.part])
        found[self._at] += as_censored
        return found, np.bincount(far.part, held + as_censored, len(crowd)) / crowd


class Flow:
    """Where the censored rollouts' weight goes, whatever the values are.

    >>> zeros, ones, seconds = np.zeros(4, int), np.ones(4), np.arange(1.0, 5)
    >>> sample = Longest(zeros, zeros, zeros, seconds, ones, ones, ones, zeros, seconds == 2)
    >>> found = Flow(sample, Heirs(sample), 1).passed(np.array([1.0, 0, 4, 6]), (-9, 9), 0.0)
    >>> found.value.tolist(), found.inherited.tolist()
    ([1.0, 5.0, 4.0, 6.0], [0.0, 0.0, 0.5, 0.5])
    """

    def __init__(self, sample: Longest, heirs: Heirs, strata: int) -> None:
        self.heirs, self._given_sample, at, (near, far) = heirs, sample, heirs.at, heirs.levels
        growth = _Growth(sample, at, far, strata)
        self._sample = sample = sample._replace(claim=growth.claim)
        self._claim = claim = growth.claim * sample.kept
        self._claims = claims = [np.maximum(level.of_heirs(claim), 0.0) for level in heirs.levels]
        rest = 1 - np.minimum(claims[0] / BLOCK_CLAIM, 1.0)
        self._rates = rates = (
            1 / np.maximum(claims[0], BLOCK_CLAIM),
            rest / np.maximum(claims[1], LEAST_CLAIM),
        )
        self._unplaced = rest * (1 - np.minimum(claims[1] / LEAST_CLAIM, 1.0))

        self._figures = np.stack([sample.weight[at], sample.claim[at], sample.kept[at], *rates], axis=1)
        held, self._left_over = chain.held(heirs.links, self._figures), np.zeros(len(claim))
        self._left_over[at], self._held = held * self._unplaced, (held := held * sample.kept[at])
        self._given = [level.as_heir(held * rate) for level, rate in zip(heirs.levels, rates, strict=True)]
        self._inherited = sample.claim * self._given[0] + sample.claim * self._given[1]

        is_frail, by_new = claims[1] < 1, np.zeros(strata)
        in_block, in_stratum = (held * rate * ~is_frail for rate in rates)
        np.maximum.at(by_new, far.part, np.bincount(near.part, in_block)[near.part])
        by_growth, by_new_growth = growth.diverted(held * ~is_frail)
        self._for_bound = (
            sample.claim * (near.as_heir(in_block) + far.as_heir(in_stratum)) + by_growth,
            np.bincount(far.part, held * is_frail, strata),
            by_new + np.bincount(far.part, in_stratum, strata) + by_new_growth,
        )

    def is_of(self, sample: Longest) -> bool:
        """Whether it is also the flow of this sample, which has the same heirs."""
        own, fields = self._given_sample, ("weight", "claim", "kept", "crowd")
        return all(getattr(own, one).tobytes() == getattr(sample, one).tobytes() for one in fields)

    @cached_property
    def _tails(self) -> list[tuple[Ints, "_Tail"]]:
        """In each stratum: the rollouts whose weight is left over, and those that a guess at it goes by."""
        sample, is_left, tails = self._sample, self._left_over > 0, []
        for stratum in sorted(set(sample.stratum[is_left].tolist())):
            is_own = sample.stratum == stratum
            lost, is_own = (is_own & is_left).nonzero()[0], is_own & (self._claim > 0)
            if count(is_own & ~sample.is_censored):
                tails.append((lost, _Tail(sample, is_own, sample.seconds[lost])))
        return tails

    def passed(self, values: Floats, limits: Range, if_alone: Floats, possible: Range = ANY) -> Passed:
        """With these values, which stay within `limits`.

        A guess is also one of the `possible` values, and is `if_alone` if its stratum shows none.
        """
        sample, claim, left_over = self._sample, self._claim, self._left_over
        guess, at, levels = if_alone * (left_over > 0), self.heirs.at, self.heirs.levels
        low, high = values.min(), values.max()
        reach = MAX_BEYOND * (high - low)  # a draw that hung for hours need not have gone on spending
        for lost, tail in self._tails:
            guess[lost] = tail.guesses(values, (low - reach, high + reach))
        guess, value, figures = (
            np.clip(np.clip(guess, *possible), *limits),
            values * ~sample.is_censored,
            self._figures.copy(),
        )
        direct = sum(
            rate * own.of_heirs(claim * value) for own, rate in zip(levels, self._rates, strict=True)
        )
        figures[:, 0] = direct + self._unplaced * guess[at]
        value[at] = chain.onward(self.heirs.links, figures)
        value = np.clip(value, *limits)
        influence = sample.is_censored * sample.weight * value
        for level, rate, among, given in zip(levels, self._rates, self._claims, self._given, strict=True):
            mean = level.of_heirs(claim * value) / np.maximum(among, ROUNDING)
            influence = influence + sample.claim * (given * value - level.as_heir(self._held * rate * mean))
        return Passed(value, self._inherited, left_over, guess, influence, *self._for_bound)


class _Tail:
    """A stratum's rollouts that ended, by length, for guesses at those that were censored at these `ages`."""

    def __init__(self, sample: Longest, is_own: Mask, ages: Floats) -> None:
        at = (is_own & ~sample.is_censored).nonzero()[0]
        self._at = at = at[in_order(sample.seconds[at])]
        seconds, claim = sample.seconds[at].astype(float), sample.claim[at] * sample.kept[at]
        after = claim[::-1].cumsum()[::-1] - claim
        tail = np.clip(max(TAIL * total(claim), LEAST_TAIL) - after, 0.0, claim)
        self._far = far = (tail > 0).nonzero()[0][-FAR_TAIL:]
        self._trend, self._far_trend = _Trend(tail, seconds), _Trend(tail[far], seconds[far])
        ends_at = ages.astype(float) * _outlasting(sample, is_own, seconds[far[0]])
        self._past_mean = ends_at - self._far_trend.length
        self._is_beyond, self._next = ages > seconds[-1], seconds.searchsorted(ages)

    def guesses(self, values: Floats, ends: Range) -> Floats:
        """The value of the next longer rollout, or past the longest, the one that the tail's trend gives."""
        value = values[self._at]
        _, slope, explained = self._trend.of(value)
        # A trend may flatten, so the far tail gives its level, and may lessen its slope.
        mean, far_slope, _ = self._far_trend.of(value[self._far])
        slope = min(max(far_slope, min(slope, 0.0)), max(slope, 0.0)) * min(explained / CLEAR_TREND, 1.0)
        beyond = np.minimum(np.maximum(mean + slope * self._past_mean, ends[0]), ends[1])
        return np.where(self._is_beyond, beyond, value.take(self._next, mode="clip"))


class _Trend:
    """A weighted regression on these lengths, whose mean is `length`."""

    def __init__(self, weight: Floats, seconds: Floats) -> None:
        self._weight = weight / total(weight)
        self.length = dot(self._weight, seconds)
        self._longer = self._weight * (longer := seconds - self.length)
        self._variance = dot(self._longer, longer) + ROUNDING * seconds[-1] * seconds[-1] + TINY

    def of(self, value: Floats) -> tuple[float, float, float]:
        """The mean value, its slope, and the share of the variance that this explains."""
        higher = value - (mean := dot(self._weight, value))
        slope = (covariance := dot(self._longer, higher)) / self._variance
        return mean, slope, slope * covariance / (dot(self._weight * higher, higher) + TINY)


def _outlasting(sample: Longest, is_own: Mask, since: float) -> float:
    """The factor by which a rollout outlasts its age, in a Pareto tail that fits those past the age `since`.

    Its index is the rate at which they end, times their age. Censored ones add to the time at risk.
    """
    seconds, is_tail = sample.seconds.astype(float), is_own & (sample.seconds > since)
    at_risk = total((seconds - np.maximum(sample.alone_from, since)) * is_tail)
    ended = total(seconds * (is_tail & ~sample.is_censored))
    return 1 + at_risk / max(ended - at_risk, at_risk / (MAX_OUTLASTING - 1), TINY)
