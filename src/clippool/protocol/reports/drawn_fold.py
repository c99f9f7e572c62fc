"""Folds a job's draws into the estimator's columns, with no object for a rollout, a lost draw or a shard.

The figures are those that `fold.folded` gives for the same rollouts in cells.
"""

import math
from collections.abc import Mapping
from functools import cached_property
from itertools import compress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import DrawRows, Draws, Runner
from clippool.model.provenance import EVERY_ROLLOUT, source_key
from clippool.model.rows import Rows
from clippool.model.shardset import ShardSet
from clippool.model.spans import Ints
from clippool.model.spec import Spec, key_of
from clippool.pooling.kaplan_meier import lasts
from clippool.pooling.passes import marked, picked, searched, sum_by
from clippool.pooling.provenances import LOST, NOBODY, Provenances, Ragged
from clippool.protocol.reports.drawn import LostRows, drawn_of
from clippool.protocol.reports.fold import summaries
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.reruns import Failed, have_failed
from clippool.protocol.reports.scans import Fields, fields_at
from clippool.protocol.reports.sent_losses import SentLosses
from clippool.protocol.reports.singles import Flags
from clippool.protocol.reports.values import CONFLICTING, row_dtype
from clippool.record.ran import Ran


def _keys_of(names: list[str]) -> NDArray[np.uint64]:
    return np.fromiter(map(source_key if "" in names else key_of, names), np.uint64, len(names))


class Fleet:
    """Numbers a job's runners. Those of one name and team are one worker."""

    def __init__(self, runners: Mapping[int, Runner]) -> None:
        self.runners, self._keys = list(runners.values()), np.fromiter(runners, np.uint64, len(runners))
        self.names, teams = [one.name for one in self.runners], [one.team for one in self.runners]
        self.name_keys = self.worker_keys = _keys_of(self.names)
        if len(set(teams)) > 1:
            self.worker_keys = self.name_keys + np.uint64(3) * np.fromiter(map(key_of, teams), np.uint64)

    def fields_at(self, rows: DrawRows, places: Ints) -> Fields:
        return fields_at(rows, places, self._keys)


class DrawnFold:
    """A report for each shard that has a score. Its matrices are by report and rollout.

    A job with a task must have only a leader's rows, and any other only those that `are_plain`.
    """

    def __init__(self, spec: Spec, draws: Draws, open_as: Cause, only_complete: bool = False) -> None:
        self._spec, self._size, rows = spec, spec.most_rollouts or 1, draws.array
        self._fleet, (counted, lost) = Fleet(draws.runners), drawn_of(rows, open_as)
        numbers, ran, seconds = self._fleet.fields_at(rows, counted)
        sizes = np.full(spec.shards, self._size)
        if len(numbers) < spec.shards * self._size:
            sizes = np.diff(searched(numbers, np.arange(spec.shards + 1) * self._size))
        self.partial = ShardSet.of_sorted(((sizes > 0) & (sizes < self._size)).nonzero()[0])
        self._has_counted = sum_by(ran, None, len(self._fleet.runners)) > 0

        scores = draws.score_matrix.take(counted, axis=0)
        counts = sizes >= (self._size if only_complete else 1)
        if np.isnan(scores).any():
            has_score = ~np.isnan(scores).all(axis=1)
            counts &= np.bincount(numbers // self._size, has_score, spec.shards) > 0
        if sizes[~counts].any():
            kept = counts.repeat(sizes).nonzero()[0]
            counted, numbers, ran = counted[kept], numbers[kept], ran[kept]
            scores, seconds = scores[kept], seconds[kept]
        self._shards, sizes = counts.nonzero()[0], sizes[counts]
        self._report = counts.cumsum() * counts - 1  # by shard
        starts = sizes.cumsum() - sizes
        self._sent = None if spec.task else SentLosses(spec, draws, counted, numbers, self._shards, sizes)
        self._listed_sizes = self._sent.sizes if self._sent and not spec.planned_rollouts else None

        def spread(values: NDArray[Any], blank: float) -> NDArray[Any]:
            shape = len(sizes), self._size, *values.shape[1:]
            if len(values) == len(sizes) * self._size:
                return values.reshape(shape)
            found = np.full(shape, blank, values.dtype)
            found[self._report.take(numbers // self._size), numbers % self._size] = values
            return found

        self._scores, self._seconds = (
            spread(np.add(scores, 0.0, out=scores), np.nan),
            spread(seconds, np.nan),
        )
        self._lost = lost.only(counts.take(lost.rollout // self._size))
        self._losers = self._fleet.fields_at(rows, self._lost.place).runner
        self._owner = charged = self._charged(numbers.take(starts), ran.take(starts))
        workers = self._fleet.worker_keys
        by_owner = (picked(workers, ran) == workers.take(charged).repeat(sizes)).nonzero()[0]
        ran[by_owner] = NOBODY
        self._helpers = spread(ran, NOBODY)
        self._is_shared = searched(by_owner, starts + sizes) - searched(by_owner, starts) < sizes
        self.rows = self._figures(draws.metrics)
        self.rows["worker"] = self._fleet.name_keys.take(charged)

    def _charged(self, lowest: Ints, ran_lowest: Ints) -> Ints:
        """The runner that was dealt each report's lowest rollout, even if it lost that through no fault.

        A draw with no age never began, or is that of a worker that was put out.
        """
        lost, report = self._lost, self._report.take(self._lost.rollout // self._size)
        is_censored = (lost.cause == int(Cause.PREEMPTED)) | (lost.cause == int(Cause.SLOW_WORKER))
        at = (is_censored & (lost.age_s > MIN_AGE_S) & (lost.rollout == lowest.take(report))).nonzero()[0]
        at = at[::-1][lasts(report[at[::-1]])]
        ran_lowest[report[at]] = self._losers[at]
        return ran_lowest

    def _figures(self, metrics: int) -> Rows:
        spec, rows = self._spec, np.zeros(len(self._shards), row_dtype(metrics))
        for column in range(metrics):
            rows["values"][:, column] = summaries(self._scores[:, :, column])
        first = spec.metric_names.index(next(iter(spec.metrics))) if spec.metrics else 0
        sizes = self._sent.sizes if self._sent else self._size
        rows["shard"], rows["unscored"] = self._shards, sizes - rows["values"][:, first, 2]
        rows["attempt"][self._sent.are_conflicting if self._sent else []] = CONFLICTING
        return rows

    def runners(self) -> list[Runner]:
        """Those whose draws count."""
        return list(compress(self._fleet.runners, self._has_counted.tobytes()))

    def name_of(self, key: int) -> str:
        return self._names[key]

    @cached_property
    def _names(self) -> dict[int, str]:
        return dict(zip(self._fleet.name_keys.tolist(), self._fleet.names, strict=True))

    def ran(self) -> Ran:
        fleet, owner = self._fleet, self._owner
        tokens, teams = [one.token for one in fleet.runners], [one.team for one in fleet.runners]
        of_rollout = _ragged(
            np.where(self._helpers == NOBODY, owner[:, None], self._helpers),
            self._is_shared,
            self._listed_sizes,
        )
        return Ran(fleet.names, fleet.name_keys, tokens, teams, owner, of_rollout, self.provenances(None))

    def worker_keys(self) -> bytes:
        """As `sources.worker_keys`."""
        is_used = marked(self._helpers.ravel(), len(self._fleet.runners) + 1)
        return distinct(np.append(self._fleet.name_keys[is_used[:-1]], self.rows["worker"])).tobytes()

    def provenances(self, failed: Failed) -> Provenances | None:
        """`failed` is the job's `reruns.failed_before`."""
        lost, is_listed = self._sent.listed(failed) if self._sent else self._with_reruns(failed)
        is_timed = (
            ~np.isnan(self._seconds).all(axis=1) if np.isnan(self._seconds).any() else self._shards >= 0
        )
        if not ((is_timed | self._is_shared).any() or len(lost.values)):
            return None
        sizes = self._listed_sizes
        helpers = _ragged(self._helpers, self._is_shared, sizes)
        scores = _ragged(self._scores, is_listed | is_timed | self._is_shared, sizes)
        columns = scores, _ragged(self._seconds, is_timed, sizes), helpers, helpers, lost
        return Provenances(self._fleet.names, self._fleet.name_keys, *columns)

    def _with_reruns(self, failed: Failed) -> tuple[Ragged, Flags]:
        """As `SentLosses.listed`. A shard that has failed, unseen by these draws, is a rerun."""
        is_listed = (lost := self._listed(self._lost)).sizes > 0
        if failed and not self._spec.seeded:
            is_rerun = have_failed(failed, self._spec.shards).take(self._shards)
            retried = np.array((EVERY_ROLLOUT, 0, NOBODY, Cause.RETRIED, False, 0), LOST)
            firsts = (lost.sizes.cumsum() - lost.sizes)[is_rerun]
            lost = Ragged(lost.sizes + is_rerun, np.insert(lost.values, firsts, retried))
        return lost, is_listed

    def _listed(self, lost: LostRows) -> Ragged:
        found, (shards, rollouts) = np.zeros(len(lost.place), LOST), np.divmod(lost.rollout, self._size)
        found["rollout"], found["age_s"], found["lost_by"] = rollouts, lost.age_s, self._losers
        found["cause"], found["cut_short"], found["suspect"] = lost.cause, lost.cut_short, lost.suspect
        return Ragged(np.bincount(self._report.take(shards), minlength=len(self._shards)), found)


def _ragged(matrix: NDArray[Any], are_given: Flags, sizes: Ints | None = None) -> Ragged:
    """With only so many of each report's rollouts, if it has `sizes`."""
    if sizes is not None:
        are_own = np.arange(matrix.shape[1]) < (sizes * are_given)[:, None]
        return Ragged(sizes * are_given * math.prod(matrix.shape[2:]), matrix[are_own].ravel())
    given = matrix if are_given.all() else matrix[are_given]
    return Ragged(are_given * math.prod(matrix.shape[1:]), given.ravel())
