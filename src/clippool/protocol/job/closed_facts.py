"""The few facts about a closed job that are needed to vote on a late report.

Slow workers report for minutes after a job closes, so a replica caches many of these.
"""

import struct
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.rollouts import Layout
from clippool.model.shardset import ShardSet
from clippool.model.spec import Metric, Spec
from clippool.protocol._place import take_late
from clippool.protocol.messages import Append
from clippool.protocol.placement.partitions import PARTITION_SHIFT
from clippool.protocol.reports.redone import paint
from clippool.protocol.reports.singles import shards_of_cells
from clippool.protocol.reports.values import Closed

MAX_BYTES, BYTES_EACH, REDONE_WORKER_BYTES = 48 * 2**20, 600, 100
MAX_SPECS = 1000

_GATE_HEAD = struct.Struct("<QQ")  # its key, and its closing time in place of its table's base


class _Rules(msgspec.Struct):
    shards: int
    value_range: tuple[float, float] | None = None
    metrics: dict[str, Metric] | None = None
    task: str | None = None
    rollouts_per_shard: int | None = None
    max_rollouts_per_shard: int | None = None


class _Redone(msgspec.Struct):
    generation: int
    shards: msgspec.Raw
    rollouts: msgspec.Raw = msgspec.Raw(b"[]")
    reopened: msgspec.Raw = msgspec.Raw(b"[]")


class _Fates(msgspec.Struct):
    """Ranges stay as JSON, since an object for each of 500,000 would hold up the event loop."""

    missing: msgspec.Raw
    skipped: msgspec.Raw = msgspec.Raw(b"[]")
    partial: msgspec.Raw = msgspec.Raw(b"[]")
    redone: list[_Redone] = []


class _Body(msgspec.Struct):
    id: str
    spec: _Rules
    result: _Fates
    owner: str | None = None


_decode = msgspec.json.Decoder(_Body).decode


def _ranges_in(json: msgspec.Raw) -> NDArray[np.int64]:
    text = bytes(json).translate(None, b"[] \t\r\n")
    return np.fromstring(text, np.int64, sep=",").reshape(-1, 2)


def _edges_of(fates: _Fates) -> bytes:
    ranges = _ranges_in(fates.missing)
    if len(fates.skipped) > len(b"[]"):
        ranges = np.sort(np.concatenate([ranges, _ranges_in(fates.skipped)]), axis=0)  # none overlap
    ranges[:, 1] += 1
    return ranges.astype(np.int32).tobytes()


def _partial_edges(fates: _Fates) -> bytes:
    if len(fates.partial) <= len(b"[]"):
        return b""
    return np.add(_ranges_in(fates.partial), (0, 1)).astype(np.int32).tobytes()


def _are_within(edges: bytes | memoryview, shards: NDArray[np.uint32]) -> NDArray[np.int64]:
    return np.frombuffer(edges, np.uint32).searchsorted(shards, "right") & 1


def _floors_of(redone: list[tuple[int, msgspec.Raw]], ids: int) -> bytes:
    """Where each run of ids with one floor starts, and then those floors. The ids bound its size."""
    if not redone:
        return b""
    floors = np.zeros(ids + 1, np.uint32)
    for generation, ranges in redone:
        paint(floors, ShardSet.of_edges(_ranges_in(ranges)), generation)
    starts = np.flatnonzero(np.diff(floors, prepend=-1))
    return np.array([starts, floors[starts]], np.uint32).tobytes()


def _floors_at(packed: bytes, ids: NDArray[np.int64]) -> NDArray[np.int64]:
    starts, floors = np.frombuffer(packed, np.uint32).reshape(2, -1)
    found: NDArray[np.int64] = floors[starts.searchsorted(ids.astype(np.uint32), "right") - 1].astype(
        np.int64
    )
    return found


class ClosedFacts(msgspec.Struct, frozen=True, gc=False):
    id: str
    closed_ms: int
    spec: Spec  # with only the fields that validate a report
    gate: bytes  # and then its `edges`
    edges_at: int
    redone: bytes  # as `_floors_of` gives it
    redone_rollouts: bytes  # the same, by their numbers
    reopened: bytes  # the same, for the whole reports of their shards
    partial: bytes  # as `edges`, for the shards that had only some of their single rollouts
    owner: str | None
    format: int
    fence_ns: int
    is_deleted: bool
    outdated: dict[int, int]  # as in `Closed`

    def is_past(self, frame: Append) -> bool:
        """Whether the frame's sender may have had its answer before the job closed. See `fences`."""
        return 0 < frame.sent_ns <= self.fence_ns

    @property
    def edges(self) -> memoryview:
        """Where runs of missing shards start and stop."""
        return memoryview(self.gate)[self.edges_at :].cast("i")

    @property
    def late_detail(self) -> str:
        return f"job {self.id} closed without this shard"

    def is_missing(self, shard: int) -> bool:
        return bool(bisect_right(self.edges, shard) % 2)

    def are_missing(self, shards: NDArray[np.uint32]) -> NDArray[np.int64]:
        return _are_within(self.edges, shards)

    def are_partial(self, shards: NDArray[np.uint32]) -> NDArray[np.int64]:
        return _are_within(self.partial, shards)

    def floor(self, shard: int) -> int:
        """The least generation that is not void."""
        return int(self.floors(np.array([shard], np.uint32))[0]) if self.redone else 0

    def floors(self, cells: NDArray[np.uint32]) -> NDArray[np.int64]:
        """Only for a job that had a redo."""
        layout = Layout.of(self.spec)
        floors = _floors_at(self.redone, shards_of_cells(layout, cells))
        if self.redone_rollouts:
            numbers = np.where(cells < layout.shards, layout.rollouts, cells.astype(np.int64) - layout.shards)
            floors = np.maximum(floors, _floors_at(self.redone_rollouts, numbers))
        if self.reopened:
            shards = cells.astype(np.int64).clip(max=layout.shards)
            floors = np.maximum(floors, _floors_at(self.reopened, shards))
        return floors

    @property
    def size_bytes(self) -> int:
        parts = self.gate, self.redone, self.redone_rollouts, self.reopened, self.partial
        return BYTES_EACH + sum(map(len, parts)) + REDONE_WORKER_BYTES * len(self.outdated)


class FactsCache:
    """`gate_of` packs the gate that a job with that spec, format and owner would have if it were open."""

    def __init__(
        self, closed: Callable[[int], Closed | None], gate_of: Callable[[Spec, int, str | None], bytes]
    ) -> None:
        self._closed, self._gate_of = closed, gate_of
        self._facts_cache: OrderedDict[int, ClosedFacts] = OrderedDict()
        self._gates: dict[int, tuple[bytes, str]] = {}  # with the detail of a late report's refusal
        self._rules: dict[bytes, tuple[Spec, bytes]] = {}
        self._size_bytes = self.highest_fence_ns = 0

    def get(self, key: int) -> ClosedFacts | None:
        if (facts := self._facts_cache.get(key)) or not (closed := self._closed(key)):
            return facts
        body = _decode(closed.body)
        spec, rules = self._rules_of(body, closed.format)
        head = _GATE_HEAD.pack(key, closed.closed_ms) + rules
        redone = body.result.redone
        singly = [(one.generation, one.rollouts) for one in redone if len(one.rollouts) > len(b"[]")]
        reopened = [(one.generation, one.reopened) for one in redone if len(one.reopened) > len(b"[]")]
        facts = self._facts_cache[key] = ClosedFacts(
            body.id,
            closed.closed_ms,
            spec,
            head + _edges_of(body.result),
            len(head),
            _floors_of([(one.generation, one.shards) for one in redone], spec.shards),
            _floors_of(singly, Layout.of(spec).rollouts) if singly else b"",
            _floors_of(reopened, spec.shards) if reopened else b"",
            _partial_edges(body.result),
            body.owner,
            closed.format,
            closed.fence_ns,
            closed.is_deleted,
            closed.outdated,
        )
        self.highest_fence_ns = max(self.highest_fence_ns, closed.fence_ns)
        if not facts.redone and not facts.is_deleted:
            self._gates[key] = facts.gate, facts.late_detail
        self._size_bytes += facts.size_bytes
        while self._size_bytes > MAX_BYTES:
            oldest, dropped = self._facts_cache.popitem(last=False)
            self._gates.pop(oldest, None)
            self._size_bytes -= dropped.size_bytes
        return facts

    def discard(self, key: int) -> None:
        if facts := self._facts_cache.pop(key, None):
            self._gates.pop(key, None)
            self._size_bytes -= facts.size_bytes

    def _rules_of(self, body: _Body, format: int) -> tuple[Spec, bytes]:
        if len(self._rules) > MAX_SPECS:
            self._rules.clear()
        if not (rules := self._rules.get(name := msgspec.msgpack.encode((body.spec, format, body.owner)))):
            spec = Spec(deadline_s=1, **msgspec.structs.asdict(body.spec))
            rules = self._rules[name] = spec, self._gate_of(spec, format, body.owner)[_GATE_HEAD.size :]
        return rules

    def take_late(
        self, frame: Append, places: list[int], kind: int, epochs: list[int]
    ) -> tuple[list[str | None], bytes, bytes, bytes]:
        """Of the rows at `places`, take those that fit the gate of a missing shard, in one native call.

        Gives a detail for each place, which is None if it was not taken, and the columns of `LateRows`.
        """
        if 0 < frame.sent_ns <= self.highest_fence_ns:  # a gate has no fence
            return [None] * len(places), b"", b"", b""
        known = len(frame.metrics) or 1, self._gates, epochs, PARTITION_SHIFT
        given = places, frame.rows, frame.workers, frame.teams
        return take_late(*known, *given, kind, frame.assigned, frame.version)
