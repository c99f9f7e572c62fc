"""What the workers' record does for intervals, `compare` and goals, and what it costs sound fleets.

python -m benchmarks.record pairs|waves|sound|mending|cost [SEEDS] [FIRST_SEED] [CASE ...]
"""

import sys
import time
from dataclasses import replace
from functools import partial
from multiprocessing import Pool
from os import sched_getaffinity

import numpy as np

from clippool.record.fleet import FleetRecord
from clippool.record.tally import added, tally_of
from tests.pooling.worlds import holds
from tests.record.fleets import Lab, compared, stopped

UNIFORM, EASY, MID = (1, 1), (14, 6), (12, 8)
# The tasks' pass rates, shards, rollouts, workers, the share that is off, and the passes that those keep.
PAIRS = {
    "a tenth keep 80%, tasks vary": (UNIFORM, 2000, 20, 600, 0.1, 0.8),
    "a fifth keep 75%, tasks vary": (UNIFORM, 2000, 20, 600, 0.2, 0.75),
    "two fifths keep 75%": (EASY, 2000, 20, 600, 0.4, 0.75),
    "single rollouts, in both jobs": (MID, 1000, 1, 100, 0.1, 0.4),
    "a tenth keep 80%, in the baseline": (MID, 1000, 20, 300, 0.1, 0.8),
    "two of 20 keep 85%, tasks vary": (UNIFORM, 500, 5, 20, 0.1, 0.85),
    "sound, tasks vary": (UNIFORM, 2000, 20, 600, 0, 1),
}
RECORD_JOBS = 50


def pair(case, seed, ways=("none", "ignored", "avoided")):
    """The true difference is 0. Each figure is whether the interval holds that, and its width."""
    shape, shards, n, workers, share, kept = PAIRS[case]
    lab = Lab(seed, workers, shards, n, shape)
    lab.keeps[: round(share * workers)] = kept
    sound, faulty = np.ones(workers), lab.keeps.copy()
    first, second = (faulty, sound) if "baseline" in case else (sound, faulty)
    if "both" in case:  # another tenth passes too often, and each job has one of the two faults
        lab.keeps[-round(share * workers) :] = first[-round(share * workers) :] = 1.4
    lab.run(RECORD_JOBS)
    rates = lab.tasks()
    changed = lab.rng.beta(10 * rates + 1e-9, 10 * (1 - rates) + 1e-9) if "vary" in case else rates
    a, b, avoiding = lab.job(rates, first), lab.job(changed, second), lab.job(changed, second, avoids=True)
    found = {}
    for way in ways:  # with no record, or with one whose advice the team ignores or follows
        run, doubted = avoiding if way == "avoided" else b, () if way == "none" else lab.doubted
        stop = stopped(a, run, doubted).stop
        for kind, ends in ("compare", compared(a, run, doubted).interval), ("goal", stop.interval):
            found[f"{kind}, {way}"] = holds(ends, 0), np.ptp(ends)
    return found


def pairs(seeds, cases):
    for case in cases or PAIRS:
        rows = spread(partial(pair, case), seeds)
        for way in sorted(rows[0]):
            covers, width = np.mean([row[way] for row in rows], axis=0)
            print(f"{case} | {way} | covers {covers:.1%} | width {width:.4f}", flush=True)


WAVES = {"half": (0.5, 0), "a quarter": (0.25, 0), "half, after 100 sound jobs": (0.5, 100), "sound": (0, 0)}


def wave(case, seed):
    """200 jobs in a row, in which a tenth of 600 workers are off by that many deviations."""
    (shift, sound_jobs), lab, rows = WAVES[case], Lab(seed), []
    lab.run(sound_jobs)
    for _ in range(200):
        run = lab.job()
        run = replace(run, x=lab.rng.standard_normal(2000) + shift * (run.worker < 60), precision=run.n / 20)
        results = [lab.pooled(run, doubted) for doubted in ((), lab.doubted)]
        rows.append([figure for one in results for figure in (holds(one.interval, 0), np.ptp(one.interval))])
        lab.add(run)
    return rows


def waves(seeds, cases):
    for case in cases or WAVES:
        rows = np.array(spread(partial(wave, case), seeds))
        text = "{} | covers {:.1%} at {:.4f} wide | with the record {:.1%} at {:.4f} | first ten {:.0%}"
        print(text.format(case, *rows.mean((0, 1)), rows[:, :10, 2].mean()), flush=True)


SOUND = {
    "600 workers": {},
    "8 workers": {"workers": 8, "shards": 200},
    "5,000 workers": {"workers": 5000},
    "single rollouts, 5% pass": {"n": 1, "shape": (1, 19)},
    "the same tasks each time, 600 workers": {"is_fixed": True},
    "the same tasks each time, 100 workers": {"is_fixed": True, "workers": 100},
    "the same tasks each time, 20 workers": {"is_fixed": True, "workers": 20, "shards": 500},
    "the same tasks each time, 5 workers": {"is_fixed": True, "workers": 5, "shards": 100},
}


def sound_fleet(case, seed):
    lab, rows = Lab(seed, **SOUND[case]), []
    for _ in range(10):
        lab.run(30)
        run = lab.job()
        widths = [np.ptp(lab.pooled(run, doubted).interval) for doubted in ((), lab.doubted)]
        rows.append((bool(lab.doubted), len(lab.doubted), widths[1] / widths[0]))
    return np.mean(rows, axis=0)


def sound(seeds, cases):
    for case in cases or SOUND:
        figures = np.mean(spread(partial(sound_fleet, case), seeds), axis=0)
        print(
            "{} | any doubt {:.1%} | doubted {:.2f} | width {:.4f} times".format(case, *figures), flush=True
        )


def mended(avoids, seed):
    """Jobs until 90% of the faulty workers are doubted, and, once mended, until 90% no longer are."""
    lab, jobs = Lab(seed), []
    for kept, is_done in (0.8, lambda count: count >= 54), (1, lambda count: count <= 6):
        lab.keeps[:60], began = kept, lab.jobs
        while not is_done(sum(f"w{one}" in lab.doubted for one in range(60))):
            lab.run(1, avoids)
        jobs.append(lab.jobs - began)
    return jobs


def mending(seeds, _):
    for avoids in False, True:
        found, freed = np.median(spread(partial(mended, avoids), seeds), axis=0)
        print(f"avoided: {avoids} | doubted after {found:.0f} jobs | mended, and free after {freed:.0f}")


def cost(*_):
    for workers in 600, 5000:
        lab, record = Lab(0, workers), FleetRecord()
        runs = [lab.job() for _ in range(200)]
        began = time.process_time()
        tallies = [tally_of(lab.keys[run.worker], run.x) for run in runs]
        tallied = time.process_time()
        for at in range(0, 200, 10):
            record.add(added(tallies[at : at + 10]), str, 0)
        tally_ms, review_ms = (tallied - began) * 5, (time.process_time() - tallied) * 50
        print(f"{workers} workers | tally {tally_ms:.2f} ms | review {review_ms:.1f} ms")


def spread(trial, seeds):
    with Pool(len(sched_getaffinity(0))) as pool:
        return pool.map(trial, seeds)


if __name__ == "__main__":
    count, first = (int(sys.argv[at]) if len(sys.argv) > at else usual for at, usual in ((2, 400), (3, 0)))
    parts = {part.__name__: part for part in (pairs, waves, sound, mending, cost)}
    parts[sys.argv[1]](range(first, first + count), sys.argv[4:])
