"""The lab's shape, and its ideal schedule beside a slow, obvious one."""

import heapq
import itertools
import math
from dataclasses import replace
from random import Random

import numpy as np
import pytest

from clippool.model.errors import Invalid
from clippool.simulate.lab import presets
from clippool.simulate.lab.draws import INTERRUPTED, SCORED, STOPPED, joined
from clippool.simulate.lab.ideal import Planned, ideal_schedule, jobs_of, plan_of
from clippool.simulate.lab.machines import Life, Machine, machines_of
from clippool.simulate.lab.shape import Lab
from clippool.simulate.lab.tasks import Tasks, overdue_after_s

SMALL = Lab(seed=3, scale=0.005, rollout_s=1, hold_s=10)
SOUND = Machine(0, 500, [Life(0, 0)])
LARGE_JOB = Planned(0, 0, 7, 10_000, 4)


def scheduled(machines, *jobs):
    return sorted(ideal_schedule(SMALL, machines, iter(jobs)), key=lambda each: each[0])


def last_start_by_heap(job, slots, dies_every_s=math.inf):
    chance, tasks, free_at = Random(0), Tasks.of(job.seed), [0.0] * slots
    for shard in list(range(job.shards)) * job.rollouts:
        start = at = free_at[0]
        dies_at = (at // dies_every_s + 1) * dies_every_s
        while (end := at + tasks.draw(shard, chance.random(), chance.gauss())[1]) > dies_at:
            at, dies_at = dies_at, dies_at + dies_every_s
        heapq.heapreplace(free_at, end)
    return start


def last_start(draws):
    _, firsts = np.unique(draws[["shard", "rollout"]], return_index=True)
    return draws["starts_at"][firsts].max()


@pytest.mark.slow
def test_scale_one_is_the_target():
    lab = Lab(seed=1)
    machines, sizes = machines_of(lab), sorted(job.size for job in itertools.islice(jobs_of(lab), 2000))
    assert (sizes[0], sizes[-1], lab.open_jobs, len(machines)) == (400, 1_000_000, 2000, 5000)
    assert sizes[-10] == pytest.approx(100_000, rel=0.1)
    assert {machine.slots for machine in machines} == {*range(32, 129), 2000}
    later = [life for machine in machines for life in machine.lives if life.dies_at > lab.zone_lost_at]
    assert {life.zone for life in later} == {0, 1, 2} - {lab.lost_zone}


@pytest.mark.parametrize("seed", [2**61 + 4, 2**61 + 5])
def test_a_worker_and_the_ideal_draw_alike_and_length_goes_with_the_outcome(seed):
    random, shards = np.random.default_rng(0), np.arange(100_000, dtype=np.uint64)
    chances = random.random(len(shards)), random.standard_normal(len(shards))
    passes, lengths = Tasks.of(np.full(len(shards), seed, np.uint64)).draw(shards, *chances)
    for shard in range(20):
        one = Tasks.of(seed).draw(shard, float(chances[0][shard]), float(chances[1][shard]))
        assert one == (passes[shard], pytest.approx(lengths[shard]))
    assert (passes.mean(), lengths.mean()) == pytest.approx((Tasks.of(seed).truth, 1), abs=0.015)
    assert lengths[passes].mean() / lengths[~passes].mean() == pytest.approx(5 if seed % 2 else 0.2, rel=0.03)


@pytest.mark.slow
@pytest.mark.parametrize("dies_every_s", [math.inf, 2])
def test_the_ideal_takes_as_long_as_filling_each_slot_the_instant_that_it_is_free(dies_every_s):
    lives = [Life(0, at, dies_at=at + 2) for at in range(0, 200, 2)] if dies_every_s == 2 else SOUND.lives
    ((_, draws),) = scheduled([SOUND._replace(lives=lives)], LARGE_JOB)
    assert last_start(draws) == pytest.approx(last_start_by_heap(LARGE_JOB, 500, dies_every_s), rel=0.03)
    assert (draws["fate"] != INTERRUPTED).sum() == LARGE_JOB.size
    assert draws["seconds"].max() <= dies_every_s


@pytest.mark.slow
def test_the_ideal_uses_every_sound_machine_and_no_other():
    alone, with_faulty, doubled = (
        last_start(scheduled([SOUND, *more], LARGE_JOB)[0][1])
        for more in ([], [SOUND._replace(slowness=20), SOUND._replace(breaks_at=0, lost_passes=1)], [SOUND])
    )
    assert alone == with_faulty == pytest.approx(2 * doubled, rel=0.04)


@pytest.mark.parametrize("team", [0, 1])
def test_a_small_job_does_not_wait_behind_a_large_one(team):
    _, (_, draws) = scheduled([SOUND], LARGE_JOB._replace(shards=2500), Planned(1, team, 8, 100, 4))
    assert last_start(draws) < 4


@pytest.mark.slow
def test_the_ideal_holds_the_lab_steady_and_gives_up_only_a_few_overdue_draws():
    lab = replace(SMALL, scale=0.02, hold_s=20)
    plan = list(plan_of(lab))
    every = joined([draws for _, draws in plan])
    moments = np.linspace(*lab.hold, 40, endpoint=False)
    assert min(sum(job.arrives_at <= at < job.ends_at for job, _ in plan) for at in moments) >= 40
    assert (
        8000
        < np.mean([((every["starts_at"] <= at) & (at < every["ends_at"])).sum() for at in moments])
        < 8800
    )
    assert 0.07 < (every["fate"] == INTERRUPTED).mean() < 0.14
    assert 0 < (every["fate"] == STOPPED).mean() < 0.001
    for job, draws in plan:
        limit_s = overdue_after_s(draws["seconds"][draws["fate"] == SCORED])
        assert (job.ends_at - draws["starts_at"][draws["fate"] == STOPPED] >= limit_s - 1e-6).all()
        assert job.arrives_at <= draws["starts_at"].min() and draws["ends_at"].max() == job.ends_at


@pytest.mark.parametrize(("world", "sign"), [("slow-passes", 1), ("slow-failures", -1), ("cost", 1)])
def test_a_worlds_lengths_depend_on_its_scores(world, sign):
    random, shards = np.random.default_rng(1), np.arange(20_000, dtype=np.uint64)
    scores, lengths = Tasks.of(5, world).draw(shards, random.random(20_000), random.standard_normal(20_000))
    assert (scores.mean(), lengths.mean()) == pytest.approx((0.6, 1), rel=0.03)
    assert sign * np.corrcoef(scores, lengths)[0, 1] > 0.7


def test_a_batch_arrives_at_once_and_its_ideal_fills_only_the_sound_slots():
    size = {"jobs": 20, "shards": 50, "rollouts": 8, "rollout_s": 1, "workers": 10, "slots": 1}
    jobs = [job for job, _ in plan_of(presets.agents(**size, slow=0.2, preempted=0, crashed=0))]
    (arrives_at,) = {job.arrives_at for job in jobs}
    assert max(job.ends_at for job in jobs) - arrives_at == pytest.approx(20 * 50 * 8 / 8, rel=0.03)


@pytest.mark.parametrize("wrong", [{"scale": 0}, {"hold_s": math.nan}, {"broken": 1}, {"senders": "ray"}])
def test_a_lab_that_makes_no_sense_is_refused(wrong):
    with pytest.raises(Invalid):
        Lab(**wrong)
