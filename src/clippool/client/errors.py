"""Errors that arise in the client, and the service's problem documents as exceptions."""

from collections.abc import Sequence
from functools import cached_property
from http import HTTPStatus
from typing import Any, NamedTuple

import msgspec

from clippool.model.errors import BY_CODE, ClippoolError, Overloaded, TooLarge, Unavailable
from clippool.model.job import Job
from clippool.wire.stream import Answer

MAX_QUOTED_CHARS = 200
MAX_NAMED_REPORTS = 5


class StillRunning(ClippoolError, TimeoutError):
    """The wait for a result ended before the job closed. `job.progress` says how far it is."""

    code = "still_running"

    def __init__(self, detail: str, job: Job | None = None) -> None:
        super().__init__(detail)
        self.job = job

    @classmethod
    def after(cls, waited_s: float, job: Job) -> "StillRunning":
        why = f". {job.progress.waiting_for}" if job.progress and job.progress.waiting_for else ""
        return cls(f"job {job.id} is still running after {waited_s:g} s{why}", job)


class Unsaved(NamedTuple):
    """A report that the service did not save. `code` is a refusal's code, or "unsent".

    `metrics` has each metric's (estimate, precision, n). The first also fills the fields of those names.
    A single rollout has its `rollout` and `scores`, and an `n` of 1. Its `estimate` and `precision` are NaN.
    A call of `fail` has its `error`, and an `n` of 0.
    """

    job: str
    shard: int
    attempt: int
    estimate: float
    precision: float
    n: float
    code: str
    detail: str
    unscored: int = 0
    generation: int = 0
    metrics: dict[str, tuple[float, ...]] | None = None
    rollout: int | None = None
    scores: Any = None
    error: str | None = None

    @property
    def place(self) -> str:
        shard = f"{self.job} shard {self.shard}"
        if self.error is not None:
            return f"the failure of {shard}"
        return shard if self.rollout is None else f"{shard} rollout {self.rollout}"

    def __str__(self) -> str:
        return f"{self.place} ({self.code}: {self.detail})"


class Undelivered(ClippoolError):
    """Reports or failures are not saved: the service has `refused` some, or not answered for the `unsent`."""

    code = "undelivered"

    def __init__(self, detail: str, refused: Sequence[Unsaved] = (), unsent: Sequence[Unsaved] = ()) -> None:
        super().__init__(detail)
        self.refused = list(refused)
        self._unsent = unsent

    @cached_property
    def unsent(self) -> list[Unsaved]:
        return list(self._unsent)


def raise_together(outcomes: Sequence[BaseException | None]) -> None:
    """Raise one error that has every report of the `Undelivered` among these."""
    errors = [one for one in outcomes if isinstance(one, Undelivered)]
    other = next((one for one in outcomes if one and not isinstance(one, Undelivered)), None)
    if len(errors) > 1:
        refused = [report for error in errors for report in error.refused]
        unsent = [report for error in errors for report in error.unsent]
        head = f"{len(errors):,} reporters have {len(refused):,} refused and {len(unsent):,} unsent report(s)"
        details = ". ".join([head, *map(str, errors[:MAX_NAMED_REPORTS])])
        raise Undelivered(details, refused, unsent) from other
    if errors:
        raise errors[0] from other
    if other:
        raise other


def name_some(reports: Sequence[Unsaved]) -> str:
    more = "; ..." if len(reports) > MAX_NAMED_REPORTS else ""
    return "; ".join(map(str, reports[:MAX_NAMED_REPORTS])) + more


class _Problem(msgspec.Struct):
    code: str
    detail: str


def error_of(answer: Answer) -> ClippoolError:
    try:
        problem = msgspec.json.decode(answer.body, type=_Problem)
    except (msgspec.DecodeError, UnicodeDecodeError):
        if answer.status == TooLarge.status:
            return TooLarge(
                "a proxy in front of the cluster refused the request as too large (HTTP 413): raise its "
                "limit, which in nginx is client_max_body_size"
            )
        quoted = answer.body[:MAX_QUOTED_CHARS].decode(errors="replace").strip()
        if quoted.startswith("<"):  # a proxy's page of HTML says no more than its status
            quoted = next((one.phrase for one in HTTPStatus if one == answer.status), "")
        problem = _Problem("", f"HTTP {answer.status} {quoted}".strip())
    if answer.status in (Unavailable.status, Overloaded.status):
        kind = Overloaded if answer.status == Overloaded.status else Unavailable
        return kind(problem.detail, answer.retry_after_s or 1)
    return BY_CODE.get(problem.code, ClippoolError)(problem.detail)


def is_proxys_refusal(answer: Answer) -> bool:
    """Whether it is an error that no node gave, and so says nothing of what the cluster would answer."""
    try:
        return answer.status >= 300 and not msgspec.json.decode(answer.body, type=_Problem).code
    except (msgspec.DecodeError, UnicodeDecodeError):
        return True


def body_of(answer: Answer) -> bytes:
    """The body of a successful answer. Raises the error that any other describes."""
    if answer.status >= 300:
        raise error_of(answer)
    return answer.body
