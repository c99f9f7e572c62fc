"""Keeps a worker's processes to one affinity of each task, since two models may not fit in its memory.

A draw of another affinity waits, with all that come after it, until the processes are empty. They are then
replaced, which frees whatever they held, unless the task's function replaces its own model.
"""

import logging
from collections.abc import Collection

from clippool.worker.draw import Draw
from clippool.worker.lanes import Process

log = logging.getLogger(__name__)


class Switching:
    def __init__(self) -> None:
        self.is_used = False
        self.in_place: Collection[str] = ()  # the tasks that need no new process
        self._held: dict[str, str] = {}  # by task

    def waiting(self, unplaced: Collection[Draw], processes: Collection[Process]) -> list[Draw]:
        """Those of these draws that may not go to a process yet. One that was given back keeps its place."""
        draws = sorted(unplaced, key=lambda draw: draw.grant.id) if self.is_used else []
        for place, draw in enumerate(draws):
            affinity = draw.brief.affinity
            if affinity and self._held.setdefault(draw.task, affinity) != affinity:
                if place or any(one.running or one.waiting for one in processes):
                    return draws[place:]
                self._switch(draw.task, affinity, processes)
        return []

    def _switch(self, task: str, affinity: str, processes: Collection[Process]) -> None:
        log.info("switching from %r to %r", self._held[task], affinity)
        if task not in self.in_place:
            self._held.clear()
            for process in processes:
                if process.is_open:
                    process.is_retired = process.lane.is_switching = True
        self._held[task] = affinity
