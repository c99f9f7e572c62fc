"""A cold restart, a wiped node and an added node, with millions of rollouts in open jobs."""

import json
import time

import numpy as np

from benchmarks.hard import task
from benchmarks.hard.rig import Rig, now, spread, until
from clippool.simulate.chaos.copies import operate

TINY = "--held 20 --shards 5 --running-shards 100 --calm-s 0"
EACH = 20


def run(held=3, shards=50_000, running_shards=5000, calm_s=5.0):
    def timed(name, wait):
        began = now()
        wait()
        took_s = now() - began
        time.sleep(calm_s)
        print(f"{name}: {took_s:.1f} s. Small jobs:", spread(rig.small_jobs_s(began)))

    def has_its_share():
        view = json.loads(rig.client.call("GET", "/v1/cluster").body)
        return not view["partitions"]["moving"] and view["open_jobs_by_node"].get(cluster.names[-1])

    with Rig() as rig:
        cluster, (numbers, indexes) = rig.cluster, np.divmod(np.arange(shards * EACH), EACH)
        scores, lengths_s = (
            task.score_of(numbers, indexes).astype(float),
            1 + np.random.default_rng().random(len(numbers)),
        )
        options = {"rollouts_per_shard": EACH, "value_range": (0, 1), "deadline_s": 86_400, "close": "hold"}
        jobs = [rig.client.submit(f"held-{number}", shards=shards, **options) for number in range(held)]
        with rig.client.reporter("w", spool=False) as reporter:
            for job in jobs:
                reporter.report_rollouts(job.id, numbers, indexes, scores, seconds=lengths_s)
                reporter.flush()
        rig.start_small_jobs(0.5)
        rig.fleet(20, 64, processes=1)
        rig.submit("running", running_shards, EACH, s=0.6, spread=0.5)
        time.sleep(calm_s)

        cluster.kill(*cluster.names)
        cluster.start(*cluster.names)
        timed("A cold restart", cluster.wait_healthy)
        cluster.wipe(cluster.names[-1])
        cluster.start(cluster.names[-1])
        timed("A wiped node", cluster.wait_healthy)
        operate(cluster.dir, "add").check_returncode()
        cluster.start(cluster.names[-1])
        timed("An added node", lambda: until(has_its_share, every_s=0.25))

        rig.result("running", running_shards, EACH)
        for job in jobs:
            job.close()
            rig.result(job.id, shards, EACH)
