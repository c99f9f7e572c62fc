"""Times one reducer's log by itself, beside the least that a sync can cost.

    python benchmarks/one_log.py FOLDER

Each commit is one frame of reports, and the next starts after a pause. It also runs on release 0.4.
"""

import argparse
import asyncio
import mmap
import os
import shutil
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from clippool.model.rows import report_dtype
from clippool.protocol.messages import Append, encode
from clippool.storage.log import FileLog

JOBS, WORKERS, FRAMES = 500, 1000, 200
KEPT_SEGMENTS = 2


def frames_of(count):
    """A third of the jobs are pass or fail, as in `clippool simulate`."""
    draw = np.random.default_rng(0)
    jobs, workers = (draw.integers(2**63, size=size, dtype=np.uint64) for size in (JOBS, WORKERS))
    for _ in range(FRAMES):
        rows, job = np.zeros(count, report_dtype(1)), draw.integers(JOBS, size=count)
        estimate = np.where(job % 3, draw.random(count), draw.binomial(20, 0.4, count) / 20)
        rows["job"], rows["shard"] = jobs[job], draw.integers(2000, size=count)
        rows["values"][:, 0] = np.stack([estimate, 20 / (estimate + 0.1), np.full(count, 20)], axis=1)
        senders = draw.integers(WORKERS, size=count // 4 + 1)
        names = [f"w{number}" for number in senders]
        yield encode(
            Append(1, 1, (), False, rows.tobytes(), workers[senders].repeat(4)[:count].tobytes(), names)
        )


async def time_log(folder, rows, pause_s, for_s):
    log, frames, waits = FileLog(folder, print), list(frames_of(rows)), []
    if hasattr(log, "use_latest_format"):
        log.use_latest_format()

    async def commit(frame):
        done, at = asyncio.Event(), time.perf_counter()
        log.append(frame)
        log.when_durable(done.set)
        await done.wait()
        waits.append(time.perf_counter() - at)
        if log.segment - log.oldest_segment > KEPT_SEGMENTS:
            log.drop_before(log.segment - KEPT_SEGMENTS)

    for warm in list(frames_of(4000)) * 2:  # past its first segments, as a reducer is after a few seconds
        await commit(warm)
    waits.clear()
    written, cpu_s, until = (
        psutil.Process().io_counters().write_bytes,
        time.process_time(),
        time.time() + for_s,
    )
    while time.time() < until:
        await commit(frames[len(waits) % FRAMES])
        await asyncio.sleep(pause_s)
    cpu_s, written = time.process_time() - cpu_s, psutil.Process().io_counters().write_bytes - written
    p50, p99 = np.percentile(waits, (50, 99)) * 1e6
    print(
        f"{rows:5} rows, {pause_s * 1000:2.0f} ms apart: p50 {p50:.0f} µs, p99 {p99:.0f} µs, "
        f"CPU {cpu_s / len(waits) * 1e6:.0f} µs, {written / len(waits) / rows:.0f} bytes a row"
    )


def time_floor(path, writes=1000):
    path.write_bytes(bytes(writes * 4096))
    descriptor, page = os.open(path, os.O_WRONLY | os.O_DSYNC | os.O_DIRECT), mmap.mmap(-1, 4096)
    os.fsync(descriptor)
    at, cpu_s = time.perf_counter(), time.process_time()
    for number in range(writes):
        os.pwrite(descriptor, page, number * 4096)
    wall_us, cpu_us = (time.perf_counter() - at) / writes * 1e6, (time.process_time() - cpu_s) / writes * 1e6
    print(f"a bare synced write of 4 kB: {wall_us:.0f} µs, CPU {cpu_us:.0f} µs")
    os.close(descriptor)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="made, and deleted afterwards")
    parser.add_argument("--seconds", type=float, default=3, help="for each size")
    options = parser.parse_args()
    options.folder.mkdir()
    try:
        time_floor(options.folder / "floor")
        for rows, pause_s in (20, 0.002), (300, 0.002), (3000, 0.012):
            uvloop.run(time_log(options.folder / str(rows) / "wal", rows, pause_s, options.seconds))
    finally:
        shutil.rmtree(options.folder)


if __name__ == "__main__":
    main()
