"""What a fit says of each report: which deserve a look, which are lies, and which could be either."""

import numpy as np
from msgspec import Struct

from clippool.pooling._by_report import above, between, kept_under, members_of, set_of
from clippool.pooling._by_worker import sent_by_at_most, sent_by_wholly, sent_in_runs
from clippool.pooling.estimator import Fit
from clippool.pooling.fence import FENCE_TYPICALS, NEAR_TYPICALS
from clippool.pooling.precision import CAP_HEADROOM, NO_CLAIM
from clippool.pooling.spans import Indexes, ReportSet, ordered
from clippool.pooling.survey import WITNESSES
from clippool.pooling.workers import Workers

# A cut report may still be honest within so many fences, or so many of its own errors.
UNDECIDED_FENCES, UNDECIDED_ERRORS = 10.0, 100.0
GARBAGE_FENCES = 1e6
MAX_HONEST_CAPS = 64.0  # times the cap on n
OUTLYING_TYPICALS = 4.0  # for a report that its own error does not explain
MAX_LUCKY_SIZE = 5  # so few rollouts can agree closely enough by luck to make an absurd claim
REPORTS_PER_BLOCK = 2.0  # a worker's scattered shards seldom share a run of down-weighted ones


class Verdicts(Struct, frozen=True):
    explained: ReportSet
    downweighted: ReportSet
    undecided: ReportSet  # down-weighted, yet possibly honest
    lies: ReportSet
    accomplices: ReportSet = 0  # counted, yet from all-far workers in a job where others were convicted


def verdicts(fit: Fit, places: Indexes) -> Verdicts:
    """`places` says where each report stands in the order of the shards."""
    reports, pulls, weights = fit.reports, fit.reports.pulls, fit.by_size.weights
    explained, downweighted = set_of(reports.explained.mid), kept_under(weights, reports.sizes, 1.0)
    lies = above(fit.evidence.ns, MAX_HONEST_CAPS * reports.size_cap)
    if overclaims := above(reports.claims, reports.absurd_claim.mid) & ~explained:
        lies |= overclaims & above(reports.sizes, MAX_LUCKY_SIZE) & above(pulls.values, pulls.typical.mid / 2)
    if not downweighted:
        return Verdicts(explained, downweighted, 0, lies)

    garbage = above(pulls.values, GARBAGE_FENCES * fit.fenced.limit.mid)
    doubtful, cut = downweighted & ~overclaims & ~lies & ~garbage, kept_under(weights, reports.sizes, 0.5)
    if not fit.trust:
        undecided = _believable(fit, doubtful)
        return Verdicts(explained, downweighted, undecided, lies | cut & ~undecided)

    workers = fit.trust.workers
    convicted, convictions = sent_by_wholly(workers, cut)
    all_far = sent_by_at_most(workers, fit.trust.voters.near.mid, 0) if convictions >= WITNESSES else 0
    undecided = unblamed = _believable(fit, doubtful & ~_with_lone_reports(workers, convicted))
    # A block of hard shards looks just like a liar. Its worker is named, but may well be honest.
    if convicted and (blocks := convicted & sent_in_runs(workers, downweighted, places, REPORTS_PER_BLOCK)):
        undecided = _believable(fit, doubtful & ~_with_lone_reports(workers, convicted & ~blocks))
    return Verdicts(explained, downweighted, undecided, lies | cut & ~unblamed, all_far & ~cut)


def _with_lone_reports(workers: Workers, from_liars: ReportSet) -> ReportSet:
    """With liars about, a lone report that no sound worker matches is one more."""
    if from_liars and workers.with_several < len(workers.reports):
        return from_liars | sent_by_at_most(workers, workers.reports, 1)
    return from_liars


def _believable(fit: Fit, doubtful: ReportSet) -> ReportSet:
    """Several cut reports bear each other out. One or two must not be too far off."""
    if not 0 < doubtful.bit_count() < WITNESSES:
        return doubtful
    reach = np.maximum(UNDECIDED_FENCES * fit.fenced.limit.mid, UNDECIDED_ERRORS * fit.reports.errors)
    return doubtful & set_of(fit.reports.pulls.values <= reach)


def precision_cap(fit: Fit) -> float | None:
    return CAP_HEADROOM * fit.high_claim if fit.high_claim > NO_CLAIM else None


def outlying(fit: Fit, explained: ReportSet) -> ReportSet:
    """Far from the rest, though perhaps counted in full."""
    reports, pulls, strays = fit.reports, fit.reports.pulls, fit.reports.strays
    if pulls.typical.mid <= reports.noise.mid:  # most shards tie, so every event is far from them
        odd = above(pulls.values, reports.noise.mid) & above(reports.sizes, 1) & ~explained
        return odd | above(pulls.values, fit.fenced.limit.mid)
    far = above(strays.values, FENCE_TYPICALS * strays.typical.mid)
    return far | above(strays.values, OUTLYING_TYPICALS * strays.typical.mid) & ~explained


def no_spread(fit: Fit) -> ReportSet:
    count = fit.reports.count
    if len(fit.reports.claims_descending) == count:
        return 0
    return (1 << count) - 1 & ~above(fit.reports.claims, 0)


def surprising_certainty(fit: Fit, downweighted: ReportSet, ends: tuple[float, float]) -> ReportSet:
    """A claim of no spread is routine at a nearby end of the range, or where many others lie as far out."""
    reports, strays, certain = fit.reports, fit.reports.strays, no_spread(fit)
    if not certain & ~downweighted:
        return certain
    offsets, many = reports.offsets, min(WITNESSES + reports.count // 200, reports.count)
    routine = between(reports.estimates, ends[0], ends[0]) | between(reports.estimates, ends[1], ends[1])
    routine &= ~above(strays.values, 2 * NEAR_TYPICALS * strays.typical.mid)
    routine |= between(reports.sizes, 1, 1)
    if certain & ~routine and certain.bit_count() >= many:
        theirs = ordered(offsets.take(members_of(reports.count, certain)))
        routine |= between(offsets, min(2 * theirs.item(-many), 0), max(2 * theirs.item(many - 1), 0))
    return certain & (downweighted | ~routine)
