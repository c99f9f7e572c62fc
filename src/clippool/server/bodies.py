"""Large answers. They are made a little at a time, kept compressed, and shared among their readers."""

import asyncio
import sys
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterable, Iterator

from clippool.model.errors import Overloaded

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

SLICE_BYTES = 2**16  # of an answer, written at once. A connection may hold this much uncounted
MAX_KEPT_BYTES = 32 * 2**20
WAIT_FOR_TURN_S = 30


class LargeBody:
    making_s = 0.0  # the processor time that all of them have taken to make

    def __init__(self) -> None:
        self.kept_bytes = self._size = self._readers = 0
        self._blocks: list[bytes] = []

    @classmethod
    async def of(cls, parts: Iterable[bytes]) -> "LargeBody":
        """Yields to the loop between parts. A thread would delay it more, by contending for the GIL."""
        body, since = cls(), time.thread_time()
        for part in parts:
            body._blocks.append(block := zstd.compress(part, 1))
            body._size += len(part)
            body.kept_bytes += len(block)
            LargeBody.making_s += time.thread_time() - since
            await asyncio.sleep(0)
            since = time.thread_time()
        return body

    def __len__(self) -> int:
        return self._size

    def slices(self) -> Iterator[tuple[bytes, int]]:
        self._readers += 1
        try:
            for block in self._blocks:
                for part, _ in slices(zstd.decompress(block)):
                    yield part, self.kept_bytes // self._readers
        finally:
            self._readers -= 1


Body = bytes | LargeBody


def slices(body: Body) -> Iterator[tuple[bytes, int]]:
    """The body in slices, each with the memory that counts against its reader."""
    if isinstance(body, LargeBody):
        return body.slices()
    return ((body[at : at + SLICE_BYTES], len(body)) for at in range(0, len(body), SLICE_BYTES))


class Turns:
    """Large answers are made one at a time, which bounds the memory and the processor time that they take."""

    def __init__(self) -> None:
        self._turn = asyncio.Lock()
        self._kept: OrderedDict[str, LargeBody] = OrderedDict()

    async def __aenter__(self) -> None:
        try:
            async with asyncio.timeout(WAIT_FOR_TURN_S):
                await self._turn.acquire()
        except TimeoutError:
            raise Overloaded("too many large answers are being made at once", 5) from None

    async def __aexit__(self, *_: object) -> None:
        self._turn.release()

    async def once(self, name: str, make: Callable[[], Awaitable[LargeBody]]) -> LargeBody:
        """Make an answer that never changes, or take it from the cache."""
        if name not in self._kept:
            async with self:
                if name not in self._kept:
                    self._kept[name] = await make()
                    while (
                        len(self._kept) > 1
                        and sum(b.kept_bytes for b in self._kept.values()) > MAX_KEPT_BYTES
                    ):
                        self._kept.popitem(last=False)
        return self._kept[name]
