"""Reads a series back slowly, so that damage is found while the cluster still has its own copies."""

from collections.abc import Callable, Mapping
from contextlib import suppress

from clippool.node.backup.series import Series

PASS_EVERY_S = 86_400
BYTES_PER_S = 2**18


class Scrubber:
    def __init__(self, series: Series, checks: Mapping[str, Callable[[str], None]]) -> None:
        """`checks` is by folder, in the order to read them. Each takes an object's name."""
        self._series, self._checks = series, checks
        self._left: list[tuple[str, str, int]] = []  # folders, names and sizes, with the next one last
        self._pass_at = self._read_at = float("-inf")

    def step(self, now: float) -> None:
        """Check at most one object. A pass goes from the newest back."""
        if not self._left and now >= self._pass_at:
            self._series.delete_unfinished()
            self._pass_at = now + PASS_EVERY_S
            for folder in self._checks:
                self._left[:0] = [(folder, *one) for one in self._series.sizes(folder).items()]
        if self._left and now >= self._read_at:
            folder, name, size = self._left.pop()
            with suppress(FileNotFoundError):  # it has been merged, which checked it
                self._checks[folder](name)
                self._read_at = now + size / BYTES_PER_S
