"""Packed reports as the client queues and sends them: `model.report.packed`, with their metrics' names."""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple, TypeVar

from clippool.model.report import PACKED, packed

T = TypeVar("T")

Metrics = tuple[str, ...]  # sorted, or empty for the one unnamed metric

_PLAIN = packed(1)
_IDS_BYTES = 16  # job, shard and attempt lead both layouts
_METRIC_BYTES = 24
_HEAD_BYTES = _PLAIN.size - _METRIC_BYTES


class Source(NamedTuple):
    """What the reports of one batch have in common."""

    worker: str
    metrics: Metrics
    unscored_of: str = ""  # as in `wire.stream.Records`
    are_moved: bool = False  # the same. In a spool, only the name of a file of refused reports has it


def record_bytes(metrics: Metrics) -> int:
    return _HEAD_BYTES + _METRIC_BYTES * (len(metrics) or 1)


def pick(records: bytes, metrics: Metrics, indexes: Iterable[int]) -> bytes:
    size = record_bytes(metrics)
    return b"".join([records[index * size : (index + 1) * size] for index in indexes])


def each_record(records: bytes, metrics: Metrics) -> list[bytes]:
    size = record_bytes(metrics)
    return [records[at : at + size] for at in range(0, len(records), size)]


def take_one(counts: Counter[T], item: T) -> bool:
    """False if there is none."""
    if (count := counts.pop(item, 0)) > 1:
        counts[item] = count - 1
    return count > 0


def records_of_rows(rows: bytes) -> bytes:
    """From `PACKED`, which has no generation, unscored or sample."""
    zeros, size = bytes(_HEAD_BYTES - _IDS_BYTES), PACKED.size
    starts = range(0, len(rows), size)
    return b"".join([rows[at : at + _IDS_BYTES] + zeros + rows[at + _IDS_BYTES : at + size] for at in starts])


def rows_of_records(records: bytes, metrics: Metrics) -> bytes:
    """As `PACKED`, with the values of the first column."""
    starts, end = range(0, len(records), record_bytes(metrics)), _PLAIN.size
    return b"".join([records[at : at + _IDS_BYTES] + records[at + _HEAD_BYTES : at + end] for at in starts])


def by_job(records: bytes, metrics: Metrics) -> dict[int, bytearray]:
    """The records under each job's key."""
    size, split = record_bytes(metrics), dict[int, bytearray]()
    for at in range(0, len(records), size):
        key = int.from_bytes(records[at : at + 8], "little")
        split.setdefault(key, bytearray()).extend(records[at : at + size])
    return split


def readdressed(records: bytes, metrics: Metrics, key: int | None, generation: int | None) -> bytes:
    """The same reports for another job, or of another generation. None leaves each its own."""
    layout = packed(len(metrics) or 1)
    return b"".join(
        layout.pack(key or job, shard, attempt, own if generation is None else generation, *rest)
        for job, shard, attempt, own, *rest in layout.iter_unpack(records)
    )
