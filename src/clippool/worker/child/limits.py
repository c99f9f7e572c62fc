"""Enforces `rollout_timeout_s`, on a rollout's own time.

That is the time since it began, less that in which the process stood still, and that in which it waited for
what other rollouts held: the event loop, the interpreter's lock, a shared pool's threads, or the cores. One
that others hold up for too long is stopped as LOST.
"""

import contextlib
import math
import time
from collections.abc import Collection, Iterator
from time import process_time

from clippool.model.causes import Cause
from clippool.wire.fleet import Happened
from clippool.worker.board import HOLDER, PULSE
from clippool.worker.child.calls import Calls, waits_for_shared_pool
from clippool.worker.child.cores import SAMPLES, Cores
from clippool.worker.child.loop import SharedLoop
from clippool.worker.child.run import Run
from clippool.worker.messages import Ended
from clippool.worker.traces import overran

TICK_S = 0.1
LATE_S = 0.1  # a tick that is this late shows that no Python ran meanwhile
MOST_LIMITS = 4  # so many times its limit, a rollout may take with its excuses


class Limits:
    """Hold the journal's lock for each call."""

    def __init__(self, loop: SharedLoop, calls: Calls) -> None:
        self._loop, self._board, self._calls, self._cores = loop, loop.board, calls, Cores()
        self._cpu_s = self._busy_s = 0.0
        self._due_at = math.inf  # until then no run needs a sample, or can be overdue

    def note_start(self, run: Run) -> None:
        """Of one that has a limit, after a `tick`."""
        self._cores.note_start(run)
        self._due_at = min(self._due_at, _due_at(run))

    def rest(self) -> None:
        """No tick is due until the next call of `tick`."""
        self._board[PULSE] = 0

    def tick(self, runs: Collection[Run], now: float) -> None:
        """Hand out excuses for the time since the last tick. Most ticks have none, and read no run."""
        last, self._board[PULSE] = self._board[PULSE], now
        cpu_s, self._cpu_s = process_time() - self._cpu_s, process_time()
        busy_s = self._loop.busy_s + self._loop.held_s(now)
        is_loop_full, self._busy_s = busy_s - self._busy_s > 0.9 * (now - last), busy_s
        late_s = now - last - TICK_S
        self._cores.refresh(now)
        if len(runs) == 1:  # a shard function's limit changes as it goes
            self._due_at = now
        has_news = now >= self._due_at or late_s > LATE_S or is_loop_full or self._calls.unfinished
        for run in runs if last and has_news else ():
            if now >= run.sample_at and run.grant.timeout_s:
                self._sample(run, now)
            if late_s > LATE_S:
                lost_s = min(late_s, now - run.started_at)
                computed_s = lost_s * min(cpu_s / late_s, 1)
                run.frozen_s += lost_s - computed_s
                run.excused_s += 0 if run.is_alone else computed_s
            elif ((run.calls or run.result) and waits_for_shared_pool(run)) or (
                run.is_setting_up and is_loop_full and not run.is_alone
            ):
                run.excused_s += now - last

    def _sample(self, run: Run, now: float) -> None:
        held_s = run.held_s + self._loop.held_s(now) * (self._board[HOLDER] == run.id)
        self._cores.sample(run, now, held_s if run.task or run.thread else now - run.started_at)

    def overdue(self, runs: Collection[Run], now: float) -> Iterator[tuple[Run, Ended]]:
        if now < self._due_at:
            return
        self._due_at = min((_due_at(run) for run in runs if run.grant.timeout_s), default=math.inf)
        for run in runs:
            limit_s = run.grant.timeout_s
            if limit_s and now - run.started_at > limit_s and not run.is_stopping:  # noqa: SIM102
                if end := self.verdict_on(run, len(runs), now):
                    yield run, end

    def verdict_on(self, run: Run, running: int, now: float, has_ended: bool = False) -> Ended | None:
        """None if it is within its limit, or may be."""
        limit_s, cleanup_s = run.grant.timeout_s, run.job.cleanup_s
        fair_s, delay_s = run.fair_s(now), 0.0
        if self._board[HOLDER] == run.id:
            fair_s = max(fair_s, run.held_s + self._loop.held_s(now) - run.frozen_s)
        elif run.is_alone:
            fair_s = now - run.started_at - run.frozen_s
        elif run.task:
            delay_s = self._loop.delay_s(run, now)
        elif run.thread:  # while it computes, it takes turns with the others that do
            cpu_s = _cpu_s_of(run.thread)
            fair_s = max(fair_s - min(cpu_s * (running - 1), process_time() - run.cpu_from_s - cpu_s), cpu_s)
        set_up_s = run.set_up_s + (fair_s - run.staged_at_s) * run.is_setting_up
        spent_s = set_up_s if run.is_setting_up else fair_s - set_up_s
        over_s = spent_s - delay_s - limit_s - cleanup_s * (run.is_setting_up or bool(run.verdict))
        if over_s > run.starved_s:
            self._sample(run, now)
        if over_s > run.starved_s:
            if run.so_far and not run.is_setting_up:
                return Ended(run.id, now, Happened.SCORED, run.so_far, Cause.TIMEOUT, overran(limit_s))
            kind = Happened.LOST if run.is_setting_up or run.so_far == [] else Happened.FAILED
            return Ended(run.id, now, kind, [], Cause.TIMEOUT, overran(limit_s), "a time-out")
        most_s = MOST_LIMITS * limit_s + cleanup_s * run.job.is_harness
        if now - run.started_at - run.frozen_s > most_s and not has_ended:
            why = f"other work held it up for most of {MOST_LIMITS} times its rollout_timeout_s"
            return Ended(run.id, now, Happened.LOST, [], Cause.TIMEOUT, why)
        return None


def _due_at(run: Run) -> float:
    """A sample may be a little late, so that it is taken with others."""
    limit_s = run.grant.timeout_s
    return min(run.sample_at + limit_s / (4 * SAMPLES), run.started_at + limit_s)


def _cpu_s_of(thread: int) -> float:
    with contextlib.suppress(AttributeError, OSError):  # only Linux says
        return time.clock_gettime(time.pthread_getcpuclockid(thread))
    return 0.0
