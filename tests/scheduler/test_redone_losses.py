"""A redo or a ban voids slow outcomes with the quick ones, and the job then finishes."""

from collections import Counter

import pytest

from clippool.model.censoring import MIN_AGE_S, has_age
from clippool.model.fleet import Verdict
from clippool.model.provenance import workers_of
from clippool.scheduler.messages import FIRST_TRIAL
from clippool.wire.work import News, Tell
from tests.scheduler.agents import AgentFleet
from tests.scheduler.test_first_draws import redo_worker

pytestmark = pytest.mark.slow

MOVES = pytest.mark.parametrize("moves", [False, True])


def after_a_wave(moves, until=40):
    """Every second first draw is slow, and was preempted. Shard 0 keeps the job open."""

    def draw(_worker, given, _rollout):
        fleet.runs[given.shard, given.attempt] += given.attempt < FIRST_TRIAL
        return 1.0, 100 if not given.shard else 1 if given.shard % 2 else 8

    fleet = AgentFleet([10] * 4, "rollout", draw)
    fleet.runs, job = (
        Counter(),
        fleet.submit(shards=40, rollouts_per_shard=1, redundancy="none", close="hold"),
    )
    fleet.at(4, lambda: [fleet.kill(worker) for worker in range(4)])
    if moves:
        fleet.at(until - 3, fleet.move_scheduler)
    return fleet.run(until=until), job


def aged(job):
    return {shard for shard, report in job.reports.items() if any(map(has_age, report.source.lost))}


@MOVES
@pytest.mark.parametrize("how", ["redo", "ban"])
def test_a_worker_that_is_put_out_takes_its_censored_draws_with_it_in_one_redo(how, moves):
    fleet, job = after_a_wave(moves)
    others = {shard for _, shard, worker in fleet.given if 0 < worker < 4 and not shard % 2}
    if how == "redo":
        redo_worker(fleet, job, "0")
    else:
        fleet.scheduler.set_verdicts([Verdict(worker="0", kind="banned", reason="")], fleet.now)
    assert fleet.run(until=200) and job.closed_at and job.generation <= 2
    assert aged(job) == others and len(others) < 20


@MOVES
@pytest.mark.parametrize("at", [14, 40], ids=["stand-ins run", "stand-ins have ended"])
def test_a_ban_that_is_lifted_before_a_host_hears_of_it_takes_the_ages_too(at, moves):
    fleet, job = after_a_wave(False, at)
    others = {shard for _, shard, worker in fleet.given if 0 < worker < 4 and not shard % 2}
    job.redo_workers(["0"])
    fleet.move_scheduler() if moves else fleet.announce(job)
    assert fleet.run(until=200) and job.closed_at and aged(job) == others


def test_a_cleared_workers_later_draws_keep_their_ages_after_a_move():
    fleet = AgentFleet([4], "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=4, rollouts_per_shard=1, redundancy="none")
    job.redo_workers(["0"])
    fleet.run(until=3).workers[0].feed(fleet.workers[0].machine.abandon)
    fleet.run(until=5).move_scheduler()
    fleet.join(3)
    fleet.run(until=20).move_scheduler()
    assert fleet.run() and len(aged(job)) == 4


@MOVES
@pytest.mark.parametrize("at", [14, 40], ids=["stand-ins run", "stand-ins have ended"])
def test_a_redo_of_all_shards_starts_afresh_with_new_attempt_numbers(at, moves):
    fleet, job = after_a_wave(moves, at)
    job.redo(range(40))
    fleet.announce(job)
    assert fleet.run(until=300) and job.closed_at
    assert not any(report.source.lost for report in job.reports.values())
    assert max(fleet.runs.values()) == 1


@MOVES
def test_a_redo_of_just_the_shards_with_censored_draws_leaves_those_unknown(moves):
    fleet, job = after_a_wave(moves)
    job.redo(named := aged(job))
    fleet.announce(job)
    assert fleet.run(until=300) and len(named) == 19
    assert all([loss.age_s for loss in job.reports[shard].source.lost] == [0] for shard in named)


@pytest.mark.parametrize("is_seen", [True, False], ids=["by its host", "by the next host"])
def test_redos_of_one_shard_each_leave_its_censored_and_running_draws_unknown(is_seen):
    fleet, job = after_a_wave(moves=False)
    for shard in [0, *(named := aged(job))]:
        job.redo([shard])
        fleet.announce(job) if is_seen else fleet.move_scheduler()
        fleet.run(until=fleet.now + 0.3)
    assert fleet.run(until=300) and job.reports[0].source.lost[-1].cause == "retried"
    assert all([loss.age_s for loss in job.reports[shard].source.lost][:1] == [0] for shard in named)


def redo_the_stand_ins(fleet, job):
    fleet.join(40)
    for worker in "4567":
        redo_worker(fleet, job, worker)
    assert fleet.run(until=70) and len(aged(job)) == 19


def test_a_new_host_brings_back_no_loss_that_a_redo_of_all_shards_dropped():
    fleet, job = after_a_wave(moves=False)
    redo_the_stand_ins(fleet, job)
    job.redo(range(40))
    fleet.move_scheduler()
    assert fleet.run(until=300) and job.closed_at and not aged(job)


def test_a_worker_takes_its_censored_draws_with_it_after_their_stand_ins_were_redone():
    fleet, job = after_a_wave(moves=False)
    redo_the_stand_ins(fleet, job)
    for worker in "0123":
        redo_worker(fleet, job, worker)
    assert fleet.run(until=300) and job.closed_at and not aged(job)


def losses_after_redos_of(workers, moves, **replicas):
    """Workers 0 and 1 lose draws of one rollout at ages of 2 and 7 s, and worker 2 stands in."""

    fleet = AgentFleet(
        [1], "rollout", lambda _, given, __: (1.0, 10 if first in (None, given.shard) else 500)
    )
    job = fleet.submit(shards=2, rollouts_per_shard=1, redundancy="none")
    vars(job).update(replicas)
    first = None
    first = fleet.run(until=0.5).given[0][1]
    for number, at in enumerate([2, 9]):
        fleet.run(until=at).workers[number].feed(fleet.workers[number].machine.abandon)
        fleet.join(1)
    fleet.run(until=15).join(3)
    for worker in workers:
        assert first in fleet.run(until=fleet.now + 40).jobs[job.id].reports
        redo_worker(fleet, job, worker)
        if moves:
            fleet.move_scheduler()
    assert fleet.run().jobs[job.id].closed_at
    return job.reports[first].source.lost


@MOVES
@pytest.mark.parametrize("is_whole", [False, True], ids=["saved singly", "saved whole"])
@pytest.mark.parametrize("workers", ["0", "1", "01", "10", "20", "21", "12", "02"])
def test_redos_take_away_the_ages_of_just_their_workers_draws(workers, is_whole, moves):
    lost = losses_after_redos_of(workers, moves, takes_rollouts=not is_whole)
    assert {loss.lost_by[0] for loss in lost if has_age(loss)} == {"0", "1"} - set(workers)
    if not is_whole and "2" not in workers:  # the saved stand-in stays, with all of its list
        assert [loss.lost_by[0] for loss in lost] == ["0", "1"]


@MOVES
@pytest.mark.parametrize("workers", ["0", "1", "20", "21"])
def test_in_a_job_from_before_format_12_an_age_that_may_be_a_redone_workers_is_unknown(workers, moves):
    lost = losses_after_redos_of(workers, moves, format=11)
    sound_age_s = {"0": 7, "1": 2}[workers[-1]]
    assert all(loss.age_s == pytest.approx(sound_age_s, abs=1) for loss in lost if has_age(loss))
    assert any(has_age(loss) or not loss.age_s for loss in lost)


@MOVES
@pytest.mark.parametrize("is_redone", [False, True])
def test_a_whole_report_keeps_the_age_of_a_lone_death_unless_its_worker_is_redone(is_redone, moves):
    fleet = AgentFleet([1], "rollout", lambda *_: (1.0, 10 if fleet.now < 15 else 500))
    job = fleet.submit(shards=2, rollouts_per_shard=1, redundancy="none")
    job.takes_rollouts = False
    fleet.run(until=5).kill(0, is_replaced=False)
    fleet.run(until=12).join(1)
    fleet.run(until=40)
    if moves:
        fleet.move_scheduler()
    if is_redone:
        redo_worker(fleet, job, "0")
    assert fleet.run() and job.closed_at and len(aged(job)) == (not is_redone)


@MOVES
@pytest.mark.parametrize("function", ["rollout", "generator", "list"])
def test_the_forgotten_copies_of_a_redone_workers_rollouts_are_listed_with_no_age(function, moves):
    fleet = AgentFleet([1] * 3, function, lambda *_: (1.0, 1))
    job = fleet.submit(shards=30, rollouts_per_shard=2, redundancy="replicate:2")
    done = dict(fleet.run(until=20).jobs[job.id].reports)
    theirs = {at for at, report in done.items() if "0" in workers_of(report.source)}
    redo_worker(fleet, job, "0")
    if moves:
        fleet.move_scheduler()
    assert fleet.run() and job.closed_at and len(theirs) > 2
    assert {at for at in done if job.reports[at].source.lost} == theirs
    assert {loss.age_s for at in theirs for loss in job.reports[at].source.lost} == {MIN_AGE_S}


def test_old_news_that_a_new_host_hears_before_it_reads_the_job_repeats_no_attempt_number():
    def draw(_worker, given, _rollout):
        numbers.append((given.shard, given.attempt))
        tickets[given.shard] = given.ticket
        return (None if len(numbers) == 1 else 1.0), 1 if given.shard == numbers[0][0] else 100

    numbers, tickets, fleet = [], {}, AgentFleet([2], "rollout", draw)
    job = fleet.submit(shards=2, rollouts_per_shard=1)
    failed = fleet.run(until=0.5) and News(job.id, numbers[0][0], 0, tickets[numbers[0][0]], "failed")
    assert failed.shard in fleet.run(until=10).jobs[job.id].reports
    job.redo([failed.shard])
    fleet.move_scheduler()
    fleet.scheduler.tell(Tell(fleet.workers[0].machine._uplinks["t"].info, [failed]), fleet.now)
    assert fleet.run() and job.closed_at and len(numbers) == len(set(numbers)) == 4
