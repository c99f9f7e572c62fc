"""Python's values, as the HTTP API writes them."""

import math
import operator
import re
from collections.abc import Iterable, Mapping
from datetime import UTC, date, datetime, timedelta
from typing import Any

import msgspec

from clippool.model.codec import encode_extra, to_json
from clippool.model.errors import Invalid
from clippool.model.job import Job
from clippool.model.ranges import Ranges, ranges_of
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec

Shards = Iterable[Any]  # ids, or the API's [first, last] and [first, last, step]
Moment = datetime | date | timedelta | float | str

_AGE = re.compile(r"(\d{1,6})([smhdw])")
_UNITS = {"s": "seconds", "m": "minutes", "h": "hours", "d": "days", "w": "weeks"}


def as_body(value: Any) -> bytes:
    """JSON has no infinity or NaN, and its encoder would write null in their place."""
    if b"null" in (body := to_json(value)):
        _check_finite("", msgspec.to_builtins(value, enc_hook=_as_builtin))
    return body


def _as_builtin(value: Any) -> Any:
    return value.ranges if isinstance(value, ShardSet) else encode_extra(value)


def _check_finite(field: str, value: Any) -> None:
    if isinstance(value, dict):
        for name, item in value.items():
            _check_finite(f"{field}.{name}" if field else name, item)
    elif isinstance(value, list | tuple):
        for at, item in enumerate(value):
            _check_finite(f"{field}[{at}]", item)
    elif isinstance(value, float) and not math.isfinite(value):
        raise Invalid(f"{field} must be a finite number, not {value}")


def as_id(field: str, value: Any) -> int:
    try:
        if not isinstance(value, bool):  # a mask would pass for shards 0 and 1
            return operator.index(value)
    except TypeError:
        pass
    raise Invalid(f"{field} takes whole numbers as shard ids, not {value!r}")


def as_ranges(field: str, shards: Shards) -> Ranges:
    if isinstance(shards, ShardSet):
        return [list(pair) for pair in shards.ranges]
    if isinstance(shards, tuple) and len(shards) == 1 and _dimensions(shards[0]) == 1:  # from np.where
        shards = shards[0]
    if not _is_list(shards):
        raise Invalid(f"{field} must be a list of shard ids, not {shards!r}")
    ids: list[int] = []
    ranges: Ranges = []
    for item in shards:
        if isinstance(item, range):
            ids += item
        elif type(item) is int:
            ids.append(item)
        elif not _is_list(item):
            ids.append(as_id(field, item))
        elif _dimensions(item) and not _dimensions(shards):
            raise Invalid(
                f"{field} has an array in a list, which could be ids or [first, last]: "
                "give one flat array of ids, or each range as a list"
            )
        elif len(ends := [as_id(field, end) for end in item]) == 1 and _dimensions(item):  # from np.argwhere
            ids += ends
        else:
            ranges.append(ends)
    return ranges + ranges_of(ids)


def _dimensions(value: Any) -> int | None:
    """None for what is not an array."""
    return getattr(value, "ndim", None)


def _is_list(value: Any) -> bool:
    """Text, a 0-d array and a data frame also pass for iterables, but not of their values."""
    return isinstance(value, Iterable) and not (
        isinstance(value, str | bytes) or _dimensions(value) == 0 or hasattr(value, "columns")
    )


def as_names(field: str, names: Iterable[str]) -> list[str]:
    if not _is_list(names):
        raise Invalid(f"{field} must be a list of names, not {names!r}")
    return list(names)


def as_expected(expect: Any) -> int | Ranges:
    is_count = not isinstance(expect, Iterable) or _dimensions(expect) == 0
    return as_id("expect", expect) if is_count else as_ranges("expect", expect)


def as_spec(fields: dict[str, Any]) -> dict[str, Any]:
    spec = dict(fields)
    if isinstance(groups := spec.get("groups"), Mapping):
        spec["groups"] = {name: as_ranges(f"groups.{name}", shards) for name, shards in groups.items()}
    if (shards := spec.get("without_shards")) is not None:
        spec["without_shards"] = as_ranges("without_shards", shards)
    if (workers := spec.get("without_workers")) is not None:
        spec["without_workers"] = as_names("without_workers", workers)
    return spec


def inherited_from(old: Job, given: Mapping[str, Any]) -> dict[str, Any]:
    """What `from_job` supplies beside the `given` fields."""
    fields = fields_beside(old.spec, given)
    if old.result and old.result.closed_by == "stopped":  # the same goal would stop it again at once
        del fields["stop"]
    return fields


def fields_beside(spec: Spec, given: Mapping[str, Any]) -> dict[str, Any]:
    """The spec's fields that a copy takes. What its job left out is already gone."""
    fields: dict[str, Any] = msgspec.to_builtins(spec)
    sizes = "rollouts_per_shard", "max_rollouts_per_shard"
    if any(name in given for name in sizes):  # either replaces both
        fields = {name: value for name, value in fields.items() if name not in sizes}
    return {
        name: value
        for name, value in fields.items()
        if not name.startswith("without_") and name != "shared_with"
    }


def as_time(field: str, moment: Moment) -> str:
    """From a time, seconds since 1970, or an age such as "7d". Text or a date with no zone is in UTC."""
    value: Any = moment
    try:
        if isinstance(value, str):
            age = _AGE.fullmatch(value)
            value = timedelta(**{_UNITS[age[2]]: int(age[1])}) if age else datetime.fromisoformat(value)
            if isinstance(value, datetime) and not value.tzinfo:
                value = value.replace(tzinfo=UTC)
        if isinstance(value, timedelta):
            value = datetime.now(UTC) - value
        elif not isinstance(value, date):
            value = datetime.fromtimestamp(value, UTC)
        elif not isinstance(value, datetime):
            value = datetime(value.year, value.month, value.day, tzinfo=UTC)
        return f"{value.astimezone(UTC):%Y-%m-%dT%H:%M:%S.%f}Z"
    except (TypeError, ValueError, OverflowError, OSError):
        raise Invalid(
            f"{field} must be a time, such as 2027-01-05 or 2027-01-05T12:00Z, or an age, such as 7d or 3h; "
            f"not {moment!r}"
        ) from None
