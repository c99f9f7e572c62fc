"""Open bugs of overload and of very large requests."""

import asyncio
from unittest import mock

import pytest

from clippool.model.errors import Overloaded
from clippool.protocol.consensus.state import State
from clippool.protocol.job import job as job_module
from clippool.protocol.job.job import JobReplica
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports import values
from clippool.protocol.reports.late import LateRows
from clippool.storage.encoding import unpack_reports
from clippool.storage.repair import Repair
from tests.reducer.staging import run, submit
from tests.reducer.test_blobs import spy_on
from tests.reducer.test_large_jobs import ROW_BYTES, SHARDS, report
from tests.reducer.test_late_reads import KEY, late_reports
from tests.seeded import fakes
from tests.seeded.archive import MemoryArchive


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


@known("replicas compare a job's late reports by one digest, and copy them whole")
def test_a_replica_that_lacks_one_late_report_does_not_copy_all(monkeypatch):
    async def scenario():
        donor, behind = MemoryArchive(), MemoryArchive()
        for archive, count in (donor, 10_000), (behind, 9_999):
            await archive.put_late([LateRows.of(KEY, 2000, late_reports(range(count), [1] * count))])
        await Repair(behind, lambda _, body: Repair(donor, None).answer(body)).copy_late(
            "", [partition_of(KEY)]
        )

    async def absorb(_archive, _kind, items, _restored):
        copied.extend(len(unpack_reports(packed).array) for _, _, packed in items)

    copied = []
    monkeypatch.setattr(MemoryArchive, "absorb", absorb)
    asyncio.run(scenario())
    assert max(copied) < 5000


@known("the running sum of a large table's coverage is too rough for a tie")
def test_coverage_that_is_exactly_at_its_limit_needs_no_reading_of_the_table(monkeypatch):
    job = mock.MagicMock(spec=["table", "spec"])
    job.table.rough_coverage.return_value = job.spec.min_coverage = 0.98
    job.spec.planned_rollouts = None
    monkeypatch.setattr(job_module, "metric_coverages", lambda *_: [0.98])
    monkeypatch.setattr(job_module, "headline_column", lambda _: 0)
    job.table.has_singles = False
    JobReplica._rollout_coverage(job)
    job.table.column.assert_not_called()


@known("names are pruned by the workers of all open jobs at once")
def test_workers_names_are_pruned_a_part_at_a_time():
    state = mock.MagicMock(jobs={key: mock.Mock() for key in range(100)}, _fillings={})
    State.prune_names(state)
    assert sum(job.table.workers.called for job in state.jobs.values()) < 100
