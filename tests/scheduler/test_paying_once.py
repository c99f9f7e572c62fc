"""No saved rollout runs again, and no start is forgotten, whatever becomes of workers and schedulers."""

import math
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from clippool.model.fleet import Verdict
from clippool.model.provenance import unpack_scores, workers_of
from clippool.scheduler.jobs import saving, slices
from tests.scheduler.agents import AgentFleet, losses_of
from tests.scheduler.test_first_draws import except_first, redo_worker

SINGLY = pytest.mark.parametrize("singly", [True, False])


def saved_of(job):
    return {(shard, at): one for shard, own in job.rollouts.items() for at, one in own.items()}


def resume(fleet, old, **changes):
    """Cancel a job, and submit one that takes over what it saved."""
    old.closed_at = fleet.now
    fleet._open_jobs -= 1
    fleet.scheduler.close(old.id)
    size = {"shards": old.spec.shards, "rollouts_per_shard": old.spec.rollouts_per_shard}
    job = fleet.submit(at=fleet.now, **size | changes)
    job.checkpoints = dict(old.checkpoints)
    job.save([], [replace(one, job=job.id) for one in saved_of(old).values()])
    return job


def change_function(fleet, function):
    fleet.function, fleet._open_jobs = function, fleet._open_jobs + 1
    for worker in range(len(fleet.workers)):
        fleet.kill(worker)
    fleet.run(until=fleet.now + 10)


def test_a_preempted_workers_draws_outlast_a_move_of_the_scheduler():
    fleet = AgentFleet([2] * 3, "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=6, rollouts_per_shard=4)
    fleet.at(35, lambda: [fleet.kill(worker) for worker in range(3)])
    fleet.at(45, fleet.move_scheduler)
    assert fleet.run().rollouts == 24 + 6 and losses_of(job) == {"preempted": 6}


def test_draws_that_a_wave_takes_together_with_their_scheduler_keep_their_ages():
    fleet = AgentFleet([2] * 4, "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=8, rollouts_per_shard=4)
    fleet.run(until=27)
    for worker in range(3):
        fleet.kill(worker)
    job.checkpoints_version += 2**40  # as if another host had had the job, so that this one starts afresh
    fleet.scheduler.jobs[job.id].outbox.must_read = True
    assert fleet.run() and losses_of(job) == {"preempted": 6}
    assert all(6.4 < loss.age_s < 7.1 for report in job.reports.values() for loss in report.source.lost)


def test_a_scheduler_that_another_has_replaced_starts_nothing_until_it_has_read_the_job_anew():
    fleet = AgentFleet([1], "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=3, rollouts_per_shard=1)
    stale = fleet.run(until=5).scheduler.jobs[job.id]
    job.checkpoints_version += 2**40
    assert fleet.run(until=10.5).rollouts == 1 and stale.is_superseded
    assert fleet.run().rollouts == 3 and job.closed_at and not losses_of(job)


def test_a_rollout_that_one_replica_lacks_is_saved_again_and_not_run_again():
    fleet, sent = AgentFleet([1], "rollout", lambda *_: (1.0, 10)), []
    job = fleet.submit(shards=1, rollouts_per_shard=3)
    fleet.run(until=25).move_scheduler()
    save, job.unsure = job.save, [(0, 1)]
    job.save = lambda reports, rollouts: sent.extend(rollouts) or save(reports, rollouts)
    assert fleet.run().rollouts == 3 and [one.rollout for one in sent] == [1, 2]


def late_starter(singly):
    """One worker starts a shard at once, and a second starts the other shard at 0.5 s."""
    fleet = AgentFleet([1], "rollout", lambda *_: (1.0, 10))
    fleet.SAVES_SINGLY = singly
    fleet.at(0.5, lambda: fleet.join(1))
    return fleet, fleet.submit(shards=2, rollouts_per_shard=1)


@SINGLY
@pytest.mark.parametrize("age_s", [5, 0.3, 0.02, 0.005, -0.1])
def test_a_start_outlasts_its_scheduler_and_its_worker(age_s, singly):
    fleet, job = late_starter(singly)
    started = fleet.run(until=0.5 + age_s).rollouts
    fleet.kill(0)
    if age_s > 0:
        fleet.kill(1)
    fleet.move_scheduler()
    was_being_dealt = age_s == 0.005
    assert fleet.run() and losses_of(job).total() == started + was_being_dealt


@SINGLY
@pytest.mark.parametrize("age_s", [5, 0.3, 0.02, -0.1])
def test_a_job_that_resumes_a_cancelled_one_knows_which_rollouts_had_begun(age_s, singly):
    fleet, old = late_starter(singly)
    started = fleet.run(until=0.5 + age_s).rollouts
    job = resume(fleet, old)
    assert fleet.run() and losses_of(job) == {"retried": started}


def test_nothing_starts_while_its_start_cannot_be_saved():
    fleet = AgentFleet([2], "rollout", lambda *_: (1.0, 2))
    job = fleet.submit(shards=8, rollouts_per_shard=1)
    fleet.at(1, lambda: setattr(job, "down_until", 30))
    assert fleet.run(until=29).rollouts == 2
    assert fleet.run().rollouts == 8 and job.closed_at and not losses_of(job)


def test_an_assignment_that_died_with_its_scheduler_is_no_loss_if_its_worker_lives():
    fleet, job = late_starter(True)
    fleet.run(until=0.505).move_scheduler()
    assert fleet.run().rollouts == 2 and not losses_of(job)


@pytest.mark.parametrize(("notice", "causes"), [("drain", {}), ("abandon", {"preempted": 4})])
def test_a_job_whose_workers_all_got_a_sigterm_resumes_with_nothing_unknown(notice, causes):
    fleet = AgentFleet([2] * 2, "rollout", lambda *_: (1.0, 10))
    old = fleet.submit(shards=8, rollouts_per_shard=4)
    fleet.at(25, lambda: [each.feed(getattr(each.machine, notice)) for each in fleet.workers])
    fleet.run(until=32).join(4)
    job = resume(fleet, old)
    assert fleet.run().rollouts == 32 + sum(causes.values()) and losses_of(job) == causes


@pytest.mark.parametrize(("function", "replayed"), [("rollout", 0), ("generator", 24)])
def test_a_job_that_adds_rollouts_runs_only_those_unless_it_must_replay(function, replayed):
    random = Random(0)
    fleet = AgentFleet([2] * 3, function, lambda *_: (random.random(), 1))
    old = fleet.submit(shards=6, rollouts_per_shard=4)
    fleet.run()._open_jobs += 1
    job = resume(fleet, old, rollouts_per_shard=7)
    assert fleet.run().rollouts == 42 + replayed and not losses_of(job)
    assert all(saved_of(job)[at].scores == one.scores for at, one in saved_of(old).items())


@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize("how", ["redo", "ban"])
@SINGLY
@pytest.mark.slow
def test_a_sound_workers_slow_draw_outlasts_the_redo_of_a_worker_that_helped_with_its_shard(
    how, moves, singly
):
    usual = except_first([(0, 0)], (0.0, 8), lambda *_: (1.0, 1))
    fleet = AgentFleet([1] * 4, "rollout", except_first([(1, 0)], (1.0, 50), usual))
    fleet.SAVES_SINGLY = singly
    job = fleet.submit(shards=4, rollouts_per_shard=4)
    if moves:
        fleet.at(15, fleet.move_scheduler)
    bad = fleet.run(until=20) and job.reports[0].source.others[0]
    if how == "redo":
        redo_worker(fleet, job, bad)
    else:
        fleet.scheduler.set_verdicts([Verdict(worker=bad, kind="banned", reason="")], fleet.now)
    assert fleet.run().rollouts == 16 + sum(worker == int(bad) for *_, worker in fleet.given)
    assert unpack_scores(job.reports[0].source.scores)[0] == 0 and not losses_of(job)
    assert job.closed_at and all(bad not in workers_of(each.source) for each in job.reports.values())


@SINGLY
@pytest.mark.parametrize("moves_at", [20, 20.005, 20.5])
@pytest.mark.slow
def test_a_lost_draw_outlasts_a_redo_of_its_stand_in_that_no_scheduler_saw(singly, moves_at):
    usual = except_first([(1, 0)], (1.0, 50), lambda *_: (1.0, 1))
    fleet = AgentFleet([1] * 4, "rollout", except_first([(0, 0)], (None, 1), usual))
    fleet.SAVES_SINGLY = singly
    job = fleet.submit(shards=2, rollouts_per_shard=1, redundancy="none")
    fleet.at(20, lambda: redo_worker(fleet, job, job.reports[0].source.worker))
    fleet.at(moves_at, fleet.move_scheduler)
    assert fleet.run().rollouts == 4 and losses_of(job) == {"crashed": 1}


@pytest.mark.parametrize("moves", [False, True])
def test_a_copy_of_a_redone_workers_shard_keeps_its_slow_first_draw(moves):
    draws = {(0, 0): (1.0, 1), (0, 1): (1.0, 100), (1, 0): (1.0, 20), (1, 1): (0.0, 30)}
    fleet = AgentFleet([1, 1], "generator", lambda _, given, at: draws.get((given.attempt, at), (1.0, 1)))
    job = fleet.submit(shards=1, rollouts_per_shard=2, redundancy="replicate:2")
    fleet.at(5, lambda: redo_worker(fleet, job, job.rollouts[0][0].worker))
    if moves:
        fleet.at(10, fleet.move_scheduler)
    assert fleet.run().rollouts == 4 and unpack_scores(job.reports[0].source.scores) == [1, 0]


@pytest.mark.parametrize("function", ["rollout", "generator", "list"])
@pytest.mark.parametrize("is_seeded", [True, False])
@pytest.mark.slow
def test_seeded_is_checked_only_on_the_rollouts_that_a_job_adds(function, is_seeded):
    def draw(_, given, rollout):
        return Random(f"{given.seed} {given.shard} {rollout} {is_seeded or given.attempt}").random(), 1

    fleet = AgentFleet([2] * 3, "rollout", draw)
    old = fleet.submit(shards=30, rollouts_per_shard=20, seeded=True)
    change_function(fleet.run(), function)
    job = resume(fleet, old, rollouts_per_shard=24, seeded=True, top_ups=1)
    seeding = fleet.run(until=fleet.now + 1).scheduler.jobs[job.id].seeding
    assert fleet.run() and seeding.holds == seeding.allows_races == is_seeded


def add_rollouts_with_a_list(draw, shards=60, **spec):
    """To four saved scores of 1 in each shard."""
    fleet = AgentFleet([2] * 3, "rollout", lambda *_: (1.0, 1))
    old = fleet.submit(shards=shards, rollouts_per_shard=4)
    change_function(fleet.run(), "list")
    fleet.draw = draw
    return fleet, resume(fleet, old, rollouts_per_shard=8, top_ups=1, **spec)


def test_a_list_adds_a_fair_sample_of_its_scores_to_the_saved_ones():
    """It has its passes first, as if it were in the order of finishing."""
    fleet, job = add_rollouts_with_a_list(lambda _, given, at: (0.5 * (at < 4), 1))
    assert fleet.run() and job.closed_at and not losses_of(job)
    scores = [unpack_scores(report.source.scores) for report in job.reports.values()]
    assert all(own[:4] == [1] * 4 for own in scores)
    assert sum(sum(own[4:]) for own in scores) / 240 == pytest.approx(0.25, abs=0.04)


def test_the_first_copy_of_a_list_gives_all_of_the_added_rollouts_though_it_is_the_slower():
    fleet, job = add_rollouts_with_a_list(
        lambda _, given, at: (0.5, 1) if given.attempt else (0.0, 2), 1, redundancy="replicate:2"
    )
    assert fleet.run() and unpack_scores(job.reports[0].source.scores) == [1] * 4 + [0] * 4


@pytest.mark.parametrize("after_s", [0.1, 3])
def test_a_list_that_dies_loses_just_the_rollouts_that_it_was_to_add(after_s):
    def draw(worker, given, at):
        if not (given.attempt or at):
            fleet.at(fleet.now + after_s, lambda: fleet.kill(worker))
        return 0.0, 1

    fleet, job = add_rollouts_with_a_list(draw, 1)
    assert fleet.run() and [loss.rollout for loss in job.reports[0].source.lost] == [4, 5, 6, 7]


def take_small_slices(fleet, monkeypatch):
    """Sweep and load small jobs as large ones are, with other events between the slices."""

    def read_slowly(job, saved, _):
        scheduler = fleet.scheduler
        for _ in read(job, saved, lambda: fleet.now):
            yield 0.03
        scheduler.stepped(job, fleet.now)
        yield math.inf

    read = saving.read
    monkeypatch.setattr(slices, "SLICE", 2)
    monkeypatch.setattr(saving, "read", lambda *given: fleet.spawn(read_slowly(*given)) or ())


@pytest.mark.slow
@pytest.mark.parametrize("is_sliced", [False, True])
@pytest.mark.parametrize("seed", range(60))
def test_under_any_faults_no_saved_rollout_runs_again_and_no_attempt_is_dropped_unseen(
    seed, is_sliced, monkeypatch
):
    random, runs, again = Random(seed), [], []
    function, singly = random.choice(["rollout", "rollout", "generator"]), random.random() < 0.8

    def draw(worker, given, rollout):
        score = random.random()
        runs.append((given.shard, rollout, given.attempt, str(worker), score))
        if given.attempt < 2**30 and rollout in job.rollouts.get(given.shard, ()):
            again.append((given.shard, rollout))
        return None if random.random() < 0.02 else score, 0.2 + 8 * score**3

    fleet = AgentFleet([random.choice([1, 2, 5]) for _ in range(5)], function, draw, seed)
    fleet.SAVES_SINGLY = singly
    if is_sliced:
        take_small_slices(fleet, monkeypatch)
    size = {"shards": random.randint(2, 16), "rollouts_per_shard": random.choice([1, 3, 8])}
    job = fleet.submit(**size, redundancy=random.choice(["none", "hedge"]), max_attempts=9, deadline_s=10**5)
    for worker in range(3):
        fleet.at(at := random.uniform(0, 30), lambda worker=worker: fleet.kill(worker))
        fleet.at(at + random.choice([0, 0.05, 3, 5.2, 8, math.inf]), fleet.move_scheduler)
    fleet.at(random.uniform(0, 30), lambda: setattr(job, "down_until", fleet.now + 2))
    fleet.at(random.uniform(0, 60), lambda: redo_worker(fleet, job, "3"))
    assert fleet.run(until=20_000) and job.closed_at
    assert not again or function == "generator" or job.spec.redundancy == "hedge"

    firsts, unlisted = {}, Counter()
    for shard, rollout, attempt, worker, score in runs:
        firsts.setdefault((shard, rollout), (attempt, worker, score))
    for (shard, rollout), (attempt, worker, score) in sorted(firsts.items()):
        source = job.reports[shard].source
        assert not set(job.without) & {source.worker, *source.others}
        if worker not in job.without and unpack_scores(source.scores)[rollout] != score:
            # Nobody may have heard of the draws that an attempt started after its first unsaved one.
            assert unlisted[shard, attempt, worker] or {rollout, -1} & {each.rollout for each in source.lost}
            unlisted[shard, attempt, worker] += 1
