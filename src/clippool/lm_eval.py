"""A task of lm-evaluation-harness as a function for `clippool worker`. Needs `pip install lm-eval`."""

import math
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Any

import lm_eval
from lm_eval.api.metrics import mean
from lm_eval.tasks import TaskManager

from clippool.model.errors import Invalid
from clippool.model.shard import Shard

DEFAULT_DEADLINE_S = 7 * 86_400
FEWSHOT_SEED = 1234


class ShardFunction:
    """Runs a task, or a group whose tasks become the job's groups. Each document is a rollout.

    `load_model` makes an `lm_eval.api.model.LM` from the name that a job gives. `metrics` are by default all
    that every task averages, and `filter_name` is each task's first. `options` go to `lm_eval.evaluate`.
    """

    def __init__(
        self,
        task: str,
        load_model: Callable[[str], Any],
        *,
        documents_per_shard: int = 1,
        metrics: Sequence[str] = (),
        filter_name: str | None = None,
        num_fewshot: int | None = None,
        task_manager: Any = None,
        **options: Any,
    ) -> None:
        if documents_per_shard < 1:
            raise Invalid(f"documents_per_shard must be at least 1, not {documents_per_shard}")
        self._name, self._load_model, self._per_shard = task, load_model, documents_per_shard
        self._asked, self._filter, self._fewshot = list(metrics), filter_name, num_fewshot
        self._manager, self._options = task_manager, options
        self._loaded: dict[str, Any] = {}

    @cached_property
    def _tasks(self) -> dict[str, Any]:
        tasks = dict(sorted((self._manager or TaskManager()).load(self._name)["tasks"].items()))
        for task in tasks.values():
            if self._fewshot is not None and task.config.num_fewshot != 0:  # as in the harness, 0 stays
                task.set_config("num_fewshot", self._fewshot)
        return tasks

    @cached_property
    def _shards(self) -> list[tuple[str, range]]:
        """Each one's task and documents. They are dealt in turn, since neighbours are often alike."""
        shards = []
        for name, task in self._tasks.items():
            count = math.ceil((size := len(task.eval_docs)) / self._per_shard)
            shards += [(name, range(first, size, count)) for first in range(count)]
        return shards

    @cached_property
    def _metrics(self) -> list[str]:
        ways = [task.aggregation() for task in self._tasks.values()]
        means = [name for name in ways[0] if all(own.get(name) is mean for own in ways)]
        if not means or not set(self._asked) <= set(means):
            raise Invalid(f"a job pools only metrics that are means of documents' scores: here, {means}")
        return self._asked or means

    @cached_property
    def _setup(self) -> dict[str, Any]:
        """What a worker must share with the program that submitted the job."""
        return {
            "task": self._name,
            "documents": sum(len(documents) for _, documents in self._shards),
            "documents_per_shard": self._per_shard,
            "filter_name": self._filter,
            "num_fewshot": self._fewshot,
        }

    def spec(self, model: str) -> dict[str, Any]:
        """The fields of a job for this model, all but `task`."""
        sizes = {len(documents) for _, documents in self._shards}
        groups: dict[str, list[int]] = {}
        for shard, (name, _) in enumerate(self._shards):
            groups.setdefault(name, []).append(shard)
        fields = {
            "shards": len(self._shards),
            "rollouts_per_shard" if len(sizes) == 1 else "max_rollouts_per_shard": max(sizes),
            "deadline_s": DEFAULT_DEADLINE_S,
            "metrics": {name: {} for name in self._metrics},
            "shard_names": [f"{name}/{documents[0]}" for name, documents in self._shards],
            "params": {"model": model, **self._setup},
        }
        return fields | ({"groups": groups} if len(groups) > 1 else {})

    def __call__(self, shard: Shard) -> list[dict[str, float]]:
        if others := {key: own for key, own in self._setup.items() if shard.params.get(key) != own}:
            raise RuntimeError(f"this worker differs from the job: it has {others}")
        if (model := shard.params["model"]) not in self._loaded:
            self._loaded.clear()  # first, since two may not fit in memory
            self._loaded[model] = self._load_model(model)
        name, documents = self._shards[shard.index]
        (task := self._tasks[name]).set_fewshot_seed(FEWSHOT_SEED + shard.index)
        loaded: Any = {"tasks": {name: task}}
        results: Any = lm_eval.evaluate(
            self._loaded[model], loaded, samples={name: list(documents)}, bootstrap_iters=0, **self._options
        )
        filters = list(dict.fromkeys(one["filter"] for one in results["samples"][name]))
        if (chosen := self._filter or filters[0]) not in filters:
            raise Invalid(f"{name} has the filters {filters}, and no {chosen!r}")
        scored = (one for one in results["samples"][name] if one["filter"] == chosen)
        return [{metric: float(one[metric]) for metric in self._metrics if metric in one} for one in scored]
