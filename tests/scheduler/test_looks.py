"""How far a job with a goal is dealt. These replicas never stop one."""

from collections import Counter
from random import Random

import pytest

from clippool.model.fleet import Verdict
from clippool.model.stop import Goal
from clippool.stopping import order_of
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import Script, saved

GOAL = {"shards": 1000, "stop": Goal(0.1)}


def with_liar(liar_s):
    return lambda worker, held: Run(1 if worker else liar_s, (0.4 + held.shard % 5 / 20,))


def record(seconds, held):
    return Run(seconds, (Random(held.shard).randint(5, 15) / 20,))


def until_look(world, job, size):
    look = set(order_of(job.spec)[:size].tolist())
    took_s = world.until(lambda: job.counted().keys() >= look)
    assert {one.shard for one in world.starts_of(job)} == look
    return took_s


def test_workers_that_a_look_leaves_idle_go_to_the_next_job():
    world = Script([1] * 300, with_liar(1))
    first, second = world.submit(**GOAL), world.submit(200)
    assert world.run_to(0.9).running() == Counter({first: 100, second: 200})
    assert until_look(world, first, 100) < 9


@pytest.mark.parametrize("liar_s", [0.001, 0.2])
def test_a_quick_worker_gets_little_more_than_its_share_of_a_look(liar_s):
    world = Script([1] * 20, with_liar(liar_s))
    job = world.submit(**GOAL)
    assert until_look(world, job, 100) < 30 and world.wins(job)[0] <= 5


def test_a_look_is_not_held_up_by_workers_that_take_nothing():
    world = Script([1] * 12 + [0] * 8, with_liar(1))
    assert until_look(world, world.submit(**GOAL), 100) < 30


def test_a_banned_workers_rollouts_are_run_again_and_a_new_leader_deals_no_further():
    world = Script([1] * 20, with_liar(1))
    job = world.submit(**GOAL, close="hold")
    until_look(world, job, 100)
    job.void = {key for key, row in job.rows.items() if row.runner == world.workers[0].key}
    void = world.wins(job)[0] or len([key for key in job.void if job.rows[key].stage == 4])
    world.new_leader()
    world.call("set_verdicts", [Verdict(worker="0", kind="banned", reason="")])
    world.run(20)
    until_look(world, job, 100)
    assert (world.wins(job)[0], len(world.starts)) == (0, 100 + void)


def test_workers_do_not_idle_while_a_look_waits_for_one_long_shard():
    world = Script([4] * 10, lambda _, held: record(1 if world.starts else 15, held))
    job = world.submit(400, stop=Goal(half_width=0.1))
    assert world.run_to(14) and saved(job) == 399


def test_dealing_past_it_ends_at_the_first_look_that_can_do_without_it():
    world = Script([4] * 10, lambda _, held: record(1 if world.starts else 500, held))
    job = world.submit(2000, stop=Goal(half_width=0.1), min_coverage=0.992, close="hold")
    assert world.run_to(40) and saved(job) == 149


def test_shards_of_unlike_length_do_not_make_a_job_deal_past_its_look():
    world = Script(
        [4] * 30, lambda _, held: record(10 * Random(held.shard).lognormvariate(0, 0.7), held), turn_s=0.2
    )
    job = world.submit(2000, stop=Goal(half_width=0.2), redundancy="none")
    assert until_look(world, job, 100) < 100


@pytest.mark.parametrize(("close", "dealt"), [("team", 150), ("hold", 100)])
def test_a_job_goes_on_if_its_replicas_do_not_find_its_goal_met_unless_it_is_held(close, dealt):
    world = Script([1] * 20, with_liar(1), turn_s=0.1)
    job = world.submit(**GOAL, close=close)
    assert world.run_to(9.5) and len(world.starts) == dealt == saved(job)
