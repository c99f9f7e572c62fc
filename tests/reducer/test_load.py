"""What a reducer puts off under load, on the seeded simulation's reducers and clock."""

import asyncio

import pytest
from clippool.ledger.jobs import JobLedger

from clippool.model.report import PACKED
from clippool.model.spec import Spec, key_of
from clippool.reducer import process, saver
from tests.reducer.test_keeper import NAME, run, until


@pytest.mark.parametrize(("workers", "jobs", "is_held"), [(8, 1, True), (1, 1, False), (8, 8, False)])
def test_only_a_crowd_on_one_job_gets_its_receipts_after_the_result(monkeypatch, workers, jobs, is_held):
    monkeypatch.setattr(saver, "CROWD_WAITS_S", 5)
    ids = [f"new-{number}" for number in range(jobs)]

    async def on_reducer(reducer):
        for job_id in ids:
            await reducer.desk.submit(job_id, Spec(shards=workers // jobs, deadline_s=600))
        await asyncio.sleep(1)
        receipts = asyncio.gather(
            *(
                reducer.saver.save(f"w{at}", PACKED.pack(key_of(ids[at % jobs]), at // jobs, 0, 0.5, 50, 20))
                for at in range(workers)
            )
        )
        await asyncio.sleep(3)
        assert all(key_of(job_id) in reducer.directory.closed for job_id in ids)
        assert receipts.done() != is_held
        assert await receipts == [[]] * workers and not reducer.saver.backlog_bytes

    run(lambda world, _machine: world.call(on_reducer, NAME))


def test_a_crowd_that_keeps_coming_is_not_held_again(monkeypatch):
    monkeypatch.setattr(saver, "CROWD_WAITS_S", 1)

    async def on_reducer(reducer):
        await reducer.desk.submit("busy", Spec(shards=100, deadline_s=600))
        now, waits_s = reducer.ports.clock.now, []
        for first in 0, 8:
            began = now()
            rows = [PACKED.pack(key_of("busy"), first + at, 0, 0.5, 50, 20) for at in range(8)]
            await asyncio.gather(*(reducer.saver.save("w", one) for one in rows))
            waits_s.append(now() - began)
        assert waits_s[0] >= 1 > waits_s[1]

    run(lambda world, _machine: world.call(on_reducer, NAME))


def test_a_reducer_that_was_cut_off_is_well_only_once_it_has_heard_of_new_jobs(monkeypatch):
    async def scenario(world, machine):
        def submit(job_id):
            return world.call(
                lambda reducer: reducer.desk.submit(job_id, Spec(shards=9, deadline_s=900)), "n1/0"
            )

        await submit("open")
        monkeypatch.setattr(process, "RESCANNED_JOBS_PER_S", 0.001)
        links = [link for other in ("n1", "n2") for link in (("n0", other), (other, "n0"))]
        world.cuts.update(links)
        machine.troubles["no ledger"] += 1
        await asyncio.sleep(1)
        await submit("missed")
        await asyncio.sleep(2)
        world.cuts.subtract(links)
        machine.troubles["no ledger"] -= 1
        reducer = world.processes[NAME].reducer
        await until(lambda: not reducer.waiting_for())
        assert reducer.replica.jobs[key_of("missed")].voter

    run(scenario)


def test_a_slow_rescan_does_not_make_a_reducer_turn_clients_away(monkeypatch):
    async def scenario(world, _machine):
        began = []
        monkeypatch.setattr(JobLedger, "open_revisions", lambda _: began.append(True) or asyncio.sleep(60))
        await asyncio.sleep(2 * process.LEDGER_SILENT_AFTER_S)
        assert began and world.processes[NAME].reducer.cut_off_from() is None

    run(scenario)


def test_reducers_that_doubt_the_news_rescan_only_so_many_jobs_a_second(monkeypatch):
    async def scenario(world, _machine):
        for number in range(10):
            spec = Spec(shards=1, deadline_s=600)
            await world.call(lambda reducer, name=f"new-{number}", spec=spec: reducer.desk.submit(name, spec))
        scan, scans = JobLedger.open_revisions, []
        monkeypatch.setattr(JobLedger, "open_revisions", lambda ledger: scans.append(1) or scan(ledger))
        monkeypatch.setattr(process, "RESCANNED_JOBS_PER_S", 5)
        for _ in range(30):
            await asyncio.sleep(1)
            for one in world.processes.values():
                one.reducer.peers.on_change()
        assert 9 <= len(scans) <= 15

    run(scenario)
