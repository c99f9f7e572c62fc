"""Peeks at an open job of a million rollouts with `uri`s, as dashboards' pages do, beside small jobs."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.hard import task
from benchmarks.hard.rig import Rig, now

TINY = "--shards 100"
EACH, BATCH = 20, 20_000


def run(shards=50_000, uri=100, readers=6):
    def timed(name, work):
        span = rig.span()
        found = work()
        print(f"{name}: {span.stop().seconds:.3f} s, and {span.cpu_s:.2f} s of the nodes' CPU")
        return found

    def report(numbers):
        shard, index = np.divmod(numbers, EACH)
        uris = [f"s3://logs/{one}/".ljust(uri, "x") for one in numbers.tolist()] if uri else None
        scores, seconds = task.score_of(shard, index).astype(float), 1 + np.random.rand(len(numbers))
        reporter.report_rollouts("big", shard, index, scores, seconds=seconds, uris=uris)
        reporter.flush()

    with Rig() as rig, rig.client.reporter(worker="w", spool=False) as reporter:
        spec = {"rollouts_per_shard": EACH, "value_range": (0, 1), "deadline_s": 86_400, "close": "hold"}
        job, early = rig.client.submit("big", shards=shards, **spec), (shards - 1) * EACH
        for first in range(0, early, BATCH):
            report(np.arange(first, min(first + BATCH, early)))
        rig.start_small_jobs()
        began = now()
        peeks = [timed("A peek", job.peek), timed("The same, with no new score", job.peek)]
        report(np.arange(early, shards * EACH))
        with ThreadPoolExecutor(readers) as pool:
            name = f"{readers} at once, after new scores"
            peeks += timed(name, lambda: list(pool.map(lambda _: job.peek(), range(readers))))
        if [one.coverage for one in peeks] != [(shards - 1) / shards] * 2 + [1] * readers:
            raise SystemExit(f"a wrong peek among {peeks}")
        if len(timed("All of its rollouts", job.rollouts)) != shards * EACH:
            raise SystemExit("a wrong list of rollouts")
        timed("Its close", lambda: (job.close(), rig.result("big", shards, EACH)))
        timed("One shard's explanation", lambda: job.explain(shards // 2))
        rig.print_small_jobs(began)
