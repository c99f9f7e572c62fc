"""A series is restored while its cluster goes on saving late reports."""

import asyncio

import pytest

from clippool.model.spec import key_of
from clippool.node.backup import copying, parts
from clippool.node.backup.series import CLOSED, Series
from clippool.node.backup.stores import open_store
from tests.backup.test_series import add_job
from tests.node.test_backup_late import operator_of
from tests.reducer.staging import run

pytestmark = pytest.mark.integration


@pytest.mark.parametrize(
    ("delay_s", "earlier_copies", "has_counted"),
    [(0, 0, True), (0.002, 0, True), (0.005, 1, True), (0, 0, False)],
)
def test_late_reports_that_follow_their_job_cost_it_nothing(
    tmp_path, monkeypatch, delay_s, earlier_copies, has_counted
):
    async def scenario(world):
        async def call(node, request, *rest):
            await asyncio.sleep(delay_s * any(job.counted for job in request.jobs))
            return await real_call(node, request, *rest)

        ports = [one.reducer.ports for one in world.processes.values()]
        at_ms = ports[0].clock.wall_ns() // 10**6
        names = [add_job(series, "job", at_ms - 1, has_counted=has_counted), add_job(series, "newer", at_ms)]
        parts.compact(series, names, 0)
        for _ in range(earlier_copies):
            add_job(series, "job", at_ms - 1, [1], has_counted=False)
        marks, summary = parts.all_marks(series), copying.Summary()
        add_job(series, "job", at_ms - 1, [1, 2], has_counted=False)

        operator = operator_of(world, monkeypatch)
        real_call, operator.link.call = operator.link.call, call
        await copying.load(operator, parts.read(series.each(CLOSED), marks, digests := []), digests, summary)
        await asyncio.sleep(20)
        assert bool(summary.without_reports) != has_counted and not summary.without_late
        if has_counted:
            assert summary.jobs == 2 and not any(one.archive.needs("counted", key) for one in ports)
        late = await world.call(lambda reducer: reducer.jobs.late(reducer.state.closed(key)), "n1/0")
        assert late.array["shard"].tolist() == [1, 2]

    series, key = Series(open_store(str(tmp_path)), "one"), key_of("job")
    monkeypatch.setattr(copying, "PAGE_RESULTS", 1)
    run(scenario)


def test_late_reports_whose_counted_ones_are_gone_do_not_pass_for_a_whole_job(tmp_path):
    add_job(series := Series(open_store(str(tmp_path)), "one"), "other", 20)
    add_job(series, "job", 10, [1], has_counted=False)
    assert list(parts.read(series.each(CLOSED), parts.all_marks(series), []))[1].packed.counted is None
