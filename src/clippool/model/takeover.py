"""`from_job`: whether a job may take over an earlier one's reports, and which of them it takes."""

from collections.abc import Collection, Mapping, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.errors import Invalid
from clippool.model.provenance import Source, source_key, workers_of
from clippool.model.ranges import ids_in
from clippool.model.rollouts import why_no_single_rollouts
from clippool.model.rows import Rows
from clippool.model.samples import ADDED
from clippool.model.spec import FORMAT, PLACING_FORMAT, Spec
from clippool.model.submission import DECLARED_SCORES, SHARED_WITH_FROM_JOB, Submission, differences


def spec_taking_over(
    submission: Submission, old: Spec, old_workers: Collection[str], old_format: int = FORMAT
) -> Spec:
    """The new job's spec. `old_workers` has those of its `without_workers` whose reports are on offer."""
    old_id = submission.spec.from_job
    if old.shards > submission.spec.shards:
        raise Invalid(
            f"from_job: job {old_id} has {old.shards} shards, not {submission.spec.shards}; it cannot shrink"
        )
    spec = submission.completed_from(old)
    if old_format < PLACING_FORMAT:  # a connector now gives the same job an affinity
        old = replace(old, affinity=spec.affinity)
    declared = tuple(name for name in DECLARED_SCORES if getattr(old, name) is not None)
    if differing := differences(_as_begun(spec), _as_begun(old), SHARED_WITH_FROM_JOB + declared):
        raise Invalid(
            f"from_job: job {old_id} has another {' and '.join(differing)}, so its reports measure "
            "something else. Submit without from_job to run every shard again"
        )
    if spec.metrics and spec.value_range:
        raise Invalid(f"from_job: job {old_id} has metrics, each with its own value_range")
    for shard, (before, now) in enumerate(zip(old.shard_names or (), spec.shard_names or (), strict=False)):
        if before != now:
            raise Invalid(f"from_job: shard {shard} of job {old_id} is {before!r}, not {now!r}")
    # A mistyped name would quietly keep the very reports that the team meant to discard.
    if submission.is_typed and spec.without_workers and set(spec.without_workers).isdisjoint(old_workers):
        raise Invalid(f"without_workers: job {old_id} has no report from {spec.without_workers[0][:200]!r}")
    return spec


def _as_begun(spec: Spec) -> Spec:
    if not isinstance(spec.params, dict):
        return spec
    return replace(spec, params={key: value for key, value in spec.params.items() if key != ADDED})


def adds_rollouts(spec: Spec, old: Spec, reports: Sequence[Rows]) -> bool:
    """Whether the job tops up the shards that it takes over. It is refused if it cannot keep single rollouts.

    With a task, a smaller `rollouts_per_shard` is refused, since that number decides each shard's seeds.
    """
    had, most = old.most_rollouts or (1 if old.task else None), spec.most_rollouts
    if had and old.task and (most or 1) < had:
        raise Invalid(
            f"from_job: job {spec.from_job} ran {had:,} rollouts a shard. With a rollouts_per_shard of "
            f"{most or 1:,}, other shards would run the same seeds again. Leave it out"
        )
    if not spec.rollouts_per_shard and not spec.task:  # its new shards may well be larger
        return False
    if not had:
        sizes = [(rows["values"][..., 2].max(1) + rows["unscored"]).max() for rows in reports if len(rows)]
        had = int(max(sizes, default=0))
    if not had or (most or 0) <= had:
        return False
    if why := why_no_single_rollouts(spec):
        raise Invalid(
            f"from_job: job {spec.from_job} ran {had:,} rollouts a shard, and none can be added to reach a "
            f"rollouts_per_shard of {most:,}: {why}. Submit it without from_job"
        )
    return True


def are_taken_over(
    spec: Spec,
    shard: NDArray[np.integer],
    worker: NDArray[np.uint64],
    sources: Mapping[int, Source] | None = None,
) -> NDArray[np.bool_]:
    """For each of the earlier job's reports, by its shard and its key in `sources`. They keep their flags."""
    keys = list(map(source_key, left_out := set(spec.without_workers or ())))
    if left_out and sources:
        keys += (key for key, source in sources.items() if not left_out.isdisjoint(workers_of(source)))
    workers = np.array(keys, np.uint64)
    shards = ids_in(spec.without_shards or [], spec.shards, "without_shards")
    return ~(np.isin(worker, workers) | np.isin(shard, shards))
