import numpy as np
import pytest

from clippool.model.spec import Spec, key_of
from clippool.protocol.consensus.taking_over import taken_over
from clippool.protocol.reports import values
from clippool.protocol.reports.packing import unpack_slice
from clippool.protocol.reports.values import Reports, row_dtype

NAMES = {key_of(name): name for name in ("good", "bad")}


def reports_of(rng, shards):
    rows = np.zeros(len(shards), row_dtype(1))
    rows["shard"], rows["generation"], rows["values"] = shards, 1, (0, 1, 1)
    rows["worker"] = rng.choice(np.array(list(NAMES), np.uint64), len(rows), p=[0.8, 0.2])
    rows["values"][:, 0, 0] = rng.uniform(0, 1.2, len(rows))
    return Reports(rows.tobytes(), NAMES)


@pytest.mark.parametrize(("counted_share", "late_share"), [(0.6, 0.6), (1, 0), (0, 0.5), (0, 0)])
def test_slices_take_what_a_walk_over_the_shards_would(monkeypatch, counted_share, late_share):
    monkeypatch.setattr(values, "SLICE_BYTES", 7 * row_dtype(1).itemsize)
    rng, shares = np.random.default_rng(1), (counted_share, late_share)
    counted, late = (reports_of(rng, (rng.random(200) < share).nonzero()[0]) for share in shares)
    without = {"without_workers": ["bad"], "without_shards": [[10, 29]]}
    spec = Spec(shards=200, deadline_s=1, value_range=(0, 1), from_job="old", **without)
    first = {}
    for row in [*counted.array, *late.array]:
        if NAMES[row["worker"]] == "good" and not 10 <= row["shard"] <= 29 and row["values"][0, 0] <= 1:
            first.setdefault(int(row["shard"]), float(row["values"][0, 0]))
    taken = taken_over(spec, counted, late)
    rows = np.concatenate([one.array for one in (taken.reports, *map(unpack_slice, taken.packed))])
    found = list(zip(rows["shard"].tolist(), rows["values"][:, 0, 0].tolist(), strict=True))
    assert found == sorted(first.items())
    assert not rows["generation"].any()
