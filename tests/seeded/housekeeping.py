"""A schedule in which teams lengthen deadlines. Then, under a second round of faults, they delete jobs."""

import asyncio

from clippool.model.errors import Conflict, Deleted, Unavailable
from clippool.protocol.reports.values import Search
from clippool.reducer.jobs import place_of
from clippool.storage.encoding import pack_closed
from tests.seeded.faults import Faults
from tests.seeded.oracle import Oracle
from tests.seeded.schedule import POLL_S, SETTLE_S, Schedule
from tests.seeded.story import require
from tests.seeded.teams import NEVER_S, Teams


class DeletionOracle(Oracle):
    def _on_decided(self, process, key, value):
        if getattr(value, "is_deleted", False):
            require("delete" in self.stories[key].asked, "changed result", self.stories[key], "was deleted")
        else:
            super()._on_decided(process, key, value)

    def lacks_a_copy(self, story, name):
        if "delete" not in story.asked:
            return super().lacks_a_copy(story, name)
        reducer = self._world.processes[name].reducer
        return story.key not in reducer.ports.archive and story.key not in reducer.state.unarchived


class Housekeeping(Schedule):
    def __init__(self, world, goals):
        self._world, self._oracle = world, DeletionOracle(world)
        self._teams, self._faults = Teams(world, self._oracle, goals), Faults(world, self._oracle)

    async def run(self):
        world, lengthened = self._world, {}
        world.spawn(self._lengthen_all(lengthened))
        await super().run()
        for key, deadline_s in lengthened.items():
            story = self._oracle.stories[key]
            if story.closed and story.closed.job.result.closed_by == "deadline":
                require(
                    story.closed_at >= story.accepted_at + deadline_s, "early deadline", story, deadline_s
                )

        closed = [one for one in self._oracle.stories.values() if one.closed and not one.is_forfeit]
        doomed = closed[::2]
        for story in doomed:
            require(self._disks_with(story), "lost job", story, "cannot be found on any disk")
        deleting = [world.spawn(self._delete(story)) for story in doomed]
        await self._faults.run(4)
        await self._recover()
        await asyncio.gather(*deleting)
        for story in doomed:
            left = await self._until(SETTLE_S, lambda story=story: self._disks_with(story))
            require(not left, "not erased", story, f"is on {left}")
            for name in list(world.processes):
                outcome = await self._teams.insist(lambda one, story=story: one.jobs.find(story.id), name)
                require(isinstance(outcome, Deleted), "deleted job came back", story, f"at {name}")
        page = await self._teams.insist(lambda one: one.listing.page(Search(100)))
        for story in doomed:
            is_listed = story.id in [one.id for one in getattr(page, "jobs", ())]
            require(not is_listed, "deleted job came back", story, "in a listing")
        for story in closed[1::2]:
            await self._teams.read(story)

    async def _lengthen_all(self, lengthened):
        seen = set()
        while True:
            for story in self._oracle.open_stories():
                if story.key not in seen and story.spec.deadline_s < NEVER_S:
                    seen.add(story.key)
                    self._world.spawn(self._lengthen(story, lengthened))
            await asyncio.sleep(POLL_S / 2)

    async def _lengthen(self, story, lengthened):
        """Most calls come so late that they race the close."""
        world, deadline_s = self._world, story.spec.deadline_s + 2
        due_at = (
            story.accepted_at
            + story.spec.deadline_s
            - world.random.choice((0.003, 0.02, 1)) * world.random.random()
        )
        await asyncio.sleep(max(due_at - world.now, 0))
        outcome = await self._teams.insist(lambda one: one.jobs.lengthen(story.id, deadline_s))
        if outcome == deadline_s:
            lengthened[story.key] = deadline_s
            world.counts["deadlines lengthened"] += 1
        elif isinstance(outcome, Conflict):
            require(story.closed, "wrong status", story, "is open, and refused a longer deadline")
            world.counts["deadlines lengthened too late"] += 1

    async def _delete(self, story):
        world, calls = (
            self._world,
            (lambda one: one.jobs.find(story.id), lambda one: one.jobs.submit(story.id, story.submission)),
        )
        await asyncio.sleep(4 * world.random.random())
        story.asked["delete"] = world.now
        while isinstance(
            await world.call(lambda one: one.amender.delete(place_of(story.closed))), Unavailable
        ):
            await asyncio.sleep(POLL_S)
        world.counts["jobs deleted"] += 1
        for _ in range(10):  # a reducer that was cut off may still give the one result
            outcome = await world.call(world.random.choice(calls))
            is_right = isinstance(outcome, Deleted | Unavailable) or outcome in (
                story.closed,
                (False, story.closed),
                story.entry,
                (False, story.entry),
            )
            require(is_right, "deleted job came back", story, repr(outcome))
            await asyncio.sleep(world.random.random() / 2)

    def _disks_with(self, story):
        traces = story.entry.stored.packed, story.closed.body, pack_closed(story.closed)
        return [
            name
            for machine in self._world.machines.values()
            for name, disk in machine.disks.items()
            if name in self._world.processes
            and any(trace in data for data in _contents(disk) for trace in traces[self._shares_spec(story) :])
        ]

    def _shares_spec(self, story):
        others = (one.entry for one in self._oracle.stories.values() if one.entry and one is not story)
        return any(one.stored.packed == story.entry.stored.packed for one in others)


def _contents(disk):
    yield from (record for blocks in disk.segments.values() for block in blocks for record in block)
    for folder in disk.archive.folders.values():
        yield from (*folder.files.values(), *folder.synced.values())
