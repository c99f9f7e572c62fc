"""Step 6: the stratified mean, which weighs each group by its planned share of the job.

    m_g = sum(v * x) / sum(v),    N = sum(a_g * m_g) / sum(a_g)

A report's weight v is its size times the share that it keeps. A group's share a_g is its planned shards times
their mean size, or 1 with `equal_groups`.
"""

from typing import NamedTuple

import numpy as np

from clippool.pooling.passes import weighed
from clippool.pooling.reports import TINY, Floats, count
from clippool.pooling.survey import Survey


class Mean(NamedTuple):
    """Scores are offsets from the survey's centre, so that a large common part costs no digits."""

    of_job: float
    of_group: Floats
    weights: Floats  # each report's
    weight: Floats  # each group's total
    known: Floats  # 1 for a group that kept a whole report's worth, and less for one that did not
    planned: Floats  # each group's share of the job, not yet divided by their sum


def _spread(kept: Floats, reports: int) -> Floats:
    return kept if isinstance(kept, np.ndarray) else np.full(reports, kept)


def mean_size(survey: Survey, kept: Floats, size: Floats) -> Floats:
    """Of each group's shards. A report has as much say in it as it is believed, unless none there is."""
    groups, kept = survey.reports.groups, _spread(kept, len(size))
    if count((believed := groups.sum(kept)) == 0):
        believed = groups.sum(kept := kept + groups.each(believed == 0))
    return groups.sum(size * kept) / believed


def mean_of(
    survey: Survey, kept: Floats, full: Floats, size: Floats | None = None, offset: Floats | None = None
) -> Mean:
    """Each report weighs `full` times `kept`. A group with nothing kept is left out.

    A group's share is its planned shards times their mean `size`, which by default is the survey's,
    as is `offset`.
    """
    groups = survey.reports.groups
    weights, weight, weighted = weighed(groups, full, kept, survey.offset if offset is None else offset)
    weight = groups.ops.maximum(weight, 1e-300)
    means = weighted / weight
    if not groups.several:
        return Mean(means, means, weights, weight, 1.0, float(groups.planned))
    known, planned = np.minimum(groups.sum(_spread(kept, len(weights))), 1.0), np.ones(len(means))
    if not survey.settings.equal_groups:
        planned = groups.planned * mean_size(survey, kept, survey.size if size is None else size)
    share = planned * known
    of_job = groups.total(share * means) / max(groups.total(share), TINY)
    return Mean(of_job, means, weights, weight, known, planned)
