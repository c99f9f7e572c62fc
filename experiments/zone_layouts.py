"""Compares three ways to plan with zones: always a new ring, always mending, and the choice of `plan`.

Each cluster goes through random adds and removals. See journal/2130.
"""

import math
import random
import time
from collections import Counter
from statistics import mean
from unittest.mock import patch

from clippool.model.cluster import Node
from clippool.protocol.placement import layout
from clippool.protocol.placement.balance import most_siblings
from clippool.protocol.placement.partitions import node_of
from clippool.protocol.placement.zones import room_in

CHANGES = 20
WAYS = {
    "ring": {"MOVES_FOR_A_RING": math.inf},
    "mend": {"MOVES_FOR_A_RING": 0, "SIBLINGS_FOR_A_RING": math.inf},
    "both": {"MOVES_FOR_A_RING": layout.MOVES_FOR_A_RING},
}
CLUSTERS = [("abc", 9, 1, 3), ("abc", 9, 4, 3), ("abc", 30, 4, 3), ("abc", 99, 1, 3), ("abc", 99, 4, 3)]
CLUSTERS += [("abcd", 24, 2, 3), ("abc", 15, 2, 5)]


def trial(zones: str, count: int, reducers: int, replicas: int) -> str:
    def node(at: int, zone: str) -> Node:
        return Node(name=f"n{at}", host="h", port=1, reducers=reducers, ledger=False, zone=zone)

    draw, nodes = random.Random(1), [node(at, zones[at % len(zones)]) for at in range(count)]
    targets, rows = layout.plan(nodes, replicas), []
    for at in range(count, count + CHANGES):
        changed = draw.choice(nodes)
        if draw.random() < 0.5 and room_in([one for one in nodes if one != changed], replicas) == replicas:
            nodes.remove(changed)
        else:
            nodes.append(changed := node(at, draw.choice(zones)))
        before, start = targets, time.process_time()
        targets = layout.plan(nodes, replicas, before)
        plan_s = time.process_time() - start
        least = sum(node_of(name) == changed.name for target in (*before, *targets) for name in target)
        loads = Counter(node_of(name) for target in targets for name in target)
        by_zone = [[loads[one.name] for one in nodes if one.zone == zone] for zone in zones]
        excess = max(max(some) / mean(some) for some in by_zone if some)
        moved = layout.moves(before, targets) / least
        rows.append((moved, most_siblings(targets), excess, len(set(targets)), plan_s))
    moved, siblings, excess, sets, plan_s = zip(*rows, strict=True)
    return (
        f"moves {mean(moved):4.1f} x least (worst {max(moved):4.1f})  siblings {max(siblings):2}  "
        f"load {max(excess):.2f} x zone's mean  sets {max(sets):4}  {max(plan_s) * 1000:4.0f} ms"
    )


if __name__ == "__main__":
    for cluster in CLUSTERS:
        for way, settings in WAYS.items():
            with patch.multiple(layout, **settings):
                print(f"{cluster!s:20}", way, trial(*cluster), flush=True)
