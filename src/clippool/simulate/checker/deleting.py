"""A job that its team deletes, and then tries to read and to make again."""

import asyncio
import os

from clippool.simulate.checker.history import DOOMED
from clippool.simulate.checker.samples import new_spec
from clippool.simulate.checker.team import Team

LATER_READS, READ_EVERY_S = 5, 0.3


async def deleted(team: Team) -> None:
    rec, job, spec = team.rec, f"{team.prefix}-{os.urandom(4).hex()}{DOOMED}", new_spec(shards=5)
    await rec.call("put", job, spec)
    await rec.call("cancel", job)
    await asyncio.gather(rec.call("delete", job), rec.call("get", job))
    team.deleted.append(job)
    for _ in range(LATER_READS):
        await asyncio.gather(rec.once(rec.pick(), "get", job), rec.once(rec.pick(), "put", job, spec))
        await asyncio.sleep(READ_EVERY_S)
