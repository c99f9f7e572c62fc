"""The result of a job that has a goal, and the spec that it starts from."""

from collections.abc import Callable, Collection, Iterable
from typing import TypeVar

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from clippool.model.errors import Invalid
from clippool.model.job import Job
from clippool.model.result import Doubt, MetricResult, Result
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec
from clippool.model.stop import Stop
from clippool.model.submission import differences
from clippool.pooling import ESTIMATOR_VERSION, arguments_of
from clippool.pooling.sides import pool_sides
from clippool.stopping.baseline import check_baseline, packed
from clippool.stopping.look import Look, Scores
from clippool.stopping.rule import Rule

Figures = TypeVar("Figures", Result, MetricResult)


def with_baseline(spec: Spec, baseline: Job, scores: Scores, doubted: Iterable[str] = ()) -> Spec:
    """`scores` are the reports that the baseline counted.

    Its workers are in doubt if they are `doubted` now, or were when it closed or when the spec was made.
    """
    result = check_baseline(spec, baseline)
    low, high = spec.first_range or (0, 0)
    estimate, _, n = scores.values[:, 0].T
    if not spec.stop or (((estimate < low) | (estimate > high)) & (n > 0)).any():
        raise Invalid(f"stop.baseline: job {baseline.id} has scores outside the value_range {[low, high]}")
    doubted = frozenset([*doubted, *result.doubted_workers, *spec.stop.baseline_doubted])
    pooled, side_of = pool_sides(*scores, str, arguments_of(baseline.spec) | {"doubted": doubted})
    if not (side := side_of(0, (low, high))):
        raise Invalid(f"stop.baseline: job {baseline.id} has no score that is believed")
    side = side._replace(unchecked=tuple(result.unchecked_workers or ()))
    goal = replace(spec.stop, baseline_scores=packed(side), baseline_doubted=tuple(pooled.doubted_workers))
    return replace(spec, stop=goal)


def earlier_results(spec: Spec, old: Job) -> int:
    """How many answers were seen before this `from_job`. One counts if its reports or goal then changed."""
    ends_elsewhere = spec.shards != old.spec.shards or bool(differences(spec, old.spec, ("stop",)))
    has_other_reports = spec.without_workers or spec.without_shards or spec.top_ups > old.spec.top_ups
    ends_elsewhere |= bool(spec.stop and has_other_reports)
    return old.spec.earlier_results + (old.status == "final" and ends_elsewhere)


def pool_to_goal(
    spec: Spec,
    scores: Scores,
    name_of: Callable[[int], str],
    doubted: frozenset[str] = frozenset(),
    partial: Collection[int] = (),
    version: int = ESTIMATOR_VERSION,
) -> Result:
    """At the first look that meets the goal, with `closed_by` "stopped", or else over the whole job.

    Reports past that look decide nothing but `unused`, so the result is the same whatever was in flight.
    Only the last look reads the `partial` shards, which have just their quicker rollouts.
    """
    rule, looks, with_partial = Rule(spec, doubted, version), [], scores
    if partial:
        scores = scores.where(~np.isin(scores.shard, list(partial)))
    for size in (*rule.readable(rule.place[scores.shard], spare=1), spec.shards):
        read = scores if size < spec.shards else with_partial
        looks.append(look := rule.look(rule.order[:size], read, name_of))
        if look.is_met:
            break
    is_early, paired = size < spec.shards, look.difference
    stop = Stop(
        outcome=look.outcome, shards=size, look=rule.looks.index(size) + 1, looks=len(rule.looks), z=rule.z
    )
    if paired:
        stop = replace(stop, difference=paired.difference, stderr=paired.stderr, interval=paired.interval)

    result, earlier = _widened(look), [one.pooled for one in looks[:-1]]
    metrics = {
        name: _bounded(
            own if at else replace(own, interval=result.interval, doubts=result.doubts),
            [one.metrics[name] for one in earlier],
            (spec.metric_ranges or {})[name],
            is_early,
        )
        for at, (name, own) in enumerate(result.metrics.items())
    }
    result = replace(
        _bounded(result, earlier, spec.first_range, is_early),
        stop=stop,
        metrics=metrics,
        unchecked_workers=sorted({*(result.unchecked_workers or ()), *rule.unchecked}) or UNSET,
    )
    if not is_early:
        return result
    is_past, has_report = rule.place >= size, np.zeros(spec.shards, bool)
    has_report[scores.shard] = True
    return replace(
        _of_job(result, look, spec),
        metrics={name: _of_job(own, look, spec) for name, own in metrics.items()},
        counted=_ids(result.counted, look),
        missing=_ids(result.missing, look),
        short=_ids(result.short, look),
        skipped=ShardSet.of_sorted((is_past & ~has_report).nonzero()[0]),
        unused=ShardSet.of_sorted((is_past & has_report).nonzero()[0]),
        closed_by="stopped",
    )


def _widened(look: Look) -> Result:
    pooled, interval = look.pooled, look.interval
    if not interval or not pooled.interval or interval == pooled.interval:
        return pooled
    doubt = Doubt("stopped", pooled.interval[0] - interval[0], interval[1] - pooled.interval[1])
    doubts = sorted([*pooled.doubts, doubt], key=lambda one: -one.below - one.above)
    return replace(pooled, interval=interval, interval_with_missing=interval, doubts=doubts)


def _bounded(
    own: Figures, earlier: list[Figures], value_range: tuple[float, float] | None, is_early: bool
) -> Figures:
    """One report can also change the look at which a job stops, and so move its estimate to that look's.

    A later look has shards that never ran, so only the range limits its estimate.
    """
    if own.estimate is None or own.clip_bound is None:
        return own
    if is_early:
        reach = max(abs(end - own.estimate) for end in value_range) if value_range else None
        return replace(own, clip_bound=reach)
    bound = own.clip_bound
    for other in earlier:
        if other.estimate is not None:
            if other.clip_bound is None:
                return replace(own, clip_bound=None)
            bound = max(bound, abs(other.estimate - own.estimate) + other.clip_bound)
    return replace(own, clip_bound=bound)


def _ids(places: ShardSet, look: Look) -> ShardSet:
    return ShardSet.of_sorted(look.shards[list(places)])


def _of_job(own: Figures, look: Look, spec: Spec) -> Figures:
    """With the job's shard ids in place of the look's, and coverage of the whole plan."""
    size, sampled = len(look.shards), look.sampled.tolist()
    by_group = {
        name: replace(one, coverage=one.coverage * share, rollout_coverage=one.rollout_coverage * share)
        for (name, one), share in zip(own.by_group.items(), sampled, strict=False)
    }
    return replace(
        own,
        interval_these_tasks=own.interval,  # the tasks that ran are only a sample of the benchmark's
        coverage=round(own.coverage * size) / spec.shards,
        rollout_coverage=round((own.rollout_coverage or 0) * size, 8) / spec.shards,
        flags={name: _ids(flagged, look) for name, flagged in own.flags.items()},
        by_group=by_group,
    )
