"""An open bug in whose amount a fork's is."""

from types import SimpleNamespace

from clippool.worker.child.till import _spender
from tests.known_issues.test_bounds import known


@known("the only running job is charged, whichever job the message names")
def test_a_fork_that_outlives_its_job_does_not_spend_for_another():
    other_teams = SimpleNamespace(job_token=2, offspring=[])
    assert _spender([other_teams], group=1234, token=1) is None
