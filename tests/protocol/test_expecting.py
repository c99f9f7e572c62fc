"""A team's `close` that expects fewer shards than its job's minimum."""

import pytest

from clippool.model.note import Note
from clippool.protocol.job.closing import DRAIN_QUIET_S, EXPECT_S
from tests.protocol.cluster import NAMES, A, Cluster


def short_of_its_minimum(expect, held=range(5)):
    cluster = Cluster.with_job(shards=10, min_coverage=0.8)
    for shard in held:
        cluster.report(NAMES, shard)
    cluster.note(NAMES, Note(map_ended=True, expect=expect))
    cluster.run()
    return cluster


def arrive(cluster, after_s, *shards):
    cluster.run(after_s=after_s)
    for shard in shards:
        cluster.report(NAMES, shard)
    cluster.run()


@pytest.mark.parametrize("expect", [5, [[0, 4]]])
def test_the_straggler_that_gives_the_minimum_closes_the_job_at_once(expect):
    cluster = short_of_its_minimum(expect)
    for shard in 5, 6, 7:
        assert not cluster.result(A)
        arrive(cluster, 10, shard)
    assert (cluster.result(A).closed_by, cluster.result(A).coverage) == ("map_ended", 0.8)


@pytest.mark.parametrize(
    "arrivals",
    [[(10, 5, 6, 7)], [(10, 5), (10, 6, 7)], [(10, 5), (10, 6), (DRAIN_QUIET_S / 2, 7)]],
    ids=["together", "two together", "in a stream"],
)
def test_reports_that_pass_the_minimum_in_company_are_drained(arrivals):
    cluster = short_of_its_minimum(5)
    for arrival in arrivals:
        arrive(cluster, *arrival)
    arrive(cluster, DRAIN_QUIET_S / 2, 8)
    cluster.run(after_s=2 * DRAIN_QUIET_S)
    assert cluster.result(A).coverage == 0.9


def test_a_report_that_was_in_flight_at_the_close_is_no_straggler():
    cluster = Cluster.with_job(shards=10, min_coverage=0.8)
    arrive(cluster, 0, *range(7))
    cluster.run(after_s=10)
    cluster.note(NAMES, Note(map_ended=True, expect=7))
    cluster.run()
    arrive(cluster, DRAIN_QUIET_S / 2, 7)
    arrive(cluster, DRAIN_QUIET_S / 2, 8)
    cluster.run(after_s=2 * DRAIN_QUIET_S)
    assert cluster.result(A).coverage == 0.9


def test_a_straggler_does_not_stand_in_for_an_expected_shard():
    cluster = short_of_its_minimum([[0, 6], 9], held=range(7))
    arrive(cluster, EXPECT_S / 4, 7)
    arrive(cluster, EXPECT_S / 4, 9)
    assert cluster.result(A).coverage == 0.9


def test_a_plain_close_drains_after_a_straggler():
    cluster = short_of_its_minimum(None, held=range(7))
    arrive(cluster, 10, 7)
    arrive(cluster, DRAIN_QUIET_S / 2, 8)
    cluster.run(after_s=2 * DRAIN_QUIET_S)
    assert cluster.result(A).coverage == 0.9
