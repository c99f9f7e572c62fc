"""Scenarios in which reports lack planned rollouts, stand in for lost draws, or ran on several workers."""

import asyncio
import random

from clippool.simulate.checker.history import Json
from clippool.simulate.checker.reruns import reports_of
from clippool.simulate.checker.samples import PLANNED_N, figures, honest, new_spec
from clippool.simulate.checker.team import Team


async def silently_short(team: Team) -> None:
    """Some reports have half of the rollouts, and do not say so. Only a job with a plan misses the rest."""
    size = random.choice([{}, {}, {"rollouts_per_shard": None, "max_rollouts_per_shard": PLANNED_N}])
    job = await team.submit(new_spec(shards=20, min_coverage=0.9, deadline_s=3, **size))
    short, reports = random.choice([2, 10]), reports_of(job, range(20))
    await team.send([one | figures(PLANNED_N // 2) for one in reports[:short]] + reports[short:])
    await team.later(0, "close", job)
    await team.result(job)


def _with_draws(report: Json) -> Json:
    preempted = {"rollout": -1, "cause": "preempted", "age_s": random.randrange(1, 8)}
    told: list[Json] = [{}, {}, {"lost": []}, {"lost": [preempted]}]
    return report | random.choice(told) | {"seconds": [random.randrange(1, 16)]}


async def with_lost_draws(team: Team) -> None:
    """Shards fail and are run again. A worker that ran parts of others' shards is redone or left out."""
    await asyncio.gather(_with_a_shared_worker(team, True), _with_a_shared_worker(team, False))


async def _with_a_shared_worker(team: Team, is_redone: bool) -> None:
    spec = new_spec(shards=24, min_coverage=0.5, seed=random.randrange(2**32))
    job = await team.submit(spec)
    for shard in 0, 1, 20, 21:
        await team.rec.call("fail", job, {"shard": shard, "error": "out of memory"})
    reports = [_with_draws(honest(job, shard, random.choice([0, 0, 1]))) for shard in range(20)]
    await team.send(reports[:15] + [one | {"others": ["helper"]} for one in reports[15:]])
    if is_redone:
        await team.later(0, "redo", job, {"shards": [], "workers": ["helper"], "request": "shared"})
    await team.later(0, "close", job)
    await team.result(job)
    heir = await team.submit(
        spec | {"from_job": job} | ({} if is_redone else {"without_workers": ["helper"]})
    )
    await team.send(reports_of(heir, range(20, 24)))
    await team.later(0, "close", heir)
    await team.result(heir)
