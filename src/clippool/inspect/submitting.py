"""The job of a live run: its id, its spec, and whether this run may carry it on."""

import math
import re
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from clippool.client import Client, JobHandle
from clippool.client.api.arguments import as_ranges
from clippool.inspect.plan import Plan
from clippool.model.errors import Invalid, NotFound
from clippool.model.rollouts import why_no_single_rollouts
from clippool.model.spec import Spec, check_job_id


def sweep(name: str, pairs: Sequence[tuple[str, str]]) -> dict[str, dict[str, str]]:
    """The id and labels of a job for each pair of a task's name and a model's.

    >>> sweep("w2", [("evals/quiz", "openai/o3")])
    {'w2.evals-quiz.openai-o3': {'sweep': 'w2', 'task': 'evals/quiz', 'model': 'openai/o3'}}
    """
    jobs = {}
    for task, model in pairs:
        id = check_job_id(name + re.sub(r"[^A-Za-z0-9._-]", "-", f".{task}.{model}"))
        if id in jobs:
            raise Invalid(f"two jobs would have the id {id}: give each task and each model its own name")
        jobs[id] = {"sweep": name, "task": task, "model": model}
    return jobs


def submit(client: Client, job: str, plan: Plan, spec: dict[str, Any], exist_ok: bool) -> JobHandle:
    own = _spec_of(client, job)
    fields = plan.spec() | spec
    if "close" not in fields:
        fields["close"] = own.close if own else _close_of_new(_spec_of(client, fields.get("from_job")))
    if isinstance(params := fields.get("params") or {}, dict):
        earlier = own if own and own.params else _spec_of(client, fields.get("from_job"))
        known = earlier.params if earlier else None
        if type(known) is dict:  # what the caller gives is for the service to compare
            known = {key: value for key, value in known.items() if key not in params}
        kept = plan.params(known)
        fields["params"] = kept | ({} if own else plan.added_to(kept | params)) | params
    if old := _spec_of(client, fields.get("from_job")):
        if "metrics" not in spec and list(old.metrics or ()) == list(fields.get("metrics") or ()):
            fields.pop("metrics", None)  # to keep the ranges that the old job declared
        if outgrown := _outgrown(plan, old):
            named = fields.get("without_shards")
            fields["without_shards"] = [
                *as_ranges("without_shards", [] if named is None else named),
                *outgrown,
            ]
    return client.submit(job, exist_ok=exist_ok, **fields)


def _outgrown(plan: Plan, old: Spec) -> list[int]:
    """The old job's shards that would pass as complete with fewer epochs, so that they must start afresh.

    A job with no one size of shard cannot add to a whole report, which is how its smaller clusters are saved.
    """
    sizes = [plan.size(shard) for shard in range(min(old.shards, len(plan.members)))]
    if old.planned_rollouts or max(sizes) <= (old.most_rollouts or math.inf):
        return []
    largest = math.inf if why_no_single_rollouts(old) else max(sizes)
    return [shard for shard, size in enumerate(sizes) if size < largest]


def _spec_of(client: Client, job: str | None) -> Spec | None:
    with suppress(NotFound):
        return client.job(job).status().spec if job else None
    return None


def _close_of_new(source: Spec | None) -> str:
    """A silence means only that the slowest samples are still running, so no new job infers its end."""
    return "hold" if source and source.close == "hold" else "manual"
