"""The scheduler of one task. `interface.Driven` says how it is driven.

A rollout's first draw to be granted is the one that counts, and that choice cannot depend on its outcome. A
later one only stands in if it is denied or lost. So a wrong guess about a worker or a hang can cost time or
width, but cannot hide a bias.

`hear` only notes what workers say. A turn decides what follows, and writes it to the `journal`. `answers`
then sends each order whose changes are saved. Work that reads every draw is done in *sweeps* and `reviews`,
which come less often as the fleet grows.

| To change | See |
|---|---|
| What is kept | `tables`, `state`, and the rules in `invariants` |
| Frames, sessions and answers | `frames`, `sessions`, `hearing`, `answering` |
| Taking up a job, and taking over its draws | `loading`, `adopting`, `matching` |
| Who gets which rollout | `eligibility`, `versions`, `shares`, `decks`, `goals`, `dealing` |
| How much of a job one worker may run | `lots`, `halves` |
| Where a rollout belongs | `placing`, `piles`, `affinity`, `loads`, `preemption` |
| How many run at once, and how often workers are heard | `pace`, `resting`, `limits`, `spending` |
| Several draws of one rollout | `families`, `copies`, `backups` |
| Several draws of one call of a shard function | `runs`, `run_ends`, `lagging` |
| How a draw ends | `settling`, `ending`, `retries`, `silence`, `hangs`, `endgame`, `overdue` |
| The tests of workers | `lengths`, `slow`, `hasty`, `strikes`, `trials` |
| What people are shown | `roster`, `census`, `listing`, `outlook` |
| Wrong scores | `records`, `ranks`, `evidence`, `disputes`, `accounts` |
| What follows from them | `replays`, `checks`, `probation`, `judge` |
"""

import math
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager

from clippool.model.amendments import JobPlace
from clippool.model.backlog import Backlog
from clippool.model.changes import Changes, Loaded, Tokens
from clippool.model.fleet import Verdict, WorkerStatus
from clippool.model.spec import key_of
from clippool.model.steering import Queue, Running
from clippool.model.views import RunningRollout
from clippool.scheduler import (
    adopting,
    affinity,
    answering,
    backups,
    census,
    endgame,
    goals,
    halves,
    hasty,
    hearing,
    invariants,
    limits,
    listing,
    loading,
    matching,
    outlook,
    preemption,
    resting,
    roster,
    sessions,
    settling,
    spending,
    upkeep,
    versions,
)
from clippool.scheduler.columns import where
from clippool.scheduler.dealing import Dealer, able_workers
from clippool.scheduler.frames import Frames
from clippool.scheduler.interface import Messages
from clippool.scheduler.judge import Judge
from clippool.scheduler.reviews import Reviews
from clippool.scheduler.silence import Silence
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, NO_LIMIT, UNREAD
from clippool.wire.fleet import MAX_REST_S, Hello
from clippool.wire.parity import Asker
from clippool.wire.work import Mailbox

QUIET_S, IDLE_S = 0.09, 1.0  # the pause between turns while nothing happens, with jobs and without
MIN_SWEEP_S, SWEEP_S_PER_DRAW = 0.03, 5e-7


class Scheduler:
    def __init__(self, leader_id: int, now: float, *, seed: int | None = None) -> None:
        self.leader_id = leader_id
        self._state = State(leader_id, now, leader_id if seed is None else seed)
        self._dealer, self._silence = Dealer(self._state), Silence(self._state, now)
        self._turn_at = self._sweep_at = self._swept_at = self._now = now
        self._finish_at, self._plan_at = math.inf, now
        self._overdue_at = self._give_up_at = math.inf
        self._awaited: list[tuple[int, int]] = []
        self._described: list[adopting.Described] = []
        self._may_answer = self._is_gathering = False
        self.judge = Judge(self._state, now)
        self._reviews = Reviews(self._state, self._silence, self.judge, now)

    def add(self, job: Loaded, now: float) -> None:
        self._described.append(loading.add(self._state, job, now))
        if not self._is_gathering:
            self._adopt(now)

    @contextmanager
    def together(self, now: float) -> Iterator[None]:
        self._is_gathering = True
        yield
        self._is_gathering = False
        self._adopt(now)

    def _adopt(self, now: float) -> None:
        described, self._described = self._described, []
        adopting.adopt(self._state, described, now)
        resting.review(self._state, now)
        self._dealer.shares.is_stale, self._turn_at = True, now
        self._sweep_at = min(self._sweep_at, self._swept_at + QUIET_S)  # it may be urgent

    def suspend(self, token: int, now: float) -> None:
        if self._state.jobs.stage[job := self._job(token)] == ACTIVE:
            loading.suspend(self._state, job)
        self._turn_at = now

    def remove(self, token: int, now: float) -> None:
        if self._job(token):
            loading.remove(self._state, token)
        self._turn_at, self._may_answer = now, True

    def unknown_jobs(self) -> Mapping[int, str]:
        return {token: ids[0] for token, ids in self._state.unread.items()}

    def ending_jobs(self) -> list[int]:
        jobs, rows = self._state.jobs, where(self._state.jobs.stage == UNREAD)
        tokens: list[int] = jobs.token.take(rows.take(jobs.busy.take(rows).argsort())).tolist()
        return tokens

    def set_verdicts(self, verdicts: Iterable[Verdict], now: float) -> None:
        """All that hold. A barred worker gets no more draws, and those that it has are lost."""
        self.judge.set_verdicts(verdicts, now)
        self._turn_at = now

    def set_drained(self, names: frozenset[str], now: float) -> None:
        """These workers finish what they run, and get no more."""
        self._state.drains.set_names(names)
        self._turn_at = now

    def set_priority(self, place: JobPlace, priority: int, now: float) -> None:
        """In place of its spec's, until its next `add`. It ignores a job that it does not have."""
        state, jobs = self._state, self._state.jobs
        for job in where((jobs.accepted_ms == place[0]) & (jobs.stage == ACTIVE)).tolist():
            if key_of(jobs.id[job]) == place[1]:
                loading.rerank(state, job, priority)
                self._turn_at = now
                for shares in filter(None, [self._dealer.shares, *state.limits.shares]):
                    shares.is_stale = True
                self._sweep_at = min(self._sweep_at, self._swept_at + QUIET_S)

    def limit_uses(self, now: float) -> dict[str, limits.Use]:
        """By the name of each limit that its jobs name."""
        state, demand = self._state, self._dealer.demand
        if not state.limits.count:
            return {}
        is_known = len(demand) == state.jobs.capacity
        return limits.uses(state, (able_workers(state) > 0) * (demand if is_known else 0), now)

    def allow(
        self,
        limit: str,
        allowed: int,
        until: float,
        now: float,
        per_s: float = math.inf,
        permits: int = 0,
        size: int = NO_LIMIT,
    ) -> None:
        """Until then, it may grant draws while fewer than so many run. With a rate, each takes a permit."""
        if limits.allow(self._state, limit, allowed, until, per_s, permits):
            self._turn_at = now
        self._state.limits.size[self._state.limits.name == limit] = size

    def hear(self, frames: Messages, hellos: Mapping[int, Hello], now: float) -> None:
        if not len(frames.links):
            return
        state, read = self._state, Frames(frames)
        self._silence.listen(now)
        if hellos:
            sessions.greet(state, frames.links, read, hellos, now)
        worker, order = sessions.place(state, frames.links, read)
        if len(order):
            hearing.hear(state, read, worker, order, now)
        self._may_answer = True
        self._turn_at = min(self._turn_at, now if state.jobs.count else now + IDLE_S)

    def on_closed(self, links: Iterable[int]) -> None:
        """Their workers get no more grants until they are heard again. They may be calling another gate."""
        rows = self._state.link_rows
        workers, closed = self._state.workers, [rows[link] for link in links if link in rows]
        workers.slots[closed], workers.rests_until[closed] = 0, -math.inf

    @property
    def idle_s(self) -> float:
        """For how long it can do without a turn while it has no job, unless there is news."""
        return MAX_REST_S if resting.may_all_rest(self._state) else IDLE_S

    @property
    def sleep_s(self) -> float:
        """The same, while it has jobs. With no worker, only the keepers of its limits must hear from it."""
        state = self._state
        return 0 if state.workers.count else IDLE_S if state.limits.count else MAX_REST_S

    def turn(self, now: float) -> Changes | None:
        self._now = now
        if now < self._turn_at:
            return None
        state = self._state
        self._silence.listen(now)
        if state.must_match:
            matching.match(state, now)
        if state.eligibility.has_narrowed:
            upkeep.stop_barred(state, now)
        self.judge.heed_doubts()
        settling.settle(state, now)
        if state.limits.count:
            limits.review(state, now)
        is_reviewed = now >= self._reviews.due_at and self._reviews.advance(now)
        # A second look at silence, before the next turn has settled them, would lose the first one's ends.
        if now >= self._give_up_at and now > self._reviews.began_at:
            self._silence.review(now)
        if is_swept := now >= self._sweep_at and state.jobs.count:
            hasty.hold_back(state, now)
            goals.review(state, now)
        if state.families.count:
            backups.settle(state, now)
        versions.before_dealing(state)
        self._dealer.deal(now)
        if is_swept:
            self._sweep(now)
        if is_swept or now >= min(self._finish_at, self._give_up_at):
            self._finish_at, self._overdue_at, last = endgame.finish(
                state, bool(self._dealer.supply.any()), now
            )
            self._give_up_at = self._silence.next_review_at(last, now) if len(last) else math.inf
            self._awaited = endgame.awaited_seats(state, last) if len(last) else []
        versions.after_dealing(state)
        self.judge.hold(self._dealer.supply, is_reviewed, now)
        changes, self._may_answer = state.journal.take(now), True
        if self._reviews.may_tidy:
            self._reviews.may_tidy = False
            upkeep.tidy(state)
        pause_s = QUIET_S if state.jobs.count else IDLE_S if state.workers.count else math.inf
        self._turn_at = now if changes else min(now + pause_s, self.closes_at)
        return changes

    @property
    def closes_at(self) -> float:
        """When a job may next end with no news, as its last draws are overdue or their workers are gone."""
        return min(self._overdue_at, self._give_up_at)

    def take_awaited(self) -> list[tuple[int, int]]:
        """The links and the seats of jobs' very last draws, if it has looked since the last call."""
        awaited, self._awaited = self._awaited, []
        return awaited

    def _sweep(self, now: float) -> None:
        state, dealer = self._state, self._dealer
        halves.time_others(state, now)
        if state.has_affinities and now >= self._plan_at:
            self._plan_at = affinity.plan(state, dealer.supply, now)
        waiting = endgame.waiting_grants(state)
        spending.wind_up(state, waiting)
        dealer.pass_waiting(waiting, now)
        endgame.recall(state, waiting, dealer.supply, now)
        if state.has_preempting_jobs:
            preemption.review(state, dealer, waiting, now)
        self._swept_at, self._sweep_at = now, now + max(MIN_SWEEP_S, SWEEP_S_PER_DRAW * state.draws.count)

    def on_saved(self, jobs: Tokens, number: int, now: float) -> None:
        self._state.journal.on_saved(self._state.jobs_of(jobs), number, now)
        self._may_answer = True

    def answers(self, now: float) -> Messages:
        if not self._may_answer:
            return answering.NO_MESSAGES
        sent = answering.answers(self._state, now)
        self._may_answer = bool(self._state.workers.is_unanswered.any())
        return sent

    def statuses(self, now: float) -> list[WorkerStatus]:
        """Of the live workers."""
        return [one for some in self.roster(now) for one in some if one.live]

    def roster(self, now: float) -> Iterator[list[WorkerStatus]]:
        return roster.statuses(self._state, self.judge, now)

    def has_all(self, count: int) -> bool:
        """Whether it has so many jobs, and has heard from every worker that has a draw of them."""
        jobs, workers = self._state.jobs, self._state.workers
        is_unheard = (workers.busy > 0) & (workers.kind == 0)
        return bool(((jobs.stage == ACTIVE) & ~jobs.is_replay).sum() >= count and not is_unheard.any())

    def queue(self, task: str, asked: census.Asked, tokens: Iterable[int] = ()) -> Queue:
        return census.queue(self._state, task, asked, tokens)

    def ps(self, task: str, asked: census.Asked, tokens: Iterable[int], now: float) -> Running:
        return census.running(self._state, task, asked, tokens, now)

    def peers_of(self, asker: Asker) -> list[Mailbox]:
        return listing.peers_of(self._state, asker)

    def live_workers(self, token: int, now: float) -> int | None:
        """How many may run this job, or None if the scheduler does not have it."""
        return listing.live_workers(self._state, self._job(token), now)

    def slow_workers(self, token: int, now: float) -> list[str]:
        return listing.slow_workers(self._state, self._job(token), now)

    def waiting_for(self, token: int) -> str | None:
        """What keeps this job from getting grants, if it is not just its turn or a lack of workers."""
        return listing.waiting_for(self._state, self._job(token), self._now)

    def backlog(self, token: int, now: float) -> Backlog | None:
        return outlook.backlog(self._state, self._job(token), now)

    def running(self, token: int, shard: int) -> list[RunningRollout]:
        return outlook.running(self._state, self._job(token), shard)

    def check(self) -> None:
        """Raises `AssertionError` if its state breaks a rule."""
        invariants.check(self._state)

    def _job(self, token: int) -> int:
        return self._state.job_rows.get(token, 0)
