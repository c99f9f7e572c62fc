"""The few facts about a closed job that are needed to vote on a late report.

Slow workers report for minutes after a job closes, so a replica caches many of these.
"""

from array import array
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from itertools import chain

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.codec import decode_extra
from clippool.model.result import Redone
from clippool.model.spec import Metric, Spec
from clippool.protocol.values import Closed

MAX_BYTES, BYTES_EACH = 48 * 2**20, 400
MAX_SPECS = 1000


class _Rules(msgspec.Struct):
    shards: int
    value_range: tuple[float, float] | None = None
    metrics: dict[str, Metric] | None = None
    task: str | None = None


class _Fates(msgspec.Struct):
    missing: list[tuple[int, int]]
    skipped: list[tuple[int, int]] = []
    redone: list[Redone] = []


class _Body(msgspec.Struct):
    id: str
    spec: _Rules
    result: _Fates
    owner: str | None = None


_decode = msgspec.json.Decoder(_Body, dec_hook=decode_extra).decode


def _edges_of(ranges: Iterable[Sequence[int]]) -> bytes:
    return array("i", chain.from_iterable((first, last + 1) for first, last in ranges)).tobytes()


def _are_within(edges: bytes, shards: NDArray[np.uint32]) -> NDArray[np.int64]:
    return np.frombuffer(edges, np.uint32).searchsorted(shards, "right") & 1


class Outline(msgspec.Struct, frozen=True, gc=False):
    id: str
    closed_ms: int
    spec: Spec  # with only the fields that validate a report
    edges: bytes  # where runs of missing shards start and stop, as int32
    redone: tuple[Redone, ...]
    owner: str | None
    format: int

    def is_missing(self, shard: int) -> bool:
        return bool(bisect_right(memoryview(self.edges).cast("i"), shard) % 2)

    def are_missing(self, shards: NDArray[np.uint32]) -> NDArray[np.int64]:
        return _are_within(self.edges, shards)

    def floor(self, shard: int) -> int:
        """The least generation that is not void."""
        return max((one.generation for one in self.redone if shard in one.shards), default=0)

    def floors(self, shards: NDArray[np.uint32]) -> NDArray[np.int64]:
        floors = np.zeros(len(shards), np.int64)
        for one in self.redone:
            floors = np.maximum(floors, one.generation * _are_within(_edges_of(one.shards.ranges), shards))
        return floors

    @property
    def size_bytes(self) -> int:
        return BYTES_EACH + len(self.edges) + sum(100 * one.shards.range_count for one in self.redone)


class Outlines:
    def __init__(self, closed: Callable[[int], Closed | None]) -> None:
        self._closed = closed
        self._outlines: OrderedDict[int, Outline] = OrderedDict()
        self._specs: dict[bytes, Spec] = {}
        self._size_bytes = 0

    def get(self, key: int) -> Outline | None:
        if (outline := self._outlines.get(key)) or not (closed := self._closed(key)):
            return outline
        body = _decode(closed.body)
        outline = Outline(
            body.id,
            closed.closed_ms,
            self._spec(body.spec),
            _edges_of(sorted(body.result.missing + body.result.skipped)),
            (*body.result.redone,),
            body.owner,
            closed.format,
        )
        self._outlines[key] = outline
        self._size_bytes += outline.size_bytes
        while self._size_bytes > MAX_BYTES:
            self._size_bytes -= self._outlines.popitem(last=False)[1].size_bytes
        return outline

    def _spec(self, rules: _Rules) -> Spec:
        if len(self._specs) > MAX_SPECS:
            self._specs.clear()
        if not (spec := self._specs.get(name := msgspec.msgpack.encode(rules))):
            spec = self._specs[name] = Spec(deadline_s=1, **msgspec.structs.asdict(rules))
        return spec
