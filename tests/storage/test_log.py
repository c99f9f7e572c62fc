import asyncio
import errno
import os

import pytest

from clippool.storage import blocks
from clippool.storage import log as log_module
from clippool.storage.folder import LaterFormat
from clippool.storage.log import FileLog

BLOCKS = [[b"one", b"two"], [b"three" * 100], [b"four"]]
RECORDS = [record for block in BLOCKS for record in block]


@pytest.fixture(autouse=True)
def small_segments(monkeypatch):
    monkeypatch.setattr(log_module, "SEGMENT_BYTES", 4096)
    monkeypatch.setattr(log_module, "IDLE_AFTER_S", 3600)  # an earlier run's thread lives on here


async def durable(log):
    done = asyncio.Event()
    log.when_durable(done.set)
    await asyncio.wait_for(done.wait(), 30)


def write(folder, groups):
    async def run():
        log = FileLog(folder, pytest.fail)
        for block in groups:
            for record in block:
                log.append(record)
            await durable(log)
        assert log.backlog_bytes == 0

    asyncio.run(run())


def replay(folder):
    async def run():
        records, intact = FileLog(folder, pytest.fail).replay()
        return list(map(bytes, records)), intact

    return asyncio.run(run())


def spoil(folder, text):
    [path] = folder.glob("*.log")
    path.write_bytes(path.read_bytes().replace(text, b"?" * len(text), 1))


def test_records_come_back_across_runs_and_segments(tmp_path):
    large = [[bytes([n]) * 3000] for n in range(5)] + [[b"x" * 10_000]]
    write(tmp_path, BLOCKS)
    write(tmp_path, large)
    assert replay(tmp_path) == (RECORDS + [block[0] for block in large], True)


@pytest.mark.parametrize("start", [20, 495, 510])
@pytest.mark.parametrize("lost", range(1, 8))
def test_a_torn_tail_loses_only_its_block_and_later_runs_go_on(tmp_path, start, lost):
    first = b"a" * (start + 512 - 4 - blocks.OVERHEAD_BYTES)
    write(tmp_path, [[first], [b"b" * (1300 - start)]])
    [path] = tmp_path.glob("*.log")
    data = bytearray(path.read_bytes())
    for bit, (begin, end) in enumerate([(512 + start, 1024), (1024, 1536), (1536, 2048)]):
        if lost >> bit & 1:
            data[begin:end] = bytes(end - begin)
    path.write_bytes(data)
    write(tmp_path, [[b"five"]])
    assert replay(tmp_path) == ([first, b"five"], True)


def test_no_flipped_bit_loses_a_record_unnoticed(tmp_path):
    write(tmp_path, BLOCKS)
    [path] = tmp_path.glob("*.log")
    data = path.read_bytes()
    used = len(data.rstrip(b"\0"))
    for bit in range(8 * (used + 100)):
        flipped = bytearray(data)
        flipped[bit // 8] ^= 1 << bit % 8
        found = blocks.read_segment(1, bytes(flipped))
        assert found.is_damaged == (found.records != RECORDS) and set(found.records) <= set(RECORDS)


def test_damage_is_remembered_until_its_segments_are_dropped(tmp_path):
    async def drop():
        log = FileLog(tmp_path, pytest.fail)
        log.append(b"six")
        log.drop_before(log.segment)
        await durable(log)

    write(tmp_path, BLOCKS)
    spoil(tmp_path, b"four")
    write(tmp_path, [[b"five"]])
    assert replay(tmp_path) == ([*RECORDS[:-1], b"five"], False)
    asyncio.run(drop())
    assert replay(tmp_path) == ([b"six"], True) and len(list(tmp_path.iterdir())) == 1


def test_a_block_of_a_later_format_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(blocks, "FORMAT", 3)
        write(tmp_path, BLOCKS)
    with pytest.raises(LaterFormat, match="format 3, which needs a later release"):
        replay(tmp_path)


def test_damage_before_the_tail_is_noticed_and_the_rest_is_kept(tmp_path):
    write(tmp_path, BLOCKS)
    spoil(tmp_path, b"three")
    assert replay(tmp_path) == ([b"one", b"two", b"four"], False)


def test_damage_at_the_end_of_a_full_segment_is_no_torn_tail(tmp_path):
    write(tmp_path, [[b"a" * 3000], [b"b" * 3000]])
    first = min(tmp_path.glob("*.log"))
    first.write_bytes(first.read_bytes().replace(b"aaa", b"???", 1))
    assert replay(tmp_path) == ([b"b" * 3000], False)


@pytest.mark.parametrize("missing", range(3))
def test_a_missing_segment_is_noticed(tmp_path, missing):
    records = [b"a", b"b", b"c"]
    for record in records:
        write(tmp_path, [[record]])
    sorted(tmp_path.glob("*.log"))[missing].unlink()
    del records[missing]
    write(tmp_path, [[b"d"]])
    assert replay(tmp_path) == ([*records, b"d"], False)


def test_a_full_disk_confirms_nothing_until_there_is_room(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run():
        log, confirmed = FileLog(tmp_path, pytest.fail), []
        with monkeypatch.context() as patch:
            patch.setattr(os, "posix_fallocate", full)
            log.append(b"waits")
            log.when_durable(lambda: confirmed.append(True))
            while not log.problem:
                await asyncio.sleep(0.01)
            assert "No space" in log.problem
            assert not confirmed
        await durable(log)
        assert confirmed
        assert not log.problem

    asyncio.run(run())
    assert replay(tmp_path) == ([b"waits"], True)
