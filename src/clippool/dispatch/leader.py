"""Drives one task's scheduler: it gives it frames and turns, saves its changes, and sends its answers.

A turn follows any news at once, unless the last was too recent (see `turns`). With no news, turns are rare,
and only let the scheduler see time pass.
"""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Callable, Container, Sequence
from functools import partial

import numpy as np

from clippool.dispatch import relayed, turns
from clippool.dispatch.draw_store import DrawStore
from clippool.dispatch.judging import Judging
from clippool.dispatch.led_jobs import LedJobs
from clippool.dispatch.lending import Borrower
from clippool.dispatch.loans import Allowance
from clippool.dispatch.port import SchedulingPort
from clippool.dispatch.relayed import Answers, Frames
from clippool.model.amendments import JobPlace
from clippool.model.changes import Tokens
from clippool.model.fleet import Verdict
from clippool.reducer import contained
from clippool.reducer.process import Reducer
from clippool.scheduler.columns import cut, sizes_of
from clippool.scheduler.interface import GATE_SHIFT, TURN_S, Messages
from clippool.scheduler.roster import GONE_S
from clippool.scheduler.scheduler import Scheduler

QUIET_TURN_S = 0.1  # with no news, while it has jobs
SLEEP_SHARE = 0.25  # with no worker, it sleeps so much of the time since its last news
GATHER_SHARE = 1 / 6  # of what a busy leader adds to its gap. It waits so long for a turn's other saves
MIN_EXTRA_GAP_S = 0.01
EXTRA_SHARE = 0.1  # of a core. More extra turns would keep a busy leader from hearing of its saves
# While many jobs load, that gets so many times what the last turn took. Turns would leave it almost nothing.
LOADING_TIMES, MAX_LOADING_S = 3, 0.3
RETIRE_AFTER_S = 60.0  # with no job, if it has never heard a worker
MAX_INBOX_BYTES = 64 * 2**20  # further frames are dropped


class Leader:
    def __init__(
        self,
        task: str,
        reducer: Reducer,
        port: SchedulingPort,
        on_failed: Callable[[], None],
        aside: Container[str],
    ) -> None:
        """After a bug in the scheduler it calls `on_failed`, which must `close` it. It loads no
        job in `aside`."""
        self._task, self._port, self._on_failed = task, port, on_failed
        self._loop, self.began_at = asyncio.get_running_loop(), port.now()
        self.scheduler = Scheduler(reducer.ports.random.getrandbits(62) + 1, port.now())
        self._store = DrawStore(reducer, self._on_saved, lambda *lost: self.jobs.on_lost(*lost))
        self.jobs: LedJobs = LedJobs(task, reducer, self.scheduler, self._store, self._change, aside)
        self._loans = Borrower(task, self.scheduler, port)
        self.needed_until = port.now() + RETIRE_AFTER_S  # even with no job
        self._inbox, self._inbox_bytes = deque[Frames](), 0
        self._gates: dict[int, str] = {}  # each one's reducer, by its number
        self._timer: asyncio.TimerHandle | None = None
        self._extra_timer: asyncio.TimerHandle | None = None
        self._extra_from = self._loads_until = -math.inf
        self._news_at = port.now()
        self._turned_at, self._pace, self._busy_s = -math.inf, turns.Pace(), reducer.ports.clock.busy_s
        self.spent_s = 0.0  # on turns, since its reducer last asked
        self._has_news = False  # so its next turn is due already
        self._is_answering = self._is_closed = False
        self._judging = Judging(task, port, self.scheduler.judge, self._change)
        self.set_verdicts(port.verdicts.all)

    def close(self) -> None:
        self._is_closed = True
        self.jobs.close()
        self._judging.close()
        self._store.close()
        if self._timer:
            self._timer.cancel()

    def hear(self, gate: str, frames: Frames) -> None:
        self.needed_until = self._port.now() + GONE_S  # only it can list these workers once they have gone
        if self._inbox_bytes < MAX_INBOX_BYTES:
            self._gates[(frames.links or frames.closed)[0] >> GATE_SHIFT] = gate
            self._inbox.append(frames)
            self._inbox_bytes += frames.size_bytes
            self._turn_soon()
            if frames.ends_a_job:
                self._turn_between(0)

    def on_allowance(self, allowance: Allowance) -> None:
        self._contain(partial(self._loans.hear, allowance))

    def set_verdicts(self, verdicts: Sequence[Verdict]) -> None:
        self._change(partial(self.scheduler.set_verdicts, verdicts))

    def set_drained(self, names: frozenset[str]) -> None:
        self._change(partial(self.scheduler.set_drained, names))

    def set_priority(self, job: JobPlace, priority: int) -> None:
        self._change(partial(self.scheduler.set_priority, job, priority))

    def _contain(self, work: Callable[[float], None]) -> None:
        if not self._is_closed:
            try:
                work(self._port.now())
            except Exception as error:
                contained.note(f"the scheduler of task {self._task}", error)
                self._on_failed()

    def _change(self, work: Callable[[float], None]) -> None:
        self._contain(work)
        self._turn_soon()

    def _turn_soon(self) -> None:
        self._news_at = self._port.now()
        if not self._has_news:
            since_s = self._port.now() - self._turned_at
            self._turn_in(turns.wait_s(self._port.wall_s(), since_s, self._pace.gap_s, turns.LEADER_AFTER))
            self._has_news = True

    def _turn_in(self, wait_s: float) -> None:
        if self._timer:
            self._timer.cancel()
        if not self._is_closed:
            self._timer = self._loop.call_later(wait_s, self._queue_turn)

    def _turn_between(self, wait_s: float) -> None:
        """An extra turn, for which a job's result waits. The others keep their times."""
        if self._extra_timer:
            self._extra_timer.cancel()
        self._extra_timer = self._loop.call_later(wait_s, self._contain, self._extra_turn)

    def _extra_turn(self, now: float) -> None:
        if now >= self._extra_from and not self._store.is_clogged():
            spent_s = self.spent_s
            self._work(now)
            self._extra_from = now + (self.spent_s - spent_s) / EXTRA_SHARE

    def _queue_turn(self) -> None:
        self._has_news = True
        if self._port.now() < self._loads_until and self.jobs.is_busy:
            self._turn_in(TURN_S)
        else:
            self._port.soon(partial(self._contain, self._turn))

    def _turn(self, now: float) -> None:
        self._turned_at, self._has_news, spent_s = now, False, self.spent_s
        self._turn_in(self._pause_s(now))
        if not (is_clogged := self._store.is_clogged()):  # or else its frames wait, and it grants less
            self._work(now)
        if self._inbox or is_clogged:
            self._has_news = True
            self._turn_in(TURN_S * is_clogged)
        self._pace.note(self.spent_s - spent_s)

    def _pause_s(self, now: float) -> float:
        """Thousands of tasks may have jobs and no worker, and must not fill their reducer's core."""
        if not self.jobs:
            return self.scheduler.idle_s
        return max(min(SLEEP_SHARE * (now - self._news_at), self.scheduler.sleep_s), QUIET_TURN_S)

    def _work(self, now: float) -> None:
        busy_s = self._busy_s()
        if self._inbox:
            self._hear(self._take_inbox(), now)
        if changes := self.scheduler.turn(now):
            self._store.write(changes)
        self._answer(now)
        self._loans.ask(now)
        self.jobs.look_up_unknown()
        self._judging.after_turn(now)
        if (wait_s := self.scheduler.closes_at - self._port.now()) < QUIET_TURN_S:
            self._turn_between(max(wait_s, MIN_EXTRA_GAP_S))
        elif self._extra_timer:
            self._extra_timer.cancel()
        self.spent_s += (cost_s := self._busy_s() - busy_s)
        self._loads_until = self._port.now() + min(LOADING_TIMES * cost_s, MAX_LOADING_S)

    def _take_inbox(self) -> Frames:
        inbox = self._inbox.popleft()
        while self._inbox and not inbox.is_full:
            inbox.extend(self._inbox.popleft())
        self._inbox_bytes -= inbox.size_bytes
        return inbox

    def _hear(self, inbox: Frames, now: float) -> None:
        sizes = sizes_of(inbox.frames)
        frames = Messages(np.array(inbox.links, np.uint64), sizes, b"".join(inbox.frames))
        self.scheduler.hear(frames, inbox.hellos, now)
        if inbox.closed:
            self.scheduler.on_closed(inbox.closed)

    def _on_saved(self, jobs: Tokens, number: int) -> None:
        self._contain(partial(self.scheduler.on_saved, jobs, number))
        if not self._is_answering:
            self._is_answering = True
            wait_s = GATHER_SHARE * (self._pace.gap_s - TURN_S)
            self._loop.call_later(wait_s, self._contain, self._answer)

    def _answer(self, now: float) -> None:
        self._is_answering = False
        links, sizes, data = self.scheduler.answers(now)
        if not len(links):
            return
        by_gate = defaultdict[int, list[tuple[int, bytes]]](list)
        for answer in zip(links.tolist(), cut(data, sizes.cumsum() - sizes, sizes), strict=True):
            by_gate[answer[0] >> GATE_SHIFT].append(answer)
        awaited = defaultdict[int, list[tuple[int, int]]](list)
        for seat in self.scheduler.take_awaited():
            awaited[seat[0] >> GATE_SHIFT].append(seat)
        for gate in dict.fromkeys([*by_gate, *awaited]):
            answers = Answers(by_gate[gate], self._pace.gap_s, awaited[gate])
            self._port.send(self._gates[gate], relayed.encode(answers))
