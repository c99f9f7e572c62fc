"""The fixture is a log that etcd 3.4.16 wrote. Its member then gave the id, term and index below."""

import random
from pathlib import Path

import pytest

from clippool.node import wal

WRITTEN = (Path(__file__).parents[1] / "fixtures" / "etcd-3.4.wal").read_bytes()
POSITION, MEMBER_ID = (3, 20), 16875844805681097046


@pytest.fixture
def read(tmp_path):
    def read(*segments):
        (tmp_path / "member/wal").mkdir(parents=True, exist_ok=True)
        for number, content in enumerate(segments):
            (tmp_path / f"member/wal/{number:016x}-{0:016x}.wal").write_bytes(content)
        return wal.read(tmp_path)

    return read


def test_an_empty_folder_has_no_log(read):
    assert read() == wal.Log()


@pytest.mark.parametrize("later", [[], [b""], [WRITTEN[:16]]])
def test_a_clean_log_reads_as_etcd_said_even_before_a_new_segment(read, later):
    log = read(WRITTEN + bytes(200_000), *later)
    assert log == wal.Log(POSITION, MEMBER_ID)


@pytest.mark.parametrize("read_bytes", [1, 7, 200])
def test_frames_may_span_reads(read, monkeypatch, read_bytes):
    monkeypatch.setattr(wal, "READ_BYTES", read_bytes)
    assert read(WRITTEN + bytes(100)) == wal.Log(POSITION, MEMBER_ID)


def test_a_log_cut_anywhere_is_torn_and_never_damaged(read):
    logs = [read(WRITTEN[:size] + bytes(1000)) for size in range(16, len(WRITTEN) + 7, 7)]
    positions = [log.position for log in logs]
    assert positions == sorted(positions)
    assert {index for _, index in positions} == set(range(POSITION[1] + 1))
    assert not any(log.damaged for log in logs)


def test_an_unwritten_sector_is_torn_even_if_later_ones_were_written(read):
    log = read(WRITTEN[:2048] + bytes(512) + WRITTEN[2560:])
    assert log.bad_tail and log.position < POSITION and not log.damaged


def test_spoiled_bytes_before_other_entries_are_damage(read):
    draw = random.Random(0)
    for at in range(0, len(WRITTEN) // 2, 13):
        log = read(WRITTEN[:at] + draw.randbytes(16) + WRITTEN[at + 16 :])
        assert log.damaged and log.position < POSITION


def test_cutting_a_bad_tail_leaves_a_clean_log(read):
    wal.cut_bad_tail(read(WRITTEN + random.Random(0).randbytes(500)))
    assert read() == wal.Log(POSITION, MEMBER_ID)
