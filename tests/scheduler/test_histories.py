"""Leaders that come and go, and jobs that are read again, while draws run."""

import pytest

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import Stage
from tests.scheduler.fleet import Run, error
from tests.scheduler.test_frames import started
from tests.scheduler.world import World, steady


@pytest.mark.parametrize("load_after_s", [0, 0.05, 3])
def test_draws_run_on_through_a_takeover_whether_the_job_or_the_hellos_come_first(load_after_s):
    world, job, *_ = started(steady(1), shards=20)
    world.run(1.3)
    world.new_leader(load_after_s)
    if load_after_s > 1:
        world.run(1)
        assert world.scheduler.unknown_jobs() == {job.token: job.id}
    world.finish()
    assert len(world.starts) == 40 and not job.lost


def test_a_score_is_kept_by_its_worker_until_it_is_saved():
    world, job, worker = started(steady(0.5), workers=1, shards=2)
    job.can_save = False
    world.run(2)
    assert len(worker.seats) == 4 and not worker.running
    world.new_leader()
    job.can_save = True
    world.finish()
    assert len(world.starts) == 4


def held_back_grants(world, worker):
    """Its answers are delayed from the first one with a grant."""
    late, hear = [], worker.hear
    worker.hear = lambda data: late.append(data) if late or len(data) > 60 else hear(data)
    world.until(lambda: late)
    worker.hear = hear
    return late


def test_a_deposed_leaders_grant_that_comes_after_its_denial_is_ignored():
    world = World(steady(1))
    worker, job = world.worker(), world.submit(2)
    late = held_back_grants(world, worker)
    world.new_leader()
    world.until(lambda: len(job.at_stage(Stage.DENIED)) == 4)
    worker.hear(late[0])
    world.finish()
    assert [one.draw for one in world.starts] == [1] * 4 and not job.lost


def test_a_hello_that_is_older_than_a_grant_does_not_deny_it():
    world = World(steady(2))
    worker, job = world.worker(), world.submit(2)
    world.until(lambda: worker.session)
    first, stale = world.scheduler, world.inbox
    world.new_leader()
    world.until(lambda: worker.running == 4)
    world.scheduler, world.inbox = first, stale
    first.suspend(job.token, world.now)
    world.load(job)
    world.finish()
    assert len(world.starts) == 4 and not job.lost and not job.at_stage(Stage.DENIED)


def test_a_fenced_leader_stops_no_draw_that_it_does_not_know():
    world = World(steady(2))
    worker, _ = world.worker(), world.submit(2)
    world.step()
    fenced = world.scheduler
    world.new_leader()
    world.until(lambda: worker.running == 4)
    world.scheduler = fenced
    worker.call_again()
    world.run(4)
    assert len(worker.seats) == 4 and {one.run.kind.name for one in world.starts} == {"SCORED"}
    world.new_leader()
    world.finish()
    assert len(world.starts) == 4


def add_row(job, like, **fields):
    row = like._replace(**fields)
    job.rows[row.rollout, row.draw] = row


def test_a_later_grant_that_resurfaces_is_denied_and_not_run_again():
    world, job, _ = started(steady(1), workers=1, shards=2)
    add_row(job, job.rows[0, 0], draw=1, session=0)
    world.new_leader()
    world.finish()
    assert job.counted()[0].draw == 0 and len(world.starts_of(job)) <= 5 and not job.at_stage(Stage.GRANTED)


@pytest.mark.parametrize("survives", [True, False])
def test_a_quick_copy_does_not_end_the_job_before_the_first_draw(survives):
    world, job, worker = started(steady(2), workers=1, slots=1, shards=1, per_shard=1)
    add_row(job, job.rows[0, 0], draw=1, stage=Stage.SCORED, scores=bytes(8))
    world.new_leader()
    if not survives:
        worker.die()
        world.worker()
    assert world.finish() > 0.5
    assert job.scores() == {0: float(survives)} and len(world.starts) == 1


def test_a_zone_that_takes_the_leader_leaves_its_workers_draws_preempted_with_ages():
    world, job, *workers = started(steady(8), workers=9, shards=30)
    world.run(3)
    ages = dict(job.ages)
    for worker in workers[::3]:
        worker.die()
    world.new_leader()
    world.finish()
    assert {row.cause for row in job.lost} == {Cause.PREEMPTED} and not any(row.cut_short for row in job.lost)
    assert all(row.seconds == pytest.approx(max(ages[row[1:3]], MIN_AGE_S)) for row in job.lost)
    assert sum(row.seconds > 2.5 for row in job.lost) == 12


def test_after_all_nodes_restart_only_the_draws_of_workers_that_never_return_are_unaccounted():
    world, job, gone, late, _ = started(steady(60), workers=3, shards=6)
    world.turn_s, late.is_cut_off = 0.1, True
    gone.die()
    job.ages.clear()
    world.new_leader()
    world.run(20)
    late.is_cut_off = False
    world.finish()
    assert [(row.cause, row.seconds, row.runner) for row in job.lost] == [
        (Cause.UNACCOUNTED, 0, gone.key)
    ] * 4


def test_draws_of_hours_wait_for_workers_that_are_slow_to_find_the_new_leader():
    world, job, late, _ = started(steady(3000), shards=4, deadline_s=10**5)
    world.turn_s, world.is_checked = 1, False
    world.run(1000)
    world.turn_s, late.is_cut_off = 0.2, True
    world.new_leader()
    world.run(60)
    late.is_cut_off = False
    world.run(5)
    assert not job.lost and len(world.starts) == 8 and late.running == 4


def test_a_job_that_is_read_again_keeps_its_draws_and_their_unsaved_scores():
    world, job, *_ = started(steady(1), shards=20)
    job.can_save = False
    world.run(0.9)
    world.call("suspend", job.token)
    world.run(0.5)
    assert world.scheduler.unknown_jobs() == {job.token: job.id}
    job.can_save = True
    world.load(job)
    world.finish()
    assert len(world.starts) == 40 and not job.lost


def test_a_redo_stops_void_draws_and_runs_their_rollouts_elsewhere():
    world, job, redone, other = started(steady(1))
    world.run(1.2)
    world.call("suspend", job.token)
    job.void, job.without = (
        {key for key, row in job.rows.items() if row.runner == redone.key},
        frozenset(["w0"]),
    )
    job.generation += 1
    world.load(job)
    world.finish()
    assert {row.runner for row in job.counted().values()} == {other.key} and not redone.seats
    assert all(row.generation == 1 for row in job.counted().values() if row.draw)


@pytest.mark.parametrize("is_taken_over", [False, True])
def test_a_cancelled_jobs_draws_are_stopped_and_its_slots_go_to_the_next(is_taken_over):
    world, job, *workers = started(steady(100))
    following = world.submit(4)
    world.close(job)
    if is_taken_over:
        world.new_leader()
    assert world.until(lambda: len(world.starts_of(following)) == 8) < 1.5
    world.run(1)
    assert all(worker.holds.keys() == {following.token} for worker in workers)


def test_workers_that_outlive_a_restore_drop_the_draws_that_it_lacks():
    world, job, worker = started(steady(1), workers=1)
    world.run(1)
    job.rows, job.ages, world.granted, world.starts, held = {}, {}, set(), [], list(worker.seats.values())
    world.note_receipt = lambda one: None
    world.new_leader()
    world.finish()
    assert len(world.starts) == 24 and not any(one in worker.seats.values() for one in held)


def test_a_retell_of_an_earlier_session_changes_nothing():
    world, job, worker = started(workers=1, shards=2)
    world.links[0] = None
    world.inbox.append((worker.link, bytes(43), None))
    world.finish()
    assert worker.session == 1 and not job.lost


def anything(held, random):
    return error(0.2) if random.random() < 0.05 else Run(random.expovariate(1), (random.randrange(2),))


@pytest.mark.parametrize("seed", range(12))
def test_any_mix_of_faults_counts_or_lists_every_draw(seed):
    world = World(anything, seed, save_s=0.03, turn_s=0.05)
    random = world.random
    world.fleet(4, 3)
    for _ in range(40):
        job, worker = random.choice([*world.jobs.values()] or [world.submit()]), random.choice(world.workers)
        match random.randrange(10):
            case 0:
                world.new_leader(random.choice([0, 0.3, 2]), is_noticed=random.random() < 0.7)
            case 1 if worker.is_alive:
                random.choice([worker.die, worker.leave])()
                world.worker(random.randint(1, 6), slowness=random.choice([1, 1, 1, 20]))
            case 2:
                worker.is_cut_off = True
                world.at(world.now + random.uniform(0, 9), setattr, worker, "is_cut_off", False)
            case 3:
                job.can_save = False
                world.at(world.now + random.uniform(0, 4), setattr, job, "can_save", True)
            case 4 if job.leader:
                job.leader = None
                world.call("suspend", job.token)
                world.at(world.now + random.uniform(0, 2), world.load, job)
            case 5:
                world.loss = random.choice([0, 0.1])
            case 6 if random.random() < 0.3:
                world.close(job)
            case 7:
                world.submit(random.randint(1, 20), priority=random.randrange(2), owner=random.choice("ab"))
        world.run(random.uniform(0, 0.8))
    world.loss = 0
    world.finish()
    world.run(10)
    assert not any(one.seats for one in world.workers if one.is_alive)
    assert not world.scheduler._state.draws.count


def test_a_new_leader_sizes_spare_seats_by_the_ages_that_it_is_told():
    world, job, *workers = started(
        lambda held, random: Run(random.expovariate(1 / 200)), slots=64, shards=500
    )
    world.turn_s, world.is_checked = 0.5, False
    world.run(200)
    world.turn_s = 0.02
    world.new_leader()
    world.run(0.5)
    assert all(64 <= len(one.seats) < 70 for one in workers) and not job.lost
