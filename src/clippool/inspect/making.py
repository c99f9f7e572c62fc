"""Makes a worker's task as Inspect's own loader does: with its model and its roles' models active."""

import contextvars
import copy
from collections.abc import Callable
from typing import Any

from inspect_ai import Task
from inspect_ai._util.config import resolve_args
from inspect_ai.model import Model, get_model
from inspect_ai.model._model import init_active_model, init_model_roles
from inspect_ai.model._util import resolve_model_roles

from clippool.inspect import fingerprint
from clippool.model.errors import Invalid

MakeTask = Callable[..., Task]

ANY_MODEL = "mockllm/model"


class _AnyModel(Model):
    """Stands for the jobs' models, and notes whether a task asks for it while it is made."""

    is_asked_for = False

    def __bool__(self) -> bool:  # `get_model` tests the active model before it returns it
        self.is_asked_for = True
        return True

    async def generate(self, *arguments: Any, **keywords: Any) -> Any:
        """A cached part of a task keeps this model, though the task is made again."""
        if (model := get_model()) is self:
            raise Invalid("a task cannot call its model while it is made, since each job chooses its own")
        return await model.generate(*arguments, **keywords)


class Maker:
    """A task is made once for its plan, and again for each model, since its parts may keep theirs."""

    def __init__(self, make: MakeTask, options: dict[str, Any]) -> None:
        self._make, self._options = make, options
        mock = get_model(ANY_MODEL)
        self.task = self._made_with(model := _AnyModel(mock.api, mock.config))
        self._holds_model = model.is_asked_for
        self._questions = _questions_of(self.task) if self._holds_model else []
        self._by_model: dict[str, Task] = {}

    def has(self, key: str) -> bool:
        return key in self._by_model

    def task_for(self, model: Model, key: str) -> Task:
        """`key` tells this model and its options from any other. The task's samples are not to be used."""
        if not self.has(key):
            task = self._made_with(model)
            if self._holds_model and _questions_of(task) != self._questions:
                raise Invalid(f"{task.name} has other samples for {model} than those that its spec describes")
            task.dataset = self.task.dataset  # so that only one is kept
            self._by_model[key] = task
        return self._by_model[key]

    def _made_with(self, model: Model) -> Task:
        def make() -> Task:
            init_model_roles(resolve_model_roles(self._options.get("model_roles")) or {})
            init_active_model(model, model.config)
            return self._make(**resolve_args(self._options.get("task_args") or {}))

        task = copy.copy(contextvars.copy_context().run(make))
        task.model = None
        return task


def _questions_of(task: Task) -> list[str]:
    return sorted(fingerprint.of_samples({"": sample}) for sample in task.dataset)
