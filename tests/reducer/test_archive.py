import asyncio

import pytest

from clippool.reducer.archive import SqliteArchive


def test_only_reports_past_their_time_expire(tmp_path):
    async def run():
        archive = SqliteArchive(tmp_path / "archive.db")
        await archive.put([(1, 999, b"old"), (2**64 - 1, 1000, b"new")])
        await archive.expire(before_ms=1000)
        return await archive.lacking([1, 2**64 - 1]), await archive.get(2**64 - 1)

    assert asyncio.run(run()) == ([1], b"new")


def test_lacking_keeps_the_order_of_more_keys_than_one_query_takes(tmp_path):
    async def run():
        archive = SqliteArchive(tmp_path / "archive.db")
        await archive.put([(key, 0, b"") for key in range(0, 1200, 2)])
        return await archive.lacking(range(1199, -1, -1))

    assert asyncio.run(run()) == list(range(1199, 0, -2))


@pytest.mark.parametrize("harm", [lambda path: path.write_bytes(b"?" * 70_000), lambda path: path.unlink()])
def test_a_file_that_is_spoiled_or_taken_away_starts_afresh_and_asks_for_repair(tmp_path, harm):
    async def run():
        archive, repairs = SqliteArchive(tmp_path / "archive.db"), []
        archive.on_damage = lambda: repairs.append(True)
        await archive.put([(1, 0, b"one")])
        harm(tmp_path / "archive.db")
        with pytest.raises(OSError, match="archive"):
            await archive.put([(2, 0, b"two")])
        await archive.put([(2, 0, b"two")])
        return repairs, await archive.lacking([1, 2])

    assert asyncio.run(run()) == ([True], [1])


def test_a_reader_that_cannot_ask_for_repair_leaves_a_spoiled_file_where_it_is(tmp_path):
    (path := tmp_path / "archive.db").write_bytes(spoiled := b"?" * 70_000)
    with pytest.raises(OSError, match="archive"):
        asyncio.run(SqliteArchive(path).get(1))
    assert path.read_bytes() == spoiled


def test_a_file_that_another_process_has_replaced_is_noticed_without_a_write(tmp_path):
    async def run():
        archive, repairs = SqliteArchive(path := tmp_path / "archive.db"), []
        archive.on_damage = lambda: repairs.append(True)
        await archive.put([(1, 5, b"one")])
        path.replace(tmp_path / "archive.damaged")
        await SqliteArchive(path).put([(2, 5, b"two")])
        with pytest.raises(OSError, match="taken away"):
            await archive.expire(0)
        return repairs, await archive.lacking([1, 2])

    assert asyncio.run(run()) == ([True], [1])
