"""Takes up a job as the store has it, and lets it go."""

import math
import struct

import msgspec
import numpy as np

from clippool.model.causes import Cause
from clippool.model.changes import Loaded
from clippool.model.draws import Draws, Stage
from clippool.model.lengths import Lengths, lengths_of
from clippool.model.limits import MAX_ESTIMATE
from clippool.model.rollouts import Layout, has_blocks
from clippool.model.spec import Spec
from clippool.scheduler import (
    backups,
    decks,
    families,
    goals,
    lengths,
    limits,
    piles,
    placing,
    records,
    runs,
    scores,
    seeding,
    spending,
    versions,
)
from clippool.scheduler.columns import Array, are_first, where
from clippool.scheduler.eligibility import Terms
from clippool.scheduler.state import State
from clippool.scheduler.tables import (
    ACTIVE,
    ALL_SAVED,
    CLAIMED,
    JOB_MARKS,
    LISTED,
    NO_SCORE,
    NO_SEAT,
    QUEUED,
    REMOVED,
    UNREAD,
)
from clippool.wire.fleet import BRIEF, Brief
from clippool.wire.work import DEFAULT_CLEANUP_S


def add(state: State, loaded: Loaded, now: float) -> None:
    jobs, spec, job = state.jobs, loaded.spec, state.job_row(loaded.token)
    if jobs.stage[job] != UNREAD:
        suspend(state, job)
    state.unread.pop(loaded.token, None)
    jobs.stage[job], jobs.spec[job] = ACTIVE, spec
    jobs.id[job], jobs.saved[job], jobs.written[job] = loaded.id, 0, 0
    state.adds = jobs.serial[job] = (state.adds + 1) % 2**32
    without = loaded.without.union(spec.without_workers or ())
    needs = frozenset(spec.needs_by_group if spec.needs or spec.group_needs else ())
    jobs.terms[job] = Terms(loaded.owner, spec.task_version, without, needs=needs)
    versions.load(state, job, loaded)
    state.must_match, jobs.is_over[job] = True, False
    _describe(state, job, loaded)
    jobs.ends_at[job] = now + jobs.deadline_s[job] - loaded.elapsed_s
    jobs.watched_s[job] = loaded.watched_s
    placing.describe(state, job, spec)
    limits.describe(state, job, loaded)
    backups.describe(state, job, loaded)
    seeding.describe(state, job, loaded)
    spending.describe(state, job, loaded)
    group_of = spec.group_index()
    is_fresh = ~loaded.is_done
    is_fresh[loaded.draws.array["rollout"]] = False
    begun = runs.split_off(loaded, is_fresh, jobs.per_shard.item(job))
    decks.begin(state, job, is_fresh)
    if jobs.is_split[job]:
        piles.begin(state, job)
    if spec.stop:
        jobs.looks[job] = goals.Looks(state, job, is_fresh, loaded)
    if loaded.draws.rows:
        state.eligibility.has_narrowed |= bool(without or state.eligibility.verdicts)
        _read_draws(state, job, loaded, begun, group_of, now)
    if loaded.sample.rows:
        weight = np.count_nonzero(loaded.is_done) / len(loaded.sample.array)
        _learn_scores(state, job, loaded.sample, group_of, weight)
        _learn_lengths(state, job, loaded.lengths, group_of)


def _describe(state: State, job: int, loaded: Loaded) -> None:
    jobs, spec, per_shard = state.jobs, loaded.spec, Layout.of(loaded.spec).per_shard
    names, on_error = tuple(spec.metrics or ()), _by_name(spec, spec.score_on_error)
    params = msgspec.json.encode(spec.params)
    brief = Brief(
        loaded.id,
        spec.rollout_seed,
        per_shard,
        params,
        names,
        spec.from_job,
        spec.cleanup_s,
        on_error,
        spec.most_rollouts or 0 if has_blocks(spec) else None,
        spec.seeded,
        on_timeout := _by_name(spec, spec.score_on_timeout),
        parity=(policy.data, policy.parity) if (policy := spec.policy).kind == "parity" else None,
        max_attempts=spec.max_attempts,
        affinity=spec.affinity,
    )
    packed = msgspec.msgpack.encode(brief)
    jobs.brief[job] = BRIEF.struct.pack(loaded.token, len(packed)) + packed
    jobs.priority[job], jobs.accepted_ms[job] = spec.priority, loaded.accepted_ms
    jobs.generation[job], jobs.unspared[job] = loaded.generation, 0
    jobs.size[job], jobs.per_shard[job] = spec.shards * per_shard, per_shard
    jobs.block_size[job] = -(-(spec.most_rollouts or 0) // per_shard)
    jobs.metrics[job] = len(names) or 1
    jobs.max_attempts[job], jobs.runs[job] = spec.max_attempts, 0
    state.workers.has_scored[:, job % JOB_MARKS] = False
    jobs.deadline_s[job] = max(spec.deadline_s, loaded.note.deadline_s)
    jobs.cleanup_s[job] = spec.cleanup_s or DEFAULT_CLEANUP_S
    jobs.has_range[job], jobs.may_hedge[job] = bool(spec.first_range), spec.redundancy != "none"
    jobs.unvouched[job], jobs.is_held[job] = 0, False
    records.judge_on(state, job, bool(loaded.sample.rows))
    jobs.on_error[job] = _packed(spec, on_error)
    jobs.on_timeout[job] = _packed(spec, on_timeout)

    groups, limit = list(spec.groups or [""]), spec.rollout_timeout_s or 0
    own = state.groups.reserve(job, len(groups))
    state.groups.timeout_s[own] = [limit.get(one, 0) for one in groups] if isinstance(limit, dict) else limit
    ranges = [(spec.metric_ranges or {})[name] for name in spec.metric_names] or [spec.value_range]
    most = math.nextafter(MAX_ESTIMATE, 0)
    lows, highs = zip(*(one or (-most, most) for one in ranges), strict=True)
    own = state.moments.reserve(job, len(groups) * len(ranges))
    state.moments.low[own], state.moments.high[own] = lows * len(groups), highs * len(groups)
    if spec.shard_names:
        own = state.names.reserve(job, len(spec.shard_names))
        state.names.name[own] = np.fromiter(map(str.encode, spec.shard_names), object)


def _by_name(spec: Spec, declared: float | dict[str, float] | None) -> dict[str, float] | None:
    """A number is for the first metric, whose name is "" if it has none."""
    return {next(iter(spec.metrics or [""])): declared} if isinstance(declared, int | float) else declared


def _packed(spec: Spec, declared: dict[str, float] | None) -> bytes:
    names = spec.metric_names or ("",)
    return (
        struct.pack(f"<{len(names)}d", *(declared.get(one, math.nan) for one in names)) if declared else b""
    )


def _read_draws(state: State, job: int, loaded: Loaded, begun: Array, group_of: Array, now: float) -> None:
    """Each open draw is awaited. A rollout with no score and no open draw gets a rerun.

    The `begun` rollouts have had no draw, but others of their shards have, in a run.
    """
    draws, table, is_real = state.draws, loaded.draws.array, ~loaded.is_void
    rollouts, stage, cause = table["rollout"], table["stage"], table["cause"]
    whose = (is_first := are_first(rollouts)).cumsum() - 1
    last = np.append(where(is_first)[1:], len(table)) - 1
    is_scored = is_real & (stage == Stage.SCORED.value)
    is_own = is_real & (table["epoch"] > 0)  # and not inherited
    is_loss = is_own & (stage == Stage.LOST.value)
    is_death = is_loss & table["cut_short"]
    is_failure = is_loss | is_own & (stage == Stage.DENIED.value)
    is_failure &= ~is_death & (cause >= Cause.CRASHED.value) & (cause <= Cause.TIMEOUT.value)
    failures, deaths, scored = (np.bincount(whose, one) for one in (is_failure, is_death, is_scored))
    is_short = (scored == 0) & ~loaded.is_done[rollouts[last]]
    opened = where(is_real & (stage == Stage.GRANTED.value))
    best = np.where(loaded.is_done[rollouts[last]], 0, NO_SCORE).astype(np.uint32)
    np.minimum.at(best, whose[is_scored], table["draw"][is_scored])
    state.jobs.refusals[job] = np.count_nonzero(stage == Stage.DENIED.value)
    is_waiting = is_short.copy()
    is_waiting[whose[opened]] = False

    at = np.concatenate([opened, last[is_waiting]])
    rows, own = draws.add(len(at)), whose[at]
    listed, queued, following = rows[: len(opened)], rows[len(opened) :], table["draw"][last[own]] + 1
    draws.job[rows], draws.rollout[rows], draws.at[rows] = job, rollouts[at], now
    draws.group[rows] = group_of[rollouts[at] // state.jobs.per_shard[job]]
    # The table does not say which failures were excused, so each rollout has a try left.
    draws.failures[rows] = np.minimum(failures[own], loaded.spec.max_attempts - 1)
    draws.deaths[rows], draws.has_failed[rows] = np.minimum(deaths[own], 2), failures[own] > 0
    draws.phase[queued], draws.draw[queued] = QUEUED, following[len(opened) :]
    draws.phase[listed], draws.age[listed] = LISTED, loaded.ages_s[opened]
    draws.is_recorded[listed] = state.jobs.was_begun[job]  # then the quick ones beside them have no records
    draws.rerun[listed] = following[: len(opened)]
    for name in "draw", "session", "generation":
        getattr(draws, name)[listed] = table[name][opened]
    state.occupy(listed, _workers_of(state, table["runner"][opened], loaded.draws, now))
    if len(opened) > np.count_nonzero(is_short) - len(queued) or not is_short[whose[opened]].all():
        families.adopt(state, listed, following[: len(opened)], best[whose[opened]])
    fresh = draws.add(len(begun))
    draws.phase[fresh], draws.job[fresh], draws.rollout[fresh] = QUEUED, job, begun
    draws.group[fresh] = group_of[begun // state.jobs.per_shard[job]]
    state.jobs.left[job] += len(rows) + len(fresh)
    draws.queued.add(queued := np.concatenate([queued, fresh]))
    if any(one.runs_shards for one in loaded.draws.runners.values()):
        runs.adopt(state, job, table, listed, queued)
    if is_scored.any():
        _learn_scores(state, job, later := loaded.draws.take(where(is_scored)), group_of, 1)
        _learn_lengths(state, job, lengths_of(later.array), group_of)
        scores.tally_shards(
            state, np.full(len(later.array), job), later.array["rollout"], later.score_matrix.ravel()
        )


def _workers_of(state: State, keys: Array, table: Draws, now: float) -> Array:
    rows = state.worker_rows.rows_of(keys, state.workers.key)
    if len(new := where(rows == 0)):
        rows[new] = [state.worker_row(key, table.runners[key], now) for key in keys[new].tolist()]
    return rows


def _learn_scores(state: State, job: int, scored: Draws, group_of: Array, weight: float) -> None:
    """From scored draws, each of which stands for so many."""
    group = group_of[scored.array["rollout"] // state.jobs.per_shard[job]]
    scores.tally(state, np.full(len(group), job), group, scored.score_matrix.ravel(), weight)


def _learn_lengths(state: State, job: int, timed: Lengths, group_of: Array) -> None:
    if len(timed):
        state.jobs.sound_rollout[job] = timed["rollout"].min()
        group = group_of[timed["rollout"] // state.jobs.per_shard[job]]
        lengths.tally(state, state.groups.first[job] + group, timed["seconds"], timed["weight"])


def suspend(state: State, job: int) -> None:
    """What workers have told of its draws is kept, to be matched with the table again."""
    draws, jobs = state.draws, state.jobs
    rows = where(draws.job == job)
    is_held = draws.seat[rows] != NO_SEAT
    state.drop(rows[~is_held])
    rows = rows[is_held]
    draws.phase[rows] = CLAIMED
    draws.owed[rows] = draws.number[rows] = draws.is_hurried[rows] = draws.is_recalled[rows] = 0
    if len(rows) and jobs.stage[job] == ACTIVE:
        state.unread[jobs.token.item(job)] = [jobs.id[job]]
    jobs.stage[job], jobs.audience[job], jobs.is_over[job] = UNREAD, 0, False
    state.clear_job(job)


def remove(state: State, token: int) -> None:
    jobs, job = state.jobs, state.job_rows[token]
    if len(ids := state.unread.get(token, [])) > 1:
        del ids[0]
        return
    has_draws = jobs.busy[job] or jobs.left[job] > jobs.undealt[job] or len(state.draws.ended.peek())
    if jobs.stage[job] == ACTIVE and has_draws:
        suspend(state, job)
    state.unread.pop(token, None)
    state.must_match |= jobs.stage[job] == UNREAD
    jobs.stage[job], jobs.saved[job] = REMOVED, ALL_SAVED
    state.clear_job(job)
