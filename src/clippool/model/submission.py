"""What `PUT /v1/jobs/{id}` accepts, and when a repeat of it names the same job."""

from collections import Counter
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta

from clippool.model import limits
from clippool.model.codec import explained, from_json, to_json
from clippool.model.errors import Conflict, Invalid, TooLarge
from clippool.model.ranges import shard_set
from clippool.model.report import why_invalid
from clippool.model.spec import (
    FORMAT,
    PLACING_FORMAT,
    PLAN_FORMAT,
    Metric,
    Name,
    Spec,
    check_job_id,
    check_value_range,
)
from clippool.model.stop import Goal

DECLARED_SCORES = ("score_on_timeout", "score_on_error")
_WORKER_FIELDS = (*DECLARED_SCORES, "rollout_timeout_s", "cleanup_s", "max_running", "limits", "budget")
_PLACING_FIELDS = ("needs", "group_needs", "preempts")
_ROLLOUT_FIELDS = ("rollouts_per_shard", "max_rollouts_per_shard")
_SET_BY_SERVICE = ("earlier_results", "top_ups", "rows_per_shard")
# These say how much a job runs, where, and how it is pooled and shown. `takeover` has rules for some.
_FREE_IN_FROM_JOB = {
    *_WORKER_FIELDS,
    *_PLACING_FIELDS,
    *_ROLLOUT_FIELDS,
    *("shards", "shard_names", "deadline_s", "min_coverage", "close", "stop", "priority", "max_attempts"),
    *(
        "redundancy",
        "seeded",
        "value_range",
        "weighting",
        "groups",
        "equal_groups",
        "assignment",
        "own_scores",
    ),
    *("labels", "shared_with", "from_job", "without_workers", "without_shards"),
    *_SET_BY_SERVICE,
}
# Any other field may define what a report measures, so a job must share it with its `from_job`.
SHARED_WITH_FROM_JOB = tuple(name for name in Spec.__struct_fields__ if name not in _FREE_IN_FROM_JOB)


class MetricRequest(Metric, frozen=True, forbid_unknown_fields=True):
    pass


class GoalRequest(Goal, frozen=True, forbid_unknown_fields=True):
    pass


_Metrics = Annotated[dict[Name, MetricRequest], Meta(min_length=1, max_length=limits.MAX_METRICS)]


class SpecRequest(Spec, frozen=True, forbid_unknown_fields=True):
    """A spec in a request. An unknown field is most likely a typo, so it is refused."""

    metrics: _Metrics | None = None  # type: ignore[assignment]
    stop: GoalRequest | None = None


class Submission(NamedTuple):
    """A parsed spec, with the fields as they were given: `from_job` and older formats fill in only the
    others."""

    given: dict[str, Any]
    spec: Spec
    is_typed: bool = True  # by someone who may misspell a worker's name

    @classmethod
    def parse(cls, body: bytes, *, was_accepted: bool = False) -> "Submission":
        """A spec that `was_accepted` before may have grown past the limit on its size since."""
        given = from_json(body, dict[str, Any])
        # A copied spec has its counts and a baseline's facts, but only the service may set them.
        for name in _SET_BY_SERVICE:
            given.pop(name, None)
        if isinstance(given.get("stop"), dict):
            given["stop"].pop("baseline_scores", None)
            given["stop"].pop("baseline_doubted", None)
        if not was_accepted and (
            len(body) > limits.MAX_SPEC_BYTES // 8
            or body.count(b"[") + body.count(b"{") > limits.MAX_PARAMS_DEPTH
        ):
            _check_size(given)  # no shorter text can grow past the limits
        _convert(given, SpecRequest)
        spec = _convert(given, Spec)
        _check(spec)
        return cls(given, spec)

    @classmethod
    def of(cls, spec: Spec) -> "Submission":
        return cls.parse(to_json(spec))

    def completed_from(self, source: Spec) -> Spec:
        """The spec, with the seed of `source` if it has none, and all else that `from_job` supplies."""
        if not self.spec.from_job:
            return (
                msgspec.structs.replace(self.spec, seed=source.seed) if self.spec.seed is None else self.spec
            )
        supplied = {name: msgspec.to_builtins(getattr(source, name)) for name in SHARED_WITH_FROM_JOB}
        supplied |= {name: getattr(source, name) for name in (*_WORKER_FIELDS, *_PLACING_FIELDS, "seeded")}
        kept = {"seed": source.seed if self.spec.seed is None else self.spec.seed}
        return _convert(supplied | self.given | kept | self._rollouts_from(source), Spec)

    def _rollouts_from(self, source: Spec) -> dict[str, int | None]:
        """A plan or limit carries on, or short shards would pass as whole. So does an older size."""
        is_before_plans = source.rollouts_per_shard and source.max_rollouts_per_shard
        if not self.spec.most_rollouts and (source.task or not is_before_plans):
            return {name: getattr(source, name) for name in _ROLLOUT_FIELDS}
        if self.spec.planned_rollouts and source.rollouts_per_shard and not source.planned_rollouts:
            return {"max_rollouts_per_shard": self.spec.rollouts_per_shard}
        return {}

    def check_same(self, job_id: str, known: Spec, accepted_in_format: int = FORMAT) -> None:
        """Raises `Conflict` unless this is the known job's spec, under the defaults of the format that
        accepted it."""
        asked = msgspec.structs.replace(
            self.completed_from(known), **{name: getattr(known, name) for name in _SET_BY_SERVICE}
        )
        if known.from_job and not known.seeded:  # its earlier job may have proved not to be
            asked = msgspec.structs.replace(asked, seeded=False)
        if accepted_in_format == 1 and self.given.get("close") is None:
            asked = msgspec.structs.replace(asked, close="auto")
        if accepted_in_format < PLACING_FORMAT:  # a connector now gives the same job an affinity
            asked = msgspec.structs.replace(asked, affinity=None)
        if accepted_in_format < PLAN_FORMAT and asked.most_rollouts == known.most_rollouts:
            asked = msgspec.structs.replace(asked, **{name: getattr(known, name) for name in _ROLLOUT_FIELDS})
        if differing := differences(asked, known, Spec.__struct_fields__):
            raise Conflict(f"job {job_id} exists with another spec: it differs in {', '.join(differing)}")


def differences(one: Spec, other: Spec, fields: tuple[str, ...]) -> list[str]:
    """Those of the fields that differ in meaning, however they are written."""
    return [
        name
        for name in fields
        if (name in ("metrics", "params") or getattr(one, name) != getattr(other, name))
        and _meaning(one, name) != _meaning(other, name)
    ]


def _meaning(spec: Spec, field: str) -> object:
    value = getattr(spec, field)
    if field == "groups" and value:
        names = list(value)
        return [names[place] for place in spec.group_index().tolist()]
    if field == "metrics" and value:
        return next(iter(value)), value
    if field == "params":
        return _with_booleans_apart(value)
    if field == "stop" and value:
        return msgspec.structs.replace(value, baseline_scores=None, baseline_doubted=())
    if field == "without_shards":
        return shard_set(value or [], spec.shards, field)
    if field == "group_needs":
        return {group: set(needs) for group, needs in (value or {}).items() if needs}
    return set(value or ()) if field in ("without_workers", "limits", "needs") else value


def _with_booleans_apart(value: Any) -> Any:
    """To Python, true equals 1. To JSON and a task it does not, though 1.0 does."""
    if isinstance(value, dict):
        return {name: _with_booleans_apart(one) for name, one in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_with_booleans_apart, value))
    return (value,) if isinstance(value, bool) else value


def _convert(given: dict[str, Any], kind: type[Spec]) -> Spec:
    try:
        return msgspec.convert(given, kind)
    except msgspec.ValidationError as error:
        raise Invalid(explained(error)) from None


def _check_size(given: dict[str, Any]) -> None:
    if _depth(given) > limits.MAX_PARAMS_DEPTH + 1:
        raise Invalid(f"params may nest lists and objects {limits.MAX_PARAMS_DEPTH} deep at most")
    if (size := len(to_json(given.get("shard_names")))) > limits.MAX_SHARD_NAMES_BYTES:
        raise TooLarge(f"shard_names may have {limits.MAX_SHARD_NAMES_BYTES:,} bytes, and has {size:,}")
    rest = {name: value for name, value in given.items() if name != "shard_names"}
    size = len(to_json(rest | {"groups": None, "without_shards": None}))
    if size > limits.MAX_SPEC_BYTES + len(b',"groups":null,"without_shards":null'):
        raise TooLarge(
            f"a spec may have {limits.MAX_SPEC_BYTES} bytes beside its lists of shards, and has about {size}"
        )


def _depth(value: object) -> int:
    depth, level = 0, [value]
    while nests := [one for one in level if isinstance(one, list | dict)]:
        level = [part for one in nests for part in (one.values() if isinstance(one, dict) else one)]
        depth += 1
    return depth


def _check(spec: Spec) -> None:
    try:
        msgspec.msgpack.encode(spec.params)
    except OverflowError:
        raise Invalid("params has a whole number that does not fit in 64 bits; send it as a string") from None
    if spec.groups:
        if sum(map(len, spec.groups.values())) > limits.MAX_RANGES:
            raise TooLarge(f"groups may have {limits.MAX_RANGES:,} ranges in all; use [first, last, step]")
        spec.group_index()
    if len(names := spec.shard_names or []) > spec.shards:
        raise Invalid(f"shard_names has {len(names):,} names, and the job has {spec.shards:,} shards")
    if len(set(names)) < len(names):
        raise Invalid(f"shard_names has {Counter(names).most_common(1)[0][0]!r} more than once")
    if spec.rollouts_per_shard not in (None, spec.most_rollouts):
        raise Invalid(
            "give rollouts_per_shard if every shard has that many rollouts, or else max_rollouts_per_shard; "
            f"they cannot be {spec.rollouts_per_shard:,} and {spec.max_rollouts_per_shard:,}"
        )
    if spec.metrics and spec.value_range:
        raise Invalid('with metrics, each has its own value_range: {"pass": {"value_range": [0, 1]}}')
    for value_range in filter(None, (spec.metric_ranges or {}).values()):
        check_value_range(value_range)
    if (spec.without_workers or spec.without_shards) and not spec.from_job:
        raise Invalid("without_workers and without_shards need from_job; an open job has redo")
    if spec.without_shards:
        shard_set(spec.without_shards, spec.shards, "without_shards")


def check_rollout_rules(spec: Spec) -> None:
    """Refuses time-outs and scores that workers could not apply. `from_job` must have supplied its fields.

    An affinity needs no task, since a connector's spec has one whoever runs the job.
    """
    for name in (*_WORKER_FIELDS, *(one for one in _PLACING_FIELDS if getattr(spec, one))):
        if getattr(spec, name) is not None and not spec.task:
            raise Invalid(f"{name} needs a task: it applies to jobs that `clippool worker` runs")
    for name in "rollout_timeout_s", "group_needs":
        for group in by_group if isinstance(by_group := getattr(spec, name), dict) else ():
            if group not in (spec.groups or ()):
                raise Invalid(f"{name}: {group!r} is not one of the job's groups")
    for name in DECLARED_SCORES:
        given, ranges = getattr(spec, name), spec.metric_ranges or {}
        if not isinstance(given, dict):
            _check_score(name, given, spec.first_range)
            continue
        if not given:
            raise Invalid(f"{name} names no metric")
        for metric, score in given.items():
            if metric not in ranges:
                raise Invalid(f"{name}: {metric!r} is not one of the job's metrics")
            _check_score(f"{name}.{metric}", score, ranges[metric])


def _check_score(name: str, score: float | None, value_range: tuple[float, float] | None) -> None:
    if score is not None and (reason := why_invalid(score, 1, 1, value_range)):
        raise Invalid(reason.replace("estimate", name, 1))


def check_goal(spec: Spec) -> None:
    """Refuses a new job that could not stop safely. `from_job` must have supplied its metrics by now."""
    if not (goal := spec.stop):
        return
    if (goal.half_width is None) == (goal.baseline is None) or (goal.margin and goal.baseline is None):
        raise Invalid('stop takes one goal: {"half_width": 0.03}, or {"baseline": "rc1", "margin": 0.02}')
    if not spec.first_range:
        raise Invalid(
            "stop needs a value_range for the first metric: with none, one task that has not run could "
            "outweigh all that have"
        )
    if goal.half_width and not spec.most_rollouts and spec.weighting == "auto":
        raise Invalid(
            "stop at a half_width needs rollouts_per_shard, max_rollouts_per_shard or "
            'weighting "shards": with neither, one shard that has not run could outweigh all that have'
        )
    if spec.weighting == "precision":
        raise Invalid(
            'stop cannot go with weighting "precision", whose interval does not allow for tasks that differ'
        )
    if spec.policy.kind == "parity":
        raise Invalid("stop cannot go with parity, which deals shards in blocks and not in the seed's order")
    if goal.baseline is not None:
        check_job_id(goal.baseline)
        if spec.shards > limits.MAX_BASELINE_SHARDS:
            raise TooLarge(f"stop: a job with a baseline may have {limits.MAX_BASELINE_SHARDS:,} shards")
