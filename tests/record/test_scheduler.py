"""What our scheduler deals to doubted workers."""

from contextlib import closing

import pytest

from clippool.model.stop import Goal
from clippool.record.doubts import Doubted, Doubts, Findings
from tests.plain_http import new_id
from tests.record.test_cluster import FAULTY, faulty_lab, finish, listed, team_of
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import Script
from tests.worker.crew import Crew, wait_for
from tests.worker.test_teams import workers_of


def fleet_of(workers, slots=1):
    return Script([slots] * workers, lambda _, held: Run(1, (held.shard % 10 / 10,)), turn_s=0.25)


def doubt(world, owner, workers, is_avoided=True, wait_s=1.5):
    (doubts := Doubts()).learn(Findings(owner, 1, [Doubted(str(one), False, is_avoided) for one in workers]))
    world.scheduler.judge.avoided = doubts.avoided_by_fleet
    world.run(wait_s)


def runners(world, owner):
    world.finish(job := world.submit(30, owner=owner))
    return set(world.wins(job))


def test_an_avoided_worker_runs_only_other_owners_jobs_until_it_is_watched():
    doubt(world := fleet_of(5), "red", [0, 1])
    assert (runners(world, "red"), runners(world, "blue")) == ({2, 3, 4}, {0, 1, 2, 3, 4})
    doubt(world, "red", [0, 1], is_avoided=False)
    assert runners(world, "red") == {0, 1, 2, 3, 4}


def test_doubts_never_idle_most_of_a_jobs_workers():
    doubt(world := fleet_of(5), "", [0, 1, 2])
    assert runners(world, None) == {0, 1, 2, 3, 4}


@pytest.mark.parametrize("wait_s", [0, 0.05, 0.1, 0.15])
def test_a_doubt_holds_from_the_next_deal(wait_s):
    world = Script([1] * 3, lambda *_: 0.01, turn_s=0.01)
    runners(world, "red")
    world.run(wait_s)
    doubt(world, "red", [0], wait_s=0)
    assert runners(world, "red") == {1, 2}


@pytest.mark.parametrize("wait_s", [0, 0.05, 0.1, 0.15])
def test_an_avoided_worker_is_dealt_nothing_once_enough_others_have_come(wait_s):
    doubt(world := Script([1], lambda *_: 0.01, turn_s=0.01), "red", [0])
    assert runners(world, "red") == {0}
    world.run(wait_s)
    others = world.join(1), world.join(1)
    world.until(lambda: all(one.answers for one in others))
    assert runners(world, "red") == {1, 2}


def test_a_doubt_costs_no_running_draw():
    job = (world := fleet_of(5)).submit(100)
    doubt(world.run_to(2.5), "", [0])
    assert world.end() and not job.lost and world.wins(job)[0] < 8


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_goal_is_dealt_on_past_a_look_that_its_replicas_keep_unmet(is_closed):
    """As they do for its doubted workers, and for those that it inherited."""
    job = (world := fleet_of(2, 8)).submit(300, stop=Goal(0.2))
    world.until(lambda: len(job.counted()) == 100)
    if is_closed:
        world.close(job)
    assert len(world.run_to(45).starts) == (100 if is_closed else 300)


def test_a_worker_that_jobs_with_no_task_cast_doubt_on_is_dealt_nothing(cluster, tmp_path):
    (team, client), lab = team_of(cluster), faulty_lab()
    with client, closing(Crew(cluster, tmp_path)) as crew:
        crew.hire("w59", "sound-1", "sound-2")
        finish(client, [lab.job() for _ in range(30)])
        wait_for(lambda: listed(client, team) >= FAULTY)
        crew.wait_until_all_work()
        job = client.submit(new_id(), shards=60, deadline_s=600, task=crew.task)
        assert workers_of(job) <= {"sound-1", "sound-2"}
