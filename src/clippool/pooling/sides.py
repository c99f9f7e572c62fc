"""One job as one side of a comparison: its scores by shard, and the readings that its own interval holds."""

import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.coverage import rollouts_run, with_plan
from clippool.model.result import Result
from clippool.pooling.counted import pool_counted
from clippool.pooling.interval import Interval
from clippool.pooling.one_worker import Parts
from clippool.pooling.provenances import Provenances
from clippool.pooling.reports import MAX_N, Floats, Mask, Range
from clippool.pooling.strata import have_peers, strata_of


class Side(NamedTuple):
    """One metric of one job. The last axis of each array is the shard."""

    estimate: Floats  # NaN where nothing was scored
    size: Floats  # the rollouts that ran, as the job clipped them; 0 with no report
    low: Floats  # the least that the shard's score can be, given its unscored and unknown rollouts
    high: Floats
    trusted: Mask  # in the job's likelier reading
    undecided: Mask
    worker: NDArray[np.uint64]  # 0 for none, and where the job's scores are its own
    others: Mask  # a row for each other reading: the shards that it believes
    differing: Mask  # the shards among whose workers some are shifted, if the job found that
    unclipped: Floats  # the size, had a doubtful n not been clipped
    correction: Floats  # what the correction for age adds to the estimate. `low` and `high` include it
    redrawn: Floats  # how much of the way from `low` to `high` is for unknown draws
    disputed: Floats  # and how much is for single rollouts whose workers are in doubt
    extremes: Range  # of any score
    limit: float  # on the size of a shard with no report; infinite if none was declared
    by_shard: bool = False  # these two are its job's way to weigh, which serves both sides
    equal_groups: bool = False
    is_bounded: bool = True
    parts: Parts | None = None  # if any one of its workers may be wrong
    unchecked: tuple[str, ...] = ()  # of a goal's baseline: the workers that its result names so

    def readings(self) -> list[tuple[Mask, Floats]]:
        """The shards that each believes, and their sizes. The likelier comes first."""
        found = [(believed, self.size) for believed in (self.trusted, *self.others)]
        if (large := self.unclipped > self.size).any():
            found.append((self.trusted | large, self.unclipped))
        return found

    @property
    def lacks_scores(self) -> bool:
        """Whether some scores are missing or unknown, or some reading believes none of them."""
        is_open = np.isnan(self.estimate) | (
            self.high - self.low > self.disputed + 1e-9 * (np.abs(self.low) + self.disputed)
        )
        return bool(is_open.any() or not self.others.any(axis=1).all())

    def of_shards(self, shards: NDArray[Any]) -> "Side":
        found = Side._make(part[..., shards] if isinstance(part, np.ndarray) else part for part in self)
        return found._replace(parts=self.parts and self.parts.of_shards(shards, len(self.size)))


def pool_sides(
    shard: NDArray[Any],
    values: NDArray[np.float64],
    worker: NDArray[np.uint64],
    unscored: NDArray[Any],
    provenance: Provenances | None,
    name_of: Callable[[int], str],
    arguments: dict[str, Any],
    intervals: dict[int, Interval] | None = None,
) -> tuple[Result, Callable[..., Side | None]]:
    """As `pool_counted`, and a way to get the side of the metric in each place, if it has an estimate.

    That may be given the range of the scores, where another job declares it. The `intervals` behind the
    sides are put in that dictionary.
    """
    intervals = {} if intervals is None else intervals
    unscored = with_plan(values[:, :, 2], unscored, arguments["rollouts_per_shard"])
    result = pool_counted(
        shard,
        values,
        worker,
        name_of,
        unscored=unscored,
        provenance=provenance,
        on_interval=intervals.__setitem__,
        **arguments,
    )

    def side(at: int, extremes: Range | None = None) -> Side | None:
        if at not in intervals:
            return None
        columns = np.zeros((2, arguments["total_shards"]))
        columns[:, shard] = values[:, at, 2], np.minimum(rollouts_run(values[:, :, 2], unscored), MAX_N)
        keys = np.zeros(arguments["total_shards"], np.uint64)
        keys[shard] = worker
        return _side(intervals[at], columns[0], columns[1], keys, extremes or intervals[at].possible[0])

    return result, side


def _side(interval: Interval, n: Floats, ran: Floats, worker: NDArray[np.uint64], extremes: Range) -> Side:
    fit, survey, reports = interval.fit, interval.fit.judge.survey, interval.fit.judge.reports

    def by_shard(values: Any, if_none: Any) -> Any:
        column = np.full(len(ran), if_none)
        column[reports.shard] = values
        return column

    estimate, trusted = by_shard(reports.x, math.nan), by_shard(fit.kept >= 1, False)
    size = ran if survey.settings.weighting == "shards" else np.minimum(ran, survey.max_size)
    if blanks := interval.blanks:  # the cap on n is that of the scored shards
        size[blanks.shard] = blanks.size
    unclipped = size
    if interval.unclipped:
        unclipped = np.maximum(size, by_shard(interval.unclipped.size, 0.0))
    others = {(row := by_shard(kept >= 1, False)).tobytes(): row for kept in interval.other_kept}
    others.pop(trusted.tobytes(), None)
    if survey.settings.own_scores:  # they are facts, whoever sent them
        worker = np.zeros_like(worker)
    elif strata := survey.settings.strata:
        has_peers = have_peers(strata_of(survey.reports, strata), survey.reports.worker)
        worker = worker * by_shard(has_peers, True)
    (least, most), scored = extremes, np.minimum(n / np.maximum(ran, 1), 1)
    correction = by_shard(fit.influence, 0.0)
    known = (np.nan_to_num(estimate) + correction) * scored
    rooms = interval.rooms_for_lost(extremes) or (0.0, 0.0)
    below, above = (by_shard(room, 0.0) * scored for room in rooms)
    lower, higher = (by_shard(room, 0.0) * scored for room in interval.disputed)
    return Side(
        estimate,
        size,
        known - below - lower + (1 - scored) * least,
        known + above + higher + (1 - scored) * most,
        trusted,
        by_shard(interval.undecided, False),
        worker,
        np.array(list(others.values()), bool).reshape(-1, len(ran)),
        by_shard(interval.differing, False),
        unclipped,
        correction,
        below + above,
        lower + higher,
        extremes,
        survey.settings.rollouts_per_shard or math.inf,
        survey.settings.weighting == "shards",
        survey.settings.equal_groups,
        interval.is_bounded,
        interval.one_worker.for_pairs() if interval.one_worker else None,
    )
