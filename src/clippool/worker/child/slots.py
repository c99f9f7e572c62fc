"""Takes each of a process's draws from its grant to its end, and starts the next as a slot comes free."""

import contextlib
import contextvars
import heapq
import inspect
import math
import os
import signal
import sys
import traceback
from collections import deque
from collections.abc import Callable, Mapping
from time import monotonic
from typing import Any

from clippool.model.causes import Cause
from clippool.wire.fleet import ONLY_LOADS, Happened
from clippool.worker.child import verdicts
from clippool.worker.child.calls import Calls
from clippool.worker.child.health import Health
from clippool.worker.child.journal import Journal
from clippool.worker.child.limits import TICK_S, Limits
from clippool.worker.child.loading import Loading, key_of
from clippool.worker.child.loop import SharedLoop
from clippool.worker.child.offspring import end_commands, is_doubtful
from clippool.worker.child.output import flush_lines, mend_output
from clippool.worker.child.run import Job, Run
from clippool.worker.child.shard_run import ShardRun
from clippool.worker.child.till import Till
from clippool.worker.child.ways import Ways
from clippool.worker.messages import SIGNAL_S, Decided, Ended, Orders, Signalled, Spoilt, Started, failed_load
from clippool.worker.notice import Notices
from clippool.worker.traces import trace_of


class Slots:
    """Make it on the main thread. Another thread calls `obey` and `tick`, and `wake` asks it for a tick."""

    def __init__(
        self,
        functions: Mapping[str, Callable[..., Any]],
        concurrency: int,
        parts: tuple[Journal, Notices, SharedLoop, Calls, Till],
        wake: Callable[[], None],
    ) -> None:
        self._functions, self._wake = functions, wake
        self._journal, self._notices, self._shared, self._calls, self._till = parts
        self._lock, self._health = self._journal.lock, Health(concurrency)
        self._limits = Limits(self._shared, self._calls)
        is_inline = concurrency == 1 and not all(map(inspect.iscoroutinefunction, functions.values()))
        self.ways = Ways(self._shared, self._calls, self._finish, is_inline)
        self._is_one_task = len(functions) == 1
        self._jobs: dict[int, Job] = {}
        self._waiting: dict[int, Run] = {}
        self._order: list[tuple[int, int]] = []  # a heap of the waiting grants, with stale entries
        self._context = contextvars.copy_context()  # with what the team's modules have set
        self._loading = Loading(self._journal, self.ways, self._context, self._on_load)
        self.runs: dict[int, Run] = {}
        self._ended: deque[Run] = deque()  # whose subprocesses have yet to be ended
        self._stopping: list[Run] = []
        self._leaky: list[Run] = []  # that were stopped, and whose calls run on
        self._slots = self._ends = 0
        self._rests_until = 0.0  # it starts nothing, since its machine may be going
        self._outputs = sys.stdout, sys.stderr
        self._rings_when_idle = self._is_ticking = False

    def obey(self, orders: Orders) -> None:
        with self._lock:
            if orders.slots is not None:
                self._slots = orders.slots
            if orders.rings_when_idle is not None:
                self._rings_when_idle = orders.rings_when_idle
            if orders.forgets_jobs:
                self._jobs.clear()
            for token, (task, brief) in orders.jobs.items():
                self._jobs[token] = Job(brief, self._functions[task])
            for grant in orders.grants:
                kind = ShardRun if (job := self._jobs[grant.job]).is_shard else Run
                self._waiting[grant.id] = kind(grant, job, self._journal, self._context)
                heapq.heappush(self._order, (-grant.urgency, grant.id))
            for id, reach in orders.reaches.items():
                if isinstance(run := self._waiting.get(id) or self.runs.get(id), ShardRun):
                    run.extend(reach)
            for id in orders.hurries:
                if run := self._waiting.get(id) or self.runs.get(id):
                    run.is_hurried = True
                else:
                    self._journal.ring()  # it has just ended
            for id in orders.recalls:
                if run := self._waiting.pop(id, None):
                    run.release()
                    self._journal.write(Ended(id, monotonic(), Happened.DENIED))
            for id in orders.stops:
                if run := self.runs.get(id):
                    self.stop(run)
            has_room = self._waiting and len(self.runs) < self._slots
        if orders.recalls or (self._rings_when_idle and len(self.runs) + len(self._waiting) < self._slots):
            self._journal.ring()
        if has_room:
            self.ways.soon(self._fill)

    def _fill(self) -> None:
        runs, unloaded = self.runs, []
        with self._lock:
            while self._order and len(runs) < self._slots:
                if self._rests_until or self._loading.has_main_thread:
                    break
                if not (run := self._waiting.pop(id := heapq.heappop(self._order)[1], None)):
                    continue
                if run.job.loader and not self._loading.may_start(run, not runs and self._is_one_task):
                    self._till.loading = self._loading.job
                    unloaded.append(run)
                    continue
                if run.grant.urgency & ONLY_LOADS:
                    run.release()
                    self._journal.tell(Ended(id, monotonic(), Happened.DENIED, cause=Cause.PREEMPTED))
                    continue
                run.started_at = monotonic()
                self._journal.write(Started(id, run.started_at))
                if runs:
                    run.is_alone = False
                    if len(runs) == 1:
                        next(iter(runs.values())).is_alone = False
                runs[id] = run
                if run.grant.timeout_s:
                    if not self._is_ticking:
                        self._is_ticking = True
                        self._limits.tick((), run.started_at)
                        self._wake()
                    self._limits.note_start(run)
                self.ways.start(run)
            for run in unloaded:
                self._waiting[run.id] = run
                heapq.heappush(self._order, (-run.grant.urgency, run.id))

    def _on_load(self, job: Job, outcome: contextvars.Context | str) -> None:
        self.collect_spent()
        self._till.loading = 0
        if isinstance(outcome, str):
            for run in [run for run in self._waiting.values() if key_of(run.job) == key_of(job)]:
                self._waiting.pop(run.id).release()
                self._journal.write(failed_load(run.id, monotonic(), outcome))
                outcome = outcome.partition("\n")[0]
            self._journal.ring()
        else:
            for context in self._context, *(run.context for run in self._waiting.values()):
                for variable, value in outcome.items():
                    context.run(variable.set, value)
        self.ways.soon(self._fill)

    def stop(self, run: Run, end: Ended | None = None) -> None:
        """Hold the lock. What it gives from now on is ignored: it may catch the stop, and make up a score."""
        if not run.is_stopping:
            run.is_stopping, run.stopped_at = True, monotonic()
            self._stopping.append(run)
            run.verdict = run.verdict or end or Ended(run.id, run.stopped_at, Happened.STOPPED)
            if end and end.trace:
                end.trace = trace_of(end.trace, verdicts.stack_of(run), run.output.decode(errors="ignore"))
            if end or run.job.is_shard:
                self._journal.tell(Decided(run.verdict, True))
            if run.interrupt:
                run.interrupt(run)

    def note_signal(self, has_come: bool = False) -> None:
        with self._lock:
            if (self._notices.take() or has_come) and not self._journal.is_forked:
                self._journal.tell(Signalled(monotonic()))

    def collect_spent(self) -> None:
        with self._lock:
            self._till.collect(self.runs.values())

    def _finish(self, run: Run, given: Any, error: BaseException | None) -> None:
        try:
            self._end(run, given, error)
        except BaseException:  # as with no memory left. The worker must not wait for an end that never comes
            with contextlib.suppress(BaseException):
                traceback.print_exc()
            os.kill(os.getpid(), signal.SIGKILL)

    def _end(self, run: Run, given: Any, error: BaseException | None) -> None:
        if self._journal.is_forked:  # a rollout's fork has returned from the function, or called `sys.exit`
            os._exit(error.code if isinstance(error, SystemExit) and type(error.code) is int else bool(error))
        now, spoilt = monotonic(), ""
        if run.line:
            flush_lines(run)
        end = run.verdict
        if not (end or error):
            try:
                end = run.end_with(given, now)
            except BaseException as invalid:
                error = invalid
        if error and not end:
            end, spoilt = verdicts.verdict_on(run, error, now, self._health.has_grown)
        elif error:
            traceback.clear_frames(error.__traceback__)  # they hold its subprocesses
        if (sys.stdout, sys.stderr) != self._outputs:
            mend_output()
        if run.note_folders:
            run.note_folders()
        with self._lock:
            limit_s = run.grant.timeout_s
            if limit_s and now - run.started_at > limit_s and not run.verdict:
                self._limits.tick(self.runs.values(), now)
                run.verdict = self._limits.verdict_on(run, len(self.runs), now, has_ended=True)
            end = run.verdict or end or Ended(run.id, now, Happened.STOPPED)
            if (run.offspring or error) and self._notices.take():
                self._journal.tell(Signalled(now))
            if spoilt or run.spoils:
                self._journal.write(Spoilt(spoilt or run.spoils))
                self._slots *= not run.spoils
            if run.offspring or run.calls:
                end.is_doubtful = is_doubtful(run)
                if end.is_doubtful:
                    self._rests_until = self._rests_until or now + SIGNAL_S
                self._note_leavings(run)
            self._till.collect(self.runs.values())
            run.release()
            del self.runs[run.id]
            self._journal.write(end)
            self._ends += 1
            if not self._ends % self._health.window and (trouble := self._health.trouble(len(self.runs))):
                self._journal.tell(Spoilt(trouble))
            if self._order:
                self._fill()
            is_idle = self._rings_when_idle and len(self.runs) < self._slots
            if run.is_hurried or is_idle or not self._slots or end.signature or run.is_stopping:
                self._journal.ring()

    def _note_leavings(self, run: Run) -> None:
        self._calls.note_end(run)
        self._ended.append(run)
        if run.calls and run.is_stopping:
            self._leaky.append(run)
        self._wake()

    def tick(self) -> float:
        """Returns how long until the next tick."""
        while self._ended:
            end_commands(self._ended.popleft())
        with self._lock:
            now, runs = monotonic(), self.runs.values()
            if self._is_ticking:
                self._limits.tick(runs, now)
                for run, end in list(self._limits.overdue(runs, now)):
                    self.stop(run, end)
                if not any(run.grant.timeout_s for run in runs):
                    self._is_ticking = False
                    self._limits.rest()
            stopping = self._stopping = [run for run in self._stopping if not run.has_ended]
            for run in stopping:
                self.ways.unblock(run)
            leaky, self._leaky = self._leaky, []
            for run in leaky:
                (self._leaky if run.calls else self._ended).append(run)
            if any(now > run.stopped_at + run.job.cleanup_s for run in self._leaky):
                self._leaky.clear()
                self._journal.tell(Spoilt("a stopped rollout has left a call that will not end"))
            if 0 < self._rests_until <= now:
                self._rests_until = 0
                self.ways.soon(self._fill)
            return TICK_S if self._is_ticking or stopping or leaky or self._rests_until else math.inf

    def stop_all(self) -> float:
        """Returns how long they may take to clean up."""
        with self._lock:
            self._slots = 0
            for run in self.runs.values():
                self.stop(run)
            return max((run.job.cleanup_s for run in self.runs.values()), default=0)
