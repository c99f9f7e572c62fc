"""What the state machines ask about other reducers. Wrong answers cost time, but never safety."""

from collections.abc import Sequence
from typing import Protocol

from clippool.protocol.placement.partitions import majority

# After a sound replica has said "not yet", asking it again is quicker than waiting for a slow one. But it may
# go on saying so, as with a low disk. So only this many tries pass over the slow one.
IMPATIENT_TRIES = 4


class PeerHealth(Protocol):
    def is_live(self, reducer: str) -> bool: ...

    def is_able(self, reducer: str, partition: int) -> bool:
        """Whether it is live, and can vote in that partition."""

    def unheard_s(self, reducer: str) -> float:
        """For how long no frame has come from it."""

    def is_lost(self, reducer: str) -> bool:
        """Whether it has been down for so long that calls should not wait for it."""

    def is_slow(self, reducer: str) -> bool:
        """Whether it says that it is far slower than its peers."""

    def lag_s(self, reducer: str) -> float:
        """How long a message waits for its event loop."""

    def delay_s(self, reducer: str) -> float:
        """How long a job waits there to be pooled, including `lag_s`."""


def succession(reducers: Sequence[str], key: int) -> list[str]:
    """The order in which a job's replicas take up its work. The job's key chooses the second, so that all the
    others share the work of a first that is down."""
    heir = 1 + key % max(len(reducers) - 1, 1)
    return [reducers[0], *reducers[heir:], *reducers[1:heir]]


def has_lost_quorum(health: PeerHealth, reducers: Sequence[str]) -> bool:
    """Whether so many of these replicas are lost that a call to them should fail at once."""
    return sum(not health.is_lost(name) for name in reducers) < majority(len(reducers))


def needed_among(health: PeerHealth, reducers: Sequence[str], partition: int) -> Sequence[str]:
    """The replicas whose lag is worth waiting out: all but slow ones, if the others can make a quorum."""
    if not any(map(health.is_slow, reducers)):
        return reducers
    sound = [name for name in reducers if health.is_able(name, partition) and not health.is_slow(name)]
    return sound if len(sound) >= majority(len(reducers)) else reducers
