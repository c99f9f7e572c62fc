"""Where a rollout belongs: on a worker that has what its group `needs`, and that holds its job's `affinity`.

`eligibility` lets a worker run a job if it meets the needs of some group. A job whose groups differ in their
needs is *split*, so each of its draws must be checked here too. `piles` deals such a job, `affinity` chooses
what each worker holds, and `loads` keeps loading out of the tests of workers.

Neither rule looks at an outcome, and a group's rollouts still go at random to those that may run them.
"""

import shlex
from collections.abc import Iterator

import numpy as np

from clippool.model.spec import Spec, key_of
from clippool.scheduler.columns import Array, are_first, distinct, totals, where
from clippool.scheduler.eligibility import key_of_needs
from clippool.scheduler.state import State
from clippool.scheduler.tables import JOB_MARKS


def describe(state: State, job: int, spec: Spec) -> None:
    """Call it once the job has its rows in `groups`."""
    jobs = state.jobs
    jobs.affinity[job], jobs.preempts[job] = key_of(spec.affinity) if spec.affinity else 0, spec.preempts
    state.has_affinities |= bool(spec.affinity)
    state.has_preempting_jobs |= spec.preempts
    if spec.needs or spec.group_needs:
        keys = list(map(key_of_needs, spec.needs_by_group))
        state.groups.needs[state.groups.rows_of(np.array([job]))] = keys
        jobs.is_split[job] = len(set(keys)) > 1
        state.has_split_jobs |= jobs.is_split.item(job)


def are_placed(state: State) -> Array:
    """By job: whether `eligibility` alone does not say who may be dealt its draws."""
    flags: Array = state.jobs.is_split | (state.jobs.affinity > 0)
    return flags


def meet_needs(state: State, worker: Array | int | slice, job: Array | int, group: Array | int) -> Array:
    """Whether each worker has what that group of that job needs."""
    needs = state.groups.needs[np.add(state.groups.first[job], group)]
    return state.eligibility.meet(state.workers.kind[worker], needs)


def are_held(state: State, worker: Array | int | slice, job: Array | int | slice) -> Array:
    """Whether each worker can run that job without a load."""
    affinity = state.jobs.affinity[job]
    flags: Array = (affinity == 0) | (affinity == state.workers.affinity[worker])
    return flags


def may_try(state: State, worker: Array | int | slice, job: Array | int | slice) -> Array:
    """A trial or a replay is worth a load only to a worker that is idle."""
    flags: Array = (
        are_held(state, worker, job) | ((state.workers.busy == 0) & ~state.workers.is_pinned)[worker]
    )
    return flags


def count_able(state: State, weights: Array) -> Array:
    """By job: the weights of the workers that may run it. A split job has those of its worst served group."""
    jobs, piles, matrix = state.jobs, state.piles, state.eligibility.matrix
    by_kind = totals(state.workers.kind, weights, len(matrix))
    counts: Array = (by_kind @ matrix).take(jobs.audience)
    if state.has_split_jobs and len(split := where(piles.size)):
        job, kinds = split.repeat(piles.size.take(split)), np.arange(len(matrix))[:, None]
        may_run = state.eligibility.meet(kinds, piles.needs.take(piles.rows_of(split)))
        np.minimum.at(counts, job, by_kind @ (may_run & matrix[:, jobs.audience.take(job)]))
    return counts


def count_holding(state: State, weights: Array) -> Array:
    """As `count_able`, but of the workers that would need no load."""
    counts, jobs, workers = count_able(state, weights), state.jobs, state.workers
    if state.has_affinities and len(own := where(jobs.affinity)):
        keys, matrix = distinct(jobs.affinity.take(own)), state.eligibility.matrix
        cells = places_in(keys, workers.affinity) * len(matrix) + workers.kind
        held = totals(cells, weights, (len(keys) + 1) * len(matrix)).reshape(-1, len(matrix))
        held = held[keys.searchsorted(jobs.affinity.take(own))] * matrix.T[jobs.audience.take(own)]
        counts[own] = np.minimum(counts.take(own), held.sum(1))
    return counts


def have_others(state: State, reruns: Array, worker: Array, is_sound: Array) -> Array:
    """Whether each rerun could go to another worker than that one, without a load.

    After a failure, only one that has scored in the job is sure to be allowed it. See `retries`.
    """
    draws, workers, job = state.draws, state.workers, state.draws.job.take(reruns)
    flags: Array = count_holding(state, is_sound).take(job) > 1
    is_risky = are_placed(state).take(job) & (draws.has_failed.take(reruns) | (draws.deaths.take(reruns) > 0))
    groups = state.group_rows(reruns) * is_risky
    for at in where(is_risky)[np.unique(groups[is_risky], return_index=True)[1]].tolist():
        able = where(are_able(state, job[at], draws.group[reruns[at]]) & is_sound)
        able = able[workers.has_scored[able, job[at] % JOB_MARKS] & are_held(state, able, job[at])]
        own = where(is_risky & (groups == groups[at]))
        flags[own] = len(able) > np.isin(worker[own], able)
    return flags


def are_able(state: State, job: int, group: int) -> Array:
    """By worker: whether it may run that group of that job."""
    kind, needs = state.workers.kind, state.groups.needs[state.groups.first[job] + group]
    flags: Array = state.eligibility.matrix[kind, state.jobs.audience[job]] & state.eligibility.meet(
        kind, needs
    )
    return flags


def shards_for(state: State, job: int, worker: int) -> Array:
    """Those whose needs it meets."""
    return where(meet_needs(state, worker, job, state.jobs.spec[job].group_index()))


def places_in(keys: Array, values: Array) -> Array:
    """Among these sorted keys. A value that is not among them comes after the last.

    >>> places_in(np.array([3, 7]), np.array([7, 5, 3, 9])).tolist()
    [1, 2, 0, 2]
    """
    places = keys.searchsorted(values)
    return np.where(keys.take(places, mode="clip") == values, places, len(keys))


def circles(state: State) -> Array:
    """By worker: a number that is the same for all that may be dealt the same rollouts."""
    workers = state.workers
    found: Array = workers.affinity + state.eligibility.circles.take(workers.kind)
    return found


def cut_pool(state: State, own: Array, may_run: Array) -> Iterator[tuple[Array, Array]]:
    """Parts of these workers that may be dealt the same rollouts of those jobs, and their jobs.

    Those that have least come first, and those that would keep a grant waiting for a load come last.
    """
    jobs, workers, traits = state.jobs, state.workers, state.eligibility.traits
    own = own[np.lexsort((circles(state).take(own), workers.is_cold.take(own)))]
    parts = np.split(
        own, where(are_first(circles(state).take(own)) | are_first(workers.is_cold.take(own)))[1:]
    )
    parts.sort(key=lambda part: (workers.is_cold[part[0]], len(traits[workers.kind[part[0]]].has)))
    wanted = set(distinct(jobs.affinity.compress(may_run)).tolist())
    for part in parts:
        if 0 in wanted or workers.affinity.item(part[0]) in wanted:
            yield part, may_run & are_held(state, part[0], slice(None))


def awaited(state: State, job: int, are_live: Array) -> str | None:
    """What the live workers lack, or why they hold something else, as `waiting_for` words it."""
    jobs, workers, spec = state.jobs, state.workers, state.jobs.spec[job]
    are_able = are_live & state.eligibility.matrix[workers.kind, jobs.audience[job]]
    if (spec.needs or spec.group_needs) and are_live.any():
        offers, needs = [one.has for one in state.eligibility.traits], spec.needs_by_group
        for group in _unfinished(state, job).tolist():
            kinds = distinct(workers.kind[are_able]).tolist()
            if needs[group] and not any(needs[group] <= offers[kind] for kind in kinds):
                return _wanted_worker(spec, group)
    if are_able.any() and not (are_able & are_held(state, slice(None), job)).any():
        return "a worker that is free to load its affinity"
    return None


def _unfinished(state: State, job: int) -> Array:
    """Its groups that have rollouts left to run. One stands for all that have the same needs."""
    piles, draws, own = state.piles, state.draws, np.array([job])
    if not state.jobs.is_split[job]:
        return np.zeros(1, np.intp)
    needs, rows, queued = (
        state.groups.needs[state.groups.rows_of(own)],
        piles.rows_of(own),
        draws.queued.peek(),
    )
    wanted = np.append(
        piles.needs[rows[piles.open[rows] > 0]], needs[draws.group[queued[draws.job[queued] == job]]]
    )
    firsts = np.unique(needs, return_index=True)[1]
    return firsts[np.isin(needs[firsts], wanted)]


def _wanted_worker(spec: Spec, group: int) -> str:
    needs, name = sorted(spec.needs_by_group[group]), list(spec.groups or [""])[group]
    words = ["clippool", "worker", "--task", spec.task or ""]
    words += ["--task-version", spec.task_version] if spec.task_version else []
    command = shlex.join(words + [word for one in needs for word in ("--has", one)])
    whose = f"its group {name!r}" if set(needs) != set(spec.needs) else "it"
    return f"a worker that has {' and '.join(needs)}, which {whose} needs: start `{command}`"
