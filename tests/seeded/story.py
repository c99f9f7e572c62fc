"""The truth about one job: what its clients did and were told, and what its registers decided."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec.structs import replace

from clippool.model.provenance import Provenance, workers_of
from clippool.model.spec import key_of
from clippool.model.submission import Submission
from clippool.protocol.reports.values import Closed, Entry
from tests.seeded.loop import Violation

NO_SCORE = 0.0, math.inf, 0.0


class Report(NamedTuple):
    story: Any
    shard: int
    attempt: int
    generation: int
    unscored: int
    scores: dict  # (estimate, precision, n) by metric; the unnamed one is ""
    worker: str
    provenance: Provenance | None = None  # as a team sent it

    @property
    def source(self):
        return self.provenance or self.worker

    def is_by(self, workers):
        return not set(workers or ()).isdisjoint(workers_of(self.source))

    @property
    def is_valid(self):
        return self.shard < self.story.spec.shards and all(0 <= s[0] <= 1 for s in self.scores.values())

    @property
    def values(self):
        """With a column for each of the job's metrics."""
        return tuple(self.scores.get(name, NO_SCORE) for name in self.story.spec.metric_names or [""])

    def __repr__(self):
        estimate = f"{self.values[0][0]:.4f}"
        return f"{self.story.id}[{self.shard}] a{self.attempt} g{self.generation} {self.worker} {estimate}"


class Redone(NamedTuple):
    request: str
    shards: set
    at: float


@dataclass
class Story:
    id: str
    submission: Submission
    submitted_at: float  # when a team first tried
    forerunner: "Story | None" = None

    decisions: list = field(default_factory=list)  # by step, apart from the result
    entry: Entry | None = None
    closed: Closed | None = None
    accepted_at: float = math.inf
    closed_at: float = math.inf
    redone: list = field(default_factory=list)  # by generation, from 1

    sent: dict = field(default_factory=lambda: defaultdict(list))  # by shard, each a `Report`
    saved: list = field(default_factory=list)  # (report, when it was confirmed)
    late: list = field(default_factory=list)  # (report, when it was refused as closed)
    inherited: set = field(default_factory=set)  # the shards that from_job must have taken over
    failures: dict = field(default_factory=dict)  # by shard: when one was first confirmed, or inf
    asked: dict = field(default_factory=dict)  # "close" and "cancel": when a team first tried
    expect: Any = None
    redo_requests: dict = field(default_factory=dict)  # (shards, workers, when it was first tried)
    close_confirmed_in: int | None = None  # a generation that began before the call
    close_named: set = field(default_factory=set)  # the generations that its team asked to close
    generation: int = 0  # the latest that its team was told
    submits: list = field(default_factory=list)  # the callers of those that no 429 has ruled out
    plain_closes: int = 0  # those under way that name no generation
    creators: int = 0

    # More was destroyed than the promises cover.
    is_forfeit: bool = False
    may_lose_counted: bool = False

    @property
    def key(self):
        return key_of(self.id)

    @property
    def spec(self):
        return self.submission.spec

    @property
    def kept(self):
        """The shards that were sealed: those counted, and those past a stop."""
        result = self.closed.job.result
        return set(result.counted) | set(result.unused)

    def floor(self, shard, before=math.inf):
        """The least generation that is not void."""
        redone = enumerate(self.redone, 1)
        return max((number for number, one in redone if shard in one.shards and one.at < before), default=0)

    def standing(self, before=math.inf):
        """The reports saved before then that no redo has made void since."""
        return [one for one, at in self.saved if at < before and one.generation >= self.floor(one.shard)]

    def owed(self, before=math.inf):
        """The shards that must count."""
        inherited = {shard for shard in self.inherited if not self.floor(shard)}
        return inherited | {report.shard for report in self.standing(before)}

    def candidates(self):
        """Every report that the job may have: its own, and those that from_job may take over."""
        own = [report for reports in self.sent.values() for report in reports if report.is_valid]
        older = self.forerunner.candidates() if self.forerunner else []
        return own + [self.forerunner.handed_on(report) for report in older if self.would_take(report)]

    def is_outdated(self, generation, source):
        """Whether a report comes last: it is from before its worker's redo, here or in a forerunner."""
        named = {name for one in self.redone[generation:] for name in self.redo_requests[one.request][1]}
        return not named.isdisjoint(workers_of(source)) or (
            isinstance(source, Provenance) and source.is_outdated
        )

    def handed_on(self, report):
        """As a from_job has it. That job has none of these redos, so an outdated report says that it is."""
        if self.is_outdated(report.generation, report.source):
            source = report.provenance or Provenance(report.worker)
            report = report._replace(provenance=replace(source, is_outdated=True))
        return report._replace(generation=0)

    def failed(self, *, surely):
        """The shards that had a failure, here or in a forerunner."""
        own = {shard for shard, at in self.failures.items() if not surely or at < self.closed_at}
        return own | (self.forerunner.failed(surely=surely) if self.forerunner else set())

    def would_take(self, report):
        spec = self.spec
        is_left_out = report.is_by(spec.without_workers) or report.shard in (spec.without_shards or ())
        return not is_left_out and report.generation >= report.story.floor(report.shard) * (
            report.story is self.forerunner
        )


def require(holds, promise, story, detail=""):
    if not holds and not story.is_forfeit:
        raise Violation(f"{promise}: job {story.id} {detail}")
