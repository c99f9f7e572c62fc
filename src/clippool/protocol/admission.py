"""Whether to take a new job. A job's work arrives a map phase after it is accepted, so refusals come early.

The limit is on the weight of the open jobs, in shards. It starts at what a burst clears within the promised
time, grows slowly while it is in use and queues are short, and is cut in proportion to any queueing delay.
"""

from clippool.model.cluster import Tuning
from clippool.model.spec import Spec
from clippool.protocol.messages import Busy
from clippool.protocol.state import State, weight_of

FIRST_LIMIT = 4_600_000  # 2,000 jobs of 2,000 shards
MIN_LIMIT = 500_000
GROWTH_PER_S, CUT_PER_S = 0.1, 0.5
LOW_DELAY_S, HIGH_DELAY_S = 0.1, 0.25
RETRY_AFTER_S = 2
LARGE_JOB_SHARDS, LARGE_JOBS_SHARE = 100_000, 0.75  # of the memory, so that small jobs always find room
SMALL_OWNER_SHARE, RESERVE = 0.1, 0.25  # past the limit, there is room for teams that use little of it


class Admission:
    def __init__(self, state: State, tuning: Tuning) -> None:
        self._state, self._tuning = state, tuning
        self.limit = float(FIRST_LIMIT)
        self.jobs_admitted = self.jobs_refused = 0

    def observe(self, delay_s: float, elapsed_s: float) -> None:
        weight = self._state.weight
        if delay_s > HIGH_DELAY_S:
            cut = min(CUT_PER_S * elapsed_s * min(delay_s / HIGH_DELAY_S - 1, 1), 0.5)
            self.limit = max(min(self.limit, weight) * (1 - cut), MIN_LIMIT)
        elif delay_s < LOW_DELAY_S:
            ceiling = max(FIRST_LIMIT, 1.25 * weight)
            self.limit = min(self.limit * (1 + GROWTH_PER_S * elapsed_s), max(ceiling, self.limit))

    def refusal(
        self, spec: Spec, owner: str | None, share_of_jobs: float, short_of: str | None
    ) -> Busy | None:
        """`share_of_jobs` is the part of the cluster's jobs that this reducer holds."""
        detail = short_of and f"a quorum of the job's reducers is short of {short_of}"
        detail = detail or self._why_full(spec, owner, share_of_jobs)
        self.jobs_refused += bool(detail)
        self.jobs_admitted += not detail
        return Busy(detail, RETRY_AFTER_S) if detail else None

    def _why_full(self, spec: Spec, owner: str | None, share_of_jobs: float) -> str | None:
        state, tuning = self._state, self._tuning
        is_small_owner = state.weight_by_owner[owner] < SMALL_OWNER_SHARE * state.weight
        room = 1 + RESERVE * is_small_owner
        if len(state.jobs) >= room * tuning.max_open_jobs * share_of_jobs:
            return f"the cluster has its limit of {tuning.max_open_jobs} open jobs"
        memory = tuning.max_open_shards_per_reducer
        if spec.shards > LARGE_JOB_SHARDS and state.open_shards:
            memory = int(memory * LARGE_JOBS_SHARE)
        if state.open_shards + spec.shards > room * memory:
            return "too many shards are open for the reducers' memory"
        if state.weight + weight_of(spec) > room * self.limit:
            return "the open jobs are as many as the reducers can finish in time"
        return None
