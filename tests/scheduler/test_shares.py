"""A worker that answers at once must not win a job."""

import pytest

from tests.scheduler.agents import Agents
from tests.scheduler.fleet import Run, error
from tests.scheduler.scripts import HANG_S, POLICIES, Script, result_of, unscored
from tests.scheduler.test_stalls import coin


def one_instant(workers, sound_s=30, **options):
    return Script([1] * workers, lambda worker, _: sound_s * bool(worker), **{"turn_s": 0.25} | options)


def unvouched(job):
    return {int(name) for name in job.notes.total([]).unvouched_workers}


@pytest.mark.slow
@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("workers", [2, 3, 50])
def test_it_gets_no_more_than_its_share(policy, workers):
    world = one_instant(workers, 2, turn_s=0.1)
    job = world.submit(150, redundancy=policy)
    assert world.end() and not unscored(job) and not unvouched(job) and world.wins(job)[0] <= 150 / workers


@pytest.mark.slow
@pytest.mark.parametrize("sound_s", [9, 11, 60])
def test_in_a_pair_too_however_long_the_other_takes(sound_s):
    world = one_instant(2, sound_s, turn_s=0.5)
    job = world.submit(20)
    assert world.end() and world.wins(job)[0] <= 10


def test_a_new_leader_gives_it_no_second_share():
    world = one_instant(3, 5, turn_s=0.1)
    job = world.submit(30)
    for at in (12, 22, 32):
        world.when(at, world.new_leader)
    assert world.end() and world.wins(job)[0] <= 10


def test_a_fleet_that_starts_together_is_counted_before_any_wins_the_job():
    world = Script([], lambda worker, _: 3 * bool(worker))
    job = world.submit(40)
    for at in (5, 5.3, 5.6, 6):
        world.when(at, world.join, 1)
    assert world.end() and world.wins(job)[0] <= 10


@pytest.mark.slow
def test_long_first_draws_are_not_taken_for_hung_beside_it():
    world = one_instant(5, 70, turn_s=0.5)
    job = world.submit(20)
    world.when(0.6, world.workers[3].die), world.when(0.6, world.workers[4].die)
    assert world.end() and world.wins(job)[0] <= 20 / 3 + 1 and len(world.starts) <= 22


def test_failures_of_the_others_do_not_lift_the_limit():
    failed = set()
    world = Script(
        [1] * 3, lambda w, _: failed.add(w) if w and w not in failed else 30 * bool(w), turn_s=0.25
    )
    job = world.submit(12)
    assert world.end() and world.wins(job)[0] <= 4


@pytest.mark.slow
def test_several_cannot_vouch_for_each_other_in_a_job_that_the_rest_have_not_reached():
    world = Script([1] * 20, lambda worker, _: 60 if worker > 2 else 2, turn_s=0.5)
    jobs = [world.submit(deadline_s=10_000) for _ in range(2)]
    assert world.end()
    wins = [[world.wins(job)[worker] for job in jobs] for worker in range(3)]
    assert max(map(sum, wins)) <= 10 and max(map(max, wins)) <= 6


@pytest.mark.slow
def test_it_does_not_take_a_rollout_of_every_small_job():
    world = one_instant(50, 2, turn_s=0.1)
    for turn in range(200):
        world.when(turn / 4, world.submit, 5)
    world.run_to(50).end()
    assert sum(world.wins(job)[0] for job in world.jobs.values()) < 2 * 1000 / 50


@pytest.mark.slow
def test_one_that_breaks_midway_is_held_within_a_few_draws():
    world = Script([1] * 4, lambda worker, _: 0 if worker == 0 and world.time > 100 else 2, turn_s=0.1)
    job = world.submit(400)
    assert world.end() and world.wins(job)[0] <= 100


def test_a_somewhat_faster_worker_is_used_in_full_and_not_named():
    world = Script([1] * 5, lambda worker, _: 2 if worker else 0.5, turn_s=0.1)
    job = world.submit()
    assert world.end() and world.wins(job)[0] >= 45 and not unvouched(job)


def test_one_slow_worker_cannot_hold_back_the_only_other():
    world = Script([1] * 2, lambda worker, _: 40 if worker else 2, turn_s=0.2)
    job = world.submit(40)
    assert world.end() < 85 and unvouched(job) == {0}


def test_nor_can_a_hung_one_while_a_third_is_busy_elsewhere():
    world = Script([1, 0, 1], lambda worker, _: [2, 2, HANG_S][worker], turn_s=0.2)
    world.submit(30, seeded=True)
    assert world.end() < 65 + 2 * 4


@pytest.mark.slow
def test_a_worker_that_nobody_comes_to_vouch_for_goes_on_late_and_is_named():
    world = Script([1] * 3, lambda worker, _: HANG_S if worker else 0, turn_s=0.25)
    job = world.submit(deadline_s=200)
    assert len(world.run_to(49).starts) < 10
    assert world.end() and not unscored(job) and result_of(job).unvouched_workers == ["0"]


@pytest.mark.parametrize("instant", [1, 2])
def test_it_is_named_in_each_job_that_it_runs_while_the_others_are_away_until_it_is_mended(instant):
    world, jobs = Script([1] * 6, lambda w, _: 1 if w >= instant or world.time > 50 else 0, turn_s=0.1), []
    for worker in world.workers[instant:]:
        world.when(20, worker.die)
    for at in (0, 30, 40, 60):
        jobs.append(world.run_to(at).submit(30))
    assert world.end() and [len(unvouched(job)) for job in jobs] == [0, instant, instant, 0]


@pytest.mark.parametrize(("workers", "failing"), [(4, 2), (5, 3), (12, 8)])
def test_quick_workers_do_not_wait_for_the_word_of_those_that_fail_the_job(workers, failing):
    world = Script([1] * workers, lambda w, held: error() if w < failing else Run(0.05, (held.shard % 2,)))
    job = world.submit(400, deadline_s=86_400)
    assert world.end() < 60 and not unscored(job)


def test_a_quick_worker_does_not_wait_long_for_the_only_other():
    world = Script([1] * 2, lambda worker, held: coin(HANG_S if worker else 0.03, held), turn_s=0.2)
    job = world.submit(50, deadline_s=7200)
    assert world.end() < 90 and not unscored(job) and unvouched(job) == {0}


@pytest.mark.parametrize(("instant", "workers"), [(2, 3), (3, 5), (4, 5)])
def test_instant_workers_that_are_the_majority_are_named(instant, workers):
    world = Script([1] * workers, lambda worker, _: 1 * (worker >= instant))
    job = world.submit()
    assert world.end() and set() < unvouched(job) <= set(range(instant))


def test_a_fleet_that_is_quick_throughout_is_not():
    world = Script([1] * 5, lambda worker, _: 0.002 * (1 + worker))
    job = world.submit()
    assert world.end() and not unvouched(job)


def test_instant_generators_are_named_beside_one_whose_brief_rollouts_make_long_shards():
    world = Agents([1] * 3, "generator", lambda worker, *_: (0.0, 1e-5 if worker else 0.05), is_checked=False)
    world.run(2)
    world.finish(job := world.submit(100, 10))
    assert job.notes.total([]).unvouched_workers == ["w1", "w2"]
