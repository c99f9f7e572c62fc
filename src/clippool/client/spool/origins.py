"""Which cluster a spool's reports were made for.

A default spool's log says so itself. When `resend` turns the log into a named spool, a file named *.cluster
there goes on saying it, for as long as that folder has anything else. A reporter's own named spool says so in
each file, once a node has answered. Until then its URL and token may be mistakes, which the next one mends.
"""

import hashlib
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from clippool.client.transport.address import Access
from clippool.model.codec import from_json, to_json
from clippool.model.files import write_whole

SUFFIX = ".cluster"


class Origin(NamedTuple):
    urls: tuple[str, ...]
    fingerprint: bytes  # enough to tell two tokens apart, and too little to recover one

    @classmethod
    def of(cls, access: Access) -> "Origin":
        return cls(tuple(sorted(access.urls)), hashlib.sha256(access.token.encode()).digest()[:3])

    def is_like(self, other: "Origin") -> bool:
        """Whether the two seem to be one cluster."""
        return self.fingerprint == other.fingerprint or not set(self.urls).isdisjoint(other.urls)


class Destination(NamedTuple):
    """Where a named spool's reporter sends."""

    origin: Origin
    has_answered: Callable[[], bool]
    takes_any: bool = False  # also what was made for another cluster


def for_another(path: Path, origin: Origin) -> str:
    return (
        f"{path} has reports for another cluster, {','.join(origin.urls)}. "
        "To send them to this one, run `clippool resend` with --any-cluster"
    )


def add(folder: Path, origin: Origin) -> None:
    """Raises `OSError`."""
    text = to_json(origin)
    if not (path := folder / f"{hashlib.sha256(text).hexdigest()[:16]}{SUFFIX}").exists():
        write_whole(path, text)


def read(folder: Path) -> list[Origin]:
    """Raises `OSError` or `Invalid`."""
    return [from_json(path.read_bytes(), Origin) for path in folder.glob(f"*{SUFFIX}")]
