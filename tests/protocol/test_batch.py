import itertools
import math
import random
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from clippool.model.cluster import Node
from clippool.model.report import packed, why_invalid
from clippool.model.rows import report_dtype
from clippool.model.spec import key_of
from clippool.protocol.ingest.batch import REFUSALS, Batch, Routes
from clippool.protocol.messages import Ack, Nothing, Vote
from clippool.protocol.placement.layout import plan
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.timing import CALL_TIMEOUT_S
from tests.protocol.cluster import first_map

HEALTHY = SimpleNamespace(
    is_slow=lambda name: False, is_live=lambda name: True, is_lost=lambda name: False, lag_s=lambda name: 0
)
ROUTES = Routes(first_map())


def batch_of(*requests):
    """Each request is the job keys of its rows. A row's shard is its place in the batch."""
    shards = itertools.count()
    chunks = [
        b"".join(packed().pack(key, next(shards), 0, 0, 0, 0, 0.5, 1, 1) for key in keys) for keys in requests
    ]
    return Batch((), False, chunks, [f"w{at}" for at in range(len(chunks))], 2, 0)


def answer(batch, votes_of, now=0, routes=ROUTES):
    """`votes_of(reducer, shard)` is each replica's vote."""
    for name, parts, frame in list(batch.frames(routes, now)):
        votes = [
            votes_of(name, shard) for shard in np.frombuffer(frame.rows, report_dtype(1))["shard"].tolist()
        ]
        rows = [row for row, vote in enumerate(votes) if vote != Vote.SAVED]
        batch.on_answer(name, parts, Ack(rows, [votes[row] for row in rows], [""] * len(rows)), HEALTHY)


def codes(batch):
    return [[(refusal.index, refusal.code) for refusal in refused] for _, refused, _ in batch.answers()]


def test_a_verdict_needs_a_quorum_unless_one_replica_knows_for_sure():
    for votes in itertools.product([vote for vote in Vote if vote <= Vote.VOID], repeat=3):
        if {Vote.COUNTED, Vote.VOID} <= set(votes):
            continue  # either is right
        batch, by_name = batch_of([1]), dict(zip(ROUTES.sets[0], votes, strict=True))
        answer(batch, lambda name, _, by_name=by_name: by_name[name])
        verdicts = {
            v for v, count in Counter(votes).items() if v > Vote.RETRY or (count > 1 and v != Vote.RETRY)
        }
        allowed = [[[(0, REFUSALS[vote])] if vote in REFUSALS else []] for vote in verdicts]
        assert codes(batch) in (allowed or [[]]), votes


def test_votes_of_two_tries_are_not_added_up():
    batch = batch_of([1])
    for voter in ROUTES.sets[0]:
        answer(batch, lambda name, _, voter=voter: Vote.SAVED if name == voter else Vote.RETRY)
        batch.review(HEALTHY, 0)
        assert not batch.answers()


def test_each_retried_row_gets_its_own_verdict():
    batch = batch_of([1, 2, 3])
    first = {"a/0": [Vote.SAVED, Vote.SAVED, Vote.RETRY], "b/0": [Vote.RETRY] * 3, "c/0": [Vote.RETRY] * 3}
    answer(batch, lambda name, shard: first[name][shard])
    batch.review(HEALTHY, 0)
    answer(batch, lambda _, shard: Vote.VOID if shard == 0 else Vote.SAVED)
    assert codes(batch) == [[(0, "void")]]


def test_rows_that_no_quorum_takes_in_time_are_unavailable():
    batch = batch_of([1])
    for name, parts, _ in list(batch.frames(ROUTES, 0)):
        batch.on_answer(name, parts, Nothing(), HEALTHY)
    batch.review(HEALTHY, 2 * CALL_TIMEOUT_S)
    assert codes(batch) == [[(0, "unavailable")]]


@pytest.mark.parametrize("seed", range(10))
def test_each_row_goes_to_its_jobs_replicas_and_each_refusal_to_its_request(seed):
    rng = random.Random(seed)
    nodes = [
        Node(name=f"n{at}", host="h", port=1, reducers=rng.randint(1, 2), ledger=False) for at in range(7)
    ]
    partition_map = PartitionMap.first(plan(nodes, 3))
    requests = [[rng.getrandbits(64) for _ in range(rng.randint(1, 40))] for _ in range(5)]
    keys, batch, asked = list(itertools.chain(*requests)), batch_of(*requests), set()

    def vote(name, shard):
        asked.add((name, shard))
        return Vote.LATE if keys[shard] % 2 else Vote.SAVED

    answer(batch, vote, routes=Routes(partition_map))
    assert asked == {
        (name, at) for at, key in enumerate(keys) for name in partition_map.placement_of(key).reducers
    }
    assert codes(batch) == [[(at, "closed") for at, key in enumerate(some) if key % 2] for some in requests]


def test_a_row_is_refused_just_where_its_values_are_invalid():
    odd = [0, -1, 0.5, 1, 2.0**31, 2.0**53, 1e50, -1e50, 9e49, math.inf, -math.inf, math.nan]
    for values, attempt in itertools.product(itertools.product(odd, repeat=3), [0, 2**31 - 1, 2**31]):
        rows = packed().pack(1, 0, 0, 0, 0, 0, 0.5, 1, 1) + packed().pack(1, 1, attempt, 0, 0, 0, *values)
        batch = Batch((), False, [rows], ["w"], 2, 0)
        answer(batch, lambda *_: Vote.SAVED)
        assert codes(batch) == [[(1, "invalid")] if why_invalid(*values) or attempt == 2**31 else []], values


@pytest.mark.parametrize("rows_each", [1, 200])
def test_each_row_keeps_its_worker_and_team_in_every_try(rows_each):
    rng, names, teams = random.Random(1), ["", *(f"w{at}" for at in range(19))], list(range(20))
    nodes = [Node(name=f"n{at}", host="h", port=1, reducers=4, ledger=True) for at in range(3)]
    routes = Routes(PartitionMap.first(plan(nodes, 3)))
    chunks = [
        b"".join(packed().pack(rng.getrandbits(64), at, 0, 0, 0, 0, 0.5, 1, 1) for _ in range(rows_each))
        for at in range(20)
    ]
    batch = Batch((), False, chunks, names, 2, 0, teams=teams)
    for odd_rows in 1, 0:
        frames = list(batch.frames(routes, 0))
        assert sum(len(frame.workers) for _, _, frame in frames) == 3 * 8 * rows_each * (10 + 10 * odd_rows)
        for name, parts, frame in frames:
            shards = np.frombuffer(frame.rows, report_dtype(1))["shard"].tolist()
            assert np.frombuffer(frame.teams, np.uint64).tolist() == shards
            assert np.frombuffer(frame.workers, np.uint64).tolist() == [
                at and key_of(names[at]) for at in shards
            ]
            assert {names[at] for at in shards} <= set(frame.names)
            rows = [row for row, shard in enumerate(shards) if shard % 2]
            batch.on_answer(name, parts, Ack(rows, [Vote.RETRY] * len(rows), [""] * len(rows)), HEALTHY)
        batch.review(HEALTHY, 0)


@pytest.mark.parametrize(("replicas", "behind", "sent_to"), [(3, 1, 2), (3, 2, 3), (5, 1, 4), (5, 2, 5)])
def test_a_replica_that_cannot_vote_yet_gets_no_rows_unless_that_would_change_the_quorum(
    replicas, behind, sent_to
):
    nodes = [Node(name=f"n{at}", host="", port=0, reducers=1, ledger=True) for at in range(replicas)]
    names = [f"{node.name}/0" for node in nodes]
    health = SimpleNamespace(
        is_slow=lambda name: False,
        is_live=lambda name: True,
        is_able=lambda name, _: name not in names[:behind],
    )
    routes = Routes(PartitionMap.first(plan(nodes, replicas)), health=health)
    frames = list(batch_of([1]).frames(routes, 0))
    assert [name for name, _, _ in frames] == names[-sent_to:]
    assert {part.quorum for _, parts, _ in frames for part in parts} == {replicas // 2 + 1}
