import re

import pytest

from tests.seeded.loop import Violation
from tests.seeded.planted import BUGS, plant
from tests.seeded.schedule import run_schedule

MAX_SEEDS_TO_FIND = 300
TOO_RARE = set()  # for a quick test; find them with `--plant`


@pytest.mark.timeout(900)
@pytest.mark.parametrize("bug", [bug for bug in BUGS if bug not in TOO_RARE])
def test_a_planted_bug_is_found(bug):
    """The search goes on past other harm that the bug does, which would not prove the check in question."""
    with plant(bug), pytest.raises(Violation, match=BUGS[bug].breaks):
        for seed in range(MAX_SEEDS_TO_FIND):
            try:
                run_schedule(seed)
            except Violation as violation:
                if re.search(BUGS[bug].breaks, str(violation)):
                    raise
