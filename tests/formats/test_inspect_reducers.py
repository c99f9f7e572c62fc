"""A reduced score is Inspect's own, and needs every epoch of its metric."""

import math

import inspect_ai
import pytest
from inspect_ai import Epochs
from inspect_ai.scorer import Score, accuracy, mean_score, multi_scorer, scorer, value_to_float

from tests.formats.test_same_run import read, task

pytestmark = pytest.mark.integration


@scorer(metrics=[accuracy()])
def graded(grades):
    async def score(state, target):
        value = grades[(state.sample_id - 1) % len(grades)][state.epoch - 1]
        return Score.unscored(reason="grader_failed") if value is None else Score(value=value)

    return score


def scores(options, epochs, *scorers):
    inspect_ai.eval(task(range(3), scorer=lambda: list(scorers), epochs=epochs), **options)
    return read(options["log_dir"]).rows["values"]


def test_a_grader_that_failed_in_one_epoch_gives_no_best_of_two(options):
    """A score that is absent on purpose is reduced as Inspect does."""
    values = scores(options, Epochs(2, "max"), graded([[0, 1]]), graded([[0, 1], [0, None], [1, math.nan]]))
    assert values[:, :, 2].tolist() == [[1, 1], [1, 0], [1, 1]]


@pytest.mark.parametrize(
    ("reducer", "grades", "expected"),
    [
        (mean_score(value_to_float(noanswer="X", partial="N")), ["IIII", "NNNN", "CCCC"], [0, 0.5, 1]),
        ("mode", ["IICC", "INCC", "CCCC"], [0, 1, 1]),
    ],
)
def test_no_answer_is_not_taken_for_an_edit_of_a_wrong_one(options, reducer, grades, expected):
    assert scores(options, Epochs(4, reducer), graded(grades))[:, 0, 0].tolist() == expected


def test_a_panel_whose_judges_all_decline_has_not_failed(options):
    async def judge(state, target):
        return Score(value=1) if state.epoch == 1 else None

    panel = multi_scorer([judge, judge], "mean")
    values = scores(
        options,
        Epochs(2, "max"),
        graded([[0, 1]]),
        scorer(metrics=[accuracy()], name="panel")(lambda: panel)(),
    )
    assert values[:, :, 2].tolist() == [[1, 1]] * 3
