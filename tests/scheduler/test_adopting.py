"""Jobs that are taken up together, with one index of runners, end up as they would one by one."""

from copy import copy
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.runner_index import RunnerIndex
from clippool.model.spec import Metric
from clippool.scheduler.columns import where
from clippool.scheduler.scheduler import Scheduler
from tests.scheduler.agents import Agents

OWN = "phase job rollout draw group session generation rerun failures deaths has_failed is_recorded age"
TWO = {"a": Metric(value_range=(0, 1)), "b": Metric(value_range=(0, 1))}


def described(scheduler):
    """With no rows of draws, workers, families or runs, whose order is free."""
    scheduler.check()
    state = scheduler._state
    draws, families, rows = state.draws, state.families, where(state.draws.phase)
    columns = [getattr(draws, name)[rows] for name in OWN.split()]
    columns += [state.workers.key[draws.worker[rows]], state.runs.attempt[draws.run[rows]]]
    columns += [one[draws.family[rows]] for one in (families.next, families.best, families.open)]
    found = {"draws": sorted(map(str, zip(*(one.tolist() for one in columns), strict=True)))}
    for name in "left", "undealt", "busy", "refusals", "sound_rollout", "is_pass_fail", "is_tied":
        found[name] = getattr(state.jobs, name).tolist()
    for arena, names in (state.moments, "count total squares blanks"), (state.groups, "finished"):
        own = arena.rows_of(where(state.jobs.stage))
        found |= {name: getattr(arena, name)[own].round(3).tolist() for name in names.split()}
    return found


@pytest.mark.parametrize("form", ["rollout", "generator"])
def test_together_is_as_one_by_one(form):
    random = Random(0)

    def draw(*_):
        return random.choice([0, 0.5, 1, 1, 1, None]), random.uniform(0.2, 2)

    fleet = Agents([12] * 5, form, draw, turn_s=0.1, is_checked=False)
    fleet.submit(30, 3, groups={"x": [(0, 9)], "y": [(10, 29)]})
    fleet.submit(20, 2, redundancy="replicate:2")
    fleet.submit(40, 1, max_attempts=2, owner="other")
    fleet.submit(10, 4, metrics=TWO, owner="third")
    fleet.after(1.5, fleet.kill, 0)
    assert (compare(fleet, 20) >= [3, 1, 30]).all()


def test_neighbours_with_the_same_rollout_stay_apart():
    """Each job's one rollout keeps failing, and its table ends where the next job's begins."""
    fleet = Agents([12] * 4, "rollout", lambda *_: (None, 0.7), turn_s=0.1, is_checked=False)
    fleet.submit(1, 1, max_attempts=1, redundancy="replicate:2")
    for _ in range(2):
        fleet.submit(1, 1, max_attempts=9, redundancy="replicate:2")
    assert (compare(fleet, 8) >= [3, 3, 6]).all()


def test_each_sample_has_its_own_weight():
    fleet = Agents([200] * 3, "rollout", lambda *_: (1.0, 0.2), turn_s=0.1, is_checked=False)
    fleet.submit(10, 1)
    large = fleet.submit(600, 1)
    fleet.finish()
    assert large.load(None).sample.count < 600
    compare(fleet, 1)


def compare(fleet, times):
    """Returns the most jobs, families and draws that it saw."""
    most = np.zeros(3)
    for _ in range(times):
        fleet.run(0.5)
        jobs = [copy(job).load(None, fleet.now) for job in fleet.jobs.values()]
        alone, together, index = Scheduler(1, fleet.now), Scheduler(1, fleet.now), RunnerIndex()
        for job in jobs:
            alone.add(job, fleet.now)
            index.add({**job.draws.runners, **job.sample.runners})
        with together.together(fleet.now):
            for job in jobs:
                draws, sample = (replace(one, runners=index) for one in (job.draws, job.sample))
                together.add(job._replace(draws=draws, sample=sample), fleet.now)
        assert described(together) == described(alone)
        state = together._state
        most = np.maximum(most, [len(jobs), state.families.count, state.draws.count])
    return most
