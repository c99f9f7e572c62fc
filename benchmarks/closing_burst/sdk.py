"""Jobs whose rollouts a team reports. Each has its length and a uri, and one in fifty was preempted once."""

import asyncio
from operator import methodcaller

import numpy as np

import clippool

PER_SHARD = 20


def scores_of(jobs, shards):
    random = np.random.default_rng(0)
    return random.random((jobs, shards, PER_SHARD)) < random.beta(0.6, 0.6, (shards, 1))


def uri_of(job_id, shard, rollout):
    return f"s3://transcripts/{job_id}/{shard}/{rollout}.json"


def reports(job_id, scores, shards, is_whole):
    """The calls that send these shards, each of which takes a reporter."""
    if is_whole:
        return [methodcaller("report_scores", job_id, at, scores[at].astype(float).tolist()) for at in shards]
    random = np.random.default_rng()
    shard, rollout = np.repeat(shards, PER_SHARD), np.tile(np.arange(PER_SHARD), len(shards))
    more = {
        "uris": [uri_of(job_id, *at) for at in zip(shard.tolist(), rollout.tolist(), strict=True)],
        "seconds": random.lognormal(4, 0.7, len(shard)),
        "lost": [[("preempted", 1 + 3000 * x)] * (x < 0.02) for x in random.random(len(shard)).tolist()],
    }
    return [
        methodcaller("report_rollouts", job_id, shard, rollout, scores[shard, rollout].astype(float), **more)
    ]


def work(urls, token, ids, shards, is_whole, workers):
    """These workers report their shares of all but the last shard."""

    async def send():  # in a child process, a plain reporter would wait for each report
        async with clippool.AsyncClient(urls, token) as client:
            for worker in workers:
                async with client.reporter(f"w{worker}", spool=False) as reporter:
                    for job_id, own in zip(ids, scores, strict=True):
                        for call in reports(job_id, own, range(worker, shards - 1, workers.stop), is_whole):
                            call(reporter)
                        await reporter.flush()

    scores = scores_of(len(ids), shards)
    asyncio.run(send())
