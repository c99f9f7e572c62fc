"""What the SDK reads of a job as columns, against the same job read as objects."""

import msgspec
import numpy as np
import pytest

from clippool.analysis import packed
from clippool.client.api.rollout_table import RolloutTable
from clippool.model.rollouts import Layout
from clippool.protocol.job.outcome import conclude, scores_at_close
from clippool.protocol.reports import exported
from clippool.protocol.reports.drawn import STILL_RUNNING
from clippool.protocol.reports.drawn_cells import as_cells
from clippool.protocol.reports.listing import listing_of
from clippool.protocol.reports.reruns import FailedShards
from clippool.wire.rollouts import RolloutColumns
from clippool.wire.stream import encode
from tests.protocol import test_sent_fold
from tests.protocol.drawn import random_job, sealed_of


def pages_of(spec, reports, failed, size):
    start, planned = 0, Layout.of(spec).rollouts
    while start < planned:
        page = exported.columns_of(spec, reports, failed, start, min(start + size, planned))
        assert page.end > start
        yield msgspec.msgpack.decode(encode(page), type=RolloutColumns)
        start = page.end


@pytest.mark.parametrize("seed", range(24))
def test_pages_of_columns_hold_the_rollouts_that_are_listed(seed, monkeypatch):
    monkeypatch.setattr(exported, "MAX_PAGE_BYTES", 3000 if seed % 2 else 2**20)
    (spec, reports), failed = random_job(seed, 40), FailedShards()
    failed.add([0, 2] * (seed % 4 == 3))
    listing = listing_of(spec, reports, failed.packed)
    counted, per_shard = listing.counted(), spec.rollouts_per_shard
    for stored in reports, as_cells(spec, reports, STILL_RUNNING, with_uris=True):
        table = RolloutTable(spec, list(pages_of(spec, stored, failed.packed, 100)))
        assert list(table) == counted and table[-1] == counted[-1] and table[3:1:-1] == counted[3:1:-1]
        assert table.lost == {divmod(number, per_shard): lost for number, lost in listing.lost.items()}
        columns = table.to_dict()
        assert columns["uri"] == [one.uri or None for one in counted] == table.own_scores()[3].tolist()
        assert columns["redrawn"] == [bool(one.lost) for one in counted]


def test_pages_of_a_teams_rows_hold_the_rollouts_that_are_listed(monkeypatch):
    direct, of_draws = [], exported._of_draws
    monkeypatch.setattr(exported, "_of_draws", lambda *given: direct.append(of_draws(*given)) or direct[-1])
    for seed in range(80):
        spec, stored, failed = test_sent_fold.random_job(seed)
        failed, per_shard = failed if seed % 4 == 0 else b"", Layout.of(spec).per_shard
        listing = listing_of(spec, stored, failed)
        table = RolloutTable(spec, list(pages_of(spec, test_sent_fold.as_sent(spec, stored), failed, 7)))
        assert list(table) == listing.counted()
        assert table.lost == {divmod(number, per_shard): lost for number, lost in listing.lost.items()}
    assert sum(bool(page.lost) for page in direct) > 10


def test_a_page_of_bulky_draws_ends_early_but_never_inside_a_rollout(monkeypatch):
    monkeypatch.setattr(exported, "MAX_PAGE_BYTES", 1)
    spec, reports = random_job(1, 12)
    pages = list(pages_of(spec, reports, b"", 1000))
    assert list(RolloutTable(spec, pages)) == listing_of(spec, reports).counted()
    assert len(pages) >= len(set(reports.draws.array["rollout"].tolist())) - 1


@pytest.mark.parametrize("seed", range(12))
def test_counted_reports_reach_the_sdk_as_the_estimator_read_them(seed, monkeypatch):
    monkeypatch.setattr(packed, "PART_BYTES", 100)
    spec, reports = random_job(seed, 40)
    scores, names, samples = scores_at_close(conclude(sealed_of(spec, reports), 3), reports)
    scores = scores._replace(provenance=None) if seed == 5 else scores
    found = packed.unpack(b"".join(packed.pack(scores, names, samples)))
    for one, other in zip((*scores[:-1], samples), (*found.scores[:-1], found.samples), strict=True):
        assert one.dtype == other.dtype and np.array_equal(one, other)
    assert all(found.name_of(key) == name for key, name in names.items())
    given, read = scores.provenance, found.scores.provenance
    assert (given and (given.fingerprint(), given.names)) == (read and (read.fingerprint(), read.names))
