"""Step 5: the doubted workers that only ran another suite of tasks, as groups or shard ids show.

    trust = max(trust of step 4, 1 if the worker is excused else 0)

This step never gives weight to an absurd report. The bound assumes only that it excuses the workers of
`Judge.in_far_groups`, so it is free to guess.
"""

import math
from typing import Any

import numpy as np

from clippool.pooling.reports import HUGE, WITNESSES, Floats, Ints, Mask, count, total
from clippool.pooling.survey import HERE
from clippool.pooling.trust import NEAR, Judge

SUSPECT_LOSS = 0.25  # the share of its weight that a worker stands to lose
ENOUGH_WITNESSES = 8  # so many do not line up by chance, even if a tenth of the workers are broken
LEAST_SUITE = 0.01  # of the job, for one or two workers to be taken for part of a suite
STRIDE_PURITY = 0.8
STRIDES_TRIED = MAX_BANDS = 8
CONSTANT = 0.9  # the share of a worker's reports that are equal


def in_groups(judge: Judge, lost: Floats) -> Mask:
    """Which workers their groups account for. `lost` is the share of its weight that each report would lose.

    The group's other workers lie at least half as far the same way, or scatter as far, or there are none.
    """
    survey, reports, fence = judge.survey, judge.reports, judge.fence[HERE]
    own = np.copysign(np.minimum(judge.believable(HERE), fence), survey.offset)
    others = reports.of_others(
        np.ones(reports.count) if (found := judge.absurd[HERE]) is None else 1.0 - found
    )
    theirs, spread = (reports.of_others(values) / np.maximum(others, 1) for values in (own, np.abs(own)))
    is_sole = (others < WITNESSES) & (reports.groups.each(reports.groups.counts) >= 2 * others + WITNESSES)
    is_noisy = (others >= ENOUGH_WITNESSES) & (
        spread > np.maximum(np.abs(own) / 2, NEAR * survey.typical[HERE])
    )
    lean, explained = (reports.worker_sum(lost * x) for x in (own, np.where(is_sole | is_noisy, own, theirs)))
    is_explained = (lean != 0) & (2 * explained * np.sign(lean) >= np.abs(lean))
    return is_explained | (judge.in_far_groups(HERE) > 0)


def in_patterns(judge: Judge, lost: Floats) -> Mask:
    """Which workers' suspect shards fill a block of ids, or a stride, that several workers share.

    Workers break without regard to the ids that they are dealt, so a suite is then the likelier reading.
    """
    survey, reports = judge.survey, judge.reports
    sent, named = np.maximum(reports.sent, 1), reports.workers.named

    def mean_of(values: Floats) -> Floats:
        return reports.worker_sum(values) / sent

    suspect, excused = (mean_of(lost) > SUSPECT_LOSS) & named, np.zeros(len(sent), bool)
    if count(suspect) < WITNESSES and total(lost) < LEAST_SUITE * reports.count:
        return excused
    mean, may_witness = mean_of(survey.offset), named
    if survey.changes > 1 and count(busy := suspect & (mean_of(survey.reference) < 1)):
        # Volume alone makes no worker a liar. One that fails fast gives itself away by one score for all.
        ends = (x == reports.each(reports.worker_max(x, -HUGE)) for x in (reports.x, -reports.x))
        is_constant = np.maximum(*map(mean_of, ends)) >= CONSTANT
        excused = busy & ~is_constant & (2 * sent[busy & ~is_constant].sum() > reports.count)
        may_witness = named & ~(busy & is_constant)

    for side, lean in ((1, mean), (-1, -mean)):
        accused, witnesses = suspect & (lean > 0), np.zeros(reports.count, np.int64)
        if not count(accused):
            continue
        # Each accused worker needs witnesses that are a quarter to a half as far out as it is.
        nearest = lean[accused].min()
        band = np.frexp(lean / nearest)[1]
        for power in sorted(set(band[accused].tolist()))[:MAX_BANDS]:
            level = math.ldexp(nearest, power - 2)
            alike = (lean > level) & may_witness
            if count(alike) >= WITNESSES:
                of_alike, own = alike[reports.worker], (alike & accused & (band == power))[reports.worker]
                fits = of_alike | (side * survey.offset > level)
                for pattern in (*_blocks(of_alike, fits), *_strides(reports.shard, of_alike, fits)):
                    found = _witnesses(pattern, reports.worker, of_alike, sent)
                    witnesses = np.maximum(witnesses, own * found)
        if witnesses.max() >= WITNESSES:
            # Among many broken workers a few line up by chance, so each that none explains raises the bar.
            unexplained = int(count(accused & (mean_of(witnesses >= WITNESSES) < 0.5)))
            excused |= mean_of(witnesses >= min(WITNESSES + 2 * unexplained, ENOUGH_WITNESSES)) >= 0.5
    return excused


def _blocks(of_alike: Mask, fits: Mask) -> list[Ints]:
    """Number each run of reports that fit, and give the others -1. One odd report does not end a run."""
    fits = fits.copy()
    fits[1:-1] |= fits[:-2] & fits[2:]
    run = (~fits).cumsum()
    return [np.where(fits, run, -1)] if _gather(run[of_alike]) else []


def _strides(shard: Ints, of_alike: Mask, fits: Mask) -> list[Ints]:
    """For each common gap between the ids, number the remainders whose reports nearly all fit."""
    ids = np.sort(shard[of_alike])
    gaps = np.concatenate([ids[apart:] - ids[:-apart] for apart in range(1, STRIDES_TRIED + 1)])
    counts = np.bincount(gaps[(gaps > 1) & (gaps <= len(shard) // (2 * WITNESSES))])
    common, patterns = counts.nonzero()[0], []
    strides = common[(-counts[common]).argsort(kind="stable")[:STRIDES_TRIED]]
    for stride in strides[_gather(ids % strides[:, None])].tolist():
        remainder = shard - shard // stride * stride  # twice as fast as %
        members = np.bincount(remainder)
        pure = (np.bincount(remainder, fits) >= STRIDE_PURITY * members) & (members >= 2 * WITNESSES)
        if count(pure):
            patterns.append(np.where(pure[remainder], remainder, -1))
    return patterns


def _gather(parts: Ints) -> Any:
    """Whether any part has enough of the reports to find its witnesses among them."""
    parts.sort()
    return (parts[..., WITNESSES - 1 :] == parts[..., : 1 - WITNESSES]).any(axis=-1)


def _witnesses(pattern: Ints, worker: Ints, of_alike: Mask, sent: Ints) -> Ints:
    """For each report, how many workers bear out its part of the pattern.

    A witness has two reports there, or its only one. Neighbours in a round-robin deal have one in each
    round, which the dealing explains.
    """
    chosen = (pattern >= 0) & of_alike
    pairs, counts = np.unique(pattern[chosen] * len(sent) + worker[chosen], return_counts=True)
    parts = pairs[counts >= np.minimum(sent[pairs % len(sent)], 2)] // len(sent)
    return np.bincount(parts, minlength=pattern.max() + 2)[pattern]
