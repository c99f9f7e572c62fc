"""What really happened to each draw, as its worker saw it. Times are the world's."""

import math
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from clippool.scheduler.trials import FIRST_TRIAL
from clippool.wire.fleet import Happened
from tests.seeded.story import Story


@dataclass
class Run:
    """A draw whose grant a worker has heard."""

    story: "DrawnStory"
    rollout: int
    draw: int
    worker: Any
    held: Any  # the worker's own record of it
    granted_at: float
    begun: Any = None  # as its process ran it, by its worker's clock
    forgotten_at: float = math.inf  # when its worker was told to free its seat

    def __repr__(self):
        return f"draw {self.rollout}.{self.draw} on {self.worker.name}"

    @property
    def is_trial(self):
        return self.draw >= FIRST_TRIAL

    @property
    def started_at(self):
        return self.begun.started_at - self.worker.loop.origin_s if self.begun else math.inf

    @property
    def ended_at(self):
        ends_at = self.begun.ends_at - self.worker.loop.origin_s if self.begun else math.inf
        return min(ends_at, self.worker.died_at)

    def ran_s(self, until):
        return max(min(self.ended_at, until) - self.started_at, 0)

    def ended_as(self, kind):
        """Whether the team's function ran to that end."""
        end = self.begun and self.begun.end
        return bool(end) and end.kind is kind and self.ended_at < self.worker.died_at

    @property
    def is_misfit(self):
        """Whether it gave a score outside its job's range, which is that draw's error."""
        return self.ended_as(Happened.SCORED) and any(one and one > 1 for one in self.begun.end.scores)

    @property
    def is_acknowledged(self):
        end = self.held.end
        return (
            self.forgotten_at < math.inf and bool(end) and end.kind is Happened.SCORED and not self.is_misfit
        )


class Verdict(NamedTuple):
    """A leader's decision that a draw has ended. It may never be saved."""

    stage: int
    cause: int
    seconds: float
    at: float
    leader: int
    is_scaled: bool  # that leader took the worker for slow, and so shortened its ages


class Voiding(NamedTuple):
    request: str
    shards: set
    workers: set
    at: float


class Reading(NamedTuple):
    """A closed job, as a team reads it."""

    draws: Any
    counted: list  # its rollouts
    reports: list


@dataclass
class DrawnStory(Story):
    owner: str | None = None
    asked_for: dict = field(default_factory=dict)  # its spec, as its team wrote it
    mean_s: float = 1.0  # of its draws
    runs: dict = field(default_factory=dict)  # by rollout and draw
    verdicts: dict = field(default_factory=dict)  # by rollout and draw, each a list
    ends: dict = field(default_factory=dict)  # by rollout and draw: the first verdict that was saved
    open_in: dict = field(default_factory=dict)  # likewise, the latest epoch whose leader read it as open
    reading: Reading | None = None
    is_said_to_be_over: bool = False  # by its progress, with no team's close

    @property
    def per_shard(self):
        return self.spec.rollouts_per_shard

    @property
    def rollouts(self):
        return self.spec.shards * self.per_shard

    def voidings(self, rollout, worker):
        """The redos that name this rollout or worker, each with the generation that it began."""
        shard = rollout // self.per_shard
        return [
            (at, one) for at, one in enumerate(self.redone, 1) if shard in one.shards or worker in one.workers
        ]

    def is_void(self, rollout, worker, generation):
        return any(generation < at for at, _ in self.voidings(rollout, worker))


class Spells:
    """The times at which some trouble was in force. They may overlap."""

    def __init__(self, world):
        self._world, self._spans = world, []

    def begin(self):
        """Returns the call that ends it."""
        self._spans.append(span := [self._world.now, math.inf])
        return lambda: span.__setitem__(1, min(span[1], self._world.now))

    @property
    def is_now(self):
        return any(end == math.inf for _, end in self._spans)

    def seconds(self, since, until):
        return sum(max(min(end, until) - max(start, since), 0) for start, end in self._spans)
