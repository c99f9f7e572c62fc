"""A sealed table's draws, held by reference. They stand in for a `Draws`, from the seal until the archive.

A close needs their digest on every replica, their figures on one, and their `uri`s on none. So the rows stay
where the table put them, and a table that changes afterwards moves to a copy. Any thread may read them.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from itertools import pairwise
from typing import Any, cast

import numpy as np
from msgspec.structs import replace

from clippool.model.draws import AGE, Draws, Runner, Stage, draw_keys
from clippool.model.rollouts import Layout
from clippool.model.spans import Ints
from clippool.protocol.reports import values
from clippool.protocol.reports.draws._rows import BLOCK, Rows
from clippool.protocol.reports.draws.ages import ages_in
from clippool.protocol.reports.draws.voiding import Flags, after_redos
from clippool.protocol.reports.leaves import LEAF, Leaves, leaves_of
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.values import RedoDecision

ALL_TEXT, TRACES = 1, 2  # what `Rows.gather` copies
LINKED = 2  # in the mark of a rollout's sent rows, if they may be rivals


def blocks_to_read(rows: Rows, may_be_void: Flags, ages: bytes) -> Ints:
    """Those whose rows a result may show otherwise than the table holds them."""
    sizes = np.frombuffer(rows.sizes(), np.int64)
    rivalled = (np.frombuffer(rows.sent_marks(), np.uint8) & LINKED).astype(bool).nonzero()[0]
    aged = np.frombuffer(ages, AGE)["rollout"]
    blocks = distinct(np.concatenate([rivalled, may_be_void.nonzero()[0], aged]) // BLOCK)
    return blocks[blocks < len(sizes)]


def shown_ages(draws: Draws) -> bytes:
    """The ages that a replica must give its own open draws, to show them as these do."""
    return draws.ages if isinstance(draws, SealedDraws) else ages_in(draws.array)


class SealedDraws:
    """What `Draws` has besides these is read from a `whole` copy."""

    def __init__(
        self,
        rows: Rows,
        runners: Mapping[int, Runner],
        redos: Sequence[RedoDecision],
        layout: Layout,
        metrics: int,
        ages: bytes,
        to_read: Ints,
    ) -> None:
        """`rows` are frozen. `runners` may have others too, and may gain more. See `blocks_to_read`."""
        self._rows, self._known, self._redos, self._layout = rows, runners, redos, layout
        self.metrics, self.ages, self._to_read = metrics, ages, to_read
        self.count = rows.count  # with any rivals that it does not show
        self._leaves: Leaves | None = None
        self._whole: Draws | None = None

    def as_draws(self) -> Draws:
        return cast(Draws, self)

    def __getattr__(self, name: str) -> Any:
        if not hasattr(Draws, name) or name.startswith("_"):
            raise AttributeError(name)
        return getattr(self.whole(), name)

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Draws | SealedDraws):
            return NotImplemented
        has_its_leaves = self.leaves.tobytes() == leaves_of(cast(Draws, other)).tobytes()
        return has_its_leaves and self.whole() == other.whole()

    def __hash__(self) -> int:
        return hash(self.leaves.tobytes())

    def __reduce__(self) -> Any:
        return self.whole().__reduce__()

    # Reading

    def whole(self) -> Draws:
        self._whole = self._whole or self.between(0, self._layout.rollouts)
        return self._whole

    def for_folding(self) -> Draws:
        return self._shown(np.arange(self._layout.rollouts, dtype="<u4"), TRACES)

    def between(self, first: int, end: int) -> Draws:
        return self._shown(np.arange(max(first, 0), min(end, self._layout.rollouts), dtype="<u4"))

    def slices(self, size_bytes: int) -> Iterator[Draws]:
        for numbers in self._in_parts(self.leaves["block"].astype(np.intp), size_bytes):
            yield from self._shown(numbers, runners=self.runners).slices(2 * size_bytes)

    @cached_property
    def runners(self) -> Mapping[int, Runner]:
        return self._named(
            self._rows.runners_of(np.arange(self._layout.rollouts, dtype="<u4").tobytes(), True)
        )

    def _named(self, keys: bytes) -> dict[int, Runner]:
        listed = np.sort(np.frombuffer(keys, np.uint64)).tolist()
        return dict(zip(listed, map(self._known.__getitem__, listed), strict=True))

    def _shown(
        self, numbers: Any, text: int = ALL_TEXT, runners: Mapping[int, Runner] | None = None
    ) -> Draws:
        *columns, keys = self._rows.gather(
            numbers.astype("<u4", copy=False).tobytes(), b"", text, False, True
        )
        draws = Draws(columns[0], columns[1], columns[2], runners or self._named(keys), self.metrics)
        return _with_ages(after_redos(draws, self._redos, self._layout.per_shard), self.ages)

    def _in_parts(self, blocks: Ints, size_bytes: int) -> Iterator[Ints]:
        """The rollouts of these blocks, about so many bytes at a time."""
        sizes = np.frombuffer(self._rows.sizes(), np.int64).take(blocks)
        starts = np.diff((sizes.cumsum() - sizes) // size_bytes, prepend=-1).nonzero()[0]
        for start, end in pairwise([*starts.tolist(), len(blocks)]):
            numbers = (blocks[start:end, None] * BLOCK + np.arange(BLOCK)).ravel()
            yield numbers[: numbers.searchsorted(self._layout.rollouts)]

    # The digest

    @property
    def size_bytes(self) -> int:
        return int(self.leaves["size_bytes"].sum())

    @property
    def leaves(self) -> Leaves:
        for _ in self.sum_in_slices():
            pass
        return cast(Leaves, self._leaves)

    def sum_in_slices(self) -> Iterator[None]:
        """Work out its `leaves` ahead, yielding after each slice of the rows that this must read."""
        if self._leaves is not None:
            return
        leaves = np.empty(len(sums := np.frombuffer(self._rows.sums(), np.uint64)), LEAF)
        leaves["block"], leaves["sum"] = np.arange(len(sums)), sums
        leaves["size_bytes"] = np.frombuffer(self._rows.sizes(), np.uint64)
        if len(self._to_read):
            for numbers in self._in_parts(self._to_read, values.SLICE_BYTES):
                shown = leaves_of(self._shown(numbers))
                leaves[shown["block"]] = shown
                yield
        self._leaves = leaves.compress(leaves["size_bytes"] > 0)


def _with_ages(draws: Draws, packed: bytes) -> Draws:
    if not (packed and len(are_open := (draws.array["stage"] == int(Stage.GRANTED)).nonzero()[0])):
        return draws
    rows, ages = draws.array.copy(), np.frombuffer(packed, AGE)
    ages = ages[(ages["rollout"] >= rows["rollout"][0]) & (ages["rollout"] <= rows["rollout"][-1])]
    keys, aged = draw_keys(rows.take(are_open)), draw_keys(ages)
    places = keys.searchsorted(aged).clip(max=len(keys) - 1)
    fit = keys.take(places) == aged
    rows["seconds"][are_open.take(places[fit])] = ages["seconds"][fit]
    return replace(draws, rows=rows.tobytes())
