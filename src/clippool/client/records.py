"""Packed reports as the client queues and sends them: `model.report.packed`, with their metrics' names.

A record is a packed report, and then its encoded `Provenance`, if it has one. That is padded to one of a few
sizes, so that the records of a batch are all alike in size. A single rollout's record is the same, but
begins as `wire.rollouts.packed_outcome`. Both begin with the job's key, shard, attempt and generation.
"""

import struct
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import repeat
from operator import itemgetter
from typing import NamedTuple, TypeVar

import msgspec

from clippool.client.names import job_name
from clippool.model.provenance import Provenance
from clippool.model.report import PACKED, packed
from clippool.model.rollouts import ReportedRollout
from clippool.wire.rollouts import unpack
from clippool.wire.stream import Records, Rollouts

T = TypeVar("T")

Metrics = tuple[str, ...]  # sorted, or empty for the one unnamed metric

_PLAIN = packed(1)
_IDS_BYTES = 16  # job, shard and attempt lead both layouts
_METRIC_BYTES, _SCORE_BYTES = 24, 8
_HEAD_BYTES = _PLAIN.size - _METRIC_BYTES
_MIN_PROVENANCE_BYTES, _MIN_ROLLOUT_PROVENANCE_BYTES = 256, 64
_END = b"\1"  # of a provenance, before the zeros that pad it

_decode_provenances = msgspec.msgpack.Decoder(list[Provenance]).decode
_LONG_ARRAY = struct.Struct(">BI")  # in MessagePack: 0xDD, and the number of its items


class Source(NamedTuple):
    """What the reports of one batch have in common."""

    worker: str
    metrics: Metrics
    unscored_of: str = ""  # as in `wire.stream.Records`
    are_moved: bool = False  # the same. In a spool, only the name of a file of refused reports has it
    provenance_bytes: int = 0  # at the end of each record
    are_rollouts: bool = False

    @property
    def record_bytes(self) -> int:
        each = _SCORE_BYTES if self.are_rollouts else _METRIC_BYTES
        return _HEAD_BYTES + each * (len(self.metrics) or 1) + self.provenance_bytes


def record_bytes(metrics: Metrics) -> int:
    """Of a record with no provenance."""
    return Source("", metrics).record_bytes


def padded(provenance: Provenance) -> bytes:
    encoded = msgspec.msgpack.encode(provenance) + _END
    return encoded.ljust(max(1 << (len(encoded) - 1).bit_length(), _MIN_PROVENANCE_BYTES), b"\0")


def with_uris(records: bytes, source: Source, uris: list[str]) -> tuple[bytes, Source]:
    """Single rollouts' records that have no provenance, each with its uri. All are padded to the longest."""
    start = msgspec.msgpack.encode(Provenance(source.worker, uri="?")).removesuffix(b"\xa1?")
    ends = list(map(bytes.__add__, map(msgspec.msgpack.Encoder().encode, uris), repeat(_END)))
    size = max(1 << (len(start) + max(map(len, ends)) - 1).bit_length(), _MIN_ROLLOUT_PROVENANCE_BYTES)
    pack = struct.Struct(f"{source.record_bytes}s{len(start)}s{size - len(start)}s").pack
    joined = b"".join(map(pack, _parts(records, f"{source.record_bytes}s"), repeat(start), ends))
    return joined, source._replace(provenance_bytes=size)


def _parts(records: bytes, layout: str) -> Iterator[bytes]:
    """Of each record, the one field that this `struct` layout does not skip."""
    return map(itemgetter(0), struct.iter_unpack(layout, records))


def with_provenance(records: bytes, source: Source, provenance: Provenance | None) -> tuple[bytes, Source]:
    """Records that have none, each with this provenance."""
    if provenance is None:
        return records, source
    tail = padded(provenance)
    joined = b"".join([record + tail for record in each_record(records, source)])
    return joined, source._replace(provenance_bytes=len(tail))


def without_provenance(records: bytes, source: Source) -> bytes:
    if not source.provenance_bytes:
        return records
    return b"".join(
        _parts(records, f"{source.record_bytes - source.provenance_bytes}s{source.provenance_bytes}x")
    )


def provenances_in(records: bytes, source: Source) -> list[Provenance]:
    tails = _parts(records, f"{source.record_bytes - source.provenance_bytes}x{source.provenance_bytes}s")
    encoded = map(itemgetter(0), map(bytes.rpartition, tails, repeat(_END)))
    return _decode_provenances(
        _LONG_ARRAY.pack(0xDD, len(records) // source.record_bytes) + b"".join(encoded)
    )


def message_of(records: bytes, source: Source) -> Records:
    worker = provenances_in(records, source) if source.provenance_bytes else source.worker
    kind, rows = Rollouts if source.are_rollouts else Records, without_provenance(records, source)
    return kind(0, worker, rows, source.metrics, source.unscored_of, source.are_moved)


def rollouts_in(records: bytes, source: Source) -> list[ReportedRollout]:
    return unpack(message_of(records, source), job_name)


def pick(records: bytes, source: Source, indexes: Iterable[int]) -> bytes:
    size = source.record_bytes
    return b"".join([records[index * size : (index + 1) * size] for index in indexes])


def each_record(records: bytes, source: Source) -> list[bytes]:
    size = source.record_bytes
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


def by_job(records: bytes, source: Source) -> dict[int, bytearray]:
    """The records under each job's key."""
    size, split = source.record_bytes, dict[int, bytearray]()
    for at in range(0, len(records), size):
        key = int.from_bytes(records[at : at + 8], "little")
        split.setdefault(key, bytearray()).extend(records[at : at + size])
    return split


def readdressed(records: bytes, source: Source, key: int | None, generation: int | None) -> bytes:
    """The same reports for another job, or of another generation. None leaves each its own."""
    layout = struct.Struct(f"<QIII{source.record_bytes - _IDS_BYTES - 4}s")
    return b"".join(
        layout.pack(key or job, shard, attempt, own if generation is None else generation, *rest)
        for job, shard, attempt, own, *rest in layout.iter_unpack(records)
    )
