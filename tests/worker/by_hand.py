"""Speaks to a real cluster as a worker would, and runs nothing."""

import asyncio
import time

from clippool.client.fleet_link import FleetLink
from clippool.client.transport.address import Access
from clippool.wire.work import WorkerInfo
from clippool.worker.uplink import Uplink
from tests.worker.crew import TIMEOUT_S

ANSWERS = 5


def orders_for(cluster, token, name, task, **info):
    """All that a worker with this `Hello` is told in its first answers."""

    async def speak():
        uplink, answers = Uplink(WorkerInfo(name, task, "z", form="rollout", **info), 0), []
        link = FleetLink(Access.of(cluster.urls, token, None))

        def hear(answer):
            if read := uplink.read(answer, time.monotonic()):
                answers.append(list(read[0]))

        channel = link.channel(task, hear, lambda: uplink.reset(time.monotonic()))
        linked = asyncio.create_task(link.run())
        while len(answers) < ANSWERS and not (await asyncio.wait([linked], timeout=0.1))[0]:
            for frame in uplink.frames(time.monotonic(), 1):
                channel.send(frame)
        link.close()
        await linked
        return [order for orders in answers for order in orders]

    return asyncio.run(asyncio.wait_for(speak(), TIMEOUT_S))
