"""Which vast precisions were measured on steady scores, as of a quiet suite or of tasks that meet a limit."""

import numpy as np

from clippool.pooling.reports import WITNESSES, Floats, Mask, Reports, count
from clippool.pooling.survey import Survey, ordered

SUITE_SHARE = 0.02
NEARLY = 1000.0  # a witness claims the absurd level over this, or more
AGREEING_ERRORS, AGREEING_SHARE = 5.0, 0.1
MAX_DECIMALS, MAX_STEPS = 6, 10.0
_POWERS_OF_TEN = np.array([float(f"1e{power}") for power in range(-101, 309)])
_PER_UNIT = _POWERS_OF_TEN[_POWERS_OF_TEN >= 1][: MAX_DECIMALS + 1, None]


def nearly_vast(survey: Survey, limits: list[float]) -> Mask:
    """The claims that may be witnesses on some side: they come near a limit, and were not typed."""
    found: Mask = survey.claim > min(limits) / NEARLY
    reports, at = survey.reports, found.nonzero()[0]
    precision = reports.precision[at]
    found[at] = ~_are_round(precision, 2) | _of_rounded_scores(reports.x[at], precision, reports.n[at])
    return found


def borne_out(survey: Survey, vast: Mask, is_measured: Mask, limits: list[float], side: int) -> Mask:
    """Those of the `vast` claims whose reports count. A changed report moves each count by one at most."""
    reports, at = survey.reports, vast.nonzero()[0]
    found = np.zeros(reports.count, bool)
    if count(is_measured):
        sharp, at_most = (is_measured & (survey.claim > limits[way] / NEARLY) for way in (-side, side))
        enough = max(WITNESSES - 1, AGREEING_SHARE * (count(at_most) - side))
        if len(np.unique(reports.precision[sharp])) + side >= WITNESSES:
            found[at] = _agreeing(reports, at, sharp.nonzero()[0]) + side >= enough
        if reports.groups.several:
            found |= reports.groups.each(_quiet_groups(reports, sharp, side))
        found &= is_measured
    # Whole numbers that are not all equal can claim n squared, and no more.
    n = reports.n[at]
    if count(is_modest := reports.precision[at] <= 1.01 * n * n):
        totals = reports.x[at] * n
        found[at] |= (np.abs(totals - np.rint(totals)) < 1e-6) & is_modest & (n <= survey.cap)
    return found


def _agreeing(reports: Reports, at: Floats, witnesses: Floats) -> Floats:
    """For each of these reports, the other workers' scores within its claimed error, but for copies."""
    x, reach = reports.x[at], AGREEING_ERRORS / np.sqrt(reports.precision[at])
    scores = ordered(reports.x[witnesses])
    edges = [scores.searchsorted(x - reach), scores.searchsorted(x)]
    edges += [scores.searchsorted(x, "right"), scores.searchsorted(x + reach, "right")]
    stride = len(scores) + 1
    by_worker = ordered(reports.worker[witnesses] * stride + scores.searchsorted(reports.x[witnesses]))
    others = [edge - by_worker.searchsorted(reports.worker[at] * stride + edge) for edge in edges]
    return others[1] - others[0] + others[3] - others[2]


def _quiet_groups(reports: Reports, sharp: Mask, side: int) -> Floats:
    """Those in which most claims are sharp and differ. With under three such workers, nearly all."""
    groups, number = reports.groups, len(reports.groups.present)

    def vary(values: Floats) -> Floats:
        kind = np.unique(values[sharp], return_inverse=True)[1]
        cells = np.unique(kind * number + groups.each(np.arange(number))[sharp])
        return np.bincount(cells % number, minlength=number) + side >= WITNESSES

    is_whole = 10 * (groups.sum(1.0 * ~sharp) - side) <= groups.counts + side
    are_varied = vary(reports.precision) & (vary(reports.worker) | is_whole)
    has_others = reports.count - groups.counts + side > 0  # or else it is the job
    return are_varied & has_others & (2 * (groups.sum(1.0 * sharp) + side) > groups.counts)


def look_measured(survey: Survey, claims: Mask) -> Mask:
    """Those of these absurd claims that may be honest all the same, so that the interval must allow for them.

    A made-up precision is a round number, or one that recurs. A worker that claims too much again and again
    is at fault, unless it may have had a suite.
    """
    reports, precision = survey.reports, survey.reports.precision[claims]
    made = reports.worker_sum(claims)
    may_be_honest = reports.each((made == 1) | (2 * made <= reports.sent))
    if len(precision) <= SUITE_SHARE * reports.count and not count(nobody := claims & may_be_honest):
        return nobody
    ascending = ordered(precision)
    copies = ascending.searchsorted(precision, "right") - ascending.searchsorted(precision)
    is_made_up = _are_round(precision, 2 if len(precision) > 1 else 4)
    is_made_up |= copies > max(len(precision) / 2, 1)
    measured = claims.copy()
    measured[claims] = ~is_made_up | _of_rounded_scores(reports.x[claims], precision, reports.n[claims])
    if survey.may_have_suites and count(measured) > SUITE_SHARE * reports.count:
        may_be_honest |= 1 + count(ascending[1:] != ascending[:-1]) > min(count(made), len(precision) / 2)
    found: Mask = measured & may_be_honest
    return found


def _are_round(precision: Floats, digits: int) -> Floats:
    """Whether each of these precisions has so few digits, or is a power of two."""
    power = _POWERS_OF_TEN[_POWERS_OF_TEN.searchsorted(precision, "right") - 1]
    leading = precision / power * 10 ** (digits - 1)
    return (np.abs(leading - np.rint(leading)) < 1e-9) | (np.frexp(precision)[0] == 0.5)


def _of_rounded_scores(x: Floats, precision: Floats, n: Floats) -> Floats:
    """Scores that differ by a few steps in their last decimal have round precisions, which recur.

    In such steps their sum is whole, and so is the sum of their squares.
    """
    sums = x * n * _PER_UNIT
    odd = np.rint(sums) % n  # the steps that the scores have beyond an equal share
    if not count(odd):
        return np.zeros(len(x), bool)
    variance = n / precision * _PER_UNIT * _PER_UNIT
    squares = variance * (n - 1) + odd * odd / n
    fit = (np.abs(sums - np.rint(sums)) < 1e-3) & (np.abs(squares - np.rint(squares)) < 1e-3)
    return (fit & (odd > 0) & (np.rint(squares) >= odd) & (variance <= MAX_STEPS * MAX_STEPS)).any(axis=0)
