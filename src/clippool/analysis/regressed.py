"""Which tasks got worse between two jobs, with control of false discoveries."""

import math
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np

from clippool.analysis import deals
from clippool.analysis.compare import leading, paired_shards
from clippool.analysis.evaluation import Evaluation
from clippool.analysis.outcomes import Outcomes
from clippool.analysis.significance import LEVEL, benjamini_hochberg, t_tails
from clippool.model.errors import Invalid
from clippool.model.optional import library
from clippool.model.samples import name_of_pair
from clippool.pooling.reports import TINY, Floats, Ints, Mask

MAX_EXACT_ROLLOUTS = 1_000  # in a shard. Past that, Welch's test is as good as Fisher's, and far quicker
MAX_TABLES = 20_000  # the product of a task's two sizes, up to which every count of passes is tried
MAX_DEALS = 500  # that Student expects to be as low, for them to be counted
SURE = 10  # a p that is so many times too small to miss the list need not be exact


class TaskChange(msgspec.Struct, frozen=True):
    task: str
    group: str | None
    shard_a: int
    shard_b: int
    a: float
    b: float
    difference: float
    rollouts_a: int
    rollouts_b: int
    p: float  # one-sided, for a task that got no worse
    q: float  # the least rate of false discoveries at which it would be listed
    regressed: bool
    doubted: bool  # a job doubts its report. That of a worker which was cut has a p of 1
    worker_a: str
    worker_b: str
    uri_a: str | None  # the transcript of its best rollout in the first job
    uri_b: str | None  # and of its worst in the second


class Regressions(msgspec.Struct, frozen=True, kw_only=True):
    a: str
    b: str
    metric: str | None
    rate: float  # on average, at most this share of the listed tasks got no worse
    is_sensitive: bool  # whether there are enough rollouts to list one task that broke alone
    tasks: list[TaskChange]  # every paired one, the clearest regression first

    @property
    def listed(self) -> list[TaskChange]:
        return [one for one in self.tasks if one.regressed]

    @property
    def to_rerun(self) -> list[int]:
        """The listed shards of `b`, as a new job's `without_shards` takes them."""
        return sorted(one.shard_b for one in self.listed)

    def to_pandas(self) -> Any:
        rows = map(msgspec.structs.astuple, self.tasks)
        return library("pandas", "to_pandas").DataFrame(rows, columns=TaskChange.__struct_fields__)

    def __str__(self) -> str:
        text = f"{len(self.listed):,} of {len(self.tasks):,} tasks regressed from {self.a} to {self.b}."
        if self.listed:
            return f"{text} One faulty report can put a task on this list, so run the listed ones again."
        return text + " They have too few rollouts to show one that broke alone." * (not self.is_sensitive)


def regressed(
    a: Evaluation,
    b: Evaluation,
    /,
    *,
    metric: str | None = None,
    lower_is_better: bool = False,
    rate: float = LEVEL,
) -> Regressions:
    """Test each task that both jobs scored for a loss in the second."""
    if not 0 < rate < 1:
        raise Invalid(f"the rate of false discoveries must be between 0 and 1, not {rate}")
    names = leading(a, b, metric)
    lower_is_better = lower_is_better or a.prefers_lower(names[0]) or b.prefers_lower(names[1])
    first, second = Outcomes(a, names[0], a.doubts_from(b)), Outcomes(b, names[1], b.doubts_from(a))
    i, j = paired_shards(a, b)[0]
    i, j = (own[(first.n[i] > 0) & (second.n[j] > 0)] for own in (i, j))
    p = _p_of_fall(second, j, first, i) if lower_is_better else _p_of_fall(first, i, second, j)
    # No test may be surer than the rarest way to deal a task's scores between the two jobs.
    least = np.array(list(map(_one_deal, first.n[i].tolist(), second.n[j].tolist())))
    is_believed = ~_is_of_broken_worker(first)[i] & ~_is_of_broken_worker(second)[j]
    in_a, in_b = (
        one.side.undecided | ~(one.side.trusted & one.side.others.all(axis=0)) for one in (first, second)
    )
    q = benjamini_hochberg(p := np.where(is_believed, np.maximum(p, least), 1.0))
    before, after, way = first.side.estimate[i], second.side.estimate[j], -1 if lower_is_better else 1
    grouped, shards = (a.job.spec, i) if a.job.spec.groups else (b.job.spec, j)
    tasks = [name_of_pair(a.job.spec, x, b.job.spec, y) for x, y in zip(i, j, strict=True)]
    columns = (
        np.array(tasks, object),
        np.array([*(grouped.groups or [None])], object)[grouped.group_index()[shards]],
        *(i, j, before, after, after - before, first.n[i].astype(int), second.n[j].astype(int)),
        *(p, q, q <= rate, ~is_believed | in_a[i] | in_b[j]),
        *(_workers(a)[i], _workers(b)[j], _links(a, names[0], way)[i], _links(b, names[1], -way)[j]),
    )
    order = np.lexsort((i, way * (after - before), p))
    return Regressions(
        a=a.job.id,
        b=b.job.id,
        metric=names[0],
        rate=rate,
        is_sensitive=bool(least.min(initial=1) * len(i) <= rate),
        tasks=list(map(TaskChange, *(column[order].tolist() for column in columns))),
    )


def _is_of_broken_worker(outcomes: Outcomes) -> Mask:
    """By shard. A far report alone says nothing of its worker: it is just what a task that broke sends."""
    fit, found = outcomes.interval.fit, np.zeros(len(outcomes.n), bool)
    reports = fit.judge.reports
    found[reports.shard] = fit.absurd | ((fit.trust < 1) & reports.several[reports.worker])
    return found


def _p_of_fall(first: Outcomes, i: Ints, second: Outcomes, j: Ints) -> Floats:
    """Unscored rollouts and lost draws are given the scores that speak most against a fall."""
    x, y, p = first.counts, second.counts, _p_of_means(first, i, second, j)
    counts = np.column_stack([x.fewest[i], x.ran[i], y.most[j], y.ran[j]])
    is_exact = first.is_count[i] & second.is_count[j] & (counts.max(axis=1) <= MAX_EXACT_ROLLOUTS)
    p[is_exact] = [_fisher(*row) for row in counts[is_exact].astype(int).tolist()]
    return p


def _p_of_means(first: Outcomes, i: Ints, second: Outcomes, j: Ints) -> Floats:
    """The larger p of Welch's test and a permutation test. A few scores that tie make Welch's alone too sure.

    Student's test stands for the second where the single scores are not at hand, or have too many deals.
    """
    fall, sizes = first.ends[0][i] - second.ends[1][j], np.array([first.n[i], second.n[j]])
    parts = np.array([first.variance[i], second.variance[j]]) + np.square(1e-9 * first.ends[0][i]) + TINY
    parts += np.square(1e-9 * fall)
    variance, freedom = parts.sum(axis=0), np.maximum(sizes.sum(axis=0) - 2, 1)
    pooled = (parts * sizes * np.maximum(sizes - 1, 1)).sum(axis=0) / freedom * (1 / sizes).sum(axis=0)
    of_welch = 1 / (np.square(parts / variance) / np.maximum(sizes - 1, 1)).sum(axis=0)
    t = np.abs(fall) / np.sqrt(pooled)
    by_welch = t_tails(np.abs(fall) / np.sqrt(variance), of_welch) / 2
    tail = np.maximum(by_welch, by_student := t_tails(t, freedom) / 2)
    # Skew cancels only between equal sizes. Scores with two values have the most of it.
    for at in np.flatnonzero((sizes[0] != sizes[1]) & (sizes.prod(axis=0) <= MAX_TABLES) & (fall > 0)):
        correlations, chances = _two_valued(*sorted(map(int, sizes[:, at])))
        shown = t[at] / math.sqrt(t[at] * t[at] + freedom[at])
        tail[at] = max(tail[at], chances[correlations.searchsorted(shown - 1e-9)])
    is_open = (by_welch < LEVEL) & (tail > by_welch) & (sizes[0] != sizes[1]) & (fall > 0)
    # Counting is slow, so it is kept for the tasks that are not listed anyway, and have few deals as low.
    is_open &= (SURE * tail * len(tail) > LEVEL) & ~(first.is_count[i] & second.is_count[j])
    for at in np.flatnonzero(is_open):
        if by_student[at] > MAX_DEALS * _one_deal(*sizes[:, at]):
            continue
        before, after = first.sure_scores(i[at]), second.sure_scores(j[at])
        if before and after and (exact := deals.p_of_fall(before, after)):
            tail[at] = max(by_welch[at], exact)
    return np.where(sizes.min(axis=0) > 1, np.where(fall > 0, tail, 1 - tail), 1.0)


@lru_cache(maxsize=1024)
def _two_valued(first: int, second: int) -> tuple[Floats, Floats]:
    """Each correlation of job and score that passes can give, and Fisher's largest p for one as high."""
    before, after = np.indices((first + 1, second + 1))
    passes, in_all = before + after, first + second
    ways = [np.array([_log_choices(of, at) for at in range(of + 1)]) for of in (first, second, in_all)]
    p = np.exp(ways[0][before] + ways[1][after] - ways[2][passes])
    for row in reversed(range(first)):
        p[row, 1:] += p[row + 1, :-1]
    spread = np.sqrt(np.maximum(first * second * passes * (in_all - passes), 1))
    order = (correlations := ((before * second - after * first) / spread).ravel()).argsort()
    return correlations[order], np.minimum(np.maximum.accumulate(p.ravel()[order][::-1])[::-1], 1.0)


@lru_cache(maxsize=65_536)
def _fisher(before: int, of_before: int, after: int, of_after: int) -> float:
    """The chance that so few of all the passes fall to the second job, if they are dealt at random."""
    passes = before + after
    deals = _log_choices(of_before + of_after, passes)
    ways = (
        _log_choices(of_after, own) + _log_choices(of_before, passes - own)
        for own in range(max(passes - of_before, 0), after + 1)
    )
    return min(math.fsum(math.exp(one - deals) for one in ways), 1.0)


def _log_choices(of: float, chosen: float) -> float:
    return math.lgamma(of + 1) - math.lgamma(chosen + 1) - math.lgamma(of - chosen + 1)


def _one_deal(first: float, second: float) -> float:
    return math.exp(-max(_log_choices(first + second, first), 0))


def _workers(job: Evaluation) -> Any:
    (scores, name_of, _), found = job.counted, np.full(job.job.spec.shards, "", object)
    found[scores.shard] = list(map(name_of, scores.worker.tolist()))
    return found


def _links(job: Evaluation, metric: str | None, way: int) -> Any:
    """By shard: the link of its highest rollout that has one, or its lowest if `way` is -1."""
    found = np.full(job.job.spec.shards, None, object)
    if own := job.singles:
        order = np.lexsort((-way * own.scores[:, job.place_of(metric)], own.shard))
        order = order[own.uri[order].astype(bool)]
        shards, firsts = np.unique(own.shard[order], return_index=True)
        found[shards] = own.uri[order[firsts]]
    return found
