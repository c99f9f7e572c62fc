"""Packed records of one source, from which any can be taken out in constant time."""

from collections import Counter
from collections.abc import Iterator

from clippool.client.records import Source, each_record, take_one


class Backlog:
    """Most records are settled in the order in which they came, so none is indexed until one is not."""

    def __init__(self, source: Source) -> None:
        self._source = source
        self._indexed = Counter[bytes]()
        self._newer = bytearray()
        self._count = 0

    def __len__(self) -> int:
        return self._count

    def __bytes__(self) -> bytes:
        return b"".join([*self._indexed.elements(), self._newer])

    def __iter__(self) -> Iterator[bytes]:
        return self._index().elements()

    def __contains__(self, record: bytes) -> bool:
        return record in self._index()

    def add(self, records: bytes) -> None:
        self._newer += records
        self._count += len(records) // self._source.record_bytes

    def remove(self, records: bytes) -> int:
        """Take out one copy of each. Returns how many were there."""
        if self._newer.startswith(records):
            del self._newer[: len(records)]
            found = len(records) // self._source.record_bytes
        else:
            indexed = self._index()
            found = sum(take_one(indexed, record) for record in each_record(records, self._source))
        self._count -= found
        return found

    def _index(self) -> Counter[bytes]:
        if self._newer:
            self._indexed.update(each_record(bytes(self._newer), self._source))
            self._newer.clear()
        return self._indexed
