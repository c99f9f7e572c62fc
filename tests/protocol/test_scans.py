"""Each scan against a plain loop over random rows. Also run these with `_scans.c` built under a sanitizer."""

from collections import Counter

import numpy as np
import pytest

from clippool.model.draws import DRAW, Stage
from clippool.protocol.reports import _scans
from clippool.protocol.reports.scans import counts_by_shard, fields_at, kinds_of, up_to_scores

SIZES = [*range(12), 500, 70_000]


def rows_of(size, codes=3):
    rng, rows = np.random.default_rng(size), np.zeros(size, DRAW)
    rows["rollout"], rows["stage"] = np.sort(rng.integers(size // 3 + 1, size=size)), rng.integers(1, 5, size)
    rows["epoch"], rows["seconds"] = rng.integers(3, size=size), rng.choice([0, np.nan, 1.5, 7], size)
    rows["cause"], rows["suspect"], rows["cut_short"] = (
        *rng.integers(codes, size=(2, size)),
        rng.random(size) < 0.5,
    )
    rows["runner"] = rng.choice(np.array([0, 1, 2**63, 2**64 - 1], np.uint64), size)
    return rows


@pytest.mark.parametrize("codes", [2, 200])
@pytest.mark.parametrize("size", SIZES)
def test_kinds_stand_for_all_the_rows(size, codes):
    def tally(rows, counts):
        found, seconds = Counter(), rows["seconds"]
        facts = [rows[name] for name in ("stage", "cause", "cut_short", "suspect")]
        for *kind, count in zip(
            *facts, rows["epoch"] > 0, seconds == 0, np.isnan(seconds), counts, strict=True
        ):
            found[tuple(kind)] += count
        return found

    assert tally(*kinds_of(rows := rows_of(size, codes))) == tally(rows, [1] * size)


@pytest.mark.parametrize("is_open_lost", [False, True])
@pytest.mark.parametrize("size", SIZES)
def test_a_rollout_is_read_up_to_its_first_score(size, is_open_lost):
    rows, counted, lost, earlier = rows_of(size), [], [], {}
    for at, (rollout, stage) in enumerate(rows[["rollout", "stage"]].tolist()):
        if Stage.SCORED not in (before := earlier.setdefault(rollout, set())):
            counted += [at] * (stage == Stage.SCORED and Stage.GRANTED not in before)
            lost += [at] * (stage == Stage.LOST or (stage == Stage.GRANTED and is_open_lost))
        before.add(stage)
    assert [one.tolist() for one in up_to_scores(rows, is_open_lost)] == [counted, lost]


@pytest.mark.parametrize("size", SIZES)
def test_fields_and_counts_are_those_that_numpy_gives(size):
    rows, places = rows_of(size), np.arange(size)[::-2]
    rollout, runner, seconds = fields_at(rows, places, keys := np.unique(rows["runner"])[::-1].copy())
    assert (rollout == rows["rollout"][places]).all() and (keys[runner] == rows["runner"][places]).all()
    assert seconds.tobytes() == rows["seconds"][places].tobytes()
    flags = np.tile(rows["cut_short"], 3) | (size > 400)
    assert (counts_by_shard(flags, 3) == flags.reshape(3, size).sum(axis=1)).all()


def test_columns_that_do_not_fit_are_refused():
    rows, keys, ints = rows_of(9), np.unique(rows_of(9)["runner"]), np.zeros(9, np.int64)
    with pytest.raises(KeyError):
        fields_at(rows, np.arange(9), keys[1:])
    for scan, *given in [
        (fields_at, rows, np.array([9]), keys),
        (fields_at, rows, np.array([-1]), keys),
        (_scans.fields, rows, ints, keys, ints, ints[1:], ints),
        (_scans.up_to_scores, rows, True, ints),
        (_scans.kinds, ints),
        (counts_by_shard, rows["cut_short"].copy(), 2),
    ]:
        with pytest.raises(ValueError):
            scan(*given)
