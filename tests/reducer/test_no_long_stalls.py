"""Neither a job's costly looks nor a batch of unknown jobs keeps the event loop for long."""

import asyncio
import math

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.report import packed
from clippool.model.spec import Spec, key_of
from clippool.model.stop import Goal
from clippool.model.submission import Submission
from clippool.protocol.job import costs
from clippool.protocol.job.job_errors import JobErrors
from clippool.protocol.job.looks import Looks
from clippool.protocol.reports import tables, values
from clippool.protocol.reports.names import Names
from clippool.protocol.reports.tables import Table, Tables
from clippool.protocol.reports.values import Reports, row_dtype
from clippool.protocol.sync.anti_entropy import Gaps
from clippool.stopping import Rule
from tests.reducer.staging import run, until
from tests.reducer.test_blobs import most_calls_at_one_instant, spy_on

GROUPS = {f"g{at}": [(10 * at, 10 * at + 9)] for at in range(300)}


def rows_of(job_id, shards):
    return b"".join(packed().pack(key_of(job_id), at, 0, 0, 0, 0, at % 2, math.inf, 1) for at in shards)


@pytest.mark.slow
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


def close_with_goal(monkeypatch, half_width, reports, **fields):
    """Its result, and whether every look was pooled beside the loop."""
    spec = Spec(3000, 5, value_range=(0, 1), rollouts_per_shard=1, groups=GROUPS, seed=1, **fields)
    spec = replace(spec, stop=Goal(half_width))

    async def scenario(world):
        def look(*arguments, **named):
            in_thread.append(world.costs._thread_s is not None)
            return real(*arguments, **named)

        monkeypatch.setattr(Rule, "look", look)
        await world.call(lambda reducer: reducer.jobs.submit("job", Submission.of(spec)), "n1/0")
        rows = rows_of("job", Rule(spec).order[:reports].tolist())
        await world.call(lambda reducer: reducer.ingest.save("", rows, ()), "n1/0")
        await asyncio.sleep(7)
        closed.append(await world.call(lambda reducer: reducer.jobs.wait("job", 1), "n1/0"))

    in_thread, closed, real = [], [], Rule.look
    monkeypatch.setattr(Looks, "on_read", lambda *_: None)  # the close comes before any reading is done
    run(scenario)
    return closed[0].job.result, all(in_thread)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("half_width", "reports", "closed_by"),
    [(0.001, 3000, "all_shards"), (0.2, 3000, "stopped"), (0.001, 2000, "deadline"), (0.2, 2000, "stopped")],
)
def test_a_job_that_closes_anyway_pools_no_look_on_the_loop(half_width, reports, closed_by, monkeypatch):
    result, is_beside = close_with_goal(monkeypatch, half_width, reports)
    assert result.closed_by == closed_by
    assert is_beside


def from_a_worker_each(shards):
    rows = np.zeros(len(shards), row_dtype(1))
    rows["shard"], rows["worker"], rows["values"] = shards, shards + 1, (0, np.inf, 1)
    rows["values"][:, 0, 0] = shards % 2
    return Reports(rows.tobytes(), {key: f"w{key}" for key in rows["worker"].tolist()})


def test_a_costly_look_that_changes_while_it_is_read_is_read_again_beside_the_loop(monkeypatch):
    groups = {f"g{at}": [(10 * at, 10 * at + 9)] for at in range(300)}
    spec = Spec(3000, 600, value_range=(0, 1), rollouts_per_shard=1, groups=groups, seed=1, stop=Goal(0.2))
    table = Tables(1).open(1, spec.shards, 0, [(0, 1)], 0, 0)
    looks = Looks(spec, table, JobErrors("job"))
    table.merge(from_a_worker_each(looks.rule.order[1:2000]), 0)
    looks.due_at(0, is_sealed=False)
    table.merge(from_a_worker_each(looks.rule.order[:1]), 0)
    looks.on_read(looks.wanted, looks.wanted.may_be_met())
    pooled, real = [], Rule.look
    monkeypatch.setattr(Rule, "look", lambda *args, **named: pooled.append(1) or real(*args, **named))
    looks.due_at(1, is_sealed=False)
    assert not pooled


GOAL = Spec(3000, 600, value_range=(0, 1), rollouts_per_shard=1, groups=GROUPS, seed=1, stop=Goal(0.2))


async def save(world, rows):
    assert not (await world.call(lambda reducer: reducer.ingest.save("", rows, ()), "n1/0")).refused


@pytest.mark.slow
def test_a_job_that_an_outdated_reading_sealed_is_opened_again_and_goes_on(monkeypatch):
    spec = replace(GOAL, groups=None, stop=Goal(0.02), close="manual", seeded=True)
    order = Rule(spec).order.tolist()

    async def scenario(world):
        await world.call(lambda reducer: reducer.jobs.submit("job", Submission.of(spec)), "n1/0")
        alike = [packed().pack(key_of("job"), at, 1, 0, 0, 0, 0.5, math.inf, 1) for at in order[:2500]]
        await save(world, b"".join(alike))
        await until(lambda: len(held) == 3)
        await save(world, rows_of("job", order[:2500]))  # an earlier attempt's, which scatter
        monkeypatch.setattr(Looks, "on_read", on_read)
        for looks, reading, is_met in held:
            assert is_met is True
            on_read(looks, reading, is_met)
        for job in (one.reducer.state.jobs[key_of("job")] for one in world.processes.values()):
            job.take_redos([], 0)  # as when a peer's copy is merged, which must not put off a stop
            assert job.looks._is_met
        await asyncio.sleep(30)
        for job in (one.reducer.state.jobs[key_of("job")] for one in world.processes.values()):
            assert (len(job.redos), job.is_sealed, job.job_errors.describe()) == (1, False, "")
        await save(world, rows_of("job", order[2500:]))
        closed = await world.call(lambda reducer: reducer.jobs.wait("job", 5), "n1/0")
        assert closed.job.result.closed_by == "all_shards"

    held, on_read = [], Looks.on_read
    monkeypatch.setattr(costs, "MAX_LIGHT_S", 0)
    monkeypatch.setattr(Looks, "on_read", lambda *arguments: held.append(arguments))
    run(scenario)


def test_a_costly_look_copies_its_table_a_slice_at_a_time(monkeypatch):
    async def scenario(world):
        await world.call(lambda reducer: reducer.jobs.submit("job", Submission.of(GOAL)), "n1/0")
        await save(world, rows_of("job", Rule(GOAL).order[:2000].tolist()))
        closed = await world.call(lambda reducer: reducer.jobs.wait("job", 2), "n1/0")
        assert closed.job.result.closed_by == "stopped"
        assert parts and all(isinstance(one, slice) and one.stop - one.start == 100 for one in parts)
        assert most() <= 4

    monkeypatch.setattr(values, "SLICE_BYTES", 100 * row_dtype(1).itemsize)
    most, parts = (
        most_calls_at_one_instant(monkeypatch, Table, "copy"),
        spy_on(monkeypatch, Table, "copy"),
    )
    run(scenario)


def test_a_snapshot_names_its_workers_a_slice_at_a_time(monkeypatch):
    monkeypatch.setattr(tables, "NAMED_WORKERS", 10, raising=False)
    rows, known = np.zeros(95, row_dtype(1)), {key: f"w{key}" for key in range(1, 96)}
    rows["shard"], rows["worker"], rows["values"] = range(95), list(known), (0.5, 4, 2)
    table = tables.Tables(1).open(1, 95, 0, [(0, 1)], 0, 0)
    table.merge(reports := Reports(rows.tobytes(), known), 0)
    asked, names = spy_on(monkeypatch, Names, "of"), Names(known)
    so_far = [sum(map(len, asked)) for _ in table.snapshot_in_slices(names)]
    assert np.diff([0, *so_far, 95]).max() == 10
    assert table.snapshot(Names())[0] == reports


@pytest.mark.parametrize("kept", [0, 10, 90])
def test_pruning_names_copies_none_if_most_stay(kept):
    names, workers = Names(), [f"w{number}" for number in range(100)]
    names.learn(workers)
    before = names.by_key
    list(names.prune([np.array(list(map(key_of, workers[:kept])), np.uint64)]))
    assert set(names.by_key.values()) == {"", *workers[:kept]}
    assert (names.by_key is before) == (kept == 90)
    names.learn(workers)
    assert len(names.by_key) == 101


@pytest.mark.slow
def test_a_large_jobs_order_is_worked_out_beside_the_loop_and_its_goal_still_stops_it(monkeypatch):
    async def scenario(world):
        def make(*arguments):
            in_thread.append(world.costs._thread_s is not None)
            real(*arguments)

        monkeypatch.setattr(Rule, "__init__", make)
        await world.call(lambda reducer: reducer.jobs.submit("job", Submission.of(spec)), "n1/0")
        await save(world, rows)
        closed = await world.call(lambda reducer: reducer.jobs.wait("job", 1.5), "n1/0")
        assert closed.job.result.closed_by == "stopped" and all(in_thread)

    spec = replace(GOAL, shards=100_000, groups=None)
    in_thread, real, rows = [], Rule.__init__, rows_of("job", Rule(spec).order[:150].tolist())
    run(scenario)
