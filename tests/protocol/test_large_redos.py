"""A redo costs what it touches, while the job is open and after it has closed."""

from random import Random

import numpy as np
import pytest

from clippool.model.note import Note, RedoRequest
from clippool.protocol.job import closed_facts
from clippool.protocol.messages import Accepted, Decide, Done, Promise, Vote
from tests.protocol.cluster import KEY, NAMES, A, B, C, Cluster


def test_hundreds_of_redos_of_the_largest_job_take_one_decision():
    cluster = Cluster.with_job(shards=1_000_000)
    cluster.note(NAMES, Note(redos=[RedoRequest(f"{shard:03}", [(shard, shard)]) for shard in range(300)]))
    cluster.run()
    assert [one.shards for one in cluster.job(C).redos] == [[(shard, shard)] for shard in range(300)]
    assert len({one.step for one in cluster.sent if isinstance(one, Decide)}) == 1


@pytest.mark.parametrize("asked", [RedoRequest("r", [(0, 0)]), RedoRequest("r", [], ["bad"])])
def test_a_redo_moves_only_the_reports_that_the_proposer_lacks(asked):
    cluster = Cluster.with_job(shards=20)
    for shard in range(10):
        cluster.report(NAMES, shard, worker=f"w{shard}" if shard else "bad")
    cluster.report([B, C], 10)
    cluster.job(A).table.copy(cluster.replicas[A].state.names)  # names are cached, with some to spare
    cluster.note(NAMES, Note(redos=[asked]))
    cluster.run()
    assert [(one.shards, one.workers, one.kept) for one in cluster.job(A).redos] == [([(0, 0)], ["bad"], 10)]
    assert (
        max(len(one.reports.array) for one in cluster.sent if isinstance(one, Promise) and one.reports) == 1
    )


def test_a_redo_lists_only_the_workers_whose_reports_it_made_void():
    cluster = Cluster.with_job(shards=20)
    for shard in range(10):
        cluster.report(NAMES, shard, worker=f"w{shard}")
    cluster.job(A).table.copy(cluster.replicas[A].state.names)
    cluster.note(NAMES, Note(redos=[RedoRequest("r", [(0, 8)])]))
    cluster.run()
    assert cluster.job(A).redos[0].workers == [f"w{shard}" for shard in range(9)]


def test_a_redo_may_be_asked_for_while_another_is_being_decided():
    cluster = Cluster.with_job()
    cluster.note(NAMES, Note(redos=[RedoRequest("first", [(0, 0)])]))
    cluster.run(lose=[Accepted])
    assert cluster.note(NAMES, Note(redos=[RedoRequest("second", [(1, 1)])])) == [Done(0)] * 3
    assert Done(0) not in cluster.note(NAMES, Note(cancelled=True, redos=[RedoRequest("third", [(2, 2)])]))
    cluster.run(after_s=1)
    assert [one.request for one in cluster.job(C).redos] == ["first", "second"]


def closed_after(redos, shards):
    cluster = Cluster.with_job(shards=shards)
    cluster.note(NAMES, Note(redos=[RedoRequest(f"{at:03}", ranges) for at, ranges in enumerate(redos)]))
    cluster.run()
    cluster.note(NAMES, Note(cancelled=True))
    cluster.run()
    return cluster


def test_late_reports_decode_a_result_once_however_many_ranges_its_redos_list(monkeypatch):
    monkeypatch.setattr(closed_facts, "MAX_BYTES", closed_facts.MAX_BYTES // 1000)
    cluster = closed_after([[(shard, shard) for shard in range(half, 1000, 2)] for half in (0, 1)], 1000)
    decoded, real = [], closed_facts._decode
    monkeypatch.setattr(closed_facts, "_decode", lambda body: decoded.append(1) or real(body))
    votes = [cluster.report([B], shard, generation=1)[0] for shard in range(4)]
    assert votes == [Vote.LATE, Vote.VOID] * 2 and len(decoded) <= 1


@pytest.mark.parametrize("seed", range(5))
def test_a_closed_job_has_the_floors_of_its_redos(seed):
    random, floors, redos = Random(seed), np.zeros(200, int), []
    for generation in range(1, 6):
        starts = random.sample(range(198), random.choice((1, 30)))
        redos.append([(first, first + random.randrange(3)) for first in starts])
        for first, last in redos[-1]:
            floors[first : last + 1] = generation
    facts = closed_after(redos, 200).replicas[A].state.facts_cache.get(KEY)
    assert facts.floors(np.arange(200, dtype=np.uint32)).tolist() == floors.tolist()
    assert list(map(facts.floor, range(200))) == floors.tolist()
