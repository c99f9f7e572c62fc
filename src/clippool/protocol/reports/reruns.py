"""Which reports are reruns: their scores stand in for those of an earlier attempt, which nobody reported.

How long a rollout runs, and whether it raises, may depend on how it would have ended. So a rerun is not a
fair draw of the same rollouts, and the interval must allow for the first attempt's unknown scores.
"""

import zlib
from collections.abc import Callable, Container, Iterable, Mapping
from functools import lru_cache, partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.censoring import losses_of
from clippool.model.note import Note
from clippool.model.provenance import (
    RETRIED,
    LostDraw,
    Provenance,
    Source,
    source_key,
)
from clippool.model.spec import Spec
from clippool.protocol.reports.values import CONFLICTING, Entry, Losses, Reports

# A job's packed `FailedShards`. None for a job that an earlier release closed, where no report is a rerun.
Failed = bytes | None

MAX_KEPT_LOSSES = 100_000  # they go in one decision, which replicas send whole


class FailedShards:
    """The shards that have ever had a failure. The set only grows, and is packed as a compressed bitmap."""

    def __init__(self) -> None:
        self._bits = bytearray()
        self._packed: bytes | None = b""

    def add(self, shards: Iterable[int]) -> None:
        for shard in shards:
            self._bits += bytes(max(shard // 8 + 1 - len(self._bits), 0))
            self._bits[shard // 8] |= 128 >> shard % 8
            self._packed = None

    def merge(self, packed: Failed) -> None:
        if packed and packed != self._packed:
            theirs = zlib.decompress(packed)
            both = int.from_bytes(self._bits, "little") | int.from_bytes(theirs, "little")
            self._bits, self._packed = (
                bytearray(both.to_bytes(max(len(theirs), len(self._bits)), "little")),
                None,
            )

    @property
    def packed(self) -> bytes:
        if self._packed is None:
            self._packed = _compressed(self._bits)
        return self._packed


def _compressed(bits: bytes | bytearray) -> bytes:
    return zlib.compress(used, 1) if (used := bits.rstrip(b"\0")) else b""


def pack_failed(by_shard: NDArray[np.bool_]) -> bytes:
    return _compressed(np.packbits(by_shard).tobytes())


def have_failed(packed: bytes, shards: int) -> NDArray[np.bool_]:
    """By shard: whether it is among these packed `FailedShards`."""
    bits = np.frombuffer(zlib.decompress(packed) if packed else b"\0", np.uint8)
    return np.unpackbits(bits, count=shards).view(bool)


def as_forgotten(spec: Spec, shards: Iterable[int]) -> bytes:
    """For `Note.failed` of a job with a task: these shards may have run, and the record of that is lost.

    Each has a second bit for that, after those of all the job's shards.
    """
    (failed := FailedShards()).add(spec.shards + shard for shard in shards)
    return failed.packed


@lru_cache(maxsize=256)
def _with_forgotten(inherited: bytes, noted: bytes, shards: int) -> bytes:
    forgotten = have_failed(noted, 2 * shards)[shards:]
    return pack_failed(forgotten | have_failed(inherited, shards)) if forgotten.any() else inherited


def failed_before(entry: Entry, note: Note) -> Failed:
    """The shards of an open job whose reports come after a failure that they may not mention.

    Our scheduler lists the draws that it loses, and knows nothing only of the failures in a `from_job`,
    and of the shards in `as_forgotten`.
    A job from before format 8 keeps no such set, so only its reports' attempts show their reruns.
    """
    if not entry.spec.task:
        return note.failed
    return _with_forgotten(entry.failed, note.failed, entry.spec.shards) if note.failed else entry.failed


def lost_with(source: Source, without: Container[str] = ()) -> tuple[LostDraw, ...]:
    """The draws that are lost once this report is left out: those that it lists, and other workers' in it.

    `without` has the workers that are left out. Their quick outcomes go, so their lost draws must too.
    """
    if isinstance(source, str):
        return ()
    is_one_draw = source.seconds and not source.scores
    lost = (loss for loss in losses_of(source) if not (loss.lost_by and loss.lost_by[0] in without))
    return (*lost, *[RETRIED] * bool(source.others and not is_one_draw))


def losses_listed_in(
    shards: NDArray[np.int64],
    keys: NDArray[np.uint64],
    sources: Mapping[int, Source],
    without: Container[str],
) -> Losses:
    """The lost draws in the rows of these shards and sources, which are being left out with their worker.

    A stand-in's row is the only record of the draws that other workers lost before it. Those stay lost.
    """
    listing = {key: lost for key in np.unique(keys).tolist() if (lost := lost_with(sources[key], without))}
    has_lost, found, room = np.isin(keys, np.fromiter(listing, np.uint64)), Losses(), MAX_KEPT_LOSSES
    for shard, key in zip(shards[has_lost].tolist(), keys[has_lost].tolist(), strict=True):
        if (room := room - len(listing[key])) < 0:
            break
        found.setdefault(shard, []).extend(listing[key])
    return found


def with_reruns(spec: Spec, reports: Reports, failed: Failed) -> Reports:
    """The reports as they count, with the lost draws that their attempts and their shards' failures imply.

    A team that gives a report's `lost` is believed. In a `seeded` job a rerun loses nothing, unless the
    shard's reports differ. In a job with a task they differ only if two schedulers ran the shard, and then
    nothing says which report has the first draws. Our scheduler gives no `lost` only before format 8.
    """
    rows = reports.array
    if failed is None or not (failed or rows["attempt"].any()):
        return reports
    is_rerun, is_later = (
        have_failed(failed, spec.shards).take(rows["shard"]),
        rows["attempt"] % CONFLICTING > 0,
    )
    if spec.task:
        is_rerun |= rows["attempt"] >= CONFLICTING
        is_later[is_later] = [is_untold(reports.names[key]) for key in rows["worker"][is_later].tolist()]
    is_rerun |= is_later
    if spec.seeded:
        is_rerun &= rows["attempt"] >= CONFLICTING
    return with_sources(reports, is_rerun, partial(_as_rerun, is_scheduled=bool(spec.task)))


def is_untold(source: Source) -> bool:
    """Whether it says nothing of lost draws."""
    return isinstance(source, str) or source.lost is None


def with_sources(
    reports: Reports, which: NDArray[np.bool_], change: Callable[[Provenance], Source]
) -> Reports:
    """The reports, with the sources of these rows changed."""
    if not which.any():
        return reports
    rows = reports.array
    keys, places = np.unique(rows["worker"][which], return_inverse=True)
    old = map(reports.names.__getitem__, keys.tolist())
    sources = [change(Provenance(one) if isinstance(one, str) else one) for one in old]
    new_keys, packed = list(map(source_key, sources)), bytearray(reports.rows)
    np.frombuffer(packed, rows.dtype)["worker"][which] = np.array(new_keys, np.uint64).take(places)
    return replace(
        reports, rows=bytes(packed), names={**reports.names, **dict(zip(new_keys, sources, strict=True))}
    )


def _as_rerun(provenance: Provenance, *, is_scheduled: bool) -> Provenance:
    if provenance.lost is not None and not is_scheduled:
        unseen = (LostDraw(rollout, "retried") for rollout in provenance.untold)
        return replace(provenance, lost=(*unseen, *provenance.lost), untold=())
    return replace(provenance, lost=(RETRIED, *(provenance.lost or ())))
