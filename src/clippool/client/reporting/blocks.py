"""What leaving a `with` block does, for a client and a reporter alike: flush, close, and hide no error."""

from collections.abc import Iterator
from contextlib import contextmanager
from types import TracebackType
from typing import Self

from clippool.client.errors import Undelivered

INTERRUPTED_FLUSH_S = 2


def _timeout_s(error: BaseException | None) -> float | None:
    """How long to flush: briefly after Ctrl-C or a cancellation."""
    return None if error is None or isinstance(error, Exception | SystemExit) else INTERRUPTED_FLUSH_S


@contextmanager
def _noted_on(error: BaseException | None) -> Iterator[None]:
    """Unsaved reports become a note on the exception that is leaving the block, unless it is a clean exit."""
    try:
        yield
    except Undelivered as undelivered:
        if error is None or (isinstance(error, SystemExit) and error.code in (None, 0)):
            raise
        error.add_note(f"clippool: {undelivered}")


class ClosesOnExit:
    def close(self, timeout: float | None = None) -> None:
        raise NotImplementedError

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        with _noted_on(error):
            self.close(_timeout_s(error))


class AsyncClosesOnExit:
    async def close(self, timeout: float | None = None) -> None:
        raise NotImplementedError

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        with _noted_on(error):
            await self.close(_timeout_s(error))
