"""Decides what follows from the evidence: who is suspected, convicted and freed, and which jobs must wait.

A result cannot be changed, so a job whose rollouts have all ended is *held* while a verdict is likely:

- while a conviction is on its way to the job's replicas;
- while one of its workers is a *suspect*. That one is then *checked*, as `checks` says;
- while the fleet is new, or more of it looks wrong than chance explains, if other jobs bring more evidence.

No job is held past half of its deadline.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

import numpy as np

from clippool.model.fleet import Subject, Verdict
from clippool.model.scopes import is_local, owner_in, team_in
from clippool.model.spec import Spec
from clippool.scheduler import disputes, evidence, hasty, placing, ranks
from clippool.scheduler.checks import (
    BUDGET,
    MIN_SHIFT,
    RECORD_UNITS,
    Checks,
    are_suspects,
    disputed,
    level,
    worker_of,
)
from clippool.scheduler.columns import Array, totals, where
from clippool.scheduler.dealing import MISSED_S, are_present, sound_workers
from clippool.scheduler.lengths import Running
from clippool.scheduler.probation import FIRST_WAIT_S, Probation
from clippool.scheduler.record_list import Part
from clippool.scheduler.replays import exhibit_of
from clippool.scheduler.silence import LEASE_S
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, MIN_WORKERS

# An alarm takes this share of a fleet, who are taken to be so many deviations off. Fewer are each checked.
ALARMING_SHARE, ALARMING_SHIFT = 0.01, 0.5
ALARMS, SOUND_TAIL = np.log([300, 3_000, 30_000]), 8  # a sound worker is past x under 8 / exp(x) of the time
MAX_PROBATIONS = 8  # at once
MAX_PROBATION_CREDIT = 100  # replays that may be saved up. Probations earn theirs by units, and not by draws
WEIGH_S_PER_RECORD = 1e-5
RECORDS_A_TURN = 16_384  # a large fleet's records are weighed a few at a time, so that no turn is long


class Judge:
    def __init__(self, state: State, now: float) -> None:
        self._state, self._weigh_at, self._noted_at = state, now, now
        self._has_passed = self._was_paused = False
        self.found: list[tuple[Subject, Verdict | None]] = []  # for the driver to take. None frees a worker
        self.pauses = 0  # while the driver has any, every job is held
        self.probations: dict[Subject, Probation] = {}
        self.avoided: Mapping[str, frozenset[str]] = {}  # as `record.doubts.Doubts` has them
        self._spared = set[str]()  # suspects run on, so that they can be convicted
        self.checks, self._probation_credit = Checks(state, self._convict), float(MAX_PROBATION_CREDIT)
        self._stored = 0.0, 0.0, 0.0

    def set_verdicts(self, verdicts: Iterable[Verdict], now: float) -> None:
        """All that hold. A barred worker gets no more draws, and those that it has are lost."""
        state, known = self._state, self._state.eligibility.verdicts
        holding = {
            (one.worker, one.team): one for one in [*verdicts, *filter(None, dict(self.found).values())]
        }
        if holding.keys() != known.keys():  # its own finding comes back to it, and that takes long
            state.eligibility.set_verdicts(holding.values())
        state.eligibility.verdicts = holding
        for subject in (known.keys() ^ holding.keys()) & state.accounts.rows.keys():
            state.accounts.clear(account := state.accounts.rows[subject])
            self.checks.end(account)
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

    @property
    def units(self) -> float:
        """How much it has weighed."""
        return float(self._state.accounts.units.sum())

    def take_table(self) -> tuple[bytes, int]:
        """For a later leader to `restore`, with its size in accounts. It is empty if nothing has changed."""
        shards, failures = self.totals()
        stored, self._stored = self._stored, (shards.sum(), failures.sum(), self._state.accounts.level.sum())
        accounts = self._state.accounts
        return (b"", 0) if stored == self._stored else (accounts.packed(shards, failures), accounts.count)

    def restore(self, packed: bytes, now: float) -> None:
        self._state.accounts.restore(packed, self._state.jobs.pages, now)
        for subject in self._state.eligibility.verdicts.keys() & self._state.accounts.rows.keys():
            self._state.accounts.clear(self._state.accounts.rows[subject])

    def heed_doubts(self) -> None:
        """Call it in each turn, before anything is dealt."""
        if self.avoided or self._state.eligibility.avoided:
            self._state.eligibility.avoid(self.avoided, self._spared, are_present(self._state))

    def review(self, running: Running, now: float) -> bool:
        """Returns whether it has finished a pass over every record since the last review."""
        state, self._noted_at = self._state, now
        evidence.note_old(state, running)
        self._weigh_next(now)
        is_due, self._has_passed = self._has_passed, False
        if is_due:
            state.workers.has_records[:] = False
            state.workers.has_records[state.records.workers()] = True
            state.accounts.trim(np.unique(state.workers.account))
            # These may close at a goal or a deadline. A fleet that is starting has workers that seem slow.
            hasty.name_unvouched(state, now > state.jobs.ends_at - state.jobs.deadline_s + LEASE_S)
        self._spared = {name for name, _ in state.accounts.subject[are_suspects(state)]}
        self.checks.review(now)
        if self.probations:
            self._try_convicts(now)
        return is_due

    def hold(self, supply: Array, is_reviewed: bool, now: float) -> None:
        """Call it just before the journal is taken. `supply` is the dealer's."""
        state, jobs = self._state, self._state.jobs
        if len(state.records) > RECORDS_A_TURN:
            self._weigh_next(now)
        has_ended = (is_open := (jobs.stage == ACTIVE) & ~jobs.is_over) & (jobs.left == 0)
        if (is_new := has_ended & (jobs.weighed != jobs.serial)).any():
            jobs.weighed[is_new] = jobs.serial[is_new]
            self._weigh(Part.of_jobs(is_new, jobs.size), now)
            if state.has_affinities:
                disputes.weigh(state, is_new & (sound_workers(state) >= MIN_WORKERS), disputed(state))
            hasty.name_unvouched(state, is_new)
        elif not is_reviewed and self._was_paused <= bool(self.found or self.pauses):
            return
        self._was_paused = bool(self.found or self.pauses)
        may_wait = is_open & (now < jobs.ends_at - jobs.deadline_s / 2)
        is_dealt = (supply > 0) & (jobs.busy > 0) if len(supply) == jobs.capacity else jobs.busy < 0
        is_dealt &= (jobs.affinity == 0) | (jobs.sound_rollout >= 0)  # or its load may hang
        has_work = totals(jobs.owner, is_dealt, len(state.eligibility.owners) + 1).take(jobs.owner) > 0
        is_held = self.checks.hold(may_wait, has_work, now) | self._was_paused
        if (has_ended & has_work).any():
            is_held |= has_work & self._lack_evidence()
        if now < state.began_at + MISSED_S and np.count_nonzero(state.accounts.units) >= MIN_WORKERS:
            # An earlier leader may have held it, for workers that have yet to call.
            is_held |= jobs.was_begun & ((jobs.scored_at < state.began_at) | are_suspects(state).any())
        jobs.is_held[:] = is_held & may_wait & has_ended

    def _weigh_next(self, now: float) -> None:
        if now >= self._weigh_at:
            part, is_last = self._state.records.next_part(RECORDS_A_TURN)
            self._weigh_at = now + WEIGH_S_PER_RECORD * self._weigh(part, now)
            self._has_passed |= is_last

    def _weigh(self, only: Part, now: float) -> int:
        """It convicts the worst first, since a broken worker makes the others seem to err the other way."""
        accounts = self._state.accounts
        count, weighed = evidence.weigh(self._state, only, self._noted_at)
        self.checks.earn(sum(one.draws for one in weighed))
        units = sum(len(one.job) for one in weighed)
        self._probation_credit = min(self._probation_credit + BUDGET * units, MAX_PROBATION_CREDIT)
        guilty = where(accounts.level >= level(self._state))
        for account in guilty[(-accounts.level[guilty]).argsort()].tolist():
            shown = [
                (one.job[at], one.group[at]) for one in weighed for at in where(one.account == account)[:1000]
            ]
            page, bet = accounts.best(account)
            counts = Counter(one for one in shown if page in self._state.jobs.pages[one[0]])
            if counts and accounts.level[account] >= level(self._state):
                job, group = counts.most_common(1)[0][0]
                if not self._may_hold_for_all(account, job):
                    self._convict(account, page, bet, job, group, now)
        return count

    def _may_hold_for_all(self, account: int, job: int) -> bool:
        """A verdict for one owner would stop the draws that are about to bring one for all of them."""
        accounts, (name, scope) = self._state.accounts, self._state.accounts.subject[account]
        whole, needed = accounts.rows.get((name, team_in(scope)), 0), level(self._state)
        is_near = accounts.level[whole] >= needed / 2 and accounts.level[account] < 2 * needed
        return bool(is_local(scope) and is_near and self._state.jobs.undealt[job])

    def _convict(self, account: int, page: int, bet: int, job: int, group: int, now: float) -> None:
        """A test tells only who differs, so it never takes half of the workers that a job invites."""
        state, accounts, eligibility = self._state, self._state.accounts, self._state.eligibility
        (name, scope), spec, workers = accounts.subject[account], state.jobs.spec[job], state.workers
        accounts.clear(account)
        invited = are_present(state) & eligibility.invited(job, state.jobs.terms[job].versions)[workers.kind]
        invited &= placing.meet_needs(state, slice(None), job, group)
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
        expected, slots = len(own) * SOUND_TAIL / np.exp(ALARMS), state.workers.slots[are_present(state)]
        high = where(accounts.level.take(own) > ALARMS[0])
        is_high = accounts.evidence[own[high]][:, pages].min(2).max((1, 2), initial=0)[:, None] > ALARMS
        is_alarming = is_high.sum(0) > np.maximum(
            expected + 3 * expected**0.5 + 0.5, ALARMING_SHARE * len(own)
        )
        # For each worker that stands out, about as many again have yet to.
        share, units = (
            2 * (slots[high] @ is_high * is_alarming).max() / slots.sum(),
            jobs.size / accounts.unit[own].mean(),
        )
        is_moved = share * ALARMING_SHIFT * np.sqrt(units) >= MIN_SHIFT
        return is_moved | (accounts.units.sum() < np.minimum(units / 2, RECORD_UNITS) * len(own))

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

    def _worker_of(self, verdict: Verdict) -> int:
        """If it is present with this verdict's task, and has no ban."""
        worker = worker_of(self._state, (verdict.worker, verdict.team))
        is_banned = self._state.eligibility.verdicts.get((verdict.worker, None), verdict).kind == "banned"
        return worker * (worker and not is_banned and verdict.task == self._state.workers.info[worker].task)
