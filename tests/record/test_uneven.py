"""Workers of very different sizes are judged alike."""

import numpy as np
import pytest

from clippool.scheduler import evidence
from clippool.scheduler.records import RECORD
from clippool.scheduler.state import State
from tests.pooling.worlds import Run
from tests.record.fleets import Lab

FLEETS = [(256, 2, 2), (256, 16, 16, 16, 16)]


def doubts_after_each_job(seed, slots, jobs, keeps=1.0):
    lab = Lab(seed, workers=len(slots))
    for _ in range(jobs):
        worker = lab.rng.choice(len(slots), 1000, p=np.divide(slots, sum(slots)))
        lab.add(Run.of_passes(lab.rng, np.where(worker, 0.5, 0.5 * keeps), 1, worker))
        yield lab.doubted


@pytest.mark.slow
@pytest.mark.parametrize("slots", FLEETS)
def test_a_sound_fleet_seldom_has_a_doubted_worker(slots):
    has_one = [bool(doubted) for seed in range(20) for doubted in doubts_after_each_job(seed, slots, 150)]
    assert np.mean(has_one) < 0.04


def test_the_largest_worker_is_doubted_if_it_is_broken():
    assert all("w0" in list(doubts_after_each_job(seed, FLEETS[1], 40, 0.3))[-1] for seed in range(5))


def test_the_largest_worker_is_not_judged_on_the_same_shards_in_every_job():
    state, judged, units = State(1, 0, 0), np.zeros(40), np.zeros(40, RECORD)
    state.workers.add(3)
    state.workers.account[:4], units["worker"] = range(4), [1] * 36 + [2, 2, 3, 3]
    for _ in range(200):
        judged[evidence._thinned(state, units)] += 1
    assert 360 < judged[:36].sum() < 440 and judged[:36].max() < 30 and judged[36:].min() == 200
