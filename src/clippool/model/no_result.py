"""The errors that a caller gets for a job that closed with no estimate."""

from clippool.model.errors import ClippoolError
from clippool.model.job import Job


class Incomplete(ClippoolError):
    """The job closed with no estimate. `job.result` lists what was counted and what is missing."""

    code = "incomplete"

    def __init__(self, detail: str, job: Job | None = None) -> None:
        super().__init__(detail)
        self.job = job


class Cancelled(Incomplete):
    code = "cancelled"
