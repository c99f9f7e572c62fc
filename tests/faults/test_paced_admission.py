"""Real reducers pace a surge that is well inside their limits on open jobs and memory."""

import asyncio

import numpy as np
import pytest

from clippool import AsyncClient, Client, Overloaded, Unavailable
from clippool.node.local import LocalCluster

pytestmark = pytest.mark.integration

JOBS, SHARDS = 120, 40_000


async def submit_all(cluster):
    async with AsyncClient(cluster.urls, cluster.token) as client:

        async def submit(id):
            try:
                await client.submit(id, shards=SHARDS, deadline_s=600, timeout=1.9)  # under Retry-After
            except (Overloaded, Unavailable) as error:
                return error

        return await asyncio.gather(*(submit(f"job-{index}") for index in range(JOBS)))


def test_a_surge_is_refused_in_part_and_then_passes(tmp_path):
    with LocalCluster(tmp_path, reducers=1) as cluster, Client(cluster.urls, cluster.token) as client:
        errors = asyncio.run(submit_all(cluster))
        refused = [index for index, error in enumerate(errors) if isinstance(error, Overloaded)]
        accepted = [index for index, error in enumerate(errors) if error is None]
        assert refused
        assert accepted
        assert all("arriving faster" in str(errors[index]) for index in refused)
        ids = [f"job-{index}" for index in accepted[:3]]
        ids.append(client.submit(f"job-{refused[0]}", shards=SHARDS, deadline_s=600, timeout=60).id)
        with client.reporter("w") as reporter:
            for id in ids:
                reporter.report_many(id, np.arange(SHARDS), np.arange(SHARDS) % 2, 1.0, 20)
        assert [client.job(id).result(timeout=60).coverage for id in ids] == [1] * len(ids)
