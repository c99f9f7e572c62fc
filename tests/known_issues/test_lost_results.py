"""What a result that no replica can read still holds up."""

import pytest

from tests.reducer.staging import run
from tests.reducer.test_lost_results import leave_open_on_n2, recovered

pytestmark = pytest.mark.slow


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its vote may be the last copy of the result")
def test_a_replica_that_voted_for_a_result_whose_checksum_is_lost_too_recovers(tmp_path, monkeypatch):
    async def scenario(world):
        await leave_open_on_n2(world, tmp_path, monkeypatch, has_voted=True, with_header=True)
        await recovered(world)

    run(scenario)
