"""The shards that a result flags, and the workers that it names as suspects.

A shard is `downweighted` if it keeps less than its whole weight, or lost some rollouts. It is `outlying` past
7 typical distances, or past 4.5 if its own error does not explain that. A worker is named under a trust of
0.25.
"""

import numpy as np

from clippool.pooling.doubts import unexplained
from clippool.pooling.interval import Interval
from clippool.pooling.precision import clipped, precision_cap
from clippool.pooling.reports import WITNESSES, Mask, count
from clippool.pooling.survey import ABSURD_N, HERE
from clippool.pooling.trust import FENCE

FEW_REPORTS = 8  # a worker with fewer may just have had a run of odd tasks
OUTLYING = 4.5  # typical distances, for a report that its own error does not explain


def flags(interval: Interval) -> dict[str, Mask]:
    fit, judge = interval.fit, interval.fit.judge
    survey, reports, typical = judge.survey, judge.reports, judge.survey.typical[HERE]
    downweighted, outlying = (fit.kept < 1) | interval.is_thinned, survey.distance > OUTLYING * typical
    if fit.shared:
        downweighted |= fit.shared.is_thinned | fit.shared.is_censored
    if typical <= survey.noise[HERE]:  # every event is far from shards that tie
        outlying = unexplained(fit) & (reports.n > 1) | (survey.distance > judge.fence[HERE])
    elif count(outlying):
        outlying &= unexplained(fit) | (survey.distance > FENCE * typical)

    certain = ~survey.has_claim
    if survey.settings.weighting != "precision" and count(certain):
        # No spread is routine in a single rollout, at an end of the range, or where many shards have none.
        unusual = certain & (reports.n > 1) & (~reports.is_at_an_end | outlying)
        is_rare = count(unusual) < WITNESSES + reports.count // 200
        certain &= downweighted | unusual & is_rare & (survey.distance > survey.noise[HERE])
    is_clipped = certain | (survey.claim > precision_cap(judge, HERE))
    if fit.precision_share:  # the estimate rests on the claims, so every claim that was lowered counts
        is_clipped |= ~survey.has_claim | (survey.claim > clipped(judge, HERE))
    is_redrawn = fit.ages.stand_ins.is_redrawn if fit.ages else downweighted[:0]
    return {
        "precision_clipped": is_clipped,
        "n_clipped": reports.rollouts
        > (np.inf if survey.settings.weighting == "shards" else survey.max_size),
        "downweighted": downweighted,
        "outlying": outlying,
        "undecided": interval.undecided,
    } | ({"redrawn": is_redrawn} if count(is_redrawn) else {})


def accused(interval: Interval) -> Mask:
    """The reports whose workers to name. Thin evidence is enough only with several liars about."""
    fit, survey, reports = interval.fit, interval.fit.judge.survey, interval.fit.judge.reports
    if survey.settings.own_scores:
        return fit.false
    named, convicted = fit.false, fit.convicted & ~fit.absurd
    if count(fit.absurd) == 1:  # no other report is like it
        named = fit.absurd
    if survey.settings.weighting != "shards":
        named = named | (reports.rollouts > ABSURD_N * survey.max_size)
    if 2 * reports.most_sent > reports.count and reports.senders > 2:  # one worker outvoted the rest
        is_suspect = (fit.kept > fit.kept_by_group) | ("outvoted" in interval.doubts)
        named = named | is_suspect & (reports.worker == reports.sent.argmax())
    if not count(convicted):
        return named
    at = convicted.nonzero()[0]
    worker, distance = reports.worker[at], survey.distance[at]
    sent, is_clear = reports.sent[worker], np.ones(len(at), bool)
    if len(set(worker[sent > 1].tolist())) < WITNESSES:
        is_clear = (sent > 2) | (sent == 2) & (distance > OUTLYING * survey.typical[HERE])
        if "workers_differ" in interval.doubts and survey.settings.assignment == "unknown":
            is_clear &= (sent >= FEW_REPORTS) | (distance > fit.judge.fence[HERE])
    # If far more reports were excused than convicted, the rest may be of that suite too: ask for more.
    if fit.kept is not fit.kept_alone and count(fit.kept > fit.kept_alone) > 2 * len(at):
        is_clear &= (sent >= FEW_REPORTS) | (distance > fit.judge.suite_fence(HERE))
    convicted[at] = is_clear
    return named | convicted
