"""What our scheduler deals to doubted workers."""

from contextlib import closing
from functools import partial

import pytest
from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.test_no_stalls import record

from clippool.model.stop import Goal
from clippool.record.doubts import Doubted, Findings
from tests.plain_http import new_id
from tests.record.test_cluster import FAULTY, faulty_lab, finish, listed, team_of
from tests.worker.crew import Crew, wait_for
from tests.worker.test_teams import workers_of


def doubt(fleet, owner, workers, is_avoided=True):
    doubted = [Doubted(str(one), False, is_avoided) for one in workers]
    fleet.scheduler.doubts.learn(Findings(owner, fleet.scheduler.doubts.edition + 1, doubted))


def runners(fleet, owner):
    job = fleet.submit(at=fleet.now, owner=owner)
    assert fleet.run() and job.closed_at
    return set(job.wins)


def seasoned_fleet():
    fleet = Fleet([Machine() for _ in range(5)], lambda _, __, shard: Plan(1, record(shard)))
    fleet.submit(shards=400)
    return fleet.run()


@pytest.mark.slow
def test_an_avoided_worker_runs_only_other_owners_jobs_until_it_is_watched():
    doubt(fleet := seasoned_fleet(), "red", [0, 1])
    assert (runners(fleet, "red"), runners(fleet, "blue")) == ({2, 3, 4}, {0, 1, 2, 3, 4})
    doubt(fleet, "red", [0, 1], is_avoided=False)
    assert runners(fleet, "red") == {0, 1, 2, 3, 4}


def test_doubts_never_idle_most_of_a_jobs_workers():
    doubt(fleet := seasoned_fleet(), "", [0, 1, 2])
    assert runners(fleet, None) == {0, 1, 2, 3, 4}


def test_a_goal_is_dealt_on_past_a_look_that_only_its_doubted_workers_keep_unmet():
    dealt = []
    for doubted in [], [0, 1]:
        fleet = Fleet([Machine(8) for _ in range(2)], lambda _, __, shard: Plan(1, record(shard)))
        doubt(fleet, "", doubted, is_avoided=False)
        job = fleet.submit(shards=300, value_range=(0, 1), stop=Goal(0.2))
        dealt.append(len(fleet.run(until=45) and job.reports))
    assert dealt == [100, 300]


def test_a_goal_is_also_dealt_on_for_the_doubts_that_it_inherited():
    fleet = Fleet([Machine(8) for _ in range(2)], lambda _, __, shard: Plan(1, record(shard)))
    doubt(fleet, "", [])
    fleet.scheduler.open = partial(fleet.scheduler.open, doubted=("0", "1"))
    job = fleet.submit(shards=300, value_range=(0, 1), stop=Goal(0.2))
    assert len(fleet.run(until=45) and job.reports) == 300


def test_a_worker_that_jobs_with_no_task_cast_doubt_on_is_dealt_nothing(cluster, tmp_path):
    (team, client), lab = team_of(cluster), faulty_lab()
    with client, closing(Crew(cluster, tmp_path)) as crew:
        crew.hire("w59", "sound-1", "sound-2")
        finish(client, [lab.job() for _ in range(30)])
        wait_for(lambda: listed(client, team) >= FAULTY)
        crew.wait_until_all_work()
        job = client.submit(new_id(), shards=60, deadline_s=600, task=crew.task)
        assert workers_of(job) <= {"sound-1", "sound-2"}
