"""Open bugs of jobs that store a harness's logs."""

import json

import pytest

from clippool.analysis.asked import Asked
from clippool.model.samples import BEFORE_MEDIA
from clippool.model.spec import Spec
from tests.analysis.test_asked import are_other, stored
from tests.analysis.test_inspect_sides import log  # noqa: F401
from tests.commands import run

pytestmark = pytest.mark.integration


@pytest.mark.parametrize(
    "tasks",
    [
        ["one"],
        pytest.param(
            ["one", "other"],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="prompts are not found within each task"
            ),
        ),
    ],
    ids=["one task", "two tasks"],
)
def test_a_stored_log_says_what_it_asked(log, tasks):  # noqa: F811
    spec = json.loads(run("pool", *(log(name=task) for task in tasks), "--print-spec")[1])
    assert Asked.of_job(Spec(spec["shards"], 60, params=spec["params"]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a connector's job hashes pictures otherwise")
def test_stored_logs_of_one_text_and_other_pictures_are_of_other_questions():
    first, second = ([f"Count.{BEFORE_MEDIA}{start + at}" for at in range(40)] for start in (0, 40))
    assert are_other(stored(first), stored(second))
