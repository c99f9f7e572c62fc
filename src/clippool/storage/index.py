"""A sorted map from 64-bit keys to 64-bit values, in 16 bytes an entry. Any thread may use it."""

import sys
import threading
from array import array
from bisect import bisect_left
from collections.abc import Iterable
from functools import cache
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from clippool.protocol.placement.partitions import PARTITION_SHIFT, PARTITIONS

MASK = 2**64 - 1
LOAD_BATCH = 1 << 19  # entries sorted at once while loading
HASHED_ROWS = 8192  # at once, since hashing copies them several times

Keys = NDArray[np.uint64]
N = TypeVar("N", int, Keys)


def partitions_of(keys: Keys) -> NDArray[np.intp]:
    return (keys >> PARTITION_SHIFT).astype(np.intp)


def mixed(number: Any) -> Any:
    """SplitMix64's hash, of an int or of an array of them."""
    number = number + 0x9E3779B97F4A7C15 & MASK
    number = (number ^ number >> 30) * 0xBF58476D1CE4E5B9 & MASK
    number = (number ^ number >> 27) * 0x94D049BB133111EB & MASK
    return number ^ number >> 31


@cache
def _salts(words: int) -> Keys:
    salts: Keys = mixed(np.arange(words, dtype=np.uint64))[:, None]
    return salts


def row_hashes(rows: NDArray[np.void]) -> Keys:
    """Of contiguous rows, each a whole number of 64-bit words."""
    words = rows.view(np.uint64).reshape(len(rows), rows.itemsize // 8)
    hashes, salts = np.empty(len(rows), np.uint64), _salts(words.shape[1])
    for at in range(0, len(rows), HASHED_ROWS):
        columns = np.bitwise_xor(words[at : at + HASHED_ROWS].T, salts, order="C")  # which add up faster
        hashes[at : at + HASHED_ROWS] = mixed(mixed(columns).sum(axis=0))
    return hashes


class Index:
    """It keeps a digest of each partition's keys, and of the values too if replicas share those."""

    def __init__(self, *, shares_values: bool = False) -> None:
        self.shares_values = shares_values
        self._digests = np.zeros(PARTITIONS, np.uint64)  # sums of `hashes`
        self._parts: dict[int, tuple[array[int], array[int]]] = {}  # keys and values, by partition
        self._lock = threading.Lock()

    def hashes(self, keys: N, values: N) -> N:
        hashed: N = mixed(keys ^ values if self.shares_values else keys)
        return hashed

    def digests(self, partitions: Iterable[int]) -> list[int]:
        with self._lock:
            digests: list[int] = self._digests[list(partitions)].tolist()
        return digests

    def load(self, batches: Iterable[tuple[Keys, Keys]]) -> None:
        """Fill an empty index. Of two values for a key, the later one wins."""
        waiting, count = [], 0
        for batch in batches:
            waiting.append(batch)
            count += len(batch[0])
            if count >= LOAD_BATCH:
                self._distribute(waiting)
                waiting, count = [], 0
        if count:
            self._distribute(waiting)
        for partition, (unsorted, values) in self._parts.items():
            keys = np.frombuffer(unsorted, np.uint64)
            order = keys.argsort()
            keys = keys[order]
            if (repeats := keys[1:] == keys[:-1]).any():
                starts = np.flatnonzero(np.append(True, ~repeats))
                keys, order = keys[starts], np.maximum.reduceat(order, starts)
            ordered = np.frombuffer(values, np.uint64)[order]
            self._parts[partition] = array("Q", keys.tobytes()), array("Q", ordered.tobytes())
            self._digests[partition] = int(self.hashes(keys, ordered).sum())

    def _distribute(self, batches: list[tuple[Keys, Keys]]) -> None:
        keys, values = (np.concatenate(column) for column in zip(*batches, strict=True))
        partitions = (keys >> PARTITION_SHIFT).astype(np.uint16)  # numpy sorts 16 bits by radix
        order, counts = partitions.argsort(kind="stable"), np.bincount(partitions)
        keys, values, start = keys[order], values[order], 0
        for partition in np.flatnonzero(counts).tolist():
            end = start + int(counts[partition])
            for target, source in zip(self._part(partition), (keys, values), strict=True):
                target.frombytes(source[start:end].tobytes())
            start = end

    def _part(self, partition: int) -> "tuple[array[int], array[int]]":
        if partition not in self._parts:
            self._parts[partition] = array("Q"), array("Q")
        return self._parts[partition]

    def __len__(self) -> int:
        with self._lock:
            return sum(len(keys) for keys, _ in self._parts.values())

    def count(self, partition: int) -> int:
        return len(part[0]) if (part := self._parts.get(partition)) else 0

    def partitions(self) -> list[int]:
        with self._lock:
            return sorted(partition for partition, (keys, _) in self._parts.items() if keys)

    def get(self, key: int) -> int | None:
        with self._lock:
            if part := self._parts.get(key >> PARTITION_SHIFT):
                keys, values = part
                at = bisect_left(keys, key)
                if at < len(keys) and keys[at] == key:
                    return values[at]
        return None

    def get_many(self, keys: Keys) -> Keys:
        """The keys' values, with 0 for a key that is absent."""
        found, parts = [], self._parts
        with self._lock:
            for key in keys.tolist():
                held, values = parts.get(key >> PARTITION_SHIFT) or ((), ())
                at = bisect_left(held, key)
                found.append(values[at] if at < len(held) and held[at] == key else 0)
        return np.array(found, np.uint64)

    def set_many(self, keys: Keys, values: Keys) -> None:
        """Of two values for a key, the later one wins."""
        replaced, earlier, parts = [], [], self._parts
        with self._lock:
            for key, value in zip(keys.tolist(), values.tolist(), strict=True):
                held, held_values = parts.get(key >> PARTITION_SHIFT) or self._part(key >> PARTITION_SHIFT)
                at = bisect_left(held, key)
                if at < len(held) and held[at] == key:
                    replaced.append(key)
                    earlier.append(held_values[at])
                    held_values[at] = value
                else:
                    held.insert(at, key)
                    held_values.insert(at, value)
            np.add.at(self._digests, partitions_of(keys), self.hashes(keys, values))
            if replaced:
                gone = np.array(replaced, np.uint64)
                hashes = self.hashes(gone, np.array(earlier, np.uint64))
                np.subtract.at(self._digests, partitions_of(gone), hashes)

    def discard(self, key: int, value: int) -> bool:
        """Remove the key, if it still has this value."""
        with self._lock:
            keys, values = self._part(key >> PARTITION_SHIFT)
            at = bisect_left(keys, key)
            if found := at < len(keys) and keys[at] == key and values[at] == value:
                del keys[at], values[at]
                partition = key >> PARTITION_SHIFT
                self._digests[partition] = self._digests.item(partition) - self.hashes(key, value) & MASK
            return found

    def drop(self, partition: int) -> None:
        with self._lock:
            self._parts.pop(partition, None)
            self._digests[partition] = 0

    def entries(self, partition: int) -> tuple[Keys, Keys]:
        return self.scan([partition], 0, sys.maxsize // 2)

    def scan(self, partitions: Iterable[int], start: int, limit: int) -> tuple[Keys, Keys]:
        """The first entries from the key `start` on, in these ascending partitions."""
        found_keys, found_values = array("Q"), array("Q")
        with self._lock:
            for partition in partitions:
                if partition >= start >> PARTITION_SHIFT and (part := self._parts.get(partition)):
                    at = bisect_left(part[0], start)
                    end = at + limit - len(found_keys)
                    found_keys += part[0][at:end]
                    found_values += part[1][at:end]
                    if len(found_keys) == limit:
                        break
        return np.frombuffer(found_keys, np.uint64), np.frombuffer(found_values, np.uint64)
