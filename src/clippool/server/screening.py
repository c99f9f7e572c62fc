"""Checks the reports of job tokens, and of fleets that serve several teams, before any replica sees them."""

import asyncio

import numpy as np

from clippool.model.errors import ClippoolError
from clippool.model.grants import Grant
from clippool.model.report import RefusalCode, packed
from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.model.tokens import Caller, may_report, why_not_theirs
from clippool.protocol.ingest.validation import NO_SUCH_JOB
from clippool.reducer.jobs import Jobs, id_of, owner_of

MAX_QUICK_CHECKS = 2000  # reports times ranges. For more, numpy is faster
RANGES_AT_ONCE = 16  # other requests wait meanwhile
JOBS_AT_ONCE = 500

Why = tuple[RefusalCode, str]


def passes(jobs: Jobs, caller: Caller, rows: bytes, metrics: tuple[str, ...] = ()) -> bool:
    """Whether a quick look shows that the caller may send all of these reports. If not, ask `refusals`."""
    if not caller.is_screened:
        return True
    words = packed(len(metrics) or 1).size // 8
    keys = set(memoryview(rows).cast("Q")[::words])
    if grant := caller.grant:
        shards = memoryview(rows).cast("I")[2 :: 2 * words].tolist()
        if keys != {key_of(grant.job)} or len(shards) * len(grant.shards) > MAX_QUICK_CHECKS:
            return False
        for one in grant.ranges:
            shards = [shard for shard in shards if shard not in one]
        return not shards
    known = map(jobs.rules.at_hand, keys)
    return all(job and may_report(caller.team, owner_of(job)) for job in known)


async def refusals(jobs: Jobs, caller: Caller, rows: Rows) -> dict[int, Why]:
    """By index, the reports that the caller may not send."""
    if not caller.is_screened:
        return {}
    if caller.grant:
        return dict.fromkeys(await _outside(caller.grant, rows), ("not_assigned", caller.grant.why_not))
    keys, whys = np.unique(rows["job"]).tolist(), list[Why | None]()
    for start in range(0, len(keys), JOBS_AT_ONCE):
        whys += await asyncio.gather(
            *(_why_not(jobs, caller, key) for key in keys[start : start + JOBS_AT_ONCE])
        )
    by_key = dict(zip(keys, whys, strict=True))
    return {index: why for index, key in enumerate(rows["job"].tolist()) if (why := by_key[key])}


async def _outside(grant: Grant, rows: Rows) -> list[int]:
    shards, is_inside = rows["shard"].astype(np.int64), np.zeros(len(rows), bool)
    for number, one in enumerate(grant.ranges, 1):
        is_inside |= (one.start <= shards) & (shards < one.stop) & ((shards - one.start) % one.step == 0)
        if not number % RANGES_AT_ONCE:
            await asyncio.sleep(0)
    outside: list[int] = np.flatnonzero(~is_inside | (rows["job"] != np.uint64(key_of(grant.job)))).tolist()
    return outside


async def _why_not(jobs: Jobs, caller: Caller, key: int) -> Why | None:
    try:
        job = await jobs.rules.get(key)
    except ClippoolError as error:
        return "unavailable", str(error)
    if not job:
        return "unknown_job", NO_SUCH_JOB
    return None if may_report(caller.team, owner_of(job)) else ("not_assigned", why_not_theirs(id_of(job)))
