"""Which affinity a worker's processes hold, in virtual time."""

import itertools
from random import Random

import pytest

from tests.worker.parts.test_machine import World, scoring


@pytest.mark.parametrize("seed", range(10))
def test_a_draw_that_a_process_gives_back_keeps_its_place_before_the_next_affinity(seed):
    random = Random(seed)
    world = World(scoring(lambda: random.expovariate(5)), processes=3, concurrency=2, seed=seed)
    for affinity in "abc":
        world.leader.add(20, id=affinity, affinity=affinity)
    world.run(30)
    assert len(world.worker.begun) == 60
    assert [job for job, _ in itertools.groupby(one.job for one in world.worker.begun)] == list("abc")
