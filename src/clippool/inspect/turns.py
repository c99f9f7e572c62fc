"""Under a `time_limit`, a worker starts no more samples than Inspect would, or they spend it in a queue."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, ClassVar, cast

from inspect_ai import Task
from inspect_ai._eval.task.run import create_sample_semaphore
from inspect_ai.log import EvalConfig
from inspect_ai.model import Model
from inspect_ai.model._model import model_concurrency_key
from inspect_ai.util._concurrency import DynamicSampleLimiter, adaptive_controllers

from clippool.model.errors import RetryLater

RETRY_S = 1


class Turns:
    """Those of one task and model."""

    _running: ClassVar[Counter[str]] = Counter()  # by pool of connections, which jobs may share

    def __init__(self, task: Task, max_samples: int | None) -> None:
        api = cast(Model, task.model).api
        self._pool = model_concurrency_key(api)
        self._limiter: Any = create_sample_semaphore(EvalConfig(max_samples=max_samples), task.config, api)

    @property
    def _limit(self) -> int:
        """Each evaluation has a controller of its own, and the limiter outlasts them."""
        if isinstance(self._limiter, DynamicSampleLimiter):
            for controller in adaptive_controllers():
                if controller.key == self._pool:
                    return controller.concurrency + self._limiter.BUFFER
        return int(self._limiter.limit)

    @contextmanager
    def take(self) -> Iterator[None]:
        """A rollout that has no turn is handed back, since a wait would count toward its own time limit."""
        if self._running[self._pool] >= self._limit:
            raise RetryLater(RETRY_S)
        self._running[self._pool] += 1
        try:
            yield
        finally:
            self._running[self._pool] -= 1
