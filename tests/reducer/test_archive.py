import asyncio
import re
import sqlite3
from contextlib import closing
from random import Random

import pytest

from clippool.reducer.archive import SqliteArchive

PAGE_BYTES = 16384


def test_only_reports_past_their_time_expire(tmp_path, no_damage):
    async def run():
        archive = SqliteArchive(tmp_path / "archive.db", no_damage)
        await archive.put([(1, 999, b"old"), (2**64 - 1, 1000, b"new")])
        await archive.expire(before_ms=1000)
        return await archive.lacking([1, 2**64 - 1]), await archive.get(2**64 - 1)

    assert asyncio.run(run()) == ([1], b"new")


def test_lacking_keeps_the_order_of_more_keys_than_one_query_takes(tmp_path, no_damage):
    async def run():
        archive = SqliteArchive(tmp_path / "archive.db", no_damage)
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


def test_a_file_that_is_taken_away_is_noticed_without_a_write(tmp_path):
    async def run():
        repairs = []
        archive = SqliteArchive(tmp_path / "archive.db", lambda: repairs.append(True))
        await archive.put([(1, 5, b"one")])
        (tmp_path / "archive.db").unlink()
        await archive.expire(0)
        return list(repairs), await archive.lacking([1])

    assert asyncio.run(run()) == ([True], [1])


def keys_in(path, on_damage):
    return asyncio.run(SqliteArchive(path, on_damage).keys()).tolist()


@pytest.fixture
def filled(tmp_path, no_damage):
    """The file, its keys, and where one of them lies in their index."""
    random, path = Random(0), tmp_path / "archive.db"
    keys = sorted([0, 2**64 - 1, *(random.getrandbits(64) for _ in range(5000))])
    asyncio.run(SqliteArchive(path, no_damage).put([(key, 0, b"") for key in random.sample(keys, len(keys))]))
    with closing(sqlite3.connect(path)) as db:
        db.execute("VACUUM")  # leaves no stale bytes
    return (
        path,
        keys,
        re.search(b"\x03\x1c[\x01\x02]" + re.escape(keys[99].to_bytes(8)), path.read_bytes()).start(),
    )


def overwrite(path, offset, content):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)


def test_keys_come_in_order(filled, tmp_path, no_damage):
    path, keys, _ = filled
    assert keys_in(path, no_damage) == keys
    assert keys_in(tmp_path / "empty.db", no_damage) == []


def test_keys_vouches_for_none_once_rot_has_put_one_out_of_order(filled, no_damage):
    path, _, at = filled
    overwrite(path, at + 3, b"\xff")
    assert keys_in(path, no_damage) == []


def test_keys_leaves_out_one_whose_length_has_rotted(filled, no_damage):
    path, keys, at = filled
    overwrite(path, at + 1, b"\x1a")
    assert keys_in(path, no_damage) == keys[:99] + keys[100:]


def test_keys_finds_a_damaged_page_of_the_index(filled):
    (path, _, at), repairs = filled, []
    overwrite(path, at - at % PAGE_BYTES, bytes(PAGE_BYTES))
    assert keys_in(path, lambda: repairs.append(True)) == [] and repairs


def test_files_set_aside_are_read_until_their_reports_expire(tmp_path):
    async def run():
        repairs, path = [], tmp_path / "archive.db"
        for first in 0, 10:
            archive = SqliteArchive(path, lambda: repairs.append(True))
            await archive.put([(first + at, 0, bytes([first + at + 1]) * 9000) for at in range(3)])
            at = path.read_bytes().index(bytes([first + 1]) * 9000)
            overwrite(path, at - at % PAGE_BYTES, bytes(PAGE_BYTES))
            archive = SqliteArchive(path, lambda: repairs.append(True))
            assert await archive.get(first) is None
        assert len(repairs) == 2 and await archive.lacking([2, 12]) == [2, 12]
        await archive.expire(before_ms=1)
        assert [await archive.get(2), await archive.get(12)] == [b"\3" * 9000, b"\15" * 9000]
        await archive.expire(before_ms=2**60)
        assert await archive.get(2) is None and not list(tmp_path.glob("*damaged*"))

    asyncio.run(run())


def test_a_copy_whose_type_has_rotted_is_still_read_as_bytes(tmp_path, no_damage):
    archive = SqliteArchive(path := tmp_path / "archive.db", no_damage)
    asyncio.run(archive.put([(1, 0, b"\xff\x00\xfe")]))
    with closing(sqlite3.connect(path)) as db, db:
        db.execute("UPDATE counted SET reports = CAST(reports AS TEXT)")  # one bit of its header
    assert asyncio.run(archive.get(1)) == b"\xff\x00\xfe"
