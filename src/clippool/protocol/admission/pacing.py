"""Whether to take a new job. Its work arrives a map phase later, so admissions are paced by token buckets.

Jobs get in freely while they are offered no faster than the reducer's `peak_rate`. Every replica of a job
counts it for that, so the luck of the hash evens out. For as long as they are offered faster, there is a
surge, and each reducer lets in only its own partitions' share of what their replicas find safe.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from statistics import median
from typing import NamedTuple

from clippool.model.cluster import Tuning
from clippool.model.errors import Invalid
from clippool.model.spec import Spec, StoredSpec
from clippool.protocol.admission.capacity import AVERAGE_S, Capacity, Usage
from clippool.protocol.consensus.state import State
from clippool.protocol.job.work import ALWAYS_FITS_CELLS, LARGE_CELLS, cells_of, work_of
from clippool.protocol.messages import Busy, Pace

DEPTH_S = 0.5  # jobs that get in together close together, so the buckets are shallow
IDLE_BURST = 250 * work_of(Spec(2000, 1))  # but an idle cluster takes so much more at once
IDLE_SHARE = 0.3  # of its speed: with that much work, none of the burst is left
# A large job pays one instalment to get in, and the rest over time, so that it does not shut small ones out.
INSTALMENT_S, MAX_OWED_DEPTHS = 0.1, 8
RESERVE = 0.25  # of the limits on open jobs: room for small jobs, and for owners that have little
MAX_JOBS_PER_REDUCER = 25_000  # each is visited when an epoch begins, and copied in a recovery
RETRY_AFTER_S = 2
REFUSAL_HOLDS_S = DEPTH_S / 2  # so the bucket does not overflow while nobody asks
# The part of a reducer's time that goes to the jobs that it leads and the clients that it serves. Only that
# part grows when it inherits from a lost node. See journal/2190.
LED_PART = 0.3
TOO_FAST = "jobs are arriving faster than the reducers can finish them"
RECENT_S = 4.0  # for how long an owner's admissions count against it
TASK_LEEWAY = 0.5  # of an owner's, for its task that has had nothing. The rest is only for other owners
# How much of a busy reducer's time the copies for a returned replica may take. It is kept free while that
# replica is down, since a cut at its return would be too late. From then on the copies lower the measured
# speed, so nothing more is taken off.
RECOVERY_SHARE = 0.15


class Led(NamedTuple):
    """Partitions whose submits come to this reducer first."""

    share: float  # of the cluster's jobs
    others: Sequence[Pace]  # of their other replicas that vote
    has_replica_down: bool = False


def _agreed(paces: Sequence[Pace]) -> float:
    """The slowest replica's rate, but at least half the median, so that one sick replica cannot stall a
    set."""
    rates = [pace.rate for pace in paces]
    return max(min(rates), median(rates) / 2)


def _leeway(by_owner: Mapping[str | None, float], owner: str | None) -> float:
    """The less an owner has of what a limit counts, the further it may go past that limit."""
    total = sum(by_owner.values())
    return 1 - by_owner.get(owner, 0) / total if total else 0


def check_fits(stored: StoredSpec, tuning: Tuning) -> None:
    """Waiting cannot help a job that even an empty reducer would refuse."""
    if (cells := cells_of(stored)) > (most := tuning.max_open_shards_per_reducer):
        raise Invalid(
            f"the job counts as {cells:,} open shards, with its rollouts, metrics and groups, and "
            f"max_open_shards_per_reducer is {most:,}: split the job, give it fewer metrics, "
            "or give the nodes more memory"
        )


class Admission:
    def __init__(self, state: State, tuning: Tuning, cores: float, quickness: float = 1) -> None:
        self._state, self._tuning, self.capacity = state, tuning, Capacity(cores, quickness)
        state.most_cells = (1 + 2 * RESERVE) * tuning.max_open_shards_per_reducer
        state.oldest_job_share = ALWAYS_FITS_CELLS / state.most_cells
        self._share = self._led_share = self._cost_after_loss = 1.0
        self._let_in = 0.0  # the work of new jobs, which fades as `capacity.done` does
        self._peak_tokens, self._own_tokens, self._own_rate, self._owed = self._depth, 0.0, 0.0, 0.0
        self._is_outrun = self._are_others_outrun = False
        self._recent: dict[str | None, float] = {}  # the instalments that each owner has lately paid
        self._recent_by_task: dict[tuple[str | None, str | None], float] = {}  # and for each of its tasks
        self.jobs_admitted = self.jobs_refused = 0

    @property
    def pace(self) -> Pace:
        return Pace(self.capacity.safe_rate / self._share / self._cost_after_loss, self._is_outrun)

    @property
    def _depth(self) -> float:
        speed, done = self.capacity.speed, self.capacity.done
        coming = max(self._let_in - done * AVERAGE_S, 0)  # a reducer that awaits much work only looks idle
        return DEPTH_S * speed + max(IDLE_BURST * self._share * (1 - done / speed / IDLE_SHARE) - coming, 0)

    def observe(self, usage: Usage, held: float, led: Iterable[Led], inherited: float = 0) -> None:
        """Refill the buckets. `held` is the share of the cluster's jobs that this reducer replicates.

        A job's work cannot be refused once a node has died. So a surge's credits are for what this reducer
        could do if it led `inherited` as much again. After a loss, that room is for the return's copies.
        """
        self.capacity.observe(usage)
        self._cost_after_loss = 1 + LED_PART * inherited
        self._let_in *= math.exp(-usage.elapsed_s / AVERAGE_S)
        kept = math.exp(-usage.elapsed_s / RECENT_S)
        self._recent = {owner: work * kept for owner, work in self._recent.items() if work > 1}
        self._recent_by_task = {one: work * kept for one, work in self._recent_by_task.items() if work > 1}
        self._share, self._led_share, self._own_rate = held or 1, 0, 0
        self._is_outrun, self._are_others_outrun = self._peak_tokens < 0, False
        for share, others, has_replica_down in led:
            self._own_rate += share * _agreed([self.pace, *others]) * (1 - RECOVERY_SHARE * has_replica_down)
            self._led_share += share
            self._are_others_outrun |= any(pace.is_outrun for pace in others)
        self._peak_tokens = min(self._peak_tokens + self.capacity.peak_rate * usage.elapsed_s, self._depth)
        earned, most = self._own_rate * usage.elapsed_s, DEPTH_S * self._own_rate
        repaid = min(self._owed, max(earned / 2, self._own_tokens + earned - most))
        self._owed -= repaid
        self._own_tokens = min(self._own_tokens + earned - repaid, most)
        self._charge_closes()

    def _charge_closes(self) -> None:
        """Those of jobs with a task. They cannot be refused, so they leave the others their leeway."""
        unpaid, self._state.unpaid_work = self._state.unpaid_work, {}
        least = min(self._own_tokens, -TASK_LEEWAY / 2 * self._depth)
        for (owner, task), work in unpaid.items():
            self._count(work)
            self._own_tokens = max(self._own_tokens - work / self._jobs_per_own_job, least)
            self._note_paid(owner, task, work / self._jobs_per_own_job)

    def _note_paid(self, owner: str | None, task: str | None, work: float) -> None:
        self._recent[owner] = self._recent.get(owner, 0) + work
        self._recent_by_task[owner, task] = self._recent_by_task.get((owner, task), 0) + work

    @property
    def is_surge(self) -> bool:
        return self._peak_tokens < 0 or self._is_outrun or self._are_others_outrun

    def _instalment(self, spec: Spec) -> float:
        return min(work_of(spec), INSTALMENT_S * self.capacity.speed)

    def count(self, spec: Spec) -> None:
        """Charge the peak bucket for a new job that this reducer replicates. `refusal` does for its own."""
        self._let_in += self._instalment(spec)
        self._count(self._instalment(spec))

    def count_refused(self, work: float) -> None:
        """Only one reducer sees a refusal, so it counts for those that the other replicas see as well."""
        self._count(work * self._jobs_per_own_job)

    def _count(self, work: float) -> None:
        self._peak_tokens = max(self._peak_tokens - work, -DEPTH_S * self.capacity.speed)

    def refusal(
        self, stored: StoredSpec, owner: str | None, short_of: str | None, *, is_paced: bool = True
    ) -> Busy | None:
        """Why the job is refused; or None, which admits it and charges for it."""
        detail = short_of and f"a quorum of the job's reducers is short of {short_of}"
        spec, detail = stored.spec, detail or self._why_full(cells_of(stored), owner)
        detail = detail or (self._why_too_fast(spec, owner) if is_paced else None)
        if detail := detail or (
            None if self._state.has_room_for(spec) else "a reducer has no memory to map for it"
        ):
            self.jobs_refused += 1
            counted = round(self._instalment(spec)) if detail == TOO_FAST else 0
            # A shortage is of one set of replicas, and says nothing of this reducer's other partitions.
            return Busy(detail, RETRY_AFTER_S, 0 if short_of else REFUSAL_HOLDS_S, counted)
        self.jobs_admitted += 1
        self._own_tokens -= self._instalment(spec)
        self._note_paid(owner, spec.task, self._instalment(spec))
        if not self.is_surge:  # outside a surge, cap the debt that a later surge would have to repay
            self._own_tokens = max(self._own_tokens, -DEPTH_S * self._own_rate)
        self._owed += work_of(spec) - self._instalment(spec)
        self.count(spec)
        return None

    def keep_room(self, key: int, stored: StoredSpec) -> None:
        """For a job that was just admitted, and for those that the other replicas may be admitting unseen."""
        self._state.expected.add(key, cells_of(stored), round(self._jobs_per_own_job) - 1)

    @property
    def _jobs_per_own_job(self) -> float:
        """How many jobs this reducer replicates for each that it is asked to admit."""
        return self._share / (self._led_share or self._share)

    def _why_full(self, cells: int, owner: str | None) -> str | None:
        state, tuning = self._state, self._tuning
        room = 1 + RESERVE * _leeway(state.jobs_by_owner, owner)
        if (
            jobs := len(state.jobs) + state.expected.unseen_jobs
        ) >= room * tuning.max_open_jobs * self._share:
            return f"the cluster has its limit of {tuning.max_open_jobs} open jobs"
        if jobs >= room * MAX_JOBS_PER_REDUCER:
            return f"a reducer has its limit of {MAX_JOBS_PER_REDUCER} open jobs"
        memory, used = tuning.max_open_shards_per_reducer, state.open_cells + state.expected.cells
        room = 1 + RESERVE * _leeway(state.cells_by_owner, owner)
        if cells <= LARGE_CELLS:
            used -= max(state.large_cells + state.expected.large_cells - int((1 - RESERVE) * memory), 0)
        return "too many shards are open for the reducers' memory" if used + cells > room * memory else None

    def _why_too_fast(self, spec: Spec, owner: str | None) -> str | None:
        if self._owed > MAX_OWED_DEPTHS * self._depth and work_of(spec) > self._instalment(spec):
            return "large jobs are arriving faster than the reducers can finish them"
        if not self.is_surge or self._own_tokens >= -self._leeway_in_pace(owner, spec.task) * self._depth:
            return None
        self.count_refused(self._instalment(spec))
        return TOO_FAST

    def _leeway_in_pace(self, owner: str | None, task: str | None) -> float:
        own = self._recent.get(owner, 0)
        of_other_tasks = 1 - self._recent_by_task.get((owner, task), 0) / own if own else 0
        return max(_leeway(self._recent, owner), TASK_LEEWAY * of_other_tasks)
