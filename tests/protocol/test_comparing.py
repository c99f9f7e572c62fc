"""A seal moves only the reports that differ, and still misses none."""

from clippool.model.note import Note, RedoRequest
from clippool.protocol.messages import Accept, Copy, Prepare, Promise
from clippool.protocol.reports.values import Reports
from tests.protocol.cluster import NAMES, A, B, C, Cluster


def moved(cluster, kind):
    sets = [one.reports for one in cluster.sent if isinstance(one, kind) and one.reports]
    return sorted(shard for reports in sets for shard in reports.array["shard"].tolist())


def with_reports():
    cluster = Cluster.with_job(shards=20)
    for shard in range(10):
        cluster.report(NAMES, shard)
    return cluster


def test_replicas_a_few_reports_apart_exchange_only_those():
    cluster = with_reports()
    cluster.report([A, C], 10)
    cluster.report([B, C], 11)
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run([A, B])
    assert list(cluster.result(B).counted) == list(range(12))
    assert (moved(cluster, Promise), moved(cluster, Copy), moved(cluster, Accept)) == ([11], [10], [])


def test_a_saved_rival_of_a_shard_that_the_proposer_has_is_not_missed():
    cluster = with_reports()
    cluster.report([A, C], 10, attempt=1, estimate=0.1)
    cluster.report([B, C], 10, attempt=0, estimate=0.9)
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run([A, B])
    counted = next(iter(cluster.replicas[A].state.unarchived.values())).reports.array
    assert counted["values"][10, 0, 0] == 0.9 and list(cluster.result(A).flags["conflicting"]) == [10]


def test_a_redo_that_only_a_promise_tells_of_sees_each_replicas_own_reports():
    cluster = Cluster.with_job(shards=2)
    cluster.report(NAMES, 0, worker="good")
    cluster.report(NAMES, 1, worker="bad")
    cluster.note([B, C], Note(redos=[RedoRequest("again", [], ["bad"])]))
    cluster.run([A, B])
    assert [redo.shards for redo in cluster.job(A).redos] == [[(1, 1)]]


def test_a_replica_whose_promise_comes_after_the_proposal_gets_only_what_it_lacks():
    cluster = with_reports()
    cluster.report([A, B], 10)
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run([A, B], lose=[Accept])
    prepare, accept = (
        next(one for one in cluster.sent if isinstance(one, kind)) for kind in (Prepare, Accept)
    )
    for request in prepare, accept:
        cluster._deliver(A, C, request)
    cluster.run([A, C])
    assert list(cluster.result(C).counted) == list(range(11))
    assert (moved(cluster, Copy), moved(cluster, Accept)) == ([10], [])


def test_replicas_with_the_proposers_checksum_keep_its_reports_without_computing_their_digest(monkeypatch):
    cluster, hashed, digest = with_reports(), [], Reports.digest
    monkeypatch.setattr(Reports, "digest", lambda reports: hashed.append(1) or digest(reports))
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run()
    assert len(hashed) == 1
    for replica in cluster.replicas.values():
        [kept] = replica.state.unarchived.values()
        assert digest(kept.reports) == kept.closed.digest


def test_a_replica_whose_table_changed_after_its_promise_does_not_go_by_the_checksum():
    cluster = with_reports()
    cluster.note([A, B], Note(cancelled=True))
    cluster.busy = {A}
    cluster.run([A, B])
    cluster.report([C], 10)
    cluster.replicas[B].on_copy(cluster.job(C).copy(cluster.replicas[C].state.names, 0), 0)
    cluster.busy = set()
    cluster.run([A, B])
    [kept] = cluster.replicas[B].state.unarchived.values()
    assert kept.reports.digest() == kept.closed.digest and len(kept.reports.array) == 10


def with_one_rival_in_200():
    cluster = Cluster.with_job(shards=200)
    for shard in range(199):
        cluster.report(NAMES if shard != 70 else [B, C], shard, estimate=shard)
    cluster.report([A, C], 70, attempt=1, estimate=-1)
    cluster.note(NAMES, Note(cancelled=True))
    return cluster


def test_replicas_that_differ_in_one_shard_exchange_only_its_block():
    cluster = with_one_rival_in_200()
    cluster.run([A, B])
    assert (moved(cluster, Promise), moved(cluster, Copy), moved(cluster, Accept)) == (
        list(range(64, 80)),
        [70],
        [],
    )
    for name in A, B:
        [kept] = cluster.replicas[name].state.unarchived.values()
        assert kept.reports.array["values"][:, 0, 0].tolist() == list(range(199))


def test_a_rival_that_the_hints_miss_is_found_all_the_same(monkeypatch):
    monkeypatch.setattr("clippool.protocol.consensus.replica.agreeing", lambda table, have, hints: have)
    cluster = with_one_rival_in_200()
    cluster.run([A, B])
    [kept] = cluster.replicas[A].state.unarchived.values()
    assert kept.reports.array["values"][70, 0, 0] == 70
