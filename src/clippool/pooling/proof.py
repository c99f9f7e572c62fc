"""Step 2: the reports whose precision, value or size is absurd. No later step gives them weight.

    precision / n > 100,000 * median(precision / n),    unless other reports bear it out;
    |x - median(x)| > 100,000 * max(|median(x)|, t, 1),    if no range is declared;
    n > 1,000 * cap,    if no cap is declared.

Here t is the typical distance of step 1.
"""

import numpy as np

from clippool.pooling.measured import SUITE_SHARE, borne_out, look_measured, nearly_vast
from clippool.pooling.reports import HUGE, WITNESSES, Mask, count, most
from clippool.pooling.survey import (
    ABSURD_N,
    HERE,
    LENIENT,
    MIN_WORKERS,
    SIDES,
    STRICT,
    Survey,
    largest,
    ordered,
)

ABSURD = 1e5  # times the usual precision per rollout, or the usual size of a score
LUCK = np.array([1, 1, 1e5, 10, 1])  # by n: two or three rollouts can agree closely by chance
OWN_DEVIATIONS = 15.0
EXPLAINED_ERRORS = 4.0  # one wild rollout moves a shard's mean by about the error that the shard then claims
COMMON_SHARE = 0.15  # more than a fleet's liars send
MIN_SIZES = 8  # fewer reports do not show what size is usual


def _spread(survey: Survey, side: int) -> float:
    """How far single rollouts scatter. Where most tie, only the range says."""
    ends, typical = survey.reports.value_range, max(survey.typical[side], 1e-30)
    is_tied = survey.is_tied((survey.reports.count + 1) // 2, side)
    return max(typical, ends[1] - ends[0]) if ends and is_tied else typical


def absurd_claims(survey: Survey) -> tuple[list[Mask | None], list[Mask | None]]:
    """For each side, the precisions far above the median, and those that no ordinary workers share."""
    reports, changes = survey.reports, survey.changes
    claims = survey.claims if changes == 1 else ordered(survey.claim[survey.reference])
    claimed = survey.claimed if changes == 1 else count(claims)
    limits = [
        ABSURD * largest(claims, claimed // 2 + 1 - side * changes) if claimed - side * changes > 1 else HUGE
        for side in SIDES
    ]
    is_single = (reports.n == 1) & ~survey.has_claim if survey.claimed < reports.count else False
    if singles := count(is_single):
        for side in SIDES:  # where most reports have no spread to show, the median claim may be a liar's
            if 2 * (singles - side) > reports.count + side:
                limits[side] = min(limits[side], ABSURD / _spread(survey, -side) ** 2)
    if largest(survey.claims, 1) <= limits[STRICT]:
        return [None] * 3, [None] * 3
    at = (survey.claim > limits[STRICT]).nonzero()[0]
    x, n, claim, worker = reports.x[at], reports.n[at], survey.claim[at], reports.worker[at]
    luck = LUCK.take(np.minimum(n, 4).astype(int))
    # A score that is nearly at an end of its scale may have a spread as tiny as its distance from there.
    # So may one that is nearly 0 or 1, where scores also saturate within a wider range.
    errors = np.abs([x - end for end in {*reports.scale_ends, 0.0, 1.0}]) * np.sqrt(reports.precision[at])
    is_odd = ((errors < 0.99) | (errors > OWN_DEVIATIONS * np.sqrt(n * luck))).all(axis=0)
    excess = is_odd * claim / luck
    claims_made = reports.worker_sum(survey.has_claim | is_single)

    def among(limit: float, opposite: float) -> tuple[Mask, int, int, int]:
        """The claims past `limit`, and three counts of those past `opposite`.

        The counts are of the claims, their ordinary workers, and those that are a worker's only report.
        """
        is_absurd, possible = np.zeros(reports.count, bool), worker[excess > opposite]
        is_absurd[at] = excess > limit
        is_ordinary = 2 * np.bincount(worker, claim > limit)[possible] <= claims_made[possible]
        return (
            is_absurd,
            len(possible),
            len(set(possible[is_ordinary].tolist())),
            count(~reports.several[possible]),
        )

    def unless_shared(side: int) -> Mask | None:
        """Quiet tasks, or a floor under the variance, scatter such claims among ordinary workers."""
        is_absurd, made, witnesses, lone = found[side]
        is_shared = made + side >= WITNESSES and witnesses + 2 * side >= min(
            WITNESSES, (reports.senders + 1 - side) // 2
        )
        is_common = lone + 3 * side > COMMON_SHARE * (reports.count - side) + 2
        if is_shared or is_common:
            return None
        if not count(is_absurd):
            return is_absurd
        if (like := HERE if is_clear and not count(is_measured) else side) not in by_side:
            by_side[like] = is_absurd & ~borne_out(survey, is_absurd, is_measured, limits, side)
        return by_side[like]

    is_measured, by_side = nearly_vast(survey, limits), dict[int, Mask]()
    is_clear = count(excess > limits[LENIENT]) == len(at)  # as it usually is, and then the sides agree
    found = (
        [among(limits[HERE], limits[HERE])] * 3 if is_clear else [among(limits[s], limits[-s]) for s in SIDES]
    )
    return [own[0] for own in found], [unless_shared(side) for side in SIDES]


def absurd_values(survey: Survey, side: int) -> Mask | None:
    """Scores far beyond the size of the others. A declared range makes every score possible."""
    usual = max(abs(survey.centre) + side * survey.shift, survey.typical[side], 1.0)
    limit = ABSURD * usual + side * survey.shift
    if survey.reports.value_range or largest(survey.distances, 1) <= limit:
        return None
    away = np.abs(survey.offset)
    is_explained = survey.distance - side * survey.drift <= EXPLAINED_ERRORS * survey.error
    return (away > limit) & ~(is_explained & (away <= 100 * ABSURD * usual + side * survey.shift))


def absurd_sizes(survey: Survey) -> Mask | None:
    """Numbers of rollouts far past the cap. A declared cap leaves them nothing to gain."""
    rollouts, settings, limit = survey.reports.rollouts, survey.settings, ABSURD_N * survey.cap
    if settings.rollouts_per_shard or settings.weighting == "shards" or most(rollouts) <= limit:
        return None
    return rollouts > limit


def proof(survey: Survey) -> tuple[list[Mask | None], list[float]]:
    """For each side, the absurd reports (None for none), and the sharpest claim that is borne out."""
    if survey.settings.own_scores:
        return [None] * 3, _sharp(survey, [None] * 3)
    vast, claims = absurd_claims(survey)
    found = claims
    if absurd_values(survey, STRICT) is not None:  # no other side finds more
        found = [_either(found[side], absurd_values(survey, side)) for side in SIDES]
    if (sizes := absurd_sizes(survey)) is not None:
        is_shown = [survey.reports.count - side >= MIN_SIZES for side in SIDES]
        found = [_either(found[side], sizes if is_shown[side] else None) for side in SIDES]
    # A vast claim that is shared keeps its score, but says no more than a claim of no spread does.
    return found, _sharp(survey, vast if found is claims else list(map(_either, found, vast)))


def _sharp(survey: Survey, ignored: list[Mask | None]) -> list[float]:
    """The precision per rollout that 4% of the reports reach, and three workers. At least the median."""
    reports, middle = survey.reports, survey.claimed // 2 + 1
    rank, sharp, shown, last = min(WITNESSES + survey.claimed // 24, middle), [], None, None
    for side in SIDES:
        own = ignored[side]
        passed = (0 if own is None else count(own)) - 2 * side
        level = largest(survey.claims, rank + passed)
        # In the usual job no two workers have enough reports to fill that rank.
        if rank <= 2 * (reports.most_sent + 2) and level and reports.senders - side >= MIN_WORKERS:
            if shown is None or own is not last:
                shown, last = (
                    ordered(reports.worker_max(survey.claim if own is None else survey.claim * ~own)),
                    own,
                )
            level = min(level, max(largest(shown, WITNESSES - side), largest(survey.claims, middle + passed)))
        sharp += [level]
    return sharp


def _either(first: Mask | None, second: Mask | None) -> Mask | None:
    return second if first is None else first if second is None else first | second


def proved_false(survey: Survey, found: Mask) -> Mask:
    """Those of the absurd reports that the interval leaves out too."""
    false = _unless_rare_or_a_suite(survey, found)
    if not count(false):
        return false
    others = _either(absurd_values(survey, HERE), absurd_sizes(survey))
    claims = found if others is None else found & ~others
    return false & ~look_measured(survey, claims) if count(claims) else false


def _unless_rare_or_a_suite(survey: Survey, found: Mask) -> Mask:
    reports = survey.reports
    if count(found) < WITNESSES:
        return found
    if absurd_values(survey, HERE) is not None:  # vast tasks would be rare, and among ordinary workers
        made = reports.worker_sum(found)
        is_shared = count((made > 0) & (2 * made <= reports.sent)) >= WITNESSES
        return found & reports.each(2 * made > reports.sent) if is_shared else found
    # A quiet suite on workers of its own has measured its precisions, so they differ. Nobody answers for
    # anonymous reports, which may share a floor under the variance.
    is_suite = survey.may_have_suites and count(found) > SUITE_SHARE * reports.count
    if is_suite and len(np.unique(reports.precision[found])) == count(found):
        return np.zeros_like(found)
    return found & reports.each(reports.workers.named)
