"""What a job's registers decide, and its reports as replicas hold them. These are stored as they are sent.

Each is a map of named fields, so a later release can add some.
"""

import hashlib
from collections.abc import Iterator, Mapping, Sequence
from functools import cache, cached_property
from itertools import accumulate, islice

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr, replace
from numpy.typing import NDArray

from clippool.model.censoring import Redos
from clippool.model.codec import decode_extra
from clippool.model.draws import Draws
from clippool.model.job import Job, JobSummary
from clippool.model.note import Checkpoints
from clippool.model.provenance import PROVENANCE_FORMAT, LostDraw, Source, extra_bytes
from clippool.model.rows import Rows, report_dtype
from clippool.model.shardset import ShardSet
from clippool.model.spec import FORMAT, PLAN_FORMAT, Spec, StoredSpec, key_of
from clippool.protocol.reports.leaves import for_digest
from clippool.protocol.reports.many_sources import as_dict
from clippool.protocol.reports.names import names_of
from clippool.protocol.reports.uris import in_sources, text_bytes, uris_at

CONFLICTING = 1 << 31  # set in `attempt` once reports of the shard have differed
SLICE_BYTES = 2**20  # of reports. More are copied, logged and sent in slices, so that no other job waits long
SAMPLED_SOURCES = 32  # to estimate the size of a set's provenance, which may be a million records

_NO_DRAWS = Draws()

Losses = dict[int, list[LostDraw]]  # by shard. See `reruns.losses_listed_in`


@cache
def row_dtype(metrics: int) -> np.dtype[np.void]:
    """A packed report, with its source's key in place of its job's."""
    packed = report_dtype(metrics)
    return np.dtype([("worker" if name == "job" else name, packed[name]) for name in packed.names or ()])


def _unpickled(rest: bytes, *columns: bytes) -> "Reports":
    return msgspec.msgpack.decode(rest, type=Reports).with_columns(columns)


class Reports(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """At most one row for each cell, in order. `fold.folded` makes reports of the single rollouts."""

    rows: bytes = b""  # as `row_dtype(metrics)`
    names: Mapping[int, Source] = {}  # its rows' sources by key, and perhaps a few others
    metrics: int = 1
    stamps: bytes = b""  # uint64, to choose between reports of one attempt; absent once the set is chosen
    draws: Draws = _NO_DRAWS  # the job's table of draws, or the part of it that goes with these rows
    uris: bytes = b""  # of exactly these rows. See `uris`

    @property
    def array(self) -> Rows:
        return np.frombuffer(self.rows, row_dtype(self.metrics))

    @property
    def is_empty(self) -> bool:
        return not (self.rows or self.draws.count)

    @property
    def columns(self) -> tuple[bytes, ...]:
        """All that its digest covers. Sources and runners are covered through their keys."""
        return self.rows, self.uris, self.draws.rows, self.draws.scores, self.draws.text

    def with_columns(self, columns: Sequence[bytes]) -> "Reports":
        rows, uris, draw_rows, scores, text = columns
        draws = Draws(draw_rows, scores, text, self.draws.runners, self.metrics)
        has_draws = any((draw_rows, scores, text, draws.runners))
        return replace(self, rows=rows, uris=uris, draws=draws if has_draws else _NO_DRAWS)

    @property
    def length(self) -> int:
        """The bytes of its `columns`. Each `piece` is a range of them."""
        return len(self.rows) + len(self.uris) + self.draws.size_bytes

    def __reduce__(self) -> tuple[object, ...]:
        """Pickling each source by itself takes ten times as long, and holds up the reducer meanwhile."""
        rest = self.with_columns([b""] * len(self.columns))
        return _unpickled, (msgspec.msgpack.encode(rest, enc_hook=as_dict), *self.columns)

    def after_rows(self) -> Iterator[bytes | memoryview]:
        """What its digest takes in after `rows`, a slice at a time. Nothing, if it has only those."""
        for start in range(0, len(self.uris), SLICE_BYTES):
            yield memoryview(self.uris)[start : start + SLICE_BYTES]
        if draw_bytes := self.draws.size_bytes:
            yield from for_digest(self.draws)
        if self.uris or draw_bytes:
            yield np.array([len(self.uris), draw_bytes, self.metrics], "<u8").tobytes()

    def digest(self) -> bytes:
        digest = hashlib.sha256(self.rows)
        for data in self.after_rows():
            digest.update(data)
        return digest.digest()

    @property
    def size_bytes(self) -> int:
        """Of its columns, and by estimate of its provenance."""
        return self.length + self._provenance_bytes

    @property
    def _provenance_bytes(self) -> int:
        sampled = sum(map(extra_bytes, islice(self.names.values(), SAMPLED_SOURCES)))
        return sampled * max(len(self.names), SAMPLED_SOURCES) // SAMPLED_SOURCES

    def rows_in(self, size_bytes: int) -> int:
        """How many of its rows take about so many bytes, with their uris and provenance. At least one."""
        own_bytes = len(self.rows) + len(self.uris) + self._provenance_bytes
        return max(size_bytes * len(self.array) // (own_bytes or 1), 1)

    def where(self, is_kept: NDArray[np.bool_]) -> "Reports":
        """Some of its rows, with their stamps and uris. It keeps all its sources and draws."""
        rows = self.array
        return replace(
            self,
            rows=rows.view((np.void, rows.itemsize)).compress(is_kept).tobytes(),
            stamps=self.stamps and np.frombuffer(self.stamps, np.uint64).compress(is_kept).tobytes(),
            uris=uris_at(rows, self.uris, is_kept),
        )

    def for_folding(self) -> "Reports":
        """With no `uri`s, unless they are at hand."""
        return replace(self, draws=self.draws.for_folding()) if self.draws.count else self

    def with_uris_in_sources(self) -> "Reports":
        if not self.uris:
            return self
        rows, names = in_sources(self.array, self.names, self.uris)
        return replace(self, rows=rows.tobytes(), names=names, uris=b"")

    def runs(self, count: int) -> "Iterator[Reports]":
        """Its rows, so many at a time, with their stamps and uris, and no names."""
        rows, size, start = self.array, row_dtype(self.metrics).itemsize, 0
        for at in range(0, len(rows), count):
            end = start + text_bytes(rows[at : at + count]) if self.uris else 0
            own, stamps = self.rows[size * at : size * (at + count)], self.stamps[8 * at : 8 * (at + count)]
            yield Reports(own, {}, self.metrics, stamps, uris=self.uris[start:end])
            start = end

    def piece(self, start: int) -> "Reports":
        """A slice of one of its `columns`, from that byte of them all on. Only a `Joiner` can read it.

        It has the sources of the rows that end in it. The first piece has the runners.
        """
        size, names, end = row_dtype(self.metrics).itemsize, {}, start + SLICE_BYTES
        if start < len(self.rows):
            end = start + self.rows_in(SLICE_BYTES) * size if self._provenance_bytes else end
            names = names_of(self.array["worker"][start // size : end // size], self.names)
        columns, firsts = self.columns, accumulate(map(len, self.columns), initial=0)
        parts = [
            one[start - first : end - first] if first <= start else b""
            for one, first in zip(columns, firsts, strict=False)
        ]
        return Reports(b"", names, self.metrics, draws=_NO_DRAWS if start else self.draws).with_columns(parts)

    def slices(self) -> "Iterator[Reports]":
        """Its rows and then its draws, about `SLICE_BYTES` at a time, with no names or stamps."""
        bare = replace(self, names={}, stamps=b"")
        yield from bare.runs(bare.rows_in(SLICE_BYTES))
        for draws in self.draws.slices(SLICE_BYTES):
            yield Reports(metrics=self.metrics, draws=draws)


NO_REPORTS = Reports().digest()


class Entry(msgspec.Struct, frozen=True, tag=1):
    """An accepted job."""

    id: str
    stored: StoredSpec
    accepted_ms: int
    nonce: int  # tells a submitter its own submit from another with the same id
    owner: str | None = None
    digest: bytes = NO_REPORTS  # of the reports that it takes over from an earlier job
    task_code: dict[str, list[str]] = {}  # what the workers of those reports ran
    taken_over: int = 0  # how many shards those make, rounded down. 0 before format 4
    asked_ms: int = 0  # by the `SharedClock`, when its caller was last known to wait. 0 before format 5
    failed: bytes = b""  # the packed `reruns.FailedShards` of its `from_job`, from format 8 on
    doubted: tuple[str, ...] = ()  # the workers whose reports were in doubt when it took them over
    checkpoints: Checkpoints = {}  # that its `from_job` left. Only up to 0.15, like `losses`
    arrived: float = 0  # `taken_over` unrounded, if single rollouts make it a fraction
    losses: Losses = {}  # of its `from_job`, that were listed in reports which it does not have
    untracked_draws: bool = False  # its `from_job` may have lost draws that it does not list
    unvouched: list[str] = []  # its `from_job`'s `unvouched_workers` whose reports it has, from format 13 on
    versions: list[str] = []  # those of `task_code` that today's workers can have, from format 14 on
    has_outdated: bool = False  # some of those reports came last in its `from_job`, and still do
    spent: dict[str, float] = {}  # as in the result of its `from_job`, like the next
    unmetered_draws: int = 0

    @property
    def spec(self) -> Spec:
        return self.stored.spec

    @property
    def stamp_ms(self) -> int:
        """What orders its submit with the refusals of its id."""
        return self.asked_ms or self.accepted_ms


class RedoDecision(msgspec.Struct, frozen=True, tag=2):
    """Starts the next generation. With no `request`, it only lifts a seal that proved needless."""

    request: str = ""
    shards: list[tuple[int, int]] = []  # inclusive ranges, whose reports so far are void
    workers: list[str] = []  # whose reports those were
    then: "list[RedoDecision]" = []  # decided with it. Each takes a step of its own, which has no register
    without: list[str] = []  # the workers that the request named. The job is dealt to them no more
    kept: int | float | None = None  # how many shards the job has left. None before format 4
    packed: bytes = b""  # in place of many `shards`. See `redone`
    outdates: bool = False  # the earlier reports of `without`. See `duplicates.Outdated`
    asked_ms: int = 0  # the request's
    keeps_close: bool = False  # the service asked for it in a held job, which only its team can close
    rollouts: bytes = b""  # the numbers of the void single rollouts of other shards. See `redone.pack_ranges`
    reopened: bytes = b""  # as in `Redone`, and packed likewise
    losses: Losses = {}  # up to 0.15, in place of `lost`
    ends: bool = False  # some of those earlier reports, wherever they turn up. See `ended`
    keeps_coverage: bool = False  # from now on, such a whole report stays while its job may need it
    lost: Losses = {}  # listed in the reports that it voids. They become rows of the job's table
    takes_ages: bool = False  # of the lost draws of `without` that sent rows list. See `draws.sifting`


class _WithSpec(msgspec.Struct):
    spec: Spec


class _WithId(msgspec.Struct, gc=False):
    id: str


_decode_id = msgspec.json.Decoder(_WithId).decode


class _Tracking(msgspec.Struct):
    untracked_draws: bool = False


class _WithTracking(msgspec.Struct):
    result: _Tracking | None = None


class Closed(msgspec.Struct, frozen=True, tag=3, dict=True):
    """A closed job. `body` is served as it is, so later releases never change it."""

    body: bytes  # `Job`, as JSON
    summary_json: bytes  # `JobSummary`, as JSON
    digest: bytes  # of the counted reports
    accepted_ms: int
    closed_ms: int
    nonce: int
    workers: bytes = b""  # for a job with a task: the keys of its counted workers, as ascending uint64
    format: int = FORMAT  # of the release that accepted it
    redo_requests: list[str] = []  # of each of the result's `redone`, so that a repeat gets the same answer
    only_task_code: str = ""  # if all its workers ran the same, which the result then does not show
    fence_ns: int = 0  # no frame that was sent by then adds a late report to it. See `fences`
    late_before_ns: int = 0  # it came from a backup, which has a late report with an earlier stamp
    outdated: dict[
        int, int
    ] = {}  # the `generations` of `duplicates.Outdated`, which rank its late reports too
    is_restored: bool = False  # it came from a backup, so it may have had other late reports
    failed: bytes | None = None  # see `reruns.failed_before`
    checkpoints: Checkpoints = {}  # up to 0.15, of the shards that lacked some scores
    is_deleted: bool = False  # then this is its `amendments.tombstone`
    losses: Losses | UnsetType = UNSET  # up to 0.15, listed in the reports that redos left out
    redos: Redos | UnsetType = UNSET  # for a job that resumes it, since they change its reports' lost draws

    def __post_init__(self) -> None:
        """A node of 0.9 drops `failed` from a result that a later release made, but the body shows it."""
        if self.failed is None and self.format < PROVENANCE_FORMAT and b"untracked_draws" in self.body:
            result = msgspec.json.decode(self.body, type=_WithTracking).result
            force_setattr(self, "failed", b"" if result and result.untracked_draws else None)

    @property
    def job(self) -> Job:
        return msgspec.json.decode(self.body, type=Job, dec_hook=decode_extra)

    @property
    def key(self) -> int:
        return key_of(_decode_id(self.summary_json).id)

    @cached_property
    def summary(self) -> JobSummary:
        return msgspec.json.decode(self.summary_json, type=JobSummary)

    @cached_property
    def spec(self) -> Spec:
        spec = msgspec.json.decode(self.body, type=_WithSpec).spec
        return spec if self.format >= PLAN_FORMAT else spec.as_before_plans()

    @property
    def is_from_backup(self) -> bool:
        """Release 0.8 marked only the jobs that came with late reports."""
        return self.is_restored or bool(self.late_before_ns)

    def is_result_of(self, entry: Entry) -> bool:
        return (self.nonce, self.accepted_ms) == (entry.nonce, entry.accepted_ms)

    @property
    def counted(self) -> ShardSet:
        return result.counted if (result := self.job.result) else ShardSet()


Decision = Entry | RedoDecision | Closed


class Reader(msgspec.Struct, frozen=True):
    """A token that may not read every job."""

    teams: tuple[str, ...]
    # By (accepted_ms, key): whether a job is shared with it, whatever its spec says. None if that is unknown.
    changed: dict[tuple[int, int], bool] | None = None


class Search(msgspec.Struct, frozen=True):
    """Jobs that match every field that is set, newest first by (accepted_ms, key)."""

    limit: int
    before: tuple[int, int] | None = None  # only those after this (accepted_ms, key) in that order
    labels: dict[str, str] = {}
    status: str | None = None
    since_ms: int | None = None  # of acceptance, inclusive
    until_ms: int | None = None  # exclusive
    text: str | None = None  # part of the id, in either case
    owner: str | None = None
    workers: list[int] | None = None  # the keys of workers, of which the job counted at least one
    reader: Reader | None = None
    from_job: str | None = None


class Listed(msgspec.Struct, frozen=True, array_like=True):
    accepted_ms: int
    key: int
    summary_json: bytes
    workers: list[int] = []  # those of its `Search` that it counted


class Unreadable(Exception):
    """The archive cannot read a job now. The replica abstains on that job until it is repaired."""
