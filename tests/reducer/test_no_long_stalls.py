"""Neither a job's costly looks nor a batch of unknown jobs keeps the event loop for long."""

import asyncio
import math

import pytest

from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.stop import Goal
from clippool.model.submission import Submission
from clippool.protocol.gaps import Gaps
from clippool.stopping import Rule
from tests.reducer.staging import run

GROUPS = {f"g{at}": [(10 * at, 10 * at + 9)] for at in range(300)}


def rows_of(job_id, shards):
    return b"".join(packed().pack(key_of(job_id), at, 0, 0, 0, 0, at % 2, math.inf, 1) for at in shards)


@pytest.mark.parametrize(("half_width", "stops"), [(0.001, False), (0.2, True)])
def test_looks_with_many_groups_are_pooled_beside_the_loop(half_width, stops, monkeypatch):
    spec = Spec(
        3000, 600, value_range=(0, 1), rollouts_per_shard=1, groups=GROUPS, seed=1, stop=Goal(half_width)
    )

    async def scenario(world):
        def look(*arguments, **named):
            in_thread.append(world.costs._thread_s is not None)
            return real(*arguments, **named)

        monkeypatch.setattr(Rule, "look", look)
        await world.call(lambda reducer: reducer.jobs.submit("job", Submission.of(spec)), "n1/0")
        rows = rows_of("job", Rule(spec).order[:2500].tolist())
        await world.call(lambda reducer: reducer.ingest.save("", rows, ()), "n1/0")
        closed = await world.call(lambda reducer: reducer.jobs.wait("job", 1.5), "n1/0")
        assert (closed and closed.job.result.closed_by) == ("stopped" if stops else None)
        assert in_thread and all(in_thread)

    in_thread, real = [], Rule.look
    run(scenario)


def test_replicas_ask_each_other_about_only_some_of_a_batchs_unknown_jobs(monkeypatch):
    def on_pull(gaps, sender, pull, now):
        sizes.append(len(pull.jobs))
        real(gaps, sender, pull, now)

    async def scenario(world):
        rows = b"".join(rows_of(f"job{at}", [0]) for at in range(3000))
        receipt = await world.call(lambda reducer: reducer.ingest.save("", rows, ()), "n1/0")
        await asyncio.sleep(0.1)
        assert [one.code for one in receipt.refused] == ["unknown_job"] * 3000 and max(sizes) <= 500

    sizes, real = [], Gaps.on_pull
    monkeypatch.setattr(Gaps, "on_pull", on_pull)
    run(scenario)
