"""How a convicted worker returns: it replays shards of the job that convicted it, beside a sound worker.

Only that job is known to show the fault, and only a fresh control allows for a model that has changed since.
Each of the worker's scores is ranked among the controls, and the bet that convicted it is played again. A
worker that is still broken keeps winning that bet, and a mended one loses it. No replay counts for any job.

The convicted worker goes first, so a shard that now hangs or crashes reaches no sound one.
"""

import math
from dataclasses import dataclass, field
from random import Random

import numpy as np

from clippool.model.fleet import Evidence, Verdict
from clippool.scheduler.identities import id_of
from clippool.scheduler.messages import FIRST_REPLAY, LEASE_S
from clippool.scheduler.workers.reputation import BETS, log_payoffs

FIRST_WAIT_S, MAX_WAIT_S = 10.0, 3600.0
PASS_AT, FAIL_AT = -math.log(10_000), math.log(20)  # a broken worker passes about one round in 10,000
MIN_SHARDS, MAX_SHARDS = 20, 1_000
BUDGET, MAX_CREDIT = 0.0025, 100.0  # replays for each attempt dealt, and how many may be saved up
MIN_CONTROLS = 12  # before any replay is ranked among them
MAX_UNSCORED = 3  # replays in a row


@dataclass(slots=True)
class Replay:
    convict: str
    job: str
    metric: str
    shard: int
    attempt: int
    heard_at: float


@dataclass(slots=True)
class _Round:
    verdict: Verdict
    evidence: Evidence
    opens_at: float
    wait_s: float
    own: list[float] = field(default_factory=list)
    controls: list[float] = field(default_factory=list)  # of the same shards
    shard: int = 0  # of the latest replay
    winnings: float = 0
    unscored: int = 0  # in a row
    replay: Replay | None = None

    @property
    def awaits_control(self) -> bool:
        return len(self.own) > len(self.controls)

    def is_free(self, now: float) -> bool:
        return now >= self.opens_at and (not self.replay or now - self.replay.heard_at > LEASE_S)

    def add_control(self, score: float) -> None:
        self.controls.append(score)
        self.unscored = 0
        if (pairs := len(self.controls)) >= MIN_CONTROLS:
            for at in range(pairs) if pairs == MIN_CONTROLS else [pairs - 1]:
                scores = np.array([self.own[at], *self.controls[:at], *self.controls[at + 1 :]])
                self.winnings += float(log_payoffs(scores)[0, self.verdict.bet % BETS])


class Probation:
    """A `convict` is the id or alias of a convicted worker."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._rounds: dict[str, _Round] = {}
        self._awaiting_control: dict[str, _Round] = {}
        self._credit = MAX_CREDIT

    def note_deal(self, attempts: int = 1) -> None:
        self._credit = min(self._credit + BUDGET * attempts, MAX_CREDIT)

    def begin(self, verdict: Verdict, now: float, wait_s: float = FIRST_WAIT_S) -> None:
        self.end(convict := id_of(verdict.worker, verdict.team))
        if verdict.exhibit:
            self._rounds[convict] = _Round(verdict, verdict.exhibit, now + wait_s, wait_s)

    def end(self, convict: str) -> None:
        self._rounds.pop(convict, None)
        self._awaiting_control.pop(convict, None)

    def jobs_in_evidence(self) -> set[str]:
        return {each.evidence.job for each in self._rounds.values()}

    def is_under_way(self, convict: str) -> bool:
        return convict in self._rounds and bool(self._rounds[convict].own)

    def due(self, convict: str, now: float) -> list[tuple[str, Evidence]]:
        """The convict's own next replay, if any. The budget goes first to rounds that have begun."""
        round = self._rounds.get(convict)
        if not round or round.awaits_control or self._credit < (1 if round.own else MIN_SHARDS):
            return []
        return [(convict, round.evidence)] if round.is_free(now) else []

    def due_controls(self, now: float) -> list[tuple[str, Evidence]]:
        return [
            (convict, each.evidence) for convict, each in self._awaiting_control.items() if each.is_free(now)
        ]

    def deal(self, convict: str, now: float) -> Replay:
        """The convict's next replay, or else the control of its last."""
        round = self._rounds[convict]
        if not round.awaits_control:
            round.shard = self._random.choice(round.evidence.shards)
            self._credit -= 1
        number = FIRST_REPLAY + self._random.getrandbits(28)
        round.replay = Replay(convict, round.evidence.job, round.verdict.metric, round.shard, number, now)
        return round.replay

    def find(self, worker_ids: list[str], attempt: int) -> Replay | None:
        rounds = *map(self._rounds.get, worker_ids), *self._awaiting_control.values()
        return next(
            (each.replay for each in rounds if each and each.replay and each.replay.attempt == attempt), None
        )

    def judge(self, convict: str, score: float | None, now: float) -> bool:
        """End the running replay, which gave this score or none. Returns whether the convict has passed."""
        round = self._rounds[convict]
        round.replay = None
        self._awaiting_control.pop(convict, None)
        if score is None:
            del round.own[len(round.controls) :]
            round.unscored += 1
        elif round.awaits_control:
            round.add_control(score)
        else:
            round.own.append(score)
            self._awaiting_control[convict] = round
        if round.winnings >= FAIL_AT or round.unscored >= MAX_UNSCORED or len(round.controls) >= MAX_SHARDS:
            self.begin(round.verdict, now, min(2 * round.wait_s, MAX_WAIT_S))
            return False
        return round.winnings <= PASS_AT and len(round.controls) >= MIN_SHARDS
