"""Shards that hold different numbers of questions."""

import random
from itertools import pairwise
from statistics import mean

import pytest

from clippool import pool
from clippool.model.report import summarize


def test_skewed_documents_in_uneven_shards_have_their_plain_mean():
    rng = random.Random(1)
    scores = [rng.gauss(15, 40) if rng.random() < 0.15 else rng.gauss(0, 4) for _ in range(816)]
    shards = [
        scores[at + start : at + end] for at in range(0, 816, 12) for start, end in pairwise([0, 4, 9, 12])
    ]
    pooled = pool(*zip(*map(summarize, shards), strict=True), max_rollouts_per_shard=5)
    assert pooled.estimate == pytest.approx(mean(scores))
