"""Loads a job's affinity in a thread, while that job's grants wait. So no draw's time includes it."""

import threading
import traceback
from collections.abc import Callable
from functools import partial

from clippool.model.preparing import Loader
from clippool.worker.child.calls import THREAD_NAME
from clippool.worker.child.journal import Journal
from clippool.worker.child.run import CURRENT, Job, Run, raise_in_set_up
from clippool.worker.messages import Fetching, Spoilt

_Key = tuple[Loader, str | None, str]  # with an affinity, and a job's id if that matters


class Loading:
    """One load runs at a time. Hold the journal's lock, except in `on_end`, which is called after each."""

    def __init__(self, journal: Journal, on_end: Callable[[], None]) -> None:
        self._journal, self._on_end = journal, on_end
        self._loaded, self._errors = set[_Key](), dict[_Key, BaseException]()
        self._under_way: _Key | None = None
        self._is_given_up = False

    def may_start(self, run: Run, loader: Loader) -> bool:
        """A load's error is that of one draw, and the next one tries again."""
        brief = run.job.brief
        if (key := (loader, brief.affinity, brief.id if loader.is_by_job else "")) in self._loaded:
            return True
        if error := self._errors.pop(key, None):
            run.call = partial(raise_in_set_up, error)
            return True
        if not self._under_way:
            self._under_way = key
            self._journal.write(Fetching(brief.affinity))
            self._loaded = {one for one in self._loaded if one[0] != loader or one[1] == brief.affinity}
            load = partial(run.context.copy().run, self._load, key, run.job)
            threading.Thread(target=load, name=THREAD_NAME, daemon=True).start()
        elif self._under_way[0] == loader and self._under_way[1] != brief.affinity and not self._is_given_up:
            self._is_given_up = True
            self._journal.tell(Spoilt("it is loading what is no longer wanted"))
        return False

    def _load(self, key: _Key, job: Job) -> None:
        CURRENT.set(None)
        try:
            key[0].load(key[1] or "", job.params)
        except BaseException as error:
            traceback.clear_frames(error.__traceback__)  # they may hold most of a model
            with self._journal.lock:
                self._errors[key], self._under_way = error, None
                self._journal.write(Fetching())
        else:
            with self._journal.lock:
                self._loaded.add(key)
                self._under_way = None
                self._journal.write(Fetching())
        self._on_end()
