"""Promise 4, the clip bound, and that a result's figures follow from its counted reports."""

import itertools
from math import isclose

import msgspec

from clippool.analysis.audit import pool_reports
from clippool.model.codec import from_json
from clippool.model.job import Job
from clippool.model.report import CountedReport
from clippool.pooling import ESTIMATOR_VERSION
from clippool.simulate.checker.history import History, JobHistory, Json, shards_of
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, some
from clippool.simulate.gates import why_not_pooled

ROUNDING = 1e-12
ABSURD_PRECISION = 1e12


def _has_figures(job: JobHistory) -> bool:
    return job.result["estimate"] is not None and bool(job.counted_reports)


def _can_pool(job: JobHistory) -> bool:
    """Only the release that made a result has its formulas."""
    return _has_figures(job) and job.result["estimator_version"] == ESTIMATOR_VERSION


def _typed(job: JobHistory) -> tuple[Job, list[CountedReport]]:
    return from_json(job.closed.text.encode(), Job), msgspec.convert(job.counted_reports, list[CountedReport])


@for_closed_jobs
def figures_follow_from_reports(job: JobHistory, history: History) -> Findings:
    """To the bit, as `clippool.pool` gives them. The simple ones are also worked out here."""
    if not _has_figures(job):
        return
    if not _can_pool(job) and not history.had_older_release:
        yield f"it names estimator {job.result['estimator_version']}, and no older release was running"
    reports, planned = job.counted_reports, job.most_rollouts
    typed, rows = _typed(job)
    if _can_pool(job) and typed.result and (why := why_not_pooled(typed.result, typed.spec, rows)):
        yield why
    sizes = [one["n"] + job.unscored(one) for one in reports]
    expected = {
        "plain_mean": sum(one["estimate"] * size for one, size in zip(reports, sizes, strict=True))
        / sum(sizes),
        "rollouts": sum(min(one["n"], planned) for one in reports),
    }
    for name, value in expected.items():
        if job.result[name] is None or not isclose(job.result[name], value, rel_tol=1e-9, abs_tol=ROUNDING):
            yield f"{name} is {job.result[name]}, and its reports give {value}"


@for_closed_jobs
def interval_allows_for_missing(job: JobHistory, _: History) -> Findings:
    """However the missing shards scored, the mean of all the shards may lie in it."""
    result, ends = job.result, job.spec["value_range"]
    if not result["interval"] or not ends:
        return
    lost = len(shards_of(result["missing"])) * job.most_rollouts
    share, estimate = lost / (lost + result["rollouts"]), result["estimate"]
    (low, high), (widest_low, widest_high) = result["interval"], result["interval_with_missing"]
    if result["estimator_version"] == 1:  # its `interval` is the sampling error alone, so it must be widened
        least, most = low + share * (ends[0] - low), high + share * (ends[1] - high)
    else:
        least, most = estimate + share * (ends[0] - estimate), estimate + share * (ends[1] - estimate)
        if (
            not widest_low - ROUNDING <= low <= least + ROUNDING
            or not most - ROUNDING <= high <= widest_high + ROUNDING
        ):
            yield f"interval {result['interval']} does not hold {least} to {most}, with {share:.3f} missing"
    if not widest_low - ROUNDING <= least <= estimate <= most <= widest_high + ROUNDING:
        yield f"{result['interval_with_missing']} does not hold {least} to {most}, with {share:.3f} missing"


@for_closed_jobs
def clipped_is_flagged(job: JobHistory, _: History) -> Findings:
    if not _has_figures(job):
        return
    reports, flags = job.counted_reports, job.result["flags"]
    too_many = {one["shard"] for one in reports if one["n"] > job.most_rollouts}
    if too_many != set(shards_of(flags.get("n_clipped", []))):
        yield "n_clipped is not the shards that claimed too many rollouts"
    absurd = {one["shard"] for one in reports if (one["precision"] or 0) >= ABSURD_PRECISION}
    missed = absurd.difference(shards_of(flags.get("precision_clipped", [])))
    if missed and len(absurd) * 4 <= len(reports):
        yield f"shards {some(missed)} of {len(reports)} claimed precision 1e12, and are not flagged"


@for_closed_jobs
def bound_holds(job: JobHistory, _: History) -> Findings:
    """The lowest, the highest and the surest report are each removed, and replaced by four lies."""
    if not _can_pool(job) or len(job.counted_reports) < 2:
        return
    (typed, reports), estimate, bound = _typed(job), job.result["estimate"], job.result["clip_bound"]
    if bound is None:
        if job.spec["value_range"] or len(reports) >= 3:
            yield "it has no clip_bound"
        return
    ranked = sorted(reports, key=lambda one: one.estimate)
    claims = list(
        itertools.product(job.spec["value_range"] or (-50, 50), ((ABSURD_PRECISION, 10**6), (1e-6, 1)))
    )
    lies: list[Json] = [{"estimate": x, "precision": precision, "n": n} for x, (precision, n) in claims]
    for victim in (ranked[0], ranked[-1], max(reports, key=lambda one: one.precision or 0)):
        others = [one for one in reports if one is not victim]
        for swap in [[], *([msgspec.structs.replace(victim, **lie)] for lie in lies)]:
            moved_to = pool_reports(typed.spec, others + swap).estimate
            if moved_to is None or abs(moved_to - estimate) > bound + (ROUNDING if swap else 0):
                yield f"{swap} for {victim} moves it from {estimate} to {moved_to}, past {bound}"


@for_closed_jobs
def twins_stay_within_bound(job: JobHistory, history: History) -> Findings:
    twin = history.jobs.get((job.spec["labels"] or {}).get("twin_of", ""))
    if not twin or not twin.closed_views or None in (job.result["estimate"], twin.result["estimate"]):
        return
    moved, bound = abs(job.result["estimate"] - twin.result["estimate"]), twin.result["clip_bound"]
    if job.result["estimator_version"] == twin.result["estimator_version"] and moved > bound + ROUNDING:
        yield f"one report moved it {moved} from {twin.id}, past {bound}"
