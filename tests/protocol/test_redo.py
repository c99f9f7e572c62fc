from clippool.model.note import Note, RedoRequest
from clippool.protocol.messages import Decide, Vote
from clippool.protocol.reports.names import Names
from tests.protocol.cluster import NAMES, A, B, C, Cluster


def redo(shards=(), workers=()):
    return Note(redos=[RedoRequest("request", [(shard, shard) for shard in shards], list(workers))])


def redone(cluster, name=A):
    return [(one.shards, one.workers) for one in cluster.job(name).redos]


def test_a_redo_voids_older_reports_of_its_shards_and_no_others():
    cluster = Cluster.with_job()
    for shard in 0, 1:
        cluster.report(NAMES, shard)
    cluster.note(NAMES, redo([0]))
    cluster.run()
    assert cluster.job(C).table.seen().tolist() == [False, True, False, False]
    assert cluster.report([B], 0) == [Vote.VOID]
    assert cluster.report([B], 0, generation=1) == cluster.report([B], 2) == [Vote.SAVED]


def test_a_repeated_redo_changes_nothing():
    cluster = Cluster.with_job()
    for _ in range(2):
        cluster.note(NAMES, redo([0]))
        cluster.run()
        assert cluster.report(NAMES, 0, generation=1) == [Vote.SAVED] * 3
    assert len(redone(cluster)) == 1


def test_workers_become_shards_by_the_reports_of_a_quorum():
    cluster = Cluster.with_job()
    cluster.report([B, C], 1, worker="bad")
    cluster.report(NAMES, 2, worker="good")
    cluster.note(NAMES, redo(workers=["bad"]))
    cluster.run([A, C])
    assert redone(cluster) == [([(1, 1)], ["bad"])]


def test_a_redone_workers_report_cannot_hide_behind_one_that_was_never_saved():
    cluster = Cluster.with_job()
    cluster.report([A], 1, worker="good", estimate=0.1)
    cluster.report([A, B], 1, worker="bad", estimate=0.9)
    cluster.note([A, C], redo(workers=["bad"]))
    cluster.run([A, C])
    assert redone(cluster) == [([], [])]
    cluster.dead.add(A)
    cluster.replicas[B].on_copy(cluster.job(C).copy(Names(), 0, but=b"\xff"), 0)  # the redo, with no report
    cluster.note([B, C], Note(map_ended=True, expect=1))
    cluster.run([B, C], after_s=1)
    assert cluster.result(B).estimate == 0.1


def test_a_redo_of_a_worker_spares_other_workers_rival_reports():
    cluster = Cluster.with_job()
    cluster.report(NAMES, 0, worker="bad")
    cluster.report(NAMES, 1, worker="backup", estimate=0.6, attempt=1)
    cluster.report(NAMES, 2, worker="bad", estimate=0.6, attempt=1)
    for shard in 1, 2:
        cluster.report([A, B], shard, worker="good")
    cluster.note([A, C], redo(workers=["bad"]))
    cluster.run([A, C])
    assert redone(cluster) == [([(0, 0)], ["bad"])]


def test_a_void_report_from_a_replica_that_is_behind_is_not_merged():
    cluster = Cluster.with_job()
    cluster.report(NAMES, 0)
    cluster.note([A, B], redo([0]))
    cluster.run([A, B])
    cluster.replicas[A].on_copy(cluster.job(C).copy(cluster.replicas[C].state.names, 0), 0)
    assert cluster.job(A).table.count == 0


def test_a_replica_that_may_have_missed_a_redo_does_not_call_its_generation_invalid():
    cluster = Cluster.with_job()
    assert cluster.report([B], 0, generation=1) == [Vote.AHEAD]
    cluster.note([A, B], redo([0]))
    cluster.run([A, B], lose=[Decide])
    assert cluster.report([A, B], 0, generation=1) == [Vote.SAVED, Vote.RETRY]


def test_a_result_lists_what_was_redone_and_still_refuses_it():
    cluster = Cluster.with_job()
    cluster.note(NAMES, redo([0]))
    cluster.run()
    cluster.report(NAMES, 0, generation=1)
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run()
    assert [(one.generation, list(one.shards)) for one in cluster.result(B).redone] == [(1, [0])]
    assert cluster.report([B], 0) == [Vote.VOID]


def _ask_twice(cluster):
    cluster.report(NAMES, 1, worker="bad")
    cluster.note(NAMES, Note(redos=[RedoRequest(name, [], ["bad"]) for name in ("first", "second")]))
    cluster.run()
    assert redone(cluster, C) == [([(1, 1)], ["bad"]), ([], [])]
    return len({message.step for message in cluster.sent if isinstance(message, Decide)})


def test_redos_that_wait_together_take_one_decision_and_act_as_if_in_turn():
    assert _ask_twice(Cluster.with_job()) == 1
