"""Workers that are only a few times too slow can finish their quick outcomes before they are found."""

import math
from random import Random

import pytest

from clippool.scheduler.jobs import timing
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.lengths import Lengths
from clippool.scheduler.messages import SLOW_EVIDENCE
from tests.scheduler.agents import AgentFleet, World, losses_of


def counted_and_lost(score, monkeypatch):
    """Of 150 draws on ten slow workers. Any mix of many of each favours the quick outcomes."""
    monkeypatch.setattr(AgentFleet, "CHECK_COST", math.inf)
    _, job, _ = World(score, shards=750, rollouts=1, slots=(16,) * 50, slow=10, slowness=5).run(0)
    counted = sum(int(each.source.worker) >= 40 and not each.source.lost for each in job.reports.values())
    return counted, losses_of(job).total() + 750 - len(job.reports)


@pytest.mark.slow
def test_they_are_found_together_before_their_quick_draws_count(monkeypatch):
    counted, lost = counted_and_lost("slow failures", monkeypatch)
    assert counted <= 12 and lost > 130


@pytest.mark.slow
def test_once_many_of_their_quick_draws_have_counted_the_rest_are_waited_for(monkeypatch):
    counted, lost = counted_and_lost("slow passes", monkeypatch)
    assert counted > 110 and lost <= 32  # two workers may be found before that


def two_lengths(slots, slow):
    """Passes take 5 s, and failures 15 s. The first workers are 20 times slow."""

    def draw(worker, _given, _rollout):
        passes = random.random() < 0.5
        return float(passes), (5 if passes else 15) * random.uniform(0.9, 1.1) * (20 if worker < slow else 1)

    random = Random(0)
    fleet = AgentFleet(slots, "rollout", draw)
    fleet.CHECK_COST = math.inf
    return fleet


@pytest.mark.slow
def test_draws_that_a_busy_host_stops_late_do_not_pass_for_slow_outcomes(monkeypatch):
    def dawdle(_timer):
        yield
        while fleet.standing("slow") and fleet.now < 60:
            yield

    monkeypatch.setattr(timing.Timer, "_stop_hung", dawdle)
    fleet = two_lengths([30] * 12, slow=1)
    job = fleet.submit(shards=360, rollouts_per_shard=1)
    ages = fleet.run() and [lost.age_s for each in job.reports.values() for lost in each.source.lost]
    assert len(ages) > 15 and max(ages) < 5


@pytest.mark.slow
def test_a_job_does_not_search_all_of_its_slow_outcomes_for_overdue_ones_at_each_event(monkeypatch):
    looks, awaited = [], OpenShard.awaited
    monkeypatch.setattr(OpenShard, "awaited", lambda *both: looks.append(1) or awaited(*both))
    fleet = two_lengths([50] * 40, slow=0)
    job = fleet.submit(shards=100, rollouts_per_shard=20)
    assert fleet.run() and job.closed_at and len(looks) < 100 * 2000


def test_lone_draws_of_large_shards_show_a_worker_slow():
    lengths = Lengths()
    for draw in range(80):
        lengths.add(1 + draw / 80, 0, draw % 10, f"sound{draw % 7}", 10)
    lengths.update(0)
    with pytest.raises(StopIteration) as ended:
        next(lengths.review([lengths.running((100, 0, shard, "slow", 100) for shard in range(4))]))
    assert ended.value.value["slow"].evidence > SLOW_EVIDENCE


def test_a_slow_worker_with_most_of_the_slots_is_found_and_still_helps_with_a_long_job():
    def draw(worker, *_):
        return float(random.random() < 0.5), random.lognormvariate(0, 0.5) * (1 if worker else 8)

    random, fleet = Random(0), AgentFleet([64, 8, 8], "rollout", draw)
    fleet.CHECK_COST = math.inf
    fleet.submit(shards=100, rollouts_per_shard=4, value_range=(0, 1))
    assert fleet.run().standing("slow") == [0]
    job = fleet.submit(at=fleet.now, shards=1200, rollouts_per_shard=1, value_range=(0, 1))
    assert fleet.run() and job.wins[0] > 200
