"""Ways to store a job's counted reports, each through the real archive, in turn. See journal/161.

python experiments/report_encodings.py FOLDER
"""

import asyncio
import shutil
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

sys.path.insert(0, str(Path(__file__).parent.parent / "benchmarks"))
from one_archive import BATCH, closed_of, numbered, open_archive, reports_of, size_of

from clippool.storage import archive as archive_module
from clippool.storage.encoding import zstd

encode = msgspec.msgpack.encode


def columns(reports):
    return np.frombuffer(reports.rows, np.uint64).reshape(len(reports.array), -1).T


def without_constants(reports):
    words = np.ascontiguousarray(columns(reports))
    varies = (words != words[:, :1]).any(axis=1)
    return encode((varies.tobytes(), words[:, 0].tobytes(), words[varies].data, reports.names))


def compressed(level, pack):
    compressor = zstd.ZstdCompressor(level)
    return lambda reports: compressor.compress(pack(reports), compressor.FLUSH_FRAME)


def by_column(reports):
    return encode((columns(reports).tobytes(), reports.names))


WAYS = {
    "as they are": encode,
    "constant columns dropped": without_constants,
    "rows, zstd -5": compressed(-5, encode),
    "columns, zstd 1": compressed(1, by_column),
    "columns, zstd -5": compressed(-5, by_column),
    "columns, zstd -50": compressed(-50, by_column),
    "constants dropped, zstd -50": compressed(-50, without_constants),
}


async def main(folder):
    for smooth in False, True:
        samples = [(closed_of(one), one) for one in (reports_of(2000, smooth) for _ in range(BATCH))]
        jobs = [(*numbered(closed, n, 0), reports) for n, (closed, reports) in enumerate(samples * 5)]
        cpu_s, sizes = defaultdict(list), {}
        for _ in range(5):
            for name, archive_module.pack_reports in WAYS.items():
                archive, began = open_archive(folder), time.process_time()
                for at in range(0, len(jobs), BATCH):
                    await archive.put(jobs[at : at + BATCH])
                cpu_s[name].append((time.process_time() - began) / len(jobs))
                sizes[name] = size_of(folder) / len(jobs)
                archive.close()
                shutil.rmtree(folder)
        print("smooth scores" if smooth else "pass or fail")
        for name in WAYS:
            print(f"  {name:<30}{statistics.median(cpu_s[name]) * 1e6:>5.0f} µs{sizes[name] / 1e3:>7.1f} kB")


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
