"""Checks the bound's lemma on a refitted neighbour: each other report's weight lies within its limits."""

from unittest.mock import patch

import numpy as np

from clippool.pooling import bound, counted

SLACK = 1e-9


def _by_shard(reports, values):
    return dict(zip(reports.shard.tolist(), np.broadcast_to(values, reports.count).tolist(), strict=True))


def _watch(case):
    """The first metric's kept shares, and each set of limits that its bound used, by shard."""
    fits, limits, fit, span = [], [], counted.fit, bound._span

    def fitting(*arguments):
        fits.append(fit(*arguments))
        return fits[-1]

    def spanning(survey, trust, keep, *others):
        if survey.reports is fits[0].judge.reports:
            reports, (least, most) = survey.reports, keep
            pairs = zip((least, least, least, most, most), trust[:5], strict=True)
            limits.append([_by_shard(reports, own * reports.each(level)) for own, level in pairs])
        return span(survey, trust, keep, *others)

    with patch.object(counted, "fit", fitting), patch.object(bound, "_span", spanning):
        case.pool()
    return _by_shard(fits[0].judge.reports, fits[0].kept), limits


class Proof:
    def __init__(self, case):
        self.case, (_, self.limits) = case, _watch(case)

    def broken_steps(self, index, report):
        """The shards whose share is outside their limits, under the layout that fits the neighbour best."""
        kept, _ = _watch(self.case.with_report(index, report))
        workers = dict(zip(self.case.shards, (one[3] for one in self.case.reports), strict=True))
        loser, gainer = self.case.reports[index][3] or None, report[3] or None if report else None
        kept.pop(self.case.shards[index], None)

        def is_outside(shard, low, if_losing, if_gaining, high, if_touched):
            if workers[shard] in (loser, gainer):
                low, high = if_losing if workers[shard] == loser else if_gaining, if_touched
            return not low[shard] - SLACK <= kept[shard] <= high[shard] + SLACK

        broken = [[shard for shard in kept if is_outside(shard, *limits)] for limits in self.limits]
        return min(broken, key=len, default=[])
