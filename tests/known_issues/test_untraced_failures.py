"""Open bugs in what failed draws leave behind."""

import pytest

from tests.scheduler.agents import except_first
from tests.scheduler.scripts import result_of
from tests.scheduler.test_summaries import begin, small_tables, usual  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a block's summary lists none of its failures")
def test_a_declared_score_inside_a_block_is_counted():
    world, job = begin(except_first([(3, 9)], (None, 0.1), usual), score_on_error=0)
    world.finish()
    assert (errors := result_of(job).errors) and errors.declared == {"error": 1}
