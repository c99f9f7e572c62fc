"""What a fit says of each report: which are lies, which could be lies or honest, and which deserve a look."""

import numpy as np
from msgspec import Struct

from clippool.pooling.estimator import Fit
from clippool.pooling.fence import FENCE_TYPICALS
from clippool.pooling.precision import CAP_HEADROOM, NO_CLAIM
from clippool.pooling.reports import MIN_WORKERS, WITNESSES
from clippool.pooling.spans import MID, Mask, some
from clippool.pooling.survey import EXPLAINED_ERRORS, WILD_N, Survey

# One or two cut reports may still be honest within so many fences, or so many of their own errors.
UNDECIDED_FENCES, UNDECIDED_ERRORS = 10.0, 100.0
GARBAGE_FENCES = 1e4
MAX_HONEST_CAPS = 64.0  # times the cap on n, for one or two reports
OUTLYING_TYPICALS = 4.5  # for a report that its own error does not explain
FEW_REPORTS = 8  # a worker with fewer may just have had a run of odd tasks
MAX_LUCKY_N = 5  # so few rollouts can agree closely enough by luck to make an absurd claim


class Verdicts(Struct, frozen=True):
    unexplained: Mask  # farther out than its own error accounts for
    of_cut_workers: Mask  # down-weighted with its worker, yet possibly honest
    far: Mask  # down-weighted on its own, yet possibly honest
    lies: Mask  # on its own evidence
    convicted: Mask  # with its worker


def verdicts(fit: Fit) -> Verdicts:
    fence, survey, reports = fit.fence, fit.fence.survey, fit.fence.survey.reports
    each, settings = reports.groups.each, fence.settings
    unexplained = survey.pull > EXPLAINED_ERRORS * survey.error + each(survey.noise[MID])
    lies = _overclaims(survey) & unexplained & (survey.pull > each(survey.typical[MID]) / 2)
    large = reports.rollouts > MAX_HONEST_CAPS * survey.size_cap
    if settings.weighting != "shards" and some(large):
        plausible = large & (reports.rollouts <= WILD_N * survey.size_cap)
        lies |= large & ~(plausible & (np.count_nonzero(plausible) >= WITNESSES))
    doubtful = (fit.kept.here < 1) & ~lies
    if not some(doubtful):
        return Verdicts(unexplained, doubtful, doubtful, lies, doubtful)

    convicted = (fit.kept.trust < 0.5) & (fit.kept.here < 0.5)
    if settings.assignment == "random":
        doubtful &= ~convicted
    convicted &= fit.kept.trust < 0.25
    if not reports.value_range:
        few = np.count_nonzero(doubtful) < WITNESSES
        reach = (UNDECIDED_FENCES if few else GARBAGE_FENCES) * each(fence.limit[MID])
        wild = doubtful & (survey.pull > np.maximum(reach, UNDECIDED_ERRORS * survey.error))
        doubtful, lies = doubtful & ~wild, lies | wild
    return Verdicts(
        unexplained, doubtful & (fit.kept.trust < 1), doubtful & (fit.kept.trust == 1), lies, convicted
    )


def _overclaims(survey: Survey) -> Mask:
    """Absurd claims that are lies. Those that scatter among ordinary workers come of quiet tasks."""
    reports = survey.reports
    absurd: Mask = (survey.claim > reports.groups.each(survey.absurd_claim[MID])) & (reports.n > MAX_LUCKY_N)
    if some(absurd):
        made = np.bincount(reports.worker, absurd, reports.workers)
        scattered = np.count_nonzero((made > 0) & (2 * made <= reports.sent)) >= WITNESSES
        absurd &= ~reports.are_in_proportion() & (not scattered)
    return absurd


def accused(fit: Fit, judged: Verdicts, workers_differ: bool) -> Mask:
    """The reports whose workers to name. Thin evidence is enough only with several liars about."""
    reports, convicted = fit.fence.survey.reports, judged.convicted
    if not some(convicted):
        return judged.lies
    sent = reports.sent.take(reports.worker)
    if reports.workers_among(convicted & (sent > 1)) >= WITNESSES:
        return judged.lies | convicted
    survey = fit.fence.survey
    is_close = survey.stray < OUTLYING_TYPICALS * reports.groups.each(survey.typical_stray[MID])
    thin = (sent == 1) | (sent == 2) & is_close
    thin |= (sent < FEW_REPORTS) & reports.groups.each(reports.cells.counts < MIN_WORKERS)
    if workers_differ and fit.fence.settings.assignment == "unknown":  # so shards were not dealt at random
        thin |= (sent < FEW_REPORTS) & (fit.fence.keep[MID] == 1)
    return judged.lies | convicted & ~thin


def flags(fit: Fit, judged: Verdicts) -> dict[str, Mask]:
    fence, survey, reports = fit.fence, fit.fence.survey, fit.fence.survey.reports
    each, weighting = reports.groups.each, fence.settings.weighting
    downweighted, typical = fit.kept.here < 1, each(survey.typical_stray[MID])
    outlying = (survey.stray > FENCE_TYPICALS * typical) | (
        (survey.stray > OUTLYING_TYPICALS * typical) & judged.unexplained
    )
    if some(fence.tied[MID]):  # every event is far from shards that tie
        odd = judged.unexplained & (reports.n > 1) | (survey.pull > each(fence.limit[MID]))
        outlying = np.where(each(fence.tied[MID]), odd, outlying)

    cap = np.where(fit.high_claim > NO_CLAIM, CAP_HEADROOM * fit.high_claim, np.inf)
    certain = ~survey.has_claim
    if weighting == "precision":
        relative = np.where(
            certain, CAP_HEADROOM, np.minimum(survey.claim / each(fit.high_claim), CAP_HEADROOM)
        )
        downweighted |= fit.full_weights < survey.size * relative
    elif some(certain):
        # No spread is routine in a single rollout, at an end of the range, or where many shards have none.
        low, high = reports.value_range or (0.0, 1.0)
        unusual = certain & (reports.n > 1) & ((reports.x != low) & (reports.x != high) | outlying)
        rare = np.count_nonzero(unusual) < WITNESSES + reports.count // 200
        certain &= downweighted | unusual & rare & (survey.pull > each(survey.noise[MID]))
    return {
        "precision_clipped": certain | (survey.claim > each(np.minimum(cap, survey.absurd_claim[MID]))),
        "n_clipped": (reports.rollouts > survey.size_cap) & (weighting != "shards"),
        "downweighted": downweighted,
        "outlying": outlying,
    }
