"""The ways in which an open draw ends. Each writes its row, and queues any rerun that its rollout needs."""

import math

import numpy as np

from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import IS_SHORT, Stage
from clippool.scheduler import disputes, families, records, scores, seeding
from clippool.scheduler import runs as shard_runs
from clippool.scheduler.columns import NO_ROWS, Array, sizes_of, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import ENDED, NO_SEAT, QUEUED
from clippool.wire.fleet import Do, Happened

FULL_SHARE = 0.75  # of a worker's seats. Generators' windows never come to so many
_INHERITED = "job", "rollout", "group", "failures", "deaths", "has_failed", "run"


def score(state: State, rows: Array, given: list[bytes], cause: int | Array = 0) -> None:
    """With a `cause`, the scores are the declared ones, unless their worker gave them: then a part failed."""
    if len(rows):
        draws = state.draws
        written = state.journal.write(rows, Stage.SCORED, given, draws.text[rows].tolist())
        written["seconds"], written["cause"] = draws.age[rows], cause
        written["cut_short"] = (written["trace_bytes"] > 0) & (written["cause"] == 0)  # a summary
        if (is_short := draws.cause.take(rows) > 0).any():
            is_short &= (written["trace_bytes"] > 0) & (draws.told.take(rows) == Happened.SCORED.value)
            written["suspect"] = IS_SHORT * is_short
        records.keep(state, rows, values := scores.values_of(given), written["cut_short"])
        if state.has_affinities:
            disputes.note(state, rows, values)
        is_alone = None
        if state.jobs.is_seeded.any():
            seeding.waive(state, draws.job.take(rows), written)
        if state.families.count or state.jobs.unplanned.any():
            is_alone = families.note_scores(state, rows, given)
        _count(state, rows, values, is_alone)


def deny(state: State, rows: Array, due_at: float | Array, cause: int = 0) -> Array:
    """They never began. With a `cause`, their traces say why. Returns their reruns."""
    if not len(rows):
        return NO_ROWS
    if cause:
        state.journal.write(rows, Stage.DENIED, text=state.draws.text[rows].tolist())["cause"] = cause
    else:
        state.journal.write(rows, Stage.DENIED)
    draws, old = state.draws, rows.compress(need_reruns(state, rows))
    is_charged, shuns_until = draws.is_charged.take(old), draws.shuns_until.take(old)
    reruns = _rerun(state, rows, due_at)
    # So a last try is still kept for a worker that has scored.
    draws.is_charged[reruns], draws.shuns_until[reruns] = (
        is_charged,
        np.where(is_charged, shuns_until, -np.inf),
    )
    return reruns


def lose(
    state: State,
    rows: Array,
    cause: int | Array,
    due_at: float | Array,
    *,
    ages_s: Array | None = None,
    cut_short: bool | Array = False,
    suspect: int | Array = 0,
) -> Array:
    """Returns their reruns. A slow worker's ages are those at which a sound one would have got as far."""
    if not len(rows):
        return NO_ROWS
    draws = state.draws
    if ages_s is None:
        ages_s = draws.age[rows] / state.workers.slowness[draws.worker[rows]]
    records.keep(state, rows[draws.age[rows] > 0])
    written = state.journal.write(rows, Stage.LOST, text=draws.text[rows].tolist())
    written["seconds"] = np.nan_to_num(np.maximum(ages_s, MIN_AGE_S))
    written["cause"], written["cut_short"], written["suspect"] = cause, cut_short, suspect
    if state.has_shard_workers:
        written["stage"][draws.told[rows] == Happened.DENIED.value] = (
            Stage.DENIED
        )  # its call failed before it
        told, run = draws.told.take(rows), draws.run.take(rows)
        is_uncounted = (told < Happened.SCORED.value) | (told == Happened.DENIED.value)  # by `run_ends`
        count_replays(state, rows[is_uncounted & ~draws.is_follower.take(rows)])
        is_first_loss = (run > 0) & (state.runs.cause.take(run) == 0) & (written["stage"] == Stage.LOST.value)
        state.runs.is_broken[run[run > 0]], state.runs.cause[run[run > 0]] = True, written["cause"][run > 0]
        _lose_unseated(state, rows[is_first_loss], written[is_first_loss], float(np.max(due_at)))
    return _rerun(state, rows, due_at)


def _lose_unseated(state: State, rows: Array, written: Array, due_at: float) -> None:
    """A list runs even the rollouts for which its worker had no seats. They end as its last member does.

    An end must follow its grant by a turn, so they are granted now, with no order, and are then settled.
    """
    draws, runs, reserved, run = state.draws, state.runs, state.reserved, state.draws.run.take(rows)
    has_run = (draws.age.take(rows) > 0) | runs.has_begun.take(run)
    at = where(has_run & (reserved.size.take(run) > 0))[::-1]
    at = at[_are_of_lists(state, rows[at])] if len(at) else at
    if len(at := at[np.unique(run[at], return_index=True)[1]]):
        rest, like = reserved.draw.take(reserved.rows_of(run[at])), at.repeat(reserved.size.take(run[at]))
        reserved.size[run[at]], draws.is_follower[rest] = 0, True
        state.grant(rest, draws.worker[rows[like]], due_at)
        draws.owed[rest], draws.is_along[rest], draws.is_recorded[rest] = 0, True, True
        draws.is_hurried[rest] = True  # so no order follows
        draws.told[rest], draws.cause[rest] = Happened.LOST, written["cause"][like]
        draws.age[rest] = np.nan_to_num(draws.age[rows[like]])
        state.vacate(rest)
        draws.ended.add(rest)


def _are_of_lists(state: State, rows: Array) -> Array:
    """Whether what is reserved behind these would have counted, had their calls scored.

    A list with seats to spare was granted all of that. It only replays what a new leader has put behind it.
    """
    draws, workers, worker = state.draws, state.workers, state.draws.worker[rows]
    is_full = np.bincount(draws.worker)[worker] > FULL_SHARE * shard_runs.MAX_MEMBERS
    flags: Array = np.where(
        workers.is_stepwise[worker], draws.is_along[rows] & draws.is_follower[rows], is_full
    )
    return flags


def count_replays(state: State, heads: Array) -> None:
    """A generator has run the rollouts before its head, and a list all that are no part of its run."""
    draws, workers, worker = state.draws, state.workers, state.draws.worker.take(heads)
    job, run = draws.job.take(heads), draws.run.take(heads)
    per_shard = state.jobs.per_shard.take(job)
    unserved = per_shard - np.maximum(state.runs.open.take(run) + state.reserved.size.take(run), 1)
    replays = np.where(workers.is_stepwise.take(worker), draws.rollout.take(heads) % per_shard, unserved)
    if (replays := replays * workers.runs_shards.take(worker)).any():
        state.journal.count_runs(job.compress(replays), replays.compress(replays))


def give_up(state: State, queued: Array) -> None:
    """These reruns are not run. A row with no scores says so, in the name of the last draw's worker."""
    if len(queued):
        draws, jobs = state.draws, state.draws.job[queued]
        draws.worker[queued], draws.generation[queued] = draws.loser[queued], state.jobs.generation[jobs]
        state.journal.write(queued, Stage.SCORED)["seconds"] = math.nan
        _count(state, queued, np.full(state.jobs.metrics[jobs].sum(), math.nan))


def declared_scores(state: State, rows: Array, cause: Array) -> list[bytes]:
    """Those that the team gives to each draw that fails so, or b"" if it gives none."""
    jobs = state.draws.job[rows]
    given = np.where(cause == Cause.ERROR.value, state.jobs.on_error[jobs], state.jobs.on_timeout[jobs])
    given[(cause != Cause.ERROR.value) & (cause != Cause.TIMEOUT.value)] = b""
    found: list[bytes] = given.tolist()
    return found


def have_declared_scores(state: State, rows: Array, cause: Array) -> Array:
    return sizes_of(declared_scores(state, rows, cause)) > 0


def _count(state: State, rows: Array, values: Array, is_alone: Array | None = None) -> None:
    draws, own, jobs = state.draws, rows, state.draws.job.take(rows)
    if is_alone is not None:
        own, values, jobs = rows[is_alone], values[is_alone.repeat(state.jobs.metrics[jobs])], jobs[is_alone]
    scores.tally(state, jobs, draws.group.take(own), values)
    if state.shards.capacity:
        scores.tally_shards(state, jobs, draws.rollout.take(own), values)
    _close(state, rows)


def need_reruns(state: State, rows: Array) -> Array:
    """Whether each of these draws gets one, if they end together with no score."""
    is_needed: Array = state.draws.rerun[rows] > 0
    return is_needed & families.are_last(state, rows) if state.families.count else is_needed


def _rerun(state: State, rows: Array, due_at: float | Array) -> Array:
    draws = state.draws
    old = rows[is_needed := need_reruns(state, rows)]
    if state.families.count:
        families.pass_on(state, rows)
    state.supply(old, -1)
    new = draws.add(len(old))
    for name in _INHERITED:
        column = getattr(draws, name)
        column[new] = column[old]
    draws.phase[new], draws.draw[new], draws.loser[new] = QUEUED, draws.rerun[old], draws.worker[old]
    draws.at[new] = np.broadcast_to(due_at, rows.shape)[is_needed]
    np.add.at(state.jobs.left, draws.job[new], 1)
    draws.queued.add(new)
    _close(state, rows)
    return new


def _close(state: State, rows: Array) -> None:
    """Once the row is saved, its worker is told to stop the draw, or to forget it if it has ended."""
    draws = state.draws
    np.subtract.at(state.jobs.left, draws.job[rows], 1)
    state.discharge(rows)
    draws.phase[rows] = ENDED
    if state.families.count:
        families.leave(state, rows)
    draws.owe(rows, np.where(draws.is_busy.take(rows), Do.STOP.value, Do.FORGET.value))
    state.drop(rows[draws.seat[rows] == NO_SEAT])
