"""What the ledger stores for a job."""

import zlib
from collections.abc import Iterator
from functools import cached_property
from typing import Any, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from clippool.model.codec import decode_extra, to_json
from clippool.model.job import Job
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec

_BITMAP = 1  # msgpack extension type
_MAX_PLAIN_RANGES = 64

Key = TypeVar("Key")


class Slot(msgspec.Struct, frozen=True, array_like=True):
    """One of a job's three replicas."""

    reducer: str
    incarnation: int  # of the process that holds the slot; 0 while none has
    since: int = 0  # the epoch in which the slot last changed
    blank: bool = False  # it began without the reports that its forerunner had saved

    @property
    def is_vacant(self) -> bool:
        """No disk answers for it, so there is nothing to wait for."""
        return self.blank and not self.incarnation


class Entry(msgspec.Struct, frozen=True):
    """An open job."""

    id: str
    spec: Spec
    accepted_ms: int
    nonce: int  # tells an acceptor its own write from a twin's
    slots: tuple[Slot, ...]
    epoch: int = 0  # counts changes to `slots`
    revision: int = 0  # of the ledger's write; filled in on reading
    format: int = 1  # of the release that accepted it, whose defaults its spec has

    @property
    def reducers(self) -> list[str]:
        return [slot.reducer for slot in self.slots]

    def with_slot(self, reducer: str, new: Slot) -> "Entry":
        """The next epoch, with `new` in the place of this reducer's slot."""
        epoch = self.epoch + 1
        slots = tuple(replace(new, since=epoch) if old.reducer == reducer else old for old in self.slots)
        return replace(self, slots=slots, epoch=epoch)


class Closed(msgspec.Struct, frozen=True, dict=True):
    """A closed job. `packed` is rendered without the model's classes, so later fields never change `body`."""

    packed: bytes
    digest: bytes  # of the counted reports
    reducers: list[str]
    closed_ms: int
    nonce: int
    revision: int = 0
    format: int = 1  # as in `Entry`

    @cached_property
    def body(self) -> bytes:
        return to_json(msgspec.msgpack.decode(self.packed, ext_hook=_unpack_shards))

    @cached_property
    def job(self) -> Job:
        return msgspec.msgpack.decode(self.packed, type=Job, ext_hook=_unpack_shards, dec_hook=decode_extra)

    @property
    def counted(self) -> ShardSet:
        return self.job.result.counted if self.job.result else ShardSet()


def in_groups(jobs: dict[Key, Closed], max_jobs: int, max_shards: int) -> Iterator[dict[Key, Closed]]:
    """For moving their reports. A group ends with the job that takes it to either limit."""
    group, shards = {}, 0
    for key, closed in jobs.items():
        group[key] = closed
        shards += closed.job.spec.shards
        if len(group) >= max_jobs or shards >= max_shards:
            yield group
            group, shards = {}, 0
    if group:
        yield group


def _pack_shards(shards: ShardSet) -> Any:
    if len(shards.ranges) <= _MAX_PLAIN_RANGES:
        return shards.ranges
    firsts, lasts = np.array(shards.ranges).T
    edges = np.zeros(lasts[-1] + 2, np.int8)
    edges[firsts], edges[lasts + 1] = 1, -1
    return msgspec.msgpack.Ext(_BITMAP, zlib.compress(np.packbits(edges.cumsum(dtype=np.int8)).tobytes(), 1))


def _unpack_shards(_code: int, data: memoryview) -> ShardSet:
    return ShardSet.of_sorted(np.unpackbits(np.frombuffer(zlib.decompress(data), np.uint8)).nonzero()[0])


pack_job = msgspec.msgpack.Encoder(enc_hook=_pack_shards).encode
