"""What teams do with a job, from submitting it to reading its result."""

import asyncio
import collections
import itertools
import json
import random
import time

import shard_task

import clippool

PLANNED_N = 20
NEVER_S = 86400
SIZES = {1: 2, 2: 2, 3: 3, 10: 20, 50: 30, 200: 30, 2000: 4, 20000: 0.1}
FIELDS = ("job", "shard", "attempt", "estimate", "precision", "n")


def honest(job, shard, attempt=0):
    mean = sum(random.random() < 0.3 for _ in range(PLANNED_N)) / PLANNED_N
    precision = round((PLANNED_N - 1) / (mean * (1 - mean)), 1) if 0 < mean < 1 else None
    return dict(zip(FIELDS, (job, shard, attempt, mean, precision, PLANNED_N), strict=True))


def lie(report):
    return report | random.choice(
        [{"estimate": 1.0, "precision": 1e12}, {"estimate": 0.99, "n": 10**6}, {"estimate": 0.01}]
    )


def invalid(report):
    return report | random.choice([{"estimate": 35.0}, {"precision": -1.0}, {"n": 0}, {"shard": 10**6}])


def new_spec(**fields):
    shards = random.choices(list(SIZES), list(SIZES.values()))[0]
    return {
        "shards": shards,
        "deadline_s": NEVER_S,
        "min_coverage": random.choice([0.5, 0.9, 0.98]),
        "rollouts_per_shard": PLANNED_N,
        "value_range": [0, 1],
        "weighting": random.choice(["auto", "precision"]),
        "close": "manual",
    } | fields


def batches(job, shards):
    """Honest reports, with lies, invalid ones, repeats and conflicting attempts among them."""
    size = max(1, len(shards) // random.choice([3, 8, 20]))
    for start in range(0, len(shards), size):
        batch = [honest(job, shard, random.choice([0, 0, 0, 1])) for shard in shards[start : start + size]]
        batch = [lie(report) if random.random() < 0.02 else report for report in batch]
        rivals = [honest(job, r["shard"], random.randrange(3)) for r in batch if random.random() < 0.08]
        bad = [invalid(report) for report in batch if random.random() < 0.02]
        parts = [bad + batch, rivals, batch if random.random() < 0.15 else []]
        yield from (part for part in random.sample(parts, 3) if part)


class Stories:
    def __init__(self, recorder, sdk, prefix):
        self.rec, self.sdk = recorder, sdk
        self.ids = (f"{prefix}-{number}" for number in itertools.count())
        self.tried, self.hot = [], collections.deque(maxlen=12)
        self.side_calls, self.last_crowd = set(), {}

    def new_id(self):
        self.tried.append(next(self.ids))
        return self.tried[-1]

    def ask_everyone(self, job):
        """Right after a change is when a stale node would show."""
        self.hot.append(job)
        for node in self.rec.urls:
            task = asyncio.create_task(self.rec.once(node, "get", job))
            self.side_calls.add(task)
            task.add_done_callback(self.side_calls.discard)

    async def submit(self, spec):
        job = self.new_id()
        await self.rec.call("put", job, spec)
        self.ask_everyone(job)
        return job

    async def send(self, reports, delay_s=0.0, crashes=False):
        await asyncio.sleep(delay_s)
        body = {"worker": f"w{random.randrange(12)}", "reports": reports}
        if crashes:
            await self.rec.once(random.choice(self.rec.urls), "report", None, body)
        else:
            await self.rec.call("report", None, body)

    async def send_all(self, job, shards, over_s, crash_rate=0.0):
        await asyncio.gather(
            *(
                self.send(batch, random.random() * over_s, random.random() < crash_rate)
                for batch in batches(job, list(shards))
            )
        )

    async def result(self, job):
        self.hot.append(job)
        while True:
            answer = await self.rec.call("get", job, query="?wait=3", wait_s=3)
            if answer.status != 200 or answer.json()["status"] != "running":
                self.ask_everyone(job)
                return answer.json()

    async def full(self):
        spec = new_spec(close=random.choice(["auto", "manual"]))
        job = await self.submit(spec)
        await self.send_all(job, range(spec["shards"]), 2)
        await self.result(job)
        await self.rec.call("put", job, spec)

    async def closed_in_a_race(self):
        spec = new_spec(min_coverage=0.5)
        job, shards = await self.submit(spec), range(spec["shards"])
        enough = len(shards) // 2 + 1
        await self.send_all(job, shards[:enough], 1)
        await asyncio.gather(
            self.send_all(job, shards[enough:], 2.5, crash_rate=0.3),
            self.rec.call("close", job),
            self.result(job),
        )

    async def cancelled_in_a_race(self):
        spec = new_spec()
        job = await self.submit(spec)

        async def cancel():
            await asyncio.sleep(random.random() * 2)
            await self.rec.call("cancel", job)
            self.ask_everyone(job)

        await asyncio.gather(self.send_all(job, range(spec["shards"]), 2), cancel())

    async def deadline_in_a_race(self):
        spec = new_spec(deadline_s=random.choice([1, 2, 4]), close=random.choice(["auto", "manual"]))
        job = await self.submit(spec)
        await asyncio.gather(
            self.send_all(job, range(spec["shards"]), spec["deadline_s"] * 1.3, crash_rate=0.2),
            self.result(job),
        )

    async def starved_then_resumed(self):
        spec = new_spec(deadline_s=random.choice([2, 6, 20]), min_coverage=0.9, close="auto")
        job, half = await self.submit(spec), spec["shards"] // 2
        await self.send_all(job, range(half), 1)
        await self.rec.call("close", job)
        await self.result(job)
        heir = await self.submit(spec | {"from_job": job, "deadline_s": 10})
        await self.send_all(heir, range(half, spec["shards"]), 1)
        await self.result(heir)

    async def long_lived(self):
        """Its saved reports must outlast many faults, and nobody sends them again."""
        spec = new_spec(shards=random.choice([50, 400]), min_coverage=0.5)
        job = await self.submit(spec)
        await self.send_all(job, range(spec["shards"] - 1), random.uniform(10, 40))
        await asyncio.sleep(random.uniform(0, 15))
        await self.rec.call("close", job)
        await self.result(job)

    async def rival_specs(self):
        job = self.new_id()
        specs = [new_spec(shards=shards, deadline_s=2) for shards in (7, 8, 9)]
        await asyncio.gather(*(self.rec.call("put", job, spec) for spec in specs))
        await self.result(job)

    async def twins(self):
        """Two jobs that differ in one report: the clip bound, through the service alone."""
        spec = new_spec(shards=random.choice([4, 10, 50, 200]), min_coverage=0.5)
        first = await self.submit(spec)
        reports = [honest(first, shard) for shard in range(spec["shards"])]
        await self.send(reports)
        second = await self.submit(spec | {"labels": {"twin_of": first}})
        reports = [report | {"job": second} for report in reports]
        await self.send(reports[1:] + random.choice([[], [lie(reports[0])], [lie(lie(reports[0]))]]))
        await self.rec.call("close", second)
        await self.result(second)

    async def by_reporter(self):
        spec = new_spec(deadline_s=random.choice([2, 30]))
        job = await self.submit(spec)
        async with self.sdk.reporter(worker="sdk") as reporter:
            for batch in batches(job, range(spec["shards"])):
                await self.flush(reporter, [r for r in batch if is_valid(r, spec)])
                await asyncio.sleep(random.random() * 0.15)
        await self.result(job)

    async def flush(self, reporter, reports):
        """Records a flush as the HTTP call that it stands for."""
        start, late_before, status, refused = time.monotonic(), len(reporter.late), 0, []
        for report in reports:
            reporter.report(*(report[key] for key in ("job", "shard", "estimate", "precision", "n")),
                            attempt=report["attempt"])  # fmt: skip
        try:
            await reporter.flush(timeout=NEVER_S)
            status = 200
        except clippool.Undelivered as error:
            status, refused = 200, list(error.refused)
        finally:
            codes = {(r.job, r.shard): r.code for r in refused + list(reporter.late)[late_before:]}
            keys = [(report["job"], report["shard"]) for report in reports]
            rows = [{"index": i, "code": codes[key]} for i, key in enumerate(keys) if key in codes]
            text = json.dumps({"saved": len(reports) - len(rows), "refused": rows})
            sent = {"worker": "sdk", "reports": reports}
            self.rec.write(
                text,
                op="report",
                job=None,
                node="sdk",
                sent=sent,
                status=status,
                t0=start,
                t1=time.monotonic(),
            )

    async def by_workers(self):
        broken = random.choice([[], [], [3], list(range(8))])
        spec = new_spec(
            shards=random.choice([10, 40]),
            deadline_s=8 if len(broken) > 1 else NEVER_S if not broken else 40,
            min_coverage=0.9,
            rollouts_per_shard=5,
            close="auto",
            task=shard_task.NAME,
            params={"salt": random.randrange(10**9), "broken": broken},
            redundancy=random.choice(["hedge", "none", "replicate:2", "parity:2+1"]),
        )
        job = await self.submit(spec)
        await self.send([honest(job, 0) | {"n": 5}])  # it has no ticket
        await self.result(job)

    async def without_the_role(self):
        job = self.new_id()
        await self.rec.call("put", job, new_spec(), role=random.choice(["read", "report", "none"]))
        await self.rec.call("cancel", random.choice(self.hot or [job]), role="read")
        await self.rec.call("get", job, role="none")

    async def flood(self):
        """Far more shards than the cluster admits. No call is repeated, so a refusal must leave no trace."""
        spec = new_spec(shards=10**6, deadline_s=2)
        for _ in range(10):
            await asyncio.gather(
                *(self.rec.once(self.rec.pick(), "put", self.new_id(), spec) for _ in range(6))
            )


def is_valid(report, spec):
    low, high = spec["value_range"]
    return (
        0 <= report["shard"] < spec["shards"]
        and low <= report["estimate"] <= high
        and (report["precision"] is None or report["precision"] > 0)
        and report["n"] >= 1
    )
