"""Step 4: tell a suite from broken workers, by the ids of the doubtful shards.

Workers break without regard to the ids that they are dealt. So where the doubtful shards fill a block of ids,
or a stride, that several workers share, a hard or costly suite is the likelier reading. The bound assumes
nothing about this step: it allows for either answer on every report that could regain weight by it.
"""

import math
from typing import Any

import numpy as np

from clippool.pooling.reports import WITNESSES
from clippool.pooling.spans import MID, Floats, Ints, Mask, some
from clippool.pooling.survey import Survey

DOUBTED = 0.25  # the share of its weight that a worker stands to lose
ENOUGH_WITNESSES = 8  # so many do not line up by chance, even if a tenth of the workers are broken
STRIDE_PURITY = 0.8
STRIDES_TRIED = MAX_BANDS = 8
CONSTANT = 0.9  # the share of a worker's reports that are equal


def in_suites(survey: Survey, lost: Floats) -> Mask:
    """Which reports lie in a suite. `lost` is the share of its weight that each stands to lose."""
    reports, sent = survey.reports, np.maximum(survey.reports.sent, 1)

    def mean_of(values: Floats) -> Floats:
        return np.bincount(reports.worker, values, reports.workers) / sent

    mean, doubted = mean_of(survey.offset), (mean_of(lost) > DOUBTED) & reports.named
    excused, may_witness = np.zeros(reports.workers, bool), reports.named
    if some(busy := doubted & reports.busy[MID]):
        # Volume alone makes no worker a liar. One that fails fast gives itself away by one score for all.
        highest = reports.worker_max(reports.cell_max(reports.x), -np.inf).take(reports.worker)
        lowest = -reports.worker_max(reports.cell_max(-reports.x), -np.inf).take(reports.worker)
        constant = np.maximum(mean_of(reports.x == highest), mean_of(reports.x == lowest)) >= CONSTANT
        excused = busy & ~constant & (2 * sent[busy & ~constant].sum() > reports.count)
        may_witness = reports.named & ~(busy & constant)

    for side, lean in ((1, mean), (-1, -mean)):
        accused, witnesses = doubted & (lean > 0), np.zeros(reports.count, np.int64)
        if not some(accused):
            continue
        # Each accused worker needs witnesses that are a quarter to a half as far out as it is.
        nearest = lean[accused].min()
        band = np.frexp(lean / nearest)[1]
        for power in sorted(set(band[accused].tolist()))[:MAX_BANDS]:
            level = math.ldexp(nearest, power - 2)
            alike = (lean > level) & may_witness
            if np.count_nonzero(alike) >= WITNESSES:
                of_alike, own = alike[reports.worker], (alike & accused & (band == power))[reports.worker]
                fits = of_alike | (side * survey.offset > level)
                for pattern in (*_blocks(of_alike, fits), *_strides(reports.shard, of_alike, fits)):
                    found = _witnesses(pattern, reports.worker, of_alike, sent)
                    witnesses = np.maximum(witnesses, own * found)
        if witnesses.max() >= WITNESSES:
            # Among many broken workers a few line up by chance, so each that none explains raises the bar.
            unexplained = int(np.count_nonzero(accused & (mean_of(witnesses >= WITNESSES) < 0.5)))
            excused |= mean_of(witnesses >= min(WITNESSES + 2 * unexplained, ENOUGH_WITNESSES)) >= 0.5
    return excused[reports.worker]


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
        if some(pure):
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
