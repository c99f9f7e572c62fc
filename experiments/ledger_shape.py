"""What etcd itself takes to close one job, and 200 from nine connections, by the transaction's shape.

    python experiments/ledger_shape.py

Requests are encoded beforehand, and the shapes take turns. All but the first leave something out that the
service needs, so they bound what a change could gain.
"""

import asyncio
import random
import statistics
import tempfile
import time
from collections import defaultdict

import uvloop
from aetcd import rpc

from clippool.ledger.batch import Batch
from clippool.ledger.members import Member, method_of
from clippool.ledger.store import Txn
from clippool.node.local import LocalCluster

METHOD = method_of(rpc.TxnRequest())[0]
RESULT_BYTES = 1000


def nested(txns):
    batch = Batch()
    for txn in txns:
        batch.add(txn)
    return batch.request


def flat(txns):
    """One guard that fails would fail them all."""
    request = rpc.TxnRequest()
    for part in nested(txns).success[1:]:
        request.compare.extend(part.request_txn.compare)
        request.success.extend(part.request_txn.success)
    return request


def one_guard(txns):
    return [txn._replace(guards=dict([next(iter(txn.guards.items()))])) for txn in txns]


def one_put(txns):
    return [Txn({}, dict([next(iter(txn.puts.items()))])) for txn in txns]


SHAPES = {
    "nested": nested,
    "nested, one guard": lambda txns: nested(one_guard(txns)),
    "flat": flat,
    "flat, one guard": lambda txns: flat(one_guard(txns)),
    "flat, the result alone": lambda txns: flat(one_put(txns)),
    "a fence alone": lambda txns: nested([]),
}


async def closes(member, jobs):
    """Opens that many jobs, and returns the commits that would close them."""
    keys = [random.randbytes(8).hex().encode() for _ in range(jobs)]
    opened = await member.call(nested([Txn({}, {b"o/" + key: bytes(400)}) for key in keys]))
    return [
        Txn(
            {b"o/" + key: opened.header.revision, b"c/" + key: 0},
            {b"c/" + key: bytes(RESULT_BYTES), b"d/%d" % time.time_ns(): bytes(20)},
            [b"o/" + key],
        )
        for key in keys
    ]


async def measure(config, leader):
    members = [Member(leader, config.tls()) for _ in range(9)]
    for senders, jobs, rounds in ((members[:1], 1, 300), (members, 22, 40)):
        times_ms = defaultdict(list)
        for _ in range(rounds):
            for name, shape in SHAPES.items():
                bodies = [shape(await closes(member, jobs)).SerializeToString() for member in senders]
                await asyncio.sleep(random.uniform(0.002, 0.002 * jobs))
                started = time.perf_counter()
                await asyncio.gather(*map(lambda to, body: to.channel.call(METHOD, body), senders, bodies))
                times_ms[name].append((time.perf_counter() - started) * 1e3)
        for name, times in times_ms.items():
            p50, p90 = statistics.median(times), statistics.quantiles(times, n=10)[-1]
            print(f"{len(senders) * jobs:3} closes  {name:24} p50 {p50:6.2f} ms  p90 {p90:6.2f} ms")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder, reducers=1) as up:
        uvloop.run(measure(up.config, up.config.node(up.ledger_leader())))
