"""Release 0.3's keys in etcd: reading them, and freeing them.

Its values have no checksums, and one member's may have rotted. `EtcdStore` gives only what two agree on.
"""

import contextlib
import logging
from collections.abc import AsyncIterator, Collection

from aetcd import rpc

from clippool.ledger.etcd import EtcdStore
from clippool.ledger.store import PAST_ALL
from clippool.model.cluster import Node, Tls
from clippool.model.errors import Unavailable
from clippool.protocol.placement.partitions import PARTITION_SHIFT, PARTITIONS

OPEN, CLOSED = b"open/", b"closed/"  # each is followed by the job's key, as 16 hex digits
STARTS = b"reducer/"  # every reducer of 0.3 wrote one
INDEXES = b"accepted/", b"done/", b"pages/"
PAGE_KEYS = 200
SPAN_KEYS = 1000  # etcd walks every key of a range, whatever the limit, so ranges are kept short
SAMPLED_PARTITIONS = 4
CALL_TIMEOUT_S = 10
DEFRAGMENT_TIMEOUT_S = 600

logger = logging.getLogger(__name__)


def job_key(prefix: bytes, key: int) -> bytes:
    return b"%b%016x" % (prefix, key) if key < 2**64 else prefix + PAST_ALL


def _bounds(prefix: bytes, partitions: range) -> tuple[bytes, bytes]:
    """No job has key 0, where the migration keeps its state."""
    first, end = max(partitions.start << PARTITION_SHIFT, 1), partitions.stop << PARTITION_SHIFT
    return job_key(prefix, first), job_key(prefix, end)


class OldLedger:
    def __init__(self, store: EtcdStore) -> None:
        self._store = store

    async def get(self, prefix: bytes, key: int) -> bytes | None:
        name = job_key(prefix, key)
        return next((stored.value for stored in await self._store.scan(name, name + b"\0")), None)

    async def _spans(self, prefix: bytes) -> list[range]:
        """Runs of partitions, each with about `SPAN_KEYS` keys."""
        sample = await self._store.scan(*_bounds(prefix, range(SAMPLED_PARTITIONS)), keys_only=True)
        step = max(1, SAMPLED_PARTITIONS * SPAN_KEYS // (len(sample) + 1))
        return [range(first, min(first + step, PARTITIONS)) for first in range(0, PARTITIONS, step)]

    async def jobs(self, prefix: bytes, partitions: Collection[int]) -> AsyncIterator[tuple[int, bytes]]:
        for span in await self._spans(prefix):
            start, end = _bounds(prefix, span)
            is_wanted = any(partition in partitions for partition in span)
            while is_wanted and (page := await self._store.scan(start, end, limit=PAGE_KEYS)):
                start = page[-1].key + b"\0"
                for stored in page:
                    if (key := int(stored.key[len(prefix) :], 16)) >> PARTITION_SHIFT in partitions:
                        yield key, stored.value

    async def free(self) -> None:
        """Delete in small steps, since other commits wait behind each. Then each member shrinks its file."""
        ranges = [_bounds(prefix, span) for prefix in (CLOSED, OPEN) for span in await self._spans(prefix)]
        member = self._store.members[0]  # one that has just answered
        for start, end in [*ranges, *((prefix, prefix + PAST_ALL) for prefix in (*INDEXES, STARTS))]:
            answer = await member.call(rpc.DeleteRangeRequest(key=start, range_end=end), CALL_TIMEOUT_S)
        with contextlib.suppress(Unavailable):  # it may have been compacted already
            compact = rpc.CompactionRequest(revision=answer.header.revision, physical=True)
            await member.call(compact, DEFRAGMENT_TIMEOUT_S)
        for member in self._store.members:
            try:
                await member.call(rpc.DefragmentRequest(), DEFRAGMENT_TIMEOUT_S)
            except Unavailable as error:
                logger.warning("the ledger's file keeps its size: %s", error)


@contextlib.asynccontextmanager
async def old_ledger(nodes: list[Node], tls: Tls, prefer: str) -> AsyncIterator[OldLedger]:
    """On a connection of its own, which is patient with large answers."""
    store = EtcdStore(nodes, tls, prefer)
    store.give_up_after_s = CALL_TIMEOUT_S
    try:
        await store.read([])  # no scan is older than this
        yield OldLedger(store)
    finally:
        await store.close()
