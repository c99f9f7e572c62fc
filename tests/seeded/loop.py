"""Event loops on virtual time: one for each simulated process, all driven from one queue."""

import asyncio
import contextlib
import contextvars
import heapq
import itertools
from collections import deque


class Violation(AssertionError):
    """A promise was broken."""


class Scheduler:
    """Runs actions in order of time, and those of one instant in the order in which they were added."""

    def __init__(self):
        self.now = 0.0
        self.steps = 0
        self.failure = None
        self.loops = []
        self._queue = []
        self._order = itertools.count()

    def after(self, delay_s, action, *args):
        heapq.heappush(self._queue, (self.now + max(delay_s, 0), next(self._order), action, args))

    def fail(self, error):
        self.failure = self.failure or error

    def run(self, main, max_steps):
        """Until the task `main` is done. Raises the first failure."""
        try:
            while not main.done() and not self.failure:
                self.steps += 1
                if self.steps > max_steps:
                    raise Violation(f"still busy after {max_steps} steps, at {self.now:.3f} s")
                self.now, _, action, args = heapq.heappop(self._queue)
                action(*args)
            if self.failure:
                raise self.failure
            return main.result()
        finally:
            for loop in self.loops:
                loop.discard()
            asyncio._set_running_loop(None)


class Timer(asyncio.TimerHandle):
    __slots__ = ()

    def cancel(self):
        asyncio.Handle.cancel(self)


class Loop(asyncio.AbstractEventLoop):
    """A process. Its monotonic clock has its own origin. Once killed, none of its code runs again."""

    def __init__(self, scheduler, name, origin_s=0.0):
        self.scheduler, self.name, self.origin_s = scheduler, name, origin_s
        self.alive, self.paused = True, False
        self._ready = deque()
        self._woken = False
        self.busy_s, self._busy_until = 0.0, 0.0
        self._tasks = {}  # holds a killed process's tasks, or the collector would run their `finally` blocks
        scheduler.loops.append(self)

    def time(self):
        return self.scheduler.now + self.origin_s

    def call_soon(self, callback, *args, context=None):
        handle = asyncio.Handle(callback, args, self, context)
        self._make_ready(handle)
        return handle

    call_soon_threadsafe = call_soon

    def call_later(self, delay, callback, *args, context=None):
        handle = Timer(self.time() + delay, callback, args, self, context)
        # Real time passes while a timer is set, so that a rounding error cannot make a loop spin.
        self.scheduler.after(max(delay, 0) + 1e-6, self.run_now, handle)
        return handle

    def call_at(self, when, callback, *args, context=None):
        return self.call_later(when - self.time(), callback, *args, context=context)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, **options):
        task = asyncio.Task(coro, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._forget, context=contextvars.Context())
        return task

    def spawn(self, coroutine):
        """A task whose error fails the schedule at once."""
        task = self.create_task(coroutine)
        task.add_done_callback(asyncio.Task.result)
        return task

    def _forget(self, task):
        del self._tasks[task]

    def get_debug(self):
        return False

    def is_running(self):
        return True

    def is_closed(self):
        return False

    def call_exception_handler(self, context):
        if self.alive and context.get("exception"):
            failure = error = context["exception"]
            if not isinstance(error, Violation):
                failure = Violation(f"crash: {self.name}: {error!r}")
                failure.__cause__ = error
            self.scheduler.fail(failure)

    def spend(self, work_s):
        """The callback that is running takes so long: nothing else runs here until then."""
        self.busy_s += work_s
        self._busy_until = max(self._busy_until, self.scheduler.now) + work_s

    def resume(self):
        self.paused = False
        self._wake()

    def discard(self):
        self.alive = False
        asyncio._set_running_loop(self)
        for task in list(self._tasks):
            with contextlib.suppress(Exception):
                task.get_coro().close()

    def run_now(self, handle):
        """For the scheduler's own actions. It saves a trip through the queue if this loop is idle."""
        if self.alive and not handle._cancelled:
            self._ready.append(handle)
            if not self._woken:
                self._run_ready()

    def _make_ready(self, handle):
        if self.alive and not handle._cancelled:
            self._ready.append(handle)
            self._wake()

    def _wake(self):
        if not self._woken:
            self._woken = True
            self.scheduler.after(self._busy_until - self.scheduler.now, self._run_ready)

    def _run_ready(self):
        self._woken = False
        asyncio._set_running_loop(self)
        for _ in range(len(self._ready)):
            if self.paused or not self.alive:
                return
            if self._busy_until > self.scheduler.now + 1e-9:
                self._wake()
                return
            handle = self._ready.popleft()
            if not handle._cancelled:
                handle._run()
