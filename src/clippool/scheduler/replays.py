"""Runs the same rollouts on one worker and on two others, and bets on their ranks. No replay counts.

Replays go in batches. Each is the trials of a job of its own, which has the spec of the job that it replays,
a new seed, and no table. So that job may have closed. In a probation the tested worker goes first, so a shard
that now hangs or crashes need reach no sound one. A job may be waiting for a check, so there all go at once,
and the last few are not waited for.
"""

import hashlib
import math
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec
import numpy as np

from clippool.model.changes import Loaded
from clippool.model.draws import Draws
from clippool.model.fleet import Evidence
from clippool.model.rollouts import Layout
from clippool.model.scopes import may_testify
from clippool.model.spec import Spec
from clippool.scheduler import limits, loading, placing, ranks, scores, trials
from clippool.scheduler.columns import NO_ROWS, Array, where
from clippool.scheduler.dealing import are_sound
from clippool.scheduler.state import State
from clippool.scheduler.tables import ALL_SAVED, ENDED, TRIAL
from clippool.wire.fleet import Do

CONTROLS = 2
MIN_BATCH, MAX_BATCH, SETS_A_SLOT = 8, 96, 2  # sets, of one replay and its controls
LATE = 0.05  # the share of a check's batch that is stopped, and has no score
STALLED, STALLED_S = 10, 15.0  # the last replays are given so many times as long as the first half, and more
MAX_SHOWN = 128  # shards


def params_digest(spec: Spec) -> str:
    return hashlib.blake2b(msgspec.json.encode(spec.params), digest_size=8).hexdigest()


def exhibit_of(state: State, job: int, group: int) -> Evidence:
    """What a verdict needs to replay that group later."""
    shards = state.random.permutation(where(state.jobs.spec[job].group_index() == group))[:MAX_SHOWN]
    return Evidence(state.jobs.id[job], params_digest(state.jobs.spec[job]), tuple(shards.tolist()))


@dataclass(eq=False)
class Replays:
    exhibit: Evidence
    spec: Spec
    owner: str | None
    metric: int  # its place among the sorted ones
    scope: str | None  # for which the controls must be witnesses
    is_probation: bool
    sets: int = 0
    tied: int = 0  # sets, in batches whose scores were all the same
    matched: float = 0  # sets that each had one score, in batches whose scores varied. NaN once one has not
    unscored: int = 0  # batches in a row in which the tested worker gave no score
    won: dict[int, Array] = field(default_factory=dict)  # by account, as `ranks.winnings`

    job: int = 0  # of the batch that is running
    _worker: int = 0
    size: int = 1  # in rollouts, of each replay
    _firsts: list[int] = field(default_factory=list)
    _waiting: list[tuple[int, int]] = field(default_factory=list)  # a worker, and a first rollout
    _sets: list[tuple[int, int]] = field(default_factory=list)  # likewise, with the controls
    _accounts: Array = field(default_factory=lambda: NO_ROWS)  # of those
    _granted: int = 0
    _has_controls: bool = False
    _began_at: float = 0
    _stalls_at: float = math.inf

    def controls(self, state: State, job: int, worker: int) -> Array:
        """The witnesses that need leave no work for it."""
        return where(self.witnesses(state, job, worker) & self._may_replay(state, job))

    def witnesses(self, state: State, job: int, worker: int) -> Array:
        """By worker: whether it is a sound one of that job, and can be a witness against this one."""
        workers, eligibility = state.workers, state.eligibility
        may_serve = np.array([may_testify(one.team, self.scope) for one in eligibility.traits])
        may_serve &= eligibility.matrix[:, state.jobs.audience[job]]
        flags = are_sound(state) & may_serve.take(workers.kind) & (workers.allowance == np.inf)
        flags &= placing.meet_needs(state, slice(None), job, self.spec.group_index()[self.exhibit.shards[0]])
        found: Array = flags & (workers.account != workers.account[worker])
        return found

    def _may_replay(self, state: State, job: int) -> Array:
        """By worker: whether it meets the needs of the exhibit's group, and need leave no work for it."""
        group = self.spec.group_index()[self.exhibit.shards[0]]
        flags: Array = placing.meet_needs(state, slice(None), job, group) & placing.may_try(
            state, slice(None), job
        )
        return flags

    def begin(self, state: State, worker: int, like: int, now: float) -> bool:
        """A batch, unless it lacks workers. It takes the terms of the job `like`, if that is not 0."""
        jobs, random = state.jobs, state.random
        self.job = job = _add_job(state, self, now)
        if like:
            jobs.terms[job], jobs.is_tied[job], jobs.has_scores[job] = jobs.terms[like], True, True
            state.eligibility.add_job(job)
        is_invited = state.eligibility.invited(job)[state.workers.kind[worker]]
        is_invited &= self._may_replay(state, job)[worker]
        if not is_invited or len(controls := self.controls(state, job, worker)) < CONTROLS:
            self.end(state)
            return False
        per_shard, form = jobs.per_shard.item(job), state.workers.info[worker].form
        is_whole = form == "list" or (form == "generator" and self.is_probation)  # as the bet's units were
        self._worker, self.size = worker, per_shard if is_whole else 1
        # While jobs have rollouts to deal, the controls keep half of their slots for those.
        room = state.workers.slots[controls].sum() // (1 + bool(jobs.undealt.any()))
        count = min(SETS_A_SLOT * state.workers.slots[worker], room // CONTROLS)
        count = MIN_BATCH if self.is_probation else min(max(count, MIN_BATCH // 2), MAX_BATCH)
        # A shard function reaches a rollout only through the earlier ones.
        firsts = np.array(self.exhibit.shards)[:, None] * per_shard
        firsts = firsts + (0 if state.workers.runs_shards.any() else random.permutation(per_shard)[:count])
        self._firsts = random.permutation(firsts.ravel())[:count].tolist()
        self._has_controls = False
        if self.is_probation:
            self._queue([(worker, first) for first in self._firsts], now)
        else:
            self._queue(self._with_controls(state, controls), now)
        return True

    def advance(self, state: State, now: float, *, is_enough: bool = False) -> int:
        """Returns how many draws it granted. `job` is 0 once the batch is weighed."""
        rows = state.in_phase(TRIAL)
        rows = rows[state.draws.job[rows] == self.job]
        if 2 * len(rows) <= self._granted and not self._waiting:
            self._stalls_at = min(self._stalls_at, now + STALLED * (now - self._began_at) + STALLED_S)
        is_enough |= not (self.is_probation or self._waiting) and len(rows) <= LATE * self._granted
        if is_enough or now > min(self._stalls_at, self._began_at + self.spec.deadline_s):
            state.draws.phase[rows] = ENDED
            state.draws.owe(rows, Do.STOP)
            self._waiting, rows = [], rows[:0]
        if not len(rows) and not self._waiting:
            if self._has_controls:
                self._weigh(state)
                self.end(state)
                return 0
            self._queue_controls(state, now)
        return self._grant(state, now)

    def bounds(self, state: State) -> Array:
        """The least and the most that each bet on a shift can pay the tested worker, in the running batch."""
        values, block, least, most = self._values(state)
        is_own = np.array(self._sets)[:, 0] == self._worker
        guesses = np.where(is_own, least, most), np.where(is_own, most, least)
        filled = (np.where(np.isnan(values), one, values) for one in guesses)
        return np.sort([ranks.winnings(block, one, least, most, is_own * 1, 2)[1, 0] for one in filled], 0)

    def end(self, state: State) -> None:
        if self.job:
            state.replayed.pop(self.job, None)
            loading.remove(state, state.jobs.token.item(self.job))
            self.job = 0

    def _queue(self, replays: list[tuple[int, int]], now: float) -> None:
        self._waiting, self._granted, self._began_at, self._stalls_at = replays, 0, now, math.inf

    def _grant(self, state: State, now: float) -> int:
        """A probation may always run one, so that a full limit does not keep a mended worker out.

        A limit of 0 is not full, but shut.
        """
        room, before = limits.room(state).item(self.job), self._granted
        room = max(
            room, self.is_probation and not state.jobs.busy[self.job] and limits.are_open(state, self.job)
        )
        for worker, first in self._waiting[:room]:
            if state.workers.is_linked[worker] and not state.drains.among(np.array([worker])).item():
                number = trials.FIRST_REPLAY + int(state.random.integers(trials.FIRST_TRIAL // 4))
                trials.grant(state, self.job, worker, first + np.arange(self.size), number, now)
                self._granted += self.size
        del self._waiting[:room]
        return self._granted - before

    def _means(self, state: State) -> dict[tuple[int, int], float]:
        """By worker and first rollout."""
        found = defaultdict[tuple[int, int], list[float]](list)
        for worker, rollout, given in state.replayed.get(self.job, ()):
            score = scores.values_of([given]).item(self.metric) if given else math.nan
            found[worker, rollout - rollout % self.size].append(score)
        return {key: sum(own) / len(own) for key, own in found.items()}

    def _with_controls(self, state: State, controls: Array) -> list[tuple[int, int]]:
        self._has_controls, self._sets = (
            True,
            [
                (worker, first)
                for first in self._firsts * (len(controls) >= CONTROLS)
                for worker in [self._worker, *state.random.choice(controls, CONTROLS, replace=False).tolist()]
            ],
        )
        self._accounts = state.workers.account[[worker for worker, _ in self._sets]]
        return self._sets[:]

    def _queue_controls(self, state: State, now: float) -> None:
        means = self._means(state)
        self._firsts = [
            one for one in self._firsts if not math.isnan(means.get((self._worker, one), math.nan))
        ]
        sets = self._with_controls(state, self.controls(state, self.job, self._worker))
        self._queue([one for one in sets if one[0] != self._worker], now)

    def _values(self, state: State) -> tuple[Array, Array, Array, Array]:
        """For each of `_sets`: its score or NaN, its block, and the least and the most that it could be."""
        means, first = self._means(state), np.array(self._sets)[:, 1]
        values = np.array([means.get(one, math.nan) for one in self._sets])
        place = state.moments.first[self.job] + self.metric
        ends = state.moments.low[place], state.moments.high[place]
        least, most = (0, 1) if np.isin(values[~np.isnan(values)], (0, 1)).all() else ends
        # With the same seed a mended worker may score just like its controls, and must lose by that.
        block = np.unique(first, return_inverse=True)[1] * (not self.is_probation)
        return values, block, least + 0.0 * block, most + 0.0 * block

    def _weigh(self, state: State) -> None:
        if not self._sets:
            self.unscored += not self._firsts
            return
        values, block, least, most = self._values(state)
        accounts, whose = np.unique(self._accounts, return_inverse=True)
        self.tied += len(self._firsts) * bool(np.ptp(values) == 0)
        sets = values.reshape(-1, 1 + CONTROLS)
        self.unscored = self.unscored + 1 if np.isnan(sets[:, 0]).all() else 0
        if len(sets := sets[~np.isnan(sets).any(1)]):
            self.matched += math.nan if np.ptp(sets, axis=1).any() else len(sets) * bool(np.ptp(sets))
        won = ranks.winnings(block, values, least, most, whose, len(accounts))
        for account, own in zip(accounts.tolist(), won, strict=True):
            self.won[account] = self.won.get(account, 0) + own
        self.sets += len(self._firsts)


def _add_job(state: State, replays: Replays, now: float) -> int:
    token, seed = (state.random.integers(1, 2**53).item() for _ in range(2))
    spec = msgspec.structs.replace(replays.spec, seed=seed, stop=None, redundancy="none", seeded=False)
    is_done, nothing = np.ones(Layout.of(spec).rollouts, bool), np.zeros(0, np.float32)
    id, owner = replays.exhibit.job, replays.owner
    loading.add(
        state, Loaded(token, id, spec, owner, 0, 0, is_done, Draws(), nothing > 0, nothing, Draws()), now
    )
    jobs, job = state.jobs, state.job_rows[token]
    jobs.is_replay[job], jobs.is_over[job], jobs.saved[job], jobs.rests_until[job] = (
        True,
        True,
        ALL_SAVED,
        now,
    )
    return job
