"""etcd 3.4.16 and 3.5.30 wrote the fixtures. Each member then gave the id, term and index below."""

import random
from pathlib import Path

import pytest

from clippool.node.etcd import etcd_versions, wal

POSITION, MEMBER_IDS = (3, 20), {4: 16875844805681097046, 5: 10276657743932975437}
COMMITTED = {4: 18, 5: 20}  # etcd writes a commit index out only with its next entry, or when it stops
LEDGER_IDS = {4: 945088297933536423, 5: 14841639068965178418}


def whole(minor):
    return wal.Log(POSITION, MEMBER_IDS[minor], committed=COMMITTED[minor], ledger_id=LEDGER_IDS[minor])


@pytest.fixture(params=range(etcd_versions.OLDEST[1], etcd_versions.NEWEST_RUN[1] + 1))
def minor(request):
    """Every series that has been run needs a fixture."""
    return request.param


@pytest.fixture
def written(minor):
    return (Path(__file__).parents[1] / "fixtures" / f"etcd-3.{minor}.wal").read_bytes()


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


@pytest.mark.parametrize("later", [[], [0], [16]])
def test_a_clean_log_reads_as_etcd_said_even_before_a_new_segment(read, written, minor, later):
    log = read(written + bytes(200_000), *(written[:size] for size in later))
    assert log == whole(minor)


def test_a_record_of_an_unknown_type_is_never_cut_off_as_a_torn_tail(read, written):
    at = written.rindex(b"\x08\x02\x10", 0, written.rindex(b"\x08\x03\x10"))
    log = read(written[: at + 1] + b"\x06" + written[at + 2 :])
    assert (log.unknown_type, log.damaged, log.bad_tail) == (6, True, None)


@pytest.mark.slow
def test_no_flipped_bit_makes_the_log_seem_longer_or_stops_the_reader(read, written):
    draw = random.Random(0)
    for at in range(0, len(written), 3):
        flipped = written[:at] + bytes([written[at] ^ 1 << draw.randrange(8)]) + written[at + 1 :]
        log = read(flipped)
        assert log.damaged or log.position <= POSITION, at


@pytest.mark.slow
def test_a_log_cut_anywhere_is_torn_and_never_damaged(read, written):
    logs = [read(written[:size] + bytes(1000)) for size in range(16, len(written) + 7, 7)]
    positions = [log.position for log in logs]
    assert positions == sorted(positions)
    assert {index for _, index in positions} == set(range(POSITION[1] + 1))
    assert not any(log.damaged for log in logs)


def test_an_unwritten_sector_is_torn_even_if_later_ones_were_written(read, written):
    log = read(written[:2048] + bytes(512) + written[2560:])
    assert log.bad_tail and log.position < POSITION and not log.damaged


def test_spoiled_bytes_before_other_entries_are_damage(read, written):
    draw = random.Random(0)
    for at in range(0, len(written) // 2, 13):
        log = read(written[:at] + draw.randbytes(16) + written[at + 16 :])
        assert log.damaged and log.position < POSITION


def test_cutting_a_bad_tail_leaves_a_clean_log(read, written, minor):
    wal.cut_bad_tail(read(written + random.Random(0).randbytes(500)))
    assert read() == whole(minor)


def test_an_end_is_followed_through_writes_and_segments_and_no_shorter_log_reaches_it(
    read, written, tmp_path
):
    ends = [None]
    for size in *range(1000, len(written), 333), len(written):
        log = read(written[:size] + bytes(1000))
        ends.append(wal.end_after(tmp_path, ends[-1]))
        assert ends[-1] == wal.end_after(tmp_path, None)
        assert all(wal.reaches(tmp_path, log, end) for end in ends[1:])
    assert not wal.reaches(tmp_path, read(written[: ends[-1].start] + bytes(1000)), ends[-1])
    read(written[: ends[-1].stop], written[:16] + bytes(1000))
    assert wal.end_after(tmp_path, ends[1]).segment > ends[1].segment
