"""A failing seed replays with `python -m tests.seeded --kind zones --replay SEED`, or `--kind resizing`."""

from collections import Counter

import pytest

from tests.seeded.schedule import run_schedule
from tests.seeded.zones import ResizingSchedule, ZonesSchedule

SEEDS, SEEDS_PER_TEST = 16, 16


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_PER_TEST))
def test_every_promise_and_the_rule_on_zones_hold(first):
    totals = sum(
        (run_schedule(seed, kind=ZonesSchedule) for seed in range(first, first + SEEDS_PER_TEST)), Counter()
    )
    faults = "zone power loss", "zone cut", "zone empty disks", "zones given"
    assert all(totals[f"fault: {kind}"] for kind in faults) and totals["map versions with a move"]


@pytest.mark.slow
def test_a_zone_may_fail_while_the_replicas_change_in_number():
    """About one schedule in seven has a fault after a drop, and any change of timing alters which."""
    wanted = [f"zone faults after a pair was {how}" for how in ("added", "dropped")]
    wanted.append("fault: zone empty disks")
    totals, seed = Counter(), 0
    while seed < 8 or (seed < 64 and not all(map(totals.get, wanted))):
        totals += run_schedule(seed, kind=ResizingSchedule)
        seed += 1
    assert all(map(totals.get, wanted))
