"""Slow workers in small jobs, in numbers, and on uneven fleets. `benchmarks.scheduler_draws` has
larger runs."""

from dataclasses import replace
from random import Random

import pytest

from benchmarks.scheduler_draws import SMALL, SUITES
from clippool.model.causes import Cause
from tests.scheduler.fleet import Run
from tests.scheduler.labs import Lab
from tests.scheduler.scripts import Script, losses, result_of
from tests.scheduler.test_truth import SLOW, runs_of

pytestmark = pytest.mark.slow
SLOTS = (16, 32, 8, 16, 24, 48, 16, 8) * 2


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"score": "cost"},
        {"jobs": ((6, 1),) * 48},
        {"slots": (16,) * 8},
        {"sigma": 1.2, "task_sigma": 0.5},
    ],
)
def test_small_jobs_together_show_a_slow_worker(changes):
    figures = replace(SMALL, **changes).run(702)
    assert figures.last_time < 1.5 and abs(figures.bias) < 0.25


def test_long_draws_of_sound_workers_are_waited_for():
    assert not replace(SMALL, slow=0, sigma=1.2, task_sigma=0.5).run(702).losses["slow_worker"]


def after_odd_jobs(odd_s, count, stalled=1):
    """After nine usual jobs, the first workers' draws take 60 s, and the others' as `odd_s` says."""

    def run_of(worker, held):
        if int(held.brief.id[4:]) < 9:
            return 2 + held.shard / 12
        return 60 if worker < stalled else odd_s(held.shard / 23)

    world = Script([1] * 24, run_of, turn_s=0.5)
    for at in range(9 + count):
        world.finish(world.submit(24, without_workers=list(map(str, range(stalled * (at < 9))))))
    return world


def test_it_takes_three_draws():
    lost = [bool(job.lost) for job in after_odd_jobs(lambda at: 2 + 2 * at, 6).jobs.values()][9:]
    assert lost[:3] == [False, False, True]


@pytest.mark.parametrize(
    ("odd_s", "stalled"),
    [(lambda at: 30 + 29 * at, 1), (lambda at: 0.1 * 400**at, 1), (lambda at: 2 + 2 * at, 8)],
    ids=["longer draws", "a heavier tail", "a slow outcome"],
)
def test_jobs_that_are_unlike_the_rest_show_nobody_slow(odd_s, stalled):
    assert not after_odd_jobs(odd_s, 3, stalled).standing("slow")


def test_a_slow_worker_that_is_mended_returns_though_all_jobs_are_small():
    world = Script(
        [4] * 6, lambda w, _: world.random.uniform(1, 2) * (20 if not w and world.time < 30 else 1)
    )
    while world.time < 30:
        world.finish(world.submit(24))
    assert world.standing("slow") == [0]
    while world.standing("slow") and world.time < 200:
        world.finish(world.submit(24))
    assert world.time < 200


def counted_and_lost(score):
    """Of 150 draws on ten workers that are 5 times slow. A mix of many of each favours quick outcomes."""

    def run_of(worker, _held):
        passes = random.random() < 0.7
        seconds = 2 * random.lognormvariate(-0.125, 0.5) * (5 if passes == (score == "slow passes") else 1)
        return Run(seconds * (5 if worker >= 40 else 1), (passes,))

    random, world = Random(0), Script([16] * 50, run_of, turn_s=0.1)
    job = world.submit(750, min_coverage=0.98)
    return world.end() and sum(world.wins(job)[worker] for worker in range(40, 50)), len(job.lost)


def test_workers_that_are_a_few_times_slow_are_found_together_before_their_quick_draws_count():
    counted, lost = counted_and_lost("slow failures")
    assert counted <= 12 and lost > 130


def test_once_many_of_their_quick_draws_have_counted_the_rest_are_waited_for():
    counted, lost = counted_and_lost("slow passes")
    assert counted > 110 and lost <= 32  # two workers may be found before that


def two_lengths(slots, slowness):
    """Passes take 5 s, and failures 15 s. The first worker is slow."""

    def run_of(worker, _held):
        passes = world.random.random() < 0.5
        return Run(
            (5 if passes else 15) * world.random.uniform(0.9, 1.1) * (1 if worker else slowness), (passes,)
        )

    return (world := Script(slots, run_of, turn_s=0.2))


def test_draws_that_a_busy_leader_stops_late_do_not_pass_for_slow_outcomes():
    world = two_lengths([30] * 12, 20)
    job = world.submit(360)
    world.when(4, setattr, world, "is_stalled", True)
    world.when(60, setattr, world, "is_stalled", False)
    assert world.end() and len(job.lost) > 15 and max(row.seconds for row in job.lost) < 5
    assert {row.cause for row in job.lost} == {Cause.SLOW_WORKER}


def test_lone_draws_of_large_shards_show_a_worker_slow():
    world = Script([4] * 8, lambda worker, _: world.random.uniform(1, 2) * (1 if worker else 1000))
    job = world.submit(10, 8)
    assert world.end() < 20 and losses(job) == {"slow_worker": 4}


def beside_two_small(slots, slowness):
    def run_of(worker, _held):
        seconds = world.random.lognormvariate(0, 0.5) * (1 if worker else slowness)
        return Run(seconds, (world.random.random() < 0.5,))

    return (world := Script(slots, run_of, turn_s=0.1))


def test_a_slow_worker_with_most_of_the_slots_is_found_and_still_helps_with_a_long_job():
    world = beside_two_small([64, 8, 8], 8)
    world.submit(100, 4)
    assert world.end() and world.standing("slow") == [0]
    job = world.submit(1200)
    assert (
        world.end() and world.wins(job)[0] > 200 and result_of(job).estimate == pytest.approx(0.5, abs=0.05)
    )


def test_a_slow_worker_that_takes_nearly_all_of_each_job_is_found():
    world = beside_two_small([128, 4, 4], 20)
    assert world.finish(world.submit(100)) < 25 and world.standing("slow") == [0]


def test_a_sound_worker_that_takes_nearly_all_of_each_job_is_not():
    world = beside_two_small([128, 4, 4], 1.5)
    for _ in range(20):
        assert world.finish(job := world.submit(100)) and not job.lost


def test_a_worker_of_brief_draws_is_slow_if_they_stay_long_and_not_if_it_only_pauses():
    world = Script(
        [2] * 4,
        lambda w, _: 0.1 if w == 0 else 0.9 if w == 1 and 1 < world.time < 1.2 else 0.005,
        turn_s=0.02,
    )
    world.submit(50_000)
    world.until(lambda: world.standing("slow"), 10)
    assert world.standing("slow") == [0]


def test_a_wave_does_not_make_workers_of_single_rollouts_seem_to_differ():
    figures = Lab(jobs=((1500, 1),), slots=(48,) * 16, slow=0, in_waves=1, preempted=0.2).run(0)
    assert figures.interrupted > 0.1 and figures.width < 1.5 * 1.1  # with the room for one wrong worker


@pytest.mark.parametrize("job", [(200, 1), (60, 10), (12, 20)])
def test_slow_workers_do_not_stall_a_small_job_on_a_new_fleet(job):
    assert Lab(jobs=(job,), slots=SLOTS, preempted=0, crashed=0).run(0).last_time < 2.5


def test_a_long_groups_quick_outcomes_start_no_check():
    assert replace(SUITES["mixed"]["three groups"], turn_s=0.25).run(102).extra < 0.05


def test_a_queue_of_jobs_on_a_new_fleet_keeps_near_the_ideal_schedule():
    assert Lab(jobs=((30, 1),) * 20, slots=(4,) * 12, slow=0, preempted=0, crashed=0).run(0).mean_time < 1.25


def test_waves_cost_few_rollouts_beside_those_that_they_interrupt():
    """The slow worker's first draws are 1.28%."""
    assert sum(SUITES["mixed"]["single rollouts"].run(seed).extra for seed in (300, 301)) / 2 < 0.015


def test_a_new_fleets_slow_workers_cost_a_small_job_little_more_than_their_first_draws():
    """Those are 6.4%. Nothing shows a worker slow before it has run any."""
    assert runs_of(SLOW, 2).extra.mean() < 0.07
