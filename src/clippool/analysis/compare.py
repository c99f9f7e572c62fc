"""The difference between two final jobs, for each metric and group. Loads numpy."""

import math
from collections.abc import Sequence
from contextlib import suppress
from itertools import product
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from clippool.analysis.evaluation import Evaluation, final_result
from clippool.analysis.pairing import (
    Match,
    are_grouped_crosswise,
    are_other_suites,
    changed_datasets,
    check_same_scale,
    headlines,
    match,
    strata_of,
    value_range_of,
)
from clippool.analysis.significance import LEVEL, Evidence, holm
from clippool.model.errors import Conflict, Invalid
from clippool.model.job import Job
from clippool.model.report import CountedReport
from clippool.model.result import GroupResult, MetricResult, Result
from clippool.model.samples import are_other_filters, filter_shown, name_of_pair
from clippool.model.shardset import ShardSet
from clippool.model.stop import Stop
from clippool.pooling import ESTIMATOR_VERSION
from clippool.pooling.pairs import MIN_PAIRS, ROUNDING, Paired, Pairs, Strata
from clippool.pooling.reports import Ints, Mask
from clippool.pooling.sides import Side
from clippool.stopping import Rule, unmet_share, widened, with_baseline
from clippool.stopping.baseline import is_read_alike
from clippool.stopping.look import errors_of

Z_975 = 1.96
NO_FINDING = "no clear difference"
SHOWS_PLAN = 0.5  # the share of a job's tasks that must have its largest size, for that to be its plan
MAX_CHANGED, PRINTED_CHANGES = 20, 5
NAMED_WORKERS = 3

Reports = Sequence[CountedReport]
Figures = Result | MetricResult | GroupResult


class Difference(msgspec.Struct, frozen=True, kw_only=True):
    """`difference` is the second job less the first. Its 95% `interval` allows for every doubt."""

    estimate_a: float
    estimate_b: float
    difference: float
    stderr: float  # the sampling error alone
    interval: tuple[float, float]
    paired: bool = False
    pairs: int = 0
    freedom: float | None = None  # the degrees of freedom of a paired `stderr`
    scatter: tuple[float, float] = (0.0, 0.0)  # what missing and unknown scores add to each margin by chance
    other_reading: float | None = None  # the difference if undecided shards were judged the other way
    widened: dict[str, float] = {}  # the width that "undecided", "sizes", "missing" and "redrawn" each add
    absent_rollouts: int = 0  # that a task has in one job and not in the other, though no plan says so
    absent_effect: float = 0.0  # the most that those could move the difference. `interval` has no room for it
    by_group: dict[str, "Difference"] = {}
    by_tag: dict[str, "Difference"] = {}  # only from `compare_figures`

    def finding(self, b: str) -> str:
        low, high = self.interval
        return f"{b} is higher" if low > 0 else f"{b} is lower" if high < 0 else NO_FINDING

    def __str__(self) -> str:
        return f"{self.difference:+.4g} (95% interval {self.interval[0]:.4g} to {self.interval[1]:.4g})"


def findings(parts: dict[str, Difference], b: str) -> dict[str, str]:
    """Each one's `finding`, if it stands after Holm's correction for their number."""
    stands = holm(Evidence.of(list(parts.values())).p_values()) < LEVEL
    return {
        name: parts[name].finding(b) if own else NO_FINDING for name, own in zip(parts, stands, strict=True)
    }


class Change(msgspec.Struct, frozen=True, kw_only=True):
    """One task's score in both jobs."""

    name: str  # from either job's `shard_names`, else its shard in the first job
    shard_a: int
    shard_b: int
    a: float
    b: float
    difference: float


class Comparison(Difference, frozen=True, kw_only=True):
    """The figures are those of the first metric."""

    a: str
    b: str
    paired_by: Literal["sample", "shard"] | None = None
    why_unpaired: str | None = None
    left_out: ShardSet = msgspec.field(default_factory=ShardSet)  # of `a`: in both, but distrusted by one
    metrics: dict[str, Difference] = {}  # those that both jobs have
    changed: list[Change] = []  # the paired tasks that moved most
    only_in_a: int = 0  # tasks that the other job did not plan, which the difference leaves out
    only_in_b: int = 0
    unbounded: bool = False  # scores are missing or unknown, and no range says what they may have been
    uncompared_metric: str | None = None  # the first of `a`, if another leads only because `b` lacks it
    uncompared_groups: list[str] = []  # of `a`, which are not in `by_group`
    stopped: list[str] = []  # a sentence for each job that has a goal, on where it ended and why
    doubted_workers: list[str] = []  # the interval also holds the difference without them
    versions_a: list[str] = []  # of the task's code, if both jobs' are known and they differ
    versions_b: list[str] = []
    lower_is_better: bool = False  # a harness says so of the first metric
    unchecked_workers: list[str] = []  # of either job. The interval holds only if they are sound

    @property
    def unchecked(self) -> str | None:
        return caveat_of(self.unchecked_workers)

    @property
    def other_code(self) -> str | None:
        if not self.versions_a:
            return None
        a, b = " and ".join(self.versions_a), " and ".join(self.versions_b)
        return f"{a} for {self.a}, {b} for {self.b}; the difference may come from the task's code"

    @property
    def method(self) -> str:
        if not self.paired:
            return f"unpaired ({self.why_unpaired})"
        alone = [(self.only_in_a, self.a), (self.only_in_b, self.b)]
        rest = "".join(f", without {count:,} that only {job} has" for count, job in alone if count)
        if count := self.absent_rollouts:
            rest += f"; {count:,} rollouts that only one has could move it by {self.absent_effect:.2g}"
        return f"paired on {self.pairs:,} {self.paired_by}s{rest}"

    def __str__(self) -> str:
        lines = [
            f"{self.b} minus {self.a}: {self.finding(self.b)}",
            f"difference: {Difference.__str__(self)}",
            f"estimates: {self.estimate_a:.4g} for {self.a}, {self.estimate_b:.4g} for {self.b}",
            f"method: {self.method}",
            *self.stopped,
        ]
        if self.other_code:
            lines.append(f"versions differ: {self.other_code}")
        if self.unchecked:
            lines.append(f"unchecked: {self.unchecked}")
        for kind, parts in (("group", self.by_group), ("metric", self.metrics)):
            lines += [
                f"{kind} {name!r}: {parts[name]}, {said}" for name, said in findings(parts, self.b).items()
            ]
        lines += [f"task {one.name!r}: {one.a:.4g} to {one.b:.4g}" for one in self.changed[:PRINTED_CHANGES]]
        return "\n  ".join(lines)


def caveat_of(unchecked: Sequence[str]) -> str | None:
    """What to say beside figures that rest on these workers."""
    if not unchecked:
        return None
    more = len(unchecked) - NAMED_WORKERS
    names = ", ".join(unchecked[:NAMED_WORKERS]) + f" and {more} more" * (more > 0)
    who = "they are" if len(unchecked) > 1 else "it is"
    return f"no other worker checked {names}, so this holds only if {who} sound"


def compare_jobs(a: Job, a_reports: Reports | None, b: Job, b_reports: Reports | None) -> Comparison:
    """B less A, paired where the jobs ran the same tasks. Without both jobs' reports it is unpaired."""
    return compare(Evaluation.of(a, a_reports), Evaluation.of(b, b_reports))


def compare(
    x: Evaluation, y: Evaluation, /, *, paired: bool = True, metrics: Sequence[str] | None = None
) -> Comparison:
    """The second less the first. The first of `metrics` leads, and by default they are all that both have."""
    return comparison(x, y, paired, metrics, with_tasks=True)


def comparison(
    x: Evaluation, y: Evaluation, paired: bool, metrics: Sequence[str] | None, *, with_tasks: bool
) -> Comparison:
    """As `compare`. Unless `with_tasks`, it has every difference, but says nothing of single tasks."""
    in_a, in_b = x.doubts_from(y), y.doubts_from(x)
    a, b, first, second = x.job, y.job, x.today(in_a), y.today(in_b)
    for own_name in metrics or ():
        x.place_of(own_name), y.place_of(own_name)
    lead = leading(x, y, metrics[0] if metrics else None)
    skipped = None if metrics or not x.place_of(lead[0]) else next(iter(first.metrics))
    metrics = [name for name in first.metrics if name in second.metrics] if metrics is None else metrics
    wanted = {None: lead} | {name: (name, name) for name in metrics}
    found = {
        name: _unpaired(figures_of(first, own[0]), figures_of(second, own[1])) for name, own in wanted.items()
    }
    why = "as asked, or because the counted reports have expired"
    pairing: dict[str, Any] = {}
    counted: Sequence[Evaluation] = ()
    doubted = {*x.doubted_workers(in_a), *y.doubted_workers(in_b)}
    unmet = 0.0
    if paired and x.has_reports and y.has_reports:
        counted, matched = (x, y), match(x.tasks, y.tasks)
        if not (why := _why_unpaired(x, y, matched)):
            why = "too few tasks have a score in both jobs"
            at, strata, groups = strata_of(x.tasks, y.tasks, matched)
            by_shard = "shards" in (a.spec.weighting, b.spec.weighting)
            for name, own in wanted.items():
                if not (unpaired := found[name]) or (name and own == lead):
                    continue
                if sides := sides_of(x, y, own):
                    pairs = Pairs(*sides, at, strata, by_shard)
                    found[name] = _paired(unpaired, pairs, groups)
                    if not name:
                        pairing = _pairing(a, b, matched, pairs) if with_tasks else {}
                        unmet = _unmet_share(x, y, pairs, by_shard)
    if not (headline := found.pop(None)):
        raise Conflict(f"job {b.id} has no score for the first metric of job {a.id}")
    headline = _after_looks(headline, a, b, lead, unmet, counted)
    if with_tasks and x.has_reports and y.has_reports:
        headline = _with_absent(headline, x, y, lead)
    if lead[0] in found:
        found[lead[0]] = headline
    return Comparison(
        **asdict(headline),
        **({"paired_by": "shard"} | pairing if headline.paired else _apart(x, y, why)),
        unbounded=with_tasks and _is_unbounded(x, y, lead, headline),
        uncompared_metric=skipped,
        lower_is_better=x.prefers_lower(lead[0]) or y.prefers_lower(lead[1]),
        stopped=[sentence for job in (a, b) if (sentence := _how_it_stopped(job))],
        doubted_workers=sorted(doubted),
        unchecked_workers=sorted({name for one in (x, y) for name in one.result.unchecked_workers or ()}),
        **_other_versions(a, b),
        uncompared_groups=[name for name in first.by_group if name not in headline.by_group],
        a=a.id,
        b=b.id,
        metrics={name: difference for name, difference in found.items() if name and difference},
    )


def _other_versions(a: Job, b: Job) -> dict[str, Any]:
    first, second = (
        [declared] if (declared := job.spec.task_version) else (job.result and job.result.task_versions) or []
        for job in (a, b)
    )
    return {"versions_a": first, "versions_b": second} if first and second and first != second else {}


def leading(a: Evaluation, b: Evaluation, metric: str | None) -> tuple[str | None, str | None]:
    """Each job's name for this metric, or for the first that both have. Raises if they cannot be compared."""
    a.place_of(metric), b.place_of(metric)
    check_same_scale(a.job, b.job, names := (metric, metric) if metric else headlines(a.job, b.job))
    check_same_reducer(a, b)
    return names


def check_same_reducer(a: Evaluation, b: Evaluation) -> None:
    """Refuse to set one job's best of four epochs, say, against the other's mean."""
    if are_other_filters(a.filters, b.filters):
        first, second = filter_shown(a.filters), filter_shown(b.filters)
        raise Conflict(
            f"{a.job.id} has the scores of lm-eval's filter {first}, and {b.job.id} those of {second}. "
            "Name the same one for both: with --filter for files, and filter_name for a job"
        )
    shared = sorted(a.reducers.keys() & b.reducers.keys())
    pairs = [(a.reducers[one], b.reducers[one]) for one in shared]
    if not shared and set(a.reducers.values()) != set(b.reducers.values()):
        pairs = list(product(a.reducers.values(), b.reducers.values()))
    for first, second in pairs:
        if first != second:
            raise Conflict(
                f"{a.job.id} reduces a task's epochs by {first!r}, and {b.job.id} by {second!r}. "
                "To compare the epochs themselves, give their logs with --reducer mean"
            )


def sides_of(a: Evaluation, b: Evaluation, names: tuple[str | None, str | None]) -> tuple[Side, Side] | None:
    """With no range, a score that one job lacks may be like any that either job has. None with no scores."""
    in_a, in_b = a.doubts_from(b), b.doubts_from(a)
    if not (first := a.side(names[0], in_a)) or not (second := b.side(names[1], in_b)):
        return None
    ends = min(first.extremes + second.extremes), max(first.extremes + second.extremes)
    return a.side_within(names[0], in_a, ends), b.side_within(names[1], in_b, ends)


def _is_unbounded(
    a: Evaluation, b: Evaluation, lead: tuple[str | None, str | None], found: Difference
) -> bool:
    """Among pairs, a range that either job declares holds for both."""
    if found.paired and (value_range_of(a.job.spec, lead[0]) or value_range_of(b.job.spec, lead[1])):
        return False
    for own, other, name in (a, b, lead[0]), (b, a, lead[1]):
        if figures_of(own.result, name).unbounded:
            return True
        if own.has_reports and (side := own.side(name, doubted := own.doubts_from(other))):
            is_open = found.absent_rollouts or not side.others.any(axis=1).all()
            if is_open and own.judged(doubted).intervals[own.place_of(name)].possible[1] == "seen":
                return True
    return False


def _apart(a: Evaluation, b: Evaluation, why: str) -> dict[str, Any]:
    """The tasks that one job lacks. Without names, only the jobs' sizes show those."""
    more = a.job.spec.shards - b.job.spec.shards
    alone = [more, -more]
    if a.has_reports and b.has_reports:
        alone = [max(own, match(a.tasks, b.tasks).apart(side)) for side, own in enumerate(alone)]
    elif (first := a.job.spec.shard_names) and (second := b.job.spec.shard_names):
        alone = [max(more, len({*first} - {*second})), max(-more, len({*second} - {*first}))]
    return {"why_unpaired": why, "only_in_a": max(alone[0], 0), "only_in_b": max(alone[1], 0)}


def _with_absent(
    found: Difference, a: Evaluation, b: Evaluation, lead: tuple[str | None, str | None]
) -> Difference:
    """A file has no plan, and a rollout that crashed may leave no row.

    So a task may lack as many as it has in the other job, or fewer if its own job shows a smaller plan.
    """
    if not ((x := a.side(lead[0])) and (y := b.side(lead[1]))):
        return found
    if not any(np.ptp(one.size[one.size > 0]) for one in (x, y)):
        return found
    (i, j), strata, groups = strata_of(a.tasks, b.tasks, match(a.tasks, b.tasks))
    sizes, is_trusted = np.array([x.size[i], y.size[j]]), x.trusted[i] & y.trusted[j]
    plans = [[own.max() if (own == own.max()).mean() >= SHOWS_PLAN else math.inf] for own in (x.size, y.size)]
    planned = np.minimum(sizes.max(axis=0), plans)

    def among(part: Difference, tasks: Mask) -> Difference:
        ran, whole = sizes[:, tasks], planned[:, tasks]
        if not (count := int((whole - ran).sum())):
            return part
        shares = np.maximum((1 - ran / whole).mean(axis=1), 1 - ran.sum(axis=1) / whole.sum(axis=1))
        effect = float(shares.sum() * np.ptp(x.extremes + y.extremes))
        return replace(part, absent_rollouts=count, absent_effect=effect)

    parts = {
        name: among(found.by_group[name], is_trusted & (strata.of_pair == at))
        for at, name in enumerate(groups)
        if name in found.by_group
    }
    found = among(found, is_trusted)
    if_equal = strata.are_equal * sum(one.absent_effect / len(parts) for one in parts.values())
    return replace(found, absent_effect=max(found.absent_effect, if_equal), by_group=found.by_group | parts)


def _unmet_share(a: Evaluation, b: Evaluation, pairs: Pairs, by_shard: bool) -> float:
    """A pair weighs the smaller of its sizes. Past a stop, only the spec limits a shard's."""
    stopped = [bool(one.tasks.past.any()) for one in (a, b)]
    if not any(stopped):
        return 0.0
    largest = min(
        side.limit if is_stopped else float(side.unclipped.max())
        for side, is_stopped in zip(pairs.sides, stopped, strict=True)
    )
    return unmet_share(pairs.group, pairs.shares, pairs.weights, 1 if by_shard else largest)


def _is_verdict_ours(own: Evaluation, baseline: Evaluation) -> bool:
    """A job that was open across an upgrade has today's result, but an earlier reading of its baseline."""
    if own.later_doubts or baseline.later_doubts - baseline.doubts_from(own):
        return False
    job, side = own.job, baseline.side(None, baseline.doubts_from(own))
    return final_result(job).estimator_version == ESTIMATOR_VERSION and bool(
        side and is_read_alike(job.spec, side)
    )


def _retaken(own: Evaluation, baseline: Evaluation, stop: Stop) -> tuple[float, ...]:
    """The ends of today's interval at the look where a goal ended, if it has one."""
    spec = own.job.spec
    with suppress(Invalid):  # a baseline that is refused today can only be read as the spec holds it
        spec = with_baseline(spec, baseline.job, baseline.counted.scores)
    rule = Rule(spec)
    paired = rule.look(rule.order[: stop.shards], own.counted.scores).difference
    return paired.interval if paired else ()


def _after_looks(
    found: Difference,
    a: Job,
    b: Job,
    lead: tuple[str | None, str | None],
    unmet: float,
    counted: Sequence[Evaluation],
) -> Difference:
    """Widen the interval for jobs that could stop early. A verdict against a job's own baseline stands."""
    stops = [(job, stop) for job in (a, b) if (stop := final_result(job).stop)]
    for job, stop in stops:
        other, way = (a, 1) if job is b else (b, -1)
        is_of_first = lead[job is b] in (None, *list(job.spec.metrics or ())[:1])
        if job.spec.stop and job.spec.stop.baseline == other.id and stop.interval and is_of_first:
            low, high = sorted(way * end for end in stop.interval)
            if found.paired and counted and not _is_verdict_ours(counted[job is b], counted[job is a]):
                # The verdict lacked some of today's readings, so its interval stands only if it holds ours.
                retaken = _retaken(counted[job is b], counted[job is a], stop)
                slack, ours = ROUNDING * (high - low), [*found.interval, *(way * end for end in retaken)]
                if min(ours) < low - slack or high + slack < max(ours):
                    ends = low, high, *ours, *_with_looks(found, stops, unmet).interval
                    return replace(found, interval=(min(ends), max(ends)))
            if not found.paired:
                found = replace(found, paired=True, pairs=len(final_result(job).counted), widened={})
            difference = way * (stop.difference or 0)
            return replace(found, difference=difference, stderr=stop.stderr, interval=(low, high))
    return _with_looks(found, stops, unmet)


def _with_looks(found: Difference, stops: list[tuple[Job, Stop]], unmet: float) -> Difference:
    if not stops or not found.paired:  # each job's own interval allows for its looks
        return found
    width = max(ends[1] - ends[0] for job, _ in stops if (ends := job.spec.first_range))
    z, ends = (
        max(stop.z for _, stop in stops),
        (min(-width, found.interval[0]), max(width, found.interval[1])),
    )
    errors = errors_of(found.stderr, found.scatter)
    return replace(found, interval=widened(found.difference, errors, found.interval, ends, z, unmet))


def _how_it_stopped(job: Job) -> str | None:
    if not job.spec.stop or not (stop := final_result(job).stop):
        return None
    read = final_result(job).shards_at_stop
    where = f"stopped at {read:,} of" if read < job.spec.shards else "ran all"
    return (
        f"{job.id} {where} {job.spec.shards:,} shards: {stop.finding(job.spec.stop)}. "
        "Only the first metric's interval allows for its looks."
    )


def _why_unpaired(a: Evaluation, b: Evaluation, matched: Match) -> str:
    """Empty if the jobs can be paired. Raises if their names show that they ran other tasks."""
    pairs = int(np.count_nonzero(a.is_counted[matched.at[0]] & b.is_counted[matched.at[1]]))
    smaller = min(len(a.tasks.shards), len(b.tasks.shards))
    if matched.by == "shard" and a.job.spec.shards != b.job.spec.shards:
        return "the jobs differ in size"
    if matched.by == "shard" and are_grouped_crosswise(a.tasks, b.tasks):
        return "a job has no shard_names, and their groups have other shards"
    if all(2 * matched.apart(side) > one.job.spec.shards for side, one in enumerate((a, b))):
        why = f"only {pairs:,} of {smaller:,} share a name"
        if changed := changed_datasets(a.tasks, b.tasks):
            why = f"{changed[0]!r} has other documents in each"
        elif are_other_suites(a.tasks, b.tasks):
            why = f"those of {min(a.suites)!r} and of {min(b.suites)!r}"
        elif a.asked and b.asked:
            why = f"only {pairs:,} of {smaller:,} samples are known to be in both"
        raise Conflict(
            f"jobs {a.job.id} and {b.job.id} ran different tasks: {why}. "
            "To compare their estimates all the same, pass --unpaired, or paired=False"
        )
    return "the jobs did not count the same tasks" if pairs < max(MIN_PAIRS, smaller / 2) else ""


def paired_shards(a: Evaluation, b: Evaluation) -> tuple[tuple[Ints, Ints], Strata, list[str]]:
    """As `strata_of`, for a question that has no answer unless the jobs can be paired."""
    if why := _why_unpaired(a, b, matched := match(a.tasks, b.tasks)):
        raise Conflict(f"the tasks of {a.job.id} and {b.job.id} cannot be paired: {why}")
    return strata_of(a.tasks, b.tasks, matched)


def _pairing(a: Job, b: Job, matched: Match, pairs: Pairs) -> dict[str, Any]:
    """The fields of a `Comparison` that only a paired one has."""
    i, j = pairs.at
    before, after = pairs.sides[0].estimate[i], pairs.sides[1].estimate[j]
    moved = np.abs(after - before) * pairs.trusted
    largest = np.flatnonzero(moved >= np.sort(moved)[-MAX_CHANGED:].min(initial=math.inf))
    changed = [
        Change(
            name=name_of_pair(a.spec, i[at], b.spec, j[at]),
            shard_a=int(i[at]),
            shard_b=int(j[at]),
            a=float(before[at]),
            b=float(after[at]),
            difference=float(after[at] - before[at]),
        )
        for at in largest[np.lexsort((i[largest], -moved[largest]))[:MAX_CHANGED]].tolist()
        if moved[at]
    ]
    return {
        "paired_by": matched.by,
        "left_out": ShardSet.of(i[~pairs.trusted].tolist()),
        "changed": changed,
        "only_in_a": matched.apart(0),
        "only_in_b": matched.apart(1),
    }


def figures_of(result: Result, metric: str | None) -> Result | MetricResult:
    return result.metrics[metric] if metric else result


def _unpaired(a: Figures, b: Figures, ranges: Sequence[tuple[float, float] | None] = ()) -> Difference | None:
    """The jobs taken as independent: their chance errors add in quadrature, and their doubts add in full.

    For two groups, `ranges` has each job's `missing_range`.
    """
    if a.estimate is None or a.interval is None or b.estimate is None or b.interval is None:
        return None
    difference, stderrs = b.estimate - a.estimate, (a.stderr or 0.0, b.stderr or 0.0)
    ranges = ranges or [one.missing_range for one in (a, b) if not isinstance(one, GroupResult)]
    by_chance = list(map(_by_chance, (a.interval, b.interval), stderrs, ranges))

    def margin(*margins: float) -> float:
        chance = list(map(min, margins, by_chance))
        return math.hypot(*chance) + sum(margins) - sum(chance)

    below = margin(a.interval[1] - a.estimate, b.estimate - b.interval[0])
    above = margin(a.estimate - a.interval[0], b.interval[1] - b.estimate)
    found = Difference(
        estimate_a=a.estimate,
        estimate_b=b.estimate,
        difference=difference,
        stderr=math.hypot(*stderrs),
        interval=(difference - below, difference + above),
    )
    if isinstance(a, GroupResult) or isinstance(b, GroupResult):
        return found
    widened: dict[str, float] = {}
    for doubt in (*a.doubts, *b.doubts):
        cause = doubt.cause if doubt.cause in ("missing", "redrawn", "sizes", "stopped") else "undecided"
        widened[cause] = widened.get(cause, 0) + doubt.below + doubt.above
    readings = [{one for one in (job.estimate, job.other_reading) if one is not None} for job in (a, b)]
    other = max((y - x for x in readings[0] for y in readings[1]), key=lambda one: abs(one - difference))
    groups = {
        name: _unpaired(group, b.by_group[name], ranges)
        for name, group in a.by_group.items()
        if name in b.by_group
    }
    by_group = {name: group for name, group in groups.items() if group}
    return replace(
        found, other_reading=None if other == difference else other, widened=widened, by_group=by_group
    )


def _by_chance(
    interval: tuple[float, float], stderr: float, missing_range: tuple[float, float] | None
) -> float:
    """The part of a margin that is chance. Only the share of the rollouts that have a score has any."""
    margin = Z_975 * stderr
    if not missing_range or interval[1] - interval[0] <= 2 * margin:
        return margin
    span = missing_range[1] - missing_range[0]
    if span <= interval[1] - interval[0]:
        return 0.0
    return margin * (span - (interval[1] - interval[0])) / (span - 2 * margin)


def _paired(unpaired: Difference, pairs: Pairs, groups: list[str]) -> Difference:
    """Each figure paired, where there are enough pairs for it."""

    def merged(estimates: tuple[float, float], found: Paired) -> Difference:
        return Difference(estimate_a=estimates[0], estimate_b=estimates[1], paired=True, **found._asdict())

    by_group, (*parts, whole), (first, second) = {}, pairs.figures(), pairs.means()
    for name, found, *means in zip(groups, parts, first.tolist(), second.tolist(), strict=False):
        known = unpaired.by_group.get(name)
        if found:
            by_group[name] = merged((known.estimate_a, known.estimate_b) if known else tuple(means), found)
        elif known:
            by_group[name] = known
    return replace(
        merged((unpaired.estimate_a, unpaired.estimate_b), whole) if whole else unpaired, by_group=by_group
    )
