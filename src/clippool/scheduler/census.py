"""What is queued and what runs, as one reader may see it. No step runs Python for each job or draw."""

from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from clippool.model.sharing import may_read
from clippool.model.steering import DEFAULT_ROWS, Pool, Queue, QueuedJob, Running, Started
from clippool.model.tokens import may_see_worker
from clippool.scheduler import lengths, limits, placing
from clippool.scheduler.columns import Array, before, grouped, totals, where
from clippool.scheduler.dealing import are_present, are_sound
from clippool.scheduler.eligibility import key_of_needs
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, BINS, LISTED, OPEN, QUEUED, RESERVED, TRIAL
from clippool.wire.fleet import Happened

_IS_LEFT = np.isin(np.arange(256), (QUEUED, LISTED, OPEN, RESERVED))  # by phase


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


def _classes(keys: Array, *values: Array) -> Iterable[tuple[int, ...]]:
    """For each key: one of its places, and its sum of each of the values."""
    _, firsts, place = np.unique(keys, True, True)
    return zip(firsts.tolist(), *(totals(place, one, len(firsts)).tolist() for one in values), strict=True)


def _parts(
    state: State, are_shown: Array, is_running: Array, queued: Array, running: Array
) -> Sequence[Array]:
    """By job and set of needs: the job, that key, the queued and running draws, and the wanted slots."""
    jobs, draws, piles, groups = state.jobs, state.draws, state.piles, state.groups
    whole, wanted = where(are_shown & ~jobs.is_split), wanted_slots(state)
    parts = (
        whole,
        groups.needs.take(groups.first.take(whole)),
        *(one.take(whole) for one in (queued, running, wanted)),
    )
    if not len(split := where(are_split := are_shown & jobs.is_split)):
        return parts
    own, job = piles.rows_of(split), split.repeat(piles.size.take(split))
    needs, rows = piles.needs.take(own), groups.rows_of(split)
    keys, pile = needs ^ job.astype(np.uint64), np.zeros(groups.capacity, np.intp)
    of_groups = groups.needs.take(rows) ^ split.repeat(groups.size.take(split)).astype(np.uint64)
    pile[rows] = (order := keys.argsort()).take(keys.searchsorted(of_groups, sorter=order))
    rows = where(are_split.take(draws.job) & _IS_LEFT.take(draws.phase))
    place = pile.take(state.group_rows(rows))
    left = np.fromiter(map(len, piles.items.take(own)), np.intp) + np.bincount(place, minlength=len(own))
    begun = totals(place, is_running.take(rows), len(own))
    shares = -(-wanted.take(job) * left // np.maximum(jobs.left.take(job), 1))
    return list(map(np.concatenate, zip(parts, (job, needs, left - begun, begun, shares), strict=True)))


def wanted_slots(state: State) -> Array:
    """By job: the work that runs or waits, within its limits. One that awaits a check keeps its fleet."""
    jobs = state.jobs
    fresh = jobs.undealt - jobs.kept_back
    calls = -(-fresh // jobs.shard_cards) + np.minimum(jobs.left - jobs.undealt, jobs.busy + 1)
    wanted = np.where(jobs.is_by_shard, calls, jobs.left - jobs.undealt + fresh * jobs.copies)
    wanted = np.minimum(
        np.minimum(wanted, jobs.busy + limits.own_room(state)), np.where(jobs.is_out, 1, wanted)
    )
    if len(held := where(jobs.is_held)):  # a check needs the very workers that are there
        held = held.take(np.unique(jobs.audience.take(held), return_index=True)[1])
        slots = placing.count_able(state, state.workers.slots * are_present(state)).take(held)
        wanted[held] = np.maximum(slots - totals(jobs.audience, wanted, 0).take(jobs.audience.take(held)), 0)
    if state.limits.count:
        at_once = _at_once(state)
        for named in jobs.limits.T[jobs.limits.any(0)]:
            # Each pool may want all of a limit, since it would get its share of one that others fill.
            own = where((named > 0) & (jobs.stage == ACTIVE))
            keys = np.fromiter(map(hash, map(attrgetter("version", "needs"), jobs.terms.take(own))), np.int64)
            pool = np.unique(keys ^ named.take(own), return_inverse=True)[1]
            own, pool = grouped(own, pool), np.sort(pool)
            busy = jobs.busy.take(own)
            more, room = np.maximum(wanted.take(own) - busy, 0), at_once.take(named.take(own))
            room -= totals(pool, busy, len(own)).take(pool)
            wanted[own] = busy + (room - before(pool, more)).clip(0, more)
    return wanted


def _at_once(state: State) -> Array:
    """By limit: how many draws it lets run. With a rate, that is the rate times their mean length."""
    draws, jobs, groups, named = state.draws, state.jobs, state.groups, state.limits
    most = named.size.copy()
    if len(paced := where(named.per_s < np.inf)):
        own = where((jobs.stage == ACTIVE) & np.isin(jobs.limits, paced).any(1))
        finished, job = groups.finished[groups.rows_of(own)], own.repeat(groups.size.take(own))
        rows = lengths.Running.timed(state)
        ran_s = np.bincount(job, finished @ lengths.start_of(np.arange(BINS) + 0.5), jobs.capacity)
        ran_s = ran_s + np.bincount(draws.job.take(rows), draws.age.take(rows), jobs.capacity)
        ended = np.bincount(job, finished.sum(1), jobs.capacity)
        ran_s, ended = (limits.by_limit(state, np.ceil(one)).take(paced) for one in (ran_s, ended))
        mean_s = np.maximum(ran_s, 1) / np.maximum(ended, 1)
        most[paced] = np.minimum(most[paced], np.maximum(np.ceil(named.per_s[paced] * mean_s), 1))
    return most


def queue(state: State, task: str, asked: Asked, tokens: Iterable[int]) -> Queue:
    """`tokens` are those of `asked.jobs`, which narrow only the list of jobs."""
    jobs, workers, pools = state.jobs, state.workers, dict[tuple[str, str], Pool]()

    def pool(version: str | None, needs: Iterable[str]) -> Pool:
        key = version or "", ",".join(sorted(set(needs)))
        return pools.setdefault(key, Pool(task=task, version=key[0], need=key[1]))

    is_running = have_started(state) & (state.draws.phase == OPEN)
    running = np.bincount(state.draws.job.compress(is_running), minlength=jobs.capacity)
    queued, are_shown = np.maximum(jobs.left - running, 0), _readable_jobs(state, asked) & ~jobs.is_replay
    job, needs, *counts = _parts(state, are_shown, is_running, queued, running)
    for at, *sums in _classes(needs ^ jobs.audience.take(job).astype(np.uint64), *counts):
        terms = jobs.terms[job[at]]
        one = pool(terms.version, next((own for own in terms.needs if key_of_needs(own) == needs[at]), ()))
        one.queued, one.running = one.queued + sums[0], one.running + sums[1]
        one.wanted_slots += sums[2]

    own, verdicts = where(_readable_workers(state, asked)), state.eligibility.verdicts
    is_barred = [
        (one.name, None) in verdicts or (one.name, one.team) in verdicts for one in state.eligibility.traits
    ]
    slots = workers.slots * (are_present(state) & ~np.take(is_barred, workers.kind))
    free = np.maximum(slots - workers.busy, 0) * are_sound(state)
    offers = list(map(attrgetter("task_version", "has"), workers.info.take(own)))
    for at, *sums in _classes(np.fromiter(map(hash, offers), np.int64), free.take(own), slots.take(own)):
        one = pool(*offers[at])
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
