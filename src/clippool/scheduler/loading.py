"""Takes up a job as the store has it, and lets it go."""

import math
import struct

import msgspec
import numpy as np

from clippool.model.changes import Loaded
from clippool.model.limits import MAX_ESTIMATE
from clippool.model.rollouts import Layout, has_blocks
from clippool.model.spec import Spec, key_of
from clippool.scheduler import (
    backups,
    decks,
    goals,
    halves,
    limits,
    piles,
    placing,
    records,
    runs,
    seeding,
    spending,
    versions,
)
from clippool.scheduler.adopting import Described
from clippool.scheduler.columns import where
from clippool.scheduler.eligibility import Terms
from clippool.scheduler.state import State
from clippool.scheduler.tables import (
    ACTIVE,
    ALL_SAVED,
    CLAIMED,
    JOB_MARKS,
    NO_SEAT,
    OPEN,
    REMOVED,
    UNREAD,
)
from clippool.wire.fleet import BRIEF, Brief, Do
from clippool.wire.work import DEFAULT_CLEANUP_S


def add(state: State, loaded: Loaded, now: float) -> Described:
    """Any rows that it has must then go to `adopting`."""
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
    halves.begin(state, job)
    limits.describe(state, job, loaded)
    backups.describe(state, job, loaded)
    seeding.describe(state, job, loaded)
    spending.describe(state, job, loaded)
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
    return Described(job, loaded, begun)


def rerank(state: State, job: int, priority: int) -> None:
    """A worker that holds a seat of the job is not sent its brief again, so it gets an order."""
    draws, jobs = state.draws, state.jobs
    brief = msgspec.msgpack.decode(jobs.brief[job][BRIEF.size :], type=Brief)
    jobs.brief[job] = _with_head(jobs.token.item(job), msgspec.structs.replace(brief, priority=priority))
    jobs.priority[job], rows = priority, where((draws.job == job) & (draws.phase == OPEN) & (draws.owed == 0))
    rows = rows[state.workers.obeys_more[draws.worker[rows]] & (draws.seat[rows] != NO_SEAT)]
    draws.owe(rows[np.unique(draws.worker[rows], return_index=True)[1]], Do.RERANK)


def _with_head(token: int, brief: Brief) -> bytes:
    packed = msgspec.msgpack.encode(brief)
    return BRIEF.struct.pack(token, len(packed)) + packed


def _describe(state: State, job: int, loaded: Loaded) -> None:
    jobs, spec, per_shard = state.jobs, loaded.spec, Layout.of(loaded.spec).per_shard
    names, on_error = tuple(spec.metrics or ()), _by_name(spec, spec.score_on_error)
    params = msgspec.json.encode(spec.params)
    ranges = [(spec.metric_ranges or {})[name] for name in spec.metric_names] or [spec.value_range]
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
        ranges=tuple(ranges) if has_blocks(spec) else (),
        owner=key_of(loaded.owner) if loaded.owner else 0,
        priority=spec.priority,
    )
    jobs.brief[job] = _with_head(loaded.token, brief)
    jobs.priority[job], jobs.accepted_ms[job] = spec.priority, loaded.accepted_ms
    jobs.generation[job], jobs.unspared[job] = loaded.generation, 0
    jobs.size[job], jobs.per_shard[job] = spec.shards * per_shard, per_shard
    jobs.block_size[job] = -(-(spec.most_rollouts or 0) // per_shard)
    jobs.metrics[job], jobs.headline[job] = len(names) or 1, sorted(names).index(names[0]) if names else 0
    jobs.pair[job] = jobs.pair_sums[job] = 0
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
