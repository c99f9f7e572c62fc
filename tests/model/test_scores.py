import math

import pytest

from clippool import Invalid
from clippool.model.scores import summarize_rollouts


@pytest.mark.parametrize(
    ("scores", "headline", "expected"),
    [
        ([1, None, 0, 0, 1], None, ((), (0.5, 12, 4), 1)),
        ([None, {"pass": 1, "cost": 3}], None, (("cost", "pass"), (3, math.inf, 1, 1, math.inf, 1), 1)),
        ([{"a": 1, "b": None}], None, (("a", "b"), (1, math.inf, 1, 0, math.inf, 0), 0)),
        ([{"a": 1}, {"a": 1, "b": 2}], "b", (("a", "b"), (1, math.inf, 2, 2, math.inf, 1), 1)),
        ([None, None], None, None),
        ([{"a": None, "b": 1}], None, (("a", "b"), (0, math.inf, 0, 1, math.inf, 1), 1)),
        ([{"a": None, "b": None}], None, None),
        ([{}], None, None),
    ],
)
def test_rollouts_with_no_score_are_counted_and_never_scored_as_zero(scores, headline, expected):
    summary = summarize_rollouts(scores, headline)
    assert (summary and summary[:3]) == expected


@pytest.mark.parametrize(
    ("scores", "message"),
    [
        ([], "empty"),
        ({"pass": 1}, "not a list"),
        (1, "must be a list"),
        ([{"a": 1}, 1], "all numbers or all dicts"),
        ([1, {"a": 1}], "must be numbers"),
        ([{"a": math.nan}], "metric 'a': scores must be finite"),
        ([{1: 1}], "must be text"),
    ],
)
def test_bad_scores_are_named(scores, message):
    with pytest.raises(Invalid, match=message):
        summarize_rollouts(scores)


def test_a_first_rollout_that_lacks_the_first_metric_does_not_change_which_is_first():
    assert summarize_rollouts([{"cost": 1}, {"pass": 1, "cost": 2}, None]).unscored == 2
