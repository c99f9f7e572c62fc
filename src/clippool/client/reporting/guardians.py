"""Decides which of a process's clients answers for each reporter of its children."""

import os
from collections.abc import Callable
from typing import TypeVar
from weakref import WeakValueDictionary

from clippool.client.reporting.children import Duty
from clippool.client.spool.report_log import Opened, new_number
from clippool.client.transport.address import Access

T = TypeVar("T")

MAX_KNOWN_JOBS = 10_000  # the latest, for each client
HAS_HANDLE, HAS_SUBMITTED = 1, 2  # claims to a job

_by_number: "WeakValueDictionary[int, Guardian]" = WeakValueDictionary()

# The client of this process's own copy of a child's reporter. `process` sets it.
of_counterpart: "Callable[[Opened], Guardian | None]" = lambda _: None  # noqa: E731


def alive(values: "WeakValueDictionary[int, T]") -> list[T]:
    """Its values, though another thread may be adding one."""
    return [value for reference in values.valuerefs() if (value := reference()) is not None]


class Guardian:
    """One for each client."""

    def __init__(self, access: Access) -> None:
        self.number = new_number()
        self.is_open = True
        self._access = access
        self._claims: dict[str, int] = {}  # by job
        _by_number[self.number] = self

    def claim(self, job: str, claim: int) -> None:
        self._claims[job] = max(claim, self._claims.pop(job, 0))
        if len(self._claims) > 2 * MAX_KNOWN_JOBS:
            self._claims = dict(list(self._claims.items())[MAX_KNOWN_JOBS:])

    def duty_at_close(self) -> Duty:
        """It answers for children's reporters that came from this client, or have its cluster.

        Other open clients may share the latter. Their unsent reports are then left to the last that closes,
        and a refusal to the one with the best claim to its job.
        """
        was_open = self.is_open
        others = [one for one in alive(_by_number) if one.is_open and one is not self]

        def origin(opened: Opened) -> "Guardian | None":
            guardian = of_counterpart(opened) or _by_number.get(opened.identity.client)
            return guardian if guardian is self or guardian in others else None

        def covers(opened: Opened) -> bool:
            return was_open and (found is self if (found := origin(opened)) else opened.is_for(self._access))

        def sharers(opened: Opened) -> "list[Guardian]":
            return [] if origin(opened) else [one for one in others if opened.is_for(one._access)]

        def is_anothers(opened: Opened, job: str) -> bool:
            claims = (one._claims.get(job, 0) for one in sharers(opened) if one.is_open)
            return max(claims, default=0) > self._claims.get(job, 0)

        return Duty(covers, lambda opened: not sharers(opened), is_anothers)


def _forget_parent() -> None:
    """A client that a forked child inherits is open there only once it is used."""
    for guardian in alive(_by_number):
        guardian.is_open = False


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
