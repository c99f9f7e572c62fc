"""What a fit says of each report: which deserve a look, which are lies, and which could be either."""

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from clippool.pooling._by_worker import count_runs, sent_only
from clippool.pooling.estimator import Fit
from clippool.pooling.fence import FENCE_TYPICALS, NEAR_TYPICALS
from clippool.pooling.precision import CAP_HEADROOM, NO_CLAIM
from clippool.pooling.spans import Mask
from clippool.pooling.survey import WITNESSES
from clippool.pooling.workers import Workers

# A cut report may still be honest within so many fences, or so many of its own errors.
UNDECIDED_FENCES, UNDECIDED_ERRORS = 10.0, 100.0
GARBAGE_FENCES = 1e6
MAX_HONEST_CAPS = 64.0  # times the cap on n
OUTLYING_TYPICALS = 4.0  # for a report that its own error does not explain
MIN_JUDGED_SIZE = 6  # fewer rollouts can agree closely enough by luck to make an absurd claim


class Verdicts(Struct, frozen=True):
    explained: Mask
    downweighted: Mask
    undecided: Mask  # down-weighted, yet possibly honest
    lies: Mask
    accomplices: Mask | None = None  # counted, yet from all-far workers in a job where others were convicted


def verdicts(fit: Fit, places: NDArray[np.intp]) -> Verdicts:
    """`places` says where each report stands in the order of the shards."""
    reports, pulls = fit.reports, fit.reports.pulls
    kept = fit.by_size.weights / reports.sizes
    explained, downweighted = reports.explained.mid, kept < 1
    overclaims = (reports.claims > reports.absurd_claim.mid) & ~explained
    lies = overclaims & (reports.sizes >= MIN_JUDGED_SIZE) & (pulls.values > pulls.typical.mid / 2)
    lies |= fit.evidence.ns > MAX_HONEST_CAPS * reports.size_cap
    undecided = downweighted & ~overclaims & ~lies
    if not np.count_nonzero(downweighted):
        return Verdicts(explained, downweighted, undecided, lies)

    limit, cut = fit.fenced.limit.mid, kept < 0.5
    undecided &= pulls.values <= GARBAGE_FENCES * limit
    if not fit.trust:
        undecided = _believable(fit, undecided)
        return Verdicts(explained, downweighted, undecided, lies | cut & ~undecided)

    workers, accomplices = fit.trust.workers, None
    convicted = sent_only(workers, cut)
    if (convictions := np.count_nonzero(convicted)) >= WITNESSES:
        accomplices = (fit.trust.voters.near.mid == 0).take(workers.of_report) & ~cut
    doubtful, unblamed = undecided, undecided
    if np.count_nonzero(doubtful):
        unblamed = undecided = _believable(fit, doubtful & ~_sent_by(workers, convicted))
        # A block of hard shards looks just like a liar. Its worker is named, but may well be honest.
        if convictions and np.count_nonzero(
            blocks := convicted & _dealt_blocks(workers, downweighted, places)
        ):
            undecided = _believable(fit, doubtful & ~_sent_by(workers, convicted & ~blocks))
    return Verdicts(explained, downweighted, undecided, lies | cut & ~unblamed, accomplices)


def _sent_by(workers: Workers, liars: Mask) -> Mask:
    """With liars about, a lone report that no sound worker matches is one more."""
    return (liars | (workers.reports == 1) if np.count_nonzero(liars) else liars).take(workers.of_report)


def _believable(fit: Fit, doubtful: Mask) -> Mask:
    """Several cut reports bear each other out. One or two must not be too far off."""
    if not 0 < np.count_nonzero(doubtful) < WITNESSES:
        return doubtful
    reach = np.maximum(UNDECIDED_FENCES * fit.fenced.limit.mid, UNDECIDED_ERRORS * fit.reports.errors)
    return doubtful & (fit.reports.pulls.values <= reach)


def _dealt_blocks(workers: Workers, downweighted: Mask, places: NDArray[np.intp]) -> Mask:
    """The workers with two reports or more, on average, in each run that they appear in.

    A run is a stretch of consecutive down-weighted shards. A worker's scattered shards seldom share one.
    """
    return 2 * count_runs(workers, downweighted, places) <= workers.reports


def precision_cap(fit: Fit) -> float | None:
    return CAP_HEADROOM * fit.high_claim if fit.high_claim > NO_CLAIM else None


def outlying(fit: Fit, explained: Mask) -> Mask:
    """Far from the rest, though perhaps counted in full."""
    reports, strays = fit.reports, fit.reports.strays
    if reports.pulls.typical.mid <= reports.noise.mid:  # most shards tie, so every event is far from them
        odd = ~explained & (reports.sizes > 1) & (reports.pulls.values > reports.noise.mid)
        return odd | (reports.pulls.values > fit.fenced.limit.mid)
    far = strays.values > FENCE_TYPICALS * strays.typical.mid
    return far | (strays.values > OUTLYING_TYPICALS * strays.typical.mid) & ~explained


def surprising_certainty(fit: Fit, downweighted: Mask, ends: tuple[float, float]) -> Mask:
    """A claim of no spread is routine at a nearby end of the range, or where many others lie as far out."""
    reports, strays = fit.reports, fit.reports.strays
    surprising: Mask = reports.claims == 0
    certain = surprising.nonzero()[0]
    if not len(certain):
        return surprising
    estimates, offsets = reports.estimates[certain], reports.offsets[certain]
    routine = (estimates == ends[0]) | (estimates == ends[1])
    routine &= strays.values[certain] <= 2 * NEAR_TYPICALS * strays.typical.mid
    many = min(WITNESSES + reports.count // 200, reports.count)
    if len(certain) >= many:
        ascending = np.sort(offsets)
        routine |= (offsets >= min(2 * ascending[many - 1], 0)) & (offsets <= max(2 * ascending[-many], 0))
    surprising[certain] = downweighted[certain] | ~(routine | (reports.sizes[certain] == 1))
    return surprising
