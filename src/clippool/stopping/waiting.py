"""How long a look is waited for. Dealing past it costs rollouts, but the looks stay as they are."""

from collections.abc import Sequence

OVERDUE, MIN_OVERDUE_S = 3, 3.0  # times the longest that any other shard took
FEW, FEW_SHARE = 2, 0.02
CLOSING_S = 60.0  # a job that seems to meet its goal closes in this time, or its replicas judge otherwise


def are_few(stragglers: int, look: int) -> bool:
    """More are a kind of shard that is slow, as failures often are, and the next look would have as many."""
    return stragglers <= max(FEW, FEW_SHARE * look)


def is_overdue(running_s: float, longest_s: float) -> bool:
    return running_s > max(OVERDUE * longest_s, MIN_OVERDUE_S)


def look_after(looks: Sequence[int], size: int) -> int:
    return next((each for each in looks if each > size), looks[-1])
