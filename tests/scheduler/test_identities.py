"""A worker is its name and its token's team, and a default name stands for its machine."""

import pytest
from msgspec.structs import replace

from clippool.model.fleet import Verdict
from clippool.wire.work import Tell, WorkerInfo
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
    assert fleet.run() and (blue.wins[0], blue.convicted) == (25, set())


def test_nor_can_it_make_that_worker_leave_or_have_its_answers():
    fleet = Fleet([Machine(is_elsewhere=True)], None)
    fleet.submit(owner="blue")
    scheduler, blue = fleet.run(until=1).scheduler, WorkerInfo("w", "t", "z", team="blue", run_id="r")
    assert scheduler.tell(Tell(blue, wants=1, number=1), fleet.now)
    assert not scheduler.tell(Tell(replace(blue, team="red"), wants=1, number=1), fleet.now)
    scheduler.tell(Tell(replace(blue, team="red"), leaving=True), fleet.now)
    assert "w" in [one.name for one in scheduler.standings.statuses() if one.live]


def test_a_banned_worker_does_not_return_under_another_name():
    ban = Verdict(worker="host-1", kind="banned", reason="")
    assert not any(is_dealt(WorkerInfo(name, "t", "host"), ban) for name in ("host-1", "host-2"))


@pytest.mark.parametrize(
    ("name", "host", "started_ms", "is_kept_out"),
    [
        ("box-2", "box", 2000, True),
        ("box-2", "box", 500, False),  # it ran beside the banned one
        ("box-2", "", 2000, False),  # it was given its name
        ("box-1-2", "box-1", 2000, False),
        ("other-1", "other", 2000, False),
    ],
)
def test_only_a_later_process_with_a_default_name_shares_a_verdict(name, host, started_ms, is_kept_out):
    ban = Verdict(worker="box-1", kind="banned", reason="", at_ms=1000)
    assert is_dealt(WorkerInfo(name, "t", "box", host=host, started_ms=started_ms), ban) != is_kept_out


def test_an_earlier_releases_worker_that_ran_beside_the_banned_one_carries_on():
    fleet = Fleet([Machine(zone="7") for _ in range(2)], lambda *_: Plan(1))
    fleet.infos = [replace(info, name=f"7-{at + 1}") for at, info in enumerate(fleet.infos)]
    fleet.submit(shards=20)
    fleet.verdicts["7-1"] = Verdict(worker="7-1", kind="banned", reason="", at_ms=1000)
    fleet.at(3, lambda: fleet.scheduler.set_verdicts(fleet.verdicts.values(), fleet.now))
    fleet.at(8, fleet.move_scheduler)
    assert fleet.run(until=60).now < 30


def test_a_mended_machine_passes_probation_under_its_new_default_name():
    fleet = Fleet([Machine() for _ in range(5)], lambda worker, job, shard: Plan(1, RECORDS[shard % 21]))
    fleet.infos[0] = replace(fleet.infos[0], name="box-2", host="box", started_ms=2000)
    fleet.verdicts["box-1"] = Verdict(
        worker="box-1", kind="convicted", reason="", task="t", bet=8, at_ms=1000
    )
    fleet.move_scheduler()
    job = fleet.submit(shards=1000)
    assert fleet.run().trials and not fleet.verdicts
    assert "box-2" in {report.worker for report in job.reports.values()}
