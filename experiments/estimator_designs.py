"""Estimator designs that lost, and ours with one part taken out, on the jobs that tell them apart.

python -m experiments.estimator_designs [TRIALS]

Prints each one's root-mean-square error over that of the plain mean of the same jobs with no lie.
"""

import sys
from multiprocessing import Pool
from unittest.mock import patch

import numpy as np

import clippool
from benchmarks.calibration.attacks import shifted
from benchmarks.calibration.trials import Cell, rms
from clippool.pooling import precision, trust

# family, workers, and the shift in standard deviations of the tenth of them that lie
JOBS = [
    ("pass 10.0%", 600, 0),
    ("lognormal 1.5", 600, 0),
    ("5% hard tasks", 600, 0),
    ("noise 10x", 600, 0),
    ("noise 10x, skew 0.6", 600, 0),
    ("gaussian", 600, 7),
    ("lognormal 1", 600, 12),
    ("gaussian", 10, 1),
]


def textbook(x, p, n, workers):
    """Precisions capped at 5 medians, and Huber weights at 3 MAD-sigmas."""
    p = np.minimum(p, 1e12)
    distances = np.abs(x - np.median(x))
    limit = 3 * 1.4826 * np.median(distances) or np.inf
    return np.average(x, weights=np.minimum(p, 5 * np.median(p)) / np.maximum(distances / limit, 1))


def mad_cut(x, p, n, workers):
    """Weights by n, and a cut at 8 MAD-sigmas."""
    distances = np.abs(x - np.median(x))
    return np.average(x, weights=n * (distances <= 8 * 1.4826 * np.median(distances)))


def ours(x, p, n, workers):
    return clippool.pool(x, p, n, workers=workers).estimate


def ours_with(module, name, value):
    def design(*columns):
        with patch.object(module, name, value):
            return ours(*columns)

    return design


DESIGNS = {
    "Textbook clip and Huber": textbook,
    "MAD cut": mad_cut,
    "Always clipped precision": lambda x, p, n, w: (
        clippool.pool(x, p, n, workers=w, weighting="precision").estimate
    ),
    "Never precision": ours_with(precision, "CHANCE_GAIN", 1e9),
    "No skew correction": ours_with(precision, "SKEW_SLOPE", 0.0),
    "Values only, no workers": lambda x, p, n, workers: ours(x, p, n, None),
    "No all-far test": ours_with(trust.Judge, "trust", lambda judge, side: judge.leaning(side, False)),
    "No leaning test": ours_with(trust, "LEAN_DEVIATIONS", 1e9),
    "Ours": ours,
}


def errors(family, workers, shift, trials):
    rows = []
    for rng, reports, owners in Cell(family, 2000, workers, trials, seed=1).jobs():
        sent = shifted(shift)(reports, owners < workers // 10, rng)
        estimates = [reports.estimates.mean(), *(design(*sent, owners) for design in DESIGNS.values())]
        rows.append(np.array(estimates) - reports.truth)
    plain, *others = map(rms, np.transpose(rows))
    return [error / plain for error in others]


def main():
    trials = int(sys.argv[1]) if len(sys.argv) > 1 else 500
    with Pool() as processes:
        columns = processes.starmap(errors, [(*job, trials) for job in JOBS])
    names = [
        f"{family}, {workers // 10} of {workers} lie +{sd} sd" if sd else family
        for family, workers, sd in JOBS
    ]
    print("| Design | " + " | ".join(names) + " |\n" + "| --- " * (len(JOBS) + 1) + "|")
    for name, row in zip(DESIGNS, np.transpose(columns), strict=True):
        print(
            f"| {name} | "
            + " | ".join(f"{error:.2f}" if error < 10 else f"{error:.0f}" for error in row)
            + " |"
        )


if __name__ == "__main__":
    main()
