"""What a result that no replica can read still holds up."""

import pytest

from tests.reducer.staging import run
from tests.reducer.test_lost_results import leave_open_on_n2, recovered


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its vote may be the last copy of the result")
def test_a_replica_that_voted_for_the_lost_result_recovers(tmp_path, monkeypatch):
    async def scenario(world):
        await leave_open_on_n2(world, tmp_path, monkeypatch, has_voted=True)
        await recovered(world)

    run(scenario)
