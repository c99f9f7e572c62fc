"""Release 0.3's jobs and reports, and what they are today. Each is msgpack after a byte for its format."""

import hashlib
import zlib
from datetime import datetime
from functools import cached_property
from typing import TypeVar

import msgspec
import numpy as np

from clippool.model.codec import decode_extra, to_json
from clippool.model.job import Job
from clippool.model.rows import Rows
from clippool.model.shardset import ShardSet
from clippool.model.spec import StoredSpec, key_of
from clippool.protocol.job.outcome import summary_of
from clippool.protocol.reports.values import Closed, Entry, Reports, row_dtype
from clippool.storage.old_rows import FOLD_BAND, FOLD_LIMIT, ROW

FORMAT = b"\x01"

T = TypeVar("T")


def load(stored: bytes, kind: type[T]) -> T:
    """Raises `ValueError`."""
    if stored[:1] != FORMAT:
        raise ValueError("it is not in the format of release 0.3")
    return msgspec.msgpack.decode(memoryview(stored)[1:], type=kind)


class OldReports(msgspec.Struct, array_like=True, tag="Reports"):
    rows: bytes  # as `ROW`, in shard order
    names: dict[int, str]
    stamps: bytes = b""

    @property
    def array(self) -> Rows:
        return np.frombuffer(self.rows, ROW)

    def digest(self) -> bytes:
        return hashlib.sha256(self.rows).digest()

    def are_sound(self, digest: bytes) -> bool:
        """Checks the rows against the digest, and the names against their keys, since the digest omits
        names."""
        return (
            self.digest() == digest
            and self.names.keys() >= set(self.array["worker"].tolist())
            and all(worker == (key_of(name) if name else 0) for worker, name in self.names.items())
        )

    def upgraded(self) -> Reports:
        old = self.array
        rows = np.zeros(len(old), row_dtype(1))
        for name in ("shard", "attempt", "worker"):
            rows[name] = old[name]
        folded = (old["n"] >= FOLD_BAND) & (old["n"] < FOLD_BAND + FOLD_LIMIT**2)
        rows["unscored"], scored = np.divmod(np.where(folded, old["n"] - FOLD_BAND, 0), FOLD_LIMIT)
        for column, values in enumerate(
            (old["estimate"], old["precision"], np.where(folded, scored, old["n"]))
        ):
            rows["values"][:, 0, column] = values
        return Reports(rows.tobytes(), dict(self.names), 1, self.stamps)


def sound_reports(stored: bytes | None, digest: bytes) -> OldReports | None:
    try:
        reports = load(stored or b"", OldReports)
    except ValueError:
        return None
    return reports if reports.are_sound(digest) else None


class OldSlot(msgspec.Struct, frozen=True, array_like=True):
    reducer: str
    incarnation: int  # of the process that held the slot; 0 if none had
    since: int = 0  # the epoch in which the slot last changed
    blank: bool = False  # it began without the reports that the slot's previous holder had saved


class OldEntry(msgspec.Struct, frozen=True):
    id: str
    spec: msgspec.Raw
    accepted_ms: int
    nonce: int
    slots: tuple[OldSlot, ...]
    format: int = 1

    def upgraded(self) -> Entry:
        return Entry(self.id, StoredSpec(bytes(self.spec), self.format), self.accepted_ms, self.nonce)


def _unpack_shards(_code: int, data: memoryview) -> ShardSet:
    return ShardSet.of_sorted(np.unpackbits(np.frombuffer(zlib.decompress(data), np.uint8)).nonzero()[0])


class OldClosed(msgspec.Struct, frozen=True, dict=True):
    packed: bytes  # the `Job`, with long sets of shards as compressed bitmaps
    digest: bytes
    reducers: list[str]  # those that sealed it
    closed_ms: int
    nonce: int
    format: int = 1

    @cached_property
    def job(self) -> Job:
        return msgspec.msgpack.decode(self.packed, type=Job, ext_hook=_unpack_shards, dec_hook=decode_extra)

    def upgraded(self, reports: Reports | None) -> Closed:
        """The body stays the bytes that 0.3 served. If the reports are gone, the old digest is kept."""
        body = to_json(msgspec.msgpack.decode(self.packed, ext_hook=_unpack_shards))
        accepted_ms = round(datetime.fromisoformat(self.job.accepted_at).timestamp() * 1000)
        workers = sorted(reports.names) if reports and self.job.spec.task else []
        return Closed(
            body=body,
            summary_json=to_json(summary_of(self.job)),
            digest=reports.digest() if reports else self.digest,
            accepted_ms=accepted_ms,
            closed_ms=self.closed_ms,
            nonce=self.nonce,
            workers=np.array(workers, np.uint64).tobytes(),
            format=self.format,
        )
