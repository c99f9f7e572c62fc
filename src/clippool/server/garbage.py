"""Keeps the garbage collector's pauses short.

Python starts a pass when allocations outnumber frees by some count. A scheduler in a steady state frees an
old object for each new one, so its young objects would pile up uncounted, and one pass would visit them all.
"""

import asyncio
import gc
import sys
import time

YOUNG_OBJECTS = 10_000
CHECK_S = 0.1
WORK_S = 0.05  # of CPU between two counts, each of which walks the young objects
PASSES_PER_WEIGHING = 100
SPARE_BLOCKS = 4_000_000  # of Python's allocator: a few hundred MB
NEVER = 2**31 - 1


def count_young() -> int:
    """The list of objects is made and freed within one native call, so no other thread runs meanwhile.

    A thread that is building a tuple would fail if the list held that tuple too.
    """
    return sum(map(len, map(gc.get_objects, [0])))


async def collect_in_small_passes() -> None:
    """A full pass stops everything, so it comes only when the heap has more than doubled since the last."""
    gc.set_threshold(YOUNG_OBJECTS, 0, NEVER)
    blocks, weighed_at = sys.getallocatedblocks(), 0
    while True:
        count_at = time.process_time() + WORK_S
        while time.process_time() < count_at:
            await asyncio.sleep(CHECK_S)
        if 2 * count_young() > YOUNG_OBJECTS:
            gc.collect(1)
        if (passes := gc.get_count()[2]) >= weighed_at + PASSES_PER_WEIGHING:
            weighed_at = passes
            if sys.getallocatedblocks() > 2 * blocks + SPARE_BLOCKS:
                gc.collect()
                blocks, weighed_at = sys.getallocatedblocks(), 0
