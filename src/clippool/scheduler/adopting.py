"""Takes in the rows of jobs that `loading` has described. A new leader has thousands, so many go at once."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from clippool.model.causes import Cause
from clippool.model.changes import Loaded
from clippool.model.draws import DRAW, Runner, Stage
from clippool.model.lengths import LENGTH, are_timed
from clippool.model.runner_index import RunnerIndex
from clippool.scheduler import families, halves, lengths, runs, scores
from clippool.scheduler.columns import Array, are_first, sizes_of, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import JOB_MARKS, LISTED, NO_SCORE, QUEUED


class Described(NamedTuple):
    job: int
    loaded: Loaded
    begun: Array  # these rollouts have had no draw, but others of their shards have, in a run


class _Jobs:
    """A row's *place* is that of its job among these."""

    def __init__(self, state: State, some: Sequence[Described]) -> None:
        self.rows, self.loaded = np.array([one.job for one in some]), [one.loaded for one in some]
        self._per_shard = state.jobs.per_shard.take(self.rows)
        sizes = state.jobs.size.take(self.rows)
        shards = sizes // self._per_shard
        self._first_rollouts, self._first_shards = sizes.cumsum() - sizes, shards.cumsum() - shards
        self._is_done = np.concatenate([one.is_done for one in self.loaded])
        self._groups = np.zeros(shards.sum(), np.int16)
        for first, one in zip(self._first_shards.tolist(), self.loaded, strict=True):
            if one.spec.groups:
                self._groups[first : first + one.spec.shards] = one.spec.group_index()

    def are_done(self, place: Array, rollouts: Array) -> Array:
        flags: Array = self._is_done.take(self._first_rollouts.take(place) + rollouts)
        return flags

    def groups_of(self, place: Array, rollouts: Array) -> Array:
        shards = self._first_shards.take(place) + rollouts // self._per_shard.take(place)
        groups: Array = self._groups.take(shards).astype(np.intp)
        return groups


def adopt(state: State, some: Sequence[Described], now: float) -> None:
    if drawn := [one for one in some if one.loaded.draws.rows]:
        _read_draws(state, _Jobs(state, drawn), [one.begun for one in drawn], now)
    if sampled := [one for one in some if one.loaded.sample.rows]:
        _read_samples(state, _Jobs(state, sampled))


def _joined(parts: list[bytes], dtype: np.dtype) -> tuple[Array, Array]:
    """Their rows, and the place of each one's part."""
    place = np.arange(len(parts)).repeat(sizes_of(parts) // dtype.itemsize)
    return np.frombuffer(b"".join(parts), dtype), place


def _read_draws(state: State, own: _Jobs, begun: list[Array], now: float) -> None:
    """Each open draw is awaited. A rollout with no score and no open draw gets a rerun."""
    draws, jobs = state.draws, state.jobs
    table, place = _joined([one.draws.rows for one in own.loaded], DRAW)
    is_real = ~np.concatenate([one.is_void for one in own.loaded])
    rollouts, numbers, stage, cause = (table[name].copy() for name in ("rollout", "draw", "stage", "cause"))
    whose = (is_first := are_first(place << 32 | rollouts)).cumsum() - 1
    last = np.append(where(is_first)[1:], len(table)) - 1
    is_scored = is_real & (stage == Stage.SCORED.value)
    is_own = is_real & (table["epoch"] > 0)  # and not inherited
    is_loss = is_own & (stage == Stage.LOST.value)
    is_death = is_loss & table["cut_short"]
    is_failure = is_loss | is_own & (stage == Stage.DENIED.value)
    is_failure &= ~is_death & (cause >= Cause.CRASHED.value) & (cause <= Cause.TIMEOUT.value)
    failures, deaths, scored = (
        np.bincount(whose.compress(one), minlength=len(last)) for one in (is_failure, is_death, is_scored)
    )
    is_done = own.are_done(place.take(last), rollouts.take(last))
    opened = where(is_real & (stage == Stage.GRANTED.value))
    best = np.where(is_done, np.uint32(0), np.uint32(NO_SCORE))
    np.minimum.at(best, whose.compress(is_scored), numbers.compress(is_scored))
    jobs.refusals[own.rows] = np.bincount(place.compress(stage == Stage.DENIED.value), minlength=len(begun))
    opens = np.bincount(whose.take(opened), minlength=len(last))

    at = np.concatenate([opened, last.compress((scored == 0) & ~is_done & (opens == 0))])
    rows, kin, job = draws.add(len(at)), whose.take(at), own.rows.take(place.take(at))
    listed, queued, following = rows[: len(opened)], rows[len(opened) :], numbers.take(last.take(kin)) + 1
    draws.job[rows], draws.rollout[rows], draws.at[rows] = job, rollouts.take(at), now
    draws.group[rows] = own.groups_of(place.take(at), rollouts.take(at))
    # The table does not say which failures were excused, so each rollout has a try left.
    draws.failures[rows] = np.minimum(failures.take(kin), jobs.max_attempts.take(job) - 1)
    draws.deaths[rows], draws.has_failed[rows] = np.minimum(deaths.take(kin), 2), failures.take(kin) > 0
    draws.phase[queued], draws.draw[queued] = QUEUED, following[len(opened) :]
    draws.phase[listed], draws.is_charged[queued] = LISTED, draws.failures.take(queued) > 0
    draws.shuns_until[queued.compress(draws.is_charged.take(queued))] = now
    draws.age[listed] = np.concatenate([one.ages_s for one in own.loaded]).take(opened)
    # If it was begun, the quick ones beside them have no records.
    draws.is_recorded[listed] = jobs.was_begun.take(job[: len(opened)])
    draws.rerun[listed] = following[: len(opened)]
    for name in "draw", "session", "generation":
        getattr(draws, name)[listed] = table[name][opened]
    runners = {id(one.draws.runners): one.draws.runners for one in own.loaded}
    state.occupy(listed, _workers_of(state, table["runner"][opened], list(runners.values()), now))
    standing = where(is_scored | is_real & (stage == Stage.GRANTED.value))
    standing = standing.compress(are_first(whose.take(standing)))
    _read_shares(state, own, table.take(standing), place.take(standing), "draws", np.ones(len(standing)))
    if len(copied := where(((opens > 1) | (best != NO_SCORE)).take(kin[: len(opened)]))):
        families.adopt(state, listed.take(copied), following.take(copied), best.take(kin.take(copied)))

    places = np.arange(len(begun)).repeat(list(map(len, begun)))
    fresh, firsts = draws.add(len(places)), np.concatenate(begun)
    draws.phase[fresh], draws.job[fresh], draws.rollout[fresh] = QUEUED, own.rows.take(places), firsts
    draws.group[fresh] = own.groups_of(places, firsts)
    np.add.at(jobs.left, np.concatenate([job, own.rows.take(places)]), 1)
    draws.queued.add(queued := np.concatenate([queued, fresh]))
    for one, loaded in zip(own.rows.tolist(), own.loaded, strict=True):
        if RunnerIndex.of(loaded.draws.runners).run_shards(loaded.draws.array["runner"]).any():
            listed_queued = (some.compress(draws.job.take(some) == one) for some in (listed, queued))
            runs.adopt(state, one, loaded.draws.array, *listed_queued)
    if is_scored.any():
        values = scores.values_of([one.draws.scores for one in own.loaded])
        values = values.compress(is_scored.repeat(jobs.metrics.take(own.rows).take(place)))
        _read_later_scores(state, own, table.compress(is_scored), place.compress(is_scored), values)


def _workers_of(state: State, keys: Array, runners: list[Mapping[int, Runner]], now: float) -> Array:
    rows = state.worker_rows.rows_of(keys, state.workers.key)
    if len(new := where(rows == 0)):
        for key in dict.fromkeys(keys.take(new).tolist()):
            state.worker_row(key, next(one[key] for one in runners if key in one), now)
        rows[new] = state.worker_rows.rows_of(keys.take(new), state.workers.key)
    return rows


def _read_shares(state: State, own: _Jobs, rows: Array, place: Array, part: str, weights: Array) -> None:
    """These rows are from that part of what was loaded."""
    worker = state.worker_rows.rows_of(rows["runner"].copy(), state.workers.key)
    at = where((worker > 0) & (rows["stage"] == Stage.SCORED.value) & (rows["seconds"] >= 0))
    state.workers.has_scored[worker.take(at), own.rows.take(place.take(at)) % JOB_MARKS] = True
    keys, firsts, whose = np.unique(rows["runner"], True, True)
    pairs = zip(keys.tolist(), place.take(firsts).tolist(), strict=True)
    runners = [getattr(own.loaded[at], part).runners[key] for key, at in pairs]
    halves.adopt(state, own.rows.take(place), own.groups_of(place, rows["rollout"]), runners, whose, weights)


def _read_later_scores(state: State, own: _Jobs, scored: Array, place: Array, values: Array) -> None:
    job = own.rows.take(place)
    scores.tally(state, job, own.groups_of(place, scored["rollout"]), values)
    scores.tally_shards(state, job, scored["rollout"], values)
    timed = where(are_timed(scored))
    _learn_lengths(state, own, scored.take(timed), place.take(timed), 1.0)


def _read_samples(state: State, own: _Jobs) -> None:
    sample, place = _joined([one.sample.rows for one in own.loaded], DRAW)
    weights = np.array([np.count_nonzero(one.is_done) / one.sample.count for one in own.loaded]).take(place)
    values, job = scores.values_of([one.sample.scores for one in own.loaded]), own.rows.take(place)
    _read_shares(state, own, sample, place, "sample", weights)
    weights = weights.repeat(state.jobs.metrics.take(job))
    scores.tally(state, job, own.groups_of(place, sample["rollout"]), values, weights)
    timed, place = _joined([one.lengths.tobytes() for one in own.loaded], LENGTH)
    _learn_lengths(state, own, timed, place, timed["weight"])


def _learn_lengths(state: State, own: _Jobs, timed: Array, place: Array, weights: Array | float) -> None:
    if len(timed):
        job, firsts = own.rows.take(place), where(are_first(place))
        state.jobs.sound_rollout[job.take(firsts)] = np.minimum.reduceat(timed["rollout"], firsts)
        groups = state.groups.first.take(job) + own.groups_of(place, timed["rollout"])
        lengths.tally(state, groups, timed["seconds"], weights)
