"""Whether to take a new job. A job's work arrives a map phase after it is accepted, so refusals come early.

The limit is on the weight of the open jobs. By Little's law, that is the rate of jobs times their lifetime,
so at full speed any more of it only adds to the queues. The limit grows while queues are short, though never
far past what the reducer has been seen to clear. A queue cuts it by the share of a job's lifetime that is
spent waiting.
"""

import math

from clippool.model.cluster import Tuning
from clippool.model.spec import Spec
from clippool.protocol.messages import Busy
from clippool.protocol.state import State, weight_of

FIRST_CLUSTER_LIMIT = 4_600_000  # 2,000 jobs of 2,000 shards
FIRST_LIMIT = 3_500_000  # for each reducer, if that is more than its share of the cluster's
MIN_LIMIT = 500_000
GROWTH_PER_S, DECAY_PER_S = 0.15, 0.01
MAX_STRETCH = 1.2  # over the weight that it holds, or over what it has lately cleared in a lifetime
LOW_DELAY_S, HIGH_DELAY_S = 0.1, 0.3
QUEUE_MARGIN = 1.1  # a cut leaves a short queue, so that the reducer does not run dry
BUSY_IDLE_SHARE = 0.4
MEMORY_S = 2.0
# Jobs that get in together close together. So near the limit they are paced, at about the rate that fills it.
PACE_MARGIN, BURST_SHARE, MAX_PACED_LIFETIME_S = 1.15, 0.08, 30
RETRY_AFTER_S = 2
LARGE_JOB_SHARDS, LARGE_JOBS_SHARE = 100_000, 0.75  # of the memory, so that small jobs always find room
SMALL_OWNER_SHARE, RESERVE = 0.1, 0.25  # past the limit, there is room for teams that use little of it


class Admission:
    def __init__(self, state: State, tuning: Tuning) -> None:
        self._state, self._tuning = state, tuning
        self.limit = self._first_limit = float(FIRST_LIMIT)
        self._share, self._proven, self._credit = 1.0, 0.0, math.inf
        self._cleared = self._cleared_ages_s = self._congested_at = 0.0
        self.jobs_admitted = self.jobs_refused = 0

    def set_share(self, share_of_jobs: float) -> None:
        """The part of the cluster's jobs that this reducer holds."""
        first_limit = max(FIRST_LIMIT, FIRST_CLUSTER_LIMIT * share_of_jobs)
        self.limit *= first_limit / self._first_limit
        self._share, self._first_limit = share_of_jobs, first_limit

    def on_closed(self, weight: int, age_s: float) -> None:
        self._cleared += weight
        self._cleared_ages_s += weight * age_s

    @property
    def _lifetime_s(self) -> float:
        """Of the jobs that have closed lately."""
        return max(self._cleared_ages_s / self._cleared, LOW_DELAY_S) if self._cleared > 1 else math.inf

    def observe(self, delay_s: float, idle_share: float, elapsed_s: float) -> None:
        weight, fading = self._state.weight, math.exp(-elapsed_s / MEMORY_S)
        self._cleared, self._cleared_ages_s = self._cleared * fading, self._cleared_ages_s * fading
        waiting_share = delay_s / max(self._lifetime_s, 4 * delay_s) if delay_s else 0
        cleared = (
            self._cleared_ages_s / MEMORY_S * (1 - waiting_share)
        )  # the rate of closing, times the map's time
        self._proven = max(self._proven * (1 - DECAY_PER_S * elapsed_s), min(cleared, weight))
        refill = PACE_MARGIN * self.limit / min(self._lifetime_s, MAX_PACED_LIFETIME_S) * elapsed_s
        is_paced = self._cleared > 1 and weight > self.limit / 2
        self._credit = min(self._credit + refill, BURST_SHARE * self.limit) if is_paced else math.inf
        # Under a lasting load that keeps it busy, what it has cleared says more than the first limit does.
        is_measured = idle_share < BUSY_IDLE_SHARE and self._proven > max(weight, MIN_LIMIT) / 2
        least = MIN_LIMIT if is_measured else self._first_limit
        if delay_s > HIGH_DELAY_S:
            self._congested_at = (self._congested_at or min(self.limit, weight)) * (
                1 - DECAY_PER_S * elapsed_s
            )
            wanted = max(self._congested_at * (1 - waiting_share), QUEUE_MARGIN * self._proven, MIN_LIMIT)
            self.limit = min(self.limit, wanted)
        elif delay_s < LOW_DELAY_S:
            self._congested_at = 0.0
            if weight < self.limit / 2:  # the load that caused a cut has gone
                self.limit = max(self.limit, least)
            # Long jobs prove nothing for a long time, so a reducer that is nearly idle may also creep up.
            is_proven = self.limit < max(least, MAX_STRETCH * self._proven)
            growth = GROWTH_PER_S if is_proven else GROWTH_PER_S * max(idle_share - 0.2, 0) * 3
            self.limit = min(self.limit * (1 + growth * elapsed_s), max(least, MAX_STRETCH * weight))

    def refusal(self, spec: Spec, owner: str | None, short_of: str | None) -> Busy | None:
        detail = short_of and f"a quorum of the job's reducers is short of {short_of}"
        detail = detail or self._why_full(spec, owner)
        self.jobs_refused += bool(detail)
        self.jobs_admitted += not detail
        self._credit -= 0 if detail else weight_of(spec)
        return Busy(detail, RETRY_AFTER_S) if detail else None

    def _why_full(self, spec: Spec, owner: str | None) -> str | None:
        state, tuning = self._state, self._tuning
        is_small_owner = state.weight_by_owner[owner] < SMALL_OWNER_SHARE * state.weight
        room = 1 + RESERVE * is_small_owner
        if len(state.jobs) >= room * tuning.max_open_jobs * self._share:
            return f"the cluster has its limit of {tuning.max_open_jobs} open jobs"
        memory = tuning.max_open_shards_per_reducer
        if spec.shards > LARGE_JOB_SHARDS and state.open_shards:
            memory = int(memory * LARGE_JOBS_SHARE)
        if state.open_shards + spec.shards > room * memory:
            return "too many shards are open for the reducers' memory"
        if state.weight + weight_of(spec) > room * self.limit or (self._credit < 0 and not is_small_owner):
            return "the open jobs are as many as the reducers can finish in time"
        return None
