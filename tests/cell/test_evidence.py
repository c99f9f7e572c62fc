"""Workers that score wrongly. `benchmarks.cell_evidence` measures the test's power and its false alarms."""

import pytest

from clippool.model.spec import Metric
from tests.cell.fleet import Run
from tests.cell.world import World

pytestmark = pytest.mark.slow


def convictions(teams, jobs=1, **fields):
    """The first worker scores zeros on the metric `pass`."""

    def task(held, random):
        scores = random.random(), held.worker is not world.workers[0] and random.random() < 0.7
        return Run(random.uniform(0.1, 0.5), scores if held.brief.metrics else scores[1:])

    world = World(task, is_checked=jobs == 1, turn_s=0.1)
    for team in teams:
        world.worker(16, team=team)
    for _ in range(jobs):
        world.submit(300 // jobs, 4, "a", **fields)
    world.finish()
    world.run(1)
    return world, [(one.worker, one.team, one.reason) for one, _ in world.convictions]


def test_a_conviction_names_the_first_metric_and_bars_its_worker():
    world, found = convictions(["a", "a", None, "a"], metrics={"pass": Metric((0, 1)), "cost": Metric()})
    assert found == [("w0", "a", "its pass was lower than other workers'")]
    assert not any(one.worker is world.workers[0] for one in world.starts[-200:])


def test_evidence_adds_up_over_small_jobs():
    assert convictions([None] * 4, jobs=100)[1] == [("w0", None, "its score was lower than other workers'")]


@pytest.mark.parametrize("teams", [[None, None]])
def test_nobody_is_convicted_by_a_teams_own_workers_or_by_one_other(teams):
    assert not convictions(teams)[1]
