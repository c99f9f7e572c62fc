"""Folds a job's single rollouts into a report for each shard. All that pools or shows reports reads those.

A shard's whole report counts in place of its single rollouts, and is flagged as conflicting if it is known to
differ from them. A shard that has only some of its rollouts gets a report in which the others are unscored.
A shard with no score at all gets none. The figures are exactly those that `report.summarize` gives.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import LostDraw, Provenance, Source, source_key, stamped
from clippool.model.rollouts import AVERAGED, UNSCORED, Layout
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.protocol.reports.singles import Flags, Ints, Ranges, has_singles, losses_of, sizes_of
from clippool.protocol.reports.values import CONFLICTING, Reports

Floats = NDArray[np.float64]

SCORES_AT_ONCE = 2**15  # so that the arrays fit the cache, and no call holds the GIL for long


class _Runner(NamedTuple):
    """Who ran a rollout. Two teams' workers of one name are two runners."""

    worker: str
    teams: tuple[str, ...] = ()
    token: str = ""
    others: tuple[str, ...] = ()  # if it came from a whole report that did not say who ran which


def folded(spec: Spec, reports: Reports, *, only_complete: bool = False) -> Reports:
    """A report for each shard, from rows in the order of their cells.

    Quick rollouts arrive first, so whatever decides to stop a job must ask for `only_complete` shards.
    The key of a report that lists its draws is not a hash. It holds only in this set, until `with_own_keys`.
    """
    if not has_singles(reports, spec.shards):
        return reports
    parts, names = [], dict[int, Source]()
    for ranges in _in_parts(spec, reports):
        part = ranges.whole
        names |= {key: reports.names[key] for key in set(part["worker"].tolist())}
        if len(ranges.scores):
            part = _Fold(spec, ranges, reports).reports(names, only_complete)
        parts.append(part.tobytes())
    return Reports(b"".join(parts), names, reports.metrics)


def rows_of_shard(spec: Spec, reports: Reports, shard: int) -> Reports:
    """All that its fold reads, in a job that takes single rollouts."""
    layout = Layout.of(spec)
    ranges = Ranges.of(layout, reports.array, shard * layout.per_shard, (shard + 1) * layout.per_shard)
    return Reports(b"".join(rows.tobytes() for rows in ranges), reports.names, reports.metrics)


def for_folding(spec: Spec, reports: Reports) -> Reports:
    """The same rows, with only the sources that `folded` reads, to pass to another process."""
    if not has_singles(reports, spec.shards):
        return reports
    names = dict[int, Source]()
    for whole, scores, losses in _in_parts(spec, reports):
        keys = *whole["worker"].tolist(), *_sources_of(scores)[0], *losses["worker"].tolist()
        names |= {key: reports.names[key] for key in keys}
    return Reports(reports.rows, names, reports.metrics)


def _in_parts(spec: Spec, reports: Reports) -> Iterator[Ranges]:
    layout = Layout.of(spec)
    step = max(SCORES_AT_ONCE // (layout.per_shard * reports.metrics), 1) * layout.per_shard
    for first in range(0, layout.rollouts, step):
        yield Ranges.of(layout, reports.array, first, min(first + step, layout.rollouts))


def _sources_of(scores: Rows) -> tuple[list[int], Ints]:
    """The keys of these rollouts' sources, with one for each likeness, and each row's place among them."""
    _, likeness, marks = scores["values"][:, 0].T
    alike = np.where((likeness != 0) & (marks != AVERAGED), likeness.view(np.uint64), scores["worker"])
    kinds, places = np.unique(alike, return_inverse=True)
    keys = np.zeros(len(kinds), np.uint64)
    np.maximum.at(keys, places, scores["worker"])
    return keys.tolist(), places


def late_as_reports(spec: Spec, late: Reports) -> Reports:
    """Ranked late rows, with the best single rollouts folded for each shard that has no whole report."""
    if not has_singles(late, spec.shards):
        return late
    rows = late.array
    whole, best = rows[rows["shard"] < spec.shards], rows[np.unique(rows["shard"], return_index=True)[1]]
    singles = folded(spec, Reports(best.tobytes(), late.names, late.metrics))
    rows = np.concatenate([whole, singles.array[~np.isin(singles.array["shard"], whole["shard"])]])
    in_order = rows[rows["shard"].argsort(kind="stable")]
    return Reports(in_order.tobytes(), late.names | singles.names, late.metrics)


def with_own_keys(reports: Reports) -> Reports:
    """Folded reports as they can be stored."""
    rows = reports.array.copy()
    keys, places = np.unique(rows["worker"], return_inverse=True)
    sources = list(map(reports.names.__getitem__, keys.tolist()))
    own = list(map(source_key, sources))
    rows["worker"] = np.array(own, np.uint64).take(places)
    return Reports(rows.tobytes(), dict(zip(own, sources, strict=True)), reports.metrics)


def _exact_sums(matrix: Floats) -> Floats:
    """`math.fsum` of each row. Sums of small multiples of 1/256, such as passes, are exact in any order."""
    scaled = matrix * 256
    if (scaled == np.rint(scaled)).all() and np.abs(scaled).max() < 2**30:
        sums: Floats = matrix.sum(axis=1)
        return sums
    return np.fromiter(map(math.fsum, matrix.tolist()), np.float64, len(matrix))


def _summaries(scores: Floats, more_squares: Floats) -> Floats:
    """The (estimate, precision, n) of each row. NaN is no score."""
    has = scores == scores
    n = has.sum(axis=1, dtype=np.float64)
    with np.errstate(all="ignore"):
        mean = _exact_sums(np.where(has, scores, 0.0)) / n
        mean = np.where(n > 0, mean.clip(np.fmin.reduce(scores, axis=1), np.fmax.reduce(scores, axis=1)), 0.0)
        deviations = np.where(has, scores - mean[:, None], 0.0)
        squares = _exact_sums(deviations * deviations) + more_squares
        return np.stack([mean, np.where(squares > 0, n * (n - 1) / squares, np.inf), n], axis=1)


class _Fold:
    """Of some shards that have single rollouts. Its matrices are by shard and rollout."""

    def __init__(self, spec: Spec, ranges: Ranges, reports: Reports) -> None:
        self._spec, self._ranges, self._names, rows = spec, ranges, reports.names, ranges.scores
        self._layout = layout = Layout.of(spec)
        shards, rollouts = np.divmod(rows["shard"].astype(np.int64) - layout.shards, layout.per_shard)
        is_first = np.append(True, shards[1:] != shards[:-1])
        self._starts = is_first.nonzero()[0]  # of each shard's rows
        self._shards, self._at = shards[self._starts], (is_first.cumsum() - 1, rollouts)
        self._shape = len(self._shards), layout.per_shard
        self._are_complete = np.diff(self._starts, append=len(rows)) == layout.per_shard
        self._keys, self._places = _sources_of(rows)
        self._losses = losses_of(spec, ranges, reports.names, self._keys, self._places)
        marks = rows["values"][:, :, 2]
        self._are_averaged = self._any((marks == AVERAGED).any(axis=1))
        self._scores = np.full((*self._shape, reports.metrics), np.nan)
        self._scores[self._at] = np.where(marks == UNSCORED, np.nan, rows["values"][:, :, 0])
        self._sizes = sizes_of(spec, self._are_known())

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
            own["values"][:, column] = _summaries(self._scores[:, :, column], more_squares[:, column])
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
        are_close = np.isclose(whole["values"][theirs], own["values"][ours], 1e-9, 0).all(axis=(1, 2))
        differs = self._are_complete[ours] & ~are_close
        for at in (~self._are_complete[ours] & ~self._are_averaged[ours]).nonzero()[0].tolist():
            source, single = self._names[int(whole["worker"][theirs[at]])], self._scores[ours[at]].ravel()
            if isinstance(source, Provenance) and source.scores:
                listed = np.frombuffer(source.scores, "<f8")[: len(single)]
                single = single[: len(listed)]
                differs[at] = ((single == single) & (single != listed)).any()
        whole["attempt"][theirs[differs]] |= CONFLICTING
        return whole

    def _source_keys(self, counts: Flags, names: dict[int, Source]) -> NDArray[np.uint64]:
        """A shard that one runner ran, with no lengths or losses, shares its source with others like it."""
        (runners, ran, firsts), seconds = self._runners(), self._ranges.scores["unscored"].view("<f4")
        are_shared, are_timed = self._any(ran != firsts[self._at[0]]), self._any(seconds == seconds)
        are_told, lost = self._lost()
        untold, is_own = self._untold(are_told), are_shared | are_timed
        is_own[[*lost, *untold]] = True

        kinds, places = np.unique(2 * firsts + are_told, return_inverse=True)
        plain = [_plain_source(runners[kind // 2], bool(kind % 2)) for kind in kinds.tolist()]
        plain_keys = list(map(source_key, plain))
        names.update(zip(plain_keys, plain, strict=True))
        keys = np.array(plain_keys, np.uint64).take(places)
        if len(at := (is_own & counts).nonzero()[0]):
            keys[at] = self._shards[at] + 1
            lengths = np.full(self._shape, np.nan, "<f4")
            lengths[self._at] = seconds
            columns = (
                self._crews(runners, ran, firsts, at, are_shared),
                self._listed(lengths, at, are_timed),
                self._listed(self._scores, at, is_own),
            )
            for key, place, is_told, (crew, ran_by), times, scores in zip(
                keys[at].tolist(), at.tolist(), are_told[at].tolist(), *columns, strict=True
            ):
                draws = tuple(lost.get(place, ())) if is_told else None
                worker, teams, token, others = crew
                names[key] = Provenance(
                    worker, others, token, draws, times, scores, teams, ran_by, untold=untold.get(place, ())
                )
        return keys

    def _runners(self) -> tuple[list[_Runner], Ints, Ints]:
        """The distinct ones in order, and the place among them of each row's and of each shard's first."""
        sources = list(map(self._names.__getitem__, self._keys))
        of_key = [
            (one, (), "", ()) if isinstance(one, str) else (one.worker, one.teams, one.token, one.others)
            for one in sources
        ]
        dealt = {
            at: (one.dealt_to[0], one.dealt_to[1:], "", ())
            for at, one in enumerate(map(sources.__getitem__, self._places[self._starts].tolist()))
            if isinstance(one, Provenance) and one.dealt_to
        }
        given = sorted(map(_Runner._make, {*of_key, *dealt.values()}), key=lambda one: (_identity(one), one))
        runners = {_identity(one): one for one in given}
        numbers = {identity: number for number, identity in enumerate(runners)}
        number_of: dict[tuple[object, ...], int] = {one: numbers[_identity(one)] for one in given}
        ran = np.fromiter(map(number_of.__getitem__, of_key), np.int64, len(of_key)).take(self._places)
        firsts = ran[self._starts]
        firsts[list(dealt)] = list(map(number_of.__getitem__, dealt.values()))
        return list(runners.values()), ran, firsts

    def _lost(self) -> tuple[Flags, dict[int, list[LostDraw]]]:
        """Whether each shard lists its lost draws, and those by the shard's place.

        If all its rollouts are reruns that say nothing, its report is such a rerun too, by its attempt.
        """
        by_number, are_told, are_implied = self._losses
        lists = self._any(are_told | are_implied)
        if not self._spec.task and lists.any():
            lists &= self._any(~are_implied)
        lost = defaultdict[int, list[LostDraw]](list)
        shards = np.fromiter(by_number, np.int64) // self._layout.per_shard
        places = self._shards.searchsorted(shards).clip(max=len(self._shards) - 1)
        are_listed = lists[places] & (self._shards[places] == shards)
        for place, is_listed, draws in zip(
            places.tolist(), are_listed.tolist(), by_number.values(), strict=True
        ):
            if is_listed:
                lost[place] += draws
        return lists, lost

    def _untold(self, lists: Flags) -> dict[int, tuple[int, ...]]:
        """By the place of each shard that lists its lost draws: its `Provenance.untold`."""
        places, rollouts = self._at
        if self._spec.task or not (are_untold := self._losses.are_untold & lists[places]).any():
            return {}
        places, starts = np.unique(places[are_untold], return_index=True)
        untold, spans = tuple(rollouts[are_untold].tolist()), pairwise([*starts.tolist(), None])
        return {place: untold[start:end] for place, (start, end) in zip(places.tolist(), spans, strict=True)}

    def _listed(self, matrix: NDArray[np.generic], at: Ints, are_wanted: Flags) -> Iterator[bytes]:
        """Those shards' rows as bytes. The scores of an averaged shard are unknown, so it lists nothing."""
        whole, width = matrix.tobytes(), matrix.strides[0]
        sizes = (self._sizes * (are_wanted & ~self._are_averaged))[at] * (width // self._layout.per_shard)
        return map(whole.__getitem__, map(slice, (at * width).tolist(), (at * width + sizes).tolist()))

    def _crews(
        self, runners: list[_Runner], ran: Ints, firsts: Ints, at: Ints, are_shared: Flags
    ) -> Iterator[tuple[_Runner, bytes]]:
        """For each of those shards: all its workers, with the one that is charged first, and `ran_by`."""
        if not are_shared.any():
            yield from ((runners[first], b"") for first in firsts[at].tolist())
            return
        helpers = np.full(self._shape, -1)
        helpers[self._at] = np.where(ran == firsts[self._at[0]], -1, ran)
        in_order = np.take_along_axis(helpers, order := helpers.argsort(axis=1), axis=1)
        is_new, ran_by = np.diff(in_order, axis=1, prepend=-1) > 0, np.empty(self._shape, "<u4")
        np.put_along_axis(ran_by, order, is_new.cumsum(axis=1), axis=1)
        distinct, ends = in_order[is_new], is_new.sum(axis=1).cumsum()
        workers = np.array([one.worker for one in runners], object).take(distinct).tolist()
        teams = np.array([_teams(one)[0] for one in runners], object).take(distinct).tolist()
        has_crews = any(one.others for one in runners)
        spans = map(slice, np.append(0, ends)[at].tolist(), ends[at].tolist())
        for first, span, packed in zip(
            map(runners.__getitem__, firsts[at].tolist()),
            spans,
            self._listed(ran_by, at, are_shared),
            strict=True,
        ):
            if span.start == span.stop:
                yield first, b""
            elif has_crews and any(one.others for one in (first, *map(runners.__getitem__, distinct[span]))):
                yield _joined([first, *map(runners.__getitem__, distinct[span])]), b""
            else:
                own = (first.teams[0] if first.teams else first.token, *teams[span])
                own_teams = own if first.teams or any(own) else ()
                yield _Runner(first.worker, own_teams, first.token, tuple(workers[span])), packed


def _teams(runner: _Runner) -> tuple[str, ...]:
    return runner.teams or (runner.token,) * (1 + len(runner.others))


def _identity(runner: _Runner) -> tuple[str, tuple[str, ...], tuple[str, ...]]:
    return runner.worker, _teams(runner), runner.others


def _joined(crew: list[_Runner]) -> _Runner:
    first = crew[0].worker, _teams(crew[0])[0]
    rest = {pair for one in crew for pair in zip((one.worker, *one.others), _teams(one), strict=False)}
    workers, teams = zip(first, *sorted(rest - {first}), strict=True)
    return _Runner(workers[0], teams if crew[0].teams or any(teams) else (), crew[0].token, workers[1:])


def _plain_source(runner: _Runner, is_told: bool) -> Source:
    if not (is_told or runner.teams or runner.others):
        return stamped(runner.worker, runner.token)
    return Provenance(runner.worker, runner.others, runner.token, () if is_told else None, teams=runner.teams)
