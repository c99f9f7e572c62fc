"""The shape of a load: how many jobs of what size, when, and how badly the workers behave."""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.spec import Spec
from clippool.simulate.rollouts import Metric, kind_of, mix, value_range_of

Ints = NDArray[np.int64]

ROLLOUTS_PER_SHARD = 20
MIN_COVERAGE = 0.98
SLOWDOWN = 20
LARGE_JOB_SCALE = 50
LANES_PER_BUSY_WORKER = 30
SUBMIT_AHEAD_S = 3.0
CALM_SHARE = 0.8  # of capacity, before and after a surge
RESULT_TIMEOUT_S = 60.0  # a job with no result this long after its map phase counts as lost


@dataclass(frozen=True, kw_only=True)
class Workload:
    """Everything about a run follows from these fields, so machines that share them need not talk."""

    name: str
    seed: int
    jobs: int = 200  # in flight at once
    total_jobs: int = 200
    shards: int = 2000
    workers: int = 600
    rate: float = 20  # jobs a second; inf starts them all at once
    map_s: float = 10  # at 0, all of a job's reports are ready at its start
    slow_share: float = 0.01
    crash_share: float = 0.002  # the chance that a worker dies partway through its shards of a job
    duplicate_share: float = 0.02
    liars: int = 3
    busy_workers: int = 0
    zipf: bool = False  # `shards` is then the largest size
    large_every: int = 0
    linger_s: float = 0  # the least time between a worker's batches; it counts toward latency
    close: Literal["team", "expect", "inferred"] = "team"
    transport: Literal["stream", "json"] = "stream"
    older: bool = False  # the cluster runs an earlier release, with another estimator
    restarts_per_s: float = 0
    surge_rate: float = 0  # in place of `rate`, for `surge_s` from `surge_at_s` on
    surge_at_s: float = 0
    surge_s: float = 0
    neighbours: bool = False  # million-shard jobs, their readers and stalled clients

    def __post_init__(self) -> None:
        if self.shards * (LARGE_JOB_SCALE if self.large_every else 1) > limits.MAX_SHARDS:
            raise Invalid(f"--shards {self.shards} makes jobs of over {limits.MAX_SHARDS:,} shards")
        if self.slow_share and not self.map_s:
            raise Invalid("slow workers need a map phase to be slow in: give --map-s, or --slow-share 0")

    def job_id(self, job: int) -> str:
        return f"{self.name}-{self.seed}-{job}"

    def metric(self, job: int) -> Metric:
        return Metric.draw(self.seed, job)

    def submission(self, job: int) -> dict[str, Any]:
        """The rest is left to the service's defaults. A team that declares a minimum has its end inferred."""
        return {
            "shards": int(self.sizes(np.array([job]))[0]),
            "deadline_s": self.submit_ahead_s + 2 * SLOWDOWN * self.map_s + 10 * RESULT_TIMEOUT_S,
            "rollouts_per_shard": ROLLOUTS_PER_SHARD,
            "value_range": value_range_of(kind_of(job)),
            **({"min_coverage": MIN_COVERAGE} if self.close == "inferred" else {}),
        }

    def spec(self, job: int) -> Spec:
        return Spec(**self.submission(job))

    def sizes(self, jobs: Ints) -> Ints:
        if self.zipf:
            rank = self._shuffled(self.jobs, salt=1)[jobs % self.jobs] + 1
            power = math.log(self.shards) / math.log(max(self.jobs, 2))
            return np.rint(self.shards / rank**power).astype(np.int64)
        large = jobs % self.large_every == self.large_every // 2 if self.large_every else jobs < 0
        return np.where(large, self.shards * LARGE_JOB_SCALE, self.shards)

    def start_s(self, job: Any) -> Any:
        if not self.surge_s:
            return job / self.rate
        since, most = job - self.rate * self.surge_at_s, self.surge_rate * self.surge_s
        surging = min(max(since, 0), most) if isinstance(job, int) else np.clip(since, 0, most)
        return (job - surging) / self.rate + surging / self.surge_rate

    def submit_s(self, job: int) -> float:
        return float(self.start_s(job) - self.submit_ahead_s)

    def jobs_by(self, at_s: float) -> int:
        """How many start before that time."""
        surged_s = min(max(at_s - self.surge_at_s, 0), self.surge_s)
        return math.ceil(min((at_s - surged_s) * self.rate + surged_s * self.surge_rate, self.total_jobs))

    @property
    def submit_ahead_s(self) -> float:
        """With no map phase, jobs are in flight only by being submitted early, between two jobs' reports."""
        return SUBMIT_AHEAD_S if self.map_s else (self.jobs - 0.5) / self.rate

    @property
    def served_rate(self) -> float:
        """About the most jobs a second that are not refused, or 0 if all start at once."""
        return 0 if self.rate == math.inf else self.rate / CALM_SHARE if self.surge_s else self.rate

    @property
    def span_s(self) -> float:
        """About when the last job's map phase ends."""
        return float(self.start_s(self.total_jobs) + self.map_s)

    @cached_property
    def lane_owners(self) -> Ints:
        """A lane is a sequence of shards run one after another. Busy workers run many side by side."""
        extra = np.repeat(self._cast[::-1][: self.busy_workers], LANES_PER_BUSY_WORKER - 1)
        owners = np.concatenate([np.arange(self.workers), extra])
        return owners[self._shuffled(len(owners), salt=2)]

    @cached_property
    def slow(self) -> NDArray[np.bool_]:
        """By worker."""
        return np.isin(np.arange(self.workers), self._cast[: round(self.slow_share * self.workers)])

    @cached_property
    def lie(self) -> Ints:
        """By worker: 0 if honest, else a number from 1 that picks its lie."""
        liars = self._cast[int(self.slow.sum()) :][: self.liars]
        lie = np.zeros(self.workers, np.int64)
        lie[liars] = np.arange(len(liars)) + 1
        return lie

    @cached_property
    def _cast(self) -> Ints:
        return self._shuffled(self.workers, salt=3)

    def _shuffled(self, count: int, salt: int) -> Ints:
        return np.argsort(mix(self.seed, salt, np.arange(count)))


PRESETS: dict[str, dict[str, Any]] = {
    "staggered": {},
    "burst": {"rate": math.inf, "slow_share": 0},
    "skewed": {"shards": 100_000, "zipf": True, "busy_workers": 3},
    "tenfold": {"jobs": 2000, "workers": 1000, "rate": 200, "large_every": 500, "linger_s": 0.05},
    "crowded": {
        "jobs": 2000,
        "shards": 20,
        "workers": 20,
        "rate": 40,
        "slow_share": 0,
        "map_s": 1,
        "neighbours": True,
    },
    "chaos": {"restarts_per_s": 10},
}


def rounds_of(name: str, seed: int, rounds: int = 1, duration_s: float = 0, **given: Any) -> list[Workload]:
    """The preset `name` with the fields that are not None, as runs to make one after another.

    Rounds that have a map phase overlap in one run, so that the stated number of jobs stays in flight.
    """
    fields = PRESETS[name] | {field: value for field, value in given.items() if value is not None}
    jobs, rate = fields.get("jobs", Workload.jobs), fields.get("rate", Workload.rate)
    if not rate > 0:
        raise Invalid(f"--rate must be above 0, not {rate}")
    fields.setdefault("map_s", jobs / rate if fields.get("slow_share", Workload.slow_share) else 0)
    fields.setdefault("crash_share", Workload.crash_share if fields["map_s"] else 0)
    fields.setdefault("liars", math.ceil(fields.get("workers", Workload.workers) / 200))
    first = Workload(name=name, seed=seed, total_jobs=jobs, **fields)
    if duration_s:
        if rate == math.inf or rounds > 1:
            raise Invalid("--duration needs a steady --rate, and takes the place of --rounds")
        return [replace(first, total_jobs=math.ceil(duration_s * rate))]
    if first.map_s and rate < math.inf:
        return [replace(first, total_jobs=jobs * rounds)]
    return [replace(first, seed=seed + index) for index in range(rounds)]


def tenfold_at(rate: float, seed: int, duration_s: float, **given: Any) -> Workload:
    """At any rate, a map phase takes as long, so the jobs in flight grow with the rate."""
    jobs = math.ceil(rate * Workload.map_s)
    return rounds_of("tenfold", seed, duration_s=duration_s, rate=rate, jobs=jobs, **given)[0]


def surge_of(
    capacity: float, times: float, surge_s: float, calm_s: float, seed: int, **given: Any
) -> Workload:
    calm = tenfold_at(CALM_SHARE * capacity, seed, 2 * calm_s, **given)
    total = calm.total_jobs + math.ceil(times * capacity * surge_s)
    return replace(calm, total_jobs=total, surge_rate=times * capacity, surge_at_s=calm_s, surge_s=surge_s)


def worker_name(worker: int) -> str:
    return f"w{worker}"
