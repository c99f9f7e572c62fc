"""Results and tables for a terminal. All of it is plain text, so a user's text is never read as markup."""

import math
import sys
from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from typing import Any

from clippool.cli.doubts import explain_doubts, remedy_for_missing, scored_otherwise
from clippool.model.codec import to_json
from clippool.model.job import Job, Progress
from clippool.model.result import Failure, GroupResult, MetricResult, Result
from clippool.model.scales import note_on_scales
from clippool.model.shardset import ShardSet
from clippool.model.stop import Goal

MAX_SHOWN_ITEMS = 8
MAX_SHOWN_FAILURES = 5
MAX_SHOWN_GROUPS = 60

_CLOSED_BY = {
    "all_shards": "every shard reported",
    "map_ended": "the map phase ended",
    "inferred": "reports stopped arriving",
    "deadline": "the deadline passed",
    "cancelled": "it was cancelled",
    "stopped": "it met its goal",
    "budget": "its budget was spent",
}

Fields = list[tuple[str, str]]


def printable(text: str) -> str:
    """The text with control characters escaped, so that it cannot move the cursor or forge a line."""
    return "".join(char if char.isprintable() else repr(char)[1:-1] for char in text)


def say(line: str) -> None:
    """For the person watching. It goes to standard error, so that the data can be piped."""
    print(printable(line), file=sys.stderr, flush=True)


def print_json(value: Any) -> None:
    print(to_json(value).decode())


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    lines = [[printable(str(cell)) for cell in row] for row in (header, *rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("  ".join(cell.ljust(width) for cell, width in zip(line, widths, strict=True)).rstrip())


def print_fields(title: str | None, fields: Fields) -> None:
    if title:
        print(printable(title))
    width = max(len(name) for name, _ in fields)
    for name, value in fields:
        print(f"{'  ' if title else ''}{name:<{width}}  {printable(value)}")


def figure(value: float, stderr: float | None) -> str:
    """The value, down to the place of the standard error's second digit."""
    if not stderr or not math.isfinite(stderr + value):
        return f"{value:.6g}"
    places = 1 - math.floor(math.log10(stderr))
    if -6 <= places <= 9 and abs(value) < 1e12:
        return f"{value:,.{max(places, 0)}f}"
    digits = places + math.floor(math.log10(abs(value) or stderr)) + 1
    return f"{value:.{min(max(digits, 2), 17)}g}"


def span(interval: tuple[float, float], stderr: float | None) -> str:
    return f"{figure(interval[0], stderr)} to {figure(interval[1], stderr)}"


def percent(share: float) -> str:
    """Rounded down, so that only full coverage reads as 100%."""
    return f"{math.floor(round(share * 10_000, 6)) / 100:g}%"


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def some(items: Sequence[str]) -> str:
    return ", ".join([*items[:MAX_SHOWN_ITEMS], *(["..."] if len(items) > MAX_SHOWN_ITEMS else [])])


def shard_list(shards: ShardSet) -> str:
    ranges = [f"{a}" if a == b else f"{a}-{b}" for a, b in shards.ranges[: MAX_SHOWN_ITEMS + 1]]
    return f"{count(len(shards), 'shard')}: {some(ranges)}"


def _coverage_fields(state: Result | Progress) -> Fields:
    counted, missing = len(state.counted), len(state.missing)
    planned = counted + missing + (len(state.skipped) + len(state.unused) if isinstance(state, Result) else 0)
    fields = [("coverage", f"{percent(state.coverage)}  ({counted:,} of {count(planned, 'shard')})")]
    if state.rollout_coverage is not None and state.rollout_coverage < state.coverage:
        fields.append(
            ("rollout coverage", f"{percent(state.rollout_coverage)}  (some rollouts gave no score)")
        )
    return [*fields, ("missing", shard_list(state.missing))] if missing else fields


def _failure_fields(failures: list[Failure], failed_shards: int = 0) -> Fields:
    fields = [
        ("failed", f"shard {one.shard}{f' on {one.worker}' if one.worker else ''}: {one.error}")
        for one in failures[:MAX_SHOWN_FAILURES]
    ]
    if failed_shards > len(failures):
        return [
            *fields,
            ("failed", f"{count(failed_shards, 'shard')} in all (--json lists {len(failures):,})"),
        ]
    more = len(failures) - len(fields)
    return [*fields, ("failed", f"and {more} more (--json lists them)")] if more else fields


def _error_fields(state: Result | Progress) -> Fields:
    if not (errors := state.errors):
        return []
    about = "about " * errors.estimated
    fields = [("declared scores", errors.by_cause())] if errors.declared else []
    fields.append(("failed draws", f"{about}{errors.draws:,}  (`clippool logs JOB SHARD` shows a shard's)"))
    for one in errors.commonest[:MAX_SHOWN_FAILURES]:
        where = f"first in shard {one.shard}{'; numbers and ids vary' * one.varies}"
        fields.append(("error", f"{about}{count(one.draws, 'time')}: {one.error}  ({where})"))
    return fields


def warning_of_declared(state: Result | Progress) -> str | None:
    if not (state.errors and (warning := state.errors.warning())):
        return None
    return f"{warning}. The commonest error: {state.errors.commonest[0].error}"


def _warn_of_declared(state: Result | Progress) -> None:
    if warning := warning_of_declared(state):
        print(f"\nWarning: {printable(warning)}")


def _estimate_fields(result: Result) -> Fields:
    if result.estimate is None:
        return [("estimate", "none")]
    stderr = result.stderr
    error = "" if stderr is None else f"  (standard error {figure(stderr, stderr)})"
    fields = [("estimate", figure(result.estimate, stderr) + error)]
    if result.interval:
        fields.append(("95% interval", span(result.interval, stderr)))
    if result.interval_these_tasks not in (None, result.interval):
        narrower = span(result.interval_these_tasks or (0, 0), stderr)
        fields.append(("these tasks", f"{narrower}  (were just these tasks run again)"))
    if result.other_reading is not None:
        fields.append(("other reading", figure(result.other_reading, stderr)))
    if result.missing and result.interval_with_missing not in (None, result.interval):
        widest = span(result.interval_with_missing or (0, 0), stderr)
        fields.append(("with missing", f"{widest}  (whatever the missing shards scored)"))
    if result.plain_mean is not None:
        fields.append(("plain mean", f"{figure(result.plain_mean, stderr)}  (unprotected)"))
    if result.clip_bound is None:
        fields.append(("clip bound", "none  (too few shards and no value range: unprotected)"))
    else:
        fields.append(("clip bound", f"{result.clip_bound:.2g}  (the most that any one report can move it)"))
    if result.rollouts is not None:
        ran = f" of {result.rollouts + result.unscored:,} have a score" if result.unscored else ""
        fields.append(("rollouts", f"{result.rollouts:,}{ran}"))
    if result.redrawn:
        causes = ", ".join(f"{own:,} {cause.replace('_', ' ')}" for cause, own in result.redrawn.items())
        fields.append(("stand-ins", f"{sum(result.redrawn.values()):,}  (for lost draws: {causes})"))
    if moved := result.age_correction:
        fields.append(
            ("age correction", f"{moved:+.2g}  (in the estimate, since preemption hits long draws)")
        )
    if result.rollouts_run is not None:
        fields.append(("rollouts run", f"{result.rollouts_run:,}  (with backups, retries and redone shards)"))
    return fields


def spent_fields(of: Result | Progress) -> Fields:
    if not of.spent:
        return []
    text = ", ".join(f"{amount:,.12g} {unit}" for unit, amount in of.spent.items())
    if isinstance(of, Result) and of.unmetered_draws:
        text += f"  (and what {count(of.unmetered_draws, 'draw')} had not told of when cut off)"
    return [("spent", text)]


def _flag_fields(result: Result) -> Fields:
    """The first metric's flags, and then each other metric's, under its name."""
    others = [(f"  (in {name})", metric.flags) for name, metric in list(result.metrics.items())[1:]]
    return [
        (flag.replace("_", " "), shard_list(shards) + which)
        for which, flags in [("", result.flags), *others]
        for flag, shards in flags.items()
        if shards
    ]


def _stop_fields(result: Result, goal: Goal | None) -> Fields:
    if not (stop := result.stop) or not goal:
        return []
    where = f"at {count(result.shards_at_stop, 'shard')}, look {stop.look} of {stop.looks}"
    fields = [("stopped" if result.closed_by == "stopped" else "ended", f"{where}: {stop.finding(goal)}")]
    if stop.difference is not None and stop.interval:
        within = span(stop.interval, stop.stderr)
        fields.append(("difference", f"{figure(stop.difference, stop.stderr)}  (95% interval {within})"))
    fields.append(("guarantee", "first metric only: other metrics and groups do not allow for the looks"))
    past = ("skipped", result.skipped, "never needed"), ("unused", result.unused, "kept for --from")
    return fields + [(name, f"{count(len(ids), 'shard')}  ({why})") for name, ids, why in past if ids]


def _worker_fields(result: Result) -> Fields:
    named = [
        ("suspect workers", result.suspect_workers, ""),
        ("convicted workers", result.convicted_workers, "  (by their record in many jobs)"),
        ("doubted workers", result.doubted_workers, "  (counted, though unlike the rest in other jobs)"),
        ("unvouched workers", result.unvouched_workers, "  (took over their share before they had a record)"),
        ("unchecked workers", result.unchecked_workers or [], "  (no other ran enough to check them)"),
    ]
    fields = [(name, some(workers) + why) for name, workers, why in named if workers]
    if result.task_code:
        versions = [
            f"{code} on {count(len(workers), 'worker')}" for code, workers in result.task_code.items()
        ]
        fields.append(("task code", f"differs: {some(versions)}"))
    elif result.task_versions:
        fields.append(("task code", result.task_versions[0]))
    for redo in result.redone[:MAX_SHOWN_FAILURES]:
        fields.append(
            ("redone", shard_list(redo.shards) + (f"  (of {some(redo.workers)})" if redo.workers else ""))
        )
    return fields


def print_section(header: Sequence[str], rows: Sequence[Sequence[str]]) -> None:
    """A table under a result, if it has any rows."""
    if rows:
        print()
        print_table(header, rows[:MAX_SHOWN_GROUPS])
    if len(rows) > MAX_SHOWN_GROUPS:
        print(f"and {len(rows) - MAX_SHOWN_GROUPS:,} more (--json lists them)")


def _print_parts(heading: str, parts: Mapping[str, GroupResult | MetricResult]) -> None:
    def row(name: str, part: GroupResult | MetricResult) -> list[str]:
        if part.estimate is None or part.interval is None:
            return [name, "none", "", "", percent(part.rollout_coverage)]
        figures = [figure(value, part.stderr) for value in (part.estimate, part.stderr or 0)]
        return [name, *figures, span(part.interval, part.stderr), percent(part.rollout_coverage)]

    header = (heading, "ESTIMATE", "STDERR", "95% INTERVAL", "COVERAGE")
    print_section(header, [row(name, part) for name, part in parts.items()])


def print_result(
    result: Result,
    title: str | None = None,
    *,
    as_json: bool = False,
    goal: Goal | None = None,
    has_task: bool = False,
) -> None:
    if as_json:
        print_json(result)
        return
    fields = [("metric", name) for name in list(result.metrics)[:1]]
    fields += _estimate_fields(result) + _stop_fields(result, goal) + _coverage_fields(result)
    fields += _flag_fields(result)
    if earlier := result.earlier_results:
        risk = f"up to {min(5 * (earlier + 1), 100)}% that one of the {earlier + 1} intervals misses"
        fields.append(("carried on", f"after {count(earlier, 'earlier result')}: a chance of {risk}"))
    if result.short:
        fields.append(("short", f"{shard_list(result.short)}  (some rollouts lack a score)"))
    fields += _worker_fields(result) + _failure_fields(result.failures, result.failed_shards)
    fields += _error_fields(result) + spent_fields(result)
    if result.closed_by:
        why = "it was open in a restored backup" if result.interrupted else _CLOSED_BY[result.closed_by]
        fields.append(("closed", f"{result.closed_at}  ({why})"))
    print_fields(title, fields)
    _warn_of_declared(result)
    _print_parts("GROUP", result.by_group)
    _print_parts("METRIC", result.metrics if len(result.metrics) > 1 else {})
    others = [(f"The interval of {name}", metric) for name, metric in list(result.metrics.items())[1:]]
    parts: list[tuple[str, Result | MetricResult]] = [("The interval", result), *others]
    of_job = result.closed_by is not None
    for subject, part in parts:
        shown = partial(figure, stderr=part.stderr)
        remedy = remedy_for_missing(scored_otherwise(result, part))
        for sentence in explain_doubts(
            subject, part, shown, of_job=of_job, has_task=has_task, if_missing=remedy
        ):
            print(f"\n{printable(sentence)}")
    means = {name: group.estimate for name, group in result.by_group.items()}
    if of_job and (note := note_on_scales(means)):  # reading files gives the same note
        print(f"\nGroup {printable(note)}.")
    if result.untracked_draws:
        print(
            "\nThe job began before the upgrade to 0.10 had ended, so it may have lost draws that it does "
            "not list. Run it again if its rollouts take longer for some outcomes."
        )


def _progress_fields(job: Job, progress: Progress) -> Fields:
    fields = _coverage_fields(progress)
    if progress.partial:
        fields.append(("partial", f"{shard_list(progress.partial)}  (some of their rollouts are in)"))
    if progress.short:
        fields.append(("short", f"{shard_list(progress.short)}  (`clippool redo` runs them again)"))
    fields += _failure_fields(progress.failures) + _error_fields(progress) + spent_fields(progress)
    if progress.workers is not None:
        start_one = f"none: start one with `clippool worker --task {job.spec.task}`"
        fields.append(("workers", f"{progress.workers:,}" if progress.workers else start_one))
    if progress.slow_workers:
        fields.append(("slow workers", some(progress.slow_workers)))
    if progress.generation:
        fields.append(("generation", f"{progress.generation}  (reports of redone shards must carry it)"))
    if progress.map_ended:
        fields.append(("map phase", f"ended; a final result needs {percent(job.spec.min_coverage)}"))
    if progress.waiting_for:
        fields.append(("waiting", progress.waiting_for))
    deadline_s = progress.deadline_s or job.spec.deadline_s
    return [*fields, ("accepted", f"{job.accepted_at}  (deadline {deadline_s:g} s later)")]


def print_job(job: Job, *, as_json: bool = False) -> None:
    title = f"{job.id}: {job.status}"
    if as_json:
        print_json(job)
    elif job.result:
        print_result(job.result, title, goal=job.spec.stop, has_task=bool(job.spec.task))
        if job.status == "incomplete":
            print(f"A final result needs {percent(job.spec.min_coverage)} coverage.", end=" ")
            more = " --budget UNIT=MORE" * (job.result.closed_by == "budget")
            print(f"To run only the missing shards: clippool submit NEW --from {job.id}{more}")
            if job.result.partial:
                print("It keeps the single rollouts that are in, and wants only the others.")
            elif job.result.short or job.result.unscored:
                print("Shards that are short run again only if --without-shards names them.")
    elif job.progress:
        print_fields(title, _progress_fields(job, job.progress))
        _warn_of_declared(job.progress)
    else:
        print(title)
