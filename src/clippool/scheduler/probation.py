"""How a convicted worker returns: it runs shards that already have a report, and its own do not count.

Its value takes that report's place in the block, and the bet that convicted it is played again. A worker that
is still broken keeps winning that bet, and a mended one loses it.

A job with other `params` may be another suite, which a broken worker runs well. So a worker that passes on
such jobs also replays its verdict's exhibit, and stays out if the fault still shows there. The replay alone
frees one whose group is no longer run, but only if it gives exactly the exhibit's scores, for a whole round.

The model behind that job may have changed or gone. So unless the worker gives exactly the exhibit's scores, a
sound worker runs each shard after it, as a control. A shard that now hangs or crashes reaches no sound one.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from random import Random

import numpy as np
from msgspec import UNSET, UnsetType

from clippool.model.fleet import Exhibit, Verdict
from clippool.scheduler.blocks import BlockEntry
from clippool.scheduler.fleet import LEASE_S
from clippool.scheduler.identities import id_of
from clippool.scheduler.job import TaskJob
from clippool.scheduler.reputation import BETS, log_payoffs

FIRST_ATTEMPT = 2**30  # attempts from this number up are trials
FIRST_WAIT_S, MAX_WAIT_S = 10.0, 3600.0
PASS_AT, FAIL_AT = -math.log(10_000), math.log(20)  # a broken worker passes one round in 10,000 at most
MIN_SHARDS, MAX_SHARDS = 20, 1_000
BUDGET, MAX_CREDIT = 0.005, 200.0  # trials for each shard dealt, and how many may be saved up
MIN_EXHIBIT, MAX_EXHIBIT = 8, 128  # shards. A smaller one can keep a worker out, but not free it
MIN_CONTROLS = 12  # before any replay is ranked among them
MAX_UNSCORED = 3  # replays in a row. Then the exhibit's job cannot be run any more


def exhibit_of(job: TaskJob, block: Sequence[BlockEntry], worker: str, metric: str) -> Exhibit | UnsetType:
    """`block` has the comparable reports of the one that convicts this worker."""
    if (column := job.judged.get(metric)) is None:
        return UNSET
    others = [
        (each.shard, each.values[3 * column])
        for each in block
        if each.reporter and worker not in (each.charged.id, each.reporter.id) and each.values[3 * column + 2]
    ]
    if not others:
        return UNSET
    shards, scores = zip(*others[:MAX_EXHIBIT], strict=True)
    return Exhibit(job.id, job.params_digest, shards, scores)


@dataclass(slots=True)
class Trial:
    job: str
    attempt: int
    shard: int
    others: Sequence[
        float
    ]  # the scores that its own is ranked among. For a replay, the exhibit's of that shard
    column: int
    heard_at: float
    is_replay: bool = False
    is_control: bool = False
    until: float = math.inf  # any other ends with its job


@dataclass(slots=True)
class _Tally:
    shards: int = 0
    winnings: float = 0
    unscored: int = 0  # in a row

    @property
    def acquits(self) -> bool:
        return self.winnings <= PASS_AT and self.shards >= MIN_SHARDS


def _log_payoff(score: float, others: Sequence[float], bet: int) -> float:
    return float(log_payoffs(np.array([score, *others]))[0, bet % BETS])


@dataclass(slots=True)
class _Replays(_Tally):
    order: list[int] = field(default_factory=list)  # of places in the exhibit
    own: list[float] = field(default_factory=list)
    controls: list[float] = field(default_factory=list)  # of the same shards
    has_differed: bool = False  # from the exhibit's scores, which stand in for controls until then
    has_control_failed: bool = False

    @property
    def are_spoiled_by_worker(self) -> bool:
        """Whether they end with too little to judge by, though every control could run the job."""
        is_cut_short = self.unscored >= MAX_UNSCORED or len(self.controls) < MIN_CONTROLS
        return is_cut_short and bool(self.controls) and not self.has_control_failed

    def add(self, trial: Trial, score: float | None, bet: int) -> None:
        """Each of the worker's scores is ranked among the other shards' controls, once they are enough."""
        if score is None:
            del self.own[len(self.controls) :]
            self.has_differed = True
            self.has_control_failed |= trial.is_control
        elif trial.is_control:
            self.controls.append(score)
        else:
            self.own.append(score)
            self.has_differed |= [score] != trial.others
            if self.has_differed:
                return
            self.controls.append(score)
        self.shards += 1
        if score is not None and (pairs := len(self.controls)) >= MIN_CONTROLS:
            for at in range(pairs) if pairs == MIN_CONTROLS else [pairs - 1]:
                self.winnings += _log_payoff(self.own[at], self.controls[:at] + self.controls[at + 1 :], bet)


@dataclass(slots=True)
class _Round:
    verdict: Verdict
    opens_at: float
    replay_at: float  # unless its trials have acquitted it
    wait_s: float
    trials: _Tally = field(default_factory=_Tally)  # of open jobs
    replays: _Replays = field(default_factory=_Replays)
    has_strayed: bool = False  # some trial had other `params` than the exhibit
    trial: Trial | None = None

    @property
    def has_begun(self) -> bool:
        return bool(self.trials.shards or self.replays.shards)

    def is_free(self, now: float) -> bool:
        return not self.trial or now - self.trial.heard_at > LEASE_S


class Probation:
    """A `worker` here is the id of the one that was convicted."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._rounds: dict[str, _Round] = {}
        self._replaying: list[str] = []  # every worker that awaits a control, and some that did
        self._credit = MAX_CREDIT

    def note_deal(self) -> None:
        self._credit = min(self._credit + BUDGET, MAX_CREDIT)

    def begin(self, verdict: Verdict, now: float, wait_s: float = FIRST_WAIT_S) -> None:
        opens_at = now + wait_s
        self._rounds[id_of(verdict.worker, verdict.team)] = _Round(verdict, opens_at, opens_at, wait_s)

    def end(self, worker: str) -> None:
        self._rounds.pop(worker, None)

    def needs(self, group: str | UnsetType) -> bool:
        return any(each.verdict.group == group for each in self._rounds.values())

    def exhibited_jobs(self) -> set[str]:
        return {exhibit.job for each in self._rounds.values() if (exhibit := each.verdict.exhibit)}

    def is_under_way(self, worker: str) -> bool:
        return worker in self._rounds and self._rounds[worker].has_begun

    def is_due(self, worker: str, now: float) -> bool:
        """The budget goes to rounds that have begun before it goes to new ones."""
        round = self._rounds.get(worker)
        if not round or now < round.opens_at or self._credit < (1 if round.has_begun else MIN_SHARDS):
            return False
        return round.is_free(now)

    def needs_only_replay(self, worker: str) -> bool:
        return self._rounds[worker].trials.acquits

    def may_replay_alone(self, worker: str, now: float) -> bool:
        round = self._rounds[worker]
        if not (exhibit := round.verdict.exhibit) or len(exhibit.shards) < MIN_EXHIBIT:
            return False
        return round.verdict.group is not UNSET and now >= round.replay_at

    def deal(self, worker: str, job: TaskJob, block: Sequence[BlockEntry], now: float) -> Trial:
        round, entry = self._rounds[worker], self._random.choice(block)
        at = 3 * job.judged[round.verdict.metric]
        others = [each.values[at] for each in block if each is not entry and each.values[at + 2]]
        if exhibit := round.verdict.exhibit:
            round.has_strayed |= exhibit.params != job.params_digest
        round.replays = _Replays()
        return self._start(round, job, entry.shard, others, now)

    def deal_replay(self, worker: str, job: TaskJob, exhibit: Exhibit, now: float) -> Trial:
        """The worker's own next replay, or else the control of its last."""
        round = self._rounds[worker]
        replays, size = round.replays, len(exhibit.shards)
        # In a fixed order, an exhibit that begins with low scores would fail a sound worker in every round.
        replays.order = replays.order or self._random.sample(range(size), size)
        at = replays.order[replays.shards % size]
        trial = self._start(round, job, exhibit.shards[at], [exhibit.scores[at]], now)
        trial.is_replay, trial.until = True, now + job.spec.deadline_s
        trial.is_control = self.awaits_control(worker)
        self._credit += trial.is_control  # the replay has paid for both
        return trial

    def awaits_control(self, worker: str) -> bool:
        replays = self._rounds[worker].replays
        return len(replays.own) > len(replays.controls)

    def wanting_controls(self, now: float) -> list[Verdict]:
        self._replaying = [
            each for each in self._replaying if each in self._rounds and self.awaits_control(each)
        ]
        return [self._rounds[each].verdict for each in self._replaying if self._rounds[each].is_free(now)]

    def _start(self, round: _Round, job: TaskJob, shard: int, others: Sequence[float], now: float) -> Trial:
        number = FIRST_ATTEMPT + self._random.getrandbits(29)
        round.trial = Trial(job.id, number, shard, others, job.judged[round.verdict.metric], now)
        self._credit -= 1
        return round.trial

    def trial(self, worker: str, attempt: int) -> tuple[str, Trial] | None:
        """With the worker whose probation it is. Any other may have been dealt a control."""
        for each in worker, *self._replaying:
            trial = self._rounds[each].trial if each in self._rounds else None
            if trial and trial.attempt == attempt and trial.is_control == (each != worker):
                return each, trial
        return None

    def judge(self, worker: str, trial: Trial, values: Sequence[float] | None, now: float) -> bool:
        """End the running trial, which gave these values or none. Returns whether the worker has passed."""
        round = self._rounds[worker]
        round.trial, tally = None, round.replays if trial.is_replay else round.trials
        tally.unscored = 0 if values else tally.unscored + 1
        score = values[at] if values and values[(at := 3 * trial.column) + 2] else None
        if trial.is_replay:
            round.replays.add(trial, score, round.verdict.bet)
            if self.awaits_control(worker) and worker not in self._replaying:
                self._replaying.append(worker)
        else:
            tally.shards += 1
            tally.winnings += 0 if score is None else _log_payoff(score, trial.others, round.verdict.bet)
        if tally.winnings >= FAIL_AT or round.trials.unscored or round.trials.shards >= MAX_SHARDS:
            self.begin(round.verdict, now, min(2 * round.wait_s, MAX_WAIT_S))
            if not round.trials.shards:  # an old exhibit may be out of date, so open jobs' trials do not wait
                self._rounds[worker].opens_at = now
            return False
        if not trial.is_replay:
            return tally.acquits and not round.has_strayed
        if round.trials.acquits or not round.replays.has_differed:  # a few controls may be low by chance
            if tally.acquits:
                return True
            if tally.shards < max(len(round.replays.order), MIN_SHARDS) and tally.unscored < MAX_UNSCORED:
                return False
        if round.trials.acquits and round.replays.are_spoiled_by_worker:
            self.begin(round.verdict, now, min(2 * round.wait_s, MAX_WAIT_S))
            return False
        round.replays, round.replay_at = _Replays(), now + MAX_WAIT_S
        return round.trials.acquits
