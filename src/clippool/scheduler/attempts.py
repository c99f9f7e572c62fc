"""A shard that has been dealt and has no report yet, and the attempts at it."""

import math
from dataclasses import dataclass, field

from clippool.scheduler.failures import Strike
from clippool.scheduler.fleet import Worker
from clippool.scheduler.pace import Member
from clippool.scheduler.reports import ShardReport

AttemptId = tuple[int, int, str]  # number, generation, worker. After a redo the numbers repeat


@dataclass(slots=True, eq=False)
class Attempt:
    """Times are the scheduler's, so a slow link counts against an attempt as slow compute does."""

    number: int
    worker: Worker
    member: Member
    zone: str
    started_at: float
    heard_at: float
    stepped_at: float
    beat_s: float
    generation: int = 0
    steps: int = 0
    last_step_s: float = 0
    longest_pause_s: float = 0
    hangs_before: int = 0
    run_id: str | None = None  # of the worker's process, when it was dealt
    is_past_share: bool = False
    is_last_try: bool = False  # when it began
    is_drawn: bool = False  # its shard came from the deck, so its score is a fair sample of its worker's
    has_begun: bool = False  # its worker has spoken of it, so the assignment arrived
    gives_way: bool = False  # under `replicate`: its worker is too quick for its record to count unchecked
    report: ShardReport | None = None  # it has finished, and waits for a rival
    is_noted: bool = False  # the team has been told that it may be hung

    @property
    def id(self) -> AttemptId:
        return self.number, self.generation, self.worker.name

    def hear(self, steps: int, now: float) -> bool:
        """Returns whether it has moved on."""
        self.longest_pause_s = max(self.longest_pause_s, self.heard_at - self.stepped_at)
        self.heard_at, self.has_begun = now, True
        if steps <= self.steps:
            return False
        self.last_step_s = (now - self.stepped_at) / (steps - self.steps)
        self.steps, self.stepped_at = steps, now
        return True

    @property
    def elapsed_s(self) -> float:
        return self.heard_at - self.started_at

    @property
    def mean_step_s(self) -> float:
        return self.elapsed_s / (self.steps + 0.5)

    @property
    def stalled_s(self) -> float:
        return self.heard_at - self.stepped_at


@dataclass(slots=True, eq=False)
class OpenShard:
    index: int
    next_attempt: int = 0
    live: list[Attempt] = field(default_factory=list)
    ended: set[AttemptId] = field(default_factory=set)  # ignore all news of these but a record
    strikes: list[Strike] = field(default_factory=list)
    failed_at: float = -math.inf
    retry_at: float = 0
    is_refused: bool = False  # by the replicas
    hangs: int = 0
    losses: int = 0  # that count against it
    lost_on: list[str] = field(default_factory=list)  # the worker of every loss
    first_lost_at: float = math.inf
    lost_at: float = -math.inf  # when the last attempt that counted as a loss fell silent
    found_at: float = -math.inf  # when a worker first spoke of it, if an earlier scheduler dealt it
    backups: int = 0
    leeway: float = 1  # grows when a healthy worker's backup gains nothing

    @property
    def failures(self) -> int:
        return sum(strike.counts for strike in self.strikes)
