"""Random sweeps in virtual time, on the real scheduler, workers and estimator. Worker 0 may be broken.

    python -m benchmarks.scheduler_halves [FIRST_SEED] [SEEDS]

Fleets differ in size, speed, teams, kind of function and changes of leader. In every other one all are sound.
"""

import sys
from collections import Counter
from random import Random

from tests.scheduler.evaluations import result_of
from tests.scheduler.test_halves import fleet_with, largest_share, supplied, sweep


def run(seed: int) -> Counter[str]:
    random, found = Random(seed), Counter[str]()
    workers, form = random.choice([2, 2, 3, 4, 6]), random.choice(["rollout", "rollout", "list", "generator"])
    keeps, breaks_s = random.choice([0, 0.5, 0.75]) if seed % 2 else 1, random.choice([0, 0, 15])
    slowness = [random.uniform(1, 2) for _ in range(workers)]
    slots = [random.choice([4, 6, 8]) for _ in range(workers)]
    world = fleet_with(
        workers,
        lambda at, seconds: 1 if at or seconds < breaks_s else keeps,
        seed,
        slots,
        form,
        slowness.__getitem__,
    )
    world.load_s = lambda *_: random.uniform(2, 5)
    for _ in range(random.choice([0, 0, 1, 2])):
        world.at(world.now + random.uniform(0, 40), world.new_leader)
    fields = random.choice([{}, {}, {}, {"max_running": 4}, {"affinity": None, "params": None}])
    checkpoints, teams = random.choice([2, 6]), random.choice([1, 1, 2, 3])
    jobs = sweep(world, checkpoints, random.choice([1, 2]), random.choice([6, 20, 40]), teams, **fields)
    for job in jobs:
        low, high = (result := result_of(job)).interval
        kind = "sound" if keeps == 1 or not supplied(job)["w0"] else "broken"
        found.update({kind: 1, f"{kind}, and held": low <= 0.7 <= high})
        found.update(
            {"over 0.6 by one": largest_share(job) > 0.6, "unchecked": bool(result.unchecked_workers)}
        )
    found["sound workers convicted"] = sum(keeps == 1 or one.worker != "w0" for one, _ in world.convictions)
    if keeps == 1 and not fields:
        found.update({"checkpoints": checkpoints, "loads": len({*world.loads})})
    return found


if __name__ == "__main__":
    first, count = map(int, [*sys.argv[1:], *["0", "100"][len(sys.argv) - 1 :]])
    total = Counter[str]()
    for seed in range(first, first + count):
        total.update(found := run(seed))
        if found["over 0.6 by one"] or found["sound workers convicted"]:
            print(seed, dict(found), flush=True)
    print(dict(total))
