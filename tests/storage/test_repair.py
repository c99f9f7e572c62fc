import asyncio
import random

import pytest

from clippool.model.amendments import Amendment
from clippool.model.errors import Unavailable
from clippool.protocol.reports.late import LateRows
from clippool.storage import repair
from clippool.storage.repair import Repair
from tests.seeded.archive import MemoryArchive
from tests.storage.jobs import fill, job, key_of, reports_of

ALL = range(1024)


@pytest.fixture(autouse=True)
def small_messages(monkeypatch):
    limits = {"RANGE_KEYS": 4, "MAX_COMPARED_KEYS": 32, "MAX_FETCHED_BYTES": 2000, "MAX_SORTED_KEYS": 64}
    for name, value in limits.items():
        monkeypatch.setattr(repair, name, value)


class Replicas:
    def __init__(self):
        self.archives = {name: MemoryArchive() for name in "abc"}
        self.down, self.received, self.on_their_way = set(), [], set()

    async def ask(self, name, body):
        if name in self.down:
            raise Unavailable(name)
        self.received.append(await self.repair(name).answer(body))
        return self.received[-1]

    def repair(self, name):
        return Repair(self.archives[name], self.ask, self.on_their_way.__contains__)

    async def copy_reports(self, name, expired_before_ms=0):
        mending, holders = self.repair(name), sorted({*"abc"} - {name})
        waiting = await mending.copy_reports(lambda _: holders, expired_before_ms)
        await mending.copy_all_late(lambda _: holders)
        return waiting


@pytest.mark.parametrize("ours", [0, 20, 190])
def test_the_jobs_of_the_partitions_asked_for_are_copied(ours):
    async def run():
        replicas, rng = Replicas(), random.Random(ours)
        a, b, _ = replicas.archives.values()
        had, theirs = rng.sample(range(220), ours), rng.sample(range(220), 200)
        await fill(a, had)
        await fill(b, theirs)
        await replicas.repair("a").copy_jobs("b", range(100, 900))
        want = {*had, *(n for n in theirs if 100 <= key_of(n) >> 54 < 900)}
        a = MemoryArchive(a.disk)
        assert [a.lookup(key_of(n)) for n in range(220)] == [
            job(n)[1] if n in want else None for n in range(220)
        ]
        assert max(map(len, replicas.received)) < 3000

    asyncio.run(run())


def test_a_restart_moves_little_and_ends_while_jobs_keep_closing():
    async def run():
        replicas = Replicas()
        a, b, _ = replicas.archives.values()
        await fill(a, range(300))
        await fill(b, range(301))
        await replicas.repair("a").copy_jobs("b", ALL)
        assert len(a) == 301 and sum(map(len, replicas.received)) < 1500

        replicas.received.clear()
        await Repair(MemoryArchive(a.disk), replicas.ask).copy_jobs("b", ALL)
        assert len(replicas.received) == 1

        async def ask_a_busy_donor(name, body):
            await fill(b, [len(b)])
            return await replicas.ask(name, body)

        await fill(b, range(301, 320))
        await Repair(a, ask_a_busy_donor).copy_jobs("b", ALL)
        assert all(key_of(n) in a for n in range(320))

    asyncio.run(run())


def test_a_donor_that_cannot_read_a_job_says_so():
    async def run():
        replicas = Replicas()
        await fill(replicas.archives["b"], range(5))
        files = replicas.archives["b"].disk.folders["results"].files
        files["00000000.data"] = files["00000000.data"][:-1] + b"?"
        with pytest.raises(Unavailable, match="cannot read 1"):
            await replicas.repair("a").copy_jobs("b", ALL)

    asyncio.run(run())


def test_reports_are_awaited_from_a_silent_holder_and_not_when_lost(caplog):
    async def run():
        replicas = Replicas()
        a, b, c = replicas.archives.values()
        await fill(a, range(40), with_reports=False)
        await fill(b, range(20))
        await fill(c, range(10, 38))
        await a.put_late([LateRows.of(key_of(7), 2000 + 7, reports_of(7, [8]))])
        await b.put_late([LateRows.of(key_of(7), 2000 + 7, reports_of(7, [9, 500]))])
        replicas.down = {"c"}
        assert await replicas.copy_reports("a", 2005) > 0 and "no replica" not in caplog.text
        replicas.down = set()
        assert await replicas.copy_reports("a", 2005) == 0 and "2 closed jobs" in caplog.text
        assert [n for n in range(40) if await a.counted(key_of(n)) == job(n)[2]] == list(range(5, 38))
        assert (await a.late(key_of(7))).array["shard"].tolist() == [8, 9, 500]

    asyncio.run(run())


def test_reports_that_a_holder_has_yet_to_archive_are_awaited(caplog):
    async def run():
        replicas = Replicas()
        a, b, _ = replicas.archives.values()
        await fill(a, range(2), with_reports=False)
        await fill(b, [0])
        replicas.on_their_way.add(key_of(1))
        assert await replicas.copy_reports("a") > 0 and "no replica" not in caplog.text
        assert await a.counted(key_of(0)) == job(0)[2]
        await fill(b, [1])
        assert await replicas.copy_reports("a") == 0 and await a.counted(key_of(1)) == job(1)[2]

    asyncio.run(run())


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
def test_the_scrub_finds_rot_that_nobody_reads_and_repair_mends_it(seed):
    async def run():
        replicas, rng = Replicas(), random.Random(seed)
        for archive in replicas.archives.values():
            await fill(archive, range(40))
            await archive.put_late([LateRows.of(key_of(n), 2000 + n, reports_of(n, [9])) for n in range(40)])
        a = replicas.archives["a"]
        await replicas.copy_reports("a")
        for _ in range(8):
            a.disk.flip_bit(rng)
        async for _ in a.scrub():
            pass
        assert await replicas.copy_reports("a") == 0
        for opened in (a, MemoryArchive(a.disk)):
            for number in range(40):
                key, closed, reports = job(number)
                assert (opened.lookup(key), await opened.counted(key)) == (closed, reports)
                assert await opened.late(key) == reports_of(number, [9])

    asyncio.run(run())


def test_routine_repairs_take_turns_over_late_reports_and_mend_only_what_lasts(monkeypatch):
    async def run():
        replicas = Replicas()
        a, b, _ = replicas.archives.values()
        mending = replicas.repair("a")
        for archive in a, b:
            await fill(archive, range(40))
            await archive.put_late([LateRows.of(key_of(n), 2000 + n, reports_of(n, [8])) for n in range(40)])
        await b.put_late([LateRows.of(key_of(n), 2000 + n, reports_of(n, [9])) for n in range(40)])
        mended = []
        for _ in range(10):
            await mending.copy_lasting_late(lambda partition: ["b"])
            mended.append(sum([len((await a.late(key_of(n))).array) == 2 for n in range(40)]))
        assert mended[0] == 0 and 0 < mended[1] <= 10 and mended[-1] == 40

    monkeypatch.setattr(repair, "MAX_ROUTINE_LATE_KEYS", 10)
    asyncio.run(run())


def test_reports_whose_job_is_deleted_while_they_are_asked_for_are_not_called_lost(caplog):
    class Deleting(Replicas):
        async def ask(self, name, body):
            self.archives["a"].amendments.take((job(0)[1].accepted_ms, key_of(0)), Amendment(is_deleted=True))
            return await super().ask(name, body)

    async def run():
        replicas = Deleting()
        await fill(replicas.archives["a"], [0], with_reports=False)
        assert await replicas.copy_reports("a") == 0 and "no replica" not in caplog.text

    asyncio.run(run())


@pytest.mark.parametrize("is_deleted", [True, False])
def test_reports_that_no_holder_has_are_called_lost_only_once_the_ledger_is_read(is_deleted, caplog):
    async def learn_deletions():
        if "ledger" in replicas.down:
            raise Unavailable("the ledger")
        if is_deleted:
            replicas.archives["a"].amendments.take(place, Amendment(is_deleted=True))

    async def run():
        await fill(replicas.archives["a"], [0], with_reports=False)
        (mending := replicas.repair("a")).learn_deletions = learn_deletions
        replicas.down.add("ledger")
        assert await mending.copy_reports(lambda _: "bc", 0) == 0 and "no replica" not in caplog.text
        replicas.down.clear()
        assert await mending.copy_reports(lambda _: "bc", 0) == 0
        assert ("no replica" in caplog.text) != is_deleted

    replicas, place = Replicas(), (job(0)[1].accepted_ms, key_of(0))
    asyncio.run(run())
