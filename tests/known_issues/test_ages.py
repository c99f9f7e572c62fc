"""Open bugs in the ages that replicas remember."""

import pytest

from tests.seeded.cells.histories import OldWriteArrivesAfterACopyOfNewerScores
from tests.seeded.loop import Violation
from tests.seeded.schedule import run_schedule


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=Violation, reason="a replica cannot tell that a write is older than a copy"
)
def test_a_write_that_a_copy_overtakes_brings_back_no_old_age():
    run_schedule(1, kind=OldWriteArrivesAfterACopyOfNewerScores)
