"""Jobs whose rollouts a team reports. Each has its length and a uri, and one in fifty was preempted once."""

import numpy as np

import clippool

SHARDS, PER_SHARD = 2000, 20


def scores_of(jobs):
    random = np.random.default_rng(0)
    return random.random((jobs, SHARDS, PER_SHARD)) < random.beta(0.6, 0.6, (SHARDS, 1))


def uri_of(job_id, shard, rollout):
    return f"s3://transcripts/{job_id}/{shard}/{rollout}.json"


def report(reporter, job_id, scores, shards, is_whole):
    if is_whole:
        for shard in shards:
            reporter.report_scores(job_id, shard, scores[shard].astype(float).tolist())
        return
    random = np.random.default_rng()
    shard, rollout = np.repeat(shards, PER_SHARD), np.tile(np.arange(PER_SHARD), len(shards))
    reporter.report_rollouts(
        job_id,
        shard,
        rollout,
        scores[shard, rollout].astype(float),
        uris=[uri_of(job_id, *at) for at in zip(shard.tolist(), rollout.tolist(), strict=True)],
        seconds=random.lognormal(4, 0.7, len(shard)),
        lost=[[("preempted", 1 + 3000 * x)] * (x < 0.02) for x in random.random(len(shard)).tolist()],
    )


def work(urls, token, ids, workers, is_whole):
    """These workers report their shares of all but the last shard."""
    scores = scores_of(len(ids))
    with clippool.Client(urls, token) as client:
        for worker in workers:
            with client.reporter(f"w{worker}", spool=False) as reporter:
                for job_id, own in zip(ids, scores, strict=True):
                    report(reporter, job_id, own, list(range(worker, SHARDS - 1, workers.stop)), is_whole)
