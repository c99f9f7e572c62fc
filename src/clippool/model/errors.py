"""Errors, split by whose fault they are. Each has the HTTP status and stable code of its problem document."""

import math


class ClippoolError(Exception):
    status = 500
    code = "internal"


class Invalid(ClippoolError, ValueError):
    """The caller's input is wrong. The message names the field and the cause."""

    status = 422
    code = "invalid"


class Malformed(Invalid):
    status = 400
    code = "malformed"


class TooLarge(Invalid):
    status = 413
    code = "too_large"


class Unauthorized(ClippoolError):
    status = 401
    code = "unauthorized"


class Forbidden(Unauthorized):
    status = 403
    code = "forbidden"


class NotFound(ClippoolError):
    status = 404
    code = "not_found"


class Conflict(ClippoolError):
    status = 409
    code = "conflict"


class Expired(ClippoolError):
    """The job's counted reports are past the time for which the cluster keeps them."""

    status = 410
    code = "expired"


class Deleted(Expired):
    """The job was deleted, and its id cannot be used again."""

    code = "deleted"


class OverQuota(ClippoolError):
    """The job would take its team past a quota, and was not made."""

    status = 403
    code = "over_quota"


class Unavailable(ClippoolError):
    """The service cannot be sure of the answer now. The same call is safe to repeat."""

    status = 503
    code = "unavailable"

    def __init__(self, detail: str, retry_after_s: float = 1) -> None:
        super().__init__(detail)
        self.retry_after_s = retry_after_s


class Overloaded(Unavailable):
    status = 429
    code = "overloaded"


class RetryLater(Exception):
    """Raised by a task to have its shard run again after `seconds`. It costs no attempt."""

    def __init__(self, seconds: float = 1) -> None:
        if not 0 <= seconds < math.inf:
            raise Invalid(f"RetryLater needs a number of seconds from 0 up, not {seconds}")
        super().__init__(seconds)
        self.seconds = float(seconds)


class NotReady(RetryLater):
    """It is this worker that cannot run it yet, so no named limit slows down."""


BY_CODE: dict[str, type[ClippoolError]] = {
    kind.code: kind
    for kind in (
        *(Invalid, Malformed, TooLarge, Unauthorized, Forbidden),
        *(NotFound, Conflict, Expired, Deleted, OverQuota, Unavailable, Overloaded),
    )
}
