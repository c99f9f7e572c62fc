"""A turn runs no Python for each rollout, worker or queued job, and a scheduler gives its memory back."""

import gc
import sys
import tracemalloc

import pytest

from clippool.scheduler.scheduler import Scheduler
from tests.scheduler.fleet import Run
from tests.scheduler.world import World, steady


class Counted(World):
    """It counts the lines of Python that the scheduler runs, which no loop can hide from."""

    lines = None

    def call(self, method, *arguments):
        if self.lines is None:
            return super().call(method, *arguments)
        earlier = sys.gettrace()
        sys.settrace(self.count)
        try:
            return super().call(method, *arguments)
        finally:
            sys.settrace(earlier)

    def count(self, frame, event, _):
        self.lines += event == "line"
        return self.count


def lines_a_turn(workers, slots, jobs, **fields):
    world = Counted(lambda held, random: Run(random.expovariate(1), (random.random(),)), is_checked=False)
    for at in range(jobs):
        world.submit(200, 40, f"team{at % 4}", **fields)
    world.scheduler.allow("x", workers * slots // 2, world.now + 10, world.now)
    for _ in range(workers):
        world.at(world.now + world.random.random() / 10, world.worker, slots)
    world.run(2)
    world.lines, starts = 0, len(world.starts)
    world.run(1)
    return world.lines / 50, len(world.starts) - starts


@pytest.mark.slow
@pytest.mark.parametrize("fields", [{}, {"max_running": 40}])
def test_a_turn_runs_as_many_lines_at_thirty_times_the_size(fields):
    (small, few), (large, many) = lines_a_turn(16, 16, 8, **fields), lines_a_turn(128, 64, 240, **fields)
    assert many > 25 * few and large < 1.25 * small < 2_500


@pytest.mark.slow
@pytest.mark.parametrize("fields", [{"redundancy": "replicate:2"}, {"limits": ("x",)}])
def test_copies_and_named_limits_run_no_lines_for_each_rollout_or_job_either(fields):
    (small, few), (large, many) = lines_a_turn(16, 16, 8, **fields), lines_a_turn(128, 64, 240, **fields)
    assert many > 25 * few and large < 1.25 * small < 4_000


def test_an_idle_cells_turn_does_next_to_nothing():
    world = Counted()
    world.worker().is_alive = False
    world.is_checked, world.lines = False, None
    world.run(1)
    world.lines = 0
    world.run(1)
    assert world.lines / 50 < 20


def held_bytes():
    gc.collect()
    return sum(
        one.size
        for one in tracemalloc.take_snapshot().statistics("filename")
        if "scheduler/" in str(one) and "tests" not in str(one)
    )


def test_a_scheduler_is_small_before_its_work_and_after():
    tracemalloc.start()
    try:
        made = [Scheduler(1, 0) for _ in range(20)]
        assert held_bytes() < 63_000 * len(made)
        del made
        world = World(steady(0.5), is_checked=False, turn_s=0.1)
        workers = world.fleet(10, 200)
        world.submit(200, 20)
        world.run(0.5)
        assert held_bytes() > 300_000
        world.finish()
        world.run(1)
        for worker in workers:
            worker.leave()
        world.worker()
        world.run(30)
        world.jobs.clear()
        held = held_bytes()
        del world, workers, worker
        cached = held_bytes()  # such as the small blocks that numpy keeps once they are freed
        assert held - cached < 84_000 and cached < 50_000
    finally:
        tracemalloc.stop()
