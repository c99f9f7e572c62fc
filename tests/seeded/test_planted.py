import re

import pytest

from tests.seeded import faults
from tests.seeded.loop import Violation
from tests.seeded.planted import BUGS, plant
from tests.seeded.schedule import run_schedule

MAX_SEEDS_TO_FIND = 1500
QUICKEST_WITH = {
    "answers_before_the_disk": "blackout",
    "votes_without_catching_up": "empty_disk",
    "goes_on_with_two_disks_lost": "two_empty_disks",
}
# Real harm too, but no proof that the checker sees a saved report lost, so the search goes on past it.
SIDE_EFFECTS = {
    "answers_before_the_disk": "needs an operator, with one disk lost|is in fewer than three archives"
}
TOO_RARE = {"stays_in_the_old_epoch"}  # for a quick test; find it with `--plant`


@pytest.mark.parametrize("bug", [bug for bug in BUGS if bug not in TOO_RARE])
def test_a_planted_bug_is_found(bug, monkeypatch):
    if bug in QUICKEST_WITH:
        monkeypatch.setattr(faults, "KINDS", (QUICKEST_WITH[bug],) * len(faults.KINDS))
    with plant(bug), pytest.raises(Violation, match=BUGS[bug].breaks):
        for seed in range(MAX_SEEDS_TO_FIND):
            try:
                run_schedule(seed)
            except Violation as violation:
                if bug not in SIDE_EFFECTS or not re.search(SIDE_EFFECTS[bug], str(violation)):
                    raise
