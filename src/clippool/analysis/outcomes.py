"""Counts each task's rollouts that passed, or that scored up to some value, under the job's own doubts."""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from clippool.analysis.compare import figures_of
from clippool.analysis.evaluation import Evaluation
from clippool.model.errors import Invalid
from clippool.pooling.draws import ROUNDING
from clippool.pooling.reports import Floats, Ints, Mask, Range
from clippool.pooling.sampling_error import CLAIM_SLACK
from clippool.pooling.shifts import LYING_SHARE

SECONDS = "seconds"  # stands for how long each rollout ran, unless a metric has that name
COUNT_SLACK = 0.01  # of a pass, for a file's rounding


class Tally(NamedTuple):
    """By shard: `hits` of the `counted` rollouts, and the fewest and most that all which `ran` may have."""

    hits: Floats
    counted: Floats
    ran: Floats
    fewest: Floats
    most: Floats


class Scored(NamedTuple):
    """Single rollouts."""

    shard: Ints
    value: Floats
    is_counted: Mask  # false if its worker was cut from a shard that it shared
    is_sure: Mask  # false also if its worker is in doubt, or if it stands in for a lost draw

    @classmethod
    def plain(cls, shard: Ints, value: Floats) -> "Scored":
        return cls(shard, value, np.ones(len(shard), bool), np.ones(len(shard), bool))

    def only(self, chosen: Mask | Ints) -> "Scored":
        return Scored._make(column[chosen] for column in self)


class Outcomes:
    """The rollouts behind one metric of a judged job. Its arrays are by shard."""

    def __init__(self, job: Evaluation, metric: str | None, doubted: frozenset[str] = frozenset()) -> None:
        self._job, self._is_time = job, metric == SECONDS and SECONDS not in (job.job.spec.metrics or ())
        metric = None if self._is_time else metric
        self.side, self._place = job.scored_side(metric, doubted), job.place_of(metric)
        self.interval = job.judged(doubted).intervals[self._place]
        fit, self._reports = self.interval.fit, self.interval.fit.judge.reports
        reports, self._clip_bound = self._reports, figures_of(job.judged(doubted).result, metric).clip_bound
        self.n, self._ran = self._sum(reports.shard, reports.n), self._sum(reports.shard, reports.rollouts)
        self.variance = self._sum(reports.shard, 1 / reports.precision)  # of each shard's mean
        unlisted = fit.ages.stand_ins.rollouts.draws.unlisted[reports.rows] if fit.ages else 0 * reports.n
        self._unlisted = self._sum(reports.shard, unlisted)  # stand-ins that could be any of its rollouts

    @property
    def limits(self) -> Range:
        return (0.0, math.inf) if self._is_time else self._reports.value_range or (-math.inf, math.inf)

    @cached_property
    def faint_bias(self) -> float:
        """Of the scores, from workers of shared shards that are each off by too little to be named."""
        return shared.faint_bias() if (shared := self.interval.fit.shared) else 0.0

    @property
    def bound_of_correction(self) -> float:
        """The most that one report can move the job's mean through the corrections of its scores.

        Where there are some already, their changes may cancel in the job and not in a part of it.
        """
        if not self.interval.fit.ages:
            return 0.0
        return math.inf if self.side.correction.any() or self._clip_bound is None else self._clip_bound

    def _sum(self, shards: Ints, values: Floats) -> Floats:
        if values is not None and values.dtype == bool:  # counting is far quicker than adding
            shards, values = shards[values], None
        return np.bincount(shards, values, len(self.side.estimate)).astype(float)

    @cached_property
    def _listed(self) -> Scored:
        """Those that the estimator saw one by one, as it does where draws were lost or workers shared."""
        if not (fit := self.interval.fit).ages:
            return Scored.plain(np.zeros(0, np.int64), np.zeros(0))
        rollouts = fit.ages.stand_ins.rollouts
        (slot, report, _), draws, runners = rollouts.scored, rollouts.draws, rollouts.runners
        is_counted, is_sure = np.ones(len(report), bool), ~draws.is_redrawn[slot]
        if shared := fit.shared:
            in_doubt = (shared.suspects.side != 0) | runners.among(fit.judge.survey.settings.doubted)
            is_counted = ~shared.is_cut[slot]
            is_sure &= is_counted & ~(in_doubt[runners.of_slot[slot]] & shared.is_shared[report])
        values = draws.slot_seconds if self._is_time else rollouts.by_slot[0]
        found = Scored(self._reports.shard[report], values[slot].astype(float), is_counted, is_sure)
        if not self._is_time:
            return found
        reports = self._reports  # one of a single rollout has its length as a whole, and not by slot
        whole = Scored.plain(reports.shard, draws.whole_seconds[reports.rows].astype(float))
        whole = whole._replace(is_sure=draws.stand_ins[reports.rows] == 0).only(reports.rollouts == 1)
        return Scored._make(map(np.append, found, whole))

    @cached_property
    def ends(self) -> tuple[Floats, Floats]:
        """The least and the most that each task's own first draws may have scored on average.

        Unlike the side's `low` and `high`, these take nothing from other tasks.
        """
        (least, most), unsure = self.side.extremes, self._listed.only(~self._listed.is_sure)
        total, ran = np.nan_to_num(self.side.estimate) * self.n, np.maximum(self._ran, 1)

        def end(way: int, extreme: float) -> Floats:
            room = self._sum(unsure.shard, np.maximum(way * (extreme - unsure.value), 0.0))
            room += np.clip(way * (extreme * self.n - total) - room, 0.0, self._unlisted * (most - least))
            return (total + way * room + (ran - self.n) * extreme) / ran + way * self.faint_bias

        return end(-1, least), end(1, most)

    def _tally(self, hits: Floats, scored: Floats, rollouts: Scored, is_hit: Mask) -> Tally:
        """Takes the cut and unsure ones among `rollouts` out of these counts."""
        shard, is_cut, is_unsure = rollouts.shard, ~rollouts.is_counted, ~rollouts.is_sure
        sure_hits = np.maximum(hits - self._sum(shard, is_unsure & is_hit) - self._unlisted, 0)
        sure_misses = np.maximum(scored - hits - self._sum(shard, is_unsure & ~is_hit) - self._unlisted, 0)
        counted, ran = scored - self._sum(shard, is_cut), np.maximum(self._ran, scored)
        return Tally(hits - self._sum(shard, is_cut & is_hit), counted, ran, sure_hits, ran - sure_misses)

    @cached_property
    def passes(self) -> Tally | None:
        """None unless the scores are 0 or 1. A few workers' reports that cannot be so are left unscored."""
        trusted, may_lie = self.side.trusted, not self._job.job.spec.own_scores
        return (
            None if (trusted & ~self.is_count).sum() > LYING_SHARE * trusted.sum() * may_lie else self.counts
        )

    @cached_property
    def is_count(self) -> Mask:
        """Which reports' means and errors are those of a count of passes."""
        x, n = np.nan_to_num(self.side.estimate), self.n
        spread, passes = x * (1 - x), np.rint(x * n)
        is_count: Mask = (np.abs(x * n - passes) <= COUNT_SLACK) & (
            spread <= self.variance * n * (1 + CLAIM_SLACK)
        )
        is_count &= (spread == 0) | (spread >= self.variance * (n - 1) * (1 - CLAIM_SLACK))
        return is_count

    @cached_property
    def counts(self) -> Tally:
        """The passes of those reports."""
        n, listed = self.n * self.is_count, self._listed.only(self.is_count[self._listed.shard])
        return self._tally(np.rint(np.nan_to_num(self.side.estimate) * n), n, listed, listed.value == 1)

    @cached_property
    def _known(self) -> Scored:
        found, shards = self._listed.only(~np.isnan(self._listed.value)), np.arange(len(self.n))
        sources = [] if self._is_time else [Scored.plain(shards, self.side.estimate).only(self.n == 1)]
        if own := self._job.singles:
            sources.append(
                Scored.plain(own.shard, own.seconds if self._is_time else own.scores[:, self._place])
            )
        for more in sources:
            is_wanted = (self._sum(found.shard, None) == 0) & (self.n > 0)
            more = more.only(is_wanted[more.shard] & ~np.isnan(more.value))
            found = Scored._make(map(np.append, found, more))
        return found

    @cached_property
    def _known_by_shard(self) -> list[Floats]:
        known = self._known.only(self._known.shard.argsort(kind="stable"))
        return np.split(known.value, known.shard.searchsorted(np.arange(1, len(self.n))))

    def sure_scores(self, shard: int) -> list[float] | None:
        """A task's single scores, unless some are not known, or may not be its first draws'."""
        scores, low, high = self._known_by_shard[shard], self.ends[0][shard], self.ends[1][shard]
        is_whole = len(scores) == self.n[shard] and low == high
        return (
            scores.tolist()
            if is_whole and abs(scores.mean() - low) <= ROUNDING * abs(scores).mean()
            else None
        )

    @cached_property
    def singles(self) -> Scored:
        """Every score that is known by itself. A shard with none counts as missing."""
        found = self._known
        if 2 * len(np.unique(found.shard)) < np.count_nonzero(self.n):
            what = "lengths" if self._is_time else "scores"
            raise Invalid(
                f"a quantile needs the {what} of single rollouts, and {self._job.job.id} has them for "
                f"{len(np.unique(found.shard)):,} of its {np.count_nonzero(self.n):,} counted shards: "
                "send them with report_rollouts, or give a file with a row for each rollout"
                + " and pass --column seconds=NAME"
                * self._is_time
            )
        return found

    @cached_property
    def _scored(self) -> Floats:
        return self._sum(self.singles.shard, None)

    def up_to(self, value: float) -> Tally:
        singles = self.singles
        is_hit = singles.value <= value
        return self._tally(self._sum(singles.shard, is_hit), self._scored, singles, is_hit)
