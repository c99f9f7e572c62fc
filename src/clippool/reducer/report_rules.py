"""What the reducer that receives a report needs to know of its job.

A spec can take megabytes, and a result more, so few of them fit in a cache. These entries are cut down to the
fields that bear on a report, so that those of all the jobs that a fleet reports to fit at once.
"""

from collections import OrderedDict
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from clippool.model.spec import StoredSpec
from clippool.protocol.reports.values import Closed, Entry

MAX_BYTES, BYTES_EACH = 16 * 2**20, 1000
CUT_FROM_BYTES = 4096

Found = Entry | Closed | None


def _size_bytes(entry: Entry) -> int:
    return BYTES_EACH + 8 * len(entry.stored.packed)


class EntryCache:
    """An entry never changes, unless its job is lost with its disks, and their return starts an epoch."""

    def __init__(self, epoch_of: Callable[[int], int]) -> None:
        self._epoch_of, self._size_bytes = epoch_of, 0
        self._entries: OrderedDict[int, tuple[int, Entry]] = OrderedDict()

    def get(self, key: int) -> Entry | None:
        epoch, entry = self._entries.get(key, (0, None))
        return entry if entry and epoch == self._epoch_of(key) else None

    def put(self, key: int, entry: Entry) -> None:
        self.forget(key)
        self._entries[key] = self._epoch_of(key), entry
        self._size_bytes += _size_bytes(entry)
        while self._size_bytes > MAX_BYTES:
            self.forget(next(iter(self._entries)))

    def forget(self, key: int) -> None:
        if cached := self._entries.pop(key, None):
            self._size_bytes -= _size_bytes(cached[1])


class ReportRules:
    """`known` and `with_key` are those of `Jobs`."""

    def __init__(
        self, cache: EntryCache, known: Callable[[int], Found], with_key: Callable[[int], Awaitable[Found]]
    ) -> None:
        self._cache, self._known, self._with_key = cache, known, with_key

    def at_hand(self, key: int) -> Found:
        return self._cache.get(key) or self._cut_down(key, self._known(key))

    async def get(self, key: int) -> Found:
        return self._cache.get(key) or self._cut_down(key, await self._with_key(key))

    def _cut_down(self, key: int, job: Found) -> Found:
        if not job or (isinstance(job, Closed) and job.is_deleted):
            return job
        if len(job.body if isinstance(job, Closed) else job.stored.packed) < CUT_FROM_BYTES:
            return job
        named, format = (job.summary, job.format) if isinstance(job, Closed) else (job, job.stored.format)
        spec = replace(job.spec, shard_names=None, groups=None, params=None, labels=None, stop=None)
        entry = Entry(named.id, StoredSpec.of(spec, format), job.accepted_ms, job.nonce, named.owner)
        self._cache.put(key, entry)
        return entry
