"""The immutable values that pass between a job and its task's matcher."""

from collections.abc import Mapping, Sequence
from typing import Literal, NamedTuple

from msgspec import UNSET, Struct, UnsetType

from clippool.model.provenance import SUSPECT_FORMAT, Suspicion
from clippool.model.scopes import is_barred
from clippool.model.tokens import may_report
from clippool.wire.work import MAX_BEAT_S, WorkerInfo

LEASE_S = 5.0  # a worker or an attempt that is silent for longer is taken for lost
LISTEN_S = 1.2 * MAX_BEAT_S  # by then every busy worker has spoken
MISSED_BEAT_S = 1.2 * MAX_BEAT_S  # a busy worker that is silent for longer may have gone
VOUCH_S = 2.5 * MAX_BEAT_S  # a host that keeps up hears of each attempt, or vouches for it, this often
STALL_S = 0.5  # a longer gap between ticks shows that this process stood still
KEEPS_JOBS_S = 2.0  # a silent reducer keeps its jobs at least so long, unless its connections have closed
PATIENCE = 0.25  # of a job's deadline: the longest that it waits for better evidence
FIRST_TRIAL = 2**30  # attempts from this number up are trials, whose scores never count
FIRST_REPLAY = FIRST_TRIAL + 2**29  # and from this one up, the trials of a probation
MAX_SCAN = 64  # jobs or shards that one deal looks at
MIN_WORKERS = 3  # to tell which is the odd one. Of two that differ, either may be
SLOW_EVIDENCE = 12.0  # the log likelihood ratio at which a worker is taken to be slow
MIN_EVIDENCE = -3.0  # from one job. The floor keeps a large job from hiding a later change
SHIFTS = 0.25, 0.5, 1, -0.25, -0.5, -1  # in deviations of one score: the faults that workers are screened for


class Eligibility(NamedTuple):
    """Which workers may run a job. A job that names no version, or has no owner, takes those of any."""

    version: str | None = None
    owner: str | None = None
    without: frozenset[tuple[str, str | None]] = frozenset()  # a name, and its team or None for every team

    def excludes(self, name: str, team: str | None) -> bool:
        return bool(self.without) and is_barred(self.without, self.owner, name, team)

    def admits(self, info: WorkerInfo) -> bool:
        return (
            self.version in (None, info.task_version)
            and may_report(info.team, self.owner)
            and not self.excludes(info.name, info.team)
        )


# From the matcher to a job


class Profile(NamedTuple):
    """A worker, as the matcher knows it."""

    id: str
    info: WorkerInfo
    slowness: float = 1  # above 1 only once it is shown to be slow
    is_too_fast: bool | None = None  # None until a job has compared it with others
    is_suspect: bool = False


class Census(NamedTuple):
    """The live workers that may run a job."""

    workers: int
    slots: int
    zones: int
    sound: int  # workers that are neither slow nor failing
    idle_slots: int  # of the sound workers
    too_fast: int
    lease_s: float = LEASE_S  # longer while workers' messages queue for a busy scheduler


Wave = Literal["preempted", Suspicion]  # the second if the workers' own draws may have caused it


class Fate(NamedTuple):
    """The answer to `Silent`."""

    worker: str
    kind: Literal["alive", "died", Wave]
    # Had a draw ended before this, its worker would have told of it. -inf if the matcher never heard it.
    watched_until: float
    round_trip_s: float = 0
    quiet_s: float = 0  # how long before `watched_until` the worker was last heard

    @property
    def may_be_own_fault(self) -> bool:
        """Whether it counts against the worker's shards, any of which may kill every worker that runs it."""
        return self.kind in ("died", "ragged", "host")

    @property
    def suspicion(self) -> Suspicion | None:
        return self.kind if self.kind in ("early", "ragged", "host") else None

    def in_format(self, known_format: int) -> "Fate":
        """As the hosts of that format can read it."""
        if known_format >= SUSPECT_FORMAT or self.kind == "alive":
            return self
        return self._replace(kind="died" if self.may_be_own_fault else "preempted")


# From a job to the matcher


class _Observation(Struct, tag=True, frozen=True, omit_defaults=True, gc=False):
    pass


class Busy(NamedTuple):
    worker: str
    change: int  # in its number of running attempts


class Ended(_Observation, frozen=True):
    worker: str
    shards: int = 0
    failures: int = 0
    is_failing: bool = False


class Silent(NamedTuple):
    """Asks what became of a worker whose attempts were last heard of at this time."""

    worker: str
    run_id: str | None
    heard_at: float


class Stopping(_Observation, frozen=True):
    """Asks to be told once the attempts that a worker was ordered to stop have ended."""

    worker: str


class Pace(NamedTuple):
    evidence: float  # the log likelihood ratio for its being slow
    slowness: float  # its time for a draw, over the fleet's


class Paces(_Observation, frozen=True):
    by_worker: Mapping[str, Pace]
    workers: Sequence[str | None] = ()  # by their numbers in `timings`
    timings: bytes = b""  # a small job's draws so far, each a `lengths.Timing` in 32-bit floats


class Recovered(_Observation, frozen=True):
    """A slow worker's trials ran at the usual speed."""

    worker: str


class TooFast(_Observation, frozen=True):
    worker: str
    is_too_fast: bool


class Scored(NamedTuple):
    shard: int
    charged: str  # the worker that it was dealt to at random
    reporter: str | None  # None if the shard was given up
    values: Sequence[float]  # estimate, precision and n of each metric in turn


class ScoredBlock(_Observation, frozen=True):
    group: str | UnsetType = UNSET
    entries: Sequence[Scored] = ()
    judged: Mapping[str, int] = {}  # the column of each metric that workers are tested on
    invited: Eligibility = Eligibility()  # whatever their verdicts
    params: str = ""  # a digest of the job's


class Screened(_Observation, frozen=True):
    """What some counted draws of one group say of their workers."""

    group: int
    metric: str
    draws: float
    workers: list[str]
    logs: bytes  # by worker, the log likelihood ratio for each of `SHIFTS`, as 32-bit floats


Observation = Ended | Stopping | Paces | Recovered | TooFast | ScoredBlock | Screened
Mail = Busy | Silent | Observation
