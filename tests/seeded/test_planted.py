import re

import pytest

from tests.seeded import faults, teams
from tests.seeded.loop import Violation
from tests.seeded.planted import BUGS, plant
from tests.seeded.schedule import run_schedule

pytestmark = pytest.mark.slow

MAX_SEEDS_TO_FIND = 300
QUICKEST_WITH = {
    "trusts_an_old_disk": "_aim_at_disks",
    "trusts_any_disk_until_a_reboot": "_aim_at_disks",
    "trusts_a_fence_without_marks": "_aim_at_absences",
    "goes_on_with_two_disks_lost": "_aim_at_disks",
    "counts_votes_across_epochs": "_aim_at_votes",
    "answers_before_the_disk": "_aim_at_votes",
    "accepts_any_ballot": "_aim_at_votes",
    "does_not_keep_the_chosen_set": "_aim_at_disks",
    "recovers_no_closed_jobs": "_aim_at_disks",
}
# Where each was last found. The other seeds are still searched if a change has shifted the schedules.
TRIED_FIRST = {
    "trusts_a_fence_without_marks": 6,
    "trusts_any_disk_until_a_reboot": 14,
    "does_not_keep_the_chosen_set": 71,
    "counts_votes_across_epochs": 259,
    "closes_in_any_generation": 299,
    "accepts_any_ballot": 19,
    "recovers_no_closed_jobs": 72,
    "goes_on_with_two_disks_lost": 80,
}


@pytest.mark.timeout(900)
@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(bug, monkeypatch):
    """The search goes on past other harm that the bug does, which would not prove the check in question."""
    if bug in QUICKEST_WITH:
        monkeypatch.setattr(faults, "AIMS", [QUICKEST_WITH[bug]])
    if bug == "never_gives_up_on_a_dead_worker":
        monkeypatch.setattr(teams, "TASK_SHARES", [1])
    with plant(bug), pytest.raises(Violation, match=BUGS[bug].breaks):
        for seed in sorted(range(MAX_SEEDS_TO_FIND), key=lambda seed: seed != TRIED_FIRST.get(bug)):
            try:
                run_schedule(seed)
            except Violation as violation:
                if re.search(BUGS[bug].breaks, str(violation)):
                    raise
