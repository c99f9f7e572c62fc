"""An open bug in working around slow workers. The README's known issues describe it."""

import pytest

from tests.known_issues.test_workers import known
from tests.scheduler.test_many_slow_workers import quick_draws_counted


@pytest.mark.slow
@known("their quick draws are saved with lengths that pass for slow outcomes")
def test_many_slow_workers_leave_no_bias_where_most_outcomes_are_slow(monkeypatch):
    assert quick_draws_counted("slow passes", monkeypatch) <= 12
