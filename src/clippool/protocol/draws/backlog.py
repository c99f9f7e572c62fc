"""A leader's changes that are not on a quorum yet, as columns for all of its jobs."""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import DRAW, DrawRows, Stage, draw_keys, text_sizes
from clippool.model.spans import Ints, take_spans
from clippool.model.text_spans import gather_text
from clippool.protocol.reports.summed import are_summaries

Flags = NDArray[np.bool_]


def bared(rows: DrawRows, text: bytes | NDArray[np.uint8], are_bared: Flags) -> tuple[DrawRows, bytes]:
    """With no text for those rows. But a summary keeps its trace, which has its figures."""
    rows, ends = rows.copy(), text_sizes(rows).cumsum()
    rows["uri_bytes"][are_bared] = rows["trace_bytes"][are_bared & ~are_summaries(rows)] = 0
    return rows, gather_text(text, ends - (kept := text_sizes(rows)), kept)


class Backlog(NamedTuple):
    """Each row has its job's handle, its job's count of metrics, and the number of its `Changes`."""

    rows: DrawRows = np.zeros(0, DRAW)
    handles: Ints = np.zeros(0, np.intp)
    metrics: Ints = np.zeros(0, np.intp)
    numbers: Ints = np.zeros(0, np.intp)
    scores: NDArray[np.float64] = np.zeros(0)
    text: NDArray[np.uint8] = np.zeros(0, np.uint8)

    @property
    def size_bytes(self) -> int:
        return len(self.text) + self.scores.nbytes + self.rows.nbytes

    def sizes(self) -> Ints:
        """Of each row, in bytes."""
        return text_sizes(self.rows) + 8 * self.metrics + DRAW.itemsize

    def plus(self, later: "Backlog") -> "Backlog":
        if not len(self.rows):
            return later
        pairs: Iterable[Any] = zip(self, later, strict=True)
        return Backlog._make(map(np.concatenate, pairs))

    def take(self, places: Ints) -> "Backlog":
        sizes = text_sizes(self.rows)
        text = gather_text(self.text, (sizes.cumsum() - sizes).take(places), sizes.take(places))
        return Backlog(
            self.rows.take(places),
            self.handles.take(places),
            self.metrics.take(places),
            self.numbers.take(places),
            take_spans(self.scores, self.metrics, places),
            np.frombuffer(text, np.uint8),
        )

    def only(self, are_kept: Flags) -> "Backlog":
        if are_kept.all():
            return self
        return self.take(are_kept.nonzero()[0]) if are_kept.any() else Backlog()

    def without_text(self, are_bared: Flags) -> "Backlog":
        rows, text = bared(self.rows, self.text, are_bared)
        return self._replace(rows=rows, text=np.frombuffer(text, np.uint8))

    def last_number_within(self, are_wanted: Flags, size_bytes: int) -> int | None:
        """Of the wanted rows that fit, though never less than the first's. None if all fit."""
        if self.size_bytes <= size_bytes:
            return None
        sizes = self.sizes().compress(are_wanted)
        numbers = self.numbers.compress(are_wanted)
        if (over := int(sizes.cumsum().searchsorted(size_bytes, "right"))) == len(numbers):
            return None
        return max(int(numbers[over]) - 1, int(numbers[0]))

    def early_ends(self) -> Ints:
        """The places of the rows that end a draw whose grant is still here."""
        if not len(self.rows) or self.numbers[0] == self.numbers[-1]:
            return np.zeros(0, np.intp)
        keys = draw_keys(self.rows)
        mixed = np.sort(keys + (self.handles.astype(np.uint64) << np.uint64(16)))
        if (mixed[1:] != mixed[:-1]).all():  # as nearly always, and far quicker to tell
            return np.zeros(0, np.intp)
        order = np.lexsort((self.rows["stage"], keys, self.handles))
        handles, keys, stages = self.handles.take(order), keys.take(order), self.rows["stage"].take(order)
        follows = (handles[1:] == handles[:-1]) & (keys[1:] == keys[:-1])
        return order[1:].compress(follows & (stages[:-1] == Stage.GRANTED) & (stages[1:] > Stage.GRANTED))
