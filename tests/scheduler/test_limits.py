"""`max_running` and named limits."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from clippool.scheduler.letters import Demand
from clippool.scheduler.limits import GATHER_S, UNLIMITED, Keeper, Loan, fair_shares
from tests.scheduler.spread import SpreadFleet
from tests.scheduler.test_split import drawing, submit


class LimitedFleet(SpreadFleet):
    """It notes how many rollouts are running whenever one starts."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.counts = []

    def _draw(self, *arguments):
        self.counts.append((self.now, self.running().total()))
        return super()._draw(*arguments)

    def most(self, since=0):
        return max(count for at, count in self.counts if at >= since)


@pytest.mark.slow
@pytest.mark.parametrize("redundancy", ["hedge", "replicate:2"])
@pytest.mark.parametrize("dead", ["012", "345"], ids=["with the matcher", "without"])
@pytest.mark.parametrize(("jobs", "spec"), [(1, {"max_running": 10}), (8, {"limits": ("x",)})])
def test_a_limit_counts_copies_and_trials_and_holds_through_a_failover(jobs, spec, dead, redundancy):
    draw = drawing(4, score=lambda worker, drawn: drawn if worker else None)
    fleet = LimitedFleet([4] * 8, draw, loss=0.005)
    fleet.limits["x"] = 10
    submitted = submit(fleet, jobs, 80 // jobs, redundancy=redundancy, **spec)
    fleet.at(15, lambda: fleet.kill_reducers(*dead))
    fleet.run()
    assert all(job.closed_at for job in submitted)
    assert fleet.most() == fleet.most(since=15) == 10


@pytest.mark.slow
def test_owners_share_a_limit_equally_whatever_else_they_run():
    fleet = LimitedFleet([10] * 10, drawing(2))
    fleet.limits["x"] = 12
    submit(fleet, 1, 5_000, owner="large")
    limited = [submit(fleet, 1, 500, owner=owner, limits=("x",))[0] for owner in ("large", "small")]
    samples = [fleet.run(until=until).running() for until in range(15, 25)]
    assert all(5 <= sum(each[job.id] for each in samples) / 10 <= 7 for job in limited)
    assert samples[-1].total() > 90
    for job in limited:
        host = fleet.scheduler.reducers[fleet.scheduler.host_of(job.id)].host
        assert host.awaited_limit(host.jobs[job.id], fleet.now) == "x"


@pytest.mark.slow
def test_a_limit_can_be_changed_while_jobs_run():
    fleet = LimitedFleet([10] * 4, drawing(1))
    submit(fleet, 4, 500, limits=("x",))
    for size, running in (20, 20), (5, 5), (UNLIMITED, 40):
        fleet.limits["x"] = size
        assert fleet.run(until=fleet.now + 10).most(since=fleet.now - 3) == running


def test_shares_are_equal_and_none_is_wasted():
    assert fair_shares(10, {"a": 100, "b": 1, "c": 100}) == {"a": 5, "b": 1, "c": 4}
    assert fair_shares(10, {"a": 2, "b": 0}) == {"a": 2, "b": 0}


@pytest.mark.parametrize("size", [2, 30])
@pytest.mark.parametrize("seed", range(3))
def test_tasks_share_a_limit_though_letters_are_late_and_its_keeper_moves(size, seed):
    random, keeper, in_flight, started = Random(seed), Keeper(0), [], Counter()
    loans = {task: Loan() for task in "abc"}
    for step in range(3_000):
        now = step / 10
        if step % 700 == 699:
            keeper = Keeper(now + GATHER_S, random.getrandbits(62))
        for task, loan in loans.items():
            loan.running -= sum(random.random() < 0.03 for _ in range(loan.running))
            loan.expire(now)
            started[task] += (more := max(loan.room, 0) * (random.random() < 0.5))
            loan.running += more
            demand = Demand("x", 1, now, loan.running, loan.allowed, loan.number, 100)
            in_flight.append((now + random.expovariate(5), task, demand))
        assert sum(loan.running for loan in loans.values()) <= size
        due, in_flight = (
            [each for each in in_flight if each[0] <= now],
            [each for each in in_flight if each[0] > now],
        )
        for _, task, letter in (each for each in due if random.random() > 0.1):
            if isinstance(letter, Demand):
                in_flight.append((now + random.expovariate(5), task, keeper.answer(task, letter, size, now)))
            else:
                loans[task].hear(letter)
    assert min(started.values()) > 0.5 * max(started.values()) > 5 * size


@pytest.mark.slow
@pytest.mark.parametrize("limits", [("y",), ()])
def test_small_and_waiting_jobs_get_their_turns_whatever_limits_they_name(limits):
    fleet = LimitedFleet([8] * 4, drawing(1))
    fleet.limits.update(x=1000, y=1000)
    submit(fleet, 1, 5_000, limits=("x",))
    [small], [large] = (submit(fleet, 1, shards, at=5, limits=limits) for shards in (10, 5_000))
    fleet.run(until=40)
    assert small.closed_at and large.reports


@pytest.mark.parametrize(("size", "least"), [(1, 0.7), (16, 15)])
def test_a_task_that_cannot_use_its_part_of_a_limit_leaves_it_to_the_others(size, least):
    keeper, loans, ends_at, used = Keeper(0), {"stalled": Loan(), "busy": Loan()}, [], []
    for now in (step / 10 for step in range(3_000)):
        ends_at = [at for at in ends_at if at > now]
        ends_at += [now + 10] * (loans["busy"].allowed - len(ends_at))
        loans["busy"].running = len(ends_at)
        used.append(len(ends_at))
        for task, loan in loans.items():
            demand = Demand("x", 1, now, loan.running, loan.allowed, loan.number, 100)
            loan.hear(keeper.answer(task, demand, size, now))
    assert sum(used[100:]) / len(used[100:]) >= least


@pytest.mark.slow
@pytest.mark.parametrize("was_served", [False, True])
def test_a_job_that_no_worker_can_run_is_soon_counted_and_asks_for_none_of_its_limit(was_served):
    fleet = LimitedFleet([4], drawing(1))
    fleet.limits["x"] = 1
    if was_served:
        fleet.join(4)
        uplink = fleet.workers[1].machine._uplinks["t"]
        uplink.info = replace(uplink.info, task_version="2")
        fleet.at(6, lambda: fleet.kill(1, is_replaced=False))
    submit(fleet, 1, 500, limits=("x",), task_version="2")
    demands = [letter for _, letter in fleet.run(until=20).sent if isinstance(letter, Demand)]
    assert (demands[-1].running, demands[-1].wanted) == (0, 0)
