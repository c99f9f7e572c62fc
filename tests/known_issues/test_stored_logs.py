"""Open bugs of jobs that store a harness's logs."""

import json

import pytest

from clippool.analysis.asked import Asked
from clippool.model.spec import Spec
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
