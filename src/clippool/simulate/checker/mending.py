"""Where two features meet: a `close` and a redo, coverage and metrics, rivals and a `from_job`."""

import asyncio
import os
import random

from clippool.simulate.checker.reruns import reports_of
from clippool.simulate.checker.samples import figures, honest, new_spec
from clippool.simulate.checker.team import Team


async def closed_then_redone(team: Team) -> None:
    """A `close` leaves the job open, and a redo undoes it. The reruns bring it over its minimum.

    One of the two jobs is always held, since on a slow machine an `auto` one may close before it is read.
    """
    closes = "hold", random.choice(["manual", "auto"])
    await asyncio.gather(*(_closed_then_redone(team, close) for close in closes))


async def _closed_then_redone(team: Team, close: str) -> None:
    job = await team.submit(new_spec(shards=20, min_coverage=0.7, close=close))
    await team.send(reports_of(job, range(10)))
    await team.later(0, "close", job, {"generation": 0})
    await team.later(0, "redo", job, {"shards": [[0, 3]], "request": "again"})
    await team.send([*reports_of(job, range(4), 1), *reports_of(job, range(10, 16))])
    await team.later(random.random() * 0.1, "close", job, {"generation": 0})  # a copy that was held up
    await team.rest(random.choice([0.3, 1, 3]))
    await team.rec.call("get", job)
    await team.send(reports_of(job, range(16, random.choice([18, 20]))))
    await team.rec.call("peek", job)
    await team.later(0.3, "close", job, {"generation": 1})
    await team.result(job)


async def banned_and_cleared(team: Team) -> None:
    """An operator changes their mind about a worker, with no nonce. It runs nothing, so no job is redone."""
    worker, verbs = f"{team.prefix}-{os.urandom(4).hex()}", random.sample(["ban", "clear"], 2)
    for verb in (verbs * 2)[: random.choice([2, 3])]:
        await team.rec.call(verb, None, {"worker": worker})


async def with_a_sparse_metric(team: Team) -> None:
    """Every shard has the first metric, and too few or just enough have the second."""
    spec = new_spec(shards=20, min_coverage=0.8, deadline_s=3, value_range=None)
    job, scored = await team.submit(spec | {"metrics": {"pass": {}, "cost": {}}}), random.choice([12, 15, 16])
    names = [["pass", "cost"][: 1 + (shard < scored)] for shard in range(20)]
    metrics = [{name: figures() for name in some} for some in names]
    await team.send(
        [{"job": job, "shard": at, "attempt": 0, "metrics": one} for at, one in enumerate(metrics)]
    )
    await team.later(0, "close", job)
    await team.result(job)


async def with_late_rivals(team: Team) -> None:
    """A backup's report comes late, and then the first attempt's."""
    spec = new_spec(shards=20, min_coverage=0.1, seed=random.randrange(2**32))
    job = await team.submit(spec)
    await team.send(reports_of(job, range(10)))
    await team.later(0, "cancel", job)
    for attempt in random.sample(range(3), 3):
        await team.send([honest(job, shard, attempt) for shard in range(10, 15)])
    heir = await team.submit(spec | {"from_job": job})
    await team.rec.call("close", heir)
    await team.result(heir)
