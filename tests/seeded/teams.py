"""Teams and their workers. They retry as the SDK does, and have every answer checked."""

import asyncio
from itertools import chain
from math import inf
from random import Random

from msgspec.structs import replace

from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Conflict, Expired, Invalid, NotFound, Overloaded, Unavailable
from clippool.model.job import Failure
from clippool.model.provenance import LostDraw, Provenance, pack_seconds
from clippool.model.report import packed
from clippool.model.submission import Submission
from clippool.protocol.reports.values import Search
from clippool.reducer.late import LateLost
from tests.seeded import answers
from tests.seeded.story import Report, require

NEVER_S = 1e6
MAX_TRIES = 12
STALE_S = 2.0
ANY_WIDTH = 0.5  # the first look always meets it
CHANGES = ("close", 0.5), ("cancel", 0.15), ("_redo", 0.35), ("_redo", 0.15)  # to a job, with their chances
WORKERS = "w0", "w1", "w2"
METRICS = {
    "pass": {"value_range": [0, 1]},
    "cost": {"value_range": [0, 1]},
}  # not in the order of their names


def _with_details(report, random):
    """A report may have a provenance, and a short one may not say what it lacks."""
    kinds = (
        {"token": "a-team"},
        {"others": (random.choice([name for name in WORKERS if name != report.worker]),)},
        {"lost": ()},
        {"lost": (LostDraw(0, "preempted", random.random()),), "seconds": pack_seconds([random.random()])},
    )
    provenance = Provenance(report.worker, **random.choice(kinds)) if random.random() < 0.4 else None
    return report._replace(provenance=provenance, unscored=random.choice((0, report.unscored)))


class Teams:
    def __init__(self, world, oracle, goals):
        self._goals = goals
        self._world, self._oracle, self._random = world, oracle, world.random
        self._outboxes = {}
        self._tasks = []

    async def run(self, length_s):
        for index in range(self._random.randint(2, 8)):
            self._spawn(self._evaluate(f"job{index}-{self._world.seed}", length_s))
        for _ in range(2):
            self._spawn(self._later(length_s * self._random.random(), self.list_jobs))
        while self._tasks:
            await self._tasks.pop()

    def _spawn(self, work):
        self._tasks.append(self._world.spawn(work))

    async def _later(self, delay_s, action, *args):
        await asyncio.sleep(delay_s)
        await action(*args)

    async def insist(self, work, name=None):
        for tries in range(MAX_TRIES):
            outcome = await self._world.call(work, name)
            if not isinstance(outcome, Unavailable) or isinstance(outcome, Overloaded):
                break
            await asyncio.sleep(0.1 * tries * self._random.random())
        return outcome

    # One job

    def _draw_job(self, job_id, length_s):
        random = self._random
        closed = [
            s for s in self._oracle.stories.values() if s.closed and not (s.may_lose_counted or s.is_forfeit)
        ]
        old = random.choice(closed) if closed and random.random() < 0.4 else None
        spec = {
            "shards": old.spec.shards if old else random.choice((1, 2, 5, 8, 12, 20)),
            "deadline_s": random.choice((NEVER_S, random.uniform(0.01, 1), random.uniform(1, length_s))),
            "min_coverage": random.choice((0.3, 0.6, 0.98)),
            "close": random.choice(("auto", "manual")),
            "rollouts_per_shard": 20,
            "labels": {"team": random.choice("ab")},
        }
        spec |= (
            {"metrics": METRICS}
            if (old.spec.metrics if old else random.random() < 0.25)
            else {"value_range": [0, 1]}
        )
        if self._goals and random.random() < 0.8:
            spec["stop"] = {"half_width": random.choice((ANY_WIDTH, 0.4, 0.3))}
        if old:
            spec["from_job"] = old.id
            spec |= random.choice(({}, {}, {"without_shards": [0]}, {"without_workers": [WORKERS[0]]}))
        story = self._oracle.add(job_id, Submission.parse(to_json(spec)), old)
        self._world.trace(f"team: {job_id} (key {story.key}) {spec}")
        return story

    async def _evaluate(self, job_id, length_s):
        random = self._random
        await asyncio.sleep(length_s * 0.9 * random.random() ** 1.5)
        story = self._draw_job(job_id, length_s)
        if random.random() < 0.4:
            self._spawn(self.submit(story))
        if random.random() < 0.2:
            self._spawn(self._work(story, 0, 0))
        if random.random() < 0.2:
            self._spawn(self.read(story))
        await self.submit(story)
        map_s, share = random.choice((0.01, 0.5, length_s / 2)), random.choice((0.5, 0.9, 1))
        shards = [shard for shard in range(story.spec.shards) if random.random() < share]
        for shard in shards:
            for _ in range(random.choice((1, 1, 1, 2, 3))):
                self._spawn(self._work(story, shard, map_s * random.random()))
        self._spawn(self._work(story, random.randrange(story.spec.shards), map_s + random.random()))
        calls = (self.read, 1), (self.read, 1), (self._inspect, 0.4), (self._fail, 0.3), (self.submit, 0.2)
        for action, chance in calls:
            if random.random() < chance:
                self._spawn(self._later((map_s + 1) * random.random(), action, story))
        story.expect = random.choice((None, len(shards), shards or None))
        for action, chance in CHANGES:
            if random.random() < chance:
                self._spawn(self._later(map_s * random.uniform(0.4, 1.2), getattr(self, action), story))

    async def _ask(self, story, work, check=answers.check_view, name=None, allowed=()):
        """Make a call about the job, and check its answer the moment that it is given."""

        async def checked(reducer):
            asked_at = self._world.now
            try:
                outcome = await work(reducer)
            except NotFound:
                return answers.check_view(story, None, asked_at)
            check(story, outcome, asked_at)
            return outcome

        outcome = await self.insist(checked, name)
        is_refused = isinstance(outcome, ClippoolError) and not isinstance(outcome, (Unavailable, *allowed))
        require(not is_refused, "wrong status", story, repr(outcome))
        return outcome

    async def submit(self, story):
        async def submit(reducer):
            asked_at, caller = self._world.now, self._world.caller
            story.submits.append(caller)
            try:
                is_new, found = await reducer.jobs.submit(story.id, story.submission, presence=caller)
            except Overloaded:
                self._world.counts["submits refused"] += 1
                require(story.accepted_at >= asked_at, "wrong refusal", story, "exists, and got 429")
                is_spent = not self._world.repeats_frames  # a repeat is judged afresh
                story.submits = [
                    one
                    for one in story.submits
                    if one.left_at >= asked_at and not (one is caller and is_spent)
                ]
                raise
            story.creators += is_new
            require(story.creators < 2, "lost job", story, "was created twice")
            return found

        return await self._ask(story, submit, allowed=[Invalid] if story.spec.without_workers else ())

    async def read(self, story, name=None):
        wait_s = 0 if name else self._random.choice((0, 0, 1))
        return await self._ask(story, lambda reducer: reducer.reading.read(story.id, wait_s), name=name)

    async def _inspect(self, story):
        shard = self._random.randrange(story.spec.shards)

        async def explain(reducer):
            try:
                return await reducer.reading.explain(story.id, shard)
            except Expired as error:
                require(
                    isinstance(error, LateLost) and story.may_lose_counted,
                    "lost late report",
                    story,
                    repr(error),
                )
                raise

        await self._ask(story, explain, answers.check_explanation, allowed=[Expired])
        peek = await self._ask(
            story, lambda one: one.reading.peek(story.id), answers.check_peek, allowed=[Conflict]
        )
        require(story.closed or not isinstance(peek, Conflict), "wrong status", story, peek)

    async def cancel(self, story):
        story.asked.setdefault("cancel", self._world.now)
        self._world.trace(f"team: cancel {story.id}")
        await self._ask(story, lambda reducer: reducer.jobs.cancel(story.id))

    async def close(self, story):
        def confirm(_, later, __):
            if later is None:
                story.close_confirmed_in = generation

        generation = len(story.redone)
        story.asked.setdefault("close", self._world.now)
        self._world.trace(f"team: close {story.id}, expecting {story.expect}")
        if story.key % 3 == 0:
            await self._close_plainly(story, confirm)
        elif isinstance(later := await self._close_in(story, 0, confirm), int):
            await self._close_in(story, later, confirm)

    async def _close_plainly(self, story, confirm):
        """It may end any generation that its caller waits in, and no later one."""

        def close(reducer):
            return reducer.jobs.end_map(story.id, story.expect, None, self._world.caller)

        story.close_named.add(len(story.redone))
        story.plain_closes += 1
        await self._ask(story, close, confirm)
        story.plain_closes -= 1

    async def _close_in(self, story, generation, confirm):
        """The first copy of the request is held up, and reaches some node long after the second."""

        def close(reducer):
            return reducer.jobs.end_map(story.id, story.expect, generation)

        story.close_named.add(generation)
        self._spawn(self._later(STALE_S * self._random.random(), self._world.call, close))
        return await self._ask(story, close, confirm)

    async def _fail(self, story):
        failure = Failure(self._random.randrange(story.spec.shards), "out of memory", "w0")
        story.failures.setdefault(failure.shard, inf)
        if not isinstance(
            await self.insist(lambda one: one.jobs.record_failure(story.id, failure)), Exception
        ):
            story.failures[failure.shard] = min(story.failures[failure.shard], self._world.now)
        await self.counted(story)

    async def _redo(self, story):
        random, request = self._random, f"request{len(story.redo_requests)}"
        shard, worker = [random.randrange(story.spec.shards)], [random.choice(WORKERS)]
        shards, workers = random.choice(((shard, []), ([], worker), (shard, worker)))
        story.redo_requests[request] = shards, workers, self._world.now
        self._world.trace(f"team: redo {story.id} {request} {shards} {workers}")
        may_be_mistyped = not shards
        may_be_mistyped &= not any(one.is_by(workers) for one in story.standing())
        for _ in range(random.choice((1, 1, 2))):
            answer = await self._ask(
                story,
                lambda reducer: reducer.jobs.redo(story.id, shards, workers, request),
                lambda _, redone, __: answers.check_redo(story, request, redone),
                allowed=[Conflict, Invalid] if may_be_mistyped else [Conflict],
            )
            if isinstance(answer, Conflict):
                is_right = story.closed and request not in [one.request for one in story.redone]
                require(is_right, "changed redo", story, "was refused")
            elif answer and not isinstance(answer, Unavailable | Invalid):
                story.generation = max(story.generation, answer.generation)
                for shard in answer.shards:
                    self._spawn(self._work(story, shard, random.choice((0, 0.3)), answer.generation))

    async def counted(self, story, name=None):
        async def counted(reducer):
            asked_at = self._world.now
            try:
                return await reducer.jobs.counted(await reducer.reading.with_reports(story.id))
            except Conflict:
                answers.check_running(story, asked_at)
                raise

        def check(_, reports, __):
            if not story.is_forfeit:
                answers.check_counted(story, reports)

        return await self._ask(story, counted, check, name, [Conflict])

    async def list_jobs(self):
        """Gives whether the listing was whole."""
        random, asked_at = self._random, self._world.now
        search = Search(
            limit=random.choice((1, 3, 100)),
            labels=random.choice(({}, {"team": "a"})),
            status=random.choice((None, None, "running", "final")),
        )
        summaries, is_partial, paging = [], False, search
        while paging:
            page = await self.insist(lambda reducer, paging=paging: reducer.listing.page(paging))
            if isinstance(page, Unavailable):
                return False
            summaries, is_partial = summaries + page.jobs, is_partial or page.partial
            paging = page.next and replace(search, before=(int(page.next[:12], 16), int(page.next[12:], 16)))
        answers.check_listing(self._oracle.stories.values(), search, summaries, is_partial, asked_at)
        self._world.counts["listings, partial" if is_partial else "listings, whole"] += 1
        return not is_partial

    async def run_one_more(self):
        """A whole job, on a cluster that has healed. Gives whether it finished."""
        spec = {"shards": 2, "deadline_s": NEVER_S, "value_range": [0, 1], "labels": {}}
        story = self._oracle.add(
            f"last{len(self._oracle.stories)}-{self._world.seed}", Submission.parse(to_json(spec))
        )
        await self.submit(story)
        await self._send([self._report(story, shard, 0, 0.5) for shard in (0, 1)])
        await self.insist(lambda reducer: reducer.jobs.wait(story.id, 2))
        return bool(story.closed)

    # Reports

    def _report(self, story, shard, generation, estimate, unscored=0):
        random = self._random
        names = random.choice((METRICS, METRICS, ["pass"])) if story.spec.metrics else [""]
        scores = {
            name: (estimate / (1 + at), random.uniform(20, 200), 20 - unscored)
            for at, name in enumerate(names)
        }
        report = Report(
            story, shard, random.choice((0, 0, 1)), generation, unscored, scores, random.choice(WORKERS)
        )
        story.sent[shard].append(report := _with_details(report, Random(estimate)))
        return report

    async def _work(self, story, shard, delay_s, generation=None):
        """Reports that one worker finishes close together share a batch, whatever their jobs."""
        random = self._random
        await asyncio.sleep(delay_s)
        if generation is None:
            generation = random.choice((0, story.generation))
        shard += story.spec.shards * (random.random() < 0.01)
        estimate = 7.0 if random.random() < 0.03 else random.random()
        report = self._report(story, shard, generation, estimate, 10 * (random.random() < 0.03))
        outbox = self._outboxes.setdefault((report.worker, *report.scores), [])
        outbox.append(report)
        if len(outbox) == 1:
            await asyncio.sleep(random.choice((0, 0.01, 0.2)))
            batch, outbox[:] = list(outbox), []
            for _ in range(random.choice((1, 1, 1, 2))):
                self._spawn(self._send(batch, insists=random.random() < 0.8))

    async def _send(self, batch, insists=True):
        names = sorted(batch[0].scores)
        layout = packed(len(names))
        for source in dict.fromkeys(report.source for report in batch):
            reports = [report for report in batch if report.source == source]
            rows = b"".join(
                layout.pack(one.story.key, *one[1:5], 0, *chain(*map(one.scores.get, names)))
                for one in reports
            )

            async def save(reducer, source=source, reports=reports, rows=rows):
                asked_at = self._world.now
                refused = (await reducer.ingest.save(source, rows, tuple(filter(None, names)))).refused
                self._world.trace(f"{reducer.name} confirms {reports}, but for {refused}")
                answers.check_receipt(reports, refused, asked_at, self._world.now)
                self._world.counts["reports saved"] += len(reports) - len(refused)
                self._world.counts.update(f"reports refused: {refusal.code}" for refusal in refused)
                if any(refusal.code == "unavailable" for refusal in refused):
                    raise Unavailable("some reports may not be saved")

            await (self.insist(save) if insists else self._world.call(save))
