"""Figures other than a job's means, by their names: for one job, or as differences between two."""

import math
import re
from collections.abc import Callable, Iterable, Mapping
from numbers import Integral
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from clippool.analysis.columns import Found, Mean, Quantile, Ratio, Statistic, passes_of_k
from clippool.analysis.compare import Difference, leading, paired_shards
from clippool.analysis.evaluation import Evaluation
from clippool.analysis.outcomes import Outcomes
from clippool.analysis.pairing import match, strata_of
from clippool.analysis.parts import Part
from clippool.model.errors import Invalid
from clippool.model.samples import MEAN, short_name

MAX_K = 10_000

Tags = Mapping[str, Iterable[int | str]]  # each tag's tasks, by shard or by name
_CALL = re.compile(r"(?:mean|pass([@^])(\d{1,9})|p(\d{1,2}(?:\.\d+)?)|(median))(?:\(([^()]+)\))?", re.ASCII)


class Figure(msgspec.Struct, frozen=True, kw_only=True):
    estimate: float
    stderr: float
    interval: tuple[float, float]  # 95%, allowing for the job's doubts. An end may be infinite
    clip_bound: float | None  # the most that one report can move the estimate, if anything limits that
    tasks: int
    by_group: dict[str, "Figure"] = {}  # these two lack any part that has under 3 tasks with the figure
    by_tag: dict[str, "Figure"] = {}

    def __str__(self) -> str:
        return f"{self.estimate:.4g} (95% interval {self.interval[0]:.4g} to {self.interval[1]:.4g})"


F = TypeVar("F", Figure, Difference)


def figures(
    job: Evaluation,
    /,
    *names: str,
    tags: Tags | None = None,
    metric: str | None = None,
    by_group: bool = True,
) -> dict[str, Figure]:
    """Such as "pass@5", "cost/pass" and "p95(seconds)": for the whole job, each group and each tag.

    A figure that names no metric is of `metric`, or else of the job's first.
    """
    groups, masks = list(job.job.spec.groups or ()), _masks(job, tags)

    def one(name: str) -> Figure:
        statistic = _statistic(name, job, metric, frozenset())
        return _in_parts(
            name, lambda part: _figure(statistic.over(part)), Part.whole(job), groups * by_group, masks
        )

    return {name: one(name) for name in names or ["mean"]}


def compare_figures(
    a: Evaluation,
    b: Evaluation,
    /,
    *names: str,
    tags: Tags | None = None,
    metric: str | None = None,
    by_group: bool = True,
) -> dict[str, Difference]:
    """As `figures`, for the second job less the first, on the tasks of both. Tags name the first's."""
    lead = leading(a, b, metric)
    (at, strata, groups), masks = paired_shards(a, b), _masks(a, tags)

    def one(name: str) -> Difference:
        x, y = _statistic(name, a, lead[0], a.doubts_from(b)), _statistic(name, b, lead[1], b.doubts_from(a))
        return _in_parts(
            name, lambda part: _difference(x, y, part), Part(at, strata), groups * by_group, masks
        )

    return {name: one(name) for name in names or ["mean"]}


def in_groups_of(job: Evaluation, others: Iterable[Evaluation], metric: str | None) -> dict[str, Figure]:
    """The mean of a job with no groups, such as a log of one suite, in each of the others' that it ran."""
    found: dict[str, Figure] = {}
    for other in others:
        if not (job.has_reports and other.has_reports and job.side(metric)):
            continue
        matched = match(other.tasks, job.tasks)
        if matched.by == "sample" or other.job.spec.shards == job.job.spec.shards:
            at, strata, groups = strata_of(other.tasks, job.tasks, matched)
            for place in np.unique(strata.of_pair).tolist():
                if own := _figure(
                    Mean(Outcomes(job, metric)).over(Part(at, strata).of_group(place).in_job(1))
                ):
                    found[groups[place]] = own
    return found


def _in_parts(
    name: str, over: Callable[[Part], F | None], whole: Part, groups: list[str], masks: dict[str, np.ndarray]
) -> F:
    def each(parts: Iterable[tuple[str, Part]]) -> dict[str, F]:
        return {key: own for key, part in parts if len(part.at[0]) and (own := over(part))}

    if not (found := over(whole)):
        raise Invalid(f"{name} has no value: under 3 tasks have enough scores for it, or it divides by 0")
    return replace(
        found,
        by_group=each((group, whole.of_group(at)) for at, group in enumerate(groups)),
        by_tag=each((tag, whole.of_shards(mask)) for tag, mask in masks.items()),
    )


def _masks(job: Evaluation, tags: Tags | None) -> dict[str, np.ndarray]:
    spec, found = job.job.spec, {}
    shard_of = {name: shard for shard, name in enumerate(spec.shard_names or ())} if tags else {}
    for tag, tasks in (tags or {}).items():
        found[tag] = np.zeros(spec.shards, bool)
        for task in [tasks] if isinstance(tasks, str) else tasks:
            shard = shard_of.get(task, shard_of.get(short_name(task))) if isinstance(task, str) else task
            if (
                isinstance(shard, bool)
                or not isinstance(shard, Integral)
                or not 0 <= int(shard) < spec.shards
            ):
                raise Invalid(f"tag {tag!r}: {job.job.id} has no task {task!r}")
            found[tag][shard] = True
    return found


def _statistic(name: str, job: Evaluation, default: str | None, doubted: frozenset[str]) -> Statistic:
    metrics = job.job.spec.metrics or {}

    def plain(text: str) -> Mean | Quantile | None:
        if text in metrics:
            return Mean(Outcomes(job, text, doubted))
        if not (call := _CALL.fullmatch(text)):
            return None
        sign, k, percent, median, metric = call.groups()
        metric = metric or default
        if percent or median:
            return (
                Quantile(Outcomes(job, metric, doubted), share / 100)
                if (share := float(percent or 50))
                else None
            )
        job.place_of(metric)
        if not sign:
            return Mean(Outcomes(job, metric, doubted))
        if not job.epochs and (reducers := set(job.reducers.values()) - {MEAN}):
            raise Invalid(
                f"{text} needs each epoch's score, and {job.job.id} has only those of the reducer "
                f"{min(reducers)!r}. Give the run's logs, with --reducer mean"
            )
        outcomes = Outcomes(job.epochs or job, metric, doubted)
        if job.has_clusters:
            raise Invalid(f"{text} needs one task a shard, and the shards of {job.job.id} hold several")
        if not outcomes.passes:
            raise Invalid(f"{text} needs scores of 0 or 1, and {job.job.id} has others")
        most = min(outcomes.n.max(), MAX_K)
        if not 1 <= int(k) <= most:
            raise Invalid(f"{text} needs a k from 1 to {most:,.0f}, for the rollouts that {job.job.id} has")
        return passes_of_k(outcomes, outcomes.passes, int(k), needs_all=sign == "^")

    if not isinstance(name, str):
        raise Invalid(f"give each figure's name as an argument of its own, not {name!r}")
    if found := plain(name):
        return found
    for slash in re.finditer("/", name):  # a metric's name may have one too
        top, bottom = plain(name[: slash.start()].strip()), plain(name[slash.end() :].strip())
        if isinstance(top, Mean) and isinstance(bottom, Mean):
            return Ratio(top, bottom)
    raise Invalid(
        f"{name!r} is no figure: write mean, pass@K, pass^K, p95, median, any of those with (METRIC), or a "
        f"ratio such as cost/pass. The metrics of {job.job.id} are {list(metrics) or 'one, with no name'}"
    )


def _figure(found: Found | None) -> Figure | None:
    if not found:
        return None
    bound = found.bound * (1 + 1e-9) if math.isfinite(found.bound) else None
    return Figure(
        estimate=found.value,
        stderr=found.stderr,
        interval=found.interval,
        clip_bound=bound,
        tasks=found.tasks,
    )


def _difference(x: Statistic, y: Statistic, part: Part) -> Difference | None:
    if not (a := x.over(part.in_job(0))) or not (b := y.over(part.in_job(1))):
        return None
    if isinstance(x, Mean) and isinstance(y, Mean):
        found = part.difference(x.column, y.column).figures()[-1]
        return (
            Difference(estimate_a=a.value, estimate_b=b.value, paired=True, **found._asdict())
            if found
            else None
        )
    # Zou and Donner's method: each job's margin by chance stands for its error on that side.
    together = float(np.clip(a.errors[part.at[0]] @ b.errors[part.at[1]], -1, 1))

    def by_chance(first: float, second: float) -> float:
        return math.sqrt((first - second) ** 2 + 2 * (1 - together) * first * second)

    def margin(up: bool) -> float:
        whole = abs(a.interval[not up] - a.value) + abs(b.interval[up] - b.value)
        return whole - a.chance[not up] - b.chance[up] + by_chance(a.chance[not up], b.chance[up])

    difference = b.value - a.value
    return Difference(
        estimate_a=a.value,
        estimate_b=b.value,
        difference=difference,
        stderr=by_chance(a.stderr, b.stderr),
        interval=(difference - margin(False), difference + margin(True)),
        paired=True,
        pairs=min(a.tasks, b.tasks),
        freedom=min(a.freedom, b.freedom),
    )
