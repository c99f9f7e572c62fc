"""The usual schedules of faults, with jobs that have affinities and needs, and that preempt."""

from clippool.model.spec import key_of
from tests.seeded.tasks.faults import TaskFaults
from tests.seeded.tasks.schedule import TaskSchedule
from tests.seeded.tasks.teams import Teams
from tests.seeded.tasks.workers import SPARE, Fleet


class PlacedFleet(Fleet):
    def has_of(self, name):
        return (
            ("disk", "gpu") if name == SPARE else ((), ("disk",), ("gpu",), ("disk", "gpu"))[key_of(name) % 4]
        )


class PlacedTeams(Teams):
    async def submit(self, spec, mean_s, owner=None, forerunner=None):
        if not forerunner:
            random, last = self._random, spec["shards"] - 1
            spec = spec | {
                "affinity": random.choice((None, "a", "a", "b", "c")),
                "preempts": random.random() < 0.7,
            }
            spec["needs"] = random.choice((None, None, ["disk"]))
            if last and random.random() < 0.6:
                spec["groups"] = {"even": [[0, last, 2]], "odd": [[1, last, 2]]}
                spec["group_needs"] = {"odd": ["gpu"]}
        return await super().submit(spec, mean_s, owner, forerunner)


class PlacedSchedule(TaskSchedule):
    def __init__(self, world, goals):
        super().__init__(world, goals)
        self._fleet = PlacedFleet(world, self._oracle)
        self._teams = PlacedTeams(world, self._oracle, self._fleet, goals)
        self._faults = TaskFaults(world, self._oracle, self._fleet)
