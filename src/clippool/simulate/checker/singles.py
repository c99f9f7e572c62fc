"""Scenarios of teams that report each rollout by itself, from many workers and in any order."""

import asyncio
import itertools
import random
from collections.abc import Iterable

from clippool.simulate.checker.history import SINGLY, Json, runs_of, shards_of
from clippool.simulate.checker.samples import new_spec
from clippool.simulate.checker.stops import SHARDS, order_in
from clippool.simulate.checker.team import WORKERS, Team

PER_SHARD = 4
METRICS = {"pass": {"value_range": [0, 1]}, "cost": {}}


def _spec(**fields: object) -> Json:
    return new_spec(shards=20, rollouts_per_shard=PER_SHARD, min_coverage=0.5, labels=SINGLY) | fields


def _all_of(shards: Iterable[int]) -> list[tuple[int, int]]:
    return list(itertools.product(shards, range(PER_SHARD)))


def _drawn(job: str, places: Iterable[tuple[int, int]], **fields: object) -> list[Json]:
    return [
        {"job": job, "shard": shard, "rollout": rollout, "scores": random.randrange(5) / 4}
        | {"worker": f"w{random.randrange(WORKERS)}"}
        | ({"uri": f"s3://logs/{random.getrandbits(32)}", "seconds": 1.5 + rollout} if shard % 2 else {})
        | fields
        for shard, rollout in places
    ]


async def _send(team: Team, rollouts: list[Json], over_s: float = 0.3) -> None:
    """In batches that race, with some rollouts sent twice."""

    async def send(batch: list[Json]) -> None:
        await asyncio.sleep(random.random() * over_s)
        await team.rec.call("singles", None, {"rollouts": batch})

    mixed = rollouts + random.sample(rollouts, len(rollouts) // 8)
    random.shuffle(mixed)
    await asyncio.gather(*(send(mixed[at::5]) for at in range(min(5, len(mixed)))))


async def _resume(team: Team, job: str, spare: int = 0) -> None:
    """Run what the job says that it lacks, but for the last few."""
    await team.rec.call("rollouts", job)
    wanted = (await team.rec.call("wanted_rollouts", job)).json
    places = [divmod(number, wanted["per_shard"]) for number in shards_of(wanted["rollouts"])]
    await _send(team, _drawn(job, places[: len(places) - spare], generation=wanted["generation"]))


async def _finish(team: Team, job: str) -> None:
    await team.result(job)
    await team.rec.call("rollouts", job)


async def with_rivals_and_a_close(team: Team) -> None:
    """Some rollouts have two attempts or are invalid, and the last ones race a `close`."""
    job = await team.submit(_spec())
    first, last = _all_of(range(15)), _all_of(range(15, 20))
    flawed = _drawn(job, [(0, PER_SHARD), (20, 0)]) + _drawn(job, [(1, 1)], scores=35.0)
    await _send(team, _drawn(job, first) + _drawn(job, random.sample(first, 5), attempt=1) + flawed)
    await team.rec.call("get", job)
    await team.rec.call("rollouts", job)
    await asyncio.gather(_send(team, _drawn(job, last), 0.6), team.later(0.1, "close", job))
    await _finish(team, job)


async def redone(team: Team) -> None:
    """A broken worker shares shards with sound ones, and keeps resending while it is redone."""
    job, places = await team.submit(_spec()), _all_of(range(20))[:-1]
    bad = _drawn(job, places[::5], worker="broken")
    await _send(team, bad + _drawn(job, set(places) - set(places[::5])))
    request = {"shards": runs_of(random.sample(range(19), 2)), "workers": ["broken"], "request": "redo"}
    await asyncio.gather(team.later(0.02, "redo", job, request), _send(team, bad, 0.04))
    await _send(team, bad, 0)
    await team.rest(random.choice([0, 0, 3]))
    await _resume(team, job)
    await _finish(team, job)


async def topped_up(team: Team) -> None:
    """A `from_job` takes counted and late rollouts, less a worker's, and adds as many again to each shard."""
    job, places = await team.submit(spec := _spec(seed=random.getrandbits(32))), _all_of(range(20))
    await _send(team, _drawn(job, places[:6], worker="broken") + _drawn(job, places[6:70]))
    await team.rec.call(random.choice(["close", "cancel"]), job)
    await _finish(team, job)
    await _send(team, _drawn(job, places[70:75]))
    more = {"from_job": job, "rollouts_per_shard": 2 * PER_SHARD}
    heir = await team.submit(spec | more | ({"without_workers": ["broken"]} if random.random() < 0.5 else {}))
    await _resume(team, heir, spare=3)
    await _resume(team, heir)
    await _finish(team, heir)


async def with_groups_and_metrics(team: Team) -> None:
    """One rollout has no score, and one stands in for a lost draw."""
    groups = {"even": [[0, 18, 2]], "odd": [[1, 19, 2]]}
    job = await team.submit(_spec(value_range=None, metrics=METRICS, groups=groups))
    rollouts = _drawn(job, _all_of(range(20)))
    for one in rollouts:
        one["scores"] = {"pass": one["scores"], "cost": random.random()}
    rollouts[5]["scores"] = None
    rollouts[9] |= {"attempt": 1, "lost": [{"cause": "crashed", "age_s": 2.0}]}
    await _send(team, rollouts)
    await _finish(team, job)


async def stopped_then_carried_on(team: Team) -> None:
    """Its first look meets the goal, and nothing else would ever close it."""
    spec = _spec(shards=SHARDS, weighting="auto", min_coverage=0.98, seed=random.getrandbits(32))
    job, order = await team.submit(spec | {"stop": {"half_width": 0.25}}), order_in(spec)
    await asyncio.gather(
        _send(team, _drawn(job, _all_of(order[:100]))), _send(team, _drawn(job, _all_of(order[100:120])), 1)
    )
    await _finish(team, job)
    await _resume(team, heir := await team.submit(spec | {"from_job": job}))
    await _finish(team, heir)
