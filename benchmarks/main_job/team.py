"""Submits all the jobs at once, waits for them, and then audits each."""

import asyncio
import json
import os
import secrets
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

import clippool
from benchmarks.main_job.options import TASK
from benchmarks.main_job.task import SECONDS, pass_rate

MAX_AUDITORS = 8


async def _evaluate(client, options, t0, number, job_id):
    job = await client.submit(
        job_id,
        task=TASK,
        shards=options.shards_by_job[number],
        rollouts_per_shard=options.rollouts,
        value_range=(0, 1),
        deadline_s=SECONDS,
        params={"job": number, "mean_s": options.mean_s, "t0": t0, "kill_at_s": options.kill_at_s},
    )
    submitted_s = time.time() - t0
    try:
        await job.result(timeout=options.limit_s)
    except clippool.ClippoolError as error:
        return {"submitted": submitted_s, "error": repr(error)}
    return {"submitted": submitted_s, "held": time.time() - t0}


def _audit(options, number, job_id):
    """Each counted score must be the one that its run wrote into its uri, and each rollout count once."""
    with clippool.Client() as client:
        began_at = time.monotonic()
        result, table = client.job(job_id).result(), client.job(job_id).rollouts().to_dict()
        read_s = time.monotonic() - began_at
    rows = zip(table["uri"], table["shard"], table["score"], strict=True)
    scored = [
        (*map(float, uri.split("/")[4:]), shard, score) for uri, shard, score in rows if score is not None
    ]
    its_shard, index, its_score, ended_s, shard, score = np.array(scored).T
    is_once = len(np.unique(its_shard * options.rollouts + index)) == len(scored) == result.rollouts
    rates = np.array([pass_rate(number, one) for one in range(options.shards_by_job[number])])
    standard_error = np.sqrt((rates * (1 - rates)).sum() / options.rollouts) / len(rates)
    return {
        "right": bool(is_once and (its_shard == shard).all() and (its_score == score).all()),
        "z": (result.estimate - rates.mean()) / standard_error * (-1) ** number,  # toward the slow outcome
        "share": len(scored) / len(rates) / options.rollouts,
        "read_s": read_s,
        "last_end": ended_s.max(),
        "redrawn": dict(result.redrawn or {}),
    }


async def _evaluate_all(options, ids, kill_leader):
    async with clippool.AsyncClient(timeout=options.limit_s) as client:
        async with asyncio.timeout(options.limit_s):
            while len((await client.workers()).workers) < options.workers:
                await asyncio.sleep(0.5)
        t0 = time.time()
        outcomes = asyncio.gather(*(_evaluate(client, options, t0, *job) for job in enumerate(ids)))
        if options.kill_at_s:
            await asyncio.sleep(t0 + options.kill_at_s - time.time())
            await asyncio.to_thread(kill_leader)
        return t0, await outcomes


def run(options, kill_leader=None):
    """Returns whether every job was final and right."""
    prefix = secrets.token_hex(4)
    ids = [f"{prefix}-{number}" for number in range(options.jobs)]
    t0, jobs = asyncio.run(_evaluate_all(options, ids, kill_leader))
    final = [number for number, job in enumerate(jobs) if "held" in job]
    print(f"{len(final)} of {options.jobs} jobs were final after {time.time() - t0:.0f} s", flush=True)
    try:
        with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), MAX_AUDITORS)) as pool:
            audits = pool.map(partial(_audit, options), final, [ids[number] for number in final])
            for number, audit in zip(final, audits, strict=True):
                jobs[number] |= audit
    finally:
        (options.out / "team.json").write_text(json.dumps({"t0": t0, "jobs": jobs}))
    return all(job.get("right") for job in jobs)
