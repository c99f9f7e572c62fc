"""Scenarios of jobs with a goal. Reports race the stop, and some jobs are carried on."""

import asyncio
import random

import msgspec

from clippool.model.spec import Spec
from clippool.simulate.checker.history import Json, shards_of
from clippool.simulate.checker.samples import new_spec
from clippool.simulate.checker.team import Team
from clippool.stopping import order_of

SHARDS = 300  # looks at 100, 150, 225 and 300


def order_in(spec: Json) -> list[int]:
    return list(order_of(msgspec.convert(spec, Spec)).tolist())


def _spec(**fields: object) -> Json:
    return new_spec(shards=SHARDS, weighting="auto", seed=random.getrandbits(32), **fields)


async def stopped_then_carried_on(team: Team) -> None:
    """Its first look meets the goal, and nothing else would ever close it."""
    spec = _spec(stop={"half_width": 0.25})
    job, order = await team.submit(spec), order_in(spec)
    await team.send_all(job, order[-10:], 0.1)
    await asyncio.gather(
        team.send_all(job, order[:100], 1),
        team.send_all(job, order[100:200], 2, crash_rate=0.3),
    )
    result = await team.result(job)
    kept = set(shards_of(result["counted"] + result["unused"]))
    heir = await team.submit({name: spec[name] for name in spec if name != "stop"} | {"from_job": job})
    await team.send_all(heir, [shard for shard in order if shard not in kept], 1)
    await team.result(heir)


async def stopped_at_a_width(team: Team) -> None:
    await _race(team, {"half_width": random.choice([0.001, 0.025, 0.04])})


async def stopped_on_a_verdict(team: Team) -> None:
    baseline = await team.submit(_spec())
    await team.send_all(baseline, range(SHARDS), 0.5)
    await team.result(baseline)
    await _race(team, {"baseline": baseline, "margin": random.choice([0.001, 0.06, 0.2])})


async def _race(team: Team, goal: Json) -> None:
    """It may stop at any look, or at none, while its deadline or a cancel comes."""
    spec = _spec(stop=goal, deadline_s=random.choice([2, 30, 30]))
    job, order = await team.submit(spec), order_in(spec)
    if random.random() < 0.15:
        team.spawn(_cancel(team, job))
    for start in range(0, SHARDS, 75):
        await team.send_all(job, order[start : start + 75], 0.4)
    await team.result(job)


async def _cancel(team: Team, job: str) -> None:
    await team.later(random.random() * 1.5, "cancel", job)
