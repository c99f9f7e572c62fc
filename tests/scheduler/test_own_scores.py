"""A report counts only for the attempt that made it, and a worker is tested on the scores that it sent."""

from random import Random
from unittest import mock

import pytest

from clippool.model.fleet import Verdict
from clippool.model.stop import Goal
from clippool.scheduler.jobs.blocks import Blocks
from clippool.wire.work import News, Tell, WorkerInfo
from tests.scheduler.agents import result_of
from tests.scheduler.fleet import Fleet, Machine, OneJob, Plan
from tests.scheduler.waves import RECORDS


def liar_and_two(speed, seed):
    def plan(worker, job, shard):
        passes = sum(Random(f"{job.id} {shard} {step}").random() < 0.5 for step in range(20))
        return (
            Plan(0.75 * fleet.random.uniform(0.98, 1.02), RECORDS[passes])
            if worker
            else Plan(0.75 / speed, RECORDS[0])
        )

    fleet = Fleet([Machine() for _ in range(3)], plan, seed)
    return fleet


def test_news_from_before_a_redo_is_not_taken_for_the_rerun():
    fleet = Fleet([Machine(is_elsewhere=True)], None)
    job, info = fleet.submit(shards=2, redundancy="replicate:2"), WorkerInfo("7", "t", "z")

    def tell(given=None, record=None, who=info):
        state = "finished" if record else "running"
        news = [News(job.id, given.shard, given.attempt, given.ticket, state, record=record)] if given else []
        return fleet.scheduler.tell(Tell(who, news, wants=0 if given else 1), fleet.now)

    fleet.run(until=1)
    tell(who=WorkerInfo("0", "t", "0"))
    old = tell()[0].start
    tell(old, RECORDS[0])
    fleet.run(until=1.5)
    job.redo([old.shard])
    fleet.announce(job)
    fleet.run(until=2)
    while (new := tell(who=WorkerInfo("7", "t", "z", 8))[0].start).shard != old.shard:
        pass
    assert new.ticket != old.ticket
    tell(old, RECORDS[0])
    assert [(order.beat_s, order.ticket) for order in tell(old)] == [(None, None)]
    assert [(bool(order.beat_s), order.ticket) for order in tell(new)] == [(True, new.ticket)]
    tell(new, RECORDS[20])
    fleet.run(until=3)
    assert job.reports[old.shard].values[0] == 1


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("speed", [1.5, 3.75, 7])
def test_a_quick_liar_that_wins_every_race_is_convicted(speed, seed):
    fleet = liar_and_two(speed, seed)
    job = fleet.submit(shards=max(150, round(40 * speed)) if speed > 2 else 400, redundancy="replicate:2")
    fleet.run()
    assert (job.convicted, job.wins[0], len(job.reports)) == ({"0"}, 0, job.spec.shards)


@pytest.mark.parametrize("shards", [10, 30])
def test_in_a_job_too_small_for_that_it_is_named(shards):
    fleet = liar_and_two(3.75, 0)
    job = fleet.submit(shards=shards, redundancy="replicate:2")
    result = fleet.run() and result_of(job)
    assert result.suspect_workers == ["0"] and result.interval[0] < 0.5 < result.interval[1]


@pytest.mark.slow
def test_one_that_wins_a_stream_of_small_jobs_is_convicted():
    fleet = liar_and_two(3.75, 0)
    for turn in range(100):
        fleet.submit(at=5 * turn, shards=12, redundancy="replicate:2")
    assert [worker for worker, *_ in fleet.run().convictions] == [0]


@pytest.mark.slow
def test_honest_workers_of_unlike_speeds_are_not_convicted_under_replicate():
    def plan(worker, job, shard):
        passes = Random(f"{job.id} {shard}").randint(0, 20)
        return Plan((2.1 - passes / 10) * [0.25, 1, 1, 3][worker], RECORDS[passes])

    fleet = Fleet([Machine() for _ in range(4)], plan)
    job = fleet.submit(shards=3000, redundancy="replicate:2", deadline_s=10_000)
    assert (fleet.run(until=10_000).convictions, job.unvouched) == ([], set())


def test_a_worker_that_the_team_redid_counts_for_nothing_that_it_was_running():
    fleet = Fleet([Machine(4) for _ in range(3)], lambda *_: Plan(3))
    job = fleet.submit(shards=36)

    def redo():
        job.redo([shard for shard, report in job.reports.items() if report.source.worker == "0"])
        fleet.scheduler.jobs[job.id].keep_out(["0"])
        fleet.announce(job)

    fleet.at(4, redo)
    assert (len(fleet.run().jobs[job.id].reports), job.wins[0], job.convicted) == (36, 0, set())


@pytest.mark.slow
@pytest.mark.parametrize("policy", ["none", "hedge"])
def test_shards_of_typical_length_are_not_hung_though_they_take_much_of_the_deadline(policy):
    fleet = OneJob(
        6, lambda _, shard, __: 1300 + 40 * shard, shards=6, rollouts_per_shard=1, redundancy=policy
    )
    assert (len(fleet.run(until=3600).won), fleet.job.failures) == (6, {})


def test_none_reruns_a_banned_workers_shard_only_once_it_has_had_time_to_stop():
    starts = {}
    fleet = Fleet(
        [Machine(), Machine(2)], lambda worker, _, shard: starts.update({shard: fleet.now}) or Plan(20)
    )
    fleet.submit(shards=2, redundancy="none")
    ban = {"0": Verdict(worker="0", kind="banned", reason="")}
    fleet.at(5, lambda: fleet.scheduler.set_verdicts(ban.values(), fleet.now))
    fleet.machines[0].pause = 5.1, 40  # it asks for nothing until then, as if it were cleaning up
    fleet.run()
    assert 40 <= max(starts.values()) < 45


@pytest.mark.slow
@pytest.mark.parametrize(("able", "max_attempts"), [(1, 3), (1, 1), (7, 1)])
def test_shards_that_only_some_machines_can_run_convict_nobody(able, max_attempts):
    def plan(worker, _job, shard):
        if shard % 5:
            return Plan(0.1, RECORDS[Random(shard).randint(13, 19)])
        return Plan(0.1, RECORDS[Random(shard).randint(0, 4)] if worker < able else None)

    fleet = Fleet([Machine(2) for _ in range(8)], plan)
    fleet.submit(shards=6000, max_attempts=max_attempts, min_coverage=0.5)
    assert not fleet.run(until=600).convictions


def test_shards_that_no_machine_can_run_do_not_hide_a_broken_one():
    def plan(worker, _job, shard):
        return Plan(0.1, RECORDS[Random(shard).randint(5, 15) * bool(worker)] if shard % 20 else None)

    fleet = Fleet([Machine(2) for _ in range(8)], plan)
    fleet.submit(shards=400, min_coverage=0.9)
    assert [worker for worker, *_ in fleet.run(until=600).convictions] == [0]


@pytest.mark.slow
def test_nor_do_they_hide_one_whose_single_rollouts_pass_too_seldom():
    def plan(worker, job, shard):
        draw = Random(f"{job.spec.seed} {shard}").random
        return Plan(0.1, None if draw() < 0.1 else RECORDS[20 * (draw() < (0.5 if worker else 0.2))], [])

    for seed in range(4):
        fleet = Fleet([Machine(2) for _ in range(8)], plan, seed)
        fleet.submit(shards=2000, rollouts_per_shard=1, max_attempts=1, min_coverage=0.8, seed=seed)
        assert [worker for worker, *_ in fleet.run(until=600).convictions] == [0]


@pytest.mark.slow
def test_the_only_worker_that_cannot_run_the_hard_shards_is_not_convicted_for_its_scores():
    def plan(worker, _job, shard):
        if shard % 5:
            return Plan(0.1, RECORDS[Random(shard).randint(13, 19)])
        return Plan(0.1, RECORDS[Random(shard).randint(0, 4)] if worker < 7 else None)

    for seed in range(10):
        fleet = Fleet([Machine(2) for _ in range(8)], plan, seed)
        fleet.submit(shards=4000, max_attempts=1, min_coverage=0.5, seed=seed)
        assert not fleet.run(until=600).convictions


@pytest.mark.slow
def test_the_only_able_worker_is_not_convicted_after_a_job_that_gave_up_many_shards():
    def plan(worker, job, shard):
        draw, is_first = Random(f"{job.spec.shards} {shard}").random, job.spec.shards != 3000
        if draw() < (0.5 if is_first else 0.35):
            return Plan(0.1, None if worker or is_first else RECORDS[0])
        return Plan(0.1, RECORDS[sum(draw() < 0.6 for _ in range(20))])

    fleet = Fleet([Machine(2) for _ in range(8)], plan)
    for shards in 30_000, 3000:
        fleet.submit(at=max(fleet.now, 0), shards=shards, max_attempts=1, min_coverage=0.3)
        fleet.run()
    assert not fleet.convictions


@pytest.mark.slow
def test_blocks_in_which_a_worker_drew_no_hard_shard_are_not_scored_ahead_of_those_that_await_a_retry():
    def plan(worker, _job, shard):
        if shard % 5:
            return Plan(0.003, RECORDS[Random(shard).randint(13, 19)])
        return Plan(0.003, RECORDS[Random(shard).randint(0, 4)] if worker < 7 else None)

    fleet = Fleet([Machine(4) for _ in range(8)], plan)
    job = fleet.submit(shards=8000)
    assert not fleet.run(until=600).convictions and job.closed_at


def test_bad_shards_in_every_block_do_not_put_off_a_conviction_until_the_jobs_end():
    def plan(worker, _job, shard):
        return Plan(0.1, RECORDS[Random(shard).randint(5, 15) * bool(worker)] if shard % 6 else None)

    fleet = Fleet([Machine(2) for _ in range(8)], plan)
    fleet.submit(shards=10_000, min_coverage=0.5, max_attempts=1)
    assert [worker for worker, *_ in fleet.run(until=3).convictions] == [0]


@pytest.mark.slow
def test_nor_does_one_shard_that_is_retried_for_long():
    def plan(worker, _job, shard):
        is_bad = shard == fleet.given[0][1]
        return Plan(0.1, None if is_bad else RECORDS[Random(shard).randint(5, 15) * bool(worker)])

    fleet = Fleet([Machine(2) for _ in range(8)], plan)
    fleet.submit(shards=10_000, max_attempts=100)
    assert [worker for worker, *_ in fleet.run(until=11).convictions] == [0]


def weak_worker_beside(fails):
    """Worker 0 passes 0.7 times as often as the others. `fails(worker, shard, place)` says what raises."""
    places = {}

    def plan(worker, job, shard):
        if fails(worker, shard, places.setdefault((job.id, shard), len(places))):
            return Plan(0.01, None)
        draw = Random(f"{job.id} {shard}").random
        return Plan(0.01, RECORDS[sum(draw() < (0.7 if worker else 0.49) for _ in range(20))])

    return Fleet([Machine(2) for _ in range(5)], plan)


@pytest.mark.parametrize("bad_places", [{0}, {0, 40, 80}, {5, 6, 7, 8, 70, 140}])
@pytest.mark.slow
def test_shards_that_fail_everywhere_hold_back_no_block_while_they_are_retried(bad_places):
    fleet = weak_worker_beside(lambda _, __, place: place in bad_places)
    fleet.submit(shards=600, min_coverage=0.95, max_attempts=100)
    assert [worker for worker, *_ in fleet.run(until=1).convictions] == [0]


def test_blocks_that_await_a_retry_are_scored_if_their_job_closes():
    fleet = weak_worker_beside(lambda worker, shard, _: worker == 1 and shard % 4 == 0)
    job = fleet.submit(shards=2000)
    fleet.run(until=0).scheduler.jobs[job.id].retries.allows = lambda *_: False
    assert not fleet.run(until=1).convictions
    fleet.scheduler.close(job.id)
    assert list(fleet.scheduler.standings.to_store) == ["0"]


def test_they_are_scored_before_a_job_may_stop_on_its_goal():
    fleet = weak_worker_beside(lambda worker, shard, _: worker == 1 and shard % 4 == 0)
    job = fleet.submit(shards=4000, min_coverage=0.9, value_range=(0, 1), stop=Goal(half_width=0.04))
    fleet.run(until=0).scheduler.jobs[job.id].retries.allows = lambda *_: False
    assert [worker for worker, *_ in fleet.run(until=2).convictions] == [0]


def test_a_first_retry_that_can_run_is_scored_though_the_job_may_stop_first():
    blocks = Blocks(bytes(32))
    workers = [mock.Mock() for _ in range(4)]
    for shard in range(32):
        blocks.note_dealt(shard, workers[shard % 4], 4)
    for shard in range(2, 32):
        blocks.note_outcome(shard, workers[shard % 4], [1, 1, 1])
    for shard in 0, 1, 1:
        blocks.note_failure(shard, 0)
    blocks.await_no_retries(lambda *_: True)
    assert not list(blocks.to_score(0))
    blocks.note_outcome(0, workers[1], [1, 1, 1])
    [block] = blocks.to_score(0)
    assert [entry.shard for entry in block.entries if not entry.reporter] == [1]


@pytest.mark.slow
def test_the_only_able_worker_is_not_convicted_though_a_quarter_of_the_shards_fail_everywhere():
    def plan(worker, job, shard):
        draw = Random(f"{job.spec.seed} {job.id} {shard}")
        if draw.random() < 0.25:
            return Plan(0.1, None)
        if draw.random() > 0.15:
            return Plan(0.1, RECORDS[draw.randint(13, 19)])
        return Plan(0.1, None if worker else RECORDS[draw.randint(0, 4)])

    for seed in range(20):
        fleet = Fleet([Machine(2) for _ in range(8)], plan, seed)
        fleet.submit(shards=4000, max_attempts=1, min_coverage=0.3, seed=seed)
        assert not fleet.run().convictions, seed
