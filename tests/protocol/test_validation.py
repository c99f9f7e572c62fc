"""Late and refused reports in bulk get the votes that each would get alone, with no Python for each row."""

import random
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.note import Note, RedoRequest
from clippool.model.report import packed
from clippool.model.rows import report_dtype
from clippool.model.spec import Metric, key_of
from clippool.protocol.ingest.batch import Batch, Routes
from clippool.protocol.ingest.intake import take_frames
from clippool.protocol.job.closed_facts import FactsCache
from clippool.protocol.messages import Append, Nothing, Vote
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports.late import grouped
from tests.protocol.cluster import KEY, NAMES, A, Cluster, entry_of

METRICS = {"pass": Metric(value_range=(0, 1)), "cost": Metric(value_range=(0, 5))}
FLOOD = 20_000


def frame_of(cluster, metrics, rows):
    """Each row is (job key, shard, generation, team, values)."""
    layout = packed(len(metrics) or 1)
    data = b"".join(layout.pack(key, shard, 0, generation, 0, 0, *v) for key, shard, generation, _, v in rows)
    workers, teams = np.full(len(rows), key_of("w"), np.uint64), np.array([row[3] for row in rows], np.uint64)
    frame = Append(cluster.map.version, 5, metrics, False, data, workers.tobytes(), ["w"])
    return replace(frame, teams=teams.tobytes()) if teams.any() else frame


def job_with_a_past(is_closed, metrics, redos=((2, 5), (5, 7))):
    """It has an owner, some reports, and perhaps redos."""
    cluster, spec = Cluster(), {"metrics": METRICS} if metrics else {"value_range": (0, 1)}
    cluster.submit(A, replace(entry_of(shards=12, **spec), owner="red"))
    cluster.run()
    for generation, redone in enumerate(redos):
        cluster.note(NAMES, Note(redos=[RedoRequest(f"redo-{generation}", [redone])]))
        cluster.run()
    rows = [(KEY, shard, len(redos), 0, (0.5, 1, 1)) for shard in (0, 3, 4, 6, 9)]
    for replica in cluster.replicas.values():
        assert not take_frames(replica, [frame_of(cluster, ("pass",) if metrics else (), rows)], 0)[0].rows
    if is_closed:
        cluster.note(NAMES, Note(cancelled=True))
        cluster.run()
    return cluster


def votes_and_kept(cluster, frames):
    replica, votes = cluster.replicas[A], []
    for frame, ack in zip(frames, take_frames(replica, frames, 0), strict=True):
        said = dict(zip(ack.rows, zip(ack.votes, ack.details, strict=True), strict=True))
        votes += [said.get(row, (Vote.SAVED, "")) for row in range(len(frame.workers) // 8)]
    state, job = replica.state, cluster.job(A)
    late = [b"".join(getattr(one, name) for one in state.late) for name in ("jobs", "closed_ms", "rows")]
    table = job and job.table.snapshot(state.names)[0].rows
    return [(vote, vote != Vote.INVALID and detail) for vote, detail in votes], late, table


def random_rows(metrics):
    rng = random.Random(repr(metrics))

    def row():
        ns = [1, 1, 1, 0] if metrics else [1]
        values = [x for _ in metrics or [0] for x in (rng.choice([0.5, 0.5, 0.7, 3, 9]), 1, rng.choice(ns))]
        team = rng.choice([0, 0, key_of("red"), key_of("blue")])
        return rng.choice([KEY] * 9 + [7, 8]), rng.randrange(14), rng.randrange(4), team, values

    return [row() for _ in range(3000)]


@pytest.mark.slow
@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("metrics", [(), ("pass",), ("cost", "pass"), ("other", "pass")])
def test_rows_in_bulk_get_the_votes_that_each_would_get_alone(is_closed, metrics):
    rows = random_rows(metrics)
    together, alone = job_with_a_past(is_closed, metrics), job_with_a_past(is_closed, metrics)
    in_bulk = votes_and_kept(together, [frame_of(together, metrics, rows)])
    assert in_bulk == votes_and_kept(alone, [frame_of(alone, metrics, [one]) for one in rows])
    assert len({vote for vote, _ in in_bulk[0]}) >= (3 if "other" in metrics else 6)


@pytest.mark.slow
@pytest.mark.parametrize("rows_a_frame", [1, 7, 3000])
@pytest.mark.parametrize("metrics", [(), ("pass",), ("cost", "pass")])
def test_a_closed_jobs_gate_takes_only_rows_that_the_rules_call_late(monkeypatch, metrics, rows_a_frame):
    def outcome():
        cluster, rows = job_with_a_past(True, metrics, redos=()), random_rows(metrics)
        frames = [
            frame_of(cluster, metrics, rows[at : at + rows_a_frame]) for at in range(0, 3000, rows_a_frame)
        ]
        votes = votes_and_kept(cluster, frames)[0]
        kept = [
            (key, closed_ms, row.tobytes(), group.names)
            for group in grouped(cluster.replicas[A].state.late)
            for key, closed_ms in zip(group.keys, group.closed_ms, strict=True)
            for row in group.rows
        ]
        return votes, sorted(kept)

    with_gates = outcome()
    monkeypatch.setattr(
        FactsCache, "take_late", lambda _, __, places, *___: ([None] * len(places), b"", b"", b"")
    )
    assert with_gates == outcome()
    assert len(with_gates[1]) > 300


def test_a_closed_jobs_gate_is_shut_where_the_replica_cannot_vote():
    cluster = job_with_a_past(True, (), redos=())
    frame = frame_of(cluster, (), [(KEY, 1, 0, 0, (0.5, 1, 1))])
    assert take_frames(cluster.replicas[A], [frame], 0)[0].votes == [Vote.LATE]
    recover_all_but_the_job(cluster, A)
    assert take_frames(cluster.replicas[A], [frame], 0) == [Nothing()]


def test_a_few_late_rows_among_others_take_no_python_step_each():
    def calls(late):
        cluster = job_with_a_past(True, (), redos=())
        frame = frame_of(cluster, (), [(KEY, 1, 0, 0, (0.5, 1, 1))] * late)
        return calls_while(lambda: take_frames(cluster.replicas[A], [frame], 0))

    assert calls(20) <= calls(1)


def calls_while(work):
    calls = 0

    def count(_frame, event, _argument):
        nonlocal calls
        calls += event in ("call", "c_call")

    sys.setprofile(count)
    try:
        work()
    finally:
        sys.setprofile(None)
    return calls


def recover_all_but_the_job(cluster, name):
    replica = cluster.replicas[name]
    del replica.recovered[partition_of(KEY)]
    replica.recover([], 0)


@pytest.mark.slow
@pytest.mark.parametrize("case", ["closed", "unknown_job", "invalid", "unavailable"])
def test_a_flood_of_exceptions_takes_no_python_step_for_each_row(case):
    cluster = Cluster.with_job(shards=FLOOD, value_range=(0, 1))
    if case == "closed":
        cluster.note(NAMES, Note(cancelled=True))
        cluster.run()
    if case == "unavailable":
        for name in NAMES[1:]:
            recover_all_but_the_job(cluster, name)
    rows = np.zeros(FLOOD, report_dtype(1))
    rows["job"], rows["shard"] = 7 if case == "unknown_job" else KEY, np.arange(FLOOD)
    rows["values"] = 9 if case == "invalid" else 0.5, 1, 1
    batch, answers = Batch((), False, [rows.tobytes()], ["w"], 2, 0), []
    cluster.is_lost = lambda name: False

    def work():
        for name, parts, frame in list(batch.frames(Routes(cluster.map), 0)):
            batch.on_answer(name, parts, take_frames(cluster.replicas[name], [frame], 0)[0], cluster)
        batch.review(cluster, 100)
        answers.extend(batch.answers())

    assert calls_while(work) < FLOOD / 4
    assert [(one.index, one.code) for one in answers[0][1]] == [(at, case) for at in range(FLOOD)]


def test_a_replica_that_can_vote_on_none_of_a_frames_rows_answers_it_whole():
    cluster = Cluster.with_job()
    recover_all_but_the_job(cluster, A)
    own, other = ((key, 0, 0, 0, (0.5, 1, 1)) for key in (KEY, KEY ^ 1 << 63))
    frames = [frame_of(cluster, (), [own] * 50), frame_of(cluster, (), [own, other])]
    whole, mixed = take_frames(cluster.replicas[A], frames, 0)
    assert whole == Nothing() and mixed.votes == [Vote.RETRY, Vote.UNKNOWN]
