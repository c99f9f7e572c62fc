"""The interval: chance, widened to hold every other reading that the evidence leaves open.

Nothing here moves the estimate, so nothing here bears on the bound. As in a `Reading`, an array has a value
for every group, and then the job's.
"""

from collections.abc import Iterator

import numpy as np

from clippool.model.result import Doubt, DoubtCause
from clippool.pooling.chance import Z_975, Chance
from clippool.pooling.estimator import Fit
from clippool.pooling.fence import FAR_TYPICALS
from clippool.pooling.reports import WITNESSES
from clippool.pooling.spans import MID, TINY, Floats, Mask, Segments, every, some, total, with_job
from clippool.pooling.verdicts import Verdicts

MAX_FAR_SHARE = 0.2
CLEAR_DEVIATIONS = 4.0
LYING_SHARE = 0.1


class Interval:
    def __init__(self, fit: Fit, judged: Verdicts) -> None:
        self.fit, self.weights = fit, fit.full_weights * fit.kept.here
        self._read = Chance(fit).read
        self.chance = self._read(self.weights)
        self.low, self.high = self.chance.mean - self.chance.margin, self.chance.mean + self.chance.margin
        self.doubts: dict[DoubtCause, Doubt] = {}
        self.other_reading: float | None = None
        self.undecided, self.outvoting = np.zeros((2, len(self.weights)), bool)

        # No test can rule out a bias in P about as large as N's error, so P earns no narrower interval.
        estimates = with_job(fit.means, fit.estimate[MID])
        self._hold("precision", estimates, estimates)
        self._if_cut_are_honest(judged)
        self.excused = fit.kept.here > fit.kept.if_broken
        self._if_cut("workers_counted", self.excused, fit.kept.if_broken)
        self._if_cut("workers_counted", _accomplices(fit, judged), 0.0)
        for apart in _counted_apart(fit, judged):
            self._if_cut("far_counted", apart, 0.0)
        self._if_sole_sources_lie()
        self._if_large_n_is_true(judged)
        self._if_size_follows_score()
        self._if_outvoted()
        self._if_workers_differ()

    def _hold(self, cause: DoubtCause, low: Floats, high: Floats) -> None:
        self.low, self.high = np.minimum(self.low, low), np.maximum(self.high, high)
        mean, margin = float(self.chance.mean[-1]), float(self.chance.margin[-1])
        below, above = mean - margin - float(low[-1]), float(high[-1]) - (mean + margin)
        if below > 0 or above > 0:
            known = self.doubts.get(cause, Doubt(cause, 0.0, 0.0))
            self.doubts[cause] = Doubt(cause, max(below, known.below), max(above, known.above))

    def _consider(self, cause: DoubtCause, undecided: Mask, weights: Floats, is_whole: bool = True) -> None:
        other = self._read(weights)
        self._take(cause, undecided, other.mean, other.margin, is_whole)

    def _take(
        self, cause: DoubtCause, undecided: Mask, means: Floats, margins: Floats, is_whole: bool = True
    ) -> None:
        self._hold(cause, means - margins, means + margins)
        self.undecided |= undecided
        mean, here = float(means[-1]), self.chance.mean[-1]
        if is_whole and (self.other_reading is None or abs(mean - here) > abs(self.other_reading - here)):
            self.other_reading = mean

    def _if_cut(self, cause: DoubtCause, chosen: Mask, kept: Floats | float) -> None:
        if some(chosen):
            self._consider(cause, chosen, np.where(chosen, self.fit.full_weights * kept, self.weights))

    def _if_cut_are_honest(self, judged: Verdicts) -> None:
        cut, survey = judged.of_cut_workers | judged.far, self.fit.fence.survey
        if not some(cut):
            return
        lost = (self.fit.full_weights - self.weights) * np.abs(survey.offset)
        by_workers = total(lost * judged.of_cut_workers) > total(lost * judged.far)
        cause: DoubtCause = "workers_cut" if by_workers else "far_cut"
        self._consider(cause, cut, np.where(cut, self.fit.full_weights, self.weights))
        # Those above may be honest and those below not. A worker's reports go together.
        lean = np.bincount(survey.reports.worker, survey.offset * cut).take(survey.reports.worker)
        if some(above := cut & (lean > 0)) and some(below := cut & ~above):
            for side in (above, below):
                self._consider(
                    cause, side, np.where(side, self.fit.full_weights, self.weights), is_whole=False
                )

    def _if_sole_sources_lie(self) -> None:
        """One odd group that a worker ran alone is a suite. Several, or one and a lie, may be its fault."""
        fit, reports = self.fit, self.fit.fence.survey.reports
        if not fit.appeal:
            return
        holds = 4 * reports.cell_sent > 3 * reports.cells.each(reports.groups.counts)
        held = reports.worker_sum(1.0 * holds).take(reports.worker)
        doubted = (fit.appeal.of_job.level[MID].take(reports.worker) < 0.5) & (held > (fit.kept.trust > 0.5))
        lost = reports.groups.count(doubted & holds.take(reports.cell)) > 0
        if lost.any() and not lost.all():
            # Those groups are then unknown, and are taken to be like the rest.
            rest, share = self._read(self.weights * ~doubted), fit.shares.of_job * ~lost
            mean = float(total(share * rest.mean[:-1]) / total(share))
            means = np.append(np.where(lost, mean, rest.mean[:-1]), mean)
            margins = np.append(rest.margin[:-1], rest.margin[-1] / total(share))
            self._take("workers_counted", doubted, means, margins)

    def _if_large_n_is_true(self, judged: Verdicts) -> None:
        survey, settings = self.fit.fence.survey, self.fit.fence.settings
        if not settings.rollouts_per_shard and settings.weighting != "shards":
            factor = survey.reports.rollouts / survey.size
            if some(large := (factor > 1) & ~judged.lies):
                honest = large & (judged.of_cut_workers | judged.far)
                weights = np.where(honest, self.fit.full_weights, self.weights)
                self._consider("n_clipped", large, np.where(large, factor, 1.0) * weights)

    def _if_size_follows_score(self) -> None:
        """Where quick passes earn a shard more rollouts, the mean by rollout is not the mean by task."""
        survey = self.fit.fence.survey
        if self.fit.fence.settings.weighting == "auto" and survey.size.min() < survey.size.max():
            alike, share = (
                self._read(self.fit.kept.here),
                survey.reports.groups.each(self.fit.shares.of_job),
            )
            error = np.sqrt(total(np.square(share * (alike.terms - self.chance.terms))))
            if abs(alike.mean[-1] - self.chance.mean[-1]) > CLEAR_DEVIATIONS * error + 1e-12 * abs(
                alike.mean[-1]
            ):
                self._hold("sizes", alike.mean - alike.margin, alike.mean + alike.margin)

    def _if_outvoted(self) -> None:
        """A worker that ran much of the job, and disagrees with others too few to have it cut."""
        reports = self.fit.fence.survey.reports
        if not max(reports.count / 3, 10) <= reports.most_sent < reports.count:
            return
        own = reports.worker == reports.sent.argmax()
        rest = self.weights * ~own
        shared = reports.groups.each(reports.groups.sum(rest) > 0)  # a group that it ran alone shows nothing
        if (
            np.count_nonzero(rest) < 2 * WITNESSES
            or not some(own & shared)
            or self.fit.kept.here[own].max() < 0.5
        ):
            return
        rest = np.where(shared, rest, self.weights)
        alone = np.where(reports.groups.each(reports.groups.sum(self.weights * own) > 0), own, True)
        theirs, its = self._read(rest), self._read(self.weights * alone)
        error = np.sqrt(theirs.margin[-1] ** 2 + its.margin[-1] ** 2) / Z_975
        if abs(theirs.mean[-1] - its.mean[-1]) > CLEAR_DEVIATIONS * error:
            self._consider("outvoted", own & shared, rest)
            if np.count_nonzero(reports.sent) > 2 and 2 * reports.most_sent > reports.count:
                self.outvoting = own

    def _if_workers_differ(self) -> None:
        """Shifts too small to pin on any one worker still show in the workers' totals."""
        reports = self.fit.fence.survey.reports
        if reports.most_sent == 1:
            return
        groups, weights, rest = reports.groups, self.weights, self.chance
        if some(self.excused):  # a suite is known to differ, and has a reading of its own
            weights = self.fit.full_weights * self.fit.kept.if_broken
            rest = self._read(weights)
        terms, parts = rest.terms, weights / groups.each(np.maximum(groups.sum(weights), 1e-300))
        sums = np.array([reports.cell_sum(row) for row in (terms, terms * terms, parts, parts * parts)])
        whole = widening = _shift(reports.cells, *sums)
        if len(groups) > 1:
            share = self.fit.shares.of_job
            sums = reports.worker_sum(sums * reports.cells.each(np.array([share, share * share] * 2)))
            whole = _shift(reports.fleet, *sums)
        if some(margin := with_job(widening, whole[0])):
            margin = np.maximum(margin, rest.margin)
            self._hold("workers_differ", rest.mean - margin, rest.mean + margin)


def _shift(workers: Segments, terms: Floats, squares: Floats, parts: Floats, square_parts: Floats) -> Floats:
    """The margin that allows for differences between workers, or 0 where they differ only by chance."""
    by_worker = workers.sum(terms * terms)
    excess, unit = by_worker - workers.sum(squares), workers.max(squares) + 1e-300
    chance = unit * np.sqrt(workers.sum(np.square(squares / workers.each(unit))))
    if not some(differ := excess > CLEAR_DEVIATIONS * chance):
        return np.zeros(len(workers))
    own = workers.sum(square_parts)
    variance = np.maximum(excess, 0) / np.maximum(np.maximum(workers.sum(parts * parts) - own, own), 1e-12)
    by_worker *= workers.counts / np.maximum(workers.counts - 1, 1)
    # Were a tenth of the workers shifted, their variance would be 9 times the squared bias.
    margin: Floats = Z_975 * np.sqrt(by_worker) + np.sqrt(variance * LYING_SHARE / (1 - LYING_SHARE))
    return margin * differ


def _accomplices(fit: Fit, judged: Verdicts) -> Mask:
    """Where several workers are named, others with only far reports on that side may be lying too."""
    survey, reports = fit.fence.survey, fit.fence.survey.reports
    if not fit.fence.has_liars[MID] or reports.workers_among(judged.convicted) < WITNESSES:
        return np.zeros(1, bool)
    all_far = (reports.worker_sum(fit.fence.near[MID]) == 0).take(reports.worker)
    side = np.sign(np.sign(survey.offset[judged.convicted]).sum())
    if some(fit.fence.small[MID]):
        # A few liars set a small group's scale, and so look near. They are still as far out as the convicted.
        level = np.median(np.abs(survey.offset[judged.convicted])) / 2
        as_far = np.bincount(reports.worker, side * survey.offset - level).take(reports.worker) > 0
        all_far |= as_far & reports.groups.each(fit.fence.small[MID])
    accomplices: Mask = all_far & (side * survey.offset > 0) & (fit.kept.here > 1e-6)
    return accomplices


def _counted_apart(fit: Fit, judged: Verdicts) -> Iterator[Mask]:
    """With no workers to judge, counted reports past a gap on one side could be hard tasks or lies.

    A heavy tail has no gap: more of it lies from L/2 to L than beyond L.
    """
    fence, survey, reports = fit.fence, fit.fence.survey, fit.fence.survey.reports
    if every(reports.judged[MID]) or fence.settings.weighting == "shards":  # tasks, as in a log
        return
    each = reports.groups.each
    distance = survey.pull / each(np.where(fence.tied[MID], fence.unit[MID] / 2 + TINY, survey.typical[MID]))
    far = (distance > FAR_TYPICALS) & judged.unexplained & (fit.kept.here > 0.5)
    far &= ~fence.spared[MID] & ~each(reports.judged[MID])
    for side in (survey.offset > 0, survey.offset < 0):
        if WITNESSES <= np.count_nonzero(far & side) <= MAX_FAR_SHARE * reports.count:
            levels, ascending = np.sort(distance[far & side])[::-1], np.sort(distance[side])
            in_gap = ascending.searchsorted(levels) - ascending.searchsorted(levels / 2)
            apart = (3 * in_gap <= np.arange(len(levels))).nonzero()[0]
            if len(apart) and apart[-1] + 1 >= WITNESSES:
                yield side & ~each(reports.judged[MID]) & (distance > levels[apart[-1]] / 2)
