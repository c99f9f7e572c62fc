"""A schedule in which senders hold reports while teams close their jobs, and reducers ask them to confirm."""

import asyncio
from unittest.mock import patch

import msgspec

from clippool.model.codec import to_json
from clippool.model.submission import Submission
from clippool.reducer import drain
from clippool.reducer.drain import Drainer
from clippool.reducer.senders import MIN_DOUBT_S, RECONNECT_S
from clippool.wire.stream import Check
from tests.seeded.schedule import Schedule
from tests.seeded.story import require
from tests.seeded.teams import NEVER_S

SHARDS, JOBS, JOB_EVERY_S = 6, 30, 0.25


class Link:
    """Each way, its messages keep their order."""

    def __init__(self, world, holder):
        self.process, self._world, self._holder = world.processes.get(world.any_reducer()), world, holder
        self._delay_s, self.marks = world.random.choice((0.0002, 0.002, 0.02)), None

    @property
    def is_up(self):
        return bool(self.process and self.process.reducer and self.process.loop.alive)

    def tell(self, verb, **options):
        if self.is_up:
            senders = self.process.reducer.senders
            self.process.loop.call_later(self._delay_s, lambda: getattr(senders, verb)(self.send, **options))

    def send(self, frame):
        self._world.loop.call_later(self._delay_s, self._on_check, frame)

    def _on_check(self, frame):
        self.marks = msgspec.msgpack.decode(frame, type=Check).marks
        self._holder.answer()


class Holder:
    """Stands for an SDK. It keeps each report for a while, and then until it is saved or refused for good."""

    def __init__(self, world, teams, is_askable):
        self._world, self._teams, self._is_askable = world, teams, is_askable
        self.held, self._link, self.seen_at = [], None, -MIN_DOUBT_S

    async def stay_connected(self, leaving_share):
        world = self._world
        while True:
            if not (self._link and self._link.is_up) or world.random.random() < leaving_share:
                if self._link:
                    self._link.tell("leave")
                self._link = None
                await asyncio.sleep(world.random.choice((0, 0.5)))
                self._link = Link(world, self)
                if self._is_askable:
                    self._link.tell("join", is_new=self.seen_at < 0)
                else:
                    self._link.tell("join_mute")
            elif (
                self._link.send
                in (senders := self._link.process.reducer.senders)._askable.keys() | senders._mute
            ):
                self.seen_at = world.now
            await asyncio.sleep(0.05)

    async def hold(self, report):
        self.held.append(report)
        await asyncio.sleep(self._world.random.choice((0, 0.02, 0.1, 0.2, 0.4)) * self._world.random.random())
        await self._teams._send([report])
        self.held.remove(report)
        self.answer()

    def answer(self):
        if (link := self._link) and link.marks is not None:
            keys = [one.story.key.to_bytes(8, "little") for one in self.held]
            if not any(mark in key for mark in link.marks for key in keys):
                link.marks = None
                link.tell("on_clear")


class Holding(Schedule):
    async def run(self):
        world, random, self._owed = self._world, self._world.random, {}
        for machine in world.machines.values():
            world.boot(machine)
        world.spawn(self._watch())
        await self._recover()
        has_old_sdk = random.random() < 0.2
        self._holders = [Holder(world, self._teams, bool(at) or not has_old_sdk) for at in range(4)]
        for holder in self._holders:
            world.spawn(holder.stay_connected(random.choice((0, 0, 0.01))))
        await asyncio.sleep(MIN_DOUBT_S)
        all_confirm = Drainer._all_confirm

        async def checked(drainer, job):
            if is_confirmed := await all_confirm(drainer, job):
                held = [one for one in self._owed[job.key] if any(one in by.held for by in self._holders)]
                require(not held, "early close", self._oracle.stories[job.key], held)
                world.counts.update({"closes confirmed": 1, "held reports awaited": len(self._owed[job.key])})
            return is_confirmed

        with (
            patch.object(Drainer, "_all_confirm", checked),
            patch.multiple(drain, MIN_SHARDS=0, TRICKLE_SHARE=0.4),
        ):
            jobs = [world.spawn(self._evaluate(number)) for number in range(JOBS)]
            await asyncio.sleep(random.uniform(1, 4))
            await self._faults.run(2)
            await self._recover()
            await asyncio.gather(*jobs)
            await self._finish_jobs()
        await self._read_everything()

    async def _evaluate(self, number):
        """Its last shard never comes, so only the `close` ends it."""
        world, teams = self._world, self._teams
        await asyncio.sleep(JOB_EVERY_S * (number + 2 * world.random.random()))
        spec = {"shards": SHARDS, "deadline_s": NEVER_S, "min_coverage": 0.3, "rollouts_per_shard": 20}
        spec |= {"close": "manual", "value_range": [0, 1], "labels": {}}
        story = self._oracle.add(f"job{number}-{world.seed}", Submission.parse(to_json(spec)), None)
        await teams.submit(story)
        sending = []
        for shard in range(SHARDS - 1):
            report = teams._report(story, shard, 0, world.random.random())
            sending.append(world.spawn(world.random.choice(self._holders).hold(report)))
            await asyncio.sleep(0.15 * world.random.random())
        known = [one for one in self._holders if world.now - one.seen_at < RECONNECT_S / 2]
        self._owed[story.key] = [one for by in known for one in by.held if one.story is story]
        story.expect = None
        await teams.close(story)
        await asyncio.gather(*sending)
