"""Says who is a suspect, and checks by replays those that a job must wait for.

While there is other work, a suspect's own draws bring evidence for nothing. Otherwise its check begins as
soon as a job that it could move has dealt its last rollout, and runs while that job's last draws do.
A job with an affinity brings no such evidence. So three workers are *summoned* from their work to check it.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from clippool.model.fleet import Subject
from clippool.model.scopes import is_local, may_testify, owner_in, team_in
from clippool.scheduler import placing, ranks
from clippool.scheduler.columns import Array, totals, where
from clippool.scheduler.dealing import are_present
from clippool.scheduler.replays import CONTROLS, Replays, exhibit_of
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, JOB_MARKS, NO_LIMIT, UNREAD

CONVICTED, USUAL_WORKERS = 18.0, 100  # the evidence that convicts, in a fleet of up to this size
# The log of the fleet's size is added. A generator's shard is worth many replays, and their log is taken off.
SUSPECTED, LEAST_SUSPECTED, NEW = 6.0, 3.0, 2.0  # the last is taken off for a worker with no record yet
# Among a few workers, each can move even a small job far. So it is taken off twice, for a worker that has won
# so much for each of its units.
FEW_WORKERS, PLAIN = 8, 0.25
CLEARED, MAX_SETS = math.log(10), 512  # a check ends once its suspect has lost so much, or is so long
MILD = 0.5  # the boldest tilt whose losses clear a suspect
MATCHED_SETS = 32  # or has always scored just as its controls, as with honoured seeds. No bet loses on a tie
MIN_SHIFT = 1 / 6  # standard errors, by which a suspect must move a job to hold it
RECORD_UNITS = 50  # for each worker. They raise the alarm if a tenth of a fleet is half a deviation off
BUDGET, MAX_CREDIT = 0.005, 1_000  # replays for each draw that counts, and how many may be saved up or owed
SUMMONS_S, SUMMONS_DRAWS = 30.0, 10  # for so long, and so many draws' length, are summoned workers awaited
FREE_DRAWS = 20  # for so many of a suspect's draws, a job waits for others to bring evidence, with no replays


def level(state: State) -> float:
    return CONVICTED + math.log(max(state.workers.count / USUAL_WORKERS, 1))


def disputed(state: State) -> float:
    """The most evidence that a dispute between two workers gives."""
    return SUSPECTED + math.log(max(state.workers.count, 1)) + 1


def are_suspects(state: State) -> Array:
    """By account."""
    accounts, workers = state.accounts, state.workers
    least = np.full(accounts.capacity, SUSPECTED + math.log(max(workers.count, 1)))
    is_plain = (accounts.level >= PLAIN * accounts.units) & (workers.count <= FEW_WORKERS)
    least -= NEW * (1 + is_plain) * (accounts.units < RECORD_UNITS)
    if len(high := where((accounts.level >= LEAST_SUSPECTED) & (accounts.unit > 1))):
        forms = {(one.name, one.team): one.form for one in workers.info[workers.kind > 0]}
        is_cheap = [
            forms.get((name, team_in(scope))) == "generator" for name, scope in accounts.subject[high]
        ]
        least[high] -= np.log(accounts.unit[high]) * is_cheap
    return accounts.level >= np.maximum(least, np.maximum(accounts.checked + CLEARED, LEAST_SUSPECTED))


def worker_of(state: State, subject: Subject) -> int:
    """Its latest run, if that is present."""
    workers, account = state.workers, state.accounts.rows.get((subject[0], team_in(subject[1])), -1)
    own = where(are_present(state) & (workers.account == account))
    return int(own[workers.joined_at[own].argmax()]) if len(own) else 0


@dataclass(eq=False)
class _Check:
    replays: Replays
    page: int
    token: int  # of the open job that it replays
    first_level: float
    mild_bet: int | None  # if it is suspected of a shift
    paid: float = 0  # by that bet, in the replays that have gone to its account

    def mildly(self, won: Array | int) -> float:
        return 0 if self.mild_bet is None or isinstance(won, int) else won[:, self.mild_bet].mean()

    def is_cleared(self, level: float, won: Array | int) -> bool:
        """The bet that raised the suspicion may be so bold that even a broken worker loses it."""
        has_lost = self.mild_bet is None or self.paid + self.mildly(won) <= -CLEARED
        return has_lost and level <= self.first_level - CLEARED


class Checks:
    def __init__(self, state: State, convict: Callable[[int, int, int, int, int, float], None]) -> None:
        """`convict` takes an account, a page, a bet, a job, a group and the time."""
        self._state, self._convict, self._credit = state, convict, float(MAX_CREDIT)
        self._checks: dict[int, _Check] = {}  # by account
        self._summoned_at: dict[int, float] = {}  # likewise, while its check awaits workers

    def earn(self, draws: int) -> None:
        self._credit = min(self._credit + BUDGET * draws, MAX_CREDIT)

    def review(self, now: float) -> None:
        for account in list(self._checks):
            if account in self._checks:
                self._check(account, now)

    def end(self, account: int) -> None:
        if check := self._checks.pop(account, None):
            check.replays.end(self._state)

    def hold(self, may_wait: Array, has_work: Array, now: float) -> Array:
        """By job: whether it must wait, if it has ended. It begins and ends checks."""
        suspects, is_held = where(are_suspects(self._state)).tolist(), np.zeros(len(may_wait), bool)
        self._state.workers.is_summoned[:] = False
        for account in self._checks.keys() - suspects:
            self.end(account)
        since, self._summoned_at = self._summoned_at, {}
        for account in suspects:
            is_held |= self._hold_for(account, may_wait, has_work, since.get(account, now), now)
        return is_held

    def _hold_for(self, account: int, may_wait: Array, has_work: Array, since: float, now: float) -> Array:
        state = self._state
        jobs, workers, accounts = state.jobs, state.workers, state.accounts
        (name, scope), (page, bet) = accounts.subject[account], accounts.best(account)
        worker, allowed = worker_of(state, (name, scope)), state.eligibility.allowed
        slots = totals(workers.kind, workers.slots * are_present(state), len(allowed)) @ allowed
        share = workers.slots[worker] / np.maximum(slots, 1).take(jobs.audience)
        if len(own := where(may_wait & (jobs.affinity > 0))):  # only some of those workers ran these
            slots = (workers.slots @ workers.has_scored).take(own % JOB_MARKS)
            share[own] = np.maximum(
                share[own], workers.slots[worker] / np.maximum(slots, workers.slots[worker] + 1)
            )
        shift = abs(ranks.TILTS[bet]) if bet < len(ranks.TILTS) else 1
        is_moved: Array = may_wait & (
            share * shift * np.sqrt(jobs.size / accounts.unit[account]) >= MIN_SHIFT
        )
        is_moved &= allowed[workers.kind[worker], jobs.audience]
        if jobs.capacity <= JOB_MARKS:  # or a later job may have cleared its marks
            is_moved &= workers.has_scored[worker, : jobs.capacity] | jobs.was_begun | (jobs.generation > 0)
        is_moved &= (jobs.pages == page).any(1)
        if is_local(scope):
            is_moved &= jobs.owner == state.eligibility.owners.get(owner_in(scope), -1)
        is_free = is_moved & has_work & (now < jobs.scored_at + FREE_DRAWS * workers.usual_s[worker])
        is_free &= jobs.affinity == 0
        is_moved &= jobs.may_hedge
        if check := self._checks.get(account):
            job = state.job_rows.get(check.token, 0)
            if not (worker and (is_moved[job] or jobs.stage[job] == UNREAD)):
                self.end(account)
        # Replays have a `max_running` of their own, so they must not run beside their job's draws.
        is_early = (jobs.undealt == 0) & (jobs.max_running == NO_LIMIT) & (self._credit > MAX_CREDIT / 2)
        is_early &= ~jobs.is_over_budget
        is_fit = is_moved & (is_early | (jobs.left == 0))
        is_fit &= (jobs.affinity == 0) | (jobs.left == 0)
        if check := self._checks.get(account):
            self._summon(check.replays, state.job_rows[check.token], worker)
        elif self._credit > 0 and (is_fit > is_free).any():
            job = where(is_fit)[jobs.size[is_fit].argmax()].item()
            spec, metric = jobs.spec[job], jobs.pages[job].tolist().index(page)
            exhibit = exhibit_of(
                state, job, state.random.choice(spec.group_index()[placing.shards_for(state, job, worker)])
            )
            replays = Replays(exhibit, spec, jobs.terms[job].owner, metric, scope, False)
            if self._summon(replays, job, worker):
                self._summoned_at[account] = since if workers.is_summoned[worker] else now
                if now < since + SUMMONS_S + SUMMONS_DRAWS * state.draw_s:
                    return is_free | is_moved
                accounts.checked[account] = accounts.level[account]  # a draw may hang, and two others idle
                return is_free
            if len(replays.controls(state, job, worker)) >= CONTROLS:
                way, token = ranks.WAYS[bet], jobs.token.item(job)
                mild = ranks.TILTS.tolist().index(way * min(shift, MILD)) if abs(way) == 1 else None
                self._checks[account] = _Check(replays, page, token, accounts.level.item(account), mild)
        return is_free | is_moved & (account in self._checks)

    def _summon(self, replays: Replays, job: int, suspect: int) -> bool:
        """Returns whether the check must wait for some of them to end their draws, or for urgent work."""
        state, workers = self._state, self._state.workers
        if not state.jobs.affinity[job] or state.jobs.stage[job] != ACTIVE:
            return False
        own = where(replays.witnesses(state, job, suspect))
        if len(own) < CONTROLS:
            return False
        jobs = state.jobs
        if (
            (jobs.left > 0)
            & (jobs.owner == jobs.owner[job])
            & (jobs.priority > jobs.priority[job])
            & ~jobs.is_out
        ).any():
            return True
        must_load = ~placing.are_held(state, own, job)
        own = own.take(np.lexsort((workers.busy.take(own), ~workers.is_summoned.take(own), must_load)))
        workers.is_summoned[own := np.append(own[:CONTROLS], suspect)] = True
        return not placing.may_try(state, own, job).all()

    def _check(self, account: int, now: float) -> None:
        state, accounts, check = self._state, self._state.accounts, self._checks[account]
        replays, token = check.replays, check.token
        job, worker = state.job_rows.get(token, 0), worker_of(state, accounts.subject[account])
        if state.jobs.stage[job] == UNREAD:  # as after another worker's conviction
            return
        if state.jobs.stage[job] == ACTIVE and worker:
            if replays.job:
                self._advance(account, job, worker, now)
            goes_on = not replays.job and self._may_go_on(account, job, worker, now)
            if goes_on and replays.begin(state, worker, job, now):
                self._advance(account, job, worker, now)
            if replays.job:
                return
            accounts.checked[account] = accounts.level[account]
        self.end(account)

    def _advance(self, account: int, job: int, worker: int, now: float) -> None:
        """A batch is cut short once the check would end, whatever its other replays score."""
        state, check, is_enough = self._state, self._checks[account], False
        replays = check.replays
        if check.mild_bet is not None and state.replayed.get(replays.job):
            won, bounds = replays.won.get(state.workers.account[worker], 0), replays.bounds(state)
            sums = (won + state.accounts.evidence[account, check.page]).min(0) + bounds
            least, most = sums[:, abs(ranks.WAYS) == 1].max(1)
            is_enough = least >= level(state) or check.is_cleared(most, won + bounds[1:])
        if granted := replays.advance(state, now, is_enough=is_enough):
            self._credit -= granted
            state.journal.count_runs(np.array([job]), granted)

    def _may_go_on(self, account: int, job: int, worker: int, now: float) -> bool:
        """Between a check's batches. It convicts the worst, who may turn out to be a control."""
        accounts, check = self._state.accounts, self._checks[account]
        replays, page = check.replays, check.page
        own, teams = self._state.workers.account[worker], [accounts.subject[one][1] for one in replays.won]
        sums = {account: replays.won.get(own, 0) + accounts.evidence[account, page]}
        for one, theirs in replays.won.items():
            if one != own and all(may_testify(team, accounts.subject[one][1]) for team in teams):
                sums[one] = theirs + accounts.evidence[one, page]
        levels = {one: total.min(0).max() for one, total in sums.items()}
        if levels[worst := max(levels, key=levels.__getitem__)] >= level(self._state):
            group = replays.spec.group_index()[replays.exhibit.shards[0]]
            self._convict(worst, page, int(sums[worst].min(0).argmax()), job, group, now)
            self._credit += replays.sets * (1 + CONTROLS)
            return False
        is_cleared = check.is_cleared(levels[account], won := replays.won.get(own, 0))
        check.paid += check.mildly(won) * (accounts.unit[account] == 1)
        # Such a worker's replays are like its other units, so they stay in its account.
        for one in (one for one in sums if accounts.unit[one] == 1):
            accounts.credit(np.array([one]), np.array([page]), sums[one] - accounts.evidence[one, page])
            replays.won.pop(own if one == account else one, None)
        may_pay = replays.sets < MAX_SETS and self._credit > -MAX_CREDIT and not replays.unscored
        may_pay &= not (self._state.jobs.affinity[job] and replays.tied >= MATCHED_SETS)  # others' work waits
        return may_pay and not is_cleared and not replays.matched >= MATCHED_SETS
