"""Teams that submit jobs with a task, change them while they run, and read them."""

import asyncio
import math
from itertools import count

from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Conflict, Deleted, Expired, Invalid, NotFound, Unavailable
from clippool.model.fleet import WorkerChoice
from clippool.model.report import packed
from clippool.model.submission import Submission
from clippool.protocol.job.outcome import without_unused
from clippool.protocol.reports.values import Closed
from clippool.reducer.jobs import place_of
from clippool.server.explaining import counted_reports
from tests.seeded.story import require
from tests.seeded.tasks.truth import Reading
from tests.seeded.teams import ANY_WIDTH, METRICS

LONG_S = 1000
RETRY_S = 0.2
CHANGES = ("cancel", 0.25), ("close", 0.15), ("redo_a_shard", 0.2), ("redo_a_worker", 0.15), ("ban", 0.05)
RESUMED_SHARE, DELETED_SHARE = 0.8, 0.15


class Teams:
    def __init__(self, world, oracle, fleet, goals):
        self._world, self._oracle, self._fleet, self._random = world, oracle, fleet, world.random
        self._tasks, self._goals_share = [], 0.8 if goals else 0.1
        self.is_calm = False  # the faults are over

    def spawn(self, work):
        self._tasks.append(self._world.spawn(work))

    @property
    def are_busy(self):
        return not all(task.done() for task in self._tasks)

    def start(self, length_s):
        for at in range(self._random.randint(3, 7)):
            self.spawn(self._evaluate(length_s * self._random.random() * 0.8 * bool(at), length_s))

    async def _evaluate(self, delay_s, length_s):
        random, calm_at = self._random, self._world.now + length_s
        await asyncio.sleep(delay_s)
        spec = {
            "task": random.choice(self._fleet.tasks),
            "shards": random.choice((1, 3, 5, 8, 12)),
            "rollouts_per_shard": random.choice((2, 5, 12)),
            "deadline_s": random.choice((LONG_S, LONG_S, random.uniform(0.3, length_s / 2))),
            "min_coverage": random.choice((0.3, 0.9, 1)),
            "redundancy": random.choice(("none", "none", "hedge", "hedge", "replicate:2", "parity:2+1")),
            "priority": random.choice((0, 0, 5)),
            "max_attempts": random.choice((1, 3, 3)),
        }
        spec |= {"metrics": METRICS, "value_range": None} if random.random() < 0.25 else {}
        spec |= random.choice(({}, {}, {"score_on_error": 0.0}))
        spec |= random.choice(
            ({}, {"rollout_timeout_s": 4}, {"rollout_timeout_s": 4, "score_on_timeout": 0.0})
        )
        spec |= random.choice(({}, {}, {}, {"max_running": 3}))
        if "parity" not in spec["redundancy"] and random.random() < self._goals_share:
            spec["stop"] = {"half_width": random.choice((ANY_WIDTH, 0.4, 0.3))}
        elif spec["shards"] > 1 and random.random() < 0.3:
            spec["groups"] = {"first": [0], "rest": [[1, spec["shards"] - 1]]}
        story = await self.submit(spec, random.choice((0.1, 0.3, 1)), random.choice((None, "red", "blue")))
        await self._follow(story, calm_at)

    async def _follow(self, story, calm_at):
        random, left_s = self._random, calm_at - self._world.now
        for action, chance in CHANGES:
            if random.random() < chance:
                self.spawn(self._later(left_s * random.random() ** 3, getattr(self, action), story))
        for action in self.read, self._inspect, self._report:
            self.spawn(self._later(left_s * random.random(), action, story))
        while not story.reading and self._world.now < calm_at:
            await asyncio.sleep(RETRY_S)
        if story.reading and story.closed.job.status != "final" and random.random() < RESUMED_SHARE:
            names = sorted({one.worker for one in story.reading.counted if one.uri})
            without = [random.choice(names)] if names and random.random() < 0.3 else None
            afresh = random.choice((None, None, None, [0]))
            self.spawn(self._follow(await self.resume(story, without, afresh), calm_at))
        if story.reading and random.random() < DELETED_SHARE:
            await self.delete(story)

    async def _later(self, delay_s, action, *args):
        await asyncio.sleep(delay_s)
        await action(*args)

    async def _ask(self, story, work, allowed=(), name=None):
        """Until it is answered, or the job is forfeit."""
        for tries in count():
            # A call takes a trip for each slice, and a third of the seeds make those a hundred bytes.
            outcome = await self._world.call(work, name, patience=1 + tries * self.is_calm)
            if not isinstance(outcome, Unavailable) or story.is_forfeit:
                break
            await asyncio.sleep(RETRY_S)
        allowed = (*allowed, Deleted, NotFound) if "delete" in story.asked else allowed
        is_refused = isinstance(outcome, ClippoolError) and not isinstance(outcome, allowed)
        require(not is_refused, "wrong refusal", story, repr(outcome))
        return outcome

    async def submit(self, spec, mean_s, owner=None, forerunner=None):
        usual = {"task": self._fleet.tasks[0], "deadline_s": LONG_S, "value_range": [0, 1]}
        job_id = f"job{len(self._oracle.stories)}-{self._world.seed}"
        submission = Submission.parse(to_json({k: v for k, v in (usual | spec).items() if v is not None}))
        story = self._oracle.add(job_id, submission, forerunner)
        story.owner, story.mean_s, story.asked_for = owner, mean_s, spec
        self._world.trace(f"team: {job_id} (key {story.key}) of {owner}, {mean_s} s: {spec}")
        allowed = (ClippoolError,) if forerunner and forerunner.may_lose_counted else ()
        await self._ask(story, lambda reducer: reducer.jobs.submit(job_id, submission, owner), allowed)
        self._world.spawn(self._fetch(story))
        return story

    async def resume(self, old, without=None, afresh=None):
        spec = old.asked_for | {"from_job": old.id, "deadline_s": LONG_S, "without_workers": without}
        spec["without_shards"] = afresh
        return await self.submit(spec, old.mean_s, old.owner, old)

    async def _fetch(self, story):
        while not story.closed:
            await asyncio.sleep(RETRY_S / 2)
        story.reading = await self.reading_of(story)

    async def reading_of(self, story, name=None):
        async def read(reducer):
            closed = await reducer.reading.with_reports(story.id)
            require(closed.body == story.closed.body, "changed result", story, closed.body)
            listing = await reducer.rollouts.listing(story.id)
            folds = without_unused(closed, await reducer.jobs.counted(closed))
            reports = list(counted_reports(closed.spec, folds, 0, closed.spec.shards))
            return Reading((await reducer.jobs.stored(closed)).draws, listing.counted(), reports)

        outcome = await self._ask(story, read, (ClippoolError,) * story.may_lose_counted, name)
        return outcome if isinstance(outcome, Reading) else None

    async def read(self, story):
        async def read(reducer):
            asked_at, view = self._world.now, await reducer.reading.read(story.id)
            if isinstance(view, Closed):
                require(story.closed and view.body == story.closed.body, "changed result", story, view.body)
            else:
                require(story.closed_at >= asked_at, "wrong status", story, "is running after its close")
            return view

        return await self._ask(story, read)

    async def _inspect(self, story):
        shard, allowed = self._random.randrange(story.spec.shards), (Conflict, Expired)
        await self._ask(story, lambda reducer: reducer.reading.explain(story.id, shard), allowed)
        peek = await self._ask(story, lambda reducer: reducer.reading.peek(story.id), allowed)
        require(story.closed or not isinstance(peek, Conflict), "wrong status", story, peek)

    async def _report(self, story):
        """Only a worker that was granted a draw may give its score."""
        names = story.spec.metric_names
        row = packed(len(names) or 1).pack(story.key, 0, 0, 0, 0, 0, *(0.5, 50.0, 1) * (len(names) or 1))
        receipt = await self._ask(story, lambda reducer: reducer.ingest.save("a team", row, names))
        require(getattr(receipt, "refused", True), "wrong receipt", story, "took a team's report")

    def _note(self, story, action):
        self._world.trace(f"team: {action} {story.id}")
        story.asked.setdefault(action, self._world.now)

    async def cancel(self, story):
        self._note(story, "cancel")
        await self._ask(story, lambda reducer: reducer.jobs.cancel(story.id))

    async def close(self, story):
        self._note(story, "close")
        await self._ask(story, lambda reducer: reducer.jobs.end_map(story.id, None, 0))

    async def delete(self, story):
        self._note(story, "delete")
        await self._ask(story, lambda reducer: reducer.amender.delete(place_of(story.closed)))
        self._world.counts["jobs deleted"] += 1

    async def redo_a_shard(self, story):
        await self.redo(story, [self._random.randrange(story.spec.shards)], [])

    async def redo_a_worker(self, story):
        await self.redo(story, [], [self._fleet.any_name()])

    async def redo(self, story, shards, workers):
        story.redo_requests[request := f"request{len(story.redo_requests)}"] = shards, workers
        self._world.trace(f"team: redo {story.id} {request} {shards} {workers}")
        answer = await self._ask(
            story, lambda reducer: reducer.jobs.redo(story.id, shards, workers, request), (Conflict, Invalid)
        )
        is_done = request in [one.request for one in story.redone]
        is_gone = "delete" in story.asked and isinstance(answer, ClippoolError)  # with its list of redos
        is_right = is_gone or is_done != isinstance(answer, Conflict)
        require(is_right, "changed redo", story, answer)

    async def ban(self, story, name=None):
        name = name or self._fleet.any_name()
        self._world.trace(f"operator: ban {name}")
        times = self._oracle.bans.setdefault(name, [self._world.now, math.inf])
        body, nonce = to_json(WorkerChoice(worker=name)), f"{self._random.getrandbits(64):x}"
        if not isinstance(await self._ask(story, lambda one: one.scheduling.ban(body, nonce)), ClippoolError):
            times[1] = min(times[1], self._world.now)
            self._world.trace(f"operator: has banned {name}")
            self._world.counts["bans"] += 1
