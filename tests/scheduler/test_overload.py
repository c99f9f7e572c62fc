"""A matcher that is too slow for its fleet must cost some speed, and not all of it."""

import math
from random import Random

import pytest

from clippool.scheduler import letters, matching, offering
from clippool.scheduler.matcher import ToMatcher
from tests.scheduler.spread import SpreadFleet

pytestmark = pytest.mark.slow

WORKERS, SLOTS, DRAW_S = 24, 16, 4


class SlowMatcher(SpreadFleet):
    """The matcher reads its letters one at a time. Each request, grant or question in one costs `cost_s`."""

    REDUCERS, CHECK_COST = 3, math.inf

    def __init__(self, cost_s):
        self.cost_s, self.read_at, self.worst_lag_s, random = cost_s, -math.inf, 0, Random(0)
        super().__init__([SLOTS] * WORKERS, lambda *_: (random.random(), DRAW_S * random.uniform(0.5, 1.5)))
        for owner in "abcdefgh":
            self.submit(owner=owner, shards=5000, rollouts_per_shard=1)

    def delay_s(self, sender, to, letter):
        self.scheduler.lag_s = max(self.read_at - self.now, 0)
        self.worst_lag_s = max(self.worst_lag_s, self.scheduler.lag_s)
        if not isinstance(letter, ToMatcher):
            return super().delay_s(sender, to, letter)
        parts = 0.1 * isinstance(letter, letters.Want | letters.LotOrder)
        if isinstance(letter, letters.Offers):
            parts = len(letter.granted) + sum(len(offer.silent) for offer in letter.offers)
        self.read_at = max(self.read_at, self.now) + self.cost_s * parts + 1e-6
        return [self.read_at - self.now]

    def busy_share(self, since, until):
        before = self.run(until=since).rollouts
        return (self.run(until=until).rollouts - before) * DRAW_S / (until - since) / (WORKERS * SLOTS)


def test_a_matcher_that_could_grant_half_of_the_slots_fills_a_quarter_or_more():
    assert SlowMatcher(cost_s=2 * DRAW_S / (WORKERS * SLOTS)).busy_share(10, 30) > 0.25


def test_with_lots_such_a_matcher_fills_nearly_all(monkeypatch):
    monkeypatch.setattr(matching, "LOT_WORKERS", 0)
    assert SlowMatcher(cost_s=2 * DRAW_S / (WORKERS * SLOTS)).busy_share(10, 30) > 0.85


def test_questions_about_many_lost_workers_wait_at_their_hosts(monkeypatch):
    monkeypatch.setattr(matching, "LOT_WORKERS", 0)
    monkeypatch.setattr(offering, "MAX_QUESTIONS", 4)
    fleet = SlowMatcher(cost_s=0.02).run(until=10)
    fleet.worst_lag_s = 0
    for worker in range(WORKERS // 2):
        fleet.kill(worker)
    assert fleet.busy_share(12, 25) > 0.75 and fleet.worst_lag_s < 1
    running = (attempt for job in fleet.scheduler.jobs.values() for attempt in job.shards.live)
    assert not {int(attempt.worker.info.name) for attempt in running} & fleet.dead
