"""A score outside its range is an error, also where the leader hears only a mean."""

import itertools

from tests.known_issues.test_summed_rows import in_blocks
from tests.scheduler.scripts import result_of
from tests.scheduler.test_waits import of_lists


def test_a_score_outside_the_range_does_not_count_in_a_block(monkeypatch):
    scores = itertools.chain([-1.0], itertools.repeat(1.0))
    world, job = in_blocks(monkeypatch, [2], lambda *_: (next(scores), 0.05))
    world.finish()
    assert result_of(job).plain_mean == 1


def test_nor_in_a_shard_of_no_given_size():
    scores = itertools.chain([-1.0], itertools.repeat(1.0))
    world = of_lists([2], lambda *_: (next(scores), 0.05), lambda _: 5)
    job = world.submit(6, None)
    world.finish()
    assert result_of(job).plain_mean == 1
