"""What goes on while something is down, and what a caller is told of the rest."""

import asyncio

import pytest

from clippool.model.errors import Unavailable
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.messages import ReadJob
from clippool.protocol.reports.values import Search
from clippool.protocol.timing import TICK_S
from tests.reducer.staging import finish, report, run, submit


@pytest.mark.slow
def test_jobs_go_on_without_the_ledger():
    async def scenario(world):
        for machine in world.machines.values():
            machine.troubles["no ledger"] += 1
        await asyncio.sleep(10)
        assert (await finish(world, "job")).job.status == "final"
        assert await report(world, "absent", 0) == ["unknown_job"]
        assert not any(process.reducer.status.cut_off_from() for process in world.processes.values())

    run(scenario)


def test_a_report_sent_after_acceptance_is_saved_though_an_earlier_one_met_no_job():
    async def scenario(world):
        assert await report(world, "new", 0, "n0/0") == ["unknown_job"]
        world.weather.muted = ("Decide",)
        while isinstance(await submit(world, "new"), Unavailable):
            pass
        assert await report(world, "new", 0, "n0/0") == []

    run(scenario)


def test_a_partition_with_no_quorum_fails_only_its_own_calls_and_a_listing_says_so():
    async def scenario(world):
        dead = {"n3/0", "n4/0"}
        ids = [f"job-{number}" for number in range(20)]
        stranded = [one for one in ids if dead <= set(world.map.placement_of(key_of(one)).reducers)]
        for node in "n3", "n4":
            world.shut_down(world.machines[node])
        await asyncio.sleep(2)
        assert [one for one in ids if isinstance(await submit(world, one), Unavailable)] == stranded
        assert await report(world, stranded[0], 0) == ["unavailable"]
        page = await world.call(lambda reducer: reducer.listing.page(Search(100)), "n1/0")
        assert page.partial and {job.id for job in page.jobs} == set(ids) - set(stranded)

    run(scenario, nodes=5)


@pytest.mark.slow
def test_an_ended_job_closes_soon_when_each_live_replica_lacks_another_report():
    async def scenario(world):
        submission = Submission.of(Spec(shards=3, deadline_s=600, min_coverage=0.3, close="manual"))
        await world.call(lambda reducer: reducer.jobs.submit("job", submission), "n0/0")
        await asyncio.sleep(0.1)
        for shard, deaf in enumerate(["n1", "n2"]):
            world.cuts.update([("n0", deaf)])
            assert await report(world, "job", shard, "n0/0") == []
            world.cuts.clear()
        world.shut_down(world.machines["n0"])
        await world.call(lambda reducer: reducer.jobs.end_map("job", 2), "n1/0")
        closed = await world.call(lambda reducer: reducer.jobs.wait("job", 0.5), "n1/0")
        assert list(closed.counted) == [0, 1]

    run(scenario)


def test_with_one_replica_down_a_call_waits_for_a_busy_one_and_asks_it_once():
    async def scenario(world):
        await submit(world, "job")
        world.shut_down(world.machines["n2"])
        await asyncio.sleep(2)
        asker, busy = (world.processes[name].reducer.peers for name in ("n0/0", "n1/0"))
        network, asked = world.processes["n0/0"].network, []
        send, handle = network.send, busy._handlers[ReadJob]
        network.send = lambda name, frame: name != "n2/0" and send(name, frame)  # as with no connection

        def handle_late(*request):
            asked.append(request)
            asyncio.get_running_loop().call_later(3 * TICK_S, handle, *request)

        busy.handle(ReadJob, handle_late)
        states = await world.call(lambda reducer: reducer.jobs.look(key_of("job"), "count"), asker.name)
        assert not isinstance(states, Unavailable)
        assert (len(states), len(asked)) == (2, 1)

    run(scenario)
