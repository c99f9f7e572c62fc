"""Open bugs of overload and of very large requests."""

import asyncio

import pytest

from clippool.model.errors import Overloaded
from clippool.protocol.reports import values
from tests.reducer.staging import run, submit
from tests.reducer.test_blobs import spy_on
from tests.reducer.test_large_jobs import ROW_BYTES, SHARDS, report
from tests.reducer.test_late_reads import late_reports
from tests.seeded import fakes
from tests.storage.test_late_parts import archive_with, copy, lose_some


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a refusal needs a quorum, and two replicas that stand still without warning look cut off")
def test_every_submit_is_accepted_or_refused_while_the_replicas_queues_are_seconds_long():
    async def scenario(world):
        for name in "n0/0", "n2/0":
            world.processes[name].loop.call_soon(world.processes[name].loop.spend, 3)
        answers = await asyncio.gather(*(submit(world, f"job{at}") for at in range(10)))
        assert all(isinstance(one, tuple | Overloaded) for one in answers)

    run(scenario)


@known("a result is one value, which is sent, logged and read whole")
def test_a_result_with_very_many_ranges_travels_a_slice_at_a_time(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=SHARDS)
        await report(world, range(0, SHARDS, 2))
        frames = spy_on(monkeypatch, fakes.Network, "send")
        await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        assert max(map(len, frames)) < 2 * values.SLICE_BYTES

    monkeypatch.setattr(values, "SLICE_BYTES", 50 * ROW_BYTES)
    run(scenario)


@known("a job's late reports are mended and restored as one record")
def test_a_replica_that_lost_one_late_report_does_not_rewrite_all():
    donor, behind = (archive_with([late_reports(range(count), [1] * count)]) for count in (10_000, 9_999))
    store = behind._late.store
    before = store.end
    asyncio.run(lose_some(behind))
    copy(donor, behind)
    assert store.end - before < before / 2
