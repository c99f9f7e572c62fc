"""A worker is its name and its token's team."""

import math
from functools import partial
from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from clippool.model.fleet import Verdict
from clippool.wire.work import Tell, WorkerInfo
from tests.scheduler import agents
from tests.scheduler.agents import AgentFleet
from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.test_no_stalls import record
from tests.scheduler.waves import RECORDS


def is_dealt(info, verdict, owner=None):
    fleet = Fleet([Machine(is_elsewhere=True)], None)
    fleet.scheduler.set_verdicts([verdict], fleet.now)
    fleet.submit(owner=owner)
    return bool(fleet.run(until=1).scheduler.tell(Tell(info, wants=1), fleet.now))


def test_two_teams_may_use_one_name_for_one_task():
    verdict = Verdict(worker="w", kind="convicted", reason="", task="t", team="red")
    assert is_dealt(WorkerInfo("w", "t", "host", team="blue"), verdict, "blue")
    assert not is_dealt(WorkerInfo("w", "t", "host", team="red"), verdict, "red")


@pytest.mark.slow
@pytest.mark.parametrize("team", ["blue", None])
def test_a_token_that_poses_as_another_worker_gets_only_its_own_convicted(team):
    def plan(worker, _job, shard):
        return Plan(1, RECORDS[0] if worker == 0 else record(shard))

    fleet = Fleet([Machine() for _ in range(8)], plan)
    fleet.infos = [
        replace(info, name=str(at % 4), team="red" if at < 4 else team) for at, info in enumerate(fleet.infos)
    ]
    fleet.submit(owner="red", shards=400)
    fleet.run()
    assert [(one.worker, one.team) for one in fleet.verdicts.values()] == [("0", "red")]
    fleet.move_scheduler()
    blue = fleet.submit(at=fleet.now, owner="blue")
    assert fleet.run() and blue.wins[0] >= 24 and not blue.convicted


def test_nor_can_it_make_that_worker_leave_or_have_its_answers():
    fleet = Fleet([Machine(is_elsewhere=True)], None)
    fleet.submit(owner="blue")
    scheduler, blue = fleet.run(until=1).scheduler, WorkerInfo("w", "t", "z", team="blue", run_id="r")
    assert scheduler.tell(Tell(blue, wants=1, number=1), fleet.now)
    assert not scheduler.tell(Tell(replace(blue, team="red"), wants=1, number=1), fleet.now)
    scheduler.tell(Tell(replace(blue, team="red"), leaving=True), fleet.now)
    assert "w" in [one.name for one in scheduler.standings.statuses() if one.live]


@pytest.mark.parametrize("kind", ["banned", "convicted"])
def test_a_verdict_keeps_out_no_other_worker_of_its_machine(kind):
    verdict = Verdict(worker="box-1", kind=kind, reason="", task="t", at_ms=1000)
    assert [is_dealt(WorkerInfo(name, "t", "box"), verdict) for name in ("box-1", "box-2")] == [False, True]


def test_a_teams_conviction_keeps_no_namesake_from_jobs_with_no_owner():
    verdict = Verdict(worker="w", kind="convicted", reason="", task="t", team="red")
    assert is_dealt(WorkerInfo("w", "t", "host"), verdict)


def outvoted_in_a_job_of_red(team, is_unlike=lambda fleet: True):
    """Workers 0 to 2 have this team. Red's own seven score lower, for as long as `is_unlike`."""

    def plan(worker, job, shard):
        is_low = worker >= 3 and is_unlike(fleet)
        return Plan(1, RECORDS[Random(f"{job.id} {shard}").randint(0, 5) + 12 * (not is_low)])

    fleet = Fleet([Machine(4) for _ in range(10)], plan)
    fleet.infos = [replace(info, team=team if at < 3 else "red") for at, info in enumerate(fleet.infos)]
    red = fleet.submit(owner="red", shards=1000)
    assert fleet.run() and red.convicted
    return fleet


@pytest.mark.slow
@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize(("team", "owner"), [(None, "blue"), (None, None), ("blue,red", "blue")])
def test_a_teams_workers_convict_others_only_for_its_own_jobs(team, owner, moves):
    fleet = outvoted_in_a_job_of_red(team)
    if moves:
        fleet.move_scheduler()
    other, red = (fleet.submit(at=fleet.now, owner=one, shards=60) for one in (owner, "red"))
    assert fleet.run() and not other.convicted
    assert all(other.wins[at] and not red.wins[at] for at in range(3))


@pytest.mark.slow
def test_such_a_conviction_ends_by_probation():
    fleet = outvoted_in_a_job_of_red(None, lambda fleet: len(fleet.jobs) == 1)
    convicts = len(fleet.verdicts)
    fleet.submit(at=fleet.now, owner="red", shards=8000)
    assert len(fleet.run().verdicts) < convicts


@pytest.mark.parametrize("team", ["a", "a,b,c", "a,c"])
def test_a_conviction_still_holds_for_its_teams_when_the_workers_token_serves_others(team):
    verdict = Verdict(worker="w", kind="convicted", reason="", task="t", team="a,b")
    assert not is_dealt(WorkerInfo("w", "t", "host", team=team), verdict, "a")
    assert is_dealt(WorkerInfo("w", "t", "host", team="a,c"), verdict, "c")


class WithOneOfRed(AgentFleet):
    def join(self, slots):
        team = "red" if len(self.workers) == 1 else None
        with patch.object(agents, "WorkerInfo", partial(WorkerInfo, team=team)):
            super().join(slots)


def scopes_of_conviction(workers):
    """Of a broken shared worker, beside one of red and sound shared ones, in a job of red."""
    random = Random(0)
    fleet = WithOneOfRed(
        [4] * workers, "rollout", lambda worker, *_: (float(worker and random.random() < 0.7), 1)
    )
    fleet.submit(owner="red", shards=700, rollouts_per_shard=1, value_range=(0, 1))
    return {one.team for one in fleet.run().verdicts.values() if one.worker == "0"}


@pytest.mark.slow
@pytest.mark.parametrize("workers", [4, 5, 9])
def test_a_broken_shared_worker_is_convicted_for_the_team_whose_job_showed_it_and_then_for_all(workers):
    assert scopes_of_conviction(workers) == {"@red", None}


@pytest.mark.slow
@pytest.mark.parametrize("spread", [0.02, 0.5])
def test_a_conviction_for_scatter_alone_is_widened_too(spread):
    def draw(worker, *_):
        return 0.5 + random.uniform(-1, 1) * (0.15 if worker else spread), 1

    random, fleet = Random(0), WithOneOfRed([4] * 6, "rollout", draw)
    fleet.CHECK_COST = math.inf
    fleet.submit(owner="red", shards=3000, rollouts_per_shard=1, value_range=(0, 1))
    verdicts = fleet.run().verdicts.values()
    assert {(one.worker, one.team) for one in verdicts} == {("0", "@red"), ("0", None)}
    assert all("scattered" in one.reason for one in verdicts)
