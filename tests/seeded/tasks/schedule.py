"""One schedule of jobs with a task: faults strike, then all is calm, and every result is checked."""

import asyncio

from clippool.protocol.reports.values import Closed
from tests.seeded.loop import Violation
from tests.seeded.schedule import SETTLE_S, Schedule
from tests.seeded.story import require
from tests.seeded.tasks import nodes
from tests.seeded.tasks.faults import TaskFaults
from tests.seeded.tasks.figures import check_pooling
from tests.seeded.tasks.oracle import DrawOracle
from tests.seeded.tasks.results import check_result
from tests.seeded.tasks.teams import Teams
from tests.seeded.tasks.workers import HANG_S, Fleet

WATCH_S, MAX_S, ENDLESS_S = 0.25, 300, 1e4
FINISH_S = 200  # a hang, a lease for forgotten ages, and the work of all jobs


class TaskSchedule(Schedule):
    """A named history is a subclass with its own `unfold`."""

    _longer_s = 0

    def __init__(self, world, goals):
        world.serve, world.believed_leaders = nodes.serve, {}
        self._world, self._oracle = world, DrawOracle(world)
        self._fleet = Fleet(world, self._oracle)
        self._teams = Teams(world, self._oracle, self._fleet, goals)
        self._faults = TaskFaults(world, self._oracle, self._fleet)

    async def unfold(self):
        random = self._world.random
        for _ in range(random.randint(2, 7)):
            self._fleet.add_any()
        self._teams.start(length_s := random.choice((4, 8, 14)))
        await self._faults.run(self._world.now + length_s)

    async def run(self):
        world = self._world
        with nodes.watched(world, self._oracle):
            for machine in world.machines.values():
                world.boot(machine)
            world.spawn(self._watch())
            await self._recover()
            await self.unfold()
            world.trace("CALM")
            self._fleet.mishaps, world.believed_leaders = 0, {}
            await self._recover()
            self._teams.is_calm = True
            await self._finish_jobs()
            await self._read_everything()
        for story in self._oracle.stories.values():
            if story.reading and not any(one.is_forfeit for one in _lineage(story)):
                check_result(story, self._oracle, world.counts)
                check_pooling(story, world.counts)
                world.counts["results checked"] += 1

    async def _watch(self):
        while self._world.now < MAX_S + self._longer_s:
            await asyncio.sleep(WATCH_S)
            self._oracle.check_voters()
        raise Violation("stuck: the schedule does not end")

    def _unfinished(self):
        return [story for story in self._oracle.open_stories() if not story.is_forfeit]

    async def _finish_jobs(self):
        """A job that has ended with too few scores would wait for its deadline, so it is cancelled."""
        self._longer_s = max(self._longest_call_s() - max(HANG_S), 0)
        give_up_at = self._world.now + FINISH_S + self._longer_s
        self._fleet.add_spare()
        while self._unfinished() or self._teams.are_busy:
            for story in self._unfinished():
                view = await self._teams.read(story)
                require(self._world.now < give_up_at, "stuck", story, getattr(view, "progress", ""))
                # A team that is busy for so long repeats a submit, which waits for this job's room.
                may_change = self._teams.are_busy and self._world.now < give_up_at - FINISH_S / 2
                if not (isinstance(view, Closed) or may_change) and _is_hopeless(story, view):
                    story.is_said_to_be_over = "close" not in story.asked
                    await self._teams.cancel(story)
            if self._world.now > give_up_at and not self._unfinished():
                raise Violation("stuck: a team's call is never answered")
            await asyncio.sleep(2 * WATCH_S)
        if await self._until(SETTLE_S, self._held_open):
            raise Violation(f"stuck: never let go of {self._held_open()}")
        if seated := await self._until(SETTLE_S, self._seated):
            raise Violation(f"stuck: workers still hold {seated}")

    def _longest_call_s(self):
        """What is left of it. A list's call has several hangs, and nothing may stop it if it will end."""
        runs = (run for story in self._unfinished() for run in story.runs.values())
        left_s = (run.ended_at - self._world.now for run in runs if run.worker.form == "list")
        return max((one for one in left_s if one < ENDLESS_S), default=0)

    def _seated(self):
        runs = (run for story in self._oracle.stories.values() for run in story.runs.values())
        return [
            (run.story.id, run)
            for run in runs
            if run.worker.loop.alive and run.forgotten_at > self._world.now and not run.story.is_forfeit
        ]

    async def _read_everything(self):
        for story, name in await self._until(SETTLE_S, self._short_of_copies):
            require(False, "lost counted reports", story, f"is not in the archive of {name}")
        for story in self._oracle.stories.values():
            if story.closed and not (story.is_forfeit or story.may_lose_counted or "delete" in story.asked):
                await self._until(SETTLE_S, lambda story=story: not story.reading)
                for name in list(self._world.processes):
                    is_same = await self._teams.reading_of(story, name) == story.reading
                    require(is_same and story.reading, "changed result", story, f"reads otherwise at {name}")


def _lineage(story):
    return [story, *_lineage(story.forerunner)] if story else []


def _is_hopeless(story, view):
    progress = view.progress
    is_short = min([progress.rollout_coverage, *progress.metric_coverage.values()]) < story.spec.min_coverage
    has_all = not progress.partial and set(progress.missing) <= set(progress.short)
    return is_short and progress.map_ended and ("close" not in story.asked or has_all or _is_quiet(story))


def _is_quiet(story):
    return all(run.forgotten_at < float("inf") or not run.worker.loop.alive for run in story.runs.values())
