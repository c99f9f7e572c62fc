"""A task of lm-evaluation-harness as a function for `clippool worker`. Needs `pip install lm-eval`."""

import gc
import hashlib
import json
import math
import random
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property, lru_cache, partial
from typing import Any

import lm_eval
import numpy as np
from lm_eval.api.metrics import mean
from lm_eval.api.task import ConfigurableTask
from lm_eval.defaults import DEFAULT_OTHER_SEED, DEFAULT_RANDOM_SEED
from lm_eval.evaluator_utils import get_sample_size
from lm_eval.tasks import TaskManager

from clippool.model import checkpoint, datasets
from clippool.model.errors import Invalid
from clippool.model.placing import as_affinity
from clippool.model.preparing import Preparing, setting_up
from clippool.model.samples import FIRST_FILTER
from clippool.model.shard import InOrder, Shard

PASS_OR_FAIL = {"acc", "acc_norm", "exact_match"}  # precision weights leave these alone
DEFAULT_DEADLINE_S = 7 * 86_400
FEWSHOT_SEED = 1234
# None of these changes a score. The harness's cache of prompts ignores which documents they were made for.
_FIXED = {"cache_requests": False, "rewrite_requests_cache": False, "log_samples": True, "bootstrap_iters": 0}
_PROMPTS = "prompts"  # in `params`: a hash of these fields of each task's configuration
_OF_PROMPTS = (
    *("description", "doc_to_text", "doc_to_target", "doc_to_choice", "gen_prefix", "output_type"),
    *(
        "target_delimiter",
        "fewshot_delimiter",
        "num_fewshot",
        "generation_kwargs",
        "filter_list",
        "metric_list",
    ),
)
MAX_KNOWN_JOBS = 1000

Scores = dict[str, float | None]


class ShardFunction(Preparing):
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
        if options.pop("samples", None):
            raise Invalid(
                "the job's shards choose the samples. Use limit to run only a task's first documents"
            )
        self._manager, self._limit = task_manager, options.pop("limit", None)
        # As on the harness's command line and in `simple_evaluate`, though not in `evaluate`.
        self._options = {"fewshot_as_multiturn": bool(options.get("apply_chat_template"))} | options | _FIXED
        self._loaded: dict[str, Any] = {}
        self._files = ""  # the digest of the loaded checkpoint, if it is local
        self._files_for = lru_cache(MAX_KNOWN_JOBS)(lambda job, model: checkpoint.digest_of(model))
        self._prompts = ""  # once the tasks are loaded
        folders = getattr(task_manager, "include_path", None) or ()
        self.code_folders = folders if isinstance(folders, list | tuple) else [folders]  # for the fingerprint
        self._group: Any = None  # if the task is one, once it is loaded

    @cached_property
    def _tasks(self) -> dict[str, Any]:
        manager = self._manager or TaskManager()
        with _seeded():
            loaded = manager.load(self._name)
            tasks, self._group = dict(sorted(loaded["tasks"].items())), loaded["groups"].get(self._name)
            for task in tasks.values():  # the harness processes them anew whenever it reads them
                split = "test_docs" if task.has_test_docs() else "validation_docs"
                setattr(task, split, partial(lambda documents: documents, task.eval_docs))
                if type(task).doc_iterator is ConfigurableTask.doc_iterator:
                    task.doc_iterator = partial(_documents_of, task)
        configs = [[getattr(task.config, name, None) for name in _OF_PROMPTS] for task in tasks.values()]
        self._prompts = datasets.digest_of([json.dumps(configs, sort_keys=True, default=_name_of)])
        for task in tasks.values():
            if self._fewshot is not None and task.config.num_fewshot != 0:  # as in the harness, 0 stays
                task.set_config("num_fewshot", self._fewshot)
            for name in _own_metrics(task) & task._metric_fn_list.keys():
                task._metric_fn_list[name] = partial(_under_its_name, name, task._metric_fn_list[name])
        return tasks

    @cached_property
    def _shards(self) -> list[tuple[str, range]]:
        """Each one's task and documents. They are dealt in turn, since neighbours are often alike."""
        shards = []
        for name, task in self._tasks.items():
            size = min(len(task.eval_docs), get_sample_size(task, self._limit) or len(task.eval_docs))
            count = math.ceil(size / self._per_shard)
            shards += [(name, range(first, size, count)) for first in range(count)]
        return shards

    @cached_property
    def _metrics(self) -> list[str]:
        ways = [task.aggregation() for task in self._tasks.values()]
        means = [name for name in ways[0] if all(own.get(name) is mean for own in ways)]
        # Only running a task's own function shows the keys that it returns.
        may_be_keys = all(_own_metrics(task) & set(means) for task in self._tasks.values())
        others = set(self._asked) - set(means)
        if not means or any(not may_be_keys or name in own for name in others for own in ways):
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

    @cached_property
    def _datasets(self) -> str:
        return "".join(datasets.digest_of(map(_hash_of, task.eval_docs)) for task in self._tasks.values())

    def spec(self, model: str) -> dict[str, Any]:
        """The fields of a job for this model, all but `task`."""
        sizes = {len(documents) for _, documents in self._shards}
        groups: dict[str, list[int]] = {}
        for shard, (name, _) in enumerate(self._shards):
            groups.setdefault(name, []).append(shard)
        params = {"model": model, **self._setup, datasets.PARAM: self._datasets, _PROMPTS: self._prompts}
        if files := checkpoint.digest_of(model):
            params[checkpoint.PARAM] = files
        metrics, are_tasks_equal = self._weighed_alike()
        if len(firsts := {task._filters[0].name for task in self._tasks.values()}) == 1:
            params[FIRST_FILTER] = firsts.pop()
        fields = {
            "shards": len(self._shards),
            "rollouts_per_shard" if len(sizes) == 1 else "max_rollouts_per_shard": max(sizes),
            "deadline_s": DEFAULT_DEADLINE_S,
            "metrics": {name: {"value_range": (0, 1)} if self._is_accuracy(name) else {} for name in metrics},
            "shard_names": [f"{name}/{documents[0]}" for name, documents in self._shards],
            "params": params,
            "affinity": as_affinity(f"{model}@{files}" if files else model),
        }
        if len(sizes) == 1 and max(sizes) > 1 and not all(map(self._is_accuracy, metrics)):
            fields["weighting"] = "shards"  # or else a shard with a large score would weigh less
        if len(groups) > 1:
            fields["groups"] = groups
            if are_tasks_equal:
                fields["equal_groups"] = True
        return fields

    def _weighed_alike(self) -> tuple[list[str], bool]:
        """The job's metrics, and whether all tasks weigh the same. A job has one way for all metrics."""
        ways = getattr(self._group, "aggregate_metric_list", None) or ()
        by_size = {one.metric: bool(one.weight_by_size) for one in ways}
        first = next((by_size[name] for name in self._metrics if name in by_size), True)
        metrics = [name for name in self._metrics if by_size.get(name, first) == first]
        if len(metrics) < len(self._asked):
            raise Invalid(
                f"{self._name} weighs its tasks in another way for {metrics}: give those their own job"
            )
        return metrics, not first

    def _is_accuracy(self, metric: str) -> bool:
        """Whether the harness itself scores it as 0 or 1. A task's own code may give any score any name."""
        return metric in PASS_OR_FAIL and not any(
            task.config.process_results
            or type(task).process_results is not ConfigurableTask.process_results
            or _own_metrics(task)
            for task in self._tasks.values()
        )

    def is_ready(self, params: dict[str, Any]) -> bool:
        if self._loaded:
            self._check(params)
        return params["model"] in self._loaded and self._files in (
            "",
            params.get(checkpoint.PARAM) or self._files,
        )

    def _check(self, params: dict[str, Any]) -> None:
        if others := {key: own for key, own in self._setup.items() if params.get(key) != own}:
            raise RuntimeError(f"this worker differs from the job: it has {others}")
        if datasets.PARAM in params and params[datasets.PARAM] != self._datasets:
            raise RuntimeError(f"this worker differs from the job: its {self._name} has other documents")
        if params.get(_PROMPTS, self._prompts) != self._prompts:
            raise RuntimeError(
                f"this worker differs from the job: its {self._name} has other prompts or metrics"
            )

    def prepare(self, params: dict[str, Any]) -> None:
        self._check(params)
        if not self.is_ready(params):
            files = checkpoint.digest_of(model := params["model"])
            checkpoint.check(model, params.get(checkpoint.PARAM), files)
            self._loaded.clear()  # first, since two may not fit in memory
            gc.collect()
            loaded = self._load_model(model)
            checkpoint.check(model, files, checkpoint.digest_of(model))  # it may have been saved meanwhile
            self._loaded[model], self._files = loaded, files

    def __call__(self, shard: Shard) -> list[Scores]:
        # A job that was submitted far from its checkpoint names the files that it first finds here.
        files = shard.params.get(checkpoint.PARAM) or self._files_for(shard.job, shard.params["model"])
        with setting_up():
            self.prepare(shard.params | {checkpoint.PARAM: files})
        (name, documents), metrics = self._shards[shard.index], self._metrics
        (task := self._tasks[name]).set_fewshot_seed(FEWSHOT_SEED + shard.index)
        loaded: Any = {"tasks": {name: task}}
        results: Any = lm_eval.evaluate(
            self._loaded[shard.params["model"]], loaded, samples={name: list(documents)}, **self._options
        )
        with setting_up():
            if others := [metric for metric in metrics if task.aggregation().get(metric) is not mean]:
                raise Invalid(
                    f"{name} has the metrics {list(task.aggregation())}, and no mean named {others[0]!r}"
                )
            filters = list(dict.fromkeys(one["filter"] for one in results["samples"][name]))
            if (chosen := self._filter or filters[0]) not in filters:
                raise Invalid(f"{name} has the filters {filters}, and no {chosen!r}")
        scored = (one for one in results["samples"][name] if one["filter"] == chosen)
        return InOrder({each: _score_of(one[each]) for each in metrics if each in one} for one in scored)


def _documents_of(task: Any, *, samples: list[int] | None = None, **options: Any) -> Any:
    """The harness would read the whole data set to find a shard's documents, twice for each shard."""
    if not samples or options.get("world_size", 1) > 1:
        return type(task).doc_iterator(task, samples=samples, **options)
    return enumerate(task.eval_docs[at] for at in samples)


def _name_of(value: Any) -> str:
    """A function's code is in the worker's version."""
    return getattr(value, "__name__", type(value).__name__)


def _score_of(value: Any) -> float | None:
    """Some tasks give NaN to a document that they cannot grade."""
    return None if value is None or math.isnan(value) else float(value)


def _hash_of(document: Any) -> str:
    """The harness's `doc_hash`, except where that differs from one process to the next."""

    def stable(value: Any) -> Any:
        if isinstance(value, np.generic):
            return value.item()
        if isinstance(value, set):
            return sorted(map(str, value))
        if hasattr(value, "tobytes"):  # a picture or a sound
            return hashlib.sha256(value.tobytes()).hexdigest()
        return type(value).__name__ if " at 0x" in str(value) else str(value)

    text = json.dumps(document, indent=2, default=stable, ensure_ascii=False)
    return hashlib.sha256(text.encode(errors="replace")).hexdigest()


@contextmanager
def _seeded() -> Iterator[None]:
    """As the harness is when it loads tasks, some of which shuffle their documents or choices.

    Shards then run unseeded, or all would draw the same numbers.
    """
    before = random.getstate(), np.random.get_state()
    random.seed(DEFAULT_RANDOM_SEED)
    np.random.seed(DEFAULT_OTHER_SEED)
    try:
        yield
    finally:
        random.setstate(before[0])
        np.random.set_state(before[1])


def _own_metrics(task: Any) -> set[str]:
    """Those that are functions of the task's, as HumanEval's `pass_at_k` is."""
    return {one["metric"].__name__ for one in task.config.metric_list or () if callable(one["metric"])}


def _under_its_name(name: str, metric: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
    """The harness names a dict's scores by their keys alone, which a job cannot know when it is submitted."""
    scores = metric(*arguments, **keywords)
    return {name: next(iter(scores.values()))} | scores if isinstance(scores, dict) and scores else scores
