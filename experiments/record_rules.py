"""The record's test of workers, with each part replaced in turn by the rule that lost. See journal 1790.

python -m experiments.record_rules [SEEDS]
"""

import sys
from unittest.mock import patch

import numpy as np

from clippool.record import fleet, outliers
from tests.record.fleets import Lab

distances = outliers.distances


def by_chance_alone(means, noise, _by_tasks, tail):
    with patch.object(outliers, "SLACK", np.inf):
        centre = distances(means, noise, 0, tail)[1]
    return (means - centre) / np.sqrt(noise + tail * np.abs(means - centre)), centre


def with_a_floor(means, noise, by_tasks, tail):
    return distances(means, noise + by_tasks * min(outliers.FEW_WORKERS / len(means), 1), 0, tail)


RULES = {
    "kept": ("distances", distances),
    "past 3 errors": ("outliers", lambda distance: np.abs(distance) > 3),
    "no spread of the body": ("distances", by_chance_alone),
    "nothing for small fleets": ("distances", lambda means, noise, _, tail: distances(means, noise, 0, tail)),
    "a floor for small fleets": ("distances", with_a_floor),
    "no skew": ("distances", lambda means, noise, by_tasks, _: distances(means, noise, by_tasks, 0)),
}
# The lab, how many workers are off, and the passes that they keep.
FLEETS = {
    "sound": ({}, 0, 1),
    "rare passes": ({"n": 1, "shape": (1, 19)}, 0, 1),
    "same tasks, 600": ({"is_fixed": True}, 0, 1),
    "same tasks, 20": ({"is_fixed": True, "workers": 20, "shards": 500}, 0, 1),
    "60 of 600 off": ({}, 60, 0.8),
    "20 of 100 off, one shard each": ({"workers": 100, "shards": 100, "shape": (14, 6)}, 20, 0.72),
}


def doubted(options, off, kept, seed):
    """After 50 jobs: the faulty workers that are doubted, and the sound ones."""
    lab = Lab(seed, **options)
    lab.keeps[:off] = kept
    found = sum(int(name[1:]) < off for name in lab.run(50).doubted)
    return found, len(lab.doubted) - found


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]) if sys.argv[1:] else 20)
    print("rule", *FLEETS, sep=" | ")
    for name, change in RULES.items():
        with patch.object(fleet, *change):
            means = [np.mean([doubted(*one, seed) for seed in seeds], axis=0) for one in FLEETS.values()]
        print(name, *(f"{found:.1f}, {sound:.1f}" for found, sound in means), sep=" | ", flush=True)
