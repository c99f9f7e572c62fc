"""A new leader finds each worker's long draws still running, and has seen none of its brief ones end."""

import pytest

from tests.scheduler.fleet import Run
from tests.scheduler.scripts import Script, losses


def fleet_of(sigma, slow=0):
    """Draws take 10 s on average."""

    def run_of(worker, _held):
        seconds = 10 * world.random.lognormvariate(-(sigma**2) / 2, sigma)
        return Run(seconds * (20 if worker < slow else 1))

    world = Script([64] * 18, run_of, turn_s=0.5)
    return world, [world.submit(400, 10) for _ in range(3)]


def ever_slow(world, seconds):
    found = set()
    for _ in range(seconds):
        world.run(1)
        found.update(world.standing("slow"))
    return found


@pytest.mark.parametrize("replaced", [0, 6, 12])
@pytest.mark.parametrize("sigma", [0.8, 1.4, 2])
def test_the_workers_that_outlive_a_leader_are_not_slow_beside_new_ones(sigma, replaced):
    world, jobs = fleet_of(sigma)
    world.run(50)
    for worker in world.workers[:replaced]:
        worker.die()
        world.join(64)
    world.new_leader(0.5)
    assert not ever_slow(world, 30) and not any(losses(job)["slow_worker"] for job in jobs)


@pytest.mark.parametrize("moves_at", [1, 5, 20, 60])
def test_a_slow_worker_is_found_soon_after_a_takeover(moves_at):
    world, _ = fleet_of(0.8, slow=1)
    world.run(moves_at)
    world.new_leader(0.5)
    assert ever_slow(world, 15) == {0}


def test_a_mended_worker_is_not_slow_again_for_the_draws_that_it_had_running():
    def run_of(worker, _held):
        is_slow = not worker and world.time < 40
        return Run(4 * world.random.lognormvariate(-0.5, 1) * (6 if is_slow else 1))

    world, changes = Script([64] * 6, run_of, turn_s=0.25), [[]]
    world.submit(2000, 10)
    while world.time < 150:
        world.run(0.25)
        if (slow := world.standing("slow")) != changes[-1]:
            changes.append(slow)
    assert changes == [[], [0], []]
