"""The stored list of who is running what, by which a new scheduler counts the starts that it cannot see."""

import zlib
from collections import Counter, defaultdict
from collections.abc import Mapping

import msgspec

from clippool.scheduler.homes.fleet import Fleet
from clippool.scheduler.messages import Holder

_Roll = dict[Holder, dict[str, dict[int, int]]]  # the number of draws, by job and group


class Roll:
    def __init__(self, fleet: Fleet) -> None:
        # In each job's unaccounted draws by group, until the job is told.
        self.changes = defaultdict[str, Counter[int]](Counter)
        self._fleet = fleet
        self._absent: _Roll = {}

    @staticmethod
    def encode(held: Mapping[str, Mapping[tuple[Holder, int], int]]) -> bytes:
        """`held` has each job's `held_draws`."""
        roll: _Roll = {}
        for job, counts in held.items():
            for (holder, group), count in sorted(counts.items()):
                roll.setdefault(holder, {}).setdefault(job, {})[group] = count
        return zlib.compress(msgspec.msgpack.encode(roll), 1)

    def restore(self, stored: bytes) -> None:
        self._absent = msgspec.msgpack.decode(zlib.decompress(stored), type=_Roll)
        for (id, _), by_job in list(self._absent.items()):
            for job, by_group in by_job.items():
                self.changes[job].update(by_group)
            if (worker := self._fleet.known.get(id)) and worker.info:
                self.note_present(id, worker.info.run_id)

    def note_present(self, worker: str, run_id: str | None) -> None:
        """The same process tells of its attempts itself."""
        for job, by_group in self._absent.pop((worker, run_id or ""), {}).items():
            self.changes[job].subtract(by_group)

    def keep_only(self, jobs: set[str]) -> None:
        for job in self.changes.keys() - jobs:
            del self.changes[job]
        self._absent = {who: by_job for who, by_job in self._absent.items() if not jobs.isdisjoint(by_job)}
