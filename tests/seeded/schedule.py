"""One schedule: teams work while faults strike; then all is calm, and everything must come right."""

import asyncio
import gc
import logging
import warnings
from unittest.mock import patch

from clippool.model.errors import ClippoolError
from clippool.protocol.job.job_errors import JobErrors
from clippool.protocol.placement.layout import reducers_of, replicas_for
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.reports import values
from clippool.protocol.reports.values import Closed
from clippool.stopping import order
from tests.seeded.costs import Costs
from tests.seeded.faults import Faults
from tests.seeded.loop import Violation
from tests.seeded.oracle import Oracle
from tests.seeded.story import require
from tests.seeded.teams import ANY_WIDTH, Teams
from tests.seeded.world import World, describe

MAX_STEPS = 5_000_000
OPERATOR_AFTER_S = 3
RETRY_FOR_S = 10
SETTLE_S = 45  # a lost frame can cost a repair's time-out, twice
MAX_INFERENCE_S = 400  # after one lone report, the rule waits for many times as long as that took
POLL_S = 0.1

TINY_SLICE_BYTES = 100  # so that small jobs go the way of large ones
TINY_LOOK = 4  # and can stop early


def _raise_job_error(_job_errors, step, error, _now):
    """A reducer would carry on, which would hide the bug."""
    raise Violation(f"a job's {step} raised {error!r}") from error


def run_schedule(seed, on_trace=None, goals=False, kind=None):
    """Raises `Violation` if a promise is broken. Returns counts of what happened."""
    world = World(seed, on_trace)
    world.costs = Costs.drawn(seed)
    logging.disable()
    gc.disable()  # a collection could run a dead process's code, at a moment that no seed decides
    try:
        with (
            warnings.catch_warnings(action="ignore", category=RuntimeWarning),  # tasks that never began
            patch.object(values, "SLICE_BYTES", values.SLICE_BYTES if seed % 3 else TINY_SLICE_BYTES),
            patch.object(order, "FIRST_LOOK", TINY_LOOK),
            patch.object(JobErrors, "add", _raise_job_error),
            world.costs.charged(world),
        ):
            world.scheduler.run(world.loop.create_task((kind or Schedule)(world, goals).run()), MAX_STEPS)
    finally:
        gc.enable()
        logging.disable(logging.NOTSET)
    world.counts.update({"steps": world.scheduler.steps, "simulated seconds": round(world.now)})
    return world.counts


class Schedule:
    def __init__(self, world, goals):
        self._world, self._oracle = world, Oracle(world)
        self._teams, self._faults = Teams(world, self._oracle, goals), Faults(world, self._oracle)

    async def run(self):
        world, length_s = self._world, self._world.random.choice((2, 4, 8))
        for machine in world.machines.values():
            world.boot(machine)
        world.spawn(self._watch())
        teams = world.spawn(self._teams.run(length_s))
        await self._faults.run(length_s)
        world.trace("CALM")
        await self._recover()
        await teams
        await self._finish_jobs()
        await self._eventually(self._teams.run_one_more, "a new job does not finish")
        if world.random.random() < 0.3:
            await self._faults.blackout(None)
            await self._recover()
        await self._read_everything()

    async def _watch(self):
        while True:
            await asyncio.sleep(POLL_S / 2)
            self._oracle.check_voters()

    async def _until(self, limit_s, pending):
        """Wait for `pending()` to be empty, and return what it still holds."""
        give_up_at = self._world.now + limit_s
        while pending() and self._world.now < give_up_at:
            await asyncio.sleep(POLL_S)
        return pending()

    async def _eventually(self, succeeds, otherwise):
        """A shortage is gossiped, and a late change of plan moves slots, so the first try may fail."""
        give_up_at = self._world.now + RETRY_FOR_S
        while not await succeeds():
            if self._world.now > give_up_at:
                raise Violation(f"stuck: {otherwise} after the faults")
            await asyncio.sleep(5 * POLL_S)

    def _unwell(self):
        world = self._world
        if waiting := world.waiting():
            return waiting
        if not self._faults.are_over:
            return {"an operator": "a node to empty"}
        if world.map.planned_for != sorted(reducers_of(world.membership.nodes)):
            return {"the map": "a plan with every node"}
        for placement in world.map.placements:
            if len(placement.target) != replicas_for(world.membership.nodes):
                return {describe(placement): "a plan with the right number of replicas"}
            if placement.reducers[0] != placement.target[0] or set(placement.reducers) != set(
                placement.target
            ):
                return {describe(placement): "a move"}
            if not all(slot.settled for slot in placement.slots):
                return {describe(placement): "a slot to settle"}
        return {}

    async def _recover(self):
        """The operator does what `/healthz` has asked for some time, and nothing else."""
        world, asked = self._world, {}
        give_up_at = world.now + SETTLE_S
        while unwell := self._unwell():
            if world.now > give_up_at:
                raise Violation(f"stuck: still waiting for {unwell}")
            asked = {reason: asked.get(reason, world.now) for reason in world.waiting().values()}
            for reason, since in asked.items():
                if world.now > since + OPERATOR_AFTER_S and self._operate(reason):
                    asked, give_up_at = {}, world.now + SETTLE_S
                    break
            await asyncio.sleep(POLL_S)

    def _operate(self, reason):
        world, faults = self._world, self._faults
        gone = [name for machine in faults.gone for name in machine.disks if name not in world.map.given_up]
        if "gone for good" in reason and any(name in reason for name in gone):
            world.trace(f"operator: give up {gone}")
            world.counts["operator gave up a node"] += 1
            world.change_map(lambda latest: latest.give_up(gone))
            return True
        if not reason.startswith("an operator"):
            return False
        if not faults.lost_two_disks:
            raise Violation("stuck: needs an operator, with one disk lost")
        world.trace("operator: accept loss")
        world.counts["operator accepted loss of two disks"] += 1
        for story in self._oracle.stories.values():
            story.is_forfeit = True
        world.change_map(PartitionMap.accept_loss)
        return True

    def _due(self, inferred):
        due = []
        for story in self._oracle.open_stories():
            spec, owed = story.spec, story.owed()
            metrics = len(spec.metric_names)
            short = {
                one.shard
                for one in story.candidates()
                if len(one.scores) < metrics
                or any(n < (spec.rollouts_per_shard or 0) for *_, n in one.values)
            }
            is_covered = len(owed - short) >= spec.min_shards
            infers = inferred and spec.close == "auto" and not (spec.from_job or story.redone)
            has_ended = story.close_confirmed_in == len(story.redone) or infers or len(owed) == spec.shards
            is_late = story.accepted_at + spec.deadline_s < self._world.now
            has_met_goal = (
                spec.stop
                and spec.stop.half_width == ANY_WIDTH
                and spec.shards > TINY_LOOK
                and owed - short >= set(order.order_of(story.entry.spec)[:TINY_LOOK].tolist())
            )
            if not story.is_forfeit and (is_late or has_met_goal or (has_ended and is_covered)):
                due.append(story)
        return due

    async def _finish_jobs(self):
        for limit_s, inferred in (SETTLE_S, False), (MAX_INFERENCE_S, True):
            for story in await self._until(limit_s, lambda inferred=inferred: self._due(inferred)):
                require(False, "stuck", story, "does not close")
        # A register that was left half decided is finished by some replica, with no client to ask.
        if await self._until(SETTLE_S, self._sealed):
            raise Violation(f"stuck: sealed for good: {self._sealed()}")
        for story in self._oracle.open_stories():
            await self._teams.read(story)
            await self._teams.cancel(story)
            require(story.closed, "stuck", story, "cannot be cancelled")
        if await self._until(SETTLE_S, self._held_open):
            raise Violation(f"stuck: never let go of {self._held_open()}")

    def _held_open(self, is_wanted=lambda job: True):
        return [
            (name, self._oracle.stories[key].id)
            for name, process in self._world.processes.items()
            for key, job in process.reducer.state.jobs.items()
            if is_wanted(job) and not self._oracle.stories[key].is_forfeit
        ]

    def _sealed(self):
        return self._held_open(lambda job: job.is_sealed)

    def _short_of_copies(self):
        return [
            (story, name)
            for story in self._oracle.stories.values()
            if story.closed and not story.may_lose_counted and not story.is_forfeit
            for name in self._world.map.placement_of(story.key).reducers
            if self._oracle.lacks_a_copy(story, name)
        ]

    async def _read_everything(self):
        for story, name in await self._until(SETTLE_S, self._short_of_copies):
            require(False, "lost counted reports", story, f"is not in the archive of {name}")
        for story in [story for story in self._oracle.stories.values() if story.closed]:
            for name in list(self._world.processes):
                require(isinstance(await self._teams.read(story, name), Closed), "stuck", story, "is unread")
            if not story.may_lose_counted:
                counted = await self._teams.counted(story)
                require(not isinstance(counted, ClippoolError), "lost counted reports", story, counted)
        await self._eventually(self._teams.list_jobs, "listings stay partial")
