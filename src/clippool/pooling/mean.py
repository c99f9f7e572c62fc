"""Step 6: each group's weighted mean, and their mean by planned shares."""

from typing import NamedTuple

import numpy as np

from clippool.pooling.reports import TINY, Floats
from clippool.pooling.survey import Survey


class Mean(NamedTuple):
    """Scores are offsets from the survey's centre, so that a large common part costs no digits."""

    of_job: float
    of_group: Floats
    weights: Floats  # each report's
    weight: Floats  # each group's total
    known: Floats  # 1 for a group that kept a whole report's worth, and less for one that did not


def mean_of(survey: Survey, kept: Floats, full: Floats) -> Mean:
    """Each report weighs `full` times `kept`. A group with nothing kept is left out."""
    groups, weights = survey.reports.groups, full * kept
    weight = groups.ops.maximum(groups.sum(weights), 1e-300)
    means = groups.sum(weights * survey.offset) / weight
    if not groups.several:
        return Mean(means, means, weights, weight, 1.0)
    known = np.minimum(groups.sum(np.broadcast_to(kept, len(weights))), 1.0)
    share = survey.planned * known
    return Mean(groups.total(share * means) / max(groups.total(share), TINY), means, weights, weight, known)
