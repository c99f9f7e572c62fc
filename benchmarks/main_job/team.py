"""Submits all the jobs at once, waits for them, and then audits each."""

import json
import os
import secrets
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

import numpy as np

import clippool
from benchmarks.main_job.options import TASK
from benchmarks.main_job.task import SECONDS, pass_rate

MAX_AUDITORS = 8


def _evaluate(client, options, t0, number, job_id):
    job = client.submit(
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
        job.result(timeout=options.limit_s)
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


def run(options, kill_leader=None):
    """Returns whether every job was final and right."""
    prefix = secrets.token_hex(4)
    ids = [f"{prefix}-{number}" for number in range(options.jobs)]
    with clippool.Client() as client, ThreadPoolExecutor(options.jobs) as threads:
        give_up_at = time.monotonic() + options.limit_s
        while (found := len(client.workers().workers)) < options.workers:
            if time.monotonic() > give_up_at:
                raise TimeoutError(f"only {found} of {options.workers} workers came")
            time.sleep(0.5)
        t0 = time.time()
        outcomes = threads.map(partial(_evaluate, client, options, t0), range(options.jobs), ids)
        if options.kill_at_s:
            time.sleep(max(t0 + options.kill_at_s - time.time(), 0))
            kill_leader()
        jobs = list(outcomes)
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
