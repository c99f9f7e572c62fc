"""The results of jobs that release 0.9 accepted have only the causes of doubt that it knew."""

from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace

_NEAREST = {"redrawn": "missing", "workers_doubted": "workers_counted"}

Figures = TypeVar("Figures", bound=Struct)


def with_older_causes(figures: Figures) -> Figures:
    """A result, or one of its metrics or groups, with only the causes that release 0.9 knows."""
    changes: dict[str, Any] = {}
    if doubts := getattr(figures, "doubts", None):
        changes["doubts"] = [replace(one, cause=_NEAREST.get(one.cause, one.cause)) for one in doubts]
    for field in "metrics", "by_group":
        if parts := getattr(figures, field, None):
            changes[field] = {name: with_older_causes(one) for name, one in parts.items()}
    return replace(figures, **changes)
