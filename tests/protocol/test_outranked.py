"""A saved report outlasts a rival whose worker is redone, whenever its replicas hear of the redo."""

import itertools
import random

import pytest

from clippool.model.note import Note, RedoRequest
from clippool.model.shardset import ShardSet
from clippool.protocol.messages import Accept, Decide, Donation, decode_record, encode
from clippool.protocol.reports import outranked, values
from clippool.protocol.reports.duplicates import Outdated
from clippool.protocol.reports.names import Names
from clippool.protocol.reports.outranked import MIN_ROOM
from clippool.protocol.reports.values import CONFLICTING
from clippool.protocol.sync.replay import replay
from clippool.protocol.sync.state_transfer import Receiver, donate
from clippool.protocol.timing import TAKEOVER_S
from tests.protocol.cluster import KEY, NAMES, A, B, C, Cluster
from tests.protocol.test_tables import SHARDS, table_of

SOUND = 0.75
WORKERS = Names({key: str(key) for key in range(1, 2001)})


def among(cluster, names, note):
    cluster.dead = set(NAMES) - set(names)
    cluster.note(names, note)
    for _ in range(5):
        cluster.run(names, after_s=TAKEOVER_S)


def redo_without_a(cluster, workers=("bad",)):
    among(cluster, [B, C], Note(redos=[RedoRequest("request", [], list(workers))]))


def estimate_without_b(cluster):
    cluster.replicas[A].on_decide(Decide(KEY, 1, cluster.job(C).redos[0]), cluster.now)
    among(cluster, [A, C], Note(map_ended=True))
    return cluster.result(A).estimate


def sound(cluster):
    cluster.report([A, B], 0, worker="good", estimate=SOUND, attempt=1)


def bad_at_a(cluster):
    cluster.report([A], 0, worker="bad", estimate=0)


@pytest.mark.parametrize("order", list(itertools.permutations([sound, bad_at_a, redo_without_a])))
def test_the_saved_report_counts_in_any_order(order):
    cluster = Cluster.with_job()
    for step in order:
        step(cluster)
    assert estimate_without_b(cluster) == SOUND


@pytest.mark.parametrize("source", ["log", "donation"])
def test_a_replica_is_rebuilt_with_the_outranked_reports(source):
    cluster = Cluster.with_job()
    for step in redo_without_a, bad_at_a, sound:
        step(cluster)
    replica = cluster.replicas[A]
    state, partition, donation = replica.state, cluster.job(A).partition, Donation(0, 1, [])
    state.names._prune_at = 0
    state.prune_names()
    receiver = Receiver(replica, [partition])
    (request := receiver.request()).have.clear()
    donate(state, request, -1, donation, cluster.now)
    state.forget({partition})
    if source == "log":
        replay(state, [decode_record(encode(one)) for one in replica.out.records], cluster.now)
    else:
        receiver.take(donation, cluster.now)
    assert estimate_without_b(cluster) == SOUND


def after_redo(reports, workers):
    table = table_of([[one] for one in reports])
    table.redo(ShardSet(), 0)
    table.outdate(Outdated(dict.fromkeys(workers, 1)))
    return table


@pytest.mark.slow
@pytest.mark.parametrize("room", [1, 1000])
@pytest.mark.parametrize("seed", range(20))
def test_what_is_kept_does_not_depend_on_the_order_or_the_repeats(seed, room, monkeypatch):
    monkeypatch.setattr(outranked, "MIN_ROOM", room)
    monkeypatch.setattr(values, "SLICE_BYTES", 300)
    rng = random.Random(seed)
    reports = [(rng.randrange(SHARDS), rng.randrange(3), at, at, 1, rng.randint(1, 5)) for at in range(1, 60)]
    tables = [after_redo(order, [1, 2]) for order in (reports, rng.sample(reports * 2, 2 * len(reports)))]
    assert tables[0].copy(WORKERS) == tables[1].copy(WORKERS)
    if room > len(reports):
        best = {one[0]: one for one in sorted(reports, key=lambda one: (one[5] < 3, one), reverse=True)}
        assert tables[0].column("values")[:, 0, 0].tolist() == [best[shard][3] for shard in sorted(best)]


@pytest.mark.slow
def test_a_flood_on_one_shard_is_bounded_and_leaves_each_other_shard_its_runner_up():
    pairs = [(shard, worker, 1, 0.5, 1, worker) for shard in range(SHARDS) for worker in (1, 2)]
    table = after_redo(pairs + [(0, 3, 1, 0.5, 1, worker) for worker in range(3, 2001)], [1])
    assert (table.column("attempt") % CONFLICTING).tolist() == [2] * SHARDS
    assert len(table.copy(WORKERS, with_outranked=True).array) == SHARDS + outranked.MIN_ROOM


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


def test_a_winner_that_beat_the_same_scores_goes_with_the_redo_of_their_worker():
    cluster = Cluster.with_job()
    cluster.report([A, B], 0, worker="bad", attempt=1)
    cluster.report([B], 0, worker="good")
    redo_without_a(cluster)
    assert cluster.job(C).table.has(0)


def test_reports_that_the_proposer_had_missed_do_not_all_go_with_a_redo(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 300)
    cluster = Cluster.with_job(shards=100)
    for shard in range(50):
        cluster.report([B, C], shard)
    among(cluster, [A, B], Note(redos=[RedoRequest("request", [], ["bad"])]))
    assert (cluster.job(A).table.generation, cluster.job(A).table.count) == (1, 50)
    assert not any(one.reports for one in cluster.sent if isinstance(one, Accept))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
def test_thinning_keeps_each_report_that_some_replica_has_nothing_as_good_as(seed, monkeypatch):
    monkeypatch.setattr(outranked, "MIN_ROOM", 1)
    monkeypatch.setattr(outranked, "THINNED_BYTES", 640)
    monkeypatch.setattr(values, "SLICE_BYTES", 300)
    rng = random.Random(seed)
    reports = [(rng.randrange(SHARDS), rng.randrange(3), at, 0.5, 1, at) for at in range(1, 400)]
    theirs, redone = [rng.sample(reports, 3 * SHARDS) for _ in range(2)], range(1, 400, 3)
    table = after_redo([], redone)
    table.outranked.asks_quorum = True
    for one in reports:
        table.merge(table_of([[one]]).copy(WORKERS), 0)
    for start in table.outranked.excess_bytes():
        list(table.thin(start, table.bars(start, [after_redo(one, redone).copy(WORKERS) for one in theirs])))

    def is_outranked(one, others):
        return any((it[5] in redone, it) <= (one[5] in redone, one) for it in others if it[0] == one[0])

    needed = {one[5] for one in reports if not all(is_outranked(one, others) for others in theirs)}
    assert needed <= set(table.workers().tolist()) and len(table.workers()) < len(reports)
