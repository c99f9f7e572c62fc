"""Puts the rows that a `from_job` takes into the new job's cells, which differ with its shards or rollouts.

If the new job has more rollouts in a shard, whole reports become single rollouts, so that only the new ones
are lacking. If it takes no single rollouts, those that there are become their folded reports.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import Source
from clippool.model.rollouts import Layout
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.protocol.consensus.inheriting import renumbered
from clippool.protocol.reports.fold import folded, with_own_keys
from clippool.protocol.reports.reruns import have_failed, pack_failed
from clippool.protocol.reports.singles import Ranges, are_complete, losses_of, seen_of, shards_of_cells
from clippool.protocol.reports.unfold import sizes_of_reports, unfolded
from clippool.protocol.reports.values import CONFLICTING, Reports


def with_reruns_marked(old: Spec, taken: Reports, failed: bytes) -> tuple[Reports, bytes]:
    """The same rows, with an attempt of 1 where only a failure shows that a complete shard was run again.

    Also returns the other failed shards. So the rollouts that are added to a complete one are no reruns.
    """
    layout, rows = Layout.of(old), taken.array.copy()
    are_failed = have_failed(failed, old.shards)
    are_reruns = are_failed & are_complete(layout, seen_of(layout, rows["shard"]))
    ranges = Ranges.of(layout, rows) if layout.per_shard else Ranges(rows, rows[:0], rows[:0])
    is_rerun = are_reruns[shards_of_cells(layout, rows["shard"])] & (rows["attempt"] % CONFLICTING == 0)
    if len(scores := ranges.scores):
        keys, places = np.unique(scores["worker"], return_inverse=True)
        losses = losses_of(old, ranges, taken.names, keys.tolist(), places)
        is_rerun[len(ranges.whole) :][: len(scores)] &= losses.are_untold
    sources = map(taken.names.__getitem__, rows["worker"][is_rerun].tolist())
    rows["attempt"][is_rerun] += np.array([isinstance(one, str) or one.lost is None for one in sources], bool)
    return Reports(rows.tobytes(), taken.names, taken.metrics), pack_failed(are_failed & ~are_reruns)


def in_new_cells(spec: Spec, old: Spec, taken: Reports, *, adds_rollouts: bool) -> Reports:
    """`taken` has at most one row for each of the old job's cells, in order."""
    layout, before = Layout.of(spec), Layout.of(old)
    if not layout.per_shard:
        return with_own_keys(folded(old, taken))
    whole, singles, names = taken.array, list[Rows](), taken.names
    if before.per_shard:
        whole, scores, losses = Ranges.of(before, taken.array)
        for rows, start in (scores, layout.shards), (losses, layout.losses_from):
            are_beaten = np.isin(shards_of_cells(before, rows["shard"]), whole["shard"])
            if rows is scores and are_beaten.any():  # they go, but not the flags that they cause
                reports = folded(old, taken).array
                whole = reports[np.isin(reports["shard"], whole["shard"])]
            kept = _kept(rows, ~are_beaten)
            if rows is losses:
                kept = _with_plans_cut(kept, before, names, layout.per_shard)
            singles.append(_moved(kept, before, spec, start))
    if adds_rollouts and (are_smaller := (sizes := sizes_of_reports(old, whole)) < layout.per_shard).any():
        apart = unfolded(layout, whole[are_smaller], sizes[are_smaller], names)
        whole, names = whole[~are_smaller], {**names, **apart.names}
        singles.append(apart.array)
    items = np.concatenate([rows.view((np.void, rows.itemsize)) for rows in (whole, *singles)])
    order = items.view(whole.dtype)["shard"].argsort(kind="stable")
    return Reports(items.take(order).tobytes(), names, taken.metrics)


def _with_plans_cut(losses: Rows, layout: Layout, names: Mapping[int, Source], size: int) -> Rows:
    """An empty pending list only gives a size. One past the new `size` moves to the last rollout."""
    past = (losses["shard"] - layout.losses_from).astype(np.int64) % layout.per_shard - (size - 1)
    are_cut = past > 0
    sources = map(names.__getitem__, losses["worker"][are_cut].tolist())
    are_cut[are_cut] = [isinstance(one, str) or not one.lost for one in sources]
    if not are_cut.any():
        return losses
    losses["shard"] = losses["shard"] - past * are_cut
    are_first = np.zeros(len(losses), bool)  # a list that was in that cell already comes first
    are_first[np.unique(losses["shard"], return_index=True)[1]] = True
    return _kept(losses, are_first)


def _kept(rows: Rows, stays: NDArray[np.bool_]) -> Rows:
    """numpy copies items with no fields far faster."""
    return rows.view((np.void, rows.itemsize)).compress(stays).view(rows.dtype)


def _moved(rows: Rows, before: Layout, spec: Spec, start: int) -> Rows:
    rows["shard"] = start + renumbered(spec, before, (rows["shard"] - before.shards) % before.rollouts)
    return rows
