"""A set of reports stays whole wherever it is sent or stored."""

import hashlib
import pickle

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.draws import DRAW, Draws, Runner, Stage
from clippool.protocol.consensus.blobs import Blobs, with_blob
from clippool.protocol.messages import Accept, decode_record, encode
from clippool.protocol.reports import values
from clippool.protocol.reports.joining import Joiner
from clippool.protocol.reports.tables import merged
from clippool.protocol.reports.values import NO_REPORTS, Closed, Reports, row_dtype
from clippool.storage import encoding
from clippool.storage.encoding import pack_reports, split_slices, unpack_reports

SLICE_BYTES = 4096
RUNNERS = {one.key: one for one in (Runner("a"), Runner("b", "team"))}


@pytest.fixture(autouse=True)
def small_slices(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", SLICE_BYTES)
    monkeypatch.setattr(encoding, "SLICE_BYTES", SLICE_BYTES)


def reports_with(count, draw_count, metrics):
    random = np.random.default_rng(count + draw_count)
    rows, drawn = np.zeros(count, row_dtype(metrics)), np.zeros(draw_count, DRAW)
    rows["shard"], rows["values"] = np.arange(count), (0.5, 1, 1)
    drawn["runner"] = random.choice(np.array(list(RUNNERS), np.uint64), draw_count)
    drawn["rollout"], drawn["stage"] = np.arange(draw_count), Stage.SCORED
    drawn["uri_bytes"] = random.integers(40, size=draw_count)
    drawn["trace_bytes"][-20:] = 2000 * (draw_count > 20)
    text = random.bytes(int(drawn["uri_bytes"].sum() + drawn["trace_bytes"].sum()))
    draws = Draws(drawn.tobytes(), random.random(draw_count * metrics).tobytes(), text, RUNNERS, metrics)
    return Reports(rows.tobytes(), {0: ""} if count else {}, metrics, draws=draws if draw_count else Draws())


@pytest.fixture(params=[(0, 3, 1), (3, 3, 2), (0, 900, 3), (500, 900, 1), (500, 0, 2)], ids=str)
def reports(request):
    return reports_with(*request.param)


def test_a_set_with_only_rows_has_the_digest_of_those():
    reports = reports_with(5, 0, 1)
    assert reports.digest() == hashlib.sha256(reports.rows).digest()


def test_the_digest_covers_every_column(reports):
    digests = {NO_REPORTS, reports.digest()}
    for at, column in enumerate(reports.columns):
        changed = list(reports.columns)
        changed[at] = column[:-1] + bytes([column[-1] ^ 1 if column else 0])
        digests.add(reports.with_columns(changed).digest())
    assert len(digests) == 2 + len(reports.columns)


def test_it_is_pickled_whole(reports):
    assert pickle.loads(pickle.dumps(reports)) == reports


def test_it_is_archived_whole_in_slices(reports):
    assert unpack_reports(packed := pack_reports(reports)) == reports
    assert max(map(len, split_slices(packed))) < 1.1 * SLICE_BYTES


def test_it_is_fetched_whole_in_pieces(reports):
    joiner = Joiner(reports.length)
    while joiner.length < reports.length:
        joiner.add(piece := reports.piece(joiner.length))
        assert 0 < piece.length <= SLICE_BYTES
    assert joiner.whole() == reports


def test_a_large_proposal_goes_in_pieces(reports):
    accept = Accept(1, 2, 1, (0, 0, 0), Closed(b"{}", b"{}", reports.digest(), 0, 0, 0), reports)
    wrapped, contents = with_blob(accept)
    assert len(encode(wrapped)) < SLICE_BYTES
    own, theirs = Blobs(), Blobs()
    for label, content in contents.items():
        own[label].offer(content)
        while not theirs[label].is_logged:
            sent = encode(own[label].piece(theirs[label].logged))
            assert len(sent) < 1.1 * SLICE_BYTES
            theirs[label].add(decode_record(sent))
    assert theirs.opened(wrapped) == accept


def test_its_slices_merge_into_it_in_any_order(reports):
    parts = [replace(one, names=reports.names) for one in reports.slices()]
    for order in parts, parts[::-1], parts + parts[:1]:
        assert merged(order).digest() == reports.digest()
