"""Decides what follows from the evidence: who is suspected, convicted and freed, and which jobs must wait.

A result cannot be changed, so a job whose rollouts have all ended is *held* while a verdict is likely:

- while a conviction is on its way to the job's replicas;
- while one of its workers is a *suspect*. That one is then *checked*, by replays;
- while the fleet is new, or more of it looks wrong than chance explains, if other jobs bring more evidence.

No job is held past half of its deadline.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from clippool.cell import evidence, hasty, ranks
from clippool.cell.columns import Array, totals, where
from clippool.cell.dealing import MISSED_S, are_present
from clippool.cell.lengths import Running
from clippool.cell.probation import FIRST_WAIT_S, Probation
from clippool.cell.replays import CONTROLS, Replays, exhibit_of
from clippool.cell.silence import LEASE_S
from clippool.cell.state import State
from clippool.cell.tables import ACTIVE, JOB_MARKS, MIN_WORKERS
from clippool.model.fleet import Subject, Verdict
from clippool.model.scopes import is_local, may_testify, owner_in, team_in
from clippool.model.spec import Spec

CONVICTED, USUAL_WORKERS = 18.0, 100  # the evidence that convicts, in a fleet of up to this size
# The log of the fleet's size is added. A generator's shard is worth many replays, and their log is taken off.
SUSPECTED, LEAST_SUSPECTED, NEW = 6.0, 3.0, 2.0  # the last is taken off for a worker with no record yet
CLEARED, MAX_SETS = math.log(10), 512  # a check ends once its suspect has lost so much, or is so long
MIN_SHIFT = 1 / 6  # standard errors, by which a suspect must move a job to hold it
# An alarm takes this share of a fleet, who are taken to be so many deviations off. Fewer are each checked.
ALARMING_SHARE, ALARMING_SHIFT = 0.01, 0.5
RECORD_UNITS = 50  # for each worker. They raise the alarm if a tenth of a fleet is half a deviation off
ALARMS, SOUND_TAIL = np.log([300, 3_000, 30_000]), 8  # a sound worker is past x under 8 / exp(x) of the time
BUDGET, MAX_CREDIT = 0.005, 1_000  # replays for each draw that counts, and how many may be saved up or owed
MAX_PROBATIONS, MAX_PROBATION_CREDIT = (
    8,
    100,
)  # the first is at once. They have a budget of their own, in units
FREE_DRAWS = 20  # for so many of a suspect's draws, a job waits for others to bring evidence, with no replays
WEIGH_S_PER_RECORD = 1e-5
RECORDS_A_TURN = 100_000  # a large fleet's jobs are weighed a few at a time, so that no turn is long


class _Check(NamedTuple):
    replays: Replays
    page: int
    token: int  # of the held job that it replays
    first_level: float


class Judge:
    def __init__(self, state: State, now: float) -> None:
        self._state, self._weigh_at = state, now
        self._parts = self._parts_left = 0  # of the jobs, in this pass over them all
        self.found: list[tuple[Subject, Verdict | None]] = []  # for the driver to take. None frees a worker
        self.pauses = 0  # while the driver has any, every job is held
        self.probations: dict[Subject, Probation] = {}
        self.avoided: Mapping[str, frozenset[str]] = {}  # as `record.doubts.Doubts` has them
        self._checks: dict[int, _Check] = {}  # by account
        self._credit, self._probation_credit = float(MAX_CREDIT), float(MAX_PROBATION_CREDIT)
        self._stored = 0.0, 0.0, 0.0

    def set_verdicts(self, verdicts: Iterable[Verdict], now: float) -> None:
        """All that hold. A barred worker gets no more draws, and those that it has are lost."""
        state, known = self._state, self._state.eligibility.verdicts
        state.eligibility.set_verdicts([*verdicts, *filter(None, dict(self.found).values())])
        holding = state.eligibility.verdicts
        for subject in (known.keys() ^ holding.keys()) & state.accounts.rows.keys():
            state.accounts.clear(account := state.accounts.rows[subject])
            if check := self._checks.pop(account, None):
                check.replays.end(state)
        for subject, probation in list(self.probations.items()):
            if not (verdict := holding.get(subject)) or verdict.exhibit != probation.verdict.exhibit:
                self._end_probation(subject)
        for subject, verdict in holding.items():
            if verdict.kind == "convicted" and verdict.exhibit and subject not in self.probations:
                self.probations[subject] = Probation(verdict, now + FIRST_WAIT_S)

    def wanted_jobs(self, now: float) -> set[str]:
        """Answer each with `recall`."""
        due = (one for one in self.probations.values() if now >= one.opens_at and not one.is_recalled)
        return {
            one.verdict.exhibit.job for one in due if one.verdict.exhibit and self._worker_of(one.verdict)
        }

    def replayed_jobs(self) -> set[str]:
        return {one.replays.exhibit.job for one in self.probations.values() if one.replays}

    def recall(self, id: str, spec: Spec | None, owner: str | None) -> None:
        """With no spec, the job is gone, and is replayed no more."""
        for one in self.probations.values():
            if one.verdict.exhibit and one.verdict.exhibit.job == id and not (spec and one.is_recalled):
                if one.replays:
                    one.replays.end(self._state)
                one.replays = None
                one.recall(spec, owner)

    def totals(self) -> tuple[Array, Array]:
        """By account: the shards and the failures of all its worker's runs."""
        accounts, workers = self._state.accounts, self._state.workers
        shards, failures = (
            np.bincount(workers.account, one, accounts.capacity) for one in (workers.shards, workers.failures)
        )
        return accounts.shards + shards, accounts.failures + failures

    def take_table(self) -> tuple[bytes, int]:
        """For a later leader to `restore`, with its size in accounts. It is empty if nothing has changed."""
        shards, failures = self.totals()
        stored, self._stored = self._stored, (shards.sum(), failures.sum(), self._state.accounts.level.sum())
        accounts = self._state.accounts
        return (b"", 0) if stored == self._stored else (accounts.packed(shards, failures), accounts.count)

    def restore(self, packed: bytes, now: float) -> None:
        self._state.accounts.restore(packed, self._state.jobs.pages)
        for subject in self._state.eligibility.verdicts.keys() & self._state.accounts.rows.keys():
            self._state.accounts.clear(self._state.accounts.rows[subject])

    def are_suspects(self) -> Array:
        """By account."""
        accounts, workers = self._state.accounts, self._state.workers
        least = np.full(accounts.capacity, SUSPECTED + math.log(max(workers.count, 1)))
        least -= NEW * (accounts.units < RECORD_UNITS)
        if len(high := where((accounts.level >= LEAST_SUSPECTED) & (accounts.unit > 1))):
            forms = {(one.name, one.team): one.form for one in workers.info[workers.kind > 0]}
            is_cheap = [
                forms.get((name, team_in(scope))) == "generator" for name, scope in accounts.subject[high]
            ]
            least[high] -= np.log(accounts.unit[high]) * is_cheap
        return accounts.level >= np.maximum(least, np.maximum(accounts.checked + CLEARED, LEAST_SUSPECTED))

    def review(self, running: Running, now: float) -> bool:
        """Returns whether it has finished a pass over every job."""
        state = self._state
        if is_due := now >= self._weigh_at:
            evidence.note_old(state, running)
            if not self._parts_left:
                self._parts = self._parts_left = len(state.records) // RECORDS_A_TURN + 1
            self._parts_left -= 1
            part = np.arange(state.jobs.capacity) % self._parts == self._parts_left
            self._weigh_at = now + WEIGH_S_PER_RECORD * self._weigh(part, now)
        if is_due := is_due and not self._parts_left:
            evidence.drop_weighed(state)
            state.accounts.trim(np.unique(state.workers.account))
            # These may close at a goal or a deadline. A fleet that is starting has workers that seem slow.
            hasty.name_unvouched(state, now > state.jobs.ends_at - state.jobs.deadline_s + LEASE_S)
        if self.avoided or state.eligibility.avoided:
            suspects = {name for name, _ in state.accounts.subject[self.are_suspects()]}
            state.eligibility.avoid(self.avoided, suspects, are_present(state))
        for account in list(self._checks):
            if account in self._checks:
                self._check(account, now)
        if self.probations:
            self._try_convicts(now)
        return is_due

    def hold(self, supply: Array, is_reviewed: bool, now: float) -> None:
        """Call it just before the journal is taken. `supply` is the dealer's."""
        state, jobs = self._state, self._state.jobs
        if not (has_ended := (jobs.left == 0) & (jobs.stage == ACTIVE) & ~jobs.is_over).any():
            return
        if (is_new := has_ended & (jobs.weighed != jobs.serial)).any():
            jobs.weighed[is_new] = jobs.serial[is_new]
            self._weigh(is_new, now)
            hasty.name_unvouched(state, is_new)
        elif not is_reviewed:
            return
        is_unworked = jobs.was_begun & (jobs.scored_at < state.began_at)
        may_wait = has_ended & (now < jobs.ends_at - jobs.deadline_s / 2)
        is_dealt = (supply > 0) & (jobs.busy > 0) if len(supply) == jobs.capacity else jobs.busy < 0
        has_work = totals(jobs.owner, is_dealt, len(state.eligibility.owners) + 1).take(jobs.owner) > 0
        jobs.is_held[:] = may_wait & (bool(self.found or self.pauses) | has_work & self._lack_evidence())
        if now < state.began_at + MISSED_S and np.count_nonzero(state.accounts.units) >= MIN_WORKERS:
            # An earlier leader may have held it, for workers that have yet to call.
            jobs.is_held |= may_wait & (is_unworked | jobs.was_begun & self.are_suspects().any())
        for account in where(self.are_suspects()).tolist():
            jobs.is_held |= self._await_check(account, may_wait, has_work, now)

    def _level(self) -> float:
        return CONVICTED + math.log(max(self._state.workers.count / USUAL_WORKERS, 1))

    def _weigh(self, only: Array, now: float) -> int:
        """It convicts the worst first, since a broken worker makes the others seem to err the other way."""
        accounts = self._state.accounts
        count, weighed = evidence.weigh(self._state, only, now)
        self._credit = min(self._credit + BUDGET * sum(one.draws for one in weighed), MAX_CREDIT)
        units = sum(len(one.job) for one in weighed)
        self._probation_credit = min(self._probation_credit + BUDGET * units, MAX_PROBATION_CREDIT)
        guilty = where(accounts.level >= self._level())
        for account in guilty[(-accounts.level[guilty]).argsort()].tolist():
            shown = [
                (one.job[at], one.group[at]) for one in weighed for at in where(one.account == account)[:1000]
            ]
            page, bet = accounts.best(account)
            counts = Counter(one for one in shown if page in self._state.jobs.pages[one[0]])
            if counts and accounts.level[account] >= self._level():
                self._convict(account, page, bet, *counts.most_common(1)[0][0], now)
        return count

    def _convict(self, account: int, page: int, bet: int, job: int, group: int, now: float) -> None:
        """A test tells only who differs, so it never takes half of the workers that a job invites."""
        state, accounts, eligibility = self._state, self._state.accounts, self._state.eligibility
        (name, scope), spec, workers = accounts.subject[account], state.jobs.spec[job], state.workers
        accounts.clear(account)
        invited = are_present(state) & eligibility.invited(job, state.jobs.terms[job].versions)[workers.kind]
        left = invited & eligibility.allowed[workers.kind, state.jobs.audience[job]]
        left &= workers.account != accounts.rows.get((name, team_in(scope)), 0)
        if 2 * np.count_nonzero(left) <= np.count_nonzero(invited):
            return
        accounts.evidence[:, page, :, -ranks.WAYS[bet] == ranks.WAYS] = 0
        accounts.relevel(np.arange(accounts.capacity))
        metric = (spec.metric_names or ("",))[state.jobs.pages[job].tolist().index(page)]
        reason = f"its {metric or 'score'} was {ranks.FINDINGS[bet]} other workers'"
        verdict = Verdict(
            worker=name,
            kind="convicted",
            reason=reason + f", in the jobs of {owner_in(scope) or 'no team'}" * is_local(scope),
            task=spec.task,
            metric=metric,
            bet=bet,
            team=scope,
            exhibit=exhibit_of(state, job, group),
        )
        self.found.append(((name, scope), verdict))
        self.set_verdicts(eligibility.verdicts.values(), now)

    def _lack_evidence(self) -> Array:
        """By job. The fault that n units a worker would show shrinks with sqrt(n), as a job's error does."""
        state, jobs, accounts = self._state, self._state.jobs, self._state.accounts
        own = state.workers.account[are_present(state)]
        if len(own) < MIN_WORKERS:
            return np.zeros(jobs.capacity, bool)
        pages = np.unique(jobs.pages[jobs.pages >= 0])
        is_high = accounts.evidence[own][:, pages].min(2).max((1, 2), initial=0)[:, None] > ALARMS
        expected, slots = len(own) * SOUND_TAIL / np.exp(ALARMS), state.workers.slots[are_present(state)]
        is_alarming = is_high.sum(0) > np.maximum(
            expected + 3 * expected**0.5 + 0.5, ALARMING_SHARE * len(own)
        )
        # For each worker that stands out, about as many again have yet to.
        share, units = (
            2 * (slots @ is_high * is_alarming).max() / slots.sum(),
            jobs.size / accounts.unit[own].mean(),
        )
        is_moved = share * ALARMING_SHIFT * np.sqrt(units) >= MIN_SHIFT
        return is_moved | (accounts.units.sum() < np.minimum(units / 2, RECORD_UNITS) * len(own))

    def _await_check(self, account: int, may_wait: Array, has_work: Array, now: float) -> Array:
        """By job. It begins the check, if that can be done."""
        state, jobs, workers, accounts = (
            self._state,
            self._state.jobs,
            self._state.workers,
            self._state.accounts,
        )
        (name, scope), (page, bet) = accounts.subject[account], accounts.best(account)
        worker, allowed = self._worker_of((name, scope)), state.eligibility.allowed
        slots = totals(workers.kind, workers.slots * are_present(state), len(allowed)) @ allowed
        share = workers.slots[worker] / np.maximum(slots, 1).take(jobs.audience)
        shift = abs(ranks.TILTS[bet]) if bet < len(ranks.TILTS) else 1
        is_moved: Array = may_wait & (
            share * shift * np.sqrt(jobs.size / accounts.unit[account]) >= MIN_SHIFT
        )
        is_moved &= allowed[workers.kind[worker], jobs.audience]
        is_moved &= (
            workers.has_scored[worker, np.arange(jobs.capacity) % JOB_MARKS]
            | jobs.was_begun
            | (jobs.generation > 0)
        )
        is_moved &= (jobs.pages == page).any(1)
        if is_local(scope):
            is_moved &= jobs.owner == state.eligibility.owners.get(owner_in(scope), -1)
        is_free = is_moved & has_work & (now < jobs.scored_at + FREE_DRAWS * workers.usual_s[worker])
        is_moved &= jobs.may_hedge
        if account not in self._checks and self._credit > 0 and (is_moved > is_free).any():
            job = where(is_moved)[jobs.size[is_moved].argmax()].item()
            spec, metric = jobs.spec[job], jobs.pages[job].tolist().index(page)
            exhibit = exhibit_of(state, job, state.random.choice(spec.group_index()))
            replays = Replays(exhibit, spec, jobs.terms[job].owner, metric, scope, False)
            if len(replays.controls(state, job, worker)) >= CONTROLS:
                self._checks[account] = _Check(
                    replays, page, jobs.token.item(job), accounts.level.item(account)
                )
        return is_free | is_moved & (account in self._checks)

    def _check(self, account: int, now: float) -> None:
        state, accounts, (replays, _, token, _) = self._state, self._state.accounts, self._checks[account]
        job, worker = state.job_rows.get(token, 0), self._worker_of(accounts.subject[account])
        if state.jobs.is_held[job] and state.jobs.stage[job] == ACTIVE and worker:
            if not replays.job and self._may_go_on(account, job, worker, now):
                replays.begin(state, worker, job, now)
            if replays.job:
                if granted := replays.advance(state, now):
                    self._credit -= granted
                    state.journal.count_runs(np.array([job]), granted)
                return
            accounts.checked[account] = accounts.level[account]
        replays.end(state)
        self._checks.pop(account, None)

    def _may_go_on(self, account: int, job: int, worker: int, now: float) -> bool:
        """Between a check's batches. It convicts the worst, who may turn out to be a control."""
        accounts, (replays, page, _, first_level) = self._state.accounts, self._checks[account]
        own, teams = self._state.workers.account[worker], [accounts.subject[one][1] for one in replays.won]
        sums = {account: replays.won.get(own, 0) + accounts.evidence[account, page]}
        for one, won in replays.won.items():
            if one != own and all(may_testify(team, accounts.subject[one][1]) for team in teams):
                sums[one] = won + accounts.evidence[one, page]
        levels = {one: total.min(0).max() for one, total in sums.items()}
        if levels[worst := max(levels, key=levels.__getitem__)] >= self._level():
            group = replays.spec.group_index()[replays.exhibit.shards[0]]
            self._convict(worst, page, int(sums[worst].min(0).argmax()), job, group, now)
            self._credit += replays.sets * (1 + CONTROLS)
            return False
        for one in (
            one for one in sums if accounts.unit[one] == 1
        ):  # a replay is like any other of its units
            accounts.credit(np.array([one]), np.array([page]), sums[one] - accounts.evidence[one, page])
            replays.won.pop(own if one == account else one, None)
        may_pay = replays.sets < MAX_SETS and self._credit > -MAX_CREDIT and not replays.unscored
        return may_pay and levels[account] > first_level - CLEARED

    def _try_convicts(self, now: float) -> None:
        """Only while the task has an open job, which is what a mended worker is wanted for."""
        state, jobs = self._state, self._state.jobs
        is_wanted = ((jobs.left > 0) & (jobs.stage == ACTIVE)).any()
        room = MAX_PROBATIONS - sum(one.is_under_way for one in self.probations.values())
        for subject, probation in list(self.probations.items()):
            if not (replays := probation.replays):
                continue
            if replays.job:
                self._probation_credit -= replays.advance(state, now) / replays.size
                account = state.accounts.rows.get((subject[0], team_in(subject[1])), 0)
                if not replays.job and probation.has_passed(account, now):
                    self.found.append((subject, None))
                    probation.replays = None
            elif not (worker := self._worker_of(probation.verdict)):
                probation.replays, probation.is_recalled = None, False
            elif is_wanted and (replays.sets or (self._probation_credit > 0 and room > 0)):
                room -= not replays.sets
                if not replays.begin(state, worker, 0, now):
                    probation.replays, probation.is_recalled = None, False
                    probation.opens_at = now + FIRST_WAIT_S

    def _end_probation(self, subject: Subject) -> None:
        if replays := self.probations.pop(subject).replays:
            replays.end(self._state)

    def _worker_of(self, whose: Subject | Verdict) -> int:
        """Its latest run, if that is present. A verdict must be of this task, with no ban beside it."""
        state, workers = self._state, self._state.workers
        name, scope = (whose.worker, whose.team) if isinstance(whose, Verdict) else whose
        own = where(
            are_present(state) & (workers.account == state.accounts.rows.get((name, team_in(scope)), -1))
        )
        worker = own[workers.joined_at[own].argmax()].item() if len(own) else 0
        if worker and isinstance(whose, Verdict):
            ruling = state.eligibility.verdicts.get((name, None), whose)
            return worker * (whose.task == workers.info[worker].task and ruling.kind != "banned")
        return worker
