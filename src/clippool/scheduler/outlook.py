"""How long a job will take, and which of its draws are running. `shares` has the rules of dealing.

The time has two parts: until its last rollout is dealt, and the *tail* until its last draw then ends. The
first is the work that goes before, over the slots that can do it. Other teams show only in that pace. Where
the lengths of draws are too little known or too uneven for either part, it says so and gives no time.
"""

import math

import numpy as np
from msgspec.structs import replace

from clippool.model.backlog import Backlog
from clippool.model.views import RunningRollout
from clippool.scheduler import census, halves, limits, listing, pace, survival
from clippool.scheduler.columns import Array, totals, where
from clippool.scheduler.dealing import are_sound
from clippool.scheduler.endgame import MAX_SHIFT
from clippool.scheduler.lengths import bins_of
from clippool.scheduler.overdue import MIN_OVERDUE_S, OVERDUE
from clippool.scheduler.shares import ROUND_ROBIN_EVERY, SMALLER
from clippool.scheduler.state import State
from clippool.scheduler.survival import EDGES_S
from clippool.scheduler.tables import ACTIVE, BINS, OPEN
from clippool.wire.fleet import Happened

TIMED_DRAWS = 8  # that must have ended, before a time is given
TIMED_JOBS = 128  # the largest have lengths of their own. The rest are taken to be like them
PACED_S = 10.0  # a job under a rate may run nothing for so long, and still be getting on
HEAVY_MARGIN = 1.5  # on the median wait, should the unknown part of the tail be heavy
MAX_ERROR = 0.3  # the standard error of the work ahead, as a share of it
MAX_RATIO, SLACK_S = 2.0, 3.0  # a time is given if it is unlikely to be off by so many times and seconds


def backlog(state: State, job: int, now: float) -> Backlog | None:
    jobs = state.jobs
    if jobs.stage[job] != ACTIVE:
        return None
    undealt = np.maximum(jobs.left - jobs.busy, 0)
    are_rivals = (_overlap(state, job) > 0) & _have_room(state, job)
    rivalling = np.maximum(undealt - _out_of_reach(state, job), 0)
    ahead = int(_taken_first(state, job, rivalling, are_rivals, is_strict=True).sum() - undealt[job])
    quiet_s = float(now - jobs.scored_at[job]) if jobs.scored_at[job] > -np.inf else 0
    found = Backlog(int(undealt[job]), int(jobs.busy[job]), ahead, quiet_s=quiet_s)
    if why := _why_blocked(state, job, now):
        return replace(found, doubt=why, is_blocked=True)
    try:
        dealt_s, tail_s, draw_s = _Forecast(state, job, now).times()
    except _CannotTell as doubt:
        return replace(found, draw_s=float(pace.mean_s(state)), doubt=f"Its time cannot be told: {doubt}.")
    if not (found.undealt and dealt_s):
        return replace(found, draw_s=draw_s, tail_s=dealt_s + tail_s)
    return replace(found, per_s=(ahead + found.undealt) / dealt_s, draw_s=draw_s, tail_s=tail_s)


def _why_blocked(state: State, job: int, now: float) -> str | None:
    jobs = state.jobs
    is_paced = (state.limits.per_s[jobs.limits[job]] < math.inf).any() and now < jobs.scored_at[job] + PACED_S
    is_stuck = jobs.is_held[job] or jobs.is_out[job] or not (jobs.busy[job] or is_paced)
    if is_stuck and (awaited := listing.waiting_for(state, job, now)):
        return f"It waits for {awaited}."
    if jobs.is_over_budget[job]:
        return "It has spent its budget, so it closes once its running rollouts have ended."
    if not jobs.left[job]:
        return "None of its rollouts is left to run. If it stays open, it waits for a call or its deadline."
    if not jobs.busy[job] and not _slots_by_kind(state) @ state.eligibility.matrix[:, jobs.audience[job]]:
        return "No worker that may run it takes work."
    return None


def _slots_by_kind(state: State) -> Array:
    workers = state.workers
    return np.bincount(workers.kind, workers.slots * are_sound(state), len(state.eligibility.matrix))


def _overlap(state: State, job: int) -> Array:
    """By job: the share of its slots that this one could use too."""
    jobs, slots, matrix = state.jobs, _slots_by_kind(state), state.eligibility.matrix
    shares = (slots * matrix[:, jobs.audience[job]]) @ matrix / np.maximum(slots @ matrix, 1)
    found: Array = shares.take(jobs.audience) * (jobs.stage == ACTIVE)
    found[job] = 1
    return found


def _have_room(state: State, job: int) -> Array:
    """By job: whether its limits let it take a slot, or it waits for the same limit as this one."""
    named = state.jobs.limits
    shares_a_limit = np.isin(named, named[job][named[job] > 0]).any(1)
    flags: Array = np.where(shares_a_limit, limits.own_room(state), limits.room(state)) > 0
    return flags


def _out_of_reach(state: State, job: int) -> Array:
    """By other job: the undealt rollouts of its groups whose needs none of this one's workers meets."""
    jobs, piles, eligibility = state.jobs, state.piles, state.eligibility
    split = where((piles.size > 0) & (np.arange(len(piles.size)) != job))
    kinds, rows = (
        where(_slots_by_kind(state) * eligibility.matrix[:, jobs.audience[job]]),
        piles.rows_of(split),
    )
    is_met = eligibility.meet(kinds[:, None], piles.needs.take(rows)).any(0)
    sizes = np.fromiter(map(len, piles.items.take(rows)), np.intp)
    return totals(split.repeat(piles.size.take(split)), sizes * ~is_met, jobs.capacity)


def _taken_first(state: State, job: int, queued: Array, among: Array, is_strict: bool = False) -> Array:
    """By job of its owner: how many rollouts are dealt until this job's last. Strictly, only those ahead."""
    jobs, own = state.jobs, float(queued[job])
    queued = queued.astype(float) * (among & (jobs.owner == jobs.owner[job]) & ~jobs.is_out & (own > 0))
    are_peers, are_older = jobs.priority == jobs.priority[job], jobs.accepted_ms < jobs.accepted_ms[job]
    larger = queued * (are_peers & are_older & (jobs.size >= SMALLER * jobs.size[job]))
    taken: Array = queued * ((are_peers & are_older) | (jobs.priority > jobs.priority[job])) - larger
    taken = taken + larger * min(own / max(larger.sum(), 1), 1)
    taken[job] = own
    if is_strict:
        return taken
    smaller = queued * (are_peers & ~are_older & (SMALLER * jobs.size <= jobs.size[job]))
    taken += smaller * min(taken.sum() / max(smaller.sum(), 1), 1)
    rounds = taken.sum() / (ROUND_ROBIN_EVERY - 1) / max(np.count_nonzero(queued), 1)
    taken = np.maximum(taken, np.minimum(queued, rounds))
    taken *= min(ROUND_ROBIN_EVERY * np.minimum(queued, own).sum() / max(taken.sum(), 1), 1)
    taken[job] = own
    return taken


class _CannotTell(Exception):
    pass


class _Forecast:
    def __init__(self, state: State, job: int, now: float) -> None:
        self._state, self._job, self._now = state, job, now
        jobs, draws, workers, matrix = state.jobs, state.draws, state.workers, state.eligibility.matrix
        slots, may_run = _slots_by_kind(state), matrix[:, jobs.audience[job]]
        self._slots = float(slots @ may_run)
        self._overlap = _overlap(state, job)

        rows = where(census.have_started(state) & (draws.phase == OPEN))
        running = np.bincount(draws.job.take(rows), minlength=jobs.capacity)
        self._queued = np.maximum(jobs.left - running - _out_of_reach(state, job), 0)
        self._are_able = are_sound(state) & may_run.take(workers.kind) | (workers.busy > 0) * (
            not self._slots
        )
        self._is_stepwise = bool(jobs.is_by_shard[job] and workers.is_stepwise[self._are_able].any())
        self._together = np.where(jobs.is_by_shard & (not self._is_stepwise), jobs.shard_cards, 1)
        self._learn_lengths(rows.compress(~draws.is_along.take(rows)))

    def _learn_lengths(self, running: Array) -> None:
        state, jobs, job = self._state, self._state.jobs, self._job
        sizes = jobs.left * self._overlap * (jobs.was_begun | (jobs.scored_at > -np.inf))
        sizes[job] = math.inf
        timed = (-sizes).argsort()[: min(np.count_nonzero(sizes), TIMED_JOBS)]
        groups = state.groups.size.take(timed)
        finished = np.add.reduceat(
            state.groups.finished[state.groups.rows_of(timed)], groups.cumsum() - groups
        )
        place = np.full(jobs.capacity, len(timed) * BINS)
        place[timed] = np.arange(len(timed)) * BINS
        cells = place.take(state.draws.job.take(running)) + bins_of(state.draws.age.take(running))
        ages = np.bincount(cells, minlength=(len(timed) + 1) * BINS).reshape(-1, BINS)[:-1]
        counts = finished.sum(1, float)
        if not counts[0] or counts.sum() < TIMED_DRAWS:
            raise _CannotTell("too few of its rollouts have ended")
        self._finished, self._ages, curves = finished[0], ages[0], survival.curves(finished, ages)
        may_run = self._longest_s(curves[0]) > EDGES_S
        self._curve = curves[0] * may_run
        self._heavy = survival.curves(finished[:1], ages[:1], is_heavy=True)[0] * may_run
        means_s = survival.areas(np.vstack([self._curve, curves[1:]]))[:, -1]

        # Draws that outlast all that have ended could take any time.
        oldest = BINS - (finished[:, ::-1] > 0).argmax(1)
        unknown = 1 - survival.areas(curves)[np.arange(len(timed)), oldest].clip(0, means_s) / means_s
        pooled, middles_s = finished.sum(0, float) / counts.sum(), EDGES_S[:-1]
        scatter = math.sqrt(max(pooled @ middles_s**2 / (pooled @ middles_s) ** 2 - 1, 0))
        self._mean_s = np.full(jobs.capacity, float(means_s @ counts / counts.sum()))
        self._error, self._is_guess = np.zeros(jobs.capacity), np.ones(jobs.capacity, bool)
        known = timed.compress(is_known := counts > 0)
        self._mean_s[known], self._is_guess[known] = means_s[is_known], False
        self._error[known] = np.maximum(scatter / np.sqrt(counts[is_known]), unknown[is_known])
        self._guess_error = min(max(float(np.std(np.log(means_s[is_known]))), 1 / is_known.sum()), 1)

    def _longest_s(self, curve: Array) -> float:
        """The age at which its draws time out, or will probably be given up as overdue."""
        jobs, groups, job = self._state.jobs, self._state.groups, self._job
        timeouts_s, spec = groups.timeout_s[groups.rows_of(np.array([job]))], jobs.spec[job]
        longest_s = float(timeouts_s.max()) if timeouts_s.all() else math.inf
        p99_s = EDGES_S[(self._finished.cumsum() >= 0.99 * self._finished.sum()).argmax() + 1]
        overdue_s = max(OVERDUE * p99_s, MIN_OVERDUE_S)
        spare = min(MAX_SHIFT * math.sqrt(jobs.size[job]) / 3, (1 - spec.min_coverage) * jobs.size[job])
        late = self._ages @ (overdue_s < EDGES_S[1:]) + np.interp(overdue_s, EDGES_S, curve) * jobs.busy[job]
        may_spare = spec.close != "hold" and not jobs.unspared[job] and max(late, 1) <= spare
        return min(longest_s, overdue_s) if may_spare else longest_s

    def times(self) -> tuple[float, float, float]:
        """Until its last rollout is dealt, its tail, and its draws' mean length."""
        state, jobs, job = self._state, self._state.jobs, self._job
        dealt_s = span_s = error_s = 0.0
        if (count := self._queued[job] / self._together[job]) > 0:
            pools = [self._own_pool()]
            for limit in filter(None, jobs.limits[job].tolist()):
                if self._now < state.limits.full_at[limit] + limits.FULL_S:
                    are_under = (jobs.limits == limit).any(1) & (jobs.stage == ACTIVE)
                    at_once = state.limits.per_s[limit] * self._mean_s[job]
                    pools.append((float(min(state.limits.allowed[limit], at_once)), are_under))
            dealt_s, span_s, error_s = max(self._dealing(*pool) for pool in pools)
        mean_s = float(self._mean_s[job])
        low_s, tail_s, high_s = survival.last_end_s(self._curve, self._ages, dealt_s, count, span_s)
        high_s = max(
            high_s, HEAVY_MARGIN * survival.last_end_s(self._heavy, self._ages, dealt_s, count, span_s)[1]
        )
        if self._is_stepwise:  # a shard's rollouts run in turn
            own = where(state.runs.job == job)
            most = (state.runs.open + state.reserved.size)[own].max(initial=1)
            more_s = (max(most, jobs.shard_cards[job] * bool(jobs.undealt[job])) - 1) * mean_s
            dealt_s *= jobs.undealt[job] / max(count, 1)
            low_s, tail_s, high_s = (float(one + more_s) for one in (low_s, tail_s, high_s))
        if error_s + self._error[job] * tail_s > MAX_ERROR * (total_s := dealt_s + tail_s):
            raise _CannotTell("too little is known of how long the rollouts take")
        if (
            dealt_s + high_s > MAX_RATIO * total_s + SLACK_S
            or total_s > MAX_RATIO * (dealt_s + low_s) + SLACK_S
        ):
            raise _CannotTell("it depends on a few rollouts that may run far longer than the others")
        return float(dealt_s), tail_s, mean_s

    def _own_pool(self) -> tuple[float, Array]:
        """The slots that serve it, and each job's share in them."""
        state, jobs, workers, job = self._state, self._state.jobs, self._state.workers, self._job
        if jobs.is_split[job]:
            needs = state.piles.needs.take(state.piles.rows_of(np.array([job])))
            if not state.eligibility.meet(workers.kind[self._are_able][:, None], needs).all():
                raise _CannotTell("its groups wait for different workers")
        key, waiting = (
            jobs.affinity[job],
            jobs.affinity[(self._queued * self._overlap > 0) & (jobs.affinity > 0)],
        )
        if not key or (waiting == key).all():
            return self._slots, self._overlap
        # While other affinities wait for a worker, no more come to this one.
        is_serving, (barred_from, barred) = self._are_able & (workers.affinity == key), halves.barred(state)
        is_serving[barred.compress(barred_from == job)] = False
        slots = float(workers.slots @ is_serving)
        if not slots or np.isin(waiting, workers.affinity).all():
            raise _CannotTell("it depends on when workers load its affinity")
        return slots, self._overlap * (jobs.affinity == key)

    def _dealing(self, slots: float, share: Array) -> tuple[float, float, float]:
        """On these slots, with this share of each job: its time, that of its own part, and the error."""
        state, jobs, job = self._state, self._state.jobs, self._job
        if not slots:
            raise _CannotTell("no slot is offered for its queued rollouts")
        each_s = np.maximum(self._mean_s, self._least_s()) * jobs.copies * share / self._together
        is_own = jobs.owner == jobs.owner[job]
        work_s = each_s * np.where(is_own, _taken_first(state, job, self._queued, share > 0), self._queued)
        # Jobs under a limit that this one is not under take only what the limit gives them.
        is_limited = (jobs.limits[:, 0] > 0) & (jobs.limits[:, 0] != jobs.limits[job, 0])
        caps = np.where(is_limited | jobs.is_out, jobs.busy, np.minimum(jobs.max_running, jobs.window))
        dealt_s, span_s = math.inf, float(work_s[job] / min(max(caps[job], 1), slots))
        for _ in range(6):  # owners share the slots equally, and each round of this comes closer
            done_s = np.minimum(work_s, np.where(caps, dealt_s, 0) * caps)
            by_owner = np.bincount(jobs.owner, done_s)
            dealt_s = max(float(np.minimum(by_owner, by_owner[jobs.owner[job]]).sum() / slots), span_s)
        done_s = done_s * is_own / max(done_s @ is_own, 1e-9)
        error = math.hypot(
            np.linalg.norm(done_s * self._error), self._guess_error * (done_s @ self._is_guess)
        )
        return dealt_s, max(span_s, dealt_s * float(done_s[job])), dealt_s * error

    def _least_s(self) -> float:
        """A slot's time for a very brief draw. Those are held back by the round trip of their grants."""
        state, draws = self._state, self._state.draws
        if self._mean_s[self._job] > pace.lead_s(state):
            return 0
        rows = where((draws.job == self._job) & draws.is_busy)
        held_s = max(
            1.5 * float(np.median(self._now - draws.at[rows])) if len(rows) else 0, pace.beat_s(state)
        )
        held = max(int(state.workers.target @ self._are_able), 1)
        return float(min(held_s, 10 * pace.lead_s(state)) * self._slots / held)


def running(state: State, job: int, shard: int) -> list[RunningRollout]:
    draws, per_shard = state.draws, state.jobs.per_shard.item(job)
    rows = where((draws.job == job) & (draws.phase == OPEN) & (draws.told == Happened.STARTED.value))
    rows = rows[draws.rollout[rows] // per_shard == shard]
    return [
        RunningRollout(
            draws.rollout.item(row) % per_shard,
            state.workers.info[draws.worker[row]].name,
            draws.draw.item(row),
            round(draws.age.item(row), 3),
        )
        for row in rows[draws.rollout[rows].argsort(kind="stable")].tolist()
    ]
