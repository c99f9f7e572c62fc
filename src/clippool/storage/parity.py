"""Parity for a store's segments, so that pages which every replica has lost can still be rebuilt.

A segment is cut into stripes, and each stripe's pages are dealt to `COLUMNS` columns. A stripe's block has a
checksum of each page and the XOR of each column, so it can rebuild one page in each column. It is stored
twice, further apart than a lost page is long. The segment's mark changes, so it counts as zeros.

A block covers only durable bytes, and is not synced. One that is torn, behind or missing is made again from
the segment. So no failure here fails the store. Any thread may call.
"""

import logging
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from google_crc32c import extend as extend_crc32c
from google_crc32c import value as crc32c
from numpy.typing import NDArray

from clippool.storage.folder import Folder, verified, with_checksum
from clippool.storage.segment import MARK_BYTES
from clippool.wire.frames import LENGTH

PAGE_BYTES, COLUMNS = 4096, 16
ROW_BYTES = COLUMNS * PAGE_BYTES
STRIPE_BYTES = 64 * ROW_BYTES
COPY_BYTES = 96 * 1024  # the room for one copy of a block

logger = logging.getLogger(__name__)


def _pages(size: int) -> int:
    return -(-size // PAGE_BYTES)


def pages_in(part: range) -> Iterator[range]:
    """These bytes, divided where pages end."""
    for at in range(part.start - part.start % PAGE_BYTES, part.stop, PAGE_BYTES):
        yield range(max(at, part.start), min(at + PAGE_BYTES, part.stop))


def _stripes(start: int, end: int) -> range:
    """Where each one begins that has any of these bytes."""
    return range(start - start % STRIPE_BYTES, end, STRIPE_BYTES)


@dataclass
class _Block:
    size: int = 0  # of what it covers
    checksums: list[int] = field(default_factory=list)
    row: NDArray[np.uint8] = field(default_factory=lambda: np.zeros(ROW_BYTES, np.uint8))

    def add(self, data: bytes) -> None:
        done = 0
        while done < len(data):
            if not (in_page := self.size % PAGE_BYTES):
                self.checksums.append(0)
            part = data[done : done + PAGE_BYTES - in_page]
            self.checksums[-1] = extend_crc32c(self.checksums[-1], part)
            self.flip(self.size, part)
            self.size, done = self.size + len(part), done + len(part)

    def flip(self, at: int, part: bytes) -> None:
        self.row[at % ROW_BYTES :][: len(part)] ^= np.frombuffer(part, np.uint8)

    def packed(self) -> bytes:
        checksums = np.array(self.checksums, "<u4").tobytes()
        return with_checksum(LENGTH.pack(self.size) + checksums + self.row[: self.size].tobytes())

    @classmethod
    def unpacked(cls, copy: bytes) -> "_Block | None":
        size = LENGTH.unpack_from(copy.ljust(LENGTH.size))[0]
        row_at = LENGTH.size + 4 * _pages(size)
        if not (data := verified(copy[: row_at + min(size, ROW_BYTES) + 4])):
            return None
        block = cls(size, np.frombuffer(data[LENGTH.size : row_at], "<u4").tolist())
        block.flip(0, data[row_at:])
        return block


class Parity:
    """`folder` has a file for each segment in `segments`, by the same name."""

    def __init__(self, segments: Folder, folder: Folder) -> None:
        self._segments, self._folder, self._lock = segments, folder, threading.Lock()
        self._hopeless: set[tuple[str, int]] = set()  # stripes that are not worth reading for each record
        self._checked: tuple[str, int, _Block] | None = None  # the block that `mend` last looked at

    def _copies(self, name: str, stripe: int) -> list[_Block]:
        at = stripe // STRIPE_BYTES * 2 * COPY_BYTES
        copies = (self._folder.read(name, start, COPY_BYTES) for start in (at, at + COPY_BYTES))
        return sorted(filter(None, map(_Block.unpacked, copies)), key=lambda block: -block.size)

    def _save(self, name: str, stripe: int, block: _Block) -> None:
        at, packed = stripe // STRIPE_BYTES * 2 * COPY_BYTES, block.packed()
        self._checked = None
        try:
            self._folder.write(name, at, packed, sync=False)
        except FileNotFoundError:
            self._folder.replace(name, b"")
            self._folder.write(name, at, packed, sync=False)
        self._folder.write(name, at + COPY_BYTES, packed, sync=False)

    def _read(self, name: str, at: int, size: int) -> bytes:
        data = self._segments.read(name, at, size)
        return bytes(min(MARK_BYTES, len(data))) + data[MARK_BYTES:] if at == 0 else data

    def cover(self, name: str, start: int, end: int, *, are_new: bool = False) -> None:
        """These bytes are durable. A block that already covers new ones is of a segment that was put back."""
        for stripe in _stripes(start, end):
            with self._lock, suppress(OSError):
                self._hopeless.discard((name, stripe))
                copies = self._copies(name, stripe)
                copies = [one for one in copies if not are_new or stripe + one.size <= start]
                block = copies[0] if copies else _Block()
                if (size := min(end - stripe, STRIPE_BYTES) - block.size) > 0:
                    block.add(self._read(name, stripe + block.size, size))
                if block.size and (size > 0 or len(copies) < 2):
                    self._save(name, stripe, block)

    def overwrite(self, name: str, start: int, end: int, write: Callable[[], None]) -> None:
        """`write` changes these bytes for good. Their blocks could bring them back, so those go first."""
        self.mend(name, start - start % STRIPE_BYTES, end + STRIPE_BYTES - end % STRIPE_BYTES)
        with self._lock:
            self._checked = None
            for stripe in _stripes(start, end):
                with suppress(FileNotFoundError):
                    self._folder.write(
                        name, stripe // STRIPE_BYTES * 2 * COPY_BYTES, bytes(2 * COPY_BYTES), sync=True
                    )
            write()

    def cut(self, name: str, length: int) -> None:
        """Keep nothing of what a segment lost when it was cut to this length. It mends no such bytes."""
        last = (stripes := _stripes(0, length))[-1]
        with suppress(OSError):
            with self._lock:
                if self._folder.read(name, size := len(stripes) * 2 * COPY_BYTES, 1):
                    self._folder.truncate(name, size)
                covers_more = any(last + block.size > length for block in self._copies(name, last))
            if covers_more:
                self.overwrite(name, last, length, lambda: None)
                self.cover(name, last, length)

    def ends_at(self, name: str, size: int) -> bool:
        """Whether the segment is known to have been durable at just this size."""
        stripe = max(_stripes(size - 1, size))
        with self._lock:
            return size > 0 and any(stripe + block.size == size for block in self._copies(name, stripe))

    def mend(self, name: str, start: int, end: int) -> None:
        """Rebuild what can be, in the stripes in which these bytes have changed since they were covered."""
        for stripe in _stripes(start, end):
            with self._lock, suppress(OSError):
                if (name, stripe) not in self._hopeless and self._has_changed(name, stripe, start, end):
                    self._hopeless.add((name, stripe))
                    if (copies := self._copies(name, stripe)) and self._mend(name, stripe, copies[0]):
                        self._hopeless.discard((name, stripe))

    def _has_changed(self, name: str, stripe: int, start: int, end: int) -> bool:
        """Records that were bad before they had parity stay so, and thousands may be read in a row."""
        if not self._checked or self._checked[:2] != (name, stripe):
            self._checked = name, stripe, next(iter(self._copies(name, stripe)), _Block())
        block, first = self._checked[2], max(start - stripe, 0) // PAGE_BYTES * PAGE_BYTES
        pages = range(first, min(end - stripe, block.size), PAGE_BYTES)
        return not all(self._sound_page(name, stripe, block, at) for at in pages)

    def _sound_page(self, name: str, stripe: int, block: _Block, at: int) -> bytes | None:
        page = self._read(name, stripe + at, min(PAGE_BYTES, block.size - at))
        return page if page and crc32c(page) == block.checksums[at // PAGE_BYTES] else None

    def _mend(self, name: str, stripe: int, block: _Block) -> bool:
        """Returns whether the stripe is now sound."""
        sound_page, bad = partial(self._sound_page, name, stripe, block), []
        for at in range(0, block.size, PAGE_BYTES):
            if page := sound_page(at):
                block.flip(at, page)
            else:
                bad.append(at)
        size, rebuilt = self._segments.sizes().get(name, 0), {}
        for at in bad:
            page = block.row[at % ROW_BYTES :][: min(PAGE_BYTES, block.size - at)].tobytes()
            if stripe + at + len(page) <= size and crc32c(page) == block.checksums[at // PAGE_BYTES]:
                if stripe + at == 0:  # the disk takes only a whole page in place of one that it cannot read
                    page = self._segments.read(name, 0, MARK_BYTES).ljust(MARK_BYTES) + page[MARK_BYTES:]
                rebuilt[at] = page
        if rebuilt:  # the readers of the other pages say what becomes of their records
            logger.error(
                "%s/%s is damaged, and will be copied from its parity: %d of %d bad pages",
                self._segments,
                name,
                len(rebuilt),
                len(bad),
            )
        for at, page in rebuilt.items():
            self._segments.write(name, stripe + at, page, sync=False)
        return all(map(sound_page, bad))

    def remove(self, name: str) -> None:
        with self._lock, suppress(OSError):
            self._checked = None
            self._folder.remove(name)

    def keep_only(self, names: set[str]) -> None:
        """An earlier release removes a segment without its parity."""
        for name in self._folder.sizes().keys() - names:
            self.remove(name)
