"""The columns of a `Write`, and a replica's answer for each of its jobs."""

from enum import IntEnum

from clippool.protocol.reports.draws.table import HEAD as HEAD


class Outcome(IntEnum):
    """A replica takes all of a job's part of a `Write`, or none of it."""

    TAKEN = 0
    RETRY = 1  # it may not vote, has not heard of the job or of its generation, or has sealed it
    FENCED = 2  # it has promised a higher epoch
    STALE = 3  # the job has a later generation
    CLOSED = 4  # the job has closed, or was deleted, or another job has its id
    MALFORMED = 5  # the part does not fit its job, or the columns do not fit their heads
    NO_ROOM = 6  # as RETRY, but the job's text can never fit, so the part must come without it
    BEHIND = 7  # as RETRY, since it has yet to adopt that epoch
