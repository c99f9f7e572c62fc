"""A job's time left is right, or it is not given. Run as a module, this prints how often."""

import math

import numpy as np
import pytest

from clippool.protocol.reports.values import Reports
from clippool.server.forecast import Moment, arrivals_in, forecast
from tests.scheduler.fleet import Run, error
from tests.scheduler.forms import Forms

LENGTHS = {
    "even": lambda random: random.uniform(0.8, 1.2),
    "exponential": lambda random: random.expovariate(1),
    "lognormal": lambda random: random.lognormvariate(-0.72, 1.2),
    "pareto": lambda random: min(random.paretovariate(1.3) / 3, 300),
}


def world_of(lengths="even", seed=0, slots=8, workers=4, **options):
    def task(held, random):
        mean_s = float(held.brief.params.strip(b'{"s:}'))
        return Run(mean_s * LENGTHS[lengths](random), (float(random.random() < 0.5),))

    world = Forms(task, seed, is_checked=False, turn_s=0.1)
    for _ in range(workers):
        world.worker(slots, **options)
    return world


def submit(world, rollouts, mean_s=4, owner=None, **fields):
    return world.submit(rollouts // 4, 4, owner, params={"s": mean_s}, **{"min_coverage": 1.0} | fields)


def alone(world):
    return submit(world, 400)


def all_at_once(world):
    return submit(world, 32, 20)


def may_give_up(world):
    return submit(world, 600, min_coverage=0.9)


def behind_longer(world):
    submit(world, 200, 12)
    return submit(world, 200, 1)


def before_others(world):
    first = submit(world, 400)
    for size in 400, 40, 40, 400:
        submit(world, size)
    return first


def urgent(world):
    submit(world, 800)
    return submit(world, 300, priority=1)


def beside_a_team(world):
    submit(world, 200, owner="blue")
    submit(world, 1000, owner="green")
    return submit(world, 300, owner="red")


def own_limit(world):
    submit(world, 600)
    return submit(world, 60, max_running=3)


def named_limit(world):
    submit(world, 80, limits=("api",))
    last = submit(world, 80, limits=("api",))
    world.scheduler.allow("api", 6, math.inf, world.now)
    return last


LOADS = [
    alone,
    all_at_once,
    may_give_up,
    behind_longer,
    before_others,
    urgent,
    beside_a_team,
    own_limit,
    named_limit,
]


def foretold(world, job):
    return forecast(
        job.spec,
        arrivals_in(job.spec, Reports()),
        Moment(0, 0, world.scheduler.backlog(job.token, world.now)),
    )


def record(load, lengths, seed, **options):
    """At even moments of a job: whether a time was given, and whether it was within twofold or 3 s."""
    job, said = load(world := world_of(lengths, seed, **options)), []
    while not job.over_at:
        said.append((world.now, foretold(world, job).time_left_s))
        world.run(1 + len(said) // 40)
    at, given = np.array(said, float)[np.linspace(0, len(said) - 1, 20).astype(int)].T
    taken = job.over_at - at
    is_right = (abs(given - taken) < 3) | (taken / 2 < given) & (given < 2 * taken)
    return ~np.isnan(given), is_right, given / taken


@pytest.mark.slow
@pytest.mark.parametrize("load", LOADS[:1] + LOADS[2:])
def test_with_even_lengths_a_time_is_given_for_most_of_a_job_and_is_right(load):
    is_given, is_right, ratios = record(load, "even", 0)
    assert is_given.mean() >= 0.5 and is_right[is_given].all() and 0.8 < np.nanmedian(ratios) < 1.25


@pytest.mark.slow
@pytest.mark.parametrize("form", ["list", "generator"])
def test_shard_functions_get_a_right_time_too(form):
    is_given, is_right, ratios = record(lambda world: submit(world, 800, 2), "even", 0, form=form)
    assert is_given.mean() >= 0.5 and is_right[is_given].mean() > 0.9 and 0.8 < np.nanmedian(ratios) < 1.25


@pytest.mark.slow
@pytest.mark.parametrize("lengths", ["lognormal", "pareto"])
def test_with_heavy_tails_a_time_that_is_given_is_seldom_wrong(lengths):
    runs = [
        record(load, lengths, seed) for seed, load in enumerate([alone, all_at_once, may_give_up, urgent])
    ]
    is_given, is_right, _ = np.concatenate(runs, 1)
    assert is_given.any() and (is_given > is_right).mean() < 0.15


def in_a_sweep(world):
    world.finish(submit(world, 600, 1))  # so that its workers have been compared
    return in_a_new_fleets_sweep(world)


def in_a_new_fleets_sweep(world):
    return [submit(world, 120, affinity=f"checkpoint-{at // 2}") for at in range(12)][1]


def under_a_rate(world):
    def lend():
        world.scheduler.allow("api", 1000, world.now + 5, world.now, per_s=4, permits=1)
        world.at(world.now + 0.25, lend)

    world.at(world.now, lend)
    return submit(world, 200, 1, limits=("api",))


def among_all_sizes(world):
    return [submit(world, size) for size in (4000, 400, 40, 400)][1]


@pytest.mark.slow
@pytest.mark.parametrize("load", [in_a_sweep, under_a_rate, among_all_sizes])
def test_affinities_rates_and_mixed_sizes_get_a_right_time(load):
    is_given, is_right, ratios = record(load, "even", 0)
    assert is_given.mean() >= 0.5 and is_right[is_given].all() and 0.8 < np.nanmedian(ratios) < 1.25


def test_a_job_that_may_wait_for_its_workers_to_be_compared_is_given_no_wrong_time():
    is_given, is_right, _ = record(in_a_new_fleets_sweep, "even", 0)
    assert is_right[is_given].all()


def test_a_job_with_no_worker_or_under_a_closed_limit_is_given_no_time():
    world = world_of()
    job, limited = submit(world, 4000, 1), submit(world, 40, limits=("unset",))
    world.run(5)
    assert foretold(world, job).time_left_s > 60
    assert (said := foretold(world, limited)).time_left_s is None and "the limit unset" in said.outlook_text
    for worker in world.workers:
        worker.leave()
    world.run(1)
    assert foretold(world, job) == (None, None, "waiting", "No worker that may run it takes work.")


def test_a_job_that_can_only_wait_for_its_deadline_is_given_no_time():
    world = Forms(lambda held, random: Run(0.5) if held.shard else error(), turn_s=0.1)
    world.fleet(2)
    job = world.submit(10, 4, min_coverage=1.0, max_attempts=1)
    world.closes = False
    world.finish()
    assert (said := foretold(world, job)).time_left_s is None and "its deadline" in said.outlook_text


def test_a_job_whose_last_rollout_hangs_is_given_no_time():
    world = Forms(lambda held, random: Run(1 if held.rollout else 1e6), turn_s=0.1)
    world.fleet(2)
    job = world.submit(10, 4, min_coverage=1.0)
    world.run(20)
    assert (said := foretold(world, job)).time_left_s is None and "cannot be told" in said.outlook_text


if __name__ == "__main__":
    for lengths in LENGTHS:
        for load in LOADS:
            is_given, is_right, ratios = np.concatenate(
                [record(load, lengths, seed) for seed in range(3, 6)], 1
            )
            shares = f"given {is_given.mean():4.0%}, wrong {(is_given > is_right).mean():4.0%}"
            print(
                f"{lengths:12}{load.__name__:15}{shares}, median ratio {np.nanmedian(ratios):.2f}", flush=True
            )
