"""What the shards that several workers ran add to the record: each worker's ranks within those tasks.

A worker's sum T of ranks has the variance V (`pooling/within_tasks.py`). With s ** 2 the variance of one
rollout's rank, its tally gains T / (2 s) with the weight V / (4 s ** 2), so four rollouts count as one
report.
"""

from collections.abc import Callable, Sequence
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import CENSORING_CAUSES, Provenance, source_key, teams_of, workers_of
from clippool.model.rows import Rows
from clippool.pooling.reports import Floats, Ints, Mask, count, total
from clippool.pooling.shared_shards import MIXED
from clippool.pooling.within_tasks import Crews, Losses, Shared, WithinTasks, across_job
from clippool.record.tally import MIN_WORKERS, TALLY, tally_from

ROLLOUTS_PER_REPORT = 4.0
MIN_INFORMATION = 1.5  # in rollouts. Sandboxes with a name for each rollout would only crowd the record


class SharedReports:
    """Some reports whose provenance has `ran_by`, and their scores in one `column` of so many `metrics`."""

    def __init__(
        self, sources: Sequence[Provenance], column: int, metrics: int, fleet_of: Callable[[str], str]
    ) -> None:
        """`fleet_of` takes the name of a worker's team or token."""
        workers = list(chain.from_iterable(map(workers_of, sources)))
        key_by_name = {name: source_key(name) for name in dict.fromkeys(workers)}
        self.names = dict(zip(key_by_name.values(), key_by_name, strict=True))
        teams = list(chain.from_iterable(map(teams_of, sources)))
        fleet_by_team = {team: fleet_of(team) for team in set(teams)}
        self.fleets = sorted(set(fleet_by_team.values()))
        place = {team: self.fleets.index(fleet) for team, fleet in fleet_by_team.items()}

        crews = np.array([1 + len(one.others) for one in sources])
        report = np.arange(len(sources)).repeat([len(one.ran_by) // 4 for one in sources])
        score = np.frombuffer(b"".join(one.scores for one in sources), "<f8")[column::metrics]
        seconds = np.frombuffer(b"".join(map(_seconds, sources)), "<f4")
        listed = (
            np.frombuffer(b"".join(one.ran_by for one in sources), "<u4") + (crews.cumsum() - crews)[report]
        )
        self._report, self._score, self._seconds, listed = (
            own[~np.isnan(score)] for own in (report, score, seconds, listed)
        )
        self._key = np.array(list(map(key_by_name.__getitem__, workers)), np.uint64)[listed]
        self._fleet = np.array(list(map(place.__getitem__, teams)))[listed]
        self._preempted = sum(draw.cause in CENSORING_CAUSES for one in sources for draw in one.lost or ())
        self._lost = [len({draw.rollout for draw in one.lost or ()}) for one in sources]

    def tally(
        self,
        fleet: str,
        worker: NDArray[np.uint64],
        score: Floats,
        n: Floats,
        group: Ints,
        at: Ints,
        doubted: NDArray[np.uint64],
    ) -> tuple[Rows, Mask]:
        """One fleet's tally, and which reports still speak for the worker that they are charged to.

        The first four arrays are of the job's reports, with an `n` of 0 outside the fleet. The shared reports
        are `at` these places among them.
        """
        is_own = self._fleet == (self.fleets.index(fleet) if fleet in self.fleets else -1)
        keys, number = np.unique(np.append(worker, self._key), return_inverse=True)
        owner, runner, report = number[: len(worker)], number[len(worker) :], at[self._report]
        whole, speaks = n.copy(), np.ones(len(worker), bool)
        whole[at] = 0
        score, weight, group = (
            np.append(score, self._score),
            np.append(whole, is_own),
            np.append(group, group[report]),
        )
        means = np.bincount(group, score * weight) / np.maximum(np.bincount(group, weight), 1)
        across = across_job(number, score - means[group], weight, len(keys))

        lost = np.bincount(at, self._lost, len(worker)) * 1.0

        def test_on(chosen: Mask) -> WithinTasks:
            shared = Shared(Crews(report, runner, self._seconds), self._score).only(chosen)
            losses = Losses.of(shared, owner, lost, n, len(keys))._replace(preempted=self._preempted)
            return WithinTasks(shared, keys != 0, across, losses)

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


def _seconds(source: Provenance) -> bytes:
    """A length for each rollout. Bytes of 255 make a NaN."""
    return source.seconds if len(source.seconds) == len(source.ran_by) else b"\xff" * len(source.ran_by)
