"""What teams and workers saw of a cluster. Times are those of the machine's monotonic clock."""

from dataclasses import dataclass, field


@dataclass
class Run:
    """One call of the rollout function, as it logged itself. A run that was killed has no `end`."""

    uri: str
    job: str
    shard: int
    rollout: int
    attempt: int
    worker: str
    start: float
    end: float | None = None
    score: float | None = None


@dataclass
class Reading:
    """A job's status, and then its listed rollouts, from one node."""

    node: str
    status: str
    result: dict | None
    rollouts: list[dict]


@dataclass
class Job:
    """It is as its team submitted it. No reading begins before the last has ended."""

    id: str
    spec: dict
    team: str
    readings: list[Reading] = field(default_factory=list)
    was_cancelled: bool = False

    @property
    def is_closed(self):
        return any(reading.result for reading in self.readings)


@dataclass
class Worker:
    team: str | None  # None if it serves every team
    is_harmed: bool = False  # it was killed, paused or told to stop
    killed_at: float | None = None  # by when its processes were gone
    banned_at: float | None = None  # when the call began
    shut_out_of: set[str] = field(default_factory=set)  # the jobs that were open after its ban had returned


@dataclass
class Record:
    jobs: dict[str, Job] = field(default_factory=dict)
    workers: dict[str, Worker] = field(default_factory=dict)
    runs: list[Run] = field(default_factory=list)
