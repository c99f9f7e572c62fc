"""`max_running`, named limits and their loans, and the window that `RetryLater` narrows."""

import math
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from clippool.dispatch import relayed
from clippool.dispatch.lending import Borrower
from clippool.dispatch.loans import GATHER_S, UNLIMITED, Keeper, Loan, fair_shares
from clippool.model.draws import Stage
from clippool.wire.fleet import Happened
from tests.scheduler.agents import Agents
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import Script, result_of, saved, unscored


class Limited(Script):
    """With the real borrower and keepers. `sizes` is by limit."""

    def __init__(self, slots, run_of, sizes, **options):
        self.sizes, self.keepers, self.demands, self.moved_at = sizes, {}, [], 0
        self.rates = {}
        super().__init__(slots, run_of, **options)

    def new_leader(self, *arguments):
        super().new_leader(*arguments)
        places = SimpleNamespace(keeper_of=lambda _: "keeper", moved_at=self.moved_at)
        self.borrower = Borrower("t", self.scheduler, SimpleNamespace(places=places, send=self._ask))

    def lose_keepers(self):
        self.keepers, self.moved_at = {}, self.now

    def _ask(self, _keeper, frame):
        self.demands.append(demand := relayed.decode(frame))
        keeper = self.keepers.setdefault(demand.limit, Keeper(self.moved_at + GATHER_S))
        size, per_s = self.sizes.get(demand.limit, 0), self.rates.get(demand.limit, math.inf)
        self.lent = keeper.answer(demand, size, self.now, per_s)
        self.borrower.hear(self.lent, self.now)

    def step(self):
        super().step()
        self.borrower.ask(self.now)

    def most_until(self, time):
        self.most_running = 0
        return self.run_to(time).most_running


def about(seconds):
    return lambda _, held: seconds * held.worker.world.random.uniform(0.5, 1.5)


@pytest.mark.parametrize("redundancy", ["hedge", "replicate:2"])
@pytest.mark.parametrize("lost", ["leader", "keeper", "both"])
@pytest.mark.parametrize(("jobs", "fields"), [(1, {"max_running": 10}), (8, {"limits": ("x",)})])
def test_a_limit_counts_copies_and_trials_and_holds_through_a_failover(jobs, fields, lost, redundancy):
    def run_of(worker, held):
        return about(4)(worker, held) if worker else Run(2, (), Happened.FAILED, 4)

    world = Limited([4] * 8, run_of, {"x": 10}, turn_s=0.1)
    world.loss = 0.005
    for _ in range(jobs):
        world.submit(80 // jobs, 2, redundancy=redundancy, **fields)
    assert world.most_until(15) == 10
    if lost != "leader":
        world.lose_keepers()
    if lost != "keeper":
        world.new_leader(0.5)
    world.most_running = 0
    assert world.end() and world.most_running == 10


@pytest.mark.parametrize("fields", [{"max_running": 2}, {"limits": ("x",)}])
def test_a_new_leader_counts_the_stopped_draws_that_still_clean_up(fields):
    """No table shows them, and their worker is slow to find that leader."""
    world = Limited([2, 0], lambda _, held: 1 if held.draw else 1e6, {"x": 2}, turn_s=0.1)
    job, (first, second) = world.submit(2, rollout_timeout_s=1, cleanup_s=1, **fields), world.workers
    first.obey = lambda *order, obey=first.obey: order[-2] == 1 and obey(*order[:4], 0, *order[5:])
    world.until(lambda: len(job.lost) == 2)
    first.is_cut_off, second.slots = True, 2
    world.new_leader()
    world.run(1.5), setattr(first, "is_cut_off", False), first.call_again(), world.run(8)
    assert world.most_running == 2


@pytest.mark.slow
def test_owners_share_a_limit_equally_whatever_else_they_run():
    world = Limited([10] * 10, about(2), {"x": 12})
    world.submit(5_000, owner="large")
    limited = [world.submit(500, owner=owner, limits=("x",)) for owner in ("large", "small")]
    samples = [world.run_to(until).running() for until in range(15, 25)]
    assert all(5 <= sum(each[job] for each in samples) / 10 <= 7 for job in limited)
    assert samples[-1].total() > 90
    assert all("the limit x" in world.scheduler.waiting_for(job.token) for job in limited)


def test_an_owner_whose_workers_are_busy_leaves_its_part_of_a_limit_to_the_others():
    world = Limited([], lambda worker, _: 1 if worker else 1e6, {"x": 8})
    world.worker(1, "0", team="a"), world.worker(16, "1", team="b")
    _, job = (world.submit(500, owner=owner, limits=("x",)) for owner in "ab")
    assert max(world.run_to(until / 4).running()[job] for until in range(40, 60)) >= 6


def test_a_limit_can_be_changed_while_jobs_run():
    world = Limited([10] * 4, about(1), {})
    for _ in range(4):
        world.submit(500, limits=("x",))
    assert world.most_until(4) == 0
    for size, running in (20, 20), (5, 5), (UNLIMITED, 40):
        world.sizes["x"] = size
        assert world.run_to(world.time + 2).most_until(world.time + 3) == running


def test_a_job_keeps_to_each_of_its_limits_and_leaves_the_rest_of_the_wider_to_others():
    world = Limited([32], about(1), {"wide": 12, "narrow": 2})
    both, one = world.submit(500, limits=("wide", "narrow")), world.submit(500, limits=("wide",))
    samples = [world.run_to(until / 4).running() for until in range(40)]
    assert [max(each[job] for each in samples) for job in (both, one)] == [2, pytest.approx(11, abs=1)]
    assert world.most_running == 12


@pytest.mark.parametrize("limits", [("y",), ()])
def test_small_and_waiting_jobs_get_their_turns_whatever_limits_they_name(limits):
    world = Limited([8] * 4, about(1), {"x": 1000, "y": 1000})
    world.submit(5_000, limits=("x",))
    world.run_to(5)
    small, large = (world.submit(shards, limits=limits) for shards in (10, 5_000))
    assert world.run_to(15) and small.over_at and saved(large)


def test_an_urgent_job_gets_the_next_room_under_a_limit():
    world = Limited([16], about(2), {"x": 4})
    world.submit(500, limits=("x",))
    since = len(world.run_to(8).starts)
    world.finish(urgent := world.submit(6, limits=("x",), priority=1))
    assert [one.token for one in world.starts[since : since + 7]].count(urgent.token) == 6


@pytest.mark.parametrize("was_served", [False, True])
def test_a_job_that_no_worker_can_run_is_soon_counted_and_asks_for_none_of_its_limit(was_served):
    world = Limited([4], about(1), {"x": 1}, turn_s=0.1)
    if was_served:
        world.when(6, world.worker(4, "1", task_version="2").die)
    world.submit(500, limits=("x",), task_version="2")
    assert (world.run_to(20).demands[-1].running, world.demands[-1].wanted) == (0, 0)


def test_a_task_gives_a_limit_back_as_its_last_job_ends():
    world = Limited([4], about(0.2), {"x": 4})
    world.submit(8, limits=("x",))
    world.end(), world.run(0.5)
    demand = Loan().demand("x", "another", 1, 0, 100, world.now)
    assert world.keepers["x"].answer(demand, 4, world.now).allowed == 4


def test_shares_are_equal_and_none_is_wasted():
    assert fair_shares(10, {"a": 100, "b": 1, "c": 100}) == {"a": 5, "b": 1, "c": 4}
    assert fair_shares(10, {"a": 2, "b": 0}) == {"a": 2, "b": 0}


@pytest.mark.parametrize("size", [2, 30])
@pytest.mark.parametrize("seed", range(3))
def test_tasks_share_a_limit_though_letters_are_late_and_its_keeper_moves(size, seed):
    random, keeper, in_flight, started, running = Random(seed), Keeper(0), [], Counter(), Counter()
    loans = {task: Loan() for task in "abc"}
    for step in range(3_000):
        now = step / 10
        if step % 700 == 699:
            keeper = Keeper(now + GATHER_S, random.getrandbits(62))
        for task, loan in loans.items():
            running[task] -= sum(random.random() < 0.03 for _ in range(running[task]))
            room = max(loan.allowed * (now <= loan.lapses_at) - running[task], 0)
            started[task] += (more := room * (random.random() < 0.5))
            running[task] += more
            in_flight.append(
                (now + random.expovariate(5), loan.demand("x", task, 1, running[task], 100, now))
            )
        assert running.total() <= size
        due, in_flight = (
            [one for at, one in in_flight if at <= now],
            [one for one in in_flight if one[0] > now],
        )
        for letter in (each for each in due if random.random() > 0.1):
            if hasattr(letter, "wanted"):
                in_flight.append((now + random.expovariate(5), keeper.answer(letter, size, now)))
            else:
                loans[letter.task].hear(letter)
    assert min(started.values()) > 0.5 * max(started.values()) > 5 * size


@pytest.mark.parametrize("was_keeping", [False, True])
def test_a_keeper_that_stood_still_lends_nothing_until_it_has_heard_the_others(was_keeping):
    """Its stand-in may have lent the whole limit. It never saw the limit move, but the leaders did."""
    keeper, loan = Keeper(0), Loan()
    if was_keeping:
        assert keeper.answer(loan.demand("x", "a", 1, 1, 8, 10), 8, 10).allowed == 8
    demand = loan.demand("x", "a", 1, 0, 8, 20)
    demand.routed_s = demand.routed_s if was_keeping else 0.1
    assert keeper.answer(demand, 8, 20).allowed == 0


@pytest.mark.parametrize(("size", "least"), [(1, 0.7), (16, 15)])
def test_a_task_that_cannot_use_its_part_of_a_limit_leaves_it_to_the_others(size, least):
    keeper, loans, ends_at, used = Keeper(0), {"stalled": Loan(), "busy": Loan()}, [], []
    for now in (step / 10 for step in range(3_000)):
        ends_at = [at for at in ends_at if at > now]
        ends_at += [now + 10] * (loans["busy"].allowed - len(ends_at))
        used.append(len(ends_at))
        for task, loan in loans.items():
            demand = loan.demand("x", task, 1, len(ends_at) * (task == "busy"), 100, now)
            loan.hear(keeper.answer(demand, size, now))
    assert sum(used[100:]) / len(used[100:]) >= least


LATER = Run(0.01, (), Happened.HANDED_BACK, retry_s=0.2)


def test_a_service_that_takes_few_rollouts_at_once_leaves_few_rows_and_is_kept_busy():
    world = Script([32] * 2, lambda *_: LATER if world.running().total() >= 4 else 10, turn_s=0.1)
    job = world.submit(40)
    assert "RetryLater" in world.run_to(8).scheduler.waiting_for(job.token)
    assert (took_s := world.end()) < 1.25 * 100 and not job.lost and not unscored(job)
    assert len(job.at_stage(Stage.DENIED)) < 100 + 5 * job.size + 64 + took_s
    assert result_of(job).rollouts_run == job.size


@pytest.mark.parametrize("moves", [False, True])
def test_a_long_refusal_leaves_few_rows_and_the_job_is_soon_back_at_full_speed(moves):
    world = Script([32] * 2, lambda *_: LATER if world.time < 100 else 60, turn_s=0.1)
    job = world.submit(100)
    for at in (30, 50, 70) * moves:
        world.when(at, world.new_leader)
    assert len(world.run_to(100).starts) < 100 + 100 + 100 + 2 * 64 * (1 + 3 * moves)
    assert world.run_to(110).running()[job] == 64


def test_a_service_that_refuses_over_half_of_all_rollouts_slows_no_job():
    world = Script([32], lambda *_: LATER if world.random.random() < 0.6 else 1)
    world.submit(400)
    assert world.end() < 1.6 * 400 / 32


@pytest.mark.parametrize("has_rival", [False, True])
def test_a_job_that_only_a_slow_worker_may_run_gets_its_share_of_a_limit(has_rival):
    world = Limited([8] * 4, lambda worker, held: about(1 if worker else 30)(worker, held), {"x": 6})
    world.submit(600)
    world.until(lambda: (world.scheduler._state.workers.slowness > 1).any())
    world.finish()
    if has_rival:
        world.submit(100_000, limits=("x",))
        world.run(5)
    job = world.submit(2, limits=("x",))
    job.without = frozenset("123")
    world.load(job)
    assert world.until(lambda: len(world.starts_of(job)) == 2, 60) < 10


@pytest.mark.filterwarnings("error")
def test_a_shard_that_one_pool_takes_under_a_limit_leaves_the_next_pool_no_debt():
    world = Agents([1], "generator", lambda *_: (1.0, 0.5), turn_s=0.1)
    world.join(1, "rollout"), world.run(1)
    for owner in "ab":
        world.submit(10, 6, owner, limits=("x",))
    world.scheduler.allow("x", UNLIMITED, math.inf, world.now)
    world.finish()
