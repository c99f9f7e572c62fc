"""A lost draw is aged only as far as it was watched, and is excused only if its worker went in a wave.

`finish` also holds each age against the time for which its draw really ran.
"""

import math
from collections import defaultdict
from random import Random

import pytest
from msgspec.structs import replace

from clippool.protocol.job.outcome import conclude
from clippool.protocol.reports.values import Reports
from tests.protocol.drawn import sealed_of
from tests.scheduler.agents import Agents, having_run, losses_of

pytestmark = pytest.mark.slow


def fleet_of(slots, draw, form="rollout", seed=0):
    return Agents(slots, form, draw, seed, turn_s=0.05)


def run_to(fleet, elapsed_s):
    fleet.run(elapsed_s - fleet.elapsed_s)
    return fleet


def ages_of(job):
    return [row.seconds for row in having_run(job)]


def result_of(job):
    return conclude(sealed_of(job.spec, Reports(draws=job.draws())), 3).job.result


def cut_off(fleet, start_s, end_s, workers=None):
    for worker in fleet.workers[:] if workers is None else [fleet.workers[at] for at in workers]:
        fleet.after(start_s, setattr, worker, "is_cut_off", True)
        fleet.after(end_s, setattr, worker, "is_cut_off", False)


def preempted_at_an_age_of_4_s():
    fleet = fleet_of([2] * 4, lambda *_: (1.0, 10))
    job = fleet.submit(8, 3)
    run_to(fleet, 14.2).kill(*range(4), is_replaced=False)
    return fleet, job


@pytest.mark.parametrize("keeps_names", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True], ids=["it stands still", "it is replaced"])
def test_draws_do_not_age_while_their_task_has_no_leader(is_replaced, keeps_names):
    fleet, job = preempted_at_an_age_of_4_s()
    fleet.is_stalled = True
    run_to(fleet, 25).is_stalled = False
    if is_replaced:
        fleet.new_leader()
    for number in range(4):
        uplink = fleet.join(2).machine._uplinks["t:run"]
        if keeps_names:
            uplink.info = replace(uplink.info, name=f"w{number}", run_id="next")
    fleet.finish()
    assert losses_of(job).keys() == {"preempted"}  # the grants in spare seats are listed too, with no age
    begun, rows = fleet.begun(job), having_run(job)
    ran_s = [fleet.began_at + 14.2 - begun[row.rollout, row.draw][0].started_at for row in rows]
    assert len(rows) == 8 and all(
        0 <= own_s - row.seconds < 1.1 for own_s, row in zip(ran_s, rows, strict=True)
    )


def test_a_new_leader_does_not_add_a_slots_wait_to_its_next_draw():
    fleet = fleet_of([2] * 4, lambda *_: (1.0, 10))
    job = fleet.submit(8, 3)
    fleet.after(9, setattr, job, "can_save", False)
    fleet.after(15, setattr, job, "can_save", True)
    run_to(fleet, 19).kill(*range(4))
    fleet.new_leader()
    fleet.finish()
    assert losses_of(job).keys() == {"preempted"} and len(ages_of(job)) == 8


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("workers", [16, 60])
def test_draws_that_keep_killing_their_workers_are_no_wave(workers, seed):
    def draw(worker, shard, _index, number):
        if random.random() > 0.3:
            return 1.0, random.uniform(0.8, 1.6)
        killers.update([shard] * (number < 2**30))
        fleet.at(fleet.now + random.uniform(0.6, 0.8), fleet.workers[worker].die)
        fleet.at(fleet.now + 11, fleet.join, 1)
        return 0.0, 1e6

    random, killers, fleet = Random(seed), set(), fleet_of([1] * workers, draw, seed=seed)
    job = run_to(fleet, 60).submit(6 * workers, 1, max_attempts=10)
    fleet.finish()
    listed = (killers & {row.rollout for row in job.lost}) | {row.rollout for row in having_run(job)}
    assert result_of(job).unknown_draws >= len(listed) > 0


def test_sudden_waves_in_a_row_are_waves_even_early_in_a_job():
    fleet = fleet_of([1] * 9, lambda *_: (1.0, 12))
    job = fleet.submit(9, 1)
    for worker in range(9):
        fleet.after(1 + 2.5 * (worker // 3), fleet.kill, worker)
    fleet.finish()
    assert losses_of(job) == {"preempted": 9}


@pytest.mark.parametrize("wave_at", [5, 7])
@pytest.mark.parametrize("new_leaders_at", [[], [3.15], [7.1], [3.15, 7.1]], ids=str)
@pytest.mark.parametrize("silent_until", [3.1, 7], ids=["grants are lost", "frames are lost"])
def test_draws_do_not_age_while_their_living_workers_say_nothing(silent_until, new_leaders_at, wave_at):
    random = Random(0)
    fleet = fleet_of([4] * 4, lambda *_: (1.0, random.uniform(0.2, 0.4)))
    job = fleet.submit(500, 1)
    cut_off(fleet, 3, silent_until)
    for at in new_leaders_at:
        fleet.after(at, fleet.new_leader)
    fleet.after(wave_at, fleet.kill, *range(4))
    fleet.finish()
    assert len(job.lost) > 10 and max(row.seconds for row in job.lost) < 0.4


def test_long_draws_go_on_ageing_under_the_next_leader():
    """Each worker has one draw that outlasts the leader, which goes at 3 s, and the wave at 7 s."""

    def draw(worker, *_):
        is_long = worker < 4 and worker not in long
        long.add(worker)
        return 1.0, 60 if is_long else 0.3

    long, fleet = set(), fleet_of([4] * 4, draw)
    job = fleet.submit(500, 1)
    fleet.after(3, fleet.new_leader)
    fleet.after(7, fleet.kill, *range(4))
    fleet.finish()
    ages_s = sorted(row.seconds for row in job.lost)
    assert ages_s[-5] < 0.8 and 6 < ages_s[-4] <= ages_s[-1] < 7.1


@pytest.mark.parametrize("wave_at", [9, 13, None])
def test_draws_do_not_age_while_their_frames_cannot_reach_their_leader(wave_at):
    """They are lost from 3 s to 9 s. Each worker's draws take 3.2 s, 4 s and 20 s."""
    lengths_s = defaultdict(lambda: [20, 4, 3.2])
    fleet = fleet_of([3] * 4, lambda worker, *_: (1.0, (lengths_s[worker] or [1]).pop()))
    job = fleet.submit(12, 1, redundancy="none")
    cut_off(fleet, 3, 9)
    if wave_at:
        fleet.after(wave_at, fleet.kill, *range(4))
    fleet.finish()
    ages_s = ages_of(job)
    if wave_at == 9:
        assert len(ages_s) > 8 and max(ages_s) < 4
    else:
        assert bool(job.lost) == bool(wave_at) and all(11.5 < age_s < 13.5 for age_s in ages_s)


def test_a_worker_that_dies_alone_with_its_leader_leaves_no_lean_to_quick_outcomes():
    def lean_of(seed):
        def draw(_worker, shard, _index, number):
            score = float(random.random() < 0.5)
            firsts.setdefault(shard if number < 2**30 else None, score)
            return score, random.uniform(0.8, 1.2) * (1 if score else 5)

        random, firsts, fleet = Random(seed), {}, fleet_of([60, 60], draw, seed=seed)
        job = fleet.submit(400, 1)
        run_to(fleet, 7.5).kill(0)
        run_to(fleet, 7.6).new_leader()
        fleet.finish()
        result = result_of(job)
        assert sum(result.redrawn.values()) > 40
        return result.estimate - sum(firsts[shard] for shard in range(400)) / 400

    assert abs(sum(map(lean_of, range(3))) / 3) < 0.015


@pytest.mark.parametrize(
    "fault", ["none", "frames are lost", "frames are late", "frames are lost, and the leader goes"]
)
def test_the_brief_draws_of_a_fleet_that_was_idle_are_not_aged_past_their_ends_or_the_wave(fault):
    """The job comes at 5 s, and the wave at 6.5 s."""
    random = Random(0)
    fleet = fleet_of([24] * 4, lambda *_: (1.0, random.uniform(0.1, 0.8)))
    if fault == "frames are late":
        fleet.after(6.1, setattr, fleet, "send", lambda *sent: fleet.after(7, Agents.send, fleet, *sent))
        fleet.after(7, delattr, fleet, "send")
    elif fault != "none":
        cut_off(fleet, 6.1 - ("leader" in fault) / 2, math.inf)
    fleet.after(6.5, fleet.kill, *range(4))
    if "leader" in fault:
        fleet.after(6.6, fleet.new_leader)
    job = run_to(fleet, 5).submit(500, 1)
    fleet.finish()
    begun, wave_at = fleet.begun(job), fleet.began_at + 6.5
    runs = [(row, begun[row[1:3]][0]) for row in job.lost if row[1:3] in begun]
    excess_s = sorted(row.seconds - (min(one.ends_at, wave_at) - one.started_at) for row, one in runs)
    assert len(ages_of(job)) > 60
    assert fault != "none" or excess_s[len(excess_s) // 2] > -0.05
