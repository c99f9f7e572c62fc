"""What the limit on a job's beaten reports leaves open."""

import pytest

from clippool.protocol.beaten import MIN_ROOM, Beaten
from tests.protocol.cluster import A, Cluster
from tests.protocol.test_beaten import SOUND, estimate_without_b, redo_without_a, sound
from tests.reducer.staging import run
from tests.reducer.test_generations import Team
from tests.reducer.test_parcels import spy_on


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a replica's room for beaten reports is limited"
)
def test_a_saved_report_behind_two_redone_workers_counts_in_a_job_with_more_rivals_than_shards():
    cluster = Cluster.with_job(shards=MIN_ROOM, close="hold")
    redo_without_a(cluster, ["bad", "worse"])
    for shard in range(1, MIN_ROOM):
        for worker in "first", "second":
            cluster.report([A], shard, worker=worker, estimate=SOUND)
    for worker in "bad", "worse":
        cluster.report([A], 0, worker=worker, estimate=0)
    sound(cluster)
    estimate_without_b(cluster)
    (closed,) = cluster.replicas[A].state.unarchived.values()
    assert closed.reports.array["values"][0, 0, 0] == SOUND


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each redo goes through every slice")
def test_a_redo_of_one_shard_does_not_read_all_beaten_reports(monkeypatch):
    async def scenario(world):
        team = await Team(world).submit(shards=1000, close="hold")
        for attempt, worker in enumerate(["won", "lost"]):
            await team.report(range(1000), attempt, worker=worker)
        await team.call("redo", [0], [])
        read = spy_on(monkeypatch, Beaten, "_rows")
        await team.call("redo", [1], [])
        assert sum(map(len, read)) < 1000

    monkeypatch.setattr("clippool.protocol.values.SLICE_BYTES", 3000)
    run(scenario)
