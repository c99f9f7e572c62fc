"""A saved report outlasts a rival whose worker is redone, whenever its replicas hear of the redo."""

import itertools
import random

import pytest

from clippool.model.note import Note, RedoRequest
from clippool.model.shardset import ShardSet
from clippool.protocol import beaten, values
from clippool.protocol.donating import Receiver, donate
from clippool.protocol.messages import Decide, Donation, decode_record, encode
from clippool.protocol.names import Names
from clippool.protocol.replay import replay
from clippool.protocol.rivals import Outdated
from clippool.protocol.timing import TAKEOVER_S
from clippool.protocol.values import CONFLICTING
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
def test_a_replica_is_rebuilt_with_the_beaten_reports(source):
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


@pytest.mark.parametrize("room", [1, 1000])
@pytest.mark.parametrize("seed", range(20))
def test_what_is_kept_does_not_depend_on_the_order_or_the_repeats(seed, room, monkeypatch):
    monkeypatch.setattr(beaten, "MIN_ROOM", room)
    monkeypatch.setattr(values, "SLICE_BYTES", 300)
    rng = random.Random(seed)
    reports = [(rng.randrange(SHARDS), rng.randrange(3), at, at, 1, rng.randint(1, 5)) for at in range(1, 60)]
    tables = [after_redo(order, [1, 2]) for order in (reports, rng.sample(reports * 2, 2 * len(reports)))]
    assert tables[0].copy(WORKERS) == tables[1].copy(WORKERS)
    if room > len(reports):
        best = {one[0]: one for one in sorted(reports, key=lambda one: (one[5] < 3, one), reverse=True)}
        assert tables[0].column("values")[:, 0, 0].tolist() == [best[shard][3] for shard in sorted(best)]


def test_a_flood_on_one_shard_is_bounded_and_leaves_each_other_shard_its_runner_up():
    pairs = [(shard, worker, 1, 0.5, 1, worker) for shard in range(SHARDS) for worker in (1, 2)]
    table = after_redo(pairs + [(0, 3, 1, 0.5, 1, worker) for worker in range(3, 2001)], [1])
    assert (table.column("attempt") % CONFLICTING).tolist() == [2] * SHARDS
    assert len(table.copy(WORKERS, with_beaten=True).array) == SHARDS + beaten.MIN_ROOM
