"""An index reads the same however far it is folded, and whatever happens to the folds."""

import asyncio
import contextlib
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest

from clippool.ledger import index
from clippool.ledger.index import DONE
from clippool.ledger.jobs import sealed_by
from clippool.ledger.store import Txn
from clippool.model.errors import Unavailable
from tests.seeded.fakes import Ledger

PAGE_V1 = Path(__file__).parents[1] / "fixtures" / "index-v1" / "done-page.bin"


class Store:
    """With `trouble`, calls interleave, scans are stale, and commits land late, twice or not at all."""

    def __init__(self, ledger, trouble=None):
        self.ledger, self.trouble, self.late = ledger, trouble, []

    async def scan_together(self, spans):
        versions = self.ledger.versions
        _, state = self.trouble.choice(versions[-8:]) if self.trouble else versions[-1]
        await asyncio.sleep(0)
        return [
            sorted(v for k, v in state.items() if start <= k < end)[:limit] for start, end, limit in spans
        ]

    async def scan(self, start, end, *, limit):
        [found] = await self.scan_together([(start, end, limit)])
        return found

    async def commit(self, txn):
        self.late.append(txn)
        await asyncio.sleep(0)
        if self.trouble:
            self.ledger.commit(self.trouble.choice(self.late))
            if self.trouble.random() < 0.2:
                raise Unavailable("no answer")
        return self.ledger.commit(txn)


@pytest.fixture
def ledger():
    return Ledger(SimpleNamespace(now=0))


async def listed(ledger, limit):
    found = []
    while page := await DONE.newest(Store(ledger), found[-1].cursor if found else "", limit):
        assert len(found) % limit == 0, "a short page was not the last"
        found += page
    return [(entry.at_ms, entry.key, entry.value) for entry in found]


@pytest.mark.parametrize("seed", range(20))
def test_no_entry_is_lost_repeated_or_moved(ledger, monkeypatch, seed):
    monkeypatch.setattr(index, "MIN_PAGE_ENTRIES", 3)
    monkeypatch.setattr(index, "MAX_FOLDED_PER_COMMIT", 7)
    random, written = Random(seed), []

    async def fold_for_ever():
        store = Store(ledger, random)
        while True:
            with contextlib.suppress(Unavailable):
                await DONE.fold(store)

    async def run():
        folders = [asyncio.create_task(fold_for_ever()) for _ in range(2)]
        for job in range(120):
            at_ms = 1000 + job // 2 + random.choice((0, 0, random.randint(-100, 100)))  # some clocks are off
            written.append((at_ms, job, b"%d" % job))
            ledger.commit(Txn({}, {DONE.key(at_ms, job): b"%d" % job}))
            if random.random() < 0.15:
                assert await listed(ledger, random.randint(1, 20)) == sorted(
                    written, key=lambda e: (-e[0], e[1])
                )
        assert not any(folder.done() for folder in folders)
        for folder in folders:
            folder.cancel()
        while await DONE.fold(Store(ledger)):
            pass
        assert len(await listed(ledger, 7)) == 120
        assert len(ledger.versions[-1][1]) <= 120 // 3 + 2

    asyncio.run(run())


def test_a_page_of_format_1_is_read(ledger):
    ledger.commit(Txn({}, {b"pages/done/~": PAGE_V1.read_bytes()}))
    found = [(at_ms, key, sealed_by(value)) for at_ms, key, value in asyncio.run(listed(ledger, 50))]
    assert found == [(1_800_000_000_000 - job, job, ("n1/0", "n2/1", "n3/0")) for job in range(128)]
