"""Is the rollout failing, the worker, or everything? No job stalls while a sound worker could run it."""

from itertools import count
from random import Random

import pytest

from clippool.model.stop import Goal
from clippool.scheduler.silence import LEASE_S
from clippool.wire.fleet import Happened
from tests.scheduler.fleet import Run, error
from tests.scheduler.scripts import HANG_S, POLICIES, Script, saved, unscored

DEADLINE_S = 100_000  # so that no wait for a part of it can pass for progress


def coin(seconds, held):
    return Run(seconds, (Random(held.rollout).randint(5, 15) / 20,))


@pytest.mark.slow
@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("workers", [1, 2, 8])
@pytest.mark.parametrize(("length_s", "text"), [(None, b"Boom"), (HANG_S, b"hung")])
def test_a_rollout_that_raises_or_hangs_costs_few_attempts_and_ends_the_job(policy, workers, length_s, text):
    turn_s = 0.5 if length_s else 0.1
    world = Script([1] * workers, lambda _, held: length_s if held.rollout == 31 else 0.01, turn_s=turn_s)
    job = world.submit(20, 4, deadline_s=500, redundancy=policy)
    assert world.end() < 500 and unscored(job) == [31] and 3 <= world.tries(job)[31] <= 7
    assert text in job.rows[31, 0].text


@pytest.mark.parametrize("policy", POLICIES)
def test_grants_that_are_lost_on_their_way_do_not_count_against_their_rollouts(policy):
    world = Script([1] * 2, lambda *_: 0.1, turn_s=0.1)
    for worker in world.workers:
        worker.obey = lambda *order, own=worker: world.time > 30 and type(own).obey(own, *order)
        for at in range(31):
            world.when(at, worker.call_again)
    job = world.submit(4, redundancy=policy, max_attempts=1)
    assert world.end() > 30 and not unscored(job) and not job.lost


@pytest.mark.parametrize("max_attempts", [1, 3])
@pytest.mark.parametrize(("workers", "broken"), [(2, 1), (10, 1), (10, 4)])
def test_workers_that_always_fail_cost_no_rollout(workers, broken, max_attempts):
    world = Script([1] * workers, lambda worker, _: None if worker < broken else 0.2)
    job = world.submit(max_attempts=max_attempts)
    assert world.run_to(2).standing("failing") == list(range(broken))
    assert world.end() < 120 and not unscored(job)
    assert len(world.starts_of(job)) < 100 + 15 * broken


@pytest.mark.parametrize("workers", [2, 10])
def test_a_worker_that_always_hangs_costs_no_rollout(workers):
    world = Script([1] * workers, lambda worker, _: 0.2 if worker else HANG_S, turn_s=0.2)
    job = world.submit()
    assert world.end() < 120 and not unscored(job)


@pytest.mark.slow
@pytest.mark.parametrize("max_attempts", [1, 3])
@pytest.mark.parametrize(("workers", "shards"), [(3, 20), (8, 300), (100, 100), (100, 1000)])
@pytest.mark.parametrize("fails_after_s", [0, 3])
@pytest.mark.parametrize("outage", [(0, 5), (1, 6), (1, 600)])
def test_an_outage_costs_no_rollout_and_ends_soon_after_its_cause(
    outage, fails_after_s, workers, shards, max_attempts
):
    if outage[1] > 100 and (workers, max_attempts) != (8, 1):
        outage = 1, 60
    world = Script(
        [1] * workers, lambda *_: error(fails_after_s) if outage[0] <= world.time < outage[1] else 0.2
    )
    job = world.submit(shards, max_attempts=max_attempts)
    if outage[1] > 10:
        world.run_to(6).turn_s = 0.5
        world.when(outage[1], setattr, world, "turn_s", 0.05)
    assert world.end() < outage[1] + min(outage[1], 130) + 15 and not unscored(job)
    assert len(world.starts) < shards + 30 * workers


def test_a_job_of_one_rollout_outlasts_a_short_fault():
    world = Script([1] * 3, lambda *_: None if world.time < 5 else 0.01)
    job = world.submit(1)
    assert world.end() and not unscored(job)


def test_bad_rollouts_that_fail_last_do_not_pass_for_an_outage_for_long():
    world = Script([1] * 20, lambda _, held: error(9) if held.shard < 10 else 0.1, turn_s=0.1)
    job = world.submit(min_coverage=0.9)
    assert world.end() < 90 and unscored(job) == list(range(10))


@pytest.mark.slow
@pytest.mark.parametrize("workers", [2, 3])
def test_a_few_workers_get_through_the_retries_of_several_bad_rollouts_quickly(workers):
    def ends_at(seed):
        lengths_s = Random(seed).choices([0.01, 0.05, 0.3], k=20)
        runs = [error(s) if 1 <= shard <= 5 else s for shard, s in enumerate(lengths_s)]
        world = Script([1] * workers, lambda _, held: runs[held.shard], seed=seed, turn_s=0.1)
        world.submit(20, min_coverage=0.75, deadline_s=600, seed=seed)
        return world.end()

    assert max(map(ends_at, range(20))) < 60


def test_a_job_that_always_fails_takes_little_from_the_others():
    world = Script([1] * 10, lambda _, held: None if held.brief.id == "job-0" else 1, turn_s=0.1)
    bad, good = world.submit(1000), world.submit(500)
    assert world.finish(good) < 53 and b"Boom" in bad.lost[0].text


def test_retry_later_waits_as_asked_and_costs_no_attempt():
    later = Run(0.01, (), Happened.HANDED_BACK, retry_s=30)
    world = Script([1] * 2, lambda _, held: later if held.shard == 3 and held.draw < 5 else 0.1, turn_s=0.2)
    job = world.submit(10, max_attempts=1)
    world.end()
    times = [one.began_at for one in world.starts if one.shard == 3]
    assert [round(time - times[0], -1) for time in times] == [0, 30, 60, 90, 120, 150] and not unscored(job)


def crash_loop(world, slots=1, dies_on=lambda shard: True):
    """A worker that is restarted 2 s after each death. It finishes a rollout that does not kill it in 1 s."""
    name, worker = str(100 + next(world.serials)), None

    def restart():
        nonlocal worker
        if not (worker and worker.is_alive):
            worker = world.worker(
                slots, name, task=lambda held, _: coin(1, held)._replace(kills=dies_on(held.shard))
            )
        world.at(world.now + 3, restart)

    restart()


def time_to_finish(seed):
    """Returns when the jobs that can finish had, and a generous time for one sound worker to do them."""
    draw = Random(seed)
    kinds = ["sound"] * draw.choice([1, 1, 2, 3, 6])
    kinds += draw.choices(
        ["slow", "instant", "hung", "failing", "crashing"], k=draw.randint(0, len(kinds) - 1)
    )
    if len(kinds) == 1 and draw.random() < 0.5:
        kinds.append(draw.choice(["slow", "hung", "failing", "crashing"]))
    shard_s, bad_share = draw.choice([0.03, 0.3, 2]), draw.choice([0, 0, 0.03, 0.2])
    failure_s, steady = draw.choice([0.01, 3 * shard_s]), [kind for kind in kinds if kind != "crashing"]

    def is_bad(shard):
        return shard % 100 * 37 % 100 < 100 * bad_share

    def run_of(worker, held):
        if (kind := steady[worker]) == "hung":
            return HANG_S
        if kind == "failing" or b"typo" in held.brief.params or is_bad(held.shard):
            return error(failure_s)
        return coin(shard_s * {"sound": 1, "slow": 5, "instant": 0}[kind], held)

    world, jobs = Script([draw.choice([1, 1, 2, 4]) for _ in steady], run_of, seed=seed, turn_s=0.25), []
    for _ in range(kinds.count("crashing")):
        crash_loop(world, draw.choice([1, 2]))
    if draw.random() < 0.3:
        world.submit(params={"typo": True}, deadline_s=DEADLINE_S)
    for _ in range(draw.randint(1, 2)):
        fields = {"min_coverage": 1 - bad_share, "deadline_s": DEADLINE_S}
        world.run(draw.uniform(0, 2.5))
        shards, policy = draw.choice([100, 200]), draw.choice(["none", "hedge", "hedge", "replicate:2"])
        stop = Goal(half_width=1e-6) if draw.random() < 0.3 else None
        jobs.append(world.submit(shards, redundancy=policy, stop=stop, **fields))
    limit_s = 600 + sum(job.size for job in jobs) * (12 * shard_s + 10 * bad_share * (failure_s + 1))
    world.finish(*jobs, most_s=limit_s)
    world.scheduler.check()
    return [rollout for job in jobs for rollout in unscored(job) if not is_bad(rollout)]


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(60), 105, 224, 227, 490, 801])
def test_every_job_that_can_finish_does(seed):
    assert not time_to_finish(seed)


def test_a_run_of_bad_rollouts_does_not_starve_the_rest():
    ranks, order = count(), {}
    world = Script([1], lambda _, held: None if 10 <= rank_of(held) < 20 else 0.1, turn_s=0.1)

    def rank_of(held):
        return order[held.shard] if held.shard in order else order.setdefault(held.shard, next(ranks))

    job = world.submit(min_coverage=0.9)
    assert world.end() < 300 and len(unscored(job)) == 10


def test_slow_failures_do_not_hold_a_look():
    world = Script([4] * 4, lambda _, held: coin(0.05, held) if held.shard % 20 else error(2), turn_s=0.1)
    job = world.submit(400, min_coverage=0.9, stop=Goal(half_width=1e-6))
    assert world.end() < 300 and len(unscored(job)) == 20


def test_one_machine_in_a_crash_loop_uses_up_no_rollout():
    world = Script([1] * 3, lambda *_: 20 * LEASE_S, turn_s=0.25)
    crash_loop(world)
    job = world.submit(4)
    assert world.end() < 300 and not unscored(job)


def test_a_rollout_that_kills_its_worker_takes_no_other_along():
    world = Script([], None, turn_s=0.25)
    crash_loop(world, 4, lambda shard: shard == 0)
    job = world.submit(4, min_coverage=0.75, redundancy="none")
    assert world.end() < 100 and unscored(job) == [0]


def redo_all(world, job):
    job.void, job.generation = set(job.rows), job.generation + 1
    world.call("suspend", job.token), world.load(job)


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_redo_does_not_wait_for_a_dead_worker(leader_dies):
    world = Script([1], lambda *_: 3, turn_s=0.1)
    job = world.submit(1, redundancy="none")
    world.run_to(1).workers[0].die(), world.join(1)
    redo_all(world.run_to(2.5), job)
    if leader_dies:
        world.run_to(3).new_leader()
    assert world.end() < 20


@pytest.mark.parametrize("other", ["is quick", "is dead"])
def test_under_none_a_redone_rollout_waits_for_its_stopped_draw_to_clean_up(other):
    world = Script([1, 1], lambda _, held: 1 if held.draw else 100, turn_s=0.1)
    job, slow = world.submit(1, 2, redundancy="none"), world.workers[0]
    world.run_to(1).join(2)
    slow.obey = lambda *order: world.when(max(world.time, 30), type(slow).obey, slow, *order)
    if other == "is dead":
        world.workers[1].die()
    redo_all(world, job)
    first = next(one for one in world.starts if one.worker is slow)
    assert world.end() < 35 and saved(job) == 2
    assert all(one.began_at >= first.ended_at for one in world.starts[2:] if one.rollout == first.rollout)


def test_a_job_whose_rollouts_all_fail_holds_no_other():
    world = Script([1] * 3, lambda _, held: error(0.1) if held.brief.id == "job-0" else coin(0.1, held))
    world.submit()
    assert world.finish(world.submit()) < 60
