"""Schedules in which teams save single rollouts, with redos, goals and `from_job`.

A *place* is a (shard, rollout).
"""

import asyncio
import math
from collections import Counter
from dataclasses import dataclass, field
from functools import partial
from itertools import product

from msgspec.structs import replace

from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Conflict, Expired, Invalid, Unavailable
from clippool.model.provenance import LostDraw
from clippool.model.report import packed
from clippool.model.rollouts import Layout, ReportedRollout
from clippool.model.scores import summarize_rollouts
from clippool.model.spec import key_of
from clippool.model.submission import Submission
from clippool.protocol.job.outcome import redone
from clippool.protocol.reports.values import Closed
from clippool.stopping import order_of
from tests.seeded.faults import Faults
from tests.seeded.oracle import Oracle
from tests.seeded.schedule import TINY_LOOK, Schedule
from tests.seeded.story import Story, require
from tests.seeded.teams import ANY_WIDTH, METRICS, NEVER_S, WORKERS, Teams

WHOLE = "whole"  # the worker of every whole report


def place_of(one):
    return one.shard, one.rollout


@dataclass
class SinglesStory(Story):
    """`sent` is by place. It, `saved` and `late` hold `ReportedRollout`s."""

    voided: list = field(default_factory=list)  # by generation, from 1: (places, shards, when)
    sent_whole: set = field(default_factory=set)  # shards

    @property
    def places(self):
        return set(product(range(self.spec.shards), range(self.spec.most_rollouts)))

    def is_void(self, one, before=math.inf):
        return any(
            at < before and (one.shard in shards if one.is_pending else place_of(one) in places)
            for places, shards, at in self.voided[one.generation :]
        )

    def standing(self, before=math.inf):
        return [one for one, at in self.saved if at < before and not self.is_void(one)]

    def owed(self, before=math.inf):
        return set()

    def owed_places(self, before=math.inf):
        inherited = self.inherited.difference(*(places for places, _, _ in self.voided))
        own = {place_of(one) for one in self.standing(before) if not one.is_pending}
        return {place for place in inherited | own if place[0] not in self.maybe_whole()}

    def maybe_whole(self):
        return self.sent_whole | (self.forerunner.maybe_whole() if self.forerunner else set())

    def rivals(self, place, with_void=False):
        """Every score that may count for that place."""
        own = [one for one in self.sent[place] if not one.is_pending and (with_void or not self.is_void(one))]
        is_redone = not with_void and any(place in places for places, _, _ in self.voided)
        older = self.forerunner.rivals(place) if self.forerunner and not is_redone else []
        return own + list(filter(self.would_take, older))

    def would_take(self, one):
        spec = self.spec
        return one.worker not in (spec.without_workers or ()) and one.shard not in (spec.without_shards or ())

    def full_shards(self):
        """Those that are sure to have every score."""
        owed = self.owed_places()
        lacking = {
            place[0]
            for place in self.places
            if place not in owed or any(None in one.scores for one in self.rivals(place))
        }
        return set(range(self.spec.shards)) - lacking


class SinglesOracle(Oracle):
    def _watch(self, process):
        super()._watch(process)
        rollouts = process.reducer.rollouts
        rollouts.save = partial(self._checked, rollouts.save)

    async def _checked(self, save, batch):
        asked_at, stories = self._world.now, [self.stories[key_of(one.job)] for one in batch]
        for story, one in zip(stories, batch, strict=True):
            scores = one.scores or (None,) * (len(story.spec.metric_names) or 1)
            story.sent[place_of(one)].append(replace(one, scores=scores))
        receipt = await save(batch)
        codes = {one.index: one.code for one in receipt.refused}
        self._world.trace(f"confirmed: {batch}, but for {codes}")
        for index, (story, one) in enumerate(zip(stories, batch, strict=True)):
            code = codes.get(index, "saved")
            self._world.counts[f"rollouts {code}"] += 1
            is_true = {
                "saved": story.entry and not story.is_void(one, before=asked_at),
                "closed": story.closed,
                "void": story.is_void(one),
                "unknown_job": story.accepted_at >= asked_at,
                "unavailable": True,
            }
            require(is_true.get(code), "wrong refusal", story, f"{code} for {one}")
            if code in ("saved", "closed"):
                (story.saved if code == "saved" else story.late).append((one, self._world.now))
        return receipt

    def _on_entry(self, story, entry):
        old, story.forerunner = story.forerunner, None
        super()._on_entry(story, entry)
        if old:
            story.forerunner = old
            late = {
                place_of(one)
                for one, at in old.late
                if at < story.submitted_at and not one.is_pending and not old.is_void(one)
            }
            offered = old.owed_places(story.submitted_at) | late
            story.inherited = {place for place in offered if all(map(story.would_take, old.rivals(place)))}
            self._world.counts["rollouts taken over"] += len(story.inherited)
            self._world.counts["late rollouts taken over"] += len(late & story.inherited)
            self._world.counts["jobs topped up"] += entry.spec.top_ups > old.entry.spec.top_ups

    def _on_redo(self, story, redo):
        if not redo.request:
            return super()._on_redo(story, redo)
        self._world.trace(f"DECIDED {story.id}: {redo}")
        (made,), size = redone([redo]), story.spec.most_rollouts
        asked, workers, asked_at = story.redo_requests[redo.request]
        singly = {divmod(number, size) for number in made.rollouts}
        may_go = {*asked, *(story.maybe_whole() if WHOLE in workers else ())}
        require(set(asked) <= set(made.shards) <= may_go, "wrong redo", story, made)
        for place in singly:
            is_theirs = any(one.worker in workers for one in story.rivals(place, with_void=True))
            require(is_theirs or place[0] in may_go, "wrong redo", story, f"voids another's {place}")
        places = singly | set(product(made.shards, range(size)))
        for place in story.owed_places(asked_at) - places:
            is_spared = any(one.worker not in workers for one in story.rivals(place))
            require(is_spared, "wrong redo", story, f"spares {place}")
        story.voided.append((places, set(made.shards), self._world.now))
        self._world.counts["rollouts voided"] += len(singly)

    def _on_closed(self, story, closed):
        if not isinstance(story, SinglesStory):
            return super()._on_closed(story, closed)
        job, result, spec = closed.job, closed.job.result, story.spec
        self._world.trace(f"DECIDED {story.id}: {job.status} by {result.closed_by} {result.counted}")
        story.closed, story.closed_at = closed, self._world.now
        self._world.counts.update([f"jobs {job.status}", f"closed by {result.closed_by}"])
        self._world.counts["partial shards counted"] += len(result.partial & result.counted)
        suffices = (
            min(one.rollout_coverage for one in (result, *result.metrics.values())) >= spec.min_coverage
        )
        is_justified = {
            "all_shards": suffices and not result.partial,
            "map_ended": suffices and "close" in story.asked,
            "inferred": suffices and spec.close == "auto",
            "cancelled": "cancel" in story.asked,
            "deadline": self._world.now >= story.accepted_at + spec.deadline_s,
            "stopped": spec.stop and not result.partial & result.counted,
        }
        require(is_justified[result.closed_by], "wrong status", story, f"closed by {result.closed_by}")
        is_earned = suffices or job.status != "final" or result.closed_by == "stopped"
        require(is_earned, "wrong status", story, "is final without its coverage")

    def check_voters(self):
        super().check_voters()
        for story in self.open_stories():
            jobs = [reducer.state.jobs.get(story.key) for reducer in self.voters(story)]
            if not isinstance(story, SinglesStory) or any(job and job.register.accepted for job in jobs):
                continue
            lacking, cells = Counter(), [Layout.of(story.spec).cell(*place) for place in story.owed_places()]
            for job in jobs:
                seen = job.table.seen_or_drawn().tolist() if job and job.entry else []
                lacking.update(cell for cell in cells if cell >= len(seen) or not seen[cell])
            quorum = self._world.map.placement_of(story.key).quorum
            require(max(lacking.values(), default=0) < quorum, "lost saved rollout", story, lacking)


async def all_pages(story, reducer):
    listed, start = [], 0
    while start is not None:
        page = await reducer.rollouts.page(story.id, start)
        listed, start = listed + page.rollouts, page.next
    return listed


def check_listed(story, counted, asked_at):
    listed = {place_of(one): one for one in counted}
    require(len(listed) == len(counted), "counted twice", story)
    lost = story.owed_places(math.inf if story.closed_at < asked_at else asked_at) - listed.keys()
    require(not lost, "lost saved rollout", story, sorted(lost))
    for place, one in listed.items():
        scores = tuple(one.scores.values()) if story.spec.metrics else (one.scores,)
        facts = scores, one.worker, one.attempt, one.uri, one.seconds
        rivals = story.rivals(place, with_void=story.closed_at >= asked_at)
        was_sent = facts in [(r.scores, r.worker, r.attempt, r.uri, r.seconds) for r in rivals]
        require(was_sent or one.worker == WHOLE, "invented rollout", story, one)
    return listed


def check_closed(story, listed, reports):
    spec, result = story.spec, story.closed.job.result
    is_reordered = any(workers for _, workers, _ in story.redo_requests.values())
    for one in story.standing(story.closed_at):
        if not (counted := listed.get(place_of(one))) or one.shard in story.maybe_whole():
            continue
        if not one.is_pending:
            require(is_reordered or counted.attempt <= one.attempt, "wrong rival", story, one)
        elif all(rival.lost is None for rival in story.rivals(place_of(one))):
            require(len(counted.lost) >= len(one.lost), "lost loss", story, one)
    for one, _ in () if story.may_lose_counted else story.late:
        require(one.is_pending or place_of(one) not in listed, "wrong refusal", story, one)
    rows = {int(row["shard"]): row for row in reports.array}
    require(rows.keys() == story.kept, "wrong reports", story, rows.keys())
    for shard in set(range(spec.shards)) - story.maybe_whole():
        scores = [one.scores for place, one in listed.items() if place[0] == shard]
        is_partial = 0 < len(scores) < spec.most_rollouts
        require(is_partial == (shard in result.partial), "wrong status", story, "partial")
        is_left_out = is_partial and result.closed_by == "stopped"
        summary = None if is_left_out or not scores else summarize_rollouts(scores)
        found = tuple(rows[shard]["values"].ravel()) if shard in rows else None
        require(found == (summary and summary.values), "wrong fold", story, shard)


class SinglesTeams(Teams):
    def _draw_job(self, job_id, length_s):
        random, stories = self._random, self._oracle.stories
        closed = [
            one for one in stories.values() if one.closed and not (one.may_lose_counted or one.is_forfeit)
        ]
        old = random.choice(closed) if closed and random.random() < 0.6 else None
        size = old.spec.most_rollouts + random.choice((0, 0, 2)) if old else random.choice((1, 2, 3))
        is_planned = old.spec.planned_rollouts if old else random.random() < 0.8
        spec = {
            "shards": old.spec.shards + random.choice((0, 1)) if old else random.choice((1, 3, 8)),
            "deadline_s": random.choice((NEVER_S, random.uniform(0.01, 1), random.uniform(1, length_s))),
            "min_coverage": random.choice((0.3, 0.6, 0.98)),
            "close": random.choice(("auto", "manual")),
            "rollouts_per_shard" if is_planned else "max_rollouts_per_shard": size,
            "labels": {},
        }
        has_metrics = old.spec.metrics if old else random.random() < 0.3
        spec |= {"metrics": METRICS} if has_metrics else {"value_range": [0, 1]}
        if random.random() < 0.4:
            spec["stop"] = {"half_width": random.choice((ANY_WIDTH, 0.3))}
        elif spec["shards"] > 1 and random.random() < 0.5:
            spec["groups"] = {"first": [0], "rest": [[1, spec["shards"] - 1]]}
        if old:
            spec["from_job"] = old.id
            spec |= random.choice(({}, {}, {"without_shards": [0]}, {"without_workers": [WORKERS[0]]}))
        story = SinglesStory(job_id, Submission.parse(to_json(spec)), self._world.now, old)
        stories[key_of(job_id)] = story
        self._world.trace(f"team: {job_id} (key {story.key}) {spec}")
        return story

    async def _evaluate(self, job_id, length_s):
        random = self._random
        await asyncio.sleep(length_s * 0.9 * random.random() ** 1.5)
        await self.submit(story := self._draw_job(job_id, length_s))
        map_s, share = random.choice((0.01, 0.5, length_s / 2)), random.choice((0.5, 0.9, 1, 1))
        for place in sorted(story.places):
            for _ in range(random.choice((1, 1, 1, 2, 3)) * (random.random() < share)):
                self._spawn(self._run(story, place, map_s * random.random()))
        self._spawn(self._run(story, random.choice(sorted(story.places)), map_s + random.random()))
        calls = (
            (self.read, 1),
            (self._list, 1),
            (self._send_whole, 0.25),
            (self._end, 0.5),
            (self.cancel, 0.15),
        )
        for action, chance in (*calls, (self._redo, 0.5), (self._redo, 0.2)):
            if random.random() < chance:
                self._spawn(self._later(map_s * random.uniform(0.3, 1.2), action, story))

    async def _ask(self, story, work, check=None, name=None, allowed=()):
        if not isinstance(story, SinglesStory):
            return await super()._ask(story, work, *filter(None, [check]), name=name, allowed=allowed)
        return await super()._ask(story, work, check or self._check_view, name, allowed)

    @staticmethod
    def _check_view(story, view, asked_at):
        if isinstance(view, Closed):
            require(view == story.closed, "changed result", story)
        elif progress := getattr(view, "progress", None):
            begun = {shard for shard, _ in story.owed_places(asked_at)}
            require(begun <= set(progress.counted | progress.partial), "wrong progress", story, progress)
            lacking = {place[0] for place in story.places if not story.rivals(place, with_void=True)}
            require(
                not set(progress.counted) & lacking - story.maybe_whole(), "wrong progress", story, progress
            )

    async def _list(self, story):
        def check(_, listed, asked_at):
            check_listed(story, listed, asked_at)

        allowed = [Expired] if story.may_lose_counted else []
        await self._ask(story, partial(all_pages, story), check, allowed=allowed)

    async def counted(self, story, name=None):
        async def read(reducer):
            return await all_pages(story, reducer), await reducer.jobs.counted(story.closed)

        def check(_, found, asked_at):
            if not story.is_forfeit:
                check_closed(story, check_listed(story, found[0], asked_at), found[1])

        return await (
            self._ask(story, read, check) if isinstance(story, SinglesStory) else super().counted(story)
        )

    async def _end(self, story):
        generation = len(story.voided)
        story.asked.setdefault("close", self._world.now)
        if await self.insist(lambda reducer: reducer.jobs.end_map(story.id, None, generation)) is None:
            story.close_confirmed_in = generation

    async def _redo(self, story):
        random, request = self._random, f"request{len(story.redo_requests)}"
        shard, worker = (
            [random.randrange(story.spec.shards)],
            [random.choice((*WORKERS, WHOLE))],
        )
        shards, workers = random.choice(((shard, []), ([], worker), ([], worker), (shard, worker)))
        story.redo_requests[request] = shards, workers, self._world.now
        self._world.trace(f"team: redo {story.id} {request} {shards} {workers}")
        answer = await self.insist(lambda reducer: reducer.jobs.redo(story.id, shards, workers, request))
        if isinstance(answer, ClippoolError) or story.is_forfeit:
            is_fair = isinstance(answer, Unavailable | Invalid) or not story.entry
            require(is_fair or (isinstance(answer, Conflict) and story.closed), "changed redo", story, answer)
            return
        story.generation = max(story.generation, answer.generation)
        for place in sorted(story.voided[answer.generation - 1][0]):
            self._spawn(self._run(story, place, random.choice((0, 0.3)), answer.generation))

    def _scores(self, story):
        random = self._random
        return tuple(None if random.random() < 0.02 else random.random() for _ in story.spec.metrics or [""])

    async def _send_whole(self, story):
        spec, shard = story.spec, self._random.randrange(story.spec.shards)
        values = (self._random.random(), 50.0, spec.most_rollouts) * (len(spec.metric_names) or 1)
        row = packed(len(values) // 3).pack(story.key, shard, 0, story.generation, 0, 0, *values)
        story.sent_whole.add(shard)
        await self.insist(lambda reducer: reducer.ingest.save(WHOLE, row, spec.metric_names))

    async def _run(self, story, place, delay_s, generation=None):
        """Rollouts that finish close together share a call, whatever their jobs."""
        random = self._random
        await asyncio.sleep(delay_s)
        generation = random.choice((0, story.generation)) if generation is None else generation
        lost = (LostDraw(place[1], "preempted", random.random()),) * random.choice((1, 2))
        new = [
            ReportedRollout(
                story.id,
                *place,
                self._scores(story),
                attempt=random.choice((0, 0, 1)),
                generation=generation,
                worker=random.choice(WORKERS),
                seconds=random.choice((None, 0.5, 2)),
                uri=random.choice(("", f"s3://{random.random()}")),
                lost=random.choice((None, None, None, (), lost)),
            )
        ]
        if random.random() < 0.1:
            new.append(ReportedRollout(story.id, *place, generation=generation, lost=lost, is_pending=True))
        outbox = self._outboxes.setdefault(random.randrange(3), [])
        outbox += new
        if len(outbox) == len(new):
            await asyncio.sleep(random.choice((0, 0.01, 0.2)))
            batch, outbox[:] = list(outbox), []
            for _ in range(random.choice((1, 1, 1, 2))):
                self._spawn(self._save(batch, insists=random.random() < 0.8))

    async def _save(self, batch, insists):
        async def save(reducer):
            if any(one.code == "unavailable" for one in (await reducer.rollouts.save(batch)).refused):
                raise Unavailable("some rollouts may not be saved")

        await (self.insist(save) if insists else self._world.call(save))


class SinglesSchedule(Schedule):
    def __init__(self, world, goals):
        self._world, self._oracle = world, SinglesOracle(world)
        self._teams, self._faults = SinglesTeams(world, self._oracle, goals), Faults(world, self._oracle)

    def _due(self, inferred):
        return [
            story
            for story in self._oracle.open_stories()
            if isinstance(story, SinglesStory) and not story.is_forfeit and self._is_due(story, inferred)
        ]

    def _is_due(self, story, inferred):
        spec, full = story.spec, story.full_shards()
        infers = inferred and spec.close == "auto" and not (spec.from_job or story.voided)
        has_ended = story.close_confirmed_in == len(story.voided) or infers or len(full) == spec.shards
        is_sure_to_stop = spec.stop and spec.stop.half_width == ANY_WIDTH and spec.shards > TINY_LOOK
        return (
            story.accepted_at + spec.deadline_s < self._world.now
            or (is_sure_to_stop and full >= set(order_of(story.entry.spec)[:TINY_LOOK].tolist()))
            or (has_ended and len(full) >= spec.min_shards)
        )
