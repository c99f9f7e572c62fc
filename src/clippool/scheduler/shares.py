"""Which jobs a turn's free seats go to.

Owners come first: those that hold the fewest seats are served, so no team takes them all. An owner's jobs go
by priority and then by age, since finishing them in turn halves the mean wait of sharing equally. Two kinds
of turn keep that fair: a much smaller job gets every other one, and every tenth goes round all the owner's
jobs.
"""

import numpy as np

from clippool.scheduler.columns import NO_ROWS, Array, are_first, before, ranks, totals, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE

SMALLER = 4  # times fewer rollouts than the job whose turn it is
ROUND_ROBIN_EVERY = 10


def apportion(parts: Array, count: int, chance: float) -> Array:
    """Whole numbers in proportion to `parts`, which add up to `count`.

    >>> apportion(np.array([2, 0, 6]), 4, 0.5).tolist()
    [1, 0, 3]
    """
    sums = parts.cumsum()
    shares: Array = (sums * count / sums[-1] + min(max(chance, 1e-6), 1 - 1e-6)).astype(np.intp)
    shares[1:] -= shares[:-1].copy()
    return shares


def level(holds: Array, supply: Array, count: int, chance: float) -> Array:
    """Gives `count` seats to those that hold the fewest, each up to its supply.

    >>> level(np.array([0, 4, 9]), np.array([5, 50, 50]), 8, 0.5).tolist()
    [5, 3, 0]
    """
    if count == supply.sum() or np.count_nonzero(supply) == 1:
        least: Array = np.minimum(supply, count)
        return least
    edges = np.concatenate([holds, holds + supply])
    order = edges.argsort()
    takers = np.where(order < len(holds), 1, -1).cumsum()[:-1]
    given = np.append(0, (takers * np.diff(edges[order])).cumsum())
    parts = (np.interp(count, given, edges[order]) - holds).clip(0, supply)
    return np.minimum(apportion(parts, count, chance), supply)


class Shares:
    def __init__(self, state: State) -> None:
        self._state, self.is_stale = state, True
        self._by_age = self._by_size = self._owners = self._turns = NO_ROWS

    def split(self, supply: Array, count: int, among: Array | bool = True) -> tuple[Array, Array, Array]:
        """Returns some jobs, their seats, and whether each goes ahead for its size.

        The arrays are by job. `among` has those whose draws count as their owners' holdings.
        """
        state, jobs, owners = self._state, self._state.jobs, len(self._state.eligibility.owners)
        self._sort(owners)
        ready = self._by_age.compress(supply[self._by_age] > 0)
        owner, wanted = jobs.owner[ready], supply[ready]
        holds = totals(jobs.owner, jobs.busy * ((jobs.stage == ACTIVE) & among), owners)
        share = level(holds, totals(owner, wanted, owners), count, state.random.random())
        first, self._turns = self._turns, self._turns + share

        # The rounds go on from where they stopped, so the job that has waited longest is next.
        done, due = ((turns + 1) // ROUND_ROBIN_EVERY for turns in (first, self._turns))
        rounds, waiting = (due - done)[owner], np.bincount(owner, minlength=owners)[owner]
        given = np.minimum((rounds + waiting - 1 - (ranks(owner) - done[owner]) % waiting) // waiting, wanted)
        seats = np.zeros(jobs.capacity, np.intp)
        seats[ready] = given

        head = np.zeros(owners, np.intp)
        head[owner[are_first(owner)]] = ready[are_first(owner)]
        small = self._by_size.compress(supply[self._by_size] > 0)
        ahead = head[jobs.owner[small]]
        small = small[
            (SMALLER * jobs.size[small] <= jobs.size[ahead]) & (jobs.priority[small] == jobs.priority[ahead])
        ]
        share = share - totals(owner, given, owners)
        is_small = np.zeros(jobs.capacity, bool)
        if len(small):
            halves = np.minimum((self._turns + 1) // 2 - (first + 1) // 2, share)
            given = _in_turn(jobs.owner[small], supply[small] - seats[small], halves)
            seats[small] += given
            is_small[small], share = given > 0, share - totals(jobs.owner[small], given, owners)
        given = seats[ready]
        given += _in_turn(owner, wanted - given, share)
        served = ready[given > 0]
        return served, given[given > 0], is_small[served]

    def _sort(self, owners: int) -> None:
        jobs = self._state.jobs
        if len(self._turns) != owners:
            self._turns = np.resize(np.append(self._turns, 0), owners)
        if self.is_stale or not np.array_equal(self._owners, jobs.owner):
            active = where(jobs.left)
            rank = jobs.owner[active] << 32 | 2**31 - jobs.priority[active]
            # A limit is scarcer than seats, so the jobs that name one pass the others.
            order = np.lexsort((jobs.accepted_ms[active], jobs.limits[active, 0] == 0, rank))
            self._by_age, self._owners, self.is_stale = active[order], jobs.owner.copy(), False
            self._by_size = self._by_age[np.lexsort((jobs.size[self._by_age], rank[order]))]


def _in_turn(owner: Array, wanted: Array, share: Array) -> Array:
    """Each owner's share goes to its first jobs."""
    given: Array = np.minimum(np.maximum(share[owner] - before(owner, wanted), 0), wanted)
    return given
