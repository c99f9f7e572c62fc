"""`for_pooling` gives each row its worker's own key, and its provenance apart."""

import numpy as np
import pytest

from clippool.model.provenance import (
    RETRIED,
    LostDraw,
    Provenance,
    pack_scores,
    pack_seconds,
    source_key,
    worker_of,
)
from clippool.model.spec import Spec
from clippool.pooling.provenances import Provenances
from clippool.protocol.reports.sources import for_pooling
from clippool.protocol.reports.values import Reports, row_dtype

TOLD = [
    Provenance("a", lost=(RETRIED,)),
    Provenance("only here", lost=(LostDraw(1, "preempted", 2.0),), seconds=pack_seconds([3.0, 4.0])),
    Provenance("", ("helper",), lost=(LostDraw(0, "error", 5.0),), scores=pack_scores([1.0, 0.0])),
]
SILENT = Provenance("b", lost=())
SOURCES = ["", "a", "b", SILENT, *TOLD]


@pytest.mark.parametrize("own", [SOURCES * 2, TOLD, ["b", TOLD[1], "a"], ["a", SILENT], ["a", ""]])
def test_any_mix_of_names_and_provenances(own):
    rows = np.zeros(len(own), row_dtype(1))
    rows["shard"], rows["worker"] = range(len(own)), np.array(list(map(source_key, own)), np.uint64)
    reports = Reports(rows.tobytes(), {source_key(one): one for one in SOURCES})
    rows, name_of, provenance = for_pooling(Spec(len(own), 60), reports)
    workers = list(map(worker_of, own))
    assert rows["worker"].tolist() == list(map(source_key, workers))
    assert list(map(name_of, rows["worker"].tolist())) == workers
    if any(one in TOLD for one in own):
        assert provenance.lost.sizes.tolist() == [one in TOLD for one in own]
        for at, one in enumerate(own):
            alone = Provenances.of([None if isinstance(one, str) else one])
            assert provenance.only([at]).fingerprint() == alone.fingerprint()
    else:
        assert provenance is None
