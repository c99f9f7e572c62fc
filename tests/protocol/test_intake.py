import math

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.note import Note, RedoRequest
from clippool.model.report import packed, why_invalid
from clippool.model.spec import Metric
from clippool.protocol.consensus.state import State
from clippool.protocol.ingest.batch import Batch, Routes
from clippool.protocol.ingest.intake import take_frames
from clippool.protocol.messages import Append, Decide, Vote, decode_record, encode
from clippool.protocol.reports.late import by_job
from clippool.protocol.sync.replay import replay
from tests.protocol.cluster import KEY, NAMES, A, B, C, Cluster, entry_of


def closed_with_shard_0(**spec):
    cluster = Cluster.with_job(**spec)
    cluster.report(NAMES, 0)
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run()
    return cluster


def test_saved_needs_the_decided_spec():
    cluster = Cluster()
    cluster.submit(A, entry_of())
    cluster.run([A, B], lose=[Decide])
    assert cluster.report(NAMES, 0) == [Vote.SAVED, Vote.RETRY, Vote.UNKNOWN]


def test_a_replica_votes_only_in_the_senders_epoch():
    cluster = Cluster.with_job()
    old = cluster.map.version
    cluster.restart(C)
    assert cluster.report([A], 0, version=old) == cluster.report([A], 0, version=old + 2) == [None]
    assert cluster.report([A], 0) == [Vote.SAVED]


def test_a_replica_does_not_vote_in_a_tenure_for_which_it_has_not_recovered():
    cluster = Cluster.with_job()
    cluster.map = cluster.map.claim(A, 1)
    cluster.replicas[A].adopt(cluster.map)
    assert cluster.report([A], 0) == [None]


def test_a_process_stops_voting_once_another_has_claimed_its_name():
    cluster = Cluster.with_job()
    cluster.map = cluster.map.claim(A, 2)
    cluster.replicas[A].adopt(cluster.map)
    cluster.recover(A)
    assert cluster.report([A], 0) == [None]


def test_a_closed_job_confirms_a_counted_shard_and_keeps_a_late_one():
    cluster = closed_with_shard_0()
    assert cluster.report([B], 0) + cluster.report([B], 1) == [Vote.COUNTED, Vote.LATE]
    assert [reports.array["shard"].tolist() for *_, reports in by_job(cluster.replicas[B].state.late)] == [
        [1]
    ]


def test_a_job_with_a_task_refuses_a_teams_reports_open_or_closed():
    for cluster in Cluster.with_job(task="a:b"), closed_with_shard_0(task="a:b"):
        assert cluster.report([B], 1) == [Vote.NOT_ASSIGNED]


@pytest.mark.parametrize("value_range", [None, (0, 1)])
def test_exactly_the_reports_that_have_no_reason_to_be_refused_are_saved(value_range):
    odd = [math.nan, math.inf, -math.inf, -1, 0, 0.5, 1, 2.5, 1e50, -1e50, 1e308]
    reports = [(shard, x, p, n) for shard in (3, 4) for x in odd for p in odd for n in odd]
    rows = b"".join(packed().pack(KEY, shard, 0, 0, 0, 0, *values) for shard, *values in reports)
    cluster, batch = Cluster.with_job(value_range=value_range), Batch((), False, [rows], ["w"], 2, 0)
    for name, parts, frame in list(batch.frames(Routes(cluster.map), 0)):
        batch.on_answer(name, parts, take_frames(cluster.replicas[name], [frame], 0)[0], cluster)
    [(_, refused, _)] = batch.answers()
    wanted = [
        at for at, (shard, *values) in enumerate(reports) if shard > 3 or why_invalid(*values, value_range)
    ]
    assert [refusal.index for refusal in refused] == wanted and len(wanted) < len(reports)


@pytest.mark.parametrize(("accepted_in_format", "votes"), [(2, [Vote.INVALID]), (3, [])])
def test_a_report_may_leave_out_any_metric_but_the_first_of_an_older_job(accepted_in_format, votes):
    cluster, entry = Cluster(), entry_of(metrics={"pass": Metric(), "cost": Metric()})
    cluster.submit(A, replace(entry, stored=replace(entry.stored, format=accepted_in_format)))
    cluster.run()
    row, worker = packed().pack(KEY, 0, 0, 0, 0, 0, 0.5, 1, 1), np.uint64(0).tobytes()
    frame = Append(cluster.map.version, 2, ("pass",), False, row, worker, [""])
    frames = frame, replace(frame, metrics=("cost",))
    assert [take_frames(cluster.replicas[A], [one], 0)[0].votes for one in frames] == [[], votes]
    assert cluster.job(A).table.column("values")[0, :, 2].tolist() == [0, 1]


def test_replaying_the_log_rebuilds_the_table_the_redos_and_the_seal():
    cluster = Cluster.with_job()
    for shard in 0, 1:
        cluster.report(NAMES, shard)
    cluster.note(NAMES, Note(redos=[RedoRequest("request", [(0, 0)])]))
    cluster.run()
    cluster.report(NAMES, 0, estimate=0.9)  # void
    cluster.report(NAMES, 2, generation=1)
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run(lose=[Decide])
    replica, state = cluster.replicas[B], State(lambda key: None)
    assert not replay(state, [decode_record(encode(record)) for record in replica.out.records], 0)[1]
    rebuilt = state.jobs[KEY].copy(state.names, 0, whole=True)
    assert rebuilt == cluster.job(B).copy(replica.state.names, 0, whole=True)
    assert rebuilt.register.accepted and rebuilt.reports.array["shard"].tolist() == [1, 2]


def test_a_record_whose_forerunners_were_dropped_is_no_damage_if_the_job_was_written_again():
    cluster = Cluster.with_job()
    replica, job = cluster.replicas[B], cluster.job(B)
    cluster.report(NAMES, 0)
    cluster.report(NAMES, 1)
    replica.out.records[:] = [job.copy(replica.state.names, 0, but=b"\x80")]
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run(lose=[Decide])
    kept, again = replica.out.records, job.copy(replica.state.names, 0, whole=True)
    assert [replay(State(lambda key: None), log, 0)[1] for log in (kept, [*kept, again])] == [{KEY}, set()]


@pytest.mark.parametrize("is_read_in_between", [False, True])
def test_of_two_reports_with_one_stamp_the_first_to_come_counts_whenever_the_table_is_read(
    is_read_in_between,
):
    """Reads are not logged, so a replay would otherwise fail to rebuild a result accepted by its digest."""

    def take(name, *, attempt, estimate):
        row, worker = packed().pack(KEY, 0, attempt, 0, 0, 0, estimate, 1, 1), np.uint64(0).tobytes()
        take_frames(cluster.replicas[name], [Append(cluster.map.version, 2, (), False, row, worker, [""])], 0)

    cluster = Cluster.with_job()
    take(A, attempt=1, estimate=0.1)
    take(A, attempt=0, estimate=0.2)
    take(B, attempt=0, estimate=0.3)
    if is_read_in_between:
        cluster.job(A).table.checksum()
    cluster.replicas[A].on_copy(cluster.job(B).copy(cluster.replicas[B].state.names, 0), 0)
    assert cluster.job(A).table.column("values")[0, 0, 0] == 0.2
