"""Which rollouts are granted, when, and to whom."""

from collections import Counter

import pytest

from clippool.model.draws import Stage
from clippool.model.fleet import Verdict
from clippool.model.spec import Metric
from clippool.stopping import order_of
from tests.scheduler.fleet import Run
from tests.scheduler.world import World, steady


def test_each_rollout_runs_once_and_the_job_is_over_with_its_last_score():
    world = World(steady(0.3))
    world.fleet(3)
    job = world.submit(20, 5)
    world.finish()
    assert sorted(one.rollout for one in world.starts) == list(range(100))
    assert job.scores() == dict.fromkeys(range(100), 1)
    assert job.over_at - max(one.ended_at for one in world.starts) < 0.05


def test_a_worker_is_told_what_it_needs_to_run_a_rollout():
    world = World(lambda held, random: Run(0.1, (2.5, 1)))
    world.worker()
    metrics, groups = {"pass": Metric((0, 1)), "cost": Metric()}, {"a": [[0, 0]], "b": [[1, 2]]}
    job = world.submit(
        3, 2, metrics=metrics, groups=groups, shard_names=["x", "é", "zz"], params={"k": 1}, top_ups=1,
        rollout_timeout_s={"b": 9}, score_on_error=0,
    )  # fmt: skip
    world.finish()
    assert {(one.shard, one.name, one.timeout_s) for one in world.starts} == {
        (0, "x", 0),
        (1, "é", 9),
        (2, "zz", 9),
    }
    brief = world.starts[0].brief
    assert (brief.id, brief.seed, brief.params) == (job.id, job.spec.rollout_seed, b'{"k":1}')
    assert (brief.metrics, brief.on_error) == (("pass", "cost"), {"pass": 0})


def test_shards_come_in_the_seeds_order_a_block_at_a_time():
    world = World(steady(0.01))
    world.worker(1)
    job = world.submit(128, 1)
    world.finish()
    shards, order = [one.shard for one in world.starts], order_of(job.spec).tolist()
    assert shards != order and set(shards[:32]) <= set(order[:64]) and set(shards[-32:]) <= set(order[-64:])


@pytest.mark.parametrize(
    ("seconds", "slots", "spread"), [(8, 64, 0.5), (1, 16, 0.5), (0.02, 2, 0.5), (10, 1, 0.5), (4, 32, 0.01)]
)
def test_slots_do_not_wait_while_work_is_queued(seconds, slots, spread):
    world = World(lambda held, random: Run(seconds * random.lognormvariate(0, spread)), is_checked=False)
    workers = world.fleet(4, slots)
    world.submit(5_000, 20)
    world.run(2 * seconds + 1)
    running = []
    for _ in range(round(200 * seconds + 50)):
        world.step()
        running.append(sum(one.running for one in workers))
    assert sum(running) / len(running) > 0.99 * 4 * slots


def test_a_worker_with_long_draws_holds_no_spare_grant():
    world = World(steady(3000), turn_s=0.25, is_checked=False)
    worker = world.worker(2)
    world.submit(deadline_s=10**6)
    world.run(400)
    assert len(worker.seats) == worker.running == 2


def test_waiting_grants_move_to_idle_slots():
    world = World(steady(20))
    first = world.worker(4)
    world.submit(8, 1)
    world.until(lambda: len(first.seats) > 4)
    second = world.worker(4)
    assert world.until(lambda: first.running + second.running == 8) < 0.5


def test_a_small_job_is_spread_over_the_idle_slots():
    world = World(steady(5))
    workers = world.fleet(8, 16)
    world.run(0.2)
    world.submit(32, 1)
    world.run(0.1)
    assert [one.running for one in workers] == [4] * 8


def shares_of(world, since):
    return Counter(world.jobs[one.token].id for one in world.starts[since:])


def test_owners_hold_equal_shares_whatever_their_jobs_and_lengths():
    world = World(lambda held, random: Run(held.brief.per_shard * random.uniform(0.5, 1.5)), is_checked=False)
    workers = world.fleet(4, 30)
    for owner, per_shard in ("a", 1), ("a", 1), ("a", 1), ("b", 3):
        world.submit(5000, per_shard, owner, priority=per_shard)
    world.run(10)
    held = Counter(
        world.jobs[one.token].owner for worker in workers for one in worker.seats.values() if not one.ended_at
    )
    assert 0.8 < held["a"] / held["b"] < 1.25


def test_the_oldest_job_goes_first_but_a_small_one_gets_half_and_all_get_a_tenth():
    world = World(steady(0.2), is_checked=False)
    oldest, later, small = (world.submit(shards, 10) for shards in (1000, 900, 200))
    world.fleet(3, 8)
    world.until(lambda: len(world.starts) > 1500)
    shares = {id: count / len(world.starts) for id, count in shares_of(world, 0).items()}
    assert shares == pytest.approx({oldest.id: 0.433, later.id: 0.033, small.id: 0.533}, abs=0.025)


@pytest.mark.parametrize(("workers", "slots"), [(1, 1), (4, 8)])
def test_an_urgent_job_gets_the_next_free_slots(workers, slots):
    world = World(steady(3))
    world.fleet(workers, slots)
    world.submit(100, 20)
    world.run(5)
    urgent = world.submit(4 * slots, 1, priority=5)
    world.run(0.06)
    since = len(world.starts)
    world.until(lambda: len(world.starts) >= since + 3 * slots)
    shares = shares_of(world, since)
    assert shares[urgent.id] >= 0.75 * shares.total() and world.starts[since].token == urgent.token


def test_max_running_is_never_passed_and_is_used():
    world = World(steady(1))
    workers, job, seen = world.fleet(3), world.submit(30, 1, max_running=5), []
    world.until(lambda: seen.append(sum(one.running for one in workers)) or len(world.starts) >= 20)
    assert max(seen) == 5 and sum(seen) / len(seen) > 4
    assert "max_running" in world.scheduler.waiting_for(job.token)


def runners_of(world, job):
    return {one.worker.info.name for one in world.starts_of(job)}


def test_a_job_runs_only_on_workers_of_its_owner_and_version():
    world = World(steady(0.2))
    for name, info in {"any": {}, "a": {"team": "a"}, "b2": {"team": "b", "task_version": "2"}}.items():
        world.worker(2, name, code="2", **info)
    world.worker(1, "b3", code="2", team="b", task_version="3")
    world.run(0.2)
    jobs = []
    for fields in {"owner": "a"}, {"owner": "b"}, {"task_version": "3"}, {"without_workers": ["any"]}:
        jobs.append(world.submit(20, **fields))
        assert world.scheduler.live_workers(jobs[-1].token, world.now) == 2 - ("task_version" in fields)
        world.finish()
    assert [runners_of(world, job) for job in jobs] == [{"any", "a"}, {"any", "b2"}, {"b3"}, {"a", "b2"}]


def test_a_banned_worker_loses_its_draws_and_their_ages_until_it_is_cleared():
    world = World(steady(2))
    banned, _ = world.fleet(2)
    job = world.submit(200)
    world.run(3)
    world.call("set_verdicts", [Verdict(worker="w0", kind="banned", reason="it lies")])
    world.run(1)
    assert not banned.seats and {round(row.seconds, 3) for row in job.lost} == {0.001}
    listed = {one.name: (one.standing, one.reason, one.live) for one in world.scheduler.statuses(world.now)}
    assert listed == {"w0": ("banned", "it lies", True), "w1": ("new", None, True)}
    world.call("set_verdicts", [])
    world.until(lambda: banned.running == 4, 1)


def test_a_job_that_cannot_save_gets_no_grants_and_holds_up_no_other():
    world = World(steady(0.5))
    workers = world.fleet(2)
    stuck, other = world.submit(500), world.submit(500)
    world.run(1)
    stuck.can_save = False
    world.run(2.5)
    since = len(world.starts)
    world.run(2)
    assert shares_of(world, since).keys() == {other.id} and sum(one.running for one in workers) == 8
    stuck.can_save = True
    world.until(lambda: shares_of(world, since)[stuck.id], 2)
    assert not stuck.lost and stuck.at_stage(Stage.DENIED)


def test_a_store_that_is_slow_for_all_jobs_still_gets_them_done():
    world = World(steady(0.5), save_s=3, turn_s=0.05)
    world.fleet(2)
    world.submit(), world.submit()
    assert world.finish() < 60 and len(world.starts) == 40


def test_a_worker_whose_link_has_closed_is_granted_nothing():
    world = World(steady(0.2))
    killed, _ = world.fleet(2)
    world.run(2)
    killed.is_alive = False
    world.scheduler.on_closed([killed.link])
    job = world.submit()
    world.finish()
    assert not job.lost
