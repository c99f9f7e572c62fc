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


def test_a_record_of_an_unknown_type_is_never_cut_off_as_a_torn_tail(read):
    at = WRITTEN.rindex(b"\x08\x02\x10", 0, WRITTEN.rindex(b"\x08\x03\x10"))
    log = read(WRITTEN[: at + 1] + b"\x06" + WRITTEN[at + 2 :])
    assert (log.unknown_type, log.damaged, log.bad_tail) == (6, True, None)


def test_no_flipped_bit_makes_the_log_seem_longer_or_stops_the_reader(read):
    draw = random.Random(0)
    for at in range(0, len(WRITTEN), 3):
        flipped = WRITTEN[:at] + bytes([WRITTEN[at] ^ 1 << draw.randrange(8)]) + WRITTEN[at + 1 :]
        log = read(flipped)
        assert log.damaged or log.position <= POSITION, at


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
