"""Jobs with a known truth, as columns, and what a job, a comparison and a look make of them."""

from dataclasses import dataclass, replace
from unittest.mock import patch

import numpy as np
from msgspec import structs

from clippool.analysis.audit import pool_reports, scores_and_names
from clippool.analysis.compare import compare_jobs
from clippool.model.job import Job
from clippool.model.ranges import ranges_of
from clippool.model.report import CountedReport, Measure
from clippool.model.spec import Metric, Spec
from clippool.model.stop import Goal
from clippool.stopping import with_baseline


@dataclass(frozen=True)
class Run:
    x: np.ndarray
    precision: np.ndarray
    n: np.ndarray
    worker: np.ndarray
    counted: np.ndarray
    sample: np.ndarray | None = None
    blank: np.ndarray | None = (
        None  # with these, the job has a second metric, which alone they have a score for
    )

    @classmethod
    def of_passes(cls, rng, rates, n, worker):
        rates, n, worker = np.broadcast_arrays(rates, n, worker)
        x = rng.binomial(n, rates) / n
        precision = np.divide(n - 1, x * (1 - x), out=np.full(len(x), np.inf), where=x * (1 - x) > 0)
        return cls(x, precision, n, worker, np.ones(len(x), bool))

    @classmethod
    def of_rollouts(cls, scores, worker):
        n, spread = scores.shape[1], np.ptp(scores, axis=1) > 0
        precision = np.divide(n, scores.var(axis=1, ddof=1), out=np.full(len(scores), np.inf), where=spread)
        return cls(
            scores.mean(axis=1), precision, np.full(len(scores), n), worker, np.ones(len(scores), bool)
        )

    def without(self, mask):
        return replace(self, counted=self.counted & ~mask)

    def sending(self, mask, **columns):
        return replace(
            self, **{name: np.where(mask, one, getattr(self, name)) for name, one in columns.items()}
        )

    def scaled(self, factor, shift=0.0):
        return replace(self, x=self.x * factor + shift, precision=self.precision / factor**2)

    @property
    def mean(self):
        return np.average(self.x, weights=self.n)

    def reports(self):
        sample = np.zeros(len(self.x), int) if self.sample is None else self.sample
        columns = (one.tolist() for one in (self.x, self.precision, self.n, self.worker, sample))
        reports = [
            CountedReport(shard, 0, x, None if p == np.inf else p, int(n), f"w{w}" * (w >= 0), sample=key)
            for shard, (x, p, n, w, key) in enumerate(zip(*columns, strict=True))
            if self.counted[shard]
        ]
        if self.blank is None:
            return reports
        return [
            structs.replace(
                one,
                metrics={"cost": Measure(1.0, 100.0, one.n)},
                **{"estimate": 0.0, "precision": None, "n": 0, "unscored": one.n}
                if self.blank[one.shard]
                else {},
            )
            for one in reports
        ]

    def spec(self, group=None, **fields):
        if group is not None:
            members = {f"g{int(one)}": np.flatnonzero(group == one).tolist() for one in np.unique(group)}
            fields["groups"] = {name: ranges_of(shards) for name, shards in members.items()}
        if self.blank is not None:
            fields |= {"value_range": None, "metrics": {"pass": Metric((0, 1)), "cost": Metric()}}
        return Spec(len(self.x), 60, **{"min_coverage": 0.9, "value_range": (0, 1), "seed": 1} | fields)

    def closed(self, name="job", spec=None, **fields):
        spec, reports = spec or self.spec(**fields), self.reports()
        result = pool_reports(spec, reports)
        job = Job(id=name, status="final", spec=spec, accepted_at="", result=result)
        return job, [one for one in reports if one.shard in job.result.counted]

    def closed_by_0_8(self, name, spec):
        """A goal as release 0.8 ended it, with no room for shifted workers."""
        with no_room_for_shifts():
            job, reports = self.closed(name, spec)
        return structs.replace(job, result=structs.replace(job.result, estimator_version=7)), reports

    def pool(self, **fields):
        return self.closed(**fields)[0].result


def no_unseen_task():
    """Chance then has Student's margin, so the rest of an interval's width is for doubts."""
    return patch("clippool.pooling.sampling_error._bounds", lambda *_: None)


def no_room_for_shifts():
    return patch("clippool.stopping.look.margins_for_shifts", return_value=(0.0, 0.0))


def compare(a, b, **fields):
    return compare_jobs(*a.closed("a", **fields), *b.closed("b", **fields))


def goal_against(a, margin=0.0, **fields):
    """The spec of a job that stops on a verdict against `a`."""
    job, reports = a.closed("a", **fields)
    spec = structs.replace(job.spec, stop=Goal(baseline="a", margin=margin))
    return with_baseline(spec, job, scores_and_names(job.spec, reports)[0])


def stop(a, b, margin=0.0, **fields):
    return b.pool(spec=goal_against(a, margin, **fields)).stop


def difference(a, b):
    return np.average(b.x - a.x, weights=np.minimum(a.n, b.n))


def holds(interval, value):
    return interval[0] - 1e-9 <= value <= interval[1] + 1e-9
