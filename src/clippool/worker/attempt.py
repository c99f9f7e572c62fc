"""An attempt as its worker knows it, from its assignment until the scheduler needs it no more."""

import itertools
import math
from typing import Literal

import msgspec

from clippool.wire.work import Assignment, Draw, News
from clippool.worker.commands import Form, Outcome, Progress, cleanup_s_of, end_of, reach_of

# "stopping" is cleaning up, and its outcome is told afterwards. Of "dropped", nothing more is told.
State = Literal["running", "stopping", "ended", "dropped"]
TRANSITIONS: dict[State, tuple[State, ...]] = {
    "running": ("stopping", "ended", "dropped"),
    "stopping": ("ended", "dropped"),
    "ended": ("dropped",),
    "dropped": (),
}

UNSTARTED = Outcome(error="no slot was free")
STOPPED = Outcome(error="the scheduler stopped it")
PREEMPTED = Outcome(error="the worker was told to stop", cause="preempted")

_NO_PARAMS = msgspec.Raw(b"null")
_DRAW_BYTES = 128  # about the most that a draw with no `uri` takes


def room_for(draw: Draw) -> int:
    """How many plain draws' room it takes in a message."""
    return 1 + len(draw.uri.encode()) // _DRAW_BYTES


def room_for_news(news: News) -> int:
    return sum(map(room_for, news.draws)) + len(msgspec.json.encode(news.error)) // _DRAW_BYTES


def _first_of(draws: list[Draw], room: int) -> list[Draw]:
    """Those that fill the room. The last may overflow it, so that a message never goes empty."""
    for count, taken in enumerate(itertools.accumulate(map(room_for, draws)), 1):
        if taken >= room:
            return draws[:count]
    return draws


class Attempt:
    def __init__(self, id: int, task: str, given: Assignment, form: Form, now: float) -> None:
        self.id, self.task = id, task
        self.given = msgspec.structs.replace(given, params=_NO_PARAMS)
        self.key = given.job, given.shard, given.attempt
        self.state: State = "running"
        self.outcome = Outcome()
        self.steps = given.first if form == "rollout" else 0
        self.started = given.first + 1 if form == "rollout" else None
        self.end = self.wanted_end = end_of(given)
        self.reach = reach_of(given)
        self.is_followed = given.reach is not None  # its scheduler clears each start, and so knows of it
        self.draws: list[Draw] = []  # from `given.first` on
        self.have = given.first  # the scheduler has the draws before this rollout
        self.is_heard = False  # the scheduler has its outcome and all of its draws, though maybe not on disk
        self.beat_s, self.lazy_s = given.beat_s, given.lazy_s
        self.began_at = self.stepped_at = self.told_at = now
        self.timed_from = now  # the start of what its time limit is for
        # A rollout and its set-up have a clock each. This is the one that stands, once the rollout has begun.
        self._paused_s: float | None = None
        self.is_between = False
        self.if_cut_short: Progress | None = None
        self.stopped_at = self.due_at = math.inf
        self.share_at, self.shared = now, given.first  # when parity peers next get news, and from which draw

    def move(self, state: State, now: float) -> None:
        if state not in TRANSITIONS[self.state]:
            raise RuntimeError(f"attempt {self.key} cannot go from {self.state} to {state}")
        self.state, self.stopped_at = state, min(self.stopped_at, now)

    def advance(self, progress: Progress, now: float) -> None:
        if progress.draw:
            began_s = round(self.stepped_at - self.began_at, 6)
            self.draws.append(msgspec.structs.replace(progress.draw, began_s=began_s))
        is_set_up = self.started is None and progress.started is not None
        if progress.steps != self.steps or self.is_waiting or is_set_up:
            self.stepped_at = self.timed_from = now
            self._paused_s = None
        elif self.is_between != progress.is_between and (self.is_between or self._paused_s is not None):
            self.timed_from, self._paused_s = now - (self._paused_s or 0), now - self.timed_from
        self.is_between, self.if_cut_short = progress.is_between, progress.if_cut_short
        self.steps, self.started, self.end = progress.steps, progress.started, progress.end
        if progress.outcome and progress.outcome.is_one_draw:
            self.draws = list(progress.outcome.batch)

    def is_only_retimed_by(self, progress: Progress) -> bool:
        """Whether it only enters or leaves a generator's clean-up, of which the scheduler is not told."""
        is_same = (progress.steps, progress.started, progress.end) == (self.steps, self.started, self.end)
        return is_same and (progress.is_between, progress.if_cut_short) != (
            self.is_between,
            self.if_cut_short,
        )

    @property
    def is_waiting(self) -> bool:
        """For its next rollout to be cleared."""
        return self.started == self.steps < self.end

    @property
    def drawn(self) -> int:
        """The rollout after the last draw."""
        return self.given.first + len(self.draws)

    @property
    def times_out_at(self) -> float:
        """Rollouts that started together may really run one after another, so their limits add up."""
        if self.given.timeout_s is None or self.state != "running" or self.is_waiting:
            return math.inf
        started = self.given.rollouts if self.started is None else self.started
        cleanup_s = cleanup_s_of(self.given) if self.is_between or self.if_cut_short else 0
        return self.timed_from + self.given.timeout_s * max(started - self.steps, 1) + cleanup_s

    def news(self, now: float, have: int, room: int) -> News:
        """The attempt's status, with its draws from rollout `have` on, as far as there is `room`."""
        given, outcome, until = self.given, self.outcome, min(now, self.stopped_at)
        news = News(
            *self.key,
            given.ticket,
            "running",
            self.steps,
            round(until - self.began_at, 6),
            draws=_first_of(self.draws[have - given.first : have - given.first + room], room),
            started=self.started,
            age_s=0 if self.is_waiting else round(until - self.stepped_at, 6),
            first=given.first,
            end=None if self.end == given.rollouts else self.end,
            began_clock_s=round(self.began_at, 4) if have == given.first else None,
        )
        if self.state != "ended":
            return news
        if not outcome.error:
            news.state, news.is_batch = "finished", bool(outcome.batch)
            if news.started is not None:
                news.started = news.steps
            if outcome.is_one_draw or not have:  # a scheduler of 0.9 takes no draws
                news.record = outcome.record
            return news
        news.steps, news.cause = min(self.steps, self.drawn), outcome.cause
        if outcome is UNSTARTED or outcome is STOPPED or outcome.cause == "preempted":
            news.state = "released"
        else:
            news.state, news.error, news.retry_s = "failed", outcome.error, outcome.retry_s
            news.is_between = self.is_between
        return news
