"""The packed forms in which the SDK sends single rollouts, and reads them back."""

import struct
from collections.abc import Callable
from functools import cache
from itertools import repeat
from typing import Any

import msgspec

from clippool.model.provenance import LostDraw, Provenance
from clippool.model.rollouts import ReportedRollout
from clippool.wire.stream import Records

ABSENT = -(2.0**1000)  # in place of a score or a length. NaN would hide a team's own NaN, which is refused
# Reading three pages at once lets the replicas, the node that serves them and the client work side by side.
PAGE_ROLLOUTS, COLUMN_ROLLOUTS, PAGES_AT_ONCE = 8_000, 64_000, 3


@cache
def packed_outcome(metrics: int = 1) -> struct.Struct:
    """Job key, shard, attempt and generation, as in a packed report. Then rollout, seconds and each score."""
    return struct.Struct("<QIIIId" + "d" * metrics)


def outcome_layout(metrics: int = 1) -> list[Any]:
    """The same, as numpy takes a layout."""
    counts = [(name, "<u4") for name in ("shard", "attempt", "generation", "rollout")]
    return [("job", "<u8"), *counts, ("seconds", "<f8"), ("scores", "<f8", (metrics,))]


def unpack(message: Records, id_of: Callable[[int], str]) -> list[ReportedRollout]:
    """The rollouts of a `Rollouts` message. `id_of` gives a job's id from its key."""
    names, worker, found = message.metrics, message.worker, []
    rows = packed_outcome(len(names) or 1).iter_unpack(message.rows)
    sources = repeat(Provenance(worker)) if isinstance(worker, str) else worker
    for (key, shard, attempt, generation, rollout, seconds, *values), by in zip(rows, sources, strict=False):
        if ABSENT in values:
            values = [None if value == ABSENT else value for value in values]
        scores: Any = dict(zip(names, values, strict=True)) if names else values[0]
        found.append(
            ReportedRollout(
                id_of(key), shard, rollout, scores, attempt, generation,
                by.worker, None if seconds == ABSENT else seconds, by.uri, by.lost,
            )
        )  # fmt: skip
    return found


def counted_layout(metrics: int) -> list[Any]:
    """A counted rollout, as numpy takes a layout. `scores` are in the declared order, and NaN is a gap."""
    counts = [(name, "<u4") for name in ("number", "attempt", "generation", "sender", "uri")]
    return [
        ("scores", "<f8", (metrics,)),
        ("seconds", "<f4"),
        *counts,
        ("conflicting", "?"),
        ("averaged", "?"),
    ]


class PackedPage(msgspec.Struct, gc=False):
    """The counted ones among `PAGE_ROLLOUTS` rollouts. A row's `sender` and `uri` index these lists.

    The SDK of 0.15 reads these.
    """

    rows: bytes  # in `counted_layout`
    senders: list[tuple[str, str]]  # a worker, and the token that sent its rollouts
    uris: list[str | None]
    lost: dict[int, tuple[LostDraw, ...]]  # by number


NOBODY = 2**32 - 1
LOST_LAYOUT = [  # a `LostDraw`, as in `pooling.provenances.LOST`
    ("number", "<u4"),  # of the rollout that lists it
    ("rollout", "<i8"),
    ("age_s", "<f8"),
    ("lost_by", "<u4"),  # a place in `RolloutColumns.names`, or NOBODY
    ("cause", "u1"),
    ("cut_short", "?"),
    ("suspect", "u1"),
]


class RolloutColumns(msgspec.Struct, gc=False):
    """The counted ones among some rollouts, with no object for a rollout or a lost draw."""

    rows: bytes  # in `counted_layout`. Here a row's `uri` is its size in `uris`
    uris: bytes  # in UTF-8
    lost: bytes  # in `LOST_LAYOUT`, by number and then in the order of their starts
    names: list[str]  # of workers. This and the next two go together, and a row's `sender` indexes them
    tokens: list[str]
    teams: list[str]
    end: int  # the first rollout that it does not cover
