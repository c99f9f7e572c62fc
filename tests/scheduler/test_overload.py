"""A leader that cannot read all of its fleet's frames asks for fewer, and keeps the fleet busy."""

import numpy as np
import pytest

from clippool.scheduler import pace, stretch
from tests.scheduler import fleet
from tests.scheduler.world import World, steady

WORKERS, SLOTS = 40, 8


class Overloaded(World):
    """Its leader reads only so many frames a second. The others wait."""

    frames_a_second, _free_at, frames = 1e9, 0.0, 0

    def send(self, *frame):
        self._free_at, self.frames = max(self._free_at, self.now) + 1 / self.frames_a_second, self.frames + 1
        self.at(self._free_at, super().send, *frame)

    def measured(self, seconds):
        """The mean share of the slots that ran, and the frames that a worker sent each second."""
        shares, self.frames = [], 0
        for _ in range(seconds):
            self.run(1)
            shares.append(sum(one.running for one in self.workers) / WORKERS / SLOTS)
        return np.mean(shares), self.frames / WORKERS / seconds


@pytest.fixture
def world(monkeypatch):
    monkeypatch.setattr(stretch, "MIN_WORKERS", WORKERS // 2)
    monkeypatch.setattr(pace, "MAX_FRAMES_A_SECOND", WORKERS)
    monkeypatch.setattr(fleet, "PATIENCE_S", 1e9)  # a real worker's gate would answer its pings
    world = Overloaded(steady(20), turn_s=0.1, is_checked=False)
    world.fleet(WORKERS, SLOTS)
    world.submit(1000, 20)
    world.run(30)
    return world


def test_at_twice_its_frames_a_leader_keeps_its_fleet_busy_and_takes_nobody_for_dead(world):
    world.frames_a_second = WORKERS / 2
    world.run(20)
    share, frames = world.measured(60)
    assert share > 0.9 and frames < 0.55
    world.frames_a_second = 1e9
    world.run(30)
    assert world.measured(10) == pytest.approx((1, 1), abs=0.02)
    assert not any(job.lost for job in world.jobs.values())


def test_a_worker_that_dies_meanwhile_is_still_given_up(world):
    world.frames_a_second = WORKERS / 3
    world.run(20)
    world.workers[0].is_alive = False
    (job,) = world.jobs.values()
    assert world.until(lambda: job.lost) < 30  # its frames wait for about 10 s, and its lease is 8 s


def test_one_stall_stretches_no_beat(world):
    world._free_at = world.now + 1.5
    for _ in range(100):
        world.step()
        assert max(one.beat_s for one in world.workers) == 1
