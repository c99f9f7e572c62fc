"""Ties each job to one version of its task's code: its workers' `--task-version`, or their fingerprint.

A job with no score and no open draw is dealt to the version that has the most slots, and its first grant
ties it to that one. Nothing more is stored, since each row names its runner's version, and a worker hears
of a grant only once a quorum has it. The job's team may allow further versions.
"""

import shlex

import numpy as np

from clippool.model.changes import Loaded
from clippool.model.draws import Draws, Stage
from clippool.model.runner_index import RunnerIndex
from clippool.scheduler.columns import Array, distinct, where
from clippool.scheduler.dealing import are_present, are_sound
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, OPEN

UNSOUND_WEIGHT = 1e-6  # of a slow or failing worker's slot
SHOWN_VERSIONS = 3


def load(state: State, job: int, loaded: Loaded) -> None:
    """Its first scores are all of the sample's versions, or of ones that its team has allowed."""
    stage = np.where(loaded.is_void, 0, loaded.draws.array["stage"])
    scored = _versions_in(loaded.draws, stage == Stage.SCORED.value) | loaded.inherited
    scored |= _versions_in(loaded.sample, np.ones(len(loaded.sample.array), bool))
    state.jobs.has_scores[job], state.jobs.allowed[job] = bool(scored), loaded.allowed
    # An earlier leader's grant may never have been saved, so the next may have chosen another version.
    are_open, epochs = stage == Stage.GRANTED.value, loaded.draws.array["epoch"]
    own = scored or _versions_in(loaded.draws, are_open & (epochs == epochs.max(initial=0, where=are_open)))
    _tie(state, job, own if own - loaded.allowed else own | _versions_in(loaded.draws, are_open))


def _versions_in(draws: Draws, are_wanted: Array) -> frozenset[str]:
    if not are_wanted.any():
        return frozenset()
    if len(versions := RunnerIndex.of(draws.runners).versions) == 1:
        return versions - {""}
    keys = distinct(draws.array["runner"].compress(are_wanted)).tolist()
    return frozenset(draws.runners[key].version for key in keys) - {""}


def _tie(state: State, job: int, versions: frozenset[str]) -> None:
    """To none, if there are none."""
    jobs = state.jobs
    jobs.is_tied[job] = bool(versions)
    jobs.terms[job] = jobs.terms[job]._replace(versions=versions and versions | jobs.allowed[job])
    state.eligibility.add_job(job)


def before_dealing(state: State) -> None:
    """A job whose draws were all lost is free again, as when its team has mended a task that only raised."""
    jobs, workers = state.jobs, state.workers
    if state.eligibility.has_several_versions:
        weights = workers.slots * (are_sound(state) + UNSOUND_WEIGHT * are_present(state))
        state.eligibility.weigh(np.bincount(workers.kind, weights).tolist())
    if (are_free := jobs.is_tied > (jobs.has_scores | (jobs.busy > 0))).any():
        are_free[state.draws.job[state.in_phase(OPEN)]] = False
        jobs.is_tied[are_free] = False
        for job in where(are_free & (jobs.stage == ACTIVE)).tolist():
            _tie(state, job, frozenset())


def after_dealing(state: State) -> None:
    jobs = state.jobs
    for job in where((jobs.busy > 0) > jobs.is_tied).tolist():
        if jobs.stage[job] == ACTIVE and (version := state.eligibility.chosen(job)) is not None:
            _tie(state, job, frozenset([version]))


def awaited(state: State, job: int, are_live: Array) -> str | None:
    """If only its version keeps the live workers from it, as `waiting_for` words it."""
    terms, eligibility = state.jobs.terms[job], state.eligibility
    if not terms.versions or terms.version:
        return None
    offered = eligibility.versions_for(job, distinct(state.workers.kind[are_live]).tolist())
    if not offered:
        return None
    own, others = (" or ".join(sorted(one)[:SHOWN_VERSIONS]) for one in (terms.versions, offered))
    command = shlex.join(["clippool", "allow-version", state.jobs.id[job], min(offered)])
    return (
        f"a worker with version {own} of its task's code, which it began with. Its live workers have "
        f"{others}. Start such a worker, or count both versions with `{command}`"
    )
