"""What teams do with a job, from submitting it to reading its result."""

import asyncio
import random

from clippool.simulate.checker.programs import shard_task
from clippool.simulate.checker.samples import NEVER_S, batches, honest, is_valid, lie, new_spec
from clippool.simulate.checker.team import Team


async def full(team: Team) -> None:
    spec = new_spec(close=random.choice(["auto", "manual"]))
    job = await team.submit(spec)
    await team.send_all(job, range(spec["shards"]), 2)
    await team.result(job)
    await team.rec.call("put", job, spec)


async def reported_before_submitted(team: Team) -> None:
    spec, job = new_spec(shards=50), team.new_id()
    await asyncio.gather(team.send_all(job, range(50), 0.1), team.later(0.05, "put", job, spec))
    await team.send_all(job, range(50), 0.2)
    await team.result(job)


async def closed_in_a_race(team: Team) -> None:
    spec = new_spec(min_coverage=0.5)
    job, shards = await team.submit(spec), range(spec["shards"])
    enough = len(shards) // 2 + 1
    await team.send_all(job, shards[:enough], 1)
    await asyncio.gather(
        team.send_all(job, shards[enough:], 2.5, crash_rate=0.3),
        team.rec.call("close", job),
        team.result(job),
    )


async def cancelled_in_a_race(team: Team) -> None:
    spec = new_spec()
    job = await team.submit(spec)
    await asyncio.gather(
        team.send_all(job, range(spec["shards"]), 2), team.later(random.random() * 2, "cancel", job)
    )


async def deadline_in_a_race(team: Team) -> None:
    spec = new_spec(deadline_s=random.choice([1, 2, 4]), close=random.choice(["auto", "manual"]))
    job = await team.submit(spec)
    await asyncio.gather(
        team.send_all(job, range(spec["shards"]), spec["deadline_s"] * 1.3, crash_rate=0.2), team.result(job)
    )


async def starved_then_resumed(team: Team) -> None:
    spec = new_spec(deadline_s=random.choice([2, 6, 20]), min_coverage=0.9, close="auto")
    job, half = await team.submit(spec), spec["shards"] // 2
    await team.send_all(job, range(half), 1)
    await team.rec.call("close", job)
    await team.result(job)
    heir = await team.submit(spec | {"from_job": job, "deadline_s": 10})
    await team.send_all(heir, range(half, spec["shards"]), 1)
    await team.result(heir)


async def long_lived(team: Team) -> None:
    """Its saved reports must outlast many faults, and nobody sends them again."""
    spec = new_spec(shards=random.choice([50, 400]), min_coverage=0.5)
    job = await team.submit(spec)
    for batch in (todo := list(batches(job, range(spec["shards"] - 1)))):
        await team.rest(random.uniform(10, 40) / len(todo))
        await team.send(batch)
    await team.rest(random.uniform(0, 15))
    await team.rec.call("close", job)
    await team.result(job)


async def open_throughout(team: Team) -> None:
    """Returns once its reports are saved. It closes when the load ends, so they must outlast every fault."""
    job = await team.submit(new_spec(shards=50, min_coverage=0.5))
    await team.send_all(job, range(49), 0)

    async def close_at_the_end() -> None:
        await team.ending.wait()
        await team.rec.call("close", job)
        await team.result(job)

    team.spawn(close_at_the_end())


async def rival_specs(team: Team) -> None:
    job = team.new_id()
    await asyncio.gather(*(team.rec.call("put", job, new_spec(shards=n, deadline_s=2)) for n in (7, 8, 9)))
    await team.result(job)


async def twins(team: Team) -> None:
    """Two jobs that differ in one report: the clip bound, through the service alone."""
    spec = new_spec(shards=random.choice([4, 10, 50, 200]), min_coverage=0.5)
    first = await team.submit(spec)
    reports = [honest(first, shard) for shard in range(spec["shards"])]
    await team.send(reports, worker="w0")
    second = await team.submit(spec | {"labels": {"twin_of": first}})
    reports = [report | {"job": second} for report in reports]
    await team.send(reports[1:] + random.choice([[], [lie(reports[0])], [lie(lie(reports[0]))]]), worker="w0")
    await team.rec.call("close", second)
    await team.result(second)


async def by_reporter(team: Team) -> None:
    spec = new_spec(deadline_s=random.choice([2, 30]))
    job = await team.submit(spec)
    async with team.sdk.reporter(worker="sdk") as reporter:
        for batch in batches(job, range(spec["shards"])):
            await team.flush(reporter, [report for report in batch if is_valid(report, spec)])
            await asyncio.sleep(random.random() * 0.15)
    await team.result(job)


async def by_workers(team: Team) -> None:
    broken = random.choice([[], [], [3], list(range(8))])
    spec = new_spec(
        shards=random.choice([10, 40]),
        deadline_s=8 if len(broken) > 1 else 40 if broken else NEVER_S,
        min_coverage=0.9,
        rollouts_per_shard=5,
        close="auto",
        task=shard_task.NAME,
        params={"kind": random.choice(["unseeded", "pass_fail"]), "broken": broken, "flaky": True},
        redundancy=random.choice(["hedge", "none", "replicate:2", "parity:2+1"]),
    )
    job = await team.submit(spec)
    await team.send([honest(job, 0) | {"n": 5}])  # only its workers may report
    await team.result(job)


async def without_the_role(team: Team) -> None:
    job, roles = team.new_id(), [role for role in ("read", "report") if role in team.rec.tokens]
    await team.rec.call("put", job, new_spec(), wrong=random.choice([*roles, "none"]))
    await team.rec.call("cancel", random.choice(team.hot or [job]), wrong=[*roles, "none"][0])
    await team.rec.call("get", job, wrong="none")


async def flood(team: Team) -> None:
    """Far more shards than the cluster admits. No call is repeated, so a refusal must leave no trace."""
    spec = new_spec(shards=10**6, deadline_s=2)
    for _ in range(10):
        await asyncio.gather(*(team.rec.once(team.rec.pick(), "put", team.new_id(), spec) for _ in range(6)))
