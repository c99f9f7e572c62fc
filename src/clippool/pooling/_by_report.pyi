"""The estimator's passes over reports. Each array has one value per report, and each result is new.

A formula that names a span holds side by side. fade(v, a, e) is 1 up to a, 0 from e a on, and linear between.
A *worst-first* value is value + slack, value, value - slack: the one that gives each side of a weight.
Arrays must be contiguous, except the columns of reports as given. A wrong size or index raises `ValueError`.
"""

from typing import Any

from numpy.typing import NDArray

from clippool.pooling.spans import Floats, Hashes, Indexes, Mask, ReportSet, Span

def hashes(x: Floats, p: Floats, n: Floats, keys: Hashes, /) -> Hashes:
    """A hash of each report, with its index in the low bits."""

def arrange(
    hashes: Hashes, x: Floats, p: Floats, n: Floats, keys: Hashes, max_n: float, /
) -> tuple[Indexes, Floats, Floats, Floats, Hashes, int]:
    """The indexes in `hashes`; in that order, x + 0, p, min(n, max_n) and keys; and 1 if any key is not 0."""

def plain_terms(x: Floats, n: Floats, /) -> tuple[Floats, Floats]:
    """x n / max(n), and n / max(n)."""

def scaled(values: Floats, factor: float, /) -> Floats:
    """values factor."""

def total(terms: Floats, /) -> float:
    """The pairwise sum: by halves down to blocks of 128, each in eight lanes. Every other sum is one too."""

def weighted_sum(weights: Floats, values: Floats, /) -> float:
    """sum(weights values)."""

def fade_one(value: float, start: float, end: float, /) -> float:
    """fade(value, start, end)."""

def fade_each(values: Floats, start: float, end: float, /) -> Floats:
    """fade(values, start, end)."""

def measure_pulls(
    x: Floats, n: Floats, cap: float, centre: float, /
) -> tuple[Floats, Floats, Floats, float, float]:
    """sizes = min(n, cap); offsets = x - centre; sizes |offsets|; the smallest size; the largest."""

def measure_claims(
    x: Floats, p: Floats, n: Floats, sizes: Floats, max_precision: float, float_noise: float, /
) -> tuple[Floats, Floats, int]:
    """sizes / sqrt(p) and p / n, both 0 for a report with no spread; and how many reports have spread.

    p is clipped to within a factor `max_precision` of 1. There is no spread if it reaches the top,
    or if sqrt(p) |x| >= 1 / float_noise.
    """

def within_errors(pulls: Floats, slack: float, errors: Floats, how_many: float, /) -> Span[Mask]:
    """pulls <= how_many errors + (-slack, 0, slack)."""

def credible(
    explained: Span[Mask], pulls: Floats, reach: Span[float], claims: Floats, absurd: Span[float], /
) -> Span[Mask]:
    """explained, or both claims <= absurd and pulls <= reach."""

def keep_shares(
    pulls: Floats,
    slack: float,
    limit: Span[float],
    end: float,
    claims: Floats,
    absurd: Span[float],
    strict_limit: Span[float],
    errors: Floats,
    strict_errors: float,
    strict_end: float,
    sizes: Floats,
    /,
) -> tuple[Span[Floats], Span[Floats]]:
    """keep = fade(worst-first pulls, limit, end), and sizes keep.

    Where claims > absurd, keep is at most fade(those pulls, max(strict_limit, strict_errors errors),
    strict_end).
    """

def worst_pulls(
    offsets: Floats, mean: float, light: Floats, heavy: Floats, /
) -> tuple[Floats, float, float, float, float, float]:
    """u = offsets - mean; sum(max(light u, heavy u)); the same with min; and three extremes.

    They are max(light u, 0), min(light u, 0) and max(light), over all reports.
    """

def clipped_sums(claims: Floats, low: float, high: float, /) -> tuple[float, float]:
    """sum(q) and sum(1 / q), where q is the claims clipped to between `low` and `high`."""

def count_noisy(claims: Floats, cut: Span[float], offsets: Floats, close: float, /) -> tuple[int, int, int]:
    """Three counts among the reports with 0 < claims < cut.hi.

    They are sum(sign(offsets)) where claims < cut.mid; how many have claims >= cut.lo; and how many have
    |offsets| < close.
    """

def scatter_about(x: Floats, mean: float, weights: Floats, /) -> tuple[Floats, Floats, float, float]:
    """u = x - mean; pulls = weights u; sum(pulls^2); max(pulls^2)."""

def claimed_squares(errors: Floats, limit: float, weights: Floats, sizes: Floats, /) -> float:
    """sum((min(errors, limit) weights / sizes)^2)."""

def set_of(mask: Mask, /) -> ReportSet:
    """The reports where the mask is true."""

def members_of(report_count: int, chosen: ReportSet, /) -> Indexes:
    """The set's members, in order."""

def above(values: Floats, limit: float, /) -> ReportSet:
    """values > limit."""

def between(values: Floats, low: float, high: float, /) -> ReportSet:
    """low <= values <= high."""

def kept_under(weights: Floats, sizes: Floats, share: float, /) -> ReportSet:
    """weights / sizes < share."""

def shard_ranges(shards: NDArray[Any], places: Indexes, chosen: ReportSet, /) -> tuple[Hashes, Hashes, int]:
    """The first and last id of each range in shards[places[chosen]], both padded; and how many ranges.

    `shards` are ascending integers of 4 or 8 bytes.
    """
