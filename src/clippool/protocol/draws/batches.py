"""The columns of a `Write`, and a replica's answer for each of its jobs."""

from enum import IntEnum

import numpy as np

HEAD = np.dtype(
    [
        ("key", "<u8"),
        ("nonce", "<u8"),
        ("epoch", "<u4"),
        ("generation", "<u4"),
        ("rows", "<u4"),
        ("text_bytes", "<u4"),
        ("ages", "<u4"),
        ("metrics", "<u2"),
        ("is_over", "?"),  # it awaits nothing more in this generation, so it may close
    ]
)


class Outcome(IntEnum):
    """A replica takes all of a job's part of a `Write`, or none of it."""

    TAKEN = 0
    RETRY = 1  # it may not vote, has not heard of the job or of its generation, or has sealed it
    FENCED = 2  # it has promised a higher epoch
    STALE = 3  # the job has a later generation
    CLOSED = 4  # the job has closed, or was deleted, or another job has its id
    MALFORMED = 5  # the part does not fit its job, or the columns do not fit their heads
