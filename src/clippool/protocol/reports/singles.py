"""Single rollouts among a job's stored rows and cells. `model.rollouts` has their layout."""

from bisect import bisect_left
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.censoring import relisted
from clippool.model.provenance import LostDraw, Provenance, Source
from clippool.model.report import packed
from clippool.model.rollouts import AVERAGED, SCORED, SUMMED, UNSCORED, Layout, has_blocks
from clippool.model.rows import Rows
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec
from clippool.protocol.reports.drawn import drawn_of
from clippool.protocol.reports.summed import planned_sizes
from clippool.protocol.reports.values import CONFLICTING, Reports

Ints = NDArray[np.int64]
Flags = NDArray[np.bool_]

_MARKS = frozenset({SCORED, UNSCORED, AVERAGED})


def starts_with_rollout(rows: bytes) -> bool:
    """Whether the first of these packed rows is a single rollout. No frame mixes them with reports."""
    return bool(rows) and packed().unpack_from(rows)[-1] in _MARKS


def are_rollouts(rows: Rows) -> Flags:
    """For well-formed rows."""
    found: Flags = rows["values"][:, 0, 2] < 0
    return found


def has_singles(reports: Reports, shards: int) -> bool:
    """For rows in the order of their cells."""
    return bool(reports.draws.rows) or (bool(reports.rows) and int(reports.array["shard"][-1]) >= shards)


def shards_of_cells(layout: Layout, cells: NDArray[Any]) -> Ints:
    cells = cells.astype(np.int64)
    if not layout.per_shard:
        return cells
    own = (cells - layout.shards) % layout.rollouts // layout.per_shard
    return np.where(cells < layout.shards, cells, own)


def spread(layout: Layout, by_shard: NDArray[Any], cells: int) -> NDArray[Any]:
    """For each of a job's first so many cells, its shard's value."""
    ranges = (cells - layout.shards) // layout.rollouts if cells > layout.shards else 0
    return np.concatenate([by_shard, *[by_shard.repeat(layout.per_shard)] * ranges]) if ranges else by_shard


def padded(by_cell: NDArray[Any], cells: int) -> NDArray[Any]:
    """With zeros for the cells that another replica's table has, and this one's has yet to get."""
    return np.pad(by_cell, (0, cells - len(by_cell))) if len(by_cell) < cells else by_cell


def by_rollout(layout: Layout, by_cell: NDArray[Any]) -> NDArray[Any]:
    """A view, by range, shard and rollout, of the ranges after the first."""
    if len(by_cell) <= layout.shards:
        return by_cell[:0].reshape(0, layout.shards, layout.per_shard)
    return by_cell[layout.shards :].reshape(-1, layout.shards, layout.per_shard)


def seen_in(layout: Layout, bitmaps: list[bytes]) -> Flags:
    """By cell: whether any of these replicas has a row. Ranges that none has are left out."""
    bits = [np.unpackbits(np.frombuffer(one, np.uint8)).view(bool) for one in bitmaps]
    ends = layout.shards, layout.losses_from, layout.cells
    cells = next(end for end in ends if not any(one[end:].any() for one in bits))
    seen: Flags = np.logical_or.reduce([padded(one, cells)[:cells] for one in bits])
    return seen


def are_complete(layout: Layout, seen: Flags) -> Flags:
    """By shard: whether it has a whole report, or all of its rollouts."""
    complete: Flags = seen[: layout.shards]
    return complete | by_rollout(layout, seen)[0].all(axis=1) if len(seen) > layout.shards else complete


def are_partial(layout: Layout, seen: Flags) -> Flags:
    """By shard: whether it has only some of its rollouts, and no whole report."""
    partial: Flags = by_rollout(layout, seen)[:1].any(axis=(0, 2)) & ~are_complete(layout, seen)
    return partial


def seen_of(layout: Layout, cells: NDArray[Any]) -> Flags:
    seen = np.zeros(layout.cells, bool)
    seen[cells] = True
    return seen


def partial_shards(spec: Spec, reports: Reports) -> ShardSet:
    if not has_singles(reports, spec.shards):
        return ShardSet()
    seen = seen_of(layout := Layout.of(spec), cells_in(spec, reports))
    return ShardSet.of_sorted(are_partial(layout, seen).nonzero()[0])


def cells_in(spec: Spec, reports: Reports) -> Ints:
    """Those of its rows, and then those of the rollouts that its draws complete."""
    rows = reports.draws.array
    drawn = rows["rollout"].take(drawn_of(rows).counted) + spec.shards
    return np.concatenate([reports.array["shard"], drawn], dtype=np.int64)


def arrived_in(layout: Layout, seen: Flags) -> float:
    """As `tables.Extent.arrived`, for a table with single rollouts."""
    counts = np.where(seen[: layout.shards], layout.per_shard, by_rollout(layout, seen)[0].sum(axis=1))
    return int(counts.sum()) / layout.per_shard


def sizes_of(spec: Spec, are_known: Flags, as_before_0_13: bool = False) -> Ints:
    """Each shard's rollouts: those of the plan, or else all up to the last one that anything is known of.

    In a job with a task, a shard that ends early has a summary or a whole report. The others have the most.
    """
    if size := spec.most_rollouts if spec.task and not as_before_0_13 else spec.planned_rollouts:
        return np.full(len(are_known), size)
    sizes: Ints = are_known.shape[1] - are_known[:, ::-1].argmax(axis=1)
    return sizes


class Tally(NamedTuple):
    """The shards that count by their single rollouts, with `n` and `unscored` as their folds would have."""

    shards: Ints
    n: NDArray[np.float64]
    unscored: Ints


def tally(spec: Spec, seen: Flags, short: Rows, first: int) -> Tally:
    """`short` has at least the rollouts that lack a score, and `first` is the column of the first metric."""
    layout, metrics = Layout.of(spec), len(spec.metrics or ()) or 1
    known = by_rollout(layout, seen)
    weights = planned_sizes(spec)
    n = known[0] @ weights.astype(float) if has_blocks(spec) else known[0].sum(axis=1, dtype=np.float64)
    n = np.repeat(n[:, None], metrics, axis=1)
    short = short[(short["shard"] >= layout.shards) & (short["shard"] < layout.losses_from)]
    given, rollouts, marks = np.moveaxis(short["values"], 2, 0)
    whose, planned = (
        shards_of_cells(layout, short["shard"]),
        weights[(short["shard"] - layout.shards) % len(weights)],
    )
    np.add.at(
        n, whose, np.where(marks == SUMMED, given - planned[:, None], -planned[:, None] * (marks == UNSCORED))
    )
    shards = (n.any(axis=1) & ~seen[: layout.shards]).nonzero()[0]
    sizes = sizes_of(spec, known[0] if spec.planned_rollouts else np.logical_or.reduce(known))[shards]
    if has_blocks(spec) or (marks == SUMMED).any():
        more = np.bincount(whose, (rollouts[:, 0] - planned) * (marks[:, 0] == SUMMED), layout.shards)[shards]
        sizes = np.maximum(weights.sum() + more.astype(np.int64), spec.planned_rollouts or 0)
    return Tally(shards, n[shards], sizes - n[shards, first].astype(np.int64))


class Ranges(NamedTuple):
    """Stored rows, by the range that their cells are in."""

    whole: Rows
    scores: Rows
    losses: Rows

    @classmethod
    def of(cls, layout: Layout, rows: Rows, first: int = 0, end: int | None = None) -> "Ranges":
        """Views of those that bear on the rollouts with these numbers. `rows` is in the order of cells."""
        cells, parts = rows["shard"], layout.parts(first, layout.rollouts if end is None else end)
        return cls(*(rows[bisect_left(cells, one.start) : bisect_left(cells, one.stop)] for one in parts))


class Losses(NamedTuple):
    by_number: dict[int, tuple[LostDraw, ...]]  # of the rollouts that have any, in order
    are_told: Flags  # for each row of scores: whether its lost draws were reported, even if as none
    are_implied: Flags  # or else its attempt shows that it is a rerun

    @property
    def are_untold(self) -> Flags:
        """For each row of scores: whether it is a rerun if its shard has had a failure.

        A rollout's list of lost draws speaks only for that rollout.
        """
        return ~(self.are_told | self.are_implied)


class Lists(NamedTuple):
    """The lost draws that some sources list. A `seeded` job with no task loses nothing by them."""

    lost: NDArray[np.object_]
    lengths: Ints  # -1 for a source that does not say

    @classmethod
    def of(cls, spec: Spec, names: Mapping[int, Source], keys: list[int]) -> "Lists":
        lists = [None if isinstance(one, str) else one.lost for one in map(names.__getitem__, keys)]
        if spec.seeded and not spec.task:
            lists = [None if one else one for one in lists]
        lengths = np.array([-1 if one is None else len(one) for one in lists], np.int64)
        return cls(np.fromiter(lists, object, len(lists)), lengths)


def losses_of(
    spec: Spec, ranges: Ranges, names: Mapping[int, Source], keys: list[int], places: Ints
) -> Losses:
    """`keys` are the distinct sources of `ranges.scores`, and `places` has each row's place among them."""
    return losses_in(spec, ranges, names, Lists.of(spec, names, keys), places)


def losses_in(spec: Spec, ranges: Ranges, names: Mapping[int, Source], lists: Lists, places: Ints) -> Losses:
    """A rollout's own list of lost draws is believed. Without one, the last that was pending applies.

    Only a pending list with a `dealt_to` changes an own list, as `ReportedRollout.dealt_to` says.
    As with reports, a `seeded` job with no task loses nothing by a rerun, unless the scores differ.
    """
    layout, rows = Layout.of(spec), ranges.scores
    numbers, is_exempt = rows["shard"].astype(np.int64) - layout.shards, spec.seeded and not spec.task
    lengths = lists.lengths.take(places)
    are_told, at = lengths >= 0, (lengths > 0).nonzero()[0]
    found = dict(zip(numbers[at].tolist(), lists.lost[places[at]].tolist(), strict=True))
    if len(ranges.losses) and not is_exempt:
        pending = ranges.losses["shard"].astype(np.int64) - layout.losses_from
        applies = ~np.isin(pending, numbers[are_told])
        if spec.task:
            has_own = np.isin(pending, numbers[at])
            for number, key in zip(
                pending[has_own].tolist(), ranges.losses["worker"][has_own].tolist(), strict=True
            ):
                if isinstance(anew := names[key], Provenance) and anew.dealt_to and anew.lost:
                    found[number] = relisted(found[number], anew.lost)
        sources = map(names.__getitem__, ranges.losses["worker"][applies].tolist())
        listed = {  # an empty list only says that the rollout is planned
            number: source.lost
            for number, source in zip(pending[applies].tolist(), sources, strict=True)
            if isinstance(source, Provenance) and source.lost
        }
        found, are_told = found | listed, are_told | np.isin(numbers, list(listed))
    are_implied = ~are_told & (rows["attempt"] % CONFLICTING > 0)
    if spec.seeded:
        are_implied &= rows["attempt"] >= CONFLICTING
    for number in numbers[are_implied].tolist():
        found[number] = (LostDraw(number % layout.per_shard, "retried"),)
    return Losses(found if len(found) == len(at) else dict(sorted(found.items())), are_told, are_implied)
