"""Step 3: give each worker a trust from 0 to 1. It fades gradually, so no one report swings a busy worker.

Two tests apply. One asks whether all of a worker's reports are far off, which shows in two or three.
The other asks whether they lean one way, which shows in many even if each is plausible.
"""

import math
import operator

import numpy as np
from msgspec import Struct

from clippool.pooling._by_report import scaled, total
from clippool.pooling._by_worker import (
    clip_pulls,
    excesses,
    fade_excesses,
    fade_nearest,
    lesser_trust,
    mean_offsets,
    squares_within,
    times_trust,
    totals,
)
from clippool.pooling.fence import FAR_END, NEAR_TYPICALS, Fence, Voters
from clippool.pooling.spans import (
    ROUNDING,
    SIDES,
    Floats,
    Span,
    at_rank_of,
    each,
    exactly,
    greatest,
    least,
    ordered,
    sum_of_two_largest,
    times,
)
from clippool.pooling.survey import WITNESSES, Survey
from clippool.pooling.workers import Workers

LONE_VOUCHED = 1.2
LONE_TYPICALS = 3.0
PAIR_TYPICALS = 2.2
LEAN_DEVIATIONS = 4.0
LEAN_MEDIANS = 5.0  # where all workers differ, one must differ this many times more than the median one
LEAN_END = 1.5
MIN_TRUST = 1e-30  # keeps the total weight above 0
HALF_TRUST = Span(0.5 + ROUNDING, 0.5, 0.5 - ROUNDING)  # workers may tie at a half, and rounding tip them all
OTHER_LIARS = Span(WITNESSES - 2, WITNESSES, WITNESSES + 2)  # the two touched workers may join them or leave
NO_LIMIT = exactly(math.inf)


class Trust(Struct, frozen=True):
    voters: Voters
    level: Span[Floats]
    # For the worker that loses the changed report and the one that gains it, `level` does not hold.
    least_if_losing: Floats
    least_if_gaining: Floats
    most_if_touched: Floats
    least_unless_leaning: Floats

    @property
    def workers(self) -> Workers:
        return self.voters.workers

    def of_reports(self, terms: Span[Floats]) -> Span[Floats]:
        """Each report's term, times the trust in its worker."""
        return times_trust(self.workers, terms, self.level)

    def least_total(self, terms: Floats) -> float:
        """A floor on a neighbour's trusted sum: over half of its workers do not lean. Two are touched."""
        sums = np.sort(totals(self.workers, terms) * self.least_unless_leaning)
        return total(sums[: (len(sums) - 1) // 2 - 1])

    def touched_share(self, terms: Floats) -> float:
        """A limit to how much the two touched workers' trust can change the sum of these terms."""
        return sum_of_two_largest(totals(self.workers, terms) * (self.most_if_touched - self.least_if_losing))


class ClippedPulls(Struct, frozen=True):
    """Signed pulls, clipped at the fence and added up by worker.

    A neighbour's pulls are taken as measured from this centre. Then those inside the fence do not move.
    """

    sums: Floats
    sizes: Floats
    plays: Floats  # how far each sum can move as the fence and the centre do
    highest: Floats  # the largest pull upward, or 0
    lowest: Floats  # the size of the largest pull downward, or 0
    widest: float  # the most that any worker's `highest` and `lowest` add up to
    total_size: float
    squares: float  # about each worker's own mean
    root_play: float  # how far the root of `squares` can move

    @classmethod
    def of(cls, reports: Survey, limit: Span[float], workers: Workers) -> "ClippedPulls":
        pulls, sums, plays, highest, lowest, widest, play_squares = clip_pulls(
            workers, reports.sizes, reports.offsets, limit, reports.pulls.slack
        )
        root_play, (smallest, largest) = math.sqrt(play_squares), reports.size_range
        sizes = scaled(workers.reports, largest) if smallest == largest else totals(workers, reports.sizes)
        if reports.drift and smallest < largest:  # uneven sizes move unevenly with the centre
            root_play += reports.drift * math.sqrt(squares_within(workers, reports.sizes, sizes))
        squares = squares_within(workers, pulls, sums)
        return cls(sums, sizes, plays, highest, lowest, widest, total(sizes), squares, root_play)


def trust(reports: Survey, fenced: Fence, voters: Voters) -> Trust:
    far = _not_all_far(reports, fenced, voters)
    lean, least_lean, most_lean = _not_leaning(reports, fenced, voters.workers)
    level, losing, gaining, most = lesser_trust(far, lean, least_lean, most_lean, voters.near.lo, MIN_TRUST)
    return Trust(voters, level, losing, gaining, most, far.lo)


def _not_all_far(reports: Survey, fenced: Fence, voters: Voters) -> Span[Floats]:
    """Compare a worker's nearest report with a level that chance rarely puts all of its reports beyond.

    A worker with one report is judged only once several others have failed.
    """
    strays, votes, count = reports.strays, fenced.stray_votes, voters.workers.with_several

    def level(one_in: int, typicals: float) -> Span[float]:
        rank = each(lambda voters: WITNESSES + voters // one_in, Span(count - 1, count, count + 1))
        return greatest(votes.at_rank(rank), times(typicals, strays.typical))

    pair, many = level(60, PAIR_TYPICALS), level(12, NEAR_TYPICALS)
    nearest = voters.workers.reports, voters.nearest, strays.slack
    trusted, *failing = fade_nearest(*nearest, NO_LIMIT, pair, many, FAR_END, HALF_TRUST)
    if count < len(voters.nearest) and any(liars_about := list(map(operator.ge, failing, OTHER_LIARS))):
        lone = greatest(
            times(LONE_VOUCHED, votes.at_rank(voters.quorum)), times(LONE_TYPICALS, strays.typical)
        )
        lone = Span(*(lone[side] if liars_about[side] else math.inf for side in SIDES))
        trusted = fade_nearest(*nearest, lone, pair, many, FAR_END, HALF_TRUST)[0]
    return trusted


def _not_leaning(reports: Survey, fenced: Fence, workers: Workers) -> tuple[Span[Floats], Floats, Floats]:
    """Sum a worker's pulls, less its largest: one extreme is an accident. Compare that with chance.

    Returns a span, then the least and the most for a worker that loses or gains a report.
    """
    limit, sent, cap, slack = fenced.limit, workers.reports, reports.size_cap, reports.pulls.slack
    pulls = ClippedPulls.of(reports, limit, workers)
    by_worker = pulls.sizes, pulls.highest, pulls.lowest, pulls.plays
    new_slack = cap * reports.drift  # the new report may be larger than any here
    new_pull = limit.hi + new_slack

    upper, lower = _usual_offsets(reports, pulls, pulls.widest + new_pull)
    excess, leans = excesses(sent, pulls.sums, *by_worker, upper, lower, slack)
    deviation = _deviation_within_workers(reports, pulls, pulls.widest, 2 * limit.hi)
    step = greatest(times(LEAN_DEVIATIONS, deviation), times(LEAN_MEDIANS, _median_worker(leans, 0.0)))
    # A heavy tail or a rare event needs room for two more extremes.
    room = Span(*map(lambda top, sd: 2 * max(top - 3 * sd, 0.0), fenced.vouched, deviation.flipped))

    # Big shards count as more reports.
    per_size = reports.count / pulls.total_size
    most_per_size = reports.count / (pulls.total_size - reports.size_range[1])
    own_slack = 2 * slack + new_slack + max(upper.hi, -lower.lo) * cap
    return fade_excesses(
        *(excess, sent, *by_worker, per_size, most_per_size, cap),
        *(step, room, times(0.25, limit), own_slack, new_pull, LEAN_END),
    )


def _median_worker(values: Span[Floats], past_end: float) -> Span[float]:
    return at_rank_of(each(ordered, values), (len(values.mid) + 1) // 2, 2, past_end)


def _usual_offsets(
    reports: Survey, pulls: ClippedPulls, swapped_pulls: float
) -> tuple[Span[float], Span[float]]:
    """The higher and the lower of two ideas of the honest mean. A worker must lean away from both.

    The mean of all clipped pulls leans toward liars. The median worker's mean misses a skewed job's.
    """
    mean, least_size = total(pulls.sums) / pulls.total_size, pulls.total_size - reports.size_range[1]
    move = (total(pulls.plays) + swapped_pulls + abs(mean) * reports.size_cap) / least_size
    lo, median, hi = _median_worker(mean_offsets(pulls.sums, pulls.plays, pulls.sizes), -math.inf)
    both = Span(mean - move, mean, mean + move), Span(max(lo, -swapped_pulls), median, min(hi, swapped_pulls))
    return greatest(*both), least(*both)


def _deviation_within_workers(
    reports: Survey, pulls: ClippedPulls, lost: float, gained: float
) -> Span[float]:
    """The standard deviation of a pull about its own worker's mean, which a shifted worker cannot inflate.

    Removing a report takes at most `lost` squared from the sum of squares, and adding one adds `gained`.
    """
    squares, shift, freedom = pulls.squares, pulls.root_play, reports.count - len(pulls.sums)
    fewest = max(math.sqrt(max(squares * (1 - ROUNDING) - lost * lost, 0.0)) - shift, 0.0)
    most = math.sqrt(squares) + shift
    lo, hi = fewest / math.sqrt(freedom + 1), math.sqrt((most * most + gained * gained) / (freedom - 1))
    return greatest(Span(lo, math.sqrt(squares / freedom), hi), times(0.5, reports.pulls.claimed))
