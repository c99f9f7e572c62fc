"""Many jobs end at once: resends wait for them, and reducers share their pooling."""

import asyncio
from collections import Counter
from itertools import count, islice

import msgspec
import pytest

from clippool.model.errors import Unavailable
from clippool.model.note import Note
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.ingest.validation import Judge
from clippool.protocol.job import costs
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.reports.values import Closed
from clippool.reducer import lending, pooler, resends
from clippool.reducer.lending import Lending
from tests.protocol.written import GRANTED
from tests.reducer.staging import report, run, submit, until
from tests.reducer.test_blobs import acceptors_of, hold_votes, spy_on
from tests.reducer.test_held_draws import Leader, scores
from tests.seeded.world import Process

SHARDS = 20


def send(world, jobs, shards=range(SHARDS)):
    rows = (
        packed().pack(key_of(job), at, 0, 0, 0, 0, (key_of(job) + at) % 7, 4, 9)
        for job in jobs
        for at in shards
    )
    return world.call(lambda reducer: reducer.ingest.save("w", b"".join(rows), ()), "n1/0")


async def jobs_led_by(world, name, jobs):
    ids = (f"job{at}" for at in count())
    ids = list(islice((one for one in ids if world.map.placement_of(key_of(one)).reducers[0] == name), jobs))
    for one in ids:
        await submit(world, one, shards=SHARDS)
    return ids


async def sealed_jobs(world, monkeypatch):
    jobs, is_held = await jobs_led_by(world, "n0/0", 4), hold_votes(monkeypatch)
    for process in world.processes.values():
        process.reducer.driver.listen()
    await send(world, jobs)
    await until(lambda: all(len(acceptors_of(world, one)) == 3 for one in jobs))
    return jobs, is_held


def test_a_resend_to_sealed_jobs_is_seldom_judged_and_is_saved_once_they_close(monkeypatch):
    async def scenario(world):
        jobs, is_held = await sealed_jobs(world, monkeypatch)
        await asyncio.sleep(resends.MAX_HELD_S)  # one replica may be holding the first send
        judged, resending = spy_on(monkeypatch, Judge, "verdicts"), asyncio.ensure_future(send(world, jobs))
        await asyncio.sleep(1.5 * resends.MAX_HELD_S)
        assert len(judged) == 3 and not resending.done()
        is_held.clear()
        receipt = await resending
        assert not receipt.refused and not receipt.conflicting

    run(scenario)


def test_an_open_jobs_reports_do_not_wait_beside_a_resend(monkeypatch):
    async def scenario(world):
        await submit(world, "open", shards=SHARDS + 2)
        await report(world, "open", SHARDS)
        jobs, _ = await sealed_jobs(world, monkeypatch)
        world.spawn(send(world, [*jobs, "open"]))
        await asyncio.sleep(resends.MAX_HELD_S / 2)
        assert {one.reducer.state.jobs[key_of("open")].table.count for one in world.processes.values()} == {
            SHARDS + 1
        }

    run(scenario)


async def burst(world, monkeypatch):
    """How many jobs each reducer pooled. Every result must be that of its proposer's own reports."""

    def slowly(sealed, closed_ms):
        name = next(name for name, one in world.processes.items() if one.loop is asyncio.get_running_loop())
        world.processes[name].loop.spend(0.004)
        pooled[name] += 1
        return conclude(sealed, closed_ms)

    jobs = await jobs_led_by(world, "n0/0", 50) + await jobs_led_by(world, "n2/0", 10)
    pooled, queued = Counter(), spy_on(monkeypatch, pooler.Pooler, "add")
    monkeypatch.setattr(pooler, "conclude", slowly)
    for one in world.processes.values():  # virtual time stands still within a turn
        one.reducer.driver.pooler._now = lambda loop=one.loop: max(
            loop.time(), loop._busy_until + loop.origin_s
        )
    await send(world, jobs)
    for job in jobs:
        closed = await world.call(lambda reducer, job=job: reducer.jobs.wait(job, 1), "n1/0")
        sealed = next(one for one in reversed(queued) if one.entry.id == job)
        assert msgspec.structs.replace(closed, fence_ns=0) == conclude(sealed, closed.closed_ms)
    return pooled


def test_a_reducer_with_few_jobs_pools_some_of_its_siblings(monkeypatch):
    async def scenario(world):
        pooled = await burst(world, monkeypatch)
        assert pooled["n0/0"] <= 28 and pooled.total() <= 64

    run(scenario)


@pytest.mark.parametrize("fault", ["silence", "error"])
def test_a_lender_does_not_depend_on_its_sibling(fault, monkeypatch):
    async def scenario(world):
        lent = spy_on(monkeypatch, Lending, "pooled_by")
        assert (await burst(world, monkeypatch))["n0/0"] == 50 and lent

    if fault == "silence":
        monkeypatch.setattr(Lending, "_pool", lambda *_: asyncio.sleep(100))
    else:
        monkeypatch.setattr(pooler.Pooler, "_conclude_borrowed", lambda *_: asyncio.sleep(0, MemoryError()))
    run(scenario)


def test_jobs_that_are_pooled_beside_the_loop_are_lent_too(monkeypatch):
    async def slowly(_, work):
        await asyncio.sleep(0.01)
        return work()

    async def scenario(world):
        pooled = await burst(world, monkeypatch)
        assert pooled["n0/0"] <= 36 and pooled.total() <= 64

    monkeypatch.setattr(costs, "MAX_LIGHT_S", 0)
    monkeypatch.setattr(Process, "_offload", slowly)
    run(scenario)


def test_costly_jobs_are_pooled_once_and_seldom_lent_though_one_reducer_seals_its_own_first(monkeypatch):
    async def slowly(_, work):
        await asyncio.sleep(0.08)
        return work()

    async def scenario(world):
        first, *others = [await jobs_led_by(world, f"n{at}/0", 16) for at in range(3)]
        pooled, lent = spy_on(monkeypatch, pooler, "conclude"), spy_on(monkeypatch, Lending, "pooled_by")
        world.spawn(send(world, first))
        await asyncio.sleep(0.05)
        await send(world, later := others[0] + others[1])
        for job in first + later:
            assert isinstance(await world.call(lambda one, job=job: one.jobs.wait(job, 5), "n1/0"), Closed)
        await asyncio.sleep(1)
        assert len(pooled) == 48 and len(lent) <= 4

    monkeypatch.setattr(pooler, "_pooling_s", lambda _: 0.08)
    monkeypatch.setattr(Process, "_offload", slowly)
    run(scenario)


@pytest.mark.parametrize("sibling", ["has the draws", "lacks one", "needs the ages"])
def test_a_replica_pools_a_borrowed_job_of_draws_from_its_own_table_if_that_is_the_same(sibling, monkeypatch):
    async def scenario(world):
        leader = await Leader(world).submit()
        await leader.write(scores(range(999)))
        if sibling == "lacks one":
            await leader.write(scores([999]), ["n0/0", "n1/0"])
        if sibling == "needs the ages":
            await leader.write(scores([999], stage=GRANTED), ages=[(999, 0, 5)])
        lender, borrower = (world.processes[name].reducer for name in ("n0/0", "n2/0"))
        own, other = (one.state.jobs[key_of("job")] for one in (lender, borrower))
        own.table.seal_ages(own.table.draws.ages())
        other.register.promise((1, 1, 0))
        sealed = Sealed(own.entry, *own.table.snapshot(lender.state.names), [], Note(), "deadline", True)
        closed = await world.call(
            lambda one: one.driver.pooler._lending.pooled_by("n2/0", sealed, True), "n0/0"
        )
        if sibling == "lacks one":
            assert isinstance(closed, Unavailable)
        else:
            assert closed == conclude(sealed, closed.closed_ms)
            assert (len(bodies[0]) > 40_000) == (sibling == "needs the ages")

    bodies, decode = [], lending._decode_sealed
    monkeypatch.setattr(lending, "_decode_sealed", lambda body: bodies.append(body) or decode(body))
    run(scenario)
