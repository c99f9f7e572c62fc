"""Takes the effect of preemptions out of the scores that the record tallies.

A preemption takes a worker's slow draws, and leaves it the fresh draws that stand in for them. Its reports
then lean to the quick outcome. So each such stand-in is swapped for a draw of the same group that outlasted
the lost one. That is one draw at random and not their mean, since the scores are then ranked.
"""

import numpy as np

from clippool.model.provenance import EVERY_ROLLOUT
from clippool.pooling.draws import IS_CENSORING, values_of
from clippool.pooling.provenances import Provenances
from clippool.pooling.reports import Floats, Ints


def uncensored(told: Provenances | None, values: Floats, column: int, group: Ints) -> Floats:
    """Each report's score in `column`. `values` has an estimate, precision and n by report and metric."""
    score, _, n = values[:, column].T
    if not told or not IS_CENSORING[told.lost.values["cause"]].any():
        return score
    report, drawn, seconds, lost_at = _draws_of(told, values, column)
    if not len(report):
        return score
    span = 2 * max(seconds.max(), lost_at.max()) + 1  # keeps the groups apart on one axis
    base = group[report] * span
    order = np.argsort(base + seconds)
    first, end = (base + seconds)[order].searchsorted([base + lost_at, base + span / 2], "right")
    swapped = np.flatnonzero((lost_at > 0) & (first < end))
    donor = order[np.random.default_rng(len(swapped)).integers(first[swapped], end[swapped])]
    change = np.bincount(report[swapped], drawn[donor] - drawn[swapped], len(score))
    return np.where(change == 0, score, (score * n + change) / n)


def _draws_of(told: Provenances, values: Floats, column: int) -> tuple[Ints, Floats, Floats, Floats]:
    """Each timed score's report, value and length, and the age at which its first draw was censored, or 0."""
    metrics, sizes, lost = values.shape[1], told.seconds.sizes, told.lost.values
    is_listed = (told.scores.sizes == metrics * sizes) & (sizes > 0)
    sizes = sizes * (is_listed | ((told.scores.sizes == 0) & (sizes == 1)))
    report, seconds = np.arange(len(sizes)).repeat(sizes), values_of(told.seconds, sizes > 0).astype(float)
    drawn = values[:, column, 0].take(report)
    drawn[is_listed.take(report)] = values_of(told.scores, is_listed)[column::metrics]

    owner, rollout, places = (
        np.arange(len(sizes)).repeat(told.lost.sizes),
        lost["rollout"],
        np.arange(len(lost)),
    )
    is_every, first = rollout == EVERY_ROLLOUT, np.full(len(sizes), len(lost))
    np.minimum.at(first, owner[is_every], places[is_every])
    is_one, first = ~is_every & (rollout < sizes[owner]), first.take(report)
    np.minimum.at(first, ((sizes.cumsum() - sizes)[owner] + rollout)[is_one], places[is_one])
    lost_at = np.append(lost["age_s"] * IS_CENSORING[lost["cause"]], 0.0).take(first)
    at = (~np.isnan(drawn + seconds + lost_at)).nonzero()[0]
    return report[at], drawn[at], seconds[at], lost_at[at]
