"""A death without notice is excused only on evidence that the worker's draws did not cause it."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from clippool.scheduler.workers.waves import Death, Zones, in_waves
from tests.scheduler.agents import AgentFleet, losses_of
from tests.scheduler.labs import Lab

pytestmark = pytest.mark.slow


def losses_after(kills, workers=8, draw_s=(20, 20), shards=8, zones=None, are_hosts=False):
    """`kills` has the times at which the first workers die. Each has one slot."""
    random = Random(0)
    fleet = AgentFleet([1] * workers, "rollout", lambda *_: (1.0, random.uniform(*draw_s)))
    for worker, zone in zip(fleet.workers, zones or (), strict=False):
        uplink = worker.machine._uplinks["t"]
        uplink.info = replace(uplink.info, zone=zone, zone_is_host=are_hosts)
    job = fleet.submit(shards=shards, rollouts_per_shard=1)
    for worker, at in enumerate(kills):
        fleet.at(at, lambda worker=worker: fleet.kill(worker))
    assert fleet.run() and job.closed_at
    return losses_of(job)


def test_first_draws_that_kill_their_workers_within_3_s_are_unknown():
    assert losses_after([11, 11.6, 12.2]) == {"crashed": 3}


def test_the_same_deaths_are_a_wave_once_draws_are_known_to_end_well():
    assert losses_after([41, 41.6, 42.2], draw_s=(5, 15), shards=64) == {"preempted": 3}


@pytest.mark.parametrize("seed", range(3))
def test_many_first_draws_that_kill_over_three_heartbeats_are_unknown(seed):
    random = Random(seed)
    assert losses_after([random.uniform(11, 14) for _ in range(18)], 60, shards=60) == {"crashed": 18}


@pytest.mark.parametrize(("are_hosts", "cause"), [(True, "crashed"), (False, "preempted")])
def test_a_host_that_dies_is_one_death_however_many_workers_it_has(are_hosts, cause):
    assert losses_after([5] * 4, zones="aaaabbbb", are_hosts=are_hosts) == {cause: 4}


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
        assert in_waves(deaths, math.inf) == times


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
    assert in_waves(deaths, 0, zones) == {one.heard_at for one in zone} and not in_waves(deaths, 0)


@pytest.mark.parametrize("seed", range(5))
def test_declared_zones_excuse_no_killers_that_are_spread_over_them(seed):
    random = Random(seed)
    kills, zones = [random.uniform(11, 14) for _ in range(20)], random.choices("abcdefgh", k=64)
    assert losses_after(kills, 64, shards=64, zones=zones) == {"crashed": 20}


def test_a_large_wave_stands_out_from_a_steady_run_of_deaths():
    random = Random(0)
    steady = [Death.after(random.uniform(0, 60), 0.5) for _ in range(120)]
    wave = [Death.after(30 - random.random() * 0.9, 0.5) for _ in range(250)]
    found = in_waves(sorted(steady + wave), math.inf)
    assert found >= {one.heard_at for one in wave} and all(28 < at < 31 for at in found)


def test_waves_a_few_seconds_apart_leave_no_bias():
    figures = Lab(jobs=((30, 4),) * 100, draw_s=1).run(1)
    assert abs(figures.bias) < 0.15 and figures.width < 1.15


def test_steady_preemption_without_notice_leaves_no_bias():
    figures = Lab(jobs=((60, 4),) * 30, slots=(4,) * 64, draw_s=10, slow=0, preempted=0, crashed=0.1).run(0)
    assert figures.losses["crashed"] > 100 and abs(figures.bias) < 0.25 and figures.covers > 0.92
