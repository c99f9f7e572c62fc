"""A job of draws stops at a look that meets its goal, although its leader awaits more."""

from clippool.model.stop import Goal
from clippool.stopping import order_of
from tests.protocol.cluster import NAMES, A
from tests.protocol.test_draw_replicas import Cluster, scores
from tests.protocol.written import GRANTED, Row


def test_it_stops_once_a_looks_rollouts_are_complete_and_not_for_quick_copies():
    cluster = Cluster.with_job(shards=400, stop=Goal(0.3), min_coverage=1, seed=1)
    first, *rest = (
        2 * shard + index for shard in order_of(cluster.job(A).spec)[:100].tolist() for index in (0, 1)
    )
    cluster.write(NAMES, [*scores(sorted(rest))])
    cluster.write(NAMES, [Row(first, GRANTED), Row(first, draw=1)])
    cluster.run(after_s=5)
    assert not cluster.result(A)
    cluster.write(NAMES, scores([first]))
    cluster.run()
    result = cluster.result(A)
    assert (result.closed_by, result.stop.shards, result.estimate) == ("stopped", 100, 0.5)
