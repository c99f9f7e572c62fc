"""Says which of a worker's models to let go of. One that came with an affinity goes only with its process."""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from inspect_ai.model import Model
from inspect_ai.model._model import _models as memoized

from clippool.model.limits import MAX_REST_S

UNUSED_S = 5  # a model that has run nothing for this long goes when another is loaded
WANTED_AGAIN_S = 60  # in place of that, once it has gone and come back, so that jobs can take turns


class Models:
    """Each has the key of its name and options."""

    def __init__(self) -> None:
        self.affinities = set[str]()
        self._loaded, self._have_gone = dict[str, Model](), set[str]()
        self._kept_until, self._running = dict[str, float](), Counter[str]()

    def note_load(self, key: str, model: Model) -> None:
        self._loaded[key] = model

    @contextmanager
    def using(self, key: str) -> Iterator[None]:
        self._running[key] += 1
        try:
            yield
        finally:
            self._running[key] -= 1
            self._kept_until[key] = time.monotonic() + (
                WANTED_AGAIN_S if key in self._have_gone else UNUSED_S
            )

    @property
    def are_in_use(self) -> bool:
        return self._running.total() > 0

    def make_room_for(self, wanted: str) -> list[str]:
        """Returns those that it has let go of. They are not closed, since a grader may share one."""
        now, keys = time.monotonic(), self._loaded.copy().keys() - self.affinities
        self._kept_until[wanted] = now + 2 * MAX_REST_S  # its job may rest before it asks again
        unused = [key for key in keys if self._kept_until.get(key, 0) <= now and not self._running[key]]
        for key in unused:
            name, kept = str(self._loaded.pop(key)), [*self._loaded.values()]
            self._kept_until.pop(key, None)
            del self._running[key]
            self._have_gone.add(key)
            for at, model in memoized.copy().items():  # Inspect makes a second one to look up its sizes
                if str(model) == name and model not in kept:
                    del memoized[at]
        return unused
