"""Brief rollouts, where a worker is far from the nodes, the nodes are far from each other, or disks are slow.

`--case` is near, far-workers, slow-disks or far-nodes. The last needs root.
"""

import asyncio
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from benchmarks.hard import slow_disk
from benchmarks.hard.rig import Rig, now, spread
from clippool.simulate.chaos.sandbox import Sandbox

TINY = "--rollouts 100 --probe-s 0.5"
SLOTS, SECONDS, NODES = 64, 0.1, ("n1", "n2", "n3")


def far_urls(urls, round_trip_s):
    """Of a relay that holds everything for half of that time."""

    async def carry(reader, writer):
        held = asyncio.Queue()

        async def pass_on():
            while (piece := await held.get())[1]:
                await asyncio.sleep(piece[0] - now())
                writer.write(piece[1])
            writer.close()

        passing = asyncio.create_task(pass_on())
        with suppress(OSError):
            while data := await reader.read(2**18):
                held.put_nowait((now() + round_trip_s / 2, data))
        held.put_nowait((0, b""))
        await passing

    async def serve(port, reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    loop, ports = asyncio.new_event_loop(), (int(url.rpartition(":")[2]) for url in urls)
    servers = [
        loop.run_until_complete(asyncio.start_server(partial(serve, port), "127.0.0.1")) for port in ports
    ]
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return ",".join(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers)


def run(case="far-workers", rollouts=6400, round_trip_s=0.06, sync_s=0.03, probe_s=8.0):
    if case not in ("near", "far-workers", "slow-disks", "far-nodes"):
        raise SystemExit(f"no such case: {case}")
    with ExitStack() as stack:
        prefix, sandbox, env = (), None, {}
        if case == "slow-disks":
            (flag := Path(stack.enter_context(tempfile.TemporaryDirectory())) / "slow").touch()
            prefix = slow_disk.prefix(flag, sync_s)
        elif case == "far-nodes":
            sandbox = Sandbox.enter(NODES)
            stack.enter_context(sandbox.zones_apart(dict(zip(NODES, NODES, strict=True)), round_trip_s))
        rig = stack.enter_context(Rig(prefix=prefix, sandbox=sandbox))
        if case == "far-workers":
            env["CLIPPOOL_URL"] = far_urls(rig.cluster.urls, round_trip_s)
        rig.start_small_jobs(**env)
        rig.worker("w", SLOTS, **env)
        rig.wait_for_workers(1, "run")
        began = now()
        time.sleep(probe_s)
        print("Small jobs:", spread(rig.small_jobs_s(began)))
        for each in 10, 1:
            began = now()
            rig.submit(f"each-{each}", rollouts // each, each, s=SECONDS, spread=0.5)
            rig.result(f"each-{each}", rollouts // each, each)
            print(
                f"Shards of {each} took {(now() - began) / (rollouts * SECONDS / SLOTS):.2f} times their work"
            )
