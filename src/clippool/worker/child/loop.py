"""The event loop that `async` rollouts share. It knows whose code it runs, and what that costs the others.

A rollout is excused the time for which it was ready to go on while the loop ran other rollouts' code. One
that only slept through a neighbour's blocking call has lost nothing, and is excused nothing.
"""

import asyncio
import selectors
from collections import deque
from collections.abc import Callable
from time import monotonic
from typing import Any

from clippool.worker.board import HELD_SINCE, HOLDER
from clippool.worker.child.run import CURRENT, Run
from clippool.worker.scoring import log_error

TURNS_TO_WAKE = 8  # of the loop, from an event to the code that waits for it, as through a client's tasks
POLL_S = 0.0005  # a loop that has callbacks ready asks the system for events at most this often
IDLE_S = 0.002  # a wait this long shows that nothing was ready


class _Selector(selectors.DefaultSelector):
    on_turn: Callable[[bool], None]
    _polled_at = 0.0

    def select(self, timeout: float | None = None) -> Any:
        began = monotonic()
        if timeout == 0 and began < self._polled_at + POLL_S:
            return ()
        events = super().select(timeout)
        self._polled_at = monotonic()
        self.on_turn(timeout != 0 and self._polled_at - began > IDLE_S)
        return events


class Task(asyncio.Task[Any]):
    """Notes who cancels whom."""

    run: Run | None = None  # whose main task it is
    last_cancel: tuple[float, Run | None] = 0.0, None  # of any task

    def cancel(self, msg: Any = None) -> bool:
        if by := CURRENT.get():
            by.has_cancelled = True
        Task.last_cancel = monotonic(), by
        if run := self.run:
            run.is_cancelled_by_other |= by is not run
            if not run.has_begun:  # it would end without a word
                return False
        return super().cancel(msg)


class SharedLoop:
    """Make only one. `busy_s` is the time that all finished callbacks have taken."""

    def __init__(self, board: "memoryview[float]") -> None:
        self.board, self.busy_s = board, 0.0
        self._turns = deque([0.0], TURNS_TO_WAKE)  # `busy_s` at each of the last turns since it was idle
        (selector := _Selector()).on_turn = self._note_turn
        self.loop = asyncio.SelectorEventLoop(selector)
        self.loop.set_task_factory(lambda loop, work, **options: Task(work, loop=loop, **options))
        self._time_callbacks()

    def _note_turn(self, was_idle: bool) -> None:
        if was_idle:
            self._turns.extend([self.busy_s] * TURNS_TO_WAKE)
        else:
            self._turns.append(self.busy_s)

    def held_s(self, now: float) -> float:
        """For how long the present callback has run."""
        since = self.board[HELD_SINCE]
        return max(now - since, 0) if since else 0.0

    def delay_s(self, run: Run, now: float) -> float:
        """For how long it may have been ready, and kept waiting."""
        if self.board[HOLDER] == run.id:
            return 0.0
        return self.busy_s + self.held_s(now) - max(run.busy_seen_s, self._turns[0])

    def _time_callbacks(self) -> None:
        plain, loop, board, turns = asyncio.Handle._run, self.loop, self.board, self._turns

        def timed(handle: Any) -> None:
            if handle._loop is not loop:
                return plain(handle)
            if run := handle._context.get(CURRENT):
                run.excused_s += self.busy_s - max(run.busy_seen_s, turns[0])
                board[HOLDER] = run.id
            board[HELD_SINCE] = began = monotonic()
            try:
                plain(handle)
            except BaseException as error:  # `SystemExit` or `KeyboardInterrupt`, which would end the loop
                log_error(error)
            self.busy_s += (took_s := monotonic() - began)
            board[HOLDER] = board[HELD_SINCE] = 0
            if run:
                run.held_s += took_s
                run.busy_seen_s = self.busy_s

        asyncio.Handle._run = timed  # type: ignore[method-assign, assignment]
