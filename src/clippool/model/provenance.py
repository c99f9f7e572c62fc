"""Where a report came from: who ran its rollouts, who sent it, and which draws were lost on the way.

A *draw* is one run of one rollout. A rollout's first draw to start is the one that counts. If that gives no
score it is *lost*, and a later draw *stands in* for it.
"""

import hashlib
import math
from array import array
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import chain
from typing import Literal, TypeVar

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr, replace

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.spec import key_of

PROVENANCE_FORMAT = 8  # an earlier release can read only a worker's name
LOST_BY_FORMAT = 12  # an earlier release would drop a lost draw's worker, and so change its report's key

LossCause = Literal[
    "preempted",  # its machine went with notice, or in a wave
    "slow_worker",  # other draws showed its worker to be slow
    "crashed",  # its process or machine died, perhaps because of it
    "error",
    "timeout",
    "overdue",  # it was still running when the job could close without it
    "unaccounted",  # it may have started under an earlier scheduler
    "retried",  # an earlier attempt, or an earlier job, ran it and gave no report
]

# These losses have nothing to do with the draw's outcome, beyond the time for which it had run.
CENSORING_CAUSES: frozenset[LossCause] = frozenset({"preempted", "slow_worker"})

Suspicion = Literal[
    "early",  # the wave came at one moment, before the fleet's draws were known to end well
    "ragged",  # it took a few seconds
    "host",  # it took the workers of under three hosts, and one draw can take down a host
]


class LostDraw(msgspec.Struct, frozen=True, gc=False):
    """A draw that gave no score. `age_s` is how long it is known to have run.

    `lost_by` is the name of its worker, and that worker's team or "". A draw that was `cut_short` may as
    well have been preempted, whatever its cause, or have met its own end, as when its whole worker died
    alone. A `suspect` one went in a wave that it may have caused. Only the service sets these three.
    """

    rollout: int
    cause: LossCause
    age_s: float = 0.0
    lost_by: tuple[str, str] | UnsetType = UNSET
    cut_short: bool | UnsetType = UNSET
    suspect: Suspicion | UnsetType = UNSET

    def __post_init__(self) -> None:
        # Ages of 0, 0.0 and -0.0 are equal, so they must be hashed, stored and shown as the same bytes.
        if isinstance(self.age_s, (int, float)):
            force_setattr(self, "age_s", float(self.age_s) + 0.0)

    def __repr__(self) -> str:
        lost_by = f", lost_by={self.lost_by!r}" if self.lost_by else ""
        lost_by += ", cut_short=True" if self.cut_short else ""
        lost_by += f", suspect={self.suspect!r}" if self.suspect else ""
        return f"LostDraw(rollout={self.rollout!r}, cause={self.cause!r}, age_s={self.age_s!r}{lost_by})"


EVERY_ROLLOUT = -1  # as a `LostDraw.rollout`: all of the report's rollouts were lost together
RETRIED = LostDraw(EVERY_ROLLOUT, "retried")


class Provenance(msgspec.Struct, frozen=True, omit_defaults=True, gc=False, cache_hash=True):
    """What a stored report's `worker` key stands for, when that is more than one worker's name."""

    worker: str  # the shard was dealt to this one, or it ran the lowest-numbered rollout that counts
    others: tuple[str, ...] = ()  # ran or lost some of its draws, so a redo of any voids the report too
    token: str = ""  # the name of the token that sent it
    # In the order of their starts. None if the sender did not say, and empty if it says that none was lost.
    lost: tuple[LostDraw, ...] | None = None
    seconds: bytes = b""  # a little-endian float32 for each rollout: how long its scored draw ran, or NaN
    scores: bytes = b""  # a little-endian float64 for each rollout and metric, by sorted name, or NaN
    # The team of `worker` and of each of `others`, or "" for a shared worker. Only a scheduler may say.
    teams: tuple[str, ...] = ()
    # A little-endian uint32 for each rollout of `scores`: its worker's index in `(worker, *others)`, or 0 if
    # it has none. Empty if there are no `others`, or if that is not known. Only the service may say.
    ran_by: bytes = b""
    uri: str = ""  # of a single rollout's transcript. It is the user's text, and is never opened
    # Of a single rollout: the name and team of the worker that lost its first draw through no fault of the
    # draw's. A shard is charged to that of its lowest rollout, since it was the one chosen at random.
    dealt_to: tuple[str, str] | None = None
    uris: tuple[str, ...] = ()  # of a whole report: the `uri` of each rollout of `scores`
    untold: tuple[int, ...] = ()  # of folded single rollouts: those that `lost` does not speak for
    is_outdated: bool = False  # it came last in a `from_job`'s earlier job, after its worker's redo


# What a stored report's `worker` key stands for. A plain name is a worker's, and "" is an anonymous one.
Source = str | Provenance
Numbers = list[float | None]  # one for each rollout
RolloutScores = Numbers | dict[str, Numbers]  # of the one unnamed metric, or by metric
S = TypeVar("S", Provenance, Source)

_encode = msgspec.msgpack.Encoder().encode
_FIXED_BYTES, _LOST_DRAW_BYTES, _LOST_BY_BYTES = 64, 48, 32  # at most, once encoded


def worker_of(source: Source) -> str:
    return source if isinstance(source, str) else source.worker


def workers_of(source: Source) -> tuple[str, ...]:
    """Every worker that ran some of the report's rollouts."""
    return (source,) if isinstance(source, str) else (source.worker, *source.others)


def token_of(source: Source) -> str:
    return "" if isinstance(source, str) else source.token


def teams_of(source: Source) -> tuple[str, ...]:
    """The name of the team or token of each of `workers_of` it."""
    return ("",) if isinstance(source, str) else source.teams or (source.token,) * (1 + len(source.others))


def source_key(source: Source) -> int:
    """The 64-bit number that stands for a source in stored reports. Only the anonymous worker's is 0."""
    if isinstance(source, str):
        return key_of(source) if source else 0
    return _hashed(source) if extra_bytes(source) else _hashed_once(source)


def _hashed(provenance: Provenance) -> int:
    """An encoded map is never valid UTF-8, so no name has the same input to the hash.

    Equal provenances must have one key, since replicas hash only the first of them.

    >>> len({_hashed(Provenance("w", lost=(LostDraw(0, "error", age),))) for age in (0, 0.0, -0.0)})
    1
    """
    return int.from_bytes(hashlib.blake2b(_encode(provenance), digest_size=8).digest(), "little") or 1


_hashed_once = lru_cache(maxsize=16_384)(_hashed)


def without_losers(source: S) -> S:
    """The source with no `lost_by`, `cut_short` or `suspect`.

    >>> without_losers(Provenance("a", lost=(LostDraw(0, "error", 2, ("b", "")),))).lost
    (LostDraw(rollout=0, cause='error', age_s=2.0),)
    """
    if isinstance(source, str) or not any(
        one.lost_by or one.cut_short or one.suspect for one in source.lost or ()
    ):
        return source
    return replace(source, lost=tuple(map(plain, source.lost or ())))


def plain(loss: LostDraw) -> LostDraw:
    """With only what a sender may say."""
    return LostDraw(loss.rollout, loss.cause, loss.age_s)


def stamped(source: Source, token: str) -> Source:
    """The source with the name of the token that sent it, whatever the sender claimed.

    >>> stamped("w1", ""), token_of(stamped("w1", "evals"))
    ('w1', 'evals')
    """
    if isinstance(source, str):
        return _with_token(source, token) if token else source
    source = without_losers(source)
    is_true = source.token == token and not (
        source.teams or source.ran_by or source.dealt_to or source.untold or source.is_outdated
    )
    if is_true:
        return source
    return replace(source, token=token, teams=(), ran_by=b"", dealt_to=None, untold=(), is_outdated=False)


@lru_cache(maxsize=16_384)
def _with_token(worker: str, token: str) -> Provenance:
    return Provenance(worker, token=token)


def extra_bytes(source: Source) -> int:
    """About how much room it takes beyond the names of its worker and token, which many reports share."""
    if isinstance(source, str):
        return 0
    size = len(source.seconds) + len(source.scores) + len(source.ran_by) + len(source.uri)
    if source.lost:
        size += _LOST_DRAW_BYTES * len(source.lost)
        size += sum(_LOST_BY_BYTES + sum(map(len, one.lost_by)) for one in source.lost if one.lost_by)
    if source.uris:
        size += sum(map(len, source.uris)) + 2 * len(source.uris)
    if source.others:
        size += sum(map(len, source.others)) + 2 * len(source.others)
    return size and size + _FIXED_BYTES


def fitted(source: S, shards: int = 1) -> S:
    """The source within the limits for a job of so many shards. It may widen an interval, but hides no loss.

    The job's limit ignores `lost`, so that losses do not decide whether a shard's lengths are kept.
    A report that is folded from stored rollouts needs no fitting, since the limit on those bounds its size.
    """
    if isinstance(source, str):
        return source
    if source.uris and extra_bytes(source) > min(
        limits.MAX_JOB_DRAWS_BYTES // shards, limits.MAX_PROVENANCE_BYTES
    ):
        source = replace(source, uris=())
    listed_bytes = len(source.seconds) + len(source.scores)  # `ran_by` adds half as much at most
    is_over_share = listed_bytes > limits.MAX_JOB_DRAWS_BYTES // shards
    if is_over_share or extra_bytes(source) > limits.MAX_PROVENANCE_BYTES:
        source = replace(source, seconds=b"", scores=b"", ran_by=b"")
    if extra_bytes(source) > limits.MAX_PROVENANCE_BYTES:
        source = without_losers(source)
    if source.lost and extra_bytes(source) > limits.MAX_PROVENANCE_BYTES:
        source = replace(source, lost=(RETRIED,))
    return source


def check_provenance(provenance: Provenance, metrics: int = 1) -> None:
    """Raises `Invalid` unless a sender may say this of a report with so many metrics."""
    if max(map(len, workers_of(provenance))) > limits.MAX_WORKER_CHARS:
        raise Invalid(f"a worker's name may have {limits.MAX_WORKER_CHARS} characters")
    if len(provenance.others) > limits.MAX_OTHER_WORKERS:
        raise Invalid(f"others may name {limits.MAX_OTHER_WORKERS:,} workers")
    if max(map(len, (provenance.uri, *provenance.uris))) > limits.MAX_URI_CHARS:
        raise Invalid(f"a uri may have {limits.MAX_URI_CHARS:,} characters")
    for draw in provenance.lost or ():
        if not EVERY_ROLLOUT <= draw.rollout <= limits.MAX_UNSCORED:
            raise Invalid(
                f"a lost draw's rollout counts from 0, or is -1 for all of them, not {draw.rollout}"
            )
        if not 0 <= draw.age_s <= limits.MAX_DEADLINE_S:
            raise Invalid(f"a lost draw's age_s must be the seconds for which it ran, not {draw.age_s}")
    if len(provenance.seconds) % 4 or len(provenance.scores) % (8 * metrics):
        raise Invalid("seconds and scores must be packed as float32, and as float64 for each metric")
    seconds, scores = array("f", provenance.seconds), array("d", provenance.scores)
    if len(seconds) > 1 and len(seconds) * metrics != len(scores):
        raise Invalid("seconds must be one number for the whole shard, or one for each of its scores")
    if bad := [length for length in seconds if length < 0 or length > limits.MAX_DEADLINE_S]:
        raise Invalid(f"seconds must say how long each draw ran, not {bad[0]}")
    if bad := [score for score in scores if abs(score) >= limits.MAX_ESTIMATE]:
        raise Invalid(f"scores must be finite and under 1e50 in size, not {bad[0]}")
    if provenance.uris and len(provenance.uris) * metrics != len(scores):
        raise Invalid("uris must have one for each of the report's scores")
    if provenance.ran_by and (
        len(provenance.ran_by) * metrics != 4 * len(scores)
        or max(unpack_ran_by(provenance.ran_by)) > len(provenance.others)
    ):
        raise Invalid("ran_by must give the index of one of the report's workers for each of its scores")


def pack_ran_by(indexes: Iterable[int], has_others: bool = False) -> bytes:
    """Packs `Provenance.ran_by`.

    >>> unpack_ran_by(pack_ran_by([0, 2, 1])), pack_ran_by([0, 0, 0]), len(pack_ran_by([0], has_others=True))
    ((0, 2, 1), b'', 4)
    """
    packed = array("I", indexes)
    return packed.tobytes() if has_others or any(packed) else b""


def unpack_ran_by(ran_by: bytes) -> tuple[int, ...]:
    return tuple(array("I", ran_by))


def pack_seconds(seconds: Iterable[float | None]) -> bytes:
    return _packed("f", seconds)


def pack_scores(scores: Sequence[float | None] | Mapping[str, Sequence[float | None]]) -> bytes:
    if isinstance(scores, Mapping):
        return _packed("d", chain.from_iterable(zip(*map(scores.__getitem__, sorted(scores)), strict=True)))
    return _packed("d", scores)


def _packed(kind: str, numbers: Iterable[float | None]) -> bytes:
    return array(kind, [math.nan if number is None else number for number in numbers]).tobytes()


def unpack_seconds(seconds: bytes) -> Numbers:
    return _unpacked("f", seconds)


def unpack_scores(scores: bytes, metrics: Sequence[str] = ()) -> RolloutScores:
    """`metrics` are the sorted names of the columns.

    >>> unpack_scores(pack_scores({"pass": [1, 0], "cost": [2.5, None]}), ["cost", "pass"])
    {'cost': [2.5, None], 'pass': [1.0, 0.0]}
    """
    numbers = _unpacked("d", scores)
    return {name: numbers[at :: len(metrics)] for at, name in enumerate(metrics)} if metrics else numbers


def _unpacked(kind: str, packed: bytes) -> Numbers:
    return [number if number == number else None for number in array(kind, packed)]
