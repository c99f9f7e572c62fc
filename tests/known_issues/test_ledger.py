"""Open bugs of the ledger, of recovery and of upgrades. The README's known issues describe each."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from clippool.ledger.amendments import _writes
from clippool.model.amendments import Amendment
from clippool.model.spec import key_of
from clippool.node import guard, link
from clippool.node.etcd import ledger_process
from clippool.node.guard import Announcement, MemberReport, Roster, Start
from clippool.protocol.placement.layout import plan
from clippool.protocol.placement.partitions import PartitionMap
from tests.node import test_seats
from tests.node.test_seats import NODES
from tests.node.test_stuck_ledger import spare  # noqa: F401
from tests.reducer import staging
from tests.seeded.fakes import Disk

pytestmark = pytest.mark.integration


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a new ledger gets the map of the first reducer to reach it, and only closed jobs are salvaged")
def test_an_open_job_on_an_intact_disk_outlasts_the_loss_of_the_ledger_beside_a_spare_with_an_old_map():
    async def scenario(world):
        def reducer(name):
            return world.processes[name].reducer

        old = reducer("n4/0").replica.map
        world.shut_down(world.machines["n4"])
        await staging.until(lambda: not reducer("n3/0").replica.map.holds("n4"))
        job = next(
            job
            for job in map(str, range(1000))
            if "n3/0" in reducer("n3/0").replica.map.placement_of(key_of(job)).reducers
            and "n3/0" not in old.placement_of(key_of(job)).reducers
        )
        await staging.submit(world, job)
        await asyncio.sleep(2)
        for node in "n0", "n1", "n2", "n3":
            world.shut_down(machine := world.machines[node])
            machine.disks = machine.disks if node == "n3" else {name: Disk() for name in machine.disks}
        world.change_map(lambda _: old.renewed(10**6))
        for machine in world.machines.values():
            world.boot(machine)
        for _ in range(4):
            await asyncio.sleep(5)
            world.change_map(lambda latest: latest.accept_loss())
        assert any(key_of(job) in reducer(name).state.jobs for name in world.processes)

    staging.run(scenario, nodes=5, replace_after_s=4)


@known("a member is removed only while four able voters stay, and etcd adds none beside a dead one")
def test_two_dead_members_of_five_give_their_seats_to_spares(monkeypatch):
    states = "vote vote vote dead dead wait wait"
    test_seats.test_a_silent_member_leaves_only_if_enough_voters_stay(states, 5, [3], monkeypatch)


@known("a running member asks only for the starts that it lacks, and never for one that it has missed")
def test_a_member_that_missed_anothers_start_hears_of_it_later(spare, monkeypatch):  # noqa: F811
    async def for_many_rounds():
        with contextlib.suppress(StopAsyncIteration):
            await spare._meet_large_ledger()

    names = [node.name for node in NODES[:5]]
    spare._folder.adopt(Roster(9, NODES[:5]))
    for name in names:
        spare.witness.hear(Announcement(name, 1, resumes=False))
    spare.witness.set_holding_posts(names)
    restarted = MemberReport(roster=spare._folder.known.roster, led=True, starts={"n0": 2})
    spare.applied_index, spare._link.reports = 9, mock.AsyncMock(return_value={"n0": restarted})
    monkeypatch.setattr(ledger_process.asyncio, "sleep", mock.AsyncMock(side_effect=[None] * 1000))
    asyncio.run(for_many_rounds())
    assert spare.witness.starts["n0"] == 2


@known("each poll gives a node the same time to answer, and a start needs every answer in one poll")
def test_a_starved_node_is_given_longer_to_answer_after_some_polls(spare):  # noqa: F811
    async def call(node, request, kind, timeout_s):
        if timeout_s <= link.REPORT_TIMEOUT_S:
            raise link.Unavailable("timed out")
        return MemberReport(roster=spare._folder.known.roster)

    spare._link.call = call
    assert any("n1" in asyncio.run(spare._reports()) for _ in range(20))


@known("the ledger's fence comes some 15 s after the reducers'")
def test_a_copy_from_just_after_a_nodes_fence_does_not_wait_for_that_node():
    roster = Roster(20, NODES[:2], fenced={"n2": 15})
    reports = {
        name: MemberReport(roster=roster, position=(2, index), committed=index, claimed=name == "n0")
        for name, index in (("n0", 20), ("n1", 12))
    }
    assert guard.decide("n1", reports, None, ["n0", "n1", "n2"]) is Start.RESUME


@known("logs of different foundings are compared by their positions")
def test_a_disk_from_before_a_restore_does_not_hold_up_two_members_that_start_with_it():
    positions = {"n0": (2, 40), "n1": (2, 40), "n2": (9, 900)}
    reports = {
        name: MemberReport(roster=Roster(9, NODES[:3], generation=1 + (name != "n2")), position=position)
        for name, position in positions.items()
    }
    reports["n0"] = replace(reports["n0"], claimed=True)
    assert guard.decide("n1", reports) is Start.RESUME


@known("a name that has not served in the ledger's life may be that of a node with the only true map")
def test_a_disk_from_before_a_restore_does_not_impose_its_map_under_a_newly_added_name():
    earlier, later = (replace(PartitionMap.first(plan(NODES[:n], 3)), lives=(n,)) for n in (4, 3))
    for name in later.planned_for:
        later = later.claim(name, 1)
    assert later.has_gone_on_without("n3/0", earlier)


@known("an amendment stores all of its job's labels, twice")
def test_removing_a_label_does_not_store_the_others_again():
    large = {"notes": "x" * 60_000}
    puts, _ = _writes(
        (1, 1), Amendment(labels=large | {"a": "b"}, number=1), Amendment(labels=large, number=2)
    )
    assert sum(map(len, puts.values())) < 60_000
