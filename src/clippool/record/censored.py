"""Takes the effect of preemptions out of the scores that the record tallies.

A preemption takes a worker's slow draws, and leaves it the fresh draws that stand in for them. Its reports
then lean to the quick outcome. So each such stand-in is swapped for a draw of the same group that outlasted
the lost one. That is one draw at random and not their mean, since the scores are then ranked.
"""

from collections.abc import Sequence

import numpy as np

from clippool.model.provenance import CENSORING_CAUSES, EVERY_ROLLOUT, Source
from clippool.pooling.reports import Floats, Ints


def uncensored(sources: Sequence[Source], values: Floats, column: int, group: Ints) -> Floats:
    """Each report's score in `column`. `values` has an estimate, precision and n by report and metric."""
    score, _, n = values[:, column].T
    if not any(
        one.cause in CENSORING_CAUSES for each in sources for one in getattr(each, "lost", None) or ()
    ):
        return score
    draws = [_draws_of(source, own, column) for source, own in zip(sources, values, strict=True)]
    report = np.arange(len(draws)).repeat([len(each) for each in draws])
    is_known = ~np.isnan(table := np.concatenate(draws)).any(axis=1)
    (drawn, seconds, lost_at), report = table[is_known].T, report[is_known]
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


def _draws_of(source: Source, values: Floats, column: int) -> Floats:
    """For each rollout: its score, its length, and the age at which its first draw was censored, or 0."""
    if isinstance(source, str) or not (source.scores or len(source.seconds) == 4):
        return np.zeros((0, 3))
    draws = np.zeros((len(source.seconds) // 4, 3))
    scores = (
        np.frombuffer(source.scores, "<f8")[column :: len(values)] if source.scores else values[column, :1]
    )
    if len(scores) != len(draws):
        return draws[:0]
    draws[:, 0], draws[:, 1] = scores, np.frombuffer(source.seconds, "<f4")
    for lost in reversed(source.lost or ()):
        rollouts = slice(None) if lost.rollout == EVERY_ROLLOUT else slice(lost.rollout, lost.rollout + 1)
        draws[rollouts, 2] = lost.age_s * (lost.cause in CENSORING_CAUSES)
    return draws
