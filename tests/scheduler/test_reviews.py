"""A large fleet's review is spread over turns, and finds what a whole one finds."""

import pytest

from clippool.model.causes import Cause
from clippool.scheduler import lengths, reviews
from clippool.wire.fleet import Happened
from tests.scheduler.fleet import Run
from tests.scheduler.test_frames import send_instead
from tests.scheduler.world import World


@pytest.fixture(autouse=True)
def every_fleet_is_large(monkeypatch):
    monkeypatch.setattr(reviews, "DRAWS_AT_ONCE", 0)


def test_no_turn_reads_the_running_draws_twice(monkeypatch):
    world, read_at, real = World(lambda *_: Run(1)), [], lengths.Running.of
    monkeypatch.setattr(lengths.Running, "of", lambda state: read_at.append(world.now) or real(state))
    world.fleet(4, 4), world.submit(40, 4)
    world.finish()
    assert len(set(read_at)) == len(read_at) > 60


def test_a_hang_is_stopped_and_no_sound_draw_is_though_the_job_is_read_again_and_again():
    hanging = {3: 10_000}
    world = World(lambda held, _: Run(hanging.pop(held.rollout, 2)), turn_s=0.1)
    world.fleet(4, 4)
    job = world.submit(32, 1, deadline_s=100_000, min_coverage=1)
    for _ in range(50):
        world.run(1.3)
        world.load(job)
    world.finish()
    assert [(row.rollout, row.cause) for row in job.lost] == [(3, Cause.TIMEOUT)]


def test_a_new_leader_names_the_jobs_with_fewest_running_draws_first():
    world = World(lambda *_: Run(60))
    world.fleet(2, 8)
    jobs = [world.submit(size, 1) for size in (5, 1, 3)]
    world.run(3)
    for job in jobs:
        world.call("suspend", job.token)
    assert world.scheduler.ending_jobs() == [jobs[at].token for at in (1, 2, 0)]


@pytest.mark.parametrize("turns", range(8))
def test_a_kept_back_failure_stands_if_its_workers_silence_runs_out_as_a_review_begins(turns):
    world = World(lambda *_: Run(40), turn_s=0.1)
    worker, job = world.worker(1), world.submit(1, 1, score_on_error=0, redundancy="none")
    world.run(1), world.worker(1), world.run(1 + turns / 10)
    (one,) = worker.seats.values()
    send_instead(worker, [(one.seat, world.now - one.began_at, Happened.STARTED, (), b"", b"", Cause.ERROR)])
    worker.die()
    world.finish()
    assert job.scores() == {0: 0}
