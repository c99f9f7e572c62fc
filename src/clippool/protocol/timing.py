"""The protocol's time-outs, as multiples of the silence after which a peer counts as failed."""

FAILURE_TIMEOUT_S = 0.12

TICK_S = FAILURE_TIMEOUT_S / 4  # every other one brings a heartbeat to each reducer that shares a partition
RETRY_S = FAILURE_TIMEOUT_S / 24
TAKEOVER_S = 4 * FAILURE_TIMEOUT_S  # before taking over from a replica that is live but does not act
SLOW_TICK_S = 4 * FAILURE_TIMEOUT_S  # for upkeep, and a heartbeat to every other reducer
CALM_S = 16 * FAILURE_TIMEOUT_S  # with no change and no trouble, after which upkeep comes this seldom
CALL_TIMEOUT_S = 16 * FAILURE_TIMEOUT_S  # after this, a client hears 503
TRANSFER_S_PER_SHARD = 5e-6
TRANSFER_S_PER_BYTE = 1e-7


def backoff_s(failures: int, most_s: float = FAILURE_TIMEOUT_S) -> float:
    """The wait before the next try, which doubles with each failure."""
    return min(RETRY_S * 2.0 ** min(failures - 1, 10), most_s)
