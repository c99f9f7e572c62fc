"""Inspect tasks as functions for `clippool worker`."""

import asyncio
import gc
import json
import re
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager, AbstractContextManager, nullcontext, suppress
from functools import cached_property, partial
from typing import Any, ClassVar, Self

from inspect_ai import Task
from inspect_ai._eval.task.images import capture_task_input_media, materialize_sample_input
from inspect_ai.dataset import MemoryDataset
from inspect_ai.log._samples import ActiveSample
from inspect_ai.model import GenerateConfig, get_model

from clippool.analysis.asked import PARAM as QUESTIONS
from clippool.formats import Rules
from clippool.formats.readers.inspect_scores import Scores
from clippool.inspect import fingerprint
from clippool.inspect.epochs import Epoch, Run, first_error, raise_for
from clippool.inspect.evaluating import Stamp, evaluate
from clippool.inspect.feeding import Feeder
from clippool.inspect.making import ANY_MODEL, Maker, MakeTask
from clippool.inspect.models import Models
from clippool.inspect.plan import DIFFERENCES, FINGERPRINTS, NO_SELECTION, Plan
from clippool.inspect.submitting import sweep
from clippool.inspect.turns import Turns, one_of
from clippool.model import checkpoint
from clippool.model.errors import Invalid, NotReady
from clippool.model.placing import as_affinity
from clippool.model.preparing import PREPARING_RETRY_S, Loader, Patience, Preparing, setting_up, with_loader
from clippool.model.scores import Score
from clippool.model.shard import Rollout, Shard, rollout
from clippool.model.stages import UNHEARD, Stages, TellsStages, of_caller

BUSY_RETRY_S = 5
# Inspect's providers that call a server, and so load nothing into a worker. A team's own may load anything.
_SERVED = re.compile(
    "(anthropic|azureai|bedrock|cloudflare|deepseek|fireworks|google|grok|groq|hf-inference-providers|"
    "litellm-proxy|llama-cpp-python|meta|mistral|mockllm|moonshot|none|ollama|openai|openai-api|"
    "openai-api-completions|openrouter|perplexity|sagemaker|sambanova|together)/"
)
_HIDES_DRAWS = "would hide lost draws. The job's max_attempts retries a rollout"
_GENERATION = frozenset(GenerateConfig.model_fields)
# These say where a worker sends its API key and what code it loads, so a job sets them only if allowed to.
_CONNECTION = frozenset({"model_base_url", "model_args"})


class _Suite(Preparing):
    """A worker's tasks, and what a job may choose of them."""

    def __init__(
        self,
        tasks: MakeTask | Sequence[MakeTask],
        *,
        group_by: str | None = None,
        metrics: Sequence[str] = (),
        job_may_set: Sequence[str] = (),
        **options: Any,
    ) -> None:
        if not _CONNECTION.issuperset(job_may_set):
            raise Invalid(f"job_may_set is a list of some of {sorted(_CONNECTION)}, not {job_may_set!r}")
        if options.get("task_retry_attempts"):
            raise Invalid(f"task_retry_attempts {_HIDES_DRAWS}")
        self._makers = [tasks] if callable(tasks) else tasks
        self._rules = Rules(metrics=tuple(metrics), group_by=group_by)
        self._settable = _GENERATION.union(job_may_set)
        self._of_model = {key: options.pop(key) for key in options.keys() & (_GENERATION | _CONNECTION)}
        self.options: dict[str, Any] = {"display": "none", "fail_on_error": False} | options | {"model": None}
        self._of_making = self.options.copy()
        self.options.pop("task_args", None)
        self._tasks: dict[str, tuple[Maker, Plan]] = {}  # `cached_property` would wait for a load that hangs
        self._models = Models()
        self._files: dict[str, str] = {}  # the digest of each loaded model's checkpoint

    @property
    def tasks(self) -> dict[str, tuple[Maker, Plan]]:
        """By name. No plan depends on the model."""
        if not self._tasks:
            made = self._made()
            self._tasks = self._tasks or made
        return self._tasks

    def _made(self) -> dict[str, tuple[Maker, Plan]]:
        found = {}
        for make in self._makers:
            task = (maker := Maker(make, self._of_making)).task
            if task.name in found:
                raise Invalid(f"two of the tasks are named {task.name}")
            found[task.name] = maker, Plan(task, self._rules, self.options | {"model": ANY_MODEL})
        return found

    def is_ready(self, params: dict[str, Any]) -> bool:
        self._check(params.get("model_options", {}))
        if not (self._tasks and self._named(params.get("task"))[0].has(_model_key(params))):
            return False
        self.plan_of(params)  # another job of the same model may have other samples
        checkpoint.check(
            params["model"], params.get(checkpoint.PARAM), self._files.get(_model_key(params), "")
        )
        return True

    def prepare(self, params: dict[str, Any]) -> None:
        self._make_room_for(params)
        self._load(params)

    @cached_property
    def loader(self) -> Loader:
        return Loader(self._load_affinity, is_by_job=True)

    def _load_affinity(self, _: str, params: dict[str, Any]) -> None:
        self._models.affinities.add(_model_key(params))
        self._load(params)

    def _load(self, params: dict[str, Any]) -> None:
        self.plan_of(params)
        key, files = _model_key(params), self._files_of(params)
        checkpoint.check(params["model"], params.get(checkpoint.PARAM) or self._files.get(key), files)
        self.task_of(params)
        checkpoint.check(params["model"], files, self._files_of(params))  # it may have been saved meanwhile
        self._files.setdefault(key, files)

    def _files_of(self, params: dict[str, Any]) -> str:
        """Of the local checkpoint that the job's model loads, or ""."""
        options = self._of_model | params.get("model_options", {})
        is_served = _SERVED.match(params["model"]) or "model_base_url" in options
        return "" if is_served else fingerprint.of_checkpoint(params["model"], options.get("model_args"))

    def _make_room_for(self, params: dict[str, Any]) -> None:
        """Call it only on the thread that runs the rollouts."""
        for key in (unused := self._models.make_room_for(_model_key(params))):
            self._forget(key)
        if unused:
            gc.collect()

    def _forget(self, key: str) -> None:
        for maker, _ in self._tasks.values():
            maker.forget(key)
        self._files.pop(key, None)

    def _named(self, name: str | None) -> tuple[Maker, Plan]:
        if name is None and len(self.tasks) == 1:
            [name] = self.tasks
        if name is None or name not in self.tasks:
            raise Invalid(f"task must be one of {list(self.tasks)}, not {name!r}")
        return self.tasks[name]

    def _check(self, options: dict[str, Any]) -> None:
        if others := sorted(options.keys() - self._settable):
            raise Invalid(
                f"a job cannot set {others}: only generation options, and those that job_may_set names"
            )
        try:
            _config_of(options)
        except ValueError as error:
            raise Invalid(str(error)) from None

    def spec(
        self,
        model: str,
        *,
        task: str | None = None,
        epochs: int | None = None,
        old_params: dict[str, Any] | None = None,
        **options: Any,
    ) -> dict[str, Any]:
        """The fields of a job for this model, all but its `task`. `options` are the model's.

        `old_params` are those of a job that it carries on, and that may have fewer samples.
        """
        self._check(options)
        _, plan = self._named(task)
        if epochs not in (None, plan.epochs) and not plan.is_mean:
            raise Invalid(f"a job cannot set the epochs of a task that reduces them, as by {plan.reducer}")
        params: dict[str, Any] = {"model": model, **plan.fingerprints(), "reducer": plan.reducer}
        params |= plan.questions()
        params |= {"task": task} if len(self.tasks) > 1 else {}
        params |= {"model_options": options} if options else {}
        if (files := self._files_of(params)) and (not old_params or checkpoint.PARAM in old_params):
            params[checkpoint.PARAM] = files
        if old_params:
            self.plan_of(old_params)
            of_run = {key: value for key, value in params.items() if key not in (*FINGERPRINTS, QUESTIONS)}
            params = old_params | of_run | plan.added_to(old_params)
        fields = plan.spec(epochs) | {"params": params}
        if not _SERVED.match(model) and "model_base_url" not in self._of_model | options:
            name = _model_key(params) if options else model
            fields["affinity"] = as_affinity(f"{name}@{files}" if checkpoint.PARAM in params else name)
        del fields["own_scores"]  # workers report them, and may be faulty
        return fields

    def specs(self, name: str, models: str | Sequence[str], **options: Any) -> dict[str, dict[str, Any]]:
        """A `spec` with labels for each task and model, by the id NAME.TASK.MODEL."""
        models = [models] if isinstance(models, str) else models
        return {
            id: self.spec(labels["model"], task=labels["task"], **options) | {"labels": labels}
            for id, labels in sweep(name, [(task, model) for task in self.tasks for model in models]).items()
        }

    def plan_of(self, params: dict[str, Any]) -> Plan:
        maker, plan = self._named(params.get("task"))
        has_other_reducer = (params.get("reducer") or plan.reducer) != plan.reducer
        changed = sorted(filter(params.get, maker.changed_for(_model_key(params))))
        if others := [*plan.other_samples(params), *["reducer"] * has_other_reducer, *changed]:
            raise RuntimeError(f"this worker has {DIFFERENCES[others[0]]}")
        return plan.for_job(params)

    def task_of(self, params: dict[str, Any], ids: Sequence[str] = ()) -> Task:
        """A copy with only these samples, and the job's model and options."""
        self._check(chosen := params.get("model_options", {}))
        (maker, plan), options = self._named(params.get("task")), self._of_model | chosen
        config = _config_of(options)
        base_url, arguments = options.get("model_base_url"), options.get("model_args") or {}
        model = get_model(params["model"], config=config, base_url=base_url, **arguments)
        self._models.note_load(key := _model_key(params), model)
        task = plan.with_only(maker.task_for(model, key), ids)
        self.plan_of(params)  # the task has been made again, perhaps from other data
        samples = [maker.as_made_for(key, sample) for sample in task.dataset]
        task.dataset = MemoryDataset(samples, task.dataset.name, task.dataset.location)
        task.model, task.config = model, task.config.merge(config)
        return task


def _model_key(params: dict[str, Any]) -> str:
    return json.dumps([params["model"], params.get("model_options")], sort_keys=True)


def _config_of(options: dict[str, Any]) -> GenerateConfig:
    return GenerateConfig(**{key: options[key] for key in options.keys() & _GENERATION})


class _Rollouts(_Suite):
    """Runs single rollouts, many at once."""

    _current: ClassVar["_Rollouts | None"] = None  # the one that last used this process's Inspect

    def __init__(self, tasks: MakeTask | Sequence[MakeTask], **keywords: Any) -> None:
        super().__init__(tasks, **keywords)
        if self.options.get("retry_on_error"):
            raise Invalid(f"retry_on_error {_HIDES_DRAWS}")
        self._feeder = Feeder(self.options | NO_SELECTION)
        self._preparing: asyncio.Future[None] | None = None
        self._patience = Patience()
        self._errors: dict[str, Exception] = {}  # of preparing, by job, until a rollout has raised it
        self._turns: dict[object, Turns] = {}
        self._places: dict[object, asyncio.Semaphore] = {}

    def spec(self, model: str, **keywords: Any) -> dict[str, Any]:
        _check_runs_singly(*self._named(keywords.get("task")))
        return super().spec(model, **keywords)

    @property
    def _is_busy(self) -> bool:
        return bool(self._models.are_in_use or self._feeder.is_busy or self._preparing)

    @rollout
    async def run(self, one: Rollout, stages: Stages = UNHEARD) -> Scores:
        stages = of_caller() if stages is UNHEARD else stages
        if (other := _Rollouts._current) and other is not self and other._is_busy:
            other._wait_for_load(one)
            raise NotReady(BUSY_RETRY_S)
        _Rollouts._current = self
        with setting_up():
            if error := self._errors.pop(one.job, None):
                raise error
            is_ready = self.is_ready(one.params)
        if not is_ready:  # a wait would count toward the rollout's time limit
            self._wait_for_load(one)
            if not self._preparing:
                self._patience.note_start(one.job, time.monotonic())
                self._make_room_for(one.params)
                self._preparing = asyncio.create_task(self._prepare_for(one))
            raise NotReady(PREPARING_RETRY_S)
        with self._models.using(_model_key(one.params)):
            return await self._run(one, stages)

    def _forget(self, key: str) -> None:
        super()._forget(key)
        for task in None, *self._tasks:
            self._turns.pop((task, key), None)
            self._places.pop((task, key), None)

    def _wait_for_load(self, one: Rollout) -> None:
        if self._preparing and self._patience.has_run_out(one.job, time.monotonic()):
            self._preparing.cancel()  # its thread cannot be stopped, and is left behind
            self._preparing = None

    async def _prepare_for(self, one: Rollout) -> None:
        try:
            await asyncio.to_thread(self._load, one.params)
        except Exception as error:
            self._errors[one.job] = error
        self._patience.note_end()
        self._preparing = None

    def _turn_for(self, params: dict[str, Any]) -> AbstractContextManager[None]:
        """A task with no limit takes turns too, if it may share its connections with one that has."""
        if not (self.options.get("time_limit") or any(one.task.time_limit for one, _ in self.tasks.values())):
            return nullcontext()
        if (key := (params.get("task"), _model_key(params))) not in self._turns:
            self._turns[key] = Turns(self.task_of(params), self.options.get("max_samples"))
        return self._turns[key].take()

    def _place_for(self, params: dict[str, Any]) -> AbstractAsyncContextManager[None]:
        """As in Inspect, `max_samples` is for each task and model alone."""
        maker, _ = self._named(params.get("task"))
        if not (most := self.options.get("max_samples") or maker.task.max_samples):
            return nullcontext()
        key = params.get("task"), _model_key(params)
        return one_of(self._places.setdefault(key, asyncio.Semaphore(most)))

    async def _run(self, one: Rollout, stages: Stages) -> Scores:
        with setting_up():
            maker, plan = self._named(one.params.get("task"))
            _check_runs_singly(maker, plan)
            runs = plan.for_job(one.params).runs_of(one.shard, one.index)  # all of one sample
            sample = maker.as_made_for(_model_key(one.params), plan.samples[runs[0][0]])
            numbers = [number for _, number in runs]
            # Inspect reads the pictures of a task's own samples, and leaves it to whoever adds one later.
            sample = await materialize_sample_input(sample, capture_task_input_media([sample]))

        def note_scores(epochs: list[Epoch], uri: str) -> None:
            one.set_uri(uri)
            with suppress(Exception):  # it is raised below
                stages.note_scores(_scores_of(plan, epochs, stages))

        def note_early(epochs: list[Epoch], uri: str) -> None:
            if len(epochs) < len(runs):
                _note_if_timed_out(plan, epochs, len(runs), stages)
            elif plan.has_headline(epochs[-1]):  # or else its outcome depends on whose error that was
                note_scores(epochs, uri)

        make_task = partial(self.task_of, one.params)
        stages.note_set_up()
        async with self._place_for(one.params):
            with self._turn_for(one.params):
                running = self._feeder.run(make_task, sample, numbers, one, stages, note_early)
                async with running as (epochs, uri):
                    note_scores(epochs, uri)
        stages.note_start()  # for an error to be the rollout's own
        return _scores_of(plan, epochs, stages)


def _scores_of(plan: Plan, epochs: list[Epoch], stages: Stages) -> Scores:
    scores = plan.scores(epochs) if all(one.numbers for one in epochs) else None
    if scores is None or (plan.rules.metrics[0] not in scores and plan.is_faulty(epochs, scores)):
        if scores := _scores_despite_errors(plan, epochs, stages):
            return scores
        raise_for([*filter(plan.has_failed, epochs)], first_error(epochs) or "the sample has no score")
    return scores


def _scores_despite_errors(plan: Plan, epochs: list[Epoch], stages: Stages) -> Scores:
    if scores := plan.scores_with(stages.on_error, epochs) if stages.on_error else {}:
        stages.note_failed_part(f"an epoch failed: {first_error([*filter(plan.has_failed, epochs)])}")
    return scores


def _note_if_timed_out(plan: Plan, ended: list[Epoch], count: int, stages: Stages) -> None:
    """Only the epochs that have yet to end would get the declared score."""
    if stages.on_timeout:
        rest = [Epoch({}, "it timed out", 0, 0)] * (count - len(ended))
        with suppress(Exception):  # it is raised once all have ended
            stages.note_scores_so_far(plan.scores_with(stages.on_timeout, [*ended, *rest]))


def _check_runs_singly(maker: Maker, plan: Plan) -> None:
    if (task := maker.task).early_stopping or plan.is_uneven:
        why = "stops early by itself" if task.early_stopping else "has clusters of several sizes"
        raise Invalid(f"{task.name} {why}, so it needs whole shards: use ShardFunction")


class RolloutFunction(partial[Any], TellsStages):
    """A task for `clippool worker --concurrency N`, which runs each epoch as a rollout.

    `task` makes an Inspect task, or is a list of such functions. `group_by` and `metrics` are as in `run`.
    `job_may_set` may list "model_base_url" and "model_args". Other keywords go to `inspect_ai.eval`.

    It is a `partial`, since Python takes no other object for an `async` function.
    """

    spec: Callable[..., dict[str, Any]]
    specs: Callable[..., dict[str, dict[str, Any]]]

    def __new__(cls, task: MakeTask | Sequence[MakeTask], **keywords: Any) -> Self:
        rollouts = _Rollouts(task, **keywords)
        self = super().__new__(cls, _Rollouts.run, rollouts)
        self.spec, self.specs = rollouts.spec, rollouts.specs
        return with_loader(self, rollouts.loader)


class ShardFunction(_Suite, TellsStages):
    """As `RolloutFunction`, but each shard is an evaluation of its own, and is saved only when it ends."""

    def __init__(self, task: MakeTask | Sequence[MakeTask], **keywords: Any) -> None:
        super().__init__(task, **keywords)

    def spec(self, model: str, **keywords: Any) -> dict[str, Any]:
        if "epochs" in keywords:
            raise Invalid("a job can set its epochs only with RolloutFunction")
        return super().spec(model, **keywords)

    def __call__(self, shard: Shard, stages: Stages = UNHEARD) -> list[Score]:
        stages = of_caller() if stages is UNHEARD else stages
        stages.note_set_up()
        plan, ended = self.plan_of(shard.params), dict[Run, Epoch]()

        async def admit(run: Run, active: ActiveSample) -> Stamp:
            return stamp

        def note_end(run: Run, epoch: Epoch) -> None:
            ended[run] = epoch
            if plan.size(shard.index) == 1 and not plan.is_uneven:
                _note_if_timed_out(plan, [*ended.values()], len(plan.runs_of(shard.index, 0)), stages)

        stamp = {"job": shard.job, "shard": shard.index, "attempt": shard.attempt}
        with self._models.using(_model_key(shard.params)):
            task = self.task_of(shard.params, plan.members[shard.index])
            log = evaluate(task, self.options, stamp, admit, note_end, stages)
        stages.note_start()  # for an error to be the rollout's own
        scores = []
        for index in range(plan.size(shard.index)):
            runs = plan.runs_of(shard.index, index)
            epochs = [ended[run] for run in runs if run in ended]
            is_whole = len(epochs) == len(runs) or log.status == "success"
            scores.append(plan.scores(epochs) if epochs and is_whole else {})
        is_one_rollout = len(scores) == 1 and not plan.is_uneven  # no other gets a declared score
        if is_one_rollout and is_whole and not any(scores):
            scores = [_scores_despite_errors(plan, epochs, stages)]
        if not any(scores):
            errors = [log.error and log.error.message, *(one.error for one in ended.values())]
            raise_for(
                [*filter(plan.has_failed, ended.values())],
                str(next(filter(None, errors), "no sample has a score")),
            )
        if len(metrics := plan.rules.metrics) == 1:
            return [one.get(metrics[0]) for one in scores]
        return [dict.fromkeys(metrics) | one for one in scores]
