import asyncio

import pytest

from clippool.reducer.archive import SqliteArchive


def test_only_reports_past_their_time_expire(tmp_path):
    async def run():
        archive = SqliteArchive(tmp_path / "archive.db", pytest.fail)
        await archive.put([(1, 999, b"old"), (2**64 - 1, 1000, b"new")])
        await archive.expire(before_ms=1000)
        return await archive.lacking([1, 2**64 - 1]), await archive.get(2**64 - 1)

    assert asyncio.run(run()) == ([1], b"new")


def test_lacking_keeps_the_order_of_more_keys_than_one_query_takes(tmp_path):
    async def run():
        archive = SqliteArchive(tmp_path / "archive.db", pytest.fail)
        await archive.put([(key, 0, b"") for key in range(0, 1200, 2)])
        return await archive.lacking(range(1199, -1, -1))

    assert asyncio.run(run()) == list(range(1199, 0, -2))


@pytest.mark.parametrize("harm", [lambda path: path.write_bytes(b"?" * 70_000), lambda path: path.unlink()])
def test_a_file_that_is_spoiled_or_taken_away_starts_afresh_and_asks_for_repair(tmp_path, harm):
    async def run():
        repairs = []
        archive = SqliteArchive(tmp_path / "archive.db", lambda: repairs.append(True))
        await archive.put([(1, 0, b"one")])
        harm(tmp_path / "archive.db")
        await archive.put([(2, 0, b"two")])
        return list(repairs), await archive.lacking([1, 2])

    assert asyncio.run(run()) == ([True], [1])
