"""The sampling error of a weighted mean. Shards are treated as a sample of tasks."""

from typing import NamedTuple

import numpy as np

from clippool.pooling.estimator import Fit
from clippool.pooling.mean import mean_of
from clippool.pooling.precision import precision_cap
from clippool.pooling.reports import TINY, Floats
from clippool.pooling.survey import HERE

Z_975 = 1.959963984540054
UNSEEN_ROLLOUTS = 2.0  # where shards tie: 0 passes in 600 is not certainty


def t_975(freedom: Floats) -> Floats:
    """Student's t quantile, to 0.1%."""
    u = 1 / np.maximum(freedom, 1.0)
    return 1.96 + u * (2.372 + u * (2.823 + u * (2.556 + u * (1.210 + u * 1.785))))


class Reading(NamedTuple):
    """The figures under one set of weights. Each array has a value for every group, and then the job's."""

    mean: Floats
    stderr: Floats
    margin: Floats  # half of the 95% interval
    unknown: Floats  # the share of the rollouts that are in groups with no report believed
    planned: Floats  # each group's share of the job
    parts: Floats  # each report's share of its group's weight
    terms: Floats  # and its part in the error of its group's mean


class Chance:
    """What all readings of a fit share."""

    def __init__(self, fit: Fit) -> None:
        self.fit, survey, reports = fit, fit.judge.survey, fit.judge.reports
        self.error = (
            np.minimum(survey.error, np.maximum(survey.distance, fit.judge.fence[HERE])) / survey.root
        )
        self.rollout_freedom = reports.groups.sum(np.minimum(reports.n, 1e6)) - reports.groups.counts
        self.unit = 0.0  # what one odd rollout differs by
        if reports.groups.several or survey.typical[HERE] <= survey.noise[HERE]:
            self.unit = self._unit()

    def _unit(self) -> Floats:
        """0 for a group whose reports show a spread."""
        survey, groups, ends = (
            self.fit.judge.survey,
            self.fit.judge.reports.groups,
            self.fit.judge.reports.value_range,
        )
        counted, noise = self.fit.kept > 0, survey.noise[HERE]
        least, most = (groups.reduce(end, survey.offset) for end in (np.minimum, np.maximum))
        at_ends = (groups.sum(1.0 * (survey.offset == groups.each(end))) for end in (least, most))
        ties = np.maximum(np.maximum(*at_ends), groups.sum(1.0 * (survey.distance <= noise)))
        is_tied = (4 * ties >= 3 * groups.counts) & (2 * groups.sum(1.0 * survey.has_claim) < groups.counts)
        odd = np.max(survey.root * survey.distance * counted)
        unit = ends[1] - ends[0] if ends else abs(survey.centre) or 1.0
        if groups.several and survey.typical[HERE] > noise:  # a group of a few equal shards ties by chance
            is_tied &= groups.counts >= 8
        return is_tied * (min(odd, unit) if odd > noise * survey.cap else unit)

    def read(self, kept: Floats, full: Floats) -> Reading:
        survey, groups = self.fit.judge.survey, self.fit.judge.reports.groups
        mean = mean_of(survey, kept, full)
        parts = full * kept / groups.each(mean.weight)
        terms = parts * (survey.offset - groups.each(mean.of_group))
        squares, shards = terms * terms, 1 / np.maximum(groups.sum(parts * parts), 1e-12)  # Kish's number
        seen = groups.sum(squares) * shards / np.maximum(shards - 1, 0.5)
        claimed = groups.sum(np.square(parts * self.error))
        # A sum that one shard dominates is skewed, and one of rare events may have missed them all.
        tails = 2 * np.maximum(groups.max(squares) - 9 * seen / shards, 0.0)
        unseen = np.square(
            UNSEEN_ROLLOUTS * self.unit / (groups.sum(survey.size * kept) + 2 * UNSEEN_ROLLOUTS)
        )
        freedom, rollout_freedom = np.maximum(shards - 1, 1), self.rollout_freedom
        if is_fixed := survey.settings.weighting == "precision" and precision_cap(self.fit.judge, HERE) > 0:
            seen, claimed, tails, unseen = 0 * seen, (mean.known > 0) / mean.weight, 0 * seen, 0 * seen
        planned, means, unknown = survey.planned / groups.total(survey.planned), mean.of_group, 1 - mean.known
        if groups.several:
            # A group of one shard that claims no error can only be compared with the others.
            seen = seen + np.square(means - mean.of_job) * ((shards < 1.01) & (claimed == 0))
            share = planned * mean.known / max(groups.total(planned * mean.known), TINY)
            square = share * share
            portion = square * seen / (groups.total(square * seen) or 1.0)
            of_job = 1 / (
                groups.total(portion * portion / freedom) or 1 / groups.total(freedom)
            )  # Satterthwaite
            freedom = np.append(freedom, of_job)
            rollout_freedom = np.append(rollout_freedom, groups.total(rollout_freedom))
            seen, claimed = (np.append(own, groups.total(square * own)) for own in (seen, claimed))
            tails, unseen = (np.append(own, groups.most(square * own)) for own in (tails, unseen))
            means, unknown = (
                np.append(means, mean.of_job),
                np.append(unknown, groups.total(planned * unknown)),
            )
        means, variance = survey.centre + means, np.maximum(seen, claimed)
        stderr = np.sqrt(np.where(variance <= np.square(1e-13 * means), unseen, variance))
        margin = np.maximum(
            t_975(freedom) * np.sqrt(seen + tails),
            t_975(np.maximum(rollout_freedom, freedom)) * np.sqrt(np.maximum(variance + tails, unseen)),
        )
        means, stderr, margin, unknown = np.array(
            [means, stderr, Z_975 * stderr if is_fixed else margin, unknown]
        ).reshape(4, -1)
        return Reading(means, stderr, margin, unknown, planned, parts, terms)
