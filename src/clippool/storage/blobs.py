"""Values that were made for one caller, and are too large for a frame. It fetches them a slice at a time."""

import io
from collections.abc import Awaitable, Callable

import google_crc32c

from clippool.protocol.reports import values
from clippool.storage.segment import Slice


class Blobs:
    """A blob goes with its last slice, or once `forget_idle` has been called twice since it was used."""

    def __init__(self) -> None:
        self._held: tuple[dict[int, tuple[bytes, int]], ...] = {}, {}
        self._count = 0

    def keep(self, data: bytes) -> int:
        """Returns its number. That is never 0, and a later run gives it to no other value."""
        self._count += 1
        number: int = (self._count % 2**31 + 1) << 32 | (checksum := google_crc32c.value(data))
        self._held[0][number] = data, checksum
        return number

    def slice(self, number: int, start: int) -> Slice | None:
        if not (held := self._held[0].pop(number, None) or self._held[1].pop(number, None)):
            return None
        if (end := start + values.SLICE_BYTES) < len(held[0]):
            self._held[0][number] = held
        return Slice(held[0][start:end], held[1])

    def forget_idle(self) -> None:
        self._held = {}, self._held[0]


async def joined(size: int, slice_at: Callable[[int], Awaitable[Slice | None]]) -> bytes | None:
    """A value from its slices, or None if they stopped coming or do not make it."""
    whole, checksum = io.BytesIO(bytes(size)), 0  # `getvalue` will not copy it
    while whole.tell() < size:
        if not (part := await slice_at(whole.tell())) or not part.data:
            return None
        whole.write(part.data)
        checksum = google_crc32c.extend(checksum, part.data)
    return whole.getvalue() if part and part.checksum == checksum else None
