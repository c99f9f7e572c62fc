"""When batches go, on virtual time."""

import asyncio
import math

import pytest

from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.protocol.ingest import linger
from clippool.reducer.ingest import Ingest
from tests.reducer.staging import run, submit


@pytest.fixture
def batches(monkeypatch):
    """When each batch of clients' requests started, how many it had, and whether it went to a relay."""
    started, start = [], Ingest._start

    def noted(ingest, kind, gathered, relays=None):
        if not gathered.is_forwarded:
            started.append((ingest._now(), len(gathered.chunks), bool(relays)))
        return start(ingest, kind, gathered, relays)

    monkeypatch.setattr(Ingest, "_start", noted)
    return started


async def send(reducer, shards, gap_s):
    """Gives the time of the last report."""
    saving, loop = [], asyncio.get_running_loop()
    for shard in shards:
        await asyncio.sleep(gap_s)
        row, last_at = packed().pack(key_of("job"), shard, 0, 0, 0, 0, 0.5, math.inf, 1), loop.time()
        saving.append(asyncio.ensure_future(reducer.ingest.save("w", row, ())))
    assert [receipt.saved for receipt in await asyncio.gather(*saving)] == [1] * len(shards)
    return last_at


def test_a_burst_goes_when_it_pauses_and_a_lasting_load_in_rounds_until_it_ends(batches):
    async def scenario(world):
        await submit(world, "job", shards=5000)
        for first in 0, 2500:
            last_at = await world.call(lambda one, at=first: send(one, range(at, at + 20), 0.0001), "n1/0")
            [(started_at, requests, is_relayed)] = batches
            assert started_at - last_at <= 2 * linger.PAUSE_S and (requests, is_relayed) == (20, False)
            await world.call(lambda one, at=first: send(one, range(at + 20, at + 2000), 0.0005), "n1/0")
            rounds = [at / linger.round_s(3) for at, _, is_relayed in batches[-10:] if is_relayed]
            steps = [later - rounds[0] for later in rounds[1:]]
            assert len(rounds) == 10 and steps == pytest.approx(list(map(round, steps)), abs=0.1)
            await asyncio.sleep(0.1)
            batches.clear()

    run(scenario)
