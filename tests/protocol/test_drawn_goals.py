"""A job of draws stops at a look that meets its goal, although its leader awaits more."""

from clippool.model.stop import Goal
from clippool.protocol.reports.tables import Table
from clippool.stopping import looks_of, order_of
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


def test_a_large_job_finds_its_complete_shards_only_now_and_then_and_still_stops(monkeypatch):
    counts, are_complete = [], Table.are_complete
    cluster = Cluster.with_job(shards=10_000, stop=Goal(0.3), min_coverage=1, seed=1)
    monkeypatch.setattr(Table, "are_complete", lambda table: counts.append(1) or are_complete(table))
    spec = cluster.job(A).spec
    numbers = sorted(
        2 * shard + at for shard in order_of(spec)[: looks_of(spec)[0]].tolist() for at in (0, 1)
    )
    for start in range(20):
        cluster.write(NAMES, scores(numbers[start::20]))
        cluster.run()
    assert len(counts) <= len(NAMES) and not cluster.result(A)
    cluster.run(after_s=0.05)
    assert cluster.result(A).closed_by == "stopped"
