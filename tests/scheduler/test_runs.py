"""Shard functions, with the real workers' logic."""

from collections import Counter
from random import Random

import pytest

from clippool.model.causes import Cause
from clippool.protocol.reports.failed_draws import logs_in
from clippool.scheduler import runs
from clippool.wire.fleet import Brief, Happened
from clippool.worker.block import Block
from clippool.worker.draw import Draw
from clippool.worker.messages import Ended, Grant
from tests.scheduler.agents import FORMS, LATER, Agents, except_first, losses_of
from tests.scheduler.scripts import result_of
from tests.scheduler.test_first_draws import fleet, steady

POLICIES = "none", "hedge", "replicate:2"


def history(seed, forms):
    random = Random(seed)
    slow, mean_s = random.choice([1, 1, 20]), random.choice([0.02, 0.3, 2])

    def draw(worker, *_):
        score = random.random()
        seconds = mean_s * (0.1 + 3 * score**3) * (slow if worker == 1 else 1)
        return random.choices([score, None, LATER], [97, 2, 1])[0], seconds

    world = Agents([], random.choice(forms), draw, seed, turn_s=random.choice([0.02, 0.1]))
    for _ in range(random.randint(2, 5)):
        world.join(random.choice([1, 2, 5]), random.choice(forms) if seed % 3 == 0 else None)
    world.loss, jobs = random.choice([0, 0, 0.03]), []
    for _ in range(random.randint(1, 2)):
        size = {"shards": random.randint(1, 16), "per_shard": random.choice([1, 3, 8])}
        jobs.append(world.submit(**size, redundancy=random.choice(POLICIES), max_attempts=9))

    def cut_off(worker):
        worker.is_cut_off = True
        world.at(world.now + random.choice([1, 3, 9]), setattr, worker, "is_cut_off", False)

    def stall(job):
        job.can_save = False
        world.at(world.now + random.choice([0.3, 3]), setattr, job, "can_save", True)

    def give_notice(worker):
        worker.feed(random.choice([worker.machine.drain, worker.machine.abandon]))
        world.join(worker.slots)

    faults = [
        lambda worker: world.kill(worker.number),
        lambda worker: worker.feed(lambda now: worker.virtual.crash(now, random)),
        lambda _: world.new_leader(random.choice([0, 0.5])),
        lambda _: world.load(random.choice(jobs)),
        lambda _: stall(random.choice(jobs)),
        cut_off,
        give_notice,
    ]
    for _ in range(random.randint(0, 6)):
        world.after(
            random.uniform(0, 20) * mean_s, lambda: random.choice(faults)(random.choice(world.workers))
        )
    world.finish(most_s=3000)
    return world, jobs


@pytest.mark.parametrize("seed", range(24))
def test_under_any_faults_each_draw_that_began_is_counted_or_listed(seed):
    world, jobs = history(seed, FORMS if seed % 3 == 0 else FORMS[1:])
    assert all(len(job.counted()) == job.size for job in jobs)
    world.run(10)
    state = world.scheduler._state
    assert world.loss or not (state.runs.count or state.jobs.busy.any())


def stall_once(agent, position):
    """Its first call to get so far never reads the next seed."""
    go_on, stalled = agent.virtual._go_on, []

    def stall(process, call, now):
        if call.position == position and not stalled:
            stalled.append(call)
        if call not in stalled:
            go_on(process, call, now)

    agent.virtual._go_on = stall


def test_a_call_that_hangs_between_rollouts_is_stopped_though_its_worker_keeps_calling_again():
    world = Agents([1], "generator", lambda *_: (1, 0.1), turn_s=0.1)
    stall_once(agent := world.workers[0], 2)
    for at_s in range(20, 200, 20):
        world.after(at_s, agent.call_again)
    job = world.submit(1, 5)
    assert world.until(lambda: job.over_at, 200) < 75 and len(job.counted()) == 5


def test_a_hang_between_rollouts_costs_one_draw_though_its_stop_takes_a_while():
    world = Agents([1], "generator", lambda *_: (1, 0.001), turn_s=0.1, save_s=0.6)
    job = world.submit(4, 5)
    world.until(job.counted)
    stall_once(world.workers[0], 1)
    world.until(lambda: job.over_at, 200)
    assert [row.rollout % 5 for row in job.lost] == [1]


def test_a_hang_between_rollouts_is_stopped_in_time_though_one_leader_follows_another():
    world = Agents([1], "generator", lambda *_: (1, 0.1), turn_s=0.1)
    stall_once(world.workers[0], 2)
    for at_s in range(20, 200, 20):
        world.after(at_s, world.new_leader)
    job = world.submit(1, 5, deadline_s=600)
    assert world.until(lambda: job.over_at, 200) < 75 and len(job.counted()) == 5
    assert [row.rollout for row in job.lost] == [2]


def test_a_new_leader_waits_as_long_between_rollouts_as_the_last_had_learnt_to():
    world = Agents([1], "generator", lambda *_: (1, 0.1), turn_s=0.5)
    agent, pauses_s = world.workers[0], {1: 30, 2: 120}
    go_on = agent.virtual._go_on

    def pause(process, call, now):
        if pause_s := pauses_s.pop(call.position, 0):
            world.at(now + pause_s, agent.feed, lambda now: go_on(process, call, now))
        else:
            go_on(process, call, now)

    agent.virtual._go_on = pause
    world.after(100, world.new_leader)
    job = world.submit(1, 5)
    world.finish()
    assert not job.lost


def test_a_new_leader_does_not_take_a_long_replay_for_a_hang():
    world = Agents([2], "generator", except_first([(0, 90)], (None, 1), lambda *_: (1, 1)), turn_s=0.25)
    job = world.submit(2, 100)
    world.after(96, world.new_leader)
    world.finish()
    assert [row.rollout for row in job.lost] == [90]


@pytest.mark.parametrize("seed", range(3))
def test_lists_whose_scores_are_often_out_of_range_cost_their_attempts_and_no_trials(seed):
    random, calls = Random(seed), Counter()

    def draw(_worker, shard, index, _number):
        calls[shard] += index == 0
        return 1e9 if shard < 4 and random.random() < 0.7 else 1, 0.01

    world = Agents([1, 1], "list", draw, seed, turn_s=0.05)
    world.submit(40, 8, min_coverage=0.5, deadline_s=600)
    assert world.finish() < 30
    assert [calls[shard] for shard in range(4)] == [3] * 4


def test_a_list_with_more_rollouts_than_seats_loses_them_all(monkeypatch):
    monkeypatch.setattr(runs, "MAX_MEMBERS", 8)
    world = fleet([1] * 2, "list", steady(1))
    job, world.audit = world.submit(2, 20), lambda: None
    world.after(15, world.kill, 0)
    world.finish()
    assert len(job.lost) == 20 and len({(row.seconds, row.cut_short) for row in job.lost}) == 1


def test_the_replays_of_a_call_that_is_lost_among_them_count_as_runs():
    world = fleet([1], "generator", steady(10))
    job = world.submit(1, 7)
    for number, at in enumerate([65, 125]):
        world.after(at, world.kill, number)
    world.finish()
    assert result_of(job).rollouts_run >= world.rollouts


@pytest.mark.parametrize(("form", "lost"), [("generator", 2), ("list", 20)])
def test_a_worker_that_dies_with_its_leader_loses_only_what_its_form_had_begun(form, lost, monkeypatch):
    monkeypatch.setattr(runs, "MAX_MEMBERS", 8)
    world = fleet([1] * 2, form, steady(10))
    job, world.audit = world.submit(2, 20), lambda: None
    world.after(15, world.kill, 0)
    world.after(15, world.new_leader)
    world.finish(most_s=1000)
    assert len(job.lost) == lost


def test_a_generator_that_is_stopped_in_its_first_set_up_loses_one_draw():
    world = fleet([1], "generator", steady(1))
    stall_once(agent := world.workers[0], 0)
    job, world.audit = world.submit(1, 20), lambda: None
    world.run(3)
    agent.feed(agent.machine.abandon)
    world.join(1)
    world.finish()
    assert len(job.lost) == 1


def test_a_lost_list_loses_no_rollout_that_it_only_replayed():
    """A redo takes the shard's first scores while a list is running for the rest."""
    world = fleet([1], "generator", steady(5))
    job = world.submit(1, 4)
    world.until(lambda: len(job.counted()) == 2)
    world.kill(0, is_replaced=False)
    agent = world.join(1, "list")
    world.until(lambda: agent.virtual.begun)
    world.run(3)
    job.void, job.generation = {(0, 0), (1, 0)}, 1
    world.load(job)
    world.run(3)
    world.kill(1)
    world.finish()
    assert {row.rollout for row in job.lost} == {2, 3}


@pytest.mark.parametrize("rerun_by", FORMS)
def test_a_list_that_dies_alone_has_crashed_in_all_of_its_rollouts(rerun_by):
    world = fleet([1], "list", steady(10))
    job = world.submit(1, 3)
    world.after(5, world.kill, 0)
    world.after(6, world.join, 1, rerun_by)
    world.finish()
    assert result_of(job).redrawn == losses_of(job) == {"crashed": 3}


@pytest.mark.parametrize("form", ["rollout", "list"])
@pytest.mark.parametrize("cause", [Cause.ERROR, Cause.TIMEOUT])
def test_a_draw_that_scores_though_a_part_of_it_failed_is_listed_and_not_declared(form, cause):
    ends = [
        Ended(0, 0, Happened.SCORED, [0.75], cause, "an epoch failed"),
        Ended(0, 0, Happened.FAILED, [], Cause.ERROR, "all failed"),
        1,
        0.25,
    ]
    world = Agents([2], form, lambda _, shard, *__: (ends[shard], 1))
    job = world.submit(4, 1, score_on_error=0, score_on_timeout=0)
    world.finish()
    result, [draw] = result_of(job), logs_in(job.spec, job.draws().between(0, 1), 1).draws
    assert (result.plain_mean, result.coverage, result.redrawn) == (0.5, 1, {})
    assert (result.errors.draws, result.errors.declared) == (2, {"error": 1})
    assert [one.error for one in result.errors.commonest] == ["an epoch failed", "all failed"]
    assert (draw.cause, draw.declared) == (cause.name.lower(), False)


def test_a_block_keeps_the_score_of_a_rollout_of_which_a_part_failed():
    brief = Brief("job", seed=0, per_shard=1, params=b"null", rollouts=2, on_error={"": 0})
    block = Block(Draw(Grant(1, 1, 0, 0, 0, 0, None), brief, "task", 1, 0), brief)
    block.hear(Ended(0, 0, Happened.SCORED, [1], Cause.ERROR, "an epoch failed"))
    assert block.hear(Ended(0, 0, Happened.FAILED, [], Cause.ERROR, "all failed")).scores == [0.5]
