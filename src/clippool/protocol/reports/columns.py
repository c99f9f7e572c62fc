"""Memory for the tables of reports: arrays that grow in place, and give freed pages back to the system."""

import mmap
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

RETURN_PAGES_FROM_BYTES = 2**20  # smaller tables are reused, since a first touch of a page is costly
HUGE_PAGE_BYTES, SMALL_PAGES_FROM_BYTES = 2**21, 2**24


class Column:
    """An array in pages that take no memory until they are written."""

    def __init__(self, dtype: np.dtype[Any], cells: int, huge_pages: bool = False) -> None:
        self._pages = mmap.mmap(-1, cells * dtype.itemsize, flags=mmap.MAP_PRIVATE)
        self._pages.madvise(mmap.MADV_DONTFORK)  # no child needs it, and `simulate` knows tables by this mark
        if huge_pages:  # a frame's rows are scattered over it, and would each miss the TLB
            with suppress(OSError):
                self._pages.madvise(mmap.MADV_HUGEPAGE)
        self.array: NDArray[Any] = np.frombuffer(self._pages, dtype)

    def grow(self, cells: int) -> None:
        dtype = self.array.dtype
        del self.array  # a mapping cannot be resized while an array refers to it
        try:
            self._pages.resize(cells * dtype.itemsize)
        finally:
            self.array = np.frombuffer(self._pages, dtype)

    def use_small_pages(self, start: int, end: int) -> None:
        """Give a large table small pages. Otherwise its first frame would make the kernel zero all of its
        huge pages, which stalls the event loop.

        Touching a small page in each huge page's range does that. `madvise` on just this range would split
        the mapping, which then could not grow.
        """
        if (end - start) * self.array.itemsize >= SMALL_PAGES_FROM_BYTES:
            with suppress(OSError):
                self._pages.madvise(mmap.MADV_NOHUGEPAGE)
                self.array[start:end].view(np.uint8)[::HUGE_PAGE_BYTES].any()
                self._pages.madvise(mmap.MADV_HUGEPAGE)

    def touch(self, start: int, end: int) -> None:
        """Fault in a small table's pages now, so that a burst of reports does not pay for them."""
        if (end - start) * self.array.itemsize < RETURN_PAGES_FROM_BYTES:
            cells = self.array[start:end].view(np.uint8)
            cells[:: mmap.PAGESIZE] = cells[-1] = 0

    def give_back(self, start: int, end: int) -> tuple[int, int]:
        """Return the whole pages among these cells to the system, and say which cells are now surely zero."""
        size = self.array.itemsize
        first, last = -(-start * size // mmap.PAGESIZE), end * size // mmap.PAGESIZE
        self._pages.madvise(mmap.MADV_DONTNEED, first * mmap.PAGESIZE, (last - first) * mmap.PAGESIZE)
        return -(-first * mmap.PAGESIZE // size), last * mmap.PAGESIZE // size

    def clear(self, start: int, end: int, needs_zeros: bool = True) -> None:
        first = last = end
        if (end - start) * self.array.itemsize >= RETURN_PAGES_FROM_BYTES:
            first, last = self.give_back(start, end)
        if needs_zeros:
            self.array[start:first] = self.array[last:end] = 0
