"""Folds a job's single rollouts into a report for each shard. All that pools or shows reports reads those.

A shard's whole report counts in place of its single rollouts, and is flagged as conflicting if it is known to
differ from them. A shard that has only some of its rollouts gets a report in which the others are unscored.
A shard with no score at all gets none. The figures are exactly those that `report.summarize` gives.
"""

import math
from collections.abc import Iterator
from itertools import chain, pairwise, repeat

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import Provenance, Source, source_key
from clippool.model.rollouts import AVERAGED, UNSCORED, Layout
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.pooling.passes import row_moments
from clippool.protocol.reports.crews import Runners, cut, objects
from clippool.protocol.reports.drawn import AT_CLOSE, draws_between
from clippool.protocol.reports.drawn_cells import as_cells
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.singles import Flags, Ints, Lists, Ranges, has_singles, losses_in, sizes_of
from clippool.protocol.reports.summed_fold import has_summaries, with_whole_reports
from clippool.protocol.reports.values import CONFLICTING, Reports

Floats = NDArray[np.float64]
Keys = NDArray[np.uint64]
Objects = NDArray[np.object_]

SCORES_AT_ONCE = 2**15  # so that the arrays fit the cache, and no call holds the GIL for long


def folded(
    spec: Spec, reports: Reports, *, only_complete: bool = False, as_before_0_13: bool = False
) -> Reports:
    """A report for each shard, from rows in the order of their cells.

    Quick rollouts arrive first, so whatever decides to stop a job must ask for `only_complete` shards.
    The key of a report that lists its draws is not a hash. It holds only in this set, until `with_own_keys`.
    """
    if has_summaries(spec, reports.draws):
        reports = with_whole_reports(spec, reports, AT_CLOSE, only_complete, folded)
    if not has_singles(reports := as_cells(spec, reports), spec.shards):
        return reports
    parts, names, in_parts = [], dict[int, Source](), list(_in_parts(spec, reports))
    sources = [_sources_of(ranges.scores) for ranges in in_parts]
    keys = distinct(np.concatenate([own for own, _ in sources]))
    lists, runners = Lists.of(spec, reports.names, keys.tolist()), None
    for ranges, (own, places) in zip(in_parts, sources, strict=True):
        part = ranges.whole
        names |= {key: reports.names[key] for key in set(part["worker"].tolist())}
        if len(ranges.scores):
            runners, places = runners or Runners(keys, reports.names), keys.searchsorted(own).take(places)
            part = _Fold(spec, ranges, reports, places, runners, lists, as_before_0_13).reports(
                names, only_complete
            )
        parts.append(part.tobytes())
    return Reports(b"".join(parts), names, reports.metrics)


def rows_of_shard(spec: Spec, reports: Reports, shard: int) -> Reports:
    """All that its fold reads, in a job that takes single rollouts."""
    layout = Layout.of(spec)
    ranges = Ranges.of(layout, reports.array, shard * layout.per_shard, (shard + 1) * layout.per_shard)
    draws = draws_between(reports.draws, shard * layout.per_shard, (shard + 1) * layout.per_shard)
    return Reports(b"".join(rows.tobytes() for rows in ranges), reports.names, reports.metrics, draws=draws)


def differ_from_folds(spec: Spec, reports: Reports, whole: Rows) -> Flags:
    """Whether each of these whole reports differs from what its shard's single rollouts in `reports` give."""
    reports = as_cells(spec, reports)
    own = np.concatenate(
        [rows_of_shard(spec, reports, shard).array for shard in set(whole["shard"].tolist())]
    )
    folds = folded(spec, Reports(own[own["shard"].argsort()].tobytes(), reports.names, reports.metrics)).array
    if not len(folds):
        return np.zeros(len(whole), bool)
    return ~_are_close(whole, folds.take(folds["shard"].searchsorted(whole["shard"]), mode="clip"))


def _are_close(ones: Rows, others: Rows) -> Flags:
    found: Flags = np.isclose(ones["values"], others["values"], 1e-9, 0).all(axis=(1, 2))
    return found


def for_folding(spec: Spec, reports: Reports) -> Reports:
    """The same rows, with only the sources that `folded` reads, to pass to another process."""
    if not has_singles(reports, spec.shards):
        return reports
    names = dict[int, Source]()
    for whole, scores, losses in _in_parts(spec, reports):
        keys = *whole["worker"].tolist(), *_sources_of(scores)[0].tolist(), *losses["worker"].tolist()
        names |= {key: reports.names[key] for key in keys}
    return Reports(reports.rows, names, reports.metrics, draws=reports.draws)


def _in_parts(spec: Spec, reports: Reports) -> Iterator[Ranges]:
    layout = Layout.of(spec)
    step = max(SCORES_AT_ONCE // (layout.per_shard * reports.metrics), 1) * layout.per_shard
    for first in range(0, layout.rollouts, step):
        yield Ranges.of(layout, reports.array, first, min(first + step, layout.rollouts))


def _sources_of(scores: Rows) -> tuple[Keys, Ints]:
    """The keys of these rollouts' sources, with one for each likeness, and each row's place among them."""
    _, likeness, marks = scores["values"][:, 0].T
    if not likeness.any():
        return np.unique(scores["worker"], return_inverse=True)
    alike = np.where(
        (likeness != 0) & (likeness < 2) & (marks != AVERAGED), likeness.view(np.uint64), scores["worker"]
    )
    kinds, places = np.unique(alike, return_inverse=True)
    keys = np.zeros(len(kinds), np.uint64)
    np.maximum.at(keys, places, scores["worker"])
    return keys, places


def late_as_reports(spec: Spec, late: Reports) -> Reports:
    """Ranked late rows, with the best single rollouts folded for each shard that has no whole report."""
    if not has_singles(late, spec.shards):
        return late
    rows = late.array
    whole, best = rows[rows["shard"] < spec.shards], rows[np.unique(rows["shard"], return_index=True)[1]]
    singles = folded(spec, Reports(best.tobytes(), late.names, late.metrics))
    rows = np.concatenate([whole, singles.array[~np.isin(singles.array["shard"], whole["shard"])]])
    in_order = rows[rows["shard"].argsort(kind="stable")]
    return Reports(in_order.tobytes(), {**late.names, **singles.names}, late.metrics)


def with_own_keys(reports: Reports) -> Reports:
    """Folded reports as they can be stored."""
    rows = reports.array.copy()
    keys, places = np.unique(rows["worker"], return_inverse=True)
    sources = list(map(reports.names.__getitem__, keys.tolist()))
    own = list(map(source_key, sources))
    rows["worker"] = np.array(own, np.uint64).take(places)
    return Reports(rows.tobytes(), dict(zip(own, sources, strict=True)), reports.metrics)


def summaries(scores: Floats, more_squares: Floats | float = 0.0) -> Floats:
    """The (estimate, precision, n) of each row. NaN is no score."""
    mean, squares, n = row_moments(scores.ravel(), scores.shape[1])
    with np.errstate(all="ignore"):
        squares = squares + more_squares
        return np.stack([mean, np.where(squares > 0, n * (n - 1) / squares, np.inf), n], axis=1)


class _Fold:
    """Of some shards that have single rollouts. Its matrices are by shard and rollout."""

    def __init__(
        self,
        spec: Spec,
        ranges: Ranges,
        reports: Reports,
        places: Ints,
        runners: Runners,
        lists: Lists,
        as_before_0_13: bool,
    ) -> None:
        self._spec, self._ranges, self._names, rows = spec, ranges, reports.names, ranges.scores
        self._layout = layout = Layout.of(spec)
        shards, rollouts = np.divmod(rows["shard"].astype(np.int64) - layout.shards, layout.per_shard)
        is_first = np.append(True, shards[1:] != shards[:-1])
        self._starts = is_first.nonzero()[0]  # of each shard's rows
        self._shards, self._at = shards[self._starts], (is_first.cumsum() - 1, rollouts)
        self._shape = len(self._shards), layout.per_shard
        self._are_complete = np.diff(self._starts, append=len(rows)) == layout.per_shard
        self._runners = runners
        self._ran, self._firsts = runners.of_rows(places, self._starts)
        self._losses = losses_in(spec, ranges, reports.names, lists, places)
        marks = rows["values"][:, :, 2]
        self._are_averaged = self._any((marks == AVERAGED).any(axis=1))
        self._scores = np.full((*self._shape, reports.metrics), np.nan)
        self._scores[self._at] = np.where(marks == UNSCORED, np.nan, rows["values"][:, :, 0])
        self._sizes = sizes_of(spec, self._are_known(), as_before_0_13)

    def _any(self, by_row: Flags) -> Flags:
        found: Flags = np.logical_or.reduceat(by_row, self._starts)
        return found

    def _are_known(self) -> Flags:
        layout, are_known = self._layout, np.zeros(self._shape, bool)
        are_known[self._at] = True
        if len(losses := self._ranges.losses):
            shards, rollouts = np.divmod(losses["shard"] - layout.losses_from, layout.per_shard)
            is_own = np.isin(shards, self._shards)
            are_known[self._shards.searchsorted(shards[is_own]), rollouts[is_own]] = True
        return are_known

    def reports(self, names: dict[int, Source], only_complete: bool) -> Rows:
        """With the whole reports, in the order of shards. It adds their sources to `names`."""
        own, whole = self._figures(), self._ranges.whole
        counts = own["values"][:, :, 2].any(axis=1) & (self._are_complete | (not only_complete))
        if len(whole):
            counts &= ~np.isin(self._shards, whole["shard"])
        own["worker"] = self._source_keys(counts, names)
        if not len(whole):
            return own.compress(counts)
        both: Rows = np.concatenate([self._flagged(whole, own), own[counts]])
        return both[both["shard"].argsort()]

    def _figures(self) -> Rows:
        spec, rows, starts = self._spec, self._ranges.scores, self._starts
        own = np.zeros(len(starts), rows.dtype)
        values = rows["values"]
        more_squares = np.add.reduceat(np.where(values[:, :, 2] == AVERAGED, values[:, :, 1], 0), starts)
        for column in range(self._scores.shape[2]):
            own["values"][:, column] = summaries(self._scores[:, :, column], more_squares[:, column])
        first = spec.metric_names.index(next(iter(spec.metrics))) if spec.metrics else 0
        own["shard"], own["unscored"] = self._shards, self._sizes - own["values"][:, first, 2]
        own["attempt"] = np.minimum.reduceat(rows["attempt"] & (CONFLICTING - 1), starts)
        own["attempt"][self._any(rows["attempt"] >= CONFLICTING)] |= CONFLICTING
        for field in "generation", "sample":
            own[field] = np.maximum.reduceat(rows[field], starts)
        return own

    def _flagged(self, whole: Rows, own: Rows) -> Rows:
        whole = whole.copy()
        _, theirs, ours = np.intersect1d(whole["shard"], self._shards, True, return_indices=True)
        differs = self._are_complete[ours] & ~_are_close(whole[theirs], own[ours])
        for at in (~self._are_complete[ours] & ~self._are_averaged[ours]).nonzero()[0].tolist():
            source, single = self._names[int(whole["worker"][theirs[at]])], self._scores[ours[at]].ravel()
            if isinstance(source, Provenance) and source.scores:
                listed = np.frombuffer(source.scores, "<f8")[: len(single)]
                single = single[: len(listed)]
                differs[at] = ((single == single) & (single != listed)).any()
        whole["attempt"][theirs[differs]] |= CONFLICTING
        return whole

    def _source_keys(self, counts: Flags, names: dict[int, Source]) -> Keys:
        """A shard that one runner ran, with no lengths or losses, shares its source with others like it."""
        seconds, is_helped = (
            self._ranges.scores["unscored"].view("<f4"),
            self._ran != self._firsts[self._at[0]],
        )
        are_shared, are_timed = self._any(is_helped), self._any(seconds == seconds)
        are_told, lost, has_lost = self._lost()
        untold, is_own = self._untold(are_told), are_shared | are_timed | has_lost
        is_own[list(untold)] = True

        keys = (self._shards + 1).astype(np.uint64)
        if not is_own.all():
            keys[~is_own] = self._runners.plain_keys(self._firsts[~is_own], are_told[~is_own], names)
        if not len(at := (is_own & counts).nonzero()[0]):
            return keys
        lengths, helpers = np.full(self._shape, np.nan, "<f4"), np.full(self._shape, -1)
        lengths[self._at], helpers[self._at] = seconds, np.where(is_helped, self._ran, -1)
        shared, ran_by = are_shared[at].nonzero()[0], np.full(len(at), b"", object)
        crews, indexes, unsaid = self._runners.crews(self._firsts[at], shared, helpers[at[shared]])
        ran_by[shared] = self._listed(indexes, at[shared])
        ran_by[shared[unsaid]] = b""
        times, scores = self._listed(lengths[at], at, are_timed[at]), self._listed(self._scores[at], at)
        columns = crews.worker, crews.others, crews.token, lost[at], times, scores, crews.teams, ran_by
        rest = repeat(""), repeat(None), repeat(()), map(untold.get, at.tolist(), repeat(()))
        sources = map(Provenance, *(column.tolist() for column in columns), *rest)
        names.update(zip(keys[at].tolist(), sources, strict=True))
        return keys

    def _lost(self) -> tuple[Flags, Objects, Flags]:
        """For each shard: whether it lists its lost draws, its `Provenance.lost`, and whether it has any.

        If all its rollouts are reruns that say nothing, its report is such a rerun too, by its attempt.
        """
        by_number, are_told, are_implied = self._losses
        lists = self._any(are_told | are_implied)
        if not self._spec.task and lists.any():
            lists &= self._any(~are_implied)
        lost = objects([None, ()]).take(lists)
        if not by_number:
            return lists, lost, np.zeros(len(lists), bool)
        shards = np.fromiter(by_number, np.int64) // self._layout.per_shard
        first, end = shards.searchsorted(self._shards), shards.searchsorted(self._shards, "right")
        edges, has_lost = (
            np.append(0, np.fromiter(map(len, by_number.values()), int).cumsum()),
            lists & (end > first),
        )
        draws = tuple(chain.from_iterable(by_number.values()))
        lost[has_lost] = cut(draws, edges[first[has_lost]], edges[end[has_lost]])
        return lists, lost, has_lost

    def _untold(self, lists: Flags) -> dict[int, tuple[int, ...]]:
        """By the place of each shard that lists its lost draws: its `Provenance.untold`."""
        places, rollouts = self._at
        if self._spec.task or not (are_untold := self._losses.are_untold & lists[places]).any():
            return {}
        places, starts = np.unique(places[are_untold], return_index=True)
        untold, spans = tuple(rollouts[are_untold].tolist()), pairwise([*starts.tolist(), None])
        return {place: untold[start:end] for place, (start, end) in zip(places.tolist(), spans, strict=True)}

    def _listed(self, matrix: NDArray[np.generic], at: Ints, are_wanted: Flags | bool = True) -> Objects:
        """The rows of the shards `at` as bytes. An averaged shard's scores are unknown, so it lists none."""
        width = matrix.itemsize * math.prod(matrix.shape[1:])
        sizes = self._sizes[at] * (are_wanted & ~self._are_averaged[at]) * (width // self._layout.per_shard)
        found: Objects = np.frombuffer(whole := matrix.tobytes(), f"V{width}").astype(object)
        short = (sizes < width).nonzero()[0]
        found[short] = cut(whole, short * width, short * width + sizes[short])
        return found
