"""Copies of closed jobs, on the seeded simulation's reducers, with no faults but those that a test stages."""

import asyncio
import itertools

import pytest
from clippool.ledger.jobs import JobLedger

from clippool.model.errors import Unavailable
from clippool.model.report import PACKED
from clippool.model.spec import Spec, key_of
from clippool.reducer import keeper
from tests.seeded import fakes
from tests.seeded.world import World

JOBS, NAME = 20, "n0/0"
KEYS = [key_of(f"job-{number}") for number in range(JOBS)]


async def close(desk, job_id):
    await desk.submit(job_id, Spec(shards=1, deadline_s=600))
    await desk.end_map(job_id)  # so that the logs know of it
    await desk.cancel(job_id)


def run(scenario):
    """Three reducers have archived every job by the time that the scenario starts."""
    world = next(world for world in map(World, range(100)) if len(world.waiting()) == 3)
    world.segment_turnover = 0

    async def main():
        for machine in world.machines.values():
            world.boot(machine)
        await asyncio.sleep(3)
        for number in range(JOBS):
            await world.call(lambda reducer, number=number: close(reducer.desk, f"job-{number}"))
        await asyncio.sleep(3)
        assert set(world.machines["n0"].disks[NAME].archive) == set(KEYS)
        await scenario(world, world.machines["n0"])

    world.scheduler.run(world.loop.create_task(main()), max_steps=1_000_000)


async def until(condition):
    while not condition():
        await asyncio.sleep(0.001)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_copy_that_was_cut_short_is_finished_before_the_reducer_is_well(monkeypatch, restarts):
    monkeypatch.setattr(keeper, "REPAIR_PAGE", 4)
    scan, cut = fakes.Store.scan_together, []

    async def scenario(world, machine):
        async def scan_until_cut(store, spans):
            if len(disk.archive) == 8 and spans[0][0].startswith(b"done/") and not cut:
                cut.append(True)
                raise Unavailable("the ledger did not answer")
            return await scan(store, spans)

        world.shut_down(machine)
        disk = machine.disks[NAME] = fakes.Disk()
        await asyncio.sleep(3)
        world.boot(machine)
        monkeypatch.setattr(
            fakes.Store,
            "scan_together",
            lambda store, spans: (scan_until_cut if store._process.name == NAME else scan)(store, spans),
        )
        await until(lambda: cut)
        if restarts:
            world.shut_down(machine)
            world.boot(machine)
        await until(lambda: NAME not in world.waiting())
        assert set(disk.archive) == set(KEYS)

    run(scenario)


def test_a_start_looks_up_only_the_newest_jobs_and_those_that_are_not_archived(monkeypatch):
    monkeypatch.setattr(keeper, "VERIFIED_AT_START", 3)
    look_up, asked = JobLedger.look_up, set()

    async def scenario(world, machine):
        for other in world.machines.values():
            world.shut_down(other)
            for disk in other.disks.values():
                del disk.archive[KEYS[5]]  # now only the logs have it
        monkeypatch.setattr(JobLedger, "look_up", lambda ledger, key: asked.add(key) or look_up(ledger, key))
        for other in world.machines.values():
            world.boot(other)
        await asyncio.sleep(3)
        assert not world.waiting() and set(machine.disks[NAME].archive) == set(KEYS)
        assert asked == {KEYS[5], *KEYS[-6:]}  # three are made again, and three more are verified

    run(scenario)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_new_copy_does_not_pass_for_proof_that_the_older_ones_are_here(monkeypatch, restarts):
    monkeypatch.setattr(keeper, "REPAIR_PAGE", 4)
    world = next(one for one in map(World, range(300)) if len(one.machines) == len(one.waiting()) == 4)
    world.segment_turnover = 0
    machine, numbers, scan, is_cut = (
        world.machines["n0"],
        itertools.count(),
        fakes.Store.scan_together,
        [True],
    )

    async def close_jobs(count):
        for number in itertools.islice(numbers, count):
            await world.call(lambda reducer, number=number: close(reducer.desk, f"job-{number}"))

    async def scan_unless_cut(store, spans):
        if is_cut and store._process.name == NAME and spans[0][0].startswith(b"done/"):
            raise Unavailable("the ledger did not answer")
        return await scan(store, spans)

    async def main():
        for one in world.machines.values():
            world.boot(one)
        await asyncio.sleep(3)
        await close_jobs(JOBS)
        await asyncio.sleep(3)
        had = set(machine.disks[NAME].archive)
        world.shut_down(machine)
        disk = machine.disks[NAME] = fakes.Disk()
        await asyncio.sleep(3)
        await close_jobs(8)  # on the other three nodes
        monkeypatch.setattr(fakes.Store, "scan_together", scan_unless_cut)
        world.boot(machine)
        await asyncio.sleep(1)
        await close_jobs(3)
        await asyncio.sleep(2)
        assert had and disk.archive and had.isdisjoint(disk.archive)
        if restarts:
            world.shut_down(machine)
            disk.segments.clear()
            world.boot(machine)
        is_cut.clear()
        await until(lambda: NAME not in world.waiting())
        assert had <= set(disk.archive)

    world.scheduler.run(world.loop.create_task(main()), max_steps=1_000_000)


@pytest.mark.parametrize("lacking", range(JOBS))
def test_a_start_finds_a_lacking_copy_behind_whole_pages(monkeypatch, lacking):
    monkeypatch.setattr(keeper, "REPAIR_PAGE", 4)

    async def scenario(world, machine):
        world.shut_down(machine)
        disk = machine.disks[NAME]
        disk.segments.clear()
        del disk.archive[KEYS[lacking]]
        await asyncio.sleep(3)
        world.boot(machine)
        await asyncio.sleep(0.001)
        await until(lambda: NAME not in world.waiting())
        assert set(disk.archive) == set(KEYS)

    run(scenario)


def test_a_reducer_that_loses_its_archive_is_not_well_until_it_is_filled(monkeypatch):
    monkeypatch.setattr(keeper, "REPAIR_PAGE", 4)

    async def scenario(world, machine):
        archive = machine.disks[NAME].archive
        archive.clear()
        world.processes[NAME].reducer.lose_archive()
        assert NAME in world.waiting()
        await until(lambda: NAME not in world.waiting())
        assert set(archive) == set(KEYS)

    run(scenario)


def test_a_repair_does_not_count_if_the_archive_is_lost_again_during_it(monkeypatch):
    monkeypatch.setattr(keeper, "REPAIR_PAGE", 4)

    async def scenario(world, machine):
        archive = machine.disks[NAME].archive
        for _ in range(2):
            archive.clear()
            world.processes[NAME].reducer.lose_archive()
            await until(lambda: len(archive) >= 8)
        await until(lambda: NAME not in world.waiting())
        assert set(archive) == set(KEYS)

    run(scenario)


def test_a_quick_repair_goes_past_the_pages_that_an_unfinished_one_filled(monkeypatch):
    monkeypatch.setattr(keeper, "REPAIR_PAGE", 4)
    scan, cut = fakes.Store.scan_together, []

    async def scenario(world, machine):
        async def scan_until_cut(store, spans):
            is_repair = store._process.name == NAME and spans[0][0].startswith(b"done/")
            if is_repair and len(archive) == 8 and not cut:
                cut.append(True)
                raise Unavailable("the ledger did not answer")
            return await scan(store, spans)

        archive = machine.disks[NAME].archive
        await asyncio.sleep(5)  # the thorough repair that follows a start is over
        monkeypatch.setattr(fakes.Store, "scan_together", scan_until_cut)
        archive.clear()  # as if it had been cut off while they ran
        world.processes[NAME].reducer.peers.on_change()
        await asyncio.sleep(5)
        assert cut and set(archive) == set(KEYS)

    run(scenario)


def test_the_other_reducers_hear_at_once_that_an_archive_is_lost():
    async def scenario(world, machine):
        heard = world.processes["n1/0"].reducer.peers.heartbeats
        last = heard[NAME]
        await until(lambda: heard[NAME] is not last)  # the next regular heartbeat is a whole tick away
        machine.disks[NAME].archive.clear()
        world.processes[NAME].reducer.lose_archive()
        await asyncio.sleep(0.01)
        assert heard[NAME].waiting_for == "copies of the reports of closed jobs"

    run(scenario)


def test_a_start_ends_although_the_ledger_is_too_slow_for_reading_ahead(monkeypatch):
    monkeypatch.setattr(keeper, "REPAIR_PAGE", 4)
    scan = fakes.Store.scan_together

    async def scan_if_short(store, spans):
        if spans[0][0].startswith(b"done/") and spans[0][2] > keeper.REPAIR_PAGE:
            raise Unavailable("the ledger did not answer")
        return await scan(store, spans)

    async def scenario(world, machine):
        monkeypatch.setattr(fakes.Store, "scan_together", scan_if_short)
        world.shut_down(machine)
        world.boot(machine)
        await asyncio.sleep(10)
        assert not world.waiting()

    run(scenario)


def test_a_replica_that_never_heard_of_a_job_gets_its_copy_without_any_fault_to_prompt_it(monkeypatch):
    async def scenario(world, machine):
        reducer, key = world.processes[NAME].reducer, key_of("unheard")
        with monkeypatch.context() as deaf:
            deaf.setattr(reducer.directory, "learn", lambda *_: None)
            deaf.setattr(reducer.directory, "look_up", lambda _: asyncio.sleep(0))
            await world.call(lambda other: close(other.desk, "unheard"), "n1/0")
            await asyncio.sleep(0.5)
        assert key not in reducer.directory.closed
        await asyncio.sleep(15)
        assert key in machine.disks[NAME].archive

    run(scenario)


def test_reports_that_no_reducer_has_are_sought_again_only_once_a_peer_has_changed(monkeypatch):
    async def scenario(world, machine):
        reducer, seek, sought = world.processes[NAME].reducer, keeper.Keeper._peers_copy, []
        monkeypatch.setattr(keeper.Keeper, "_peers_copy", lambda *args: sought.append(1) or seek(*args))
        disks = [disk for one in world.machines.values() for disk in one.disks.values()]
        copies = [disk.archive.pop(KEYS[0]) for disk in disks]
        await asyncio.sleep(60)
        assert len(sought) == len(disks)
        disks[-1].archive[KEYS[0]] = copies[-1]
        reducer.peers.on_change()
        await asyncio.sleep(2)
        assert KEYS[0] in machine.disks[NAME].archive

    run(scenario)


def test_peers_that_cannot_read_their_archives_are_not_taken_to_have_no_copy(monkeypatch):
    async def scenario(world, machine):
        async def fail(archive, _key):
            if archive._disk is not machine.disks[NAME]:
                raise OSError("disk I/O error")

        reducer, key = world.processes[NAME].reducer, key_of("reported")  # an empty job needs no archive
        await world.call(lambda one: one.desk.submit("reported", Spec(shards=1, deadline_s=600)))
        await world.call(lambda one: one.saver.save("w", PACKED.pack(key, 0, 0, 0.5, 50, 20)))
        await asyncio.sleep(3)
        with monkeypatch.context() as failing:
            failing.setattr(fakes.Archive, "get", fail)
            machine.disks[NAME].archive.clear()
            reducer.lose_archive()
            await asyncio.sleep(12)
            assert reducer.waiting_for() == "copies of the reports of closed jobs"
        await until(lambda: not reducer.waiting_for())
        assert set(machine.disks[NAME].archive) == {key, *KEYS}

    run(scenario)


@pytest.mark.parametrize("cut_from", ["ledger", "one peer"])
def test_a_reducer_that_was_cut_off_finds_a_missed_job_behind_whole_pages(monkeypatch, cut_from):
    monkeypatch.setattr(keeper, "REPAIR_PAGE", 4)

    async def scenario(world, machine):
        await asyncio.sleep(5)
        del machine.disks[NAME].archive[KEYS[0]]
        faults, cut = (machine.troubles, "no ledger") if cut_from == "ledger" else (world.cuts, ("n1", "n0"))
        faults[cut] += 1
        await asyncio.sleep(5)
        faults[cut] -= 1
        await asyncio.sleep(10)
        assert KEYS[0] in machine.disks[NAME].archive

    run(scenario)


@pytest.mark.parametrize("restored", [False, True])
def test_reports_are_logged_as_lost_only_if_no_restore_brings_them(caplog, restored):
    async def scenario(world, machine):
        key, disks = key_of("reported"), [d for one in world.machines.values() for d in one.disks.values()]
        await world.call(lambda one: one.desk.submit("reported", Spec(shards=1, deadline_s=600)))
        await world.call(lambda one: one.saver.save("w", PACKED.pack(key, 0, 0, 0.5, 50, 20)))
        await asyncio.sleep(3)
        copies = [disk.archive.pop(key) for disk in disks]
        await until(lambda: key in world.processes[NAME].reducer.keeper.denied)
        await asyncio.sleep(2)
        for disk, copy in zip(disks, copies, strict=True):
            if restored:
                disk.archive[key] = copy
        await asyncio.sleep(60)
        said = caplog.messages.count("no reducer has the reports of job reported")
        assert said == (0 if restored else len(disks))

    run(scenario)
