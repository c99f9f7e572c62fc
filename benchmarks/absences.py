"""What a restart costs while another node is down, on real processes: `absences.py SCENARIO`.

Each node has a network of its own, and one that is down drops packets, as a machine that is off does. Ten
small jobs a second run throughout. Each line gives the time until the restarted node listens, which is its
own start, and the longest job. "Waits" means that the node or the jobs were still stopped after 20 s.
"""

import asyncio
import logging
import os
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

from clippool.client import AsyncClient
from clippool.node.local import LocalCluster
from clippool.simulate.chaos.sandbox import CLIENTS, Sandbox

PATIENCE_S, MINUTE_S, MOMENT_S = 20, 60, 3
now = time.monotonic


class Trial:
    def __init__(self, cluster, sandbox):
        self.cluster, self.sandbox, self.jobs, self.off = cluster, sandbox, [], []
        threading.Thread(target=lambda: asyncio.run(self._load()), daemon=True).start()
        time.sleep(MOMENT_S)

    async def _load(self):
        async def job(name, times):
            handle = await client.submit(name, shards=1, deadline_s=600)
            out.report(name, 0, 0.5, 10, 20)
            assert (await handle.result(timeout=300)).coverage == 1
            times.append(now())

        cluster, ca = self.cluster, str(self.cluster.config.ca)
        async with (
            AsyncClient(",".join(cluster.urls), cluster.token, ca=ca, timeout=300) as client,
            client.reporter("w") as out,
            asyncio.TaskGroup() as group,
        ):
            while True:
                self.jobs.append([now()])
                group.create_task(job(f"job-{len(self.jobs)}", self.jobs[-1]))
                await asyncio.sleep(0.1)

    def lose(self, names, for_s):
        self.off += names
        self.cluster.power_off(*names)
        self.sandbox.drop([*self.cluster.names, CLIENTS], names, 100)
        time.sleep(for_s)

    def restart(self, how, names, also_lost=()):
        began = now()
        getattr(self.cluster, how)(*names, *also_lost)
        if also_lost:
            self.lose(list(also_lost), 0)
        self.cluster.start(*names)
        while any("Errno" in (self.cluster.trouble(name) or "") for name in names):
            time.sleep(0.05)
        self.tell(f"{how} {','.join(names)}: own start {now() - began:.1f} s", began, names)

    def tell(self, what, began, names):
        healthy_at = None
        while now() < began + PATIENCE_S:
            if not healthy_at and not any(map(self.cluster.trouble, names)):
                healthy_at = now()
            met = [times for times in self.jobs if began - 0.5 < times[0] < (healthy_at or now()) + 1]
            if healthy_at and now() > healthy_at + 1 and all(len(times) == 2 for times in met):
                longest_s = max(end - start for start, end in met)
                print(
                    f"{what}, longest job {longest_s:.1f} s, healthy {healthy_at - began:.1f} s", flush=True
                )
                return time.sleep(MOMENT_S)
            time.sleep(0.1)
        print(f"{what}, waits", flush=True)

    def bring_back(self):
        self.sandbox.heal()
        self.cluster.start(*self.off)
        self.tell(f"  back {','.join(self.off)}", now(), self.cluster.names)
        self.off = []


def a_moment(trial):
    trial.lose(["n3"], MOMENT_S)
    for how in "stop", "kill", "power_off":
        trial.restart(how, ["n2"])


def a_minute(trial):
    trial.lose(["n3"], MINUTE_S)
    for how in "power_off", "stop", "kill":
        trial.restart(how, ["n2"])
    trial.restart("power_off", ["n1"])
    trial.restart("power_off", ["n1", "n2"])


def two_at_once(trial):
    trial.restart("kill", ["n2"], ["n3"])
    trial.bring_back()
    trial.restart("power_off", ["n2"], ["n3"])


def all_at_once(trial):
    *others, last = trial.cluster.names
    trial.restart("kill", others, [last])
    trial.bring_back()
    trial.restart("power_off", others, [last])


def spare(trial):
    trial.lose(["n3"], MINUTE_S)
    trial.restart("stop", ["n2"])
    os.kill(trial.cluster.reducer_pids("n4")[0], signal.SIGKILL)
    time.sleep(0.1)
    trial.tell("a reducer of n4 crashes", now() - 0.1, ["n4"])
    trial.restart("power_off", ["n2"])
    trial.restart("power_off", ["n1", "n2", "n4", "n5"])


def zone(trial):
    trial.lose(trial.cluster.names_in("c"), MINUTE_S)
    for how, names in ("power_off", ["n4"]), ("kill", ["n4"]), ("power_off", ["n2"]):
        trial.restart(how, names)


def long_cut(trial):
    """What a fence costs: a node that was cut off returns just as another dies."""
    for cut_s in 35, MINUTE_S:
        trial.sandbox.drop(["n2", "n3"], ["n1"])
        trial.sandbox.drop(["n1"], ["n2", "n3"])
        time.sleep(cut_s)
        trial.cluster.kill("n2")
        began = now()
        trial.sandbox.heal()
        trial.tell(f"n1 is back after {cut_s} s, and n2 is killed", began, ["n1"])
        trial.off.append("n2")
        trial.bring_back()


SCENARIOS = {
    "long-cut": (long_cut, 3, {}),
    "a-moment": (a_moment, 3, {}),
    "a-minute": (a_minute, 3, {}),
    "two-at-once": (two_at_once, 3, {}),
    "all-at-once": (all_at_once, 3, {}),
    "all-of-five": (all_at_once, 5, {}),
    "all-of-five-replicas": (all_at_once, 5, {"ledger_members": 5}),
    "spare": (spare, 5, {}),
    "five-replicas": (spare, 5, {"ledger_members": 5}),
    "zone": (zone, 9, {"zones": "aaabbbccc"}),
}


def main(name):
    scenario, nodes, options = SCENARIOS[name]
    logging.disable(logging.WARNING)
    sandbox = Sandbox.enter([f"n{index + 1}" for index in range(nodes)])
    placed = {"hosts": [*sandbox.addresses.values()], "prefix": sandbox.prefix}
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder, "cluster"), reducers=1, **placed, **options) as cluster,
    ):
        scenario(trial := Trial(cluster, sandbox))
        trial.bring_back()


if __name__ == "__main__":
    main(sys.argv[1])
