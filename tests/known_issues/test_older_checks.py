"""Checks that earlier releases passed, and that were loosened. See journal/1190."""

import numpy as np
import pytest

from clippool import pool
from tests.pooling.test_readings import SHARDS


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a group far from the rest has no yardstick but its own two workers")
@pytest.mark.parametrize("lie", [3, -50])
def test_the_liar_of_two_workers_is_cut_in_a_group_far_from_the_rest(lie):
    workers, groups = SHARDS // 200, SHARDS // 400
    honest = np.random.default_rng(0).standard_normal(2000) + np.sign(lie) * 20 * (groups == 2)
    result = pool(honest + 21 * lie * (workers == 4), 1, 20, workers=workers, groups=groups)
    assert result.suspect_workers == ["4"]
    assert abs(result.estimate - honest.mean()) < 2 * result.stderr < 0.06
