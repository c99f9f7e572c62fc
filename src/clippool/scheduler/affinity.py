"""Chooses the affinity that each worker holds. It is dealt only the jobs that have that one, or none.

A *claim* is the jobs of one affinity. A worker *serves* its claim while that has work for it. One that does
not is *free*, and takes the claim that comes first by the rules of `shares`, among those that are *worth* a
load: a claim that lacks a server, or one that has loaded somewhere and whose queue will outlast the load.
 No worker runs over half of a
job, as `halves` says, so a new claim wants two servers, and a sweep loads each checkpoint twice. A claim is
*owed* its second half once a worker is barred from it. If nobody serves it then, it comes before other
owners' claims. Otherwise an owner whose share is one worker would begin all its jobs, and finish none.
Workers of one zone may break together, so the second comes from another if it can.

A worker leaves a claim that it serves only for one that is worth a load, and that

- has a higher priority, and the same owner;
- has an owner who holds fewer slots, even after the move;
- lacks a server, and has no lower priority, while its own claim has two others. One other is enough if
  that claim has nobody, and is owed or much smaller;
- or has an owner who holds nothing. Then they take turns.

In the last two cases it first stays for `TENURE` loads. Two models may not fit in its memory, so a worker is
*switching*, and is dealt nothing, until its draws have ended.
"""

import numpy as np

from clippool.scheduler import halves, loads, piles, placing
from clippool.scheduler.columns import Array, are_first, distinct, totals, where
from clippool.scheduler.dealing import MISSED_S, are_present, sound_workers
from clippool.scheduler.shares import SMALLER
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE

TENURE, MIN_TURN_S = 10, 30.0
GRACE_S = 3.0  # an idle worker waits for a claim that is held up for so long, and for a load's time
ARRIVING_S, MAX_ARRIVING_S = 1.0, 10.0  # no claim is shared while more may be on their way, as in a sweep
MAX_MOVES = 256  # of each sort, in one plan
PAUSE_S_PER_MOVE = 1e-3


class _View:
    """The claims as workers of one kind see them. The last place of each array is for no claim."""

    def __init__(self, plan: "_Plan", workers: Array, waiting: Array, supply: Array) -> None:
        jobs, own, size = plan.state.jobs, plan.jobs, len(plan.keys) + 1
        self.workers, self.waiting = workers, totals(plan.claim, waiting.take(own), size)
        self.is_ready = totals(plan.claim, supply.take(own), size) > 0
        self._plan, self._supply = plan, supply.take(own)
        at = where(waiting.take(own))
        at, self.head = at.compress(are_first(plan.claim.take(at))), np.zeros(size, np.intp)
        self.head[plan.claim.take(at)] = own.take(at)
        self.owner, self.priority = jobs.owner.take(self.head), jobs.priority.take(self.head)
        self.accepted_ms, self.copies = jobs.accepted_ms.take(self.head), jobs.copies.take(self.head)
        self.servers = np.maximum(
            self.copies, 1 + (totals(plan.claim, plan.need_two & (waiting.take(own) > 0), size) > 0)
        )
        job, self._barred, most = (one.compress(np.isin(plan.bars[1], workers)) for one in plan.bars)
        self._claim = plan.keys.searchsorted(jobs.affinity.take(job))
        self._withheld = np.maximum(waiting.take(job) - most, 0)
        most = totals(plan.claim, np.minimum(jobs.busy + waiting, jobs.max_running).take(own), size)
        self.wanted = most  # slots
        slots, zone = (
            plan.state.workers.slots.take(workers),
            np.unique(plan.state.workers.zone.take(workers), return_inverse=True)[1],
        )
        self.has_other_zones, near = (
            np.zeros(plan.state.workers.capacity, bool),
            np.bincount(zone, slots).take(zone),
        )
        self.has_other_zones[workers] = halves.FAR_SMALLER * (slots.sum() - near) >= near
        self.most_running = totals(plan.claim, jobs.max_running.take(own) * (waiting.take(own) > 0), size)
        self.left = self.waiting + totals(plan.claim, jobs.busy.take(own), size)

    def has_work_for(self, worker: int) -> Array:
        """By claim."""
        withheld = totals(self._claim, self._withheld * (self._barred == worker), len(self.waiting))
        flags: Array = self.waiting > withheld
        return flags

    def have_work(self, claims: Array) -> Array:
        """By worker. Each is given a claim."""
        withheld = totals(
            self._barred, self._withheld * (claims.take(self._barred) == self._claim), len(claims)
        )
        flags: Array = self.waiting.take(claims) > withheld
        return flags

    def are_ready_without(self, unfit: frozenset[int]) -> Array:
        """For a worker that fails these jobs."""
        plan = self._plan
        return totals(plan.claim, self._supply * ~np.isin(plan.jobs, list(unfit)), len(plan.keys) + 1) > 0


class _Plan:
    def __init__(self, state: State, own: Array, supply: Array, now: float) -> None:
        self.state, self._now, jobs, workers = state, now, state.jobs, state.workers
        self.jobs = own = own.take(
            np.lexsort((jobs.accepted_ms[own], -jobs.priority[own], jobs.affinity[own]))
        )
        is_first = are_first(jobs.affinity.take(own))
        self.keys, self.claim = jobs.affinity.take(own).compress(is_first), is_first.cumsum() - 1
        size, self._held = len(self.keys) + 1, placing.places_in(self.keys, workers.affinity)
        ages_s = now - (jobs.ends_at - jobs.deadline_s).take(own)
        self._may_share = (
            totals(self.claim, (ages_s > MAX_ARRIVING_S) | (ages_s.min() > ARRIVING_S), size) > 0
        )
        self._sizes = totals(self.claim, jobs.size.take(own), size)
        self.need_two, self.bars = (
            halves.need_two(state, own) & (sound_workers(state).take(own) > 1),
            self._bars(),
        )
        self._is_owed = (
            np.bincount(self.keys.searchsorted(jobs.affinity.take(self.bars[0])), minlength=size) > 0
        )
        self._stayed_s = np.where(workers.is_cold, 0, now - workers.warm_at)
        self._turn_s = max(TENURE * (state.load_s + state.draw_s), MIN_TURN_S)
        self._views, self._serves = self._look(supply), np.zeros(workers.capacity, bool)
        owners, is_plain = len(state.eligibility.owners) + 1, (jobs.affinity == 0) & (jobs.stage == ACTIVE)
        self._holds = totals(jobs.owner, jobs.busy * is_plain, owners)
        for view in self._views:
            self._find_servers(view)
        counts = self._serves & (workers.allowance == np.inf)  # a hasty worker must have others beside it
        for worker, unfit in state.strikes.unfit.items():  # and so must one that fails a job of its claim
            counts[worker] &= not (jobs.affinity[list(unfit)] == workers.affinity[worker]).any()
        self._counts = counts
        self._servers, self._slots = (
            totals(self._held, one, size) for one in (counts, counts * workers.slots)
        )
        loading_s = (state.load_s - (now - workers.cold_at).clip(0)).clip(0) * workers.is_cold
        self._loading_s = np.full(size, state.load_s)  # until the first of its servers is warm
        np.minimum.at(self._loading_s, self._held[counts], loading_s[counts])
        has_loaded = (
            totals(self._held, (workers.key > 0) & ~(workers.is_cold & workers.loads_first), size) > 0
        )
        self._has_loaded = has_loaded | (totals(self.claim, jobs.sound_rollout.take(own) >= 0, size) > 0)
        self._is_behind = ~self._has_loaded & (
            totals(self.claim, loads.are_behind(state, own, now), size) > 0
        )
        own = np.concatenate([where(self._serves), self.bars[1]])
        claims = np.append(
            self._held.compress(self._serves), self.keys.searchsorted(jobs.affinity.take(self.bars[0]))
        )
        self._zones = np.array(
            [np.full(size, ~np.uint64(0)), np.zeros(size, np.uint64)]
        )  # the least and the most
        np.minimum.at(self._zones[0], claims, workers.zone.take(own))
        np.maximum.at(self._zones[1], claims, workers.zone.take(own))
        self._plain = where(is_plain & (supply > 0))
        self._plain_holds = totals(jobs.owner, jobs.busy * is_plain, owners)
        self.moves = self._spared = 0

    def _bars(self) -> tuple[Array, Array, Array]:
        """Jobs, workers that are barred from some lot of each, and the grants that those could still get."""
        state, (job, worker) = self.state, halves.barred(self.state)
        job, worker = (one.compress(state.jobs.affinity.take(job)) for one in (job, worker))
        most = np.zeros(len(job), np.intp)
        for one in distinct(worker.compress(state.jobs.is_split.take(job))).tolist():
            own = job.compress(worker == one)
            most[worker == one] = piles.waiting(state, one, state.draws.queued.peek(), self._now, own).take(
                own
            )
        return job, worker, most

    def _look(self, supply: Array) -> list[_View]:
        """A slow worker takes only what no sound one may."""
        state, draws, jobs, workers = self.state, self.state.draws, self.state.jobs, self.state.workers
        queued, views = draws.queued.peek(), []
        able, reruns = (
            where(are_present(state) & ~workers.is_failing & ~workers.is_summoned),
            np.bincount(draws.job[queued], minlength=jobs.capacity),
        )
        reruns += jobs.kept_back > 0
        sorts = 2 * workers.kind.take(able) + (workers.slowness.take(able) > 1)
        for sort in distinct(sorts).tolist():
            own = able.compress(sorts == sort)
            cards = jobs.shard_cards ** workers.runs_shards.item(own[0])
            waiting = np.maximum(reruns - (jobs.kept_back - jobs.undealt) // cards, supply)
            if state.has_split_jobs:
                waiting = np.minimum(waiting, piles.waiting(state, own[0], queued, self._now))
            waiting *= state.eligibility.matrix[sort // 2].take(jobs.audience)
            waiting *= ~jobs.is_out | (jobs.sound_rollout >= 0)  # nobody waits for one that never worked
            waiting *= sound_workers(state) == 0 if sort % 2 else True
            views.append(_View(self, own, waiting, np.minimum(supply, waiting)))
        return sorted(views, key=lambda view: np.count_nonzero(view.waiting))

    def _find_servers(self, view: _View) -> None:
        state, workers, own, now = self.state, self.state.workers, view.workers, self._now
        held = self._held.take(own)
        has_work = view.have_work(self._held).take(own)
        workers.fed_at[own.compress(has_work & ((workers.busy.take(own) > 0) | view.is_ready.take(held)))] = (
            now
        )
        has_work &= now < workers.fed_at.take(own) + state.load_s + GRACE_S
        self._serves[own] = has_work & (workers.leaves_for.take(own) == 0)
        for worker, jobs in state.strikes.unfit.items():
            if worker in own and view.head[claim := self._held[worker]] in jobs:
                self._serves[worker] &= view.are_ready_without(jobs)[claim]
        # One that has just come for a second half must not be sent away as more than its owner's share.
        is_lent = self._is_owed.take(held) & (self._stayed_s.take(own) < self._turn_s)
        np.add.at(
            self._holds, view.owner.take(held), workers.slots.take(own) * (self._serves.take(own) & ~is_lent)
        )

    def _are_too_near(self, view: _View, worker: Array | int, claim: Array | int) -> Array:
        """Whether only that worker's zone has run that claim, while other zones could check it."""
        zone = self.state.workers.zone[worker]
        is_alone = (self._zones[0, claim] == zone) & (self._zones[1, claim] == zone)
        flags: Array = is_alone & view.has_other_zones[worker] & (self._held[worker] != claim)
        return flags

    def _are_worth(self, view: _View, idle_s: float = 0) -> Array:
        """By claim. A guess may be wrong, so one that has been idle for a load's time joins any queue."""
        state, slots = self.state, self._slots
        lasts_s = self._loading_s + state.draw_s * (view.left - slots) / np.maximum(slots, 1)
        is_queued = self._may_share & (view.wanted > slots) & (lasts_s + idle_s >= state.load_s)
        lacks_servers = self._servers < np.where(self._is_behind, 1, view.servers)
        flags: Array = view.is_ready & (lacks_servers | is_queued & self._has_loaded)
        return flags

    def _first(self, view: _View, own: Array, is_free: bool) -> int:
        """Of these claims. A worker that must leave another for it goes first to one that has nobody."""
        if not self._is_behind.take(own).all():
            own = own.compress(~self._is_behind.take(own))
        if is_free and (is_owed := self._is_owed & (self._servers == 0)).take(own).any():
            highest = np.full(len(self._holds), np.iinfo(np.intp).min)
            np.maximum.at(highest, view.owner.take(own), view.priority.take(own))
            if len(owed := own.compress((is_owed & (view.priority == highest.take(view.owner))).take(own))):
                return int(owed[view.accepted_ms.take(owed).argmin()])
        holds = self._holds.take(view.owner.take(own))
        own = own.compress(holds == holds.min())
        own = own.compress(view.owner.take(own) == view.owner[own[view.accepted_ms.take(own).argmin()]])
        own = own.compress(view.priority.take(own) == view.priority.take(own).max())
        unserved = own.compress((self._servers < view.copies).take(own))
        if is_free or not len(unserved):
            lacking = own.compress((self._servers < view.servers).take(own))
            # Where one server fills `max_running`, a second is of more use once the first has its half.
            helped = lacking.compress((self._slots < view.most_running).take(lacking))
            unserved = helped if len(helped) else lacking
        if not len(unserved):
            return int(own[(view.left.take(own) / self._slots.take(own)).argmax()])
        oldest = unserved[view.accepted_ms.take(unserved).argmin()]
        smallest = unserved[self._sizes.take(unserved).argmin()]
        return int(smallest if SMALLER * self._sizes[smallest] <= self._sizes[oldest] else oldest)

    def place(self) -> None:
        """Idle workers choose first, so that no claim waits for another's draws to end."""
        workers = self.state.workers
        workers.is_placed[:] = self._serves
        for is_idle in True, False:
            for view in self._views:
                own = view.workers.compress(~self._serves.take(view.workers))
                self._place_free(view, own.compress((workers.busy.take(own) == 0) == is_idle))
        for view in self._views:
            self._move_servers(view)

    def _place_free(self, view: _View, own: Array) -> None:
        state, workers, now = self.state, self.state.workers, self._now
        if now < state.began_at + MISSED_S:  # the workers and jobs of an earlier leader may be on their way
            own = own.compress(workers.affinity.take(own) == 0)
        own = own.compress(~workers.is_pinned.take(own) & (workers.shuns_until.take(own) < now))
        idle_s = (now - np.maximum(workers.fed_at, workers.joined_at).take(own)) * (
            workers.busy.take(own) == 0
        )
        keys = -idle_s, workers.busy.take(own), workers.leaves_for.take(own) == 0
        order = np.lexsort(keys)[:MAX_MOVES]
        for worker, waited_s in zip(own[order].tolist(), idle_s[order].tolist(), strict=True):
            is_worth = self._are_worth(view, waited_s)
            if bound := workers.leaves_for[worker]:
                if (is_worth & view.has_work_for(worker))[placing.places_in(self.keys, bound).item()]:
                    self._send(view, worker, placing.places_in(self.keys, bound).item())
                else:
                    workers.leaves_for[worker] = 0
                continue
            if not is_worth.any():
                return
            is_worth &= view.has_work_for(worker) & ~self._are_too_near(
                view, worker, np.arange(len(is_worth))
            )
            if unfit := state.strikes.unfit.get(worker):
                is_worth &= ~np.isin(view.head, list(unfit))
            if is_worth.any():
                claim = self._first(view, where(is_worth), is_free=True)
                if not self._is_spared(view, worker, claim):
                    self._send(view, worker, claim)

    def _is_spared(self, view: _View, worker: int, claim: int) -> bool:
        """A worker is not set aside for a switch while its free slots are due to a job with no affinity."""
        jobs, workers, owner = self.state.jobs, self.state.workers, view.owner[claim]
        if not (len(own := self._plain) and workers.busy[worker] and workers.affinity[worker]):
            return False
        own = own[self.state.eligibility.matrix[workers.kind[worker], jobs.audience[own]]]
        owners = jobs.owner[own[(jobs.owner[own] != owner) | (jobs.priority[own] >= view.priority[claim])]]
        holds = np.where(owners == owner, self._plain_holds[owners], self._holds[owners])
        if self._held[worker] == claim or not len(owners):
            return False
        if holds.min() + self._spared >= self._holds[owner] - self._plain_holds[owner] * (owner in owners):
            return False
        self._spared += workers.slots[worker]
        return True

    def _move_servers(self, view: _View) -> None:
        if self._now < self.state.began_at + MISSED_S:
            return
        is_open = np.ones(len(self._holds), bool)  # by owner
        for _ in range(MAX_MOVES):
            if not len(own := where(self._are_worth(view) & is_open.take(view.owner))):
                return
            if not (worker := self._donor(view, claim := self._first(view, own, is_free=False))):
                is_open[view.owner[claim]] = False
                continue
            held, slots = self._held[worker], self.state.workers.slots[worker]
            self._serves[worker], self.state.workers.leaves_for[worker] = False, self.keys[claim]
            self._holds[view.owner[held]] -= slots
            self._slots[held] -= slots
            self._servers[held] -= 1
            self._send(view, worker, claim)

    def _donor(self, view: _View, claim: int) -> int:
        """The server that should leave for that claim, or 0."""
        state, workers = self.state, self.state.workers
        own = view.workers.compress(
            self._serves.take(view.workers) & (self._held.take(view.workers) != claim)
        )
        own = own.compress(~workers.is_pinned.take(own) & ~self._is_behind[claim])
        own = own.compress((self._counts & view.have_work(np.full(workers.capacity, claim))).take(own))
        own = own.compress(~self._are_too_near(view, own, claim))
        held, slots, holds = self._held.take(own), workers.slots.take(own), self._holds[view.owner[claim]]
        is_same, lead = view.owner.take(held) == view.owner[claim], view.priority[claim] - view.priority[held]
        stayed_s = self._stayed_s.take(own)
        is_pressing = self._is_owed[claim] | (SMALLER * view.left[claim] <= view.left.take(held))
        kept = np.maximum(view.copies.take(held), 2 - (is_pressing & (self._servers[claim] == 0)))
        is_spare = (self._servers.take(held) > kept) & (stayed_s > TENURE * state.load_s)
        is_spare &= (lead == 0) & (self._servers[claim] < min(view.servers[claim], 2))
        is_unfair = self._holds.take(view.owner.take(held)) - slots >= holds + slots
        is_unfair |= (holds == 0) & (stayed_s > self._turn_s)
        if not len(at := where(np.where(is_same, (lead > 0) | is_spare, is_unfair))):
            return 0
        return int(own[at[np.lexsort((workers.busy[own[at]], -self._servers[held[at]], -lead[at]))[0]]])

    def _send(self, view: _View, worker: int, claim: int) -> None:
        workers, key = self.state.workers, self.keys[claim]
        workers.is_placed[worker] = True
        if workers.affinity[worker] == key:
            workers.fed_at[worker], workers.leaves_for[worker] = self._now, 0
        elif workers.affinity[worker] and workers.busy[worker]:
            workers.is_switching[worker], workers.next_job[worker] = True, view.head[claim]
        else:
            loads.give(self.state, worker, key, self._now)
        self._holds[view.owner[claim]] += workers.slots[worker] * ~self._is_owed[claim]
        self._slots[claim] += workers.slots[worker]
        self._servers[claim] += 1
        self._zones[:, claim] = (
            min(self._zones[0, claim], zone := workers.zone[worker]),
            max(self._zones[1, claim], zone),
        )
        self.moves += 1


def plan(state: State, supply: Array, now: float) -> float:
    """`supply` is the dealer's. Returns when to call it next."""
    jobs, workers = state.jobs, state.workers
    loads.note_starts(state, now)
    loads.give_up_late(state, supply, now)
    workers.is_switching[:] = (workers.shuns_until > now) | workers.is_summoned
    workers.next_job[:] = workers.is_placed[:] = 0
    if not len(own := where((jobs.affinity > 0) & (jobs.left > 0))):
        workers.leaves_for[:] = 0
        return now
    (made := _Plan(state, own, supply, now)).place()
    return now + PAUSE_S_PER_MOVE * made.moves
