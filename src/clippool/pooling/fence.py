"""Step 2: set a fence on a report's pull, wide enough for every extreme that credible sources vouch for.

Honest extremes scatter, so they turn up at workers whose other reports are ordinary. Those workers vote.
"""

import math

import numpy as np
from msgspec import Struct

from clippool.pooling._by_report import credible, keep_shares
from clippool.pooling._by_worker import count_near, largest_chosen
from clippool.pooling.spans import (
    ROUNDING,
    Floats,
    Mask,
    Span,
    at_rank,
    each,
    exactly,
    greatest,
    least,
    loosened,
    magnitude,
    nth,
    ordered,
    times,
    widened,
)
from clippool.pooling.survey import EXPLAINED_ERRORS, WITNESSES, Distances, Survey
from clippool.pooling.workers import Workers

FENCE_TYPICALS = 7.0  # 8 standard deviations, for Gaussian shards
FENCE_VOUCHED = 2.5
FENCE_UNITS = 4.0  # rollouts' worth of score, where the reports show no scale of their own
FENCE_END = 2.0  # a report's weight is gone at this many fences
OVERCLAIM_TYPICALS = 3.0
FAR_END = 1.3
NEAR_TYPICALS = 1.55  # not a simple fraction, at which the means of whole scores would tie
FAR_BY_CHANCE = 6  # workers
VOTES_FOR_A_SCALE = 7
COMMON_REACH = 4.0  # times the pull that 1% of reports exceed
GARBAGE_TYPICALS = 1000.0
ANONYMOUS_GARBAGE_TYPICALS = 10_000.0
TIPPING = Span(0.0, 0.0, 0.5)  # in near reports: the removal of a far one may give its worker a vote


class Voters(Struct, frozen=True):
    """A worker votes if it has several reports and at least half are near the centre."""

    workers: Workers
    near: Span[Floats]  # how many of each worker's reports
    nearest: Floats  # each worker's smallest stray
    may_vote: Span[Mask]
    quorum: Span[int]  # how many votes make a value believed: more, where many workers have no near report

    @classmethod
    def among(cls, workers: Workers, strays: Distances) -> "Voters":
        lo, mid, hi = times(NEAR_TYPICALS, strays.typical)
        limit = loosened(Span(lo * (1 - ROUNDING), mid, hi * (1 + ROUNDING)), strays.slack)
        near, nearest, may_vote, fewest, far, most = count_near(workers, strays.values, limit, TIPPING)
        quorum = each(lambda n: WITNESSES + max(n - FAR_BY_CHANCE, 0) // 2, Span(fewest - 2, far, most + 2))
        return cls(workers, near, nearest, may_vote, quorum)


class Votes(Struct, frozen=True):
    """Each voter's largest credible distance, largest first. Without `voters`, each report votes."""

    descending: Span[Floats]
    slack: float
    can_fall: int  # a report that changes workers can silence both, but raise only one

    @classmethod
    def of(cls, distances: Distances, chosen: Span[Mask], voters: Voters | None) -> "Votes":
        workers, may_vote = (voters.workers, voters.may_vote) if voters else (None, None)
        votes = largest_chosen(distances.values, chosen, workers, may_vote)
        return cls(each(ordered, votes), distances.slack, 2 if voters else 1)

    def at_rank(self, rank: Span[int]) -> Span[float]:
        lo, mid, hi = self.descending.lo, self.descending.mid, self.descending.hi
        return widened(
            Span(nth(lo, rank.hi + self.can_fall), nth(mid, rank.mid), nth(hi, rank.lo - 1)), self.slack
        )


class Fence(Struct, frozen=True):
    limit: Span[float]
    keep: Span[Floats]  # the share of its weight that each report keeps
    weights: Span[Floats]  # its size times that
    vouched: Span[float]  # the largest pull that enough voters match
    unit: float  # what one odd rollout is likely to add
    stray_votes: Votes


def fence(reports: Survey, voters: Voters | None, value_range: tuple[float, float] | None) -> Fence:
    pulls, strays, witnesses = reports.pulls, reports.strays, exactly(WITNESSES)
    believed = _credible(reports, voters is not None, value_range or (0.0, 1.0))
    votes = Votes.of(pulls, believed, voters)
    vouched = votes.at_rank(voters.quorum if voters else witnesses)
    if voters and voters.quorum.hi > WITNESSES:  # liars do not make rare events harder to believe
        vouched = greatest(vouched, Votes.of(pulls, reports.explained, voters).at_rank(witnesses))

    # Where all but a few reports tie, they show no scale, and the score's likely unit stands in.
    scale = least(vouched, greatest(pulls.typical, votes.at_rank(exactly(VOTES_FOR_A_SCALE))))
    unit, noise = _unit(reports.centre, value_range), reports.noise
    lo, mid, hi = times(FENCE_UNITS, unit)
    floor = Span(lo * (scale.hi <= noise.lo), mid * (scale.mid <= noise.mid), hi * (scale.lo <= noise.hi))
    if reports.count < WITNESSES:  # no majority, so no outlier
        floor = greatest(floor, exactly(float(pulls.descending[0])))

    limit = greatest(greatest(times(FENCE_TYPICALS, pulls.typical), times(FENCE_VOUCHED, vouched)), floor)
    odd_rollout = vouched.mid if vouched.mid > noise.mid else unit.mid
    stray_votes = Votes.of(strays, believed, voters) if voters and strays is not pulls else votes
    return Fence(limit, *_keep(reports, limit), vouched, odd_rollout, stray_votes)


def _keep(reports: Survey, limit: Span[float]) -> tuple[Span[Floats], Span[Floats]]:
    """Weight fades from one fence to two. An absurd claim forfeits the room made for honest extremes."""
    pulls, absurd = reports.pulls, reports.absurd_claim if reports.count >= WITNESSES else exactly(math.inf)
    overclaim = reports.claims, absurd, times(OVERCLAIM_TYPICALS, pulls.typical), reports.errors
    return keep_shares(
        pulls.values, pulls.slack, limit, FENCE_END, *overclaim, EXPLAINED_ERRORS, FAR_END, reports.sizes
    )


def _credible(reports: Survey, has_workers: bool, ends: tuple[float, float]) -> Span[Mask]:
    """A report may vote if it explains itself, or if neither its claim nor its pull is beyond belief."""
    pulls, noise, count = reports.pulls, reports.noise, reports.count
    rank = min(WITNESSES + count // 100, (count + 1) // 2)
    common = times(COMMON_REACH, widened(at_rank(pulls.descending, rank), pulls.slack))
    lo, mid, hi = pulls.typical
    scale = Span(lo, mid if mid > noise.mid else math.inf, hi if lo > noise.hi else math.inf)
    if has_workers:
        reach, claims = greatest(common, times(GARBAGE_TYPICALS, scale)), reports.claims
    else:
        reach = least(common, times(ANONYMOUS_GARBAGE_TYPICALS, scale))
        oddly_certain = (
            (reports.claims == 0) & (reports.estimates != ends[0]) & (reports.estimates != ends[1])
        )
        claims = np.where(oddly_certain, math.inf, reports.claims)
    return credible(
        reports.explained, pulls.values, loosened(reach, pulls.slack), claims, reports.absurd_claim
    )


def _unit(centre: Span[float], value_range: tuple[float, float] | None) -> Span[float]:
    """A guess at a score's scale: the range's width, else the size of the centre, else 1."""
    if value_range:
        return exactly(value_range[1] - value_range[0])
    lo, mid, hi = magnitude(centre)
    return Span(lo if hi else 1.0, mid or 1.0, hi if lo else max(hi, 1.0))
