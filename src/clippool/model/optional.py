"""Libraries that only some calls need."""

from importlib import import_module
from typing import Any

from clippool.model.errors import ClippoolError


def library(name: str, user: str) -> Any:
    try:
        return import_module(name)
    except ImportError:
        raise ClippoolError(f"{user} needs {name}: pip install {name}") from None
