"""Fingerprints bring a replica the reports that it missed, in whatever order the replicas send them."""

from itertools import permutations

import pytest

from clippool.protocol.messages import Copy, Fingerprints, Pull
from clippool.protocol.sync.anti_entropy import Gaps
from tests.protocol.cluster import KEY, NAMES, A, B, Cluster

QUIET_S = 1


def deliver(cluster, gaps):
    steps = {Fingerprints: Gaps.on_fingerprints, Pull: Gaps.on_pull, Copy: Gaps.on_copy}
    while senders := [name for name in NAMES if cluster.replicas[name].out.messages]:
        to, message = cluster.replicas[senders[0]].out.messages.pop(0)
        steps[type(message)](gaps[to], senders[0], message, cluster.now)


@pytest.mark.parametrize("order", list(permutations(NAMES)), ids="".join)
def test_a_replica_that_missed_a_report_has_it_once_each_has_had_its_turn(order):
    cluster = Cluster.with_job()
    gaps = {name: Gaps(replica) for name, replica in cluster.replicas.items()}
    cluster.report([A, B], 0)
    cluster.now += 5 * QUIET_S
    for name in order:
        gaps[name].tell([KEY], cluster.now, QUIET_S, again=True)
        deliver(cluster, gaps)
        cluster.now += QUIET_S / 4
    assert [cluster.job(name).table.count for name in NAMES] == [1, 1, 1]


def test_a_job_that_takes_reports_after_a_copy_is_busy_and_is_not_compared():
    cluster = Cluster.with_job()
    gaps = Gaps(replica := cluster.replicas[A])
    gaps.on_copy(B, cluster.job(B).copy(cluster.replicas[B].state.names, cluster.now), cluster.now)
    cluster.now += QUIET_S / 4
    cluster.report(NAMES, 0)
    gaps.tell([KEY], cluster.now, QUIET_S, again=True)
    assert not replica.out.messages
