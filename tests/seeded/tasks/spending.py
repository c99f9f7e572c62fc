"""A schedule in which each rollout spends one call, some jobs have budgets, and some name a rate."""

import asyncio
from collections import Counter
from random import Random
from unittest.mock import patch

from clippool.ledger.limits import change_limit
from clippool.model.draws import Stage, job_token
from clippool.model.presence import PRESENT
from clippool.wire.fleet import Happened
from clippool.worker.messages import Spent
from tests.seeded.story import require
from tests.seeded.tasks.rows import rows_of
from tests.seeded.tasks.schedule import TaskSchedule
from tests.seeded.tasks.teams import Teams
from tests.seeded.tasks.workers import Worker


class ThriftyTeams(Teams):
    async def submit(self, spec, mean_s, owner=None, forerunner=None):
        random = Random(f"{self._world.seed} {len(self._oracle.stories)}")
        if forerunner and "budget" in spec:
            spec = spec | {"budget": {"calls": spec["budget"]["calls"] * random.choice((1, 2, 10))}}
        elif not forerunner:
            rollouts = spec["shards"] * spec["rollouts_per_shard"]
            spec = spec | random.choice(({}, {"budget": {"calls": rollouts * random.uniform(0.2, 1.1)}}))
            spec = spec | random.choice(({}, {"limits": ["api"]}))
        return await super().submit(spec, mean_s, owner, forerunner)


class SpendingSchedule(TaskSchedule):
    def __init__(self, world, goals):
        super().__init__(world, goals)
        self._teams = ThriftyTeams(world, self._oracle, self._fleet, goals)
        self._calls, self._receipted = Counter(), Counter()  # by job

    async def unfold(self):
        def set_limit(reducer):
            return change_limit(reducer.ports.store, "api", None, 1, "nonce", PRESENT, per_s=30)

        while await self._world.call(set_limit):
            await asyncio.sleep(0.2)
        await super().unfold()

    async def run(self):
        behave, on_forgotten = Worker._behave, self._oracle.on_forgotten

        def spend_and_behave(worker, brief, grant):
            self._calls[brief.id] += 1
            worker._machine._crew.spent.append(Spent(grant.job, {"calls": 1}))
            return behave(worker, brief, grant)

        def note_receipt(run):
            story = run.story
            is_own = run.held.grant.job == job_token(story.key, story.entry.nonce)  # and no cross-check
            has_run = run.begun and (run.worker.form == "rollout" or run.ended_as(Happened.SCORED))
            self._receipted[story.id] += bool(has_run and is_own and not story.closed)
            on_forgotten(run)

        with patch.object(Worker, "_behave", spend_and_behave):
            self._oracle.on_forgotten = note_receipt
            await super().run()
        for story in self._oracle.stories.values():
            if story.reading and not story.is_forfeit:
                self._check_spent(story)

    def _check_spent(self, story):
        own = _calls_of(story) - (_calls_of(story.forerunner) if story.forerunner else 0)
        scores = sum(
            bool(row.run and row.run.begun) and row.stage == Stage.SCORED and not row.cause
            for row in rows_of(story, self._oracle.workers)
        )
        least, most = max(self._receipted[story.id], scores), self._calls[story.id]
        require(least <= own, "lost spending", story, f"has {own} calls, and {least} were saved")
        require(own <= most, "spent twice", story, f"has {own} calls, and {most} were made")
        self._world.counts["calls checked"] += int(own)


def _calls_of(story):
    return (story.closed.job.result.spent or {}).get("calls", 0)
