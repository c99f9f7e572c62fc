"""Work that no result needs waits for a burst of closes, within bounds on time and on memory."""

import asyncio
import random

import pytest

from clippool.model.spec import key_of
from clippool.protocol.consensus import burst
from clippool.protocol.consensus.proposer import Proposer
from clippool.reducer import archiver
from tests.reducer.staging import finish, report, run, submit, until
from tests.reducer.test_blobs import acceptors_of, spy_on


@pytest.mark.parametrize("seed", range(10))
def test_no_pattern_of_closes_puts_work_off_past_the_bound(seed):
    rng, now, done_at = random.Random(seed), 0.0, 0.0
    patience, gaps = burst.Patience(closes := burst.Burst()), []
    for _ in range(2000):
        now += 0.1
        for note in closes.note_sealed, closes.note_decided:
            if rng.random() < 0.1 + seed / 10:
                note(rng.randrange(4), now)
        if not patience.waits(now):
            gaps.append(now - done_at)
            done_at = now
    assert 1 < max(*gaps, now - done_at) < burst.MAX_WAIT_S + 0.3


async def endless_burst(world, monkeypatch):
    """Two jobs stay sealed until the list is emptied. Returns that, and one reducer."""
    for job in "ab":
        await submit(world, job, shards=1)
    held, real = [key_of("a"), key_of("b")], Proposer.on_accepted
    monkeypatch.setattr(Proposer, "on_accepted", lambda *args: None if args[2].key in held else real(*args))
    for process in world.processes.values():
        process.reducer.driver.listen()
    for job in "ab":
        await report(world, job, 0)
    await until(lambda: all(len(acceptors_of(world, job)) == 3 for job in "ab"))
    return held, world.processes["n0/0"].reducer


def test_a_burst_that_never_ends_delays_the_archive_and_the_log_once(monkeypatch):
    async def scenario(world):
        _, reducer = await endless_burst(world, monkeypatch)
        began_at, reclaims = world.now, spy_on(monkeypatch, archiver.Archiver, "reclaim")
        await finish(world, "first")
        await asyncio.sleep(burst.MAX_WAIT_S / 2)
        assert key_of("first") in reducer.state.unarchived and not reclaims
        await until(lambda: key_of("first") in reducer.ports.archive and reclaims)
        assert world.now - began_at < burst.MAX_WAIT_S + 1
        await finish(world, "second")
        await asyncio.sleep(3 * archiver.GATHER_S)
        assert key_of("second") in reducer.ports.archive

    run(scenario)


def test_the_archive_goes_on_once_the_burst_ends(monkeypatch):
    async def scenario(world):
        held, reducer = await endless_burst(world, monkeypatch)
        began_at = world.now
        await finish(world, "first")
        held.clear()
        await until(lambda: all(key_of(job) in reducer.ports.archive for job in ("a", "b", "first")))
        assert world.now - began_at < burst.MAX_WAIT_S / 2

    run(scenario)


def test_closed_jobs_wait_within_their_share_of_memory_and_are_no_sign_of_a_slow_disk(monkeypatch):
    async def scenario(world):
        _, reducer = await endless_burst(world, monkeypatch)
        state, began_at = reducer.state, world.now
        for number in range(5):
            await finish(world, f"job{number}")
            await asyncio.sleep(0.2)
        assert len(state.unarchived) == 5 and not reducer.archiver.is_backed_up()
        waiting_bytes = sum(one.size_bytes for one in state.unarchived.values())
        monkeypatch.setattr(
            archiver, "PUT_OFF_SHARE", waiting_bytes / state.most_cells / archiver.CELL_BYTES * 1.1
        )
        await finish(world, "extra")
        await until(lambda: not state.unarchived)
        assert world.now - began_at < burst.MAX_WAIT_S / 2

    monkeypatch.setattr(archiver, "MAX_UNARCHIVED_BYTES", 100)
    monkeypatch.setattr(archiver, "MAX_PUT_BYTES", 10)
    run(scenario)
