"""Rollouts on real workers call a service that takes only so many requests a second, under several limits.

The service saves up a second's worth. The ideal time starts rollouts evenly at its rate.
"""

import asyncio
import fcntl
import json
import time

import clippool
from benchmarks.hard.rig import CLIPPOOL, Rig
from benchmarks.hard.task import check, score_of

TINY = "--rollouts 30 --workers 1 --cases rate"
TASK, EACH = f"{__name__}:call", 2


def _is_taken(path, per_s):
    with open(path, "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        now, seen = time.monotonic(), json.load(file) or {}
        left = min(seen.get("left", per_s) + per_s * (now - seen.get("at", now)), per_s)
        refused = seen.get("refused", 0) + (left < 1)
        file.seek(0), file.truncate()
        json.dump(
            {"first": seen.get("first", now), "at": now, "left": left - (left >= 1), "refused": refused}, file
        )
        return left >= 1


@clippool.rollout
async def call(rollout):
    if not _is_taken(rollout.params["service"], rollout.params["per_s"]):
        raise clippool.RetryLater(1)
    await asyncio.sleep(rollout.params["s"])
    return score_of(rollout.shard, rollout.index)


def run(rollouts=400, per_s=20.0, seconds=0.5, workers=2, slots=32, cases="none cap rate high-rate"):
    limits = {
        "cap": {"max_running": workers * slots},
        "rate": {"per_s": per_s},
        "high-rate": {"per_s": 3 * per_s},
    }
    with Rig() as rig:
        for number in range(workers):
            rig.spawn(*CLIPPOOL, "worker", "--task", TASK, "--name", f"w{number}", "--concurrency", slots)
        rig.wait_for_workers(workers)
        for case in cases.split():
            (service := rig.folder / case).write_text("null")
            spec = {
                "shards": rollouts // EACH,
                "rollouts_per_shard": EACH,
                "min_coverage": 1,
                "deadline_s": 600,
            }
            if case in limits:
                rig.client.set_limit(case, **limits[case])
                spec["limits"] = [case]
            params = {"service": str(service), "per_s": per_s, "s": seconds}
            check(rig.client.submit(case, task=TASK, params=params, **spec).result(600), spec["shards"], EACH)
            seen = json.loads(service.read_text())
            times = (time.monotonic() - seen["first"]) / (rollouts / per_s + seconds)
            print(
                f"{limits.get(case, 'No limit')}: {seen['refused']:,} refused, in {times:.2f} times the ideal"
            )
