"""A job whose shards run in sandboxes, each with a job token that its holder tries to misuse."""

import asyncio
import random

from clippool.model.limits import MAX_DEADLINE_S
from clippool.simulate.checker.samples import honest, new_spec
from clippool.simulate.checker.team import Team

SANDBOXES, SHARDS = 4, 50
EXPIRED_AFTER_S = 0.1


async def sandboxed(team: Team) -> None:
    """Every fifth shard is in no token, so any report of one that counted would be plain to see."""
    job, step = await team.submit(new_spec(shards=SHARDS, min_coverage=0.5)), SANDBOXES + 1
    asked = [
        {"shards": [[first, SHARDS - 1, step]], "worker": f"box{first}", "ttl_s": MAX_DEADLINE_S}
        for first in range(SANDBOXES)
    ]
    tokens = (await team.rec.call("token", job, {"tokens": asked})).json["tokens"]

    async def sandbox(first: int, token: str) -> None:
        own = [honest(job, shard) for shard in range(first, SHARDS, step)]
        others = [honest(job, shard) for shard in range(SHARDS) if shard % step != first]
        others += [honest(other, first) for other in team.hot if other != job]
        altered = token[:-1] + ("B" if token.endswith("A") else "A")
        await team.rec.call("report", job, {"worker": "w0", "reports": others}, token=token, wrong="scope")
        await team.rec.call("report", job, {"worker": "w0", "reports": own}, token=altered, wrong="none")
        await team.rec.call(random.choice(["get", "cancel", "close"]), job, token=token, wrong="job_token")
        await team.rec.call("report", None, {"worker": f"box{first}", "reports": own}, token=token)

    await asyncio.gather(*map(sandbox, range(SANDBOXES), tokens))
    brief = await team.rec.call("token", job, {"tokens": [asked[0] | {"worker": "brief", "ttl_s": 0.001}]})
    await asyncio.sleep(EXPIRED_AFTER_S)  # it goes to the node that made it, since clocks may differ
    await team.rec.once(
        brief.node, "report", job, {"reports": []}, token=brief.json["tokens"][0], wrong="time"
    )
    await team.rec.call("close", job)
    await team.result(job)
