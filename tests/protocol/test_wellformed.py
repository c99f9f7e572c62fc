"""No replica stores a malformed report, whichever way it comes."""

import itertools
import math

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.note import Note
from clippool.model.report import packed
from clippool.model.rows import are_valid
from clippool.model.spec import Metric, key_of
from clippool.protocol.consensus.state import State
from clippool.protocol.ingest.batch import Batch, Routes
from clippool.protocol.ingest.intake import take_frames
from clippool.protocol.messages import Append, Copy, Vote
from clippool.protocol.reports.values import Reports
from clippool.protocol.reports.wellformed import malformed, why_malformed
from clippool.protocol.sync.replay import replay
from clippool.server.packed import check_records
from clippool.wire.stream import Records
from tests.protocol.cluster import KEY, NAMES, A, Cluster, entry_of, first_map

GOOD, INF, NAN = (0.5, 4.0, 2.0), math.inf, math.nan
BAD = [(0.5, 0, 2), (0.5, -1, 2), (0.5, NAN, 2), (0.5, 4, 2.5), (0.5, 4, INF), (0.5, 4, NAN), (1e50, 4, 2)]
METRICS = {"cost": Metric(), "pass": Metric()}


def rows_of(values):
    """Each has a shard of its own. The values are those of `cost`, beside a good `pass`."""
    return b"".join(packed(2).pack(KEY, shard, 0, 0, 0, 0, *one, *GOOD) for shard, one in enumerate(values))


def frame_of(cluster, values):
    workers = np.full(len(values), key_of("w"), np.uint64).tobytes()
    return Append(cluster.map.version, 5, tuple(METRICS), False, rows_of(values), workers, ["w"])


def test_the_native_rule_and_its_words_agree():
    edge = limits.MAX_ESTIMATE
    numbers = [0, -0.0, 5e-324, 0.5, 1, -1, 2.5, 2**31, 2**52 - 0.5, 2**53, 2**64, INF, -INF, NAN]
    numbers += [edge, -edge, math.nextafter(edge, 0)]
    for values in itertools.product(numbers, repeat=3):
        for metrics, rest in ((), ()), (("a",), ()), (("a", "b"), GOOD), (("a", "b"), (0, INF, 0)):
            for attempt in limits.MAX_ATTEMPT, limits.MAX_ATTEMPT + 1:
                row, count = (KEY, 0, attempt, 0, 0, 0, *values, *rest), len(metrics) or 1
                assert bool(malformed(packed(count).pack(*row), count)) == bool(why_malformed(row, metrics))
        is_valid = are_valid(*np.array(values, float), -INF, INF)
        assert is_valid != bool(why_malformed((KEY, 0, 0, 0, 0, 0, *values), ()))


@pytest.mark.parametrize("repeats", [1, 30], ids=["one by one", "in groups"])
@pytest.mark.parametrize("is_closed", [False, True])
def test_a_replica_refuses_them_in_a_frame(repeats, is_closed):
    cluster, values = Cluster.with_job(shards=1000, metrics=METRICS), [GOOD, *BAD, GOOD] * repeats
    if is_closed:
        cluster.note(NAMES, Note(cancelled=True))
        cluster.run()
    (ack,) = take_frames(cluster.replicas[A], [frame_of(cluster, values)], 0)
    invalid = [row for row, vote in zip(ack.rows, ack.votes, strict=True) if vote == Vote.INVALID]
    assert invalid == [row for row, one in enumerate(values) if one != GOOD]
    late = sum(len(one.jobs) // 8 for one in cluster.replicas[A].state.late)
    assert (late if is_closed else cluster.job(A).table.count) == 2 * repeats


def test_those_that_an_older_release_logged_or_passes_on_do_not_use_up_their_shards():
    cluster, values = Cluster(), [*BAD, GOOD]
    opening = Copy(KEY, entry_of(shards=20, metrics=METRICS), [], Reports(metrics=2), Note(), 0)
    copy = replace(opening, reports=Reports(rows_of(values), {KEY: "w"}, 2))
    for record in frame_of(cluster, values), copy:
        replay(state := State(lambda key: None), [opening, record], 0)
        assert state.jobs[KEY].table.column("shard").tolist() == [len(BAD)]


def test_a_sender_refuses_them_before_any_relay_gets_them():
    batch = Batch(tuple(METRICS), False, [rows_of([GOOD, *BAD])], ["w"], 2, 0)
    sent = [frame.rows for _, _, frame in batch.frames(Routes(first_map(), {A: "relay/0"}), 0)]
    assert sent == [rows_of([GOOD])]


@pytest.mark.parametrize("name", ["", "m" * (limits.MAX_NAME_CHARS + 1)])
def test_packed_reports_have_the_limit_on_names_that_json_has(name):
    check_records(Records(1, "w", b"", ("m" * limits.MAX_NAME_CHARS,)))
    with pytest.raises(Invalid, match="a metric's name"):
        check_records(Records(1, "w", b"", (name,)))


def test_a_refusal_is_short_however_long_the_jobs_metrics_are():
    cluster = Cluster.with_job(metrics={chr(at + 1) * 128: Metric() for at in range(limits.MAX_METRICS)})
    (ack,) = take_frames(cluster.replicas[A], [frame_of(cluster, [GOOD])], 0)
    assert "and no 'cost'" in ack.details[0]
    assert len(ack.details[0]) < 400


def test_a_job_with_named_metrics_refuses_an_unnamed_report():
    assert Cluster.with_job(metrics=METRICS).report([A], 0) == [Vote.INVALID]
