"""What the caller knows beyond the files, and the choices that follow from it."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Literal

from clippool.formats.table import listed, shown
from clippool.model import limits
from clippool.model.errors import Invalid


@dataclass(frozen=True)
class Rules:
    job: str | None = None  # of a file with many jobs, read only this one
    shards: int | None = None
    value_range: tuple[float, float] | None = None  # of the first metric
    skip_invalid: bool = False
    metrics: tuple[str, ...] = ()  # the first is the headline
    filter_name: str | None = None  # lm-eval's filter, or Inspect's reducer
    group_by: str | None = None  # a column, or a key of a sample's metadata
    shard_by: str | None = None
    metrics_of_job: bool = False  # a job declared `metrics`, so a file may have only the first
    may_lack_first: bool = False  # it is part of a run, whose other parts have the first metric
    where: tuple[tuple[str, str], ...] = ()  # read only the rows in which each column has this value
    repeats: Literal["last", "rollouts", "apart"] | None = None  # what a task's further rows are
    later_ranges: tuple[tuple[str, tuple[float, float] | None], ...] = ()  # of the other metrics, by name
    one_model: bool = False  # logs are of one model, though their settings for it differ
    is_one_file: bool = True
    # Of the job that the files are sent to:
    job_shards: int | None = None
    job_names: frozenset[str] = frozenset()
    job_groups: frozenset[str] = frozenset()
    job_where: tuple[tuple[str, str], ...] = ()  # for such columns as files have, and `where` lacks
    job_shard_by: str | None = None  # for files that have such a column, if there is no `shard_by`
    job_skips_plain: bool = False  # its first metric is only in a column of that name
    job_filter: str | None = None  # for logs, if there is no `filter_name`
    by_sample: bool = False  # it takes the mean of a sample's epochs for one rollout

    def ranges(self, metrics: list[str]) -> list[tuple[float, float] | None]:
        return [self.value_range, *map(dict(self.later_ranges).get, metrics[1:])]


def choose(what: str, asked: str | None, found: Collection[str], notes: list[str]) -> str:
    """The filter or reducer that was asked for, else the first, which the harness also lists first."""
    if asked is not None and asked not in found:
        raise Invalid(f"no {what} is named {shown(asked)}; found {listed(found)}")
    chosen = next(iter(found)) if asked is None else asked
    if asked is None and len(found) > 1:
        others = listed(name for name in found if name != chosen)
        notes.append(f"using {what} {shown(chosen)}; --{what} chooses one of {others}")
    return chosen


def choose_metrics(rules: Rules, found: list[str], notes: list[str]) -> list[str]:
    """The metrics that were asked for, else all that a harness scored, its headline first."""
    if rules.may_lack_first and rules.metrics:
        return list(rules.metrics)
    if not found:
        raise Invalid("no sample has a score")
    if not rules.metrics:
        if len(found) > 1:
            notes.append(f"the estimate is of metric {shown(found[0])}; --metric chooses another")
        if extra := found[limits.MAX_METRICS :]:
            notes.append(f"left out the metrics after the first {limits.MAX_METRICS}: {listed(extra)}")
        return found[: limits.MAX_METRICS]
    if rules.metrics_of_job and rules.metrics[0] not in found and set(rules.metrics) & set(found):
        return [name for name in rules.metrics if name in found or name == rules.metrics[0]]  # another task's
    for name in rules.metrics[:1] if rules.metrics_of_job else rules.metrics:
        choose("metric", name, found, notes)
    return [name for name in rules.metrics if name in found]
