"""A job gives up its last draws when they are overdue: no sooner, and hardly later."""

import random

import numpy as np
import pytest

from clippool.model.causes import Cause
from clippool.scheduler import lengths
from clippool.scheduler.state import State
from tests.scheduler.fleet import Run
from tests.scheduler.world import World


@pytest.mark.parametrize("is_read_again", [False, True, "by a new leader"])
@pytest.mark.parametrize("seed", range(2))
def test_a_job_closes_as_its_last_draw_becomes_overdue(seed, is_read_again):
    chance = random.Random(seed)
    runs = [Run(10 * chance.lognormvariate(0, 0.3), (chance.randrange(2),)) for _ in range(1049)]
    world = World(lambda held, _: [*runs, Run(60)][held.rollout], turn_s=0.05, is_checked=False)
    world.fleet(11, 100)
    job = world.submit(1050, 1)
    if is_read_again:  # as after a redo
        world.run(25)
        world.load(job) if is_read_again is True else world.new_leader()
    world.finish()
    began_at = next(one.began_at for one in world.starts_of(job) if one.rollout == 1049)
    overdue_s = 2 * np.quantile([run.seconds for run in runs], 0.99, method="higher")
    assert [row.cause for row in job.lost] == [Cause.OVERDUE]
    assert 0 < job.over_at - began_at - overdue_s < 0.2


def test_few_lengths_are_kept_and_they_follow_their_group_when_its_row_moves():
    state, chance, every = State(1, 0, 0), np.random.default_rng(0), []
    state.groups.reserve(state.job_row(1), 1), state.groups.reserve(state.job_row(2), 1)
    for turn in range(200):
        row = state.groups.first[2:3]
        every.append(seconds := chance.lognormal(2, 0.8, 250 + turn).astype(np.float32))
        lengths.tally(state, row.repeat(len(seconds)), seconds)
        p99_s = np.quantile(np.concatenate(every), 0.99, method="higher")
        state.groups.p99_s[row] = lengths.start_of(lengths.bins_of(np.array([p99_s])) + 1)
        assert state.overdue.age_s(row) == pytest.approx(2 * p99_s, rel=1e-6)
        state.groups.reserve(1, 1 + turn % 7)
        state.overdue.prune()
    assert state.overdue.count < 0.1 * sum(map(len, every))
    state.groups.size[:] = 0
    state.overdue.prune()
    assert not state.overdue.count
