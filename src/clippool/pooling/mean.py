"""Step 6: each group's weighted mean, and their mean by planned shares."""

from typing import NamedTuple

import numpy as np

from clippool.pooling.reports import TINY, Floats
from clippool.pooling.survey import Survey


class Mean(NamedTuple):
    """Scores are offsets from the survey's centre, so that a large common part costs no digits."""

    of_job: float
    of_group: Floats
    weight: Floats  # each group's total
    known: Floats  # 1 for a group that kept a whole report's worth, and less for one that did not


def mean_of(survey: Survey, kept: Floats, full: Floats) -> Mean:
    """Each report weighs `full` times `kept`. A group with nothing kept is left out."""
    groups, weights = survey.reports.groups, full * kept
    weight = np.maximum(groups.sum(weights), 1e-300)
    means, known = groups.sum(weights * survey.offset) / weight, np.minimum(groups.sum(kept), 1.0)
    share = survey.planned * known
    of_job = groups.total(share * means) / max(groups.total(share), TINY) if groups.several else means
    return Mean(float(of_job), means, weight, known)
