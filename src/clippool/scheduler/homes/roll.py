"""The stored list of who is running what, by which a new scheduler counts the starts that it cannot see."""

import zlib
from collections import Counter
from collections.abc import Mapping

import msgspec

from clippool.scheduler.homes.fleet import Fleet

_Roll = dict[str, tuple[str | None, dict[str, int]]]  # by worker: its run, and its attempts by job
_NO_WORKER = ""


class Roll:
    def __init__(self, fleet: Fleet) -> None:
        self.changes = Counter[str]()  # in each job's unaccounted attempts, until the job is told
        self._fleet = fleet
        self._absent: _Roll = {}

    def encode(self, unheld: Mapping[str, int]) -> bytes:
        """`unheld` has each job's lost draws of which no worker could tell."""
        workers = (each for each in self._fleet.known.values() if each.running)
        present = {each.id: (each.info.run_id, dict(each.running)) for each in workers if each.info}
        return zlib.compress(msgspec.msgpack.encode(present | {_NO_WORKER: (None, dict(unheld))}), 1)

    def restore(self, stored: bytes) -> None:
        self._absent = msgspec.msgpack.decode(zlib.decompress(stored), type=_Roll)
        for id, (_, running) in list(self._absent.items()):
            self.changes.update(running)
            if (worker := self._fleet.known.get(id)) and worker.info:
                self.note_present(id, worker.info.run_id)

    def note_present(self, worker: str, run_id: str | None) -> None:
        """The same process tells of its attempts itself."""
        if worker in self._absent and self._absent[worker][0] == run_id:
            self.changes.subtract(self._absent.pop(worker)[1])

    def keep_only(self, jobs: set[str]) -> None:
        self.changes = Counter({job: count for job, count in self.changes.items() if job in jobs})
        self._absent = {id: entry for id, entry in self._absent.items() if not jobs.isdisjoint(entry[1])}
