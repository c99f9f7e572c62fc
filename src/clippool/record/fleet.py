"""One fleet's record, and the life of a doubt.

A doubted worker is first *avoided*: schedulers are asked to give it nothing. After a rest it is *watched*:
it gets work again, and stays doubted. Its new scores then either end the doubt, or begin a longer rest.
"""

import math
from collections.abc import Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.record.doubts import Doubted
from clippool.record.outliers import Floats, distances, outliers
from clippool.record.tally import MIN_WORKERS

# A score fades by a factor of e in this many of its worker's jobs. The short memory sees a new fault soon,
# and the long one sees a faint one.
MEMORY_JOBS = np.array([6.0, 30.0, 150.0])
MIN_JOBS = 3  # one or two may have dealt it unusual tasks
MAX_WORKERS = 16_384
FORGET_AFTER_S = 30 * 86_400
ACTIVE_S = 3_600
FIRST_REST_JOBS, MAX_REST_JOBS = 50.0, 1_600.0  # that the fleet's average worker runs meanwhile
STAYS_DOUBTED = 2.0  # standard errors
STILL_OFF = 2.5  # standard errors, in the scores since its rest began
MENDED_LOG_ODDS = 6.0

_BY_MEMORY = "<f4", len(MEMORY_JOBS)
ROW = np.dtype(
    [
        *(("worker", "<u8"), ("seen_s", "<u4"), ("jobs", "<f4")),
        *(("squares", "<f4"), ("skew", "<f4")),  # as in a tally, over the longest memory
        *((name, *_BY_MEMORY) for name in ("sum", "weight", "variance")),
    ]
)


class Case(msgspec.Struct, array_like=True):
    """What is kept of a doubted worker, beside its scores."""

    name: str
    way: int  # 1 if it scores higher than the rest, and -1 if lower
    rest_jobs: float
    rests_until: float  # by the record's `clock`
    new_sum: float = 0  # toward `way`, since its rest began
    new_weight: float = 0
    mended: float = 0  # Page's CUSUM for a return to the centre


def _between_jobs(rows: Rows) -> tuple[float, Floats]:
    """An analysis of how each worker's mean score varies from job to job, where a random deal would give 1.

    More comes of runs of like shards, and the first result scales the noise by it. Less means that workers
    meet the same tasks again: the rest then lies between workers, and the second result has it for each.
    """
    sums, weights, variances = (rows[name][:, -1].astype(float) for name in ("sum", "weight", "variance"))
    jobs = np.expm1(-rows["jobs"] / MEMORY_JOBS[-1]) / math.expm1(-1 / MEMORY_JOBS[-1])
    freedom = float((jobs - variances / weights).sum())
    scatter = float((rows["squares"] - sums * sums / weights).sum()) / freedom
    at_most = scatter * (1 + math.sqrt(2 / freedom))
    return max(scatter, 1.0), max(1 - at_most, 0.0) * jobs / weights


class FleetRecord:
    def __init__(
        self,
        rows: bytes = b"",
        cases: dict[int, Case] | None = None,
        clock: float = 0,
        cleared: dict[str, int] | None = None,
    ) -> None:
        self.rows: Rows = np.frombuffer(rows, ROW).copy()  # in the order of the workers' keys
        self.cases = cases or {}  # by key
        self.clock = clock  # the jobs that its average active worker has run
        self.cleared = cleared or {}  # by name: the order of the last `clear` that has been carried out

    def is_avoided(self, case: Case) -> bool:
        return self.clock < case.rests_until

    def doubted(self) -> list[Doubted]:
        return sorted(Doubted(case.name, case.way > 0, self.is_avoided(case)) for case in self.cases.values())

    def add(self, tally: Rows, name_of: Callable[[int], str], now_s: float) -> None:
        """Add some jobs, and review the doubts. `now_s` is the wall clock's time."""
        at = self._places(tally["worker"])
        own, jobs = self.rows.take(at), tally["jobs"][:, None]
        kept = np.exp(-jobs / MEMORY_JOBS)
        share = (1 - kept) / (jobs * (1 - np.exp(-1 / MEMORY_JOBS)))  # as if the jobs had come one by one
        own["sum"] = own["sum"] * kept + tally["sum"][:, None] * share
        own["weight"] = own["weight"] * kept + tally["weight"][:, None] * share
        own["variance"] = own["variance"] * kept * kept + tally["weight"][:, None] * share * share
        for name in "squares", "skew":
            own[name] = own[name] * kept[:, -1] + tally[name] * share[:, -1]
        own["jobs"], own["seen_s"] = own["jobs"] + tally["jobs"], int(now_s)
        self.rows.put(at, own)
        is_active = (self.rows["seen_s"] >= now_s - ACTIVE_S) & (self.rows["jobs"] >= MIN_JOBS)
        self.clock += float(tally["jobs"][own["jobs"] >= MIN_JOBS].sum()) / max(int(is_active.sum()), 1)
        self._review(tally, at, name_of)
        self._trim(now_s)

    def clear(self, worker: str, order: int) -> None:
        """The worker starts afresh, once for each order."""
        if order > self.cleared.get(worker, -1):
            self.cleared[worker] = order
            self._keep(self.rows["worker"] != np.uint64(key_of(worker)))

    def _places(self, workers: NDArray[np.uint64]) -> NDArray[np.int64]:
        """Of these ascending keys in `rows`, which gets a row for each new one."""
        known = np.ascontiguousarray(self.rows["worker"])
        at = known.searchsorted(workers)
        is_new = np.append(known, np.uint64(0))[at] != workers
        if is_new.any():
            new = np.zeros(is_new.sum(), ROW)
            new["worker"] = workers[is_new]
            whole = np.dtype((np.void, ROW.itemsize))  # numpy copies items with no fields far faster
            self.rows = np.insert(self.rows.view(whole), at[is_new], new.view(whole)).view(ROW)
        places: NDArray[np.int64] = at + is_new.cumsum() - is_new
        return places

    def _measure(self, is_idle: NDArray[np.bool_]) -> tuple[Floats, Floats, Floats]:
        """By memory and worker: its distance in standard errors, and that again if it is an outlier.

        The third has each worker's shift in the longest memory, in deviations of a score.
        """
        distance, far = np.zeros((2, len(MEMORY_JOBS), len(self.rows)))
        shift = np.zeros(len(self.rows))
        if len(tested := (self.rows["jobs"] >= MIN_JOBS).nonzero()[0]) >= MIN_WORKERS:
            rows = self.rows.take(tested)
            sums, weights, variances = (
                rows[name].T.astype(float, order="C") for name in ("sum", "weight", "variance")
            )
            scatter, by_tasks = _between_jobs(rows)
            means, noise = sums / weights, scatter * variances / (weights * weights)
            tails = rows["skew"] / weights[-1] / (3 * weights)
            for memory in range(len(MEMORY_JOBS)):
                own, centre = distances(means[memory], noise[memory], by_tasks, tails[memory])
                distance[memory, tested], far[memory, tested] = own, own * outliers(own * ~is_idle[tested])
            shift[tested] = means[-1] - centre
        return distance, far, shift

    def _review(self, tally: Rows, at: NDArray[np.int64], name_of: Callable[[int], str]) -> None:
        """Only its own new scores begin or end a worker's doubt.

        An avoided worker's scores stand still. If they kept the alarm up, ever more sound ones would follow.
        """
        is_idle = np.isin(self.rows["worker"], np.fromiter(self.cases, np.uint64, len(self.cases)))
        is_known, is_idle[at] = is_idle[at], False
        distance, far, shift = (values[..., at] for values in self._measure(is_idle))
        chosen, mended = (is_known | far.any(0)).nonzero()[0], []
        columns = tally[chosen], distance.T[chosen], far.T[chosen], shift[chosen]
        for (key, _, total, weight, *_), own, outlying, size in zip(
            *(c.tolist() for c in columns), strict=True
        ):
            if not (case := self.cases.get(key)):
                way = 1 if max(outlying, key=abs) > 0 else -1
                self.cases[key] = Case(name_of(key), way, FIRST_REST_JOBS, self.clock + FIRST_REST_JOBS)
            elif max(case.way * one for one in own) < STAYS_DOUBTED:
                del self.cases[key]
            else:
                self._follow(case, case.way * total, weight, max(case.way * size, 0))
                mended += [key] * (case.mended > MENDED_LOG_ODDS)
        if mended:
            self._keep(~np.isin(self.rows["worker"], np.array(mended, np.uint64)))

    def _follow(self, case: Case, total: float, weight: float, shift: float) -> None:
        case.mended = max(case.mended + shift * (weight * shift / 2 - total), 0)
        case.new_sum += total
        case.new_weight += weight
        if not self.is_avoided(case) and case.new_sum > STILL_OFF * math.sqrt(case.new_weight):
            case.rest_jobs = min(2 * case.rest_jobs, MAX_REST_JOBS)
            case.rests_until, case.new_sum, case.new_weight = self.clock + case.rest_jobs, 0, 0

    def _trim(self, now_s: float) -> None:
        """Names that are used once must not push out lasting ones, nor must lasting ones that have left.

        So a quarter of the places go to the latest of any kind, and the rest to those with the most jobs
        for the time that they have been away.
        """
        away_s = now_s - self.rows["seen_s"]
        kept = away_s < FORGET_AFTER_S
        if len(self.rows) > MAX_WORKERS:
            worth = (np.minimum(self.rows["jobs"], MEMORY_JOBS[-1]) - 0.99) / (np.abs(away_s) + ACTIVE_S)
            worth[away_s.argsort(kind="stable")[: MAX_WORKERS // 4]] = math.inf
            kept[worth.argsort(kind="stable")[:-MAX_WORKERS]] = False
        self._keep(kept)

    def _keep(self, kept: NDArray[np.bool_]) -> None:
        if not kept.all():
            for key in self.cases.keys() & self.rows["worker"][~kept].tolist():
                del self.cases[key]
            self.rows = self.rows.compress(kept)
