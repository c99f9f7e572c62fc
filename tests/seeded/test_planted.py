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
    "counts_votes_across_epochs": "_aim_at_saves",
    "answers_before_the_disk": "_aim_at_votes",
    "accepts_any_ballot": "_aim_at_votes",
    "does_not_keep_the_chosen_set": "_aim_at_disks",
    "recovers_no_closed_jobs": "_aim_at_results",
}
NEED_REDOS = {"takes_void_reports_again", "closes_in_any_generation", "redoes_only_a_shards_own_worker"}
# Where each was last found. The other seeds are still searched if a change has shifted the schedules.
TRIED_FIRST = {
    "votes_without_catching_up": 3,
    "recovers_no_closed_jobs": 12,
    "trusts_any_disk": 2,
    "trusts_an_old_disk": 18,
    "goes_on_with_two_disks_lost": 8,
    "trusts_a_fence_without_marks": 9,
    "trusts_any_disk_until_a_reboot": 58,
    "counts_votes_across_epochs": 8,
    "ignores_the_other_seal": 7,
    "decides_on_one_vote": 9,
    "does_not_keep_the_chosen_set": 130,
    "leaves_another_replicas_seal": 1,
    "takes_over_after_a_fixed_time": 9,
    "takes_one_replicas_word": 3,
    "reads_past_an_accepted_value": 13,
    "never_says_partial": 6,
    "counts_an_age_twice": 3,
    "takes_a_short_report_for_whole": 107,
    "redoes_only_a_shards_own_worker": 13,
    "forgets_the_failures_that_others_saw": 11,
    "closes_in_any_generation": 3,
    "drops_late_reports": 13,
    "inherits_an_outdated_report_unmarked": 141,
}


def aim_at(bug, monkeypatch):
    """Make the schedules that can show this bug the usual ones."""
    if bug in QUICKEST_WITH:
        monkeypatch.setattr(faults, "AIMS", [QUICKEST_WITH[bug]])
    if bug in NEED_REDOS:
        monkeypatch.setattr(teams, "CHANGES", [("close", 1), *[("_redo", 1)] * 4])


@pytest.mark.timeout(900)
@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(bug, monkeypatch):
    """The search goes on past other harm that the bug does, which would not prove the check in question."""
    aim_at(bug, monkeypatch)
    with plant(bug), pytest.raises(Violation, match=BUGS[bug].breaks):
        for seed in sorted(range(MAX_SEEDS_TO_FIND), key=lambda seed: seed != TRIED_FIRST.get(bug)):
            try:
                run_schedule(seed)
            except Violation as violation:
                if re.search(BUGS[bug].breaks, str(violation)):
                    raise
    run_schedule(seed)  # with no bug. Some aims are used only here, so nothing else shows that this passes
