"""Decides whether a reducer is far slower than its peers, as under a CPU quota or on a swapping machine.

Time-outs grow with a peer's lag, so that a cluster that is busy everywhere does not send everything twice.
One slow reducer would thereby hold up its share of the jobs. So each compares its own lag with its peers',
and says in its heartbeats when it is slow. All then put it last, and wait for it only if they need its vote.
"""

import math
from collections.abc import Iterable
from statistics import median_high

from clippool.protocol.timing import FAILURE_TIMEOUT_S

# It is slow from this lag on, if that is this many times its peers'. It stays so down to a share of both.
SLOW_LAG_S, SLOW_RATIO, RECOVERED_SHARE = FAILURE_TIMEOUT_S / 3, 10, 0.4
HOLD_S = 1.5  # it stays slow this long after its lag has gone, since stalls come again
# Moving a scheduler or a load balancer's clients is costly, so that waits for a lasting fault.
LASTING_S, FORGOTTEN_S = 3, 15
# It must also get less than this much of a core. Lag that comes from its own work would move with that work.
STARVED_SHARE = 0.2
# A reducer that is starved again within twice this time may be well only while it has no schedulers.
# It then does without them for so long.
RELAPSE_S = 600


class Slowness:
    def __init__(self) -> None:
        self.is_slow = False
        self.stays_slow = False  # it was slow and starved for `LASTING_S`, within the last `FORGOTTEN_S`
        self.sheds_schedulers = False  # it stays slow, or has lately relapsed
        self._lagged_at = self._lasting_at = self._relapsed_at = -math.inf
        self._since, self._ran_s = 0.0, 0.0  # when this stretch of slowness began, and its CPU time then

    def review(self, lag_s: float, others_lag_s: Iterable[float], ran_s: float, now: float) -> None:
        """`others_lag_s` is that of other nodes' reducers with which it shares a partition.

        `ran_s` is this reducer's CPU time so far.
        """
        share, was_slow = RECOVERED_SHARE if self.is_slow else 1, self.is_slow
        lags = lag_s > share * SLOW_LAG_S
        self._lagged_at = now if lags else self._lagged_at
        self.is_slow = (lags or (was_slow and now - self._lagged_at < HOLD_S)) and (
            max(lag_s, SLOW_LAG_S) > share * SLOW_RATIO * median_high(list(others_lag_s) or [math.inf])
        )
        if not (was_slow and self.is_slow):  # one long pause is no lasting fault
            self._since, self._ran_s = now, ran_s
        elif lags and now - self._since >= LASTING_S:
            if ran_s - self._ran_s < STARVED_SHARE * (now - self._since):
                if FORGOTTEN_S <= now - self._lasting_at < 2 * RELAPSE_S:
                    self._relapsed_at = now
                self._lasting_at = now
            self._since, self._ran_s = now, ran_s
        self.stays_slow = now - self._lasting_at < FORGOTTEN_S
        self.sheds_schedulers = self.stays_slow or now - self._relapsed_at < RELAPSE_S
