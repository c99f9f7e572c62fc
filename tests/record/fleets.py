"""A fleet whose faults are known, its record, and what a comparison and a goal make of that."""

import numpy as np
from msgspec.structs import replace

import clippool
from clippool.analysis.audit import pool_reports, scores_and_names
from clippool.analysis.compare import compare_jobs
from clippool.model.job import Job
from clippool.model.spec import key_of
from clippool.model.stop import Goal
from clippool.record.fleet import FleetRecord
from clippool.record.tally import tally_of
from clippool.stopping import with_baseline
from tests.pooling.worlds import Run


class Lab:
    """Each worker `keeps` a share of its passes. With `is_fixed`, every job has the same tasks and deal."""

    def __init__(self, seed, workers=600, shards=2000, n=20, shape=(1, 1), is_fixed=False):
        self.rng, self.record, self.jobs = np.random.default_rng([seed, 1790]), FleetRecord(), 0
        self.keeps = np.ones(workers)
        self._names = {key_of(f"w{one}"): f"w{one}" for one in range(workers)}
        self.keys = np.array(list(self._names), np.uint64)
        self._shards, self._n, self._shape = shards, n, shape
        self._fixed = self.rng.beta(*shape, shards) if is_fixed else None

    @property
    def doubted(self):
        return {case.name for case in self.record.cases.values()}

    @property
    def avoided(self):
        return {case.name for case in self.record.cases.values() if self.record.is_avoided(case)}

    def tasks(self):
        return self.rng.beta(*self._shape, self._shards) if self._fixed is None else self._fixed

    def job(self, rates=None, keeps=None, avoids=False):
        rates, keeps = self.tasks() if rates is None else rates, self.keeps if keeps is None else keeps
        crew = np.delete(np.arange(len(keeps)), [int(name[1:]) for name in self.avoided if avoids])
        worker = np.arange(self._shards) % len(crew)
        if self._fixed is None:
            crew, worker = self.rng.permutation(crew), self.rng.permutation(worker)
        return Run.of_passes(self.rng, np.minimum(rates * keeps[crew[worker]], 1), self._n, crew[worker])

    def add(self, run):
        doubted = np.fromiter(self.record.cases, np.uint64)
        self.jobs += 1
        self.record.add(tally_of(self.keys[run.worker], run.x, None, doubted), self._names.get, self.jobs)

    def run(self, jobs, avoids=False):
        for _ in range(jobs):
            self.add(self.job(avoids=avoids))
        return self

    @staticmethod
    def pooled(run, doubted):
        workers = [f"w{one}" for one in run.worker.tolist()]
        return clippool.pool(run.x, run.precision, run.n, workers=workers, doubted_workers=doubted)


def closed(run, name, doubted=(), spec=None):
    spec, reports = spec or run.spec(rollouts_per_shard=int(run.n.max())), run.reports()
    result = pool_reports(spec, reports, doubted=doubted)
    job = Job(id=name, status="final", spec=spec, accepted_at="", result=result)
    return job, [one for one in reports if one.shard in result.counted]


def compared(a, b, doubted):
    return compare_jobs(*closed(a, "a", doubted), *closed(b, "b", doubted))


def goal_against(job, reports, doubted):
    spec = replace(job.spec, stop=Goal(baseline=job.id, margin=0.02))
    return with_baseline(spec, job, scores_and_names(job.spec, reports)[0], doubted)


def stopped(a, b, doubted):
    return closed(b, "b", doubted, goal_against(*closed(a, "a"), doubted))[0].result
