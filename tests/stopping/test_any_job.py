"""Odd specs and odd reports. A replica's reading, the result, `verify` and `compare` must all agree."""

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.analysis.audit import pool_reports, values_of, verify, worker_keys
from clippool.analysis.compare import compare_jobs
from clippool.model.codec import from_json, to_json
from clippool.model.job import Job
from clippool.model.report import CountedReport
from clippool.model.spec import Metric, Spec
from clippool.model.stop import Goal
from clippool.stopping import Rule, Scores, with_baseline

pytestmark = pytest.mark.slow


def any_spec(rng):
    shards, suites = int(rng.choice([3, 112, 400])), int(rng.choice([0, 0, 2, 30, 150]))
    group = rng.choice(suites, shards, p=rng.dirichlet(np.ones(suites) * 0.3)) if suites else np.zeros(0)
    has_metrics = rng.random() < 0.4
    return Spec(
        shards,
        60,
        min_coverage=float(rng.choice([0.5, 0.98])),
        rollouts_per_shard=[None, 20][rng.integers(2)],
        value_range=None if has_metrics else (0, 1),
        metrics={"pass": Metric((0, 1)), "cost": Metric()} if has_metrics else None,
        groups={f"g{one}": (group == one).nonzero()[0].tolist() for one in np.unique(group)} or None,
        equal_groups=bool(suites and rng.random() < 0.4),
        weighting=str(rng.choice(["auto", "shards"])),
        assignment=str(rng.choice(["random", "unknown"])),
        own_scores=bool(rng.random() < 0.2),
        seed=int(rng.integers(2**63)),
    )


def any_reports(rng, spec):
    x = [rng.random(spec.shards), np.zeros(spec.shards), rng.random(spec.shards) < 0.02][rng.integers(3)]
    workers, flawed, reports = int(rng.choice([0, 1, 5, 200])), rng.choice([0, 0.01, 0.2]), []
    for shard in range(spec.shards):
        worker = int(rng.integers(workers)) if workers else -1
        score = {"estimate": 1.0 if worker == 3 else float(x[shard]), "precision": 100.0, "n": 20}
        report = {"shard": shard, "attempt": 0, "worker": f"w{worker}" * bool(workers)}
        if rng.random() < flawed:
            score |= [{"precision": None}, {"precision": 1e12}, {"n": 10**6}, {"n": 1}][rng.integers(4)]
            report["unscored"] = int(rng.integers(3))
        metrics = {name: score for name in spec.metrics or () if rng.random() >= flawed / 4}
        if shard < 2 or rng.random() >= flawed:
            report |= score | ({"metrics": metrics or {"cost": score}} if spec.metrics else {})
            reports.append(from_json(to_json(report), CountedReport))
    return reports


def scores_of(spec, reports):
    shards, unscored = np.array([(one.shard, one.unscored) for one in reports]).T
    return Scores(shards, values_of(spec, reports), worker_keys(reports), unscored)


def closed(name, spec, reports):
    result = pool_reports(spec, reports)
    job = from_json(to_json(Job(id=name, status="final", spec=spec, accepted_at="", result=result)), Job)
    return job, [one for one in reports if one.shard in result.counted]


@pytest.mark.parametrize("seed", range(100))
def test_every_reader_agrees_on_the_stop(seed):
    rng = np.random.default_rng(seed)
    spec = any_spec(rng)
    old = closed("old", spec, any_reports(rng, spec))
    spec = replace(spec, stop=Goal(float(rng.choice([0.01, 0.06, 0.4]))))
    if rng.random() < 0.5:
        spec = replace(spec, stop=Goal(baseline="old", margin=float(rng.choice([0, 0.1]))))
        spec = with_baseline(spec, old[0], scores_of(spec, old[1]))
    reports = any_reports(rng, spec)
    job, counted = closed("new", spec, reports)
    result, is_stopped = job.result, job.result.closed_by == "stopped"
    is_met, deal_to = Rule(spec).advise(scores_of(spec, reports))
    assert is_met == is_stopped and (not is_met or deal_to == result.stop.shards)
    parts = result.counted, result.missing, result.skipped, result.unused
    assert sorted(shard for part in parts for shard in part) == list(range(spec.shards))
    if is_stopped:
        assert verify(job, counted).mismatches == []
        assert result.interval[0] <= result.estimate <= result.interval[1]
        for compared in compare_jobs(*old, job, counted), compare_jobs(job, counted, *old):
            assert compared.interval[0] <= compared.difference <= compared.interval[1]
