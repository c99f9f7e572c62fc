"""Step 2: claims and values that are absurd beside the whole job. No later step gives them any weight."""

import numpy as np

from clippool.pooling.reports import WITNESSES, Mask, count
from clippool.pooling.survey import HERE, Survey, largest, ordered

ABSURD = 1e5  # times the usual precision per rollout, or the usual size of a score
ABSURD_IF_LUCKY = np.array([ABSURD, ABSURD, 1e10, 1e6, ABSURD])  # by n: two rollouts can agree by chance
OWN_DEVIATIONS = 100.0
EXPLAINED_ERRORS = 4.0  # one wild rollout moves a shard's mean by about the error that the shard then claims
COMMON_SHARE = 0.15  # more than a fleet's liars send
SUITE_SHARE = 0.02


def absurd_claims(survey: Survey, side: int) -> Mask | None:
    """Precisions far above the job's median that no ordinary workers share. None if there are none."""
    claims = _overclaims(survey, side)
    if claims is None:
        return None
    # Quiet tasks, or a floor under the variance, scatter such claims among workers with ordinary ones.
    reports, possible = survey.reports, _overclaims(survey, -side) if side else claims
    if possible is None:
        return claims
    made = reports.worker_sum(claims)
    any_made = made if count(possible) == count(claims) else reports.worker_sum(possible)
    witnesses = count((any_made > 0) & (2 * made <= reports.sent)) + 2 * side
    is_shared = (
        witnesses >= min(WITNESSES, (count(reports.sent) + 1 - side) // 2)
        and count(possible) + side >= WITNESSES
    )
    is_common = (
        count(possible & reports.each(reports.sent == 1)) + 3 * side
        > COMMON_SHARE * (reports.count - side) + 2
    )
    return None if is_shared or is_common else claims


def _overclaims(survey: Survey, side: int) -> Mask | None:
    reports, claims = survey.reports, survey.claims
    if survey.changes > 1:
        claims = ordered(survey.claim[survey.reference])
    usual = largest(claims, count(claims) // 2 + 1 - side * survey.changes)
    if count(claims) + -side * survey.changes < 2 or largest(survey.claims, 1) <= ABSURD * usual:
        return None
    found = survey.claim > ABSURD * usual
    at = found.nonzero()[0]
    x, n, sharpness = reports.x[at], reports.n[at], np.sqrt(reports.precision[at])
    found[at] = survey.claim[at] > usual * ABSURD_IF_LUCKY[np.minimum(n, 4).astype(int)]
    for end in (0, 1):  # a score that is nearly 0 or 1 may have a spread as tiny as its distance from there
        errors = np.abs(x - end) * sharpness
        found[at] &= (errors < 0.99) | (errors > OWN_DEVIATIONS * np.sqrt(n))
    return found


def absurd_values(survey: Survey, side: int) -> Mask | None:
    """Scores far beyond the size of the others. A declared range makes every score possible."""
    usual = max(abs(survey.centre) + side * survey.shift, survey.typical[side], 1.0)
    limit = ABSURD * usual + side * survey.shift
    if survey.reports.value_range or largest(survey.distances, 1) <= limit:
        return None
    away = np.abs(survey.offset)
    is_explained = survey.distance - side * survey.drift <= EXPLAINED_ERRORS * survey.error
    return (away > limit) & ~(is_explained & (away <= 100 * ABSURD * usual + side * survey.shift))


def absurd(survey: Survey, side: int) -> Mask | None:
    if survey.settings.own_scores:
        return None
    claims, values = absurd_claims(survey, side), absurd_values(survey, side)
    return values if claims is None else claims if values is None else claims | values


def proved_false(survey: Survey, found: Mask) -> Mask:
    """Those of the absurd reports that the interval leaves out too. It allows for two honest causes."""
    reports = survey.reports
    if count(found) < WITNESSES:
        return found
    made = reports.worker_sum(found)
    if count((made > 0) & (2 * made <= reports.sent)) >= WITNESSES:  # rare tasks, among ordinary workers
        return found & reports.each(2 * made > reports.sent)
    if absurd_values(survey, HERE) is not None:
        return found
    # A quiet suite on workers of its own has measured its precisions, so they differ. Nobody answers for
    # anonymous reports, which may share a floor under the variance.
    is_suite = survey.settings.assignment == "unknown" and count(found) > SUITE_SHARE * reports.count
    if is_suite and len(np.unique(reports.precision[found])) == count(found):
        return np.zeros_like(found)
    return found & reports.each(reports.workers.named)
