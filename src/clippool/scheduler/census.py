"""What is queued and what runs, as one reader may see it. No step runs Python for each job or draw."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from clippool.model.sharing import may_read
from clippool.model.steering import DEFAULT_ROWS, Pool, Queue, QueuedJob, Running, Started
from clippool.model.tokens import may_see_worker
from clippool.scheduler import limits
from clippool.scheduler.columns import Array, before, grouped, totals, where
from clippool.scheduler.dealing import are_present, are_sound
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, OPEN, TRIAL
from clippool.wire.fleet import Happened


class Asked(NamedTuple):
    """A filter of None lets everything pass."""

    teams: tuple[str, ...] | None = None  # that the reader reads as, unless it reads all
    limit: int = DEFAULT_ROWS
    task: str | None = None
    jobs: list[str] | None = None
    worker: str | None = None
    is_shared: bool = False  # the reader may read `jobs`, whoever owns them


def have_started(state: State) -> Array:
    """By draw."""
    flags: Array = (state.draws.told == Happened.STARTED.value) & state.draws.is_busy
    return flags


def _readable_jobs(state: State, asked: Asked) -> Array:
    jobs, owners = state.jobs, state.eligibility.owners
    flags: Array = jobs.stage == ACTIVE
    if asked.teams is not None and not asked.is_shared:
        flags &= np.isin(jobs.owner, [at for owner, at in owners.items() if may_read(asked.teams, owner)])
    return flags


def _named(state: State, tokens: Iterable[int]) -> Array:
    flags = np.zeros(state.jobs.capacity, bool)
    flags[[state.job_rows.get(token, 0) for token in tokens]] = True
    return flags


def _readable_workers(state: State, asked: Asked) -> Array:
    """Those that may run the reader's jobs."""
    teams = asked.teams
    flags = [teams is None or may_see_worker(teams, one.team) for one in state.eligibility.traits]
    found: Array = np.array([False, *flags[1:]]).take(state.workers.kind)
    return found


def _first(keys: Array, count: int) -> Array:
    """The places of the lowest keys, in order."""
    at = keys.argpartition(count)[:count] if count < len(keys) else np.arange(len(keys))
    return grouped(at, keys.take(at))


def _classes(keys: Array, rows: Array, *values: Array) -> Iterable[tuple[int, ...]]:
    """For each key among these rows: one of its rows, and its sum of each of the values."""
    _, firsts, place = np.unique(keys.take(rows), True, True)
    sums = (totals(place, one.take(rows), len(firsts)).tolist() for one in values)
    return zip(rows.take(firsts).tolist(), *sums, strict=True)


def wanted_slots(state: State) -> Array:
    """By job. A named limit lends nothing to a task with no worker, so its jobs then want one slot."""
    jobs = state.jobs
    fresh = jobs.undealt - jobs.kept_back
    calls = -(-fresh // jobs.shard_cards) + np.minimum(jobs.left - jobs.undealt, jobs.busy + 1)
    wanted = np.where(jobs.is_by_shard, calls, jobs.left - jobs.undealt + fresh * jobs.copies)
    wanted = np.minimum(
        np.minimum(wanted, jobs.busy + limits.own_room(state)), np.where(jobs.is_out, 1, wanted)
    )
    if len(own := where((jobs.limits[:, 0] > 0) & (jobs.stage == ACTIVE))):
        own = grouped(own, jobs.limits[own, 0])
        limit, more = jobs.limits[own, 0], np.maximum(wanted - jobs.busy, 0).take(own)
        is_idle = np.bincount(limit, jobs.busy.take(own)).take(limit) == 0
        room = np.maximum(limits.room(state).take(own), is_idle)
        wanted[own] = jobs.busy.take(own) + (room - before(limit, more)).clip(0, more)
    return wanted


def queue(state: State, task: str, asked: Asked, tokens: Iterable[int]) -> Queue:
    """`tokens` are those of `asked.jobs`, which narrow only the list of jobs."""
    jobs, workers, pools = state.jobs, state.workers, dict[tuple[str, str], Pool]()

    def pool(version: str | None, needs: Iterable[str]) -> Pool:
        key = version or "", ",".join(sorted(set(needs)))
        return pools.setdefault(key, Pool(task=task, version=key[0], need=key[1]))

    is_running = have_started(state) & (state.draws.phase == OPEN)
    running = np.bincount(state.draws.job.compress(is_running), minlength=jobs.capacity)
    queued, are_shown = np.maximum(jobs.left - running, 0), _readable_jobs(state, asked) & ~jobs.is_replay
    for job, *sums in _classes(jobs.audience, where(are_shown), queued, running, wanted_slots(state)):
        one = pool(jobs.spec[job].task_version, jobs.spec[job].needs)
        one.queued, one.running = one.queued + sums[0], one.running + sums[1]
        one.wanted_slots += sums[2]

    slots = workers.slots * are_present(state)
    free = np.maximum(slots - workers.busy, 0) * are_sound(state)
    for worker, *sums in _classes(workers.kind, where(_readable_workers(state, asked)), free, slots):
        info, verdicts = workers.info[worker], state.eligibility.verdicts
        one = pool(info.task_version, info.has)
        if not ((info.name, None) in verdicts or (info.name, info.team) in verdicts):
            one.free_slots, one.total_slots = one.free_slots + sums[0], one.total_slots + sums[1]

    rows = where(are_shown if asked.jobs is None else are_shown & _named(state, tokens))
    first = rows.take(_first(jobs.accepted_ms.take(rows) - (jobs.priority.take(rows) << 42), asked.limit))
    columns = jobs.id, jobs.terms, jobs.priority, jobs.accepted_ms, queued, running
    listed = [
        QueuedJob(id, task, terms.owner, *rest)
        for id, terms, *rest in zip(*(one.take(first).tolist() for one in columns), strict=True)
    ]
    return Queue(list(pools.values()), listed, len(rows))


def running(state: State, task: str, asked: Asked, tokens: Iterable[int], now: float) -> Running:
    """`tokens` are those of `asked.jobs`."""
    draws, jobs, workers = state.draws, state.jobs, state.workers
    are_shown, are_named = _readable_jobs(state, asked), _readable_workers(state, asked)
    if asked.jobs is not None:
        are_shown &= _named(state, tokens)
    flags = have_started(state) & ((draws.phase == OPEN) | (draws.phase == TRIAL)) & are_shown.take(draws.job)
    if asked.worker is not None:
        own, is_asked = where(are_named), np.zeros(workers.capacity, bool)
        is_asked[own] = [info.name == asked.worker for info in workers.info[own]]
        flags &= is_asked.take(draws.worker)
    rows = where(flags)
    since_s = np.minimum(now - workers.heard_at, workers.beat_s).astype(np.float32)
    ages_s = draws.age.take(rows) + since_s.take(draws.worker.take(rows))
    first, listed = _first(-ages_s, asked.limit), list[Started]()
    columns = draws.job, draws.worker, draws.rollout, draws.draw, draws.phase
    for job, worker, rollout, draw, phase, age_s in zip(
        *(one.take(rows.take(first)).tolist() for one in columns), ages_s.take(first).tolist(), strict=True
    ):
        shard, index = divmod(rollout, jobs.per_shard.item(job))
        name = workers.info[worker].name if are_named[worker] else None
        is_single, attempt = jobs.block_size[job] == 1, draw if phase == OPEN else None
        listed.append(
            Started(jobs.id[job], task, shard, index if is_single else None, attempt, name, round(age_s, 3))
        )
    return Running(listed, len(rows))
