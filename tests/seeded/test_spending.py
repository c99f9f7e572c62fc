"""Meters, budgets and rates, with real workers, gates, leaders and replicas under random faults."""

import pytest

from tests.seeded.schedule import run_schedule
from tests.seeded.tasks.spending import SpendingSchedule

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("seed", range(6))
def test_every_promise_holds_and_each_call_counts_once(seed):
    assert run_schedule(seed, kind=SpendingSchedule)["calls checked"]
