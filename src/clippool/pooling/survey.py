"""Step 1: measure each report against the rest, with medians and quartiles that liars cannot set."""

import math

import numpy as np
from msgspec import Struct

from clippool.pooling._by_report import measure_claims, measure_pulls, within_errors
from clippool.pooling._by_worker import largest_up_to
from clippool.pooling.spans import (
    ROUNDING,
    Floats,
    Mask,
    Span,
    at_rank,
    at_rank_of,
    each,
    exactly,
    greatest,
    magnitude,
    ordered,
    times,
    upper_quartile_rank,
    widened,
)
from clippool.pooling.workers import Workers

WITNESSES = 3  # a value is believed once this many sources show one like it
ABSURD = 1000.0  # times the upper quartile, for a claimed n or precision
SIZE_HEADROOM = 1.5
EXPLAINED_ERRORS = 4.0  # a report within this many of its own errors of the centre explains itself
MAX_PRECISION = 1e100  # beyond it, or under 1 / it, sums of squares would overflow
FLOAT_NOISE = 1e-13  # a claimed error under this share of the estimate is the rounding of equal scores


def size_cap(ns: Floats, planned: int | None, workers: Workers | None) -> Span[float]:
    """The most rollouts that one report may count for.

    With no plan it is a power of two, so that few values lie in its span and each can be tried.
    """
    if planned:
        return exactly(float(planned))
    sizes = ordered(ns)
    believed = at_rank(sizes, upper_quartile_rank(len(ns)) if len(ns) >= WITNESSES else 1, past_end=1.0)
    if sizes[0] > believed.lo:
        votes, _ = largest_up_to(ns, times(ABSURD, believed), workers)
        rank = WITNESSES if workers else WITNESSES + len(ns) // 100
        believed = greatest(believed, at_rank_of(each(ordered, votes), rank, 1))
    return each(lambda n: math.ldexp(1.0, math.frexp(SIZE_HEADROOM * n)[1]), believed)


class Distances(Struct, frozen=True):
    """How far each report is from the centre, in some unit. Moving the centre moves each by `slack`."""

    values: Floats
    slack: float
    descending: Floats
    claimed: Span[float]  # the median of the errors that the reports claim
    typical: Span[float]  # the upper quartile of the distances, or `claimed` if that is more

    @classmethod
    def of(cls, values: Floats, slack: float, errors: Floats) -> "Distances":
        descending = ordered(values)
        claimed = at_rank(ordered(errors), (len(values) + 1) // 2)
        quartile = widened(at_rank(descending, upper_quartile_rank(len(values))), slack)
        return cls(values, slack, descending, claimed, greatest(quartile, claimed))


class Survey(Struct, frozen=True):
    count: int
    estimates: Floats
    sizes: Floats  # n, clipped
    size_cap: float
    size_range: tuple[float, float]
    centre: Span[float]  # the median estimate
    drift: float  # the most that the centre can move
    offsets: Floats  # estimate - centre
    pulls: Distances  # size x |offset|: what the report adds to the total score
    strays: Distances  # in proportion to sqrt(size) x |offset|: as large for small shards as for big ones
    extremes: tuple[float, float]  # the lowest and highest estimate
    noise: Span[float]  # a smaller pull is only rounding
    errors: Floats  # the standard error that each report claims for its pull; 0 for no spread
    claims: Floats  # precision per rollout; 0 for no spread
    claims_descending: Floats  # without the zeros
    absurd_claim: Span[float]
    # One wild rollout moves a shard's mean by just the error that the shard then claims.
    explained: Span[Mask]


def survey(estimates: Floats, precisions: Floats, ns: Floats, cap: float) -> Survey:
    by_value = ordered(estimates)
    centre = _median(by_value)
    drift = max(centre.hi - centre.mid, centre.mid - centre.lo)
    if drift:
        drift += ROUNDING * (drift + abs(centre.mid))
    sizes, offsets, pulled, smallest, largest = measure_pulls(estimates, ns, cap, centre.mid)
    errors, claims, with_spread = measure_claims(estimates, precisions, ns, sizes, MAX_PRECISION, FLOAT_NOISE)
    descending = ordered(claims)[:with_spread]

    pulls = strays = Distances.of(pulled, largest * drift, errors)
    if smallest < largest:
        boost = np.sqrt(largest / sizes)
        strays = Distances.of(pulls.values * boost, pulls.slack, errors * boost)
    return Survey(
        *(len(estimates), estimates, sizes, cap, (smallest, largest), centre, drift, offsets, pulls, strays),
        extremes=(by_value.item(-1), by_value.item(0)),
        noise=times(1e-9 * cap, magnitude(centre)),
        errors=errors,
        claims=claims,
        claims_descending=descending,
        absurd_claim=_absurd_claim(descending),
        explained=within_errors(pulled, pulls.slack, errors, EXPLAINED_ERRORS),
    )


def _median(descending: Floats) -> Span[float]:
    count = len(descending)
    upper = at_rank(descending, (count + 1) // 2, -math.inf)
    lower = at_rank(descending, count // 2 + 1, -math.inf)
    middle = (upper.mid + lower.mid) / 2
    return Span(lower.lo, middle, upper.hi) if count >= WITNESSES else exactly(middle)


def _absurd_claim(descending: Floats) -> Span[float]:
    """With under two claims there is nothing to compare one with."""
    lo, mid, hi = times(ABSURD, at_rank(descending, upper_quartile_rank(len(descending))))
    return Span(lo, mid if len(descending) >= 2 else math.inf, hi if len(descending) >= 3 else math.inf)
