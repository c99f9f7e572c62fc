"""Grants rollouts to the workers that have room. Which rollout goes to which of them is random."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from clippool.scheduler import copies, decks, ending, halves, limits, loads, piles, placing, retries, runs
from clippool.scheduler.columns import NO_ROWS, Array, distinct, grouped, ranks, totals, where
from clippool.scheduler.shares import Shares, apportion
from clippool.scheduler.state import State
from clippool.scheduler.stretch import BEHIND_S
from clippool.scheduler.tables import ACTIVE, OPEN, QUEUED
from clippool.wire.fleet import MAX_SEATS
from clippool.wire.work import MAX_BEAT_S

MAX_GRANTS = 16_000  # of a turn
MISSED_S = 2.5 * MAX_BEAT_S  # a worker that has been silent for longer gets no grants
FAR_SLOWER = 10  # times. Waiting for such a worker would stall a job
OUTLASTING = 2  # times a slow worker's draw, for which a job's queue must last if it is to help
USUAL, SOON, FIRST = range(
    3
)  # urgencies: the second is a rerun's or a small job's, and the third by priority


def are_present(state: State) -> Array:
    """By worker: whether a grant would reach it."""
    workers = state.workers
    flags: Array = (
        workers.is_linked & (workers.listened_s > state.listened_s - MISSED_S) & (workers.slots > 0)
    )
    return flags


def are_sound(state: State) -> Array:
    """By worker: whether it may be given draws that count."""
    flags: Array = are_present(state) & (state.workers.slowness == 1) & ~state.workers.is_failing
    return flags


def sound_workers(state: State) -> Array:
    """By job: how many may run it."""
    return placing.count_able(state, are_sound(state))


def able_workers(state: State) -> Array:
    """By job: how many may run some of it, with the slow ones, which run what no other may."""
    return _by_job(state, are_present(state) & ~state.workers.is_failing)


def _by_job(state: State, by_worker: Array) -> Array:
    matrix = state.eligibility.matrix
    counts: Array = totals(state.workers.kind, by_worker, len(matrix)) @ matrix
    return counts.take(state.jobs.audience)


class Dealer:
    def __init__(self, state: State) -> None:
        self._state, self.shares = state, Shares(state)
        self.supply = NO_ROWS  # by job: what it could still be granted after the last deal
        self.demand = NO_ROWS  # and if it named no limits
        self._reruns, self._budget = NO_ROWS, 0

    def deal(self, now: float) -> None:
        state, jobs, workers = self._state, self._state.jobs, self._state.workers
        if (are_stuck := state.journal.are_stuck(now) | jobs.is_over_budget).any():
            self._withdraw(are_stuck, now)
        if state.runs.count:
            has_slow = (workers.slowness > 1).any()
            runs.tend(state, sound_workers(state) > 0 if has_slow else np.zeros(jobs.capacity, bool), now)
        self._reruns = retries.due_reruns(state, now)
        halves.review(state, are_sound(state), now)
        waiting = self._waiting(jobs.undealt - jobs.kept_back, now)
        self.supply = self.demand = np.maximum(np.minimum(waiting, limits.own_room(state)), 0)
        self.supply *= ~(are_stuck | jobs.is_out) & (jobs.rests_until <= now)
        if state.limits.count:
            self.supply = np.minimum(self.demand, limits.room(state))
            self.demand = np.maximum(self.demand, jobs.is_out & (jobs.left > 0) & (jobs.busy == 0))  # a trial
        self._budget = int(MAX_GRANTS * (BEHIND_S / max(state.lag_s, BEHIND_S)) ** 2) + 1
        if self.supply.any():
            may_wait = (state.lag_s <= BEHIND_S) & (workers.failing_since == np.inf)  # or they may all fail
            may_wait &= ~workers.is_cold
            target = np.where(may_wait, workers.target, workers.slots)
            target = runs.targets(state, target) if state.has_shard_workers else target
            left: Array | int = 0
            if has_slow := (is_slow := workers.slowness > 1).any():  # they run the jobs that no other may
                room = np.maximum(workers.slots - workers.busy, 0)
                room *= is_slow & ~workers.is_failing & are_present(state)
                left = _by_job(state, room) * ((self.supply > 0) & (sound_workers(state) == 0))
            self.fill(np.maximum(target - workers.busy, 0) * are_sound(state), self.supply > 0, now, left)
            if has_slow:
                if np.any(left):
                    self.fill(room, np.greater(left, 0), now)
                if (helps := is_slow & (workers.slowness <= FAR_SLOWER)).any():  # and those that outlast them
                    room = np.maximum(workers.slots - workers.busy, 0) * (helps & ~workers.is_failing)
                    least = OUTLASTING * workers.slowness[helps].max() * (workers.slots @ are_sound(state))
                    if (
                        are_long := (self.supply > 0)
                        & (
                            jobs.undealt - jobs.kept_back
                            > least * jobs.shard_cards ** workers.runs_shards[helps].any()
                        )
                    ).any():
                        self.fill(room * workers.is_linked, are_long, now)

    def _waiting(self, fresh: Array, now: float) -> Array:
        """By job: the grants that it wants, with so many from its deck."""
        state = self._state
        waiting = np.bincount(state.draws.job.take(self._reruns), minlength=state.jobs.capacity)
        waiting += fresh * state.jobs.copies
        return waiting + copies.wanted(state, now) if state.families.count else waiting

    def fill(self, room: Array, are_wanted: Array, now: float, later: Array | int = 0) -> None:
        """Deal the wanted jobs to so many seats of each worker.

        `later` is by job: the seats that the next call has for it, for which it keeps its share of a limit.
        """
        state, jobs, takers = self._state, self._state.jobs, where(room)
        takers = takers.compress(~state.workers.is_switching.take(takers))
        takers = takers.compress(state.workers.heard_at.take(takers) > now - MISSED_S - state.lag_s)
        barred_from, barred = halves.barred(state)
        if len(barred):  # copies are dealt best to all workers at once
            is_dealt = are_wanted & (jobs.undealt > jobs.kept_back)
            is_dealt[state.draws.job.take(self._reruns)] = True
            barred_from, barred = (one.compress(is_dealt.take(barred_from)) for one in (barred_from, barred))
        pools = [
            (own, may_run, np.minimum(room[own], self._most_grants(own)))
            for own, may_run in self._pools(takers, are_wanted, barred)
        ]
        withheld: Array | int = 0
        if state.limits.count and pools:
            reach = later + sum(may_run * seats.sum() for _, may_run, seats in pools)
            withheld = self.supply - limits.share_out(state, np.minimum(self.supply, reach))
            withheld *= state.jobs.limits[:, 0] > 0
        for own, may_run, seats in pools:
            supply = np.maximum(self.supply - withheld, 0) * may_run  # a shard may have taken more
            if is_by_shard := state.workers.runs_shards.item(own[0]):
                self._reruns = runs.gather(state, self._reruns, may_run)
                supply = np.minimum(
                    supply, self._waiting(-((jobs.kept_back - jobs.undealt) // jobs.shard_cards), now)
                )
            if len(closed := barred_from.compress(barred == own[0])) or state.has_split_jobs:
                supply = np.minimum(supply, piles.waiting(state, own[0], self._reruns, now, closed))
            if state.has_preempting_jobs:
                supply = self._less_preempted(supply)
            if count := int(min(supply.sum(), seats.sum(), self._budget)):
                served, counts, are_small = self.shares.split(supply, count)
                self._budget -= (count := int(counts.sum()))
                self._grant(served, counts, are_small, self._spread(own, seats, count), now)
            if is_by_shard:
                self.supply = np.minimum(self.supply, self._waiting(jobs.undealt - jobs.kept_back, now))

    def _less_preempted(self, supply: Array) -> Array:
        """A job has no turn in the rounds while it could only be granted draws that would be stopped."""
        jobs = self._state.jobs
        urgent = where(jobs.preempts & (supply > 0))
        highest = np.full(len(self._state.eligibility.owners) + 1, np.iinfo(np.intp).min)
        np.maximum.at(highest, jobs.owner.take(urgent), jobs.priority.take(urgent))
        left: Array = supply * (jobs.priority >= highest.take(jobs.owner))
        return left

    def _pools(self, takers: Array, are_wanted: Array, barred: Array) -> Iterator[tuple[Array, Array]]:
        """Workers that may run the same wanted jobs, and those jobs. Those with least choice come first.

        One that is `barred` from a job is alone in its pool, and comes last.
        """
        state, unfit = self._state, self._state.strikes.unfit
        kinds, audiences, matrix = state.workers.kind, state.jobs.audience, state.eligibility.matrix
        wanted = np.bincount(audiences, are_wanted, matrix.shape[1]) > 0
        pools = defaultdict[tuple[bytes, frozenset[int], bool, int], list[Array]](list)
        by_shard = state.workers.runs_shards
        is_placing = state.has_split_jobs or state.has_affinities
        if unfit or len(barred):
            is_odd, alone = np.isin(takers, [*unfit, *barred.tolist()]), set(barred.tolist())
            for worker in takers[is_odd].tolist():
                choice = (matrix[kinds[worker]] & wanted).tobytes(), unfit.get(worker, frozenset())
                pools[*choice, by_shard[worker], worker * (worker in alone)].append(np.array([worker]))
            takers = takers[~is_odd]
        for kind in distinct(own := kinds.take(takers)).tolist():
            alike = takers.compress(own == kind)
            pools[(matrix[kind] & wanted).tobytes(), frozenset(), by_shard[alike[0]], 0].append(alike)
        for pool in sorted(
            pools, key=lambda pool: (pool[3] > 0, pool[0].count(1), -len(pool[1]), not pool[2])
        ):
            may_run = np.frombuffer(pool[0], bool).take(audiences) & are_wanted
            may_run[list(pool[1])] = False
            own = np.concatenate(pools[pool])
            yield from placing.cut_pool(state, own, may_run) if is_placing else [(own, may_run)]

    def _most_grants(self, workers: Array) -> Array:
        """Ends that await their receipts hold seats too, but only a large range can run out."""
        state = self._state
        most: Array = np.minimum(np.maximum(state.workers.allowance.take(workers), 0), MAX_SEATS // 2).astype(
            np.intp
        )
        if len(large := where(state.seats.size[workers] > MAX_SEATS // 4)):
            held = np.bincount(state.draws.worker, minlength=state.workers.capacity)
            most[large] = (MAX_SEATS - held[workers[large]]).clip(0, most[large])
        return most

    def _spread(self, workers: Array, seats: Array, count: int) -> Array:
        """A worker for each of so many grants, in random order. Idle slots are filled before spare seats."""
        state, given = self._state, seats
        if count < seats.sum():
            idle = (state.workers.slots[workers] - state.workers.busy[workers]).clip(0, seats)
            if count <= idle.sum():
                given = apportion(idle, count, state.random.random())
            else:
                given = idle + apportion(seats - idle, count - int(idle.sum()), state.random.random())
        return state.random.permutation(workers.repeat(given))

    def _grant(self, served: Array, counts: Array, are_small: Array, worker: Array, now: float) -> None:
        """A job's reruns go first, then its copies, and then its deck."""
        state, draws, jobs = self._state, self._state.draws, self._state.jobs
        self.supply[served] -= counts
        is_by_shard = len(worker) > 0 and state.workers.runs_shards.item(worker[0])
        has_copies = state.families.count or (jobs.copies.take(served) > 1).any()
        # A job that is served while a more urgent one waits has had its turn in a round, and is not passed.
        is_first = self.are_passing()
        is_first |= np.bincount(jobs.owner, is_first & (self.supply > 0)).take(jobs.owner) > 0
        is_soon = are_small | (jobs.limits[served, 0] > 0)
        urgency = np.where(is_first.take(served), FIRST, is_soon * SOON).repeat(counts)
        job = served.repeat(counts)
        rank, rows = ranks(job), np.zeros(len(job), np.intp)
        if len(self._reruns):
            rank, is_kept = self._take_reruns(job, rank, worker, rows, now)
            urgency = np.maximum(urgency, SOON * (rank < 0))
            job, rank, rows, worker, urgency = (one[is_kept] for one in (job, rank, rows, worker, urgency))
        if has_copies:
            spread, at = copies.Spread(state, are_sound(state)), where(rank >= 0)
            family, rank[at] = copies.place(state, job[at], worker[at], spread, is_by_shard, now)
            rows[at[family > 0]] = copies.join(state, family[family > 0])
            urgency[at[family > 0]] = np.maximum(urgency[at[family > 0]], SOON)
            is_kept = (rows > 0) | (rank >= 0)
            job, rank, rows, worker, urgency = (one[is_kept] for one in (job, rank, rows, worker, urgency))
        fresh = where(rank >= 0)
        if state.has_split_jobs and len(fresh):
            is_kept = np.ones(len(job), bool)
            is_kept[fresh] = piles.lay_out(state, worker[0], job.take(fresh))
            job, rank, rows, worker, urgency = (one[is_kept] for one in (job, rank, rows, worker, urgency))
            fresh = where(rank >= 0)
        if is_by_shard and (jobs.per_shard.take(served) > 1).any():
            rows[fresh] = runs.from_decks(state, job.take(fresh))
            rows, worker, urgency = (one.compress(rows) for one in (rows, worker, urgency))
        else:
            new = rows[fresh] = draws.add(len(fresh))
            draws.job[new] = own = job.take(fresh)
            draws.rollout[new], draws.group[new] = decks.take(state, own, rank.take(fresh))
        if len(rows) and not (is_kept := halves.admit(state, rows, worker, are_sound(state), now)).all():
            self._put_back(rows.compress(~is_kept))
            rows, worker, urgency = (one.compress(is_kept) for one in (rows, worker, urgency))
        if not len(rows):
            return
        if has_copies and is_by_shard:
            followers = copies.follow(state, rows, worker, now)
        begun = runs.assign(state, rows, worker) if state.has_shard_workers else NO_ROWS
        draws.urgency[rows] = urgency
        state.grant(rows, worker, now)
        np.subtract.at(state.workers.allowance, worker, 1.0)
        if state.has_affinities:
            loads.note_grants(state, rows, now)
        if has_copies and is_by_shard:
            state.grant(*followers, now)
        if len(begun):
            rows = np.concatenate([rows, runs.extend(state, begun, now)])
        if has_copies:
            copies.replicate(state, rows, spread)

    def _put_back(self, rows: Array) -> None:
        """These draws wait for other workers, as reruns do."""
        self._state.draws.phase[rows], self._reruns = QUEUED, np.append(self._reruns, rows)
        self._state.draws.queued.add(rows)
        np.add.at(self.supply, self._state.draws.job.take(rows), 1)

    def _take_reruns(
        self, job: Array, rank: Array, worker: Array, rows: Array, now: float
    ) -> tuple[Array, Array]:
        """Fills in the `rows` of reruns. Returns the others' ranks in their decks, and which grants stand."""
        state, is_served = self._state, np.zeros(self._state.jobs.capacity, bool)
        is_served[job] = True
        queued = state.draws.job.take(self._reruns)
        at = where(is_served.take(queued))
        if state.has_split_jobs and len(worker):
            groups = state.draws.group.take(self._reruns.take(at))
            at = at.compress(placing.meet_needs(state, worker[0], queued.take(at), groups))
        if len(worker) and worker.min() == worker.max():  # as a barred worker's pool is
            at = at.compress(halves.may_take(state, self._reruns.take(at), worker[0]))
        at = grouped(at, queued.take(at))
        queued = queued.take(at)
        first = queued.searchsorted(job)
        reruns = queued.searchsorted(job, "right") - first
        again, is_kept = where(rank < reruns), np.ones(len(job), bool)
        if len(again):
            rows[again] = self._reruns[taken := at[first[again] + rank[again]]]
            self._reruns = np.delete(self._reruns, taken)
            has_others = placing.have_others(state, rows[again], worker[again], are_sound(state))
            has_others &= ~halves.are_kept_back(state, rows[again])
            is_kept[again] = retries.may_run_on(state, rows[again], worker[again], has_others, now)
            # Only the workers of a later pool may be allowed it.
            passed = again[~is_kept[again]]
            self._reruns = np.append(self._reruns, rows[passed])
            np.add.at(self.supply, job[passed], 1)
        return rank - reruns, is_kept

    def are_passing(self) -> Array:
        """By job: whether its owner has a busy job of lower priority."""
        jobs = self._state.jobs
        if jobs.priority.min() == jobs.priority.max():
            return np.zeros(jobs.capacity, bool)
        busy = where((jobs.busy > 0) & (jobs.stage == ACTIVE))
        lowest = np.full(len(self._state.eligibility.owners) + 1, np.iinfo(np.intp).max)
        np.minimum.at(lowest, jobs.owner[busy], jobs.priority[busy])
        flags: Array = jobs.priority > lowest[jobs.owner]
        return flags

    def pass_waiting(self, waiting: Array, now: float) -> None:
        """An urgent job gets the next free slot: it is dealt seats beside its owner's less urgent grants."""
        state, draws, jobs = self._state, self._state.draws, self._state.jobs
        urgent = where((self.supply > 0) & self.are_passing())
        if len(urgent):
            highest = np.full(len(state.eligibility.owners) + 1, np.iinfo(np.intp).min)
            np.maximum.at(highest, jobs.owner[urgent], jobs.priority[urgent])
            job, workers = draws.job[waiting], state.workers
            passed = totals(
                draws.worker[waiting], jobs.priority[job] < highest[jobs.owner[job]], workers.capacity
            )
            room = (workers.target - workers.busy + passed).clip(0, passed) * are_sound(state)
            self.fill(room, (self.supply > 0) & (jobs.priority == highest[jobs.owner]), now)

    def _withdraw(self, are_stuck: Array, now: float) -> None:
        """Of jobs that cannot save, or whose budgets are spent. These grants were never sent."""
        state, draws, rows = self._state, self._state.draws, self._state.unsent()
        rows = rows[are_stuck[draws.job[rows]] & (draws.phase[rows] == OPEN)]
        rows = rows[~state.runs.has_begun[draws.run[rows]]]  # or its generator would have to be replayed
        state.runs.is_broken[draws.run[rows[draws.run[rows] > 0]]] = True
        ending.deny(state, rows, now)
