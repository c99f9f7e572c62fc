"""Runs this machine's workers, and then saves what they counted."""

import gc
import os
import signal
import subprocess
import tempfile
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import uvloop

from benchmarks.main_job import light
from benchmarks.main_job.options import TASK
from benchmarks.main_job.task import ROWS
from clippool.node.parent_death import CLIPPOOL
from clippool.simulate.processes import allow_many_connections

REPOSITORY = Path(__file__).resolve().parents[2]
SLOWDOWN = 20


def spawn(command, log, **env):
    with open(log, "ab") as out:
        return subprocess.Popen(
            command, env=os.environ | env, cwd=REPOSITORY, stdout=out, stderr=out, start_new_session=True
        )


def _kill(worker):
    with suppress(psutil.Error):
        for process in [top := psutil.Process(worker.pid), *top.children(recursive=True)]:
            with suppress(psutil.Error):
                process.kill()


def _start(name, zone, slowdown, folder, options):
    return spawn(
        [
            *CLIPPOOL,
            "worker",
            "--task",
            TASK,
            f"--concurrency={options.slots}",
            "--name",
            name,
            "--zone",
            zone,
        ],
        options.out / "workers.log",
        BENCH_COUNTS=f"{folder}/{name}",
        BENCH_SLOWDOWN=str(slowdown),
        OPENBLAS_NUM_THREADS="1",
    )


def _run_real(members, options):
    workers, counts = [], Counter()
    with tempfile.TemporaryDirectory() as folder:
        try:
            with suppress(KeyboardInterrupt):
                for member in members:
                    workers.append(_start(*member, folder, options))
                signal.pause()
        finally:
            for worker in workers:
                _kill(worker)
        for path in Path(folder).iterdir():
            counts[path.stem] += np.fromfile(path, np.int32).reshape(ROWS, 2)
    return counts


def run(options):
    part, parts = map(int, options.part.split("/"))
    members = [
        (f"w{number}", f"z{number % 3}", SLOWDOWN if number < options.slow_workers else 1)
        for number in range(part, options.workers, parts)
    ]
    if options.light:
        allow_many_connections()
        gc.disable()  # a full pass would stop the whole fleet, and its draws make no cycles
        counts = uvloop.run(light.run(members, options.slots))
    else:
        counts = _run_real(members, options)
    np.savez_compressed(options.out / f"workers-{part}.npz", **counts)
