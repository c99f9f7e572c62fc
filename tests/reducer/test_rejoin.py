"""Coming back: what a reducer must have before it is well, and when it waits for an operator."""

import asyncio

import pytest

from clippool.model.errors import Unavailable
from clippool.model.spec import key_of
from clippool.protocol.messages import Accept
from clippool.protocol.placement.partitions import PartitionMap, node_of
from clippool.protocol.reports.values import Closed
from clippool.reducer.archiver import Archiver
from clippool.storage.archive import Archive
from tests.reducer.staging import finish, links_of, report, restart, run, submit, until

JOBS = [f"job-{number}" for number in range(40)]


def needing_an_operator(world):
    return sorted(name for name, reason in world.waiting().items() if reason.startswith("an operator"))


def lacking(world, name="n0/0"):
    archive = world.processes[name].reducer.ports.archive
    return [
        job for job in JOBS if key_of(job) not in archive or not archive.index("counted").get(key_of(job))
    ]


async def with_closed_jobs(world):
    for job_id in JOBS:
        await finish(world, job_id)
    await until(lambda: not any(lacking(world, name) for name in world.processes))


@pytest.mark.slow
@pytest.mark.parametrize("again_after_s", [None, 0.02, 0.05, 0.1])
@pytest.mark.parametrize("empty_again", [False, True])
def test_an_emptied_reducer_is_well_only_once_it_is_filled_however_that_is_interrupted(
    again_after_s, empty_again
):
    async def scenario(world):
        await with_closed_jobs(world)
        restart(world, "n0", empty=True)
        if again_after_s:
            await asyncio.sleep(again_after_s)
            restart(world, "n0", empty=empty_again)
        await until(lambda: "n0/0" not in world.waiting())
        assert not lacking(world)

    run(scenario)


def test_peers_that_cannot_read_their_archives_are_not_taken_to_have_no_copy(monkeypatch):
    async def fail_for_reports(archive, kind, *args):
        if kind == "counted":
            raise OSError("the disk does not answer")
        return await export(archive, kind, *args)

    async def scenario(world):
        await with_closed_jobs(world)
        monkeypatch.setattr(Archive, "export", fail_for_reports)
        restart(world, "n0", empty=True)
        await asyncio.sleep(5)
        assert "n0/0" in world.waiting()
        monkeypatch.undo()
        await until(lambda: not world.waiting())
        assert not lacking(world)

    export = Archive.export
    run(scenario)


@pytest.mark.slow
def test_a_reducer_that_was_cut_off_gets_the_jobs_that_it_never_heard_of():
    async def scenario(world):
        world.cuts.update(links_of(world, "n0"))
        await asyncio.sleep(1)
        for job_id in JOBS:
            await finish(world, job_id)
        await submit(world, "open")
        world.cuts.clear()
        await asyncio.sleep(0.1)
        await until(lambda: not world.waiting())
        assert not lacking(world)
        await asyncio.sleep(6)
        assert world.processes["n0/0"].reducer.state.jobs[key_of("open")].entry

    run(scenario)


@pytest.mark.slow
def test_a_late_report_outlives_each_of_its_disks():
    async def scenario(world):
        await submit(world, "job")
        closed = await world.call(lambda reducer: reducer.jobs.cancel("job"))
        assert await report(world, "job", 1) == ["closed"]
        for node in world.machines:
            restart(world, node, empty=True)
            await until(lambda: not world.waiting())
        assert (await world.call(lambda reducer: reducer.jobs.late(closed))).array["shard"].tolist() == [1]

    run(scenario)


@pytest.mark.slow
def test_replicas_that_recover_from_each_other_do_not_multiply_their_late_reports(monkeypatch):
    async def fail(*args):
        raise OSError("the disk does not answer")

    async def scenario(world):
        await submit(world, "job")
        await world.call(lambda reducer: reducer.jobs.cancel("job"))
        assert await report(world, "job", 1) == ["closed"]
        with monkeypatch.context() as patch:
            patch.setattr(Archive, "put_late", fail)
            for node in world.machines:
                restart(world, node)
            for _ in range(30):
                await asyncio.sleep(0.1)
                assert all(len(one.reducer.state.late) <= 1 for one in world.processes.values())
        await until(lambda: not world.waiting())

    run(scenario)


@pytest.mark.slow
def test_a_job_that_no_log_rebuilds_costs_only_its_own_partition(caplog):
    async def scenario(world):
        await submit(world, "odd")
        await submit(world, "sound")
        await asyncio.sleep(0.1)
        value = Closed(b"", b"", b"of no table", 0, 0, 0)
        for process in world.processes.values():
            process.reducer.replica.out.records.append(Accept(0, key_of("odd"), 1, (0, 1, 0), value))
        await asyncio.sleep(0.5)
        for node in world.machines:
            restart(world, node)
        await asyncio.sleep(3)
        assert await report(world, "sound", 0) == []
        assert "for 1 partitions: its log does not rebuild 1 jobs" in caplog.text

    run(scenario)


@pytest.mark.slow
def test_accepting_loss_does_not_cover_disks_that_are_lost_later():
    async def scenario(world):
        world.change_map(PartitionMap.accept_loss)
        for node in "n0", "n1":
            restart(world, node, empty=True)
        await asyncio.sleep(5)
        assert needing_an_operator(world) == ["n0/0", "n1/0"]
        world.change_map(PartitionMap.accept_loss)
        await until(lambda: not world.waiting())

    run(scenario)


async def close_on_two_disks_of_three(world):
    """n2 has the job open, and is left down."""
    await submit(world, "twice")
    await asyncio.sleep(1)
    world.shut_down(world.machines["n2"])
    await report(world, "twice", 0)
    await world.call(lambda reducer: reducer.jobs.cancel("twice"), "n1/0")
    await asyncio.sleep(2)


async def close_again(world):
    await until(lambda: not world.waiting().keys() - {"n0/0"})
    closed = await world.call(lambda reducer: reducer.jobs.cancel("twice"), "n1/0")
    await asyncio.sleep(2)
    return closed.body


def put_back(world, node, disks):
    world.shut_down(world.machines[node])
    world.machines[node].disks = disks
    world.boot(world.machines[node])


async def results_of(world, job_id):
    await asyncio.sleep(10)
    await until(lambda: not world.waiting())
    return {one.reducer.state.closed(key_of(job_id)).body for one in world.processes.values()}


@pytest.mark.slow
@pytest.mark.parametrize("n0", ["is replaced", "is down", "is cut off"])
def test_nodes_agree_on_a_result_beside_a_disk_that_is_found_after_its_loss_was_accepted(n0):
    async def scenario(world):
        await close_on_two_disks_of_three(world)
        found = world.machines["n0"].disks
        if n0 == "is replaced":
            restart(world, "n0", empty=True)
        elif n0 == "is down":
            world.shut_down(world.machines["n0"])
        else:
            world.cuts.update(cuts := links_of(world, "n0"))
            world.machines["n0"].troubles["no ledger"] += 1
        restart(world, "n1", empty=True)
        world.boot(world.machines["n2"])
        await asyncio.sleep(5)
        if n0 != "is replaced":
            world.change_map(lambda latest: latest.give_up(["n0/0"]))
        world.change_map(PartitionMap.accept_loss)
        second = await close_again(world)
        if n0 == "is cut off":
            world.cuts.subtract(cuts)
            world.machines["n0"].troubles.clear()
        else:
            put_back(world, "n0", found)
        assert await results_of(world, "twice") == {second}

    run(scenario)


@pytest.mark.slow
def test_a_disk_that_was_running_when_a_loss_was_accepted_is_used_after_it_was_given_up():
    async def scenario(world):
        await finish(world, "job")
        world.change_map(PartitionMap.accept_loss)
        await asyncio.sleep(2)
        world.shut_down(machine := world.machines["n0"])
        disk = machine.disks["n0/0"]
        world.change_map(lambda latest: latest.give_up(["n0/0"]))
        world.boot(machine)
        assert len(await results_of(world, "job")) == 1 and machine.disks["n0/0"] is disk

    run(scenario)


@pytest.mark.slow
def test_a_replica_that_already_waits_does_not_take_a_later_loss_for_accepted():
    async def scenario(world):
        world.shut_down(world.machines["n2"])
        restart(world, "n1", empty=True)
        await asyncio.sleep(5)
        world.change_map(PartitionMap.accept_loss)
        restart(world, "n2", empty=True)
        await asyncio.sleep(5)
        assert needing_an_operator(world) == ["n1/0", "n2/0"]

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("drains", [False, True])
def test_a_jobs_last_disk_is_kept_and_no_spare_votes_for_the_two_that_are_given_up(drains):
    async def scenario(world):
        world.change_map(PartitionMap.accept_loss)
        await submit(world, "open")
        last, *gone = world.map.placement_of(key_of("open")).reducers
        for name in gone:
            world.shut_down(world.machines.pop(node_of(name)))
        world.change_map(lambda latest: latest.give_up(gone))
        world.change_node(node_of(last), draining=drains)
        await asyncio.sleep(10)
        assert needing_an_operator(world) and key_of("open") in world.processes[last].reducer.state.jobs
        assert isinstance(await world.call(lambda reducer: reducer.reading.read("open"), last), Unavailable)
        while world.waiting().keys() - {last}:
            world.change_map(PartitionMap.accept_loss)
            await asyncio.sleep(2)
        assert (await world.call(lambda reducer: reducer.reading.read("open"), last)).status == "running"

    run(scenario, nodes=5, replace_after_s=1)


@pytest.mark.slow
def test_a_dead_node_is_replaced_with_no_operator():
    async def scenario(world):
        for job_id in JOBS:
            await finish(world, job_id)
        world.shut_down(world.machines.pop("n3"))
        await until(lambda: not world.map.holds("n3") and not world.waiting())
        await asyncio.sleep(1)
        assert not any(lacking(world, name) for name in world.processes)

    run(scenario, nodes=4, replace_after_s=1)


def hang_disk(world, node, monkeypatch):
    """Its writes never end, and its reads go on."""
    for name in world.machines[node].disks:
        ports = world.processes[name].reducer.ports
        monkeypatch.setattr(ports.log, "_write", lambda block: None)
        monkeypatch.setattr(ports.archive, "_writer", lambda work: asyncio.Event().wait())
        world.loop.call_later(5, setattr, ports.log, "problem", "its disk")


@pytest.mark.slow
@pytest.mark.parametrize("hung", ["n0", "n2"])
@pytest.mark.parametrize("empty", [False, True])
def test_a_hung_disk_does_not_keep_another_reducer_from_recovering(hung, empty, monkeypatch):
    async def scenario(world):
        hang_disk(world, hung, monkeypatch)
        for job_id in JOBS[:10]:
            await submit(world, job_id, shards=1)
            assert await report(world, job_id, 0) == []
        await asyncio.sleep(6)
        if empty:
            restart(world, "n1", empty=True)
        else:
            world.kill("n1/0", is_noticed=True)
            world.boot(world.machines["n1"])
        await asyncio.sleep(5)
        assert world.waiting().keys() == {f"{hung}/0"}
        assert lacking(world, "n1/0") == JOBS[10:] and await finish(world, "later")

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("hung", ["n0", "n3"])
def test_a_node_with_a_hung_disk_drains(hung, monkeypatch):
    async def scenario(world):
        hang_disk(world, hung, monkeypatch)
        for job_id in JOBS:
            await submit(world, job_id, shards=1)
            assert await report(world, job_id, 0) == []
        await asyncio.sleep(6)
        world.change_node(hung, draining=True)
        await asyncio.sleep(15)
        assert not world.map.holds(hung) and world.waiting().keys() == {f"{hung}/0"}
        assert not any(lacking(world, name) for name in world.processes.keys() - {f"{hung}/0"})

    run(scenario, nodes=4)


@pytest.mark.slow
def test_a_reducer_that_starts_on_a_full_disk_says_so_and_is_well_once_there_is_room(monkeypatch):
    def full(*_):
        raise OSError("No space left on device")

    async def scenario(world):
        await with_closed_jobs(world)
        machine = world.machines["n0"]
        world.shut_down(machine)
        machine.troubles["full"] = 1
        for folder in machine.disks["n0/0"].archive.folders.values():
            monkeypatch.setattr(folder, "replace", full)
            monkeypatch.setattr(folder, "truncate", lambda *_: None)
        world.boot(machine)
        await asyncio.sleep(3)
        assert world.waiting() == {"n0/0": "room on its disk"}
        monkeypatch.undo()
        machine.troubles["full"] = 0
        await until(lambda: not world.waiting())
        await finish(world, "later")
        await until(lambda: key_of("later") in world.processes["n0/0"].reducer.ports.archive)

    run(scenario)


def test_a_donor_whose_archive_is_only_slow_gives_what_it_has_and_lives_on(monkeypatch):
    async def slowly(archive, jobs):
        await asyncio.sleep(3)
        await put(archive, jobs)

    async def scenario(world):
        monkeypatch.setattr(Archive, "put", slowly)
        await finish(world, "job")
        donor = world.processes["n0/0"].reducer
        await world.call(lambda reducer: reducer.archiver.archive_unless_stuck(), "n0/0")
        assert donor.state.unarchived
        await until(lambda: not donor.state.unarchived)
        await asyncio.sleep(0.1)
        assert world.processes["n0/0"].reducer is donor and not world.waiting()

    put = Archive.put
    run(scenario)


@pytest.mark.slow
def test_a_restart_keeps_the_reports_of_a_job_whose_result_alone_was_copied_to_the_archive(monkeypatch):
    async def scenario(world):
        key = key_of("job")
        await submit(world, "job", shards=1)
        monkeypatch.setattr(Archiver, "_portions", lambda self: [])  # the reports stay in the logs
        assert await report(world, "job", 0) == []
        await until(lambda: all(key in one.reducer.state.unarchived for one in world.processes.values()))

        async def copy_result(reducer):
            await reducer.ports.archive.put([(key, reducer.state.closed(key), None)])

        for name in list(world.processes):
            await world.call(copy_result, name)
        for node in world.machines:
            restart(world, node)
        monkeypatch.undo()
        await until(lambda: not world.waiting())

        async def counted(reducer):
            return await reducer.jobs.counted(await reducer.jobs.find("job"))

        assert (await world.call(counted, "n0/0")).array["shard"].tolist() == [0]

    run(scenario)
