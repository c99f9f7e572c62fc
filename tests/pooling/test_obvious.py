"""The estimator against a slow, obvious reading of its steps 1 and 3 to 6, one report at a time.

Its jobs were dealt at random, so only groups can excuse a worker.
It takes the layout and the absurd reports as the estimator found them.
"""

import math
from collections import defaultdict
from dataclasses import replace
from statistics import median
from unittest.mock import patch

import numpy as np
import pytest

from clippool.pooling import counted
from clippool.pooling.scramble import scrambled
from clippool.pooling.survey import layouts
from tests.pooling.hostile import brittle_case, hostile_case

pytestmark = pytest.mark.slow


def top(values, rank):
    return sorted(values, reverse=True)[rank - 1] if rank <= len(values) else 0


def fade(value, start, end):
    return min(max((end * start - value) / ((end - 1) * start), 0), 1)


class Obvious:
    def __init__(self, case, cap, quota, workers_vote, absurd):
        self.settings, self.cap, self.workers_vote, self.absurd = case.settings, cap, workers_vote, absurd
        self.x, precisions, ns, names = zip(*case.reports, strict=True)
        self.k, self.quota = len(self.x), quota
        self.groups = list(case.settings.get("groups", {"": range(self.k)}).values())
        self.workers = defaultdict(list)
        for shard in (shard for group in self.groups for shard in group):
            self.workers[names[shard] or shard].append(shard)
        by_shard = case.settings.get("weighting") == "shards"
        self.size = [
            min(n, 1 if by_shard else case.settings.get("max_rollouts_per_shard") or cap) for n in ns
        ]
        roots = [math.sqrt(min(size, cap)) for size in self.size]

        place = scrambled(np.arange(self.k)).tolist()
        samples = (sorted(own, key=place.__getitem__) for own in self.workers.values())
        self.usual = [shard for own in samples for turn, shard in enumerate(own) if turn < quota]
        self.centre = median(self.x[shard] for shard in self.usual)
        self.d = [root * abs(x - self.centre) for root, x in zip(roots, self.x, strict=True)]
        self.error = [root / math.sqrt(precision) for root, precision in zip(roots, precisions, strict=True)]
        self.rounding = 1e-13 * math.sqrt(cap) * abs(self.centre) + 1e-150
        self.typical = max(
            top([self.d[shard] for shard in self.usual], max(len(self.usual) // 4 + 1, 2)),
            top([self.error[shard] for shard in self.usual], max((len(self.usual) + 1) // 2, 2)),
            self.rounding,
        )
        self.believable = [0 if shard in absurd else d for shard, d in enumerate(self.d)]
        several = [own for own in self.workers.values() if len(own) > 1]
        self.votes = [
            max(self.believable[shard] for shard in own)
            for own in several
            if self.nearest(own) <= self.typical
        ]
        self.liars = max(sum(self.nearest(own) > 1.55 * self.typical for own in several) - 6, 0)

    def nearest(self, own):
        return min(self.d[shard] for shard in own)

    def gather(self, level):
        voters = [own for own in self.workers.values() if len(own) > 1 and self.nearest(own) <= self.typical]
        far = [sum(self.believable[shard] > level for shard in own) for own in voters]
        some, again, fleet = sum(one > 0 for one in far), sum(one > 1 for one in far), len(self.workers)
        return 0 < some <= 5 * again and some**2 <= fleet * min(again / 2.5, again**2 / 10)

    def vouched(self):
        if self.workers_vote:
            gathered = [
                level * self.typical / 2.5 for level in (30, 300) if self.gather(level * self.typical)
            ]
            return min([top(self.votes, 3 + self.liars // 2), *gathered])
        third, common = top(self.believable, 3), 3 * top(self.believable, 3 + self.k // 100)
        explained = [min(d, 4 * error) for d, error in zip(self.believable, self.error, strict=True)]
        return third if third <= common else max(common, top(explained, 3))

    def fence(self):
        fence, ends = max(7 * self.typical, 2.5 * self.vouched()), self.settings.get("value_range")
        untied = sum(d > self.rounding for d in self.d)
        if untied >= (self.k + 1) // 2:
            return fence
        if ends or 0 <= self.centre <= 1:
            return max(fence, math.sqrt(self.cap) * (ends[1] - ends[0] if ends else 1))
        return max(fence, 4 * max(abs(self.centre), 1) / math.sqrt(self.cap)) if untied < 7 else fence

    def level(self, reports):
        rank = 3 + len(self.usual) // (25 if reports > 2 else 200)
        if reports <= 2 and sum(d > self.rounding for d in self.d) < max(self.k // 4 + 1, 2):
            rank = min(rank, max(len(self.usual), min(self.k, 32)) // 32)
        level = max(top(self.votes, rank) if rank else 1e70, 1.55 * self.typical)
        if reports > 1:
            return level
        return max(1.2 * self.vouched(), 2.5 * self.typical, level) if self.liars else 1e70

    def rank_deviations(self, own):
        ranks = sum(np.sign(self.x[shard] - self.x[other]) for shard in own for other in self.usual)
        return abs(ranks) / len(own) / len(self.usual) * math.sqrt(3 / (1 / len(own) + 1 / len(self.usual)))

    def kept(self):
        deviations = {name: self.rank_deviations(own) for name, own in self.workers.items()}
        limit = max(4.2, 4 * top(list(deviations.values()), len(deviations) // 2 + 1))
        kept, fence, enough = [0] * self.k, self.fence(), min(max(math.sqrt(self.k) / 3, 7), 14)
        for name, own in self.workers.items():
            trust = fade(deviations[name], limit, 1.3) if len(own) >= enough else 1
            if self.workers_vote:
                trust = min(trust, fade(self.nearest(own), self.level(len(own)), 1.3))
            for shard in set(own) - self.absurd:
                kept[shard] = trust * fade(self.d[shard], fence, 2)
        if len(self.groups) > 1 and any(kept[shard] < 1 for shard in set(range(self.k)) - self.absurd):
            excused, wider = (
                [own for own in self.workers.values() if self.is_excused(own, kept, fence)],
                self.wider(),
            )
            for shard in {shard for own in excused for shard in own} - self.absurd:
                kept[shard] = fade(self.d[shard], wider, 2)
        return kept

    def median_distance(self, group):
        return top([self.d[shard] for shard in group], len(group) // 2 + 1)

    def is_excused(self, own, kept, fence):
        def pull(shard):
            return math.copysign(min(self.believable[shard], fence), self.x[shard] - self.centre)

        lean = explained = usual = 0
        for shard in own:
            group = next(group for group in self.groups if shard in group)
            others = [pull(one) for one in group if one not in own and one not in self.absurd]
            is_sole = len(others) < 3 and len(group) >= 2 * len(others) + 3
            is_noisy = len(others) >= 8 and np.abs(others).mean() > max(
                abs(pull(shard)) / 2, 1.55 * self.typical
            )
            lost = 0 if shard in self.absurd else 1 - kept[shard]
            lean += lost * pull(shard)
            explained += lost * (pull(shard) if is_sole or is_noisy else sum(others) / max(len(others), 1))
            middle = self.median_distance(group)
            usual += len(group) >= 20 and middle > 1.55 * self.typical and self.d[shard] <= 3 * middle
        return (lean and explained / lean >= 0.5) or (self.quota == math.inf and 2 * usual > len(own))

    def wider(self):
        farthest = [max(self.believable[shard] for shard in own) for own in self.workers.values()]
        common = max(top(self.d, 3 + self.k // 100), *map(self.median_distance, self.groups))
        return max(self.fence(), 2.5 * top(farthest, 3), 2.5 * min(top(farthest, 2), 3 * common))

    def mean(self, kept):
        means, shares = [], []
        for group in self.groups:
            if weight := sum(self.size[shard] * kept[shard] for shard in group):
                means.append(sum(self.size[shard] * kept[shard] * self.x[shard] for shard in group) / weight)
                usual = weight / sum(kept[shard] for shard in group)
                planned = 1 if self.settings["equal_groups"] else usual * len(group)
                shares.append(planned * min(sum(kept[shard] for shard in group), 1))
        return np.average(means, weights=shares)


@pytest.mark.parametrize("seed", range(4))
def test_the_obvious_pooler_agrees(seed):
    rng, real, fits, with_cuts = np.random.default_rng(seed), counted.fit, [], 0

    def fitting(*arguments):
        fits.append(real(*arguments))
        return fits[-1]

    for _ in range(150):
        case = hostile_case(rng) if seed % 2 else brittle_case(rng)
        settings = {name: value for name, value in case.settings.items() if name != "metrics"}
        case = replace(case, settings=settings | {"assignment": "random", "own_scores": False})
        with patch.object(counted, "fit", fitting):
            result = case.pool()
        fit, survey = fits[-1], fits[-1].judge.survey
        shards = survey.reports.shard
        layout = next(layouts(survey.reports, survey.settings, True))
        obvious = Obvious(case, *layout, set(shards[fit.absurd].tolist()))
        kept = obvious.kept()
        assert fit.kept == pytest.approx(np.array(kept)[shards], abs=1e-9), case
        if not result.precision_share:
            assert result.estimate == pytest.approx(obvious.mean(kept), 1e-9, 1e-9), case
        with_cuts += min(kept) < 1
    assert with_cuts >= 30
