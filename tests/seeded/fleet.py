"""Workers for jobs with a task. They speak to the real scheduling routes, and crash, fail and lag."""

import asyncio
import math
from random import Random

import msgspec
from clippool.scheduler.messages import FIRST_TRIAL

from clippool.coding.messages import split
from clippool.model.errors import ClippoolError
from clippool.model.spec import key_of
from clippool.server.routing import Request
from clippool.wire.work import (
    Assignment,
    Fragment,
    News,
    Order,
    Record,
    Take,
    Tell,
    WorkerInfo,
    encode,
)
from tests.seeded import answers
from tests.seeded.story import Report

TASK = "evaluation:run_shard"
RETRY_S = 0.1
MAX_GENERATIONS = 5


class Fleet:
    """One slot a worker. Mishaps stop with the faults, so that every job can then finish."""

    def __init__(self, world, oracle):
        self._world, self._oracle, self._random = world, oracle, world.random
        self._reducers, self._running = {}, set()
        self.mishaps = self._random.choice((0, 0.1, 0.3))

    def start(self):
        for index in range(self._random.randint(2, 5)):
            info = WorkerInfo(f"runner{index}", TASK, zone=f"rack{index % 2}")
            if info not in self._running:
                self._running.add(info)
                self._world.spawn(self._serve(info, shard_s=self._random.choice((0.05, 0.2, 0.2, 2))))

    async def _call(self, route, message, kind):
        """Like a real worker, it keeps to one reducer until that fails it."""
        world, reducers = self._world, self._reducers

        async def call(reducer):
            response = await world.routes[reducer][route](Request({}, {}, encode(message)))
            return msgspec.json.decode(response.body, type=kind)

        outcome = await world.call(call, reducers.setdefault(message.worker.name, world.any_reducer()))
        if isinstance(outcome, ClippoolError):
            reducers.pop(message.worker.name, None)
            await asyncio.sleep(RETRY_S)
        return outcome

    async def _serve(self, info, shard_s):
        while any(story.spec.task and not story.closed for story in self._oracle.stories.values()):
            given = await self._call("/v1/work/take", Take(info), Assignment | None)
            if isinstance(given, Assignment):
                await self._attempt(info, given, shard_s)
        self._running.remove(info)

    async def _attempt(self, info, given, shard_s):
        world, started_at, beat_s = self._world, self._world.now, given.beat_s
        world.counts["shards assigned"] += 1

        def news(state, **more):
            elapsed_s = world.now - started_at
            steps = min(int(given.rollouts * elapsed_s / shard_s), given.rollouts)
            return News(given.job, given.shard, given.attempt, given.ticket, state, steps, elapsed_s, **more)

        while started_at + shard_s - world.now > beat_s:
            await asyncio.sleep(beat_s)
            orders = await self._call("/v1/work/tell", Tell(info, [news("running")]), list[Order])
            for order in orders if isinstance(orders, list) else ():
                if (beat_s := order.beat_s) is None:
                    return
        await asyncio.sleep(max(started_at + shard_s - world.now, 0))
        story = self._oracle.stories[key_of(given.job)]
        mishap = self._random.choice(("fails", "dies")) if self._random.random() < self.mishaps else None
        if mishap == "fails":
            story.mishaps[given.shard] += 1
            await self._call("/v1/work/tell", Tell(info, [news("failed", error="it raised")]), list[Order])
            return
        scores = Random(given.seed + given.shard)
        first, *others = names = given.metrics or [""]
        values = {name: (scores.random(), scores.uniform(20, 200), given.rollouts) for name in names}
        record = Record(*values[first], others={name: values[name] for name in others} or None)
        report = Report(story, given.shard, given.attempt, 0, 0, values, info.name)
        if given.attempt < FIRST_TRIAL:  # the generation is the scheduler's to add
            story.sent[given.shard] += [report._replace(generation=one) for one in range(MAX_GENERATIONS)]
        if given.parity:
            world.spawn(self._share(info, given, record))
        if mishap == "dies":
            story.mishaps[given.shard] += 1
        else:
            world.spawn(self._hand_in(info, news("finished", record=record), report))

    async def _hand_in(self, info, news, report):
        while isinstance(await self._call("/v1/work/tell", Tell(info, [news]), list[Order]), ClippoolError):
            pass
        if news.attempt >= FIRST_TRIAL:  # it never counts, so its answer says nothing of its shard
            return
        if (
            not report.story.closed and not report.story.redone
        ):  # else it may have been refused, which a worker is not told
            # Its shard is saved, but perhaps by any other attempt that finished first.
            report = report._replace(attempt=math.inf, worker="")
            answers.check_receipt([report], [], self._world.now, self._world.now, assigned=True)

    async def _share(self, info, given, record):
        """Stands for the mates that pass on a record's fragments. Some are lost, and some are garbled."""
        news = News(given.job, given.shard, given.attempt, given.ticket, "finished", record=record)
        for piece in split(given.ticket, 0, msgspec.msgpack.encode(news), *given.parity):
            piece = self._random.choice((piece, piece, piece, piece[::-1]))
            fragment = Fragment(given.job, given.shard, given.attempt, info.name, piece)
            await self._call("/v1/work/tell", Tell(info, fragments=[fragment]), list[Order])
