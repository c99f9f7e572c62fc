"""The range of ranks that each of several jobs may have. See `docs/internals/comparing.md`."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from functools import cache
from itertools import combinations
from typing import Any

import numpy as np
from msgspec.structs import replace

from clippool.analysis.compare import Difference, check_same_reducer, comparison, figures_of
from clippool.analysis.evaluation import Evaluation, judge_on_spare_cores
from clippool.analysis.figures import Figure, in_groups_of
from clippool.analysis.pairing import check_same_scale, match
from clippool.analysis.ranking import Lead, Ranking, Standing, lead_of
from clippool.analysis.screen import screen
from clippool.analysis.significance import LEVEL, Evidence, holm, overall_last
from clippool.model.choosing import MAX_JOBS, LeftOut, Part, Split, Values, split
from clippool.model.errors import Conflict, Invalid
from clippool.model.job import JobSummary
from clippool.model.spare_cores import map_on_spare_cores

FEW_JOBS = 15  # of so many, every pair is compared in full
PAIR_S, TASK_S = 2e-3, 1e-6  # about what a full comparison takes, and what each task adds


def rank(
    jobs: Sequence[Evaluation],
    *,
    metric: str | None = None,
    lower_is_better: bool | Collection[str] = False,
    within: str | Sequence[str] | None = None,
    paired: bool = True,
    found: Sequence[JobSummary] = (),
) -> Ranking:
    """Rank jobs overall and in each group. With `within`, only those that agree on those labels meet.

    `lower_is_better` holds for all of them, or lists the labels' values that it holds for.
    `found` is every job of the search that gave these, if one did: see `choosing.split`.
    """
    if not 2 <= len(jobs) <= MAX_JOBS:
        raise Invalid(f"a ranking takes 2 to {MAX_JOBS} jobs, and has {len(jobs)}")
    name, times = Counter(one.job.id for one in jobs).most_common(1)[0]
    if times > 1:
        raise Invalid(f"{name} is given {times} times")
    how, by_id = split_of(jobs, within, found), {one.job.id: one for one in jobs}
    parts = {at: [by_id[job] for job in part.jobs] for at, part in how.parts.items()}
    ways = _ways(how, lower_is_better)
    having = [at for at, own in parts.items() if any(metric in (one.job.spec.metrics or ()) for one in own)]
    ranked = having or list(parts)
    level, is_sweep = LEVEL / len(ranked), bool(found)
    by_label = {
        ", ".join(at): _ranking(parts[at], how.parts[at], metric, ways[at], paired, level, is_sweep)
        for at in ranked
    }
    odd = (one for own in by_label.values() for one in own.absent if one.why == "without that metric")
    left_out = [*how.left_out, *odd]
    if not how.within:
        return replace(by_label.popitem()[1], left_out=left_out)
    return Ranking(
        by_label=by_label,
        lacking_metric=[", ".join(at) for at in parts if at not in ranked],
        pending=list(map(", ".join, how.pending)),
        within=how.within,
        left_out=left_out,
    )


def split_of(
    jobs: Sequence[Evaluation], within: str | Sequence[str] | None, found: Sequence[JobSummary]
) -> Split:
    return split({one.job.id: one.job.spec.labels or {} for one in jobs}, within, found)


def _ways(how: Split, lower_is_better: bool | Collection[str]) -> dict[Values, int]:
    """For each part, 1 if its highest estimate is the best, and else -1."""
    if not isinstance(lower_is_better, Collection):
        return dict.fromkeys(how.parts, -1 if lower_is_better else 1)
    lower = {lower_is_better} if isinstance(lower_is_better, str) else set(lower_is_better)
    names = {at: part.names for at, part in how.parts.items()}
    if unknown := lower.difference(*names.values()):
        raise Invalid(
            f"lower cannot be better in {min(unknown)!r}: the jobs are not ranked within that value"
        )
    return {at: -1 if names[at] & lower else 1 for at in names}


def _leading_metrics(jobs: Sequence[Evaluation]) -> Sequence[str | None]:
    """The one that most jobs put first, or each of those that tie.

    It is None if some job's metric has no name, and can go with each other job's first.
    """
    named = [one.job.spec.metrics for one in jobs if one.job.spec.metrics]
    firsts = Counter(next(iter(own)) for own in named)
    if len(named) < len(jobs) and len(firsts) <= 1:
        return [None]
    support = {name: (count, sum(name in own for own in named)) for name, count in firsts.items()}
    return sorted(name for name in support if support[name] == max(support.values()))


def _without_odd_jobs(
    jobs: Sequence[Evaluation], part: Part, metric: str | None, is_sweep: bool
) -> tuple[list[Evaluation], Part]:
    """One job that lacks the metric must not cost a sweep all of its tables."""
    odd = [one.job for one in jobs if metric and metric not in (one.job.spec.metrics or ())]
    if odd and not is_sweep:
        raise Conflict(f"the jobs have no first metric in common: {odd[0].id} has none named {metric!r}")
    absent = [
        LeftOut(job=one.id, why="without that metric", labels=one.spec.labels or {}, owner=one.owner)
        for one in odd
    ]
    ids = {one.id for one in odd}
    return [one for one in jobs if one.job.id not in ids], part._replace(absent=[*part.absent, *absent])


def _ranking(
    jobs: Sequence[Evaluation],
    part: Part,
    metric: str | None,
    way: int,
    paired: bool,
    level: float,
    is_sweep: bool,
) -> Ranking:
    jobs = sorted(jobs, key=lambda one: one.job.id)
    metrics = [metric] if metric else _leading_metrics(jobs)
    if not metric or (is_sweep and any(metric in (one.job.spec.metrics or ()) for one in jobs)):
        jobs, part = _without_odd_jobs(jobs, part, metric := metrics[0], is_sweep)
    way = -1 if any(one.prefers_lower(metric) for one in jobs) else way
    for one in jobs:
        one.place_of(metric)
        check_same_scale(jobs[0].job, one.job, (metric, metric))
    for pair in combinations({(str(one.reducers), one.filters): one for one in jobs}.values(), 2):
        check_same_reducer(*pair)
    if paired:
        judge_on_spare_cores(jobs, metric)
    results = [figures_of(one.today(), metric) for one in jobs]
    groups = list(dict.fromkeys(name for one in results for name in one.by_group))
    higher = _Tests(jobs, metric, groups, paired).higher(level)
    wins = higher if way > 0 else higher.swapaxes(1, 2)

    sizes = list(map(_sizes, jobs))

    in_groups: list[dict[str, Any]] = [one.by_group for one in results]
    lenders = list({name: one for one in jobs for name in one.job.spec.groups or ()}.values())
    for job, one in enumerate(jobs):
        if not one.job.spec.groups:
            in_groups[job] = in_groups_of(one, list(dict.fromkeys(lenders)), metric)
            sizes[job] = {name: own.tasks for name, own in in_groups[job].items()}

    def table(at: int, figures: Sequence[Any]) -> list[Standing]:
        known = [job for job, one in enumerate(figures) if one and one.estimate is not None]
        known.sort(key=lambda job: -way * figures[job].estimate)
        return [
            Standing(
                job=jobs[job].job.id,
                estimate=figures[job].estimate,
                stderr=figures[job].stderr,
                interval=figures[job].interval,
                best=1 + int(wins[at, known, job].sum()),
                worst=len(known) - int(wins[at, job, known].sum()),
                beats=[jobs[other].job.id for other in known if wins[at, job, other]],
                tasks=(tasks := sizes[job][groups[at]] if at >= 0 else jobs[job].job.spec.shards),
                counted=tasks if isinstance(figures[job], Figure) else round(figures[job].coverage * tasks),
                labels=jobs[job].job.spec.labels or {},
                owner=jobs[job].job.owner,
                unchecked_workers=jobs[job].result.unchecked_workers or [],
            )
            for job in known
        ]

    by_id, others = {one.job.id: one for one in jobs}, cache(_with_other_tasks)

    def lead(table: list[Standing], group: str | None) -> Lead:
        first, *rest = [by_id[one.job] for one in table] or [jobs[0]]
        unlike = None
        if len(metrics) > 1:
            unlike = f"their first metrics, {' and '.join(map(repr, metrics))}"
        elif len({one.tasks for one in table}) > 1 or (
            paired and any(group in others(first, one) for one in rest)
        ):
            unlike = "their tasks"
        return lead_of(table, part, unlike)

    by_group = {name: table(at, [one.get(name) for one in in_groups]) for at, name in enumerate(groups)}
    return Ranking(
        metric=metric,
        overall=(overall := table(-1, results)),
        by_group=by_group,
        lower_is_better=way < 0,
        lead=lead(overall, None),
        group_leads={name: lead(own, name) for name, own in by_group.items()},
        absent=part.absent,
    )


def _with_other_tasks(a: Evaluation, b: Evaluation) -> set[str | None]:
    """The groups in which one job planned a task that the other did not. None is the whole job."""
    found = set[str | None]()
    if a.has_reports and b.has_reports:
        matched = match(a.tasks, b.tasks)
        for side, one in enumerate((a, b)):
            if matched.apart(side):
                names = list(one.job.spec.groups or ())
                found |= {None, *(names[at] for at in set(one.group[matched.alone[side]].tolist()) if names)}
    return found


def _least_p(found: Difference, first: int, second: int) -> float:
    """That of the rarest way to deal the tasks' scores between two jobs. Student's far tail can be surer."""
    if found.paired:
        return 2 * 0.5**found.pairs
    return 2 * math.exp(math.lgamma(first + 1) + math.lgamma(second + 1) - math.lgamma(first + second + 1))


def _sizes(job: Evaluation) -> dict[str | None, int]:
    """The tasks that each group planned, and under None, the whole job."""
    by_group = zip(job.job.spec.groups or (), np.bincount(job.group).tolist(), strict=False)
    return dict([*by_group, (None, job.job.spec.shards)])


class _Tests:
    """A test of every pair of jobs, in each group and then overall."""

    def __init__(self, jobs: Sequence[Evaluation], metric: str | None, groups: list[str], paired: bool):
        self._jobs, self._metrics, self._groups = jobs, [metric] if metric else [], groups
        self._paired, self._pairs = paired, list(combinations(range(len(jobs)), 2))
        self._sizes = list(map(_sizes, jobs))
        self._at = a, b = np.triu_indices(len(jobs), 1)
        # By field of `Evidence`, pair and figure. A pair's own comparison takes the place of the quick look.
        self._known = np.full((len(Evidence._fields), len(a), len(groups) + 1), np.nan)
        if paired and len(jobs) > FEW_JOBS:
            self._known = np.array(screen(jobs, metric, groups))[:, a, b]
        self._least = np.zeros(self._known[0].shape)  # p-values, as `_least_p` gives them
        self._is_compared = np.zeros(len(a), bool)
        self._is_screened = ~np.isnan(self._known[0])  # so both jobs ran the same tasks

    def higher(self, level: float) -> Any:
        """By figure, job and other job: 1 if the job is shown to be higher, and else 0.

        Only full comparisons show a win. The quick look just says which are worth making: not those that
        would show nothing, nor A with C if A beats B and B beats C.
        """
        wanted = ~self._is_screened[:, -1]
        each_s = self._paired * (PAIR_S + TASK_S * min(one.job.spec.shards for one in self._jobs))
        while True:
            pairs = np.flatnonzero(wanted).tolist()
            found = map_on_spare_cores(self._compare, pairs, len(pairs) * each_s)
            for pair, (own, least) in zip(pairs, found, strict=True):
                self._known[:, pair], self._least[pair], self._is_compared[pair] = own, least, True
            is_tested, p = ~np.isnan(self._known[0]), np.full(self._known[0].shape, np.nan)
            p[is_tested] = np.maximum(Evidence(*self._known[:, is_tested]).p_values(), self._least[is_tested])
            is_open = is_tested & ~self._is_compared[:, None]
            follows = np.zeros_like(is_open)
            while True:
                shown = self._rejected(np.where(is_open, ~follows, p), level)
                if not (more := is_open & ~follows & self._by_two_steps(shown)).any():
                    break
                follows |= more
            likely = self._rejected(p, level) & is_open & ~shown
            if not (wanted := (likely & ~self._by_two_steps(shown | likely)).any(axis=1)).any():
                return self._higher(shown)

    def _higher(self, shown: Any) -> Any:
        (a, b), count = self._at, len(self._jobs)
        found = np.zeros((len(self._groups) + 1, count, count), np.float32)
        found[:, b, a], found[:, a, b] = (shown & (self._known[0] > 0)).T, (shown & (self._known[0] < 0)).T
        return found

    def _by_two_steps(self, shown: Any) -> Any:
        (a, b), higher = self._at, self._higher(shown & self._is_screened)
        chains = higher @ higher > 0
        return np.where(self._known[0] > 0, chains[:, b, a].T, chains[:, a, b].T)

    def _compare(self, pair: int) -> Any:
        a, b = self._pairs[pair]
        whole = comparison(self._jobs[a], self._jobs[b], self._paired, self._metrics, with_tasks=False)
        parts = [*map(whole.by_group.get, self._groups), whole]
        own = np.full(self._known[:, pair].shape, np.nan)
        least, tested = np.zeros(len(parts)), {}
        for at, (part, name) in enumerate(zip(parts, [*self._groups, None], strict=True)):
            if part:
                tasks = self._sizes[a].get(name, 0), self._sizes[b].get(name, 0)
                least[at] = _least_p(part, *tasks)
                tested[at] = part if part.paired else replace(part, freedom=max(sum(tasks) - 2, 1))
        own[:, list(tested)] = Evidence.of(list(tested.values()))
        return own, least

    def _rejected(self, p: Any, level: float) -> Any:
        is_tested = ~np.isnan(p)
        weights = np.broadcast_to(overall_last(len(self._groups)), is_tested.shape)
        shown = np.zeros_like(is_tested)
        shown[is_tested] = holm(p[is_tested], weights[is_tested]) < level
        return shown
