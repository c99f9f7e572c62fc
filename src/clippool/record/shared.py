"""What the shards that several workers ran add to the record: each worker's ranks within those tasks.

A worker's sum T of ranks has the variance V (`pooling/within_tasks.py`). With s ** 2 the variance of one
rollout's rank, its tally gains T / (2 s) with the weight V / (4 s ** 2), so four rollouts count as one
report.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import Rows
from clippool.pooling.draws import IS_CENSORING, values_of
from clippool.pooling.passes import parts_of, sum_by
from clippool.pooling.provenances import Provenances
from clippool.pooling.reports import Floats, Ints, Mask, count, total
from clippool.pooling.rollouts import places_of
from clippool.pooling.shared_shards import MIXED
from clippool.pooling.within_tasks import Crews, Losses, Shared, WithinTasks, across_job
from clippool.record.ran import Ran
from clippool.record.tally import MIN_WORKERS, TALLY, tally_from

ROLLOUTS_PER_REPORT = 4.0
MIN_INFORMATION = 1.5  # in rollouts. Sandboxes with a name for each rollout would only crowd the record


class SharedReports:
    """The reports that say who ran each rollout, and their scores in one `column` of so many `metrics`."""

    def __init__(self, ran: Ran, told: Provenances, column: int, metrics: int) -> None:
        sizes, lost = ran.of_rollout.sizes, told.lost
        self._at, report = (is_shared := sizes > 0).nonzero()[0], np.arange(len(sizes)).repeat(sizes)
        score, seconds = (
            values_of(told.scores, is_shared)[column::metrics],
            np.full(len(report), np.nan, "<f4"),
        )
        is_timed = is_shared & (told.seconds.sizes == sizes)
        seconds[is_timed.repeat(sizes)] = values_of(told.seconds, is_timed)
        self._scored = scored = places_of(score == score)
        is_used = np.zeros(len(ran.keys), bool)
        is_used[ran.of_report] = is_used[ran.of_rollout.values[scored]] = True
        self._keys, number = np.unique(ran.keys[is_used], return_inverse=True)
        number = number.take(is_used.cumsum() - 1)
        self._owner, runner = number.take(ran.of_report), number.take(ran.of_rollout.values[scored])
        self._shared = Shared(
            Crews(report[scored], runner, seconds[scored]), np.ascontiguousarray(score[scored])
        )

        listed, owner = values_of(lost, is_shared), self._at.repeat(lost.sizes[self._at])
        self._preempted = count(IS_CENSORING[listed["cause"]])
        self._lost = 1.0 * sum_by(parts_of(owner, listed["rollout"] + 1)[1], None, len(sizes))

    def tally(
        self, in_fleet: Mask, score: Floats, n: Floats, group: Ints, doubted: NDArray[np.uint64]
    ) -> tuple[Rows, Mask]:
        """One fleet's tally, and which reports still speak for the worker that they are charged to.

        `in_fleet` is by shared rollout. The next three are by report, with an `n` of 0 outside the fleet.
        """
        is_own, keys, owner, at = in_fleet[self._scored], self._keys, self._owner, self._at
        runner, report = self._shared.runner, self._shared.report
        whole, speaks = n.copy(), np.ones(len(n), bool)
        whole[at] = 0
        score, weight, group = (
            np.append(score, self._shared.score),
            np.append(whole, is_own),
            np.append(group, group[report]),
        )
        means = np.bincount(group, score * weight) / np.maximum(np.bincount(group, weight), 1)
        across = across_job(np.append(owner, runner), score - means[group], weight, len(keys))

        def test_on(chosen: Mask) -> WithinTasks:
            shared = self._shared.only(chosen)
            losses = Losses.of(shared, owner, self._lost, n, len(keys))._replace(preempted=self._preempted)
            return WithinTasks(shared, keys != 0, lambda: across, losses)

        # Suspects are measured against all, and the others only against each other.
        of_all = of_sound = test_on(is_own)
        if count(is_suspect := (of_all.suspects() != 0) | np.isin(keys, doubted)):
            of_sound = test_on(is_own & ~is_suspect[runner])
        is_help = runner != owner[report]
        speaks[report[~is_own | is_help & is_suspect[runner]]] = False
        speaks[at] &= count(is_help & is_own) <= MIXED * (total(whole) + count(is_own))
        if count(of_all.is_tested) < MIN_WORKERS or not total(of_all.variances):
            return np.zeros(0, TALLY), speaks

        def by_worker(of_part: Callable[[WithinTasks], Floats]) -> Floats:
            return np.where(is_suspect, *(test.of_runner(of_part(test)) for test in (of_all, of_sound)))

        variance = total(of_all.variances) / total(of_all.information)
        unit, rank = ROLLOUTS_PER_REPORT * variance, of_all.rank
        weights = by_worker(lambda test: test.variances) * (
            by_worker(lambda test: test.information) >= MIN_INFORMATION
        )
        skew = abs(total(rank * rank * rank)) / len(rank) / (variance * unit**0.5)
        return tally_from(keys, by_worker(lambda test: test.sums) / unit**0.5, weights / unit, skew), speaks
