"""Room for any one worker to be wrong, in a job that `clippool worker` ran. It makes no test.

A worker that ran the share s of a mean has moved it by b: the mean less that of the other workers' rollouts.
A gap too small to prove can still move a mean by two standard errors, so the margin m on that side becomes

    m + b                   if s is a third or more, which reaches as far past the others' mean as m did,
    hypot(m, 1.7 b)         if s is small. An interval so widened holds the truth as often in spite of b.

As the gap becomes clear, m itself grows to the others' own margin, m / sqrt(1 - s). The scheduler keeps s
to a half. A worker with over three quarters is *unchecked*: the result names it, and makes no room for it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.pooling.estimator import Fit
from clippool.pooling.passes import parts_of, ranked, sum_by
from clippool.pooling.reports import ALONE, TINY, Z_975, Floats, Ints, Mask, count, numbered, total
from clippool.pooling.sampling_error import Reading

SMALL, LARGE = 0.1, 1 / 3  # shares, between which the two forms are blended
FOR_BIAS = 1.7
UNCLEAR, CLEAR, SHOWN = 1.0, 2.5, 4.0  # deviations of a gap. Past the last, the room is listed as a doubt
MAX_ODDS = ALONE / (1 - ALONE) + 1e-6
KEPT_WORKERS = 8  # whose rollouts in shared shards a comparison knows

Keys = NDArray[np.uint64]


class Parts(NamedTuple):
    """A *part* is one worker's rollouts in one shard."""

    shard: Ints  # its place in the arrays that go with these
    worker: Keys
    share: Floats  # of its shard
    inside: Floats  # that share, times the part's mean less its shard's

    def only(self, kept: Mask) -> "Parts":
        return self if count(kept) == len(kept) else Parts._make(own.compress(kept) for own in self)

    def plus(self, other: "Parts", times: float) -> "Parts":
        """Of these scores plus so many times another metric's."""
        other = other._replace(share=0 * other.share, inside=times * other.inside)
        return Parts._make(map(np.concatenate, zip(self, other, strict=True)))

    def of_shards(self, shards: Ints, among: int) -> "Parts":
        place = np.full(among, -1)
        place[shards] = np.arange(len(shards))
        return self._replace(shard=place.take(self.shard)).only(place.take(self.shard) >= 0)


NO_PARTS = Parts(np.zeros(0, np.int64), np.zeros(0, np.uint64), np.zeros(0), np.zeros(0))


class Moves(NamedTuple):
    """How far each checked worker has moved each figure: a group's, or in the last place the job's."""

    figure: Ints
    worker: Keys
    bias: Floats
    odds: Floats  # s / (1 - s), which is the variance of `bias` over that of the figure

    def margins(self, whole: Floats, least: Floats | None = None) -> tuple[Floats, Floats]:
        """Below and above each figure, and whether a gap is shown there. `whole` has the margins by chance.

        `least` has those to begin from, if they are smaller since they leave out the draw of tasks.
        """
        found = (whole if least is None else least).copy()
        usual, start = whole[:, self.figure], found[:, self.figure]
        bias, odds = np.array([self.bias, -self.bias]), self.odds
        gap, room = Z_975 * bias / (usual * np.sqrt(odds) + TINY), np.maximum(bias, 0.0)
        past_half = start * np.sqrt(np.maximum((1 + odds) / 2, 1.0))
        reach = bias + _between(past_half, usual * np.sqrt(1 + odds), gap, UNCLEAR, CLEAR)
        soft = np.minimum(np.sqrt(start * start + FOR_BIAS * FOR_BIAS * room * room), start + room)
        is_shown = np.zeros(found.shape, bool)
        for side, own in enumerate(_between(soft, reach, odds / (1 + odds), SMALL, LARGE)):
            np.maximum.at(found[side], self.figure, own)
            is_shown[side, self.figure[(gap[side] > SHOWN) & (own > 1.5 * usual[side])]] = True
        return found, is_shown


def _between(first: Floats, second: Floats, at: Floats, low: float, high: float) -> Floats:
    return first + (second - first) * np.clip((at - low) / (high - low), 0.0, 1.0)


class _Cells:
    """Each worker's part of each group. `weights` and `scores` are by shard, and `worker` by part."""

    def __init__(self, parts: Parts, worker: Ints, group: Ints, weights: Floats, scores: Floats) -> None:
        of_group = np.bincount(group, weights) + TINY
        apart = scores - (np.bincount(group, weights * scores) / of_group).take(group)
        weight, cell = weights.take(parts.shard), worker
        group = group.take(parts.shard) if len(of_group) > 1 else 0 * worker
        if len(of_group) > 1:
            cell = numbered(group * (int(worker.max()) + 1) + worker)
        self.weight = np.bincount(cell, weight * parts.share)
        self.pull = np.bincount(cell, weight * (parts.share * apart.take(parts.shard) + parts.inside))
        self.group, self.worker = np.empty((2, len(self.weight)), np.int64)
        self.group[cell], self.worker[cell] = group, worker
        self.share = np.minimum(self.weight / of_group.take(self.group), 1.0)
        self.information = self.weight * (1 - self.share)


def moves_of(
    parts: Parts, group: Ints, weights: Floats, scores: Floats, groups: int, stratum: Ints | None = None
) -> tuple[Moves, Keys]:
    """Of a mean whose `weights` add up to 1, and its unchecked workers. The arrays are by shard.

    A worker is compared within groups, and is taken to be as far off in one that it ran nearly alone.
    """
    parts = parts.only((parts.worker != 0) & (weights.take(parts.shard) > 0))
    if not len(parts.shard):
        return Moves(parts.shard, parts.worker, parts.share, parts.share), parts.worker
    keys, worker = ranked(parts.worker)
    stratum = 0 * group if stratum is None else stratum
    cells = merged = _Cells(parts, worker, group, weights, scores)
    if groups > 1 and count(is_sole := cells.share > 1 - 1e-9):  # such groups can only be set side by side
        is_sole = np.bincount(cells.group, is_sole, groups).take(group) > 0
        merged = _Cells(parts, worker, np.where(is_sole, groups + stratum, group), weights, scores)
    share, pull, information = (
        np.bincount(merged.worker, own) for own in (merged.weight, merged.pull, merged.information)
    )
    is_checked = share * share <= MAX_ODDS * information
    gap = pull * is_checked / (information + TINY)
    is_lone = ~is_checked
    if count(stratum):
        strata = _Cells(parts, worker, stratum, weights, scores)
        is_lone[strata.worker[strata.share > ALONE + 1e-6]] = True
    at = is_checked.nonzero()[0]
    moves = Moves(0 * at + groups, keys[at], (gap * share)[at], share[at] ** 2 / (information[at] + TINY))
    is_own = cells.share <= ALONE + 1e-6
    gap = np.where(is_own, cells.pull / (cells.information + TINY), gap.take(cells.worker))
    odds = np.where(is_own, cells.share / (1 - is_own * cells.share), 1.0)
    of_groups = cells.group, keys.take(cells.worker), gap * cells.share, odds
    return Moves._make(map(np.concatenate, zip(of_groups, moves, strict=True))), keys[is_lone]


def of_difference(first: Moves, second: Moves) -> Moves:
    """The second less the first. A worker may be wrong in either job, or in both."""
    each = Moves._make(map(np.concatenate, zip(first._replace(bias=-first.bias), second, strict=True)))
    each = each._replace(odds=np.minimum(each.odds, 1.0))  # one job's noise is only a part of the margin
    order = np.lexsort((each.worker, each.figure))
    figure, worker, bias, odds = (own.take(order) for own in each)
    at = ((figure[1:] == figure[:-1]) & (worker[1:] == worker[:-1])).nonzero()[0]
    both = figure[at], worker[at], bias[at] + bias[at + 1], (odds[at] + odds[at + 1]) / 2
    return Moves._make(map(np.concatenate, zip(each, both, strict=True)))


class OneWorker:
    """One metric of one job. Its `parts` go by report, and lack the rollouts that the estimate has cut."""

    def __init__(self, fit: Fit, primary: Reading) -> None:
        survey, groups = fit.judge.survey, fit.judge.reports.groups
        self._reports, self._primary, self.parts = fit.judge.reports, primary, _parts_of(fit)
        group = np.arange(len(groups.present)).repeat(groups.counts)
        stratum = np.array(survey.settings.strata)[groups.present][group] if survey.settings.strata else None
        weights = primary.parts * groups.each(primary.planned)
        self._moves, self.unchecked = moves_of(
            self.parts,
            group,
            weights / (total(weights) or 1.0),
            survey.offset + fit.influence,
            len(groups.present),
            stratum,
        )

    def ends(self, least: tuple[Floats, Floats] | None = None) -> tuple[Floats, Floats, bool]:
        """The low and the high ends, and whether they are for a gap that is shown."""
        groups, primary = self._reports.groups, self._primary
        size = len(groups.present) + 1
        whole = np.array([np.broadcast_to(own, size) for own in (primary.below, primary.above)])
        start = None if least is None else np.array([np.broadcast_to(own, size) for own in least])
        found, is_shown = self._moves.margins(whole, start)
        below, above = found if groups.several else found[:, -1].tolist()
        return primary.mean - below, primary.mean + above, bool(is_shown[:, -1].any())

    def for_pairs(self) -> Parts:
        """By shard. Many workers' parts of shared shards would take much memory, and say little."""
        moves, parts = self._moves, self.parts
        of_job = (moves.figure == len(self._reports.groups.present)).nonzero()[0]
        largest = of_job[(-np.abs(moves.bias[of_job])).argsort(kind="stable")[:KEPT_WORKERS]]
        parts = parts.only((parts.share == 1) | np.isin(parts.worker, moves.worker[largest]))
        return parts._replace(shard=self._reports.shard.take(parts.shard))


def _parts_of(fit: Fit) -> Parts:
    reports, shared = fit.judge.reports, fit.shared
    at = (~shared.is_shared).nonzero()[0] if shared else np.arange(reports.count)
    whole = Parts(at, reports.workers.keys.take(reports.worker.take(at)), np.ones(len(at)), np.zeros(len(at)))
    if not shared:
        return whole
    of_rollout, report, runner, sizes = shared.shared.crews.parts
    rollouts, lost = shared.rollouts, shared.rollouts.draws.in_slots
    # A preempted worker finished only its quick draws. The correction for age stands for the rest, and is its
    # own. Among few workers it is not, since it may all come from the one that ran the stand-ins.
    if rollouts.runners.count > KEPT_WORKERS and count(
        is_own := lost.is_censored & (rollouts.runners.of_lost >= 0)
    ):
        slots, firsts = np.unique(lost.owner[is_own], return_index=True)
        dealt = rollouts.runners.of_slot.copy()
        dealt[slots] = rollouts.runners.of_lost[is_own][firsts]
        is_cut = shared.ran_by(shared.cut_runners)
        dealt = np.where(is_cut, shared.shared.runner, dealt[rollouts.slots.shared])
        of_rollout, report, runner, sizes = parts_of(shared.shared.report, dealt)
    is_kept = ~shared.cut_runners.take(runner)
    sums = sum_by(of_rollout, shared.shared.score, len(report)) * is_kept
    ran, in_all = (np.bincount(report, own).take(report) for own in (sizes * is_kept, sums))
    share = sizes / (ran := np.maximum(ran, 1))
    parts = Parts(report, shared.rollouts.runners.keys.take(runner), share, (sums - share * in_all) / ran)
    parts = parts.only(is_kept)
    return Parts._make(map(np.concatenate, zip(whole, parts, strict=True))) if len(at) else parts
