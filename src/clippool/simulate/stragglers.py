"""The `stragglers` workload: our workers run the shards while some of them are slow, cut off or dead.

Each round is run twice: with no fault and no redundancy, and then as asked.
"""

import asyncio
import contextlib
import math
import os
import random
import secrets
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Literal, get_args

import msgspec

from clippool.client import AsyncClient
from clippool.model.errors import Invalid
from clippool.model.job import Job
from clippool.model.spec import Redundancy
from clippool.node.local import LocalCluster
from clippool.simulate.processes import Child, allow_many_connections
from clippool.simulate.sleeping import Function
from clippool.simulate.stragglers_fleet import METRIC, Part, Spent, Troupe, perform

Fault = Literal["none", "slow", "link", "crash", "rack"]

SLOWNESS = 20
LINK_DELAY_SHARDS = 5  # a slow link holds each message for as long as this many shards take
ZONES = 20
WORKERS_PER_PROCESS = 100
SETTLE_S = 1.5  # a scheduler first listens to a new fleet
MAX_STRETCH, MAX_EXTRA_ROLLOUTS, MAX_BIAS_SE = 1.1, 0.05, 0.5
MAX_LOAD_CPU = 0.9


@dataclass(frozen=True)
class Scenario:
    jobs: int = 1
    shards: int = 2000
    rollouts: int = 20
    workers: int = 600
    redundancy: str = "hedge"
    fault: Fault = "slow"
    share: float = 0.01
    shard_s: float = 2.0
    function: Function = "generator"
    slots: int = 1
    follow_seeds: bool = False  # and the jobs say that they are `seeded`
    warm: bool = False  # the fleet first runs a job that is not timed
    seed: int = 0

    def __post_init__(self) -> None:
        Redundancy.parse(self.redundancy)
        if self.fault not in get_args(Fault):
            raise Invalid(f"fault must be one of {', '.join(get_args(Fault))}, not {self.fault!r}")
        if self.function not in get_args(Function):
            raise Invalid(f"function must be one of {', '.join(get_args(Function))}, not {self.function!r}")
        if self.warm and self.fault not in ("none", "slow"):
            raise Invalid(f"fault {self.fault!r} would strike in the job that warms the fleet")
        if not (
            min(self.jobs, self.shards, self.rollouts, self.workers, self.slots) >= 1
            and 0 < self.shard_s < math.inf
        ):
            raise Invalid("jobs, shards, rollouts, workers, slots and shard_s must be positive")
        if not 0 <= self.share <= 0.5:
            raise Invalid(f"the share of faulty workers must be from 0 to 0.5, not {self.share}")

    @property
    def ideal_s(self) -> float:
        least = 1 / self.rollouts if self.function == "rollout" else 1
        return max(self.jobs * self.shards / (self.workers * self.slots), least) * self.shard_s

    def parts(self) -> list[Part]:
        """A fault other than slow compute strikes at a random moment of the map phase."""
        draw = random.Random(self.seed)
        faulty = round(self.share * self.workers)
        zones = max(self.workers // max(faulty, 1), 2) if self.fault == "rack" else ZONES
        parts = [Part(f"w{index}", f"rack{index % zones}", slots=self.slots) for index in range(self.workers)]
        moments = [draw.uniform(0.1, 0.95) * self.ideal_s for _ in range(faulty)]
        if self.fault == "rack" and faulty:
            return [replace(part, dies_at=moments[0]) if part.zone == "rack0" else part for part in parts]
        for index, moment in zip(draw.sample(range(self.workers), faulty), moments, strict=True):
            if self.fault == "slow":
                parts[index] = replace(parts[index], slowness=SLOWNESS)
            elif self.fault == "link":
                parts[index] = replace(parts[index], link_slows_at=moment)
            elif self.fault == "crash":
                parts[index] = replace(parts[index], dies_at=moment)
        return parts


@dataclass(frozen=True)
class Run:
    scenario: Scenario
    jobs: list[Job]
    took_s: list[float]  # from submit to the client holding the closed job
    spent: Spent


class Figures(msgspec.Struct, frozen=True, kw_only=True):
    """Stretch is each job's time over that of the fault-free job that finished in the same place.

    Bias is the mean shift of the estimate from the mean of the first draws, had they all run to their ends.
    """

    scenario: Scenario
    rounds: int
    workers_per_process: int
    final_jobs: int
    least_coverage: float
    fault_free_s: float
    fastest_fault_free_s: float
    median_s: float
    median_stretch: float
    worst_stretch: float
    extra_rollouts: float
    bytes_per_shard: float
    bias_se: float | None
    load_cpu: float

    @property
    def checks(self) -> dict[str, bool]:
        return {
            "full coverage": self.least_coverage == 1,
            "the workers had CPU to spare": self.load_cpu <= MAX_LOAD_CPU,
            f"stretch at most {MAX_STRETCH}": self.worst_stretch <= MAX_STRETCH,
            f"extra rollouts at most {MAX_EXTRA_ROLLOUTS:.0%}": self.extra_rollouts <= MAX_EXTRA_ROLLOUTS,
            f"bias under {MAX_BIAS_SE} SE": self.bias_se is not None and abs(self.bias_se) < MAX_BIAS_SE,
        }

    def lines(self) -> list[str]:
        asked = self.scenario
        bias = "none final" if self.bias_se is None else f"{self.bias_se:+.3f} standard errors"
        return [
            f"{asked.jobs} x {asked.shards} shards of {asked.shard_s:g} s, {self.rounds} round(s), "
            f"{asked.function} function, redundancy {asked.redundancy}, seed {asked.seed}",
            f"{asked.workers} workers of {asked.slots} slot(s), "
            f"up to {self.workers_per_process} to a process; "
            f"fault '{asked.fault}' on {asked.share:.0%}; a failed rollout takes 3x as long",
            f"final           {self.final_jobs} of {asked.jobs * self.rounds}, "
            f"least coverage {self.least_coverage:.4f}",
            f"submit to final {self.median_s:.2f} s (fault-free, no redundancy: {self.fault_free_s:.2f} s)",
            f"stretch         {self.median_stretch:.3f} median, {self.worst_stretch:.3f} worst",
            f"extra rollouts  {self.extra_rollouts:.2%}",
            f"bytes a shard   {self.bytes_per_shard:.0f}",
            f"bias            {bias}",
            *(f"{'met   ' if met else 'MISSED'}  {check}" for check, met in self.checks.items()),
        ]


def fault_free(scenario: Scenario) -> Scenario:
    return replace(scenario, redundancy="none", fault="none")


@contextlib.contextmanager
def running(troupe: Troupe, workers_per_process: int = WORKERS_PER_PROCESS) -> Iterator[Spent]:
    """Runs the fleet for the block. What it has spent is filled in at the end."""
    processes, total = math.ceil(len(troupe.parts) / workers_per_process), Spent()
    with contextlib.ExitStack() as stack:
        children = []
        for index in range(processes):
            some = replace(troupe, parts=troupe.parts[index::processes])
            children.append(stack.enter_context(contextlib.closing(Child(perform, some))))
        for child in children:
            child.receive()
        time.sleep(SETTLE_S)
        start = time.monotonic()
        for child in children:
            child.pipe.send(start)
        yield total
        for child in children:
            child.pipe.send("stop")
        for child in children:
            total.add(child.receive())


def run_once(urls: list[str], token: str, scenario: Scenario) -> Run:
    """On a fresh fleet with a task of its own, so that runs can share a cluster."""
    task = f"stragglers:{secrets.token_hex(4)}"
    parts = [replace(part, name=f"{part.name}-{task[-8:]}") for part in scenario.parts()]
    rollout_s, delay_s = scenario.shard_s / scenario.rollouts, LINK_DELAY_SHARDS * scenario.shard_s
    troupe = Troupe(urls, token, task, parts, rollout_s, delay_s, scenario.follow_seeds, scenario.function)
    with running(troupe) as spent:
        jobs, took_s = zip(*asyncio.run(_evaluate(urls, token, task, scenario)), strict=True)
    return Run(scenario, list(jobs), list(took_s), spent)


async def _evaluate(urls: list[str], token: str, task: str, scenario: Scenario) -> list[tuple[Job, float]]:
    deadline_s = 60 + 4 * (scenario.ideal_s * Redundancy.parse(scenario.redundancy).copies)
    deadline_s += 2 * SLOWNESS * scenario.shard_s

    async def one(index: int) -> tuple[Job, float]:
        start = time.monotonic()
        job = await client.submit(
            f"{task.replace(':', '-')}-{index}",
            shards=scenario.shards,
            deadline_s=deadline_s,
            min_coverage=1.0,
            rollouts_per_shard=scenario.rollouts,
            value_range=METRIC.value_range,
            task=task,
            redundancy=scenario.redundancy,
            seeded=scenario.follow_seeds,
            seed=random.Random(f"{scenario.seed}/{index}").getrandbits(62),
        )
        return await job.status(wait=2 * deadline_s), time.monotonic() - start

    async with AsyncClient(urls, token) as client:
        if scenario.warm:
            await one(scenario.jobs)
        return await asyncio.gather(*map(one, range(scenario.jobs)))


def figures_of(pairs: Sequence[tuple[Run, Run]]) -> Figures:
    """Each pair is a fault-free run and a faulty one with its seed."""
    scenario = pairs[0][1].scenario
    stderr = METRIC.spread / math.sqrt(scenario.shards * scenario.rollouts)
    stretches, shifts, coverages = [], [], []
    for base, run in pairs:
        # Jobs finish in the order of their acceptance, which differs from run to run.
        times = (
            took_s if job.status == "final" else math.inf
            for job, took_s in zip(run.jobs, run.took_s, strict=True)
        )
        stretches += [
            took_s / base_s for took_s, base_s in zip(sorted(times), sorted(base.took_s), strict=True)
        ]
        first_scores: dict[str, list[float]] = {}
        for (id, _, _), (_, score) in run.spent.first_draws.items():
            first_scores.setdefault(id, []).append(score or 0)
        for job in run.jobs:
            coverages.append(job.result.coverage if job.result else 0)
            if job.result and job.result.estimate is not None:
                shifts.append((job.result.estimate - statistics.fmean(first_scores[job.id])) / stderr)
    shards = len(pairs) * (scenario.jobs + scenario.warm) * scenario.shards
    return Figures(
        scenario=scenario,
        rounds=len(pairs),
        workers_per_process=min(WORKERS_PER_PROCESS, scenario.workers),
        final_jobs=sum(job.status == "final" for _, run in pairs for job in run.jobs),
        least_coverage=min(coverages),
        fault_free_s=statistics.median(took_s for base, _ in pairs for took_s in base.took_s),
        fastest_fault_free_s=min(took_s for base, _ in pairs for took_s in base.took_s),
        median_s=statistics.median(took_s for _, run in pairs for took_s in run.took_s),
        median_stretch=statistics.median(stretches),
        worst_stretch=max(stretches),
        extra_rollouts=sum(run.spent.rollouts for _, run in pairs) / (shards * scenario.rollouts) - 1,
        bytes_per_shard=sum(run.spent.bytes for _, run in pairs) / shards,
        load_cpu=max(run.spent.busiest_cpu for pair in pairs for run in pair),
        bias_se=statistics.fmean(shifts) if shifts else None,
    )


@contextlib.contextmanager
def scratch_cluster(reducers: int | None) -> Iterator[LocalCluster]:
    """Three nodes that leave most of this machine's cores to the workers."""
    allow_many_connections()
    reducers = reducers or max(min(len(os.sched_getaffinity(0)) // 6, 4), 1)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, reducers=reducers) as cluster:
        yield cluster


def run_stragglers(
    scenario: Scenario,
    rounds: int = 1,
    reducers: int | None = None,
    say: Callable[[str], None] = lambda _: None,
) -> Figures:
    """Starts a three-node cluster, runs the rounds on it, and cleans up."""
    with scratch_cluster(reducers) as cluster:
        pairs = []
        for index in range(rounds):
            asked = replace(scenario, seed=scenario.seed + index)
            say(f"round {index + 1} of {rounds}: two runs of about {asked.ideal_s:.0f} s or more each")
            base = run_once(cluster.urls, cluster.token, fault_free(asked))
            pairs.append((base, run_once(cluster.urls, cluster.token, asked)))
    return figures_of(pairs)
