"""Closed jobs to store."""

import json

import numpy as np

from clippool.protocol.reports.values import Closed, Reports, row_dtype


def key_of(number):
    return (number + 1) * 0x9E3779B97F4A7C15 % 2**64


def reports_of(number, shards=range(5), metrics=1):
    rows = np.zeros(len(shards), row_dtype(metrics))
    rows["shard"] = list(shards)
    rows["worker"] = [key_of(number % 7 + shard % 3) for shard in shards]
    rows["values"] = np.random.default_rng(number).random((len(rows), metrics, 3))
    return Reports(
        rows.tobytes(), {worker: f"w{worker % 1000}" for worker in rows["worker"].tolist()}, metrics
    )


def job(number, metrics=1):
    """Accepted out of order, and some in the same millisecond."""
    reports = reports_of(number, metrics=metrics)
    summary = {
        "id": f"Job-{number}",
        "status": "final" if number % 4 else "incomplete",
        "labels": {"model": f"m{number % 3}", "run": str(number)},
        "owner": "ann" if number % 5 == 0 else None,
    }
    accepted_ms, workers = 1000 + number - number % 6 * 3, np.unique(reports.array["worker"]).tobytes()
    text = json.dumps(summary).encode()
    return (
        key_of(number),
        Closed(text * 2, text, reports.digest(), accepted_ms, 2000 + number, 1, workers),
        reports,
    )


async def fill(archive, numbers, with_reports=True):
    jobs = [job(number) for number in numbers]
    for at in range(0, len(jobs), 5):
        await archive.put([(k, c, r if with_reports else None) for k, c, r in jobs[at : at + 5]])
