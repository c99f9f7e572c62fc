"""Keeps a worker's processes to one affinity, since a task may share its globals, devices and ports.

A draw of another affinity waits, with all that come after it, until the processes that hold one are empty.
They are then killed with all that they have started, and only then does the next load begin.
"""

import logging
import math
from collections.abc import Collection

from clippool.worker.draw import Draw
from clippool.worker.lanes import Process

UNWANTED_S = 2.0  # a load is ended once no grant has waited for it for so long

log = logging.getLogger(__name__)


def waiting(unplaced: Collection[Draw], processes: Collection[Process]) -> list[Draw]:
    """Those of these draws that may not go to a process yet. One that was given back keeps its place."""
    holders = [process for process in processes if process.affinity]
    held, draws = {process.affinity for process in holders}, sorted(unplaced, key=lambda draw: draw.grant.id)
    for place, draw in enumerate(draws):
        if not (affinity := draw.brief.affinity):
            continue
        held.add(affinity)
        if len(held) > 1:
            if not (place or any(one.running or one.waiting for one in holders)):
                for process in filter(lambda process: process.is_open, holders):
                    log.info("switching from %r to %r", process.affinity, affinity)
                    process.is_switched = True
                    process.retire()
            return draws[place:]
    return []


def end_unwanted_loads(processes: Collection[Process], now: float) -> None:
    """The leader takes back the grants of a load that is late, and its next try needs a new process."""
    for process in processes:
        if not process.fetching or any(
            draw.brief.affinity and id not in process.recalled for id, draw in process.waiting.items()
        ):
            process.unwanted_at = math.inf
        elif process.is_open:
            process.unwanted_at = min(process.unwanted_at, now)
            if now >= process.unwanted_at + UNWANTED_S:
                log.warning("giving up the load of %r, which no rollout waits for", process.fetching)
                process.retire()
