"""Release 0.9 cannot decode a later cause of a doubt, or standing of a worker, so it is told the nearest."""

from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace

_NEAREST = {"redrawn": "missing", "workers_doubted": "workers_counted"}
_DOUBT = b'{"cause":"%s","below":'

Figures = TypeVar("Figures", bound=Struct)


def json_with_older_causes(body: bytes) -> bytes:
    for cause, nearest in _NEAREST.items():
        body = body.replace(_DOUBT % cause.encode(), _DOUBT % nearest.encode())
    return body


def json_with_older_standings(workers: bytes) -> bytes:
    return workers.replace(b'"standing":"doubted"', b'"standing":"suspect"')


def with_older_causes(figures: Figures) -> Figures:
    """A result, or one of its metrics or groups, with only the causes that release 0.9 knows."""
    changes: dict[str, Any] = {}
    if doubts := getattr(figures, "doubts", None):
        changes["doubts"] = [replace(one, cause=_NEAREST.get(one.cause, one.cause)) for one in doubts]
    for field in "metrics", "by_group":
        if parts := getattr(figures, field, None):
            changes[field] = {name: with_older_causes(one) for name, one in parts.items()}
    return replace(figures, **changes)
