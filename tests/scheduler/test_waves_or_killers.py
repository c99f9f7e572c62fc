"""A death without notice is excused only on evidence that the worker's draws did not cause it."""

import math
from random import Random
from statistics import mean

import pytest
from msgspec.structs import replace

from clippool.model.censoring import has_age
from clippool.scheduler.workers.waves import Death, Zones, in_waves
from tests.scheduler.agents import AgentFleet, losses_of, result_of
from tests.scheduler.labs import Lab
from tests.scheduler.parts import Reducer

pytestmark = pytest.mark.slow


def place(fleet, zones, are_hosts=False):
    for worker, zone in zip(fleet.workers, zones, strict=False):
        uplink = worker.machine._uplinks["t"]
        uplink.info = replace(uplink.info, zone=zone, zone_is_host=are_hosts)


def job_after(kills, workers=8, draw_s=(20, 20), shards=8, zones=(), are_hosts=False):
    """`kills` has the times at which the first workers die. Each has one slot."""
    random = Random(0)
    fleet = AgentFleet([1] * workers, "rollout", lambda *_: (1.0, random.uniform(*draw_s)))
    place(fleet, zones, are_hosts)
    job = fleet.submit(shards=shards, rollouts_per_shard=1, deadline_s=86_400)
    for worker, at in enumerate(kills):
        fleet.at(at, lambda worker=worker: fleet.kill(worker))
    assert fleet.run() and job.closed_at
    return job


def losses_after(*arguments, **more):
    return losses_of(job_after(*arguments, **more))


def with_killers(seed, kills_s, workers, zones=()):
    """Three draws in ten kill their workers, at an age in that range. Also returns the first draws."""

    def draw(worker, given, _rollout):
        passes = random.random() > 0.3
        firsts.setdefault(given.shard, passes)
        if not passes:
            fleet.at(fleet.now + random.uniform(*kills_s), lambda: fleet.kill(worker))
        return 1.0, random.uniform(14, 18) if passes else math.inf

    random, firsts = Random(seed), {}
    place(fleet := AgentFleet([1] * workers, "rollout", draw, seed), zones)
    job = fleet.submit(shards=workers, rollouts_per_shard=1, max_attempts=10, value_range=(0, 1))
    assert fleet.run() and job.closed_at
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
    job = job_after([at + random.uniform(0, 3) for _ in range(workers)], 60, (100, 900), 60)
    assert losses_of(job).keys() == {"preempted"}
    assert (result_of(job).unknown_draws or 0) == (workers if workers < 18 else 0)


def test_the_stand_ins_of_workers_with_several_slots_soon_clear_a_ragged_wave():
    fleet = AgentFleet([8] * 8, "rollout", lambda *_: (1.0, 600 if fleet.now < 10 else 500))
    job = fleet.submit(shards=64, rollouts_per_shard=1, deadline_s=86_400)
    for worker in range(5):
        fleet.at(120 + 0.6 * worker, lambda worker=worker: fleet.kill(worker))
    assert fleet.run() and losses_of(job) == {"preempted": 40} and not result_of(job).unknown_draws


def aged(job):
    return [loss for report in job.reports.values() for loss in report.source.lost if has_age(loss)]


def test_a_wave_leaves_no_draw_suspect_once_draws_are_known_to_end_well():
    job = job_after([41, 41.6, 42.2], draw_s=(5, 15), shards=64)
    assert losses_of(job) == {"preempted": 3} and not any(one.suspect for one in aged(job))


@pytest.mark.parametrize("are_hosts", [True, False])
def test_the_workers_of_one_host_are_a_wave_that_one_unknown_draw_may_have_caused(are_hosts):
    job = job_after([5] * 4, draw_s=(10, 20), zones="aaaabbbb", are_hosts=are_hosts)
    assert losses_of(job) == {"preempted": 4} and (result_of(job).unknown_draws or 0) == are_hosts


@pytest.mark.parametrize(("kills", "cause"), [([11, 11.6, 12.2], "crashed"), ([11] * 3, "preempted")])
def test_no_draw_is_suspect_while_a_node_may_be_of_format_12(monkeypatch, kills, cause):
    monkeypatch.setattr(Reducer, "known_format", lambda _: 12)
    job = job_after(kills)
    assert losses_of(job) == {cause: 3} and not any(one.suspect for one in aged(job))


def test_every_draw_of_a_worker_that_dies_alone_may_have_met_its_own_end():
    fleet = AgentFleet([3, 3], "rollout", lambda *_: (1.0, 20))
    job = fleet.submit(shards=6, rollouts_per_shard=1)
    fleet.run(until=5).kill(0)
    assert fleet.run() and losses_of(job) == {"crashed": 1, "preempted": 2}
    assert [one.cut_short for one in aged(job)] == [True] * 3


@pytest.mark.parametrize("zones", ["aabbccdd", "aaaaaaaa"])
def test_three_hosts_make_a_wave_and_so_do_the_processes_of_a_fleet_on_one_host(zones):
    assert losses_after([5] * 6, zones=zones, are_hosts=True) == {"preempted": 6}


@pytest.mark.parametrize("workers", [4, 8, 30])
@pytest.mark.parametrize("steady", [[], [10, 20]])
def test_workers_that_die_together_are_a_wave_whenever_each_last_beat(workers, steady):
    random = Random(0)
    for _ in range(100):
        times = {40 - random.random() * 1.02 for _ in range(workers + bool(steady))}
        deaths = [Death.after(at, 0.5) for at in sorted([*times, *steady])]
        assert in_waves(deaths, math.inf).keys() == times


@pytest.mark.parametrize("busy", [1, 2, 6])
def test_idle_workers_that_die_with_the_busy_ones_show_a_wave(busy):
    fleet = AgentFleet([], "rollout", lambda *_: (1.0, 20))
    for worker in range(20):
        fleet.at(fleet.now + worker / 10, lambda: fleet.join(1))
        fleet.at(9, lambda worker=worker: fleet.kill(worker))
    job = fleet.submit(at=5, shards=busy, rollouts_per_shard=1, redundancy="none")
    assert fleet.run() and losses_of(job) == {"preempted": busy}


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


def test_waves_a_few_seconds_apart_leave_no_bias():
    figures = Lab(jobs=((30, 4),) * 100, draw_s=1).run(1)
    assert abs(figures.bias) < 0.15 and figures.width < 1.15


def test_steady_preemption_without_notice_leaves_no_bias():
    figures = Lab(jobs=((60, 4),) * 30, slots=(4,) * 64, draw_s=10, slow=0, preempted=0, crashed=0.1).run(0)
    assert figures.losses["crashed"] > 100 and abs(figures.bias) < 0.25 and figures.covers > 0.92
