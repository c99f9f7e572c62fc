"""What a `Write` is checked against, in a column for all jobs, so that no Python runs for each of them."""

import numpy as np

MAX_EPOCH = 2**32 - 1

_COLUMNS = (
    "rows",
    "nonce",
    "promised",
    "adopted",
    "count",
    "size_bytes",
    "charged_bytes",
    "wake_at_ends",
    "copied_at",
    "led_at",
)


class Gates:
    """By the handle that a job has in its `Tables`. That has its generation, and whether it is sealed."""

    def __init__(self, jobs: int) -> None:
        self.rows = np.zeros(jobs, object)  # its `Rows`
        self.nonce = np.zeros(jobs, np.uint64)
        self.promised = np.zeros(jobs, np.uint32)  # it refuses the leaders of earlier epochs
        self.adopted = np.zeros(jobs, np.uint64)  # as `DrawTable.adopted`
        self.count = np.zeros(jobs, np.int64)  # this and the next are as its `Rows` has them
        self.size_bytes = np.zeros(jobs, np.int64)
        self.charged_bytes = np.zeros(jobs, np.int64)  # past this size, the job is weighed again
        self.wake_at_ends = np.zeros(jobs, np.int64)  # at so many `Rows.ends`, it may be due
        self.copied_at = np.zeros(jobs)  # when it last got rows from another replica, or 0
        self.led_at = np.zeros(jobs)  # when it was first claimed in this process, or 0

    def double(self) -> None:
        for name in _COLUMNS:
            column = getattr(self, name)
            setattr(self, name, np.concatenate([column, np.zeros_like(column)]))

    def clear(self, handle: int) -> None:
        for name in _COLUMNS:
            getattr(self, name)[handle] = 0
