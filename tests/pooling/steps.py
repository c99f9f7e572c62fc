"""Checks the proof of `clip_bound` step by step: on a neighbour, each quantity must stay within its span."""

from unittest.mock import patch

import numpy as np

from clippool.pooling import estimator
from clippool.pooling.spans import HI, LO, MID

BY_GROUP = {
    "survey": ("centre", "typical", "typical_stray", "absurd_claim"),
    "fence": ("common", "vouched", "limit", "tied", "mostly_tied"),
}


def fits_of(case):
    """The first metric's fit for each cap on n, the actual one first, and what else each fit worked out."""
    fits, real = [], estimator._weigh

    def recorded(fence, kept):
        fit = real(fence, kept)
        fits.append(
            (
                fit,
                fit.estimate.copy(),
                estimator.leash_and_shift(fence, kept, estimator.high_claim(fence.survey)),
            )
        )
        return fit

    with patch.object(estimator, "_weigh", recorded):
        case.pool()
    return [fit for fit in fits if fit[0].fence.survey.reports is fits[0][0].fence.survey.reports]


def within(value, low, high, scale=0.0):
    value, low, high = (np.asarray(one, float) for one in (value, low, high))
    slack = 1e-9 * (np.minimum(np.abs(value), 1e300) + scale) + 1e-140
    return bool(np.all((value >= low - slack) & (value <= high + slack)))


class Proof:
    def __init__(self, case):
        self.case, self.by_cap = case, {fit[0].fence.survey.cap: fit for fit in fits_of(case)}

    def broken_steps(self, index, report):
        there, _, leash_there = fits_of(self.case.with_report(index, report))[0]
        if there.fence.survey.cap not in self.by_cap:
            return ["cap"] if len(self.case.reports) > 2 else []
        here, estimate, leash = self.by_cap[there.fence.survey.cap]
        ours, theirs = here.fence.survey.reports, there.fence.survey.reports
        groups = np.isin(ours.present, theirs.present)
        steps = {"estimate": within(there.estimate[MID], estimate[LO], estimate[HI], np.abs(estimate[MID]))}
        if len(ours.present) == len(theirs.present):
            for part, names in BY_GROUP.items():
                a, b = ((fit.fence if part == "fence" else fit.fence.survey) for fit in (here, there))
                for name in names:
                    span = getattr(a, name)[:, groups]
                    steps[name] = within(getattr(b, name)[MID], span[LO], span[HI])
            steps["judged"] = within(theirs.judged[MID], ours.judged[LO], ours.judged[HI])
            high = estimator.high_claim(here.fence.survey)
            steps["high claim"] = within(there.high_claim, high[LO], high[HI])
        if leash_there and leash_there[0][MID]:
            steps["leash"] = leash is not None and all(
                within(found[MID], span[LO], span[HI]) for span, found in zip(leash, leash_there, strict=True)
            )

        shard = self.case.shards[index]
        touched = {self.case.reports[index][3], report[3] if report else ""} - {""}
        is_touched = np.isin(
            [self.case.reports[self.case.shards.index(one)][3] for one in ours.shard], list(touched)
        )
        kept, others = here.kept, ours.shard != shard
        low = kept.low - is_touched * np.maximum(kept.losing, kept.gaining)
        high = kept.high + is_touched * kept.regained
        steps["kept"] = within(there.kept.here[theirs.shard != shard], low[others], high[others], 1.0)
        return [name for name, holds in steps.items() if not holds]
