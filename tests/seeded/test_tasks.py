"""Real workers, gates, leaders and replicas together. `python -m tests.seeded` runs more seeds."""

import re

import pytest

from tests.seeded.loop import Violation
from tests.seeded.schedule import run_schedule
from tests.seeded.tasks import histories
from tests.seeded.tasks.placed import PlacedSchedule
from tests.seeded.tasks.planted import BUGS
from tests.seeded.tasks.schedule import TaskSchedule

pytestmark = pytest.mark.slow

SEEDS, MAX_SEEDS_TO_FIND = 12, 10
SHOWN_BY = {
    "lists_no_lost_draws": histories.WorkerReturnsAfterItWasGivenUp,
    "pools_without_lost_draws": histories.WorkerReturnsAfterItWasGivenUp,
    "denies_lost_draws": histories.WorkerReturnsAfterItWasGivenUp,
    "sends_a_grant_before_it_is_saved": histories.GrantResurfacesAtTheSeal,
    "sends_a_receipt_before_the_save": histories.ScoreIsOnOneDiskAtATakeover,
    "has_no_fence": histories.TwoLeadersAlternate,
    "keeps_a_deposed_leaders_scores": histories.ScoresOnOneDiskReturnAfterTheirReruns,
    "keeps_a_deposed_leaders_losses": histories.LossesOnOneDiskReturnWhileTheirDrawsRun,
    "denies_by_an_old_hello": histories.LeaderHoldsAnOldHello,
    "counts_the_quicker_copy": histories.FirstDrawEndsAfterItsCopy,
    "ages_a_draw_until_it_is_given_up": histories.WorkerReturnsAfterItWasGivenUp,
    "says_over_too_early": histories.TwoLeadersAlternate,
    "gives_a_new_leaders_workers_no_lease": histories.WorkerIsLateToANewLeader,
    "believes_the_ages_of_any_write": histories.OldWriteArrivesAfterACopyOfNewerScores,
    "never_gives_up_on_a_dead_worker": histories.ZoneTakesTheLeaderAndWorkers,
    "counts_a_trial": histories.WorkerReturnsAfterItWasGivenUp,
    "keeps_a_convicts_scores": histories.LiarIsConvicted,
    "understates_the_bound": histories.TwoLeadersAlternate,
}


@pytest.mark.parametrize("seed", range(SEEDS))
def test_every_promise_holds_under_random_faults(seed):
    assert run_schedule(seed, kind=TaskSchedule)["results checked"]


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_no_fault_changes_where_a_job_stops(seed):
    """Replay these with `--goals`."""
    assert run_schedule(seed, goals=True, kind=TaskSchedule)["results checked"]


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_every_promise_holds_with_affinities_needs_and_preemption(seed):
    """Replay these with `--kind placed`."""
    assert run_schedule(seed, kind=PlacedSchedule)["results checked"]


@pytest.mark.parametrize("name", histories.HISTORIES)
def test_every_promise_holds_in_a_history(name):
    assert run_schedule(1, kind=histories.HISTORIES[name])["results checked"]


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(bug):
    """The search goes on past other harm that the bug does, which would not prove the check in question."""
    with BUGS[bug].patch(), pytest.raises(Violation, match=BUGS[bug].breaks):
        for seed in range(1, MAX_SEEDS_TO_FIND):
            try:
                run_schedule(seed, kind=SHOWN_BY[bug])
            except Violation as violation:
                if re.search(BUGS[bug].breaks, str(violation)):
                    raise


def test_a_seed_replays_exactly():
    traces = [], []
    for trace in traces:
        run_schedule(2, trace.append, kind=histories.BanRacesABatch)
    assert traces[0] == traces[1]
