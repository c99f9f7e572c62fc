"""Times one archive by itself: writes, lookups, opening, searches, and the copy to an empty disk.

python benchmarks/one_archive.py FOLDER [JOBS]

It leaves the full archive in FOLDER/many, and uses it again if it is there.
"""

import asyncio
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from clippool.model.note import Note
from clippool.model.spec import Spec, StoredSpec, key_of
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.values import Closed, Entry, Reports, Search, row_dtype
from clippool.storage.archive import DiskArchive
from clippool.storage.repair import Repair

WORKERS = 600
BATCH = 100  # what a reducer archives at once at 400 jobs a second
TEMPLATE_ID = "job-000000000"
rng = np.random.default_rng(0)


def reports_of(shards, smooth=False):
    """Of 20 rollouts each: pass or fail, or else `smooth` scores, which do not compress."""
    names = {
        key_of(name): name for name in (f"gpu-node-{n // 8:03}.rack-4:{31000 + n}" for n in range(WORKERS))
    }
    rows = np.zeros(shards, row_dtype(1))
    rows["shard"], rows["worker"] = np.arange(shards), rng.choice(np.array(list(names), np.uint64), shards)
    means = rng.uniform(0.1, 0.9, shards) if smooth else rng.binomial(18, 0.3, shards) / 20 + 0.05
    rows["values"][:, 0] = np.stack([means, 19 / (means * (1 - means)), np.full(shards, 20)], axis=1)
    return Reports(rows.tobytes(), {key: names[key] for key in np.unique(rows["worker"]).tolist()})


def closed_of(reports):
    shards, labels = len(reports.array), {"model": "model-00", "run": TEMPLATE_ID}
    spec = Spec(shards=shards, deadline_s=600, value_range=(0, 1), labels=labels, seed=1)
    entry = Entry(TEMPLATE_ID, StoredSpec.of(spec), 0, 1, "team-0")
    return conclude(Sealed(entry, reports, reports.digest(), [], Note(), "all_shards", True), 0)


def numbered(template, number, at_ms):
    """Another job like `template`. Its fleet of 20 workers is replaced every 5,000 jobs."""
    name = f"job-{number:09}"
    body, summary = (
        text.replace(TEMPLATE_ID.encode(), name.encode())
        .replace(b"model-00", b"model-%02d" % (number % 50))
        .replace(b"team-0", b"team-%d" % (number % 7))
        for text in (template.body, template.summary_json)
    )
    workers = np.arange(number // 5000 * 20, number // 5000 * 20 + 20, dtype=np.uint64).tobytes()
    return key_of(name), Closed(body, summary, template.digest, at_ms, at_ms, number, workers)


async def fill(archive, jobs, last_ms):
    """Results of 2,000 shards, a millisecond apart, with no reports."""
    template = closed_of(reports_of(2000))
    for first in range(len(archive), jobs, 4096):
        numbers = range(first, min(first + 4096, jobs))
        await archive.put([(*numbered(template, n, last_ms - jobs + n), None) for n in numbers])


def size_of(folder):
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


def open_archive(folder):
    return DiskArchive(folder, lambda: sys.exit("the archive is damaged"))


async def time_puts(folder, smooth, jobs):
    samples = [(closed_of(reports), reports) for reports in (reports_of(2000, smooth) for _ in range(BATCH))]
    count = min(jobs // BATCH + 1, 30)
    batches = [
        [(*numbered(c, n * BATCH + at, 0), r) for at, (c, r) in enumerate(samples)] for n in range(count)
    ]
    archive, lags_s = open_archive(folder), [0.0]

    async def watch_loop():
        while True:
            began = time.perf_counter()
            await asyncio.sleep(0.002)
            lags_s.append(time.perf_counter() - began - 0.002)

    watching, began, cpu_s = asyncio.create_task(watch_loop()), time.perf_counter(), time.process_time()
    loop_cpu_s = time.thread_time()
    for batch in batches:
        await archive.put(batch)
    cpu_s = time.process_time() - cpu_s - (time.thread_time() - loop_cpu_s)
    watching.cancel()
    jobs = len(archive)
    print(
        f"put, {'smooth' if smooth else 'pass or fail'}: {jobs / (time.perf_counter() - began):,.0f} jobs/s, "
        f"{cpu_s / jobs * 1e6:.0f} µs of CPU and {size_of(folder) / jobs / 1e3:.1f} kB a job, "
        f"loop lag p99 {np.quantile(lags_s, 0.99) * 1e3:.1f} ms"
    )
    rows = samples[0][1].array[:20]
    ones = [Reports(row.tobytes(), {int(row["worker"]): "gpu-node-1"}) for row in rows]
    late = [LateRows.of(key, 0, one) for one in ones for batch in batches for key, _, _ in batch]
    cpu_s = time.process_time()
    for at in range(0, len(late), 1000):
        await archive.put_late(late[at : at + 1000])
    print(f"  late reports, one at a time: {(time.process_time() - cpu_s) / len(late) * 1e6:.1f} µs each")
    await archive.expire(1)
    print(f"  after expiry: {size_of(folder) / jobs / 1e3:.2f} kB a job")
    archive.close()
    shutil.rmtree(folder)


async def time_reads(folder):
    began = time.perf_counter()
    archive = open_archive(folder)
    jobs, peak_mb = (
        len(archive),
        int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) / 1e3,
    )
    print(f"{jobs:,} jobs: open in {time.perf_counter() - began:.2f} s, peak memory {peak_mb:.0f} MB")
    for name, prefix in ("absent", "new"), ("present", "job"):
        keys = [key_of(f"{prefix}-{number:09}") for number in rng.integers(jobs, size=20_000)]
        began = time.perf_counter()
        assert all(bool(archive.lookup(key)) == (name == "present") for key in keys)
        print(f"  lookup, {name}: {(time.perf_counter() - began) / len(keys) * 1e6:.1f} µs")
    searches = {
        "newest": {},
        "a page in the middle": {"until_ms": 10**12 - jobs // 2},
        "common label": {"labels": {"model": "model-07"}},
        "label of the oldest job": {"labels": {"run": "job-000000000"}},
        "status that none has": {"status": "incomplete"},
        "owner": {"owner": "team-3"},
        "worker of the oldest jobs": {"workers": [5]},
        "part of a name, everywhere": {"text": "777"},
        "part of a name, nowhere": {"text": "refusals"},
    }
    for name, fields in searches.items():
        times_s = []
        for _ in range(3):
            began = time.perf_counter()
            found = (await archive.search(Search(50, **fields))).jobs
            times_s.append(time.perf_counter() - began)
        print(f"  search, {name}: {len(found)} in {statistics.median(times_s) * 1e3:.1f} ms")


async def time_copy(donor, folder):
    archive, giver = open_archive(folder), Repair(donor, None)
    repair = Repair(archive, lambda _, body: giver.answer(body))
    for name in "copy to an empty disk", "compare when equal":
        began, cpu_s = time.perf_counter(), time.process_time()
        await repair.copy_jobs("donor", range(1024))
        print(f"  {name}: {time.perf_counter() - began:.2f} s, {time.process_time() - cpu_s:.2f} s of CPU")
    assert len(archive) == len(donor)
    archive.close()
    shutil.rmtree(folder)


async def main(folder, jobs):
    sys.setswitchinterval(0.0002)  # as in a reducer
    for smooth in False, True:
        await time_puts(folder / "puts", smooth, jobs)
    archive = open_archive(folder / "many")
    await fill(archive, jobs, 10**12)
    print(f"a result takes {size_of(folder / 'many') / jobs:,.0f} bytes", flush=True)
    subprocess.run([sys.executable, __file__, folder, "read"], check=True)
    await time_copy(archive, folder / "copy")


if __name__ == "__main__":
    where, what = Path(sys.argv[1]), [*sys.argv, "1000000"][2]
    asyncio.run(time_reads(where / "many") if what == "read" else main(where, int(what)))
