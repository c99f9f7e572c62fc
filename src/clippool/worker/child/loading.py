"""Loads a job's affinity while that job's grants wait. So a load is no draw, and no draw's time includes it.

A process is only ever given one affinity. It loads on its main thread, so that what a load sets there holds
for the rollouts. If rollouts are running, or another task's may come, it loads beside them instead, on a
thread that never ends: a server may be set to die with the thread that started it.
"""

import os
import queue
import threading
import traceback
from collections.abc import Callable
from contextvars import Context
from functools import partial

from clippool.model.preparing import Loader
from clippool.model.spend import paid_by
from clippool.worker.child.calls import THREAD_NAME
from clippool.worker.child.journal import Journal
from clippool.worker.child.run import Job, Run
from clippool.worker.child.ways import Ways
from clippool.worker.killing import descendants_of, note_owned
from clippool.worker.messages import Fetching
from clippool.worker.scoring import describe
from clippool.worker.traces import trace_of

_Key = tuple[Loader, str]  # with a job's id, if that matters


def key_of(job: Job) -> _Key | None:
    return job.loader and (job.loader, job.brief.id if job.loader.is_by_job else "")


class Loading:
    """One load runs at a time. Hold the journal's lock, as the call of `on_end` does after each load.

    That gets the load's context, or else the trace of its error.
    """

    def __init__(
        self, journal: Journal, ways: Ways, context: Context, on_end: Callable[[Job, Context | str], None]
    ) -> None:
        self._journal, self._ways, self._context, self._on_end = journal, ways, context, on_end
        self._loaded = set[_Key | None]()
        self._aside: queue.SimpleQueue[Callable[[], None]] | None = None
        self.job, self.has_main_thread = 0, False  # the token of the job whose load is under way

    def may_start(self, run: Run, is_alone: bool) -> bool:
        if key_of(run.job) in self._loaded:
            return True
        if not self.job:
            self.job, self.has_main_thread = run.grant.job, is_alone
            self._journal.tell(Fetching(run.job.brief.affinity))
            load = partial(self._load, run.job, run.grant.job, self._context.copy())
            self._ways.call_on_main(load) if is_alone else self._call_aside(load)
        return False

    def _call_aside(self, load: Callable[[], None]) -> None:
        if not self._aside:
            self._aside = queue.SimpleQueue()
            threading.Thread(target=_call_each, args=[self._aside], name=THREAD_NAME, daemon=True).start()
        self._aside.put(load)

    def _load(self, job: Job, token: int, context: Context) -> None:
        trace, earlier = "", set(descendants_of(os.getppid()))
        note_owned([0])
        try:
            if loader := job.loader:
                more = [job.params] if loader.is_by_job else []
                context.run(paid_by, token, loader.load, job.brief.affinity, *more)
        except BaseException as error:
            traceback.print_exception(error)
            why = f"{describe(error)}, while loading {job.brief.affinity!r}"
            trace = trace_of(why, "".join(traceback.format_exception(error)))
            traceback.clear_frames(error.__traceback__)  # they may hold most of a model
        note_owned([*set(descendants_of(os.getppid())) - earlier, 0])
        with self._journal.lock:
            self.job, self.has_main_thread = 0, False
            if not trace:
                self._loaded.add(key_of(job))
            self._journal.write(Fetching(has_none=not self._loaded))
            self._on_end(job, trace or context)


def _call_each(loads: "queue.SimpleQueue[Callable[[], None]]") -> None:
    while True:
        loads.get()()
