"""In a sentence: why an interval is wider than chance alone makes it, and what would narrow it."""

from collections.abc import Callable, Iterator, Sequence

from clippool.model.result import Doubt, MetricResult, Result

NOTICEABLE_STDERRS = 0.5

_DECLARE = "declare the suites as groups, or pass --assignment random if shards were dealt at random"
_RUN_AGAIN = "if they are a suite, declare it as a group, and otherwise run those shards again"
_CAUSES = {
    "workers_cut": (
        "workers unlike the rest were cut, though they may have been dealt other tasks",
        _DECLARE,
    ),
    "workers_counted": ("workers unlike the rest were counted, though they may be broken", _DECLARE),
    "workers_differ": (
        "the workers' results differ by more than chance",
        "declare the suites as groups, or look for workers that are set up differently",
    ),
    "workers_doubted": (
        "workers were counted whose scores in other recent jobs were unlike the rest",
        "check the doubted workers, and run their shards again elsewhere",
    ),
    "outvoted": (
        "a few workers sent much of the job and disagree with the rest",
        "check the suspect workers, and run their shards again elsewhere",
    ),
    "far_cut": ("a few far reports were cut, though they may be honest", _RUN_AGAIN),
    "far_counted": ("a set of far reports was counted, though they may be wrong", _RUN_AGAIN),
    "n_clipped": (
        "the n of a few reports is far above the rest and was clipped",
        "if those shards truly are that large, pass their n as --max-rollouts-per-shard",
    ),
    "sizes": (
        "n varies with the score, so the mean of shards differs from the mean of rollouts",
        "if each shard should count alike, pass --weighting shards",
    ),
    "precision": (
        "the mean by precision differs from the mean by n",
        "declare the suites as groups, or choose with --weighting",
    ),
}
_WITH_GROUPS = {  # in place of the advice to declare them
    "workers_cut": "run their shards again elsewhere, or pass --assignment random if that is true",
    "workers_counted": "check those workers, and run their shards again elsewhere",
    "workers_differ": "look for workers that are set up differently",
    "far_cut": "run those shards again",
    "far_counted": "run those shards again",
    "precision": "choose with --weighting",
}
_WITH_TASK = dict.fromkeys(  # where --assignment has no effect
    ("workers_cut", "workers_counted"), "check those workers, and run their shards again elsewhere"
)


def is_noticeable(doubt: Doubt, stderr: float | None) -> bool:
    return max(doubt.below, doubt.above) > NOTICEABLE_STDERRS * (stderr or 0)


def scored_otherwise(whole: Result, metric: Result | MetricResult) -> list[str]:
    """The groups that have no score for this metric, and some for another, as with a scorer of their own."""
    return [
        name
        for name, group in metric.by_group.items()
        if not group.coverage
        and any(name in one.by_group and one.by_group[name].coverage for one in whole.metrics.values())
    ]


def remedy_for_missing(scored_otherwise: Sequence[str]) -> str:
    if not scored_otherwise:
        return "run them again"
    return f"group {scored_otherwise[0]!r} has only other metrics, so give each scorer's tasks on their own"


def explain_doubts(
    subject: str,
    result: Result | MetricResult,
    shown: Callable[[float], str],
    *,
    of_job: bool,
    has_task: bool,
    if_missing: str,
) -> Iterator[str]:
    """One sentence on the largest doubt about the reports, and then on lost draws and what is missing."""
    doubts = [doubt for doubt in result.doubts if is_noticeable(doubt, result.stderr)]
    if largest := next((doubt for doubt in doubts if doubt.cause in _CAUSES), None):
        cause, remedy = _CAUSES[largest.cause]
        if result.by_group:
            remedy = _WITH_GROUPS.get(largest.cause, remedy)
        if has_task:
            remedy = _WITH_TASK.get(largest.cause, remedy)
        other = (
            "" if result.other_reading is None else f" (the other reading is {shown(result.other_reading)})"
        )
        yield f"{subject} is wide because {cause}{other}: {remedy}{', in a new job' if of_job else ''}."
    yield from _explain_lost(subject, result, any(doubt.cause == "redrawn" for doubt in doubts))
    if not result.missing_range or not any(doubt.cause == "missing" for doubt in result.doubts):
        return
    within = " to ".join(f"{end:.4g}" for end in result.missing_range)
    if result.missing_range_basis == "seen":
        yield (
            f"{subject} assumes that the missing scores lie within those seen, {within}: "
            f"{if_missing}, or declare their range."
        )
    elif any(doubt.cause == "missing" for doubt in doubts):
        yield f"{subject} is wide because the missing scores may be anything from {within}: {if_missing}."


def _explain_lost(subject: str, result: Result | MetricResult, is_wide: bool) -> Iterator[str]:
    draws = f"{result.unknown_draws:,} lost draw{'s' * (result.unknown_draws != 1)}"
    within = " to ".join(f"{end:.4g}" for end in result.missing_range or ())
    if result.unknown_draws and result.unbounded:
        yield (
            f"{subject} assumes that {draws} would have scored within the range seen, {within}. "
            "Unknown draws have no bound unless you declare a value range."
        )
    elif result.unknown_draws and is_wide:
        yield (
            f"{subject} is wide because {draws} may have scored anything from {within}: remove the cause, "
            "give errors and time-outs a score, or declare the job seeded if its rollouts repeat exactly."
        )
    elif is_wide:
        yield f"{subject} is wide because preemption hit shards unlike the rest: declare groups."
