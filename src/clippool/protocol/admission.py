"""Whether to take a new job. Its work arrives a map phase later, so admissions are paced by a token bucket.

A token is the work of one report (`work_of`). Every replica of a job pays for it, whichever one admitted it.

A reducer's `speed` is the work that it would do each second if it were always busy, and lost nothing to small
messages. That is more than it can hold, and is the bucket's rate until the bucket runs dry. Then, for as long
as jobs are refused, the rate is the share of its speed that it has learnt to be safe. That share stays a step
ahead of the work being done while queues are short, and falls back to it when they are long.
"""

import math
from typing import NamedTuple

from clippool.model.cluster import Tuning
from clippool.model.spec import Spec
from clippool.protocol.messages import Busy
from clippool.protocol.state import State
from clippool.protocol.work import LARGE_CELLS, cells_of, work_of

FIRST_SPEED_PER_CORE = 650_000  # until it is busy enough to measure its own
WORK_PER_SYSTEM_CALL = 11  # busier reducers get larger messages, so this is time that more load wins back
AVERAGE_S = 4.0
FIRST_SAFE_SHARE, STEP = 0.6, 0.3  # a step is that share of the speed that is left over
LONG_DELAY_S = 0.15  # with queues this long, it takes no step
DRAIN_S = 5.0  # a queue of this length halves the rate
DEPTH_S = 0.5  # jobs that get in together close together, so the bucket is shallow
IDLE_BURST = 250 * work_of(Spec(2000, 1))  # but an idle cluster takes so much more at once
IDLE_SHARE = 0.3  # of its speed: with that much work, none of the burst is left
# A large job pays one instalment to get in, and the rest over time, so that it does not shut small ones out.
INSTALMENT_S, MAX_OWED_DEPTHS = 0.1, 20
RESERVE = 0.25  # of the limits on open jobs: room for small jobs, and for owners that have little
RETRY_AFTER_S = 2


class Usage(NamedTuple):
    """Of one reducer, for `elapsed_s`."""

    elapsed_s: float
    busy_share: float  # of its processor or its disk, whichever is more
    system_calls: int
    delay_s: float  # what its queues add to a job's time


class Admission:
    def __init__(self, state: State, tuning: Tuning, cores: float) -> None:
        """`cores`: this reducer's part of its machine."""
        self._state, self._tuning = state, tuning
        self.speed = self.rate = self._first_speed = FIRST_SPEED_PER_CORE * min(cores, 1)
        self.share = 1.0  # of the cluster's jobs, that this reducer holds
        self.done = self.busy = self._overhead = self._delay_s = 0.0  # averages
        self._work_done, self._safe_share = state.work_done(), FIRST_SAFE_SHARE
        self._tokens, self._owed, self._paces_for_s = math.inf, 0.0, 0.0
        self.jobs_admitted = self.jobs_refused = 0

    @property
    def _depth(self) -> float:
        return DEPTH_S * self.speed + IDLE_BURST * self.share * max(
            1 - self.done / self.speed / IDLE_SHARE, 0
        )

    def observe(self, usage: Usage) -> None:
        elapsed_s, work_done = usage.elapsed_s, self._state.work_done()
        weight = 1 - math.exp(-elapsed_s / AVERAGE_S)
        self.done += (max(work_done - self._work_done, 0) / elapsed_s - self.done) * weight
        self.busy += (min(usage.busy_share, 1) - self.busy) * weight
        self._overhead += (usage.system_calls * WORK_PER_SYSTEM_CALL / elapsed_s - self._overhead) * weight
        self._delay_s += (usage.delay_s - self._delay_s) * min(4 * weight, 1)
        self._work_done, self._paces_for_s = work_done, self._paces_for_s - elapsed_s
        self._set_rate(weight)
        earned = self.rate * elapsed_s
        repaid = min(self._owed, max(earned / 2, self._tokens + earned - self._depth))
        self._owed -= repaid
        self._tokens = min(self._tokens + earned - repaid, self._depth)

    def _set_rate(self, weight: float) -> None:
        guessed = max((1 - self.busy) ** 2, 0.02)  # never 0, or work that it does not count could stop it
        self.speed = (self.done + self._overhead + guessed * self._first_speed) / (self.busy + guessed)
        used, queued = min(self.done / self.speed, 1), min(self._delay_s / LONG_DELAY_S, 1)
        ahead = used + STEP * (1 - used) * (1 - queued)
        # Little work with short queues says that little was offered, and nothing of what is safe.
        self._safe_share += (
            (ahead - self._safe_share) * weight * (1 if ahead > self._safe_share else queued**2)
        )
        share = self._safe_share if self._paces_for_s > 0 else 1
        self.rate = share * self.speed / (1 + self._delay_s / DRAIN_S)

    def charge(self, spec: Spec, *, is_own: bool = False) -> None:
        """For a new job. Those that other replicas admit never take the room that small owners have here."""
        work, depth = work_of(spec), self._depth
        paid = min(work, INSTALMENT_S * self.speed)
        self._owed += work - paid
        tokens = min(self._tokens, depth)
        self._tokens = tokens - paid if is_own else min(tokens, max(tokens - paid, -depth / 2))

    def refusal(self, spec: Spec, owner: str | None, short_of: str | None) -> Busy | None:
        """None admits the job, and charges for it."""
        detail = short_of and f"a quorum of the job's reducers is short of {short_of}"
        if detail := detail or self._why_full(spec, owner):
            self.jobs_refused += 1
            return Busy(detail, RETRY_AFTER_S)
        self.jobs_admitted += 1
        self.charge(spec, is_own=True)
        return None

    def _why_full(self, spec: Spec, owner: str | None) -> str | None:
        state, tuning, cells = self._state, self._tuning, cells_of(spec)
        # The less an owner has of the open work, the further it may go past each limit.
        others = 1 - state.work_by_owner[owner] / state.open_work if state.open_work else 0
        room = 1 + RESERVE * others
        if len(state.jobs) >= room * tuning.max_open_jobs * self.share:
            return f"the cluster has its limit of {tuning.max_open_jobs} open jobs"
        memory, used = tuning.max_open_shards_per_reducer, state.open_cells
        if cells <= LARGE_CELLS:
            used -= max(state.large_cells - int((1 - RESERVE) * memory), 0)
        if used + cells > room * memory:
            return "too many shards are open for the reducers' memory"
        depth = self._depth
        if work_of(spec) > INSTALMENT_S * self.speed and self._owed > MAX_OWED_DEPTHS * depth:
            return "large jobs are arriving faster than the reducers can finish them"
        if self._tokens >= -others * depth:
            return None
        self._paces_for_s = 2 * RETRY_AFTER_S
        return "jobs are arriving faster than the reducers can finish them"
