"""Scenarios of a team that mends a job: it waits for shards, redoes them, or takes them into another job."""

import asyncio
import random

from clippool.simulate.checker.history import Json, runs_of, shards_of
from clippool.simulate.checker.samples import PLANNED_N, figures, honest, new_spec
from clippool.simulate.checker.team import Team


def reports_of(job: str, shards: range | list[int], generation: int = 0) -> list[Json]:
    return [honest(job, shard) | ({"generation": generation} if generation else {}) for shard in shards]


async def closed_expecting(team: Team) -> None:
    """The last expected shards come well after a plain `close` would have ended the job, or never."""
    job = await team.submit(new_spec(shards=50, min_coverage=0.5))
    await team.send_all(job, range(40), 0.5)
    await asyncio.gather(
        team.rec.call("close", job, {"expect": random.choice([45, [[0, 44]]])}),
        team.send(reports_of(job, range(46, 48)), random.random()),
        team.send(reports_of(job, range(40, 45)), random.choice([0, 0.5, 1.2, 3]), crashes=True),
        team.result(job),
    )


async def closed_by_default(team: Team) -> None:
    """With no minimum of the team's own, a silence must not end the job."""
    job = await team.submit({"shards": 100, "deadline_s": 3600, "rollouts_per_shard": PLANNED_N})
    await team.send(reports_of(job, range(99)))
    await team.rest(4)
    await team.send(reports_of(job, [99]))
    await team.result(job)


async def redone(team: Team) -> None:
    """A broken worker keeps resending while its shards are redone, up to three times."""
    spec = new_spec(shards=random.choice([10, 50, 200]), min_coverage=0.5)
    job, shards = await team.submit(spec), range(spec["shards"] - 1)
    bad = reports_of(job, shards[::5])
    await team.send(bad, worker="broken")
    await team.send_all(job, [shard for shard in shards if shard % 5], 0.5)
    for number in range(random.randint(1, 3)):
        named = {"shards": runs_of(random.sample(shards, 3)), "request": f"redo-{number}"}
        request = named | ({} if number else {"workers": ["broken"]})
        answer, *_ = await asyncio.gather(
            team.later(0.02, "redo", job, request),
            team.later(random.random() * 0.04, "redo", job, request),
            team.send(bad, random.random() * 0.04, worker="broken"),
        )
        await team.send(bad, worker="broken")
        await team.rest(random.choice([0, 0, 3]))
        rerun = [shard for shard in shards_of(answer.json["shards"]) if shard]  # shard 0 stays void
        await team.send(reports_of(job, rerun, answer.json["generation"]))
        await team.rec.call("redo", job, request)
    await team.rec.call("close", job)
    await team.result(job)
    await team.send(bad, worker="broken")
    if random.random() < 0.3:
        heir = await team.submit(spec | {"from_job": job})
        await team.rec.call("close", heir)
        await team.result(heir)


async def redone_in_a_race(team: Team) -> None:
    """Two redos race each other, and the job's last shard, its `close` or its cancel."""
    job = await team.submit(new_spec(shards=20, min_coverage=0.5))
    await team.send(reports_of(job, range(19)))

    async def redo(shards: list[int]) -> None:
        request = {"shards": runs_of(shards), "request": f"redo-{shards[0]}"}
        answer = await team.later(random.random() * 0.02, "redo", job, request)
        if answer.status == 200:
            await team.send(reports_of(job, shards[1:], answer.json["generation"]))

    ending, delay_s = random.choice(["last shard", "close", "cancel"]), random.random() * 0.02
    await asyncio.gather(
        redo([0, 1, 2]),
        redo([3, 2, 4]),
        team.send(reports_of(job, [19]), delay_s) if " " in ending else team.later(delay_s, ending, job),
    )
    await team.rec.call("close", job)
    await team.result(job)


async def short_of_rollouts(team: Team) -> None:
    """Every shard reports, but some have lost rollouts: too many, or few enough."""
    drawn = random.choice([1, 4, 5, 12]), random.choice([2, 10, 15])
    await asyncio.gather(_short_of_rollouts(team, 12, 15), _short_of_rollouts(team, *drawn))


async def _short_of_rollouts(team: Team, short: int, lost: int) -> None:
    spec = new_spec(shards=20, min_coverage=0.9, deadline_s=3, close=random.choice(["auto", "manual"]))
    job = await team.submit(spec)
    reports = reports_of(job, range(20))
    reports[:short] = [one | figures(PLANNED_N - lost) | {"unscored": lost} for one in reports[:short]]
    await team.send(reports)
    await team.later(0, "close", job)
    await team.result(job)


async def taken_over(team: Team) -> None:
    """A `from_job` gets counted and late reports, less those it names. Its submit races its own repeat."""
    spec = new_spec(shards=60, min_coverage=0.1, seed=random.randrange(2**32))
    job = await team.submit(spec)
    await team.send(reports_of(job, range(5)), worker="broken")
    await team.send_all(job, range(5, 40), 0.5)
    await team.rec.call("get", job)
    await team.rec.call(random.choice(["close", "cancel"]), job)
    await team.result(job)
    await team.send(reports_of(job, range(40, 48)))
    await team.send(reports_of(job, range(48, 50)), worker="broken")
    await team.rest(random.choice([0, 0, 5]))
    other: Json = random.choice([{"seed": spec["seed"] + 1}, {"params": {"model": "another"}}])
    await team.rec.call("put", team.new_id(), spec | {"from_job": job} | other, wrong="spec")
    without: Json = random.choice(
        [{}, {"without_workers": ["broken"]}, {"without_shards": [[3, 9], [41, 42]]}]
    )
    heir, spec = team.new_id(), spec | {"from_job": job} | without
    await asyncio.gather(
        *(team.later(delay_s, "put", heir, spec) for delay_s in (0, 0, 0.002)),
        team.send(reports_of(job, range(50, 53))),
    )
    await team.send(reports_of(job, range(53, 55)))
    await team.send(reports_of(heir, [*range(0, 5, 2), *range(56, 60)]))
    await team.rec.call("close", heir)
    await team.result(heir)


async def with_groups_and_metrics(team: Team) -> None:
    metrics = {"pass": {"value_range": [0, 1]}, "cost": {}}
    spec = new_spec(shards=40, min_coverage=0.5, value_range=None, metrics=metrics)
    job = await team.submit(spec | {"groups": {"even": [[0, 38, 2]], "odd": [[1, 39, 2]]}})
    for first in range(0, random.choice([30, 40]), 10):
        await team.send(
            [
                {"job": job, "shard": shard, "attempt": 0, "metrics": {name: figures() for name in metrics}}
                for shard in range(first, first + 10)
            ]
        )
        await team.rec.call("peek", job)
    await team.rec.call("close", job)
    await team.result(job)
    for shard in 0, 39:
        await team.rec.call("explain", job, query=str(shard))
