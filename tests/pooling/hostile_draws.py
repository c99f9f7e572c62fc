"""Awkward reports that also tell of their draws, and changes that lie in their lengths, scores and losses."""

import math
from dataclasses import replace

import numpy as np

from clippool.model.provenance import EVERY_ROLLOUT, LostDraw, Provenance, pack_seconds
from tests.pooling.hostile import Changes, brittle_case, extreme_case, hostile_case

CAUSES = ["preempted"] * 6 + ["slow_worker", "crashed", "overdue"]
ODD = [0.0, -0.0, -1.0, 1e-40, 1e9, 3e38, math.inf, math.nan]
MAX_LISTED = 25


def made_up(rng, report, settings, *, whole, lost, length, wild=1.0):
    """A provenance that fits the report, with about `lost` lost draws for each score."""
    x, n = report[0], int(min(report[2], MAX_LISTED))
    low, high = settings.get("value_range", (-math.inf, math.inf))
    apart = np.sort(rng.standard_normal(n) ** rng.choice([1, 5])) * rng.choice([-1, 1, 1, 1])
    apart = (apart - apart.mean()) * wild
    room = [(end - x) / own for end, own in ((low, apart.min()), (high, apart.max())) if own]
    scores = np.clip(x + apart * min([1, *room]), low, high)
    draws = 1 if whole else n
    losses = [
        LostDraw(
            EVERY_ROLLOUT if whole else int(rng.integers(n)), CAUSES[rng.integers(len(CAUSES))], length()
        )
        for _ in range(rng.poisson(lost * draws))
    ]
    seconds = pack_seconds(sorted(length() for _ in range(draws)))
    scores = scores.repeat(2 if "metrics" in settings else 1).tobytes()
    return Provenance(report[3], lost=tuple(losses), seconds=seconds, scores=scores)


def case_with_draws(rng, kind=None):
    kind = rng.choice(3, p=[0.6, 0.3, 0.1]) if kind is None else kind
    case = [lambda rng: hostile_case(rng, (3, 4, 8, 20, 50, 100, 200)), brittle_case, extreme_case][kind](rng)
    case = case[0] if kind == 2 else case
    telling = rng.choice([1, 1, 1, 0.5, 3 / len(case.reports)])
    whole, lost, digits = rng.choice([0, 0, 0.3, 1]), rng.choice([0, 0.02, 0.2, 0.2, 1.5]), rng.choice([0, 6])

    def told(report):
        fields = {"whole": rng.random() < whole, "length": lambda: round(rng.lognormal(1, 1), digits)}
        return *report, made_up(rng, report, case.settings, lost=lost, **fields)

    return replace(case, reports=[told(one) if rng.random() < telling else one for one in case.reports])


class LyingChanges(Changes):
    """Each new report also makes up its draws, whose lengths may be equal, vast, or no numbers at all."""

    def valid(self, report):
        rng, report = self.rng, super().valid(report[:4])
        usual = 10 ** rng.uniform(-1, 2.5)
        lengths = [
            lambda: usual,
            lambda: usual * rng.lognormal(0, 2),
            lambda: float(rng.choice([*ODD, usual])),
        ]
        fields = {
            "whole": rng.random() < 0.3,
            "lost": rng.choice([0, 1, 2, 4]),
            "wild": 10 ** rng.uniform(-1, 4),
        }
        length = lengths[rng.choice(3, p=[0.3, 0.6, 0.1])]
        return *report, made_up(rng, report, self.case.settings, length=length, **fields)
