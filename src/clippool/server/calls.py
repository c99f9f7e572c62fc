"""A budget for calls that have arrived whole, and are being served."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from clippool.model import limits
from clippool.model.errors import Overloaded, Unavailable
from clippool.model.tokens import Caller

MAX_BYTES = 64 * 2**20
SMALL_BYTES = 4096  # such a call holds less than its task does, so only their number has a limit
MAX_CALLS_PER_CALLER = 50_000


def no_room(method: str, detail: str) -> Unavailable:
    """A submit gets 429 only from its job's replicas, since that also rules out its earlier tries."""
    return (Unavailable if method == "PUT" else Overloaded)(detail)


class Calls:
    """Past the budget, each caller may still hold one largest body's worth, so none can shut out another."""

    def __init__(self) -> None:
        self.held_bytes = 0
        self._bytes: Counter[Caller] = Counter()
        self._calls: Counter[Caller] = Counter()

    @property
    def count(self) -> int:
        return self._calls.total()

    @contextmanager
    def holding(self, caller: Caller, size: int, method: str = "POST") -> Iterator[None]:
        size = size if size > SMALL_BYTES else 0
        if self._calls[caller] >= MAX_CALLS_PER_CALLER:
            raise no_room(method, f"a token may have {MAX_CALLS_PER_CALLER} calls in flight at one reducer")
        if size and self.held_bytes + size > MAX_BYTES and self._bytes[caller] >= limits.MAX_BODY_BYTES:
            raise no_room(method, f"the calls in flight at this reducer hold its limit of {MAX_BYTES} bytes")
        self._count(caller, size, 1)
        try:
            yield
        finally:
            self._count(caller, size, -1)

    def _count(self, caller: Caller, size: int, sign: int) -> None:
        self.held_bytes += sign * size
        self._bytes[caller] += sign * size
        self._calls[caller] += sign
        if not self._calls[caller]:
            del self._calls[caller], self._bytes[caller]
