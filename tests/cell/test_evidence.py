"""Workers that score wrongly. `benchmarks.cell_evidence` measures the test's power and its false alarms."""

import pytest

from clippool.cell import lengths
from clippool.cell.records import keep
from clippool.model.spec import Metric
from tests.cell.fleet import Run
from tests.cell.suspects import Fleet
from tests.cell.world import World

pytestmark = pytest.mark.slow
LARGE = Fleet(slots=(1000, 1000, 1000), slownesses=(1, 1, 2.8), rollouts=6000)


@pytest.mark.parametrize(
    "fleet", [Fleet(keeps=0.5), Fleet(keeps=0.5, per_shard=1, wave_s=8), Fleet(keeps=0, broken=4)]
)
def test_broken_workers_are_convicted_and_no_others(fleet):
    found = fleet.run(1)
    assert 0 < found.caught_after < 1000 and not found.wrongly_convicted


def test_a_large_sound_worker_is_not_convicted_for_beating_a_broken_one():
    assert not Fleet(keeps=0, slots=(16, 128, 8), rollouts=8000).run(1).wrongly_convicted


def test_slower_workers_quick_outcomes_are_no_evidence(monkeypatch):
    assert LARGE.run(2).most_evidence < 10
    monkeypatch.setattr(lengths, "RIPE_HAZARD", 0.1)
    monkeypatch.setattr(
        "clippool.cell.records.keep",
        lambda state, rows, values=None: values is None or keep(state, rows, values),
    )
    assert LARGE.run(2).most_evidence > 10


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
