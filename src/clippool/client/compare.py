"""The difference between two final jobs, for each metric and group. Loads numpy."""

import math
from collections.abc import Sequence
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import asdict, replace
from numpy.typing import NDArray

from clippool.client.audit import pool_reports, values_of, worker_keys
from clippool.client.errors import Incomplete
from clippool.client.pairs import MIN_PAIRS, Floats, Ints, Paired, Pairs, Side, Strata
from clippool.model.errors import Conflict
from clippool.model.job import Job
from clippool.model.report import CountedReport
from clippool.model.result import GroupResult, MetricResult, Result
from clippool.model.samples import SCOPE_BITS
from clippool.model.shardset import ShardSet
from clippool.pooling import ESTIMATOR_VERSION

Z_975 = 1.96

Reports = Sequence[CountedReport]


class Difference(msgspec.Struct, frozen=True, kw_only=True):
    """`difference` is the second job less the first. Its 95% `interval` allows for every doubt."""

    estimate_a: float
    estimate_b: float
    difference: float
    stderr: float  # the sampling error alone
    interval: tuple[float, float]
    paired: bool = False
    pairs: int = 0
    other_reading: float | None = None  # the difference if undecided shards were judged the other way
    widened: dict[str, float] = {}  # how much "undecided", "sizes" and "missing" each widen the interval
    by_group: dict[str, "Difference"] = {}


class Comparison(Difference, frozen=True, kw_only=True):
    """The figures are those of the first metric."""

    a: str
    b: str
    paired_by: Literal["sample", "shard"] | None = None
    why_unpaired: str | None = None
    left_out: ShardSet = msgspec.field(default_factory=ShardSet)  # of `a`: in both, but distrusted by one
    metrics: dict[str, Difference] = {}  # those that both jobs have


class _Counted(NamedTuple):
    """A job, with its counted reports as columns."""

    job: Job
    judged: Result  # whose flags say which reports to trust
    shards: Ints
    samples: Ints
    values: Floats
    ran: Floats
    workers: NDArray[np.uint64]

    @classmethod
    def of(cls, job: Job, reports: Reports) -> "_Counted":
        result, values = _final(job), values_of(job.spec, reports)
        return cls(
            job,
            result if result.estimator_version == ESTIMATOR_VERSION else pool_reports(job.spec, reports),
            np.array([one.shard for one in reports], np.int64),
            np.array([one.sample for one in reports], np.uint64).view(np.int64),
            values,
            values[:, 0, 2] + [one.unscored for one in reports],
            worker_keys(reports),
        )

    def side(self, metric: str | None) -> Side:
        spec = self.job.spec
        column = list(spec.metrics or ()).index(metric) if metric else 0
        return Side.of(
            spec, _figures(self.judged, metric), self.shards, self.values[:, column], self.ran, self.workers
        )


def compare_jobs(a: Job, a_reports: Reports | None, b: Job, b_reports: Reports | None) -> Comparison:
    """B less A, paired where the jobs ran the same tasks. Without both jobs' reports it is unpaired."""
    first, second = _final(a), _final(b)
    wanted = {None: _headlines(a, b)} | {
        name: (name, name) for name in first.metrics if name in second.metrics
    }
    found = {
        name: _unpaired(_figures(first, own[0]), _figures(second, own[1])) for name, own in wanted.items()
    }
    by, why, left_out = None, "as asked, or because the counted reports have expired", ShardSet()
    if a.spec.shards != b.spec.shards:
        why = "the jobs differ in size"
    elif a_reports is not None and b_reports is not None:
        why = "the jobs did not count the same tasks"
        x, y = _Counted.of(a, a_reports), _Counted.of(b, b_reports)
        by, at = _match(x, y)
        strata, groups = _strata(x, y, at)
        for name, own in wanted.items():
            if (unpaired := found[name]) and len(at[0]) >= max(
                MIN_PAIRS, min(len(x.shards), len(y.shards)) / 2
            ):
                by_shard = "shards" in (a.spec.weighting, b.spec.weighting)
                pairs = Pairs(x.side(own[0]), y.side(own[1]), at, strata, by_shard)
                found[name] = _paired(unpaired, pairs, groups)
                left_out = left_out if name else ShardSet.of(pairs.left_out.tolist())
    if not (headline := found.pop(None)):
        raise Conflict(f"job {b.id} has no score for the first metric of job {a.id}")
    return Comparison(
        **asdict(headline),
        a=a.id,
        b=b.id,
        paired_by=by if headline.paired else None,
        why_unpaired=None if headline.paired else why,
        left_out=left_out,
        metrics={name: difference for name, difference in found.items() if name and difference},
    )


def _final(job: Job) -> Result:
    if job.result is None:
        raise Conflict(f"job {job.id} is still running, so it has no estimate to compare")
    if job.result.estimate is None:
        raise Incomplete(f"job {job.id} is {job.status}, so it has no estimate to compare", job)
    return job.result


def _figures(result: Result, metric: str | None) -> Result | MetricResult:
    return result.metrics[metric] if metric else result


def _headlines(a: Job, b: Job) -> tuple[str | None, str | None]:
    """Each job's name for the metric that leads. An unnamed metric goes with the other job's first."""
    if not a.spec.metrics or not b.spec.metrics:
        return None, None
    for name in a.spec.metrics:
        if name in b.spec.metrics:
            return name, name
    raise Conflict(f"jobs {a.id} and {b.id} have no metric in common")


def _unpaired(
    a: Result | MetricResult | GroupResult, b: Result | MetricResult | GroupResult
) -> Difference | None:
    """The jobs taken as independent: their chance errors add in quadrature, and their doubts add in full."""
    if a.estimate is None or a.interval is None or b.estimate is None or b.interval is None:
        return None
    difference, stderrs = b.estimate - a.estimate, (a.stderr or 0.0, b.stderr or 0.0)

    def margin(*margins: float) -> float:
        chance = [min(own, Z_975 * stderr) for own, stderr in zip(margins, stderrs, strict=True)]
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
        cause = doubt.cause if doubt.cause in ("missing", "sizes") else "undecided"
        widened[cause] = widened.get(cause, 0) + doubt.below + doubt.above
    readings = [{one for one in (job.estimate, job.other_reading) if one is not None} for job in (a, b)]
    other = max((y - x for x in readings[0] for y in readings[1]), key=lambda one: abs(one - difference))
    groups = {
        name: _unpaired(group, b.by_group[name]) for name, group in a.by_group.items() if name in b.by_group
    }
    by_group = {name: group for name, group in groups.items() if group}
    return replace(
        found, other_reading=None if other == difference else other, widened=widened, by_group=by_group
    )


def _match(a: _Counted, b: _Counted) -> tuple[Literal["sample", "shard"], tuple[Ints, Ints]]:
    """The shards of each job that ran the same task: by sample where all reports name theirs."""
    by: Literal["sample", "shard"] = "shard"
    keys = a.shards, b.shards
    if a.samples.all() and b.samples.all():
        for named in ((a.samples, b.samples), (a.samples >> SCOPE_BITS, b.samples >> SCOPE_BITS)):
            is_unique = all(len(np.unique(one)) == len(one) for one in named)
            if is_unique and (by == "shard" or len(np.intersect1d(*named)) > len(np.intersect1d(*keys))):
                by, keys = "sample", named
    _, i, j = np.intersect1d(*keys, return_indices=True)
    return by, (a.shards[i], b.shards[j])


def _strata(a: _Counted, b: _Counted, at: tuple[Ints, Ints]) -> tuple[Strata, list[str]]:
    """The first job's groups, or if it has none, the second's. A pair is in the group of that job's shard."""
    lead = 0 if a.job.spec.groups or not b.job.spec.groups else 1
    own = (a, b)[lead]
    names, index = list(own.job.spec.groups or ()), own.job.spec.group_index()
    other = np.full(len(index), -1)
    if (spec := (b, a)[lead].job.spec).groups and set(spec.groups) == set(names):
        other = np.array([names.index(name) for name in spec.groups])[spec.group_index()]
    other[at[1 - lead]] = index[at[lead]]
    shares = np.array([own.judged.by_group[name].share for name in names] or [1.0])
    return Strata(index[at[lead]], (other, index) if lead else (index, other), shares), names


def _paired(unpaired: Difference, pairs: Pairs, groups: list[str]) -> Difference:
    """Each figure paired, where there are enough pairs for it."""

    def merged(estimates: tuple[float, float], found: Paired) -> Difference:
        return Difference(estimate_a=estimates[0], estimate_b=estimates[1], paired=True, **found._asdict())

    by_group = {}
    for at, name in enumerate(groups):
        known = unpaired.by_group.get(name)
        if found := pairs.difference([at]):
            by_group[name] = merged((known.estimate_a, known.estimate_b) if known else pairs.means(at), found)
        elif known:
            by_group[name] = known
    whole = pairs.difference(range(len(groups) or 1))
    return replace(
        merged((unpaired.estimate_a, unpaired.estimate_b), whole) if whole else unpaired, by_group=by_group
    )
