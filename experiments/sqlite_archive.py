"""The archive that was not chosen: SQLite, with a checksum on each value. See journal/160.

python experiments/sqlite_archive.py FOLDER [JOBS]

It times the same work as benchmarks/one_archive.py, with indexes for listing and for labels. Then it flips
single bits in the pages that lead to the values, and counts the flips that make a stored job look absent.
"""

import json
import random
import shutil
import sqlite3
import sys
import time
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "benchmarks"))
from one_archive import BATCH, closed_of, numbered, reports_of, size_of

from clippool.storage.encoding import pack_closed, pack_reports
from clippool.storage.folder import verified, with_checksum

PAGE_BYTES = 4096
SCHEMA = """
PRAGMA auto_vacuum = INCREMENTAL; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
CREATE TABLE jobs (key INTEGER UNIQUE, accepted_ms INTEGER, closed BLOB);
CREATE INDEX by_time ON jobs (accepted_ms, key);
CREATE TABLE terms (term, accepted_ms, key, PRIMARY KEY (term, accepted_ms, key)) WITHOUT ROWID;
CREATE TABLE counted (key INTEGER UNIQUE, reports BLOB);
"""


def put(db, jobs, reports=None):
    with db:
        for key, closed in jobs:
            key, summary = key - 2**63, json.loads(closed.summary_json)
            row = key, closed.accepted_ms, with_checksum(pack_closed(closed))
            db.execute("INSERT INTO jobs VALUES (?, ?, ?)", row)
            terms = [summary["status"], summary["owner"], *map("=".join, summary["labels"].items())]
            db.executemany("INSERT INTO terms VALUES (?, ?, ?)", [(term, row[1], key) for term in terms])
            if reports:
                db.execute("INSERT INTO counted VALUES (?, ?)", [key, with_checksum(pack_reports(reports))])


def lookup(db, key):
    return db.execute("SELECT CAST(closed AS BLOB) FROM jobs WHERE key = ?", [key - 2**63]).fetchone()


def timed(name, count, work):
    began, cpu_s = time.perf_counter(), time.process_time()
    work()
    each = (time.perf_counter() - began) / count * 1e6, (time.process_time() - cpu_s) / count * 1e6
    print(f"{name}: {each[0]:.1f} µs each, {each[1]:.1f} of CPU", flush=True)


def speed(path, jobs, template, reports):
    def fill(first, end, batch, reports=None):
        for at in range(first, end, batch):
            put(db, [numbered(template, n, n) for n in range(at, min(at + batch, end))], reports)

    with closing(sqlite3.connect(path)) as db:
        db.executescript(SCHEMA)
        timed("fill", jobs, lambda: fill(0, jobs, 1024))
        print(f"a result takes {size_of(path.parent) / jobs:,.0f} bytes")
        timed("put with reports", 3000, lambda: fill(jobs, jobs + 3000, BATCH, reports))
        keys = [random.getrandbits(64) for _ in range(20_000)]
        timed("lookup, absent", len(keys), lambda: [lookup(db, key) for key in keys])


def flips(path, template):
    jobs = [numbered(template, n, n) for n in range(1000)]
    with closing(sqlite3.connect(path)) as db:
        db.executescript(SCHEMA)
        put(db, jobs)
        query = "SELECT pageno FROM dbstat WHERE name = 'sqlite_autoindex_jobs_1'"
        pages = [page for (page,) in db.execute(query)]
    good, silent, tries = path.read_bytes(), 0, 300
    for _ in range(tries):
        data = bytearray(good)
        data[(random.choice(pages) - 1) * PAGE_BYTES + random.randrange(PAGE_BYTES)] ^= 1 << random.randrange(
            8
        )
        path.write_bytes(data)
        try:
            with closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as db:
                found = [lookup(db, key) for key, _ in jobs]
        except sqlite3.DatabaseError:
            continue
        silent += None in found and all(verified(row[0]) for row in found if row)
    print(f"{silent} of {tries} flips in the key's index made a job absent, with no error")


if __name__ == "__main__":
    random.seed(0)
    folder, sample = Path(sys.argv[1]), reports_of(2000)
    folder.mkdir(parents=True)
    speed(folder / "many.db", int([*sys.argv, "1000000"][2]), closed_of(sample), sample)
    flips(folder / "few.db", closed_of(sample))
    shutil.rmtree(folder)
