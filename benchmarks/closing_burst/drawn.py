"""Jobs whose rollouts are a task's draws."""

from dataclasses import dataclass

import msgspec
import numpy as np
from msgspec.structs import replace

from clippool.model.draws import Draws
from clippool.protocol.job.outcome import conclude
from clippool.protocol.reports.drawn import draws_between

WRITE_BYTES = 2**20
CHECKED_JOBS = 3  # against a close in this process. The others' results are checked by their plain means


@dataclass
class Filled:
    handle: object
    last: Draws | list  # the draws of its last shard, or the call that reports it
    mean: float
    expected: object  # its result, if that is checked


async def fill(client, leader, shape, job_id, rng, is_checked):
    spec = {name: value for name, value in msgspec.to_builtins(shape.spec()).items() if value}
    handle = await client.submit(job_id, **spec | {"deadline_s": 3600})
    await leader.learn(job_id)
    sealed = shape.sealed(rng)
    draws, cut = sealed.reports.draws, (shape.shards - 1) * shape.per_shard
    for part in draws_between(draws, 0, cut).slices(WRITE_BYTES):
        await leader.send(leader.writes({job_id: part}))
    expected = conclude(sealed, 0).job.result if is_checked else None
    last = draws_between(draws, cut, cut + shape.per_shard)
    return Filled(handle, last, np.nanmean(draws.score_matrix[:, 0]), expected)


def ending(leader, jobs):
    """A call that ends these jobs in one turn. A replica that another has sealed meanwhile may refuse."""
    writes = leader.writes({job.handle.id: job.last for job in jobs}, is_over=True)
    return lambda: leader.send(writes, must_be_taken=False)


def check(job, result):
    assert result.coverage == 1 and abs(result.plain_mean - job.mean) < 1e-9
    if job.expected:
        assert replace(result, closed_at=job.expected.closed_at) == job.expected
