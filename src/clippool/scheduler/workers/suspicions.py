"""Adds up what jobs' screenings say of each worker, and runs a cross-check of those that look wrong.

A worker's *suspicion* is a CUSUM of the screenings' log likelihood ratios, for each metric and shift. The
screening is only approximate, so the level that starts a check rises with the replays spent on workers that
were not convicted. Those therefore cost at most `BUDGET` in the long run, whatever the scores are like.

A suspect is *likely broken* once its suspicion and its check together have odds that hardly any sound fleet
of this size would show. Jobs then wait for the check. Until then it runs few pairs at once, to waste few.

A local conviction starts a *wide* check, whose controls may all convict the worker for every team it serves.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from clippool.model.fleet import Evidence, name_among
from clippool.model.scopes import may_testify, team_in
from clippool.model.spec import Spec, key_of
from clippool.scheduler.identities import id_of
from clippool.scheduler.jobs.attempts import OPEN_END
from clippool.scheduler.jobs.dealing import Dealt
from clippool.scheduler.jobs.hearing import declared_scores
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.messages import FIRST_REPLAY, LEASE_S, MIN_WORKERS, SHIFTS, Screened
from clippool.scheduler.tickets import order_for
from clippool.scheduler.workers.crosschecks import MAX_OPEN, ODDS, CrossCheck, Pair, Scores
from clippool.scheduler.workers.fleet import Fleet, Worker
from clippool.scheduler.workers.reputation import LIMIT, SCATTER_BETS, SIGNS, TILTS
from clippool.scheduler.workers.standing import MAX_EVIDENCE_SHARDS, Standings
from clippool.wire.work import MAX_BEAT_S, Assignment, News, Order, WorkerInfo

LEVEL = 11.0
LIKELY_ABOVE, USUAL_WORKERS = 2.0, 100  # above `LEVEL`, in a fleet of up to this size
MAX_PRIOR = 20.0  # the most odds from a suspicion that pairs must outweigh to clear a worker
MAX_LOG_ODDS = 100.0
TELLING_PAIRS = 100  # a real fault has shown by then, so a high suspicion counts no more
FIRST_OPEN = 24  # pairs at once, until the suspect is likely broken
VERDICT_S = 10.0  # by then a stored verdict has reached every host
BUDGET = 0.005  # replayed draws for each that was screened
DRAWS_PER_LEVEL, DRAWS_PER_WORKER = 60, 1  # replays raise the level by 1 for each so many
USUAL_DRAWS = 400  # what a check is taken to waste while it runs, over the odds that it has won
SHARD_FUNCTION_ROLLOUTS = 4  # in one replay, since such a function may have much to set up
SCATTER_ROLLOUTS = 8
QUIET_BEAT_S = 10.0
STALLED_S = 600.0
PROBATION_TILTS = 0.25, 0.5, 1  # for a worker that each of a cross-check's bets convicted


class Limits(Protocol):
    """What counts replays toward their jobs' limits: the matcher's `Listings`."""

    def may_replay(self, id: str, spec: Spec) -> bool: ...

    def note_replays(self, checked: Mapping[str, Spec], running: Counter[str], now: float) -> None: ...


class _Alarm(NamedTuple):
    level: float  # inf if another check has handed on to this worker
    sign: int
    job: str
    group: int
    metric: str


@dataclass(slots=True)
class _Replay:
    check: CrossCheck
    pair: Pair
    beat_s: float
    heard_at: float


class Suspicions:
    def __init__(
        self,
        fleet: Fleet,
        standings: Standings,
        listings: Limits,
        jobs: Mapping[str, TaskJob | None],
        secret: str,
        random: Random,
    ) -> None:
        self.checks: dict[str, CrossCheck] = {}  # by suspect
        self.likely_broken: list[str] = []  # as of the last review
        self.grounds: dict[str, tuple[str, Screened]] = {}  # as in a `View`
        self._convicted_at: dict[str, float] = {}  # those of them whose verdicts are on their way
        self._fleet, self._standings, self._jobs = fleet, standings, jobs
        self._secret, self._random = secret, random
        self._alarms: dict[str, _Alarm] = {}  # of the workers that await a check
        self._wanting: dict[CrossCheck, None] = {}  # the checks that may lack a control
        self._replays: dict[tuple[str, int], _Replay] = {}  # by worker and attempt
        self._listings = listings
        self._stopping: list[tuple[str, float]] = []  # the job of each replay of an ended check, and a time
        self._debt = 0.0  # in draws

    def jobs_in_use(self) -> set[str]:
        return {each.job for each in self._alarms.values()} | self._replayed_jobs()

    def _replayed_jobs(self) -> set[str]:
        return {each.job for each in self.checks.values()} | {job for job, _ in self._stopping}

    def _count_toward_limits(self, now: float) -> None:
        jobs = filter(None, map(self._jobs.get, sorted(self._replayed_jobs())))
        limited, running = {job.id: job.spec for job in jobs if _is_limited(job)}, Counter[str]()
        if limited:
            running.update(
                [*(one.check.job for one in self._replays.values()), *(job for job, _ in self._stopping)]
            )
        self._listings.note_replays(limited, running, now)

    def _level_after(self, wasted_draws: float) -> float:
        return LEVEL + wasted_draws / (DRAWS_PER_LEVEL + DRAWS_PER_WORKER * len(self._fleet.live))

    @property
    def _level(self) -> float:
        unsure = (each for each in self.checks.values() if not self._is_likely(each))
        return self._level_after(self._debt + sum(USUAL_DRAWS / max(each.odds, 1) for each in unsure))

    @property
    def _by_chance(self) -> float:
        """How much higher the highest suspicion is in a sound fleet of this size."""
        return math.log(max(len(self._fleet.live) / USUAL_WORKERS, 1))

    def _prior(self, check: CrossCheck) -> float:
        """The odds that its suspicion has won, beyond those that start a check."""
        most = MAX_LOG_ODDS if check.decided < TELLING_PAIRS else self._by_chance
        return math.exp(min(check.suspicion - self._level_after(self._debt), most))

    def _is_likely(self, check: CrossCheck) -> bool:
        return self._prior(check) * check.net_odds > math.exp(LIKELY_ABOVE + self._by_chance)

    def add(self, job: str, screened: Screened) -> None:
        self._debt = max(self._debt - BUDGET * screened.draws, 0)
        logs = np.frombuffer(screened.logs, np.float32).reshape(-1, len(SHIFTS)).astype(float)
        sums = self._standings.reputation.suspect(screened.metric, screened.workers, logs)
        for at, worker in enumerate(screened.workers) if self.checks else ():
            if (check := self.checks.get(worker)) and check.metric == screened.metric and check.may_hand_on:
                check.suspicion = float(sums[at, np.multiply(SHIFTS, check.sign) > 0].max())
        for at in np.flatnonzero(sums.max(1) > self._level).tolist():
            shift = int(sums[at].argmax())
            if logs[at, shift] > 0 and (worker := screened.workers[at]) not in self.checks:
                sign = 1 if SHIFTS[shift] > 0 else -1
                self._alarms[worker] = _Alarm(sums[at, shift], sign, job, screened.group, screened.metric)

    def review(self, now: float) -> None:
        lease_s = self._fleet.lease_s
        for key in [key for key, one in self._replays.items() if now - one.heard_at > one.beat_s + lease_s]:
            replay = self._replays.pop(key)
            replay.check.end_replay(replay.pair, key[0], None, now)
        for check in list(self.checks.values()):
            self._judge(check, now)
        for id, alarm in sorted(self._alarms.items(), key=lambda item: -item[1].level):
            if alarm.job in self._jobs:
                self._begin(id, self._alarms.pop(id), now)
        self._widen(now)
        self._list_likely_broken(now)
        self._stopping = [(job, until) for job, until in self._stopping if now < until]
        self._count_toward_limits(now)

    def _list_likely_broken(self, now: float) -> None:
        """No job waits for a check that stands still, as one does that has too few controls."""
        self._convicted_at = {
            id: now if id in self._standings.to_store else at
            for id, at in self._convicted_at.items()
            if now - at < VERDICT_S
        }
        moved_since = now - QUIET_BEAT_S - self._fleet.lease_s
        likely = (
            id for id, one in self.checks.items() if one.moved_at > moved_since and self._is_likely(one)
        )
        self.likely_broken = sorted({*likely, *self._convicted_at})
        self.grounds = {
            id: self.grounds.get(id) or self._grounds_of(self.checks[id])
            for id in self.likely_broken
            if id in self.grounds or (id in self.checks and not self.checks[id].scatter_bet)
        }

    def _grounds_of(self, check: CrossCheck) -> tuple[str, Screened]:
        """A screening that would make a new matcher take the suspect for likely broken."""
        logs = (np.multiply(SHIFTS, check.sign) > 0) * (2 * LEVEL + self._by_chance)
        packed = logs.astype(np.float32).tobytes()
        return check.job, Screened(check.group, check.metric, 0, [check.suspect.id], packed)

    def _widen(self, now: float) -> None:
        """A conviction waits here until the worker and enough controls are live.

        It gives the check no head start, or one team's workers could make all teams' jobs wait.
        """
        for alias, verdict in list(self._standings.to_widen.items()):
            worker = self._fleet.live.get(id_of(verdict.worker, team_in(verdict.team)))
            job = self._jobs.get(verdict.exhibit.job) if verdict.exhibit else None
            if not (worker and worker.is_sound and job and verdict.exhibit):
                continue
            if worker.verdict or worker.id in self.checks or job.params_digest != verdict.exhibit.params:
                continue
            group = job.group_names.index(name_among(job.group_names, verdict.group))
            metric, shards = name_among(job.judged, verdict.metric), verdict.exhibit.shards
            alarm = _Alarm(self._level_after(self._debt), SIGNS[verdict.bet], job.id, group, metric)
            check = _check_of(worker, job, alarm, shards, now)
            check.is_wide, check.may_hand_on = True, False
            if verdict.bet in SCATTER_BETS:  # it may show only in the means of several rollouts
                check.scatter_bet, check.rollouts = verdict.bet, min(SCATTER_ROLLOUTS, job.shards.rollouts)
            able = (other for other, _ in self._fleet.able(job.invited) if other is not worker)
            if sum(self._is_trusted(check, other) for other in able) >= MIN_WORKERS - 1:
                self.checks[worker.id] = check
                del self._standings.to_widen[alias]

    def _begin(self, id: str, alarm: _Alarm, now: float) -> None:
        """At most a third of a job's workers are suspects, so that the rest can be their controls."""
        worker, job = self._fleet.live.get(id), self._jobs[alarm.job]
        if not (job and worker and worker.info and worker.is_sound) or self._standings.is_out(id, job.owner):
            return
        has_controls = self._fleet.census(job.invited, now).workers >= MIN_WORKERS * (len(self.checks) + 1)
        if has_controls and alarm.level > self._level:
            own = np.flatnonzero(job.spec.group_index() == alarm.group)
            shards = own[self._random.sample(range(len(own)), min(len(own), MAX_EVIDENCE_SHARDS))].tolist()
            self.checks[id] = _check_of(worker, job, alarm, shards, now)

    def _is_out(self, check: CrossCheck, worker: Worker) -> bool:
        if check.is_wide and worker is check.suspect:
            return bool(worker.verdict)
        return self._standings.is_out(worker.id, job.owner if (job := self._jobs[check.job]) else None)

    def _is_trusted(self, check: CrossCheck, worker: Worker) -> bool:
        if check.is_wide and not may_testify(worker.team, check.suspect.team):
            return False
        is_in_doubt = worker.is_suspect or worker.is_too_fast or worker.id in self.checks
        return not (is_in_doubt or self._is_out(check, worker))

    def _judge(self, check: CrossCheck, now: float) -> None:
        worker, job, reputation = check.suspect, self._jobs[check.job], self._standings.reputation
        check.settle(self._fleet.live.__contains__)
        # The bets on ranks are fair too, so what they have won may be staked on the check.
        needed = min(ODDS, LIMIT / max(reputation.evidence(worker.id), 1))
        standings, owner = self._standings, job.owner if job else None
        is_over, bet = check.finding(
            partial(self._is_trusted, check), needed, min(self._prior(check), MAX_PRIOR)
        )
        self._standings.checked[worker.id] = check.odds
        if job and bet is not None and not self._is_out(check, worker):
            tilt = check.scatter_bet or TILTS.tolist().index(check.sign * PROBATION_TILTS[bet])
            evidence = Evidence(job.id, job.params_digest, tuple(check.shards))
            group = job.group_names[check.group]
            witnesses = standings.witnesses(job.invited, (one.id for one in check.controls))
            accused = worker.id if check.is_wide else standings.accused(worker.id, witnesses, owner)
            standings.convict(accused, check.metric, tilt, group, evidence, job.invited, now)
        is_out = self._is_out(check, worker)
        has_gone = is_out or worker.id not in self._fleet.live or not worker.is_sound
        if is_over or has_gone or now - check.moved_at > STALLED_S:
            del self.checks[worker.id], self._standings.checked[worker.id]
            self._wanting.pop(check, None)
            self._stopping += [
                (check.job, now + LEASE_S) for one in self._replays.values() if one.check is check
            ]
            self._replays = {key: one for key, one in self._replays.items() if one.check is not check}
            reputation.lift_suspicion(worker.id)
            if is_out:
                self._convicted_at[worker.id] = now
            else:
                self._debt += 2 * len(check.pairs) * check.rollouts
            if (odd := check.odd_control) and odd.id not in self.checks:
                self._alarms[odd.id] = _Alarm(math.inf, -check.sign, check.job, check.group, check.metric)

    def may_have_replay_for(self, worker: Worker) -> bool:
        return bool(self._wanting) or worker.id in self.checks

    def deal(self, worker: Worker, info: WorkerInfo, now: float) -> Assignment | None:
        """A suspect's own replay, or a trusted worker's control of another's."""
        if info.form == "record":
            return None
        if check := self.checks.get(worker.id):
            job, most_open = self._jobs[check.job], MAX_OPEN if self._is_likely(check) else FIRST_OPEN
            if job and self._may_run(job, info) and (pair := check.deal_own(most_open)):
                self._wanting[check] = None
                return self._assign(check, pair, job, worker.id, info, now)
        elif self._wanting and worker.is_sound and not worker.verdict:
            for check in list(self._wanting):
                job = self._jobs[check.job]
                is_fit = job and self._may_run(job, info) and self._is_trusted(check, worker)
                if job and is_fit and (pair := check.deal_control(worker)):
                    return self._assign(check, pair, job, worker.id, info, now)
                if not check.unpaired:
                    del self._wanting[check]
        return None

    def _may_run(self, job: TaskJob, info: WorkerInfo) -> bool:
        return job.invited.admits(info) and self._listings.may_replay(job.id, job.spec)

    def _assign(
        self, check: CrossCheck, pair: Pair, job: TaskJob, worker: str, info: WorkerInfo, now: float
    ) -> Assignment:
        number, check.moved_at = FIRST_REPLAY + self._random.getrandbits(28), now
        beat_s = QUIET_BEAT_S if info.can_be_quiet and not _is_limited(job) else MAX_BEAT_S
        self._replays[worker, number] = _Replay(check, pair, beat_s, now)
        self._count_toward_limits(now)
        end = check.rollouts if check.rollouts < job.shards.rollouts else OPEN_END
        given = job.assignment(Dealt(pair.shard, number, 0, end), info.name, self._secret)
        seed = key_of(f"{given.seed} lap {pair.lap}") >> 11 if pair.lap else given.seed
        return replace(given, seed=seed, beat_s=beat_s, parity=None)

    def is_running(self, worker: str, attempt: int) -> bool:
        return (worker, attempt) in self._replays

    def hear(self, worker: str, news: News, now: float) -> Order | None:
        """It acknowledges no draw, so a replay's last news has them all."""
        replay = self._replays[worker, news.attempt]
        check, job = replay.check, self._jobs[replay.check.job]
        check.moved_at = replay.heard_at = now
        if job and news.state == "running" and news.elapsed_s < job.spec.deadline_s:
            return order_for(news, replay.beat_s)
        del self._replays[worker, news.attempt]
        self._count_toward_limits(now)
        check.end_replay(replay.pair, worker, _scores_of(news, job, check) if job else None, now)
        return order_for(news, None) if news.state == "running" else None


def _check_of(worker: Worker, job: TaskJob, alarm: _Alarm, shards: Sequence[int], now: float) -> CrossCheck:
    rollouts = 1 if worker.info and worker.info.form == "rollout" else SHARD_FUNCTION_ROLLOUTS
    what = job.id, alarm.group, alarm.metric, alarm.sign, shards, min(rollouts, job.shards.rollouts)
    return CrossCheck(worker, *what, now, alarm.level < math.inf, alarm.level)


def _is_limited(job: TaskJob) -> bool:
    return bool(job.spec.limits or job.spec.max_running)


def _scores_of(news: News, job: TaskJob, check: CrossCheck) -> Scores | None:
    """One for each rollout of a replay that has ended, or None if it was lost."""
    is_handed_back = news.state == "released" or news.retry_s is not None
    if is_handed_back or news.cause == "preempted" or (news.record and not news.draws):
        return None
    column, width = job.screened[check.metric], max(len(job.metrics), 1)
    rows = {draw.rollout: draw.scores for draw in news.draws if len(draw.scores) == width}
    if news.cause and not news.is_between and (declared := declared_scores(job.spec, news.cause)):
        rows.setdefault(news.steps, declared)
    return [rows[rollout][column] if rollout in rows else None for rollout in range(check.rollouts)]
