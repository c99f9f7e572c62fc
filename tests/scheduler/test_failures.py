"""Draws that raise, hang or ask to be retried, and a job's last draws."""

from itertools import pairwise

import pytest

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from clippool.wire.fleet import Happened
from tests.scheduler.fleet import Run, error
from tests.scheduler.world import World

HANG = Run(1e6)


def world_with(odd, usual=0.2, workers=2, **options):
    """`odd` has some runs, by rollout or by rollout and draw. The rest pass or fail at random."""

    def task(held, random):
        run = odd.get(held.rollout) or odd.get((held.rollout, held.draw))
        return run or Run(usual * random.uniform(0.5, 1.5), (random.randrange(2),))

    world = World(task, **options)
    world.fleet(workers)
    return world


def unscored(job):
    return [rollout for rollout, score in job.scores().items() if score is None]


@pytest.mark.parametrize("attempts", [1, 3, 5])
def test_a_failing_rollout_is_retried_elsewhere_at_growing_waits_and_then_given_up(attempts):
    world = world_with({3: error()})
    job = world.submit(max_attempts=attempts)
    world.finish()
    tries = [one for one in world.starts if one.rollout == 3]
    waits_s = [later.began_at - one.ended_at for one, later in pairwise(tries)]
    assert waits_s == pytest.approx([2, 4, 8, 8][: attempts - 1], abs=1.2) and unscored(job) == [3]
    assert all(one.worker is not later.worker for one, later in pairwise(tries))
    assert [row.text[row.uri_bytes :] for row in job.lost] == [b"Boom\n  at line 1"] * attempts


def test_a_new_leader_keeps_a_rollouts_failures_and_what_was_given_up():
    world = world_with({3: error(), 4: Run(12)})
    job = world.submit()
    world.until(lambda: len(job.lost) == 2)
    world.new_leader()
    world.until(lambda: unscored(job))
    world.new_leader()
    world.finish()
    assert len(job.lost) == 3


def test_declared_scores_count_and_are_not_run_again():
    crash = Run(0.1, (), Happened.FAILED, Cause.CRASHED)
    world = world_with({1: error(), 2: HANG, (3, 0): crash, (4, 0): error()._replace(kind=Happened.LOST)})
    job = world.submit(rollout_timeout_s=1, score_on_error=0.25, score_on_timeout=0.5)
    world.finish()
    counted, scores = job.counted(), job.scores()
    assert [(scores[at], counted[at].cause) for at in (1, 2)] == [(0.25, Cause.ERROR), (0.5, Cause.TIMEOUT)]
    assert sorted((row.rollout, row.cause) for row in job.lost) == [(3, Cause.CRASHED), (4, Cause.ERROR)]


@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("attempts", [1, 3])
def test_an_outage_uses_up_no_attempts_and_few_rollouts(workers, attempts):
    world = World(lambda held, random: error() if 1002 < world.now < 1040 else Run(0.5), turn_s=0.05)
    world.fleet(workers)
    job = world.submit(100, max_attempts=attempts)
    world.run(4)
    lost, starts = len(job.lost), len(world.starts)
    world.run(30)
    assert "trials" in world.scheduler.waiting_for(job.token) and len(world.starts) < starts + 10
    world.finish()
    assert not unscored(job) and len(job.lost) == lost


def test_an_outage_of_long_draws_ends_once_a_trial_outlives_its_failures():
    world = World(lambda held, random: error() if world.now < 1005 else Run(3000), turn_s=0.1)
    workers, _ = world.fleet(3), world.submit(100, deadline_s=10**5)
    world.run(5)
    assert world.until(lambda: all(one.running == 4 for one in workers)) < 40


def test_a_job_that_always_fails_does_not_keep_workers_from_another():
    world = World(lambda held, random: error() if held.brief.id == "job-0" else Run(0.5))
    world.fleet(3)
    broken, sound = world.submit(1000), world.submit(60)
    assert world.finish(sound) < 7 and len(broken.lost) < 60 and not unscored(broken)


def test_a_broken_worker_gets_only_trials_until_it_is_mended():
    world = world_with({}, usual=1, turn_s=0.05)
    broken, job = world.worker(task=lambda held, random: error()), world.submit(500, max_attempts=1)
    world.run(20)
    assert len(job.lost) < 16 and not unscored(job)
    assert [one.name for one in world.scheduler.statuses(world.now) if one.standing == "failing"] == ["w2"]
    broken.task = world.task
    world.until(lambda: broken.running == 4, 30)


def test_bad_shards_are_given_up_although_they_fail_in_a_row():
    world = world_with({rollout: error(0.01) for rollout in range(6)}, turn_s=0.05)
    job = world.submit(20)
    world.finish()
    assert unscored(job) == list(range(6))


def test_retry_later_waits_and_loses_nothing():
    later = Run(0.01, (), Happened.HANDED_BACK, retry_s=3)
    world = world_with({(3, 0): later, (3, 1): later})
    job = world.submit(max_attempts=1)
    assert 6 < world.finish() < 9 and not job.lost and not unscored(job)


def test_a_job_whose_rollouts_all_ask_for_later_rests():
    world = World(lambda held, random: Run(0.01, (), Happened.HANDED_BACK, retry_s=20), turn_s=0.05)
    world.worker()
    job = world.submit(5000)
    world.run(30)
    assert len(world.starts) < 300 and not job.lost


def test_a_hung_draw_is_stopped_at_a_learnt_limit_that_doubles_and_is_patient_at_last():
    world = world_with({3: HANG}, turn_s=0.25, is_checked=False)
    job = world.submit(deadline_s=1200)
    world.finish()
    assert [row.seconds for row in job.lost] == pytest.approx([60, 120, 300], abs=3)
    assert {(row.cause, row.text[:5]) for row in job.lost} == {(Cause.TIMEOUT, b"hung:")} and unscored(
        job
    ) == [3]


def test_many_long_draws_are_a_slow_outcome_and_no_hangs():
    world = world_with({rollout: Run(150) for rollout in range(5)}, turn_s=0.25, is_checked=False)
    job = world.submit(score_on_timeout=0)
    world.finish()
    assert not any(row.cause for row in job.rows.values())


def test_a_group_with_no_finished_draw_restarts_one_after_a_quarter_of_the_deadline():
    world = world_with({(0, 0): HANG, (1, 0): HANG}, turn_s=0.25, is_checked=False)
    job = world.submit(1, deadline_s=300)
    world.finish()
    assert [round(row.seconds) in range(75, 80) for row in job.lost] == [True, True]


def test_a_declared_limit_that_a_worker_ignores_is_enforced():
    world = World(lambda held, random: setattr(held, "timeout_s", 0) or HANG, turn_s=0.1)
    world.worker()
    job = world.submit(1, 1, rollout_timeout_s=1, cleanup_s=1, score_on_timeout=0)
    assert 9 < world.until(lambda: job.lost) < 12 and job.lost[0].cause == Cause.TIMEOUT
    assert world.finish() and job.scores() == {0: None}, "only its worker knows what to charge it"


@pytest.mark.parametrize(
    ("long", "fields", "is_spared"),
    [
        (2, {}, True),
        (2, {"value_range": None}, True),
        (8, {}, False),
        (2, {"value_range": (0, 10)}, False),
        (2, {"min_coverage": 1.0}, False),
        (2, {"close": "hold"}, False),
        (2, {"groups": {"few": [[0, 3]], "many": [[4, 249]]}}, False),
    ],
)
def test_a_job_closes_without_overdue_draws_only_if_they_can_hardly_move_it(long, fields, is_spared):
    world = world_with(dict.fromkeys(range(long), Run(12)), workers=0, turn_s=0.05, is_checked=False)
    world.fleet(2, 100)
    job = world.submit(250, 4, **fields)
    assert (world.finish() < 4) == is_spared
    assert [row.cause for row in job.lost] == [Cause.OVERDUE] * len(unscored(job))
    assert all(row.seconds > 10 for row in job.lost) or len(job.lost) == long * is_spared


def test_a_worker_that_fails_one_job_gets_only_trials_of_it_and_runs_the_others():
    world = world_with({}, usual=0.5, turn_s=0.05)
    picky = world.worker(
        task=lambda held, random: error() if held.brief.id == "job-0" else world.task(held, random)
    )
    failed, other = world.submit(2000, owner="a", max_attempts=1), world.submit(2000, owner="b")
    world.run(20)
    assert len(failed.lost) < 10 and not unscored(failed) and picky.running == 4
    assert sum(one.worker is picky for one in world.starts_of(other)) > 120
    picky.task = world.task
    world.until(lambda: any(row.runner == picky.key for row in failed.at_stage(Stage.SCORED)), 30)


@pytest.mark.parametrize("broken", [1, 2])
def test_broken_workers_that_get_only_reruns_use_up_no_rollouts_attempts(broken):
    world = World(lambda held, random: Run(15) if held.draw else error(), turn_s=0.1)
    world.fleet(2, 10)
    job = world.submit(20, 1, max_attempts=2)
    world.until(lambda: len(job.lost) == 20)
    for worker in world.workers:
        worker.slots = 2
    world.new_leader()
    world.fleet(broken, 16, task=lambda held, random: error())
    world.finish()
    assert not unscored(job)


def test_many_bad_rollouts_are_given_up_although_their_reruns_fail_in_a_row():
    world = world_with({rollout: error(0.01) for rollout in range(0, 200, 5)}, turn_s=0.05)
    job = world.submit(100)
    assert world.finish() < 60 and unscored(job) == list(range(0, 200, 5)) and len(job.lost) < 5 * 40
