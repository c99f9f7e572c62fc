"""Switches that are off by default."""

import os


# A cell schedules a task's whole fleet in columns, at a small part of the older scheduler's CPU for each
# rollout: see journal/5001. It is off because shard functions, parity, named limits and the tests of workers
# are not ported to it yet. Turn it on, for every node and worker of a cluster at once, to run and measure
# `@clippool.rollout` functions that need none of those.
def uses_cells() -> bool:
    return os.environ.get("CLIPPOOL_CELLS") == "1"
