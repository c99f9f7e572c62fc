"""Hundreds of jobs at once, whose reports share thin batches, and a reader of the whole listing."""

import asyncio
import random
import time
from collections.abc import Iterator, Mapping, Sequence

from clippool.simulate.checker.history import Json
from clippool.simulate.checker.samples import NEVER_S, draw, honest, invalid, is_valid, lie, new_spec
from clippool.simulate.checker.team import Team

JOBS = 300
SHARDS = {3: 3, 12: 5, 40: 3, 300: 0.2}
FLOW_S = 5
BATCH_SIZES = (2, 10, 40, 150, 600)
BUSY_JOBS, BUSY_SHARDS, BUSY_BATCH_SIZES = 25, 120, (5, 15, 30)
REPORTERS = 6
PAGE_SIZES = (37, 127, 128, 129, 256, 500)
ENDINGS = {"last_shard": 5, "close": 2, "cancel": 1.5, "deadline": 1.5}


def _thin_batches(
    specs: dict[str, Json], batch_sizes: Sequence[int], earlier: dict[str, Json]
) -> Iterator[list[Json]]:
    """All but each job's last shard, shuffled. Resends, rivals, and bad and late reports go among them."""
    todo = [
        honest(job, shard, random.choice([0, 0, 1]))
        for job, spec in specs.items()
        for shard in range(spec["shards"] - 1)
    ]
    random.shuffle(todo)
    sent: list[Json] = []
    while todo:
        size = random.choice(batch_sizes)
        batch, todo = [lie(one) if random.random() < 0.02 else one for one in todo[:size]], todo[size:]
        sent += batch
        for near in (sent, batch):
            batch += [random.choice(near) for _ in range(size // 15)]
            rivals = [random.choice(near) for _ in range(size // 30)]
            batch += [honest(one["job"], one["shard"], random.randrange(3)) for one in rivals]
        batch += [invalid(report) for report in batch if random.random() < 0.03]
        late = [job for job in earlier if random.random() < size / len(earlier) / 15]
        batch += [honest(job, random.randrange(3)) for job in late]
        batch += [honest(f"never-{next(iter(specs))}", 0)] if random.random() < 0.1 else []
        random.shuffle(batch)
        yield from [batch] * random.choice([1, 1, 1, 1, 2])


async def busy_crowd(team: Team) -> None:
    """Each job gets reports many times a second, and is short of its coverage for most of its life."""
    await crowd(team, BUSY_JOBS, {BUSY_SHARDS: 1}, BUSY_BATCH_SIZES, min_coverage=0.98)


async def crowd(
    team: Team,
    jobs: int = JOBS,
    sizes: Mapping[int, float] = SHARDS,
    batch_sizes: Sequence[int] = BATCH_SIZES,
    min_coverage: float = 0.5,
) -> None:
    rec, endings = team.rec, {team.new_id(): draw(ENDINGS) for _ in range(jobs)}
    deadlines_s = dict.fromkeys(ENDINGS, NEVER_S) | {"deadline": random.choice([2, 3, 4])}
    specs = {
        job: new_spec(shards=draw(sizes), min_coverage=min_coverage, deadline_s=deadlines_s[ending])
        for job, ending in endings.items()
    }
    closing, cancelled = ([job for job in specs if endings[job] == how] for how in ("close", "cancel"))

    async def at_random(op: str, job: str) -> None:
        await asyncio.sleep(random.random() * FLOW_S)
        await rec.call(op, job)

    await asyncio.gather(*(rec.call("put", job, spec) for job, spec in specs.items()))
    batches, known = list(_thin_batches(specs, batch_sizes, team.last_crowd)), specs | team.last_crowd
    by_sdk = batches[::3]
    del batches[::3]
    await asyncio.gather(
        *(team.send(batch, random.random() * FLOW_S) for batch in batches),
        *(_by_reporter(team, by_sdk[first::REPORTERS], known) for first in range(REPORTERS)),
        *(at_random("cancel", job) for job in cancelled),
        *(at_random("get", job) for job in specs),
    )
    await asyncio.gather(*(rec.call("get", job) for job in specs))
    last = {job: honest(job, spec["shards"] - 1) for job, spec in specs.items()}
    await asyncio.gather(
        team.send([last[job] for job in specs if endings[job] != "close"]),
        *(rec.call("close", job) for job in closing),
        team.send([last[job] for job in closing], random.choice([0.005, 0.03, 0.12])),
        *(team.result(job) for job in specs),
    )
    team.last_crowd = specs


async def _by_reporter(team: Team, batches: list[list[Json]], specs: dict[str, Json]) -> None:
    async with team.sdk.reporter(worker="sdk", spool=False) as reporter:
        for batch in batches:
            await asyncio.sleep(random.random() * FLOW_S * 2 / len(batches))
            await team.flush(
                reporter, [one for one in batch if one["job"] in specs and is_valid(one, specs[one["job"]])]
            )


async def walk(team: Team) -> None:
    """Follows `next` to the end, with each page from any node and of any size."""
    start, listed, partial, cursor = time.monotonic(), [], False, ""
    while cursor is not None:
        page = (await team.rec.call("list", query=f"?limit={random.choice(PAGE_SIZES)}&cursor={cursor}")).json
        listed += [[job["id"], job["accepted_at"]] for job in page["jobs"]]
        cursor, partial = page.get("next"), partial or page.get("partial", False)
    team.rec.note("walk", start, listed=listed, partial=partial)
