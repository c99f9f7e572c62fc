"""What the caller knows beyond the files: the user's options, and the job that the files are sent to."""

from collections.abc import Collection
from dataclasses import dataclass, field
from functools import cached_property

from clippool.formats.plan import Plan, Repeats
from clippool.formats.table import listed, shown
from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.spec import Spec


@dataclass(frozen=True, eq=False)
class Rules:
    job: str | None = None  # of a file with many jobs, read only this one
    shards: int | None = None
    value_range: tuple[float, float] | None = None  # of the first metric
    skip_invalid: bool = False
    metrics: tuple[str, ...] = ()  # the first is the headline
    filter_name: str | None = None  # lm-eval's filter, or Inspect's reducer
    group_by: str | None = None  # a column, or a key of a sample's metadata
    shard_by: str | None = None
    columns: dict[str, str] = field(default_factory=dict)  # of the other roles; "" for none
    records: str | None = None  # the dotted path of the records in a JSON document
    where: tuple[tuple[str, str], ...] = ()  # read only the rows in which each column has this value
    repeats: Repeats | None = None  # what a task's further rows are
    one_model: bool = False  # the files are of one model, though they name it or set it up differently
    errors_missing: bool = False
    metrics_of_job: bool = False  # a job declared `metrics`, so a file may have only the first
    may_lack_first: bool = False  # it is part of a run, whose other parts have the first metric
    later_ranges: tuple[tuple[str, tuple[float, float] | None], ...] = ()  # of the other metrics, by name
    spec: Spec | None = None  # of the job that the files are sent to
    stored: Plan = field(default_factory=Plan)  # that job's plan

    def ranges(self, metrics: list[str]) -> list[tuple[float, float] | None]:
        return [self.value_range, *map(dict(self.later_ranges).get, metrics[1:])]

    @cached_property
    def named(self) -> dict[str, str]:
        """The column that the user named for each role."""
        options = {"shard": self.shard_by, "group": self.group_by}
        return self.columns | {role: name for role, name in options.items() if name is not None}

    @cached_property
    def numbers(self) -> dict[str, int]:
        """The job's shards by name."""
        return {name: at for at, name in enumerate((self.spec.shard_names if self.spec else None) or ())}

    @property
    def planned_shards(self) -> int | None:
        return self.spec.shards if self.spec else self.shards

    @property
    def error_score(self) -> int | None:
        """For harnesses whose own figure counts a rollout that ended in an error as a failure."""
        return None if self.errors_missing else 0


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
