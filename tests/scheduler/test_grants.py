"""A draw starts only under a saved grant, from which a later host or job lists it."""

import pytest

from clippool.model.limits import MAX_DEADLINE_S
from clippool.scheduler import letters
from clippool.scheduler.jobs import clearance
from clippool.scheduler.jobs.checkpoints import Checkpointer
from clippool.scheduler.jobs.outbox import Read
from clippool.worker.commands import Outcome
from tests.scheduler.agents import AgentFleet, losses_of
from tests.scheduler.spread import SpreadFleet
from tests.scheduler.test_paying_once import resume

pytestmark = pytest.mark.slow


def lose_everything(fleet, job):
    for worker in range(len(fleet.workers)):
        fleet.kill(worker)
    fleet.move_scheduler()
    return job


BREAKS = pytest.mark.parametrize(("fault", "cause"), [(resume, "retried"), (lose_everything, "unaccounted")])


def lost_by(job, cause):
    return {loss.rollout for loss in job.reports[0].source.lost if loss.cause == cause}


@BREAKS
def test_a_copy_that_ran_ahead_of_a_slow_first_draw_is_listed(fault, cause):
    fleet = AgentFleet(
        [1, 1], "generator", lambda _, given, at: (1.0, 1 if (given.attempt, at) == (1, 0) else 30)
    )
    job = fleet.submit(shards=1, rollouts_per_shard=4, redundancy="replicate:2")
    job = fault(fleet.run(until=10), job)
    assert fleet.run() and lost_by(job, cause) == {0, 1}


@BREAKS
def test_draws_whose_scores_could_not_be_saved_are_listed(fault, cause):
    fleet = AgentFleet([1], "rollout", lambda *_: (7.0 if fleet.now < 7 else 1.0, 2))
    job = fleet.submit(shards=1, rollouts_per_shard=6, value_range=(0, 1))
    job = fault(fleet.run(until=7.1), job)
    assert fleet.run() and lost_by(job, cause) == {0, 1, 2, 3}


def test_a_host_that_hears_of_an_attempt_before_it_has_read_the_job_keeps_its_grant(monkeypatch):
    class SlowReads(SpreadFleet):
        def _take_step(self, scheduler, job, step):
            yield 1.2 * (isinstance(step, Read) and self.now > 1)
            yield from super()._take_step(scheduler, job, step)

    fleet = SlowReads([1], lambda worker, *_: (float(worker), 2))
    monkeypatch.setattr(clearance, "window_for", lambda *_: 6 if fleet.now < 1 else 1)
    fleet.submit(shards=1, rollouts_per_shard=8)
    fleet.run(until=2.5).move_scheduler()
    fleet.run(until=5).cut_off.add(0)
    fleet.run(until=9).kill(0)
    fleet.run().check_first_draws()


def test_old_news_takes_back_no_loss_of_a_draw_that_began_after_it(monkeypatch):
    class Delayed(SpreadFleet):
        def delay_s(self, sender, to, letter):
            if isinstance(letter, letters.Told) and letter.worker.name == "0" and self.now < 30:
                return [12 - self.now] if self.now < 0.4 else []
            return super().delay_s(sender, to, letter)

    monkeypatch.setattr(clearance, "window_for", lambda *_: 5)
    fleet = Delayed([1], lambda worker, *_: (float(worker), 4 if worker else 0.5))
    fleet.at(2, lambda: fleet.join(5))
    job = fleet.submit(shards=1, rollouts_per_shard=5, redundancy="none")
    fleet.run().check_first_draws()
    assert losses_of(job)


def test_a_draw_whose_assignment_came_after_its_reserve_began_lists_that_reserve():
    class Late(SpreadFleet):
        def _serve(self, number, clock, message, reply):
            def held(answer):
                clock.call_at(3.8 if not number and 1 < self.now < 3.8 else self.now, lambda: reply(answer))

            super()._serve(number, clock, message, held)

    fleet = Late([2, 2], lambda worker, *_: (float(worker), 0.8))
    job = fleet.submit(at=1, shards=4, rollouts_per_shard=1)
    fleet.run().check_first_draws()
    assert losses_of(job)


def test_a_shard_that_a_resumed_job_leaves_out_starts_afresh():
    fleet = AgentFleet([2], "rollout", lambda *_: (1.0, 10))
    old = fleet.submit(shards=2, rollouts_per_shard=1)
    job = resume(fleet.run(until=5), old, from_job=old.id, without_shards=[0])
    assert fleet.run() and [bool(job.reports[shard].source.lost) for shard in (0, 1)] == [False, True]


@pytest.mark.parametrize("fault", [lambda *both: resume(*both, seeded=True), lose_everything])
def test_a_job_that_proved_not_to_be_seeded_stays_so(fault):
    fleet = AgentFleet([2] * 3, "rollout", lambda *_: (fleet.random.random(), 2))
    job = fleet.submit(shards=40, rollouts_per_shard=1, seeded=True)
    assert not fleet.run(until=9).scheduler.jobs[job.id].seeding.holds
    job = fault(fleet, job)
    assert not fleet.run(until=11).scheduler.jobs[job.id].seeding.holds


def test_a_crash_uses_up_no_try_of_a_rollout_that_waited_to_be_cleared():
    fleet = AgentFleet([1], "rollout", lambda *_: (1.0, 2))
    job = fleet.submit(shards=1, rollouts_per_shard=2, max_attempts=1)
    fleet.at(1, lambda: setattr(job, "down_until", 6))
    runner = fleet.run(until=4).workers[0].runner
    (sleeper,) = runner.running.values()
    runner._end(sleeper.cursor.progress(outcome=Outcome(error="killed", cause="crashed")))
    assert fleet.run() and job.reports[0].unscored == 0


def test_checkpoints_can_be_written_until_the_longest_deadline():
    checkpoints = Checkpointer(0, 4095)
    checkpoints.follow(0, MAX_DEADLINE_S)
    checkpoints.delete(0)
    assert checkpoints.next_write({}, 0).note.checkpoints_version < 2**63
