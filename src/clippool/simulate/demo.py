"""A few evaluations on a local cluster, run by real `clippool worker` processes that misbehave."""

import time
from contextlib import ExitStack, closing
from typing import NamedTuple

from clippool.client import Client, JobHandle
from clippool.model.errors import ClippoolError
from clippool.model.job import Job
from clippool.model.report import CountedReport
from clippool.simulate.rollouts import KINDS, Metric
from clippool.simulate.run import Tell, own_cluster
from clippool.simulate.task import QUIETLY_LOST, SLOWDOWN, TASK, TaskWorker, params_of

CONDUCTS = ("honest", "honest", "honest", "honest", "slow", "lying", "quiet", "doomed")
NAMES = ("pass-rate", "graded-score", "cost")
SHARDS, ROLLOUTS = 400, 20
BROKEN_JOB, BROKEN_JOB_SHARDS, BROKEN_SHARDS, BROKEN_DEADLINE_S = "broken-image", 40, 4, 3
DEADLINE_S = 120
FAULTS_AT_COVERAGE = 0.4
POLL_S = 0.05


class Evaluation(NamedTuple):
    job: Job
    truth: float
    naive: float | None  # plain inverse-variance pooling of the same reports


def run_demo(seed: int, tell: Tell) -> list[Evaluation]:
    tell(f"Starting 3 nodes and {len(CONDUCTS)} workers on this machine (seed {seed}).")
    with own_cluster(reducers=1) as cluster, Client() as client, ExitStack() as stack:
        workers = {
            conduct: stack.enter_context(closing(TaskWorker(f"{conduct}-{index}", cluster.dir, conduct)))
            for index, conduct in enumerate(CONDUCTS)
        }
        metrics = [Metric.draw(seed, index) for index in range(len(KINDS))]
        jobs = [
            _submit(client, name, metric, seed + index, shards=SHARDS, deadline_s=DEADLINE_S)
            for index, (name, metric) in enumerate(zip(NAMES, metrics, strict=True))
        ]
        tell(f"Running {len(jobs)} evaluations, each {SHARDS} shards of {ROLLOUTS} rollouts.")
        tell(f"One worker is {SLOWDOWN}x slow. Another lies on a few shards, with a precision over 1e9.")
        tell(f"A third is quietly broken: it scores {QUIETLY_LOST:.0%} of its rollouts as zero.")
        while (progress := jobs[0].status().progress) and progress.coverage < FAULTS_AT_COVERAGE:
            if any(worker.process.poll() is not None for worker in workers.values()):
                raise ClippoolError(f"a worker failed:\n{(cluster.dir / 'workers.log').read_text()[-2000:]}")
            time.sleep(POLL_S)
        workers["doomed"].close()
        cluster.kill(cluster.names[0])
        tell(f"Killed a fourth worker, and node {cluster.names[0]}, in the middle of the run.")
        done = [_evaluation(job, metric) for job, metric in zip(jobs, metrics, strict=True)]
        _tell_of_convictions(client, done, tell)

        tell(f"Running one more, in which {BROKEN_SHARDS} of {BROKEN_JOB_SHARDS} shards always crash.")
        spec = {"shards": BROKEN_JOB_SHARDS, "deadline_s": BROKEN_DEADLINE_S}
        broken = _submit(client, BROKEN_JOB, metrics[0], seed, broken_shards=BROKEN_SHARDS, **spec)
        return [*done, _evaluation(broken, metrics[0])]


def _tell_of_convictions(client: Client, done: list[Evaluation], tell: Tell) -> None:
    redos = [redo for each in done if each.job.result for redo in each.job.result.redone]
    for worker in client.workers().workers:
        if worker.reason:
            was_redone = any(worker.name in redo.workers for redo in redos)
            tell(f"Caught {worker.name}: {worker.reason}." + was_redone * " Others ran its rollouts again.")


def _submit(
    client: Client,
    id: str,
    metric: Metric,
    seed: int,
    *,
    shards: int,
    deadline_s: int,
    broken_shards: int = 0,
) -> JobHandle:
    return client.submit(
        id,
        shards=shards,
        deadline_s=deadline_s,
        rollouts_per_shard=ROLLOUTS,
        value_range=metric.value_range,
        task=TASK,
        params=params_of(metric, broken_shards),
        seed=seed,
    )


def _evaluation(handle: JobHandle, metric: Metric) -> Evaluation:
    job = handle.status(wait=2 * DEADLINE_S)
    return Evaluation(job, metric.truth, _naive(handle.reports()) if job.status == "final" else None)


def _naive(reports: list[CountedReport]) -> float:
    weights = [report.precision or 0 for report in reports]
    return sum(weight * report.estimate for weight, report in zip(weights, reports, strict=True)) / sum(
        weights
    )
