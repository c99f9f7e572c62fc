"""Workers whose first scores are late get copies of their draws before a sweep can show them slow."""

import math
from random import Random

import pytest

from clippool.scheduler.jobs import timing
from clippool.scheduler.jobs.first_scores import late_workers
from clippool.scheduler.jobs.members import Member
from tests.scheduler.agents import AgentFleet, losses_of


def late(took_s, waiting, now, attempts=20):
    members = [Member(attempts=attempts, first_dealt_at=0) for _ in range(waiting)]
    members += [Member(first_dealt_at=0, first_score_s=seconds, draws=1) for seconds in took_s]
    return late_workers({str(at): each for at, each in enumerate(members)}, now)


def test_a_worker_is_late_once_nearly_all_others_scored_clearly_sooner():
    assert (late([4.5] * 200, 2, 4.9), late([4.5] * 200, 2, 5.1)) == ([], ["0", "1"])


def test_nobody_is_late_while_many_scores_are_held_up():
    assert not late([4.5] * 200, 10, 60)


def test_a_worker_with_a_few_draws_is_never_late():
    assert not late([4.5] * 200, 1, 60, attempts=3)


def test_the_margin_grows_with_the_spread_of_the_others():
    took_s = [100 + at / 2 for at in range(200)]
    assert (late(took_s, 1, 230), late(took_s, 1, 260)) == ([], ["0"])


def all_at_once(workers, slots, seed=0):
    """One worker in a hundred is 20 times slow. Lengths are those of `clippool simulate stragglers`."""
    random = Random(seed)

    def draw(worker, *_):
        passes = random.random() < 0.5
        return float(passes), (5 if passes else 15) * random.uniform(0.9, 1.1) * (1 if worker % 100 else 20)

    fleet = AgentFleet([slots] * workers, "rollout", draw, seed)
    job = fleet.submit(shards=workers * slots // 20, rollouts_per_shard=20, value_range=(0, 1))
    return fleet, job


@pytest.mark.slow
def test_a_new_fleets_slow_worker_gets_copies_soon_after_the_shortest_draw(monkeypatch):
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    monkeypatch.setattr(timing, "SWEPT", 250)  # as many slices as 40,000 rollouts have
    fleet, job = all_at_once(100, 20)
    assert fleet.run(until=6.5).rollouts == 2020
    assert fleet.run().rollouts == 2020 and losses_of(job) == {"slow_worker": 20}
