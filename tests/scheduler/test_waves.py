"""A death without notice is excused only on evidence that the worker's draws did not cause it."""

import math
from random import Random
from statistics import mean

import pytest

from clippool.model.causes import SUSPICIONS
from clippool.model.censoring import MIN_AGE_S
from clippool.scheduler.waves import Death, Zones, in_waves
from tests.scheduler.fleet import Run
from tests.scheduler.labs import Lab
from tests.scheduler.scripts import Script, losses, result_of

pytestmark = pytest.mark.slow


def fleet_of(slots, run_of, zones=(), are_hosts=False, turn_s=0.1):
    """Workers join at any moment of a second, so they do not beat in step."""
    world = Script([], run_of, turn_s=turn_s)
    for number, count in enumerate(slots):
        place = {"zone": zones[number], "zone_is_host": are_hosts} if zones else {}
        world.at(
            world.now + world.random.random(),
            lambda *given, at=place: world.worker(*given, **at),
            count,
            str(number),
        )
    world.run(1.5)
    world.workers.sort(key=lambda worker: int(worker.info.name))
    world.began_at = world.now
    return world


def kill(world, number):
    world.workers[number].die()
    world.join(world.workers[number].slots)


def job_after(kills, workers=8, draw_s=(20, 20), shards=8, **places):
    """`kills` has the times at which the first workers die. Each has one slot."""
    random = Random(0)
    world = fleet_of(
        [1] * workers, lambda *_: random.uniform(*draw_s), turn_s=0.1 + draw_s[1] / 6000, **places
    )
    job = world.submit(shards, deadline_s=86_400)
    for worker, at in enumerate(kills):
        world.when(at, kill, world, worker)
    world.until(lambda: world.time > max(kills) + 100 or job.over_at, 500)
    world.turn_s = 2 if not job.over_at else world.turn_s
    world.end(5000)
    return job


def began(job):
    """Its lost draws that were heard to start."""
    return [row for row in job.lost if row.seconds > MIN_AGE_S * 1.001]


def with_killers(seed, kills_s, workers, zones=()):
    """Three draws in ten kill their workers, at an age in that range. Also returns the first draws."""

    def run_of(worker, held):
        passes = random.random() > 0.3
        if not held.is_trial:
            firsts.setdefault(held.shard, passes)
        if not passes:
            world.at(world.now + random.uniform(*kills_s), lambda: held.ended_at or kill(world, worker))
        return random.uniform(14, 18) if passes else math.inf

    random, firsts = Random(seed), {}
    world = fleet_of([1] * workers, run_of, zones)
    job = world.submit(workers, max_attempts=10)
    world.end()
    return result_of(job), [*firsts.values()]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("kills_s", [(11, 14), (11, 12.5), (11, 11.3), (11, 11)])
def test_first_draws_that_kill_their_workers_together_are_unknown(seed, kills_s):
    result, firsts = with_killers(seed, kills_s, 60)
    assert result.unknown_draws >= firsts.count(False) and result.interval[0] < mean(firsts)


@pytest.mark.parametrize("seed", range(5))
def test_declared_zones_excuse_no_killers_that_are_spread_over_them(seed):
    result, firsts = with_killers(seed, (11, 14), 64, Random(seed).choices("abcdefgh", k=64))
    assert result.unknown_draws >= firsts.count(False)


@pytest.mark.parametrize("workers", [3, 5, 18, 50])
@pytest.mark.parametrize("at", [11, 120])
def test_a_wave_over_3_s_in_a_jobs_first_draws_is_preemption(workers, at):
    random = Random(workers)
    kills = [at + random.uniform(0, 3) for _ in range(workers)]
    if (workers, at) == (5, 120):  # those fall between two frames, so they are at one moment
        kills = [at + 0.3 + 0.6 * one for one in range(5)]
    job = job_after(kills, 60, (100, 900), 60)
    assert losses(job).keys() == {"preempted"}
    assert (result_of(job).unknown_draws or 0) == (workers if workers < 18 else 0)


def test_the_stand_ins_of_workers_with_several_slots_soon_clear_a_ragged_wave():
    world = fleet_of([8] * 8, lambda *_: 600 if world.time < 10 else 500, turn_s=0.25)
    job = world.submit(64, deadline_s=86_400)
    for worker in range(5):
        world.when(120 + 0.6 * worker, kill, world, worker)
    assert world.end() and losses(job) == {"preempted": 40} and not result_of(job).unknown_draws


def test_a_wave_leaves_no_draw_suspect_once_draws_are_known_to_end_well():
    job = job_after([41, 41.6, 42.2], draw_s=(5, 15), shards=64)
    assert losses(job).keys() == {"preempted"} and len(began(job)) == 3
    assert not any(row.suspect for row in job.lost)


@pytest.mark.parametrize("times", [1, 10])
@pytest.mark.parametrize("are_hosts", [True, False])
def test_the_workers_of_one_host_are_a_wave_that_one_unknown_draw_may_have_caused(are_hosts, times):
    job = job_after([5 * times] * 4, draw_s=(10 * times, 20 * times), zones="aaaabbbb", are_hosts=are_hosts)
    assert losses(job) == {"preempted": 4}
    # The correction for age weighs that draw a little over 1, and the count is rounded up.
    assert are_hosts <= (result_of(job).unknown_draws or 0) <= 2 * are_hosts
    assert [SUSPICIONS[row.suspect] for row in job.lost].count("host") == are_hosts


def test_every_draw_of_a_worker_that_dies_alone_may_have_met_its_own_end():
    world = fleet_of([3, 3], lambda *_: 20)
    job = world.submit(6)
    kill(world.run_to(5), 0)
    assert world.end() and losses(job) == {"crashed": 1, "preempted": 2}
    assert [row.cut_short for row in job.lost] == [True] * 3


@pytest.mark.parametrize("zones", ["aabbccdd", "aaaaaaaa"])
def test_three_hosts_make_a_wave_and_so_do_the_processes_of_a_fleet_on_one_host(zones):
    assert losses(job_after([5] * 6, zones=zones, are_hosts=True)) == {"preempted": 6}


@pytest.mark.parametrize("busy", [1, 2, 6])
def test_idle_workers_that_die_with_the_busy_ones_show_a_wave(busy):
    world = fleet_of([1] * 20, lambda *_: 20)
    job = world.run_to(5).submit(busy, redundancy="none")
    for worker in range(20):
        world.when(9, kill, world, worker)
    assert world.end() and losses(job) == {"preempted": busy}


def test_a_worker_that_starts_again_under_its_name_does_not_age_the_draws_of_its_last_run():
    world = fleet_of([2] * 4, lambda *_: 10)
    job = world.submit(8, 2, redundancy="none")
    for worker in list(world.run_to(14).workers):
        worker.die()
        world.worker(2, worker.info.name)
    world.when(17.5, world.new_leader)
    assert world.end() and losses(job) == {"preempted": 8}
    began_at = {(one.rollout, one.draw): one.began_at - world.began_at for one in world.starts}
    assert all(-1.1 < row.seconds - (14 - began_at[row.rollout, row.draw]) <= 0 for row in job.lost)


def test_a_grant_that_is_lost_just_before_a_wave_gets_no_age():
    world = fleet_of([4] * 4, lambda *_: world.random.uniform(0.2, 0.4), turn_s=0.02)
    job = world.submit(500)
    for worker in world.run_to(3).workers:
        worker.hear = lambda _: None
    for worker in range(4):
        world.when(4.2, kill, world, worker)
    assert world.end() and job.lost and max(row.seconds for row in job.lost) <= 0.4


def test_shards_that_two_large_workers_took_down_do_not_then_run_one_at_a_time():
    world = fleet_of([120], lambda *_: 10)
    world.submit(12, 10)
    world.when(3, kill, world, 0)
    world.when(13, kill, world, 1)
    assert world.end() < 45


def test_waves_a_few_seconds_apart_leave_no_bias():
    figures = Lab(jobs=((30, 4),) * 100, draw_s=1).run(1)
    assert abs(figures.bias) < 0.15 and figures.width < 1.15


def test_steady_preemption_without_notice_leaves_no_bias():
    lab = Lab(jobs=((60, 4),) * 30, slots=(4,) * 64, draw_s=10, slow=0, preempted=0, crashed=0.1, turn_s=0.25)
    assert (
        (figures := lab.run(0)).losses["crashed"] > 100 and abs(figures.bias) < 0.25 and figures.covers > 0.92
    )


@pytest.mark.parametrize("workers", [4, 8, 30])
@pytest.mark.parametrize("steady", [[], [10, 20]])
def test_workers_that_die_together_are_a_wave_whenever_each_last_beat(workers, steady):
    random = Random(0)
    for _ in range(100):
        times = {40 - random.random() * 1.02 for _ in range(workers + bool(steady))}
        deaths = [Death.after(at, 0.5) for at in sorted([*times, *steady])]
        assert in_waves(deaths, math.inf).keys() == times


def test_a_declared_zone_that_dies_is_a_wave_amid_a_steady_run_of_deaths():
    steady = [Death.after(at / 4, 0.5, f"zone{1 + at % 7}") for at in range(80)]
    zone = [Death.after(10.01 + at / 100, 0.5, "zone0") for at in range(8)]
    deaths, names = sorted(steady + zone), [f"zone{at % 8}" for at in range(64)]
    zones = Zones(declared=set(names), lives=[(0, 30, name) for name in names])
    assert in_waves(deaths, 0, zones).keys() == {one.heard_at for one in zone} and not in_waves(deaths, 0)


def test_a_large_wave_stands_out_from_a_steady_run_of_deaths():
    random = Random(0)
    steady = [Death.after(random.uniform(0, 60), 0.5) for _ in range(120)]
    wave = [Death.after(30 - random.random() * 0.9, 0.5) for _ in range(250)]
    found = in_waves(sorted(steady + wave), math.inf)
    assert found.keys() >= {one.heard_at for one in wave} and all(28 < at < 31 for at in found)


def job_with_three_deaths(by_draws):
    """Three of eight first draws kill their workers, or a wave takes those workers at that moment."""

    def run_of(worker, _held):
        return Run(0.7, (0,), kills=True) if by_draws and worker < 3 else Run(1)

    world, heard = Script([1] * 8, run_of), []
    send, world.send = (
        world.send,
        lambda worker, frame, hello: (heard.append(frame), send(worker, frame, hello)),
    )
    job = world.submit(8)
    world.until(lambda: len(world.starts) == 8)
    for held in world.starts * (not by_draws):
        if held.worker in world.workers[:3]:
            world.at(held.began_at + 0.7, held.worker.die)
    world.end()
    return job, heard


def test_draws_that_kill_at_one_moment_and_never_again_send_just_the_frames_of_a_wave():
    assert job_with_three_deaths(by_draws=True)[1] == job_with_three_deaths(by_draws=False)[1]


@pytest.mark.parametrize(("at", "cause"), [(1.5, "preempted"), (6, "unaccounted")])
def test_a_wave_that_takes_every_node_too_leaves_draws_unknown_only_once_their_job_has_scores(at, cause):
    world = fleet_of([25] * 4, lambda *_: world.random.uniform(3, 12))
    job = world.submit(75)
    world.run_to(at)
    for worker in range(4):
        kill(world, worker)
    job.ages.clear()
    world.new_leader()
    assert world.end() and losses(job).keys() == {cause}
