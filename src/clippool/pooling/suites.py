"""Step 4: tell a suite from broken workers, by the ids of the doubtful shards.

Workers break without regard to the ids that they are dealt. So where the doubtful shards fill a block of ids,
or a stride, that several workers share, a hard or costly suite is the likelier reading. The bound assumes
nothing about this step: it allows for either answer on every report that could regain weight by it.
"""

import numpy as np

from clippool.pooling.reports import WITNESSES
from clippool.pooling.spans import Floats, Ints, Mask
from clippool.pooling.survey import Survey

ENOUGH_WITNESSES = 8  # so many do not line up by chance, even if a tenth of the workers are broken
STRIDE_PURITY = 0.8
STRIDES_TRIED = 8


def in_suites(survey: Survey, lost: Floats) -> Mask:
    """Which reports lie in a suite. `lost` is the share of its weight that each stands to lose."""
    reports, found = survey.reports, np.zeros(len(lost), bool)
    offset = survey.offset
    sent = np.maximum(reports.sent, 1)
    mean = np.bincount(reports.worker, offset, reports.workers) / sent
    doubted = np.bincount(reports.worker, lost, reports.workers) / sent > 0.25
    for side in (1, -1):
        accused = doubted & (side * mean > 0)
        if not accused.any():
            continue
        level = np.sort(side * mean[accused])[np.count_nonzero(accused) // 4] / 2
        alike = side * mean > level
        if np.count_nonzero(alike) < WITNESSES:
            continue
        of_alike = alike[reports.worker]
        fits = of_alike | (side * offset > level)
        patterns = [_blocks(fits), *_strides(reports.shard, of_alike, fits)]
        witnesses = np.max(
            [_witnesses(pattern, reports.worker, of_alike, sent) for pattern in patterns], axis=0
        )
        # Among many broken workers a few line up by chance, so each that no pattern explains raises the bar.
        explained = np.bincount(reports.worker, witnesses >= WITNESSES, reports.workers) > sent / 2
        needed = min(WITNESSES + 2 * int(np.count_nonzero(accused & ~explained)), ENOUGH_WITNESSES)
        excused = np.bincount(reports.worker, witnesses >= needed, reports.workers) > sent / 2
        found |= (excused & alike)[reports.worker]
    return found


def _blocks(fits: Mask) -> Ints:
    """Number each run of reports that fit, and give the others -1."""
    return np.where(fits, np.cumsum(~fits), -1)


def _strides(shard: Ints, of_alike: Mask, fits: Mask) -> list[Ints]:
    """For each common gap between the ids, number the remainders whose reports nearly all fit."""
    ids = np.sort(shard[of_alike])
    gaps = np.concatenate([ids[apart:] - ids[:-apart] for apart in range(1, STRIDES_TRIED + 1)])
    counts = np.bincount(gaps[(gaps > 1) & (gaps <= len(shard) // (2 * WITNESSES))])
    patterns = []
    for stride in np.argsort(-counts, kind="stable")[:STRIDES_TRIED]:
        if counts[stride]:
            remainder = shard % stride
            members = np.bincount(remainder)
            pure = (np.bincount(remainder, fits) >= STRIDE_PURITY * members) & (members >= 2 * WITNESSES)
            if pure.any():
                patterns.append(np.where(pure[remainder], remainder, -1))
    return patterns


def _witnesses(pattern: Ints, worker: Ints, of_alike: Mask, sent: Ints) -> Ints:
    """For each report, how many workers bear out its part of the pattern.

    A witness has two reports there, or its only one. Neighbours in a round-robin deal have one in each
    round, which the dealing explains.
    """
    chosen = (pattern >= 0) & of_alike
    pairs, counts = np.unique(pattern[chosen] * len(sent) + worker[chosen], return_counts=True)
    parts = pairs[counts >= np.minimum(sent[pairs % len(sent)], 2)] // len(sent)
    return np.bincount(parts, minlength=pattern.max() + 2)[pattern]
