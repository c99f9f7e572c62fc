"""An attempt: a range of one shard's rollouts, which one slot runs in order."""

import math
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Literal, NamedTuple

import msgspec
from msgspec import UNSET

from clippool.model.provenance import LossCause, LostDraw, Suspicion
from clippool.model.rollouts import ReportedRollout
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.jobs.losses import NO_LOSSES, Losses
from clippool.scheduler.messages import Profile
from clippool.wire.work import MAX_BEAT_S, Draw, News, Record, WorkerInfo

AttemptId = tuple[int, int, str]  # number, generation, worker's name. After a redo the numbers repeat
OPEN_END = 2**31 - 1  # as the end of a range: wherever the shard ends
_BEFORE_THIS_SCHEDULER = -1e12
LATE_S = 0.25  # an assignment that came sooner is timed from its deal

State = Literal["dealt", "running", "finished", "failed", "silent", "stopped", "void"]
Event = Literal["hear", "finish", "fail", "fall_silent", "stop", "void"]

TRANSITIONS: dict[State, dict[Event, State]] = {
    "dealt": {"hear": "running", "fall_silent": "silent", "stop": "stopped"},
    "running": {
        "hear": "running",
        "finish": "finished",
        "fail": "failed",
        "fall_silent": "silent",
        "stop": "stopped",
    },
    # Its draws were the first, so they count if it returns in time.
    "silent": {"hear": "running", "stop": "stopped", "void": "void"},
    "finished": {"void": "void"},
    "failed": {"void": "void"},
    "stopped": {"void": "void"},
    "void": {"void": "void"},
}
LIVE: frozenset[State] = frozenset({"dealt", "running"})


class Grant(NamedTuple):
    """What an attempt may start, as its checkpoint says it. Each saved score lets it go one further."""

    window: int = 0  # the largest that it has had, as `clearance` defines it
    held_to: int = 0  # its draws of the rollouts before this one may have ended without being saved

    def reach_from(self, unsaved: int) -> int:
        """It starts only rollouts before this, if `unsaved` is its first from `held_to` on with no score."""
        return unsaved + 2 * self.window - 1


NO_GRANT = Grant()


class Ending(NamedTuple):
    """Why an attempt's running draws gave no score, and how long they are known to have run."""

    cause: LossCause
    age_s: float = 0
    cut_short: bool = False  # as in a `LostDraw`
    suspect: Suspicion | None = None  # likewise

    def of(self, rollout: int, by: tuple[str, str]) -> LostDraw:
        return LostDraw(rollout, self.cause, self.age_s, by, self.cut_short or UNSET, self.suspect or UNSET)


class Hung(NamedTuple):
    rollout: int
    found_at: float


class Listed(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An attempt as a checkpoint lists it. It may have drawn the rollouts from `first` up to `end`."""

    number: int
    generation: int
    worker: str  # its id
    run_id: str | None
    first: int
    end: int
    may_be_batch: bool
    has_started: bool  # or else its assignment may never have arrived
    lost: tuple[LostDraw, ...]
    began_s: float  # the job's age when it began
    is_live: bool
    window: int = 0
    held_to: int = 0  # as in a `Grant`
    waited_s: float = 0  # between its draws
    ignores_reach: bool = False  # as in an `Attempt`
    token_id: str = ""  # its worker's
    passed_to: int = 0  # the rollout after its last draw that has ended and does not count, as a copy's may
    passed_s: float = 0  # the total length of its draws before that rollout

    @property
    def grant(self) -> Grant:
        return Grant(self.window, self.held_to)


@lru_cache(maxsize=16_384)
def _unheard(id: str, run_id: str | None, token: str = "", token_id: str = "") -> Profile:
    """A worker that this scheduler knows only from what is saved."""
    name, team = subject_of(id)
    return Profile(
        id,
        WorkerInfo(name, "", name, team=team, run_id=run_id, form="rollout", token=token, token_id=token_id),
    )


@dataclass(slots=True, eq=False)
class Attempt:
    """The rollouts from `first` up to `steps` have ended, and those from there to `started` are running."""

    shard: int
    number: int
    generation: int
    worker: Profile
    first: int
    end: int
    dealt_at: float
    heard_at: float
    started: int
    state: State = "dealt"
    draws: list[Draw] = field(default_factory=list)
    starts: list[float] = field(default_factory=list)  # of each of `draws`
    lost: Losses = NO_LOSSES  # derived. Only `Shards.account` sets it
    ending: Ending | None = None
    denied_from: int = OPEN_END  # its worker has said that it began no rollout from here on
    record: Record | None = None  # the whole shard as one draw, in place of `draws`
    drawn_s: float = 0  # the total length of `draws`
    waited_s: float = 0  # between them, to be cleared
    listed_wait_s: float = 0  # as its checkpoint has that
    told_start_s: float = 0  # the least that `elapsed_s` was, or will be, at the start of its next draw
    clock_lead_s: float | None = None  # as its `Member` had that before it began
    late_s: float = 0  # from its deal until it began, if that is known to be long
    began_by: float = math.inf  # as its quickest news shows
    beat_s: float = MAX_BEAT_S  # its next news is due so long after `heard_at`, unless it is quiet
    elapsed_s: float = 0
    age_s: float = 0  # of the running draw
    told_age_s: float = 0  # as its own news last had it. Its worker's clock may overtake later news
    asked_end: int | None = None  # its worker is asked to give up the rollouts from here on
    hung: Hung | None = None  # it is stopped once its worker has given up the rollouts after that one
    inherited: int = 0  # the rollouts before this one started under an earlier scheduler
    is_batch: bool = False  # its rollouts all start together
    begun: int = 1  # its rollouts that the job has counted as run
    is_noted: bool = False  # the team has been told that it may be hung
    may_be_batch: bool = False  # so all of its rollouts may have started, for all that a checkpoint can say
    listed: Listed | None = None  # an earlier scheduler dealt it, and its worker has yet to tell of it
    began_s: float | None = None  # as an earlier scheduler's checkpoint has it
    is_delivered: bool = False  # some scheduler has had news of it
    is_trimmed: bool = False
    returned: tuple[int, float] | None = None  # after it was given up: its first unstarted rollout, and when
    is_recalled: bool = False  # it only stands for one saved rollout
    reach: int = 0  # it is cleared to start the rollouts before this one
    ignores_reach: bool = False  # its worker may, and so start any rollout of its range
    grant: Grant = NO_GRANT
    saved_grant: Grant = NO_GRANT  # the least that a later scheduler would find in its checkpoint
    starts_on_answer: bool = False  # its running draw began only once its last news had been answered

    @classmethod
    def restored(cls, shard: int, listed: Listed, now: float) -> "Attempt":
        worker, first = _unheard(listed.worker, listed.run_id, "", listed.token_id), listed.first
        attempt = cls(shard, listed.number, listed.generation, worker, first, listed.end, now, now, first)
        attempt.inherited, attempt.listed, attempt.began_s = OPEN_END, listed, listed.began_s
        attempt.is_delivered = listed.has_started
        return attempt

    @classmethod
    def recalled(cls, saved: ReportedRollout, metrics: int) -> "Attempt":
        """A finished attempt with just this draw, which started before any other."""
        worker, at = _unheard(id_of(saved.worker, saved.team), None, saved.token), saved.rollout
        scores = saved.scores if isinstance(saved.scores, tuple) else (None,) * max(metrics, 1)
        draws, start = [Draw(at, saved.seconds or 0, scores, saved.uri)], 2 * _BEFORE_THIS_SCHEDULER
        attempt = cls(saved.shard, saved.attempt, saved.generation, worker, at, at + 1, start, start, at + 1)
        attempt.state, attempt.draws, attempt.starts, attempt.is_recalled = "finished", draws, [start], True
        return attempt

    @property
    def id(self) -> AttemptId:
        return self.number, self.generation, self.worker.info.name

    @property
    def steps(self) -> int:
        return self.first + len(self.draws)

    @property
    def subject(self) -> tuple[str, str]:
        """As `LostDraw.lost_by` names its worker."""
        name, team = subject_of(self.worker.id)
        return name, team or ""

    @property
    def granted_to(self) -> int:
        return self.end if self.ignores_reach or not self.grant.window else min(self.reach, self.end)

    def apply(self, event: Event) -> None:
        self.state = TRANSITIONS[self.state][event]

    def start_of(self, rollout: int) -> float:
        """When an unfinished rollout started, or the earliest that it still can.

        A start is worked out from the lengths of the earlier draws and waits. Only its worker knows how long
        an order took to come, and says so with the score at the latest. The time at which news arrives would
        not do, since a quick outcome is told sooner.
        """
        ran_s = self.drawn_s + self.waited_s
        if rollout < self.inherited:
            if self.began_s is None:
                return _BEFORE_THIS_SCHEDULER + self.number
            return (
                _BEFORE_THIS_SCHEDULER
                + self.began_s
                + max(ran_s, self.told_start_s) * (not self.is_batch)
                + 1e-3 * self.number
            )
        dealt_at = self.dealt_at + 1e-6 * self.number  # copies may be dealt at one instant
        began_at = min(dealt_at + self.late_s, self.began_by)
        if self.is_batch:
            return max(dealt_at, began_at)
        start = max(dealt_at + ran_s, began_at + self.told_start_s)
        start += self.told_age_s * (rollout > self.steps)
        if self.returned and rollout >= self.returned[0]:
            # Others were dealt these meanwhile. Their quick draws have counted, so their slow ones must too.
            return max(start, self.returned[1])
        return start

    def note_beginning(self, began_s: float) -> None:
        """Its checkpoint was read only after its worker had told of it."""
        own_starts = self.starts[max(self.inherited - self.first, 0) :]
        draws, self.draws, self.starts, self.drawn_s, self.began_s = self.draws, [], [], 0, began_s
        told_start_s, self.told_start_s = self.told_start_s, 0
        for draw in draws:
            self.add(draw)
        self.told_start_s = told_start_s
        self.starts[len(draws) - len(own_starts) :] = own_starts

    def _note_start(self, elapsed_s: float) -> None:
        """A function's set-up may do anything, so it does not put off the first draw."""
        if self.draws:
            self.told_start_s = max(self.told_start_s, elapsed_s)

    def add(self, draw: Draw) -> None:
        self._note_start(draw.began_s)
        self.starts.append(self.start_of(draw.rollout))
        self.draws.append(draw)
        self.drawn_s += draw.seconds

    def hear(self, news: News, size: int, metrics: int, now: float, is_batch_likely: bool) -> None:
        """Take in its progress. News may be repeated, or arrive out of order."""
        self.is_delivered = True
        self.heard_at, self.starts_on_answer = now, False
        self.began_by = min(self.began_by, now - news.elapsed_s)
        if self.clock_lead_s is not None and news.began_clock_s is not None:
            late_s = news.began_clock_s + self.clock_lead_s - self.dealt_at
            self.late_s = late_s if late_s > LATE_S else 0
        if news.end is not None:
            self.end = max(min(self.end, news.end), self.steps)
        started = news.steps if news.state == "finished" and not news.record else news.started
        if self.draws or news.draws:
            self.is_batch = news.is_batch
        elif started is None or started > self.first + 1:
            self.is_batch = True
        else:  # a function that has read only its first seed may be of either kind
            self.is_batch &= is_batch_likely
        for draw in news.draws:
            if draw.rollout == self.steps < self.end and len(draw.scores) == metrics:
                self.add(draw)
        if news.state == "running" and news.steps == self.steps and news.started is not None:
            self._note_start(news.elapsed_s - news.age_s)
        if news.elapsed_s >= self.elapsed_s or news.state != "running":
            last = min(self.end, size)
            if started is None or (self.is_batch and started > self.steps):
                started = self.steps + 1 if last == OPEN_END else last
            self.started = min(started, last)
            self.elapsed_s = news.elapsed_s
            self.age_s = self.told_age_s = news.elapsed_s if self.is_batch and not self.draws else news.age_s
        self.started = max(self.started, self.steps)

    def age_at(self, time: float) -> float:
        """How long the running draw had run, if its worker lived until then. It would have told of an end."""
        return self.age_s + max(time - self.heard_at, 0)
