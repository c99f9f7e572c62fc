"""Gives each reducer its real gate and leaders, and watches the schedulers that they drive."""

from contextlib import contextmanager
from unittest.mock import patch

from clippool.dispatch import leader, port
from clippool.dispatch.claiming import Claims
from clippool.dispatch.leadership import Leadership
from clippool.dispatch.scheduling import Scheduling
from clippool.reducer import contained
from clippool.scheduler.scheduler import Scheduler
from clippool.server.reading import JobReader
from tests.seeded.loop import Violation


class Steerable(Leadership):
    """A fault may tell it who leads, as a wrong view of its peers would."""

    def __init__(self, process):
        super().__init__(process.reducer)
        self._world, self._name = process.world, process.reducer.name

    def _reached_by_most(self, heard):
        believed = self._world.believed_leaders.get(self._name)
        return [believed] if believed in heard else super()._reached_by_most(heard)


def serve(process):
    reducer = process.reducer
    with patch.object(port, "Leadership", lambda _: Steerable(process)):
        reducer.scheduling = Scheduling(reducer, port.SchedulingPort(reducer))
    reducer.reading = JobReader(reducer, reducer.scheduling.fleet)


def leaders_of(world, task):
    """The processes that have a scheduler with jobs of this task."""
    started = (one for one in world.processes.values() if one.reducer)
    return [one for one in started if (found := one.reducer.scheduling.leaders.get(task)) and found.jobs]


@contextmanager
def watched(world, oracle):
    """A reducer would carry on after a bug in its scheduler, which would hide it."""

    class Checked(Scheduler):
        def turn(self, now):
            if changes := super().turn(now):
                oracle.on_changes(self, changes, now)
            self.check()
            return changes

        def add(self, loaded, now):
            oracle.on_added(self, loaded.token)
            super().add(loaded, now)

        def on_saved(self, jobs, number, now):
            oracle.on_saved(self, jobs.tolist(), number)
            super().on_saved(jobs, number, now)

        def answers(self, now):
            if len((sent := super().answers(now)).links):
                self.check()
            return sent

    def fail(where, error):
        failure = error if isinstance(error, Violation) else Violation(f"crash: {where}: {error!r}")
        failure.__cause__ = None if failure is error else error
        world.scheduler.fail(failure)

    async def claim(claims, entry, real=Claims.claim):
        epoch, reading = await real(claims, entry)
        oracle.on_claimed(epoch, reading.loaded())
        return epoch, reading

    with (
        patch.object(leader, "Scheduler", Checked),
        patch.object(contained, "note", fail),
        patch.object(Claims, "claim", claim),
    ):
        yield
