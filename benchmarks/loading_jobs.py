"""Prints the CPU time that a new host needs to load a job from its replicas' rows.

python benchmarks/loading_jobs.py [SIZES]  # only that many of the sizes, from the smallest
"""

import gc
import sys
import time
from random import Random
from types import SimpleNamespace

import msgspec
import numpy as np

from clippool.dispatch.so_far import so_far_of
from clippool.model.note import Note
from clippool.model.provenance import Provenance
from clippool.model.rollouts import SCORED, Layout
from clippool.model.spec import FORMAT, Spec, key_of
from clippool.protocol.reports.singles import seen_of
from clippool.protocol.reports.values import Reports
from clippool.scheduler.jobs import saving
from clippool.scheduler.jobs.attempts import Listed
from clippool.scheduler.jobs.checkpoints import Checkpoint
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.loading import Saved

ROLLOUTS, WORKERS = 20, 5_000
# Shards in all, the complete ones, and the running ones.
JOBS = (100, 30, 50), (2_000, 500, 1_000), (50_000, 45_000, 2_000), (50_000, 10_000, 20_000)


def replica_of(spec, complete, running):
    random, layout = np.random.default_rng(0), Layout.of(spec)
    counts = np.append(np.full(complete, ROLLOUTS), random.integers(0, ROLLOUTS, running))
    shards, rollouts = (np.arange(ROLLOUTS) < counts[:, None]).nonzero()
    rows = np.zeros(len(shards), Reports().array.dtype)
    rows["shard"], rows["worker"] = spec.shards + shards * ROLLOUTS + rollouts, 10**6 + shards % WORKERS
    rows["values"][:, 0, 0], rows["values"][:, 0, 2] = random.integers(0, 2, len(rows)), SCORED
    rows["unscored"] = random.lognormal(2.5, 1, len(rows)).astype(np.float32).view(np.uint32)
    names = {10**6 + at: Provenance(f"w{at}", lost=(), teams=("",)) for at in range(WORKERS)}
    checkpoints = {}
    for shard in range(complete, complete + running):
        attempt = Listed(0, 0, f"w{shard % WORKERS}", "run", 0, ROLLOUTS, False, True, (), 1, True)
        checkpoints[shard] = 1, msgspec.msgpack.encode(Checkpoint(key_of("job"), 1, [attempt], []))
    return SimpleNamespace(
        reports=Reports(rows.tobytes(), names, 1),
        seen=np.packbits(seen_of(layout, rows["shard"])).tobytes(),
        note=Note(checkpoints=checkpoints, checkpoints_version=1),
        redos=[],
        age_s=60,
    )


def measure(shards, complete, running):
    spec = Spec(shards, 3600, task="t:f", rollouts_per_shard=ROLLOUTS)
    entry = SimpleNamespace(id="job", spec=spec, stored=SimpleNamespace(format=FORMAT), losses={})
    replica, clock = replica_of(spec, complete, running), time.process_time
    times = [clock()]
    seen = so_far_of(entry, [replica, replica])
    times.append(clock())
    job = TaskJob("job", spec, 0, None, Random(0), 1, clock())
    saved = Saved(*(getattr(seen, name) for name in Saved._fields))
    times += [clock() for _ in saving.read(job, saved, clock)]
    fold_ms, *slices_ms = np.diff([*times, clock()]) * 1000
    assert (len(job.shards.done), len(job.shards.live)) == (complete, running)
    print(
        f"{shards * ROLLOUTS:,} rollouts, {len(replica.reports.array):,} saved, {running:,} running: "
        f"{fold_ms:.1f} ms to fold and {sum(slices_ms):.1f} to load, at most {max(slices_ms):.1f} at once"
    )


if __name__ == "__main__":
    gc.set_threshold(10_000, 0, 2**31 - 1)  # as in a reducer
    for sizes in JOBS[: int(sys.argv[1]) if len(sys.argv) > 1 else None]:
        measure(*sizes)
