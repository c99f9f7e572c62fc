"""Teams and their workers. They retry as the SDK does, and show every answer to the oracle."""

import asyncio

from clippool.model.errors import ClippoolError, Conflict, NotFound, Unavailable
from clippool.model.job import Failure
from clippool.model.report import PACKED
from clippool.model.spec import Spec
from tests.seeded.fleet import TASK, Fleet
from tests.seeded.oracle import Report, require

NEVER_S = 1e6
MAX_TRIES = 12


class Teams:
    def __init__(self, world, oracle):
        self._world, self._oracle, self._random = world, oracle, world.random
        self._outboxes = {f"w{index}": [] for index in range(3)}
        self._tasks = []
        self.fleet = Fleet(world, oracle)
        self._task_share = self._random.choice((0, 0, 0.5))

    async def run(self, length_s):
        for index in range(self._random.randint(2, 7)):
            self._spawn(self._evaluate(f"job{index}", length_s))
        while self._tasks:
            await self._tasks.pop()

    def _spawn(self, work):
        self._tasks.append(self._world.spawn(work))

    async def insist(self, work, name=None):
        for tries in range(MAX_TRIES):
            outcome = await self._world.call(work, name)
            if not isinstance(outcome, Unavailable):
                break
            await asyncio.sleep(0.1 * tries * self._random.random())
        return outcome

    def _draw_spec(self, length_s):
        random = self._random
        closed = [s for s in self._oracle.stories.values() if s.closed and not s.may_lose_counted]
        forerunner = random.choice(closed) if closed and random.random() < 0.3 else None
        has_task = random.random() < self._task_share
        has_task = bool(forerunner.spec.task) if forerunner else has_task
        return Spec(
            shards=forerunner.spec.shards if forerunner else random.choice((1, 2, 5, 8, 12, 20)),
            deadline_s=random.choice((NEVER_S, random.uniform(0.01, 1), random.uniform(1, length_s))),
            min_coverage=random.choice((0.3, 0.6, 0.98)),
            close=random.choice(("auto", "manual")),
            value_range=(0, 1),
            rollouts_per_shard=20,
            task=TASK if has_task else None,
            redundancy=random.choice(("none", "hedge", "replicate:2", "parity:2+1")) if has_task else None,
            from_job=forerunner and forerunner.id,
        )

    async def _evaluate(self, job_id, length_s):
        random = self._random
        await asyncio.sleep(length_s * 0.8 * random.random() ** 2)
        story = self._oracle.add(job_id, self._draw_spec(length_s))
        self._world.trace(f"team: {job_id} (key {story.key}) {story.spec}")
        if story.spec.task:
            self.fleet.start()
        if random.random() < 0.3:
            self._spawn(self._submit(story))
        if random.random() < 0.2:
            self._spawn(self._work(story, 0, 0))
        await self._submit(story)
        map_s, share = random.choice((0.01, 0.5, length_s / 2)), random.choice((0.5, 0.9, 1))
        for shard in range(1 if story.spec.task else story.spec.shards):
            for _ in range((random.random() < share) * random.choice((1, 1, 1, 2, 3))):
                self._spawn(self._work(story, shard, map_s * random.random()))
        for action, chance in (self.read, 1), (self.read, 1), (self._fail, 0.3), (self._submit, 0.2):
            if random.random() < chance:
                self._spawn(self._later((map_s + 2) * random.random(), action, story))
        for action, chance in (self._close, 0.5), (self.cancel, 0.15):
            if random.random() < chance:
                self._spawn(self._later(map_s * random.uniform(0.5, 1.2), action, story))

    async def _later(self, delay_s, action, story):
        await asyncio.sleep(delay_s)
        await action(story)

    async def _ask(self, story, work, name=None):
        """Make a call that answers with the job."""

        async def checked(reducer):
            asked_at = self._world.now
            try:
                view = await work(reducer.desk)
            except NotFound:
                view = None
            self._oracle.check_view(story, view, asked_at)
            return view

        outcome = await self.insist(checked, name)
        is_refused = isinstance(outcome, ClippoolError) and not isinstance(outcome, Unavailable)
        require(not is_refused, "wrong status", story, repr(outcome))
        return outcome

    async def _submit(self, story):
        async def submit(desk):
            return (await desk.submit(story.id, story.spec))[1]

        await self._ask(story, submit)

    async def read(self, story, name=None):
        wait_s = 0 if name else self._random.choice((0, 0, 1))
        return await self._ask(story, lambda desk: desk.read(story.id, wait_s), name)

    async def cancel(self, story):
        story.asked.add("cancel")
        self._world.trace(f"team: cancel {story.id}")
        await self._ask(story, lambda desk: desk.cancel(story.id))

    async def _close(self, story):
        story.asked.add("close")
        self._world.trace(f"team: close {story.id}")
        story.close_confirmed = await self.insist(lambda reducer: reducer.desk.end_map(story.id)) is None

    async def _fail(self, story):
        failure = Failure(self._random.randrange(story.spec.shards), "out of memory", "w0")
        await self.insist(lambda reducer: reducer.desk.record_failure(story.id, failure))
        await self.counted(story)

    async def counted(self, story, name=None):
        asked_at = self._world.now
        outcome = await self.insist(lambda reducer: reducer.desk.counted(story.id), name)
        if isinstance(outcome, Conflict):
            require(story.closed_at > asked_at, "wrong status", story, "is running after its close")
        elif not isinstance(outcome, ClippoolError):
            self._oracle.check_counted(story, outcome)
        return outcome

    async def _work(self, story, shard, delay_s):
        """Reports that one worker finishes close together share a batch, whatever their jobs."""
        random = self._random
        await asyncio.sleep(delay_s)
        worker = random.choice(list(self._outboxes))
        estimate = 7.0 if random.random() < 0.03 else random.random()
        report = Report(story, shard, random.choice((0, 0, 1)), estimate, random.uniform(20, 200), 20, worker)
        if not story.spec.task:
            story.sent[shard].append(report)
        outbox = self._outboxes[worker]
        outbox.append(report)
        if len(outbox) == 1:
            await asyncio.sleep(random.choice((0, 0.01, 0.2)))
            batch, outbox[:] = list(outbox), []
            for _ in range(random.choice((1, 1, 1, 2))):
                self._spawn(self._send(worker, batch))

    async def _send(self, worker, batch):
        rows = b"".join(PACKED.pack(report.story.key, *report[1:-1]) for report in batch)

        async def save(reducer):
            sent_at = self._world.now
            refused = await reducer.saver.save(worker, rows)
            self._world.trace(f"{reducer.name} confirms {batch}, but for {refused}")
            self._oracle.check_receipt(batch, refused, sent_at)

        await (self._world.call(save) if self._random.random() < 0.2 else self.insist(save))
