"""Runs jobs of the kinds that its arguments name, until its input ends. Any release from 0.4 on can run it.

It prints a line of JSON for each closed job: its id, its body, and the estimates that were saved.
It retries nothing itself, so any error that the SDK raises ends it with a traceback.
"""

import itertools
import json
import os
import random
import sys
import threading
import traceback

import clippool

TASK = "clippool.simulate.task:run_shard"
PATIENCE_S = 90
stop, printing = threading.Event(), threading.Lock()


def send(client, job, shards, worker="w", **options):
    saved = {shard: random.random() for shard in shards}
    with client.reporter(worker) as reporter:
        for shard, estimate in saved.items():
            reporter.report(job.id, shard, estimate, 90, 20, **options)
    return saved


def plain(client, name, shards=200):
    job = client.submit(name, shards=shards, deadline_s=3600, value_range=(0, 1))
    return job, send(client, job, range(0, shards, 2), "even") | send(client, job, range(1, shards, 2), "odd")


def large(client, name):
    return plain(client, name, 20_000)


def with_metrics(client, name):
    groups = {"a": range(30), "b": range(30, 60)}
    job = client.submit(name, shards=60, deadline_s=3600, groups=groups, metrics={"pass": {}, "cost": {}})
    with client.reporter("w") as reporter:
        for shard in range(60):
            reporter.report_scores(name, shard, [{"pass": n % 2, "cost": random.random()} for n in range(9)])
    return job, {}


def redone(client, name):
    job = client.submit(name, shards=40, deadline_s=3600)
    saved = send(client, job, range(20), "good")
    send(client, job, range(20, 30), "bad")
    job.peek(), job.explain(3), client.jobs(limit=5)
    generation = job.redo(workers=["bad"])
    return job, saved | send(client, job, range(20, 40), "good", generation=generation)


def carried_on(client, name):
    first = client.submit(f"{name}-first", shards=30, deadline_s=3600)
    saved = send(client, first, range(10))
    first.cancel()
    job = client.submit(name, shards=30, deadline_s=3600, from_job=first.id)
    return job, saved | send(client, job, range(10, 30))


def closed_by_hand(client, name):
    job = client.submit(name, shards=50, deadline_s=3600, min_coverage=0.5, close="manual")
    saved = send(client, job, range(40))
    job.close()
    return job, saved


def with_task(client, name):
    params = {"metric": ["pass_fail", 0.5], "broken_shards": 0}
    return client.submit(name, shards=12, rollouts_per_shard=3, deadline_s=3600, task=TASK, params=params), {}


def singly(client, name):
    job = client.submit(name, shards=10, rollouts_per_shard=4, deadline_s=60)
    job.extend(deadline_s=3600), job.label({"kind": "singly"})
    with client.reporter("w") as reporter:
        for number in range(40):
            reporter.report_rollout(name, *divmod(number, 4), number % 2, uri=f"logs/{number}")
    return job, dict.fromkeys(range(10), 0.5)


KINDS = ["plain", "large", "with_metrics", "redone", "carried_on", "closed_by_hand", "with_task"]
LATER_KINDS = [*KINDS, "singly"]  # from release 0.10 on


def record(client, job, saved):
    job.result(timeout=PATIENCE_S)
    body = client.call("GET", f"/v1/jobs/{job.id}").body
    with printing:
        print(json.dumps({"id": job.id, "body": bytes(body).decode(), "saved": saved}), flush=True)


def run_lane(kind):
    """One job stays open from start to end, and gets a report in each round."""
    try:
        with clippool.Client() as client:
            prefix = f"{kind.__name__}-{clippool.__version__}"
            lasting, saved = client.submit(f"lasting-{prefix}", shards=5000, deadline_s=3600), {}
            for number in itertools.takewhile(lambda n: n < 4999 and not stop.wait(0.05), itertools.count()):
                record(client, *kind(client, f"{prefix}-{number}"))
                saved |= send(client, lasting, [number])
            record(client, lasting, saved | send(client, lasting, range(len(saved), 5000)))
    except BaseException:
        traceback.print_exc()
        os._exit(1)


if __name__ == "__main__":
    lanes = [threading.Thread(target=run_lane, args=[globals()[kind]]) for kind in sys.argv[1:]]
    for lane in lanes:
        lane.start()
    sys.stdin.read()
    stop.set()
    for lane in lanes:
        lane.join()
