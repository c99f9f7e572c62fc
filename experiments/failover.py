"""What a client does about silence: ping and then move (ours), against resending after a fixed time.

Thirty clients report to three real nodes. One node is paused, which calls for a quick move; or all are, as
in a stall under load, where every resend only adds to the work; or all stutter, each in its own time.

    python experiments/failover.py
"""

import asyncio
import random
import tempfile
import time

import numpy as np

import clippool
from clippool.client.transport.channel import PING_TIMEOUT_S, Channel
from clippool.model.errors import Unavailable
from clippool.node.local import LocalCluster

CLIENTS = 30
RUNS = 3
STALL_S = 2


class FixedTimeout(Channel):
    """Closes the connection when a request is older than `timeout_s`. That sends it to the next node."""

    timeout_s = 0.25

    def _check_on(self, link, overdue):
        if any(self._ticker.now - request.sent_at > self.timeout_s for request in overdue):
            link.close(Unavailable("timed out"))


class LongTimeout(FixedTimeout):
    timeout_s = 3


class FixedPatience(Channel):
    """Learns nothing from slow pings."""

    def _ping_timeout_s(self):
        return PING_TIMEOUT_S


placed = []
place = Channel._place
Channel._place = lambda channel, request: (placed.append(request), place(channel, request))


async def trial(cluster, policy, paused, job):
    """The longest wait for a receipt, and how often a batch was handed to a connection, on average."""
    clients = [clippool.AsyncClient(cluster.urls, cluster.token) for _ in range(CLIENTS)]
    for client in clients:
        client._channel.__class__ = policy
        await client.connect()
    await clients[0].submit(job, shards=1000, deadline_s=60, close="manual")
    reporters = [client.reporter() for client in clients]
    cluster.pause(*paused)
    placed.clear()
    started = time.monotonic()
    for shard, reporter in enumerate(reporters):
        reporter.report(job, shard, 0.5, 10, 20)
    if len(paused) > 1:
        asyncio.get_running_loop().call_later(STALL_S, cluster.resume, *paused)
    await asyncio.gather(*(client.close() for client in clients))
    waited_s = time.monotonic() - started
    cluster.resume(*paused)
    return waited_s, len(placed) / CLIENTS


async def stutter(cluster, name):
    while True:
        cluster.pause(name)
        try:
            await asyncio.sleep(random.uniform(0.05, 0.15))
        finally:
            cluster.resume(name)
        await asyncio.sleep(random.uniform(0.02, 0.05))


async def busy_trial(cluster, policy, job):
    """Sends for each batch, while every node stops for 50 to 150 ms at a time."""
    clients = [clippool.AsyncClient(cluster.urls, cluster.token) for _ in range(CLIENTS)]
    for client in clients:
        client._channel.__class__ = policy
        await client.connect()
    await clients[0].submit(job, shards=10_000, deadline_s=60, close="manual")
    reporters = [client.reporter() for client in clients]
    stutters = [asyncio.create_task(stutter(cluster, name)) for name in cluster.names]
    placed.clear()
    for shard in range(3000):
        reporters[shard % CLIENTS].report(job, shard, 0.5, 10, 20)
        await asyncio.sleep(0.003)
    await asyncio.gather(*(client.close() for client in clients))
    for task in stutters:
        task.cancel()
    return round(len(placed) / len(set(placed)), 2)


def main():
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, reducers=1) as cluster:
        for fault, paused in [("one paused", cluster.names[:1]), (f"all paused {STALL_S} s", cluster.names)]:
            for policy in (Channel, FixedTimeout, LongTimeout):
                runs = []
                for _ in range(RUNS):
                    runs.append(asyncio.run(trial(cluster, policy, paused, f"job-{time.time_ns()}")))
                    time.sleep(1)
                    cluster.wait_healthy()
                waits_s, sends = np.round(runs, 2).T
                print(f"{fault:<16}{policy.__name__:<14}longest wait {waits_s} s, sends a batch {sends}")
        for policy in (Channel, FixedPatience, FixedTimeout):
            sends = [asyncio.run(busy_trial(cluster, policy, f"job-{time.time_ns()}")) for _ in range(RUNS)]
            print(f"{'all stutter':<16}{policy.__name__:<14}sends a batch {sends}")


if __name__ == "__main__":
    main()
