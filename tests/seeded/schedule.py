"""One schedule: teams work while faults strike; then all is calm, and everything must come right."""

import asyncio
import gc
import logging
import warnings

from clippool.ledger.records import Closed
from clippool.model.errors import ClippoolError
from tests.seeded.faults import Faults
from tests.seeded.loop import Violation
from tests.seeded.oracle import Oracle, require
from tests.seeded.teams import Teams
from tests.seeded.world import World

MAX_STEPS = 3_000_000
SETTLE_S = 20
MAX_INFERENCE_S = 400  # after one lone report, the rule waits for many times as long as that took
POLL_S = 0.2


def run_schedule(seed, on_trace=None):
    """Raises `Violation` if a promise is broken. Returns counts of what happened."""
    world = World(seed, on_trace)
    logging.disable()
    gc.disable()  # a collection could run a dead process's code, at a moment that no seed decides
    try:
        with warnings.catch_warnings(action="ignore", category=RuntimeWarning):  # tasks that never began
            world.scheduler.run(world.loop.create_task(Schedule(world).run()), MAX_STEPS)
    finally:
        gc.enable()
        logging.disable(logging.NOTSET)
    world.counts.update({"steps": world.scheduler.steps, "simulated seconds": round(world.now)})
    return world.counts


class Schedule:
    def __init__(self, world):
        self._world, self._oracle = world, Oracle(world)
        self._teams, self._faults = Teams(world, self._oracle), Faults(world, self._oracle)

    async def run(self):
        world, length_s = self._world, self._world.random.choice((3, 6, 10))
        for machine in world.machines.values():
            world.boot(machine)
        world.spawn(self._watch())
        await asyncio.gather(self._teams.run(length_s), self._faults.run(length_s))
        world.trace("CALM")
        self._teams.fleet.mishaps = 0
        await self._recover()
        await self._finish_jobs()
        await self._read_everything()

    async def _watch(self):
        while True:
            await asyncio.sleep(POLL_S / 4)
            self._oracle.check_voters()

    async def _until(self, limit_s, pending):
        """Wait for `pending()` to be empty, and return what it still holds."""
        give_up_at = self._world.now + limit_s
        while pending() and self._world.now < give_up_at:
            await asyncio.sleep(POLL_S)
        return pending()

    def _unwell(self):
        return self._world.waiting() or ({} if self._faults.are_over else {"an operator": "a node to empty"})

    async def _recover(self):
        world = self._world
        if await self._until(SETTLE_S, self._unwell):
            for process in world.processes.values():
                for key, held in process.reducer.replica.behind.items():
                    if "an operator" in (held.waiting_for or ""):
                        story = self._oracle.stories[key]
                        require(story.losses > 1, "stuck", story, "needs an operator, with one disk lost")
                        world.counts["waited for an operator"] += not story.may_lose_saved
                        story.may_lose_saved = True
            world.trace("operator: accept loss")
            world.change_membership(accept_loss_before=world.ledger.revision + 1)
        if unwell := await self._until(SETTLE_S, self._unwell):
            raise Violation(f"stuck: still waiting for {unwell}")

    def _due(self, inferred):
        due = []
        for story in self._oracle.open_stories():
            spec, saved = story.spec, set() if story.may_lose_saved else set(story.saved)
            if inferred and spec.task and not story.may_lose_saved:
                saved = {shard for shard in range(spec.shards) if story.mishaps[shard] < spec.max_attempts}
            infers = spec.task or (spec.close == "auto" and not spec.from_job)
            has_ended = story.close_confirmed or (inferred and infers)
            is_late = story.accepted_at + spec.deadline_s < self._world.now
            if is_late or len(saved) == spec.shards or (has_ended and len(saved) >= spec.min_shards):
                due.append(story)
        return due

    async def _finish_jobs(self):
        for limit_s, inferred in (SETTLE_S, False), (MAX_INFERENCE_S, True):
            for story in await self._until(limit_s, lambda inferred=inferred: self._due(inferred)):
                require(False, "stuck", story, "does not close")
        for story in self._oracle.open_stories():
            await self._teams.read(story)
            await self._teams.cancel(story)
            require(story.closed, "stuck", story, "cannot be cancelled")

    def _short_of_copies(self):
        disks = [disk for machine in self._world.machines.values() for disk in machine.disks.values()]
        return [
            story
            for story in self._oracle.stories.values()
            if story.closed and not story.may_lose_counted and sum(story.key in d.archive for d in disks) < 3
        ]

    async def _read_everything(self):
        for story in await self._until(SETTLE_S, self._short_of_copies):
            require(False, "lost counted reports", story, "is in fewer than three archives")
        for story in [story for story in self._oracle.stories.values() if story.closed]:
            for name in self._world.processes:
                require(isinstance(await self._teams.read(story, name), Closed), "stuck", story, "is unread")
            name = self._world.random.choice(list(self._world.processes))
            if (
                not story.may_lose_counted
                or story.key in self._world.processes[name].machine.disks[name].archive
            ):
                counted = await self._teams.counted(story, name)
                is_lost = isinstance(counted, ClippoolError) and not story.may_lose_counted
                require(not is_lost, "lost counted reports", story, counted)
