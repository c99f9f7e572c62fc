"""A closed job's counted reports as the columns that the estimator reads, for the SDK to compare jobs by."""

from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.analysis.evaluation import Counted
from clippool.pooling.provenances import LOST, Provenances, Ragged
from clippool.stopping import Scores

PART_BYTES = 2**18

# The columns of `Scores` and then the samples, as they are sent and held. The rest is for `Provenances`.
_FIGURES = ("<u4", np.int64), ("<f8", np.float64), ("<u8", np.uint64), ("<i8", np.int64), ("<u8", np.uint64)
_SIZES, _WORKERS = ("<u4", np.intp), ("<i4", np.intp)
_LISTED = ("<f8", np.float64), ("<f4", np.float32), _WORKERS, _WORKERS, (LOST, LOST)


class _Head(msgspec.Struct, gc=False):
    """It comes after its own size, and before the columns."""

    lengths: list[int]  # of each column. -1 repeats the one that is two before it
    metrics: int
    workers: dict[int, str]
    names: list[str] | None  # of the `Provenances`, if it has any


def _kinds(has_provenance: bool) -> list[tuple[Any, Any]]:
    listed = [("<u8", np.uint64), *(kind for own in _LISTED for kind in (_SIZES, own))]
    return [*_FIGURES, *listed * has_provenance]


def pack(scores: Scores, workers: dict[int, str], samples: NDArray[np.uint64]) -> Iterator[bytes]:
    """A small part at a time."""
    given, columns = scores.provenance, [*scores[:-1], samples]
    if given is not None:
        columns += [given.keys, *(column for own in given.columns for column in own)]
    lengths = [-1 if at > 1 and one is columns[at - 2] else one.size for at, one in enumerate(columns)]
    head = _Head(lengths, scores.values.shape[1], workers, None if given is None else list(given.names))
    yield len(packed := msgspec.msgpack.encode(head)).to_bytes(8, "little") + packed
    for column, length, (sent, _) in zip(columns, lengths, _kinds(given is not None), strict=True):
        flat, step = column.ravel(), PART_BYTES // np.dtype(sent).itemsize
        for start in range(0, length, step):
            yield flat[start : start + step].astype(sent, copy=False).tobytes()


def unpack(body: bytes) -> Counted:
    start = 8 + int.from_bytes(body[:8], "little")
    head, columns = msgspec.msgpack.decode(body[8:start], type=_Head), list[Any]()
    for length, (sent, held) in zip(head.lengths, _kinds(head.names is not None), strict=True):
        columns.append(columns[-2] if length < 0 else np.frombuffer(body, sent, length, start).astype(held))
        start += max(length, 0) * np.dtype(sent).itemsize
    shard, values, worker, unscored, samples, *rest = columns
    given = (
        None if head.names is None else Provenances(head.names, rest[0], *map(Ragged, rest[1::2], rest[2::2]))
    )
    scores = Scores(shard, values.reshape(-1, head.metrics, 3), worker, unscored, given)
    return Counted(scores, head.workers.__getitem__, samples)
