"""Makes a worker's task as Inspect's own loader does: with its model and its roles' models active."""

import contextvars
import copy
from collections.abc import Callable
from typing import Any

from inspect_ai import Task
from inspect_ai._util.config import resolve_args
from inspect_ai.dataset import Sample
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
        self._samples = _by_question(self.task)  # in their order before a plan shuffles them
        self._hashes = {question: _hashes_of(some) for question, some in self._samples.items()}
        self._by_model: dict[str, tuple[Task, dict[object, Sample], set[str]]] = {}  # with its samples by id

    def has(self, key: str) -> bool:
        return key in self._by_model

    def task_for(self, model: Model, key: str) -> Task:
        """`key` tells this model and its options from any other. Use `as_made_for` for the task's samples."""
        if not self.has(key):
            samples, own = _by_question(task := self._made_with(model)), dict[object, Sample]()
            if self._holds_model and _counts(samples) != _counts(self._samples):
                raise Invalid(f"{task.name} has other samples for {model} than those that its spec describes")
            for question, firsts in self._samples.items():
                by_id = {one.id: one for one in samples.get(question, ())}
                for first, in_place in zip(firsts, samples.get(question, ()), strict=False):
                    own[first.id] = by_id.get(first.id, in_place).model_copy(update={"id": first.id})
            task.dataset = self.task.dataset  # whose samples have ids
            pairs = (
                (_hashes_of(samples[one]), self._hashes[one]) for one in samples.keys() & self._hashes.keys()
            )
            changed = {name for now, first in pairs for name in first if now[name] != first[name]}
            self._by_model[key] = task, own, changed
        return self._by_model[key][0]

    def changed_for(self, key: str) -> set[str]:
        """The fingerprints that do not hold for this model's samples, as after an edit of their file."""
        return self._by_model[key][2] if self.has(key) else set()

    def forget(self, key: str) -> None:
        self._by_model.pop(key, None)

    def as_made_for(self, key: str, sample: Sample) -> Sample:
        """A sample may go with its task's other parts, as by the path of a temporary folder."""
        return self._by_model[key][1].get(sample.id, sample)

    def _made_with(self, model: Model) -> Task:
        def make() -> Task:
            init_model_roles(resolve_model_roles(self._options.get("model_roles")) or {})
            init_active_model(model, model.config)
            return self._make(**resolve_args(self._options.get("task_args") or {}))

        task = copy.copy(contextvars.copy_context().run(make))
        task.model = None
        return task


def _by_question(task: Task) -> dict[str, list[Sample]]:
    found = dict[str, list[Sample]]()
    for sample in task.dataset:
        found.setdefault(fingerprint.of_samples({"": sample}), []).append(sample)
    return found


def _hashes_of(samples: list[Sample]) -> dict[str, list[str]]:
    parts: dict[str, Callable[[Sample], object]] = {
        "answers": fingerprint.right_choices,
        "inputs": fingerprint.media_of,
        "contents": fingerprint.contents_of,
    }
    return {name: sorted(fingerprint.digest(part(one)) for one in samples) for name, part in parts.items()}


def _counts(samples: dict[str, list[Sample]]) -> dict[str, int]:
    return {question: len(some) for question, some in samples.items()}
