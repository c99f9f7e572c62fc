"""What the checks of access cost: on reports, on reads and listings, and in making job tokens.

    python benchmarks/access.py [ROUNDS [SCALE]]  # by default 3 and 1. A scale of 0.1 has a tenth of the load

It starts three nodes with TLS on this machine. The kinds of token take turns, in each of several rounds.
"""

import asyncio
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import psutil
from msgspec.structs import replace

import clippool
from clippool.model.report import packed
from clippool.model.spec import key_of
from clippool.node.local import LocalCluster

ROUNDS = int(sys.argv[1]) if len(sys.argv) > 1 else 3
SCALE = float(sys.argv[2]) if len(sys.argv) > 2 else 1
REPORTERS = max(round(200 * SCALE), 1)
TOKENS, READS = 200 * REPORTERS, max(REPORTERS // 2, 4)
LOADS = {1: 50 * REPORTERS, 100: 2000 * REPORTERS}  # by the reports in a batch: how many in all
KINDS = {"team": "", "other": "", "fleet": "--roles report", "limited fleet": "--teams team,other"}

figures: dict[str, list[str]] = defaultdict(list)


@contextmanager
def timed(cluster: LocalCluster, name: str, count: int) -> Iterator[None]:
    processes = [psutil.Process(pid) for node in cluster.names for pid in cluster.pids(node)]

    def cpu_s() -> float:
        return sum(sum(one.cpu_times()[:2]) for one in processes)

    began, used_s = time.monotonic(), cpu_s()
    yield
    figures[name].append(
        f"{(time.monotonic() - began) / count * 1e6:.1f} ({(cpu_s() - used_s) / count * 1e6:.1f})"
    )


async def run(cluster: LocalCluster, tokens: dict[str, str], number: int) -> None:
    def client_of(token: str) -> clippool.AsyncClient:
        return clippool.AsyncClient(cluster.urls, token, ca=cluster.config.ca)

    async def send(client: clippool.AsyncClient, worker: str, batches: list[bytes]) -> None:
        async with client, client.reporter(worker, spool=False) as reporter:
            for rows in batches:
                reporter.report_records(rows, ())
                await reporter.flush()

    async with client_of(tokens["team"]) as team, client_of(tokens["other"]) as other:
        for size, total in LOADS.items():
            for kind in "team", "fleet", "limited fleet", "job token":
                job = await team.submit(
                    f"{number}-{size}-{kind[:3]}", shards=total, deadline_s=600, close="hold"
                )
                each, key = total // REPORTERS, key_of(job.id)
                shards = {f"w{at}": range(at, at + each) for at in range(0, total, each)}
                made, senders = await job.tokens(shards, ttl_s=600), []
                for worker, own in shards.items():
                    await (client := client_of(tokens.get(kind, made[worker]))).connect()
                    rows = [packed().pack(key, shard, 0, 0, 0, 0, 0.5, 10, 4) for shard in own]
                    senders.append(
                        send(client, worker, [b"".join(rows[at : at + size]) for at in range(0, each, size)])
                    )
                with timed(cluster, f"a report, in batches of {size}, by a {kind}", total):
                    await asyncio.gather(*senders)
                await job.cancel()
                await asyncio.sleep(total / 300_000)  # while it is archived
        job = await team.submit(f"{number}", shards=TOKENS, deadline_s=600, shared_with=["other"])
        with timed(cluster, "a job token, by job.tokens", TOKENS):
            await job.tokens({f"w{shard}": [shard] for shard in range(TOKENS)}, ttl_s=600)
        with timed(cluster, "a job token, by job.token", TOKENS // 20):
            for shard in range(TOKENS // 20):
                await job.token(shards=[shard], worker=f"w{shard}", ttl_s=600)
        await job.cancel()
        async with client_of(cluster.token) as admin:
            for name, client in ("an admin", admin), ("its owner", team), ("another team", other):
                with timed(cluster, f"a read of a closed job, by {name}", READS):
                    for _ in range(READS):
                        await client.job(job.id).status()
                with timed(cluster, f"a listing, by {name}", READS // 4):
                    for _ in range(READS // 4):
                        await client.jobs()


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(folder, reducers=1)
        cluster.config.save(replace(cluster.config.settings, tls=True))
        with cluster:
            add = [sys.executable, "-m", "clippool", "cluster", "token", "add", folder]
            tokens = {
                kind: subprocess.check_output([*add, kind.split()[0], *options.split()], text=True).strip()
                for kind, options in KINDS.items()
            }
            for number in range(ROUNDS):
                asyncio.run(run(cluster, tokens, number))
    print("Microseconds for each, by round: wall time (and the cluster's CPU time)")
    for name, rounds in figures.items():
        print(f"{name:50}", *rounds, sep="  ")


if __name__ == "__main__":
    main()
