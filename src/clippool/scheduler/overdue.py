"""When a draw is *overdue*: at twice the 99th percentile of its group's finished draws.

A job waits for that moment, so the bin of a histogram is too coarse. It would be up to a fifth late. The few
lengths that are near that bin or above it are therefore kept as they are.
"""

import numpy as np

from clippool.scheduler.columns import Array
from clippool.scheduler.tables import BINS_AN_OCTAVE, Groups

OVERDUE, MIN_OVERDUE_S = 2, 1.0
BIN = 2 ** (1 / BINS_AN_OCTAVE)  # its end over its start
KEPT = 1 / BIN**3  # of `p99_s`, which may yet fall
LEAST_PRUNED = 1024

_LENGTH = np.dtype([("key", np.uint32), ("seconds", np.float32), ("weight", np.float32)])


class Overdue:
    def __init__(self, groups: Groups) -> None:
        self._groups, self._kept, self._most, self._keys = groups, bytearray(), 0, 0

    @property
    def count(self) -> int:
        return len(self._kept) // _LENGTH.itemsize

    def note(self, rows: Array, seconds: Array, weight: Array | float) -> None:
        """Finished draws of these groups, each of which stands for so many."""
        groups = self._groups
        p99_s = groups.p99_s.take(rows)
        if not (is_long := (seconds >= KEPT * p99_s) | (p99_s == np.inf)).any():
            return
        rows, lengths = rows.compress(is_long), np.empty(np.count_nonzero(is_long), _LENGTH)
        if len(new := rows.compress(groups.key.take(rows) == 0)):  # a group's row may move, and its key not
            groups.key[new] = (self._keys + np.arange(len(new))) % (2**32 - 1) + 1
            self._keys += len(new)
        lengths["key"], lengths["seconds"] = groups.key.take(rows), seconds.compress(is_long)
        lengths["weight"] = weight.compress(is_long) if isinstance(weight, np.ndarray) else weight
        self._kept += lengths.tobytes()

    def prune(self) -> None:
        groups = self._groups
        if self.count <= self._most and groups.size.any():
            return
        kept, rows = np.frombuffer(self._kept, _LENGTH), groups.rows_of(np.arange(len(groups.size)))
        rows = rows[groups.key[rows].argsort()]
        if len(rows):
            own = rows.take(groups.key[rows].searchsorted(kept["key"]), mode="clip")
            is_long = (kept["seconds"] >= KEPT * groups.p99_s[own]) | (groups.p99_s[own] == np.inf)
            kept = kept.compress((groups.key[own] == kept["key"]) & is_long)
        self._kept = bytearray(kept.tobytes() if len(rows) else b"")
        self._most = 2 * self.count + LEAST_PRUNED

    def earliest_s(self, rows: Array) -> Array:
        """For each of these groups, a quick lower bound on `age_s`."""
        return np.maximum(OVERDUE / BIN * self._groups.p99_s[rows], MIN_OVERDUE_S)

    def age_s(self, rows: Array) -> Array:
        """For each of these groups. It is within the histogram's bin, whatever lengths were kept."""
        groups = self._groups
        counts = groups.finished[rows].sum(1)
        for row in set(rows[counts != groups.ranked[rows]].tolist()):
            kept, count = np.frombuffer(self._kept, _LENGTH), groups.finished[row].sum()
            own = kept.compress(kept["key"] == groups.key[row])
            own = own.take((-own["seconds"]).argsort())
            place = own["weight"].cumsum().searchsorted((count - 1) // 100, "right")
            groups.ranked[row] = count
            groups.ranked_s[row] = own["seconds"][place] if place < len(own) else np.inf
        p99_s = groups.p99_s[rows]
        return np.maximum(OVERDUE * groups.ranked_s[rows].clip(p99_s / BIN, p99_s), MIN_OVERDUE_S)
