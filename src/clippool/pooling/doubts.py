"""The readings, or sensitivity scenarios, that the interval holds beside the primary one.

A reading gives some reports another share `kept` of their size s, and has the mean

    sum(s * kept * x) / sum(s * kept)

with a sampling error of its own. One reading believes every report that is not proved false, and the others
leave out one kind of suspect each. Every function named `_if_...` adds the reading that its name states.
"""

import math
from collections.abc import Iterable
from itertools import product

import numpy as np

from clippool.pooling.estimator import Fit
from clippool.pooling.interval import Interval, LazyInterval
from clippool.pooling.passes import product_by, sum_by
from clippool.pooling.proof import EXPLAINED_ERRORS
from clippool.pooling.reports import ALONE, TINY, WITNESSES, Z_975, Floats, Ints, Mask, count, most, total
from clippool.pooling.rollout_doubts import add_rollout_readings
from clippool.pooling.sampling_error import Errors, Reading
from clippool.pooling.shifts import LYING_SHARE, Shifts
from clippool.pooling.suites import ENOUGH_WITNESSES, in_groups
from clippool.pooling.survey import ABSURD_N, HERE, Survey, median, ordered
from clippool.pooling.trust import FAR_MEDIANS, FENCE, NEAR

CLEAR_DEVIATIONS = 4.0
STANDS_OUT = 7.0  # times the median worker's distance from the median worker
VAST_ERROR = 100.0  # times a report's distance: no wild rollout explains that
FAR = 3.0  # typical distances
GATHERED = 3.0  # times the pairs of far reports that chance gives to one worker
BY_CHANCE, MAX_RUN = 0.05, 32  # honest jobs with a worker in doubt, and the most reports that tell
THINNING = 1.5  # times as many scores farther in as next to an end
CELL_ODDS, CELL_MEDIANS = 3.0, 4.0  # a logarithm, which leaves about 1 honest job in 100; in deviations
IN_GROUP_ODDS, IN_GROUP_MEDIANS = 1.0, 3.0  # the same, where only that group's interval is at stake
STUCK_ROOTS = 1.4  # the root of a count varies by a half
MAX_FAR_SHARE = 0.2


def interval_of(fit: Fit, with_groups: bool = True) -> Interval:
    """Unless `with_groups`, it lacks the readings that can only widen a group's interval."""
    interval = Interval(fit) if with_groups else LazyInterval(fit)
    settings, reports = fit.judge.survey.settings, fit.judge.reports
    if fit.precision_share:  # no test rules out a bias in P about as large as N's error
        estimates = interval.groups.with_job(fit.corrected_means, fit.estimate)
        interval.hold("precision", estimates, estimates)
    _if_size_follows_score(interval)
    if settings.own_scores:
        return interval
    _if_doubted_are_broken(interval)
    _if_cut_are_honest(interval)
    add_rollout_readings(interval)
    _if_excused_are_broken(interval)
    _if_sole_sources_are_broken(interval)
    if fit.judge.survey.is_tested:
        _if_workers_differ(interval)
        _if_workers_are_stuck(interval, reports.worker)
        if reports.groups.several and reports.most_sent > 1:
            _if_workers_are_stuck(interval, reports.cell)
            _if_workers_differ_in_a_group(interval, with_groups)
            if with_groups:
                _if_any_worker_is_broken_in_a_group(interval)
        if fit.judge.survey.workers_vote:
            _if_spared_workers_are_broken(interval)
        _if_a_pile_lies(interval)
        (_if_far_reports_gather if fit.judge.survey.workers_vote else _if_far_set_lies)(interval)
    else:
        _if_untested_workers_are_broken(interval)
    return interval


def share_suspects(tested: list[Interval], intervals: Iterable[Interval]) -> None:
    """A worker whose several reports are all suspect in a tested metric may be broken in the others too."""
    found = []
    for own in tested:
        if count(own.suspected):
            by_worker = own.fit.judge.reports.worker_sum
            found.append(
                (own, (by_worker(own.suspected) > 1) & (by_worker(own.fit.kept * ~own.suspected) == 0))
            )
    for (own, is_suspect), other in product(found, intervals):
        if other is not own:
            suspects = other.fit.judge.reports.each(is_suspect) & (other.fit.kept > 0)
            other.consider("workers_counted", suspects, 0.0)


def _if_doubted_are_broken(interval: Interval) -> None:
    """Add the reading without the workers that other jobs have cast doubt on.

    They go out together. Splitting them by their scores here, as `consider` does, would only select noise.
    """
    fit, reports = interval.fit, interval.fit.judge.reports
    if not (names := fit.judge.survey.settings.doubted):
        return
    is_sound = np.ones(len(reports.sent), bool)
    is_sound[reports.workers.among(names)[0]] = False
    kept = fit.kept * reports.each(is_sound)
    if fit.ages:  # unless a report says who ran each rollout, a helper may have run nearly all
        kept = kept * ~fit.ages.stand_ins.rollouts.runners.helpers_among(names)[1][reports.rows]
    if (shared := fit.shared) and count(is_doubted := shared.rollouts.runners.among(names)):
        shift, is_emptied = shared.without(shared.ran_by(is_doubted))
        kept = np.where(shared.is_shared, fit.kept * ~is_emptied, kept)
        if most(kept):
            interval.consider_rollouts("workers_doubted", shift, kept)
            return
    if count(kept < fit.kept):
        interval.other_kept.append(kept)
        if most(kept):
            interval.hold_reading("workers_doubted", interval.read(kept, fit.full))
        else:
            interval.hold("workers_doubted", *(end + 0 * interval.low for end in interval.possible[0]))


def _if_cut_are_honest(interval: Interval) -> None:
    fit, survey, reports = interval.fit, interval.fit.judge.survey, interval.fit.judge.reports
    unproved = ~fit.false
    if survey.settings.assignment == "random":  # a fair deal cannot have given a worker the hard shards
        unproved &= fit.trust >= 0.5
    if count(cut := unproved & (fit.kept < 1)):
        lost = (1 - fit.kept[cut]) * survey.distance[cut]
        interval.consider(
            "workers_cut" if 2 * total(lost * (fit.trust[cut] < 1)) > total(lost) else "far_cut", cut, 1.0
        )
    if survey.settings.rollouts_per_shard or survey.settings.weighting == "shards":
        return
    large = (reports.rollouts > survey.size) & unproved
    if count(large) and count(large := large & (reports.rollouts <= ABSURD_N * survey.cap)):
        full = fit.full * np.where(large, reports.rollouts / survey.size, 1.0)
        if survey.settings.weighting == "precision":
            full = np.where(large & survey.has_claim, np.minimum(reports.precision, full), full)
        interval.consider_sizes(large, full)


def _if_size_follows_score(interval: Interval) -> None:
    """Where quick passes earn a shard more rollouts, the mean by rollout is not the mean by task."""
    fit, survey = interval.fit, interval.fit.judge.survey
    if survey.settings.weighting == "auto" and count((survey.size != survey.size[0]) & (fit.kept > 0)):
        primary, alike = interval.primary, interval.read(fit.kept, 1.0)
        terms = survey.reports.groups.each(primary.planned) * (alike.terms - primary.terms)
        error = CLEAR_DEVIATIONS * math.sqrt(total(terms * terms)) + 1e-12 * abs(fit.estimate)
        if abs(interval.groups.of_job(alike.mean - primary.mean)) > error:
            interval.hold_reading("sizes", alike)


def _if_excused_are_broken(interval: Interval) -> None:
    """Add the reading in which the workers that step 5 excused are broken after all.

    It always applies to those that shard ids excused. It applies to those that a declared group excused
    only if the group has few workers, or the job has liars.
    """
    fit, judge, reports = interval.fit, interval.fit.judge, interval.fit.judge.reports
    if fit.kept is fit.kept_alone and not judge.liars[HERE]:
        return
    survey, suspects, convicted = judge.survey, fit.kept > fit.kept_by_group, fit.convicted
    by_group = fit.kept_by_group > fit.kept_alone
    kept, groups = fit.kept_alone, reports.groups
    if count(by_group):
        has_few = groups.sum(1 / np.bincount(reports.cell)[reports.cell]) < ENOUGH_WITNESSES
        is_constant = groups.max(reports.x) == -groups.max(-reports.x)  # as when neighbours fail together
        parts, level = (
            interval.primary.parts,
            groups.each(groups.of_groups(interval.primary.mean) - survey.centre),
        )
        is_disputed = (
            2 * reports.of_others(parts * survey.offset) * level < reports.of_others(parts) * level * level
        )
        unvouched = interval.alone | groups.each(has_few & is_constant & (groups.counts > 1))
        unvouched = by_group & (unvouched | is_disputed & groups.each(has_few))
        unvouched = reports.each(reports.worker_sum(unvouched) > 0)
        suspects, kept = suspects | unvouched, kept * ~unvouched
    if count(reports.worker_sum(convicted)) >= WITNESSES:
        # Where several workers are cut, others that lie over half as far out on that side may be lying too.
        outward = survey.offset * np.sign(total(np.sign(survey.offset) * convicted))
        if count(by_group):
            suspects |= by_group & (outward > 0) & groups.each(has_few)
        if judge.liars[HERE]:
            as_far = reports.worker_sum(outward - np.median(outward[convicted]) / 2) > 0
            alike = reports.each(as_far | (judge.nearest > NEAR * survey.typical[HERE])) & ~by_group
            alike &= reports.each(reports.worker_sum(outward) > 0)
            suspects, kept = suspects | alike & (fit.kept > 0), kept * ~alike
    interval.consider("workers_counted", suspects, kept)


def _if_spared_workers_are_broken(interval: Interval) -> None:
    """A worker whose reports are all far may be broken, though chance makes too many such to cut it."""
    fit = interval.fit
    trust, reports = fit.judge.doubted(), fit.judge.reports
    if fit.judge.survey.settings.strata and reports.groups.several and isinstance(trust, np.ndarray):
        trust = np.maximum(trust, in_groups(fit.judge, 1 - reports.each(trust)))
    trust = reports.each(trust)
    interval.consider("workers_counted", trust < fit.kept_alone, trust)


def _if_sole_sources_are_broken(interval: Interval) -> None:
    """A group that one worker ran is that worker's word. The one that would matter most may be wrong."""
    reports = interval.fit.judge.reports
    if not reports.groups.several or reports.senders < WITNESSES or reports.most_sent < WITNESSES:
        return
    if not count(interval.alone):
        return
    sizes = reports.groups.each(reports.groups.counts)
    share = interval.alone * interval.primary.parts * reports.groups.each(interval.primary.planned)
    apart = _stand_out(reports.worker_sum(share * reports.x), reports.worker_sum(share))
    interval.consider("workers_counted", reports.each(apart), 0.0)
    if count(alone := interval.alone & (sizes >= WITNESSES)):  # any deal gives some pairs to one worker
        for end in interval.possible[0]:
            worst = reports.worker_sum(alone * share * np.abs(reports.x - end)).argmax()
            interval.consider("workers_counted", alone & (reports.worker == worst), 0.0)


def _stand_out(sums: Floats, weights: Floats) -> Mask:
    """Which workers' means lie far from the median worker's, beside the differences among the rest."""
    means, present = sums / (weights + TINY), weights > 0
    apart = np.abs(means - np.median(means[present])) * np.sqrt(weights)
    return apart > STANDS_OUT * np.median(apart[present])


def _if_workers_differ(interval: Interval) -> None:
    """Shifts that no test cut a worker for still show in the workers' totals."""
    fit, reports = interval.fit, interval.fit.judge.reports
    if reports.most_sent in (1, reports.count) or (fit.shared and fit.shared.is_mixed):
        return
    # A suite that shard ids show is known to differ, and has a reading of its own.
    kept = fit.kept_by_group
    other = None if fit.kept is kept else interval.read(kept, fit.full)
    if not (shifts := _clear_shifts(fit.judge.survey, other or interval.errors)):
        return
    rest = other or interval.primary
    # Workers that stand out from the rest's differences, or one that ran much of the job, may be broken.
    share = reports.groups.each(rest.planned)
    is_apart = _stand_out(*(reports.worker_sum(share * own) for own in (rest.terms, rest.parts)))
    is_apart = reports.each(is_apart) & (kept > 0)
    is_busy = (
        (reports.worker == reports.sent.argmax()) & (kept > 0) & (3 * reports.most_sent >= reports.count)
    )
    if count(suspects := is_busy if count(is_busy) else is_apart) and count(kept * ~suspects):
        interval.consider("outvoted" if count(is_busy) else "workers_counted", suspects, 0.0)
        if not count(is_busy):
            rest = interval.read(kept := kept * ~suspects, fit.full)
            shifts = _clear_shifts(fit.judge.survey, rest)
    if shifts:
        margin = shifts.margin(rest.stderr, reports.groups.of_job(rest.stderr))
        # A shift shows only in the rollouts that owners ran, and as many of their helpers may have it.
        bias = shifts.bias / (fit.shared.owners_share if fit.shared else 1.0)
        margin = np.maximum(margin + bias, rest.margin)
        interval.differing = kept >= 1
        below, above = (margin + np.maximum(own - rest.margin, 0.0) for own in (rest.below, rest.above))
        interval.hold("workers_differ", rest.mean - below, rest.mean + above)


def _clear_shifts(survey: Survey, reading: Reading | Errors) -> Shifts | None:
    """The differences between workers. None if they differ only by chance."""
    reports = survey.reports
    share = reports.groups.each(reading.planned)
    found = Shifts.of(
        reports.worker, len(reports.sent), reports.senders, share * reading.terms, share * reading.parts
    )
    by_chance = max(found.squares - found.fourths, 0.0)
    return None if found.excess <= CLEAR_DEVIATIONS * math.sqrt(by_chance) + 1e-9 else found


def _if_workers_differ_in_a_group(interval: Interval, with_groups: bool) -> None:
    """A worker may be broken for one suite alone, which its total over the job hides.

    Its part of a group is tested as a random draw from that group. Bernstein's form allows for a long tail.
    """
    fit, survey, groups = interval.fit, interval.fit.judge.survey, interval.groups
    cell, parts, terms = survey.reports.cell, interval.errors.parts, interval.errors.terms
    error = np.sqrt(groups.sum(terms * terms))
    is_rounding = error <= 1e-12 * groups.max(np.abs(survey.reports.x) * (parts > 0)) + survey.noise[HERE]
    terms = terms * groups.each(~is_rounding / (error + TINY))
    pull, sent = np.bincount(cell, terms), np.bincount(cell, fit.kept)
    if not (tests := count(is_tested := (sent >= WITNESSES) & (pull != 0))):
        return
    group = np.empty(len(sent), np.int64)  # of each cell
    group[cell] = groups.each(np.arange(len(error)))
    shares = (np.bincount(cell, own) / (groups.sum(own) + TINY)[group] for own in (fit.kept, parts * parts))
    variance, cubes = np.maximum(*(share * (1 - share) for share in shares)), terms * terms * terms
    tails = (groups.sum(np.maximum(own, 0.0))[group] for own in (cubes, -cubes))
    squares = is_tested * pull * pull / (variance + np.abs(pull) * np.where(pull > 0, *tails) / 3 + 1e-9)
    limit = 2 * (CELL_ODDS + 0.7 * tests.bit_length())
    if not with_groups and most(squares) <= limit:
        return
    usual = float(median(squares[is_tested]))
    if survey.settings.assignment != "random":  # where all workers differ, they were dealt other tasks
        limit = max(limit, CELL_MEDIANS * CELL_MEDIANS * usual)
    is_tested = is_tested[cell] & (fit.kept > 0)  # from here on by report, and not by cell
    pull, squares = pull[cell], squares[cell] * is_tested
    # One that is far off makes the group's others look off the other way.
    is_farthest = 2 * squares > groups.each(groups.max(squares))
    for side in pull > 0, pull < 0:
        interval.consider("workers_counted", is_farthest & (squares > limit) & side, 0.0)
    if not with_groups:
        return
    # A group's own interval need not allow for the many chances that all the other groups' parts have.
    cells = groups.each(groups.sum(is_tested / np.bincount(cell)[cell]))
    own_limit = 2 * (IN_GROUP_ODDS + 0.7 * np.frexp(cells + 0.5)[1])
    if survey.settings.assignment != "random":
        own_limit = np.maximum(own_limit, IN_GROUP_MEDIANS * IN_GROUP_MEDIANS * usual)
    for side in pull > 0, pull < 0:
        interval.consider_in_groups(is_farthest & (squares > own_limit) & side)


def _if_any_worker_is_broken_in_a_group(interval: Interval) -> None:
    """Allow each group for a bias b as large as any one worker's effect on its mean.

    A worker that fails some of one suite's tasks can pass every test, and yet move that group by a few
    standard errors. A margin m becomes hypot(m, 1.96 b), or m + b if that is less.
    """
    primary, groups, cell = interval.primary, interval.groups, interval.fit.judge.reports.cell
    sent, share, pull = (np.bincount(cell, own) for own in (interval.fit.kept, primary.parts, primary.terms))
    if count(is_open := (sent >= WITNESSES) & (share <= ALONE)):
        moved = (is_open * pull / np.maximum(1 - share, 1 - ALONE))[cell]
        bias = [np.append(np.maximum(groups.max(own), 0.0), 0.0) for own in (moved, -moved)]
        margin = np.array([primary.below, primary.above])
        below, above = np.minimum(np.sqrt(margin * margin + Z_975 * Z_975 * np.square(bias)), margin + bias)
        interval.hold("workers_counted", primary.mean - below, primary.mean + above)


def _if_far_reports_gather(interval: Interval) -> None:
    """Workers that lie on only some shards get votes, and so raise the fence for their own lies.

    Hard tasks scatter. Far reports that share a worker much more often than by chance may all be lies.
    """
    fit, survey, reports = interval.fit, interval.fit.judge.survey, interval.fit.judge.reports
    fence, in_suite = FENCE * survey.typical[HERE], fit.kept > fit.kept_alone
    for least in fence, FAR * survey.typical[HERE], NEAR * survey.typical[HERE]:
        if survey.distances[-WITNESSES] <= least:
            continue
        level = max(least, survey.distances[-1 - int(LYING_SHARE * reports.count)])
        far = (survey.distance > level) & (fit.kept > 0)
        if reports.groups.several:  # a far group accounts for them, unless it is one worker's word
            far &= interval.alone & (not survey.settings.strata) | (
                survey.distance > FAR_MEDIANS * reports.groups.each(fit.judge.medians(HERE))
            )
        # A suite's reports gather in any case, and have a reading of their own.
        own, sent = reports.worker_sum(far & ~in_suite if least < fence else far), reports.sent
        pairs, share = total(own * (own - 1)), total(own) / reports.count
        usual = share * share * total(sent * (sent - 1))
        if (
            pairs
            > min(GATHERED * usual, 1.5 * usual + 2 * CLEAR_DEVIATIONS * math.sqrt(usual)) + 2 * WITNESSES
        ):
            interval.consider("workers_counted", far, 0.0)
        if level > least:
            break


def _if_workers_are_stuck(interval: Interval, owner: Ints) -> None:
    """A broken worker often sends the least score, or the most, every time. Honest shards may have it too.

    Those that sent nothing else are in doubt if there are more of them, or with more reports, than by chance.
    `owner` numbers each report's worker, or that worker's part of its group.
    """
    fit, reports, groups = interval.fit, interval.fit.judge.reports, interval.groups
    ascending, sent = fit.judge.survey.ascending, np.bincount(owner)
    for end, following in (ascending[:2], ascending[:-3:-1]) if len(ascending) > 1 else ():
        if end != following:
            continue
        is_end = reports.x == end
        if not count(is_stuck := (sent > 1) & (sum_by(owner, is_end, len(sent)) == sent)):
            continue
        chance = groups.each(groups.sum(1.0 * is_end) / groups.counts)
        probability = product_by(owner, chance, len(sent)) * (sent > 1)
        # For each, how many workers that are at most as likely to be stuck would be so by chance.
        ranked, own = ordered(probability), ordered(probability[is_stuck])
        expected = ranked.cumsum()[ranked.searchsorted(own, "right") - 1]
        are_many = np.sqrt(np.arange(1, len(own) + 1)) - np.sqrt(expected) > STUCK_ROOTS
        if count(are_many) or expected[0] < BY_CHANCE / 10:
            is_stuck &= probability <= own[are_many.nonzero()[0].max(initial=0)]
            interval.consider("workers_counted", is_stuck[owner] & (fit.kept > 0), 0.0)


def _if_a_pile_lies(interval: Interval) -> None:
    """Broken workers that ran one shard each pass every test of workers, but pile up at an end of the scores.

    Honest scores do so too where they thicken toward that end. A pile is in doubt where they thin out.
    """
    fit, survey, reports = interval.fit, interval.fit.judge.survey, interval.fit.judge.reports
    if survey.settings.is_look:  # a look makes its own room for lies
        return
    # Single rollouts often pile up at an end, as ratings do.
    is_lone = reports.each(reports.workers.named & (reports.sent == 1)) & (reports.n > 1)
    if 2 * count(is_lone) <= reports.count:
        return
    for way in (-1, 1):
        inward = most(way * survey.offset) - way * survey.offset
        pile, depth = inward == 0, most(way * survey.offset)
        if not WITNESSES <= count(pile) <= MAX_FAR_SHARE * reports.count:
            continue
        edge = max(depth / 4, -most(-inward[~pile])) * (1 + 1e-9)
        near, beyond = inward[~pile & (inward <= edge)], count((inward > edge) & (inward <= 3 * edge)) / 2
        commonest = most(np.unique(np.rint(near / edge * 1e6), return_counts=True)[1])
        stands_out = math.sqrt(count(pile)) > math.sqrt(commonest) + max(
            STUCK_ROOTS, math.sqrt(commonest) / 2
        )
        if stands_out and edge < 0.75 * depth and beyond > THINNING * len(near):
            if reports.groups.several:  # a group that lies there accounts for its own
                pile &= reports.groups.each(2 * reports.groups.sum(1.0 * pile) < reports.groups.counts)
            interval.consider("far_counted", pile & is_lone & (fit.kept > 0), 0.0)


def _if_untested_workers_are_broken(interval: Interval) -> None:
    """In a metric that tests no worker, one that stands far apart may be a slow machine, or may be wrong."""
    fit, survey, reports = interval.fit, interval.fit.judge.survey, interval.fit.judge.reports
    if reports.senders < WITNESSES or reports.most_sent == 1:
        return
    is_far = survey.distance > STANDS_OUT * survey.distances[reports.count // 2] + survey.noise[HERE]
    if reports.groups.several:
        is_far &= survey.distance > FAR_MEDIANS * reports.groups.each(fit.judge.medians(HERE))
    # A worker is in doubt if all its reports are far, and chance would give no worker so many.
    sent, share = reports.sent, count(is_far) / reports.count
    by_chance = reports.senders * np.cumprod(np.full(MAX_RUN, share))
    is_apart = (reports.worker_sum(is_far) == sent) & (by_chance.take(sent - 1, mode="clip") < BY_CHANCE)
    interval.consider("workers_counted", reports.each(is_apart) & (fit.kept > 0), 0.0)


def _if_far_set_lies(interval: Interval) -> None:
    """With no workers to test, counted reports past a gap on one side could be hard tasks or lies.

    A heavy tail has no gap: more of it lies from L/2 to L than beyond L.
    """
    fit, survey, reports = interval.fit, interval.fit.judge.survey, interval.fit.judge.reports
    if survey.distances[-1] <= FAR * survey.typical[HERE]:
        return
    distance = survey.distance
    far = (unexplained(fit) | (survey.error > VAST_ERROR * distance)) & (fit.kept > 0.5)
    if survey.is_tied((reports.count + 1) // 2, HERE):  # then any score within the range is the finding
        far &= ~reports.are_pass_rates() & (reports.value_range is None)
    far &= distance > FAR * survey.typical[HERE]
    if reports.groups.several:  # a far set that is a group of its own is no surprise
        far &= 2 * np.abs(reports.x - reports.groups.each(interval.reference)) > np.abs(survey.offset)
    for side in (survey.offset > 0, survey.offset < 0):
        if WITNESSES <= count(far & side) <= MAX_FAR_SHARE * reports.count:
            levels, ascending = ordered(distance[far & side])[::-1], ordered(distance[side])
            in_gap = ascending.searchsorted(levels) - ascending.searchsorted(levels / 2)
            apart = (3 * in_gap <= np.arange(len(levels))).nonzero()[0]
            if len(apart) and apart[-1] + 1 >= WITNESSES:
                interval.consider("far_counted", side & (distance > levels[apart[-1]] / 2), 0.0)


def unexplained(fit: Fit) -> Mask:
    """The reports that are farther out than their own error accounts for."""
    survey = fit.judge.survey
    return survey.distance > EXPLAINED_ERRORS * survey.error + survey.noise[HERE]
