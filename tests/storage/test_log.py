import asyncio
import errno
import fcntl
import os
import random

import pytest

from clippool.storage import blocks, log_writer
from clippool.storage import log as log_module
from clippool.storage.folder import LaterFormat
from clippool.storage.log import FileLog

BLOCKS = [[b"one", b"two"], [b"three" + random.Random(3).randbytes(600)], [b"four"]]
RECORDS = [record for block in BLOCKS for record in block]


@pytest.fixture(autouse=True)
def small_segments(monkeypatch):
    monkeypatch.setattr(log_writer, "SEGMENT_BYTES", 4096)
    monkeypatch.setattr(log_writer, "LEAST_FILL", 1)
    monkeypatch.setattr(log_module, "IDLE_AFTER_S", 3600)  # an earlier run's thread lives on here


@pytest.fixture(autouse=True, params=[2, 4], ids="format {}".format)
def format(request, monkeypatch):
    monkeypatch.setitem(globals(), "WRITES_LATEST", request.param == 4)
    return request.param


WRITES_LATEST = True


def opened(folder):
    log = FileLog(folder, pytest.fail)
    if WRITES_LATEST:
        log.use_latest_format()
    return log


def noise(size, seed=0):
    """It does not compress."""
    return random.Random(seed).randbytes(size)


def records_of(contents):
    return [record for payload in contents.payloads for record in blocks.records_in(payload)]


async def durable(log):
    done = asyncio.Event()
    log.when_durable(done.set)
    await asyncio.wait_for(done.wait(), 30)


def write(folder, groups):
    async def run():
        log = opened(folder)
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
    large = [[noise(3000, n)] for n in range(5)] + [[noise(10_000)], [b"x" * 10_000], [noise(9 * 2**20)]]
    write(tmp_path, BLOCKS)
    write(tmp_path, large)
    assert replay(tmp_path) == (RECORDS + [block[0] for block in large], True)


@pytest.mark.slow
@pytest.mark.parametrize("start", [20, 495, 510])
@pytest.mark.parametrize("lost", range(1, 8))
def test_a_torn_tail_loses_only_its_block_and_later_runs_go_on(tmp_path, start, lost, format):
    filler = b"a" if format == 2 else b"\0"  # compressed, it takes one sector
    first = filler * (start + 512 - 4 - blocks.block_bytes(0, 2))
    write(tmp_path, [[first], [noise(1300 - start if format == 2 else 1300)]])
    [path] = tmp_path.glob("*.log")
    data = bytearray(path.read_bytes())
    for bit, (begin, end) in enumerate([(512 + start * (format == 2), 1024), (1024, 1536), (1536, 2048)]):
        if lost >> bit & 1:
            data[begin:end] = bytes(end - begin)
    path.write_bytes(data)
    write(tmp_path, [[b"five"]])
    assert replay(tmp_path) == ([first, b"five"], True)


@pytest.mark.slow
@pytest.mark.parametrize("size", [*range(975, 990), 5000])
def test_a_block_larger_than_the_buffer_goes_in_pieces_and_may_tear_between_them(tmp_path, monkeypatch, size):
    monkeypatch.setattr(log_writer, "BUFFER_BYTES", 1024)
    write(tmp_path, [[b"first"], [noise(size)]])
    assert replay(tmp_path) == ([b"first", noise(size)], True)
    path = max(tmp_path.glob("*.log"))
    data, last = path.read_bytes(), blocks.read_segment(int(path.stem), path.read_bytes()).end - 1
    path.write_bytes(data[: last - last % 512].ljust(len(data), b"\0"))
    assert replay(tmp_path) == ([b"first"], True)


def test_no_flipped_bit_loses_a_record_unnoticed(tmp_path):
    write(tmp_path, BLOCKS)
    [path] = tmp_path.glob("*.log")
    data = path.read_bytes()
    used = len(data.rstrip(b"\0"))
    for bit in range(8 * (used + 100)):
        flipped = bytearray(data)
        flipped[bit // 8] ^= 1 << bit % 8
        found = blocks.read_segment(1, bytes(flipped))
        records = records_of(found)
        assert found.is_damaged == (records != RECORDS) and set(records) <= set(RECORDS)


def test_damage_is_remembered_until_its_segments_are_dropped(tmp_path):
    async def drop():
        log = opened(tmp_path)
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
        patch.setattr(log_module, "FORMAT", 5)
        patch.setitem(globals(), "WRITES_LATEST", True)
        write(tmp_path, BLOCKS)
    with pytest.raises(LaterFormat, match="format 5, which needs a later release"):
        replay(tmp_path)


def test_damage_before_the_tail_is_noticed_and_the_rest_is_kept(tmp_path):
    write(tmp_path, BLOCKS)
    spoil(tmp_path, b"three")
    assert replay(tmp_path) == ([b"one", b"two", b"four"], False)


@pytest.mark.parametrize("same_run", [False, True])
def test_an_earlier_segment_that_is_blank_from_any_sector_on_is_no_torn_tail(tmp_path, same_run):
    """The log's end is where a witness saw it, so only the segments can show this loss."""
    groups = [[noise(1200, n)] for n in range(6)]
    for run in [groups] if same_run else [groups[:1], groups[1:2], groups[2:]]:
        write(tmp_path / "log", run)
    found = {path: path.read_bytes() for path in sorted((tmp_path / "log").glob("*.log"))}
    written, cases = [path for path, data in found.items() if any(data)], 0
    for spoiled in written[:-1]:
        for start in range(0, len(found[spoiled].rstrip(b"\0")), blocks.SECTOR_BYTES):
            (folder := tmp_path / str(cases := cases + 1)).mkdir()
            for path, data in found.items():
                (folder / path.name).write_bytes(
                    data[:start].ljust(len(data), b"\0") if path == spoiled else data
                )
            assert not replay(folder)[1], (spoiled.name, start)
    assert cases >= 6


def test_damage_at_the_end_of_a_full_segment_is_no_torn_tail(tmp_path):
    write(tmp_path, [[b"aaa" + noise(3000)], [noise(3000)]])
    first = min(tmp_path.glob("*.log"))
    first.write_bytes(first.read_bytes().replace(b"aaa", b"???", 1))
    assert replay(tmp_path) == ([noise(3000)], False)


@pytest.mark.parametrize("missing", range(3))
def test_a_missing_segment_is_noticed(tmp_path, missing):
    records = [b"a", b"b", b"c"]
    for record in records:
        write(tmp_path, [[record]])
    sorted(tmp_path.glob("*.log"))[missing].unlink()
    del records[missing]
    write(tmp_path, [[b"d"]])
    assert replay(tmp_path) == ([*records, b"d"], False)


@pytest.mark.slow
def test_a_full_disk_confirms_nothing_until_there_is_room(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run():
        log, confirmed = opened(tmp_path), []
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


@pytest.mark.slow
@pytest.mark.parametrize("room", [0, 4096])
def test_so_does_one_that_copies_on_write_and_fills_within_a_block(tmp_path, monkeypatch, room):
    def pwrite(descriptor, data, at, real=os.pwrite):
        if not rooms or not (size := rooms.pop()):
            raise OSError(errno.ENOSPC, "No space left on device")
        return real(descriptor, data[:size], at)

    async def run():
        log, confirmed = opened(tmp_path), []
        log.append(b"first")
        await durable(log)
        with monkeypatch.context() as patch:
            patch.setattr(os, "pwrite", pwrite)
            log.append(record)
            log.when_durable(lambda: confirmed.append(True))
            async with asyncio.timeout(30):
                while "No space" not in (log.problem or ""):
                    await asyncio.sleep(0.01)
            assert not confirmed
        await durable(log)
        assert not log.problem

    rooms, record = [room], noise(50_000)
    asyncio.run(run())
    assert replay(tmp_path) == ([b"first", record], True)


def reuse_files(folder):
    """The last segment, in a file that held an earlier one: its path, and its bytes before its last block."""

    async def run():
        log = FileLog(folder, pytest.fail)
        log.use_latest_format()
        for number in range(3):
            log.append(noise(2900, number))
            await durable(log)
        log.drop_before(log.segment)
        while len(list(folder.glob("*.spare"))) < 2:
            await asyncio.sleep(0.01)
        inodes = {path.stat().st_ino for path in folder.glob("*.spare")}
        log.append(noise(600))
        await durable(log)
        before = (path := max(folder.glob("*.log"))).read_bytes()
        log.append(noise(1300))
        await durable(log)
        assert path.stat().st_ino in inodes and before[1024:3072].count(0) < 1000
        return path, before

    return asyncio.run(run())


@pytest.mark.slow
@pytest.mark.parametrize("lost", range(8))
def test_a_torn_block_in_a_reused_file_is_no_damage_and_old_blocks_stay_dead(tmp_path, lost):
    path, before = reuse_files(tmp_path)
    data = bytearray(path.read_bytes())
    for bit, at in enumerate(range(1024, 2560, 512)):
        if lost >> bit & 1:
            data[at : at + 512] = before[at : at + 512]
    path.write_bytes(data)
    write(tmp_path, [[b"later"]])
    assert replay(tmp_path) == ([noise(2900, 2), noise(600), *[noise(1300)] * (not lost), b"later"], True)


@pytest.mark.slow
def test_rot_in_a_reused_file_is_not_taken_for_a_torn_block(tmp_path):
    path, _ = reuse_files(tmp_path)
    data, segment, records = path.read_bytes(), int(path.stem), [noise(600), noise(1300)]
    for bit in range(8 * 3100):
        flipped = bytearray(data)
        flipped[bit // 8] ^= 1 << bit % 8
        found = blocks.read_segment(segment, bytes(flipped))
        assert found.is_damaged == (records_of(found) != records)
    for at in range(0, 2560, 512):
        assert blocks.read_segment(segment, data[:at] + noise(512, at + 9) + data[at + 512 :]).is_damaged


def test_a_log_changes_format_as_it_runs_and_never_changes_back(tmp_path):
    async def run(*steps):
        log = FileLog(tmp_path, pytest.fail)
        for step in steps:
            log.append(step) if step else log.use_latest_format()
            await durable(log)

    asyncio.run(run(b"a", None, b"b"))
    asyncio.run(run(b"c"))
    paths = sorted(tmp_path.glob("*.log"))
    assert [blocks.read_segment(int(path.stem), path.read_bytes()).format for path in paths] == [2, 4, 4]
    assert replay(tmp_path) == ([b"a", b"b", b"c"], True)


def test_a_disk_with_larger_sectors_is_written_through_the_page_cache(tmp_path, monkeypatch):
    def pwrite(descriptor, data, at):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT and (at | len(data)) % 4096:
            raise OSError(errno.EINVAL, "Invalid argument")
        return real(descriptor, data, at)

    real = os.pwrite
    monkeypatch.setattr(os, "pwrite", pwrite)
    write(tmp_path, BLOCKS)
    assert replay(tmp_path) == (RECORDS, True)


def test_replicas_with_the_same_records_do_not_all_start_a_new_file_together(tmp_path, monkeypatch, format):
    monkeypatch.setattr(log_writer, "SEGMENT_BYTES", 2**16)
    monkeypatch.setattr(log_writer, "LEAST_FILL", 0.8)
    monkeypatch.setattr(log_writer, "random", random.Random(1))
    blocks_in_first = set()
    for replica in "abc":
        (tmp_path / replica).mkdir()
        writer, count = log_writer.LogWriter(tmp_path / replica, 1, {}), 0
        while writer.segment == 1:
            writer.write(noise(400), 1, format)
            count += 1
        blocks_in_first.add(count)
    assert len(blocks_in_first) == 3


@pytest.mark.parametrize("size", [2**12, 2**20])
def test_blocks_are_compressed_from_format_3_on(tmp_path, size, format):
    write(tmp_path, [[record := (b"x" * 8 + bytes(56)) * (size // 64)]] * 2)
    ends = [blocks.read_segment(int(path.stem), path.read_bytes()).end for path in tmp_path.glob("*.log")]
    assert (sum(ends) < len(record)) == (format > 2)
    assert replay(tmp_path) == ([record] * 2, True)
