"""Seals in which more than two tables meet."""

from functools import partial

import pytest

from clippool.model.note import Note
from tests.protocol import cluster as clusters

FIVE = A, B, C, D, E = tuple(f"{name}/0" for name in "abcde")


@pytest.mark.parametrize("order", [(A, B, C), (A, C, B)])
def test_the_earliest_report_counts_though_the_proposer_has_only_its_resend(monkeypatch, order):
    monkeypatch.setattr(clusters, "NAMES", FIVE)
    monkeypatch.setattr(clusters, "first_map", partial(clusters.first_map, FIVE))
    cluster = clusters.Cluster()
    cluster.submit(A, clusters.entry_of())
    cluster.run(FIVE)
    cluster.report([B, D, E], 0, estimate=0.25)
    cluster.report([C, D, E], 0, estimate=0.75)
    cluster.report([A, D, E], 0, estimate=0.25)
    cluster.note(order, Note(map_ended=True, expect=1))
    cluster.run(order, after_s=1)
    assert cluster.result(A).estimate == 0.25
