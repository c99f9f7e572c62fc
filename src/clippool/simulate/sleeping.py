"""A worker's runner whose rollouts are only timers, so that one process can hold thousands of workers."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal, Protocol

from clippool.wire.work import Assignment
from clippool.worker.commands import (
    Clear,
    Command,
    Event,
    Form,
    Freed,
    Loaded,
    Outcome,
    Progress,
    Start,
    Trim,
)
from clippool.worker.cursor import Cursor

# A `@clippool.rollout` function, a shard function that yields each score, or one that returns them all.
Function = Literal["rollout", "generator", "list"]

# Called as a rollout starts, with its index. It gives the score, or None for a crash, and the seconds.
Drawer = Callable[[Assignment, int], tuple[float | None, float]]


class Clock(Protocol):
    """An event loop, or virtual time."""

    def time(self) -> float: ...

    def call_at(self, when: float, callback: Callable[[], object]) -> Any: ...


@dataclass(slots=True)
class _Sleeper:
    start: Start
    cursor: Cursor


class SleepingRunner:
    """It keeps track of starts with the same `Cursor` as a real task's process."""

    def __init__(self, task: str, slots: int, function: Function, draw: Drawer, clock: Clock) -> None:
        self.slots = slots
        self.running: dict[int, _Sleeper] = {}
        self._task, self._function, self._draw, self._clock = task, function, draw, clock
        self._form: Form = "rollout" if function == "rollout" else "shard"

    def open(self, hear: Callable[[Event], None]) -> None:
        self._hear = hear
        hear(Loaded({self._task: (self._form, None)}))
        hear(Freed(self.slots))

    async def run(self, hear: Callable[[Event], None]) -> None:
        self.open(hear)
        try:
            await asyncio.Event().wait()
        finally:
            self.running.clear()

    def obey(self, command: Command) -> None:
        if isinstance(command, Start):
            self.running[command.id] = new = _Sleeper(
                command, Cursor(command, self._form, self._clock.time())
            )
            if self._function == "generator":
                new.cursor.note_generator()
            self._begin_rollout(new)
        elif sleeper := self.running.get(command.id):
            if isinstance(command, Trim):
                was_waiting = sleeper.cursor.is_waiting
                self._hear(sleeper.cursor.trim(command.end))
                if was_waiting and sleeper.cursor.is_done:
                    self._end(sleeper.cursor.finish())
            elif isinstance(command, Clear):
                if progress := sleeper.cursor.clear(command.reach, self._clock.time()):
                    self._hear(progress)
                    self._begin_rollout(sleeper)
            else:
                self._end(sleeper.cursor.progress(outcome=Outcome(error="stopped")))

    def _begin_rollout(self, sleeper: _Sleeper) -> None:
        cursor = sleeper.cursor
        if self._form == "shard" and (progress := cursor.note_read(cursor.position + 1, self._clock.time())):
            self._hear(progress)
        score, seconds = self._draw(sleeper.start.assignment, cursor.position)
        self._clock.call_at(self._clock.time() + seconds, lambda: self._end_rollout(sleeper, score))

    def _end_rollout(self, sleeper: _Sleeper, score: float | None) -> None:
        cursor, given = sleeper.cursor, sleeper.start.assignment
        if sleeper.start.id not in self.running:
            return
        if score is None:
            self._end(cursor.progress(outcome=Outcome(error="the task's process crashed", cause="crashed")))
            return
        if progress := cursor.add((score,) * max(len(given.metrics), 1), self._clock.time()):
            self._hear(progress)
        if cursor.is_done or cursor.position == given.rollouts:
            self._end(cursor.finish())
        elif not cursor.is_waiting:
            self._begin_rollout(sleeper)

    def _end(self, last: Progress) -> None:
        del self.running[last.id]
        self._hear(last)
        self._hear(Freed(1))
