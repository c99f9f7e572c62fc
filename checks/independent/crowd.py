"""Hundreds of jobs at once, whose reports share thin batches, and a reader of the whole listing."""

import asyncio
import random
import time

from stories import NEVER_S, honest, invalid, is_valid, lie, new_spec

JOBS = 300
SHARDS = {3: 3, 12: 5, 40: 3, 300: 0.2}
FLOW_S = 5
BATCH_SIZES = (2, 10, 40, 150, 600)
BUSY_JOBS, BUSY_SHARDS, BUSY_BATCH_SIZES = 25, 120, (5, 15, 30)
REPORTERS = 6
PAGE_SIZES = (37, 127, 128, 129, 256, 500)
ENDINGS = {"last_shard": 5, "close": 2, "cancel": 1.5, "deadline": 1.5}


def thin_batches(specs, batch_sizes, earlier, stranger):
    """All but each job's last shard, shuffled. Resends, rivals, and bad and late reports go among them."""
    todo = [honest(job, shard, random.choice([0, 0, 1])) for job, spec in specs.items()
            for shard in range(spec["shards"] - 1)]  # fmt: skip
    random.shuffle(todo)
    sent = []
    while todo:
        size = random.choice(batch_sizes)
        batch, todo = [lie(r) if random.random() < 0.02 else r for r in todo[:size]], todo[size:]
        sent += batch
        for near in (sent, batch):
            batch += [random.choice(near) for _ in range(size // 15)]
            rivals = [random.choice(near) for _ in range(size // 30)]
            batch += [honest(r["job"], r["shard"], random.randrange(3)) for r in rivals]
        batch += [invalid(report) for report in batch if random.random() < 0.03]
        batch += [
            honest(job, random.randrange(3)) for job in earlier if random.random() < size / len(earlier) / 15
        ]
        batch += [honest(stranger, 0)] if random.random() < 0.1 else []
        random.shuffle(batch)
        yield from [batch] * random.choice([1, 1, 1, 1, 2])


async def busy_crowd(stories):
    """Each job gets reports many times a second, and is short of its coverage for most of its life."""
    await crowd(stories, BUSY_JOBS, {BUSY_SHARDS: 1}, BUSY_BATCH_SIZES, min_coverage=0.98)


async def crowd(stories, jobs=JOBS, sizes=SHARDS, batch_sizes=BATCH_SIZES, min_coverage=0.5):
    rec = stories.rec
    endings = {
        stories.new_id(): random.choices(list(ENDINGS), list(ENDINGS.values()))[0] for _ in range(jobs)
    }
    deadline_s = random.choice([2, 3, 4])
    specs = {
        job: new_spec(
            shards=random.choices(list(sizes), list(sizes.values()))[0],
            min_coverage=min_coverage,
            deadline_s=deadline_s if ending == "deadline" else NEVER_S,
        )
        for job, ending in endings.items()
    }

    def ending_by(ending):
        return [job for job in endings if endings[job] == ending]

    async def at_random(op, job):
        await asyncio.sleep(random.random() * FLOW_S)
        await rec.call(op, job)

    await asyncio.gather(*(rec.call("put", job, spec) for job, spec in specs.items()))
    earlier = stories.last_crowd
    batches = list(thin_batches(specs, batch_sizes, earlier, f"never-{next(iter(specs))}"))
    by_sdk = batches[::3]
    del batches[::3]
    known = specs | earlier
    await asyncio.gather(
        *(stories.send(batch, random.random() * FLOW_S) for batch in batches),
        *(by_reporter(stories, by_sdk[first::REPORTERS], known) for first in range(REPORTERS)),
        *(at_random("cancel", job) for job in ending_by("cancel")),
        *(at_random("get", job) for job in specs),
    )
    await asyncio.gather(*(rec.call("get", job) for job in specs))
    await asyncio.gather(
        stories.send(
            [honest(job, spec["shards"] - 1) for job, spec in specs.items() if endings[job] != "close"]
        ),
        *(rec.call("close", job) for job in ending_by("close")),
        stories.send([honest(job, specs[job]["shards"] - 1) for job in ending_by("close")], 0.12),
        *(stories.result(job) for job in specs),
    )
    stories.last_crowd = specs


async def by_reporter(stories, batches, specs):
    async with stories.sdk.reporter(worker="sdk") as reporter:
        for batch in batches:
            await asyncio.sleep(random.random() * FLOW_S * 2 / len(batches))
            await stories.flush(
                reporter, [r for r in batch if r["job"] in specs and is_valid(r, specs[r["job"]])]
            )


async def walk(stories):
    await walk_listing(stories.rec)


async def walk_listing(rec):
    """Follows `next` to the end, with each page from any node and of any size."""
    start, listed, cursor = time.monotonic(), [], ""
    while cursor is not None:
        query = f"?limit={random.choice(PAGE_SIZES)}&cursor={cursor}"
        page = (await rec.call("list", None, query=query)).json()
        listed += [[job["id"], job["accepted_at"]] for job in page["jobs"]]
        cursor = page.get("next")
    rec.write(
        "", op="walk", job=None, node="", sent={"listed": listed}, status=0, t0=start, t1=time.monotonic()
    )
