"""One disk that is full or lost needs no operator, also after a power cut or in a move."""

import asyncio

import pytest

from clippool.model.spec import key_of
from clippool.reducer.rejoin import Rejoin
from tests.reducer.staging import finish, report, restart, run, submit, until
from tests.reducer.test_rejoin import JOBS, hang_disk, lacking, needing_an_operator, with_closed_jobs
from tests.seeded.fakes import Disk


@pytest.mark.slow
def test_the_others_go_on_after_a_power_cut_though_one_disk_is_full():
    async def scenario(world):
        await with_closed_jobs(world)
        await submit(world, "open")
        assert await report(world, "open", 0) == []
        for machine in world.machines.values():
            world.shut_down(machine)
        world.machines["n0"].troubles["full"] = 1
        for machine in world.machines.values():
            world.boot(machine)
        await asyncio.sleep(5)
        assert world.waiting() == {"n0/0": "room on its disk"}
        assert await report(world, "open", 1) == [] and await finish(world, "later")
        assert (await world.call(lambda reducer: reducer.jobs.wait("open", 1), "n1/0")).job.status == "final"

    run(scenario)


async def cut_power_in_a_move(world, wiped):
    """n3 leaves. Returns the reducer that had taken one of its slots, and not yet voted in it."""

    def unsettled():
        return [slot for one in world.map.placements for slot in one.slots if not slot.settled]

    for job_id in JOBS:
        await submit(world, job_id)
        assert await report(world, job_id, 0) == []
    world.change_node("n3", draining=True)
    while not unsettled():
        await asyncio.sleep(0.0001)
    newcomer = unsettled()[0].reducer.removesuffix("/0")
    other = min({"n0", "n1", "n2"} - {newcomer})
    for machine in world.machines.values():
        world.shut_down(machine)
    for node in {"newcomer": [newcomer], "another": [other], "both": [newcomer, other]}[wiped]:
        world.machines[node].disks = {f"{node}/0": Disk()}
    for machine in world.machines.values():
        world.boot(machine)
    await asyncio.sleep(15)


@pytest.mark.slow
@pytest.mark.parametrize("wiped", ["newcomer", "another"])
def test_one_wiped_disk_in_a_move_needs_no_operator(wiped):
    async def scenario(world):
        await cut_power_in_a_move(world, wiped)
        assert not world.waiting()
        for key in map(key_of, JOBS):
            states = await world.call(lambda one, key=key: one.jobs.look(key, "count"), "n1/0")
            assert [state.count for state in states] == [1, 1]

    run(scenario, nodes=4)


@pytest.mark.slow
def test_a_wiped_newcomer_cannot_say_that_it_never_voted():
    async def scenario(world):
        await cut_power_in_a_move(world, "both")
        assert needing_an_operator(world)

    run(scenario, nodes=4)


@pytest.mark.slow
@pytest.mark.parametrize("wiped", [["n0"], ["n1"], ["n3"], ["n0", "n1"]])
def test_only_two_wiped_disks_need_an_operator_once_slots_have_changed_hands_twice(wiped, monkeypatch):
    async def scenario(world):
        def slots():
            return [slot for one in world.map.placements for slot in one.slots]

        for job_id in JOBS:
            await submit(world, job_id)
            assert await report(world, job_id, 0) == []
        with monkeypatch.context() as patch:
            patch.setattr(Rejoin, "_recover", lambda *_: asyncio.sleep(0))
            for is_draining in True, False:
                world.change_node("n3", draining=is_draining)
                await asyncio.sleep(3)
            assert any(not slot.leaver_settled for slot in slots())
            for node in wiped:
                restart(world, node, empty=True)
            await until(lambda: all(process.reducer for process in world.processes.values()))
        await asyncio.sleep(15)
        if len(wiped) > 1:
            assert needing_an_operator(world)
            return
        assert not world.waiting()
        for key in map(key_of, JOBS):
            states = await world.call(lambda one, key=key: one.jobs.look(key, "count"), "n1/0")
            assert [state.count for state in states] == [1, 1]

    run(scenario, nodes=4)


@pytest.mark.slow
def test_a_low_disk_takes_no_new_job_unless_it_is_needed_and_catches_up_once_it_has_room(monkeypatch):
    async def scenario(world):
        low = world.processes["n0/0"].reducer
        await submit(world, "open")
        with monkeypatch.context() as patch:
            patch.setattr(low.ports.log, "free_bytes", lambda: 1)
            await asyncio.sleep(6)
            for job_id in JOBS:
                await submit(world, job_id, name="n0/0")
                assert await report(world, job_id, 0) == []
            for job_id in ["open", *JOBS[1:]]:
                assert await report(world, job_id, 0) + await report(world, job_id, 1) == []
                assert await world.call(lambda reducer, job_id=job_id: reducer.jobs.wait(job_id, 2), "n0/0")
            await asyncio.sleep(3)
            assert not low.state.jobs and lacking(world) == JOBS
            assert world.waiting() == {"n0/0": "room on its disk"}
            world.shut_down(world.machines["n2"])
            await asyncio.sleep(1)
            assert await report(world, JOBS[0], 1) == []
            world.boot(world.machines["n2"])
        await asyncio.sleep(10)
        assert not world.waiting() and not lacking(world)

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("cut", [[("n1", "n2")], [("n1", "n2"), ("n2", "n1")]])
def test_a_low_disk_takes_jobs_while_the_other_two_cannot_reach_each_other(cut, monkeypatch):
    async def scenario(world):
        monkeypatch.setattr(world.processes["n0/0"].reducer.ports.log, "free_bytes", lambda: 1)
        await asyncio.sleep(6)
        await submit(world, "open", shards=1)
        world.cuts.update(cut)
        await asyncio.sleep(2)
        assert await report(world, "open", 0) == []
        assert (await world.call(lambda reducer: reducer.jobs.wait("open", 2), "n1/0")).job.status == "final"
        for job_id in JOBS:
            assert (await finish(world, job_id)).job.status == "final"

    run(scenario)


@pytest.mark.slow
def test_jobs_do_not_pile_up_in_memory_behind_a_hung_disk(monkeypatch):
    async def scenario(world):
        hang_disk(world, "n0", monkeypatch)
        await asyncio.sleep(6)
        for job_id in JOBS:
            assert await finish(world, job_id)
        await asyncio.sleep(3)
        hung = world.processes["n0/0"].reducer
        assert not hung.state.jobs and not hung.state.unarchived

    run(scenario)
