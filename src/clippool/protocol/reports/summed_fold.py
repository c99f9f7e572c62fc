"""Turns the shards whose rows are not just their rollouts into whole reports, which any reader can take.

Each is first folded as if its rows were single rollouts, and then given the figures of its summaries.

In a job that has lost draws, so are the shards whose rollouts ran together. Preemption takes such a shard
whole, and the estimator corrects for that only if its report has one length.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec.structs import replace

from clippool.model.causes import Cause
from clippool.model.draws import Draws, Stage
from clippool.model.provenance import EVERY_ROLLOUT, LostDraw, Provenance, Source, source_key
from clippool.model.rollouts import Layout, has_blocks
from clippool.model.rows import Rows
from clippool.model.spans import Ints
from clippool.model.spec import Spec
from clippool.model.summaries import Blocks
from clippool.protocol.reports.drawn import drawn_of
from clippool.protocol.reports.drawn_cells import as_cells
from clippool.protocol.reports.scans import kinds_of
from clippool.protocol.reports.summed import (
    Counts,
    are_absent,
    are_summaries,
    counts_of,
    planned_sizes,
    without_absent,
)
from clippool.protocol.reports.values import Reports

Fold = Callable[[Spec, Reports], Reports]

_CAUSES: list[Any] = [cause.name.lower() for cause in Cause]


def has_summaries(spec: Spec, draws: Draws) -> bool:
    if not (spec.task and draws.rows):
        return False
    if has_blocks(spec) or are_summaries(kinds_of(draws.array).rows).any():
        return True
    return len(_ran_together(spec, draws)) > 0


def _ran_together(spec: Spec, draws: Draws) -> Ints:
    """The shards whose rows were all scored by one call of a shard function, and so have one length."""
    keys, size = [key for key, one in draws.runners.items() if one.runs_shards], Layout.of(spec).per_shard
    if not keys or size == 1 or spec.seeded or not (draws.array["stage"] == int(Stage.LOST)).any():
        return np.zeros(0, np.intp)
    rows = draws.array.take(drawn_of(draws.array, Cause.RETRIED).counted)
    shards = rows["rollout"].astype(np.intp) // size
    firsts = rows.take(shards.searchsorted(shards))
    are_alike = (rows["seconds"] == firsts["seconds"]) & (rows["runner"] == firsts["runner"])
    are_alike &= np.isin(rows["runner"], np.array(keys, np.uint64))
    found: Ints = (np.bincount(shards, are_alike) == size).nonzero()[0]
    return found


def with_whole_reports(
    spec: Spec, stored: Reports, open_as: Cause, only_complete: bool, fold: Fold
) -> Reports:
    """`fold` is `fold.folded`. A report that a shard has already counts in place of its rows."""
    draws, size = stored.draws, Layout.of(spec).per_shard
    rows, is_whole = draws.array, np.full(spec.shards, has_blocks(spec))
    counted = drawn_of(rows, open_as).counted
    shards, is_absent = rows["rollout"][counted].astype(np.intp) // size, are_absent(rows).take(counted)
    # A job that plans its rollouts has the absent ones as unscored, like any row with no score.
    is_whole[shards[are_summaries(rows).take(counted) & ~(is_absent & bool(spec.planned_rollouts))]] = True
    is_whole[together := _ran_together(spec, draws)] = True
    are_folded = is_whole.take(rows["rollout"] // size)
    rest = draws.take((~are_folded).nonzero()[0])
    if only_complete:
        is_whole &= np.bincount(shards, minlength=spec.shards) == size
    is_whole[stored.array["shard"][stored.array["shard"] < spec.shards]] = False
    own = without_absent(draws.take(is_whole.take(rows["rollout"] // size).nonzero()[0]))

    loose = replace(spec, task=None, redundancy="none", rollouts_per_shard=None, max_rollouts_per_shard=size)
    loose = replace(loose, seeded=False)  # the rows say which lost draws are waived
    made = fold(loose, as_cells(loose, Reports(metrics=draws.metrics, draws=own), open_as))
    reports, names = made.array.copy(), dict(made.names)
    if len(reports):
        counted = counted[np.isin(shards, reports["shard"])]
        _give_figures(spec, reports, draws, counted, counts := counts_of(planned_sizes(spec), draws, counted))
        names = _give_sources(spec, reports, names, rows["rollout"][counted].astype(np.intp), counts)
        names = _timed_whole(reports, names, together)
    both = np.concatenate([reports, stored.array]) if stored.rows else reports
    both = both.take(both["shard"].argsort(kind="stable"))
    return Reports(both.tobytes(), {**stored.names, **names}, draws.metrics, uris=stored.uris, draws=rest)


def _give_figures(spec: Spec, reports: Rows, draws: Draws, counted: Ints, counts: Counts) -> None:
    """So far each row has counted once. Chan's formula adds the rest of its rollouts."""
    sizes, most = planned_sizes(spec), spec.most_rollouts or 1
    shards, row = np.divmod(draws.array["rollout"][counted].astype(np.intp), len(sizes))
    firsts = shards.searchsorted(reports["shard"])
    whose, scores = (
        reports["shard"].searchsorted(shards),
        np.nan_to_num(draws.score_matrix.take(counted, axis=0)),
    )
    mean, precision, n = np.moveaxis(reports["values"].copy(), 2, 0)
    more, apart = np.maximum(counts.n - 1, 0), scores - mean.take(whose, axis=0)
    added, moved, squares = (
        np.add.reduceat(one, firsts) for one in (more, more * apart, more * apart**2 + counts.squares)
    )
    with np.errstate(all="ignore"):
        squares += np.nan_to_num(n * (n - 1) / precision) - moved**2 / np.maximum(n := n + added, 1)
        figures = mean + moved / np.maximum(n, 1), np.where(squares > 0, n * (n - 1) / squares, np.inf), n
    reports["values"][added > 0] = np.stack(figures, axis=2)[added > 0]
    rollouts = most + np.add.reduceat(counts.rollouts - sizes.take(row), firsts)
    first = spec.metric_names.index(next(iter(spec.metrics))) if spec.metrics else 0
    reports["unscored"] = np.maximum(rollouts, spec.planned_rollouts or 0) - n[:, first]


def _give_sources(
    spec: Spec, reports: Rows, names: dict[int, Source], numbers: Ints, counts: Counts
) -> dict[int, Source]:
    """A shard that has a row for several rollouts does not know each one's score. Returns the names."""
    blocks = Blocks(Layout.of(spec).per_shard, spec.most_rollouts or 1)
    shards, inner = numbers // blocks.rows, dict[int, list[LostDraw]]()
    for place, by_cause in counts.lost.items():
        causes = (_CAUSES[cause] for cause, count in by_cause.items() for _ in range(count))
        inner.setdefault(shards.item(place), []).extend(
            map(LostDraw, blocks.of(numbers.item(place) % blocks.rows), causes)
        )
    has_several = np.full(spec.shards, blocks.rows < blocks.rollouts)
    has_several[shards[counts.rollouts > 1]] = True
    sources = list(map(names.__getitem__, reports["worker"].tolist()))
    for at in has_several.take(reports["shard"]).nonzero()[0].tolist():
        if isinstance(source := sources[at], Provenance):
            sources[at] = _of_blocks(source, blocks, inner.get(reports["shard"].item(at), []))
    reports["worker"] = keys = list(map(source_key, sources))
    return dict(zip(keys, sources, strict=True))


def _timed_whole(reports: Rows, names: dict[int, Source], shards: Ints) -> dict[int, Source]:
    """These shards keep their scores. Returns the names."""
    sources = list(map(names.__getitem__, reports["worker"].tolist()))
    for at in np.isin(reports["shard"], shards).nonzero()[0].tolist():
        if isinstance(source := sources[at], Provenance) and (size := len(source.seconds) // 4) > 1:
            whole = _of_blocks(source, Blocks(size, size), [])
            sources[at] = replace(source, lost=whole.lost, seconds=whole.seconds)
            reports["worker"][at] = source_key(sources[at])
    return dict(zip(reports["worker"].tolist(), sources, strict=True))


def _of_blocks(source: Provenance, blocks: Blocks, inner: list[LostDraw]) -> Provenance:
    """If its rows all ran together, it is timed whole. Otherwise it is not timed."""
    lost, seconds = source.lost or (), source.seconds
    is_one_draw = seconds == seconds[:4] * (len(seconds) // 4)
    if is_one_draw and len({one.rollout for one in lost}) >= max(len(seconds) // 4, 1):
        each = [replace(one, rollout=EVERY_ROLLOUT) for one in lost if one.rollout == lost[0].rollout]
    else:
        each = [replace(one, rollout=at) for one in lost for at in blocks.of(one.rollout)]
    lost = (*each, *inner)
    return replace(source, lost=lost, seconds=seconds[:4] * is_one_draw, scores=b"", ran_by=b"", uris=())
