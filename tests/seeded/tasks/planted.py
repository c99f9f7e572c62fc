"""Mistakes in the path of a draw, planted one at a time to show that the schedules find them."""

from contextlib import ExitStack, contextmanager
from functools import partial
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from clippool.dispatch import claiming
from clippool.model.draws import Stage
from clippool.model.spec import FORMAT
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.draws import answers, intake
from clippool.protocol.job import outcome
from clippool.protocol.reports import drawn, drawn_cells, drawn_fold
from clippool.protocol.reports.draws.batches import Outcome
from clippool.scheduler import adopting, ending, matching, silence
from clippool.scheduler.journal import Journal
from clippool.scheduler.scheduler import Scheduler
from clippool.scheduler.tables import ALL_SAVED
from clippool.scheduler.trials import FIRST_TRIAL
from clippool.wire.fleet import Do
from tests.seeded.planted import Bug
from tests.seeded.tasks.truth import Run

BUGS = {}


def planted(owner, name, breaks):
    """The decorated function takes the place of that one, which it gets as its first argument."""

    def register(bug):
        real = getattr(owner, name)
        fake = lambda *args, **options: bug(real, *args, **options)  # noqa: E731
        BUGS[bug.__name__] = Bug(partial(patch.object, owner, name, fake), breaks)

    return register


@planted(drawn, "_lost_rows", "unlisted draw")
def lists_no_lost_draws(real, rows, places, open_as):
    return real(rows, places[:0], open_as)


@planted(drawn_fold.DrawnFold, "_listed", "unlisted draw")
def pools_without_lost_draws(real, fold, lost):
    fold._losers = fold._losers[:0]
    return real(fold, lost.only(np.zeros(len(lost.place), bool)))


@planted(ending, "lose", "denied draw began")
def denies_lost_draws(real, state, rows, cause, due_at, **_):
    return ending.deny(state, rows, due_at)


def _as_if_saved(real, scheduler, now, kind):
    draws = scheduler._state.draws
    draws.number[draws.owed == kind.value] = 0
    return real(scheduler, now)


@planted(Scheduler, "answers", "unsaved grant")
def sends_a_grant_before_it_is_saved(real, scheduler, now):
    return _as_if_saved(real, scheduler, now, Do.GRANT)


@planted(Scheduler, "answers", "early receipt|lost acknowledged score")
def sends_a_receipt_before_the_save(real, scheduler, now):
    return _as_if_saved(real, scheduler, now, Do.FORGET)


@planted(intake, "_votes_on", "granted twice|unsaved grant|unlisted draw")
def has_no_fence(real, *args):
    votes = real(*args)
    votes[votes == Outcome.FENCED] = Outcome.TAKEN
    return votes


@contextmanager
def _as_before_adoption():
    with ExitStack() as patches:
        for module in answers, claiming, intake:
            patches.enter_context(patch.object(module, "ADOPTION_FORMAT", FORMAT + 1))
        yield


BUGS["keeps_a_deposed_leaders_scores"] = Bug(_as_before_adoption, "changed end")
BUGS["keeps_a_deposed_leaders_losses"] = Bug(_as_before_adoption, "older end")


@planted(matching, "_deny_omitted", "denied draw began|living worker given up")
def denies_by_an_old_hello(real, state, rows, now):
    state.draws.session[rows] = np.minimum(
        state.draws.session[rows], state.workers.session[state.draws.worker[rows]]
    )
    real(state, rows, now)


@planted(drawn_cells, "drawn_of", "wrong draw counts")
def counts_the_quicker_copy(real, rows, open_as=drawn.AT_CLOSE):
    """Of two scored draws of a rollout, the first is taken for denied if it is the longer."""
    rows, scored = rows.copy(), (rows["stage"] == Stage.SCORED).nonzero()[0]
    first, second = rows[scored[:-1]], rows[scored[1:]]
    rows["stage"][
        scored[:-1][(first["rollout"] == second["rollout"]) & (first["seconds"] > second["seconds"])]
    ] = 2
    return real(rows, open_as)


@planted(ending, "lose", "age too great")
def ages_a_draw_until_it_is_given_up(real, state, rows, cause, due_at, **options):
    state.draws.age[rows] += state.listened_s - state.workers.listened_s[state.draws.worker[rows]]
    return real(state, rows, cause, due_at, **options)


@planted(Journal, "take", "early close")
def says_over_too_early(real, journal, now):
    changes, jobs = real(journal, now), journal._jobs
    return changes and changes._replace(
        over=np.append(changes.over, jobs.token[(jobs.left == 1) & (jobs.saved < ALL_SAVED)])
    )


@planted(adopting, "_workers_of", "living worker given up")
def gives_a_new_leaders_workers_no_lease(real, state, *args):
    workers = real(state, *args)
    state.workers.listened_s[workers] = state.returned_s = -1000
    return workers


@planted(silence.Silence, "_expire", "stuck")
def never_gives_up_on_a_dead_worker(real, *args):
    pass


@planted(Run, "__init__", "wrong score")
def counts_a_trial(real, run, story, rollout, draw, *rest):
    """Workers take each rerun for a trial, and yet it is heard as a rerun."""
    real(run, story, rollout, draw + FIRST_TRIAL * (0 < draw < FIRST_TRIAL), *rest)


@planted(Replica, "enforce_verdicts", "convicted worker counts")
def keeps_a_convicts_scores(real, *args):
    pass


@planted(outcome, "_pooled", "past the bound|wrong estimate")
def understates_the_bound(real, *args):
    return replace(real(*args), clip_bound=1e-6)


@planted(intake, "_without_older_ages", "stale age")
def believes_the_ages_of_any_write(real, write, *_):
    return write
